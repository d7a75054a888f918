"""A gateway's configuration, heartbeats and lease."""

import pytest

from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.membership import LEASE, RENEWAL_INTERVAL, UNREACHABLE_PERIOD, Membership
from ridethrough.model.config import Role, hash_token
from ridethrough.transport.feed import encode_update
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.messages import GatewayHeartbeat, Pong
from ridethrough.transport.node import Instant, ProtocolError
from tests.epochs import RecordingNetwork, replace_epoch_fields
from tests.placer.gateways.fleet import Fleet, make_member
from tests.transport.test_keychain import DIGESTS, PLACERS, connect_to_placer, make_placer

PLACER_ADDRESSES = [placer.address for placer in PLACERS]


def make_config(**fields):
    defaults = {"token": "gateway-secret", "listen": "localhost:1", "token_digests": DIGESTS, "cluster": "c0"}
    return GatewayConfig(placers=PLACERS, **defaults | fields)


def start_membership():
    network = RecordingNetwork()
    membership = Membership(make_config(), network)
    membership.join_cluster("localhost:1", "localhost:2")
    membership.advance(Instant(0, 0))
    record = Fleet(make_member(0, membership.owner), make_member(1)).state.record
    membership.handle_message(network.links[PLACER_ADDRESSES[0]], encode_update(record, None), Instant(0, 0))
    return membership, network.links


def answer_pings(membership, links, addresses, now):
    for address in addresses:
        membership.handle_message(links[address], Pong(), Instant(now, now))


def get_report(membership, links, now):
    membership.advance(Instant(now, now))
    return [item for item in links[PLACER_ADDRESSES[0]].messages if isinstance(item, GatewayHeartbeat)][-1].member


def test_a_released_file_is_no_member():
    digests = dict.fromkeys((Role.PRODUCER, Role.READER), (hash_token("gateway-secret"),))
    assert make_config().joins_cluster and make_config(cluster=None, peer_listen="localhost:2").joins_cluster
    assert not make_config(cluster=None, listen="0.0.0.0:1").joins_cluster
    assert not make_config(token_digests=digests).joins_cluster


def test_a_wildcard_address_needs_an_advertised_host():
    with pytest.raises(ValueError, match="set advertised_host"):
        make_config(listen="0.0.0.0:1")


@pytest.mark.parametrize("role", [Role.GATEWAY, Role.ADMIN, Role.PRODUCER, Role.WORKER])
def test_only_gateways_reach_the_peer_listener(role):
    receiver, sender = Keychain(make_config(), Role.GATEWAY), Keychain(make_config(token=f"{role}-secret"))
    receiver.address = "localhost:2"
    for keychain in (receiver, sender):
        connect_to_placer(keychain, make_placer(), 0)
    hello = sender.create_hello(receiver.address)
    if role is Role.GATEWAY:
        assert not hello.token and receiver.verify_hello(hello).roles == {Role.GATEWAY, Role.PRODUCER, Role.READER}
    else:
        with pytest.raises(ProtocolError, match="does not have the gateway role"):
            receiver.verify_hello(hello)


def test_the_lease_needs_a_majority_and_runs_from_the_ping():
    membership, links = start_membership()
    answer_pings(membership, links, PLACER_ADDRESSES[:1], 0.5)
    assert not membership.has_lease(0.5)
    answer_pings(membership, links, PLACER_ADDRESSES[1:2], 0.5)
    assert membership.has_lease(0.5) and not membership.has_lease(LEASE)


def test_answers_that_waited_during_a_pause_renew_nothing():
    membership, links = start_membership()
    membership.advance(Instant(5, 5))
    answer_pings(membership, links, PLACER_ADDRESSES, 5)
    assert not membership.has_lease(5)


def test_the_relays_renew_the_lease_without_placers():
    membership, _ = start_membership()
    relays = sorted(membership.probe.follower.relay_addresses)
    membership.advance(Instant(now := 2 * RENEWAL_INTERVAL, now))
    pinged = {
        membership.probe.follower.relay_links.get_address(link): link
        for link in membership.probe.follower.relay_links.list_links()
    }
    answer_pings(membership, pinged, relays[:1], now)
    assert not membership.has_lease(now)
    answer_pings(membership, pinged, relays[1:2], now)
    assert membership.has_lease(now) and not membership.hears_placers(now)


@pytest.mark.parametrize("position", [0.0, 0.5, 0.99])
def test_no_watched_relay_is_cut_off_with_the_gateway_s_domain(position):
    membership = Membership(make_config(), network := RecordingNetwork())
    membership.probe.follower.relay_position = position
    membership.advance(Instant(0, 0))
    record = Fleet(make_member(0, membership.owner), make_member(1)).state.record
    last = len(record.epoch.cluster_names) - 1
    record = replace_epoch_fields(record, cluster_domains=((0,),) * last + ((1,),))
    membership.handle_message(network.links[PLACER_ADDRESSES[0]], encode_update(record, None), Instant(0, 0))
    expected = record.epoch.list_relay_addresses(record.epoch.cluster_names[last])
    assert expected and membership.probe.follower.relay_addresses == set(expected)


def test_heartbeats_report_a_leave_and_for_a_while_an_unreachable_peer():
    membership, links = start_membership()
    assert membership.is_member and membership.find_address(101) == "host1:2"
    membership.report_unreachable(101, 1)
    report = get_report(membership, links, 1)
    assert (report.name, report.unreachable, report.is_leaving) == ("localhost:1", (101,), False)
    membership.leave_cluster()
    report = get_report(membership, links, 2 + UNREACHABLE_PERIOD)
    assert (report.unreachable, report.is_leaving) == ((), True)


def test_a_stall_that_outlasts_the_lease_causes_no_refusal_but_unanswered_pings_do():
    membership, links = start_membership()
    assert not membership.has_lost_lease(0)
    answer_pings(membership, links, PLACER_ADDRESSES, 0)
    for round_index in range(4):
        membership.advance(Instant(now := 5 + round_index * (RENEWAL_INTERVAL + 1e-6), now))
        assert not membership.has_lease(now) and membership.has_lost_lease(now) == (round_index >= 2)
