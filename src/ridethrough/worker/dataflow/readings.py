"""Sealed source-windows that a worker holds until their deadline, as the moments of each source.

The first complete copy from an owner counts, at once and for good. An incomplete or empty copy only explains why its
source is missing, until a complete one arrives. A leaf of a user-defined kind counts only copies with raw readings.

They belong to no epoch, so a replay may arrive before the epoch that moves their leaf here.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.data.summary import Annotation, Summary
from ridethrough.operators.aggregate import EMPTY_BITMAP, merge_summaries, summarize_leaves
from ridethrough.operators.moments import HAS_RAW, INCOMPLETE, SourceWindows, concatenate_rows
from ridethrough.transport.messages import Batch
from ridethrough.worker.dataflow.fusion import LeafGroups
from ridethrough.worker.dataflow.owners import SourceOwners
from ridethrough.worker.dataflow.rows import SourceBatch, decode_batch

_NO_SUMMARY = Summary(EMPTY_BITMAP, EMPTY_BITMAP)


@dataclass(slots=True)
class _CountedRows:
    """One complete row for each of `sources`. Both fields only grow."""

    sources: BitMap = field(default_factory=BitMap)
    batches: list[SourceBatch] = field(default_factory=list)

    def add_rows(self, batch: SourceBatch, sources: BitMap) -> bool:
        """Count the rows of those of `sources` that have none yet, and return whether there are any."""
        if added := sources - self.sources:
            self.batches.append(batch.select_sources(added))
            self.sources |= added
        return bool(added)


@dataclass(slots=True)
class _Reduction:
    batch_counts: list[int] = field(default_factory=lambda: [0, 0])  # that `summaries` include: any, and raw ones
    summaries: dict[int, Summary] = field(default_factory=dict)


class WindowReadings:
    """One window's source-windows under one schema digest."""

    def __init__(self, graph: CompiledGraph, owners: SourceOwners) -> None:
        self.graphs = {graph}  # their deadlines may differ
        self.source_means: dict[int, bytes] = {}  # of each operator's latest partial in any epoch
        self.change_count = 0  # increases whenever `summarize_groups` or `count_final_sources` may change
        self._owners = owners
        self._producers: set[int] = set()
        self._complete, self._raw = _CountedRows(), _CountedRows()
        self._incomplete, self._empty = BitMap(), BitMap()
        self._reported: dict[int, BitMap] = {}  # by owner: the sources that it has sealed without a complete copy
        self._final = BitMap()  # the sources that all of their owners have so reported
        self._reductions: dict[LeafGroups, _Reduction] = {}  # epochs with equal groups share one
        self._raw_indices: dict[CompiledGraph, list[dict[int, SourceWindows]]] = {}  # for each raw batch, by leaf

    def is_open(self, window: int, wall_time: float) -> bool:
        return any(graph.is_window_open(window, wall_time) for graph in self.graphs)

    @property
    def counted_sources(self) -> BitMap:
        return self._complete.sources

    def add_batch(self, batch: Batch, graph: CompiledGraph) -> None:
        decoded, owners = decode_batch(batch, graph), self._owners
        sources = owners.select_permitted(batch, decoded.sources)
        fenced = owners.find_fenced_sources(batch, batch.window * graph.window_ms * 10**6)
        incomplete = sources & (decoded.find_flagged(INCOMPLETE) | fenced)
        complete = sources - incomplete
        has_changed = self._complete.add_rows(decoded, complete)
        if batch.raw is not None:
            has_changed |= self._raw.add_rows(decoded, complete & decoded.find_flagged(HAS_RAW))
        if incomplete or batch.empty_sources or batch.incomplete_sources:
            empty = owners.select_permitted(batch, batch.empty_sources or EMPTY_BITMAP)
            self._incomplete |= incomplete | owners.select_permitted(batch, batch.incomplete_sources or EMPTY_BITMAP)
            self._empty |= empty
            self._reported.setdefault(batch.owner, BitMap()).update(incomplete, empty)
            self._final |= owners.select_final(batch.owner, self._reported)
            sources, has_changed = sources | empty, True
        self.change_count += has_changed
        self._producers.add(batch.incarnation)
        owners.record_sources(batch.incarnation, sources)

    def summarize_groups(self, groups: LeafGroups) -> dict[int, Summary]:
        """Return the summary of each group that has a source."""
        graph, summaries = groups.graph, self._reduce_rows(groups).copy()
        entries: dict[int, BitMap] = {}
        if missing := self._incomplete - self._complete.sources:
            _add_annotations(entries, groups, missing, Annotation.INCOMPLETE)
        if groups.needs_raw_readings and (reduced := self._complete.sources - self._raw.sources):
            _add_annotations(entries, groups, reduced, Annotation.INCOMPLETE, is_raw_only=True)
        if empty := self._empty - self._complete.sources - self._incomplete:
            leaves = BitMap(convert_sources(graph.find_edges(convert_bitmap(empty))[1]))
            for group, members in groups.members.items():
                if silent := leaves & BitMap(members):
                    offset = Annotation.SILENT_LEAF * graph.source_count
                    entries.setdefault(group, BitMap()).update(leaf + offset for leaf in silent)
        for group, annotations in entries.items():
            summary = summaries.get(group, _NO_SUMMARY)
            summaries[group] = replace(summary, annotations=summary.annotations | annotations)
        return summaries

    def count_final_sources(self, groups: LeafGroups) -> Mapping[int, int]:
        """Return, by group, the number of missing sources of which no owner will send a complete copy."""
        if not (missing := self._final - self._complete.sources):
            return {}
        return Counter(groups.find_groups(convert_bitmap(missing))[1].tolist())

    def annotate_absent_sources(self, groups: Mapping[int, list[int]], graph: CompiledGraph) -> dict[int, BitMap]:
        """Return, for each group of leaves, the annotations that tell its silent sources from its unreachable ones."""
        reported = set(graph.find_edges(convert_bitmap(self._complete.sources | self._incomplete))[1].tolist())
        offset = Annotation.SILENT_LEAF * graph.source_count
        annotations = {
            group: BitMap([offset + leaf for leaf in leaves if leaf not in reported])
            for group, leaves in groups.items()
        }
        if len(unreachable := convert_bitmap(self._owners.find_unreachable_sources(self._producers))):
            indices, edge_leaves = graph.find_edges(unreachable)
            entries = unreachable[indices] + Annotation.UNREACHABLE * graph.source_count
            for group, leaves in groups.items():
                annotations[group].update(convert_sources(entries[np.isin(edge_leaves, leaves, kind="table")]))
        return annotations

    def list_leaf_readings(self, leaf: int, graph: CompiledGraph) -> list[SourceWindows]:
        """Return the raw readings of the sources that the summary of `leaf` covers."""
        indices = self._raw_indices.setdefault(graph, [])
        indices += [batch.split_by_leaf(graph) for batch in self._raw.batches[len(indices) :]]
        return [index[leaf] for index in indices if leaf in index]

    def _reduce_rows(self, groups: LeafGroups) -> dict[int, Summary]:
        if (reduction := self._reductions.get(groups)) is None:
            reduction = self._reductions[groups] = _Reduction()
        summaries, graph = reduction.summaries, groups.graph
        for is_raw, counted in enumerate((self._complete, self._raw)):
            if not (batches := counted.batches[reduction.batch_counts[is_raw] :]):
                continue
            reduction.batch_counts[is_raw] = len(counted.batches)
            rows = concatenate_rows([batch.rows for batch in batches])
            indices, row_groups = groups.find_groups(rows["source"])
            if is_raw or groups.needs_raw_readings:
                is_used = graph.needs_raw_readings[row_groups] == is_raw
                indices, row_groups = indices[is_used], row_groups[is_used]
            for group, summary in summarize_leaves(rows.take(indices), graph, row_groups):
                previous = summaries.get(group)
                summaries[group] = merge_summaries([previous, summary], True) if previous else summary
        return summaries


def _add_annotations(
    entries: dict[int, BitMap], groups: LeafGroups, sources: BitMap, annotation: Annotation, is_raw_only: bool = False
) -> None:
    array = convert_bitmap(sources)
    indices, source_groups = groups.find_groups(array)
    annotations = array[indices] + annotation * groups.graph.source_count
    for group in np.unique(source_groups).tolist():
        if not is_raw_only or groups.graph.needs_raw_readings[group]:
            entries.setdefault(group, BitMap()).update(convert_sources(annotations[source_groups == group]))
