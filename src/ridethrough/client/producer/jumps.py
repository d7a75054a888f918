"""Detects jumps in a series' timestamps. Compiled with Numba. See journal/array-producer.md.

A *jump* is an interval that is far longer than the series' recent ones, given how much those vary. The timestamp after
it may be wrong, or ahead of a backlog, so it shows nothing about the time that it omits. A series that has just had
such an interval sends in bursts: the next one is no jump, and becomes one of its recent intervals.
"""

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.layout import MAX_STEP_COUNT, NEVER, NO_CELL, STEP_COUNT_BITS, State
from ridethrough.client.producer.segments import LENGTH_BITS, LENGTH_MASK, list_set_words
from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

Statistics = tuple[int, int, int, int, int]  # a history's columns from LAST_TIME to LONGEST_INTERVAL

MIN_INTERVAL_COUNT = 8  # fewer show no pattern
MAX_INTERVAL_COUNT = 64  # the weight of the earlier intervals against new ones
SPREAD_FACTOR = 6  # times the excess of the longest interval over the mean; more while there are few intervals
STEADY_JUMP_RATIO = 4  # a jump needs this many times its length, or a window, without another
MAX_SCANNED_CELLS = 16  # of one series, in a check for a jump


@compile_inline
def load_statistics(history: IntArray, index: np.uint64) -> Statistics:
    row = history[index]
    intervals = row[layout.INTERVAL_COUNT], row[layout.MEAN_INTERVAL], row[layout.LONGEST_INTERVAL]
    return row[layout.LAST_TIME], row[layout.STEADY_SINCE], intervals[0], intervals[1], intervals[2]


@compile_inline
def store_statistics(history: IntArray, index: np.uint64, statistics: Statistics) -> None:
    row = history[index]
    row[layout.LAST_TIME], row[layout.STEADY_SINCE], row[layout.INTERVAL_COUNT] = statistics[:3]
    row[layout.MEAN_INTERVAL], row[layout.LONGEST_INTERVAL] = statistics[3:]


@compile_inline
def _is_usual(lateness_ns: int, mean: int, interval: int) -> bool:
    return interval - mean <= max(lateness_ns, mean >> 1)


@compile_inline
def _is_outlier(lateness_ns: int, statistics: Statistics, interval: int) -> bool:
    _, _, count, mean, longest = statistics
    if count < MIN_INTERVAL_COUNT or interval - longest <= max(lateness_ns, mean >> 1):
        return False
    return interval - longest > (longest - mean) * (SPREAD_FACTOR + MAX_INTERVAL_COUNT / count)


@compile_inline
def _add_intervals(statistics: Statistics, added_count: int, total: int, added_longest: int) -> Statistics:
    last, steady_since, count, mean, longest = statistics
    if added_longest != mean or longest != mean or total != added_count * mean:
        weight = min(added_count, MAX_INTERVAL_COUNT)
        longest -= int((longest - mean) * (weight / (weight + MAX_INTERVAL_COUNT)))
        mean += int((total - added_count * float(mean)) / (count + added_count))
    return last, steady_since, min(count + added_count, MAX_INTERVAL_COUNT), mean, max(longest, added_longest, mean)


@compile_inline
def _add_interval(scalars: IntArray, statistics: Statistics, start: int, end: int) -> tuple[Statistics, bool]:
    """Also return whether the interval is a jump."""
    if not _is_outlier(scalars[layout.LATENESS_NS], statistics, end - start):
        return _add_intervals(statistics, 1, end - start, end - start), False
    last, steady_since, count, mean, longest = statistics
    is_jump = start - steady_since >= min(STEADY_JUMP_RATIO * (end - start), scalars[layout.WINDOW_NS])
    statistics = last, max(steady_since, end), count, mean, longest
    return statistics if is_jump else _add_intervals(statistics, 1, end - start, end - start), is_jump


@compile_inline
def _add_to_bucket(buckets: IntArray, scale: float, offset: int) -> None:
    bucket = np.uint64(2 * min(int(offset * scale), layout.BUCKET_COUNT - 1))
    buckets[bucket], buckets[bucket + 1] = min(buckets[bucket], offset), max(buckets[bucket + 1], offset)


