"""Reads a gateway's shards of one Kafka topic with one consumer, and feeds them to the topic's pipelines."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from confluent_kafka import Message
from msgspec.structs import replace

from ridethrough.gateway.connectors.kafka.binding import Instant
from ridethrough.gateway.connectors.kafka.consumer import PartitionConsumer
from ridethrough.gateway.connectors.kafka.feed import DecodedMessages, PipelineFeed
from ridethrough.gateway.connectors.kafka.feeds import FeedSet
from ridethrough.gateway.connectors.kafka.health import PartitionHealth
from ridethrough.gateway.connectors.kafka.messages import Converter, convert_messages, sort_messages, split_messages
from ridethrough.gateway.connectors.kafka.positions import PositionFinder
from ridethrough.gateway.connectors.kafka.probes import HighWatermarkProbe
from ridethrough.gateway.connectors.kafka.progress import NO_POSITION
from ridethrough.gateway.connectors.kafka.topics import TopicMonitor
from ridethrough.gateway.connectors.kafka.tracker import TopicTracker
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.errors import RidethroughError
from ridethrough.transport.messages import PartitionReport
from ridethrough.transport.node import Link

_MAX_THREAD_COUNT = 256  # they start on demand: one polls, one waits for metadata, and one queries each broker
_MAX_QUEUED_REPORTS = 10_000  # a dropped one is noticed, and causes a full report
_MIN_SKIPPED_MS = 1000  # a shorter expired backlog is read, because a new position costs several round trips


class Peers(NamedTuple):
    """A member gateway's connections to the others."""

    owner: int
    find_link: Callable[[int], Link | None]
    report_handlers: dict[bytes, Callable[[PartitionReport], None]]  # by `PartitionReport.connector`


class TopicReader:
    """It reads the whole topic, until `set_shards` is called. The setters may be called at any time."""

    def __init__(
        self,
        settings: KafkaConnector,
        properties: dict[str, Any],
        metrics: GatewayMetrics,
        peers: Peers | None = None,
        converter: Converter | None = None,
    ) -> None:
        """A pinned connector needs no `peers`, and one without a schema registry no `converter`."""
        self._converter = converter
        self._settings, self._properties, self._metrics = settings, properties, metrics
        self._peers = peers or Peers(0, lambda _: None, {})
        self._pipelines: Sequence[PipelineInput] = ()
        self._has_pipelines = asyncio.Event()
        self._shards: Sequence[ConnectorShard] | None = None
        self._reading_counts: Counter[int] = Counter()  # by shard
        self._session: _Session | None = None

    def set_pipelines(self, pipelines: Sequence[PipelineInput]) -> None:
        self._pipelines = pipelines
        (self._has_pipelines.set if pipelines else self._has_pipelines.clear)()
        if self._session is not None:
            self._session.feeds.set_pipelines(pipelines)

    def set_shards(self, shards: Sequence[ConnectorShard] | None) -> None:
        """`shards` are all of the connector's, in the order of their indices. A pinned connector has None."""
        self._shards = shards
        if self._session is not None and shards is not None:
            self._session.tracker.set_shards(shards, self._peers.owner)

    def collect_progress(self) -> dict[int, tuple[int, bool]]:
        """Return, by own shard, its count of readings so far, and whether its replay has ended."""
        own = [0] if self._shards is None else [item.index for item in self._shards if self._peers.owner in item.owners]
        replaying = self._session.list_replaying_shards() if self._session is not None else own
        return {index: (self._reading_counts[index], index not in replaying) for index in own}

    def describe_problem(self) -> str:
        return self._session.describe_problem() if self._session is not None else ""

    async def run(self) -> None:
        """Read until cancelled. After an exception, it may be called again."""
        while not self._pipelines:
            await self._has_pipelines.wait()
        # Only what decides the messages' sources, so that the gateways can adopt another change one at a time.
        log_settings = replace(self._settings, pipelines=(), shards=1, replicas=1, allowed=None, rate=None)
        tracker = TopicTracker(connector := compute_digest(ENCODER.encode(log_settings)))
        feeds = FeedSet(self._settings, self._pipelines, tracker, self._metrics)
        self._session = session = _Session(
            self._settings.topic,
            self._properties,
            self._metrics,
            feeds,
            self._peers,
            self._reading_counts,
            self._converter,
        )
        self.set_shards(self._shards)
        handlers = self._peers.report_handlers
        handlers[connector] = handler = session.reports.append
        try:
            await session.read_topic()
        finally:
            self._session = None
            if handlers.get(connector) is handler:
                del handlers[connector]


