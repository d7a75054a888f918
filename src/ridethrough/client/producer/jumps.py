"""Detects jumps in a series' timestamps. Compiled with Numba. See journal/array-producer.md.

A *jump* is an interval that is far longer than the series' recent ones, given how much those vary. The timestamp after
it may be wrong, or ahead of a backlog, so it shows nothing about the time that it omits. A series that has just had
such an interval sends in bursts: the next one is no jump, and becomes one of its recent intervals.
"""

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.layout import NO_CELL, State
from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

Statistics = tuple[int, int, int, int, int, int]  # a history's columns from LAST_TIME to LONGEST_INTERVAL

MIN_INTERVAL_COUNT = 8  # fewer show no pattern
MAX_INTERVAL_COUNT = 64  # the weight of the earlier intervals against new ones
SPREAD_FACTOR = 6  # times the excess of the longest interval over the mean; more while there are few intervals
STEADY_JUMP_RATIO = 4  # a jump needs this many times its length, or a window, without another
MAX_REGULAR_RATIO = 3  # of the longest interval to the mean; a regular series may have lost single readings
MAX_SCANNED_CELLS, MAX_SCANNED_LENGTH = 16, 256  # of one series and of one cell, in each check for a jump


@compile_inline
def _load_statistics(history: IntArray, index: np.uint64) -> Statistics:
    row = history[index, layout.LAST_TIME :]
    return row[0], row[1], row[2], row[3], row[4], row[5]


@compile_inline
def _is_usual(lateness_ns: int, mean: int, interval: int) -> bool:
    return interval - mean <= max(lateness_ns, mean >> 1)


@compile_inline
def _is_outlier(lateness_ns: int, statistics: Statistics, interval: int) -> bool:
    count, mean, longest = statistics[3:]
    if count < MIN_INTERVAL_COUNT or interval - longest <= max(lateness_ns, mean >> 1):
        return False
    return interval - longest > (longest - mean) * (SPREAD_FACTOR + MAX_INTERVAL_COUNT / count)


@compile_inline
def _add_intervals(statistics: Statistics, time: int, added_count: int, added_longest: int) -> Statistics:
    """The intervals end at `time`."""
    last, steady_since, omitted, count, mean, longest = statistics
    if longest != mean or time - last != added_count * mean:
        weight = min(added_count, MAX_INTERVAL_COUNT)
        longest -= int((longest - mean) * (weight / (weight + MAX_INTERVAL_COUNT)))
        mean += int((time - last - added_count * float(mean)) / (count + added_count))
    count = min(count + added_count, MAX_INTERVAL_COUNT)
    return time, steady_since, omitted, count, mean, max(longest, added_longest, mean)


@compile_kernel
def _add_timestamp(scalars: IntArray, statistics: Statistics, time: int) -> Statistics:
    """After a jump, the OMITTED_TIME is the last timestamp that it has omitted."""
    last, steady_since, omitted, count, mean, longest = statistics
    if not 0 < last < time:
        return max(last, time), steady_since, omitted, count, mean, longest
    if not _is_outlier(scalars[layout.LATENESS_NS], statistics, time - last):
        return _add_intervals(statistics, time, 1, time - last)
    if last - steady_since >= min(STEADY_JUMP_RATIO * (time - last), scalars[layout.WINDOW_NS]):
        return time, time, time - mean, count, mean, longest
    return _add_intervals((last, max(steady_since, time), omitted, count, mean, longest), time, 1, time - last)


@compile_inline
def _add_timestamps(arena: IntArray, scalars: IntArray, statistics: Statistics, start: int, stop: int) -> Statistics:
    """`start` and `stop` are indices of the arena."""
    if stop > start and statistics[3] >= MIN_INTERVAL_COUNT and 0 < statistics[0] < arena[np.uint64(start)]:
        longest = arena[np.uint64(start)] - statistics[0]
        for position in range(np.uint64(start + 1), np.uint64(stop)):
            longest = max(longest, arena[position] - arena[position - np.uint64(1)])
        if not _is_outlier(scalars[layout.LATENESS_NS], statistics, longest):
            return _add_intervals(statistics, arena[np.uint64(stop - 1)], stop - start, longest)
    for word in range(start, stop):
        statistics = _add_timestamp(scalars, statistics, arena[word])
    return statistics


@compile_inline
def record_timestamps(state: State, index: np.uint64, start: int, stop: int) -> None:
    """Add the series' oldest stored timestamps, from `start` to `stop` in the arena, to its history."""
    row = state[1][index, layout.LAST_TIME :]
    statistics = _add_timestamps(state[4], state[7], _load_statistics(state[1], index), start, stop)
    row[0], row[1], row[2], row[3], row[4], row[5] = statistics


