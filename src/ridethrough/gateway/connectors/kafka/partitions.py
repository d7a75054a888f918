"""Positions a consumer in the partitions of one topic, and reports those that it cannot read.

The consumer joins no group and commits no offsets. A rebalance would split a source's window between two gateways and
take longer than a deadline. So each partition has fixed gateways, which start early enough to rebuild open windows.
"""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec
import numpy as np
from confluent_kafka import KafkaError, KafkaException, Message, TopicPartition

from ridethrough.gateway.config import KafkaInput
from ridethrough.gateway.connectors.kafka.binding import SourceBinding
from ridethrough.gateway.connectors.kafka.clients import (
    PROTOCOL,
    REQUEST_TIMEOUT_S,
    check_advertised_hosts,
    create_consumer,
    list_partitions,
)
from ridethrough.gateway.connectors.kafka.offsets import EARLIEST_TIMESTAMP, LATEST_TIMESTAMP, OffsetClient
from ridethrough.gateway.connectors.kafka.probes import HighWatermarkProbe
from ridethrough.gateway.connectors.kafka.progress import PartitionProgress
from ridethrough.gateway.connectors.kafka.topics import TopicMonitor
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import InputStream
from ridethrough.model.epoch.owners import InputKey, InputKind
from ridethrough.model.errors import RidethroughError

logger = logging.getLogger(__name__)

_METADATA_INTERVAL_S = 1.0
_MIN_REASSIGNMENT_INTERVAL_S = 0.1
_STATISTICS_INTERVAL_MS = 1000
_REPEATED_ERROR_INTERVAL_S = 35.0  # librdkafka reports an unchanged error every 30 s
_MAX_POLL_MESSAGES = 10_000
_MAX_POLL_BYTES = 8 * 2**20
_POLL_TIMEOUT_S = 0.02
_MAX_THREAD_COUNT = 256  # they start on demand: one polls, one waits for metadata, and one queries each broker
_STALL_TIMEOUT_S = 10.0
_MIN_BROKER_RESTART_S = 1.0
_BISECTION_STEP = 1000  # messages
_END_OFFSET = 2**63
_BATCH_ERRORS = (
    KafkaError._BAD_MSG,
    KafkaError._BAD_COMPRESSION,
    KafkaError._NOT_IMPLEMENTED,
    KafkaError.INVALID_MSG,
    KafkaError.MSG_SIZE_TOO_LARGE,
)
_REMEDIES = {
    "open_transaction": "an open transaction hides all later messages; end it, or lower its transaction.timeout.ms",
    "unauthorized": "check this gateway's credentials, and grant it Read and Describe on the topic",
    "unavailable": "check the brokers and the topic",
}

ResultT = TypeVar("ResultT")


class _PartitionStatistics(msgspec.Struct):
    next_offset: int  # to fetch
    hi_offset: int
    ls_offset: int  # the last stable offset, before which every transaction has ended


class _TopicStatistics(msgspec.Struct):
    partitions: dict[int, _PartitionStatistics]


class _Statistics(msgspec.Struct):
    topics: dict[str, _TopicStatistics] = {}


@dataclass
class _Cursor:
    """The position in one partition."""

    offset: int  # of the next message
    max_epoch: int  # the log had this leader epoch when the position was found or verified
    previous: Message | None = None  # the message before `offset`, if it was read
    is_verifying: bool = False  # that message is being read again
    is_expired: bool = False  # that message has only readings that are past their deadline


def _identify_message(message: Message | None) -> object:
    return None if message is None else (message.offset(), message.leader_epoch(), message.timestamp(), message.value())


