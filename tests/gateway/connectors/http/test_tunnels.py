"""Two tunnel tables, with this test as their hub."""

from itertools import permutations
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ridethrough.gateway.connectors.http.tunnels import TunnelTable, order_hubs
from ridethrough.model.config import Role
from ridethrough.transport.messages import Envelope, ForwardReply
from ridethrough.transport.node import Instant
from tests.epochs import PlainKeychain, RecordingNetwork

NOW = Instant(0.0, 1_800_000_000.0)


class End:
    def __init__(self, incarnation, role=Role.PRODUCER):
        network = RecordingNetwork()
        network.keychain, self.received, self.closed = PlainKeychain(role, incarnation), [], []
        self.table = TunnelTable(network, Role.PRODUCER, self._record_message, lambda link, _: self.closed.append(link))
        self.table.set_hubs(["hub:1"], NOW)
        self.hub_link = network.links["hub:1"]

    def _record_message(self, link, message, _):
        self.link = link
        self.received.append(message.sequence)

    def take_envelopes(self):
        envelopes = [message for message in self.hub_link.messages if isinstance(message, Envelope)]
        self.hub_link.messages.clear()
        return envelopes

    def receive_envelopes(self, envelopes):
        for envelope in envelopes:
            self.table.handle_envelope(self.hub_link, envelope, NOW)


def send_messages(opener, count, receiver=2):
    tunnel = opener.table.open_tunnel(receiver, ["hub:1"], NOW)
    for sequence in range(count):
        tunnel.send(ForwardReply(sequence, "grid"))
    return tunnel, opener.take_envelopes()


def test_a_tunnel_carries_messages_in_both_directions():
    opener, acceptor = End(1), End(2)
    tunnel, envelopes = send_messages(opener, 3)
    acceptor.receive_envelopes(envelopes)
    acceptor.link.send(ForwardReply(7, "grid"))
    opener.receive_envelopes(acceptor.take_envelopes())
    assert (acceptor.received, opener.received, opener.link, opener.closed) == ([0, 1, 2], [7], tunnel, [])


@pytest.mark.parametrize(("order", "expected"), [([0, 2, 3], [0]), ([1, 2], []), ([0, 1, 1, 2], [0, 1])])
def test_a_lost_or_repeated_segment_closes_both_ends(order, expected):
    opener, acceptor = End(1), End(2)
    tunnel, envelopes = send_messages(opener, 4)
    acceptor.receive_envelopes(envelopes[index] for index in order)
    opener.receive_envelopes(acceptor.take_envelopes())
    assert (acceptor.received, opener.closed, len(acceptor.closed)) == (expected, [tunnel], bool(expected))


@pytest.mark.parametrize("owners", list(permutations((1, 2, 3), 2)))
def test_the_first_hub_is_outside_the_domains_of_both_gateways(owners):
    gateways = [SimpleNamespace(cluster=f"c{index}", incarnation=index + 1) for index in range(3)]
    names = tuple(f"c{index}" for index in range(6))
    epoch = SimpleNamespace(gateways=gateways, cluster_names=names, cluster_domains=((0,), (1,), (2,)) * 2)
    [other] = {1, 2, 3}.difference(owners)
    assert order_hubs(epoch, {"hub1": 3, "hub2": 4, "hub3": 5}, owners)[0] == f"hub{other}"


def test_the_loss_of_the_hub_closes_its_tunnels():
    opener = End(1)
    tunnel, _ = send_messages(opener, 1)
    opener.table.handle_close(opener.hub_link, NOW)
    assert (opener.closed, opener.table.open_tunnel(2, ["hub:1"], NOW)) == ([tunnel], None)


@pytest.mark.parametrize("cause", ["reader", "worker", "other_receiver", "changed_payload"])
def test_only_an_unchanged_segment_of_a_producer_is_accepted(cause):
    opener, acceptor = End(1, {"reader": Role.READER, "worker": Role.WORKER}.get(cause, Role.PRODUCER)), End(2)
    [envelope] = send_messages(opener, 1, receiver=3 if cause == "other_receiver" else 2)[1]
    payload = envelope.payload.replace(b"grid", b"gird") if cause == "changed_payload" else envelope.payload
    acceptor.receive_envelopes([replace(envelope, receiver=2, payload=payload)])
    assert (acceptor.received, acceptor.take_envelopes()) == ([], [])
