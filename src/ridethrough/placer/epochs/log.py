"""The epoch log in the store.

`head` holds the latest epoch's number and digest, and a commit is one compare-and-swap on it. Every other key is
immutable: `epochs/NUMBER-DIGEST/CHUNK`, `blobs/DIGEST/CHUNK` and `history/NUMBER`. Keys are deleted only within a
commit, so a blob that was written after the base epoch was read still exists if the swap succeeds. The exceptions are
under `versions/` (see `placer.api.changes`), and history entries that `history_gaps` completes.
"""

import itertools
import logging
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from typing import NamedTuple

import zstandard
from msgspec.structs import replace

from ridethrough.model.encoding import compress, compute_digest, decompress
from ridethrough.model.epoch import CauseKind, EpochRecord, decode_epoch, decode_record
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer.epochs.commit_times import CommitTimes
from ridethrough.placer.epochs.history_gaps import HISTORY_GAPS_KEY, record_gap
from ridethrough.placer.epochs.moves import StoredHistoryEntry
from ridethrough.placer.epochs.recent_history import (
    RequesterCipher,
    decode_entry,
    encode_entry,
    is_entry_complete,
    list_carried_entries,
)
from ridethrough.placer.epochs.specification import Blob
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.history import build_history_entry
from ridethrough.store.base import (
    HEAD_KEY,
    HISTORY_PREFIX,
    RETAINED_HISTORY_COUNT,
    Store,
    decode_epoch_number,
    format_history_key,
    read_pages,
    select_own_keys,
)

logger = logging.getLogger(__name__)

ROLLBACK_KEY = "versions/rollback"  # the latest epoch at which the store was restored, or found to be behind
CHUNK_BYTES = 400_000
RETAINED_EPOCH_COUNT = 16
MAX_DELETES_PER_COMMIT = 98  # with 5 puts and 25 admin requests, etcd's default limit of 128 operations


class MissingDataError(RidethroughError):
    """The store lacks a blob: it was deleted after a newer epoch, or the store was restored from a backup."""


class Transaction(NamedTuple):
    """What admin requests add to a commit."""

    guards: Mapping[str, bytes | None]  # as in `Store.compare_and_swap`
    prepare_puts: Callable[[State], Awaitable[dict[str, bytes]]] | None
    changes: tuple[AdminChange, ...]  # for the history
    is_cancelled: Callable[[], bool]  # called just before the swap
    yield_turn: Callable[[], AbstractAsyncContextManager[None]] = nullcontext  # entered while replicas load


NO_TRANSACTION = Transaction({}, None, (), lambda: False)


class Head(NamedTuple):
    number: int
    digest: bytes

    def encode(self) -> bytes:
        return f"{self.number:020d}-{self.digest.hex()}".encode()


def _get_head(record: EpochRecord) -> Head:
    return Head(record.epoch.number, record.digest)


def decode_head(value: bytes) -> Head:
    number, digest = value.decode().split("-")
    return Head(int(number), bytes.fromhex(digest))


def format_report_prefix(head: Head) -> str:
    return f"epochs/{head.encode().decode()}/report"


def _split_chunks(prefix: str, data: bytes) -> dict[str, bytes]:
    """The last chunk is the only one shorter than CHUNK_BYTES, and may be empty."""
    starts = range(0, len(data) + 1, CHUNK_BYTES)
    return {f"{prefix}/{index}": data[start : start + CHUNK_BYTES] for index, start in enumerate(starts)}


