"""The readings of one window that a producer has accepted but not yet sealed."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import (
    NO_INDICES,
    BoolArray,
    FloatArray,
    IntArray,
    compute_offsets,
    expand_ranges,
    find_run_starts,
    take_ranges,
)

MAX_CHUNK_COUNT = 256  # many small calls are merged, so that their per-array overhead stays bounded


class Runs(NamedTuple):
    """Readings stored as consecutive runs, each of one source and metric."""

    sources: IntArray
    metrics: IntArray
    lengths: IntArray
    readings: FloatArray  # reading by column

    def take_runs(self, indices: IntArray) -> "Runs":
        lengths = self.lengths[indices]
        readings = take_ranges(self.readings, compute_offsets(self.lengths)[indices], lengths)
        return Runs(self.sources[indices], self.metrics[indices], lengths, readings)


_NO_RUNS = Runs(NO_INDICES, NO_INDICES, NO_INDICES, np.zeros((0, 1)))


def _concatenate_runs(chunks: list[Runs]) -> Runs:
    if len(chunks) > 1:
        return Runs(*map(np.concatenate, zip(*chunks, strict=True)))
    return chunks[0] if chunks else _NO_RUNS


def sort_stably(keys: IntArray, key_limit: int) -> IntArray:
    """Return the stable sort order of `keys`, which are in [0, `key_limit`), with 16-bit radix passes."""
    order = keys.astype(np.uint16).argsort(kind="stable")
    for shift in range(16, (key_limit - 1).bit_length(), 16):
        order = order[(keys[order] >> shift).astype(np.uint16).argsort(kind="stable")]
    return order


def interleave_readings(first: FloatArray, second: FloatArray, starts: IntArray, lengths: IntArray) -> FloatArray:
    """Return the rows of both: those of `second` in the given ranges of the output, and those of `first` between."""
    if not len(second):
        return first
    readings = np.empty((len(first) + len(second), first.shape[1]))
    second_rows = expand_ranges(starts, lengths)
    is_first = np.ones(len(readings), dtype=np.bool_)
    is_first[second_rows] = False
    for column, first_column, second_column in zip(readings.T, first.T, second.T, strict=True):
        column[is_first], column[second_rows] = first_column, second_column
    return readings


def _merge_runs(first: Runs, second: Runs, order: IntArray) -> Runs:
    """Return the runs of both in `order`, which must keep the sequence of each. It is fastest if `second` is small."""
    sources, metrics, lengths = (np.concatenate(pair)[order] for pair in zip(first[:3], second[:3], strict=True))
    starts = compute_offsets(lengths)[:-1][order >= len(first.sources)]
    return Runs(sources, metrics, lengths, interleave_readings(first.readings, second.readings, starts, second.lengths))


class WindowBuffer:
    """Holds one sorted run for each source and metric, and the chunks that were appended since the last sort."""

    def __init__(self) -> None:
        self.reading_count = 0
        self._sorted = _NO_RUNS
        self._chunks: list[Runs] = []
        self._merged_count = 0

    def append_readings(self, sources: IntArray, metric: int, readings: FloatArray) -> None:
        """Take ownership of `readings`. Storage is compact when equal `sources` are adjacent."""
        starts = find_run_starts(sources)
        lengths = np.diff(starts, append=len(sources))
        self._chunks.append(Runs(sources[starts], np.full(len(starts), metric), lengths, readings))
        self.reading_count += len(sources)
        if len(self._chunks) - self._merged_count > MAX_CHUNK_COUNT:
            self._chunks[self._merged_count :] = [_concatenate_runs(self._chunks[self._merged_count :])]
            self._merged_count += 1

    def sort_readings(self, ranks: IntArray | None, metric_count: int) -> None:
        """Order the readings by source rank (by default its index), then metric, then arrival."""

        def sort_runs(runs: Runs) -> tuple[Runs, IntArray]:
            keys = (runs.sources if ranks is None else ranks[runs.sources]) * metric_count + runs.metrics
            if (keys[1:] >= keys[:-1]).all():
                return runs, keys
            order = sort_stably(keys, int(keys.max()) + 1)
            return runs.take_runs(order), keys[order]

        runs, keys = sort_runs(self._sorted if len(self._sorted.sources) else _concatenate_runs(self._chunks))
        if self._chunks and len(self._sorted.sources):
            added, added_keys = sort_runs(_concatenate_runs(self._chunks))
            keys = np.append(keys, added_keys)
            order = keys.argsort(kind="stable")  # linear, because it merges two sorted sequences
            runs, keys = _merge_runs(runs, added, order), keys[order]
        if len(starts := find_run_starts(keys)) < len(keys):
            lengths = np.diff(compute_offsets(runs.lengths)[starts], append=len(runs.readings))
            runs = Runs(runs.sources[starts], runs.metrics[starts], lengths, runs.readings)
        self._sorted, self._chunks, self._merged_count = runs, [], 0

    def remove_sources(self, is_selected: BoolArray, ranks: IntArray | None, metric_count: int) -> Runs:
        """Remove and return the selected sources' readings, sorted, as one run for each source and metric."""
        self.sort_readings(ranks, metric_count)
        removed, self._sorted = self._sorted, _NO_RUNS
        mask = is_selected[removed.sources]
        if not mask.all():
            removed, self._sorted = removed.take_runs(mask.nonzero()[0]), removed.take_runs((~mask).nonzero()[0])
        self.reading_count -= len(removed.readings)
        return removed
