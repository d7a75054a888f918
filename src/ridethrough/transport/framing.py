"""Frames: a 4-byte little-endian length, then one MessagePack message."""

import logging
import operator
import struct
from collections.abc import Iterator
from functools import cache, reduce

import msgspec

from ridethrough.model.config import Role
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.transport.messages import PERMITTED_MESSAGES, SERVER_MESSAGES, Hello, Message
from ridethrough.transport.node import ProtocolError

logger = logging.getLogger(__name__)

HEADER_BYTES = 4
_HEADER = struct.Struct("<I")
MAX_HELLO_BYTES = 4096
MAX_FRAME_BYTES = 64 << 20

HELLO_DECODER = make_decoder(Hello)
SERVER_DECODER = make_decoder(reduce(operator.or_, SERVER_MESSAGES))


@cache
def get_role_decoder(roles: frozenset[Role]) -> "msgspec.msgpack.Decoder[Message]":
    """Return a decoder that accepts only the messages that one of `roles` may send."""
    return make_decoder(reduce(operator.or_, {kind for role in roles for kind in PERMITTED_MESSAGES[role]}))


def append_frame(buffer: bytearray, message: Message) -> None:
    """Omit a `message` above MAX_FRAME_BYTES: the receiver would close the link, which other messages share."""
    start = len(buffer)
    ENCODER.encode_into(message, buffer, start + HEADER_BYTES)
    if (size := len(buffer) - start - HEADER_BYTES) > MAX_FRAME_BYTES:
        del buffer[start:]
        logger.error("dropped a %s message of %d bytes; the limit is %d", type(message).__name__, size, MAX_FRAME_BYTES)
    else:
        _HEADER.pack_into(buffer, start, size)


class FrameReader:
    """Splits a byte stream into messages. `decoder` and `max_bytes` may change between messages."""

    __slots__ = ("_buffered_bytes", "_chunks", "_required_bytes", "decoder", "max_bytes")

    def __init__(self, decoder: "msgspec.msgpack.Decoder[Message]", max_bytes: int) -> None:
        self.decoder = decoder
        self.max_bytes = max_bytes
        self._chunks: list[bytes] = []
        self._buffered_bytes = 0
        self._required_bytes = 0

    def read_messages(self, data: bytes) -> Iterator[Message]:
        if self._chunks:
            self._chunks.append(data)
            self._buffered_bytes += len(data)
            if self._buffered_bytes < self._required_bytes:
                return
            data = b"".join(self._chunks)
            self._chunks.clear()
        view, start, byte_count = memoryview(data), 0, len(data)
        while start < byte_count:
            size = _HEADER.unpack_from(data, start)[0] if start + HEADER_BYTES <= byte_count else 0
            if size > self.max_bytes:
                raise ProtocolError(f"a frame of {size} bytes exceeds the limit of {self.max_bytes}")
            end = start + HEADER_BYTES + size
            if end > byte_count:
                self._chunks.append(data[start:])
                self._buffered_bytes, self._required_bytes = byte_count - start, end - start
                return
            yield self.decode_message(view[start + HEADER_BYTES : end])
            start = end

    def decode_message(self, data: bytes | memoryview) -> Message:
        try:
            return self.decoder.decode(data)
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            raise ProtocolError(f"the message is malformed or the token's role may not send it: {error}") from None
