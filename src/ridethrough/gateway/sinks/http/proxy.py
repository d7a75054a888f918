"""Forwards HTTP requests to the gateway's output process."""

import asyncio
import contextlib
import io
import logging
import os
import signal
from collections.abc import AsyncIterator, Callable

import aiohttp
import msgspec
from aiohttp import web

from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.reloading import ReloadRequest
from ridethrough.gateway.sinks.http.results import STREAM_HEADERS
from ridethrough.gateway.sinks.http.streaming import WRITE_TIMEOUT_S, send_chunks
from ridethrough.model.errors import RidethroughError
from ridethrough.process.sidecars import Sidecar

logger = logging.getLogger(__name__)

EPOCH_HEADER, ERROR_COUNTS_HEADER = "Ridethrough-Epoch", "Ridethrough-Error-Counts"
START_PATH, STOP_PATH, RELOAD_PATH, PROCESS_ID_PATH = "/start", "/stop", "/reload", "/process-id"
_START_TIMEOUT_S, _STOP_TIMEOUT_S = 60.0, 20.0
_METRICS_TIMEOUT = aiohttp.ClientTimeout(5)
_PROBE_INTERVAL_S, _PROBE_TIMEOUT = 1.0, aiohttp.ClientTimeout(4)
# Consecutive failed probes. A pause of the whole gateway fails only one.
_UNHEALTHY_FAILURE_COUNT, _MAX_FAILURE_COUNT = 2, 4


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
        self._failure_count = 0

    @property
    def is_unresponsive(self) -> bool:
        return self._failure_count >= _UNHEALTHY_FAILURE_COUNT

    async def reload_config(self, request: ReloadRequest) -> None:
        """Raise RidethroughError if the output process refuses the sinks or does not answer."""
        body, timeout = io.BytesIO(msgspec.json.encode(request)), aiohttp.ClientTimeout(_START_TIMEOUT_S)
        try:
            async with self._session.post(RELOAD_PATH, data=body, timeout=timeout) as response:
                if not response.ok:
                    raise RidethroughError(await response.text())
        except (aiohttp.ClientError, TimeoutError) as error:
            raise RidethroughError(f"the output process is unavailable: {str(error) or 'timeout'}") from None

    async def monitor_process(self) -> None:
        """Kill an output process that has stopped answering, so that its supervisor replaces it. Never returns."""
        descriptor = None  # unlike a process id, it cannot come to denote another process
        with contextlib.ExitStack() as stack:
            while True:
                try:
                    async with self._session.get(
                        PROCESS_ID_PATH, timeout=_PROBE_TIMEOUT, raise_for_status=True
                    ) as reply:
                        descriptor = os.pidfd_open(int(await reply.text()))
                    stack.close()
                    stack.callback(os.close, descriptor)
                    self._failure_count = 0
                except (aiohttp.ClientError, TimeoutError, ProcessLookupError):
                    self._failure_count += 1
                if self._failure_count == _MAX_FAILURE_COUNT and descriptor is not None:
                    logger.error("the output process does not answer; killing it, which discards its queued results")
                    self._metrics.errors.labels("outputs").inc()
                    with contextlib.suppress(ProcessLookupError):
                        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
                await asyncio.sleep(_PROBE_INTERVAL_S)

    async def forward_request(
        self, request: web.Request, epoch_number: int = 0, check_access: Callable[[], None] = lambda: None
    ) -> web.StreamResponse:
        """The output process answers once it has the epoch `epoch_number`.

        `check_access` runs before each chunk, and aborts the response by raising ConnectionError.
        """
        # aiohttp would omit the bytes that are not UTF-8, which could make the id valid.
        event_id = request.headers.get("Last-Event-ID", "").encode(errors="replace").decode()
        headers = {EPOCH_HEADER: str(epoch_number), "Last-Event-ID": event_id}
        try:
            response = await self._session.get(request.rel_url, headers=headers)
        except aiohttp.ClientError as error:
            raise HttpError(503, f"the gateway's output process is unavailable: {error}") from None
        async with response:
            headers = {name: response.headers[name] for name in STREAM_HEADERS if name in response.headers}
            if not response.ok:
                raise HttpError(response.status, await response.text())
            return await send_chunks(request, headers, _read_chunks(response, check_access), WRITE_TIMEOUT_S)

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


async def _read_chunks(response: aiohttp.ClientResponse, check_access: Callable[[], None]) -> AsyncIterator[bytes]:
    with contextlib.suppress(aiohttp.ClientError):
        async for chunk in response.content.iter_any():
            check_access()
            yield chunk
        return
    raise ConnectionResetError("the output process aborted its response")
