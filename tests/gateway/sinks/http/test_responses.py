import asyncio
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from ridethrough.gateway.http_errors import convert_routing_errors
from ridethrough.gateway.sinks.http.streaming import send_chunks


async def test_routing_errors_have_a_json_body():
    async def accept_request(request):
        return web.Response()

    application = web.Application(middlewares=[convert_routing_errors])
    application.router.add_post("/readings", accept_request)
    async with TestClient(TestServer(application)) as client:
        response = await client.post("/readings/")
        assert (response.status, await response.json()) == (404, {"error": 'not found: POST "/readings/"'})
        response = await client.get("/readings")
        assert (response.status, response.headers["Allow"], list(await response.json())) == (405, "POST", ["error"])


@pytest.mark.parametrize("read_bytes", [0, 4096])
async def test_a_reader_of_small_chunks_is_disconnected_only_if_it_accepts_no_data(monkeypatch, read_bytes):
    """The kernel's send queue takes each chunk, so no write blocks. The loop's clock advances by 2 s for each."""
    loop, is_finished, chunks = asyncio.get_running_loop(), asyncio.Event(), asyncio.Queue()
    read_time, offset_s = loop.time, 0

    async def generate_chunks():
        while chunk := await chunks.get():
            yield chunk

    async def send_response(request):
        try:
            return await send_chunks(request, {}, generate_chunks(), 30)
        finally:
            is_finished.set()

    application = web.Application()
    application.router.add_get("/", send_response)
    monkeypatch.setattr(loop, "time", lambda: read_time() + offset_s)
    async with TestServer(application) as server:
        with socket.socket() as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect((server.host, server.port))
            connection.sendall(b"GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
            connection.setblocking(False)
            await loop.sock_recv(connection, 1)
            for _ in range(40):
                chunks.put_nowait(bytes(5000))
                if read_bytes:
                    assert await loop.sock_recv(connection, read_bytes)
                offset_s += 2
                await asyncio.sleep(0.002)
            chunks.put_nowait(b"")
            assert is_finished.is_set() == (read_bytes == 0)


@pytest.mark.parametrize("is_reading", [True, False])
async def test_only_a_reader_that_accepts_no_data_is_disconnected(monkeypatch, is_reading):
    """One chunk takes longer than the timeout. The loop's clock advances by 1 s for each read."""
    loop, is_finished, is_started = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()
    read_time, offset_s = loop.time, 0

    async def generate_chunks():
        is_started.set()
        yield bytes(2**26)

    async def send_response(request):
        try:
            return await send_chunks(request, {}, generate_chunks(), 30)
        finally:
            is_finished.set()

    application = web.Application()
    application.router.add_get("/", send_response)
    monkeypatch.setattr(loop, "time", lambda: read_time() + offset_s)
    async with TestServer(application) as server:
        with socket.create_connection((server.host, server.port)) as connection:
            connection.sendall(b"GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
            connection.setblocking(False)
            await is_started.wait()
            for _ in range(100):
                if is_reading:
                    assert await loop.sock_recv(connection, 100_000)
                offset_s += 1
                await asyncio.sleep(0.002)
            assert is_finished.is_set() != is_reading
