"""A producer's per-reading loop, compiled with Numba. It reduces each reading on arrival.

A *series* is one source's readings of one metric, and a *cell* has its moments for one window. Moments do not depend on
the order of arrival, so only timestamps are kept, to detect duplicates:

- Evenly spaced timestamps form a *run*. The cell holds the latest run, and each earlier one takes one word of a list.
- A timestamp that arrives after a later one is searched in the runs, and otherwise joins the cell's hash set.
- Only a source that a user-defined leaf reads also keeps its values.

Indices are unsigned in the hot loops, so that Numba emits no check for negative ones.
"""

import math

import numpy as np
from numpy.typing import NDArray

from ridethrough.client.producer.reports import Outcome
from ridethrough.client.producer.tables.segments import (
    LENGTH_BITS,
    LENGTH_MASK,
    add_key,
    append_word,
    count_free_words,
)
from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.fields import MAX_MAGNITUDE
from ridethrough.solver.jit import compile_inline, compile_kernel

# The series, sources and cells, the arena of their segments, the queue, the counters, and which metrics are angles.
State = tuple[IntArray, IntArray, IntArray, IntArray, IntArray, IntArray, BoolArray]

NEVER = np.iinfo(np.int64).max
NO_CELL = 0  # that row of the pool stays 0
LATE, FUTURE, DUPLICATE, UNKNOWN = map(int, (Outcome.LATE, Outcome.FUTURE, Outcome.DUPLICATE, Outcome.UNKNOWN))
NON_FINITE, OUT_OF_RANGE = int(Outcome.NON_FINITE), int(Outcome.OUT_OF_RANGE)

# A series has its latest cell, the start of its source's first unsealed window (NEVER if it is not in the pipeline),
# and its first observed time. OTHER_TIME is the newest timestamp in no cell: of an invalid value, or a removed cell.
LATEST_CELL, OPEN_TIME, FIRST_TIME, OTHER_TIME, SERIES_WIDTH = range(5)
# No window of a source that starts before GAP_END is whole. NEXT_WINDOW is the first that it has not reported.
NEXT_WINDOW, GAP_END, REQUIRED_COUNT, DECLARED_COUNT, NEEDS_RAW, IS_QUEUED, SOURCE_WIDTH = range(7)
(
    START,  # of the window
    LAST,  # the newest timestamp
    STEP,  # of the latest run; 0 while the cell has fewer than two timestamps in order
    COUNT,
    SUM,
    MINIMUM,
    MAXIMUM,
    X_ORIGIN,  # the first point; differences from it are exact where readings are close, so their squares do not cancel
    X_SUM,
    SQUARES,
    RUN_START,  # of the latest run, which is also the end of the previous one
    RUNS,  # a list: the first timestamp and the end of each earlier run, as an offset with a number of steps
    UNORDERED,  # a set of timestamps
    RAW,  # a list: each reading's value and timestamp
    NEXT_CELL,  # of an earlier window, or in the free list
    Y_ORIGIN,
    Y_SUM,  # only a pipeline with angles has this column
) = range(17)
STEP_COUNT_BITS = 16  # the other 47 hold an offset in the longest window
MAX_STEP_COUNT = (1 << STEP_COUNT_BITS) - 1
FREE_CELL, QUEUE_LENGTH, UNSEALED_COUNT, COUNTER_WIDTH = range(4)


