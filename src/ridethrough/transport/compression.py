"""Compresses large partials against the previous one on their link.

Nearly all of their bytes are source means. Each cumulative partial, and each epoch that computes the window, repeats
them, and all of them converge on the classifiers' cluster. See journal/separate-machines.md.
"""

import zstandard

from ridethrough.model.encoding import ENCODER, compress, decompress
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.messages import Compressed, Message, Partials
from ridethrough.transport.node import ProtocolError

MIN_COMPRESSED_BYTES = 4096  # of source means
MAX_BASE_BYTES = 1 << 20


class DeltaCodec:
    """One end of one direction of a link."""

    def __init__(self) -> None:
        self._base = b""

    def compress_message(self, message: Message) -> Message:
        partials = message.partials if type(message) is Partials else ()
        if sum(len(partial.summary.source_means) for partial in partials) < MIN_COMPRESSED_BYTES:
            return message
        data = ENCODER.encode(message)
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
