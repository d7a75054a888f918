"""Asks the brokers for a topic's partitions, and for the offsets from which the consumer is to read the local ones."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, TypeVar

from confluent_kafka import KafkaException, TopicPartition

from ridethrough.gateway.connectors.kafka.clients import METADATA_INTERVAL_S, create_consumer, list_partitions
from ridethrough.gateway.connectors.kafka.consumer import Cursor, PartitionConsumer
from ridethrough.gateway.connectors.kafka.feeds import FeedSet
from ridethrough.gateway.connectors.kafka.health import WHOLE_TOPIC, PartitionHealth
from ridethrough.gateway.connectors.kafka.offsets import EARLIEST_TIMESTAMP, LATEST_TIMESTAMP, OffsetClient

logger = logging.getLogger(__name__)

_BISECTION_STEP = 1000  # messages

ResultT = TypeVar("ResultT")


class PositionFinder:
    def __init__(
        self,
        topic: str,
        properties: dict[str, Any],
        feeds: FeedSet,
        health: PartitionHealth,
        executor: ThreadPoolExecutor,
        consumer: PartitionConsumer,
    ) -> None:
        self.leaders: dict[int, int] = {}  # the broker of each partition, or -1
        self._topic, self._properties = topic, properties
        self._feeds, self._health, self._executor, self._consumer = feeds, health, executor, consumer
        # A client runs one call at a time, so a query to a paused broker would stop the reading of every partition.
        self._query_client = create_consumer(properties)
        self._offset_clients: dict[int, OffsetClient] = {}  # by broker
        self._seek_times: dict[int, tuple[int, int]] = {}  # the message time sought, and when; Unix nanoseconds

    def take_closers(self) -> list[Callable[[], None]]:
        """Call this after the executor's shutdown. Each function blocks."""
        closers = [self._query_client.close, *(client.close for client in self._offset_clients.values())]
        del self._query_client
        self._offset_clients.clear()
        return closers

    def record_clock_lag(self, partition: int, lag_ns: int) -> None:
        """A sender's message times are `lag_ns` behind its readings, so the seek may have skipped open windows."""
        if partition in self._consumer.assigned and lag_ns > self._feeds.max_lead_ns:
            sought_ns, seek_ns = self._seek_times[partition]
            self._feeds.extend_gap(partition, min(sought_ns + lag_ns, seek_ns))

    def record_expiry(self, partition: int, is_expired: bool) -> None:
        """Record whether a partition's latest message has expired. A large backlog after such a one is skipped."""
        self._consumer.cursors[partition].is_expired = is_expired
        if is_expired:
            self._consumer.needs_positions.set()

    async def discover_partitions(self) -> None:
        """Query each broker for the local partitions that it leads, until cancelled."""
        queries: dict[int, asyncio.Task[None]] = {}  # by broker
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._consumer.needs_positions.clear()
                try:
                    request_ns = time.monotonic_ns()
                    self.leaders = await self._run_call(self._list_partitions)
                    self._feeds.tracker.extend_partitions(max(self.leaders, default=-1) + 1, request_ns)
                    leaders = {key: broker for key, broker in self.leaders.items() if self._is_local(key)}
                    self._health.record_metadata({index for index in leaders if leaders[index] < 0})
                    queries = {broker: task for broker, task in queries.items() if not task.done()}
                    for broker in set(leaders.values()) - {-1, *queries}:
                        partitions = {index for index in leaders if leaders[index] == broker}
                        queries[broker] = tasks.create_task(self._query_broker(broker, partitions))
                except KafkaException as error:
                    self._health.report_error([WHOLE_TOPIC], error.args[0])
                await asyncio.sleep(self._feeds.get_tightest_schedule().short_wait / 2)
                with suppress(TimeoutError):
                    async with asyncio.timeout(METADATA_INTERVAL_S):
                        await self._consumer.needs_positions.wait()

    async def _run_call(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    def _list_partitions(self) -> dict[int, int]:
        try:
            return list_partitions(self._query_client, self._topic, self._properties)
        finally:
            self._query_client.poll(0)  # runs the log and error callbacks

    def _is_local(self, partition: int) -> bool:
        return bool(self._feeds.tracker.groups.is_local[partition])

    def _needs_position(self, partition: int) -> bool:
        return self._is_local(partition) and not (
            self._consumer.has_position(partition) or self._feeds.is_shed(partition)
        )

    async def _query_broker(self, broker: int, partitions: set[int]) -> None:
        if broker not in self._offset_clients:
            self._offset_clients[broker] = OffsetClient(self._topic, self._properties)
        client, consumer = self._offset_clients[broker], self._consumer
        try:
            unread = set(filter(self._needs_position, partitions))
            ends = await self._run_call(client.find_offsets, partitions, LATEST_TIMESTAMP)
            if unread := unread & ends.keys():
                await self._find_positions(client, {partition: ends[partition] for partition in unread})
            for partition in ends.keys() & consumer.assigned:
                consumer.check_progress(partition, ends[partition].offset)
                cursor = consumer.cursors[partition]
                if cursor.is_expired and ends[partition].offset > cursor.offset + consumer.poll_count:
                    await self._skip_backlog(client, cursor, ends[partition])
        except KafkaException as error:
            self._health.report_error(partitions, error.args[0])
            return
        # A partition may have been released during the query, which made `discover_partitions` omit this broker.
        if any(self._needs_position(key) for key in self.leaders.keys() - unread if self.leaders[key] == broker):
            consumer.needs_positions.set()

    async def _find_positions(self, client: OffsetClient, ends: dict[int, TopicPartition]) -> None:
        start_ms, now_ns = self._feeds.compute_seek_time_ms(), self._feeds.read_time_ns()
        consumer, release_times = self._consumer, dict(self._consumer.release_times)
        starts = await self._run_call(client.find_offsets, ends, start_ms)
        oldest = await self._run_call(client.find_offsets, ends, EARLIEST_TIMESTAMP)
        for partition in filter(self._needs_position, starts.keys() & oldest.keys()):
            if release_times[partition] != consumer.release_times[partition]:  # a new pipeline may need an earlier time
                consumer.needs_positions.set()
                continue
            offset, end = starts[partition].offset, ends[partition]
            self._seek_times[partition] = (start_ms * 10**6, now_ns) if offset > 0 else (0, 0)
            if partition in consumer.skip_offsets:  # a replay would renew the overload, or meet the unreadable batch
                offset, gap_end_ns = min(consumer.skip_offsets.pop(partition), end.offset), now_ns
                self._feeds.interrupt_sources(partition)
            elif offset < 0:  # no message is recent, unless its sender's clock is behind
                offset, gap_end_ns = end.offset, release_times[partition] if end.offset else 0
            elif offset <= oldest[partition].offset > 0:  # recent messages may have been deleted
                gap_end_ns = self._feeds.read_time_ns()
            else:  # messages before the seek time are skipped
                gap_end_ns = self._seek_times[partition][0]
            consumer.set_position(offset, end, gap_end_ns)
        logger.info("reading Kafka partitions", extra={"topic": self._topic, "partitions": list(ends)})

    async def _skip_backlog(self, client: OffsetClient, cursor: Cursor, end: TopicPartition) -> None:
        partition, start_ms, now_ns = end.partition, self._feeds.compute_seek_time_ms(), self._feeds.read_time_ns()
        if (start := (await self._run_call(client.find_offsets, [partition], start_ms)).get(partition)) is None:
            return
        offset, gap_end_ns = (start.offset, start_ms * 10**6) if start.offset >= 0 else (end.offset, now_ns)
        if offset <= cursor.offset:
            # The broker returns the first message from `start_ms`, so one with a future timestamp hides all later ones.
            lead_ns, offsets = self._feeds.max_lead_ns, range(cursor.offset, end.offset)
            offsets = offsets[:: min(self._consumer.poll_count, _BISECTION_STEP)]
            if (
                not offsets
                or await self._run_call(client.read_message_time, partition, offset) * 10**6 <= now_ns + lead_ns
            ):
                return
            offset = await self._run_call(client.bisect_messages, partition, offsets, start_ms) - offsets.step
            time_ns = await self._run_call(client.read_message_time, partition, offset + offsets.step) * 10**6
            gap_end_ns = min(max(time_ns, gap_end_ns), now_ns)  # a message before `offset` was sent before that one
        consumer = self._consumer
        if offset > cursor.offset and consumer.cursors[partition] is cursor and partition in consumer.assigned:
            self._seek_times[partition] = start_ms * 10**6, now_ns
            consumer.set_position(offset, end, gap_end_ns)
