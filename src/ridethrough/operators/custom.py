"""User-defined operator kinds: functions in the entry-point group `ridethrough.operators`."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from importlib.metadata import entry_points
from typing import Any

import msgspec
import numpy as np
from pyroaring import FrozenBitMap

from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.model.layout import Layout, OperatorSpec
from ridethrough.model.pipeline import OPERATOR_ENTRY_POINT_GROUP
from ridethrough.model.result import Statistics, build_statistics
from ridethrough.model.summary import Summary
from ridethrough.operators.moments import SourceWindows

MAX_PAYLOAD_BYTES = 1 << 20


@dataclass(frozen=True)
class Readings:
    """A leaf's raw readings of one metric, as equal-length arrays."""

    sources: IndexArray
    timestamps: IntArray  # Unix nanoseconds
    values: FloatArray


@dataclass(frozen=True)
class InputResult:
    covered: FrozenBitMap
    metrics: dict[str, Statistics]
    payload: Any


@dataclass(frozen=True)
class OperatorWindow:
    """The argument of a user-defined kind. The function is called again whenever the window's coverage grows."""

    name: str
    parameters: dict[str, Any]
    window_start_ms: int
    readings: dict[str, Readings]  # by metric; empty unless the operator is a leaf
    inputs: dict[str, InputResult]  # by operator name; only the inputs that cover a source


@cache
def load_kind(kind: str) -> Callable[[OperatorWindow], Any]:
    for entry_point in entry_points(group=OPERATOR_ENTRY_POINT_GROUP, name=kind):
        function: Callable[[OperatorWindow], Any] = entry_point.load()
        return function
    raise LookupError(f"operator kind {kind!r} is not installed on this worker")


def compute_payload(
    spec: OperatorSpec, layout: Layout, window: int, raw: Sequence[SourceWindows], inputs: Mapping[int, Summary]
) -> Any:
    """Call the user's function and return its JSON-compatible result."""
    start_ms = window * layout.window_ms
    input_results = {
        spec.input_names[operator]: InputResult(
            FrozenBitMap(summary.covered), build_statistics(layout.metrics, summary.moments), summary.payload
        )
        for operator, summary in inputs.items()
        if summary.covered
    }
    readings = _split_by_metric(raw, layout.metrics, start_ms) if raw else {}
    payload = load_kind(spec.kind)(OperatorWindow(spec.name, spec.parameters, start_ms, readings, input_results))
    encoded = msgspec.json.encode(payload, enc_hook=lambda array: array.tolist())
    if len(encoded) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"the payload has {len(encoded)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
    # The round trip rejects here what the wire format or the JSON form of a result could not represent later.
    return msgspec.msgpack.decode(msgspec.msgpack.encode(msgspec.json.decode(encoded)))


def _split_by_metric(raw: Sequence[SourceWindows], metrics: tuple[str, ...], start_ms: int) -> dict[str, Readings]:
    sources, counts, _, readings = (np.concatenate(column) for column in zip(*raw, strict=True))
    reading_metrics = np.tile(np.arange(len(metrics)), len(sources)).repeat(counts.ravel())
    by_metric = {}
    for index, metric in enumerate(metrics):
        values, offsets = readings[reading_metrics == index].T
        timestamps = offsets.astype(np.int64) + start_ms * 1_000_000
        by_metric[metric] = Readings(sources.repeat(counts[:, index]), timestamps, values)
    return by_metric