@compile_kernel
def _find_longest_intervals(
    cells: IntArray, arena: IntArray, buckets: IntArray, cell: np.uint64
) -> tuple[int, int, int]:
    """Return the start and the end of the cell's longest interval, and the length of the second longest.

    The timestamps are distributed to buckets, not sorted. Only an interval within one bucket can be overlooked.
    """
    first, bucket_count = cells[cell, layout.FIRST], min(cells[cell, layout.COUNT], layout.BUCKET_COUNT)
    scale, shift = (bucket_count - 1) / (cells[cell, layout.LAST] - first), cells[cell, layout.START] - first
    for bucket in range(bucket_count):
        buckets[2 * bucket], buckets[2 * bucket + 1] = NEVER, -1
    for time in range(cells[cell, layout.RUN_START], cells[cell, layout.LAST] + 1, max(cells[cell, layout.STEP], 1)):
        _add_to_bucket(buckets, scale, time - first)
    runs = cells[cell, layout.RUNS]
    for word in range((runs >> LENGTH_BITS) + 1, (runs >> LENGTH_BITS) + (runs & LENGTH_MASK)):
        start, end = arena[word - 1] >> STEP_COUNT_BITS, arena[word] >> STEP_COUNT_BITS
        step_count = arena[word] & MAX_STEP_COUNT
        for step in range(step_count):
            _add_to_bucket(
                buckets, scale, shift + start + step * ((end - start) // step_count) if step else shift + start
            )
    for word in list_set_words(cells[cell, layout.UNORDERED]):
        _add_to_bucket(buckets, scale, max(arena[word] - first, 0))
    previous, longest_start, longest, second = -1, 0, 0, 0
    for bucket in range(bucket_count):
        if buckets[2 * bucket + 1] >= 0:
            interval = buckets[2 * bucket] - previous if previous >= 0 else 0
            longest_start, second = (
                previous if interval > longest else longest_start,
                max(second, min(interval, longest)),
            )
            previous, longest = buckets[2 * bucket + 1], max(longest, interval)
    return first + longest_start, first + longest_start + longest, second


@compile_inline
def add_cell(state: State, index: np.uint64, statistics: Statistics, cell: np.uint64) -> tuple[Statistics, bool]:
    """Add the intervals up to the end of a cell with readings. Also return whether a jump omits any of its window."""
    cells, scalars = state[3], state[7]
    first, last, count, has_jump = cells[cell, layout.FIRST], cells[cell, layout.LAST], cells[cell, layout.COUNT], False
    if 0 < statistics[0] < first:
        statistics, has_jump = _add_interval(scalars, statistics, statistics[0], first)
        has_jump &= first - statistics[3] >= cells[cell, layout.START]
    longest = max(cells[cell, layout.LONGEST_STEP], cells[cell, layout.STEP])
    is_ordered = cells[cell, layout.UNORDERED] == 0
    is_even = is_ordered and longest * (count - 1) == last - first
    is_young = statistics[2] < MIN_INTERVAL_COUNT
    is_long = _is_outlier(scalars[layout.LATENESS_NS], statistics, longest)
    if count > 1 and (is_long or (is_young and not is_even)):
        start, end, second = _find_longest_intervals(cells, state[4], scalars[layout.SCALAR_COUNT :], cell)
        if first < state[1][index, layout.FORGOTTEN_TIME]:  # the stored timestamps show no interval before that time
            start, end, second = first, first + longest, 0 if is_ordered else longest
        if is_young and count > 2:
            statistics = _add_intervals(statistics, count - 2, last - first - (end - start), second)
        statistics, is_jump = _add_interval(scalars, statistics, start, end)
        if not is_young and count > 2:
            statistics = _add_intervals(statistics, count - 2, last - first - (end - start), second)
        has_jump |= is_jump
    elif count > 1:
        statistics = _add_intervals(
            statistics, count - 1, last - first, longest if is_ordered else min(longest, statistics[4])
        )
    return (max(statistics[0], last), statistics[1], statistics[2], statistics[3], statistics[4]), has_jump


@compile_kernel
def _check_jump(state: State, index: np.uint64, cell: np.uint64, previous: int, following: int) -> int:
    """`cell` has the timestamp `previous`, or is NO_CELL. Return the usual interval if a jump starts there, or 0."""
    _, history, sources, cells, _, _, _, scalars, is_angle = state
    statistics, scanned, count = load_statistics(history, index), cell, cells[cell, layout.COUNT]
    for _ in range(MAX_SCANNED_CELLS):
        if cells[scanned, layout.EARLIER_CELL] != NO_CELL:
            scanned = np.uint64(cells[scanned, layout.EARLIER_CELL])
    if cells[scanned, layout.EARLIER_CELL] != NO_CELL:
        statistics = 0, statistics[1], statistics[2], statistics[3], statistics[4]
    while scanned != NO_CELL and cells[scanned, layout.START] <= previous:
        if cells[scanned, layout.COUNT]:
            statistics = add_cell(state, index, statistics, scanned)[0]
        scanned = np.uint64(cells[scanned, layout.LATER_CELL])
    declared_count = sources[index // np.uint64(len(is_angle)), layout.DECLARED_COUNT]
    if statistics[2] < MIN_INTERVAL_COUNT and 0 < count < declared_count:
        interval = scalars[layout.WINDOW_NS] // declared_count
        statistics = previous, statistics[1], MAX_INTERVAL_COUNT, interval, interval
    return max(statistics[3], 1) if _add_interval(scalars, statistics, previous, following)[1] else 0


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
    following = event_time if later == NO_CELL else cells[later, layout.FIRST]
    if not previous or _is_usual(
        scalars[layout.LATENESS_NS], history[index, layout.MEAN_INTERVAL], following - previous
    ):
        return 0
    interval = _check_jump(state, index, earlier, previous, following)
    return int(previous + interval) if interval and previous + interval < end_ns else 0


@compile_inline
def record_invalid_value(state: State, index: np.uint64, time: int) -> None:
    """The cells lack this timestamp, which is no jump if it continues the series."""
    series, history = state[0], state[1]
    interval = time - max(series[index, layout.CALL_TIME], history[index, layout.EVENT_TIME])
    if interval > 0 and _is_usual(state[7][layout.LATENESS_NS], history[index, layout.MEAN_INTERVAL], interval):
        history[index, layout.STEADY_SINCE] = time
