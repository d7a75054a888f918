"""Sealed source-windows that a worker holds until their deadline.

Raw readings belong to no epoch, so a replay may arrive before the epoch that moves their leaf here.
"""

from dataclasses import dataclass, field

import numpy as np
from pyroaring import BitMap

from ridethrough.model.layout import Layout
from ridethrough.model.result import convert_bitmap
from ridethrough.model.summary import Summary
from ridethrough.operators.aggregate import SourceWindows, convert_sources, merge_summaries, summarize_leaves
from ridethrough.transport.messages import Batch
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.leaf_groups import LeafGroups


def decode_batch(batch: Batch, layout: Layout) -> SourceWindows:
    try:
        sources = np.frombuffer(batch.sources, dtype="<i4")
        counts = np.frombuffer(batch.counts, dtype="<i4").reshape(len(sources), len(layout.metrics))
        below_rate = np.frombuffer(batch.below_rate, dtype=np.bool_).reshape(len(sources))
        readings = np.frombuffer(bytes(batch.readings), dtype="<f8").reshape(-1, layout.column_count)
        is_valid = (
            sources.view("<u4").max() < layout.source_count
            and counts.sum() == len(readings)
            and (counts.min() > 0 or (counts.min() == 0 and (counts.all(axis=1) == counts.any(axis=1)).all()))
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
        self._received = BitMap()
        self._batches: list[SourceWindows] = []
        self._reductions: dict[LeafGroups, _Reduction] = {}  # epochs with equal groups share one

    def is_open(self, window: int, wall_time: float) -> bool:
        return any(layout.is_window_open(window, wall_time) for layout in self.layouts)

    @property
    def batch_count(self) -> int:
        return len(self._batches)

    def add_sources(self, windows: SourceWindows) -> None:
        sources = BitMap(convert_sources(windows.sources))
        if len(sources) != len(windows.sources):
            raise ProtocolError("a batch lists a source twice")
        if sources.intersect(self._received):
            if sources.issubset(self._received):
                return
            windows = windows.select_sources(np.isin(windows.sources, convert_bitmap(sources - self._received)))
        self._received |= sources
        self._batches.append(windows)

    def summarize_groups(self, groups: LeafGroups) -> dict[int, Summary]:
        """Return the summary of each group that has a source. An unchanged summary stays the same object."""
        reduction = self._reductions.setdefault(groups, _Reduction())
        summaries = reduction.summaries
        for windows in self._batches[reduction.batch_count :]:
            source_groups = groups.find_groups(windows.sources)
            is_local = source_groups >= 0
            local_windows = windows if is_local.all() else windows.select_sources(is_local)
            additions: dict[int, list[Summary]] = {}
            for group, summary in summarize_leaves(local_windows, groups.layout, source_groups[is_local]):
                additions.setdefault(group, [summaries[group]] if group in summaries else []).append(summary)
            for group, parts in additions.items():
                summaries[group] = merge_summaries(parts, keep_source_means=True) if len(parts) > 1 else parts[0]
        reduction.batch_count = len(self._batches)
        return summaries.copy()

    def list_reported_leaves(self, layout: Layout) -> set[int]:
        return set(layout.find_leaves(convert_bitmap(self._received)).tolist())

    def list_leaf_readings(self, leaf: int, layout: Layout) -> list[SourceWindows]:
        selections = ((windows, layout.find_leaves(windows.sources) == leaf) for windows in self._batches)
        return [windows.select_sources(mask) for windows, mask in selections if mask.any()]
