"""Decides which readings a producer accepts, and when a source-window is sealed. Performs no I/O and reads no clock.

A source-window is sealed once the event time of each of its metrics has passed its end plus the allowed lateness, or a
watermark has reached its end. It is incomplete if a metric was first observed after its start, if the source had a gap
since then, or if it lacks readings that were refused before it was sealed. Unless a watermark has reached its end, it
is also incomplete if a jump (see `jumps`) omits its last readings, or any readings that a replica may have. Every
sealed source-window is collected once, an empty one too. The clock only refuses readings and discards due windows.
"""

from functools import partial
from typing import Any

import numpy as np

from ridethrough.client.producer import collection, layout, sealing, timestamps
from ridethrough.client.producer.held_values import HeldValues
from ridethrough.client.producer.kernel_inputs import convert_input
from ridethrough.client.producer.layout import NEVER
from ridethrough.client.producer.refusals import RefusalTable
from ridethrough.client.producer.reports import (
    Outcome,
    OutcomeArray,
    ProducerCounters,
    SendReport,
    create_report,
    describe_timestamp_unit,
)
from ridethrough.client.producer.sealed_rows import NO_RAW, ROW_INSUFFICIENT, SealedRows, mark_expected_metrics
from ridethrough.client.producer.tables import ReadingTables
from ridethrough.model.arrays import NO_INDICES, BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import MAX_LEAD_MS, Catalog, CompiledGraph
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import REORDER_LIMIT_NS
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators import table_format as wire

_OUTCOME_NAMES = [outcome.name.lower() for outcome in Outcome]


def _trim_array(array: Any, length: int) -> Any:
    """A view would keep a mostly unused array in memory until the window's deadline."""
    return array[:length] if 2 * length >= len(array) else array[:length].copy()


