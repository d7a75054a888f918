"""Positions a consumer in the partitions of one topic, and reports those that it cannot read.

The consumer joins no group and commits no offsets. A rebalance would split a source's window between two gateways and
take longer than a deadline. So each partition has fixed gateways, which start early enough to rebuild open windows.
"""

import asyncio
import logging
import math
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import msgspec
from confluent_kafka import KafkaError, KafkaException, Message, TopicPartition

from ridethrough.gateway.config import KafkaInput, Shard
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.kafka.clients import PROTOCOL, REQUEST_TIMEOUT_S, create_consumer, list_partitions
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import InputStream

logger = logging.getLogger(__name__)

_METADATA_INTERVAL_S = 1.0
_MIN_REASSIGNMENT_INTERVAL_S = 0.1
_STATISTICS_INTERVAL_MS = 1000
_REPEATED_ERROR_INTERVAL_S = 35.0  # librdkafka reports an unchanged error every 30 s
_MAX_POLL_MESSAGES = 10_000
_MAX_POLL_BYTES = 8 * 2**20
_POLL_TIMEOUT_S = 0.02
_EARLIEST_TIMESTAMP = -2  # in a ListOffsets request, selects the start of the log
_REMEDIES = {
    "open_transaction": "an open transaction hides all later messages; end it, or lower its transaction.timeout.ms",
    "unauthorized": "check this gateway's credentials, and grant it Read and Describe on the topic",
    "unavailable": "check the brokers and the topic",
}


class _PartitionStatistics(msgspec.Struct):
    hi_offset: int
    ls_offset: int  # the last stable offset, before which every transaction has ended


class _TopicStatistics(msgspec.Struct):
    partitions: dict[int, _PartitionStatistics]


class _Statistics(msgspec.Struct):
    topics: dict[str, _TopicStatistics] = {}


