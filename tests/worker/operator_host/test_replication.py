"""Two ends of several streams, joined in memory."""

import pytest

from ridethrough.model.data.operator_state import Position
from ridethrough.worker.replication import stream as replication
from ridethrough.worker.replication.log import StateLog, WindowInput
from ridethrough.worker.replication.stream import FRAGMENT_BYTES, Follower, StreamReceiver, StreamSender

STEP_SECONDS = 0.01
ENTRY_BYTES = 16 << 10


def create_log():
    """Return a log of 2 MiB, half of it in small entries."""
    log = StateLog(Position(b"", 0, -1), memoryview(bytes(1 << 20)))
    for window in range(64):
        log.append_entry(WindowInput(window, b"", b"", 1, memoryview(bytes(ENTRY_BYTES))))
    return log


def copy_logs(transfer_time, slow_operator_count=0, max_bytes=1 << 30, stream_count=4):
    """Return the bytes that are sent in each step, until every follower has the log."""
    log, scheduler, sizes = create_log(), replication.StreamScheduler(), []
    scheduler.slow_operator_count = slow_operator_count
    follower = Follower("standby:1", 1, 1, 1, is_learner=False)
    senders = [StreamSender(("grid", str(index)), follower, scheduler, transfer_time) for index in range(stream_count)]
    receivers = [StreamReceiver(sender.stream, None) for sender in senders]
    while any(sender.acknowledged != log.head for sender in senders):
        now = len(sizes) * STEP_SECONDS
        assert now < 10
        sizes.append(0)
        for sender, receiver in zip(senders, receivers, strict=True):
            sender.advance(log, now)
            for record in sender.take_records(max_bytes - sender.unacknowledged_bytes, now):
                sizes[-1] += len(getattr(record, "data", b""))
                receiver.apply_record(record)
            sender.record_acknowledgement(receiver.create_acknowledgement(), now)
    assert sum(sizes) == stream_count * 2 << 20
    return sizes


@pytest.mark.parametrize(("slow_operator_count", "expected_seconds"), [(0, 1), (5, 4)])
def test_transfers_to_new_followers_share_one_even_rate(slow_operator_count, expected_seconds):
    sizes = copy_logs(0.0, slow_operator_count)
    assert len(sizes) * STEP_SECONDS == pytest.approx(expected_seconds, rel=0.05)
    assert max(sizes) == FRAGMENT_BYTES


def test_only_flow_control_limits_a_recovery_and_it_counts_small_entries():
    sizes = copy_logs(None, max_bytes=FRAGMENT_BYTES, stream_count=1)
    assert sizes == [0, *[FRAGMENT_BYTES] * 8]
