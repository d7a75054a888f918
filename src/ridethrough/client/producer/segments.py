"""Growable lists and hash sets of int64 in one arena, for Numba kernels.

A *segment* is one word: its offset in the arena, shifted by 32 bits, and its length. 0 is the empty segment. Its
capacity is the least power of two that holds its length, or twice that for a set. The arena starts with the head of a
free list for each capacity. Kernels never allocate, so a caller first ensures room with `count_free_words`.
"""

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

MIN_SIZE_CLASS = 3  # a cache line
ARENA_END, USED_WORD_COUNT = 0, 1  # the header's word for each size class follows
HEADER_WIDTH = 40
LENGTH_BITS = 32
LENGTH_MASK = (1 << LENGTH_BITS) - 1
MAX_ARENA_WORDS = 1 << 31


@compile_inline
def _find_size_class(length: int) -> int:
    size_class = MIN_SIZE_CLASS
    while 1 << size_class < length:
        size_class += 1
    return size_class


@compile_inline
def _is_full(segment: int) -> bool:
    length = segment & LENGTH_MASK
    return segment == 0 or (length >= 1 << MIN_SIZE_CLASS and length & length - 1 == 0)


@compile_inline
def _allocate_block(arena: IntArray, size_class: int) -> int:
    offset: int = arena[size_class]
    if offset:
        arena[size_class] = arena[np.uint64(offset)]
    else:
        offset = arena[ARENA_END]
        arena[ARENA_END] += 1 << size_class
    arena[USED_WORD_COUNT] += 1 << size_class
    return offset


@compile_inline
def count_free_words(arena: IntArray) -> int:
    return int(len(arena) - arena[ARENA_END])


@compile_inline
def free_segment(arena: IntArray, segment: int, is_set: bool) -> None:
    if segment:
        size_class = _find_size_class(segment & LENGTH_MASK) + is_set
        arena[np.uint64(segment >> LENGTH_BITS)], arena[size_class] = arena[size_class], segment >> LENGTH_BITS
        arena[USED_WORD_COUNT] -= 1 << size_class


@compile_inline
def clear_list(arena: IntArray, segment: int) -> int:
    """Return an empty list. It keeps a block of the least size, because a free list misses the cache."""
    if segment & LENGTH_MASK <= 1 << MIN_SIZE_CLASS:
        return segment & ~LENGTH_MASK
    free_segment(arena, segment, False)
    return 0


@compile_kernel
def _grow_list(arena: IntArray, segment: int) -> int:
    length = segment & LENGTH_MASK
    offset = _allocate_block(arena, _find_size_class(length + 1))
    for index in range(length):
        arena[np.uint64(offset + index)] = arena[np.uint64((segment >> LENGTH_BITS) + index)]
    free_segment(arena, segment, False)
    return offset << LENGTH_BITS | length


@compile_inline
def append_word(arena: IntArray, segment: int, word: int) -> int:
    """Return the longer list. It takes at most `2 * length + 8` free words."""
    if _is_full(segment):
        segment = _grow_list(arena, segment)
    arena[np.uint64((segment >> LENGTH_BITS) + (segment & LENGTH_MASK))] = word
    return segment + 1


@compile_inline
def _probe_set(arena: IntArray, offset: int, size_class: int, key: int) -> np.uint64:
    """Return the index of `key`, or of the empty word at which to insert it."""
    mixed = np.uint64(key) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ mixed >> np.uint64(32)) * np.uint64(0xBF58476D1CE4E5B9)
    position, mask = mixed >> np.uint64(64 - size_class), np.uint64((1 << size_class) - 1)
    while arena[np.uint64(offset) + position] != 0 and arena[np.uint64(offset) + position] != key:
        position = position + np.uint64(1) & mask
    return np.uint64(offset) + position


@compile_kernel
def add_key(arena: IntArray, segment: int, key: int) -> int:
    """Return the set with the nonzero `key`, or `segment` if it has it. It takes at most `4 * length + 16` words."""
    offset, length = segment >> LENGTH_BITS, segment & LENGTH_MASK
    size_class = _find_size_class(length) + 1
    if length and arena[_probe_set(arena, offset, size_class, key)]:
        return segment
    if _is_full(segment):
        previous_words = arena[offset : offset + (2 * length)]
        size_class = _find_size_class(length + 1) + 1
        offset = _allocate_block(arena, size_class)
        for index in range(offset, offset + (1 << size_class)):
            arena[np.uint64(index)] = 0
        for word in previous_words:
            if word:
                arena[_probe_set(arena, offset, size_class, word)] = word
        free_segment(arena, segment, True)
    arena[_probe_set(arena, offset, size_class, key)] = key
    return offset << LENGTH_BITS | length + 1


@compile_inline
def has_key(arena: IntArray, segment: int, key: int) -> bool:
    size_class = _find_size_class(segment & LENGTH_MASK) + 1
    return bool(segment != 0 and arena[_probe_set(arena, segment >> LENGTH_BITS, size_class, key)] != 0)


@compile_inline
def list_set_words(segment: int) -> range:
    """Return the indices of a set's words, each of which is a key or 0."""
    offset = segment >> LENGTH_BITS
    return range(offset, offset + (2 << _find_size_class(segment & LENGTH_MASK) if segment else 0))
