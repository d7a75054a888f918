"""A producer's per-reading loop, compiled with Numba. It reduces each reading into its cell on arrival.

Moments do not depend on the order of arrival, so only timestamps are kept, to detect duplicates. Only a source that a
user-defined leaf reads also keeps its values. Indices are unsigned, so that Numba emits no check for negative ones.
"""

import math

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.jumps import record_invalid_value
from ridethrough.client.producer.layout import NEVER, NO_CELL, State
from ridethrough.client.producer.reports import Outcome, OutcomeArray
from ridethrough.client.producer.segments import add_key, append_word, count_free_words
from ridethrough.client.producer.timestamps import close_run, count_needed_words, is_in_run
from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.model.fields import MAX_MAGNITUDE
from ridethrough.solver.jit import compile_inline, compile_kernel

_, LATE, FUTURE, NON_FINITE, OUT_OF_RANGE, DUPLICATE, UNKNOWN, _, _ = map(int, Outcome)


@compile_inline
def _find_cell(state: State, index: np.uint64, start_ns: int) -> np.uint64:
    """Return the series' cell of a window, which may be new and empty, or NO_CELL if the pool is exhausted."""
    series, history, cells, scalars = state[0], state[1], state[3], state[7]
    earlier, later = np.uint64(series[index, layout.CURRENT_CELL]), np.uint64(NO_CELL)
    while cells[earlier, layout.START] > start_ns:
        earlier, later = np.uint64(cells[earlier, layout.EARLIER_CELL]), earlier
    if later == NO_CELL:
        later = np.uint64(cells[earlier, layout.LATER_CELL])
    while later != NO_CELL and cells[later, layout.START] <= start_ns:
        earlier, later = later, np.uint64(cells[later, layout.LATER_CELL])
    cell = earlier
    if cells[earlier, layout.START] != start_ns:
        cell = np.uint64(scalars[layout.FREE_CELL])
        if cell == NO_CELL:
            return cell
        scalars[layout.FREE_CELL] = cells[cell, layout.LATER_CELL]
        cells[cell, layout.START], cells[cell, layout.EARLIER_CELL] = start_ns, earlier
        cells[cell, layout.LATER_CELL] = later
        cells[cell, layout.LAST] = cells[cell, layout.STEP] = cells[cell, layout.COUNT] = 0
        cells[cell, layout.RAW] = cells[cell, layout.UNORDERED] = cells[cell, layout.LONGEST_STEP] = 0
        if earlier == NO_CELL:
            history[index, layout.EARLIEST_CELL] = cell
        else:
            cells[earlier, layout.LATER_CELL] = cell
        if later != NO_CELL:
            cells[later, layout.EARLIER_CELL] = cell
    series[index, layout.CURRENT_CELL] = cell
    return cell


@compile_inline
def _add_unordered(state: State, source: np.uint64, index: np.uint64, cell: np.uint64, time: int) -> int:
    """Store a timestamp that is not after the cell's LAST, or return why it is refused."""
    history, sources, cells, arena = state[1:5]
    if time < history[index, layout.FORGOTTEN_TIME]:
        sources[source, layout.GAP_END] = max(sources[source, layout.GAP_END], time + 1)
        return LATE
    unordered = cells[cell, layout.UNORDERED]
    if not is_in_run(cells, arena, cell, time):
        cells[cell, layout.UNORDERED] = add_key(arena, unordered, time)
    cells[cell, layout.LONGEST_STEP] = max(cells[cell, layout.LONGEST_STEP], cells[cell, layout.FIRST] - time)
    cells[cell, layout.FIRST] = min(cells[cell, layout.FIRST], time)
    return DUPLICATE if cells[cell, layout.UNORDERED] == unordered else 0


