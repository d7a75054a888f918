"""The encoding of the rows and the raw readings in a batch."""

import threading

import numpy as np
import zstandard

from ridethrough.model.arrays import FloatArray
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.messages import RawReadings

BYTES_PER_READING = 12  # an estimate: 8 for the value, and from 0 to 5 for the timestamp
MIN_PACKED_BYTES = 2800  # of rows; packing fewer would rarely save a packet


class _Contexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(1)  # creating it takes as long as compressing a batch


_contexts = _Contexts()


def pack_rows(data: bytes, row_size: int) -> bytes:
    """Compress the rows byte column by byte column, so that a typical batch fits TCP's window after a lost packet."""
    return _contexts.compressor.compress(np.frombuffer(data, np.uint8).reshape(-1, row_size).T.tobytes())


def unpack_rows(data: bytes, row_size: int) -> bytes:
    """Return the first argument of `pack_rows`. Raise `ValueError` if `data` is malformed."""
    try:
        if not 0 <= (size := zstandard.frame_content_size(data)) <= MAX_FRAME_BYTES:
            raise ValueError(f"the rows declare {size} bytes; the limit is {MAX_FRAME_BYTES}")
        return np.frombuffer(zstandard.decompress(data), np.uint8).reshape(row_size, -1).T.tobytes()
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from None


def encode_raw_readings(readings: FloatArray) -> RawReadings:
    """`readings` has rows of a value and its offset in the window."""
    differences = readings[:, 1].astype("<i8")
    differences[1:] -= differences[:-1]
    offsets = _contexts.compressor.compress(differences.tobytes())
    return RawReadings(readings[:, 0].astype("<f8").tobytes(), offsets)


def decode_raw_readings(raw: RawReadings) -> FloatArray:
    """Return the argument of `encode_raw_readings`. Raise `ValueError` if `raw` is inconsistent."""
    try:
        if zstandard.frame_content_size(raw.offsets) != len(raw.values):
            raise ValueError("the offsets and the values differ in length")
        differences = np.frombuffer(zstandard.decompress(raw.offsets), dtype="<i8")
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from None
    readings = np.empty((len(differences), 2))
    readings[:, 0], readings[:, 1] = np.frombuffer(raw.values, dtype="<f8"), differences.cumsum()
    return readings
