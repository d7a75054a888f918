"""Turns sealed rows into one frame per worker, by tables that are compiled once per epoch. Performs no I/O.

Rows are retained until their deadline. A new epoch replays them along its new edges only, which include the sources
that it grants to this owner. The edges that it removes still carry the windows that had started.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from ridethrough.client.producer.tables.cells import NEVER
from ridethrough.client.producer.tables.reducer import SealedRows
from ridethrough.model.arrays import FloatArray, IntArray, compute_offsets, find_run_starts
from ridethrough.model.data.result import PipelineView, convert_bitmap
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators import table_format as wire
from ridethrough.solver.jit import compile_inline, compile_kernel
from ridethrough.transport.messages.table_frames import RowFrame

TARGET_FRAME_BYTES = 8 << 20  # only a frame with one source's raw readings may exceed twice this
DESTINATION, PIPELINE_INDEX, NEEDS_RAW = range(3)  # an edge's columns
ROWS_END, ENTRIES_END, RAW_END, NEXT_ENTRY, CURSOR_WIDTH = range(5)  # by destination; the ends are in words
_SOURCE_SHIFT = 32  # an edge's key has the source, the worker's slot, and a bit for NEEDS_RAW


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
        for edge in range(offsets[source], offsets[source + 1]):
            destination, sent_count = edges[edge, DESTINATION], raw_count * edges[edge, NEEDS_RAW]
            if is_writing:
                start, flags = cursors[destination, ROWS_END], wire.ROW_FLAGS if sent_count else wire.ROW_BELOW_RATE
                output[start] = rows[row, 0] & flags | edges[edge, PIPELINE_INDEX]
                for column in range(1, width):
                    output[np.uint64(start + column)] = rows[row, column]
                for index in range(2 * sent_count):
                    output[cursors[destination, RAW_END] + index] = raw_words[raw_row + (index >> 1), index & 1]
            cursors[destination, ROWS_END] += width
            cursors[destination, RAW_END] += 2 * sent_count
        raw_row += raw_count
    for report in range(len(reports)):
        source = reports[report] & wire.INDEX_MASK
        for edge in range(offsets[source], offsets[source + 1]):
            destination, entry = edges[edge, DESTINATION], reports[report] - source + edges[edge, PIPELINE_INDEX]
            is_new = entry != cursors[destination, NEXT_ENTRY]
            cursors[destination, ENTRIES_END] += is_new
            cursors[destination, NEXT_ENTRY] = entry + 1
            if is_writing:
                last = cursors[destination, ENTRIES_END] - 1
                output[last] = (entry if is_new else output[last]) + (1 << wire.INDEX_BITS)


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
        sources = keys >> _SOURCE_SHIFT
        slots, destinations = np.unique((keys & wire.INDEX_MASK) >> 1, return_inverse=True)
        values = np.bincount(destinations, view.catalog.source_values[pipeline_indices[sources]], len(slots))
        order, edge_counts = np.argsort(-values, kind="stable"), np.bincount(sources, minlength=len(pipeline_indices))
        self.addresses = [view.record.epoch.get_address(slot) for slot in slots[order].tolist()]
        edges = np.stack([order.argsort()[destinations], pipeline_indices[sources], keys & 1], axis=1)
        self._arrays, self._max_edge_count = (compute_offsets(edge_counts), edges), int(edge_counts.max(initial=0))

    def select_new_keys(self, previous: "RoutingTable") -> IntArray:
        """Return the edges that `previous` lacks, or that lead to another process in it."""
        if previous.view.graph.schema_digest != self.view.graph.schema_digest:
            return self.keys
        incarnations, others = (table.view.record.epoch.incarnations for table in (self, previous))
        slots = (self.keys & wire.INDEX_MASK) >> 1
        is_same = np.isin(self.keys, previous.keys) & (others.take(slots, mode="clip") == incarnations[slots])
        return self.keys.compress(~is_same)

    def create_frames(self, sealed: SealedRows, owner: int) -> list[tuple[str, RowFrame]]:
        graph, frames, start = self.view.graph, [], 0
        cursors = np.zeros((len(self.addresses), CURSOR_WIDTH), np.int64)
        output = np.empty(self._max_edge_count * (sealed.rows.size + sealed.reports.size + sealed.raw.size), np.int64)
        route_rows(self._arrays, (sealed.rows, sealed.reports, sealed.raw), len(graph.metrics), cursors, output)
        header, words = (owner, self.view.record.epoch.number, graph.schema_digest, sealed.window), output.data
        for address, (rows_end, entries_end, end, _) in zip(self.addresses, cursors.tolist(), strict=True):
            if end > start:
                sections = words[start:rows_end].tobytes(), words[rows_end:entries_end].tobytes()
                frames.append((address, RowFrame(*header, *sections, words[entries_end:end].tobytes())))
            start = end
        return frames


def compile_routes(views: Sequence[PipelineView], pipeline_indices: IntArray, owner: int) -> RoutingTable:
    """`views` are the epochs of one commit, the primary last. A worker with leaves in both gets each row once."""
    view, graph = views[-1], views[-1].graph
    owned = convert_bitmap(view.record.epoch.find_ownership(view.deployment.name).find_sources(owner))
    sources = np.isin(pipeline_indices, owned).nonzero()[0]
    indices, leaves = graph.find_edges(pipeline_indices[sources])
    parts = []
    for item in views:
        slots = item.record.epoch.operator_slots[item.deployment.operators][leaves].astype(np.int64)
        keys = sources[indices] << _SOURCE_SHIFT | slots << 1 | graph.needs_raw_readings[leaves]
        parts.append(keys[slots != UNASSIGNED])
    keys = np.sort(np.concatenate(parts))
    is_last = np.diff(keys >> 1, append=-1) != 0  # of a source and worker; it has NEEDS_RAW if any has
    return RoutingTable(view, pipeline_indices, keys[is_last])


def _split_rows(sealed: SealedRows, metric_count: int) -> Iterator[SealedRows]:
    """The reports stay together: those of MAX_SOURCE_COUNT sources fill half of a frame."""
    if sealed.rows.nbytes + sealed.raw.nbytes <= TARGET_FRAME_BYTES:
        yield sealed
        return
    raw_offsets = compute_offsets(sealed.list_counts(metric_count).sum(axis=1))
    byte_offsets = raw_offsets[:-1] * sealed.raw.strides[0] + np.arange(len(sealed.rows)) * sealed.rows.strides[0]
    for start, stop in pairwise([*find_run_starts(byte_offsets // TARGET_FRAME_BYTES).tolist(), len(sealed.rows)]):
        raw = sealed.raw[raw_offsets[start] : raw_offsets[stop]]
        yield SealedRows(sealed.window, sealed.rows[start:stop], sealed.reports[:0], raw)
    yield SealedRows(sealed.window, sealed.rows[:0], sealed.reports, sealed.raw[:0])


class TableRouter:
    """For one `row_format`. Frames are returned in descending order of value, and never for a window that is due."""

    def __init__(self, views: Sequence[PipelineView], pipeline_indices: IntArray, owner: int) -> None:
        self._owner = owner
        self._table = compile_routes(views, pipeline_indices, owner)
        self._schedule = WindowSchedule.from_graph(views[-1].graph)
        self._draining: list[tuple[int, RoutingTable]] = []  # with the last window of each
        self._retained: deque[SealedRows] = deque()
        self._release_limits: IntArray | None = None  # by source, in nanoseconds; for output commit
        self._held: list[SealedRows] = []  # by those limits

    def list_addresses(self) -> set[str]:
        return {address for _, table in (*self._draining, (0, self._table)) for address in table.addresses}

    def activate_epochs(
        self, views: Sequence[PipelineView], pipeline_indices: IntArray, wall_time: float
    ) -> list[tuple[str, RowFrame]]:
        """Return the frames to replay. `pipeline_indices` may have further sources, and -1 for removed ones."""
        previous, self._table = self._table, compile_routes(views, pipeline_indices, self._owner)
        self._schedule, epoch = WindowSchedule.from_graph(views[-1].graph), views[-1].record.epoch
        if (limits := self._release_limits) is not None:
            self._release_limits = np.append(limits, np.full(len(pipeline_indices) - len(limits), NEVER))
        last_window, draining = int(wall_time * 1000 // self._schedule.window_ms), []
        for window, table in (*self._draining, (last_window, previous)):
            keys = table.select_new_keys(self._table)
            keys = keys[
                np.isin(table.view.record.epoch.incarnations[(keys & wire.INDEX_MASK) >> 1], epoch.incarnations)
            ]
            if len(keys):
                indices = np.append(
                    table.pipeline_indices, [-1] * (len(pipeline_indices) - len(table.pipeline_indices))
                )
                draining.append((window, RoutingTable(table.view, indices.astype(np.int64), keys)))
        self._draining = draining
        added = RoutingTable(views[-1], pipeline_indices, self._table.select_new_keys(previous))
        awaited = (sealed for sealed in self._retained if wall_time < self._schedule.get_release_time(sealed.window))
        return [frame for sealed in awaited for frame in added.create_frames(sealed, self._owner)]

    def route_rows(self, sealed: SealedRows, wall_time: float) -> list[tuple[str, RowFrame]]:
        first_window, metric_count = (
            self._schedule.find_first_open_window(wall_time),
            len(self._table.view.graph.metrics),
        )
        while self._retained and self._retained[0].window < first_window:
            self._retained.popleft()
        self._draining = [item for item in self._draining if item[0] >= first_window]
        if sealed.window < first_window:
            return []
        if self._release_limits is not None and (is_held := self._release_limits < self._get_end_ns(sealed)).any():
            self._held = [item for item in self._held if item.window >= first_window]
            held, sealed = (sealed.select_sources(mask, metric_count) for mask in (is_held, ~is_held))
            self._held += [held] if len(held.rows) or len(held.reports) else []
        parts = list(_split_rows(sealed, metric_count)) if len(sealed.rows) or len(sealed.reports) else []
        self._retained += parts
        tables = [self._table, *(table for window, table in self._draining if sealed.window <= window)]
        return [frame for table in tables for part in parts for frame in table.create_frames(part, self._owner)]

    def set_release_limits(
        self, sources: IntArray, limits_ns: IntArray | int, wall_time: float
    ) -> list[tuple[str, RowFrame]]:
        """Hold back the windows of `sources` that end after `limits_ns`, and return the frames that this releases."""
        if self._release_limits is None:
            self._release_limits = np.full(len(self._table.pipeline_indices), NEVER)
        self._release_limits[sources] = limits_ns
        held, self._held = self._held, []
        return [frame for sealed in held for frame in self.route_rows(sealed, wall_time)]

    def discard_rows(self, sources: IntArray, start_ns: int = NEVER) -> None:
        """Replace each stored row of `sources` whose window starts before `start_ns` with an INCOMPLETE report."""
        is_kept = np.ones(len(self._table.pipeline_indices), np.bool_)
        is_kept[sources] = False

        def discard_window(sealed: SealedRows) -> SealedRows:
            if sealed.window * self._schedule.window_ms * 1_000_000 >= start_ns:
                return sealed
            discarded = np.setdiff1d(sealed.rows[:, 0] & wire.INDEX_MASK, is_kept.nonzero()[0])
            reports = np.append(sealed.reports, discarded | wire.INCOMPLETE << wire.KIND_SHIFT)
            return sealed.select_sources(is_kept, len(self._table.view.graph.metrics))._replace(reports=reports)

        self._retained, self._held = deque(map(discard_window, self._retained)), list(map(discard_window, self._held))

    def _get_end_ns(self, sealed: SealedRows) -> int:
        return (sealed.window + 1) * self._schedule.window_ms * 1_000_000
