"""The operations on etcd's write-ahead log that its API lacks: read the last position, raise the term, create a log.

etcd could create the log, but it first queries every peer in turn, and blocks on any that is paused or still starting.

A segment is a sequence of frames: a little-endian 64-bit length whose top byte holds the padding, then a protobuf
`Record {1: type, 2: crc, 3: data}`, padded to 8 bytes. `crc` is the running CRC-32C of all `data` so far.
"""

import hashlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import google_crc32c
import msgspec

from ridethrough.store.config import EtcdConfig
from ridethrough.store.history import BOOTSTRAP_TERM, TermRange, find_position

FIRST_SEGMENT_NAME = f"{0:016x}-{0:016x}.wal"
SEGMENT_BYTES = 64_000_000

_METADATA_RECORD, _ENTRY_RECORD, _HARD_STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_CONFIGURATION_ENTRY = 1
_ADD_VOTER_CHANGE = 0


class HardState(NamedTuple):
    term: int
    vote: int  # the member ID that received this member's vote in `term`, or 0
    commit_index: int


class _LogEnd(NamedTuple):
    path: Path
    offset: int
    crc: int


class LogSummary(NamedTuple):
    member_id: int
    cluster_id: int
    # The term and index of the last valid entry. Raft elects a candidate only if no voter has a greater pair.
    position: tuple[int, int]
    # False if more records follow an invalid one. etcd may then truncate the log there and start without an error.
    is_intact: bool
    hard_state: HardState
    end: _LogEnd  # of the last valid record
    term_ranges: list[TermRange]  # of the entries that the segments still hold


def read_log_summary(wal_directory: Path) -> LogSummary | None:
    """Return None if there is no readable log."""
    identity, end, position, hard_state, crc = None, None, (0, 0), HardState(0, 0, 0), 0
    term_ranges: list[TermRange] = []
    records = ((path, *frame) for path in sorted(wal_directory.glob("*.wal")) for frame in _read_frames(path))
    for path, record, end_offset in records:
        header, data = _decode_message(record)
        record_type = header.get(1)
        crc = header.get(2, 0) if record_type == _CRC_RECORD else google_crc32c.extend(crc, data)
        if crc != header.get(2):
            break
        end = _LogEnd(path, end_offset, crc)
        fields, _ = _decode_message(data)
        if record_type == _METADATA_RECORD:
            identity = (fields[1], fields[2])
        elif record_type == _HARD_STATE_RECORD:
            hard_state = HardState(fields[1], fields[2], fields[3])
        elif record_type == _ENTRY_RECORD:
            position = (fields[2], fields[3])
            _record_entry(term_ranges, *position)
        elif record_type == _SNAPSHOT_RECORD:
            position = max(position, (fields[2], fields[1]))
            _record_snapshot(term_ranges, fields[2], fields[1])
    if identity is None or end is None:
        return None
    return LogSummary(*identity, position, next(records, None) is None, hard_state, end, term_ranges)


def append_hard_state(summary: LogSummary, hard_state: HardState) -> None:
    """Durably append `hard_state` to the intact log that `summary` describes. etcd must be stopped."""
    frame = _encode_frames([(_HARD_STATE_RECORD, _encode_message(*hard_state))], summary.end.crc)
    with summary.end.path.open("r+b") as file:
        file.seek(summary.end.offset)
        file.write(frame + bytes(8))  # A zero length ends the log before the remainder of a torn record.
        file.flush()
        os.fsync(file.fileno())


def encode_learner_log(member_id: int, cluster_id: int) -> bytes:
    """Return the first segment of a member that joins an existing cluster."""
    return _encode_segment(member_id, cluster_id, [])


def derive_configuration_id(config: EtcdConfig) -> int:
    """Return the value from which the founders' member IDs derive. Earlier releases use it as the cluster ID too."""
    return _derive_id(sorted((member.name, member.peer_url) for member in config.members))


