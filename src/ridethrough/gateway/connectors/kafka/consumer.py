"""Reads partitions from given positions, and notices where a partition's messages do not continue the earlier ones.

The consumer joins no group and commits no offsets. A rebalance would split a source's window between two gateways and
take longer than a deadline. Instead, a partition's new reader starts early enough to rebuild the open windows.
"""

import asyncio
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import msgspec
from confluent_kafka import KafkaError, Message, TopicPartition

from ridethrough.gateway.connectors.kafka.clients import MAX_FETCH_BYTES, create_consumer
from ridethrough.gateway.connectors.kafka.feeds import FeedSet
from ridethrough.gateway.connectors.kafka.health import WHOLE_TOPIC, PartitionHealth, PartitionStatistics

_STATISTICS_INTERVAL_MS = 1000
_MAX_POLL_MESSAGES = 10_000
_FETCH_BYTES_PER_MS = 4096  # of the deadline
_MIN_FETCH_BYTES = 2**20
_QUEUED_FETCH_COUNT = 4  # the library also limits a response to the queue's size
_STALL_TIMEOUT_S = 10.0
_MIN_BROKER_RESTART_S = 1.0
_END_OFFSET = 2**63
_BATCH_ERRORS = (
    KafkaError._BAD_MSG,
    KafkaError._BAD_COMPRESSION,
    KafkaError._NOT_IMPLEMENTED,
    KafkaError.INVALID_MSG,
    KafkaError.MSG_SIZE_TOO_LARGE,
)


class _TopicStatistics(msgspec.Struct):
    partitions: dict[int, PartitionStatistics]


class _Statistics(msgspec.Struct):
    topics: dict[str, _TopicStatistics] = {}


@dataclass
class Cursor:
    """The position in one partition."""

    offset: int  # of the next message
    max_epoch: int  # the log had this leader epoch when the position was found or verified
    replay_end: int  # the log's end at that time
    previous: Message | None = None  # the message before `offset`, if it was read
    is_verifying: bool = False  # that message is being read again
    is_expired: bool = False  # that message has only readings that are past their deadline


def _identify_message(message: Message | None) -> object:
    return None if message is None else (message.offset(), message.leader_epoch(), message.timestamp(), message.value())


