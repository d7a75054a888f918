"""Completes the history from a replica that was absent while the store recovered an epoch from the workers.

An epoch carries only its latest entries. So each recovery records the range of epochs that the store lacked, and each
placer merges that range of its replica with the store's.
"""

import asyncio
from collections.abc import Mapping

import msgspec

from ridethrough.placer.epochs.recent_history import decode_entry, is_entry_complete
from ridethrough.store.base import MUTABLE_PREFIX, Store, format_history_key, read_pages, split_batches

HISTORY_GAPS_KEY = f"{MUTABLE_PREFIX}history-gaps"
RETAINED_RANGE_COUNT = 64


class _HistoryGaps(msgspec.Struct, frozen=True):
    revision: int = 0  # rises whenever an entry below the head is added or replaced
    ranges: tuple[tuple[int, int], ...] = ()  # the first and the last epoch number of each


def _decode_gaps(value: bytes | None) -> _HistoryGaps:
    return msgspec.json.decode(value or b"{}", type=_HistoryGaps)


async def record_gap(store: Store, first_number: int, last_number: int) -> None:
    """Call this after writing entries of that range to `store`. Every placer then merges its replica again."""
    stored, number_range = await store.get(HISTORY_GAPS_KEY), (first_number, last_number)
    while True:
        gaps = _decode_gaps(stored)
        ranges = tuple(dict.fromkeys([*gaps.ranges, number_range]))[-RETAINED_RANGE_COUNT:]
        value = msgspec.json.encode(_HistoryGaps(gaps.revision + 1, ranges))
        if (stored := await store.compare_and_swap(HISTORY_GAPS_KEY, stored, value)) == value:
            return


def _merge_entries(stored: Mapping[str, bytes], saved: Mapping[str, bytes]) -> dict[str, bytes]:
    """Add the `saved` entries of the `stored` epochs' ancestors. Any other epoch was superseded or undone."""
    if saved == stored:
        return dict(stored)
    merged, expected_digest = {}, None
    for key in sorted(stored.keys() | saved.keys(), reverse=True):
        if key in stored:
            expected_digest = decode_entry(stored[key]).digest
        candidates = [entries[key] for entries in (stored, saved) if key in entries]
        if candidates := [data for data in candidates if decode_entry(data).digest == expected_digest]:
            merged[key] = max(candidates, key=lambda data: (is_entry_complete(decode_entry(data)), len(data)))
            expected_digest = decode_entry(merged[key]).previous_digest
    return merged


async def _read_entries(store: Store, first_number: int, last_number: int) -> dict[str, bytes]:
    pages = read_pages(store, format_history_key(first_number), format_history_key(last_number + 1))
    return {key: value async for page in pages for key, value in page.items()}


async def _write_changed_entries(store: Store, previous: Mapping[str, bytes], entries: Mapping[str, bytes]) -> None:
    changed = {key: value for key, value in entries.items() if previous.get(key) != value}
    for batch in filter(None, split_batches(changed)):
        await store.put_all(batch)


class HistoryMerger:
    def __init__(self, replica: Store, store: Store) -> None:
        self._replica, self._store = replica, store
        self._merged_version: tuple[int, bytes | None] | None = None  # a generation, and its HISTORY_GAPS_KEY
        self._unannounced_ranges: set[tuple[int, int]] = set()  # a failed call may have written all of their entries

    async def merge_gaps(self, generation: int) -> None:
        """Read a single key if nothing has changed since the last complete call."""
        value = await self._store.get(HISTORY_GAPS_KEY)
        if (generation, value) == self._merged_version:
            return
        for number_range in reversed(_decode_gaps(value).ranges):
            stored = await _read_entries(self._store, *number_range)
            saved = await _read_entries(self._replica, *number_range)
            merged = await asyncio.to_thread(_merge_entries, stored, saved)
            await _write_changed_entries(self._replica, saved, merged)
            if merged != stored or number_range in self._unannounced_ranges:
                self._unannounced_ranges.add(number_range)
                await _write_changed_entries(self._store, stored, merged)
                await record_gap(self._store, *number_range)
                self._unannounced_ranges.remove(number_range)
        self._merged_version = generation, value
