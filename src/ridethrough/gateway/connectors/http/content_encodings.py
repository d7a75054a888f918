"""Decompresses request bodies, with bounds on the memory and on the event loop's time."""

import asyncio
import gzip
import io
import zlib
from contextlib import suppress

import zstandard

from ridethrough.gateway.formats.readings import MAX_INLINE_BYTES
from ridethrough.model.errors import InvalidInputError

MAX_ZSTD_WINDOW_BYTES = 2**23  # the limit of RFC 9659


def _decompress_gzip(body: bytes, max_bytes: int) -> bytes:
    try:
        return gzip.GzipFile(fileobj=io.BytesIO(body)).read(max_bytes)
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(f"the body is not valid gzip data: {error}") from None


def _decompress_zstd(body: bytes, max_bytes: int) -> bytes:
    """The library's stream reader has an output limit, but only its other decoder tells whether a frame is whole."""
    decompressor = zstandard.ZstdDecompressor(max_window_size=MAX_ZSTD_WINDOW_BYTES)
    try:
        if len(output := decompressor.stream_reader(body).read(max_bytes)) == max_bytes:
            return output
        del output
        output = (frame := decompressor.decompressobj()).decompress(body)
    except zstandard.ZstdError as error:
        raise InvalidInputError(f"the body is not valid zstd data: {error}") from None
    if not frame.eof or frame.unused_data:
        raise InvalidInputError("the body is not valid zstd data: expected exactly one whole frame")
    return output


DECOMPRESSORS = {"gzip": _decompress_gzip, "zstd": _decompress_zstd}  # by Content-Encoding


async def decompress_body(body: bytes, encoding: str, max_bytes: int) -> bytes:
    """Return at most the first `max_bytes`. A small zstd frame that declares its size needs no thread."""
    if encoding == "zstd" and len(body) <= MAX_INLINE_BYTES:
        with suppress(zstandard.ZstdError):
            if 0 < zstandard.frame_content_size(body) <= min(MAX_INLINE_BYTES, max_bytes):
                return zstandard.ZstdDecompressor().decompress(body, allow_extra_data=False)
    return await asyncio.to_thread(DECOMPRESSORS[encoding], body, max_bytes)