def encode_bootstrap_log(config: EtcdConfig, cluster_id: int) -> bytes:
    """Return the first segment of a founding member: one committed entry of `BOOTSTRAP_TERM` adds each voter."""
    members = sorted(config.members, key=lambda member: member.name)
    configuration_id = derive_configuration_id(config)
    records = []
    for index, member in enumerate(members, start=1):
        member_id = _derive_id([configuration_id, member.name])
        attributes = msgspec.json.encode({"id": member_id, "peerURLs": [member.peer_url], "name": member.name})
        change = _encode_message(0, _ADD_VOTER_CHANGE, member_id, attributes)
        records.append((_ENTRY_RECORD, _encode_message(_CONFIGURATION_ENTRY, BOOTSTRAP_TERM, index, change)))
    records.append((_HARD_STATE_RECORD, _encode_message(BOOTSTRAP_TERM, 0, len(members))))
    return _encode_segment(_derive_id([configuration_id, config.local_member.name]), cluster_id, records)


def encode_log_with_cluster_id(summary: LogSummary, cluster_id: int) -> bytes:
    """Return the only segment of the intact log that `summary` describes, with its cluster ID replaced."""
    metadata = _encode_message(summary.member_id, cluster_id)
    frames = _read_frames(summary.end.path)
    messages = (_decode_message(record) for record, end_offset in frames if end_offset <= summary.end.offset)
    records = [(header[1], metadata if header[1] == _METADATA_RECORD else data) for header, data in messages]
    return _encode_frames(records, crc=0)


def _record_entry(term_ranges: list[TermRange], term: int, index: int) -> None:
    """An entry replaces the earlier entries at `index` and above."""
    while term_ranges and term_ranges[-1].first_index >= index:
        term_ranges.pop()
    first_index = index
    if term_ranges and term_ranges[-1].term == term:
        first_index = term_ranges.pop().first_index
    elif term_ranges and term_ranges[-1].last_index >= index:
        term_ranges[-1] = term_ranges[-1]._replace(last_index=index - 1)
    term_ranges.append(TermRange(term, first_index, index))


def _record_snapshot(term_ranges: list[TermRange], term: int, index: int) -> None:
    """A leader's snapshot replaces every entry. The member's own snapshot is of an entry that it has or had."""
    first_index = term_ranges[0].first_index if term_ranges else 1
    if index >= first_index and find_position(term_ranges, index) != (term, index):
        term_ranges[:] = [TermRange(term, index, index)]


def _derive_id(value: object) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.json.encode(value)).digest()[:8])


def _encode_segment(member_id: int, cluster_id: int, records: Sequence[tuple[int, bytes]]) -> bytes:
    header = [
        (_CRC_RECORD, b""),
        (_METADATA_RECORD, _encode_message(member_id, cluster_id)),
        (_SNAPSHOT_RECORD, _encode_message(0, 0)),
    ]
    return _encode_frames([*header, *records], crc=0)


def _encode_frames(records: Sequence[tuple[int, bytes]], crc: int) -> bytes:
    segment = bytearray()
    for record_type, data in records:
        crc = google_crc32c.extend(crc, data)
        record = _encode_message(record_type, crc, data)
        padding = -len(record) % 8
        segment += len(record).to_bytes(7, "little") + bytes([0x80 | padding if padding else 0])
        segment += record + bytes(padding)
    return bytes(segment)


def _read_frames(path: Path) -> Iterator[tuple[bytes, int]]:
    """Yield each record and the offset at which its frame ends."""
    size = path.stat().st_size
    with path.open("rb") as file:
        while len(header := file.read(8)) == 8 and (length := int.from_bytes(header[:7], "little")):
            yield file.read(min(length, size)), file.seek(header[7] & 7, os.SEEK_CUR)


def _decode_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return the leading varint fields by number, and the length-delimited field that follows them."""
    fields: dict[int, int] = {}
    offset = 0
    while offset < len(message):
        tag, value = message[offset], 0
        offset += 1
        for index, byte in enumerate(message[offset : offset + 10]):
            value |= (byte & 0x7F) << 7 * index
            offset += 1
            if byte < 0x80:
                break
        if tag & 7:
            return fields, message[offset : offset + value]
        fields[tag >> 3] = value
    return fields, b""


def _encode_message(*fields: int | bytes) -> bytes:
    """Encode a message whose fields are numbered from 1."""
    encoded = bytearray()
    for field_number, field in enumerate(fields, start=1):
        wire_type, value, payload = (0, field, b"") if isinstance(field, int) else (2, len(field), field)
        encoded.append(field_number << 3 | wire_type)
        while value >= 0x80:
            encoded.append(value & 0x7F | 0x80)
            value >>= 7
        encoded += bytes([value]) + payload
    return bytes(encoded)
