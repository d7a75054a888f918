"""Sealed source-windows that a worker holds until their deadline, as the moments of each source.

They belong to no epoch, so a replay may arrive before the epoch that moves their leaf here.
"""

from dataclasses import dataclass, field

import numpy as np
from pyroaring import BitMap

from ridethrough.model.layout import Layout
from ridethrough.model.result import convert_bitmap, convert_sources
from ridethrough.model.summary import Summary
from ridethrough.operators.aggregate import merge_summaries, summarize_leaves
from ridethrough.operators.moments import SourceMoments, SourceWindows, add_moments, concatenate_moments, reduce_sources
from ridethrough.transport.messages import Batch, PrefixBatch, SuffixBatch
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.fusion import LeafGroups

MAX_PREFIXES_PER_SOURCE = 256  # on average over the pipeline's sources, in one window


def decode_batch(batch: Batch, layout: Layout) -> SourceWindows:
    try:
        sources = np.frombuffer(batch.sources, dtype="<i4")
        counts = np.frombuffer(batch.counts, dtype="<i4").reshape(len(sources), len(layout.metrics))
        below_rate = np.frombuffer(batch.below_rate, dtype=np.bool_).reshape(len(sources))
        readings = np.frombuffer(bytes(batch.readings), dtype="<f8").reshape(-1, layout.column_count)
        if isinstance(batch, PrefixBatch | SuffixBatch):
            has_valid_counts = counts.min() >= 0 and layout.column_count == 1
        else:
            has_valid_counts = counts.min() > 0 or (
                counts.min() == 0 and (counts.all(axis=1) == counts.any(axis=1)).all()
            )
        is_valid = (
            sources.view("<u4").max() < layout.source_count
            and counts.sum() == len(readings)
            and has_valid_counts
            and np.isfinite(readings).all()
        )
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ProtocolError(f"the batch for window {batch.window} has inconsistent arrays or a non-finite value")
    return SourceWindows(sources, counts, below_rate, readings)


@dataclass(slots=True)
class _Reduction:
    batch_count: int = 0  # that `summaries` include
    summaries: dict[int, Summary] = field(default_factory=dict)


class WindowReadings:
    """One window's readings under one schema digest. The first copy of each source wins."""

    def __init__(self, layout: Layout) -> None:
        self.layouts = {layout}  # their deadlines may differ
        self.source_means: dict[int, bytes] = {}  # of each operator's latest partial in any epoch
        self._received = BitMap()
        self._batches: list[SourceMoments] = []
        self._raw_batches: list[SourceWindows] = []  # only if a leaf is of a user-defined kind
        self._prefixes: dict[int, list[SourceMoments]] = {}  # by identifier
        self._free_prefix_rows = MAX_PREFIXES_PER_SOURCE * layout.source_count
        self._reductions: dict[LeafGroups, _Reduction] = {}  # epochs with equal groups share one

    def is_open(self, window: int, wall_time: float) -> bool:
        return any(layout.is_window_open(window, wall_time) for layout in self.layouts)

    @property
    def batch_count(self) -> int:
        return len(self._batches)

    def add_sources(self, windows: SourceWindows) -> None:
        if new_windows := self._register_sources(windows):
            self._batches.append(reduce_sources(new_windows))
            if windows.readings.shape[1] > 1:
                self._raw_batches.append(new_windows)

    def add_prefix(self, prefix_id: int, windows: SourceWindows) -> None:
        self._free_prefix_rows -= len(windows.sources)
        if self._free_prefix_rows < 0:
            raise ProtocolError(f"a window has more than {MAX_PREFIXES_PER_SOURCE} prefixes for each source")
        self._prefixes.setdefault(prefix_id, []).append(reduce_sources(windows))

    def add_suffix(self, prefix_id: int, windows: SourceWindows) -> None:
        """Add the sources whose prefix is here. The others stay uncovered, as after the loss of a whole batch."""
        if prefix_id not in self._prefixes:
            return
        prefix = concatenate_moments(self._prefixes[prefix_id])
        self._prefixes[prefix_id] = [prefix]
        is_aligned = np.array_equal(prefix.sources, windows.sources)
        new_windows = self._register_sources(windows, None if is_aligned else BitMap(convert_sources(prefix.sources)))
        if new_windows:
            if not (is_aligned and new_windows is windows):
                order = prefix.sources.argsort(kind="stable")
                prefix = prefix.take_sources(order[prefix.sources[order].searchsorted(new_windows.sources)])
            self._batches.append(reduce_sources(new_windows))
            add_moments(self._batches[-1].table, prefix.table)

    def summarize_groups(self, groups: LeafGroups) -> dict[int, Summary]:
        """Return the summary of each group that has a source. An unchanged summary stays the same object."""
        reduction = self._reductions.setdefault(groups, _Reduction())
        summaries = reduction.summaries
        if reduction.batch_count < len(self._batches):
            moments = concatenate_moments(self._batches[reduction.batch_count :])
            reduction.batch_count = len(self._batches)
            source_groups = groups.find_groups(moments.sources)
            if source_groups[0] < 0 or (source_groups[1:] < source_groups[:-1]).any():
                rows = source_groups.argsort(kind="stable")[np.count_nonzero(source_groups < 0) :]
                moments, source_groups = moments.take_sources(rows), source_groups[rows]
            additions: dict[int, list[Summary]] = {}
            for group, summary in summarize_leaves(moments, groups.layout, source_groups):
                additions.setdefault(group, [summaries[group]] if group in summaries else []).append(summary)
            for group, parts in additions.items():
                summaries[group] = merge_summaries(parts, keep_source_means=True) if len(parts) > 1 else parts[0]
        return summaries.copy()

    def list_reported_leaves(self, layout: Layout) -> set[int]:
        return set(layout.find_leaves(convert_bitmap(self._received)).tolist())

    def list_leaf_readings(self, leaf: int, layout: Layout) -> list[SourceWindows]:
        selections = ((windows, layout.find_leaves(windows.sources) == leaf) for windows in self._raw_batches)
        return [windows.take_sources(mask.nonzero()[0]) for windows, mask in selections if mask.any()]

    def _register_sources(self, windows: SourceWindows, eligible: BitMap | None = None) -> SourceWindows | None:
        """Mark as received, and return, the sources that are new and `eligible`. Return None if there are none."""
        sources = BitMap(convert_sources(windows.sources))
        if len(sources) != len(windows.sources):
            raise ProtocolError("a batch lists a source twice")
        sources -= self._received
        if eligible is not None:
            sources &= eligible
        self._received |= sources
        if len(sources) == len(windows.sources):
            return windows
        if not sources:
            return None
        is_new = np.isin(windows.sources, convert_bitmap(sources), assume_unique=True)  # `unique` imports numpy.ma
        return windows.take_sources(is_new.nonzero()[0])
