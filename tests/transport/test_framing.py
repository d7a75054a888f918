import random

import pytest
from pyroaring import BitMap

from ridethrough.model.config import Role
from ridethrough.model.data.summary import Summary
from ridethrough.transport import messages
from ridethrough.transport.framing import MAX_FRAME_BYTES, FrameReader, append_frame, get_role_decoder
from ridethrough.transport.node import ProtocolError

SUMMARY = Summary(BitMap(range(0, 500, 3)), BitMap(), ((2, 3.0, 1.0, 2.0, 0.5, 3.0),), payload={"limit": [1]})
MESSAGES = [
    messages.Heartbeat(7, 1.5),
    messages.Partials(7, 2, b"digest", "grid", 100, [messages.Partial(3, 1, messages.Stage.SETTLED, SUMMARY)]),
    messages.RowFrame(7, 1, b"digest", 100, bytes(80)),
    messages.Ping(),
]


def encode_frames(items):
    buffer = bytearray()
    for message in items:
        append_frame(buffer, message)
    return bytes(buffer)


def create_reader(*roles):
    return FrameReader(get_role_decoder(frozenset(roles or Role)), MAX_FRAME_BYTES)


@pytest.mark.parametrize("chunk_size", [1, 2, 3, 5, 64, 10_000])
def test_messages_survive_any_segmentation(chunk_size):
    data, reader = encode_frames(MESSAGES), create_reader()
    chunks = (data[start : start + chunk_size] for start in range(0, len(data), chunk_size))
    assert [message for chunk in chunks for message in reader.read_messages(chunk)] == MESSAGES


def test_a_producer_cannot_send_a_partial():
    with pytest.raises(ProtocolError, match="role"):
        list(create_reader(Role.PRODUCER, Role.READER, Role.ADMIN).read_messages(encode_frames(MESSAGES[1:2])))


def test_an_oversized_frame_is_refused_from_its_header():
    with pytest.raises(ProtocolError, match="exceeds the limit"):
        list(create_reader().read_messages((MAX_FRAME_BYTES + 1).to_bytes(4, "little")))


def test_corrupt_frames_raise_only_protocol_errors():
    rng, refused_count = random.Random(1), 0
    for _ in range(20_000):
        data = bytearray(encode_frames(MESSAGES))
        for _ in range(rng.randint(1, 4)):
            start = rng.randrange(len(data))
            data[start : start + rng.choice((0, 1, 1, 1, 4))] = rng.randbytes(rng.choice((0, 1, 1, 1, 4)))
        try:
            list(create_reader().read_messages(bytes(data)))
        except ProtocolError:
            refused_count += 1
    assert refused_count > 10_000
