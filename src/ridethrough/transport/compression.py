"""Compresses the large data messages of a link between hosts. See journal/delivery.md.

They are large by their rows, raw readings or source means, which are all tables of 8-byte words. So they are compressed
by byte column, in which equal exponents and the bytes of ascending indices are adjacent.
"""

import threading

import numpy as np
import zstandard

from ridethrough.model.data.operator_state import InputRecord
from ridethrough.model.encoding import ENCODER
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.messages import Compressed, Forward, Message, Partials, RecordFrame, RowFrame, StateRecords
from ridethrough.transport.node import ProtocolError

MIN_COMPRESSED_BYTES = 4096  # of source means, or of the values that a gateway forwards
MIN_COMPRESSED_INPUT_BYTES = 64 << 10  # of an input that goes to a standby; a leaf's is usually smaller
MIN_COMPRESSED_ROW_BYTES = 32 << 10  # below this, compression costs more CPU time than the rest of the frame's path
COLUMN_COUNT = 16  # the bytes of a raw reading, of a source mean, and of two words of a row
COMPRESSIBLE_MESSAGES = frozenset({RecordFrame, RowFrame, Partials, StateRecords, Forward})


class _Contexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(1)  # creating it takes as long as compressing a frame
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def _transpose_bytes(data: bytes, is_inverse: bool = False) -> bytes:
    size = len(data) - len(data) % COLUMN_COUNT
    shape = (COLUMN_COUNT, size // COLUMN_COUNT) if is_inverse else (size // COLUMN_COUNT, COLUMN_COUNT)
    return np.frombuffer(data, np.uint8, size).reshape(shape).T.tobytes() + data[size:]


def _is_large(message: Message) -> bool:
    if type(message) is RecordFrame:
        return len(message.records) >= MIN_COMPRESSED_BYTES
    if type(message) is RowFrame:
        return len(message.rows) + len(message.raw) >= MIN_COMPRESSED_ROW_BYTES
    if type(message) is Forward:
        return len(message.readings.values) >= MIN_COMPRESSED_BYTES
    if type(message) is StateRecords:
        return any(
            type(item) is InputRecord and len(item.data) >= MIN_COMPRESSED_INPUT_BYTES for item in message.records
        )
    partials = message.partials if type(message) is Partials else ()
    return sum(len(partial.summary.source_means) for partial in partials) >= MIN_COMPRESSED_BYTES


def compress_message(message: Message) -> Message:
    if not _is_large(message):
        return message
    if len(data := ENCODER.encode(message)) > MAX_FRAME_BYTES:  # `append_frame` drops it
        return message
    return Compressed(_contexts.compressor.compress(_transpose_bytes(data)))


def expand_message(message: Compressed) -> bytes:
    """Return the encoding of the original message."""
    try:
        if not 0 <= (size := zstandard.frame_content_size(message.payload)) <= MAX_FRAME_BYTES:
            raise ProtocolError(f"a compressed message declares {size} bytes; the limit is {MAX_FRAME_BYTES}")
        return _transpose_bytes(_contexts.decompressor.decompress(message.payload), is_inverse=True)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"a compressed message is malformed: {error}") from None
