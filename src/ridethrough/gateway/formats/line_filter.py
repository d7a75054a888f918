"""Splits JSON lines, and finds those of shed sources and expired windows without parsing them.

A line that the filter does not understand, for example because of an escape sequence, is kept.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.gateway.formats.name_table import ByteArray, find_names
from ridethrough.gateway.formats.readings import EXPIRED, SHED, Schema
from ridethrough.gateway.native import BLOCK_SIZE, count_trailing_zeros, load_word, match_bytes, swap_bytes
from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

KEPT = 0
MAX_LINE_BYTES = 2**16
_MIN_LINE_BYTES = len('{"source":"","timestamp_ns":0,"value":0}')
_QUOTE, _COLON, _SPACE, _OPENING_BRACE, _CLOSING_BRACE, _ZERO, _NINE, _NEWLINE, _RETURN, _BACKSLASH = b'": {}09\n\r\\'
_SOURCE_KEY, _TIMESTAMP_KEY = (  # each as its first eight bytes, its last eight bytes and its size
    (*np.frombuffer(key[:8] + key[-8:], np.int64).tolist(), len(key)) for key in (b'"source"', b'"timestamp_ns"')
)
_TIMESTAMP_DIGITS = 19


class Lines(NamedTuple):
    starts: IntArray
    ends: IntArray
    has_inner_brace: bool  # a line is not one pair of braces, so it may be truncated or have a second reading


def split_lines(data: ByteArray) -> Lines | None:
    """Return the lines that are not empty, or None if one is too short or too long for a reading."""
    if len(data) < BLOCK_SIZE:
        data = np.frombuffer(data.tobytes().ljust(BLOCK_SIZE, b"\n"), np.uint8)
    starts, ends = np.empty((2, len(data) // _MIN_LINE_BYTES), np.int64)
    count, has_inner_brace = _split_lines(data, starts, ends)
    return None if count < 0 else Lines(starts[:count], ends[:count], has_inner_brace)


def mark_skipped_lines(data: ByteArray, lines: Lines, schema: Schema, expiry_ms: int) -> IndexArray:
    """Return KEPT, SHED or EXPIRED for each line. `expiry_ms` may be 0."""
    outcomes = np.zeros(len(lines.starts), np.int32)
    if lines.has_inner_brace or len(data) < BLOCK_SIZE:
        return outcomes
    if expiry_ms:
        _mark_expired_lines(data, lines.starts, lines.ends, np.frombuffer(b"%013d" % expiry_ms, np.uint8), outcomes)
    if len(schema.is_shed) and not (expiry_ms and outcomes.all()):
        name_starts, name_ends = np.empty((2, len(outcomes)), np.int64)
        _find_source_names(data, lines.starts, lines.ends, name_starts, name_ends)
        sources = find_names(schema.source_table, data, name_starts, name_ends)
        _apply_source_rules(sources, schema.is_shed, outcomes)
    return outcomes


@compile_kernel
def _split_lines(data: ByteArray, starts: IntArray, ends: IntArray) -> tuple[int, bool]:
    start = count = braces = returns = continuations = opening_count = 0
    for block in range(0, len(data) + 1, BLOCK_SIZE):
        after_braces, after_returns = int(braces < 0), int(returns < 0)  # from the previous block's last byte
        newlines, returns = match_bytes(data, block, _NEWLINE), match_bytes(data, block, _RETURN)
        openings, braces = match_bytes(data, block, _OPENING_BRACE), match_bytes(data, block, _CLOSING_BRACE)
        if block + BLOCK_SIZE > len(data):
            newlines |= 1 << len(data) - block
        continuations |= ((after_braces | braces << 1) & ~returns | after_returns | returns << 1) & ~newlines
        while newlines:
            line_openings = openings & (newlines ^ newlines - 1)
            openings, opening_count = openings ^ line_openings, opening_count + _count_up_to_two(line_openings)
            end, newlines = block + count_trailing_zeros(newlines), newlines & newlines - 1
            if _MIN_LINE_BYTES <= end - start < MAX_LINE_BYTES:
                starts[np.uint64(count)], ends[np.uint64(count)], count = start, end, count + 1
                last = end - 1 - int(data[np.uint64(end - 1)] == _RETURN)
                continuations |= int(opening_count != 1 or data[np.uint64(last)] != _CLOSING_BRACE)
            elif end > start and end > start + (data[start] == _RETURN):
                return -1, False
            start, opening_count = end + 1, 0
        opening_count += _count_up_to_two(openings)
    return count, continuations != 0


@compile_inline
def _count_up_to_two(bits: int) -> int:
    return int(bits != 0) + int(bits & bits - 1 != 0)


@compile_inline
def _is_key(data: ByteArray, key: tuple[int, ...], position: int, end: int) -> bool:
    colon = position + key[2]
    if colon + 2 >= end or load_word(data, position) != key[0] or load_word(data, colon - 8) != key[1]:
        return False
    return bool(data[np.uint64(colon)] == _COLON and data[position - 1] != _BACKSLASH)


@compile_inline
def _find_value(data: ByteArray, key: tuple[int, ...], start: int, end: int, offset: int) -> tuple[int, int]:
    """Return the start of the value of `key`, or `end`, and the key's offset.

    `offset` is tried first.
    """
    position = start + offset
    if not _is_key(data, key, position, end):
        position = start
        while position < end and not _is_key(data, key, position, end):
            candidates = match_bytes(data, position + 1, _QUOTE) & match_bytes(data, position + 2, key[0] >> 8 & 255)
            position += 1 + count_trailing_zeros(candidates)
        if position >= end:
            return end, offset
    value_start = position + key[2] + 1
    return value_start + int(data[np.uint64(value_start)] == _SPACE), position - start


@compile_kernel
def _mark_expired_lines(
    data: ByteArray, starts: IntArray, ends: IntArray, expiry: ByteArray, outcomes: IndexArray
) -> None:
    """Compare each timestamp of 19 digits, as text, with the 13 digits of `expiry`."""
    offset, limit = 0, (swap_bytes(load_word(expiry, 0)), swap_bytes(load_word(expiry, 5)))
    for row in range(len(starts)):
        start, offset = _find_value(data, _TIMESTAMP_KEY, starts[row], ends[row], offset)
        end = start + _TIMESTAMP_DIGITS
        if end < ends[row] and _is_digit(data, start) and _is_digit(data, end - 1) and not _is_digit(data, end):
            digits = swap_bytes(load_word(data, start)), swap_bytes(load_word(data, start + 5))
            outcomes[row] = EXPIRED if digits < limit else KEPT


@compile_inline
def _is_digit(data: ByteArray, position: int) -> bool:
    return bool(_ZERO <= data[np.uint64(position)] <= _NINE)


@compile_kernel
def _find_source_names(
    data: ByteArray, starts: IntArray, ends: IntArray, name_starts: IntArray, name_ends: IntArray
) -> None:
    offset = 0
    for row in range(len(starts)):
        position, offset = _find_value(data, _SOURCE_KEY, starts[row], ends[row], offset)
        name_starts[row] = position = min(position + 1, ends[row])
        size = BLOCK_SIZE
        while size == BLOCK_SIZE and position < ends[row]:
            size = count_trailing_zeros(match_bytes(data, position, _QUOTE))
            position += size
        name_ends[row] = min(position, ends[row])


@compile_kernel
def _apply_source_rules(sources: IndexArray, is_shed: BoolArray, outcomes: IndexArray) -> None:
    for row in range(len(sources)):
        source = sources[row]
        if 0 <= source < len(is_shed):
            outcomes[row] = min(outcomes[row], SHED * is_shed[np.uint64(source)])
