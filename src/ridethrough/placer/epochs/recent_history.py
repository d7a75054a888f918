"""The history entries that an epoch carries, for a store that lost them although the workers hold that epoch.

Every worker and client receives them, so the requesters' token names and addresses are encrypted.
"""

import hmac

import msgspec
import zstandard
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from ridethrough.model.encoding import compress, decompress
from ridethrough.model.epoch import EpochRecord
from ridethrough.placer.epochs.moves import StoredHistoryEntry

MAX_CARRIED_ENTRIES = 16
MAX_CARRIED_BYTES = 8192  # the latest entry is carried in any case
MAX_CARRIED_MOVE_BYTES = 1024  # a longer list would delay a repair's distribution, so only its counts are carried
UNKNOWN_REQUESTER = "unknown"  # replaces both a token name and an address
PADDING_BLOCK_BYTES = 64  # hides the length of a token name


class _CarriedEntry(msgspec.Struct, frozen=True, array_like=True):
    entry: bytes  # encoded, with UNKNOWN_REQUESTER in each change
    encrypted_requesters: bytes


class RequesterCipher:
    """AES-SIV with a key that is derived from the placers' token. It needs no nonce, so it is deterministic."""

    def __init__(self, placer_token: str) -> None:
        # The token is the message: HMAC replaces a long key with its digest, and every worker has a token's digest.
        self._cipher = AESSIV(hmac.digest(b"history requester key", placer_token.encode(), "sha256"))

    def encrypt_requesters(self, entry: StoredHistoryEntry) -> bytes:
        data = msgspec.json.encode([(change.token_name, change.address) for change in entry.changes])
        return self._cipher.encrypt(data + b" " * (-len(data) % PADDING_BLOCK_BYTES), _list_associated_data(entry))

    def decrypt_requesters(self, entry: StoredHistoryEntry, ciphertext: bytes) -> StoredHistoryEntry:
        """Return `entry` with its requesters, or unchanged if another token encrypted them."""
        try:
            data = self._cipher.decrypt(ciphertext, _list_associated_data(entry))
        except InvalidTag:
            return entry
        return _replace_requesters(entry, msgspec.json.decode(data, type=list[tuple[str, str]]))


def _list_associated_data(entry: StoredHistoryEntry) -> list[bytes]:
    """It differs between entries, so equal requesters have unequal ciphertexts."""
    return [f"{entry.epoch}-{entry.previous_digest}".encode()]


def _replace_requesters(entry: StoredHistoryEntry, requesters: list[tuple[str, str]]) -> StoredHistoryEntry:
    pairs = zip(entry.changes, requesters, strict=True)
    return replace(entry, changes=tuple(replace(item, token_name=name, address=host) for item, (name, host) in pairs))


def encode_entry(entry: StoredHistoryEntry) -> bytes:
    return compress(msgspec.json.encode(entry))


def decode_entry(data: bytes) -> StoredHistoryEntry:
    return msgspec.json.decode(decompress(data), type=StoredHistoryEntry)


def is_entry_complete(entry: StoredHistoryEntry) -> bool:
    """Return False if `entry` lost its moves or its requesters when an epoch carried it."""
    requesters = [(change.token_name, change.address) for change in entry.changes]
    return entry.packed_moves is not None and (UNKNOWN_REQUESTER, UNKNOWN_REQUESTER) not in requesters


def _is_plaintext(data: bytes) -> bool:
    """Earlier releases carried the result of `encode_entry`."""
    return data.startswith(zstandard.FRAME_HEADER)


def _encode_carried_entry(entry: StoredHistoryEntry, cipher: RequesterCipher | None) -> bytes:
    ciphertext = cipher.encrypt_requesters(entry) if cipher and entry.changes else b""
    anonymous_entry = _replace_requesters(entry, [(UNKNOWN_REQUESTER, UNKNOWN_REQUESTER)] * len(entry.changes))
    return msgspec.msgpack.encode(_CarriedEntry(encode_entry(anonymous_entry), ciphertext))


def _decode_carried_entry(data: bytes, cipher: RequesterCipher | None) -> StoredHistoryEntry:
    if _is_plaintext(data):
        return decode_entry(data)
    carried = msgspec.msgpack.decode(data, type=_CarriedEntry)
    entry, ciphertext = decode_entry(carried.entry), carried.encrypted_requesters
    return cipher.decrypt_requesters(entry, ciphertext) if cipher and ciphertext else entry


def append_entry(
    previous: tuple[bytes, ...], entry: StoredHistoryEntry, cipher: RequesterCipher | None
) -> tuple[bytes, ...]:
    """Return `Epoch.recent_history` for the epoch of `entry`, whose digest is not known yet.

    The requesters of plaintext `previous` entries are removed, and without `cipher` those of `entry` too.
    """
    if len(entry.packed_moves or b"") > MAX_CARRIED_MOVE_BYTES:
        entry = replace(entry, packed_moves=None)
    kept = (_encode_carried_entry(decode_entry(data), None) if _is_plaintext(data) else data for data in previous)
    entries = (*kept, _encode_carried_entry(entry, cipher))[-MAX_CARRIED_ENTRIES:]
    while len(entries) > 1 and sum(map(len, entries)) > MAX_CARRIED_BYTES:
        entries = entries[1:]
    return entries


def list_carried_entries(record: EpochRecord, cipher: RequesterCipher | None = None) -> list[StoredHistoryEntry]:
    """Return the entries of `record` and of its predecessors, latest first. Their requesters need `cipher`."""
    entries, digest = [], record.digest.hex()
    for data in reversed(record.epoch.recent_history):
        entry = _decode_carried_entry(data, cipher)
        entries.append(replace(entry, digest=digest))
        digest = entry.previous_digest
    return entries