class PartitionConsumer:
    """Only `set_position` and `check_progress` may be called during a poll: the client runs one call at a time."""

    def __init__(
        self,
        topic: str,
        properties: dict[str, Any],
        feeds: FeedSet,
        health: PartitionHealth,
        executor: ThreadPoolExecutor,
    ) -> None:
        self.assigned: set[int] = set()
        self.cursors: dict[int, Cursor] = {}
        self.needs_positions = asyncio.Event()
        self.release_times: dict[int, int] = {}  # Unix nanoseconds
        self.skip_offsets: dict[int, int] = {}  # where a released partition resumes after unread messages
        self.poll_count = 1  # of the messages that the next poll asks for
        self._topic, self._feeds, self._health, self._executor = topic, feeds, health, executor
        self._statistics: list[str] = []
        reporting = {"statistics.interval.ms": _STATISTICS_INTERVAL_MS, "stats_cb": self._statistics.append}
        self._connection_errors: list[KafkaError] = []  # during the current poll
        # All partitions share one queue, so a replay delays the others by the time that it takes to read the queue.
        fetch_bytes = _FETCH_BYTES_PER_MS * feeds.get_tightest_schedule().deadline_ms
        self._fetch_bytes = fetch_bytes = min(max(fetch_bytes, _MIN_FETCH_BYTES), MAX_FETCH_BYTES)
        sizes = {
            "max.partition.fetch.bytes": fetch_bytes,
            "queued.max.messages.kbytes": _QUEUED_FETCH_COUNT * fetch_bytes // 1024,
        }
        self._properties = sizes | properties | reporting | {"error_cb": self._connection_errors.append}
        self._client = create_consumer(self._properties)
        self._poll_time = time.monotonic()
        self._positions: dict[int, tuple[Cursor, int]] = {}  # to assign, each with the end of the gap before it
        self._skip_counts: dict[int, int] = {}  # the messages skipped since a partition's last readable one
        self._fetch_offsets: dict[int, int] = {}
        self._stall_starts: dict[int, tuple[int | None, float]] = {}  # a fetch offset before the end, and since when
        self._is_stalled = False

    def take_closers(self) -> list[Callable[[], None]]:
        """A closed client holds one of the process's 1,024 thread-local keys until it is deallocated."""
        closer = self._client.close
        del self._client
        return [closer]

    def has_position(self, partition: int) -> bool:
        return partition in self.assigned or partition in self._positions

    def set_position(self, offset: int, end: TopicPartition, gap_end_ns: int) -> None:
        """Read the partition of `end` from `offset`, starting with the next poll."""
        previous = self.cursors.get(end.partition)
        cursor = Cursor(offset, max(end.leader_epoch or 0, previous.max_epoch if previous else 0), end.offset)
        self._positions[end.partition] = cursor, gap_end_ns

    def release_partition(self, partition: int) -> None:
        """Stop reading `partition`. Unless it has a skip offset, reading resumes at the start of the open windows."""
        self._positions.pop(partition, None)
        self._unassign_partition(partition)
        self.release_times[partition] = self._feeds.read_time_ns()
        self.needs_positions.set()

    def read_positions(self, partitions: Iterable[int]) -> dict[int, int]:
        """Unlike a cursor, the library's position also passes transaction markers and aborted messages."""
        requests = [TopicPartition(self._topic, partition) for partition in self.assigned.intersection(partitions)]
        return {
            entry.partition: max(cursor.offset, entry.offset)
            for entry in (self._client.position(requests) if requests else ())
            if not (cursor := self.cursors[entry.partition]).is_verifying
        }

    async def poll_messages(self, timeout_s: float) -> list[Message]:
        """Return the next messages. Assignments change only between polls, so none is from an earlier position."""
        if self._is_stalled:
            self._replace_client()
        self._assign_positions()
        for partition in list(filter(self._feeds.is_shed, self.assigned)):
            self.release_partition(partition)
            self.skip_offsets[partition] = _END_OFFSET
        if not all(map(self._feeds.is_shed, self.skip_offsets)):
            self.needs_positions.set()
        # A bound method in a traceback would keep the client allocated after it is closed.
        messages = await asyncio.get_running_loop().run_in_executor(
            self._executor, lambda: self._client.consume(self.poll_count, timeout_s)
        )
        if len(messages) == self.poll_count > 1:  # the client's queue may be full, which pauses its fetches
            self._stall_starts.clear()
        if byte_count := sum(map(len, messages)):
            self.poll_count = min(self._fetch_bytes * len(messages) // byte_count + 1, _MAX_POLL_MESSAGES)
        while self._statistics:
            self._read_statistics(self._statistics.pop(0))
        previous_time, self._poll_time = self._poll_time, time.monotonic()
        if not self._connection_errors and self._poll_time < previous_time + _MIN_BROKER_RESTART_S:
            return messages
        while self._connection_errors:
            self._health.record_client_error(self._connection_errors.pop(0))
        self._verify_positions()
        return []

    def accept_message(self, message: Message) -> bool:
        """Return False if `message` is an error or may not continue the messages before it.

        A new or restarted leader may lack the log's tail and reuse its offsets, even within one leader epoch. So after
        a new epoch, a connection error or a pause of this process, the previous message is read again and compared.
        """
        if (error := message.error()) is not None:
            self._handle_error(message, error)
            return False
        if (partition := message.partition() or 0) not in self.assigned:
            return False
        cursor, offset, epoch = self.cursors[partition], message.offset() or 0, message.leader_epoch() or 0
        if cursor.is_verifying:
            cursor.is_verifying = False
            if _identify_message(message) != _identify_message(cursor.previous):
                self._handle_error(message, KafkaError(KafkaError._LOG_TRUNCATION))
            return False
        if epoch > cursor.max_epoch:
            cursor.max_epoch = epoch
            self._verify_position(partition)
            return False
        cursor.offset, cursor.previous = offset + 1, message
        return True

    def check_progress(self, partition: int, end_offset: int) -> None:
        """Replace a client that fetches nothing, although the broker answers and has further messages."""
        offset, now = self._fetch_offsets.get(partition), time.monotonic()
        previous_offset, start_time = self._stall_starts.pop(partition, (offset, now))
        if offset == end_offset or offset != previous_offset or self._health.has_open_transaction(partition):
            return
        self._stall_starts[partition] = offset, start_time
        if now - start_time > _STALL_TIMEOUT_S:
            self._is_stalled = True
            reason = f"no fetch for {_STALL_TIMEOUT_S:g} s at offset {offset} of {end_offset}; replacing the consumer"
            self._health.report_error([partition], KafkaError(KafkaError._TIMED_OUT, reason))

    def _assign_positions(self) -> None:
        while self._positions:
            partition, (cursor, gap_end_ns) = self._positions.popitem()
            self._unassign_partition(partition)
            self.assigned.add(partition)
            self.cursors[partition] = cursor
            if gap_end_ns:
                self._feeds.record_gap(partition, gap_end_ns)
            offset = cursor.offset - cursor.is_verifying
            self._client.incremental_assign([TopicPartition(self._topic, partition, offset)])

    def _unassign_partition(self, partition: int) -> None:
        if partition in self.assigned:
            self.assigned.remove(partition)
            self._client.incremental_unassign([TopicPartition(self._topic, partition)])

    def _verify_position(self, partition: int) -> None:
        """Read the previous message again, or without one find the position again."""
        if (cursor := self.cursors[partition]).previous is None:
            self.release_partition(partition)
        else:
            self._unassign_partition(partition)
            cursor.is_verifying, self._positions[partition] = True, (cursor, 0)

    def _verify_positions(self) -> None:
        for partition in list(self.assigned):
            self._verify_position(partition)

    def _replace_client(self) -> None:
        self._verify_positions()
        self._executor.submit(self._client.close)
        self._client, self._is_stalled = create_consumer(self._properties), False
        self._stall_starts.clear()

    def _handle_error(self, message: Message, error: KafkaError) -> None:
        """Treat any error as a gap: the offset may be out of range, the log truncated or the topic replaced."""
        if error.code() == KafkaError.GROUP_AUTHORIZATION_FAILED:
            self._health.count_error()  # the library looks for the coordinator of the unused group
            return
        partition = WHOLE_TOPIC if (index := message.partition()) is None else index
        if error.code() not in _BATCH_ERRORS or partition < 0:
            self._health.report_error([partition], error)
        elif partition in self.assigned:
            self._health.count_error()
            self._skip_batch(partition, message.offset() or 0, error)
        for affected in self.assigned & ({partition} if partition >= 0 else self.assigned):
            self._feeds.record_gap(affected, self._feeds.read_time_ns())
            self.release_partition(affected)

    def _skip_batch(self, partition: int, offset: int, error: KafkaError) -> None:
        """The count of an unreadable batch's messages is unknown, so the count of skipped ones doubles."""
        cursor = self.cursors[partition]
        skipped_count = self._skip_counts.get(partition, 0) if cursor.previous is None else 0
        if not skipped_count:
            self._health.count_unreadable_batch(partition, offset, error)
        self.skip_offsets[partition] = max(offset, cursor.offset) + max(skipped_count, 1)
        self._skip_counts[partition] = max(2 * skipped_count, 1)

    def _read_statistics(self, report: str) -> None:
        topic = msgspec.json.decode(report, type=_Statistics).topics.get(self._topic, _TopicStatistics({}))
        self._fetch_offsets = {partition: entry.next_offset for partition, entry in topic.partitions.items()}
        assigned = {partition: entry for partition, entry in topic.partitions.items() if partition in self.assigned}
        self._health.find_open_transactions(assigned)
