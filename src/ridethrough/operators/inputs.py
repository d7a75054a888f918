"""An operator's input for one window as bytes, which a worker logs, replicates and passes to the operator's process."""

from collections.abc import Mapping, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from pyroaring import BitMap, FrozenBitMap

from ridethrough.model.arrays import FloatArray, IndexArray, compute_offsets, take_ranges
from ridethrough.model.data.result import build_statistics
from ridethrough.model.data.summary import Summary, merge_provenances
from ridethrough.model.encoding import ENCODER, compute_digest, make_decoder
from ridethrough.operators.aggregate import merge_summaries
from ridethrough.operators.interface import InputResult, OperatorContext, OperatorWindow, Readings, SourceMeans

# Two epochs add the same readings in different orders, so the last bits of their sums differ.
IGNORED_MANTISSA_BITS = 22


class SourceWindows(NamedTuple):
    """The raw readings of several sources for one window."""

    sources: IndexArray
    counts: IndexArray  # source by metric
    readings: FloatArray  # rows of a value and its offset in the window in nanoseconds; by source, metric and time


class _EncodedInput(msgspec.Struct, array_like=True, gc=False):
    window: int
    covered: BitMap
    inputs: dict[str, Summary]
    # The sources, counts and readings of each of a leaf's batches, with the layouts of `SourceWindows`.
    batches: list[tuple[bytes, bytes, memoryview]]


_DECODER = make_decoder(_EncodedInput)


def unite_summaries(summaries: Sequence[Summary], keep_source_means: bool) -> Summary:
    """Merge inputs that may overlap, with their anomalies. There are no moments if they would count a reading twice."""
    covered = BitMap.union(*[summary.covered for summary in summaries])
    covered.run_optimize()
    measured = [summary for summary in summaries if summary.moments]
    merged = merge_summaries(measured, keep_source_means) if measured else None
    return Summary(
        covered,
        BitMap.union(*[summary.annotations for summary in summaries]),
        merged.moments if merged and len(merged.covered) == len(covered) else (),
        merged.source_means if merged else b"",
        tuple(anomaly for summary in summaries for anomaly in summary.anomalies),
        any(summary.warming_up for summary in summaries),
        provenance=merge_provenances(summary.provenance for summary in summaries),
    )


def compute_input_key(
    definition_digest: bytes, inputs: Mapping[str, Summary], payload_digests: Mapping[str, bytes]
) -> bytes:
    """Return a digest that is equal for two epochs' `inputs` of one window if they summarize the same readings."""
    summaries = sorted(inputs.items())
    moments = [row for _, summary in summaries for row in summary.moments]
    rounded = np.fromiter(chain.from_iterable(moments), np.float64).view(np.int64)
    rounded = (rounded + (1 << IGNORED_MANTISSA_BITS - 1)) >> IGNORED_MANTISSA_BITS
    # The serialized form of a bitmap depends on how it was built; its array does not.
    fields = [
        (name, memoryview(summary.covered.to_array()), payload_digests.get(name), summary.anomalies, summary.warming_up)
        for name, summary in summaries
    ]
    return compute_digest(ENCODER.encode((definition_digest, fields, [row[0] for row in moments], rounded)))


def encode_input(window: int, covered: BitMap, inputs: dict[str, Summary], raw: Sequence[SourceWindows]) -> memoryview:
    batches = [
        (
            part.sources.astype("<i4", copy=False).tobytes(),
            part.counts.astype("<i4", copy=False).tobytes(),
            np.ascontiguousarray(part.readings).data,
        )
        for part in raw
    ]
    return encode_arrays(window, covered, inputs, batches)


def encode_arrays(
    window: int, covered: BitMap, inputs: dict[str, Summary], batches: list[tuple[bytes, bytes, memoryview]]
) -> memoryview:
    return memoryview(ENCODER.encode(_EncodedInput(window, covered, inputs, batches)))


def decode_window(data: memoryview, context: OperatorContext) -> OperatorWindow:
    """Return a window that shares no mutable object with `data` or with another window, except the parameters."""
    encoded: _EncodedInput = _DECODER.decode(data)
    start_ms = encoded.window * context.window_ms
    inputs = {name: _convert_summary(summary, context) for name, summary in encoded.inputs.items()}
    readings = {} if inputs else _split_by_metric(encoded.batches, context.metrics, start_ms)
    return OperatorWindow(context.name, context.parameters, start_ms, readings, inputs, FrozenBitMap(encoded.covered))


def _convert_summary(summary: Summary, context: OperatorContext) -> InputResult:
    source_means = None
    if summary.source_means:
        rows = np.frombuffer(summary.source_means).reshape(-1, 1 + len(context.metrics))
        sources = rows[:, 0].astype(np.int32)
        if (sources[1:] < sources[:-1]).any():
            order = sources.argsort(kind="stable")
            sources, rows = sources[order], rows.take(order, axis=0)
        source_means = SourceMeans(sources, rows[:, 1:].copy())
    return InputResult(
        FrozenBitMap(summary.covered),
        build_statistics(context.metrics, summary.moments),
        summary.payload,
        list(summary.anomalies),
        summary.warming_up,
        source_means,
    )


def _split_by_metric(
    batches: list[tuple[bytes, bytes, memoryview]], metrics: tuple[str, ...], start_ms: int
) -> dict[str, Readings]:
    columns = batches[0] if len(batches) == 1 else [b"".join(batch[index] for batch in batches) for index in range(3)]
    sources = np.frombuffer(columns[0], "<i4")
    counts = np.frombuffer(columns[1], "<i4").reshape(-1, len(metrics))
    rows = np.frombuffer(columns[2]).reshape(-1, 2)
    if (sources[1:] < sources[:-1]).any():
        order, lengths = sources.argsort(), counts.sum(axis=1)
        rows = take_ranges(rows, compute_offsets(lengths)[order], lengths[order])
        sources, counts = sources[order], counts[order]
    rows_by_metric = [rows]
    if len(metrics) > 1:
        row_metrics = np.tile(np.arange(len(metrics), dtype=np.int8), len(sources)).repeat(counts.ravel())
        rows_by_metric = np.split(rows[row_metrics.argsort(kind="stable")], counts.sum(axis=0).cumsum()[:-1])
    return {
        metric: Readings(
            sources.repeat(counts[:, index]), part[:, 1].astype(np.int64) + start_ms * 1_000_000, part[:, 0].copy()
        )
        for index, (metric, part) in enumerate(zip(metrics, rows_by_metric, strict=True))
    }
