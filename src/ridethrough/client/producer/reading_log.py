"""The readings that a producer has accepted and not yet sent. Owns the arrays on which `kernels` works."""

from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.client.producer import kernels
from ridethrough.client.producer.kernels import END, HEAD, LAST_TIME, LIMIT, NEVER, START, LogArrays
from ridethrough.client.producer.reports import OutcomeArray
from ridethrough.model.arrays import (
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    find_run_starts,
)
from ridethrough.model.pipeline import MAX_RAW_WINDOW_READINGS
from ridethrough.operators.moments import MOMENT_COUNT

MIN_FOLDING_CAPACITY = 1 << 24  # readings; a smaller arena keeps every identity until its window is sealed
MIN_FREE_READINGS = 1 << 20  # after a compaction, unless the arena is smaller than that


class ReducedWindow(NamedTuple):
    counts: IntArray  # source by metric
    moments: FloatArray  # source by metric by moment
    has_jump: BoolArray  # by source: whether a jump omits the window's last readings, and any earlier ones
    raw_counts: IntArray  # 0 for a source whose readings were folded or exceed MAX_RAW_WINDOW_READINGS
    readings: FloatArray


def extend_array(array: NDArray[Any], length: int, fill_value: int = 0) -> NDArray[Any]:
    """Return `array` with `length` rows. New rows of zeros use no memory until they are written."""
    if len(array) == length:
        return array
    extended = np.zeros((length, *array.shape[1:]), dtype=array.dtype)
    extended[: len(array)] = array
    if fill_value:
        extended[len(array) :] = fill_value
    return extended


def _convert_input(column: Any, dtype: type) -> NDArray[Any]:
    """Return `column` as the one array type for which the kernels are compiled."""
    array: NDArray[Any] = np.ascontiguousarray(column, dtype)
    view = array.view() if array.flags.aligned else array.copy()
    view.flags.writeable = False
    return view