@compile_inline
def _close_run(cells: IntArray, arena: IntArray, cell: np.uint64) -> None:
    runs, step = cells[cell, RUNS], cells[cell, STEP]
    offset, end = cells[cell, RUN_START] - cells[cell, START], cells[cell, LAST] - cells[cell, START]
    if not runs & LENGTH_MASK:
        runs = append_word(arena, runs, offset << STEP_COUNT_BITS)
    while offset < end:
        step_count = 1 if offset + step == end else min((end - offset) // step, MAX_STEP_COUNT)
        offset += step * step_count
        runs = append_word(arena, runs, offset << STEP_COUNT_BITS | step_count)
    cells[cell, RUNS], cells[cell, RUN_START] = runs, cells[cell, LAST]


@compile_inline
def _is_in_run(cells: IntArray, arena: IntArray, cell: np.uint64, time: int) -> bool:
    """`time` is at most the cell's LAST."""
    if time >= cells[cell, RUN_START]:
        return bool((time - cells[cell, RUN_START]) % max(cells[cell, STEP], 1) == 0)
    first, offset = cells[cell, RUNS] >> LENGTH_BITS, time - cells[cell, START]
    if not cells[cell, RUNS] & LENGTH_MASK or offset < arena[np.uint64(first)] >> STEP_COUNT_BITS:
        return False
    low, high = first + 1, first + (cells[cell, RUNS] & LENGTH_MASK) - 1
    while low < high:
        middle = (low + high) >> 1
        is_before = arena[np.uint64(middle)] >> STEP_COUNT_BITS < offset
        low, high = middle + 1 if is_before else low, high if is_before else middle
    start, end = arena[np.uint64(low - 1)] >> STEP_COUNT_BITS, arena[np.uint64(low)]
    return bool((offset - start) * (end & MAX_STEP_COUNT) % ((end >> STEP_COUNT_BITS) - start) == 0)


@compile_inline
def _find_cell(series: IntArray, cells: IntArray, counters: IntArray, index: np.uint64, start_ns: int) -> np.uint64:
    """Return the series' cell of a window, which may be new and empty, or NO_CELL if the pool is exhausted."""
    later, cell = np.uint64(NO_CELL), np.uint64(series[index, LATEST_CELL])
    while cells[cell, START] > start_ns:
        later, cell = cell, np.uint64(cells[cell, NEXT_CELL])
    if cells[cell, START] == start_ns:
        return cell
    added = np.uint64(counters[FREE_CELL])
    if added != NO_CELL:
        counters[FREE_CELL] = cells[added, NEXT_CELL]
        cells[added, START], cells[added, NEXT_CELL] = start_ns, cell
        cells[added, LAST] = cells[added, STEP] = cells[added, COUNT] = 0
        cells[added, UNORDERED] = cells[added, RAW] = 0
        if later == NO_CELL:
            series[index, LATEST_CELL] = added
        else:
            cells[later, NEXT_CELL] = added
    return added


@compile_kernel
def insert_readings(
    state: State,
    readings: tuple[IntArray, IntArray, IntArray, FloatArray],
    time_limits: tuple[int, int, int, int],
    window_ns: int,
    lateness_ns: int,
    outcomes: NDArray[np.uint8],
    first_row: int,
) -> tuple[int, int]:
    """Reduce `readings` (sources, metrics or one metric, timestamps, values), and write each refusal to `outcomes`.

    `time_limits` is the earliest time that counts as an observation, and the earliest valid, current and latest valid
    time. A source whose timestamp may seal a window is queued. Return the first row that remains, and how many free
    words of the arena it needs; with 0, it needs a cell.
    """
    series, sources, cells, arena, queue, counters, is_angle = state
    source_column, metric_column, timestamps, values = readings
    observable, earliest, now, latest = time_limits
    moments, value_words = cells.view(np.float64), values.view(np.int64)
    metric_count, metric_stride, start_ns = np.uint64(len(is_angle)), np.uint64(len(metric_column) > 1), 0
    for row in range(np.uint64(first_row), np.uint64(len(source_column))):
        source, metric = np.uint64(source_column[row]), np.uint64(metric_column[np.uint64(row) * metric_stride])
        time, value, index = timestamps[row], values[row], source * metric_count + metric
        if source >= np.uint64(len(sources)) or metric >= metric_count or series[index, OPEN_TIME] == NEVER:
            outcomes[row] = UNKNOWN
            continue
        open_time, is_valid = series[index, OPEN_TIME], abs(value) <= MAX_MAGNITUDE
        if time < series[index, FIRST_TIME] and observable <= time <= latest:
            series[index, FIRST_TIME] = time
        if open_time + window_ns + lateness_ns <= time <= latest and not sources[source, IS_QUEUED]:
            sources[source, IS_QUEUED], queue[counters[QUEUE_LENGTH]] = 1, source
            counters[QUEUE_LENGTH] += 1
        if not (is_valid and max(earliest, open_time) <= time <= latest):
            if is_valid:
                outcomes[row] = FUTURE if time > latest else LATE
            else:
                outcomes[row] = OUT_OF_RANGE if abs(value) < math.inf else NON_FINITE
                series[index, OTHER_TIME] = max(series[index, OTHER_TIME], time if time <= now else 0)
            continue
        cell = np.uint64(series[index, LATEST_CELL])
        if np.uint64(time - cells[cell, START]) >= np.uint64(window_ns):
            if np.uint64(time - start_ns) >= np.uint64(window_ns):
                start_ns = time - time % window_ns
            cell = _find_cell(series, cells, counters, index, start_ns)
            if cell == NO_CELL:
                return int(np.int64(row)), 0
        x, y = (math.cos(value), math.sin(value)) if is_angle[metric] else (value, 0.0)
        count, interval, step = cells[cell, COUNT], time - cells[cell, LAST], cells[cell, STEP]
        has_raw = cells[cell, RAW] != 0 if count else sources[source, NEEDS_RAW] != 0
        if has_raw or interval <= 0 or (step and interval != step):
            needed_count = 8 * (cells[cell, RAW] & LENGTH_MASK) + 4 * (cells[cell, RUNS] & LENGTH_MASK)
            needed_count += 4 * (cells[cell, UNORDERED] & LENGTH_MASK) + 8 * (count >> STEP_COUNT_BITS) + 64
            if count_free_words(arena) < needed_count:
                return int(np.int64(row)), needed_count
            if interval <= 0:
                unordered = cells[cell, UNORDERED]
                if not _is_in_run(cells, arena, cell, time):
                    cells[cell, UNORDERED] = add_key(arena, unordered, time)
                if cells[cell, UNORDERED] == unordered:
                    outcomes[row] = DUPLICATE
                    continue
            elif step and interval != step:
                _close_run(cells, arena, cell)
            if has_raw:
                cells[cell, RAW] = append_word(arena, append_word(arena, cells[cell, RAW], value_words[row]), time)
        cells[cell, COUNT] = count + 1
        if not count:
            cells[cell, LAST] = cells[cell, RUN_START] = time
            moments[cell, SUM] = moments[cell, MINIMUM] = moments[cell, MAXIMUM] = value
            moments[cell, X_ORIGIN], moments[cell, X_SUM], moments[cell, SQUARES] = x, 0.0, 0.0
            if is_angle[metric]:
                moments[cell, Y_ORIGIN], moments[cell, Y_SUM] = y, 0.0
            continue
        if interval > 0:
            cells[cell, LAST], cells[cell, STEP] = time, interval
        moments[cell, SUM] += value
        moments[cell, MINIMUM] = value if value < moments[cell, MINIMUM] else moments[cell, MINIMUM]
        moments[cell, MAXIMUM] = value if value > moments[cell, MAXIMUM] else moments[cell, MAXIMUM]
        x -= moments[cell, X_ORIGIN]
        moments[cell, X_SUM] += x
        moments[cell, SQUARES] += x * x
        if is_angle[metric]:
            y -= moments[cell, Y_ORIGIN]
            moments[cell, Y_SUM] += y
            moments[cell, SQUARES] += y * y
    return len(source_column), 0
