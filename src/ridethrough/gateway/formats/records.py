"""The definition of a JSON reading."""

from typing import Annotated

import msgspec
import numpy as np

from ridethrough.gateway.formats.readings import Readings, Schema, resolve_names

TimestampNs = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class Reading(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    source: str
    timestamp_ns: TimestampNs
    value: float | None  # JSON encoders write null for NaN
    metric: str | None = None


decode_records = msgspec.json.Decoder(Reading).decode_lines


def convert_records(records: list[Reading], schema: Schema) -> Readings:
    sources, unknown_sources = resolve_names(schema.sources, [record.source for record in records])
    metrics, unknown_metrics = resolve_names(schema.metrics, [record.metric for record in records])
    timestamps = np.array([record.timestamp_ns for record in records], np.int64)
    values = np.array([record.value for record in records], np.float64)
    return Readings(sources, metrics, timestamps, values, unknown_sources + unknown_metrics)
