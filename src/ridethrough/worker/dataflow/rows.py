"""Decodes and checks the rows of a batch, and divides their raw readings among the leaves."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import NO_INDICES, FloatArray, IntArray, compute_offsets, find_run_starts, take_ranges
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.operators.moments import BELOW_RATE, HAS_RAW, SourceRows, SourceWindows, get_row_type
from ridethrough.transport.batches import decode_raw_readings, unpack_rows
from ridethrough.transport.messages import Batch
from ridethrough.transport.node import ProtocolError

_NO_READINGS = np.zeros((0, 2))


class SourceBatch(NamedTuple):
    sources: BitMap
    rows: SourceRows  # one for each of `sources`, in any order
    readings: FloatArray = _NO_READINGS  # of the rows with HAS_RAW
    reading_starts: IntArray = NO_INDICES  # by row; empty without `readings`

    def find_flagged(self, flag: int) -> BitMap:
        is_flagged = self.rows["flags"] & flag > 0
        return BitMap(convert_sources(self.rows["source"][is_flagged])) if is_flagged.any() else BitMap()

    def select_sources(self, sources: BitMap) -> "SourceBatch":
        """`sources` must be a subset of this batch's."""
        if len(sources) == len(self.sources):
            return self
        indices = np.isin(self.rows["source"], convert_bitmap(sources)).nonzero()[0]
        starts = self.reading_starts[indices] if len(self.reading_starts) else NO_INDICES
        return SourceBatch(sources, self.rows.take(indices), self.readings, starts)

    def split_by_leaf(self, graph: CompiledGraph) -> dict[int, SourceWindows]:
        """Return the readings of each leaf that needs raw ones. Every row must have HAS_RAW."""
        indices, leaves = graph.find_edges(self.rows["source"])
        if not len(edges := graph.needs_raw_readings[leaves].nonzero()[0]):
            return {}
        edges = edges[leaves[edges].argsort(kind="stable")]
        rows = self.rows.take(indices[edges])
        sources, counts, below_rate = rows["source"].copy(), rows["counts"].copy(), rows["flags"] & BELOW_RATE > 0
        readings = take_ranges(self.readings, self.reading_starts[indices[edges]], counts.sum(axis=1))
        bounds = np.append(find_run_starts(leaves[edges]), len(edges))
        offsets = compute_offsets(counts.sum(axis=1))[bounds].tolist()
        runs = zip(leaves[edges[bounds[:-1]]].tolist(), pairwise(bounds.tolist()), pairwise(offsets), strict=True)
        return {
            leaf: SourceWindows(sources[start:end], counts[start:end], below_rate[start:end], readings[first:last])
            for leaf, (start, end), (first, last) in runs
        }


def decode_batch(batch: Batch, graph: CompiledGraph) -> SourceBatch:
    """Raise `ProtocolError` if `batch` is malformed."""
    row_type = get_row_type(len(graph.metrics), bool(graph.angle_metrics))
    readings, starts = _NO_READINGS, NO_INDICES
    try:
        rows = np.frombuffer(unpack_rows(batch.rows, row_type.itemsize) if batch.is_packed else batch.rows, row_type)
        counts = rows["counts"]
        min_count, flags = counts.min(initial=1), np.bitwise_or.reduce(rows["flags"])
        is_valid = min_count >= 0 and np.isfinite(rows["moments"] if min_count else rows["moments"][counts > 0]).all()
        if batch.raw is not None or flags & HAS_RAW:
            offsets = compute_offsets(counts.sum(axis=1) * (rows["flags"] & HAS_RAW > 0))
            readings, starts = _NO_READINGS if batch.raw is None else decode_raw_readings(batch.raw), offsets[:-1]
            is_valid &= offsets[-1] == len(readings) and np.isfinite(readings).all()
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ProtocolError(f"the batch for window {batch.window} has inconsistent arrays or a non-finite value")
    sources = BitMap(convert_sources(rows["source"]))
    listed = (sources, batch.empty_sources, batch.incomplete_sources)
    if len(sources) != len(rows) or any(item and item.max() >= graph.source_count for item in listed):
        raise ProtocolError(f"a batch lists a source twice, or one outside 0 to {graph.source_count - 1}")
    return SourceBatch(sources, rows, readings, starts)