class EpochLog:
    """`rebuild_moves` returns the packed moves from a stored epoch to its successor, or None if it cannot."""

    def __init__(
        self,
        store: Store,
        rebuild_moves: Callable[[Head, State], Awaitable[bytes | None]] | None = None,
        cipher: RequesterCipher | None = None,
    ) -> None:
        self._store, self._rebuild_moves, self._cipher = store, rebuild_moves, cipher
        self.commit_times = CommitTimes(store)
        self._garbage_keys: list[str] = []
        self._history: dict[str, StoredHistoryEntry] = {}
        self._history_gaps: bytes | None = None  # the value of HISTORY_GAPS_KEY for which `_history` is valid

    async def read_head(self) -> Head | None:
        value = await self._store.get(HEAD_KEY)
        return None if value is None else decode_head(value)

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

    async def read_rollback_number(self, state: State) -> int:
        """Return the value of ROLLBACK_KEY, or the one that the next commit after the committed `state` will write."""
        head = await self.read_head()
        if head is None or head.number < state.epoch.number:
            return state.epoch.number
        return int(await self._store.get(ROLLBACK_KEY) or 0)

    async def write_report(self, state: State, report: bytes) -> str:
        """Store `report` for as long as the epoch of `state`, and return the argument of `read_report`."""
        prefix = format_report_prefix(_get_head(state.record))
        for key, value in _split_chunks(prefix, report).items():
            await self._store.put(key, value)
        return prefix

    async def read_report(self, prefix: str) -> bytes | None:
        try:
            return await self._read_chunks(prefix)
        except MissingDataError:
            return None

    async def read_verified_record(self) -> EpochRecord | None:
        """Return the latest epoch, after checking every blob that it names."""
        if (head := await self.read_head()) is None:
            return None
        try:
            data = await self.read_epoch(head)
        except zstandard.ZstdError as error:
            raise RidethroughError(f"the stored epoch {head.number} is corrupt: {error}") from None
        epoch = decode_epoch(data)
        deployments = (*epoch.deployments, *epoch.staged_deployments)
        digests = [epoch.inventory_digest, *(digest for deployment in deployments for digest in deployment.digests)]
        digests += [epoch.connector_digest] if epoch.connector_digest else []
        return decode_record(data, {digest: (await self.read_blob(digest)).data for digest in digests}, None)

    async def read_history(self, limit: int) -> list[StoredHistoryEntry]:
        gaps = await self._store.get(HISTORY_GAPS_KEY)
        all_keys = await self._list_keys(HISTORY_PREFIX)
        cached = self._history if gaps == self._history_gaps else {}
        history = {key: cached[key] for key in all_keys if key in cached}
        self._history, self._history_gaps = history, gaps
        keys = all_keys[-limit:]
        if missing_keys := [key for key in keys if key not in history]:
            async for page in read_pages(self._store, missing_keys[0], missing_keys[-1] + "\0"):
                for key, value in page.items():
                    history[key] = decode_entry(value)
        return await self.commit_times.correct_entries([history[key] for key in keys if key in history])

    async def commit_epoch(
        self,
        base: State | None,
        state: State,
        entry: StoredHistoryEntry,
        transaction: Transaction = NO_TRANSACTION,
        is_rollback: bool = False,
        saved_number: int = 0,
    ) -> bool:
        """Return whether `state` became the head. After `StoreUnavailableError` the outcome is unknown.

        With `is_rollback`, successors of `base` may have been lost. `saved_number` is the latest epoch of a reachable
        replica. A store that is behind it is being filled, and a commit would discard the history and the versions.
        """
        stored_blobs = base.specification.blobs if base else {}
        expected = _get_head(base.record).encode() if base else None
        head = _get_head(state.record).encode()
        puts = await transaction.prepare_puts(state) if transaction.prepare_puts else {}
        if is_rollback or state.epoch.cause_kind is CauseKind.RESTORE:
            puts[ROLLBACK_KEY] = b"%d" % state.epoch.number
        actual = await self._swap_head(expected, state, entry, stored_blobs, transaction, puts)
        if actual == expected:  # `transaction` prevented the swap
            return False
        if actual != head and base is not None and decode_epoch_number(actual) <= base.epoch.number:
            if decode_epoch_number(actual) < saved_number:
                raise RidethroughError(f"the store is being filled from a replica of epoch {saved_number}; try again")
            # `base` was committed, so a store that is behind it has been restored from a backup.
            logger.warning("the store is behind a committed epoch", extra={"epoch": base.epoch.number})
            puts[ROLLBACK_KEY] = b"%d" % base.epoch.number
            await self._write_lost_entries(base, decode_head(actual) if actual else Head(0, b""))
            actual = await self._swap_head(actual, state, entry, {}, transaction, puts)
        return actual == head

    async def find_garbage(self, state: State) -> None:
        """List the expired keys, which the next commits delete."""
        blob_keys, epoch_keys = await self._list_keys("blobs/"), await self._list_keys("epochs/")
        history_keys = await self._list_keys(HISTORY_PREFIX)
        oldest_epoch_key = f"epochs/{max(state.epoch.number - RETAINED_EPOCH_COUNT, 0):020d}"
        self._garbage_keys = [
            *(key for key in epoch_keys if key < oldest_epoch_key),
            *_exclude_blobs(blob_keys, state.specification.blobs),
            *history_keys[:-RETAINED_HISTORY_COUNT],
        ]

    async def _write_lost_entries(self, base: State, stored: Head) -> None:
        # An epoch of release 0.2.1 carries no entry, so its moves and requester are unknown.
        entries = list_carried_entries(base.record, self._cipher)
        entries = entries or [replace(build_history_entry(base, base), packed_moves=None)]
        if not (lost := [entry for entry in entries if entry.epoch > stored.number]):
            return
        follows_store = base.epoch.recent_history and base.epoch.previous_digest == stored.digest
        if lost[0].packed_moves is None and follows_store and self._rebuild_moves:
            lost[0] = replace(lost[0], packed_moves=await self._rebuild_moves(stored, base))
        await self._store.put_all({format_history_key(entry.epoch): encode_entry(entry) for entry in lost})
        if lost[-1].previous_digest != stored.digest.hex() or not all(map(is_entry_complete, lost)):
            await record_gap(self._store, stored.number + 1, base.epoch.number)

    async def _swap_head(
        self,
        expected: bytes | None,
        state: State,
        entry: StoredHistoryEntry,
        stored_blobs: Mapping[bytes, bytes],
        transaction: Transaction,
        version_puts: Mapping[str, bytes],
    ) -> bytes | None:
        head, blobs = _get_head(state.record).encode(), state.specification.blobs
        chunks: dict[str, bytes] = {}
        for digest, data in blobs.items():
            if digest not in stored_blobs:
                chunks |= _split_chunks(f"blobs/{digest.hex()}", data)
        chunks |= _split_chunks(f"epochs/{head.decode()}", compress(state.record.data))
        puts = dict([chunks.popitem(), (format_history_key(entry.epoch), encode_entry(entry))])
        for key, value in chunks.items():
            await self._store.put(key, value)
        if transaction.is_cancelled():
            return expected
        puts |= version_puts
        garbage, self._garbage_keys = self._garbage_keys, self._garbage_keys[MAX_DELETES_PER_COMMIT:]
        deletes = _exclude_blobs(garbage[:MAX_DELETES_PER_COMMIT], {**stored_blobs, **blobs})
        return await self._store.compare_and_swap(HEAD_KEY, expected, head, puts, deletes, transaction.guards)

    async def _list_keys(self, prefix: str) -> list[str]:
        return select_own_keys(await self._store.list_keys(prefix))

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
