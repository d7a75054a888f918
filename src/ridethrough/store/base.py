"""The store interface that every back end implements."""

import asyncio
import re
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from typing import Protocol

from ridethrough.model.errors import InvalidInputError, RidethroughError

HEAD_KEY = "head"  # the latest epoch's number and digest, joined by "-"
MUTABLE_PREFIX = "versions/"  # every other key is immutable
HISTORY_PREFIX, HISTORY_END = "history/", "history0"
RETAINED_HISTORY_COUNT = 5000
MAX_REQUEST_BYTES = 1_000_000
MAX_REQUEST_KEYS = 4096

Listing = dict[str, bytes | None]

_IMMUTABLE_KEY_PATTERN = re.compile(r"(blobs/|epochs/\d{20}-)[0-9a-f]{32}/(report/)?\d+|history/\d{20}")
_CONCURRENT_CALLS = 8
_BATCH_KEYS = 125  # below etcd's default limit for a transaction
_HISTORY_PAGE_KEYS = 500


class StoreUnavailableError(RidethroughError):
    """The store did not answer in time. The outcome of a write is unknown: it may still take effect."""


class Store(Protocol):
    """A linearizable key-value store. A write that returns is durable. Every call has a timeout."""

    async def get(self, key: str) -> bytes | None: ...

    async def list_keys(self, prefix: str) -> list[str]:
        """Return the keys that start with `prefix`, in ascending order."""

    async def read_listing(self) -> Listing:
        """Return every key outside the history as of one instant, with its value if it is mutable, or else None."""

    async def read_range(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        """Return the first `limit` entries with `start` <= key < `end`, in ascending order."""

    async def put(self, key: str, value: bytes) -> None:
        """Write unconditionally. The write may be applied more than once, so use it for immutable values only."""

    async def put_all(self, values: Mapping[str, bytes]) -> None:
        """Like `put`, for several keys in one request."""

    async def compare_and_swap(
        self,
        key: str,
        expected: bytes | None,
        value: bytes,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        guards: Mapping[str, bytes | None] | None = None,
    ) -> bytes | None:
        """If `key` holds `expected` (None: is absent), atomically set it to `value` and apply `puts` and `deletes`.

        Each key of `guards` must hold its value too.

        Return what `key` holds afterwards. The caller never reuses a `value`, so the call is idempotent, and a
        result equal to `value` means that the swap took effect.
        """

    async def close(self) -> None: ...


def validate_write(
    key: str, value: bytes, puts: Mapping[str, bytes] | None = None, deletes: Sequence[str] = ()
) -> None:
    """Raise `InvalidInputError` for a write that some back end cannot apply, so that all back ends refuse it."""
    puts = puts or {}
    keys = [key, *puts, *set(deletes)]
    if len(keys) > MAX_REQUEST_KEYS:
        raise InvalidInputError(f"write to {key!r} names {len(keys)} keys; the limit is {MAX_REQUEST_KEYS}")
    if "" in keys or len(set(keys)) < len(keys):
        raise InvalidInputError(f"write to {key!r}: key, puts and deletes must name distinct, non-empty keys")
    byte_count = sum(len(name.encode()) for name in keys) + len(value) + sum(map(len, puts.values()))
    if byte_count > MAX_REQUEST_BYTES:
        raise InvalidInputError(f"write to {key!r} has {byte_count} bytes; the limit is {MAX_REQUEST_BYTES}")


def select_own_keys(keys: Iterable[str]) -> list[str]:
    """Return the immutable keys of the epoch log. An external etcd may hold other applications' keys too."""
    return list(filter(_IMMUTABLE_KEY_PATTERN.fullmatch, keys))


def decode_epoch_number(head: bytes | None) -> int:
    number = (head or b"").partition(b"-")[0]
    return int(number) if number.isdigit() else 0


def format_history_key(number: int) -> str:
    return f"{HISTORY_PREFIX}{number:020d}"


async def read_values(store: Store, listing: Listing, keys: Sequence[str]) -> tuple[dict[str, bytes], bool]:
    """Return the values of `keys`, which are in `listing`, and False if a commit has deleted any of them since."""
    values, unread_keys = dict(listing), [key for key in keys if listing[key] is None]
    for start in range(0, len(unread_keys), _CONCURRENT_CALLS):
        batch = unread_keys[start : start + _CONCURRENT_CALLS]
        values.update(zip(batch, await asyncio.gather(*map(store.get, batch)), strict=True))
    found = {key: value for key in keys if (value := values[key]) is not None}
    return found, len(found) == len(keys)


async def read_history(store: Store, previous_head: bytes | None, head: bytes | None) -> dict[str, bytes]:
    """Return the history's entries after `previous_head`, up to and including `head`."""
    start, end = (format_history_key(decode_epoch_number(item) + 1) for item in (previous_head, head))
    return {key: value async for page in read_pages(store, start, end) for key, value in page.items()}


async def read_pages(store: Store, start: str, end: str) -> AsyncIterator[dict[str, bytes]]:
    """Yield the epoch log's entries with `start` <= key < `end`, one request's at a time."""
    while start < end:
        page = await store.read_range(start, end, _HISTORY_PAGE_KEYS)
        yield {key: page[key] for key in select_own_keys(page)}
        start = max(page) + "\0" if len(page) == _HISTORY_PAGE_KEYS else end


def split_batches(values: Mapping[str, bytes]) -> list[dict[str, bytes]]:
    """Split `values` into requests. The last one, which may be empty, leaves room for a swap of the head."""
    batches: list[dict[str, bytes]] = [{}]
    byte_count = 0
    for key, value in values.items():
        size = len(key) + len(value)
        if batches[-1] and (byte_count + size > MAX_REQUEST_BYTES // 2 or len(batches[-1]) == _BATCH_KEYS):
            batches.append({})
            byte_count = 0
        batches[-1][key] = value
        byte_count += size
    return batches if byte_count <= MAX_REQUEST_BYTES // 2 else [*batches, {}]