@compile_kernel
def insert_readings(
    state: State,
    readings: tuple[IntArray, IntArray, IntArray, FloatArray],
    time_limits: tuple[int, int, int, int],
    outcomes: OutcomeArray,
    first_row: int,
) -> tuple[int, int]:
    """Reduce `readings` (sources, metrics or one metric, timestamps, values), and write each refusal to `outcomes`.

    `time_limits` is the earliest time that counts as an observation, and the earliest valid, current and latest valid
    time. A series whose timestamp may seal a window is queued. Return the first row that remains, and how many free
    words of the arena it needs; with 0, it needs a cell.
    """
    series, history, sources, cells, arena, queue, _, scalars, is_angle = state
    source_column, metric_column, timestamps, values = readings
    observable, earliest, now, latest = time_limits
    window_ns, sealing_ns = scalars[layout.WINDOW_NS], scalars[layout.WINDOW_NS] + scalars[layout.LATENESS_NS]
    moments, value_words = cells.view(np.float64), values.view(np.int64)
    metric_count, metric_stride, start_ns = np.uint64(len(is_angle)), np.uint64(len(metric_column) > 1), 0
    for row in range(np.uint64(first_row), np.uint64(len(source_column))):
        source, metric = np.uint64(source_column[row]), np.uint64(metric_column[np.uint64(row) * metric_stride])
        time, value, index = timestamps[row], values[row], source * metric_count + metric
        if source >= np.uint64(len(sources)) or metric >= metric_count or series[index, layout.OPEN_TIME] == NEVER:
            outcomes[row] = UNKNOWN
            continue
        open_time, is_valid = series[index, layout.OPEN_TIME], abs(value) <= MAX_MAGNITUDE
        if time < series[index, layout.FIRST_TIME] and observable <= time <= latest:
            series[index, layout.FIRST_TIME] = time
        if not is_valid:
            outcomes[row] = OUT_OF_RANGE if abs(value) < math.inf else NON_FINITE
        if not max(earliest, open_time) <= time <= latest:
            if is_valid:
                outcomes[row] = FUTURE if time > latest else LATE
            continue
        cell = np.uint64(series[index, layout.CURRENT_CELL])
        if np.uint64(time - cells[cell, layout.START]) >= np.uint64(window_ns):
            if np.uint64(time - start_ns) >= np.uint64(window_ns):
                start_ns = time - time % window_ns
            cell = _find_cell(state, index, start_ns)
            if cell == NO_CELL:
                return int(np.int64(row)), 0
        count, interval, step = cells[cell, layout.COUNT], time - cells[cell, layout.LAST], cells[cell, layout.STEP]
        has_raw = (
            cells[cell, layout.RAW] != 0 if count else sources[source, layout.SOURCE_FLAGS] & layout.NEEDS_RAW != 0
        )
        if not is_valid:
            if time > now:
                continue
            record_invalid_value(state, index, time)
        elif has_raw or interval <= 0 or (step and interval != step):
            if count_free_words(arena) < count_needed_words(cells, cell):
                return int(np.int64(row)), count_needed_words(cells, cell)
            if interval <= 0:
                outcomes[row] = _add_unordered(state, source, index, cell, time)
                if outcomes[row]:
                    continue
            elif step and interval != step:
                close_run(cells, arena, cell)
            if has_raw:
                raw = append_word(arena, cells[cell, layout.RAW], value_words[row])
                cells[cell, layout.RAW] = append_word(arena, raw, time)
        if time > now:
            history[index, layout.AHEAD_COUNT] += 1
        else:
            series[index, layout.CALL_TIME] = max(series[index, layout.CALL_TIME], time)
        if time - open_time >= sealing_ns and not history[index, layout.IS_QUEUED]:
            history[index, layout.IS_QUEUED], queue[scalars[layout.QUEUE_LENGTH]] = 1, index
            scalars[layout.QUEUE_LENGTH] += 1
        if not is_valid:
            continue
        x, y = (math.cos(value), math.sin(value)) if is_angle[metric] else (value, 0.0)
        cells[cell, layout.COUNT] = count + 1
        if not count:
            cells[cell, layout.FIRST] = cells[cell, layout.LAST] = cells[cell, layout.RUN_START] = time
            moments[cell, layout.SUM] = moments[cell, layout.MINIMUM] = moments[cell, layout.MAXIMUM] = value
            moments[cell, layout.X_ORIGIN], moments[cell, layout.X_SUM], moments[cell, layout.SQUARES] = x, 0.0, 0.0
            moments[cell, layout.Y_ORIGIN], moments[cell, layout.Y_SUM] = y, 0.0
            continue
        if interval > 0:
            cells[cell, layout.LAST], cells[cell, layout.STEP] = time, interval
        minimum, maximum = moments[cell, layout.MINIMUM], moments[cell, layout.MAXIMUM]
        moments[cell, layout.SUM] += value
        moments[cell, layout.MINIMUM] = value if value < minimum else minimum
        moments[cell, layout.MAXIMUM] = value if value > maximum else maximum
        x -= moments[cell, layout.X_ORIGIN]
        moments[cell, layout.X_SUM] += x
        moments[cell, layout.SQUARES] += x * x
        if is_angle[metric]:
            y -= moments[cell, layout.Y_ORIGIN]
            moments[cell, layout.Y_SUM] += y
            moments[cell, layout.SQUARES] += y * y
    return len(source_column), 0