class _Session:
    """One set of librdkafka clients, and what is known about the topic while they last."""

    def __init__(
        self,
        topic: str,
        properties: dict[str, Any],
        metrics: GatewayMetrics,
        feeds: FeedSet,
        peers: Peers,
        reading_counts: Counter[int],
        converter: Converter | None,
    ) -> None:
        self._converter = converter
        self.feeds, self.tracker = feeds, feeds.tracker
        self.reports: deque[PartitionReport] = deque(maxlen=_MAX_QUEUED_REPORTS)
        self._topic, self._peers, self._reading_counts = topic, peers, reading_counts
        self._health = PartitionHealth(topic, feeds, metrics, properties["error_cb"])
        self._properties = properties | {"error_cb": self._health.record_client_error}
        self._replaying: set[int] = set()  # the local partitions that have not been read to their end yet
        self._groups = b""  # with which the feeds' streams were last updated

    def list_replaying_shards(self) -> list[int]:
        tracker, groups = self.tracker, self.tracker.groups
        if not len(groups.lowest):
            return list(range(len(tracker.is_owned)))
        partitions = self._replaying.union((~groups.is_local).nonzero()[0].tolist())
        return [tracker.get_shard(partition) for partition in partitions]

    def describe_problem(self) -> str:
        return self._health.describe_problem() or next(filter(None, map(PipelineFeed.get_problem, self.feeds)), "")

    async def read_topic(self) -> None:
        executor, closers = ThreadPoolExecutor(_MAX_THREAD_COUNT), []
        try:
            parts = self._topic, self._properties, self.feeds, self._health, executor
            self._consumer = PartitionConsumer(*parts)
            closers.append(self._consumer.take_closers)
            self._finder = PositionFinder(*parts, self._consumer)
            closers.append(self._finder.take_closers)
            self._probe = HighWatermarkProbe(self._topic, self._properties, executor, self.tracker.progress)
            monitor = TopicMonitor(self._topic, self._properties)
            closers += [self._probe.take_closers, lambda: [monitor.close]]
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._finder.discover_partitions())
                while True:
                    self._check_topic(monitor)
                    await self._read_messages()
        finally:
            self._health.clear_problems()
            self.feeds.set_pipelines([])
            await asyncio.to_thread(executor.shutdown)
            await asyncio.gather(*(asyncio.to_thread(close) for take_closers in closers for close in take_closers()))

    def _check_topic(self, monitor: TopicMonitor) -> None:
        if monitor.detect_recreation():
            for partition in self._consumer.cursors:
                self.feeds.record_gap(partition, self.feeds.read_time_ns())
            raise RidethroughError(f"Kafka topic {self._topic} was deleted and created again")

    async def _read_messages(self) -> None:
        messages = await self._consumer.poll_messages(2 * self.feeds.get_tightest_schedule().batching_delay)
        for batch in split_messages(messages):
            await self._submit_messages(batch)
            await asyncio.sleep(0)
        self._update_progress()
        self._release_rows()
        self._send_reports()
        for feed in self.feeds:
            feed.report_health()

    async def _submit_messages(self, messages: list[Message]) -> None:
        bodies = sort_messages(filter(self._consumer.accept_message, messages))
        if self._converter is not None:
            await convert_messages(bodies, self._converter)
        decoded = {feed: await feed.decode_messages(bodies) for feed in self.feeds}
        decoded = {feed: decoded[feed] for feed in self.feeds if feed in decoded}  # one may have closed meanwhile
        for feed, result in decoded.items():
            feed.add_messages(result)
            for partition, readings in result.readings:
                self._reading_counts[self.tracker.get_shard(partition)] += len(readings.sources)
        self._check_message_times(decoded)
        self._release_rows()

    def _check_message_times(self, decoded: dict[PipelineFeed, DecodedMessages]) -> None:
        """Notice a sender's clock that is behind, and an expired backlog."""
        now_ns, old_ms = self.feeds.read_time_ns(), self.feeds.compute_seek_time_ms() - _MIN_SKIPPED_MS
        expiries: dict[int, bool] = {}
        for feed, result in decoded.items():
            for partition, (message, readings) in result.latest.items():
                time_ms, timestamps = message.timestamp()[1], readings.timestamps
                if len(timestamps) and (reading_ns := int(timestamps[-1])) <= now_ns:
                    self._finder.record_clock_lag(partition, reading_ns - time_ms * 10**6)
                expiries[partition] = (
                    expiries.get(partition, True)
                    and 0 < time_ms < old_ms
                    and bool(timestamps.max(initial=0) < feed.pipeline.get_schema().expiry_ms * 10**6)
                )
        for partition, is_expired in expiries.items():
            self._finder.record_expiry(partition, is_expired)

    def _update_progress(self) -> None:
        """Call this once the bindings have the readings of every polled message."""
        progress = self.tracker.progress
        self._probe.update_requests(self._finder.leaders, self.tracker.list_awaited_partitions())
        if self.tracker.needs_partition_count():
            self._consumer.needs_positions.set()  # which also lists the partitions
        positions = self._consumer.read_positions(self._replaying.union(progress.list_unreached_partitions()))
        for partition, offset in positions.items():
            progress.record_position(partition, offset, time.monotonic_ns())
            if offset >= self._consumer.cursors[partition].replay_end:
                self._replaying.discard(partition)

    def _release_rows(self) -> None:
        self.feeds.update_bindings()
        tracker, consumer, now = self.tracker, self._consumer, Instant(time.monotonic_ns(), self.feeds.read_time_ns())
        while self.reports:
            if len((report := self.reports.popleft()).groups) > len(tracker.groups.lowest):
                consumer.needs_positions.set()
            tracker.handle_report(report, now)
        changed = tracker.update_selection(now.monotonic_ns)
        for partition in changed:
            consumer.release_partition(partition)
            consumer.skip_offsets.pop(partition, None)
            (self._replaying.add if tracker.groups.is_local[partition] else self._replaying.discard)(partition)
        previous_groups, self._groups = self._groups, tracker.groups.lowest.tobytes()
        for feed in self.feeds:
            if changed or self._groups != previous_groups:
                feed.update_streams(self._replaying.intersection(changed))
            feed.release_rows()

    def _send_reports(self) -> None:
        find_link = self._peers.find_link
        reports = self.tracker.collect_reports(
            self._read_positions, lambda owner: find_link(owner) is not None, time.monotonic_ns()
        )
        for receiver, report in reports:
            if (link := find_link(receiver)) is not None:
                link.send(report)

    def _read_positions(self) -> dict[int, int]:
        local = self.tracker.groups.is_local.nonzero()[0].tolist()
        unreadable = [index for index in local if self._health.is_blocked(index) or self.feeds.is_shed(index)]
        return dict.fromkeys(unreadable, NO_POSITION) | self._consumer.read_positions(local)
