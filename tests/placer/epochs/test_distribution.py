import random
from collections import Counter

import pytest

from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.election.elector import Election
from ridethrough.placer.epochs import distribution
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.messages import PlacerHeartbeat, Votes, Watch
from tests.epochs import RecordingLink, apply_change, make_state
from tests.pipelines import make_inventory


def add_peer(election, index, votes=None):
    link = RecordingLink()
    election.record_heartbeat(link, PlacerHeartbeat(index, 0, 0, None, True, False, False, (), votes), 0)
    return link


@pytest.fixture(autouse=True)
def one_update_per_tick(monkeypatch):
    monkeypatch.setattr(distribution, "UPDATE_BYTES_PER_TICK", 1)


def test_each_placer_starts_with_another_relay():
    state, first_relays = make_state(inventory=make_inventory(6, 2)), []
    for index in (0, 2, 4):
        election, feed, links = Election(index, 5), EpochFeed(defers_updates=True), {}
        for peer_index in (0, 2, 4):
            add_peer(election, peer_index)
        feed.publish_record(state.record)
        queue = distribution.UpdateQueue(feed, lambda relay, links=links: links.setdefault(relay, RecordingLink()))
        queue.enqueue_epoch(state.epoch, election, 0.0)
        first_relays += [relay for relay, link in links.items() if link.messages]
    assert first_relays == [1, 3, 5]


def test_a_peer_is_updated_first_and_no_watcher_skips_an_epoch():
    state, election, feed = make_state(), Election(0, 3), EpochFeed(defers_updates=True)
    client, closed, peer = RecordingLink(), RecordingLink(), add_peer(election, 1)
    for link in (client, closed, peer):
        feed.handle_watch(link, Watch(0))
    feed.publish_record(state.record)
    distribution.UpdateQueue(feed, lambda relay: None).enqueue_epoch(state.epoch, election, 0.0)
    assert (len(peer.messages), len(client.messages)) == (1, 0)
    feed.handle_close(closed)
    feed.publish_record(apply_change(state, MembershipChange(failed=[1])).record)
    assert [update.epoch for update in client.messages] == [state.epoch.number]
    assert not closed.messages


@pytest.mark.parametrize("placer_count", [1, 2, 3, 4, 5])
def test_exactly_the_failures_with_a_majority_are_agreed(placer_count):
    generator = random.Random(placer_count)
    for _ in range(30):
        ballots = [frozenset(generator.sample(range(9), generator.randrange(9))) for _ in range(placer_count)]
        election = Election(0, placer_count)
        for index, ballot in enumerate(ballots):
            add_peer(election, index, Votes(ballot))
        counts = Counter(vote for ballot in ballots for vote in ballot)
        expected = {vote for vote, count in counts.items() if count > placer_count / 2}
        assert election.count_votes(Votes(ballots[0])).failed == expected
