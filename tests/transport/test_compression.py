import asyncio
import math
import random

import numpy as np
import pytest
import zstandard
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.config import Role, ServerConfig, hash_token
from ridethrough.model.data.summary import Summary
from ridethrough.model.encoding import ENCODER
from ridethrough.transport.compression import compress_message, expand_message
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.messages import (
    Compressed,
    Forward,
    ForwardedReadings,
    Partial,
    Partials,
    Ping,
    Pong,
    RecordFrame,
    RowFrame,
    Stage,
)
from ridethrough.transport.node import ProtocolError
from ridethrough.transport.tcp import TcpLink, TcpNetwork

MEAN_BYTES = 16_000


def make_partials(epoch, seed, byte_count=MEAN_BYTES):
    summary = Summary(BitMap([1]), BitMap(), source_means=random.Random(seed).randbytes(byte_count))
    return Partials(1, epoch, b"digest", "grid", seed, [Partial(0, 1, Stage.COMPLETE, summary)])


class MessageRecorder:
    def __init__(self):
        self.messages = asyncio.Queue()

    def handle_message(self, link, message, now):
        link.send(Pong()) if message == Ping() else self.messages.put_nowait(message)

    def handle_close(self, link, now):
        pass

    def advance(self, now):
        return math.inf


async def connect_networks(link_type=TcpLink):
    """Return a server, a client and its link, once a ping has been answered."""
    digests = {Role.WORKER: (hash_token("token"),)}
    config = ServerConfig(placers=(), token="token", allow_plaintext=True, listen="127.0.0.1:0", token_digests=digests)
    server, client = TcpNetwork(config), TcpNetwork(config)
    server.link_type = link_type
    port = await server.listen(config.listen)
    server.start(MessageRecorder())
    client.start(MessageRecorder())
    link = client.connect(f"127.0.0.1:{port}")
    link.send(Ping())
    await asyncio.wait_for(client.node.messages.get(), 30)
    return server, client, link


async def test_source_means_cross_a_link_in_less_than_half_of_their_bytes():
    received_sizes = []

    class CountingLink(TcpLink):
        def data_received(self, data):
            received_sizes.append(len(data))
            super().data_received(data)

    server, client, link = await connect_networks(CountingLink)
    means = np.column_stack([np.arange(1000), np.random.default_rng(0).normal(60, 0.02, 1000)]).tobytes()
    messages = [RecordFrame(client.keychain.incarnation, 1, b"digest", 0, window, means) for window in range(4)]
    messages.append(replace(make_partials(1, 9, 16), incarnation=client.keychain.incarnation))
    async with asyncio.timeout(30):
        for message in messages:
            link.send(message)
        assert [await server.node.messages.get() for _ in messages] == messages
    assert sum(received_sizes) < 2 * len(means)
    client.stop()
    server.stop()


def test_a_large_incompressible_message_is_expanded_whole():
    message = make_partials(1, 1, 3 << 20)
    assert expand_message(compress_message(message)) == ENCODER.encode(message)


@pytest.mark.parametrize("row_count", [2000, 2001, 5003])
def test_rows_and_raw_readings_are_compressed_by_column(row_count):
    values = np.random.default_rng(0).normal(60, 0.02, row_count)
    raw = np.stack([values, np.arange(row_count) % 50 * 2e7], axis=1).tobytes()
    compressed = compress_message(rows := RowFrame(1, 1, b"digest", 7, values.tobytes(), b"", raw))
    assert expand_message(compressed) == ENCODER.encode(rows)
    assert len(compressed.payload) < 0.65 * len(ENCODER.encode(rows))


def test_forwarded_readings_take_less_than_half_of_their_bytes():
    sources, timestamps = np.arange(1000, dtype="<i4").repeat(5), np.tile(np.arange(5) * 2 * 10**7, 1000) + 18 * 10**17
    values = np.random.default_rng(0).normal(60, 0.02, len(sources))
    readings = ForwardedReadings(sources.tobytes(), b"", timestamps.tobytes(), values.tobytes(), 0, None, b"digest")
    compressed = compress_message(frame := Forward(1, "grid", b"digest", 1, readings))
    assert expand_message(compressed) == ENCODER.encode(frame)
    assert len(compressed.payload) < 0.5 * len(ENCODER.encode(frame))


def test_malformed_and_oversized_payloads_are_refused():
    with pytest.raises(ProtocolError, match="malformed"):
        expand_message(Compressed(b"not a zstd frame"))
    with pytest.raises(ProtocolError, match=f"declares {MAX_FRAME_BYTES + 1} bytes"):
        expand_message(Compressed(zstandard.compress(bytes(MAX_FRAME_BYTES + 1))))


async def test_the_sender_drops_an_oversized_message_and_keeps_the_link(caplog):
    server, client, link = await connect_networks()
    oversized, following = (
        replace(make_partials(1, 1, size), incarnation=client.keychain.incarnation)
        for size in (MAX_FRAME_BYTES, MEAN_BYTES)
    )
    link.send(oversized)
    link.send(following)
    assert await asyncio.wait_for(server.node.messages.get(), 30) == following
    assert "dropped a Partials message" in caplog.text
    client.stop()
    server.stop()
