"""Decodes the messages of one Kafka topic, and passes their readings to a pipeline's producer."""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from operator import methodcaller
from typing import Any

import numpy as np
from confluent_kafka import Message

from ridethrough.gateway.config import MEBIBYTE, KafkaInput
from ridethrough.gateway.connectors.kafka.binding import Instant, Timing
from ridethrough.gateway.connectors.kafka.clients import PROTOCOL
from ridethrough.gateway.connectors.kafka.partitions import PartitionSet
from ridethrough.gateway.formats.json_lines import CHUNK_BYTES
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import Readings, Schema, concatenate_readings
from ridethrough.gateway.ingest import FORMAT_COSTS, IngestReport, PipelineInput, load_decoder
from ridethrough.gateway.input_health import InputHealth
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.arrays import IndexArray
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError

logger = logging.getLogger(__name__)

_MAX_BATCH_BYTES = 2 * MEBIBYTE
_MIN_SKIPPED_MS = 1000  # a shorter expired backlog is read, because a new position costs several round trips
# An expired reading shows that its source was observed before the open windows. The decoders skip none of this many
# readings after a start, which bounds the cost at high rates.
_UNFILTERED_READING_COUNT = 2_000_000

_REFUSAL_CAUSES = ("late", "future", "non_finite", "out_of_range", "unknown", "not_owner")
_SAMPLE_BYTES = 100
_OPENING_BRACE = ord("{")

_Body = tuple[bytes, Message]
_call_headers = methodcaller("headers")


async def read_topic(
    config: KafkaInput,
    pipeline: PipelineInput,
    properties: dict[str, Any],
    metrics: GatewayMetrics,
    is_shared: bool = False,
) -> None:
    """Feed `pipeline` from `config.topic` until cancelled. `is_shared` means that it also feeds another pipeline."""
    partitions = PartitionSet(config, pipeline, properties, metrics)
    reader = _MessageReader(config, pipeline, partitions, metrics, is_shared)
    try:
        await partitions.open_clients()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(partitions.discover_partitions())
            while True:
                for batch in _split_messages(await partitions.poll_messages()):
                    await reader.submit_messages(batch)
                    await asyncio.sleep(0)
                partitions.update_progress()
                reader.release_rows()
                reader.report_health()
    finally:
        await partitions.close()


def _read_headers(message: Message) -> dict[str, Any]:
    """Return the headers, or none if a key is not UTF-8.

    For such a key, the library sets an exception but returns a tuple with a null pointer. A direct call can miss that
    exception once the interpreter has specialized it, whereas `methodcaller` always checks the result.
    """
    try:
        return dict(_call_headers(message) or ())
    except (SystemError, UnicodeDecodeError):
        return {}


def _split_messages(messages: list[Message]) -> Iterator[list[Message]]:
    """Divide a backlog, so that its first readings do not become late while its last ones are decoded."""
    start = byte_count = 0
    for index, message in enumerate(messages, start=1):
        byte_count += len(message)
        if byte_count > _MAX_BATCH_BYTES or index == len(messages):
            yield messages[start:index]
            start, byte_count = index, 0


def _group_json_bodies(bodies: list[_Body]) -> Iterator[list[_Body]]:
    """Group small bodies to be decoded together.

    No JSON value contains a closing brace, a newline and an opening brace in a row. So bodies that start and end with
    a brace are valid when joined only if each is valid alone.
    """
    group: list[_Body] = []
    byte_count = 0
    for entry in bodies:
        body = entry[0]
        if len(body) >= CHUNK_BYTES // 4 or body[0] != _OPENING_BRACE or not body.endswith((b"}\n", b"}", b"}\r\n")):
            yield [entry]
            continue
        if byte_count + len(body) >= CHUNK_BYTES:
            yield group
            group, byte_count = [], 0
        group.append(entry)
        byte_count += len(body) + 1
    if group:
        yield group


