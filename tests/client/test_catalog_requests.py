from ridethrough.client.follower import CATALOG_RETRY_INTERVAL, EpochFollower
from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import CatalogReply, CatalogRequest
from ridethrough.transport.node import Instant
from ridethrough.worker.core import WorkerCore
from tests.epochs import RecordingLink, RecordingNetwork, list_identities, make_state
from tests.launchers import InlineLauncher

PLACERS = [f"placer:{index}" for index in range(3)]


def test_a_miss_asks_every_placer_and_repeats_no_pending_request_before_its_timeout():
    network, start = RecordingNetwork(), Instant(0, 0)
    follower = EpochFollower(PLACERS, "grid", network)
    follower.advance(start)
    links = [network.links[address] for address in PLACERS]

    def count_requests(now):
        follower.advance(Instant(now, now))
        return [sum(isinstance(message, CatalogRequest) for message in link.messages) for link in links]

    follower.handle_message(links[0], encode_update(make_state().record, None), start)
    assert count_requests(0) == [1, 0, 0]
    follower.handle_message(links[0], CatalogReply(b""), start)
    assert count_requests(0) == count_requests(CATALOG_RETRY_INTERVAL / 2) == [1, 1, 1]
    assert count_requests(CATALOG_RETRY_INTERVAL) == [1, 1, 2]


def test_a_client_without_a_placer_gets_the_catalog_through_a_relay():
    state, now = make_state(), Instant(CATALOG_RETRY_INTERVAL, 0)
    client_network, relay_network, client_link = RecordingNetwork(), RecordingNetwork(), RecordingLink()
    follower = EpochFollower(PLACERS, "grid", client_network)
    relay = WorkerCore(
        list_identities(state.specification.inventory)[0], PLACERS[:1], relay_network, InlineLauncher(lambda *_: None)
    )
    for node in (follower, relay):
        node.advance(Instant(0, 0))
        node.handle_message(RecordingLink(), encode_update(state.record, None), Instant(0, 0))
    follower.advance(now)
    request = CatalogRequest(state.epoch.deployments[0].catalog_digest)
    [relay_link] = [
        link for key, link in client_network.links.items() if key not in PLACERS and request in link.messages
    ]
    relay.handle_message(client_link, request, now)
    placer_link = relay_network.links[PLACERS[0]]
    assert request in placer_link.messages
    relay.handle_message(placer_link, CatalogReply(state.specification.blobs[request.digest]), now)
    follower.handle_message(relay_link, client_link.messages[0], now)
    assert follower.view.record.epoch.number == state.epoch.number
