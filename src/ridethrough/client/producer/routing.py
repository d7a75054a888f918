"""Turns sealed rows into one frame per worker, by a table that is compiled once per epoch. Performs no I/O."""

from functools import cached_property

import numpy as np

from ridethrough.client.producer.receivers import find_receivers
from ridethrough.client.producer.sealed_rows import ROW_INSUFFICIENT, SealedRows
from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.model.data.result import PipelineView, convert_bitmap
from ridethrough.operators import table_format as wire
from ridethrough.solver.jit import compile_inline, compile_kernel
from ridethrough.transport.messages import RowFrame

DESTINATION, PIPELINE_INDEX, NEEDS_RAW = range(3)  # an edge's columns
ROWS_END, ENTRIES_END, RAW_END, NEXT_ENTRY, CURSOR_WIDTH = range(5)  # by destination; the ends are in words
SOURCE_SHIFT = 32  # an edge's key has the source, the worker's slot, and a bit for NEEDS_RAW


@compile_inline
def _scatter_report(
    table: tuple[IntArray, IntArray], report: int, cursors: IntArray, output: IntArray, is_writing: bool
) -> None:
    (offsets, edges), source = table, np.uint64(report & wire.INDEX_MASK)
    for edge in range(np.uint64(offsets[source]), np.uint64(offsets[source + np.uint64(1)])):
        destination, entry = (
            np.uint64(edges[edge, DESTINATION]),
            report & ~wire.INDEX_MASK | edges[edge, PIPELINE_INDEX],
        )
        is_new = entry != cursors[destination, NEXT_ENTRY]
        cursors[destination, ENTRIES_END] += is_new
        cursors[destination, NEXT_ENTRY] = entry + 1
        if is_writing:
            last = np.uint64(cursors[destination, ENTRIES_END] - 1)
            output[last] = (entry if is_new else output[last]) + (1 << wire.INDEX_BITS)


