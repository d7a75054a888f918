from aiohttp.streams import EMPTY_PAYLOAD
from aiohttp.test_utils import make_mocked_request

from ridethrough.gateway.connectors.http.handlers import _receive_body


async def test_every_request_without_a_body_ends():
    byte_counts = []

    def reserve_bytes(byte_count):
        byte_counts.append(byte_count)
        assert len(byte_counts) < 100  # the loop would never yield, so no timeout could end it

    for _ in range(3):
        assert await _receive_body(make_mocked_request("POST", "/", payload=EMPTY_PAYLOAD), 1, reserve_bytes) == b""
