"""Proves up to which time each partition has been read, idle ones too. Performs no I/O and reads no clock.

A consumer's silence proves nothing: librdkafka reports an empty fetch only once for each offset. So the leader is asked
for the high watermark. Once the consumer has reached that offset, it has every message that was acknowledged before the
request. A sender's earlier messages may still be on their way, so the proven time precedes the request by a margin. A
leader that resumes may answer before it appends what has queued up, so its answers then count only after a delay.

A partition of another shard is proven in the same way, by the position that one of its owners reports.

All times are monotonic nanoseconds.
"""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.window_schedule import MAX_SHORT_WAIT, WindowSchedule

NO_POSITION, NEVER = -1, 2**62
_MARGIN_SHARE = 1 / 18  # of the schedule's release delay
# A sender's retries back off from 100 ms to 1 s by default, so it resumes within about as long as the outage took.
_MIN_RETRY_DELAY_NS, _MAX_RETRY_DELAY_NS = 200 * 10**6, 10**9
# A partition that was awaited recently is also asked between the waits, so that an outage's whole duration is known.
_MONITORING_INTERVAL_NS, _MONITORING_DURATION_NS = 100 * 10**6, 120 * 10**9


@dataclass
class _Queries:
    """The requests for one partition's high watermark."""

    checkpoints: deque[tuple[int, int]] = field(default_factory=deque)  # an unreached offset, and the time it proves
    positions: dict[int, int] = field(default_factory=dict)  # by reporting gateway; 0 stands for this one
    duration_ns: int = 0  # of the latest answered one
    due_ns: int = 0  # of the next one while the partition is not awaited
    monitoring_end_ns: int = 0
    failure_ns: int | None = None  # when the first one since the latest answer was sent
    resumption_ns: int = 0  # one that is sent earlier proves nothing


class PartitionProgress:
    def __init__(self) -> None:
        self.proven_times: IntArray = np.zeros(0, np.int64)  # every message that was sent before it has been read
        self.advance_times: IntArray = np.zeros(0, np.int64)  # when the position or the proven time last rose
        self.report_times: IntArray = np.zeros(0, np.int64)  # when a position was last recorded
        self.listed_time = NEVER  # no partition that is unknown had a message before it
        self._queries: list[_Queries] = []
        self._margin_ns = self._deadline_ns = 0

    def set_schedules(self, schedules: Collection[WindowSchedule]) -> None:
        """`schedules` are those of the topic's pipelines."""
        margin_s = _MARGIN_SHARE * min(schedule.release_delay for schedule in schedules)
        self._margin_ns = int(min(margin_s, MAX_SHORT_WAIT) * 1e9)
        self._deadline_ns = max(schedule.deadline_ms for schedule in schedules) * 10**6

    def extend_partitions(self, partition_count: int) -> None:
        if (added_count := partition_count - len(self._queries)) > 0:
            self.proven_times = np.pad(self.proven_times, (0, added_count))
            self.advance_times = np.pad(self.advance_times, (0, added_count))
            self.report_times = np.pad(self.report_times, (0, added_count))
            self._queries += [_Queries() for _ in range(added_count)]

    def record_listing(self, sent_ns: int) -> None:
        """A request for the topic's partitions has been answered."""
        self.listed_time = sent_ns - self._margin_ns

    def restart_partitions(self, is_changed: BoolArray, now_ns: int) -> None:
        """The marked partitions have another reader from now on, so nothing of them is proven."""
        self.proven_times[is_changed], self.advance_times[is_changed], self.report_times[is_changed] = 0, now_ns, 0
        for partition in is_changed.nonzero()[0].tolist():
            self._queries[partition].positions.clear()

    def select_partitions(self, awaited: set[int], now_ns: int) -> set[int]:
        """Return the partitions whose high watermark is to be requested, unless a request is in progress."""
        for partition in awaited:
            self._queries[partition].monitoring_end_ns = now_ns + _MONITORING_DURATION_NS
        entries = enumerate(self._queries)
        return awaited | {index for index, queries in entries if queries.due_ns <= now_ns < queries.monitoring_end_ns}

    def record_end_offset(self, partition: int, offset: int, sent_ns: int, answer_ns: int) -> None:
        queries, margin_ns = self._queries[partition], self._margin_ns
        outage_ns = answer_ns - sent_ns if answer_ns - sent_ns > queries.duration_ns + margin_ns else 0
        if queries.failure_ns is not None:
            outage_ns = max(answer_ns - queries.failure_ns, _MIN_RETRY_DELAY_NS)
        if outage_ns:
            queries.resumption_ns = max(queries.resumption_ns, answer_ns + min(outage_ns, _MAX_RETRY_DELAY_NS))
        queries.duration_ns, queries.failure_ns, checkpoints = answer_ns - sent_ns, None, queries.checkpoints
        queries.due_ns = sent_ns + _MONITORING_INTERVAL_NS
        if sent_ns < queries.resumption_ns:
            return
        while checkpoints and checkpoints[-1][0] >= offset:  # the partition is idle, or its log was truncated
            checkpoints.pop()
        while checkpoints and checkpoints[0][1] < sent_ns - 2 * self._deadline_ns:
            checkpoints.popleft()
        checkpoints.append((offset, sent_ns - margin_ns))

    def record_failure(self, partition: int, sent_ns: int) -> None:
        queries = self._queries[partition]
        queries.failure_ns, queries.due_ns = queries.failure_ns or sent_ns, sent_ns + _MONITORING_INTERVAL_NS

    def list_unreached_partitions(self) -> list[int]:
        """Return the partitions whose position can prove a later time."""
        return [partition for partition, queries in enumerate(self._queries) if queries.checkpoints]

    def record_position(self, partition: int, offset: int, now_ns: int, reporter: int = 0) -> None:
        """Every message before `offset` has been passed to the binding, or recorded as a gap."""
        checkpoints, positions = self._queries[partition].checkpoints, self._queries[partition].positions
        self.report_times[partition] = now_ns
        if offset != positions.get(reporter, NO_POSITION):
            positions[reporter], self.advance_times[partition] = offset, now_ns
        while checkpoints and checkpoints[0][0] <= offset:
            self.proven_times[partition], self.advance_times[partition] = checkpoints.popleft()[1], now_ns
