"""The per-reading loops of a producer, compiled with Numba.

A series is one source's readings of one metric. Each has a segment of one shared arena, sorted by timestamp. That order
gives the identity check, and makes the moments independent of the order of arrival. In a large arena, a full segment
folds the readings that are more than REORDER_LIMIT_NS and the allowed lateness behind its event time into moments, and
loses their identities.

A *jump* is an interval of a regular series that exceeds the usual one by more than the allowed lateness. The timestamp
after it may be wrong, or ahead of a backlog, so it does not seal a window whose last readings it omits.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba.extending import intrinsic

from ridethrough.client.producer.reports import Outcome, OutcomeArray
from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.fields import MAX_MAGNITUDE
from ridethrough.model.pipeline import REORDER_LIMIT_NS
from ridethrough.operators.moments import IS_EXPECTED, MAXIMUM, MINIMUM, SQUARES, SUM, X_SUM, Y_SUM
from ridethrough.solver.jit import compile_inline, compile_kernel

NEVER = np.iinfo(np.int64).max
MIN_FOLDED_LENGTH = 256  # a shorter series keeps its readings, because folding would free little memory
MAX_INSERTION_DISTANCE = 64  # a reading that precedes more is DEFERRED to one merge, so no order takes quadratic time
MIN_STRAY_LEAD_NS = 400_000_000  # a smaller lead is an ordinary clock error
# A series' score rises with each interval within a quarter of the usual one, and falls with any other. Random arrivals
# match with a probability below 0.19, so they reach REGULAR_SCORE in fewer than 1 of 10,000 windows.
REGULAR_SCORE, MAX_SCORE = 8, 16
STEADY_JUMP_RATIO = 4  # a series that has paused within this many lengths of an interval, and a window, sends in bursts
MAX_SCAN_LENGTH = 256  # buffered readings that each check of a jump may read
PREFETCH_DISTANCE = 16  # in loop iterations; segments are too far apart for the hardware's prefetcher

ACCEPTED, LATE, FUTURE, NON_FINITE, OUT_OF_RANGE, DUPLICATE, UNKNOWN, REMOVED, NOT_OWNER = map(int, Outcome)
DEFERRED, FOLDED = len(Outcome), len(Outcome) + 1  # FOLDED is LATE in an unsealed window, whose start has been reduced
# A segment spans START to LIMIT and holds readings from HEAD to END. EVENT_TIME is the newest timestamp that is not
# ahead of the clock. CALL_TIME is its value after the current call, or 0 if that call has no reading of the series.
START, HEAD, END, LIMIT, EVENT_TIME, CALL_TIME, IS_AHEAD, FOLDED_COUNT = range(8)
# LAST_TIME, the usual INTERVAL and its SCORE describe the readings that have left the segment. STEADY_SINCE is the end
# of the series' latest pause, or the timestamp of its latest invalid value. OMITTED_TIME is the last timestamp that
# a jump has omitted.
FOLDED_WINDOW_END, LAST_TIME, INTERVAL, SCORE, STEADY_SINCE, OMITTED_TIME = range(6)


class LogArrays(NamedTuple):
    times: IntArray  # the arena; reading `i` has its timestamp at `2 * i`
    values: FloatArray  # the same memory; reading `i` has its value at `2 * i + 1`
    headers: IntArray  # by series; one cache line each
    history: IntArray  # by series
    folded: FloatArray  # by series
    is_expected: BoolArray  # by series: whether the pipeline has it
    is_angle: BoolArray  # by metric
    needs_raw: BoolArray  # this and the following are by source
    sealed_until: IntArray  # the start of the first open window
    first_observed: IntArray  # source by metric
    oldest_times: IntArray  # of a reading that is not yet collected, or NEVER
    window_ns: int
    lateness_ns: int
    min_folding_capacity: int  # of the arena, in readings


def _define_prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    """`_prefetch(array, index)` starts loading the element at that flat index. One out of bounds has no effect."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        address, word = builder.bitcast(builder.gep(data, [arguments[1]]), ir.IntType(8).as_pointer()), ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [address.type, word, word, word])
        function = builder.module.declare_intrinsic("llvm.prefetch", [address.type], function_type)
        builder.call(function, [address, word(0), word(3), word(1)])  # for reading, into every level of the data cache
        return arguments[1]

    return index(array, index), generate_code


