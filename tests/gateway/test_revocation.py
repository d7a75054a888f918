"""A gateway's HTTP port follows the placers' answers, with a scripted client and output process."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.server import Gateway
from ridethrough.gateway.sinks.http.proxy import OutputProxy
from ridethrough.gateway.sinks.http.results import ARCHIVE_PATH
from ridethrough.model.config import Role, hash_token
from ridethrough.testbed.hosting.ports import PortAllocator
from ridethrough.transport.keychain import INVALID_TOKEN_REASON, Keychain
from tests.polling import wait_until
from tests.transport.test_keychain import DIGESTS, PLACERS, connect_to_placer, make_placer

RESULTS_PATH = ARCHIVE_PATH.format(pipeline="grid", output="root")
GATEWAY_DIGESTS = DIGESTS | {role: (*DIGESTS[role], hash_token("gateway")) for role in (Role.PRODUCER, Role.READER)}


def refuse_gateway(keychain):
    for placer in PLACERS:
        keychain.record_refusal(placer.address, INVALID_TOKEN_REASON)


def revoke_reader(keychain):
    placer = make_placer(token_digests=GATEWAY_DIGESTS | {Role.READER: (hash_token("gateway"),)})
    for index in range(len(PLACERS)):
        connect_to_placer(keychain, placer, index)


@contextlib.asynccontextmanager
async def run_gateway(answer_gateway):
    """Yield a reader's session and the keychain. `answer_gateway` runs shortly after the first connection."""

    async def answer_later():
        for _ in range(5):
            await asyncio.sleep(0.01)
        answer_gateway(keychain)

    async def stream_lines(request):
        await (response := web.StreamResponse()).prepare(request)
        with contextlib.suppress(ConnectionError):
            while True:
                await response.write(b"{}\n")
                await asyncio.sleep(0.01)
        return response

    async def is_listening():
        with contextlib.suppress(aiohttp.ClientConnectionError):
            return await session.head("/")

    async with contextlib.AsyncExitStack() as stack:
        address = f"127.0.0.1:{stack.enter_context(contextlib.closing(PortAllocator())).allocate_port()}"
        config = GatewayConfig(
            placers=PLACERS, token="gateway", listen=address, token_digests=GATEWAY_DIGESTS, follows_placer_tokens=True
        )
        keychain, outputs, metrics, shutdown = Keychain(config), web.Application(), GatewayMetrics(), asyncio.Event()
        outputs.router.add_get(ARCHIVE_PATH, stream_lines)
        server = await stack.enter_async_context(TestServer(outputs))
        proxy = OutputProxy(await stack.enter_async_context(aiohttp.ClientSession(server.make_url(""))), metrics)
        network = SimpleNamespace(keychain=keychain, failure=asyncio.Future(), schedule_advance=lambda: None)
        client = SimpleNamespace(read_time=time.time, subscribe=None)
        gateway = Gateway(config, client, metrics, proxy, Membership(config, network), network)
        task = asyncio.gather(gateway.serve_requests(shutdown), answer_later())
        stack.push_async_callback(asyncio.wait_for, task, 30)
        stack.callback(shutdown.set)
        session = aiohttp.ClientSession(f"http://{address}", headers={"Authorization": "Bearer reader-secret"})
        await stack.enter_async_context(session)
        await wait_until(is_listening)
        yield session, keychain


@pytest.mark.parametrize(("answer_gateway", "expected_status"), [(refuse_gateway, 503), (revoke_reader, 401)])
async def test_the_first_request_of_a_revoked_token_is_refused(answer_gateway, expected_status):
    async with run_gateway(answer_gateway) as (session, _), session.get(RESULTS_PATH) as response:
        assert response.status == expected_status


async def test_the_health_check_names_a_refused_token():
    async with run_gateway(refuse_gateway) as (session, _), session.get("/healthz") as response:
        assert response.status == 503 and "install its current files" in await response.text()


@pytest.mark.parametrize("answer_gateway", [refuse_gateway, revoke_reader])
async def test_a_response_starts_without_a_placer_and_ends_with_its_token(answer_gateway, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.server._MAX_VOTE_POLL_COUNT", 10)
    async with run_gateway(lambda _: None) as (session, keychain), session.get(RESULTS_PATH) as response:
        assert await response.content.readline() == b"{}\n"
        answer_gateway(keychain)
        with pytest.raises(aiohttp.ClientPayloadError):
            await asyncio.wait_for(response.read(), 30)
