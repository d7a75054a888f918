"""A producer's per-reading loop, compiled with Numba. It reduces each reading into its cell on arrival.

Moments do not depend on the order of arrival, so only timestamps are kept, to detect duplicates. Only a source that a
user-defined leaf reads also keeps its values. Indices are unsigned, so that Numba emits no check for negative ones.
"""

import math

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.intrinsics import move_words, prefetch
from ridethrough.client.producer.jumps import record_invalid_value
from ridethrough.client.producer.layout import NEVER, NO_CELL, State
from ridethrough.client.producer.moments import add_value, start_moments
from ridethrough.client.producer.reports import Outcome, OutcomeArray
from ridethrough.client.producer.timestamps import find_position, forget_timestamps, free_block, reserve_words
from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.model.fields import MAX_MAGNITUDE
from ridethrough.solver.jit import compile_inline, compile_kernel

Readings = tuple[IntArray, IntArray, IntArray, FloatArray]  # sources, metrics or one metric, timestamps and values

ACCEPTED, LATE, FUTURE, NON_FINITE, OUT_OF_RANGE, DUPLICATE, UNKNOWN, _, _ = map(int, Outcome)
DEFERRED = len(Outcome)  # for `merge_readings`
MAX_INSERTION_DISTANCE = 1024  # a reading that precedes more timestamps is DEFERRED, so no order takes quadratic time
PREFETCH_DISTANCE = 6  # in rows, for each of the three dependent loads from a series to its timestamps
PREFETCHED_LINE_COUNT = 6  # of timestamps, after a reading that was not simply appended
_NEEDS_CELL = -1


@compile_inline
def _add_cell(state: State, source: np.uint64, index: np.uint64, start_ns: int) -> np.uint64:
    """Return an empty cell that is not linked yet, or NO_CELL if the pool is exhausted."""
    _, history, sources, cells, arena, _, _, scalars, _ = state
    cell, history[index, layout.SPARE_CELL] = np.uint64(history[index, layout.SPARE_CELL]), NO_CELL
    if cell == NO_CELL:
        cell = np.uint64(scalars[layout.FREE_CELL])
        if cell == NO_CELL:
            return cell
        scalars[layout.FREE_CELL] = cells[cell, layout.LATER_CELL]
    elif cells[cell, layout.BLOCK] & 1 != sources[source, layout.SOURCE_FLAGS] & layout.NEEDS_RAW:
        free_block(cells, arena, cell)
    cells[cell, layout.START], cells[cell, layout.END] = start_ns, cells[cell, layout.BLOCK] >> 1
    cells[cell, layout.LAST] = cells[cell, layout.COUNT] = 0
    return cell


@compile_inline
def _find_cell(state: State, source: np.uint64, index: np.uint64, time: int) -> np.uint64:
    """Return the series' cell for `time`, which may be new and empty, or NO_CELL if the pool is exhausted."""
    series, history, cells, window_ns = state[0], state[1], state[3], state[7][layout.WINDOW_NS]
    earlier, later = np.uint64(series[index, layout.CURRENT_CELL]), np.uint64(NO_CELL)
    while cells[earlier, layout.START] > time:
        earlier, later = np.uint64(cells[earlier, layout.EARLIER_CELL]), earlier
    if later == NO_CELL:
        later = np.uint64(cells[earlier, layout.LATER_CELL])
    while later != NO_CELL and cells[later, layout.START] <= time:
        earlier, later = later, np.uint64(cells[later, layout.LATER_CELL])
    cell = earlier
    if time - cells[earlier, layout.START] >= window_ns:
        cell = _add_cell(state, source, index, time - int(np.int64(np.uint64(time) % np.uint64(window_ns))))
        if cell == NO_CELL:
            return cell
        cells[cell, layout.EARLIER_CELL], cells[cell, layout.LATER_CELL] = earlier, later
        if earlier == NO_CELL:
            history[index, layout.EARLIEST_CELL] = cell
        else:
            cells[earlier, layout.LATER_CELL] = cell
        if later != NO_CELL:
            cells[later, layout.EARLIER_CELL] = cell
    series[index, layout.CURRENT_CELL] = cell
    return cell


