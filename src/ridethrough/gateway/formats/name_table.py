"""Looks up encoded names without creating a Python object for each."""

from collections.abc import Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.native import load_word
from ridethrough.model.arrays import IndexArray, IntArray, compute_offsets
from ridethrough.solver.jit import compile_inline, compile_kernel

ByteArray = NDArray[np.uint8]

UNKNOWN = -1
MAX_CACHED_INDICES = 2**22  # 16 MiB
_ENTRY_OVERHEAD = 100  # the memory of an entry's objects, in indices
_SLOTS_PER_NAME = 2
_MULTIPLIER = 0x1E3779B97F4A7C15


class NameTable(NamedTuple):
    """A hash table with linear probing."""

    data: ByteArray  # the names, concatenated
    offsets: IntArray
    slots: IndexArray  # each holds a name's index, or UNKNOWN
    targets: IndexArray  # what `find_names` returns for each name, and last for none; empty without aliases


class ColumnCache:
    """The indices of recent columns of names. A decoder's thread may use it, so each change is one operation."""

    def __init__(self) -> None:
        self._columns: dict[Hashable, IndexArray] = {}
        self._size = 0

    def get_indices(self, key: Hashable) -> IndexArray | None:
        return self._columns.get(key)

    def add_indices(self, key: Hashable, indices: IndexArray) -> None:
        if self._size > MAX_CACHED_INDICES:
            self._columns, self._size = {}, 0
        self._columns[key] = indices
        self._size += len(indices) + _ENTRY_OVERHEAD


def build_name_table(names: Sequence[str | None], aliases: Mapping[str, int] | None = None) -> NameTable:
    """None reserves an index. `aliases` has further names of the indices, which only `find_names` resolves."""
    targets = np.array([*range(len(names)), *aliases.values(), UNKNOWN] if aliases else [], np.int32)
    names = [*names, *aliases] if aliases else names
    encoded = [(name or "").encode() for name in names]
    offsets = compute_offsets(np.fromiter(map(len, encoded), np.int64, len(encoded)))
    slots = np.full(2 ** (len(names) * _SLOTS_PER_NAME).bit_length(), UNKNOWN, np.int32)
    table = NameTable(np.frombuffer(b"".join(encoded), np.uint8), offsets, slots, targets)
    _fill_slots(table, np.flatnonzero([name is not None for name in names]))
    return table


@compile_inline
def _load_tail(data: ByteArray, start: int, end: int) -> int:
    """Return the last eight bytes of `data[start:end]`, or all of them if it is shorter, as one integer."""
    if end - start >= 8:
        return load_word(data, end - 8)
    tail = 0
    for position in range(start, end):
        tail = tail << 8 | data[np.uint64(position)]
    return tail


@compile_inline
def _compute_slot(table: NameTable, data: ByteArray, start: int, end: int) -> int:
    digest = _load_tail(data, start, end) * _MULTIPLIER
    while start + 8 < end:
        digest, start = (digest ^ digest >> 32 ^ load_word(data, start)) * _MULTIPLIER, start + 8
    return ((digest ^ digest >> 32) * _MULTIPLIER >> 32) & (len(table.slots) - 1)


@compile_inline
def is_name(table: NameTable, index: int, data: ByteArray, start: int, end: int) -> bool:
    name_start, name_end = table.offsets[np.uint64(index)], table.offsets[np.uint64(index + 1)]
    if name_end - name_start != end - start:
        return False
    if _load_tail(table.data, name_start, name_end) != _load_tail(data, start, end):
        return False
    while start + 8 < end and load_word(table.data, name_start) == load_word(data, start):
        name_start, start = name_start + 8, start + 8
    return start + 8 >= end


@compile_inline
def find_name(table: NameTable, data: ByteArray, start: int, end: int) -> int:
    """Return the index of the name `data[start:end]`, or UNKNOWN."""
    slot = _compute_slot(table, data, start, end)
    while table.slots[slot] != UNKNOWN and not is_name(table, table.slots[slot], data, start, end):
        slot = (slot + 1) & (len(table.slots) - 1)
    return int(table.slots[slot])


@compile_kernel
def _fill_slots(table: NameTable, indices: IntArray) -> None:
    for index in indices:
        slot = _compute_slot(table, table.data, table.offsets[index], table.offsets[index + 1])
        while table.slots[slot] != UNKNOWN:
            slot = (slot + 1) & (len(table.slots) - 1)
        table.slots[slot] = index


@compile_kernel
def _find_names(table: NameTable, data: ByteArray, starts: IntArray, ends: IntArray, indices: IndexArray) -> None:
    for row in range(len(indices)):
        indices[row] = _compute_slot(table, data, starts[row], ends[row])
    for row in range(len(indices)):  # a loop without branches lets the cache misses overlap
        indices[row] = table.slots[np.uint64(indices[row])]
    for row in range(len(indices)):
        if indices[row] != UNKNOWN and not is_name(table, indices[row], data, starts[row], ends[row]):
            indices[row] = find_name(table, data, starts[row], ends[row])


def find_names(table: NameTable, data: Any, starts: IntArray, ends: IntArray) -> IndexArray:
    """Return the index of each name in the buffer `data`, or UNKNOWN."""
    indices = np.empty(len(starts), np.int32)
    _find_names(table, np.frombuffer(memoryview(data).toreadonly(), np.uint8), starts, ends, indices)
    return table.targets.take(indices) if len(table.targets) else indices
