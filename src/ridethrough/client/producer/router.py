"""Decides which frames a producer sends: for newly sealed rows, and for a new epoch. Performs no I/O.

Rows are retained until their deadline. A new epoch replays them along its new edges only, which include the sources
that it grants to this owner. The edges that it removes still carry the windows that had started.
"""

import math
from collections.abc import Callable, Container

import numpy as np

from ridethrough.client.producer.layout import NEVER
from ridethrough.client.producer.retention import DeliveryCheck, RetainedWindow, SentFrame
from ridethrough.client.producer.routing import SOURCE_SHIFT, RoutingTable, find_edge_keys, mark_owned_sources
from ridethrough.client.producer.sealed_rows import ROW_DEFERRED, SealedRows, concatenate_rows
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray, extend_array
from ridethrough.model.data.result import PipelineView
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.messages import RowFrame

TARGET_FRAME_BYTES = 2 << 20  # only a frame with one source's raw readings, or with reports, may exceed twice this

Frames = list[tuple[str, RowFrame]]  # with the address of each


class TableRouter:
    """For one window length and set of metrics. Frames descend by value, and none is for a window that is due."""

    def __init__(self, view: PipelineView, pipeline_indices: IntArray, owner: int) -> None:
        self.is_owned = mark_owned_sources(view, pipeline_indices, owner)  # by source
        self._owner = owner
        self._table = self._compile_table(view, pipeline_indices)
        self._schedule = WindowSchedule.from_graph(view.graph)
        self._previous: RoutingTable | None = None  # this and the next until the replay
        self._new_keys = NO_INDICES
        self._draining: list[tuple[int, RoutingTable]] = []  # with the last window of each
        self._windows: dict[int, RetainedWindow] = {}
        self._reported_window = -1
        self._release_limits: IntArray | None = None  # by source, in nanoseconds; for output commit

    @property
    def worker_count(self) -> int:
        return len(self._table.addresses)

    def list_addresses(self) -> set[str]:
        return {address for _, table in (*self._draining, (0, self._table)) for address in table.addresses}

    def inherit_limits(self, previous: "TableRouter") -> None:
        if previous._release_limits is not None:
            self._release_limits = extend_array(previous._release_limits, len(self.is_owned), NEVER)

    def list_received_windows(self, incarnations: IntArray, interrupted: Container[object]) -> set[int]:
        """Return the windows whose rows the current workers have or are receiving, if those are among `incarnations`.

        An unacknowledged frame to one of the `interrupted` addresses may never arrive.
        """
        if not np.isin(list(self._table.incarnations.values()), incarnations).all():
            return set()
        has_all_rows = (item for item in self._windows.values() if self.is_owned[item.list_row_sources()].all())
        return {
            item.window
            for item in has_all_rows
            if not any(sent.address in interrupted for sent in item.unacknowledged.values())
        }

    def activate_epoch(self, view: PipelineView, pipeline_indices: IntArray) -> None:
        """`pipeline_indices` may have further sources, and -1 for removed ones. Call `replay_rows` afterwards."""
        previous, is_moved = self._table, view.record.placement_digest != self._table.view.record.placement_digest
        was_owned, self.is_owned = self.is_owned, mark_owned_sources(view, pipeline_indices, self._owner)
        if not is_moved and len(was_owned) == len(self.is_owned) and self.is_owned[was_owned].all():
            previous.view = view
            if len(granted := np.flatnonzero(self.is_owned & ~was_owned)):
                self._new_keys = find_edge_keys(view, pipeline_indices, granted)
                keys = np.insert(previous.keys, previous.keys.searchsorted(self._new_keys), self._new_keys)
                self._table = RoutingTable(view, pipeline_indices, keys)
            return
        self._previous, self._table = previous, self._compile_table(view, pipeline_indices)
        self._schedule = WindowSchedule.from_graph(view.graph)
        self._new_keys = self._table.select_new_keys(previous)
        self.inherit_limits(self)
        if previous.view.graph.schema_digest != view.graph.schema_digest:
            self._draining = []
            self._convert_version(previous.view, view)

    def replay_rows(self, wall_time: float) -> Frames:
        """Return the frames for the edges that `activate_epoch` has added."""
        previous, keys, table = self._previous, self._new_keys, self._table
        self._previous, self._new_keys = None, NO_INDICES
        if previous is not None:
            self._drain_edges(previous, int(wall_time * 1000 // self._schedule.window_ms))
        awaited = [window for window in sorted(self._windows) if wall_time < self._schedule.get_release_time(window)]
        if not (awaited and len(keys)):
            return []
        added = table if len(keys) == len(table.keys) else RoutingTable(table.view, table.pipeline_indices, keys)
        frames = []
        for retained in map(self._windows.__getitem__, awaited):
            retained.send_time = wall_time
            retained.released = [concatenate_rows(retained.released)] if retained.released else []
            for part in (*retained.released, *retained.unsealed):
                frames += self._create_frames(retained, part, [added])
        return frames

    def route_rows(self, sealed: SealedRows, wall_time: float) -> Frames:
        if sealed.is_empty or sealed.window < self._schedule.find_first_open_window(wall_time):
            return []
        retained = self._retain_window(sealed.window)
        if sealed.window > self._reported_window and (is_deferred := sealed.rows[:, 0] & ROW_DEFERRED != 0).any():
            retained.deferred.append(sealed.take_rows(is_deferred.nonzero()[0])._replace(reports=NO_INDICES))
            sealed = sealed.take_rows((~is_deferred).nonzero()[0])
        if self._release_limits is not None and not self._mark_released(sealed.window, sealed.list_sources()).all():
            is_released = self._mark_released(sealed.window, slice(None))
            retained.held.append(sealed.select_sources(~is_released))
            sealed = sealed.select_sources(is_released)
        if sealed.is_empty:
            return []
        retained.released.append(sealed)
        retained.send_time = wall_time
        return self._create_frames(retained, sealed, self._list_tables(sealed.window))

    def route_reports(self, unsealed: SealedRows, wall_time: float) -> Frames:
        """Call this at a window's report time. It also returns the frames of the rows that were deferred until then."""
        self._reported_window, frames = unsealed.window, []
        for retained in [item for item in self._windows.values() if item.deferred and item.window <= unsealed.window]:
            deferred, retained.deferred = concatenate_rows(retained.deferred), []
            frames += self.route_rows(deferred, wall_time)
        if not unsealed.is_empty and wall_time < self._schedule.get_release_time(unsealed.window):
            retained = self._retain_window(unsealed.window)
            retained.unsealed = [unsealed]
            frames += self._create_frames(retained, unsealed, self._list_tables(unsealed.window))
        return frames

    def set_release_limits(self, sources: IndexArray, limits_ns: IntArray | int, wall_time: float) -> Frames:
        """Hold back the windows of `sources` that end after `limits_ns`, and return the frames that this releases."""
        if self._release_limits is None:
            self._release_limits = np.full(len(self.is_owned), NEVER)
        self._release_limits[sources], frames = limits_ns, []
        for retained in [retained for retained in self._windows.values() if retained.held]:
            held = concatenate_rows(retained.held)
            is_changed = self._mark_released(retained.window, held.list_sources()).any()
            retained.held = [] if is_changed else [held]
            frames += self.route_rows(held, wall_time) if is_changed else []
        return frames

    def discard_rows(self, sources: IntArray, start_ns: int = NEVER) -> None:
        """Replace each stored row of `sources` whose window starts before `start_ns` with an INCOMPLETE report."""
        is_invalid = self._mark_sources(sources)
        for window, retained in self._windows.items():
            if window * self._schedule.window_ms * 1_000_000 < start_ns:
                retained.convert_parts(lambda part: part.invalidate_sources(is_invalid))

    def drop_sources(self, sources: IntArray) -> int:
        """Forget the rows and reports of `sources`. Return the number of those rows that no worker has acknowledged."""
        is_kept, undelivered_count = ~self._mark_sources(sources), 0
        for retained in self._windows.values():
            dropped = retained.list_row_sources()
            undelivered_count += int((~retained.mark_received(dropped[~is_kept[dropped]], len(is_kept))).sum())
            retained.convert_parts(lambda part: part.select_sources(is_kept))
        return undelivered_count

    def record_acknowledgement(self, frame: RowFrame) -> None:
        if retained := self._windows.get(frame.window):
            retained.record_acknowledgement(frame)

    def create_delivery_check(self, wall_time: float) -> DeliveryCheck:
        """Follow the retained windows whose results subscribers still wait for."""
        awaited = (item for item in self._windows.values() if wall_time < self._schedule.get_release_time(item.window))
        return DeliveryCheck(awaited, lambda: (self._table, self.is_owned))

    def discard_windows(self, first_window: float, overdue_time: float = math.inf) -> int:
        """Forget the earlier windows, and return the number of their rows that were not delivered.

        A window remains while it has an unacknowledged frame, unless all were sent before `overdue_time`.
        """
        self._draining, undelivered_count = [item for item in self._draining if item[0] >= first_window], 0
        for window in [window for window in self._windows if window < first_window]:
            if (retained := self._windows[window]).unacknowledged and retained.send_time >= overdue_time:
                continue
            del self._windows[window]
            is_in_transit, is_lost = retained.mark_undelivered(retained.list_row_sources(), self._table, self.is_owned)
            undelivered_count += int(np.count_nonzero(is_in_transit | is_lost))
        return undelivered_count

    def _compile_table(self, view: PipelineView, pipeline_indices: IntArray) -> RoutingTable:
        keys = find_edge_keys(view, pipeline_indices, self.is_owned.nonzero()[0])
        return RoutingTable(view, pipeline_indices, keys)

    def _retain_window(self, window: int) -> RetainedWindow:
        if (retained := self._windows.get(window)) is None:
            retained = self._windows[window] = RetainedWindow(window)
        return retained

    def _list_tables(self, window: int) -> list[RoutingTable]:
        return [self._table, *(table for last_window, table in self._draining if window <= last_window)]

    def _mark_sources(self, sources: IntArray) -> BoolArray:
        is_marked = np.zeros(len(self.is_owned), np.bool_)
        is_marked[sources] = True
        return is_marked

    def _mark_released(self, window: int, sources: IntArray | slice) -> BoolArray:
        assert self._release_limits is not None
        return self._release_limits[sources] >= (window + 1) * self._schedule.window_ms * 1_000_000

    def _convert_version(self, previous: PipelineView, view: PipelineView) -> None:
        """Convert the retained rows for another pipeline version. The previous one may not understand the new rows."""
        conversions: list[Callable[[SealedRows], SealedRows]] = []
        if previous.graph.metrics != view.graph.metrics:
            order = np.array([previous.graph.metrics.index(metric) for metric in view.graph.metrics])
            conversions.append(lambda part: part.reorder_metrics(order))
        conversions.append(lambda part: part.update_flags(view.catalog, self._table.pipeline_indices))
        for retained in self._windows.values():
            for convert in conversions:
                retained.convert_parts(convert)

    def _drain_edges(self, previous: RoutingTable, last_window: int) -> None:
        """Keep those edges of the earlier tables that the current one lacks, if their worker and schema remain."""
        view, draining = self._table.view, []
        for window, table in (*self._draining, (last_window, previous)):
            if table.view.graph.schema_digest == view.graph.schema_digest:
                keys = table.select_new_keys(self._table)
                keys = keys[self.is_owned[keys >> SOURCE_SHIFT]]
                if len(keys := keys[np.isin(table.list_edge_incarnations(keys), view.record.epoch.incarnations)]):
                    draining.append((window, RoutingTable(table.view, table.pipeline_indices, keys)))
        self._draining = draining

    def _create_frames(self, retained: RetainedWindow, sealed: SealedRows, tables: list[RoutingTable]) -> Frames:
        if sealed.raw.nbytes > TARGET_FRAME_BYTES:  # the most value per byte goes first
            values = self._table.view.catalog.source_values[self._table.pipeline_indices[sealed.row_sources]]
            sealed = sealed.take_rows(np.argsort(-values / (sealed.list_raw_counts().sum(axis=1) + 1), kind="stable"))
        frames = []
        for table in tables:
            for part in sealed.split_rows(TARGET_FRAME_BYTES):
                created = table.create_frames(part, self._owner)
                frames += created
                retained.unacknowledged |= {id(item): SentFrame(item, key, table) for key, item in created if item.rows}
        return frames
