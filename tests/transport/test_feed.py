import pytest

from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.transport.feed import EpochFeed, encode_update
from ridethrough.transport.messages import Watch
from tests.epochs import RecordingLink, apply_change, make_state, replace_epoch_fields
from tests.pipelines import make_inventory, make_pipeline


@pytest.fixture(scope="module")
def records():
    """An epoch and two different successors."""
    base = make_state(make_pipeline(300), make_inventory(30, 10))
    return [base.record, *(apply_change(base, MembershipChange(failed=[failed])).record for failed in (1, 2))]


def test_a_watcher_receives_a_snapshot_and_then_small_deltas(records):
    upstream, downstream, link = EpochFeed(), EpochFeed(), RecordingLink()
    upstream.handle_watch(link, Watch(0))
    for record in records[:2]:
        upstream.publish_record(record)
        assert downstream.receive_update(RecordingLink(), link.messages[-1]).data == record.data
    snapshot, delta = link.messages
    assert len(delta.payload) < len(snapshot.payload) / 4
    assert not delta.graph_blobs


def test_a_lower_epoch_and_a_second_digest_are_refused(records):
    feed = EpochFeed()
    feed.publish_record(records[1])
    for record in (records[0], records[2]):
        assert feed.receive_update(RecordingLink(), encode_update(record, None)) is None
    assert feed.record is records[1]


def test_a_delta_without_its_base_requests_a_snapshot(records):
    link = RecordingLink()
    assert EpochFeed().receive_update(link, encode_update(records[1], records[0])) is None
    assert link.messages == [Watch(0)]


def test_a_watcher_that_skipped_an_epoch_receives_no_graph_again(records):
    upstream, downstream, link = EpochFeed(), EpochFeed(), RecordingLink()
    latest = replace_epoch_fields(records[1], number=records[1].epoch.number + 1)
    downstream.publish_record(records[0])
    for record in (*records[:2], latest):
        upstream.publish_record(record)
    upstream.handle_watch(link, Watch(downstream.number))
    update = link.messages.pop()
    assert not update.graph_blobs and downstream.receive_update(link, update).graph_blobs == latest.graph_blobs
    assert EpochFeed().receive_update(link, update) is None
    downstream.handle_watch(link, link.messages.pop())
    assert EpochFeed().receive_update(link, link.messages.pop()).data == latest.data


def test_feeds_that_share_their_records_decode_an_epoch_once_and_still_apply_deltas(records):
    first, second, link = EpochFeed(), EpochFeed(), RecordingLink()
    first.shared_records = second.shared_records = {}
    snapshot = encode_update(records[0], None)
    assert first.receive_update(link, snapshot) is second.receive_update(link, snapshot) is not None
    assert second.receive_update(link, encode_update(records[1], records[0])).data == records[1].data
    assert second.receive_update(link, snapshot) is None and not link.messages
