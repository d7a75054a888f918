"""Runs HTTP services in forked processes, so that their CPU time, garbage collection and crashes spare the placer.

The placer forks one supervisor before it starts any thread. The supervisor forks a permanent sidecar at once and again
whenever it exits, and an on-demand sidecar when a connection is waiting for it. All of them share the loaded solver's
memory, and exit when the placer's end of a pipe closes.
See journal/monitoring.md.
"""

import asyncio
import contextlib
import gc
import io
import logging
import multiprocessing
import multiprocessing.connection
import os
import secrets
import signal
import socket
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from multiprocessing.process import BaseProcess

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.process.children import fork_process
from ridethrough.process.setup import run_process, trim_heap_periodically, wait_for_shutdown

logger = logging.getLogger(__name__)

RESTART_DELAY = 1.0
IDLE_TIMEOUT = 3.0  # an on-demand sidecar exits after this long without a request
IDLE_POLL_INTERVAL = 0.1

# Called on the sidecar's event loop. Setting the event ends the process, which is then restarted.
ApplicationFactory = Callable[[asyncio.Event], web.Application]


@dataclass(frozen=True)
class Sidecar:
    name: str
    listener: socket.socket  # on loopback; the placer keeps it open, so requests queue during a restart
    token: str = field(repr=False)
    is_on_demand: bool
    supervisor: BaseProcess | None = None  # set only in the placer

    @contextlib.asynccontextmanager
    async def connect(self, timeout: float) -> AsyncIterator["SidecarClient"]:
        async with aiohttp.ClientSession(
            "http://{}:{}".format(*self.listener.getsockname()),
            headers={"Authorization": self.token},
            timeout=aiohttp.ClientTimeout(timeout),
            connector=aiohttp.TCPConnector(force_close=self.is_on_demand),  # an open connection prevents its exit
        ) as session:
            yield SidecarClient(self, session)


class SidecarClient:
    def __init__(self, sidecar: Sidecar, session: aiohttp.ClientSession) -> None:
        self._name = sidecar.name
        self._supervisor = sidecar.supervisor
        self._session = session

    def is_supervised(self) -> bool:
        return self._supervisor is not None and self._supervisor.is_alive()

    async def send_request(
        self, path: str, body: bytes | AsyncIterator[bytes] = b"", timeout: float | None = None
    ) -> bytes:
        """POST `body`. Raise `InvalidInputError` if the sidecar refuses it, or `RidethroughError` if that fails."""
        data = io.BytesIO(body) if isinstance(body, bytes) else body
        limits = self._session.timeout if timeout is None else aiohttp.ClientTimeout(timeout)
        try:
            async with self._session.post(path, data=data, timeout=limits) as response:
                content = await response.read()
                if response.status == InvalidInputError.http_status:
                    raise InvalidInputError(content.decode())
                if response.status == RidethroughError.http_status:
                    raise RidethroughError(content.decode())
                response.raise_for_status()
                return content
        except (aiohttp.ClientError, TimeoutError) as error:
            raise RidethroughError(f"the process {self._name} is unavailable: {str(error) or 'timeout'}") from None


@contextlib.contextmanager
def fork_sidecars(
    permanent: Mapping[str, ApplicationFactory], on_demand: Mapping[str, ApplicationFactory]
) -> Iterator[list[Sidecar]]:
    """Run one process for each factory, by name. Call it before the process starts a thread or an event loop."""
    with contextlib.ExitStack() as stack:
        sidecars = {}
        for name, factory in {**permanent, **on_demand}.items():
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            sidecars[Sidecar(name, listener, secrets.token_hex(), name in on_demand)] = factory
        read_end, write_end = os.pipe()
        gc.freeze()  # a collection in the supervisor would copy every page that holds an object header
        supervisor = fork_process(_supervise_sidecars, sidecars, read_end, write_end)
        stack.callback(supervisor.join)
        stack.callback(os.close, write_end)
        os.close(read_end)
        yield [replace(sidecar, supervisor=supervisor) for sidecar in sidecars]


def _supervise_sidecars(sidecars: dict[Sidecar, ApplicationFactory], read_end: int, write_end: int) -> None:
    os.close(write_end)
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # for the whole group; the parent stops them
        signal.signal(signal_number, signal.SIG_IGN)
    processes: dict[Sidecar, BaseProcess] = {}
    exit_statuses: dict[Sidecar, int | None] = {}
    ready: list[object] = []
    while read_end not in ready:
        for sidecar, factory in sidecars.items():
            if sidecar not in processes and (not sidecar.is_on_demand or sidecar.listener in ready):
                processes[sidecar] = fork_process(_run_sidecar, sidecar, factory, read_end, exit_statuses.get(sidecar))
        handles = [processes[sidecar].sentinel if sidecar in processes else sidecar.listener for sidecar in sidecars]
        ready = list(multiprocessing.connection.wait([read_end, *handles]))
        needs_delay = False
        for sidecar, process in list(processes.items()):
            if process.sentinel in ready:
                processes.pop(sidecar).join()
                exit_statuses[sidecar] = process.exitcode
                needs_delay |= process.exitcode != 0 or not sidecar.is_on_demand
        if needs_delay:
            ready += multiprocessing.connection.wait([read_end], RESTART_DELAY)
    for process in processes.values():
        process.kill()
        process.join()


def _run_sidecar(sidecar: Sidecar, factory: ApplicationFactory, read_end: int, previous_status: int | None) -> None:
    last_request_time = time.monotonic()

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        nonlocal last_request_time
        token = request.headers.get("Authorization", "")
        if not (token.isascii() and secrets.compare_digest(token, sidecar.token)):
            raise web.HTTPUnauthorized
        last_request_time = time.monotonic()
        try:
            return await handler(request)
        except RidethroughError as error:
            return web.Response(text=str(error), status=error.http_status)

    async def wait_until_idle(site: web.SockSite, server: web.Server) -> None:
        while server.connections or time.monotonic() < last_request_time + IDLE_TIMEOUT:
            await asyncio.sleep(IDLE_POLL_INTERVAL)
        await site.stop()  # later connections queue for the next process
        await asyncio.sleep(IDLE_POLL_INTERVAL)
        while server.connections:  # accepted just before the stop
            await asyncio.sleep(IDLE_POLL_INTERVAL)

    async def serve(shutdown: asyncio.Event) -> None:
        asyncio.get_running_loop().add_reader(read_end, os._exit, 0)
        application = factory(shutdown)
        application.middlewares.append(handle_request)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        site = web.SockSite(runner, sidecar.listener)
        await site.start()
        logger.info("started a sidecar", extra={"process_id": os.getpid(), "previous_exit_status": previous_status})
        assert runner.server is not None
        service = wait_until_idle(site, runner.server) if sidecar.is_on_demand else trim_heap_periodically()
        await wait_for_shutdown(shutdown, asyncio.create_task(service))
        await runner.cleanup()

    run_process(sidecar.name, serve)