class ReadingLog:
    def __init__(self, is_angle: BoolArray, window_ns: int, lateness_ns: int) -> None:
        self.has_sealed_windows = False
        self.clock_seal_time = NEVER  # before this Unix time in nanoseconds, `advance_clock` seals nothing
        self._arena = np.zeros(2, dtype=np.int64)
        self._arena_end = 0
        no_times, no_flags = np.zeros(0, dtype=np.int64), np.zeros(0, dtype=np.bool_)
        self.arrays = LogArrays(
            times=self._arena,
            values=self._arena.view(np.float64),
            headers=np.zeros((0, kernels.FOLDED_COUNT + 1), dtype=np.int64),
            history=np.zeros((0, kernels.OMITTED_TIME + 1), dtype=np.int64),
            folded=np.zeros((0, MOMENT_COUNT)),
            is_expected=no_flags,
            is_angle=is_angle,
            needs_raw=no_flags,
            sealed_until=no_times,
            first_observed=np.zeros((0, len(is_angle)), dtype=np.int64),
            oldest_times=no_times,
            window_ns=window_ns,
            lateness_ns=lateness_ns,
            min_folding_capacity=MIN_FOLDING_CAPACITY,
        )

    def set_sources(self, is_expected: BoolArray, needs_raw: BoolArray) -> None:
        """`is_expected` is source by metric. The source count may only grow."""
        arrays, source_count, series_count = self.arrays, len(is_expected), is_expected.size
        self.arrays = arrays._replace(
            headers=extend_array(arrays.headers, series_count),
            history=extend_array(arrays.history, series_count),
            folded=extend_array(arrays.folded, series_count),
            is_expected=is_expected.ravel(),
            needs_raw=needs_raw,
            sealed_until=extend_array(arrays.sealed_until, source_count),
            first_observed=np.where(is_expected, extend_array(arrays.first_observed, source_count, NEVER), NEVER),
            oldest_times=extend_array(arrays.oldest_times, source_count, NEVER),
        )

    def extend_metrics(self, count: int) -> None:
        """Append `count` expected metrics without readings."""
        arrays, shape = self.arrays, self.arrays.first_observed.shape

        def pad_series(array: NDArray[Any], fill_value: int = 0) -> NDArray[Any]:
            padded = np.full((shape[0], shape[1] + count, *array.shape[1:]), fill_value, array.dtype)
            padded[:, : shape[1]] = array.reshape(*shape, *array.shape[1:])
            return padded.reshape(-1, *array.shape[1:])

        self.arrays = arrays._replace(
            headers=pad_series(arrays.headers),
            history=pad_series(arrays.history),
            folded=pad_series(arrays.folded),
            is_expected=pad_series(arrays.is_expected, True),
            is_angle=np.pad(arrays.is_angle, (0, count)),
            first_observed=np.pad(arrays.first_observed, ((0, 0), (0, count)), constant_values=NEVER),
        )

    def reorder_metrics(self, order: IntArray) -> None:
        """`order` has the previous index of each metric. The readings of any other metric are dropped."""
        arrays = self.arrays
        series = self._list_series(np.arange(len(arrays.sealed_until)))[:, order].ravel()
        self.arrays = arrays._replace(
            headers=arrays.headers[series],
            history=arrays.history[series],
            folded=arrays.folded[series],
            is_expected=arrays.is_expected[series],
            is_angle=arrays.is_angle[order],
            first_observed=arrays.first_observed.take(order, axis=1),
        )

    def insert_readings(
        self,
        sources: IndexArray,
        metrics: IndexArray | int,
        timestamps: IntArray,
        values: FloatArray,
        time_limits: tuple[int, int, int, int],
    ) -> OutcomeArray:
        """Return each reading's outcome. See `kernels.insert_readings` for `time_limits`."""
        sources, metrics, timestamps = (_convert_input(column, np.int64) for column in (sources, metrics, timestamps))
        readings = sources, metrics, timestamps, _convert_input(values, np.float64)
        outcomes = np.zeros(len(sources), dtype=np.uint8)
        changed = np.empty(min(len(sources), len(self.arrays.headers)), dtype=np.int64)
        row = changed_count = 0
        while row < len(sources):
            row, changed_count, self._arena_end, missing_capacity = kernels.insert_readings(
                self.arrays, readings, time_limits, outcomes, changed, (row, changed_count, self._arena_end)
            )
            if missing_capacity:
                self._compact_arena(missing_capacity)
        if len(deferred := (outcomes == kernels.DEFERRED).nonzero()[0]):
            self._merge_deferred(deferred, sources * len(self.arrays.is_angle) + metrics, *readings[2:], outcomes)
        self._advance_event_times(changed[:changed_count], time_limits[2])
        return outcomes

    def advance_clock(self, now_ns: int) -> None:
        """Seal by the timestamps that were ahead of the clock and no longer are."""
        self.clock_seal_time = NEVER
        self._advance_event_times(self.arrays.headers[:, kernels.IS_AHEAD].nonzero()[0], now_ns)

    def seal_until(self, sources: IndexArray, timestamps: IntArray | int) -> None:
        boundaries = timestamps // self.arrays.window_ns * self.arrays.window_ns
        if (boundaries > self.arrays.sealed_until[sources]).any():
            np.maximum.at(self.arrays.sealed_until, sources, boundaries)
            self.has_sealed_windows = True

    def record_observation(self, sources: IndexArray, timestamps: IntArray | int) -> None:
        """Observe every metric that `sources` have, from `timestamps` on."""
        is_expected = self.arrays.is_expected[self._list_series(sources)]
        times = np.where(is_expected, np.reshape(timestamps, (-1, 1)), NEVER)
        np.minimum.at(self.arrays.first_observed.ravel(), self._list_series(sources).ravel(), times.ravel())

    def find_observation_starts(self, sources: IndexArray) -> IntArray:
        """Return the time since which all metrics of each of `sources` have been observed, or NEVER."""
        is_expected = self.arrays.is_expected[self._list_series(sources)]
        starts = self.arrays.first_observed[sources].max(axis=1, initial=0, where=is_expected)
        return np.where(is_expected.any(axis=1), starts, NEVER)

    def has_readings(self, series: int, timestamps: IntArray) -> bool:
        """Folded readings are not found."""
        header = self.arrays.headers[series]
        times = self.arrays.times[2 * header[HEAD] : 2 * header[END] : 2]
        return len(times) > 0 and bool((times.take(times.searchsorted(timestamps), mode="clip") == timestamps).all())

    def find_newest_times(self, sources: IndexArray) -> IntArray:
        """Return the newest timestamp that each of `sources` has had, or 0."""
        arrays, series = self.arrays, self._list_series(sources)
        ends = arrays.headers[series, END]
        buffered = np.where(ends > arrays.headers[series, HEAD], arrays.times[2 * ends - 2], 0)
        newest: IntArray = np.maximum(buffered, arrays.history[series, LAST_TIME]).max(axis=1)
        return newest

    def mark_late_starts(self, sources: IntArray, start_ns: int) -> BoolArray:
        """Mark the `sources` with a series whose oldest reading is at least its mean interval after `start_ns`.

        A single reading has no interval, and is late in the window's second half.
        """
        headers, times = self.arrays.headers[self._list_series(sources)], self.arrays.times
        first_times = times.take(2 * headers[..., HEAD], mode="clip")
        interval_counts = headers[..., END] - headers[..., HEAD] - 1
        intervals = (times[2 * headers[..., END] - 2] - first_times) // np.maximum(interval_counts, 1)
        is_late = first_times - start_ns >= np.where(interval_counts > 0, intervals, self.arrays.window_ns // 2)
        return np.asarray((is_late & (interval_counts >= 0)).any(axis=1))

    def remove_window(self, sources: IntArray, start_ns: int) -> ReducedWindow:
        """See `kernels.remove_window`."""
        series, headers = self._list_series(sources), self.arrays.headers
        counts, moments = np.empty(series.shape, dtype=np.int64), np.empty((*series.shape, MOMENT_COUNT))
        has_jump, raw_counts = np.zeros((len(sources), 2), dtype=np.bool_), np.zeros(len(sources), dtype=np.int64)
        readings = np.empty(((headers[series, END] - headers[series, HEAD]).sum(), 2))
        outputs = counts, moments, has_jump, raw_counts, readings
        raw_count = kernels.remove_window(self.arrays, sources, start_ns, outputs, MAX_RAW_WINDOW_READINGS)
        used = readings[:raw_count]
        return ReducedWindow(*outputs[:-1], used if 2 * raw_count > len(readings) else used.copy())

    def _list_series(self, sources: IndexArray) -> IntArray:
        metric_count = len(self.arrays.is_angle)
        return sources.astype(np.int64)[:, None] * metric_count + np.arange(metric_count)

    def _advance_event_times(self, series: IntArray, now_ns: int) -> None:
        has_sealed, clock_seal_time = kernels.advance_event_times(self.arrays, series, now_ns)
        self.has_sealed_windows |= has_sealed
        self.clock_seal_time = min(self.clock_seal_time, clock_seal_time)

    def _merge_deferred(
        self, rows: IntArray, series: IndexArray, timestamps: IntArray, values: FloatArray, outcomes: OutcomeArray
    ) -> None:
        rows = rows[np.lexsort((timestamps[rows], series[rows]))]
        is_repeat = np.append(False, (np.diff(series[rows]) == 0) & (np.diff(timestamps[rows]) == 0))
        outcomes[rows] = np.where(is_repeat, kernels.DUPLICATE, kernels.ACCEPTED)
        series, timestamps, values = (column[rows[~is_repeat]] for column in (series, timestamps, values))
        starts = find_run_starts(series).tolist()
        for start, stop in zip(starts, [*starts[1:], len(series)], strict=True):
            run = series.item(start), timestamps[start:stop], values[start:stop]
            while (arena_end := kernels.merge_readings(self.arrays, *run, self._arena_end)) < 0:
                self._compact_arena(-arena_end)
            self._arena_end = arena_end

    def _compact_arena(self, missing_capacity: int) -> None:
        """Reclaim the space of moved segments, and resize the arena in place: a copy would double the peak memory."""
        headers = self.arrays.headers
        used = headers[:, LIMIT].nonzero()[0]
        self._arena_end = kernels.compact_segments(self._arena, headers, used[headers[used, START].argsort()])
        needed = self._arena_end + missing_capacity
        self._arena.resize(2 * (needed + max(needed // 4, min(needed, MIN_FREE_READINGS))), refcheck=False)
        self.arrays = self.arrays._replace(values=self._arena.view(np.float64))  # the only view, which is now stale


@cache
def warm_up() -> None:
    """Compile every kernel, or load it from the cache, so that no later call blocks the event loop."""
    log, count = ReadingLog(np.zeros(1, dtype=np.bool_), 1000, 0), 2 * kernels.MAX_INSERTION_DISTANCE
    log.set_sources(np.ones((1, 1), dtype=np.bool_), np.zeros(1, dtype=np.bool_))
    sources = np.zeros(count, dtype=np.int64)
    log.insert_readings(sources, 0, np.arange(count, 0, -1), np.zeros(count), (0, 0, count, count))
    log.remove_window(sources[:1], 0)
