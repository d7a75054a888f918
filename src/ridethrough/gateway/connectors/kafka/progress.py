"""Proves up to which time each partition has been read, idle ones too. Performs no I/O and reads no clock.

A consumer's silence proves nothing: librdkafka reports an empty fetch only once for each offset. So the leader is asked
for the high watermark. Once the consumer has reached that offset, it has every message that was acknowledged before the
request. A sender's earlier messages may still be on their way, so the proven time precedes the request by a margin. A
leader that resumes may answer before it appends what has queued up, so its answers then count only after a delay.

All times are monotonic nanoseconds.
"""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from ridethrough.model.arrays import IntArray

_MARGIN_SHARE, _MAX_MARGIN_NS = 0.05, 100 * 10**6  # the share is of the deadline
# A sender's retries back off from 100 ms to 1 s by default, so it resumes within about as long as the outage took.
_MIN_RETRY_DELAY_NS, _MAX_RETRY_DELAY_NS = 200 * 10**6, 10**9
# A partition that was awaited recently is also asked between the waits, so that an outage's whole duration is known.
_MONITORING_INTERVAL_NS, _MONITORING_DURATION_NS = 100 * 10**6, 120 * 10**9


@dataclass
class _Queries:
    """The requests for one partition's high watermark."""

    checkpoints: deque[tuple[int, int]] = field(default_factory=deque)  # an unreached offset, and the time it proves
    duration_ns: int = 0  # of the latest answered one
    due_ns: int = 0  # of the next one while the partition is not awaited
    monitoring_end_ns: int = 0
    failure_ns: int | None = None  # when the first one since the latest answer was sent
    resumption_ns: int = 0  # one that is sent earlier proves nothing


class PartitionProgress:
    def __init__(self) -> None:
        self.proven_times: IntArray = np.zeros(0, np.int64)  # every message that was sent before it has been read
        self.advance_times: IntArray = np.zeros(0, np.int64)  # when the position or the proven time last rose
        self._positions: list[int] = []
        self._queries: list[_Queries] = []

    def extend_partitions(self, partition_count: int) -> None:
        if (added_count := partition_count - len(self._queries)) > 0:
            self.proven_times = np.pad(self.proven_times, (0, added_count))
            self.advance_times = np.pad(self.advance_times, (0, added_count))
            self._positions += [-1] * added_count
            self._queries += [_Queries() for _ in range(added_count)]

    def select_partitions(self, awaited: set[int], now_ns: int) -> set[int]:
        """Return the partitions whose high watermark is to be requested, unless a request is in progress."""
        for partition in awaited:
            self._queries[partition].monitoring_end_ns = now_ns + _MONITORING_DURATION_NS
        entries = enumerate(self._queries)
        return awaited | {index for index, queries in entries if queries.due_ns <= now_ns < queries.monitoring_end_ns}

    def record_end_offset(self, partition: int, offset: int, sent_ns: int, answer_ns: int, deadline_ns: int) -> None:
        queries, margin_ns = self._queries[partition], min(int(_MARGIN_SHARE * deadline_ns), _MAX_MARGIN_NS)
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
        while checkpoints and checkpoints[0][1] < sent_ns - 2 * deadline_ns:
            checkpoints.popleft()
        checkpoints.append((offset, sent_ns - margin_ns))

    def record_failure(self, partition: int, sent_ns: int) -> None:
        queries = self._queries[partition]
        queries.failure_ns, queries.due_ns = queries.failure_ns or sent_ns, sent_ns + _MONITORING_INTERVAL_NS

    def list_unreached_partitions(self) -> list[int]:
        """Return the partitions whose position can prove a later time."""
        return [partition for partition, queries in enumerate(self._queries) if queries.checkpoints]

    def record_position(self, partition: int, offset: int, now_ns: int) -> None:
        """Every message before `offset` has been passed to the binding, or recorded as a gap."""
        checkpoints = self._queries[partition].checkpoints
        if offset != self._positions[partition]:
            self._positions[partition], self.advance_times[partition] = offset, now_ns
        while checkpoints and checkpoints[0][0] <= offset:
            self.proven_times[partition], self.advance_times[partition] = checkpoints.popleft()[1], now_ns
