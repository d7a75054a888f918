"""The definition of a JSON reading. Other fields are ignored."""

import math
import re
from collections.abc import Callable
from typing import Annotated, Literal, TypeVar

import msgspec
import numpy as np

from ridethrough.gateway.formats.readings import Readings, Schema, resolve_names

DecodedT = TypeVar("DecodedT")
TimestampNs = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
Value = float | Literal["NaN", "Infinity", "-Infinity"] | None  # as JSON encoders write the non-finite numbers

# A string, a bare non-finite number as yyjson reads it, or a number that may overflow. No branch backtracks.
_TOKEN_PATTERN = re.compile(
    rb'"(?:[^"\\]|\\.)*+"?|(?<![\w.+-])(-?(?:nan|inf(?:inity)?|[1-9]\d*+(?:\.\d++)?+(?:e[+-]?\d++)?+))', re.IGNORECASE
)


class Reading(msgspec.Struct, omit_defaults=True, gc=False):
    source: str
    timestamp_ns: TimestampNs
    value: Value
    metric: str | None = None


_decode_lines = msgspec.json.Decoder(Reading).decode_lines


def _replace_non_finite(data: bytes | memoryview) -> bytes:
    """Replace each bare NaN or Infinity, which Python writes but JSON lacks, and each overflowing number by null."""
    return _TOKEN_PATTERN.sub(
        lambda match: b"null" if match[1] and not math.isfinite(float(match[1])) else match[0], data
    )


def decode_with_non_finite(decode: Callable[[bytes | memoryview], DecodedT], data: bytes | memoryview) -> DecodedT:
    """Call one of msgspec's decoders. Raise ValueError if `data` is invalid."""
    try:
        try:
            return decode(data)
        except msgspec.DecodeError as error:
            if isinstance(error, msgspec.ValidationError) and "out of range" not in str(error):
                raise
            return decode(_replace_non_finite(data))
    except RecursionError:
        raise ValueError("a field is nested too deeply") from None


def decode_records(data: bytes | memoryview) -> list[Reading]:
    return decode_with_non_finite(_decode_lines, data)


def convert_records(records: list[Reading], schema: Schema) -> Readings:
    sources, unknown_sources = resolve_names(schema.sources, [record.source for record in records])
    metrics, unknown_metrics = resolve_names(schema.metrics, [record.metric for record in records])
    timestamps = np.array([record.timestamp_ns for record in records], np.int64)
    values = np.array([record.value for record in records], np.float64)
    return Readings(sources, metrics, timestamps, values, unknown_sources + unknown_metrics)
