import asyncio
import contextlib
import math
from collections import Counter
from unittest.mock import AsyncMock, Mock

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from ridethrough.model.config import ClientConfig, PlacerEndpoint
from ridethrough.testbed.load.balancer import Balancer, Response, open_balancer
from ridethrough.testbed.load.http_sender import record_response
from ridethrough.testbed.load.sender import WindowOutcome

CONFIG = ClientConfig(placers=(PlacerEndpoint("127.0.0.1:1", "http://127.0.0.1:1"),), token="unused")


@pytest.mark.parametrize(
    ("report", "is_retry", "refused", "unconfirmed"),
    [
        (None, False, [], [10, 11, 12, 13]),
        ({"accepted": 4}, True, [], []),
        ({"accepted": 1, "repeated": 3, "refused": [[1, 4]]}, True, [], []),
        ({"accepted": 2, "refused": [[1, 3]]}, False, [11, 12], []),
        ({"accepted": 2, "refused": [[1, 3]]}, True, [], [11, 12]),
        ({"accepted": 2, "repeated": 1, "refused": [[1, 3]]}, False, [], [11, 12]),
        ({"accepted": 2, "refused": [[1, 2]]}, False, [], [11, 12, 13]),
    ],
)
def test_a_reading_is_refused_only_if_no_attempt_can_have_applied_it(report, is_retry, refused, unconfirmed):
    outcome = WindowOutcome(10)
    record_response(outcome, 4, report and Response(msgspec.json.encode(report), is_retry))
    assert (outcome.reading_count, list(outcome.refused), list(outcome.unconfirmed)) == (14, refused, unconfirmed)


@pytest.mark.parametrize("failure", ["status", "silence"])
async def test_requests_alternate_and_avoid_a_failed_gateway_until_it_is_healthy(failure):
    is_failing, has_recovered = False, asyncio.Event()

    def create_server(name):
        async def handle_request(request):
            if name == "first" and is_failing:
                if failure == "silence":
                    await has_recovered.wait()
                raise web.HTTPServiceUnavailable
            return web.Response(text=name)

        application = web.Application()
        application.router.add_route("*", "/{path}", handle_request)
        return TestServer(application)

    async def post_requests(count):
        return [await balancer.post_request("/readings", b"", {}) for _ in range(count)]

    async with contextlib.AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(create_server(name)) for name in ("first", "second")]
        urls = [f"http://{server.host}:{server.port}" for server in servers]
        balancer = await stack.enter_async_context(open_balancer(CONFIG, urls, deadline_s=2.0))
        assert await post_requests(2) == [(b"first", False), (b"second", False)]
        is_failing = True
        assert await post_requests(3) == [(b"second", True), (b"second", False), (b"second", False)]
        is_failing = False
        has_recovered.set()
        async with asyncio.timeout(10):
            while (b"first", False) not in await post_requests(2):
                await asyncio.sleep(0.05)


async def test_a_response_time_above_the_retry_timeout_repeats_only_the_first_request():
    async def handle_request(request):
        await asyncio.sleep(0.15)
        return web.Response(text="answer")

    application = web.Application()
    application.router.add_post("/readings", handle_request)
    async with TestServer(application) as server:
        urls = [f"http://{server.host}:{server.port}", f"http://{server.host}:{server.port}/."]
        async with open_balancer(CONFIG, urls, deadline_s=0.5) as balancer:
            responses = [await balancer.post_request("/readings", b"", {}) for _ in range(3)]
    assert [response.is_retry for response in responses] == [True, False, False]


