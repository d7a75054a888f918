"""Sealed source-windows that a worker holds until their deadline, as the moments of each source.

They belong to no epoch, so a replay may arrive before the epoch that moves their leaf here.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import compute_offsets, find_run_starts
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.data.summary import Annotation, Summary
from ridethrough.operators.aggregate import merge_summaries, summarize_leaves
from ridethrough.operators.moments import HAS_RAW, INCOMPLETE, SourceRows, SourceWindows, concatenate_rows
from ridethrough.transport.messages import Batch
from ridethrough.worker.dataflow.copies import CopySelector, decode_batch
from ridethrough.worker.dataflow.copy_table import SourceBatch
from ridethrough.worker.dataflow.fusion import LeafGroups
from ridethrough.worker.dataflow.predictions import drop_sources, mark_predicted_operators
from ridethrough.worker.dataflow.source_history import SourceHistory


@dataclass(slots=True)
class _Reduction:
    batches: list[SourceBatch]
    batch_count: int = 0  # that `summaries` include
    summaries: dict[int, Summary] = field(default_factory=dict)


class PredictedPart(NamedTuple):
    summary: Summary
    readings: list[SourceWindows]  # if the leaf needs raw ones


class WindowReadings:
    """One window's source-windows under one schema digest."""

    def __init__(self, graph: CompiledGraph, window: int, history: SourceHistory) -> None:
        self.graphs = {graph}  # their deadlines may differ
        self.source_means: dict[int, bytes] = {}  # of each operator's latest partial in any epoch
        self.copies = CopySelector(graph, window, history)
        self._history = history
        self._producers: set[int] = set()
        self._reductions: dict[LeafGroups, _Reduction] = {}  # epochs with equal groups share one
        self._indexed_batches = self.copies.selected
        self._raw_indices: dict[CompiledGraph, list[dict[int, SourceWindows]]] = {}  # for each of those, by leaf

    def is_open(self, window: int, wall_time: float) -> bool:
        return any(graph.is_window_open(window, wall_time) for graph in self.graphs)

    @property
    def batch_count(self) -> int:
        """Increases whenever `summarize_groups` may return something new."""
        return self.copies.change_count

    def add_batch(self, batch: Batch, graph: CompiledGraph, wall_time: float) -> None:
        if batch.claimed:
            self.copies.add_claims(batch.incarnation, batch.claimed)
        self.copies.add_peers(batch.incarnation, batch.peers, batch.required_peers)
        decoded = decode_batch(batch, graph)
        if batch.unverified:
            self.copies.delay_merge(batch.unverified, batch.merge_delay, wall_time)
        if batch.empty_parts:
            self.copies.add_empty_parts(batch.incarnation, batch.empty_parts)
        sources = self.copies.add_batch(decoded, batch.merge_delay, batch.released or batch.empty_parts, wall_time)
        if batch.handover is not None:
            self._history.record_replayable(batch.incarnation, batch.window, sources)
        if batch.is_last:
            self._history.record_last_batch(batch.incarnation, batch.window)
        self._producers.add(batch.incarnation)
        self._history.record_sources(batch.incarnation, sources, wall_time)

    def summarize_groups(self, groups: LeafGroups) -> dict[int, Summary]:
        """Return the summary of each group that has a source. An unchanged summary usually stays the same object."""
        reduction, batches = self._reductions.get(groups), self.copies.selected
        if reduction is None or reduction.batches is not batches:
            reduction = self._reductions[groups] = _Reduction(batches)
        summaries = reduction.summaries
        if reduction.batch_count < len(batches):
            rows = concatenate_rows([batch.rows for batch in batches[reduction.batch_count :]])
            reduction.batch_count = len(batches)
            additions: dict[int, list[Summary]] = {}
            for group, summary in _summarize_rows(rows, groups):
                additions.setdefault(group, [summaries[group]] if group in summaries else []).append(summary)
            for group, parts in additions.items():
                summaries[group] = merge_summaries(parts, keep_source_means=True) if len(parts) > 1 else parts[0]
        return summaries.copy()

    def predict_groups(self, groups: LeafGroups, covered: BitMap) -> dict[int, PredictedPart]:
        """Return what each group will probably add to `covered`, unless it also waits for an uncertain source."""
        prediction, graph = self.copies.predict_rows(), groups.graph
        if not (batches := drop_sources(prediction.batches, covered)):
            return {}
        uncertain = set(groups.find_groups(convert_bitmap(prediction.uncertain))[1].tolist())
        raw_indices = [_split_by_leaf(batch, graph) for batch in batches]
        return {
            group: PredictedPart(summary, [index[group] for index in raw_indices if group in index])
            for group, summary in _summarize_rows(concatenate_rows([batch.rows for batch in batches]), groups)
            if summary.covered and group not in uncertain and mark_predicted_operators(graph)[group]
        }

    def annotate_absent_sources(self, groups: Mapping[int, list[int]], graph: CompiledGraph) -> dict[int, BitMap]:
        """Return, for each group of leaves, the annotations that tell its silent sources from its unreachable ones."""
        reported = set(graph.find_edges(convert_bitmap(self.copies.received))[1].tolist())
        offset = Annotation.SILENT_LEAF * graph.source_count
        annotations = {
            group: BitMap([offset + leaf for leaf in leaves if leaf not in reported])
            for group, leaves in groups.items()
        }
        if len(unreachable := convert_bitmap(self._history.find_unreachable_sources(self._producers))):
            indices, edge_leaves = graph.find_edges(unreachable)
            entries = unreachable[indices] + Annotation.UNREACHABLE * graph.source_count
            for group, leaves in groups.items():
                annotations[group].update(convert_sources(entries[np.isin(edge_leaves, leaves, kind="table")]))
        return annotations

    def list_leaf_readings(self, leaf: int, graph: CompiledGraph) -> list[SourceWindows]:
        """Return the raw readings of the sources that the summary of `leaf` covers."""
        if self._indexed_batches is not self.copies.selected:
            self._indexed_batches, self._raw_indices = self.copies.selected, {}
        indices = self._raw_indices.setdefault(graph, [])
        indices += [_split_by_leaf(batch, graph) for batch in self._indexed_batches[len(indices) :]]
        return [index[leaf] for index in indices if leaf in index]


