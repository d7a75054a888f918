"""Compresses large partials and replicated inputs against the previous one on their link.

Nearly all of their bytes are source means. Each cumulative partial, and each epoch that computes the window, repeats
them, and all of them converge on the classifiers' cluster. See journal/separate-machines.md.
"""

import zstandard

from ridethrough.model.data.operator_state import InputRecord
from ridethrough.model.encoding import ENCODER, compress, decompress
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.messages import Compressed, Message, Partials, StateRecords
from ridethrough.transport.node import ProtocolError

MIN_COMPRESSED_BYTES = 4096  # of source means
MIN_COMPRESSED_INPUT_BYTES = 64 << 10  # of an input that goes to a standby; a leaf's is usually smaller
MAX_BASE_BYTES = 1 << 20


def _has_many_source_means(message: Message) -> bool:
    if type(message) is StateRecords:
        return any(
            type(item) is InputRecord and len(item.data) >= MIN_COMPRESSED_INPUT_BYTES for item in message.records
        )
    partials = message.partials if type(message) is Partials else ()
    return sum(len(partial.summary.source_means) for partial in partials) >= MIN_COMPRESSED_BYTES


class DeltaCodec:
    """One end of one direction of a link."""

    def __init__(self) -> None:
        self._base = b""

    def compress_message(self, message: Message) -> Message:
        if not _has_many_source_means(message):
            return message
        if len(data := ENCODER.encode(message)) > MAX_FRAME_BYTES:  # `append_frame` drops it
            return message
        payload, self._base = compress(data, self._base), data[:MAX_BASE_BYTES]
        return Compressed(payload)

    def expand_message(self, message: Compressed) -> bytes:
        """Return the encoding of the original message."""
        try:
            if not 0 <= (size := zstandard.frame_content_size(message.payload)) <= MAX_FRAME_BYTES:
                raise ProtocolError(f"a compressed message declares {size} bytes; the limit is {MAX_FRAME_BYTES}")
            data = decompress(message.payload, self._base)
        except zstandard.ZstdError as error:
            raise ProtocolError(f"a compressed message is malformed: {error}") from None
        self._base = data[:MAX_BASE_BYTES]
        return data