@compile_inline
def continues_regularly(state: State, index: np.uint64, cell: np.uint64) -> bool:
    """Whether the count and the last timestamp of the series' earliest `cell` are those of its regular pattern.

    Its other timestamps can then show nothing about the window's end, and need not be read.
    """
    last, _, _, count, mean, longest = _load_statistics(state[1], index)
    newest, end_ns = state[3][cell, layout.LAST], state[3][cell, layout.START] + state[7][layout.WINDOW_NS]
    is_regular = count == MAX_INTERVAL_COUNT and 4 * (longest - mean) <= mean and end_ns - newest <= longest
    length = state[3][cell, layout.END] - (state[3][cell, layout.BLOCK] >> 1)
    return bool(is_regular and abs(newest - last - length * float(mean)) <= mean >> 2)


@compile_kernel
def _check_jump(state: State, index: np.uint64, cell: np.uint64, previous: int, following: int) -> int:
    """`cell` has the timestamp `previous`, or is NO_CELL. Return the mean interval if a jump starts there, or 0."""
    _, history, sources, cells, arena, _, _, scalars, is_angle = state
    statistics, scanned = _load_statistics(history, index), cell
    for _ in range(MAX_SCANNED_CELLS):
        if cells[scanned, layout.EARLIER_CELL] != NO_CELL:
            scanned = np.uint64(cells[scanned, layout.EARLIER_CELL])
    is_continuous = cells[scanned, layout.EARLIER_CELL] == NO_CELL
    while scanned != NO_CELL and cells[scanned, layout.START] <= previous:
        head, end = cells[scanned, layout.BLOCK] >> 1, cells[scanned, layout.END]
        if not is_continuous or end - head > MAX_SCANNED_LENGTH:
            statistics, head = (0, *statistics[1:]), max(head, end - MAX_SCANNED_LENGTH)
        statistics, is_continuous = _add_timestamps(arena, scalars, statistics, head, end), True
        scanned = np.uint64(cells[scanned, layout.LATER_CELL])
    declared_count = sources[index // np.uint64(len(is_angle)), layout.DECLARED_COUNT]
    if statistics[3] < MIN_INTERVAL_COUNT and 0 < cells[cell, layout.COUNT] < declared_count:
        interval = scalars[layout.WINDOW_NS] // declared_count
        statistics = previous, statistics[1], statistics[2], MAX_INTERVAL_COUNT, interval, interval
    return max(statistics[4], 1) if _add_timestamp(scalars, statistics, following)[2] > statistics[2] else 0


@compile_inline
def find_omitted_time(state: State, index: np.uint64, end_ns: int, event_time: int) -> int:
    """Return the first timestamp before `end_ns` that a jump over it has omitted, or 0 if there is no such jump.

    The jump ends at `event_time` if the series has no valid reading from `end_ns` on.
    """
    history, cells, scalars = state[1], state[3], state[7]
    earlier, later = np.uint64(NO_CELL), np.uint64(history[index, layout.EARLIEST_CELL])
    while later != NO_CELL and (cells[later, layout.START] < end_ns or not cells[later, layout.COUNT]):
        earlier = later if cells[later, layout.COUNT] else earlier
        later = np.uint64(cells[later, layout.LATER_CELL])
    previous = max(cells[earlier, layout.LAST], history[index, layout.LAST_TIME])
    following = event_time if later == NO_CELL else state[4][cells[later, layout.BLOCK] >> 1]
    if not previous or _is_usual(
        scalars[layout.LATENESS_NS], history[index, layout.MEAN_INTERVAL], following - previous
    ):
        return 0
    interval = _check_jump(state, index, earlier, previous, following)
    return int(previous + interval) if interval and previous + interval < end_ns else 0


@compile_kernel
def lacks_reading(state: State, index: np.uint64, cell: np.uint64) -> bool:
    """Whether a regular series has skipped a timestamp in its earliest `cell`, which has readings."""
    history, cells, arena = state[1], state[3], state[4]
    last, _, _, count, mean, longest = _load_statistics(history, index)
    if count < MIN_INTERVAL_COUNT or longest > MAX_REGULAR_RATIO * mean:
        return False
    head, end, later = cells[cell, layout.BLOCK] >> 1, cells[cell, layout.END], cells[cell, layout.LATER_CELL]
    following = (
        arena[cells[later, layout.BLOCK] >> 1] if cells[later, layout.COUNT] else history[index, layout.EVENT_TIME]
    )
    skipped = arena[head] - last if arena[head] - mean >= cells[cell, layout.START] else 0
    end_ns = cells[cell, layout.START] + state[7][layout.WINDOW_NS]
    if arena[end - 1] + mean < end_ns:
        skipped = max(skipped, max(following, end_ns) - arena[end - 1])
    for position in range(head + 1, end):
        skipped = max(skipped, arena[position] - arena[position - 1])
    return bool(2 * skipped > 3 * mean)


@compile_inline
def record_invalid_value(state: State, index: np.uint64, time: int) -> None:
    """The cells lack this timestamp, which is no jump if it continues the series."""
    series, history = state[0], state[1]
    interval = time - max(series[index, layout.CALL_TIME], history[index, layout.EVENT_TIME])
    if interval > 0 and _is_usual(state[7][layout.LATENESS_NS], history[index, layout.MEAN_INTERVAL], interval):
        history[index, layout.STEADY_SINCE] = time
