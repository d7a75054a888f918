"""History files: length-prefixed, compressed records. Each is written unbuffered, so that it survives SIGKILL."""

import secrets
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Self

import msgspec
import zstandard

from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.history.records import Record

_LENGTH = struct.Struct("<I")
_DECODER = make_decoder(Record)


def encode_record(record: Record, compressor: zstandard.ZstdCompressor | None = None) -> bytes:
    data = (compressor or zstandard.ZstdCompressor(write_checksum=True)).compress(ENCODER.encode(record))
    return _LENGTH.pack(len(data)) + data


class HistoryWriter:
    """Appends to a new file in `directory`. `name` is unique to this writer."""

    def __init__(self, directory: Path | str, prefix: str) -> None:
        self.name = f"{prefix}-{secrets.token_hex(4)}"
        Path(directory).mkdir(parents=True, exist_ok=True)
        self._file = (Path(directory) / f"{self.name}.history").open("xb")
        self._compressor = zstandard.ZstdCompressor(1, write_checksum=True)

    def append(self, record: Record) -> None:
        self.append_encoded(encode_record(record, self._compressor))

    def append_encoded(self, data: bytes) -> None:
        self._file.write(data)
        self._file.flush()

    def extend(self, records: Iterable[Record]) -> None:
        for record in records:
            self.append(record)

    def close(self) -> None:
        self._file.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def read_history(directory: Path | str) -> list[Record]:
    """Return the records of every history file under `directory`. A truncated last record is ignored."""
    paths = sorted(Path(directory).rglob("*.history"))
    if not paths:
        raise InvalidInputError(f"{directory}: contains no *.history file")
    return [record for path in paths for record in _read_records(path)]


def _read_records(path: Path) -> Iterator[Record]:
    data = memoryview(path.read_bytes())
    decompressor = zstandard.ZstdDecompressor()
    offset = 0
    while (start := offset + _LENGTH.size) <= len(data):
        end = start + _LENGTH.unpack_from(data, offset)[0]
        if end > len(data):
            return
        try:
            yield _DECODER.decode(decompressor.decompress(data[start:end]))
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path}: corrupt record at byte offset {offset}: {error}") from None
        offset = end
