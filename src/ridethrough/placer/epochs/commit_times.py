"""When slow commits ended. A history entry is part of its commit, so it can hold only the time before the write."""

import logging
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from ridethrough.model.errors import RidethroughError
from ridethrough.placer.epochs.moves import StoredHistoryEntry
from ridethrough.store.base import MUTABLE_PREFIX, Store

logger = logging.getLogger(__name__)

COMMIT_TIMES_KEY = f"{MUTABLE_PREFIX}commit-times"
SLOW_COMMIT_MS = 250
RETAINED_TIME_COUNT = 256
_DIGEST_LENGTH = 16  # in hexadecimal digits


def _merge_times(stored: bytes | None, times: dict[str, int]) -> dict[str, int]:
    merged = msgspec.json.decode(stored or b"{}", type=dict[str, int]) | times
    return dict(sorted(merged.items(), key=lambda item: item[1])[-RETAINED_TIME_COUNT:])


class CommitTimes:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._times: dict[str, int] = {}  # of this placer's slow commits, by epoch digest

    def record_time(self, entry: StoredHistoryEntry, confirmed_ms: int) -> bool:
        """Return whether the commit was slow. Then `write_times` must follow."""
        if is_slow := confirmed_ms > entry.committed_ms + SLOW_COMMIT_MS:
            self._times = _merge_times(None, self._times | {entry.digest[:_DIGEST_LENGTH]: confirmed_ms})
        return is_slow

    async def write_times(self) -> None:
        try:
            stored = await self._store.get(COMMIT_TIMES_KEY)
            while stored != (value := msgspec.json.encode(_merge_times(stored, self._times))):
                stored = await self._store.compare_and_swap(COMMIT_TIMES_KEY, stored, value)
        except RidethroughError as error:
            logger.warning("the end of a slow commit was not stored", extra={"error": str(error)})

    async def correct_entries(self, entries: Sequence[StoredHistoryEntry]) -> list[StoredHistoryEntry]:
        """`entries` are ascending. A commit precedes the next epoch's creation, even if its reply was late."""
        times, corrected = _merge_times(await self._store.get(COMMIT_TIMES_KEY), self._times), list(entries)
        for index, entry in enumerate(entries):
            if (confirmed_ms := times.get(entry.digest[:_DIGEST_LENGTH])) is not None:
                bounds = [confirmed_ms, *(successor.committed_ms for successor in entries[index + 1 : index + 2])]
                corrected[index] = replace(entry, committed_ms=max(entry.committed_ms, min(bounds)))
        return corrected
