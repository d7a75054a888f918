import asyncio
import signal
import subprocess
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks.http.proxy import PROCESS_ID_PATH, OutputProxy
from tests.polling import wait_until


async def test_an_output_process_that_stops_answering_is_reported_and_killed(monkeypatch):
    async def answer_once(request):
        return responses.pop() if responses else web.Response(status=500)

    monkeypatch.setattr("ridethrough.gateway.sinks.http.proxy._PROBE_INTERVAL_S", 0.01)
    application = web.Application()
    application.router.add_get(PROCESS_ID_PATH, answer_once)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        responses = [web.Response(text=str(process.pid))]
        async with TestServer(application) as server, aiohttp.ClientSession(server.make_url("")) as session:
            proxy = OutputProxy(session, GatewayMetrics())
            task = asyncio.create_task(proxy.monitor_process())
            assert await wait_until(process.poll) == -signal.SIGKILL and proxy.is_unresponsive
            task.cancel()
            await asyncio.wait([task])


async def test_an_event_id_that_is_not_utf_8_stays_invalid_when_it_is_forwarded():
    async def echo_event_id(request):
        return web.Response(status=400, text=request.headers["Last-Event-ID"])

    application = web.Application()
    application.router.add_get("/", echo_event_id)
    request = SimpleNamespace(rel_url="/", headers={"Last-Event-ID": b"0\xff".decode(errors="surrogateescape")})
    async with TestServer(application) as server, aiohttp.ClientSession(server.make_url("")) as session:
        with pytest.raises(HttpError, match=r"^0\?$"):
            await OutputProxy(session, GatewayMetrics()).forward_request(request)