def _summarize_rows(rows: SourceRows, groups: LeafGroups) -> list[tuple[int, Summary]]:
    indices, row_groups = groups.find_groups(rows["source"])
    rows = rows.take(indices)
    if (needs_raw := groups.graph.needs_raw_readings[row_groups]).any():
        rows["flags"][needs_raw & (rows["flags"] & HAS_RAW == 0)] |= INCOMPLETE
    return summarize_leaves(rows, groups.graph, row_groups)


def _split_by_leaf(batch: SourceBatch, graph: CompiledGraph) -> dict[int, SourceWindows]:
    indices, leaves = graph.find_edges(batch.rows["source"])
    is_raw = graph.needs_raw_readings[leaves] & (batch.rows["flags"][indices] & (HAS_RAW | INCOMPLETE) == HAS_RAW)
    if not len(edges := is_raw.nonzero()[0]):
        return {}
    edges = edges[leaves[edges].argsort(kind="stable")]
    sources, counts, below_rate, readings = batch.take_readings(indices[edges])
    bounds = np.append(find_run_starts(leaves[edges]), len(edges))
    offsets = compute_offsets(counts.sum(axis=1))[bounds]
    runs = zip(leaves[edges[bounds[:-1]]].tolist(), pairwise(bounds.tolist()), pairwise(offsets.tolist()), strict=True)
    return {
        leaf: SourceWindows(sources[start:end], counts[start:end], below_rate[start:end], readings[first:last])
        for leaf, (start, end), (first, last) in runs
    }
