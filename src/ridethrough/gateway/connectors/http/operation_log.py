"""The accepted readings of the windows that are not due, as both owners of a shard keep them. Reads no clock."""

from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from ridethrough.gateway.connectors.http.operations import Operation, concatenate_operations
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_kernel

MAX_LOGGED_READINGS = 2**24  # 24 bytes each
MAX_RECENT_DIGESTS = 2**13
_MULTIPLIER = 0x5851F42D4C957F2D
_ENTRY_OVERHEAD = 64  # the memory of an entry's objects, in readings


@dataclass(eq=False, slots=True)
class _Entry:
    operation: Operation
    newest_ns: int


class OperationLog:
    def __init__(self, on_overflow: Callable[[Operation], None]) -> None:
        """`on_overflow` gets the oldest readings when they are removed before they are due."""
        self.max_size, self.max_digest_count = MAX_LOGGED_READINGS, MAX_RECENT_DIGESTS
        self.expiry_ns = 0  # earlier readings may have been removed
        self.unidentified_ns = 0  # earlier readings may lack their request's digest, as those of a snapshot do
        self._on_overflow = on_overflow
        self._entries: deque[_Entry] = deque()
        self._by_digest: dict[bytes, list[_Entry]] = {}
        self._recent_digests: OrderedDict[bytes, None] = OrderedDict()  # also of removed entries
        self._size = 0

    def add_operation(self, operation: Operation) -> None:
        if operation.digest:
            self._recent_digests[operation.digest] = None
            if len(self._recent_digests) > self.max_digest_count:
                self._recent_digests.popitem(last=False)
        if len(operation.sources):
            self._entries.append(entry := _Entry(operation, int(operation.timestamps.max())))
            self._by_digest.setdefault(operation.digest, []).append(entry)
            if not operation.digest:
                self.unidentified_ns = max(self.unidentified_ns, entry.newest_ns + 1)
            self._size += len(operation.sources) + _ENTRY_OVERHEAD
        while self._size > self.max_size:
            self._on_overflow(self._remove_oldest())

    def remove_expired(self, expiry_ns: int) -> None:
        self.expiry_ns = max(self.expiry_ns, expiry_ns)
        while self._entries and self._entries[0].newest_ns < expiry_ns:
            self._remove_oldest()

    def remove_sources(self, is_removed: BoolArray) -> None:
        self._rewrite_entries(lambda operation: _select_sources(operation, ~is_removed))

    def remap_metrics(self, new_indices: IndexArray) -> None:
        self._rewrite_entries(lambda operation: operation.remap_metrics(new_indices))

    def list_operations(self, is_selected: BoolArray) -> list[Operation]:
        return [_select_sources(entry.operation, is_selected) for entry in self._entries]

    def has_digest(self, digest: bytes) -> bool:
        return digest in self._recent_digests

    def count_readings(self, digest: bytes) -> int:
        return sum(len(entry.operation.sources) for entry in self._by_digest.get(digest, ()))

    def find_replayed_rows(self, operation: Operation, likely_rows: IntArray | None = None) -> IntArray:
        """Return the rows of `operation` that an operation with the same digest has added.

        That takes a comparison instead of a join if they are `likely_rows`, or all rows without those.
        """
        if not operation.digest or not (entries := self._by_digest.get(operation.digest)):
            return NO_INDICES
        rows = np.arange(len(operation.sources)) if likely_rows is None else likely_rows
        if len(entries) == 1 and len(entries[0].operation.sources) == len(rows):
            columns = (column if likely_rows is None else column.take(rows) for column in operation[:3])
            if all(map(np.array_equal, entries[0].operation[:3], columns)):
                return rows
        return match_readings([entry.operation for entry in entries], operation)

    def _remove_oldest(self) -> Operation:
        operation = self._entries.popleft().operation
        (entries := self._by_digest[operation.digest]).pop(0)
        if not entries:
            del self._by_digest[operation.digest]
        self._size -= len(operation.sources) + _ENTRY_OVERHEAD
        return operation

    def _rewrite_entries(self, rewrite: Callable[[Operation], Operation]) -> None:
        entries, self._entries, self._by_digest, self._size = self._entries, deque(), {}, 0
        for entry in entries:
            self.add_operation(rewrite(entry.operation))


def match_readings(logged: list[Operation], operation: Operation) -> IntArray:
    """Return the first row of `operation` with the source, metric and timestamp of each reading in `logged`."""
    both = concatenate_operations([*logged, operation])
    logged_count = len(both.sources) - len(operation.sources)
    slots, rows = np.zeros(1 << (2 * logged_count).bit_length(), np.int32), np.empty(logged_count, np.int64)
    series = both.sources.astype(np.int64) + (both.metrics.astype(np.int64) << 40)
    return rows[: _match_rows(series, both.timestamps, logged_count, slots, rows)]


@compile_kernel
def _match_rows(series: IntArray, timestamps: IntArray, logged_count: int, slots: IndexArray, rows: IntArray) -> int:
    """A hash join of the first `logged_count` rows with the others. A slot has a row plus 1, negated once matched."""
    match_count, mask = 0, np.uint64(len(slots) - 1)
    for row in range(len(series)):
        word = (np.uint64(series[row]) * np.uint64(_MULTIPLIER) ^ np.uint64(timestamps[row])) * np.uint64(_MULTIPLIER)
        slot = word >> np.uint64(32) & mask
        while slots[slot]:
            other = abs(slots[slot]) - 1
            if series[other] == series[row] and timestamps[other] == timestamps[row]:
                break
            slot = (slot + np.uint64(1)) & mask
        if row < logged_count:
            slots[slot] = row + 1
        elif slots[slot] > 0:
            slots[slot], rows[match_count] = -slots[slot], row - logged_count
            match_count += 1
    return match_count


def _select_sources(operation: Operation, is_selected: BoolArray) -> Operation:
    mask = is_selected.take(operation.sources)
    return operation if mask.all() else operation.select_rows(mask.nonzero()[0])
