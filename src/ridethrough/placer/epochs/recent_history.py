"""The history entries that an epoch carries, for a store that lost them although the workers hold that epoch."""

import msgspec
from msgspec.structs import replace

from ridethrough.model.encoding import compress, decompress
from ridethrough.model.epoch import EpochRecord
from ridethrough.placer.epochs.moves import StoredHistoryEntry

MAX_CARRIED_ENTRIES = 16
MAX_CARRIED_BYTES = 8192  # the latest entry is carried in any case
MAX_CARRIED_MOVE_BYTES = 1024  # a longer list would delay a repair's distribution, so only its counts are carried


def encode_entry(entry: StoredHistoryEntry) -> bytes:
    return compress(msgspec.json.encode(entry))


def decode_entry(data: bytes) -> StoredHistoryEntry:
    return msgspec.json.decode(decompress(data), type=StoredHistoryEntry)


def append_entry(previous: tuple[bytes, ...], entry: StoredHistoryEntry) -> tuple[bytes, ...]:
    """Return `Epoch.recent_history` for the epoch of `entry`, whose digest is not known yet."""
    if len(entry.packed_moves or b"") > MAX_CARRIED_MOVE_BYTES:
        entry = replace(entry, packed_moves=None)
    entries = (*previous, encode_entry(entry))[-MAX_CARRIED_ENTRIES:]
    while len(entries) > 1 and sum(map(len, entries)) > MAX_CARRIED_BYTES:
        entries = entries[1:]
    return entries


def list_carried_entries(record: EpochRecord) -> list[StoredHistoryEntry]:
    """Return the entries of `record` and of its predecessors, latest first."""
    entries, digest = [], record.digest.hex()
    for entry in map(decode_entry, reversed(record.epoch.recent_history)):
        entries.append(replace(entry, digest=digest))
        digest = entry.previous_digest
    return entries
