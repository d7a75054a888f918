"""Backup and restore for any `Store`, while it is in use.

A backup is the magic line, a version byte, the SHA-256 of the payload, and the payload: a MessagePack map.
"""

import hashlib

import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.store.base import (
    HEAD_KEY,
    Store,
    StoreUnavailableError,
    read_history,
    read_values,
    select_own_keys,
    split_batches,
)

_MAGIC = b"ridethrough backup\n"
_VERSION = 1
_DIGEST_BYTES = 32
_MAX_EXPORT_PASSES = 20


async def export_backup(store: Store) -> bytes:
    values: dict[str, bytes] = {}
    for _ in range(_MAX_EXPORT_PASSES):
        listing = await store.read_listing()
        if HEAD_KEY not in listing:
            raise StoreUnavailableError("the store holds no epoch yet, so there is nothing to back up")
        keys = sorted([HEAD_KEY, *select_own_keys(listing)])
        # A repeated pass reads only the new keys, so it is far less likely to overlap a deletion.
        found, is_complete = await read_values(store, listing, [k for k in keys if k == HEAD_KEY or k not in values])
        values |= found
        if is_complete:
            history = await read_history(store, None, listing.get(HEAD_KEY))
            return encode_backup({key: values[key] for key in keys} | history)
    raise StoreUnavailableError(f"the store changed during each of {_MAX_EXPORT_PASSES} backup passes; try again")


async def restore_entries(store: Store, data: bytes) -> bytes:
    """Write a backup into an empty store, except for its head, which is returned. An interrupted call is resumed."""
    entries = decode_backup(data)
    head = entries.pop(HEAD_KEY)
    if await store.get(HEAD_KEY) is not None:
        raise InvalidInputError("the store already holds an epoch; restore into a new store")
    existing_keys = sorted(entries.keys() & await store.list_keys(""))
    existing_values, _ = await read_values(store, dict.fromkeys(existing_keys), existing_keys)
    for key, value in existing_values.items():
        if value != entries[key]:
            raise InvalidInputError(f"the store already holds key {key!r} with another value; restore into a new store")
    missing_keys = sorted(entries.keys() - existing_values.keys())
    for batch in split_batches({key: entries[key] for key in missing_keys}):
        await store.put_all(batch)
    return head


def encode_backup(entries: dict[str, bytes]) -> bytes:
    payload = msgspec.msgpack.encode(entries)
    return _MAGIC + bytes([_VERSION]) + hashlib.sha256(payload).digest() + payload


def decode_backup(data: bytes) -> dict[str, bytes]:
    if not data.startswith(_MAGIC) or len(data) == len(_MAGIC):
        raise InvalidInputError("the file is not a ridethrough backup")
    if (version := data[len(_MAGIC)]) != _VERSION:
        raise InvalidInputError(f"the backup has format version {version}; this release reads version {_VERSION}")
    digest_start = len(_MAGIC) + 1
    digest, payload = data[digest_start : digest_start + _DIGEST_BYTES], data[digest_start + _DIGEST_BYTES :]
    if hashlib.sha256(payload).digest() != digest:
        raise InvalidInputError("the backup's checksum does not match: the file is truncated or corrupt")
    try:
        entries = msgspec.msgpack.decode(payload, type=dict[str, bytes])
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"the backup's payload is invalid: {error}") from error
    if HEAD_KEY not in entries:
        raise InvalidInputError("the backup holds no epoch, because it was taken from an empty store; use another one")
    return entries