async def test_a_cancelled_request_keeps_its_connection():
    has_request, may_answer, client_addresses = asyncio.Event(), asyncio.Event(), []

    async def handle_request(request):
        client_addresses.append(request.transport.get_extra_info("peername"))
        has_request.set()
        await may_answer.wait()
        return web.Response(text="answer")

    application = web.Application()
    application.router.add_post("/readings", handle_request)
    async with TestServer(application) as server, asyncio.timeout(30):
        urls = [f"http://{server.host}:{server.port}"]
        async with open_balancer(CONFIG, urls, deadline_s=30.0) as balancer:
            request = asyncio.create_task(balancer.post_request("/readings", b"", {}))
            await has_request.wait()
            request.cancel()
            await asyncio.wait([request])
            may_answer.set()
            await asyncio.gather(*balancer._open_attempts)
            await balancer.post_request("/readings", b"", {})
    assert client_addresses == client_addresses[:1] * 2


class FakeSession:
    """Records the gateway of each attempt. One that is among `paused` answers once its event is set."""

    def __init__(self):
        self.gateways, self.paused, self.crashed, self.check_counts = [], {}, set(), Counter()

    def post(self, url, **_):
        self.gateways.append(url.partition("/")[0])
        return self._open_response(self.gateways[-1])

    def get(self, url):
        self.check_counts[gateway := url.partition("/")[0]] += 1
        return self._open_response(gateway)

    @contextlib.asynccontextmanager
    async def _open_response(self, gateway):
        if gateway in self.crashed:
            raise aiohttp.ClientConnectionError
        if gateway in self.paused:
            await self.paused[gateway].wait()
        yield Mock(read=AsyncMock(return_value=gateway.encode()))


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.001)


@pytest.mark.parametrize(("timeout_s", "expected_gateways"), [(0, ["a"]), (math.inf, ["a", "b"])])
async def test_an_open_attempt_is_repeated_only_before_the_timeout_of_its_request(timeout_s, expected_gateways):
    session = FakeSession()
    session.paused = dict.fromkeys("ab", resumed := asyncio.Event())
    balancer = Balancer(session, ["a", "b"], 0.001, is_proxied=False)
    request = asyncio.create_task(balancer.post_request("/", b"", {}, timeout_s))
    await wait_until(lambda: "a" in balancer._unhealthy_urls)
    resumed.set()
    await request
    assert session.gateways == expected_gateways


async def test_a_gateway_with_an_open_attempt_is_skipped():
    session = FakeSession()
    session.paused["a"] = asyncio.Event()
    balancer = Balancer(session, ["a", "b", "c"], 60, is_proxied=False)
    request = asyncio.create_task(balancer.post_request("/", b"", {}))
    await wait_until(lambda: session.gateways)
    assert [(await balancer.post_request("/", b"", {})).body for _ in range(4)] == [b"b", b"c", b"b", b"c"]
    session.paused["a"].set()
    await request


async def test_a_gateway_with_an_overdue_health_check_is_skipped():
    session = FakeSession()
    session.paused["a"] = asyncio.Event()
    balancer = Balancer(session, ["a", "b"], 0.001, is_proxied=False)
    monitor = asyncio.create_task(balancer.monitor_health(session, "a"))
    await wait_until(lambda: session.check_counts["a"])
    await asyncio.sleep(0.01)  # at least the interval of the checks
    await balancer.post_request("/", b"", {}, timeout_s=0)
    monitor.cancel()
    assert session.gateways == ["b"]


async def test_a_recovered_gateway_first_gets_a_copy():
    session = FakeSession()
    balancer = Balancer(session, ["a", "b"], 0.001, is_proxied=False)
    session.crashed.add("a")
    monitor = asyncio.create_task(balancer.monitor_health(session, "a"))
    await wait_until(lambda: session.check_counts["a"])
    session.crashed.clear()
    session.check_counts.clear()
    await wait_until(lambda: session.check_counts["a"] > 1)
    monitor.cancel()
    session.paused["a"] = asyncio.Event()
    assert await balancer.post_request("/", b"", {}) == (b"b", True)
    session.paused["a"].set()
    await wait_until(lambda: not balancer._open_attempts)
    assert session.gateways == ["b", "a"] and "a" not in balancer._unhealthy_urls