@compile_inline
def _record_time(state: State, index: np.uint64, time: int, now: int, sealing_ns: int) -> None:
    """Note a timestamp for the series' event time, and queue the series if that may seal a window."""
    series, history, _, _, _, queue, _, scalars, _ = state
    if time > now:
        history[index, layout.AHEAD_COUNT] += 1
    else:
        series[index, layout.CALL_TIME] = max(series[index, layout.CALL_TIME], time)
    if time - series[index, layout.OPEN_TIME] >= sealing_ns and not history[index, layout.IS_QUEUED]:
        history[index, layout.IS_QUEUED], queue[scalars[layout.QUEUE_LENGTH]] = 1, index
        scalars[layout.QUEUE_LENGTH] += 1


@compile_inline
def _shift_readings(arena: IntArray, start: int, stop: int, distance: int, raw_offset: int) -> None:
    if start < stop:
        move_words(arena, start, stop, start + distance)
        if raw_offset:
            move_words(arena, start + raw_offset, stop + raw_offset, start + raw_offset + distance)


@compile_inline
def _insert_timestamp(state: State, source: np.uint64, index: np.uint64, cell: np.uint64, time: int, word: int) -> int:
    """Store a timestamp, and if required its value's `word`. Return an outcome, or minus the words that it needs."""
    _, history, sources, cells, arena = state[:5]
    block = cells[cell, layout.BLOCK]
    if cells[cell, layout.END] == cells[cell, layout.LIMIT]:
        if state[7][layout.RETENTION_NS] != NEVER:
            forget_timestamps(state, index, cell)
        has_raw = block & 1 if block else sources[source, layout.SOURCE_FLAGS] & layout.NEEDS_RAW
        needed_count = reserve_words(cells, arena, cell, int(np.int64(1)), has_raw)  # a literal would compile it twice
        if needed_count:
            return -needed_count
        block = cells[cell, layout.BLOCK]
    head, end, raw_offset = (
        block >> 1,
        cells[cell, layout.END],
        (cells[cell, layout.LIMIT] - (block >> 1)) * (block & 1),
    )
    position = end if time > cells[cell, layout.LAST] else find_position(arena, head, end, time)
    may_be_forgotten = position == head or cells[cell, layout.COUNT] > end - head
    if may_be_forgotten and time <= history[index, layout.LAST_TIME]:
        sources[source, layout.GAP_END] = max(sources[source, layout.GAP_END], time + 1)
        return LATE
    if position > head and arena[np.uint64(position - 1)] == time:
        return DUPLICATE
    if end - position > MAX_INSERTION_DISTANCE:
        return DEFERRED
    _shift_readings(arena, position, end, 1, raw_offset)
    arena[np.uint64(position + raw_offset)] = word
    arena[np.uint64(position)], cells[cell, layout.END] = time, end + 1
    cells[cell, layout.LAST] = max(cells[cell, layout.LAST], time)
    return ACCEPTED


@compile_inline
def _prefetch_rows(state: State, readings: Readings, row: np.uint64, line_count: int) -> None:
    """Start loading the series, the cell and the last timestamps of later rows, if their sources are scattered."""
    (series, _, _, cells, arena), (source_column, metric_column, _, _) = state[:5], readings
    last = row + np.uint64(3 * PREFETCH_DISTANCE)
    if last >= np.uint64(len(source_column)):
        return
    if line_count == 1 and np.uint64(source_column[last] - source_column[last - np.uint64(1)]) <= np.uint64(1):
        return
    metric_mask = np.uint64(-(len(metric_column) > 1))
    for stage in range(1, 4):
        ahead = row + np.uint64(stage * PREFETCH_DISTANCE)
        index = source_column[ahead] * len(state[8]) + metric_column[ahead & metric_mask]
        if stage == 3:
            prefetch(series, index * layout.SERIES_WIDTH)
        elif np.uint64(index) < np.uint64(len(series)):
            cell = series[np.uint64(index), layout.CURRENT_CELL]
            if stage == 2:
                prefetch(cells, cell * layout.CELL_WIDTH)
                prefetch(cells, cell * layout.CELL_WIDTH + 8)
            else:
                head, end = cells[np.uint64(cell), layout.BLOCK] >> 1, cells[np.uint64(cell), layout.END]
                for line in range(line_count):
                    prefetch(arena, max(end - 8 * line, head) if line else end)


