"""The epoch log in the store.

`head` holds the latest epoch's number and digest, and a commit is one compare-and-swap on it. Every other key is
immutable: `epochs/NUMBER-DIGEST/CHUNK`, `blobs/DIGEST/CHUNK` and `history/NUMBER`. Keys are deleted only within a
commit, so a blob that was written after the base epoch was read still exists if the swap succeeds.
"""

import itertools
import logging
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

import msgspec

from ridethrough.model.encoding import compress, compute_digest, decompress
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.errors import RidethroughError
from ridethrough.model.status import HistoryEntry
from ridethrough.placer.specification import Blob
from ridethrough.placer.state import State
from ridethrough.store.base import Store

logger = logging.getLogger(__name__)

HEAD_KEY = "head"
CHUNK_BYTES = 400_000
RETAINED_EPOCH_COUNT = 16
RETAINED_HISTORY_COUNT = 5000
MAX_DELETES_PER_COMMIT = 100  # etcd's default limit is 128 operations in a transaction

SwapHook = Callable[[], Awaitable[None]]  # awaited once the chunks are stored


class MissingDataError(RidethroughError):
    """The store lacks a blob: it was deleted after a newer epoch, or the store was restored from a backup."""


class Head(NamedTuple):
    number: int
    digest: bytes

    def encode(self) -> bytes:
        return f"{self.number:020d}-{self.digest.hex()}".encode()


def _get_head(record: EpochRecord) -> Head:
    return Head(record.epoch.number, record.digest)


def _decode_head(value: bytes) -> Head:
    number, digest = value.decode().split("-")
    return Head(int(number), bytes.fromhex(digest))


def _split_chunks(prefix: str, data: bytes) -> dict[str, bytes]:
    """The last chunk is the only one shorter than CHUNK_BYTES, and may be empty."""
    starts = range(0, len(data) + 1, CHUNK_BYTES)
    return {f"{prefix}/{index}": data[start : start + CHUNK_BYTES] for index, start in enumerate(starts)}


class EpochLog:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._garbage_keys: list[str] = []
        self._history: dict[str, HistoryEntry] = {}

    async def read_head(self) -> Head | None:
        value = await self._store.get(HEAD_KEY)
        return None if value is None else _decode_head(value)

    async def read_epoch(self, head: Head) -> bytes:
        data = decompress(await self._read_chunks(f"epochs/{head.encode().decode()}"))
        if compute_digest(data) != head.digest:
            raise RidethroughError(f"the stored epoch {head.number} does not match its digest")
        return data

    async def read_blob(self, digest: bytes) -> Blob:
        blob = Blob(await self._read_chunks(f"blobs/{digest.hex()}"))
        if blob.digest != digest:
            raise RidethroughError(f"the stored blob {digest.hex()} does not match its digest")
        return blob

    async def read_history(self, limit: int) -> list[HistoryEntry]:
        all_keys = await self._store.list_keys("history/")
        history = self._history = {key: self._history[key] for key in all_keys if key in self._history}
        keys = all_keys[-limit:]
        for key in keys:
            if key not in history and (value := await self._store.get(key)) is not None:
                history[key] = msgspec.json.decode(decompress(value), type=HistoryEntry)
        return [history[key] for key in keys if key in history]

    async def commit_epoch(
        self, base: State | None, state: State, entry: HistoryEntry, before_swap: SwapHook | None = None
    ) -> bool:
        """Return whether `state` became the head. After `StoreUnavailableError` the outcome is unknown."""
        stored_blobs = base.specification.blobs if base else {}
        expected = _get_head(base.record).encode() if base else None
        head = _get_head(state.record).encode()
        actual = await self._swap_head(expected, state, entry, stored_blobs, before_swap)
        if actual != head and base is not None and (actual is None or _decode_head(actual).number <= base.epoch.number):
            # `base` was committed, so a store that is behind it has been restored from a backup.
            logger.warning("the store is behind a committed epoch", extra={"epoch": base.epoch.number})
            actual = await self._swap_head(actual, state, entry, {})
        return actual == head

    async def find_garbage(self, state: State) -> None:
        """List the expired keys, which the next commits delete."""
        blob_keys, epoch_keys = await self._store.list_keys("blobs/"), await self._store.list_keys("epochs/")
        history_keys = await self._store.list_keys("history/")
        oldest_epoch_key = f"epochs/{max(state.epoch.number - RETAINED_EPOCH_COUNT, 0):020d}"
        self._garbage_keys = [
            *(key for key in epoch_keys if key < oldest_epoch_key),
            *_exclude_blobs(blob_keys, state.specification.blobs),
            *history_keys[:-RETAINED_HISTORY_COUNT],
        ]

    async def _swap_head(
        self,
        expected: bytes | None,
        state: State,
        entry: HistoryEntry,
        stored_blobs: Mapping[bytes, bytes],
        before_swap: SwapHook | None = None,
    ) -> bytes | None:
        head, blobs = _get_head(state.record).encode(), state.specification.blobs
        chunks: dict[str, bytes] = {}
        for digest, data in blobs.items():
            if digest not in stored_blobs:
                chunks |= _split_chunks(f"blobs/{digest.hex()}", data)
        chunks |= _split_chunks(f"epochs/{head.decode()}", compress(state.record.data))
        puts = dict([chunks.popitem(), (f"history/{entry.epoch:020d}", compress(msgspec.json.encode(entry)))])
        for key, value in chunks.items():
            await self._store.put(key, value)
        if before_swap is not None:
            await before_swap()
        garbage, self._garbage_keys = self._garbage_keys, self._garbage_keys[MAX_DELETES_PER_COMMIT:]
        deletes = _exclude_blobs(garbage[:MAX_DELETES_PER_COMMIT], {**stored_blobs, **blobs})
        return await self._store.compare_and_swap(HEAD_KEY, expected, head, puts, deletes)

    async def _read_chunks(self, prefix: str) -> bytes:
        chunks = []
        for index in itertools.count():
            chunk = await self._store.get(f"{prefix}/{index}")
            if chunk is None:
                raise MissingDataError(f"the store has no key {prefix}/{index}")
            chunks.append(chunk)
            if len(chunk) < CHUNK_BYTES:
                break
        return b"".join(chunks)


def _exclude_blobs(keys: list[str], blobs: Mapping[bytes, bytes]) -> list[str]:
    prefixes = tuple(f"blobs/{digest.hex()}/" for digest in blobs)
    return [key for key in keys if not key.startswith(prefixes)]
