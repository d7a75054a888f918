import asyncio
import socket
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from ridethrough.model.config import ClientConfig
from ridethrough.process.http_resolver import HttpResolver
from ridethrough.process.resolver import resolve_host
from ridethrough.transport.tcp import TcpNetwork
from tests.transport.test_tcp import HOST, CloseRecorder


class NameServer:
    """Resolves each name in `.test` to HOST. A name that starts with `slow` blocks until `release` is set."""

    def __init__(self):
        self.release, self.lookup_counts = threading.Event(), Counter()
        self._getaddrinfo = socket.getaddrinfo

    def resolve_name(self, host, port, family=0, type=0, proto=0, flags=0):
        if host.endswith(".test") and not flags & socket.AI_NUMERICHOST:
            self.lookup_counts[host] += 1
            if host.startswith("slow"):
                self.release.wait()
            host = HOST
        return self._getaddrinfo(host, port, family, type, proto, socket.AI_NUMERICHOST)


@pytest.fixture
async def name_server(monkeypatch):
    """Also blocks the event loop's default executor."""
    server, loop = NameServer(), asyncio.get_running_loop()
    monkeypatch.setattr(socket, "getaddrinfo", server.resolve_name)
    loop.set_default_executor(ThreadPoolExecutor(1))
    job = loop.run_in_executor(None, server.release.wait)
    yield server
    server.release.set()
    await job


@pytest.fixture
async def network():
    network = TcpNetwork(ClientConfig(placers=(), token="token", allow_plaintext=True))
    network.start(CloseRecorder())
    yield network
    network.stop()


@pytest.mark.parametrize("host", [HOST, "healthy.test"])
async def test_a_link_opens_while_other_lookups_and_the_default_executor_are_blocked(name_server, network, host):
    writers = asyncio.Queue()
    async with await asyncio.start_server(lambda _, writer: writers.put_nowait(writer), HOST) as server:
        for name in (*(f"slow-{index}.test" for index in range(64)), host):
            network.connect(f"{name}:{server.sockets[0].getsockname()[1]}")
        (await asyncio.wait_for(writers.get(), 10)).close()


async def test_an_http_request_does_not_wait_for_the_default_executor(name_server):
    async def handle_request(request):
        return web.Response(text=request.url.host)

    connector = aiohttp.TCPConnector(resolver=HttpResolver())
    async with (
        RawTestServer(handle_request, host=HOST) as server,
        aiohttp.ClientSession(connector=connector) as session,
    ):
        response = await session.get(f"http://healthy.test:{server.port}", timeout=aiohttp.ClientTimeout(10))
        assert await response.text() == "healthy.test"


async def test_attempts_that_time_out_share_one_lookup_and_the_next_one_gets_its_result(name_server):
    for _ in range(3):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(resolve_host("slow.test", 1), 0.01)
    name_server.release.set()
    await asyncio.sleep(0.05)
    assert await resolve_host("slow.test", 2) == [(socket.AF_INET, (HOST, 2))]
    assert name_server.lookup_counts["slow.test"] == 1
    await resolve_host("slow.test", 2)
    assert name_server.lookup_counts["slow.test"] == 2


async def test_an_invalid_name_closes_the_link(name_server, network):
    link = network.connect("empty..label:1")
    await asyncio.wait_for(network.node.closed.wait(), 10)
    assert link not in network.links
