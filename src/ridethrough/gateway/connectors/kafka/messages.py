"""Sorts polled messages by partition and kind, and decodes their bodies for one pipeline."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from operator import methodcaller
from typing import Any, NamedTuple

from confluent_kafka import Message

from ridethrough.gateway.config import MEBIBYTE
from ridethrough.gateway.formats.json_lines import CHUNK_BYTES
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import Readings, Schema
from ridethrough.gateway.ingest import load_decoder
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.field_mapping import FieldMapping

_MAX_BATCH_BYTES = 2 * MEBIBYTE
_OPENING_BRACE = ord("{")
_SCHEMA_HEADER = "__value_schema_id"  # has a schema registry's framing, if the body does not
_CONVERSION_STEP_BYTES = 2**14  # a few milliseconds

Body = tuple[bytes, Message]
Converter = Callable[[bytes, bytes | None], Awaitable[bytes]]  # from a body and its `_SCHEMA_HEADER` to JSON
_call_headers = methodcaller("headers")


class SortedMessages(NamedTuple):
    readings: dict[tuple[int, str | bytes | None], list[Body]]  # by partition and `watermark_ns` header
    watermarks: list[Body]
    invalid: list[tuple[Message, InvalidInputError]]


def split_messages(messages: list[Message]) -> Iterator[list[Message]]:
    """Divide a backlog, so that its first readings do not become late while its last ones are decoded."""
    start = byte_count = 0
    for index, message in enumerate(messages, start=1):
        byte_count += len(message)
        if byte_count > _MAX_BATCH_BYTES or index == len(messages):
            yield messages[start:index]
            start, byte_count = index, 0


def sort_messages(messages: Iterable[Message]) -> SortedMessages:
    """Omit the messages without a body."""
    readings, watermarks, _ = result = SortedMessages(defaultdict(list), [], [])
    for message in messages:
        if body := message.value():
            if (headers := _read_headers(message)).get("type") == b"watermark":
                watermarks.append((body, message))
            else:
                readings[message.partition() or 0, headers.get("watermark_ns")].append((body, message))
    return result


async def convert_messages(messages: SortedMessages, convert_message: Converter) -> None:
    """Replace the bodies of readings with JSON, once for all pipelines."""
    byte_count = 0
    for key, bodies in list(messages.readings.items()):
        del messages.readings[key]
        for body, message in bodies:
            try:
                record = await convert_message(body, _read_headers(message).get(_SCHEMA_HEADER))
                messages.readings[key].append((record, message))
            except InvalidInputError as error:
                messages.invalid.append((message, error))
            if (byte_count := byte_count + len(body)) > _CONVERSION_STEP_BYTES:
                byte_count = 0
                await asyncio.sleep(0)


def _read_headers(message: Message) -> dict[str, Any]:
    """Return the headers, or none if a key is not UTF-8.

    For such a key, the library sets an exception but returns a tuple with a null pointer. A direct call can miss that
    exception once the interpreter has specialized it, whereas `methodcaller` always checks the result.
    """
    try:
        return dict(_call_headers(message) or ())
    except (SystemError, UnicodeDecodeError):
        return {}


def _group_json_bodies(bodies: list[Body]) -> Iterator[list[Body]]:
    """Group small bodies to be decoded together.

    No JSON value contains a closing brace, a newline and an opening brace in a row. So bodies that start and end with
    a brace are valid when joined only if each is valid alone.
    """
    group: list[Body] = []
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


class MessageDecoder:
    def __init__(self, settings: KafkaConnector, drop_message: Callable[[Message, InvalidInputError], None]) -> None:
        self._is_json = settings.format != "arrow"  # or has been converted to it
        self._decode = load_decoder("json" if self._is_json else "arrow")
        mapping = settings.mapping or (FieldMapping() if settings.schema_registry else None)
        self._mapped_decoder = MappedDecoder(mapping) if mapping is not None else None
        self._drop_message = drop_message

    async def decode_bodies(self, bodies: list[Body], schema: Schema) -> list[Readings]:
        if self._mapped_decoder is not None:
            keys = [message.key() for _, message in bodies]
            readings, errors = await self._mapped_decoder.decode_messages([body for body, _ in bodies], keys, schema)
            for index, error in errors.items():
                self._drop_message(bodies[index][1], error)
            return [readings]
        decoded = []
        for group in _group_json_bodies(bodies) if self._is_json else ([body] for body in bodies):
            decoded += await self._decode_group(group, schema)
        return decoded

    async def _decode_group(self, bodies: list[Body], schema: Schema) -> list[Readings]:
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
