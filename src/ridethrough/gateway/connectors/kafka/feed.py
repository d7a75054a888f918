"""Passes one topic's messages to one pipeline: through its binding to its producer, with their gaps."""

import logging
import time
from collections import Counter
from collections.abc import Collection
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from confluent_kafka import Message

from ridethrough.client.producer.held_values import HoldTimer
from ridethrough.gateway.connectors.kafka.binding import CLOCK, Batch, Instant, Timing
from ridethrough.gateway.connectors.kafka.clients import PROTOCOL
from ridethrough.gateway.connectors.kafka.messages import Body, MessageDecoder, SortedMessages
from ridethrough.gateway.connectors.kafka.tracker import TopicTracker
from ridethrough.gateway.formats.readings import Readings, concatenate_readings
from ridethrough.gateway.ingest import FORMAT_COSTS, PipelineInput
from ridethrough.gateway.input_health import InputHealth
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import CATCH_UP_S
from ridethrough.gateway.report_health import record_report
from ridethrough.gateway.streams import NO_STREAM, InputCosts, InputStream
from ridethrough.model.arrays import IndexArray
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.epoch.owners import InputKey, InputKind
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.window_schedule import WindowSchedule

logger = logging.getLogger(__name__)

# An expired reading shows that its source was observed before the open windows. The decoders skip none of this many
# readings after a partition is gained, or a share of them for a deadline below 1 s. That bounds the cost at high rates.
_UNFILTERED_READING_COUNT = 2_000_000
_SAMPLE_BYTES = 100
_CONVERTED_COSTS = InputCosts(10_000, 1000, 1100)  # of Avro and Protobuf


class DecodedMessages(NamedTuple):
    readings: list[tuple[int, Readings]]  # each with its partition
    watermarks: list[tuple[int, int, IndexArray]]  # partition, timestamp and sources
    latest: dict[int, tuple[Message, Readings]]  # by partition: a message, and readings that end with its own
    new_key_indices: set[int]  # in `readings`, of the messages that `KeyHistory.record_keys` selected


