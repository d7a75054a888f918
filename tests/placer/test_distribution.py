import random
from collections import Counter

import pytest

from ridethrough.placer import distribution
from ridethrough.placer.election import Election
from ridethrough.placer.membership import MembershipChange
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.messages import CatalogReply, EpochUpdate, PlacerHeartbeat, Votes, Watch
from tests.epochs import RecordingLink, apply_change, make_state, reverse_sources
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
        queue.enqueue_epoch(state.epoch, election, {})
        first_relays += [relay for relay, link in links.items() if link.messages]
    assert first_relays == [1, 3, 5]


def test_a_peer_is_updated_first_and_no_watcher_skips_an_epoch():
    state, election, feed = make_state(), Election(0, 3), EpochFeed(defers_updates=True)
    client, closed, peer = RecordingLink(), RecordingLink(), add_peer(election, 1)
    for link in (client, closed, peer):
        feed.handle_watch(link, Watch(0))
    feed.publish_record(state.record)
    distribution.UpdateQueue(feed, lambda relay: None).enqueue_epoch(state.epoch, election, {})
    assert (len(peer.messages), len(client.messages)) == (1, 0)
    feed.handle_close(closed)
    feed.publish_record(apply_change(state, MembershipChange(failed=[1])).record)
    assert [update.epoch for update in client.messages] == [state.epoch.number]
    assert not closed.messages


def distribute_states(*states):
    """Return the queue, and the links of a client and of a peer."""
    election, feed = Election(0, 3), EpochFeed(defers_updates=True)
    queue, links = distribution.UpdateQueue(feed, lambda relay: None), (RecordingLink(), add_peer(election, 1))
    for link in links:
        feed.handle_watch(link, Watch(0))
    for state in states:
        feed.publish_record(state.record)
        queue.enqueue_epoch(state.epoch, election, state.specification.blobs)
    return queue, *links


def test_only_a_changed_catalog_follows_its_epoch_and_only_to_clients(monkeypatch):
    monkeypatch.undo()
    state = make_state()
    updated = reverse_sources(state)
    _, client, peer = distribute_states(state, updated, apply_change(updated, MembershipChange(failed=[1])))
    assert list(map(type, client.messages)) == [EpochUpdate, EpochUpdate, CatalogReply, EpochUpdate]
    assert client.messages[2].blob == updated.specification.pipelines["grid"].catalog_blob.data
    assert list(map(type, peer.messages)) == [EpochUpdate] * 3


@pytest.mark.parametrize(("max_bytes", "expected_counts"), [(1 << 20, [1, 1, 2]), (1, [0, 1, 2])])
def test_a_pushed_catalog_answers_one_request(monkeypatch, max_bytes, expected_counts):
    monkeypatch.undo()
    monkeypatch.setattr(distribution, "MAX_PUSHED_CATALOG_BYTES", max_bytes)
    state = make_state()
    updated = reverse_sources(state)
    queue, client, _ = distribute_states(state, updated)
    blob = updated.specification.pipelines["grid"].catalog_blob
    for expected_count in expected_counts:
        assert client.messages.count(CatalogReply(blob.data)) == expected_count
        queue.send_catalog(client, blob.digest, blob.data)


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