@compile_inline
def _append_readings(state: State, readings: Readings, time_limits: tuple[int, int, int, int], first_row: int) -> int:
    """Reduce the valid readings that follow the newest one of their current cell. Return the first other row."""
    series, _, sources, cells, arena, _, _, scalars, is_angle = state
    source_column, metric_column, timestamps, values = readings
    _, earliest, now, latest = time_limits
    window_ns, sealing_ns = scalars[layout.WINDOW_NS], scalars[layout.WINDOW_NS] + scalars[layout.LATENESS_NS]
    moments, arena_values = cells.view(np.float64), arena.view(np.float64)
    metric_count, metric_mask = np.uint64(len(is_angle)), np.uint64(-(len(metric_column) > 1))
    for row in range(np.uint64(first_row), np.uint64(len(source_column))):
        _prefetch_rows(state, readings, np.uint64(row), 1)
        source, metric = np.uint64(source_column[row]), np.uint64(metric_column[np.uint64(row) & metric_mask])
        if source >= np.uint64(len(sources)) or metric >= metric_count:
            return int(np.int64(row))
        time, value, index = timestamps[row], values[row], source * metric_count + metric
        cell = np.uint64(series[index, layout.CURRENT_CELL])
        start_ns, end, limit = cells[cell, layout.START], cells[cell, layout.END], cells[cell, layout.LIMIT]
        if not (
            0 < cells[cell, layout.LAST] < time < start_ns + window_ns
            and start_ns >= earliest
            and start_ns >= series[index, layout.OPEN_TIME]
            and series[index, layout.FIRST_TIME] <= time <= latest
            and end < limit
            and abs(value) <= MAX_MAGNITUDE
        ):
            return int(np.int64(row))
        if cells[cell, layout.BLOCK] & 1:
            arena_values[np.uint64(end + limit - (cells[cell, layout.BLOCK] >> 1))] = value
        arena[np.uint64(end)] = cells[cell, layout.LAST] = time
        cells[cell, layout.END] = end + 1
        cells[cell, layout.COUNT] += 1
        add_value(moments, cell, value, is_angle[metric])
        _record_time(state, index, time, now, sealing_ns)
    return len(source_column)