class PipelineFeed:
    def __init__(
        self, settings: KafkaConnector, pipeline: PipelineInput, tracker: TopicTracker, metrics: GatewayMetrics
    ) -> None:
        self.pipeline = pipeline
        self.schedule = WindowSchedule.from_graph(pipeline.graph)
        self._settings, self._tracker, self._metrics = settings, tracker, metrics
        self._input = InputKey(InputKind.KAFKA, is_redundant=True, name=settings.topic)
        self._label = f"the data of Kafka topic {settings.topic}"
        self._decoder = MessageDecoder(settings, self._drop_message)
        self._binding = tracker.add_pipeline(pipeline.name)
        self._version: object = None  # of the pipeline that the binding has
        self._hold_timer = HoldTimer()
        self._log_time = 0.0
        self._reading_count = 0
        self._dropped_counts: Counter[int] = Counter()  # by partition, among the current messages
        self._interrupted: set[int] = set()  # the partitions whose sources are interrupted after the next release
        self._message_health, self._reading_health = InputHealth("messages"), InputHealth("readings")
        metrics.dropped_messages.labels(PROTOCOL, "malformed")  # an alert sees an increase only in an existing series

    def close(self) -> None:
        self._tracker.remove_pipeline(self.pipeline.name)
        self.pipeline.refusals.set_problem(self._label, None)

    def update_binding(self) -> None:
        pipeline, schema = self.pipeline, self.pipeline.get_schema()
        if (version := (schema.version, pipeline.allowed_lateness_ms)) != self._version:
            self._version, self.schedule = version, WindowSchedule.from_graph(pipeline.graph)
            timing = Timing.from_schedule(self.schedule, pipeline.allowed_lateness_ms, pipeline.max_lead_ns)
            self._binding.set_pipeline(timing, pipeline.declared_counts, len(schema.metric_names))
            producer = pipeline.producer
            self._tracker.set_catalog(pipeline.name, producer.view.deployment.catalog_digest, producer.catalog_indices)

    async def decode_messages(self, messages: SortedMessages) -> DecodedMessages:
        """Call `add_messages` with the result, before any other message is decoded."""
        result = DecodedMessages([], [], {}, set())
        for entry in messages.invalid:
            self._drop_message(*entry)
        for body, message in messages.watermarks:
            try:
                result.watermarks.append((message.partition() or 0, *self.pipeline.decode_watermark(body)[:2]))
            except InvalidInputError as error:
                self._drop_message(message, error)
        for (partition, header), bodies in messages.readings.items():
            await self._decode_bodies(partition, header, bodies, result)
        message_count = len(messages.watermarks) + len(messages.invalid) + sum(map(len, messages.readings.values()))
        self._message_health.record_use(message_count - self._dropped_counts.total(), time.monotonic())
        return result

    def add_messages(self, messages: DecodedMessages) -> None:
        """A dropped message's readings may be of any source of its partition, and as late as the readings after it."""
        self.update_binding()
        arrival_ns, now_ns = time.monotonic_ns(), self.pipeline.read_time_ns()
        for index, (partition, readings) in enumerate(messages.readings):
            self._binding.add_readings(partition, readings, arrival_ns, index in messages.new_key_indices)
        for watermark in messages.watermarks:
            self._tracker.add_watermark(self.pipeline.name, *watermark, arrival_ns)
        for partition in self._dropped_counts:
            times = concatenate_readings([part for index, part in messages.readings if index == partition]).timestamps
            newest_ns = times.max(initial=now_ns, where=times <= now_ns + self.pipeline.max_lead_ns)
            self.record_gap(partition, int(newest_ns) + 1)
        self._interrupted.update(self._dropped_counts)
        self._dropped_counts.clear()

    def release_rows(self) -> None:
        """Pass the rows that need not wait to the producer. Its failure affects no other pipeline of the topic."""
        now = Instant(time.monotonic_ns(), self.pipeline.read_time_ns())
        self._add_clock_watermark(now)
        batches = self._binding.release_rows(now)
        sources, shard_ids = self._tracker.collect_shard_changes(self.pipeline.name)
        if shard_ids.any():  # a pinned connector's shard has the ID 0
            self.pipeline.producer.core.claims.bind_sources(sources, shard_ids)
            self.pipeline.producer.schedule_advance()
        try:
            self._submit_batches(batches)
        except RidethroughError as error:
            self._metrics.errors.labels(PROTOCOL).inc()
            row_count = sum(len(batch.rows.sources) for batch in batches)
            self._reading_health.record_refusal("failed", row_count, str(error), time.monotonic())
            for partition in {batch.partition for batch in batches}:
                self.record_gap(partition, self.pipeline.read_time_ns() + self.pipeline.max_lead_ns)
        while self._interrupted:
            self.interrupt_sources(self._interrupted.pop())

    def report_health(self) -> None:
        now = time.monotonic()
        problem = self._message_health.describe_problem(now) or self._reading_health.describe_problem(now)
        self.pipeline.refusals.set_problem(self._label, problem)

    def get_problem(self) -> str:
        problem = self.pipeline.refusals.problems.get(self._label)
        return problem.format_text() if problem else ""

    def get_stream(self, partition: int) -> InputStream:
        """Return the stream that the partitions of a group share, so that they have gaps and are shed together."""
        return self.open_stream(self._tracker.groups.get_group(partition))

    def open_stream(self, partition: int) -> InputStream:
        return self.pipeline.streams.open_stream((PROTOCOL, self._settings.name, partition), 0, self._input)

    def record_gap(self, partition: int, until_ns: int) -> None:
        """The partition's own stream keeps the gap for a restarted reader, which has no groups."""
        for stream in {self.open_stream(partition), self.get_stream(partition)}:
            self.pipeline.streams.record_gap(stream, until_ns)
        if len(holders := self.pipeline.producer.core.sealer.held_values.sources):
            # Another partition's watermark moves a source to that stream until its next reading.
            (sources, partitions), groups = self._binding.list_seen_sources(0), self._tracker.groups
            members = sources[groups.lowest[partitions] == groups.get_group(partition)]
            self.pipeline.declare_gap(until_ns, np.intersect1d(members, holders))

    def interrupt_sources(self, partition: int) -> None:
        """A skipped reading may be ahead of the clock, so each source's gap lasts until its next reading."""
        groups, streams = self._tracker.groups, self.pipeline.streams
        members = (groups.lowest == groups.get_group(partition)).nonzero()[0].tolist()
        streams.is_interrupted |= np.isin(streams.source_streams, [self.open_stream(index).index for index in members])

    def update_streams(self, replayed: Collection[int]) -> None:
        """Call this after the groups or the local partitions have changed. `replayed` are read again from now on."""
        source_streams, remote_streams = self.pipeline.streams.source_streams, []
        for partition, is_local in enumerate(self._tracker.groups.is_local.tolist()):
            if not is_local:
                remote_streams.append(self.open_stream(partition).index)
            elif (own := self.open_stream(partition)).complete_since_ns > self.get_stream(partition).complete_since_ns:
                self.record_gap(partition, own.complete_since_ns)
        source_streams[np.isin(source_streams, remote_streams)] = NO_STREAM
        for partition in replayed:
            self._reading_count = 0
            self.get_stream(partition).catch_up_end_ns = self.pipeline.read_time_ns() + int(CATCH_UP_S * 1e9)

    def compute_seek_time_ms(self) -> int:
        """Return a message time that also precedes each source's last reading before the open windows."""
        lead_ms = self.pipeline.max_lead_ns // 10**6
        return self.pipeline.compute_replay_start_ms() - max(self.pipeline.graph.window_ms - lead_ms, 0)

    async def _decode_bodies(
        self, partition: int, header: str | bytes | None, bodies: list[Body], result: DecodedMessages
    ) -> None:
        try:
            text = header.decode(errors="replace") if isinstance(header, bytes) else None
            watermark_ns = None if text is None else self.pipeline.parse_watermark(text)
        except InvalidInputError as error:
            for _, message in bodies:
                self._drop_message(message, error)
            return
        schema = self.pipeline.get_request_schema(watermark_ns)
        if self._reading_count < _UNFILTERED_READING_COUNT * min(self.schedule.deadline_ms / 1000, 1):
            schema = replace(schema, expiry_ms=0)
        new_index = self._binding.keys.record_keys(partition, [message.key() for _, message in bodies])
        decoded: list[Readings] = []
        boundaries = () if new_index is None else (new_index, new_index + 1)
        for start, stop in pairwise((0, *boundaries, len(bodies))):
            parts = await self._decoder.decode_bodies(bodies[start:stop], schema) if start < stop else []
            if parts and start == new_index:
                result.new_key_indices.add(len(result.readings) + len(decoded))
            decoded += parts
        if not decoded:
            return
        result.readings.extend((partition, readings) for readings in decoded)
        if watermark_ns is not None:
            result.watermarks.extend((partition, watermark_ns, readings.sources) for readings in decoded)
        result.latest[partition] = bodies[-1][1], decoded[-1]
        self._reading_count += (reading_count := sum(len(readings.sources) for readings in decoded))
        costs = FORMAT_COSTS.get(self._settings.format, _CONVERTED_COSTS)
        self.get_stream(partition).record_messages(len(bodies), reading_count, costs)

    def _add_clock_watermark(self, now: Instant) -> None:
        core = self.pipeline.producer.core
        if len(core.sealer.held_values.sources):
            end_ns = self._hold_timer.take_watermark(core.schedule, core.sealer.allowed_lateness_ms, now.fleet_ns / 1e9)
            if end_ns:
                self._binding.add_watermark(CLOCK, end_ns, core.list_holding_sources(self._input), now.monotonic_ns)

    def _submit_batches(self, batches: list[Batch]) -> None:
        if parts := [(self.get_stream(batch.partition), batch.rows) for batch in batches if not batch.is_watermark]:
            report = self.pipeline.submit_readings(parts, PROTOCOL)
            expected_cause = "unknown" if len(self._settings.pipelines) > 1 else ""  # the other pipelines' readings
            record_report(self._reading_health, self.pipeline, report, parts[-1][1], expected_cause)
        for batch in batches:
            if batch.partition == CLOCK:  # it is no message, so it moves no source to another stream
                self.pipeline.set_watermarks(batch.rows.timestamps, batch.rows.sources, self.open_stream(0))
            elif batch.is_watermark and len(sources := batch.rows.sources):
                timestamp_ns = int(batch.rows.timestamps[0])
                self.pipeline.advance_watermark(timestamp_ns, sources, self.get_stream(batch.partition))

    def _drop_message(self, message: Message, error: InvalidInputError) -> None:
        self._metrics.dropped_messages.labels(PROTOCOL, "malformed").inc()
        self._dropped_counts[message.partition() or 0] += 1
        sample = f"{error}, in partition {message.partition()} at offset {message.offset()}"
        body = (message.value() or b"")[:_SAMPLE_BYTES].decode(errors="backslashreplace")
        self._message_health.record_refusal("malformed", 1, f"{sample}: {body!r}", time.monotonic())
        if time.monotonic() - self._log_time >= 1:
            self._log_time = time.monotonic()
            location = {"topic": self._settings.topic, "partition": message.partition(), "offset": message.offset()}
            logger.warning("dropped an invalid Kafka message", extra={**location, "error": error})