@compile_inline
def _scatter_rows(
    table: tuple[IntArray, IntArray],
    sealed: tuple[IntArray, IntArray, FloatArray],
    metric_count: int,
    cursors: IntArray,
    output: IntArray,
    is_writing: bool,
) -> None:
    (offsets, edges), (rows, reports, raw) = table, sealed
    width, raw_row, values, raw_words = rows.shape[1], 0, rows.view(np.float64), raw.view(np.int64)
    for row in range(len(rows)):
        source, raw_count = rows[row, 0] & wire.INDEX_MASK, 0
        if rows[row, 0] & wire.ROW_HAS_RAW:
            for column in range(1, width, (width - 1) // metric_count):
                raw_count += int(values[row, column])
        if rows[row, 0] & ROW_INSUFFICIENT:
            _scatter_report(table, wire.INCOMPLETE << wire.KIND_SHIFT | source, cursors, output, is_writing)
            raw_row += raw_count
            continue
        for edge in range(offsets[source], offsets[source + 1]):
            destination, sent_count = edges[edge, DESTINATION], raw_count * edges[edge, NEEDS_RAW]
            if is_writing:
                start, flags = cursors[destination, ROWS_END], wire.ROW_FLAGS ^ (0 if sent_count else wire.ROW_HAS_RAW)
                output[start] = rows[row, 0] & flags | edges[edge, PIPELINE_INDEX]
                for column in range(1, width):
                    output[np.uint64(start + column)] = rows[row, column]
                for index in range(2 * sent_count):
                    output[cursors[destination, RAW_END] + index] = raw_words[raw_row + (index >> 1), index & 1]
            cursors[destination, ROWS_END] += width
            cursors[destination, RAW_END] += 2 * sent_count
        raw_row += raw_count
    for report in range(len(reports)):
        _scatter_report(table, reports[report], cursors, output, is_writing)


@compile_kernel
def route_rows(
    table: tuple[IntArray, IntArray],
    sealed: tuple[IntArray, IntArray, FloatArray],
    metric_count: int,
    cursors: IntArray,
    output: IntArray,
) -> None:
    """Write each destination's rows, entries and raw readings to `output`, and their ends to the zeroed `cursors`."""
    _scatter_rows(table, sealed, metric_count, cursors, output, False)
    end = 0
    for destination in range(len(cursors)):
        for section in range(ROWS_END, RAW_END + 1):
            cursors[destination, section], end = end, end + cursors[destination, section]
        cursors[destination, NEXT_ENTRY] = 0
    _scatter_rows(table, sealed, metric_count, cursors, output, True)


class RoutingTable:
    """The edges from an owner's sources to the workers of their leaves. The workers descend by their sources' value."""

    def __init__(self, view: PipelineView, pipeline_indices: IntArray, keys: IntArray) -> None:
        self.view, self.pipeline_indices, self.keys = view, pipeline_indices, keys
        sources, slots, epoch = keys >> SOURCE_SHIFT, _extract_slots(keys), view.record.epoch
        used_slots = np.bincount(slots).nonzero()[0]
        values = np.bincount(slots, view.catalog.source_values[pipeline_indices[sources]])
        used_slots = used_slots[np.argsort(-values[used_slots], kind="stable")]
        destinations = np.zeros(len(values), np.int64)
        destinations[used_slots] = np.arange(len(used_slots))
        self.addresses = [epoch.get_address(slot) for slot in used_slots.tolist()]
        self.incarnations = dict(zip(self.addresses, epoch.incarnations[used_slots].tolist(), strict=True))
        edge_counts = np.bincount(sources, minlength=len(pipeline_indices))
        edges = np.stack([destinations[slots], pipeline_indices[sources], keys & 1], axis=1)
        self._output = np.zeros(0, np.int64)  # a new array would cost a page fault for each 4 KB
        self.has_edges: BoolArray = edge_counts > 0  # by source
        self._arrays, self._max_edge_count = (compute_offsets(edge_counts), edges), int(edge_counts.max(initial=0))

    @cached_property
    def own_indices(self) -> IntArray:
        """The inverse of `pipeline_indices`."""
        indices = np.zeros(self.view.graph.source_count + 1, np.int64)
        indices[self.pipeline_indices] = np.arange(len(self.pipeline_indices))
        return indices

    def list_edge_incarnations(self, keys: IntArray) -> IntArray:
        incarnations: IntArray = self.view.record.epoch.incarnations.take(_extract_slots(keys), mode="clip")
        return incarnations

    def list_sources(self, incarnation: int) -> IntArray:
        return np.right_shift(self.keys, SOURCE_SHIFT).compress(self.list_edge_incarnations(self.keys) == incarnation)

    def select_new_keys(self, previous: "RoutingTable") -> IntArray:
        """Return the edges that `previous` lacks, or that lead to another process in it."""
        if previous.view.graph.schema_digest != self.view.graph.schema_digest or not len(previous.keys):
            return self.keys
        is_same = self.list_edge_incarnations(self.keys) == previous.list_edge_incarnations(self.keys)
        if not np.array_equal(self.keys, previous.keys):
            is_same &= previous.keys.take(previous.keys.searchsorted(self.keys), mode="clip") == self.keys
        return self.keys.compress(~is_same)

    def create_frames(self, sealed: SealedRows, owner: int) -> list[tuple[str, RowFrame]]:
        graph, frames, start = self.view.graph, [], 0
        cursors = np.zeros((len(self.addresses), CURSOR_WIDTH), np.int64)
        word_count = self._max_edge_count * (sealed.rows.size + sealed.reports.size + sealed.raw.size)
        output = self._output = self._output if word_count <= len(self._output) else np.empty(word_count, np.int64)
        route_rows(self._arrays, (sealed.rows, sealed.reports, sealed.raw), len(graph.metrics), cursors, output)
        header, words = (owner, self.view.record.epoch.number, graph.schema_digest, sealed.window), output.data
        for address, (rows_end, entries_end, end, _) in zip(self.addresses, cursors.tolist(), strict=True):
            if end > start:
                sections = words[start:rows_end].tobytes(), words[rows_end:entries_end].tobytes()
                frames.append((address, RowFrame(*header, *sections, words[entries_end:end].tobytes())))
            start = end
        return frames


def _extract_slots(keys: IntArray) -> IntArray:
    return (keys & wire.INDEX_MASK) >> 1


def mark_owned_sources(view: PipelineView, pipeline_indices: IntArray, owner: int) -> BoolArray:
    is_owned = np.zeros(view.graph.source_count + 1, np.bool_)  # the last element serves the index -1
    is_owned[convert_bitmap(view.record.epoch.find_ownership(view.deployment.name).find_sources(owner))] = True
    return is_owned[pipeline_indices]


def find_edge_keys(view: PipelineView, pipeline_indices: IntArray, sources: IntArray) -> IntArray:
    """A worker with several leaves of a source, in one epoch or in both, gets its row once."""
    indices, leaves, slots = find_receivers(view, pipeline_indices[sources])
    keys = np.sort(sources[indices] << SOURCE_SHIFT | slots << 1 | view.instances.graph.needs_raw_readings[leaves])
    is_last = np.diff(keys >> 1, append=-1) != 0  # of a source and worker; it has NEEDS_RAW if any has
    return keys.compress(is_last)
