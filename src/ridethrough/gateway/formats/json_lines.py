"""Decodes readings from JSON lines."""

import asyncio
import codecs
import re
from collections.abc import Iterator

import numpy as np

from ridethrough.gateway.formats.line_filter import MAX_LINE_BYTES, mark_skipped_lines, split_lines
from ridethrough.gateway.formats.line_parser import parse_lines
from ridethrough.gateway.formats.readings import EXPIRED, Readings, Schema, concatenate_readings
from ridethrough.gateway.formats.records import convert_records, decode_records
from ridethrough.model.errors import InvalidInputError

CHUNK_BYTES = 2**20  # about 1 ms for `parse_lines`, as MAX_LINE_BYTES are for `decode_records`
_MAX_RECORD_BYTES = 2**13  # a body up to this size costs less as records than in kernels
_MAX_ERROR_LENGTH = 200
_MILLISECONDS_PATTERN = re.compile(rb'"timestamp_ns": ?(\d{13})\d{6}')


class LineError(InvalidInputError):
    def __init__(self, line_number: int, reason: str) -> None:
        super().__init__(f"line {line_number}: {reason}")
        self.line_number, self.reason = line_number, reason


async def decode_json_lines(data: bytes, schema: Schema) -> Readings:
    """Decode `data` in chunks, between which other tasks run. Raise `LineError` if any line is invalid."""
    parts: list[Readings] = []
    first = len(codecs.BOM_UTF8) if data.startswith(codecs.BOM_UTF8) else 0
    for start, end in _split_chunks(data, first, len(data), CHUNK_BYTES):
        if parts:
            await asyncio.sleep(0)
        if end - start > _MAX_RECORD_BYTES and (readings := _parse_chunk(data, start, end, schema)):
            parts.append(readings)
            continue
        for bounds in _split_chunks(data, start, end, MAX_LINE_BYTES):
            parts.append(_decode_chunk(data, *bounds, schema))
            if bounds[1] < end:
                await asyncio.sleep(0)
    return concatenate_readings(parts)


def _split_chunks(data: bytes, start: int, end: int, max_size: int) -> Iterator[tuple[int, int]]:
    while start < end:
        stop = end if end - start <= max_size else data.rfind(b"\n", start, start + max_size) + 1
        if not stop:
            raise _build_line_error(data, start, f"the length exceeds the limit of {MAX_LINE_BYTES} bytes")
        yield start, stop
        start = stop


def _parse_chunk(data: bytes, start: int, end: int, schema: Schema) -> Readings | None:
    first_time = _MILLISECONDS_PATTERN.search(data, start, min(start + _MAX_RECORD_BYTES, end))
    expiry_ms = schema.expiry_ms if first_time and int(first_time[1]) < schema.expiry_ms else 0
    chunk = np.frombuffer(data, np.uint8, end - start, start)
    lines = split_lines(chunk)
    readings = lines and parse_lines(chunk, lines, mark_skipped_lines(chunk, lines, schema, expiry_ms), schema)
    if readings and first_time and expiry_ms and readings.sources[0] == EXPIRED:
        readings.timestamps[0] = int(first_time[1]) * 10**6  # tells the overload controller how far behind it is
    return readings


def _decode_chunk(data: bytes, start: int, end: int, schema: Schema) -> Readings:
    try:
        return convert_records(decode_records(data[start:end]), schema)
    except ValueError as chunk_error:
        offset = start
        for line in data[start:end].split(b"\n"):
            try:
                decode_records(line)
            except ValueError as error:
                raise _build_line_error(data, offset, str(error).replace("$[0]", "$")) from None
            offset += len(line) + 1
        raise _build_line_error(data, start, str(chunk_error)) from None


def _build_line_error(data: bytes, offset: int, message: str) -> LineError:
    return LineError(data.count(b"\n", 0, offset) + 1, message[:_MAX_ERROR_LENGTH])
