"""The timestamps of a cell, by which a producer detects duplicates and jumps. Compiled with Numba.

They ascend in a block of the arena, whose size is a power of two. If a user-defined leaf reads the source, the block's
second half has the values. The arena starts with the head of a free list for each size. Kernels never allocate: one
that lacks room returns how many free words it needs.
"""

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.intrinsics import move_words
from ridethrough.client.producer.jumps import record_timestamps
from ridethrough.client.producer.layout import NO_CELL, State
from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

MIN_SIZE_CLASS = 3  # a cache line
ARENA_END, USED_WORD_COUNT = 0, 1  # the header's word for each size class follows
HEADER_WIDTH = 48
MIN_FORGETTING_LENGTH = 256  # a shorter list would free little memory
MAX_LINEAR_SEARCH = 64  # loads that do not depend on each other are faster than a binary search up to this length


@compile_inline
def _find_size_class(word_count: int) -> int:
    size_class = MIN_SIZE_CLASS
    while 1 << size_class < word_count:
        size_class += 1
    return size_class


@compile_inline
def free_block(cells: IntArray, arena: IntArray, cell: np.uint64) -> None:
    block = cells[cell, layout.BLOCK]
    if block:
        size_class = _find_size_class(cells[cell, layout.LIMIT] - (block >> 1) << (block & 1))
        arena[np.uint64(block >> 1)], arena[size_class] = arena[size_class], block >> 1
        arena[USED_WORD_COUNT] -= 1 << size_class
        cells[cell, layout.BLOCK] = cells[cell, layout.END] = cells[cell, layout.LIMIT] = 0


@compile_kernel
def reserve_words(cells: IntArray, arena: IntArray, cell: np.uint64, count: int, has_raw: int) -> int:
    """Make room for `count` more timestamps. Return 0, or the number of free words that this needs."""
    head, limit = cells[cell, layout.BLOCK] >> 1, cells[cell, layout.LIMIT]
    length = cells[cell, layout.END] - head
    if head + length + count <= limit:
        return 0
    size_class = _find_size_class(length + count << has_raw)
    target: int = arena[size_class]
    if target:
        arena[size_class] = arena[target]
    elif arena[ARENA_END] + (1 << size_class) > len(arena):
        return 1 << size_class
    else:
        target, arena[ARENA_END] = arena[ARENA_END], arena[ARENA_END] + (1 << size_class)
    arena[USED_WORD_COUNT] += 1 << size_class
    target_limit = target + (1 << size_class - has_raw)
    move_words(arena, head, head + length, target)
    move_words(arena, limit, limit + length * has_raw, target_limit)
    free_block(cells, arena, cell)
    cells[cell, layout.BLOCK], cells[cell, layout.END] = target << 1 | has_raw, target + length
    cells[cell, layout.LIMIT] = target_limit
    return 0


@compile_inline
def find_position(arena: IntArray, start: int, stop: int, time: int) -> int:
    """Return the index of the first timestamp in [start, stop) that is after `time`, or `stop`."""
    while stop - start > MAX_LINEAR_SEARCH:
        middle = max((start + stop) >> 1, stop - 8) if arena[np.uint64(stop - 9)] <= time else (start + stop) >> 1
        is_after = arena[np.uint64(middle - 1)] > time
        start, stop = start if is_after else middle, middle - 1 if is_after else stop
    position = start
    for word in range(np.uint64(start), np.uint64(stop)):
        position += arena[word] <= time
    return position


@compile_kernel
def forget_timestamps(state: State, index: np.uint64, cell: np.uint64) -> None:
    """Drop the timestamps that are RETENTION_NS behind the series' event time, if that frees a part of the block."""
    series, history, _, cells, arena, _, _, scalars, _ = state
    head, end = cells[cell, layout.BLOCK] >> 1, cells[cell, layout.END]
    if end - head >= MIN_FORGETTING_LENGTH and not (cells[cell, layout.BLOCK] & 1 or cells[cell, layout.EARLIER_CELL]):
        event_time = max(series[index, layout.CALL_TIME], history[index, layout.EVENT_TIME])
        stop = find_position(arena, head, end - 1, event_time - scalars[layout.RETENTION_NS] - 1)
        if 8 * (stop - head) >= end - head:
            record_timestamps(state, index, head, stop)
            move_words(arena, stop, end, head)
            cells[cell, layout.END] -= stop - head


@compile_kernel
def has_timestamps(state: State, index: int, times: IntArray) -> bool:
    """Whether the series `index` has all of `times`, which are of one window. A forgotten one is not found."""
    cells, arena = state[3], state[4]
    cell = np.uint64(state[1][index, layout.EARLIEST_CELL])
    while cell != NO_CELL and cells[cell, layout.LAST] < times[0]:
        cell = np.uint64(cells[cell, layout.LATER_CELL])
    head, found_count = cells[cell, layout.BLOCK] >> 1, 0
    for time in times:
        position = find_position(arena, head, cells[cell, layout.END], time)
        found_count += position > head and arena[position - 1] == time
    return found_count == len(times)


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
