"""The timestamps of a cell, by which a producer detects duplicates. Compiled with Numba.

Evenly spaced timestamps form a *run*. The cell holds the latest run, and each earlier one takes one word of a list. A
timestamp that arrives after a later one is searched in the runs, and otherwise joins the cell's hash set.
"""

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.layout import MAX_STEP_COUNT, NO_CELL, STEP_COUNT_BITS, State
from ridethrough.client.producer.segments import (
    LENGTH_BITS,
    LENGTH_MASK,
    add_key,
    append_word,
    count_free_words,
    free_segment,
    has_key,
    list_set_words,
)
from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel


@compile_inline
def count_needed_words(cells: IntArray, cell: np.uint64) -> int:
    """Return how many free words of the arena suffice to add a reading to `cell`, or to rebuild its segments."""
    lengths = (cells[cell, layout.RUNS] & LENGTH_MASK) + (cells[cell, layout.UNORDERED] & LENGTH_MASK)
    lengths += (cells[cell, layout.RAW] & LENGTH_MASK) + (cells[cell, layout.COUNT] >> STEP_COUNT_BITS)
    return int(8 * lengths + 64)


@compile_inline
def close_run(cells: IntArray, arena: IntArray, cell: np.uint64) -> None:
    runs, step, start_ns = cells[cell, layout.RUNS], cells[cell, layout.STEP], cells[cell, layout.START]
    offset, end = cells[cell, layout.RUN_START] - start_ns, cells[cell, layout.LAST] - start_ns
    if not runs & LENGTH_MASK:
        runs = append_word(arena, runs, offset << STEP_COUNT_BITS)
    while offset < end:
        step_count = 1 if offset + step == end else min((end - offset) // step, MAX_STEP_COUNT)
        offset += step * step_count
        runs = append_word(arena, runs, offset << STEP_COUNT_BITS | step_count)
    cells[cell, layout.RUNS], cells[cell, layout.RUN_START] = runs, cells[cell, layout.LAST]
    cells[cell, layout.LONGEST_STEP] = max(cells[cell, layout.LONGEST_STEP], step)


@compile_inline
def is_in_run(cells: IntArray, arena: IntArray, cell: np.uint64, time: int) -> bool:
    """`time` is at most the cell's LAST."""
    if time >= cells[cell, layout.RUN_START]:
        return bool((time - cells[cell, layout.RUN_START]) % max(cells[cell, layout.STEP], 1) == 0)
    runs, offset = cells[cell, layout.RUNS], time - cells[cell, layout.START]
    first = runs >> LENGTH_BITS
    if not runs & LENGTH_MASK or offset < arena[np.uint64(first)] >> STEP_COUNT_BITS:
        return False
    low, high = first + 1, first + (runs & LENGTH_MASK) - 1
    while low < high:
        middle = (low + high) >> 1
        is_before = arena[np.uint64(middle)] >> STEP_COUNT_BITS < offset
        low, high = middle + 1 if is_before else low, high if is_before else middle
    start, end = arena[np.uint64(low - 1)] >> STEP_COUNT_BITS, arena[np.uint64(low)]
    return bool((offset - start) * (end & MAX_STEP_COUNT) % ((end >> STEP_COUNT_BITS) - start) == 0)


@compile_kernel
def has_timestamps(state: State, index: int, times: IntArray) -> bool:
    """Whether the series `index` has all of `times`, which are of one window. A forgotten one is not found."""
    cells, arena = state[3], state[4]
    cell = np.uint64(state[1][index, layout.EARLIEST_CELL])
    while cell != NO_CELL and cells[cell, layout.LAST] < times[0]:
        cell = np.uint64(cells[cell, layout.LATER_CELL])
    for time in times:
        if not cells[cell, layout.START] <= time <= cells[cell, layout.LAST]:
            return False
        if not (is_in_run(cells, arena, cell, time) or has_key(arena, cells[cell, layout.UNORDERED], time)):
            return False
    return True


@compile_inline
def _forget_cell(cells: IntArray, arena: IntArray, cell: np.uint64, limit_ns: int) -> None:
    runs, unordered = cells[cell, layout.RUNS], cells[cell, layout.UNORDERED]
    first, end = runs >> LENGTH_BITS, (runs >> LENGTH_BITS) + (runs & LENGTH_MASK)
    while first + 1 < end and (arena[first + 1] >> STEP_COUNT_BITS) + cells[cell, layout.START] < limit_ns:
        first += 1
    kept_runs = kept_keys = 0
    for word in range(first, end):
        kept_runs = append_word(arena, kept_runs, arena[word])
    for word in list_set_words(unordered):
        if arena[word] >= limit_ns:
            kept_keys = add_key(arena, kept_keys, arena[word])
    cells[cell, layout.RUNS], cells[cell, layout.UNORDERED] = kept_runs, kept_keys
    free_segment(arena, runs, False)
    free_segment(arena, unordered, True)


@compile_kernel
def forget_timestamps(state: State, retention_ns: int, first_index: int) -> tuple[int, int]:
    """Drop the timestamps that are `retention_ns` behind their series' event time, except where values are kept too.

    Return the first series that remains, and how many free words of the arena it needs.
    """
    series, history, _, cells, arena = state[:5]
    for index in range(first_index, len(series)):
        limit_ns = max(series[index, layout.CALL_TIME], history[index, layout.EVENT_TIME]) - retention_ns
        cell = np.uint64(history[index, layout.EARLIEST_CELL])
        while cell != NO_CELL and cells[cell, layout.START] < limit_ns:
            if (cells[cell, layout.RUNS] & LENGTH_MASK or cells[cell, layout.UNORDERED]) and not cells[
                cell, layout.RAW
            ]:
                if count_free_words(arena) < count_needed_words(cells, cell):
                    return index, count_needed_words(cells, cell)
                _forget_cell(cells, arena, cell, limit_ns)
                history[index, layout.FORGOTTEN_TIME] = max(history[index, layout.FORGOTTEN_TIME], limit_ns)
            cell = np.uint64(cells[cell, layout.LATER_CELL])
    return len(series), 0


@compile_kernel
def find_newest_times(state: State, selected: IntArray, newest: IntArray) -> None:
    """Write the newest timestamp that each of the `selected` sources has had accepted, or 0."""
    series, history, _, cells = state[:4]
    for position in range(len(selected)):
        time = 0
        for index in range(selected[position] * len(state[8]), (selected[position] + 1) * len(state[8])):
            cell, time = series[index, layout.CURRENT_CELL], max(time, history[index, layout.LAST_TIME])
            while cells[cell, layout.EARLIER_CELL] != NO_CELL and not cells[cell, layout.COUNT]:
                cell = cells[cell, layout.EARLIER_CELL]
            while cell != NO_CELL:
                cell, time = cells[cell, layout.LATER_CELL], max(time, cells[cell, layout.LAST])
        newest[position] = time