_prefetch: Any = intrinsic(_define_prefetch)


@compile_kernel
def _find_position(times: IntArray, start: int, stop: int, timestamp: int) -> int:
    """Return the first reading in [start, stop) that is not before `timestamp`, or `stop`."""
    if stop - start > 8 and times[2 * stop - 18] < timestamp:  # the usual case, which touches the fewest cache lines
        start = stop - 8
    while start < stop:
        middle = (start + stop) >> 1
        if times[2 * middle] < timestamp:
            start = middle + 1
        else:
            stop = middle
    return start


@compile_kernel
def _move_readings(times: IntArray, start: int, stop: int, target: int) -> None:
    """`target` must not be inside (start, stop)."""
    for offset in range(2 * (stop - start)):
        times[np.uint64(2 * target + offset)] = times[np.uint64(2 * start + offset)]


@compile_inline
def _is_pause(lateness_ns: int, interval: int, usual_interval: int) -> bool:
    return interval > usual_interval + max(lateness_ns, usual_interval // 2)


@compile_inline
def _is_regular(window_ns: int, interval: int, score: int, steady_ns: int) -> bool:
    """Whether a pause of `interval` is a jump, after `steady_ns` without another."""
    return score >= REGULAR_SCORE and steady_ns >= min(STEADY_JUMP_RATIO * min(interval, window_ns), window_ns)


@compile_inline
def _scan_intervals(log: LogArrays, series: int, start: int, stop: int) -> tuple[int, int, int, int]:
    """Return the series' INTERVAL, SCORE, STEADY_SINCE and OMITTED_TIME after the readings in [start, stop)."""
    history, times = log.history[series], log.times
    usual, score, steady_since, omitted = (
        history[INTERVAL],
        history[SCORE],
        history[STEADY_SINCE],
        history[OMITTED_TIME],
    )
    previous = times[2 * start - 2] if start > log.headers[series, HEAD] else history[LAST_TIME]
    for index in range(start, stop):
        timestamp = times[np.uint64(2 * index)]
        interval, previous = timestamp - previous, timestamp
        if 4 * abs(interval - usual) <= usual:
            score = min(score + 1, MAX_SCORE)
            continue
        if _is_pause(log.lateness_ns, interval, usual):
            if _is_regular(log.window_ns, interval, score, timestamp - interval - steady_since):
                omitted = timestamp - usual
            steady_since = max(steady_since, timestamp)
        usual, score = (usual, score - 1) if score > 1 else (interval, 1)
    return usual, score, steady_since, omitted


@compile_inline
def _find_omitted_time(log: LogArrays, series: int, end_ns: int, newest: int) -> int:
    """Return the first timestamp before `end_ns` that a jump over it has omitted, or 0 if there is no such jump.

    `newest` is the series' newest timestamp, which is not in the segment if its value was invalid.
    """
    head, end = log.headers[series, HEAD], log.headers[series, END]
    position = _find_position(log.times, head, end, end_ns)
    previous = log.times[2 * position - 2] if position > head else log.history[series, LAST_TIME]
    interval = (log.times[2 * position] if position < end else newest) - previous
    if not _is_pause(log.lateness_ns, interval, log.history[series, INTERVAL]):  # the usual case needs no scan
        return 0
    usual, score, steady_since, _ = _scan_intervals(log, series, max(head, position - MAX_SCAN_LENGTH), position)
    is_jump = _is_pause(log.lateness_ns, interval, usual)
    is_jump &= _is_regular(log.window_ns, interval, score, previous - steady_since)
    return int(previous + usual) if is_jump and previous + usual < end_ns else 0


@compile_kernel
def _reduce_readings(log: LogArrays, series: int, stop: int, moments: FloatArray) -> None:
    """Consume the series up to `stop`. Write the moments of those and the folded readings."""
    times, values, metric, history = log.times, log.values, series % len(log.is_angle), log.history[series]
    start, folded_count = log.headers[series, HEAD], log.headers[series, FOLDED_COUNT]
    count, is_angle = stop - start, log.is_angle[metric]
    minimum, maximum = math.inf, -math.inf
    value_sum = squares = x_sum = y_sum = 0.0
    for index in range(start, stop):
        value = values[np.uint64(2 * index + 1)]
        value_sum, minimum, maximum = value_sum + value, min(minimum, value), max(maximum, value)
    if count:
        # Deviations from the first reading are exact where the readings are close, so their squares do not cancel.
        first = values[2 * start + 1]
        first_x, first_y = (math.cos(first), math.sin(first)) if is_angle else (first, 0.0)
        for index in range(start + 1, stop):
            value = values[np.uint64(2 * index + 1)]
            x, y = (math.cos(value) - first_x, math.sin(value) - first_y) if is_angle else (value - first_x, 0.0)
            x_sum, y_sum, squares = x_sum + x, y_sum + y, squares + (x * x + y * y)
        squares = max(squares - (x_sum * x_sum + y_sum * y_sum) / count, 0.0)
        x_sum, y_sum = x_sum + count * (first_x if is_angle else first - minimum), y_sum + count * first_y
        intervals = _scan_intervals(log, series, start, stop)
        history[INTERVAL], history[SCORE], history[STEADY_SINCE], history[OMITTED_TIME] = intervals
        history[LAST_TIME] = max(history[LAST_TIME], times[2 * stop - 2])
    if folded_count:
        folded = log.folded[series]
        folded_x, common_minimum = folded[X_SUM], min(minimum, folded[MINIMUM])
        if count:
            if not is_angle:
                x_sum += count * (minimum - common_minimum)
                folded_x += folded_count * (folded[MINIMUM] - common_minimum)
            x, y = x_sum / count - folded_x / folded_count, y_sum / count - folded[Y_SUM] / folded_count
            squares += (x * x + y * y) * count * folded_count / (count + folded_count)
        value_sum, minimum, maximum = value_sum + folded[SUM], common_minimum, max(maximum, folded[MAXIMUM])
        x_sum, y_sum, squares = x_sum + folded_x, y_sum + folded[Y_SUM], squares + folded[SQUARES]
    moments[SUM], moments[MINIMUM], moments[MAXIMUM] = value_sum, minimum, maximum
    moments[SQUARES], moments[X_SUM], moments[Y_SUM] = squares, x_sum, y_sum
    log.headers[series, HEAD] = stop


@compile_kernel
def _reserve_space(log: LogArrays, series: int, count: int, arena_end: int) -> int:
    """Make room for `count` more readings. Return the used arena's new end, or minus the capacity that it lacks."""
    header, history = log.headers[series], log.history[series]
    is_large = header[END] - header[HEAD] >= MIN_FOLDED_LENGTH and len(log.times) >= 2 * log.min_folding_capacity
    if is_large and not log.needs_raw[series // len(log.is_angle)]:
        if not header[FOLDED_COUNT]:
            history[FOLDED_WINDOW_END] = (log.times[2 * header[HEAD]] // log.window_ns + 1) * log.window_ns
        limit = min(header[EVENT_TIME] - max(REORDER_LIMIT_NS, log.lateness_ns), history[FOLDED_WINDOW_END])
        folded_count = _find_position(log.times, header[HEAD], header[END], limit) - header[HEAD]
        if folded_count and log.times[2 * header[HEAD]] >= history[FOLDED_WINDOW_END] - log.window_ns:
            _reduce_readings(log, series, header[HEAD] + folded_count, log.folded[series])
            header[FOLDED_COUNT] += folded_count
    length = header[END] - header[HEAD]
    needed = length + count
    if needed + needed // 8 > header[LIMIT] - header[START]:
        capacity: int = needed + max(needed // 4, min(needed + 2, MIN_FOLDED_LENGTH // 2))
        if 2 * (arena_end + capacity) > len(log.times):
            return -capacity
        header[START], header[LIMIT] = arena_end, arena_end + capacity
        arena_end += capacity
    _move_readings(log.times, header[HEAD], header[END], header[START])
    header[HEAD], header[END] = header[START], header[START] + length
    return arena_end


@compile_kernel
def insert_readings(
    log: LogArrays,
    readings: tuple[IntArray, IntArray, IntArray, FloatArray],
    time_limits: tuple[int, int, int, int],
    outcomes: OutcomeArray,
    changed_series: IntArray,
    cursor: tuple[int, int, int],
) -> tuple[int, int, int, int]:
    """Insert the valid `readings` (sources, metrics or one metric, timestamps, values) and write each one's outcome.

    `time_limits` is the earliest time that counts as an observation, and the earliest valid, current and latest valid
    time. `cursor` is the first row, the length of `changed_series` and the end of the used arena. Return the new
    cursor, and the capacity that the arena lacks or 0. An invalid value's timestamp still advances the event time.
    """
    (sources, metrics, timestamps, values), (observable, earliest, now, latest) = readings, time_limits
    (first_row, changed_count, arena_end), metric_count = cursor, len(log.is_angle)
    times, headers, last_metric = log.times, log.headers, len(metrics) - 1
    for row in range(first_row, len(sources)):
        ahead = row + 2 * PREFETCH_DISTANCE
        if ahead < len(sources) and sources[np.uint64(ahead)] != sources[np.uint64(ahead - 1)]:
            series = sources[np.uint64(ahead)] * metric_count + metrics[np.uint64(min(ahead, last_metric))]
            if 0 <= series < len(headers):
                _prefetch(times, 2 * headers[series, END] - 2)
                _prefetch(times, 2 * headers[series, END] + 6)
        source, metric, timestamp, value = sources[row], metrics[min(row, last_metric)], timestamps[row], values[row]
        series = source * metric_count + metric
        if not (0 <= source < len(log.sealed_until) and 0 <= metric < metric_count and log.is_expected[series]):
            outcomes[row] = UNKNOWN
            continue
        if observable <= timestamp <= latest and timestamp < log.first_observed[source, metric]:
            log.first_observed[source, metric] = timestamp
        if not abs(value) <= MAX_MAGNITUDE:
            outcomes[row] = OUT_OF_RANGE if abs(value) < math.inf else NON_FINITE
            previous = max(headers[series, EVENT_TIME], headers[series, CALL_TIME])
            if previous < timestamp <= now:
                if not _is_pause(log.lateness_ns, timestamp - previous, log.history[series, INTERVAL]):
                    log.history[series, STEADY_SINCE] = timestamp  # the segment lacks it, which is no jump
                if not headers[series, CALL_TIME]:
                    changed_series[changed_count], headers[series, IS_AHEAD] = series, 0
                    changed_count += 1
                headers[series, CALL_TIME] = timestamp
            continue
        if not max(earliest, log.sealed_until[source]) <= timestamp <= latest:
            outcomes[row] = FUTURE if timestamp > latest else LATE
            continue
        if headers[series, END] == headers[series, LIMIT]:
            reserved_end = _reserve_space(log, series, int(np.int64(1)), arena_end)  # a literal would compile it twice
            if reserved_end < 0:
                return row, changed_count, arena_end, -reserved_end
            arena_end = reserved_end
        if headers[series, FOLDED_COUNT] and timestamp <= log.history[series, LAST_TIME]:
            outcomes[row] = FOLDED
            continue
        position = end = headers[series, END]
        if end > headers[series, HEAD] and timestamp <= times[np.uint64(2 * end - 2)]:
            position = _find_position(times, headers[series, HEAD], end, timestamp)
            if times[2 * position] == timestamp:
                outcomes[row] = DUPLICATE
                continue
        if end - position > MAX_INSERTION_DISTANCE:
            outcomes[row] = DEFERRED
        else:
            headers[series, END] = end + 1
            while end > position:
                times[2 * end], times[2 * end + 1] = times[2 * end - 2], times[2 * end - 1]
                end -= 1
            times[np.uint64(2 * position)], log.values[np.uint64(2 * position + 1)] = timestamp, value
        if not headers[series, CALL_TIME]:
            headers[series, CALL_TIME], headers[series, IS_AHEAD] = max(headers[series, EVENT_TIME], 1), 0
            changed_series[changed_count] = series
            changed_count += 1
        log.oldest_times[source] = min(log.oldest_times[source], timestamp)
        if timestamp > now:
            headers[series, IS_AHEAD] = 1
        elif timestamp > headers[series, CALL_TIME]:
            headers[series, CALL_TIME] = timestamp
    return len(sources), changed_count, arena_end, 0


@compile_kernel
def merge_readings(log: LogArrays, series: int, timestamps: IntArray, values: FloatArray, arena_end: int) -> int:
    """Insert sorted readings that the series does not have. Return as `_reserve_space` does."""
    arena_end = _reserve_space(log, series, len(timestamps), arena_end)
    if arena_end >= 0:
        times, head, end = log.times, log.headers[series, HEAD], log.headers[series, END]
        log.headers[series, END] += len(timestamps)
        for row in range(len(timestamps) - 1, -1, -1):
            while end > head and times[2 * end - 2] > timestamps[row]:
                times[2 * (end + row)], times[2 * (end + row) + 1] = times[2 * end - 2], times[2 * end - 1]
                end -= 1
            times[2 * (end + row)], log.values[2 * (end + row) + 1] = timestamps[row], values[row]
    return arena_end


@compile_kernel
def advance_event_times(log: LogArrays, changed_series: IntArray, now: int) -> tuple[bool, int]:
    """Seal by event time. Return whether a window was sealed, and the first time at which the clock may seal one.

    A timestamp that was ahead of the clock counts once the clock has passed it, and only if the series' latest call had
    such a timestamp, other than a single one that follows an unusual interval. So a source with a fast clock is sealed
    on time, and one wrong timestamp seals nothing.
    """
    headers, metric_count, has_sealed, clock_seal_time = log.headers, len(log.is_angle), False, NEVER
    for index in range(len(changed_series)):
        series = changed_series[index]
        source, head, end = series // metric_count, headers[series, HEAD], headers[series, END]
        event_time = max(headers[series, EVENT_TIME], headers[series, CALL_TIME])
        if headers[series, IS_AHEAD]:
            position = _find_position(log.times, head, end, now + 1)
            if position > head:
                event_time = max(event_time, log.times[2 * position - 2])
            headers[series, IS_AHEAD] = position < end
            if headers[series, CALL_TIME] and head < position == end - 1:
                ahead, previous = log.times[2 * position], log.times[2 * position - 2]
                is_long = position > head + 1 and ahead - previous > 2 * (previous - log.times[2 * position - 4])
                if is_long and ahead > now + MIN_STRAY_LEAD_NS:
                    headers[series, IS_AHEAD] = 0
        threshold, other = log.sealed_until[source] + log.window_ns + log.lateness_ns, (source + 1) * metric_count
        if event_time >= threshold:
            sealed_end = (event_time - log.lateness_ns) // log.window_ns * log.window_ns
            omitted_time = _find_omitted_time(log, series, sealed_end, event_time)
            if omitted_time:
                open_time = omitted_time // log.window_ns * log.window_ns + log.lateness_ns  # seals the earlier windows
                event_time = max(headers[series, EVENT_TIME], omitted_time, open_time)
        headers[series, EVENT_TIME], headers[series, CALL_TIME] = event_time, 0
        while event_time >= threshold and other > source * metric_count:
            other -= 1
            if log.is_expected[other]:
                event_time = min(event_time, headers[other, EVENT_TIME])
        if event_time >= threshold:
            log.sealed_until[source], has_sealed = (event_time - log.lateness_ns) // log.window_ns * log.window_ns, True
        if headers[series, IS_AHEAD]:
            clock_seal_time = min(clock_seal_time, log.sealed_until[source] + log.window_ns + log.lateness_ns)
    return has_sealed, clock_seal_time


@compile_kernel
def remove_window(
    log: LogArrays,
    sources: IntArray,
    start_ns: int,
    outputs: tuple[IntArray, FloatArray, BoolArray, IntArray, FloatArray],
    max_raw_count: int,
) -> int:
    """Reduce and remove the window at `start_ns`, which must be the oldest of each of `sources`.

    `outputs` receives each source's counts, moments, whether a jump omits the window's last and any earlier readings,
    and raw reading count. It also receives the raw readings, whose total is returned.
    """
    counts, moments, has_jump, raw_counts, readings = outputs
    metric_count, end_ns, raw_end = len(log.is_angle), start_ns + log.window_ns, 0
    for row in range(len(sources)):
        source, raw_start, has_raw, oldest_time = sources[row], raw_end, True, NEVER
        for metric in range(metric_count):
            series = source * metric_count + metric
            header, history = log.headers[series], log.history[series]
            upcoming = log.headers[sources[min(row + 2, len(sources) - 1)] * metric_count + metric]
            for index in range(2 * upcoming[HEAD], 2 * min(upcoming[END], upcoming[HEAD] + 4 * PREFETCH_DISTANCE), 8):
                _prefetch(log.times, index)
            head, folded_count = header[HEAD], header[FOLDED_COUNT]
            later_folded_count = folded_count if folded_count and history[FOLDED_WINDOW_END] > end_ns else 0
            header[FOLDED_COUNT] -= later_folded_count
            stop = _find_position(log.times, head, header[END], end_ns)
            counts[row, metric] = stop - head + header[FOLDED_COUNT]
            if counts[row, metric] and _find_omitted_time(log, series, end_ns, header[EVENT_TIME]):
                has_jump[row, 0] = True
            _reduce_readings(log, series, stop, moments[row, metric])
            has_jump[row, 1] |= history[OMITTED_TIME] >= start_ns
            has_raw &= header[FOLDED_COUNT] == 0 and raw_end - raw_start + stop - head <= max_raw_count
            for index in range(head, stop if has_raw else head):
                readings[np.uint64(raw_end), 0] = log.values[np.uint64(2 * index + 1)]
                readings[np.uint64(raw_end), 1] = log.times[np.uint64(2 * index)] - start_ns
                raw_end += 1
            if not counts[row, metric]:
                moments[row, metric, IS_EXPECTED] = log.is_expected[series]
            header[FOLDED_COUNT], length = later_folded_count, header[END] - stop
            if later_folded_count:
                oldest_time = min(oldest_time, history[FOLDED_WINDOW_END] - 1)
            elif length:
                oldest_time = min(oldest_time, log.times[2 * stop])
            if length <= stop - head:  # otherwise a backlog of many windows would move once for each
                _move_readings(log.times, stop, header[END], header[START])
                header[LIMIT] = min(header[LIMIT], header[START] + 4 * (header[END] - head) + MIN_FOLDED_LENGTH)
                header[HEAD], header[END] = header[START], header[START] + length
        raw_end = raw_end if has_raw else raw_start
        raw_counts[row], log.oldest_times[source] = raw_end - raw_start, oldest_time
    return raw_end


@compile_kernel
def compact_segments(times: IntArray, headers: IntArray, order: IntArray) -> int:
    """Close the gaps between the segments of the series in `order`, which ascends by START. Return their end."""
    arena_end = 0
    for index in range(len(order)):
        header = headers[order[index]]
        distance = header[START] - arena_end
        if distance:
            _move_readings(times, header[HEAD], header[END], header[HEAD] - distance)
            for column in range(START, LIMIT + 1):
                header[column] -= distance
        arena_end = header[LIMIT]
    return arena_end
