"""MessagePack encoding of structs that hold arrays and bitmaps, with compression and content digests."""

import hashlib
from typing import Any, TypeVar

import msgspec
import numpy as np
import zstandard
from pyroaring import BitMap

from ridethrough.model.arrays import find_run_starts

StructT = TypeVar("StructT")

_DTYPES = (np.dtype("<i8"), np.dtype("<i4"), np.dtype("<f8"), np.dtype("?"))  # the index is the extension code
_BITMAP_CODE = len(_DTYPES)
_FIRST_RUNS_CODE = _BITMAP_CODE + 1  # plus the index in _DTYPES: the 4-byte length of each run, then the value of each
MIN_MEAN_RUN_LENGTH = 16


def _encode_extension(value: object) -> object:
    if isinstance(value, BitMap):
        return msgspec.msgpack.Ext(_BITMAP_CODE, value.serialize() if value else b"")
    if isinstance(value, np.ndarray):
        return msgspec.msgpack.Ext(_DTYPES.index(value.dtype), value.tobytes())
    raise NotImplementedError(f"cannot encode a value of type {type(value).__name__}")


def _encode_runs(value: object) -> object:
    if isinstance(value, np.ndarray) and value.dtype.kind in "ib":
        starts = find_run_starts(value)
        if len(starts) * MIN_MEAN_RUN_LENGTH < len(value):
            data = np.diff(starts, append=len(value)).astype("<i4").tobytes() + value[starts].tobytes()
            return msgspec.msgpack.Ext(_FIRST_RUNS_CODE + _DTYPES.index(value.dtype), data)
    return _encode_extension(value)


def _decode_runs(code: int, data: memoryview) -> object:
    if not 0 <= code - _FIRST_RUNS_CODE < len(_DTYPES):
        return _decode_extension(code, data)
    dtype = _DTYPES[code - _FIRST_RUNS_CODE]
    lengths = np.frombuffer(data, "<i4", len(data) // (4 + dtype.itemsize))
    return np.frombuffer(data, dtype, offset=lengths.nbytes).repeat(lengths)


def _decode_extension(code: int, data: memoryview) -> object:
    if code == _BITMAP_CODE:
        return BitMap.deserialize(bytes(data)) if data else BitMap()
    if not 0 <= code < _BITMAP_CODE:
        raise ValueError(f"unknown extension code {code}")
    return np.frombuffer(data, _DTYPES[code]).copy()  # the copy is aligned


ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_extension)
# For epochs: most entries of their replica tables are equal, and every worker decompresses and hashes each epoch.
RUN_LENGTH_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_runs)


def make_decoder(value_type: Any, accepts_runs: bool = False) -> "msgspec.msgpack.Decoder[Any]":
    """`accepts_runs` is for the output of `RUN_LENGTH_ENCODER`. It can expand without limit, so it must be trusted."""
    ext_hook = _decode_runs if accepts_runs else _decode_extension
    return msgspec.msgpack.Decoder(value_type, ext_hook=ext_hook, dec_hook=lambda _, value: value)


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:16]


def _make_dictionary(base: bytes) -> zstandard.ZstdCompressionDict | None:
    return zstandard.ZstdCompressionDict(base, dict_type=zstandard.DICT_TYPE_RAWCONTENT) if base else None


def compress(data: bytes, base: bytes = b"") -> bytes:
    """Compress `data`. With `base`, the output is a delta that `decompress` can expand only with the same `base`."""
    return zstandard.ZstdCompressor(dict_data=_make_dictionary(base)).compress(data)


def decompress(data: bytes, base: bytes = b"") -> bytes:
    return zstandard.ZstdDecompressor(dict_data=_make_dictionary(base)).decompress(data)


def encode_blob(value: object) -> bytes:
    return compress(ENCODER.encode(value))


def decode_blob(blob: bytes, value_type: type[StructT]) -> StructT:
    value: StructT = make_decoder(value_type).decode(decompress(blob))
    return value