@compile_inline
def _insert_reading(state: State, readings: Readings, time_limits: tuple[int, int, int, int], row: np.uint64) -> int:
    """Return the reading's outcome, _NEEDS_CELL, or minus the number of free words that it needs."""
    series, _, sources, cells, _, _, _, scalars, is_angle = state
    source_column, metric_column, timestamps, values = readings
    observable, earliest, now, latest = time_limits
    source, metric = (
        np.uint64(source_column[row]),
        np.uint64(metric_column[row if len(metric_column) > 1 else np.uint64(0)]),
    )
    time, value, index = timestamps[row], values[row], source * np.uint64(len(is_angle)) + metric
    if source >= np.uint64(len(sources)) or metric >= np.uint64(len(is_angle)):
        return UNKNOWN
    if series[index, layout.OPEN_TIME] == NEVER:
        return UNKNOWN
    if time < series[index, layout.FIRST_TIME] and observable <= time <= latest:
        series[index, layout.FIRST_TIME] = time
    outcome = ACCEPTED if abs(value) <= MAX_MAGNITUDE else OUT_OF_RANGE if abs(value) < math.inf else NON_FINITE
    if not max(earliest, series[index, layout.OPEN_TIME]) <= time <= latest:
        return outcome or (FUTURE if time > latest else LATE)
    cell = _find_cell(state, source, index, time)
    if cell == NO_CELL:
        return _NEEDS_CELL
    if outcome:
        if time > now:
            return outcome
        record_invalid_value(state, index, time)
    else:
        outcome = _insert_timestamp(state, source, index, cell, time, values.view(np.int64)[row])
        if outcome == ACCEPTED:
            if cells[cell, layout.COUNT]:
                add_value(cells.view(np.float64), cell, value, is_angle[metric])
            else:
                start_moments(cells.view(np.float64), cell, value, is_angle[metric])
            cells[cell, layout.COUNT] += 1
        elif outcome != DEFERRED:
            return outcome
    _record_time(state, index, time, now, scalars[layout.WINDOW_NS] + scalars[layout.LATENESS_NS])
    return outcome


@compile_kernel
def insert_readings(
    state: State, readings: Readings, time_limits: tuple[int, int, int, int], outcomes: OutcomeArray, row: int
) -> tuple[int, int]:
    """Reduce `readings` from `row` on, and write each refusal to `outcomes`.

    `time_limits` is the earliest time that counts as an observation, and the earliest valid, current and latest valid
    time. A series whose timestamp may seal a window is queued. Return the first row that remains, and how many free
    words of the arena it needs; with 0, it needs a cell.
    """
    while layout.has_widths(state):
        row = _append_readings(state, readings, time_limits, row)
        if row == len(outcomes):
            break
        _prefetch_rows(state, readings, np.uint64(row), PREFETCHED_LINE_COUNT)
        outcome = _insert_reading(state, readings, time_limits, np.uint64(row))
        if outcome < 0:
            return row, 0 if outcome == _NEEDS_CELL else -outcome
        outcomes[np.uint64(row)], row = outcome, row + 1
    return row, 0


@compile_kernel
def merge_readings(state: State, indices: IntArray, times: IntArray, values: FloatArray, first: int) -> tuple[int, int]:
    """Reduce DEFERRED readings, which are distinct and ascend by series and time. Return as `insert_readings` does."""
    _, history, _, cells, arena, _, _, scalars, is_angle = state
    cell = np.uint64(NO_CELL)
    while first < len(indices):
        if cell == NO_CELL or indices[first] != indices[first - 1]:
            cell = np.uint64(history[indices[first], layout.EARLIEST_CELL])
        while cells[cell, layout.START] + scalars[layout.WINDOW_NS] <= times[first]:
            cell = np.uint64(cells[cell, layout.LATER_CELL])
        stop = first + 1
        while stop < len(indices) and indices[stop] == indices[first] and times[stop] < cells[cell, layout.LAST]:
            stop += 1
        needed_count = reserve_words(cells, arena, cell, stop - first, cells[cell, layout.BLOCK] & 1)
        if needed_count:
            return first, needed_count
        head, end = cells[cell, layout.BLOCK] >> 1, cells[cell, layout.END]
        raw_offset = (cells[cell, layout.LIMIT] - head) * (cells[cell, layout.BLOCK] & 1)
        cells[cell, layout.END] += stop - first
        cells[cell, layout.COUNT] += stop - first
        for row in range(stop - 1, first - 1, -1):
            distance, position = row - first + 1, end
            while position > head and arena[np.uint64(position - 1)] > times[row]:
                position -= 1
            _shift_readings(arena, position, end, distance, raw_offset)
            end = position
            arena[end + distance - 1 + raw_offset] = values.view(np.int64)[row]
            arena[end + distance - 1] = times[row]
            add_value(cells.view(np.float64), cell, values[row], is_angle[indices[row] % len(is_angle)])
        first = stop
    return first, 0
