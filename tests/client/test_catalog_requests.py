from ridethrough.client.follower import CATALOG_RETRY_INTERVAL, EpochFollower
from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import CatalogReply, CatalogRequest
from ridethrough.transport.node import Instant
from tests.epochs import RecordingNetwork, make_state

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