class PartitionSet:
    def __init__(
        self,
        config: KafkaInput,
        shard: Shard,
        pipeline: PipelineInput,
        properties: dict[str, Any],
        metrics: GatewayMetrics,
    ) -> None:
        self.assigned: dict[int, InputStream] = {}
        self._config = config
        self._shard = shard
        self._pipeline = pipeline
        self._metrics = metrics
        self._statistics: list[str] = []
        reporting = {"statistics.interval.ms": _STATISTICS_INTERVAL_MS, "stats_cb": self._statistics.append}
        self._handle_client_error, self._refusal_time = properties["error_cb"], -math.inf
        properties = properties | {"error_cb": self._record_client_error}
        self._consumer = create_consumer(properties | reporting)
        # A client runs one call at a time, so a query to a paused broker would stop the reading of every partition.
        self._query_client = create_consumer(properties)
        self._executor = ThreadPoolExecutor(2)  # one thread polls while the other waits for metadata
        self._needs_positions = asyncio.Event()
        self._positions: list[tuple[TopicPartition, int]] = []  # to assign, each with the end of the gap before it
        self._release_times: dict[int, int] = {}  # Unix nanoseconds
        self._seek_times: dict[int, tuple[int, int]] = {}  # the message time sought, and when; Unix nanoseconds
        self._shed_partitions: set[int] = set()  # until they have a new position
        self._poll_count = 1
        self._unstable_offsets: dict[int, int] = {}
        self._blocked: dict[int, str] = {}  # the reason, by partition; -1 stands for the whole topic

    async def close(self) -> None:
        self._set_blocked({})
        await asyncio.to_thread(self._executor.shutdown)
        for client in (self._consumer, self._query_client):
            await asyncio.to_thread(client.close)

    async def poll_messages(self) -> list[Message]:
        """Return the next messages. Assignments change only between polls, so none is from an earlier position."""
        while self._positions:
            position, gap_end_ns = self._positions.pop()
            self.assigned[position.partition] = stream = self._open_stream(position.partition)
            self._pipeline.streams.record_gap(stream, gap_end_ns)
            self._consumer.incremental_assign([position])
        for partition in [partition for partition, stream in self.assigned.items() if stream.is_shed]:
            self.release_partition(partition)
            self._shed_partitions.add(partition)
        messages: list[Message] = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._consumer.consume, self._poll_count, _POLL_TIMEOUT_S
        )
        if byte_count := sum(map(len, messages)):
            self._poll_count = min(_MAX_POLL_BYTES * len(messages) // byte_count + 1, _MAX_POLL_MESSAGES)
        while self._statistics:
            self._find_open_transactions(self._statistics.pop(0))
        return messages

    def release_partition(self, partition: int) -> None:
        """Stop reading `partition`. Unless it is shed, reading resumes at the start of the open windows."""
        if self.assigned.pop(partition, None):
            self._consumer.incremental_unassign([TopicPartition(self._config.topic, partition)])
            self._release_times[partition] = self._pipeline.read_time_ns()
            self._needs_positions.set()

    def record_clock_lag(self, partition: int, lag_ns: int) -> None:
        """A sender's message times are `lag_ns` behind its readings, so the seek may have skipped open windows."""
        (sought_ns, seek_ns), stream = self._seek_times[partition], self.assigned.get(partition)
        gap_end_ns = min(sought_ns + lag_ns, seek_ns)
        if stream and lag_ns > self._pipeline.max_lead_ns and gap_end_ns > stream.complete_since_ns:
            self._pipeline.streams.record_gap(stream, gap_end_ns)

    def handle_error(self, partition: int | None, error: KafkaError) -> None:
        """Treat any error as a gap: the offset may be out of range, the log truncated or the topic replaced."""
        self._metrics.errors.labels(PROTOCOL).inc()
        if error.code() == KafkaError.GROUP_AUTHORIZATION_FAILED:
            return  # the library looks for the coordinator of the unused group
        partition = -1 if partition is None else partition
        self._report_error(partition, error)
        for affected in self.assigned.keys() & ({partition} if partition >= 0 else self.assigned.keys()):
            self._pipeline.streams.record_gap(self.assigned[affected], self._pipeline.read_time_ns())
            self.release_partition(affected)

    async def discover_partitions(self) -> None:
        """Find the start offsets of the partitions that are not being read, until cancelled."""
        loop = asyncio.get_running_loop()
        while True:
            self._needs_positions.clear()
            try:
                has_leader = await loop.run_in_executor(self._executor, self._list_partitions)
                own = {index for index in has_leader if index % self._shard.count == self._shard.index}
                self._update_blocked({index for index in own if not has_leader[index]})
                unread = own - self.assigned.keys() - {position.partition for position, _ in self._positions}
                # A partition without a leader would make the offset request fail for all.
                if partitions := [
                    index for index in unread if has_leader[index] and not self._open_stream(index).is_shed
                ]:
                    await self._find_positions(partitions)
            except KafkaException as error:
                self._metrics.errors.labels(PROTOCOL).inc()
                self._report_error(-1, error.args[0])
            await asyncio.sleep(_MIN_REASSIGNMENT_INTERVAL_S)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._needs_positions.wait(), _METADATA_INTERVAL_S)

    def _list_partitions(self) -> dict[int, bool]:
        try:
            return list_partitions(self._query_client, self._config.topic)
        finally:
            self._query_client.poll(0)  # runs the log and error callbacks

    async def _find_positions(self, partitions: list[int]) -> None:
        def find_offsets(timestamp_ms: int) -> dict[int, TopicPartition]:
            requests = [TopicPartition(self._config.topic, partition, timestamp_ms) for partition in partitions]
            entries = self._query_client.offsets_for_times(requests, REQUEST_TIMEOUT_S)
            return {entry.partition: entry for entry in entries if not entry.error}

        loop = asyncio.get_running_loop()
        ends = await loop.run_in_executor(self._executor, find_offsets, -1)
        start_ms, now_ns = self._pipeline.compute_replay_start_ms(), self._pipeline.read_time_ns()
        starts = await loop.run_in_executor(self._executor, find_offsets, start_ms)
        oldest = await loop.run_in_executor(self._executor, find_offsets, _EARLIEST_TIMESTAMP)
        for partition in starts.keys() & oldest.keys() & ends.keys():
            has_skipped = starts[partition].offset > 0
            self._seek_times[partition] = (start_ms * 10**6, now_ns) if has_skipped else (0, 0)
            if partition in self._shed_partitions:  # its open windows have a gap, and a replay would renew the overload
                self._shed_partitions.remove(partition)
                self._positions.append((ends[partition], now_ns))
            elif starts[partition].offset < 0:  # no message is recent, unless its sender's clock is behind
                gap_end_ns = self._release_times.get(partition, self._pipeline.start_ns)
                self._positions.append((ends[partition], gap_end_ns if ends[partition].offset else 0))
            else:
                skipped_ns = self._seek_times[partition][0]  # a skipped message may have replaced a held value
                is_truncated = starts[partition].offset <= oldest[partition].offset > 0
                self._positions.append(
                    (starts[partition], self._pipeline.read_time_ns() if is_truncated else skipped_ns)
                )
        logger.info("reading Kafka partitions", extra={"topic": self._config.topic, "partitions": partitions})

    def _open_stream(self, partition: int) -> InputStream:
        stream = self._pipeline.streams.open_stream((PROTOCOL, self._config.topic, partition), 0)
        stream.is_shard = self._shard.count > 1
        return stream

    def _find_open_transactions(self, report: str) -> None:
        topic = msgspec.json.decode(report, type=_Statistics).topics.get(self._config.topic, _TopicStatistics({}))
        previous, self._unstable_offsets = (
            self._unstable_offsets,
            {
                partition: entry.ls_offset
                for partition, entry in topic.partitions.items()
                if partition in self.assigned and 0 <= entry.ls_offset < entry.hi_offset
            },
        )
        blocked = {partition: reason for partition, reason in self._blocked.items() if reason != "open_transaction"}
        stalled = {partition: "open_transaction" for partition, _ in previous.items() & self._unstable_offsets.items()}
        self._set_blocked(blocked | stalled)

    def _update_blocked(self, leaderless: set[int]) -> None:
        """Clear each error that has not recurred for two metadata intervals."""
        recent_ns = self._pipeline.read_time_ns() - 2e9 * _METADATA_INTERVAL_S
        blocked = {
            partition: reason
            for partition, reason in self._blocked.items()
            if reason == "open_transaction" or self._release_times.get(partition, 0) > recent_ns
        }
        self._set_blocked(blocked | dict.fromkeys(leaderless, "unavailable"), "no leader")

    def _record_client_error(self, error: KafkaError) -> None:
        """Only this callback learns of a refused login. The requests fail with a transport error."""
        if error.code() == KafkaError._AUTHENTICATION:
            self._refusal_time = time.monotonic()
        self._handle_client_error(error)

    def _report_error(self, partition: int, error: KafkaError) -> None:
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
