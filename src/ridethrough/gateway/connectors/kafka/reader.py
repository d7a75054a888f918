"""Decodes the messages of one Kafka topic, and passes their readings to a pipeline's producer."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from operator import methodcaller
from typing import Any

from confluent_kafka import Message

from ridethrough.gateway.config import MEBIBYTE, KafkaInput
from ridethrough.gateway.connectors.kafka.clients import PROTOCOL
from ridethrough.gateway.connectors.kafka.partitions import PartitionSet
from ridethrough.gateway.formats.json_lines import CHUNK_BYTES
from ridethrough.gateway.formats.readings import Readings
from ridethrough.gateway.ingest import FORMAT_COSTS, PipelineInput, load_decoder
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import InputStream
from ridethrough.model.arrays import IndexArray
from ridethrough.model.errors import InvalidInputError

logger = logging.getLogger(__name__)

_MAX_BATCH_BYTES = 2 * MEBIBYTE
_MIN_SKIPPED_MS = 1000  # a shorter expired backlog is read, because a new position costs several round trips
# An expired reading shows that its source was observed before the open windows. The decoders skip none of this many
# readings after a start, which bounds the cost at high rates.
_UNFILTERED_READING_COUNT = 2_000_000

_OPENING_BRACE = ord("{")

_Body = tuple[bytes, Message]
_call_headers = methodcaller("headers")


async def read_topic(
    config: KafkaInput, pipeline: PipelineInput, properties: dict[str, Any], metrics: GatewayMetrics
) -> None:
    """Feed `pipeline` from `config.topic` until cancelled."""
    partitions = PartitionSet(config, pipeline, properties, metrics)
    reader = _MessageReader(config, pipeline, partitions, metrics)
    try:
        await partitions.open_clients()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(partitions.discover_partitions())
            while True:
                for batch in _split_messages(await partitions.poll_messages()):
                    await reader.submit_messages(batch)
                    await asyncio.sleep(0)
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
        self, config: KafkaInput, pipeline: PipelineInput, partitions: PartitionSet, metrics: GatewayMetrics
    ) -> None:
        self._config = config
        self._pipeline = pipeline
        self._partitions = partitions
        self._metrics = metrics
        self._decode = load_decoder(config.format)
        self._log_time = 0.0
        self._reading_count = 0

    async def submit_messages(self, messages: list[Message]) -> None:
        groups: dict[tuple[InputStream, int | None], list[_Body]] = defaultdict(list)  # by watermark header
        watermarks: list[tuple[int, IndexArray, InputStream]] = []
        for message in messages:
            if (stream := self._partitions.accept_message(message)) and (body := message.value()):
                try:
                    headers = _read_headers(message)
                    if headers.get("type") == b"watermark":
                        watermarks.append((*self._pipeline.decode_watermark(body)[:2], stream))
                    else:
                        groups[stream, self._parse_watermark_header(headers.get("watermark_ns"))].append(
                            (body, message)
                        )
                except InvalidInputError as invalid:
                    self._report_invalid_message(message, invalid)
        parts = []
        for (stream, watermark_ns), bodies in groups.items():
            decoded = []
            for group in _group_json_bodies(bodies) if self._config.format == "json" else ([body] for body in bodies):
                decoded += await self._decode_bodies(group, watermark_ns)
            parts += [(stream, readings) for readings in decoded]
            if watermark_ns is not None:
                watermarks += [(watermark_ns, readings.sources, stream) for readings in decoded]
            if decoded:
                reading_count = sum(len(readings.sources) for readings in decoded)
                self._reading_count += reading_count
                stream.record_messages(len(bodies), reading_count, FORMAT_COSTS[self._config.format])
                self._check_message_time(bodies[-1][1], decoded[-1])
        if parts:
            self._pipeline.submit_readings(parts, PROTOCOL)
        for watermark in watermarks:
            self._pipeline.advance_watermark(*watermark)

    async def _decode_bodies(self, bodies: list[_Body], watermark_ns: int | None) -> list[Readings]:
        """Decode `bodies` as one. If that fails, decode each alone, so that an invalid one affects no other."""
        schema, decoded = self._pipeline.get_request_schema(watermark_ns), []
        if self._reading_count < _UNFILTERED_READING_COUNT:
            schema = replace(schema, expiry_ms=0)
        if len(bodies) > 1:
            with suppress(InvalidInputError):
                return [await self._decode(b"\n".join([body for body, _ in bodies]), schema)]
        for body, message in bodies:
            try:
                decoded.append(await self._decode(body, schema))
            except InvalidInputError as error:
                self._report_invalid_message(message, error)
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

    def _report_invalid_message(self, message: Message, error: InvalidInputError) -> None:
        self._metrics.dropped_messages.labels(PROTOCOL, "malformed").inc()
        if time.monotonic() - self._log_time >= 1:
            self._log_time = time.monotonic()
            location = {"topic": self._config.topic, "partition": message.partition(), "offset": message.offset()}
            logger.warning("dropped an invalid Kafka message", extra={**location, "error": error})
