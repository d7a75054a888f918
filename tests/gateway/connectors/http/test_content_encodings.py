import gzip

import pytest
import zstandard

from ridethrough.gateway.connectors.http.content_encodings import decompress_body
from ridethrough.gateway.formats.readings import MAX_INLINE_BYTES
from ridethrough.model.errors import InvalidInputError

DATA = b"".join(b'{"value": %d}\n' % index for index in range(1000))
FRAME = zstandard.compress(DATA)
SKIPPABLE_FRAME = b"\x50\x2a\x4d\x18\x00\x00\x00\x00"


def compress_stream(data, window_log=20):
    """Return a frame that does not declare its size."""
    parameters = zstandard.ZstdCompressionParameters(window_log=window_log)
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    return compressor.compress(data) + compressor.flush()


@pytest.mark.parametrize("data", [b"", DATA, bytes(MAX_INLINE_BYTES + 1)], ids=len)
@pytest.mark.parametrize(
    ("encoding", "compress"), [("gzip", gzip.compress), ("zstd", zstandard.compress), ("zstd", compress_stream)]
)
async def test_a_body_is_decompressed_up_to_the_limit(encoding, compress, data):
    for max_bytes in (100, len(data) + 1):
        assert await decompress_body(compress(data), encoding, max_bytes) == data[:max_bytes]


INVALID_BODIES = {
    "uncompressed": DATA,
    "empty": b"",
    "truncated": FRAME[:-1],
    "truncated stream": compress_stream(DATA)[:-1],
    "trailing bytes": FRAME + b"x",
    "two frames": FRAME + FRAME,
    "empty first frame": zstandard.compress(b"") + FRAME,
    "skippable first frame": SKIPPABLE_FRAME + FRAME,
    "large window": compress_stream(DATA, window_log=24),
}


@pytest.mark.parametrize("name", INVALID_BODIES)
async def test_no_part_of_an_invalid_zstd_body_is_used(name):
    with pytest.raises(InvalidInputError, match="not valid zstd data"):
        await decompress_body(INVALID_BODIES[name], "zstd", 2**20)