class PartitionSet:
    def __init__(
        self,
        config: KafkaInput,
        pipeline: PipelineInput,
        properties: dict[str, Any],
        metrics: GatewayMetrics,
    ) -> None:
        self._progress = PartitionProgress()
        self.binding = SourceBinding(self._progress)
        self._assigned: set[int] = set()
        self._leaders: dict[int, int] = {}  # the broker of each partition, or -1
        self._config = config
        self._pipeline = pipeline
        self._metrics = metrics
        self._statistics: list[str] = []
        reporting = {"statistics.interval.ms": _STATISTICS_INTERVAL_MS, "stats_cb": self._statistics.append}
        self._connection_errors: list[KafkaError] = []  # of the consumer, during its current poll
        reporting["error_cb"] = self._connection_errors.append
        self._poll_time = time.monotonic()
        self._handle_client_error, self._refusal_time = properties["error_cb"], -math.inf
        properties = properties | {"error_cb": self._record_client_error}
        self._properties, self._consumer_properties = properties, properties | reporting
        self._has_clients = False
        self._offset_clients: dict[int, OffsetClient] = {}  # by broker
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)
        self._probe = HighWatermarkProbe(config.topic, properties, self._executor, self._progress)
        self._needs_positions = asyncio.Event()
        self._positions: dict[int, tuple[_Cursor, int]] = {}  # to assign, each with the end of the gap before it
        self._cursors: dict[int, _Cursor] = {}
        self._release_times: dict[int, int] = {}  # Unix nanoseconds
        self._seek_times: dict[int, tuple[int, int]] = {}  # the message time sought, and when; Unix nanoseconds
        self._skip_offsets: dict[int, int] = {}  # where a released partition resumes after unread messages
        self._skip_counts: dict[int, int] = {}  # the messages skipped since a partition's last readable one
        self._fetch_offsets: dict[int, int] = {}
        self._stall_starts: dict[int, tuple[int | None, float]] = {}  # a fetch offset before the end, and since when
        self._is_stalled = False
        self._poll_count = 1
        self._error_times: dict[int, float] = {}  # monotonic
        self._unstable_starts: dict[int, tuple[int, float]] = {}  # an open transaction's offset, and since when
        self._blocked: dict[int, str] = {}  # the reason, by partition; -1 stands for the whole topic

    async def open_clients(self) -> None:
        """Wait until `check_advertised_hosts` passes. Call this first."""
        while not self._has_clients:
            try:
                hosts = await self._run_call(check_advertised_hosts, self._properties)
            except KafkaException as error:
                self._metrics.errors.labels(PROTOCOL).inc()
                self._report_error(-1, error.args[0])
                await asyncio.sleep(_METADATA_INTERVAL_S)
                continue
            self._consumer = create_consumer(self._consumer_properties)
            # A client runs one call at a time, so a query to a paused broker would stop the reading of every partition.
            self._query_client = create_consumer(self._properties)
            self._topic_monitor, self._has_clients = TopicMonitor(self._config.topic, self._properties, hosts), True

    async def close(self) -> None:
        self._set_blocked({})
        await asyncio.to_thread(self._executor.shutdown)
        if not self._has_clients:
            return
        closers = [self._consumer.close, self._query_client.close, self._topic_monitor.close]
        closers += [client.close for client in self._offset_clients.values()] + self._probe.take_closers()
        # A closed client holds one of the process's 1,024 thread-local keys until it is deallocated. Its error callback
        # refers to this object, so that would otherwise wait for a full garbage collection.
        del self._consumer, self._query_client
        self._offset_clients.clear()
        await asyncio.gather(*map(asyncio.to_thread, closers))

    async def poll_messages(self) -> list[Message]:
        """Return the next messages. Assignments change only between polls, so none is from an earlier position."""
        if self._topic_monitor.detect_recreation():
            for partition in self._cursors:
                self.record_gap(partition, self._pipeline.read_time_ns())
            raise RidethroughError(f"Kafka topic {self._config.topic} was deleted and created again")
        if self._topic_monitor.has_unchecked_leader:
            raise RidethroughError(f"a leader of Kafka topic {self._config.topic} advertises a new host")
        if self._is_stalled:
            self._replace_consumer()
        while self._positions:
            partition, (cursor, gap_end_ns) = self._positions.popitem()
            self._unassign_partition(partition)
            self._assigned.add(partition)
            self._cursors[partition] = cursor
            if gap_end_ns:
                self.record_gap(partition, gap_end_ns)
            offset = cursor.offset - cursor.is_verifying
            self._consumer.incremental_assign([TopicPartition(self._config.topic, partition, offset)])
        for partition in [partition for partition in self._assigned if self.get_stream(partition).is_shed]:
            self.release_partition(partition)
            self._skip_offsets[partition] = _END_OFFSET
        # A bound method in a traceback would keep the consumer allocated after `close`.
        messages = await self._run_call(lambda: self._consumer.consume(self._poll_count, _POLL_TIMEOUT_S))
        if len(messages) == self._poll_count > 1:  # the consumer's queue may be full, which pauses its fetches
            self._stall_starts.clear()
        if byte_count := sum(map(len, messages)):
            self._poll_count = min(_MAX_POLL_BYTES * len(messages) // byte_count + 1, _MAX_POLL_MESSAGES)
        while self._statistics:
            self._find_open_transactions(self._statistics.pop(0))
        previous_time, self._poll_time = self._poll_time, time.monotonic()
        if not self._connection_errors and self._poll_time < previous_time + _MIN_BROKER_RESTART_S:
            return messages
        while self._connection_errors:
            self._record_client_error(self._connection_errors.pop(0))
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
        if (partition := message.partition() or 0) not in self._assigned:
            return False
        cursor, offset, epoch = self._cursors[partition], message.offset() or 0, message.leader_epoch() or 0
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

    def update_progress(self) -> None:
        """Call this once the binding has the readings of every polled message."""
        deadline_ns = self._pipeline.graph.deadline_ms * 10**6
        self._probe.update_requests(self._leaders, self.binding.list_awaited_partitions(), deadline_ns)
        partitions = self._assigned.intersection(self._progress.list_unreached_partitions())
        requests = [TopicPartition(self._config.topic, partition) for partition in partitions]
        # Unlike a cursor, the library's position also passes transaction markers and aborted messages.
        for entry in self._consumer.position(requests) if requests else ():
            if not (cursor := self._cursors[entry.partition]).is_verifying:
                self._progress.record_position(entry.partition, max(cursor.offset, entry.offset), time.monotonic_ns())

    def get_stream(self, partition: int) -> InputStream:
        """Return the stream that the partitions of a group share, so that they have gaps and are shed together."""
        return self._open_stream(self.binding.get_group(partition))

    def merge_streams(self) -> None:
        """Call this after the binding has merged groups."""
        for partition in self._leaders:
            if (own := self._open_stream(partition)).complete_since_ns > self.get_stream(partition).complete_since_ns:
                self.record_gap(partition, own.complete_since_ns)

    def record_gap(self, partition: int, until_ns: int) -> None:
        """The partition's own stream keeps the gap for a restarted reader, which has no groups."""
        for stream in {self._open_stream(partition), self.get_stream(partition)}:
            self._pipeline.streams.record_gap(stream, until_ns)

    def interrupt_sources(self, partition: int) -> None:
        """A skipped reading may be ahead of the clock, so each source's gap lasts until its next reading."""
        group, streams = self.binding.get_group(partition), self._pipeline.streams
        members = [index for index in self._leaders if self.binding.get_group(index) == group]
        streams.is_interrupted |= np.isin(streams.source_streams, [self._open_stream(index).index for index in members])

    def release_partition(self, partition: int) -> None:
        """Stop reading `partition`. Unless it has a skip offset, reading resumes at the start of the open windows."""
        self._positions.pop(partition, None)
        if self._unassign_partition(partition):
            self._release_times[partition] = self._pipeline.read_time_ns()
            self._needs_positions.set()

    def record_expiry(self, partition: int, is_expired: bool) -> None:
        """Record whether a partition's latest message has expired. A large backlog after such a one is skipped."""
        self._cursors[partition].is_expired = is_expired
        if is_expired:
            self._needs_positions.set()

    def compute_seek_time_ms(self) -> int:
        """Return a message time that also precedes each source's last reading before the open windows."""
        lead_ms = self._pipeline.max_lead_ns // 10**6
        return self._pipeline.compute_replay_start_ms() - max(self._pipeline.graph.window_ms - lead_ms, 0)

    def record_clock_lag(self, partition: int, lag_ns: int) -> None:
        """A sender's message times are `lag_ns` behind its readings, so the seek may have skipped open windows."""
        if partition in self._assigned and lag_ns > self._pipeline.max_lead_ns:
            sought_ns, seek_ns = self._seek_times[partition]
            if (gap_end_ns := min(sought_ns + lag_ns, seek_ns)) > self._open_stream(partition).complete_since_ns:
                self.record_gap(partition, gap_end_ns)

    def _unassign_partition(self, partition: int) -> bool:
        if is_assigned := partition in self._assigned:
            self._assigned.remove(partition)
            self._consumer.incremental_unassign([TopicPartition(self._config.topic, partition)])
        return is_assigned

    def _verify_position(self, partition: int) -> None:
        """Read the previous message again, or without one find the position again."""
        if (cursor := self._cursors[partition]).previous is None:
            self.release_partition(partition)
        else:
            self._unassign_partition(partition)
            cursor.is_verifying, self._positions[partition] = True, (cursor, 0)

    def _verify_positions(self) -> None:
        for partition in list(self._assigned):
            self._verify_position(partition)

    def _replace_consumer(self) -> None:
        self._verify_positions()
        self._executor.submit(self._consumer.close)
        self._consumer, self._is_stalled = create_consumer(self._consumer_properties), False
        self._stall_starts.clear()

    def _handle_error(self, message: Message, error: KafkaError) -> None:
        """Treat any error as a gap: the offset may be out of range, the log truncated or the topic replaced."""
        self._metrics.errors.labels(PROTOCOL).inc()
        if error.code() == KafkaError.GROUP_AUTHORIZATION_FAILED:
            return  # the library looks for the coordinator of the unused group
        partition = -1 if (index := message.partition()) is None else index
        if error.code() not in _BATCH_ERRORS or partition < 0:
            self._report_error(partition, error)
        elif partition in self._assigned:
            self._skip_batch(partition, message.offset() or 0, error)
        for affected in self._assigned & ({partition} if partition >= 0 else self._assigned):
            self.record_gap(affected, self._pipeline.read_time_ns())
            self.release_partition(affected)

    def _skip_batch(self, partition: int, offset: int, error: KafkaError) -> None:
        """The count of an unreadable batch's messages is unknown, so the count of skipped ones doubles."""
        cursor = self._cursors[partition]
        skipped_count = self._skip_counts.get(partition, 0) if cursor.previous is None else 0
        if not skipped_count:
            self._metrics.dropped_messages.labels(PROTOCOL, "malformed").inc()
            fields = {"topic": self._config.topic, "partition": partition, "offset": offset, "error": error.str()}
            logger.error("skipping an unreadable Kafka batch", extra=fields)
        self._skip_offsets[partition] = max(offset, cursor.offset) + max(skipped_count, 1)
        self._skip_counts[partition] = max(2 * skipped_count, 1)

    async def discover_partitions(self) -> None:
        """Query each broker for the partitions that it leads, until cancelled."""
        queries: dict[int, asyncio.Task[None]] = {}  # by broker
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._needs_positions.clear()
                try:
                    self._leaders = leaders = await self._run_call(self._list_partitions)
                    self._progress.extend_partitions(max(leaders, default=-1) + 1)
                    self._update_blocked({index for index in leaders if leaders[index] < 0})
                    queries = {broker: task for broker, task in queries.items() if not task.done()}
                    for broker in set(leaders.values()) - {-1, *queries}:
                        partitions = {index for index in leaders if leaders[index] == broker}
                        queries[broker] = tasks.create_task(self._query_broker(broker, partitions))
                except KafkaException as error:
                    self._metrics.errors.labels(PROTOCOL).inc()
                    self._report_error(-1, error.args[0])
                await asyncio.sleep(_MIN_REASSIGNMENT_INTERVAL_S)
                with suppress(TimeoutError):
                    async with asyncio.timeout(_METADATA_INTERVAL_S):
                        await self._needs_positions.wait()

    async def _run_call(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    def _list_partitions(self) -> dict[int, int]:
        try:
            return list_partitions(self._query_client, self._config.topic, self._properties)
        finally:
            self._query_client.poll(0)  # runs the log and error callbacks

    async def _query_broker(self, broker: int, partitions: set[int]) -> None:
        if broker not in self._offset_clients:
            self._offset_clients[broker] = OffsetClient(self._config.topic, self._properties)
        client = self._offset_clients[broker]
        try:
            unread = set(filter(self._needs_position, partitions))
            ends = await self._run_call(client.find_offsets, partitions, LATEST_TIMESTAMP)
            if unread := unread & ends.keys():
                await self._find_positions(client, {partition: ends[partition] for partition in unread})
            for partition in ends.keys() & self._assigned:
                self._check_progress(partition, ends[partition].offset)
                cursor = self._cursors[partition]
                if cursor.is_expired and ends[partition].offset > cursor.offset + self._poll_count:
                    await self._skip_backlog(client, cursor, ends[partition])
        except KafkaException as error:
            self._metrics.errors.labels(PROTOCOL).inc()
            for partition in partitions:
                self._report_error(partition, error.args[0])

    def _needs_position(self, partition: int) -> bool:
        return not (partition in self._assigned or partition in self._positions or self.get_stream(partition).is_shed)

    def _check_progress(self, partition: int, end_offset: int) -> None:
        """Replace a consumer that fetches nothing, although the broker answers and has further messages."""
        offset, now = self._fetch_offsets.get(partition), time.monotonic()
        previous_offset, start_time = self._stall_starts.pop(partition, (offset, now))
        if offset == end_offset or offset != previous_offset or partition in self._unstable_starts:
            return
        self._stall_starts[partition] = offset, start_time
        if now - start_time > _STALL_TIMEOUT_S:
            self._is_stalled = True
            self._metrics.errors.labels(PROTOCOL).inc()
            reason = f"no fetch for {_STALL_TIMEOUT_S:g} s at offset {offset} of {end_offset}; replacing the consumer"
            self._report_error(partition, KafkaError(KafkaError._TIMED_OUT, reason))

    async def _find_positions(self, client: OffsetClient, ends: dict[int, TopicPartition]) -> None:
        start_ms, now_ns = self.compute_seek_time_ms(), self._pipeline.read_time_ns()
        starts = await self._run_call(client.find_offsets, ends, start_ms)
        oldest = await self._run_call(client.find_offsets, ends, EARLIEST_TIMESTAMP)
        for partition in filter(self._needs_position, starts.keys() & oldest.keys()):
            offset, end = starts[partition].offset, ends[partition]
            self._seek_times[partition] = (start_ms * 10**6, now_ns) if offset > 0 else (0, 0)
            if partition in self._skip_offsets:  # a replay would renew the overload, or meet the unreadable batch
                offset, gap_end_ns = min(self._skip_offsets.pop(partition), end.offset), now_ns
                self.interrupt_sources(partition)
            elif offset < 0:  # no message is recent, unless its sender's clock is behind
                offset = end.offset
                gap_end_ns = self._release_times.get(partition, self._pipeline.start_ns) if offset else 0
            elif offset <= oldest[partition].offset > 0:  # recent messages may have been deleted
                gap_end_ns = self._pipeline.read_time_ns()
            else:  # messages before the seek time are skipped
                gap_end_ns = self._seek_times[partition][0]
            self._positions[partition] = self._create_cursor(offset, end), gap_end_ns
        logger.info("reading Kafka partitions", extra={"topic": self._config.topic, "partitions": list(ends)})

    def _create_cursor(self, offset: int, end: TopicPartition) -> _Cursor:
        previous = self._cursors.get(end.partition)
        return _Cursor(offset, max(end.leader_epoch or 0, previous.max_epoch if previous else 0))

    async def _skip_backlog(self, client: OffsetClient, cursor: _Cursor, end: TopicPartition) -> None:
        partition, start_ms, now_ns = end.partition, self.compute_seek_time_ms(), self._pipeline.read_time_ns()
        if (start := (await self._run_call(client.find_offsets, [partition], start_ms)).get(partition)) is None:
            return
        offset, gap_end_ns = (start.offset, start_ms * 10**6) if start.offset >= 0 else (end.offset, now_ns)
        if offset <= cursor.offset:
            # The broker returns the first message from `start_ms`, so one with a future timestamp hides all later ones.
            lead_ns, offsets = self._pipeline.max_lead_ns, range(cursor.offset, end.offset)
            offsets = offsets[:: min(self._poll_count, _BISECTION_STEP)]
            if (
                not offsets
                or await self._run_call(client.read_message_time, partition, offset) * 10**6 <= now_ns + lead_ns
            ):
                return
            offset = await self._run_call(client.bisect_messages, partition, offsets, start_ms) - offsets.step
            time_ns = await self._run_call(client.read_message_time, partition, offset + offsets.step) * 10**6
            gap_end_ns = min(max(time_ns, gap_end_ns), now_ns)  # a message before `offset` was sent before that one
        if offset > cursor.offset and self._cursors[partition] is cursor and partition in self._assigned:
            self._seek_times[partition] = start_ms * 10**6, now_ns
            self._positions[partition] = self._create_cursor(offset, end), gap_end_ns

    def _open_stream(self, partition: int) -> InputStream:
        key = InputKey(InputKind.KAFKA, is_redundant=True, name=self._config.topic)
        return self._pipeline.streams.open_stream((PROTOCOL, self._config.topic, partition), 0, key)

    def _find_open_transactions(self, report: str) -> None:
        """A transaction blocks its partition once it has been open for a deadline. A shorter one may cost no window."""
        topic = msgspec.json.decode(report, type=_Statistics).topics.get(self._config.topic, _TopicStatistics({}))
        self._fetch_offsets = {partition: entry.next_offset for partition, entry in topic.partitions.items()}
        previous, self._unstable_starts, now = self._unstable_starts, {}, time.monotonic()
        for partition, entry in topic.partitions.items():
            if partition in self._assigned and 0 <= entry.ls_offset < entry.hi_offset:
                offset, start_time = previous.get(partition, (-1, now))
                self._unstable_starts[partition] = entry.ls_offset, start_time if offset == entry.ls_offset else now
        limit = now - self._pipeline.graph.deadline_ms / 1000
        blocked = {partition: reason for partition, reason in self._blocked.items() if reason != "open_transaction"}
        stalled = {index: "open_transaction" for index, (_, since) in self._unstable_starts.items() if since < limit}
        self._set_blocked(blocked | stalled)

    def _update_blocked(self, leaderless: set[int]) -> None:
        """Clear each error that has not recurred in the time that a failing query takes."""
        recent_time = time.monotonic() - 2 * _METADATA_INTERVAL_S - REQUEST_TIMEOUT_S
        blocked = {
            partition: reason
            for partition, reason in self._blocked.items()
            if reason == "open_transaction" or (partition >= 0 and self._error_times.get(partition, 0) > recent_time)
        }
        self._set_blocked(blocked | dict.fromkeys(leaderless, "unavailable"), "no leader")

    def _record_client_error(self, error: KafkaError) -> None:
        """Only this callback learns of a refused login. The requests fail with a transport error."""
        if error.code() == KafkaError._AUTHENTICATION:
            self._refusal_time = time.monotonic()
        self._handle_client_error(error)

    def _report_error(self, partition: int, error: KafkaError) -> None:
        self._error_times[partition] = time.monotonic()
        is_unauthorized = error.code() in (KafkaError.TOPIC_AUTHORIZATION_FAILED, KafkaError._AUTHENTICATION)
        is_unauthorized |= time.monotonic() < self._refusal_time + _REPEATED_ERROR_INTERVAL_S
        self._set_blocked(
            self._blocked | {partition: "unauthorized" if is_unauthorized else "unavailable"}, error.str()
        )

    def _set_blocked(self, blocked: dict[int, str], error: str | None = None) -> None:
        topic, counts = self._config.topic, Counter(blocked.values())
        for partition, reason in blocked.items() - self._blocked.items():
            fields = {"topic": topic, "partition": partition, "reason": reason, "error": error}
            logger.error("cannot read a Kafka partition", extra={**fields, "remedy": _REMEDIES[reason]})
        self._blocked = blocked
        for reason in _REMEDIES:
            self._metrics.blocked_partitions.labels(topic, self._pipeline.name, reason).set(counts[reason])
        self._pipeline.problems[f"Kafka topic {topic}"] = ", ".join(sorted(counts))