class _MessageReader:
    def __init__(
        self,
        config: KafkaInput,
        pipeline: PipelineInput,
        partitions: PartitionSet,
        metrics: GatewayMetrics,
        is_shared: bool,
    ) -> None:
        self._config = config
        self._pipeline = pipeline
        self._partitions = partitions
        self._binding = partitions.binding
        self._metrics = metrics
        self._is_shared = is_shared
        self._decode = load_decoder(config.format)
        self._mapped_decoder = MappedDecoder(config.mapping) if config.mapping is not None else None
        self._log_time = 0.0
        metrics.dropped_messages.labels(PROTOCOL, "malformed")  # an alert sees an increase only in an existing series
        self._reading_count = 0
        self._version: tuple[Timing, int] | None = None  # of the pipeline that the binding has
        self._dropped_counts: Counter[int] = Counter()  # by partition, among the current messages
        self._message_health, self._reading_health = InputHealth("messages"), InputHealth("readings")

    async def submit_messages(self, messages: list[Message]) -> None:
        groups: dict[tuple[int, int | None], list[_Body]] = defaultdict(list)  # by partition and watermark header
        watermarks: list[tuple[int, int, IndexArray]] = []  # each with its partition
        for message in messages:
            if self._partitions.accept_message(message) and (body := message.value()):
                try:
                    headers, partition = _read_headers(message), message.partition() or 0
                    if headers.get("type") == b"watermark":
                        watermarks.append((partition, *self._pipeline.decode_watermark(body)[:2]))
                    else:
                        watermark_ns = self._parse_watermark_header(headers.get("watermark_ns"))
                        groups[partition, watermark_ns].append((body, message))
                except InvalidInputError as invalid:
                    self._drop_message(message, invalid)
        parts, used_count = [], len(watermarks) + self._dropped_counts.total() + sum(map(len, groups.values()))
        for (partition, watermark_ns), bodies in groups.items():
            decoded = await self._decode_bodies(bodies, watermark_ns)
            parts += [(partition, readings) for readings in decoded]
            if watermark_ns is not None:
                watermarks += [(partition, watermark_ns, readings.sources) for readings in decoded]
            if decoded:
                reading_count = sum(len(readings.sources) for readings in decoded)
                self._reading_count += reading_count
                stream = self._partitions.get_stream(partition)
                stream.record_messages(len(bodies), reading_count, FORMAT_COSTS[self._config.format])
                self._check_message_time(bodies[-1][1], decoded[-1])
        self._message_health.record_use(used_count - self._dropped_counts.total(), time.monotonic())
        self._submit_rows(parts, watermarks)

    def release_rows(self) -> None:
        """Pass the rows that need not wait to the producer."""
        self._update_binding()
        batches = self._binding.release_rows(Instant(time.monotonic_ns(), self._pipeline.read_time_ns()))
        get_stream = self._partitions.get_stream
        if parts := [(get_stream(batch.partition), batch.rows) for batch in batches if not batch.is_watermark]:
            self._record_outcomes(self._pipeline.submit_readings(parts, PROTOCOL), parts[-1][1])
        for batch in batches:
            if batch.is_watermark and len(sources := batch.rows.sources):
                self._pipeline.advance_watermark(int(batch.rows.timestamps[0]), sources, get_stream(batch.partition))

    def report_health(self) -> None:
        now, label = time.monotonic(), f"the data of Kafka topic {self._config.topic}"
        problem = self._message_health.describe_problem(now) or self._reading_health.describe_problem(now)
        if problem and not self._pipeline.problems.get(label):
            logger.error("a Kafka input is unusable", extra={"topic": self._config.topic, **problem._asdict()})
        self._pipeline.problems[label] = problem.cause if problem else ""

    def _update_binding(self) -> None:
        pipeline, schema = self._pipeline, self._pipeline.get_schema()
        times_ms = pipeline.graph.window_ms, pipeline.graph.deadline_ms, pipeline.allowed_lateness_ms
        timing = Timing._make([*(time_ms * 10**6 for time_ms in times_ms), pipeline.max_lead_ns])
        if (timing, schema.version) != self._version:
            self._version = timing, schema.version
            self._binding.set_pipeline(timing, pipeline.declared_counts, len(schema.metric_names))

    def _submit_rows(self, parts: list[tuple[int, Readings]], watermarks: list[tuple[int, int, IndexArray]]) -> None:
        """A dropped message's readings may be of any source of its partition, and as late as the readings after it."""
        self._update_binding()
        arrival_ns, now_ns = time.monotonic_ns(), self._pipeline.read_time_ns()
        for partition, readings in parts:
            if self._binding.add_readings(partition, readings, arrival_ns):
                self._partitions.merge_streams()
        for watermark in watermarks:
            self._binding.add_watermark(*watermark, arrival_ns)
        dropped, self._dropped_counts = self._dropped_counts, Counter()
        for partition in dropped:
            times = concatenate_readings([readings for index, readings in parts if index == partition]).timestamps
            newest_ns = times.max(initial=now_ns, where=times <= now_ns + self._pipeline.max_lead_ns)
            self._partitions.record_gap(partition, int(newest_ns) + 1)
        self.release_rows()
        for partition in dropped:
            self._partitions.interrupt_sources(partition)

    def _record_outcomes(self, report: IngestReport, readings: Readings) -> None:
        """Shedding has its own alert. A shared topic is expected to have other pipelines' readings."""
        now = time.monotonic()
        self._reading_health.record_use(report.accepted + report.repeated + report.shed, now)
        for cause in _REFUSAL_CAUSES:
            if (count := getattr(report, cause, 0)) and not (cause == "unknown" and self._is_shared):
                self._reading_health.record_refusal(cause, count, self._describe_sample(cause, report, readings), now)

    def _describe_sample(self, cause: str, report: IngestReport, readings: Readings) -> str:
        if cause == "unknown":
            return f"the pipeline lacks {quote_value(report.unknown_names[0]) if report.unknown_names else 'a metric'}"
        if not len(readings.sources):
            return "no sample"
        # The first row that is the most extreme for `cause`.
        keys = {"late": -readings.timestamps, "future": readings.timestamps}.get(cause, np.abs(readings.values))
        row = int(keys.argmax())
        sample = f"timestamp_ns {readings.timestamps[row]} at fleet time {self._pipeline.read_time_ns()}"
        return f"{sample}, value {readings.values[row]}" + (f"; {report.hint}" if report.hint else "")

    async def _decode_bodies(self, bodies: list[_Body], watermark_ns: int | None) -> list[Readings]:
        schema, decoded = self._pipeline.get_request_schema(watermark_ns), []
        if self._reading_count < _UNFILTERED_READING_COUNT:
            schema = replace(schema, expiry_ms=0)
        if self._mapped_decoder is not None:
            keys = [message.key() for _, message in bodies]
            readings, errors = await self._mapped_decoder.decode_messages([body for body, _ in bodies], keys, schema)
            for index, error in errors.items():
                self._drop_message(bodies[index][1], error)
            return [readings]
        for group in _group_json_bodies(bodies) if self._config.format == "json" else ([body] for body in bodies):
            decoded += await self._decode_group(group, schema)
        return decoded

    async def _decode_group(self, bodies: list[_Body], schema: Schema) -> list[Readings]:
        """Decode `bodies` as one. If that fails, decode each alone, so that an invalid one affects no other."""
        decoded = []
        if len(bodies) > 1:
            with suppress(InvalidInputError):
                return [await self._decode(b"\n".join([body for body, _ in bodies]), schema)]
        for body, message in bodies:
            try:
                decoded.append(await self._decode(body, schema))
            except InvalidInputError as error:
                self._drop_message(message, error)
        return decoded

    def _check_message_time(self, message: Message, readings: Readings) -> None:
        """`readings` end with those of `message`. Seek past an expired backlog."""
        if len(readings.timestamps) and (reading_ns := int(readings.timestamps[-1])) <= self._pipeline.read_time_ns():
            self._partitions.record_clock_lag(message.partition() or 0, reading_ns - message.timestamp()[1] * 10**6)
        is_old = 0 < message.timestamp()[1] < self._partitions.compute_seek_time_ms() - _MIN_SKIPPED_MS
        is_expired = is_old and readings.timestamps.max(initial=0) < self._pipeline.get_schema().expiry_ms * 10**6
        self._partitions.record_expiry(message.partition() or 0, bool(is_expired))

    def _parse_watermark_header(self, value: str | bytes | None) -> int | None:
        return self._pipeline.parse_watermark(value.decode(errors="replace")) if isinstance(value, bytes) else None

    def _drop_message(self, message: Message, error: InvalidInputError) -> None:
        self._metrics.dropped_messages.labels(PROTOCOL, "malformed").inc()
        self._dropped_counts[message.partition() or 0] += 1
        sample = f"{error}, in partition {message.partition()} at offset {message.offset()}"
        body = (message.value() or b"")[:_SAMPLE_BYTES].decode(errors="backslashreplace")
        self._message_health.record_refusal("malformed", 1, f"{sample}: {body!r}", time.monotonic())
        if time.monotonic() - self._log_time >= 1:
            self._log_time = time.monotonic()
            location = {"topic": self._config.topic, "partition": message.partition(), "offset": message.offset()}
            logger.warning("dropped an invalid Kafka message", extra={**location, "error": error})