class StreamReducer:
    """Source indices are the producer's own. `set_sources` must be called before any reading is added."""

    def __init__(
        self,
        graph: CompiledGraph,
        allowed_lateness_ms: float | None,
        max_lead_ms: float,
        counters: ProducerCounters | None = None,
    ) -> None:
        """With an `allowed_lateness_ms` of None, it is the schedule's `short_wait`."""
        self.graph, self.schedule = graph, WindowSchedule.from_graph(graph)
        self.counters = counters or ProducerCounters()
        self.clock_seal_time = NEVER / 1e9  # the Unix time from which `advance_clock` may seal a window
        self.fence_version = 0  # grows whenever `sealed_until` or `gap_ends` may have changed
        self.tables = ReadingTables(graph.is_angle, graph.window_ms * 1_000_000)
        self.held_values = HeldValues(self.tables)
        self._configured_lateness_ms = allowed_lateness_ms
        self._window_ns, self._lead_ns = graph.window_ms * 1_000_000, int(max_lead_ms * 1e6)
        self._refusals = RefusalTable(self._window_ns)
        self._collected: list[SealedRows] = []  # before the caller asked for them
        self._is_removed = np.zeros(0, np.bool_)
        self._discarded_ns = 0  # the expiry of the latest `discard_expired`
        self._has_raw = False  # whether a source has ever needed raw readings

    @property
    def allowed_lateness_ms(self) -> float:
        configured = self._configured_lateness_ms
        return round(self.schedule.short_wait * 1000) if configured is None else configured

    @property
    def has_sealed_windows(self) -> bool:
        return bool(self.tables.scalars.item(layout.SEALED_LENGTH) or self._collected)

    @property
    def sealed_until(self) -> IntArray:
        """By source, the start of the first open window. Callers must not modify it, nor `gap_ends`."""
        return self.tables.sources[:, layout.SEALED_UNTIL]

    @property
    def gap_ends(self) -> IntArray:
        return self.tables.sources[:, layout.GAP_END]

    def find_oldest_sealed_window(self, wall_time: float) -> int | None:
        """Of the latest sealed window of each source that `collect_sealed` would return, return the oldest open one."""
        end_times = self.sealed_until[self.tables.sealed[: self.tables.scalars.item(layout.SEALED_LENGTH)]]
        end_ns = int(end_times.min(initial=NEVER, where=end_times > self.find_expiry_ns(wall_time)))
        windows = [item.window for item in self._collected]
        return min([*windows, end_ns // self._window_ns - 1] if end_ns < NEVER else windows, default=None)

    def set_sources(self, graph: CompiledGraph, catalog: Catalog, pipeline_indices: IntArray, wall_time: float) -> None:
        """Adopt a pipeline version with the same `window_ms`. `pipeline_indices` has -1 for a removed source.

        If its metrics differ, call `collect_sealed` first. The remaining metrics keep their timestamps, so that a
        repeated reading is still a duplicate.
        """
        tables = self.tables
        if graph.deadline_ms > self.graph.deadline_ms:  # readings of the expired windows have been refused
            self.seal_until(np.arange(len(tables.sources)), self.find_expiry_ns(wall_time))
        self._collected = [item.update_flags(catalog, pipeline_indices) for item in self.collect_sealed(wall_time)]
        if is_renumbered := graph.metrics != self.graph.metrics or graph.angle_metrics != self.graph.angle_metrics:
            self._select_metrics(graph)
        self.graph, self.schedule, self._is_removed = graph, WindowSchedule.from_graph(graph), pipeline_indices < 0
        lateness_ns = tables.scalars[layout.LATENESS_NS] = min(int(self.allowed_lateness_ms * 1e6), NEVER // 4)
        tables.retention_ns = max(REORDER_LIMIT_NS, lateness_ns)
        tables.extend_sources(len(pipeline_indices))
        is_expected = mark_expected_metrics(catalog, pipeline_indices, len(graph.metrics))
        open_times = tables.view_by_source(tables.series, layout.OPEN_TIME)
        self._extend_gaps((is_expected & (open_times == NEVER)).any(axis=1).nonzero()[0], int(wall_time * 1e9))
        open_times[:] = np.where(is_expected, self.sealed_until[:, None], NEVER)
        tables.view_by_source(tables.series, layout.FIRST_TIME)[~is_expected] = NEVER
        tables.sources[:, layout.REQUIRED_COUNT : layout.DECLARED_COUNT + 1] = catalog.get_rate_counts(pipeline_indices)
        self._set_flag(layout.NEEDS_RAW, graph.mark_sources(graph.needs_raw_readings)[pipeline_indices])
        self._has_raw |= bool(graph.needs_raw_readings.any())
        self._catalog, self._pipeline_indices, hold_ns, newest_times = catalog, pipeline_indices, NO_INDICES, NO_INDICES
        if catalog.hold_ms:
            hold_ns = np.append(catalog.hold_ms, 0)[pipeline_indices] * 10**6
            newest_times = self._find_newest_times(np.arange(len(hold_ns)))
        self.held_values.set_limits(hold_ns, newest_times, len(graph.metrics), is_renumbered)

    def set_replicated_sources(self, sources: IndexArray, lossy_sources: IndexArray) -> None:
        """Exactly `sources` have several owners. No adapter declares the gaps of the `lossy_sources` among them."""
        self._set_flag(layout.HAS_REPLICAS, sources)
        self._set_flag(layout.HAS_LOSSY_REPLICAS, lossy_sources)

    def inherit_windows(self, previous: "StreamReducer") -> None:
        """Keep closed what `previous` has sealed, and cover no window of which it had readings."""
        self.invalidate_windows(previous.find_input_ends())
        self.seal_until(np.arange(len(previous.sealed_until)), previous.sealed_until)

    def discard_readings(self) -> None:
        """Count the readings of all open windows as unsealed. Call this only before the reducer is replaced."""
        collection.discard_series(self.tables.state, np.arange(len(self.tables.series)))
        self._update_counters()

    def add_readings(
        self,
        sources: IndexArray,
        timestamps: IntArray,
        values: FloatArray,
        metrics: IndexArray | int,
        wall_time: float,
        is_forwarded: bool = False,
        is_refused: BoolArray | None = None,
        may_hold: bool = True,
    ) -> SendReport:
        """Accept the valid readings, except those marked in `is_refused`. Lateness is judged as of before this call."""
        row_count, tables = len(sources), self.tables
        lengths = [row_count, len(timestamps), len(values), *(() if type(metrics) is int else np.shape(metrics))]
        if lengths.count(row_count) != len(lengths):
            raise InvalidInputError(f"the columns must have equal lengths, got {', '.join(map(str, lengths))}")
        readings = (
            convert_input(sources if is_refused is None else np.where(is_refused, -1, sources), np.int64),
            convert_input(metrics, np.int64),
            convert_input(timestamps, np.int64),
            convert_input(values, np.float64),
        )
        now_ns, earliest = int(wall_time * 1e9), self.find_expiry_ns(wall_time)
        # An adapter declares its input's gaps, so its late readings are observations, as far back as a replay starts.
        observable = earliest - (self._lead_ns + self._window_ns if is_forwarded else 0)
        time_limits = observable, earliest, now_ns, now_ns + self._lead_ns
        outcomes = tables.insert_readings(readings, time_limits)
        if len(self.held_values.sources):
            self.held_values.record_readings(readings, outcomes, now_ns + MAX_LEAD_MS * 10**6, may_hold)
        if queue_length := tables.scalars.item(layout.QUEUE_LENGTH):
            self._advance_event_times(tables.queue[:queue_length], now_ns)
        if outcomes is None:
            self.counters.accepted += row_count
            return SendReport(row_count, 0, 0, 0, NO_INDICES)
        if is_refused is not None:
            outcomes[is_refused] = Outcome.NOT_OWNER
        return self._record_refusals(outcomes, readings, now_ns)

    def advance_watermark(self, timestamps: IntArray | int, sources: IndexArray, wall_time: float) -> None:
        """`sources` have no further readings before `timestamps`."""
        times, now_ns = np.asarray(timestamps), int(wall_time * 1e9)
        for timestamp_ns in (
            {int(times.min()), int(times.max())} if times.ndim and times.size else times.ravel().tolist()
        ):
            if hint := describe_timestamp_unit(timestamp_ns, now_ns):
                raise InvalidInputError(f"the watermark's {hint}")
            if not 0 <= timestamp_ns <= self.find_watermark_limit(wall_time):
                raise InvalidInputError(
                    f"timestamp_ns {timestamp_ns} is {(timestamp_ns - now_ns) / 1e9:.1f} s from the fleet's time; a "
                    "watermark may lead it by max_lead_ms plus one window "
                    f"({(self._lead_ns + self._window_ns) / 1e9:g} s)"
                )
        self._apply_times(sources, times, sealing.OBSERVES | sealing.SEALS)

    def list_observed_holders(self) -> IntArray:
        """Return the sources with `hold_ms` of which a metric is observed."""
        sources, first_times = (
            self.held_values.sources,
            self.tables.view_by_source(self.tables.series, layout.FIRST_TIME),
        )
        return sources.compress((first_times[sources] != NEVER).any(axis=1))

    def find_watermark_limit(self, wall_time: float) -> int:
        return int(wall_time * 1e9) + self._lead_ns + self._window_ns

    def record_observation(self, sources: IndexArray, timestamps: IntArray) -> None:
        """A predecessor, whose readings this reducer gets, has observed `sources` since `timestamps`."""
        self._apply_times(sources, timestamps, sealing.OBSERVES)

    def seal_until(self, sources: IndexArray, timestamps: IntArray | int) -> None:
        """Seal what that predecessor has sealed. Unlike a watermark, this says nothing about a jump."""
        self._apply_times(sources, timestamps, sealing.SEALS)

    def advance_clock(self, wall_time: float) -> None:
        """Seal by the timestamps that were ahead of the clock and no longer are."""
        self.clock_seal_time = NEVER / 1e9
        ahead = np.flatnonzero(self.tables.history[:, layout.AHEAD_STATE] == layout.IS_AHEAD)
        self._advance_event_times(ahead, int(wall_time * 1e9))

    def declare_gap(self, until_ns: IntArray | int, sources: IndexArray, wall_time: float) -> None:
        """Readings of `sources` before `until_ns` may be missing, so no earlier unsealed window is whole."""
        self._collected = self.collect_sealed(wall_time)  # those were whole
        self._extend_gaps(sources, until_ns)

    def invalidate_windows(self, until_ns: IntArray) -> None:
        """No uncollected window that starts before `until_ns`, by source, is whole."""
        self._extend_gaps(np.arange(len(until_ns)), until_ns)

    def apply_fence(self, sources: IndexArray, closed_ns: int, start_ns: int) -> None:
        """Close the windows of `sources` before `closed_ns`. No uncollected one before either time is whole."""
        self._extend_gaps(sources, max(closed_ns, start_ns))
        self.seal_until(sources, closed_ns + self._window_ns - 1)

    def require_replay(self, sources: IndexArray, wall_time: float) -> None:
        """A former owner that has not answered may have readings of the windows of `sources` that have begun.

        A watermark or a delayed reading does not show that the sender repeats those, so such a window is whole only
        if its first readings are not late.
        """
        self.tables.sources[sources, layout.REPLAY_END] = int(wall_time * 1e9)

    def restart_observation(self, sources: IndexArray) -> None:
        """Cover no uncollected window of `sources` that has a reading, and observe them anew."""
        self._extend_gaps(sources, self._find_newest_times(sources) + 1)
        self.tables.view_by_source(self.tables.series, layout.FIRST_TIME)[sources] = NEVER

    def find_observation_starts(self, sources: IndexArray) -> IntArray:
        """Return the time since which all metrics of each of `sources` have been observed, or NEVER."""
        tables = self.tables
        is_expected = tables.view_by_source(tables.series, layout.OPEN_TIME)[sources] != NEVER
        first_times = tables.view_by_source(tables.series, layout.FIRST_TIME)[sources]
        return np.where(is_expected.any(axis=1), first_times.max(axis=1, initial=0, where=is_expected), NEVER)

    def find_fence_times(self, sources: IndexArray) -> tuple[IntArray, IntArray]:
        """Return `Fence.closed_ns` and `Fence.start_ns` for each of `sources`."""
        return self.sealed_until[sources], self._find_newest_times(sources) + 1

    def find_input_ends(self) -> IntArray:
        """Return, by source, the time before which a reducer that replaces this one would lack readings."""
        return np.maximum(self._find_newest_times(np.arange(len(self.gap_ends))) + 1, self.gap_ends)

    def find_expiry_ns(self, wall_time: float) -> int:
        """Return the start of the first window that is not past its deadline."""
        return self.schedule.find_first_open_window(wall_time) * self._window_ns

    def discard_expired(self, wall_time: float) -> None:
        """Close the windows that are due. `collect_sealed` then drops them."""
        if (expiry_ns := self.find_expiry_ns(wall_time)) != self._discarded_ns:
            self._discarded_ns = expiry_ns
            sealing.seal_expired(self.tables.state, expiry_ns)
            self.held_values.apply_readings(expiry_ns)
            self._refusals.discard_windows(expiry_ns // self._window_ns)
            self.fence_version += self.has_sealed_windows

    def report_unsealed(self, window: int, is_reported: BoolArray) -> SealedRows:
        """Report the sources that have not sealed `window`, if they are observed or `is_reported`."""
        reports = np.empty(len(is_reported), np.int64)
        count = sealing.report_unsealed(self.tables.state, is_reported, window, reports)
        return SealedRows(window, len(self.graph.metrics), self._allocate_rows(0), _trim_array(reports, count), NO_RAW)

    def collect_sealed(self, wall_time: float) -> list[SealedRows]:
        """Remove and return the newly sealed source-windows that are not due."""
        tables, collected, self._collected = self.tables, self._collected, []
        selected = tables.sealed[: tables.scalars.item(layout.SEALED_LENGTH)]
        if not len(selected):
            return collected
        if (selected[1:] < selected[:-1]).any():  # consecutive reports share an entry
            selected.sort()
        tables.scalars[layout.SEALED_LENGTH], window = 0, self.schedule.find_first_open_window(wall_time)
        while window != NEVER:
            self._invalidate_truncated(window, wall_time)
            rows, reports = self._allocate_rows(len(selected)), np.empty(len(selected), np.int64)
            raw = np.empty((tables.stored_word_count // 2, 2)) if self._has_raw else NO_RAW
            *lengths, next_window = collection.collect_window(tables.state, selected, window, rows, reports, raw)
            if any(lengths):
                arrays = map(_trim_array, (rows, reports, raw), lengths)
                collected.append(self._add_held_values(SealedRows(window, len(self.graph.metrics), *arrays)))
            window = next_window
        self._update_counters()
        return collected

    def _add_held_values(self, sealed: SealedRows) -> SealedRows:
        if (
            not len(self.held_values.sources)
            or (filled := self.held_values.fill_rows(sealed, self._window_ns)) is sealed
        ):
            return sealed
        judged = filled.update_flags(self._catalog, self._pipeline_indices)
        before, after = (int(np.count_nonzero(item.rows[:, 0] & ROW_INSUFFICIENT)) for item in (filled, judged))
        self.counters.incomplete_source_windows += after - before
        return judged

    def _allocate_rows(self, count: int) -> IntArray:
        return np.empty(
            (count, wire.compute_row_width(len(self.graph.metrics), bool(self.graph.angle_metrics))), np.int64
        )

    def _update_counters(self) -> None:
        scalars = self.tables.scalars
        self.counters.unsealed += scalars.item(layout.UNSEALED_COUNT)
        self.counters.incomplete_source_windows += scalars.item(layout.INCOMPLETE_COUNT)
        scalars[layout.UNSEALED_COUNT] = scalars[layout.INCOMPLETE_COUNT] = 0

    def _check_sources(self, sources: IndexArray) -> IntArray:
        selected: IntArray = convert_input(sources, np.int64)
        if len(selected) and selected.view(np.uint64)[selected.view(np.uint64).argmax()] >= len(self.tables.sources):
            raise InvalidInputError(f"source indices must be from 0 to {len(self.tables.sources) - 1}")
        return selected

    def _apply_times(self, sources: IndexArray, timestamps: IntArray | int, effects: int) -> None:
        selected, times = self._check_sources(sources), convert_input(timestamps, np.int64)
        if len(times) not in (1, len(selected)):
            raise InvalidInputError(f"{len(times)} timestamps do not match {len(selected)} sources")
        sealing.apply_times(self.tables.state, selected, times, effects)
        self.fence_version += self.has_sealed_windows

    def _advance_event_times(self, changed: IntArray, now_ns: int) -> None:
        seal_time = sealing.advance_event_times(self.tables.state, changed, now_ns) / 1e9
        self.clock_seal_time = min(self.clock_seal_time, seal_time)
        self.fence_version += self.has_sealed_windows

    def _extend_gaps(self, sources: IndexArray, until_ns: IntArray | int) -> None:
        np.maximum.at(self.gap_ends, sources, until_ns)
        self.fence_version += 1

    def _set_flag(self, flag: int, selection: IndexArray | BoolArray) -> None:
        flags = self.tables.sources[:, layout.SOURCE_FLAGS]
        flags &= ~flag
        flags[selection] |= flag

    def _find_newest_times(self, sources: IndexArray) -> IntArray:
        """Return the newest timestamp that each of `sources` has had accepted, or 0."""
        newest = np.empty(len(sources), np.int64)
        timestamps.find_newest_times(self.tables.state, self._check_sources(sources), newest)
        return newest

    def _select_metrics(self, graph: CompiledGraph) -> None:
        previous = self.graph
        if (set(graph.metrics), set(graph.angle_metrics)) != (set(previous.metrics), set(previous.angle_metrics)):
            self.invalidate_windows(self.find_input_ends())
        order = [previous.metrics.index(metric) if metric in previous.metrics else -1 for metric in graph.metrics]
        self._refusals.renumber_series(self.tables.select_metrics(np.array(order), graph.is_angle))
        self._update_counters()

    def _invalidate_truncated(self, window: int, wall_time: float) -> None:
        """Windows are collected in order, so a gap now affects only `window`."""
        if refused := self._refusals.list_series(window):
            series, metric_count = np.array(refused), len(self.graph.metrics)
            series = series[self.sealed_until[series // metric_count] > window * self._window_ns]
            has_timestamps = partial(timestamps.has_timestamps, self.tables.state)
            truncated = self._refusals.take_truncated(window, series, has_timestamps, int(wall_time * 1e9))
            self._extend_gaps(truncated // metric_count, window * self._window_ns + 1)

    def _record_refusals(self, outcomes: OutcomeArray, readings: tuple[Any, ...], now_ns: int) -> SendReport:
        """Record the refusals that leave a gap in an open window."""
        (sources, metrics, times, _), hint = readings, ""
        if len(rows := np.flatnonzero(outcomes == Outcome.UNKNOWN.value)):  # a removed source may return
            rows = rows[self._is_removed.take(sources[rows], mode="clip")]
            rows = rows[sources[rows].view(np.uint64) < len(self._is_removed)]
            outcomes[rows] = Outcome.REMOVED
            self._extend_gaps(sources[rows], np.minimum(times[rows], now_ns + self._lead_ns) + 1)
        if len(rows := np.flatnonzero(outcomes == Outcome.FUTURE.value)):
            rows = rows[times[rows] <= now_ns + MAX_LEAD_MS * 10**6 + self._window_ns]
            if self._refusals.is_full:
                self._extend_gaps(sources[rows], times[rows] + 1)
            elif len(rows):
                series = sources[rows] * len(self.graph.metrics) + metrics.take(rows, mode="clip")
                is_distant = times[rows] - self._find_newest_times(sources[rows]) > self._lead_ns
                self._refusals.record_readings(series, times[rows], is_distant)
        if (is_late := outcomes == Outcome.LATE.value).any():
            hint = describe_timestamp_unit(int(times.min(initial=NEVER, where=is_late)), now_ns)
            self.fence_version += 1  # a reading among forgotten timestamps leaves a gap
        report = create_report(outcomes, hint)
        for name in _OUTCOME_NAMES:
            setattr(self.counters, name, getattr(self.counters, name) + getattr(report, name))
        return report
