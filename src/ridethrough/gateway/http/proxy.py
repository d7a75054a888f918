"""Forwards HTTP requests to the gateway's output process."""

import contextlib
from collections.abc import AsyncIterator

import aiohttp
import msgspec
from aiohttp import web

from ridethrough.gateway.http.common import HttpError
from ridethrough.gateway.http.results import STREAM_HEADERS
from ridethrough.gateway.http.streaming import WRITE_TIMEOUT_S, send_chunks
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.errors import RidethroughError
from ridethrough.process.sidecars import Sidecar

EPOCH_HEADER, ERROR_COUNTS_HEADER = "Ridethrough-Epoch", "Ridethrough-Error-Counts"
START_PATH, STOP_PATH = "/start", "/stop"
_START_TIMEOUT_S, _STOP_TIMEOUT_S = 60.0, 20.0
_METRICS_TIMEOUT = aiohttp.ClientTimeout(5)


@contextlib.asynccontextmanager
async def connect_outputs(sidecar: Sidecar, metrics: GatewayMetrics) -> AsyncIterator["OutputProxy"]:
    """Raise the error of a sink that cannot be opened. Leaving the block writes the queued results."""
    url, headers = "http://{}:{}".format(*sidecar.listener.getsockname()), {"Authorization": sidecar.token}
    connector = aiohttp.TCPConnector(limit=0, force_close=True)  # each stream holds a connection, without a timeout
    async with (
        aiohttp.ClientSession(url, headers=headers, connector=connector, timeout=aiohttp.ClientTimeout()) as session,
        sidecar.connect(_START_TIMEOUT_S) as client,
    ):
        await client.send_request(START_PATH)
        yield OutputProxy(session, metrics)
        if not client.is_supervised():
            raise RidethroughError(f"the supervisor of the process {sidecar.name} has exited")
        await client.send_request(STOP_PATH, timeout=_STOP_TIMEOUT_S)


class OutputProxy:
    def __init__(self, session: aiohttp.ClientSession, metrics: GatewayMetrics) -> None:
        self._session = session
        self._metrics = metrics

    async def forward_request(self, request: web.Request, epoch_number: int = 0) -> web.StreamResponse:
        """The output process answers once it has the epoch `epoch_number`."""
        headers = {EPOCH_HEADER: str(epoch_number), "Last-Event-ID": request.headers.get("Last-Event-ID", "")}
        try:
            response = await self._session.get(request.rel_url, headers=headers)
        except aiohttp.ClientError as error:
            raise HttpError(503, f"the gateway's output process is unavailable: {error}") from None
        async with response:
            headers = {name: response.headers[name] for name in STREAM_HEADERS if name in response.headers}
            if not response.ok:
                raise HttpError(response.status, await response.text())
            return await send_chunks(request, headers, _read_chunks(response), WRITE_TIMEOUT_S)

    async def fetch_metrics(self) -> bytes:
        """Return the output process's metrics, or nothing if it does not answer. Add its errors to the gateway's."""
        try:
            async with self._session.get("/metrics", timeout=_METRICS_TIMEOUT, raise_for_status=True) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            self._metrics.errors.labels("outputs").inc()
            return b""
        for adapter, count in msgspec.json.decode(response.headers[ERROR_COUNTS_HEADER]).items():
            self._metrics.errors.labels(adapter).inc(count)
        return body


async def _read_chunks(response: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    with contextlib.suppress(aiohttp.ClientError):
        async for chunk in response.content.iter_any():
            yield chunk
        return
    raise ConnectionResetError("the output process aborted its response")
