import asyncio
from collections import Counter

from ridethrough.client.driver import ClientDriver
from ridethrough.client.follower import EpochFollower
from ridethrough.client.relay_selection import WATCHED_RELAY_COUNT
from ridethrough.transport.feed import encode_update
from ridethrough.transport.node import Instant
from tests.epochs import RecordingLink, RecordingNetwork, make_state
from tests.pipelines import make_inventory


async def test_clients_watch_different_relays():
    update, link_counts = encode_update(make_state(inventory=make_inventory(30, 1)).record, None), Counter()
    for _ in range(200):
        network = RecordingNetwork()
        network.failure = asyncio.Future()
        follower = EpochFollower([], None, network)
        ClientDriver(network, follower, follower).handle_message(RecordingLink(), update, Instant(0, 0))
        link_counts.update(network.links.keys())
    assert link_counts.total() == 200 * WATCHED_RELAY_COUNT
    assert max(link_counts.values()) < 70  # the mean is 20; chance exceeds this with a probability below 1e-18
