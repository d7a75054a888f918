"""The placer's services and their event loop."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from typing import Any

from aiohttp import web

from ridethrough.model.config import Role, split_address
from ridethrough.model.documents.loading import MAX_DOCUMENT_BYTES
from ridethrough.model.reports.status import WHAT_IF_TIMEOUT
from ridethrough.placer.api.changes import ChangeApplier
from ridethrough.placer.api.routes import AdminApi
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.monitor import create_monitor_application
from ridethrough.placer.dashboard.routes import MONITOR_TIMEOUT, MonitoringApi
from ridethrough.placer.dashboard.what_if import WhatIfClient, create_what_if_application
from ridethrough.placer.planning.compiler import COMPILE_TIMEOUT, CompilerClient, create_compiler_application
from ridethrough.placer.runtime import ResultT
from ridethrough.placer.storage import PlacerStorage
from ridethrough.process.setup import run_process, trim_heap_periodically, wait_for_shutdown
from ridethrough.process.sidecars import Sidecar, fork_sidecars
from ridethrough.process.tasks import cancel_tasks
from ridethrough.transport.clock import FleetClock
from ridethrough.transport.http import serve_http
from ridethrough.transport.node import Instant
from ridethrough.transport.tcp import TcpNetwork, is_connection_refused, read_clock
from ridethrough.transport.tls import read_certificate_expiry

logger = logging.getLogger(__name__)

LOOP_SAMPLE_INTERVAL = 0.05
PRIORITY_TIME_SLICE = 0.01  # between two iterations of the event loop; less than a tick
MAX_PRIORITY_SLICE_COUNT = 50  # longer work is mostly in kernels, which do not hold the GIL


class AsyncioRuntime:
    def __init__(self, thread_count: int, clock: FleetClock | None = None) -> None:
        self.clock = clock or FleetClock()
        self.tasks: set[asyncio.Task[None]] = set()
        self._executor = ThreadPoolExecutor(thread_count)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.ensure_future(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def compute(self, function: Callable[[], ResultT]) -> Awaitable[ResultT]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function)

    async def compute_urgently(self, function: Callable[[], ResultT]) -> ResultT:
        """NumPy releases the GIL in most calls, and a busy loop takes it each time. So the loop waits in slices."""
        future = self._executor.submit(function)
        for _ in range(MAX_PRIORITY_SLICE_COUNT):
            if wait([future], PRIORITY_TIME_SLICE).done:
                return future.result()
            await asyncio.sleep(0)
        return await asyncio.wrap_future(future)

    def sleep(self, seconds: float) -> Awaitable[None]:
        return asyncio.sleep(seconds)

    async def check_refusals(self, addresses: Sequence[str]) -> bool:
        return all(await asyncio.gather(*map(is_connection_refused, addresses)))

    def read_clock(self) -> Instant:
        return self.clock.convert_time(read_clock())


def serve_placer(
    config: PlacerConfig,
) -> None:
    """Serve until SIGTERM or SIGINT. The caller has loaded the solver's kernels and runs no other thread."""
    storage = PlacerStorage(config)

    async def serve(sidecars: list[Sidecar], shutdown: asyncio.Event) -> None:
        monitor, what_if, compiler = sidecars
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(storage.close)
            services: set[asyncio.Task[None]] = set()
            stack.push_async_callback(cancel_tasks, services)
            store = storage.store
            # One thread each for a repair, a rebalance, a load, a poll and a planned change: a repair never queues.
            network = TcpNetwork(config, Role.PLACER)
            runtime = AsyncioRuntime(thread_count=5, clock=network.clock)
            stack.push_async_callback(cancel_tasks, runtime.tasks)
            core = PlacerCore(config, network, store, runtime, storage.initialize_store)
            core.flush_links = network.flush_links
            await storage.attach_core(core)
            if network.certificate_expiry and config.etcd and (tls := config.etcd.tls) and tls.certificate_file:
                etcd_expiry = read_certificate_expiry(tls.ca_file, tls.certificate_file)
                network.certificate_expiry = min(network.certificate_expiry, etcd_expiry)
            await network.listen(config.listen, split_address(config.get_own_address())[0])
            network.start(core)
            stack.callback(network.stop)
            services.add(asyncio.create_task(storage.run(core)))

            application = web.Application(client_max_size=MAX_DOCUMENT_BYTES)
            api_runtime = AsyncioRuntime(thread_count=2, clock=network.clock)
            what_if_client = await stack.enter_async_context(what_if.connect(WHAT_IF_TIMEOUT))
            compiler_client = await stack.enter_async_context(compiler.connect(COMPILE_TIMEOUT))
            clients = WhatIfClient(core, what_if_client), CompilerClient(compiler_client, api_runtime)
            applier = ChangeApplier(core.controller, store, runtime)
            admin_api = AdminApi(core, store, api_runtime, applier, *clients, network.find_first_expiry)
            admin_api.add_routes(application)
            services.add(asyncio.create_task(admin_api.stall_detector.run_ticks()))
            monitor_client = await stack.enter_async_context(monitor.connect(MONITOR_TIMEOUT))
            monitoring = MonitoringApi(
                core,
                storage.supervisor,
                monitor_client,
                AsyncioRuntime(thread_count=1, clock=network.clock),
                network.find_first_expiry,
            )
            monitoring.add_routes(application)
            services.add(asyncio.create_task(monitoring.process_metrics.sample_loop_delay(LOOP_SAMPLE_INTERVAL)))
            services.add(asyncio.create_task(trim_heap_periodically()))
            await stack.enter_async_context(
                serve_http(application, config, config.http_listen, network.keychain.get_config)
            )
            logger.info("started", extra={"address": config.listen, "http_address": config.http_listen})
            await wait_for_shutdown(shutdown, network.failure, *services)
            await core.prepare_shutdown()

    name = f"placer:{config.index}"
    permanent = {f"{name}/monitor": partial(create_monitor_application, config)}
    on_demand = {f"{name}/what-if": create_what_if_application, f"{name}/compiler": create_compiler_application}
    with fork_sidecars(permanent, on_demand) as sidecars:
        run_process(name, partial(serve, sidecars))
