"""The per-reading loops of a producer, compiled with Numba.

A series is one source's readings of one metric. Each has a segment of one shared arena, sorted by timestamp. That order
gives the identity check, and makes the moments independent of the order of arrival. In a large arena, a full segment
folds the readings that are more than REORDER_LIMIT_NS and the allowed lateness behind its event time into moments, and
loses their identities.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba.extending import intrinsic
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.compiled_graph import MAX_WAIT_SHARE
from ridethrough.model.fields import MAX_MAGNITUDE
from ridethrough.model.pipeline import REORDER_LIMIT_NS
from ridethrough.operators.moments import IS_EXPECTED, MAXIMUM, MINIMUM, SQUARES, SUM, X_SUM, Y_SUM
from ridethrough.solver.jit import compile_inline, compile_kernel

NEVER = np.iinfo(np.int64).max
MIN_FOLDED_LENGTH = 256  # a shorter series keeps its readings, so that differing copies of it can be united
MAX_INSERTION_DISTANCE = 64  # a reading that precedes more is DEFERRED to one merge, so no order takes quadratic time
MIN_STRAY_LEAD_NS = 400_000_000  # a smaller lead is an ordinary clock error
IRREGULAR_WAIT_SHARE, MAX_IRREGULAR_WAIT_NS = 0.35, 35 * 10**8  # of the deadline, after a window's end
MIN_JUMP_NS = 50_000_000  # by which a timestamp must outpace the clock to need confirmation; less is delivery jitter
INTERVAL_TOLERANCE_NS = 2_000_000  # within which a timestamp continues a regular series
PREFETCH_DISTANCE = 16  # in loop iterations; segments are too far apart for the hardware's prefetcher

# FOLDED is LATE in an unsealed window: that time's readings have been folded, or it precedes `final_until`.
ACCEPTED, LATE, FUTURE, NON_FINITE, OUT_OF_RANGE, DUPLICATE, UNKNOWN, REMOVED, DEFERRED, FOLDED = range(10)
# A segment spans START to LIMIT and holds readings from HEAD to END. EVENT_TIME is the newest timestamp that is not
# ahead of the clock. CALL_TIME is its value after the current call, or 0 if that call has no reading of the series.
START, HEAD, END, LIMIT, EVENT_TIME, CALL_TIME, IS_AHEAD, FOLDED_COUNT = range(8)
FOLDED_FINGERPRINT, FOLDED_WINDOW_END, LAST_TIME = range(3)
# A jump is a single timestamp that follows an unusual interval sooner than that interval has elapsed. PENDING_JUMP is
# that timestamp until CONFIRMATION_TIME, or 0. REFUTED_JUMP is the latest one that earlier timestamps have followed;
# IS_REFUTED marks a PENDING_JUMP that remains of it. At a nonzero EARLIER_SEAL_TIME, a jump seals the windows before
# that of EVENT_TIME. The lags are the clock minus the newest and the first accepted timestamp of the latest call.
NEWEST_LAG, FIRST_LAG, PENDING_JUMP, CONFIRMATION_TIME, EARLIER_SEAL_TIME, IS_REFUTED, REFUTED_JUMP = range(7)

OutcomeArray = NDArray[np.uint8]


class LogArrays(NamedTuple):
    times: IntArray  # the arena; reading `i` has its timestamp at `2 * i`
    values: FloatArray  # the same memory; reading `i` has its value at `2 * i + 1`
    headers: IntArray  # by series; one cache line each
    history: IntArray  # by series: FOLDED_FINGERPRINT, FOLDED_WINDOW_END, and the LAST_TIME that left the segment
    folded: FloatArray  # by series
    jumps: IntArray  # by series
    is_expected: BoolArray  # by series: whether the pipeline has it
    is_angle: BoolArray  # by metric
    needs_raw: BoolArray  # this and the following are by source
    sealed_until: IntArray  # the start of the first open window
    final_until: IntArray  # the end of the latest unsealed window of which a leaf has been sent a final copy
    first_observed: IntArray  # source by metric
    oldest_times: IntArray  # of a reading that is not yet collected, or NEVER
    window_ns: int
    lateness_ns: int
    deadline_ns: int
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
def _hash_identity(timestamp: int, metric: int) -> np.int64:
    """Return the SplitMix64 finalizer of a reading's identity within its source."""
    word = np.uint64(timestamp) + np.uint64(metric) * np.uint64(0x9E3779B97F4A7C15)
    word = (word ^ (word >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    word = (word ^ (word >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64(word ^ (word >> np.uint64(31)))


@compile_kernel
def _reduce_readings(log: LogArrays, series: int, stop: int, moments: FloatArray) -> int:
    """Consume the series up to `stop`. Write the moments of those and the folded readings; return their fingerprint."""
    times, values, metric = log.times, log.values, series % len(log.is_angle)
    start, folded_count = log.headers[series, HEAD], log.headers[series, FOLDED_COUNT]
    count, is_angle = stop - start, log.is_angle[metric]
    fingerprint, minimum, maximum = np.int64(0), math.inf, -math.inf
    value_sum = squares = x_sum = y_sum = 0.0
    for index in range(start, stop):
        value = values[np.uint64(2 * index + 1)]
        fingerprint += _hash_identity(times[np.uint64(2 * index)], metric)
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
        log.history[series, LAST_TIME] = max(log.history[series, LAST_TIME], times[2 * stop - 2])
    if folded_count:
        folded = log.folded[series]
        folded_x, common_minimum = folded[X_SUM], min(minimum, folded[MINIMUM])
        if count:
            if not is_angle:
                x_sum += count * (minimum - common_minimum)
                folded_x += folded_count * (folded[MINIMUM] - common_minimum)
            x, y = x_sum / count - folded_x / folded_count, y_sum / count - folded[Y_SUM] / folded_count
            squares += (x * x + y * y) * count * folded_count / (count + folded_count)
        fingerprint += log.history[series, FOLDED_FINGERPRINT]
        value_sum, minimum, maximum = value_sum + folded[SUM], common_minimum, max(maximum, folded[MAXIMUM])
        x_sum, y_sum, squares = x_sum + folded_x, y_sum + folded[Y_SUM], squares + folded[SQUARES]
    moments[SUM], moments[MINIMUM], moments[MAXIMUM] = value_sum, minimum, maximum
    moments[SQUARES], moments[X_SUM], moments[Y_SUM] = squares, x_sum, y_sum
    log.headers[series, HEAD] = stop
    return int(fingerprint)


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
            history[FOLDED_FINGERPRINT] = _reduce_readings(log, series, header[HEAD] + folded_count, log.folded[series])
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
            if max(headers[series, EVENT_TIME], headers[series, CALL_TIME]) < timestamp <= now:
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
        if timestamp < log.final_until[source]:
            outcomes[row] = FOLDED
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
            log.jumps[series, FIRST_LAG] = now - timestamp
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


@compile_inline
def _find_previous_time(log: LogArrays, series: int, timestamp: int) -> int:
    """Return the series' newest timestamp before `timestamp`, or 0."""
    head = log.headers[series, HEAD]
    position = _find_position(log.times, head, log.headers[series, END], timestamp)
    return int(log.times[2 * position - 2] if position > head else log.history[series, LAST_TIME])


@compile_inline
def _find_confirmation_time(log: LogArrays, window_end: int, lead: int, lag: int, now: int) -> int:
    """Return when a jump may seal the window before `window_end`. `lag` is the sender's before the jump."""
    remaining: int = window_end + log.deadline_ns - now
    last_arrival_delay: int = min(log.lateness_ns + lag, int(MAX_WAIT_SHARE * log.deadline_ns))
    return max(now + min(lead, remaining // 2), min(now + lead, window_end + last_arrival_delay))


@compile_inline
def _find_resumption_timeout(log: LogArrays, window_end: int, interval: int, is_regular: bool, now: int) -> int:
    """Return until when a prompt jump waits for the next reading, which tells a source's pause from a sender's stall.

    Irregular sources jump often, so they wait no longer than a leaf waits for any copy.
    """
    if is_regular:
        limit = min(window_end + int(MAX_WAIT_SHARE * log.deadline_ns), now + (window_end + log.deadline_ns - now) // 2)
    else:
        limit = window_end + min(int(IRREGULAR_WAIT_SHARE * log.deadline_ns), MAX_IRREGULAR_WAIT_NS)
    timeout_time: int = min(now + 2 * interval + log.lateness_ns, limit)
    return timeout_time


@compile_inline
def _refute_jump(log: LogArrays, series: int, pending: int, newest: int, now: int) -> None:
    """Handle a call whose `newest` timestamp precedes the jump to `pending`, so that one of the two is out of order.

    If no further call follows, the jump still seals the window of `newest`, as late as the deadline permits.
    """
    jumps, window_end = log.jumps, (newest // log.window_ns + 1) * log.window_ns
    seal_time, last_time = window_end + log.lateness_ns, window_end + int(MAX_WAIT_SHARE * log.deadline_ns)
    jumps[series, REFUTED_JUMP] = pending
    if seal_time <= pending and now + seal_time - newest <= last_time:
        jumps[series, PENDING_JUMP], jumps[series, IS_REFUTED] = seal_time, 1
        jumps[series, CONFIRMATION_TIME] = max(last_time, pending)


@compile_inline
def _defer_jump(log: LogArrays, series: int, newest: int, now: int) -> int:
    """Return `newest`, the greatest timestamp of a call, or if that is a jump, the timestamp before it."""
    jumps, event_time, source = log.jumps, log.headers[series, EVENT_TIME], series // len(log.is_angle)
    pending, lag = 0 if jumps[series, IS_REFUTED] else jumps[series, PENDING_JUMP], jumps[series, NEWEST_LAG]
    jumps[series, NEWEST_LAG], jumps[series, IS_REFUTED] = now - newest, 0
    if not newest < pending <= newest + log.lateness_ns:
        jumps[series, PENDING_JUMP] = jumps[series, EARLIER_SEAL_TIME] = 0
        if newest < pending:
            _refute_jump(log, series, pending, newest, now)
    if newest < log.sealed_until[source] + log.window_ns + log.lateness_ns:
        return newest
    stored = _find_previous_time(log, series, newest)
    if stored == jumps[series, REFUTED_JUMP] > event_time:  # one wrong timestamp does not confirm the next
        stored = _find_previous_time(log, series, event_time + 1)
    known = max(event_time, pending if pending < newest else 0)  # from earlier calls
    previous: int = max(stored, known)
    interval, earlier = newest - previous, _find_previous_time(log, series, stored)
    usual_interval = stored - earlier if 0 < earlier < stored else 0
    is_long = 0 < 2 * usual_interval < interval
    lag_decrease = min(interval, lag - (now - newest))
    sealed_end = (newest - log.lateness_ns) // log.window_ns * log.window_ns
    if previous > known and (is_long or (not known and 0 < usual_interval < sealed_end - previous)):
        lead = interval
    elif is_long or (0 < previous < sealed_end and abs(interval - usual_interval) > INTERVAL_TOLERANCE_NS):
        lead = lag_decrease
    else:
        return newest
    own_end, timeout_time = min((previous // log.window_ns + 1) * log.window_ns, sealed_end), 0
    if is_long and previous + usual_interval < own_end and interval > max(log.lateness_ns, MIN_JUMP_NS):
        earlier_interval = earlier - _find_previous_time(log, series, earlier)
        is_regular = 4 * abs(usual_interval - earlier_interval) <= usual_interval
        timeout_time = _find_resumption_timeout(log, own_end, usual_interval, is_regular, now)
    if lead <= max(log.lateness_ns, MIN_JUMP_NS):
        if timeout_time <= max(now, newest):
            return newest
        lead = 0
    oldest_end = ((previous - log.lateness_ns) // log.window_ns + 1) * log.window_ns
    jumps[series, PENDING_JUMP], jumps[series, IS_REFUTED] = newest, 0
    jumps[series, CONFIRMATION_TIME] = max(_find_confirmation_time(log, own_end, lead, lag, now), newest, timeout_time)
    if oldest_end < own_end and oldest_end + log.deadline_ns > now:
        jumps[series, EARLIER_SEAL_TIME] = max(_find_confirmation_time(log, oldest_end, lead, lag, now), newest)
    return previous


@compile_kernel
def advance_event_times(log: LogArrays, changed_series: IntArray, now: int) -> tuple[bool, int]:
    """Seal by event time. Return whether a window was sealed, and the first time at which the clock may seal one.

    A timestamp that was ahead of the clock counts once the clock has passed it, and only if the series' latest call had
    such a timestamp, other than a single one that follows an unusual interval. So a source with a fast clock is sealed
    on time, and one wrong timestamp seals nothing. A lagging sender's wrong timestamp is a jump. It counts once a later
    one follows, or if no earlier one has followed within its lead, or at the latest by MAX_WAIT_SHARE of the deadline.
    """
    headers, metric_count, has_sealed, clock_seal_time = log.headers, len(log.is_angle), False, NEVER
    for index in range(len(changed_series)):
        series = changed_series[index]
        source, head, end = series // metric_count, headers[series, HEAD], headers[series, END]
        event_time = max(headers[series, EVENT_TIME], headers[series, CALL_TIME])
        if event_time > headers[series, EVENT_TIME] and not headers[series, IS_AHEAD]:
            event_time = _defer_jump(log, series, event_time, now)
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
                else:
                    headers[series, IS_AHEAD] = _defer_jump(log, series, ahead, now) == ahead
        if log.jumps[series, PENDING_JUMP]:
            if now >= log.jumps[series, CONFIRMATION_TIME]:
                event_time, log.jumps[series, PENDING_JUMP] = max(event_time, log.jumps[series, PENDING_JUMP]), 0
            else:
                clock_seal_time = min(clock_seal_time, log.jumps[series, CONFIRMATION_TIME])
                if now < log.jumps[series, EARLIER_SEAL_TIME]:
                    clock_seal_time = min(clock_seal_time, log.jumps[series, EARLIER_SEAL_TIME])
                elif log.jumps[series, EARLIER_SEAL_TIME]:
                    event_time = max(event_time, event_time // log.window_ns * log.window_ns + log.lateness_ns)
                    log.jumps[series, EARLIER_SEAL_TIME] = 0
        headers[series, EVENT_TIME], headers[series, CALL_TIME] = event_time, 0
        threshold, other = log.sealed_until[source] + log.window_ns + log.lateness_ns, (source + 1) * metric_count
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
    outputs: tuple[IntArray, FloatArray, IntArray, IntArray, FloatArray],
    max_raw_count: int,
) -> int:
    """Reduce and remove the window at `start_ns`, which must be the oldest of each of `sources`.

    `outputs` receives the counts, moments, fingerprint and raw reading count of each source, and the raw readings,
    whose total is returned.
    """
    counts, moments, fingerprints, raw_counts, readings = outputs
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
            fingerprints[row] += _reduce_readings(log, series, stop, moments[row, metric])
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
