"""Decides which readings a producer accepts, and when a source-window is sealed. Performs no I/O and reads no clock.

A source-window is sealed once the event time of each of its metrics has passed its end plus the allowed lateness, or a
watermark has reached its end. It is complete if each metric was observed from its start, the source had no gap since
then, and it has enough readings. Every sealed source-window is reported once, an empty one too.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.client.producer.tables import cells, sealing, segments
from ridethrough.client.producer.tables.cells import NEVER
from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import Catalog, CompiledGraph
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import MAX_BUFFERED_READINGS
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators import table_format as wire

MAX_STORED_WORDS = 2 * MAX_BUFFERED_READINGS
MIN_POOL_SIZE = 64
CACHE_LINE_WORDS = 8
_NO_RAW = np.zeros((0, 2))


class SealedRows(NamedTuple):
    """Some source-windows of one window, with the producer's own source indices."""

    window: int
    rows: IntArray  # in the format of `table_format`
    reports: IntArray  # like entries, but without a length
    raw: FloatArray  # as in `RowFrame`

    def list_counts(self, metric_count: int) -> IntArray:
        """Return the number of raw readings by row and metric."""
        counts = self.rows[:, 1 :: (self.rows.shape[1] - 1) // metric_count].view(np.float64).astype(np.int64)
        raw_counts: IntArray = counts * (self.rows[:, :1] & wire.ROW_HAS_RAW != 0)
        return raw_counts

    def select_sources(self, is_selected: BoolArray, metric_count: int) -> "SealedRows":
        """`is_selected` has an element for each of the producer's sources."""
        is_kept = is_selected[self.rows[:, 0] & wire.INDEX_MASK]
        raw = self.raw[is_kept.repeat(self.list_counts(metric_count).sum(axis=1))]
        return SealedRows(
            self.window, self.rows[is_kept], self.reports[is_selected[self.reports & wire.INDEX_MASK]], raw
        )


def _extend_rows(table: IntArray, row_count: int) -> IntArray:
    """Return a copy with further rows of zeros, aligned to a cache line."""
    words = np.zeros(row_count * table.shape[1] + CACHE_LINE_WORDS, np.int64)
    start = -(words.ctypes.data // wire.WORD_BYTES) % CACHE_LINE_WORDS
    extended = words[start : start + row_count * table.shape[1]].reshape(row_count, -1)
    extended[: len(table)] = table
    return extended


class StreamReducer:
    """Source indices are the producer's own. `set_sources` must be called before any reading is added."""

    def __init__(self, graph: CompiledGraph, allowed_lateness_ms: float, max_lead_ms: float) -> None:
        self.schedule = WindowSchedule.from_graph(graph)
        self._window_ns = graph.window_ms * 1_000_000
        self._lateness_ns, self._lead_ns = min(int(allowed_lateness_ms * 1e6), NEVER // 4), int(max_lead_ms * 1e6)
        self._is_angle = graph.is_angle
        self._row_width = wire.compute_row_width(len(graph.metrics), bool(graph.angle_metrics))
        self._series = np.zeros((0, cells.SERIES_WIDTH), np.int64)
        self._sources = np.zeros((0, cells.SOURCE_WIDTH), np.int64)
        self._cells = np.zeros((1, cells.Y_SUM + bool(graph.angle_metrics)), np.int64)
        self._arena = np.zeros(segments.HEADER_WIDTH, np.int64)
        self._arena[segments.ARENA_END] = segments.HEADER_WIDTH
        self._queue = np.zeros(0, np.int64)
        self._counters = np.zeros(cells.COUNTER_WIDTH, np.int64)
        self._has_raw = False  # whether a source has ever needed raw readings

    @property
    def _state(self) -> cells.State:
        return self._series, self._sources, self._cells, self._arena, self._queue, self._counters, self._is_angle

    @property
    def has_queued_sources(self) -> bool:
        """Whether `seal_by_event_time` may seal a window."""
        return bool(self._counters[cells.QUEUE_LENGTH])

    @property
    def unsealed_count(self) -> int:
        """The accepted readings whose window was observed only in part, or was not sealed by its deadline."""
        return int(self._counters[cells.UNSEALED_COUNT])

    @property
    def stored_word_count(self) -> int:
        """The capacity for timestamps and values outside the cells. It is 0 if all series are evenly spaced."""
        return int(self._arena[segments.USED_WORD_COUNT])

    def set_sources(self, graph: CompiledGraph, catalog: Catalog, pipeline_indices: IntArray, wall_time: float) -> None:
        """Adopt a pipeline version with the same `row_format`. `pipeline_indices` has -1 for a removed source."""
        previous_count, source_count, metric_count = len(self._sources), len(pipeline_indices), len(self._is_angle)
        expiry_ns = self._find_expiry(wall_time)  # readings before it have been refused, even if the deadline grows
        self.schedule = WindowSchedule.from_graph(graph, self.schedule.round_trip)
        if source_count > previous_count:
            self._series = _extend_rows(self._series, source_count * metric_count)
            self._series[previous_count * metric_count :, cells.FIRST_TIME] = NEVER
            self._sources = _extend_rows(self._sources, source_count)
            self._queue = np.append(self._queue, np.zeros(source_count - previous_count, np.int64))
        is_expected = (pipeline_indices >= 0)[:, None].repeat(metric_count, axis=1)
        if catalog.has_metrics is not None:
            is_expected &= catalog.has_metrics.reshape(-1, metric_count)[pipeline_indices]
        series, sources = self._series.reshape(source_count, metric_count, -1), self._sources
        was_refused = series[..., cells.OPEN_TIME] == NEVER
        self.declare_gap(int(wall_time * 1e9), (is_expected & was_refused).any(axis=1).nonzero()[0])
        open_times = np.where(was_refused, 0, series[..., cells.OPEN_TIME]).max(axis=1)
        open_times = np.maximum(open_times, np.maximum(sources[:, cells.NEXT_WINDOW] * self._window_ns, expiry_ns))
        series[..., cells.OPEN_TIME] = np.where(is_expected, open_times[:, None], NEVER)
        sources[:, cells.NEXT_WINDOW] = open_times // self._window_ns
        sources[:, cells.REQUIRED_COUNT : cells.DECLARED_COUNT + 1] = catalog.get_rate_counts(pipeline_indices)
        sources[:, cells.NEEDS_RAW] = graph.mark_sources(graph.needs_raw_readings)[pipeline_indices]
        self._has_raw |= bool(sources[:, cells.NEEDS_RAW].any())

    def add_readings(
        self,
        sources: IndexArray,
        timestamps: IntArray,
        values: FloatArray,
        metrics: IndexArray | int,
        wall_time: float,
        is_forwarded: bool = False,
    ) -> NDArray[np.uint8]:
        """Return each reading's `Outcome`. With `is_forwarded`, recent late readings count as observations."""
        lengths = [len(sources), len(timestamps), len(values), *np.shape(metrics)]
        if min(lengths) != max(lengths):
            raise InvalidInputError(f"the columns must have equal lengths, got {', '.join(map(str, lengths))}")
        if self.stored_word_count + len(sources) > MAX_STORED_WORDS:
            raise RidethroughError(
                f"{self.stored_word_count} stored timestamps and values plus {len(sources)} readings exceed the limit "
                f"of {MAX_STORED_WORDS}"
            )
        integers = (_convert_column(column, np.int64) for column in (sources, metrics, timestamps))
        readings = (*integers, _convert_column(values, np.float64))
        now_ns, earliest = int(wall_time * 1e9), self._find_expiry(wall_time)
        observable = earliest - (self._lead_ns + self._window_ns if is_forwarded else 0)
        arguments = readings, (observable, earliest, now_ns, now_ns + self._lead_ns), self._window_ns, self._lateness_ns
        outcomes, row = np.zeros(len(sources), np.uint8), 0
        while True:
            row, needed_word_count = cells.insert_readings(self._state, *arguments, outcomes, row)
            if row == len(sources):
                return outcomes
            if needed_word_count:
                self._grow_arena(needed_word_count)
            else:
                self._grow_cells()

    def advance_watermark(self, timestamps: IntArray | int, sources: IndexArray, wall_time: float) -> list[SealedRows]:
        """`sources` have no further readings before `timestamps`. Return the source-windows that this seals."""
        times, selected = _convert_column(timestamps, np.int64), self._check_sources(sources)
        if len(times) not in (1, len(selected)):
            raise InvalidInputError(f"{len(times)} timestamps do not match {len(selected)} sources")
        if not len(selected):
            return []
        if times.min() < 0 or times.max() > int(wall_time * 1e9) + self._lead_ns + self._window_ns:
            raise InvalidInputError(
                f"the watermarks range from {times.min()} to {times.max()} ns; one must not be negative, "
                "or lead fleet time by more than max_lead_ms plus one window"
            )
        sealing.apply_watermarks(self._state, selected, times, self._window_ns)
        return self._collect_windows(selected, wall_time, checks_tail=False)

    def seal_by_event_time(self, wall_time: float) -> list[SealedRows]:
        """Return the source-windows that readings have sealed. The work depends only on the queued sources."""
        selected = np.empty(self._counters[cells.QUEUE_LENGTH], np.int64)
        count = sealing.advance_event_times(
            self._state, self._window_ns, self._lateness_ns, int(wall_time * 1e9), selected
        )
        return self._collect_windows(np.sort(selected[:count]), wall_time, checks_tail=True) if count else []

    def report_unsealed(self, window: int, wall_time: float) -> SealedRows:
        """Call this once for each window, at its report time. It also frees the cells that expired unsealed."""
        reports = np.empty(len(self._sources), np.int64)
        count = sealing.report_unsealed(self._state, window, self._window_ns, self._find_expiry(wall_time), reports)
        return SealedRows(window, np.zeros((0, self._row_width), np.int64), reports[:count].copy(), _NO_RAW)

    def declare_gap(self, until_ns: IntArray | int, sources: IndexArray) -> None:
        """Readings of `sources` before `until_ns` may be missing, so no earlier unsealed window is whole."""
        np.maximum.at(self._sources[:, cells.GAP_END], self._check_sources(sources), until_ns)

    def apply_fence(self, closed_ns: int, start_ns: int, sources: IndexArray) -> None:
        """Refuse the readings of the windows that start before `closed_ns`, and count no window before `start_ns`."""
        selected, window = self._check_sources(sources), -(-closed_ns // self._window_ns)
        open_times = self._series.reshape(len(self._sources), len(self._is_angle), -1)[..., cells.OPEN_TIME]
        open_times[selected] = np.maximum(open_times[selected], window * self._window_ns)
        np.maximum.at(self._sources[:, cells.NEXT_WINDOW], selected, window)
        self.declare_gap(max(closed_ns, start_ns), selected)

    def find_fence_times(self, sources: IndexArray) -> tuple[IntArray, IntArray]:
        """Return `Fence.closed_ns` and `Fence.start_ns` for each of `sources`."""
        selected = self._check_sources(sources)
        series = self._series.reshape(len(self._sources), len(self._is_angle), -1)[selected]
        newest_times = np.maximum(
            self._cells[series[..., cells.LATEST_CELL], cells.LAST], series[..., cells.OTHER_TIME]
        )
        open_times = np.where(series[..., cells.OPEN_TIME] == NEVER, 0, series[..., cells.OPEN_TIME]).max(axis=1)
        closed_times = np.maximum(open_times, self._sources[selected, cells.NEXT_WINDOW] * self._window_ns)
        return closed_times, newest_times.max(axis=1) + 1

    def restart_observation(self, sources: IndexArray) -> None:
        """Cover no unsealed window of `sources` that has a reading, and observe them anew."""
        self.declare_gap(self.find_fence_times(sources)[1], sources)
        self._series.reshape(len(self._sources), len(self._is_angle), -1)[sources, :, cells.FIRST_TIME] = NEVER

    def _check_sources(self, sources: IndexArray) -> IntArray:
        selected: IntArray = _convert_column(sources, np.int64)
        if len(selected) and selected.view(np.uint64).max() >= len(self._sources):
            raise InvalidInputError(f"source indices must be from 0 to {len(self._sources) - 1}")
        return selected

    def _find_expiry(self, wall_time: float) -> int:
        """Return the start of the first window that is not past its deadline, in nanoseconds."""
        return self.schedule.find_first_open_window(wall_time) * self._window_ns

    def _grow_cells(self) -> None:
        size = self._counters[cells.FREE_CELL] = len(self._cells)
        self._cells = _extend_rows(self._cells, size + max(size // 2, MIN_POOL_SIZE))
        self._cells[size:-1, cells.NEXT_CELL] = np.arange(size + 1, len(self._cells))

    def _grow_arena(self, word_count: int) -> None:
        size = len(self._arena) + max(len(self._arena) // 2, word_count)
        if size > segments.MAX_ARENA_WORDS:
            raise MemoryError(f"the timestamps need {size} words; an offset holds {segments.MAX_ARENA_WORDS}")
        self._arena = _extend_rows(self._arena[:, None], size).reshape(-1)

    def _collect_windows(self, selected: IntArray, wall_time: float, checks_tail: bool) -> list[SealedRows]:
        """A window that is past its deadline gets no row."""
        collected, window = [], self.schedule.find_first_open_window(wall_time)
        while window != NEVER:
            rows, reports = np.empty((len(selected), self._row_width), np.int64), np.empty(len(selected), np.int64)
            raw = np.empty((self.stored_word_count // 2, 2)) if self._has_raw else _NO_RAW
            row_count, report_count, raw_count, is_ordered, next_window = sealing.collect_window(
                self._state, selected, window, self._window_ns, checks_tail, rows, reports, raw
            )
            if row_count or report_count:
                sealed = SealedRows(
                    window, *map(_trim_array, (rows, reports, raw), (row_count, report_count, raw_count))
                )
                if not is_ordered:
                    counts = sealed.list_counts(len(self._is_angle)).ravel()
                    sealed.raw[:] = sealed.raw[np.lexsort((sealed.raw[:, 1], np.arange(len(counts)).repeat(counts)))]
                collected.append(sealed)
            window = next_window
        return collected


def _convert_column(column: Any, dtype: type[np.generic]) -> Any:
    """Return one type for any input, because Numba compiles a kernel again for a read-only or strided array."""
    return np.require(np.atleast_1d(column), dtype, ("C", "A", "W"))


def _trim_array(array: Any, length: int) -> Any:
    """A view would keep a mostly unused array in memory until the window's deadline."""
    return array[:length] if 2 * length >= len(array) else array[:length].copy()
