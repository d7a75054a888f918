"""The placer's services and their event loop."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from aiohttp import ClientMiddlewareType, web
from aiohttp.typedefs import Middleware

from ridethrough.model.loading import MAX_DOCUMENT_BYTES, load_inventory, read_file
from ridethrough.model.status import WHAT_IF_TIMEOUT
from ridethrough.placer.api import AdminApi
from ridethrough.placer.compiler import COMPILE_TIMEOUT, CompilerClient, create_compiler_application
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.controller import Controller, ResultT
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.monitor import create_monitor_application
from ridethrough.placer.dashboard.routes import MONITOR_TIMEOUT, MonitoringApi
from ridethrough.placer.dashboard.sidecars import Sidecar, fork_sidecars
from ridethrough.placer.dashboard.what_if import WhatIfClient, create_what_if_application
from ridethrough.solver.planner import repair
from ridethrough.store.backup import restore_backup
from ridethrough.store.base import Store
from ridethrough.store.etcd import EtcdStore
from ridethrough.store.etcd_api import cancel_tasks
from ridethrough.store.sqlite import SqliteStore
from ridethrough.store.supervisor import EtcdSupervisor
from ridethrough.transport.http import serve_http
from ridethrough.transport.node import Instant
from ridethrough.transport.process import run_process, trim_heap_periodically, wait_for_shutdown
from ridethrough.transport.tcp import TcpLink, TcpNetwork, read_clock

logger = logging.getLogger(__name__)

LOOP_SAMPLE_INTERVAL = 0.05
STORE_POLL_INTERVAL = 0.2
STORE_LEADERSHIP_POLL_COUNT = 10  # a placer leads for this many polls before it moves etcd's leadership to itself


class AsyncioRuntime:
    def __init__(self, thread_count: int) -> None:
        self.tasks: set[asyncio.Task[None]] = set()
        self._executor = ThreadPoolExecutor(thread_count)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.ensure_future(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def compute(self, function: Callable[[], ResultT]) -> Awaitable[ResultT]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function)

    def sleep(self, seconds: float) -> Awaitable[None]:
        return asyncio.sleep(seconds)

    def read_clock(self) -> Instant:
        return read_clock()


async def _follow_store_leadership(core: PlacerCore, supervisor: EtcdSupervisor) -> None:
    """Keep etcd's leader beside the leading placer: a commit saves a hop, and both avoid the root's domains."""
    leading_poll_count = 0
    while True:
        status = supervisor.get_status()
        core.is_store_leader, core.is_store_ready = status.is_leader, status.state in ("voter", "external")
        leading_poll_count = leading_poll_count + 1 if core.election.is_leader and not status.is_leader else 0
        if leading_poll_count >= STORE_LEADERSHIP_POLL_COUNT:
            leading_poll_count = 0
            await supervisor.acquire_leadership()
        await asyncio.sleep(STORE_POLL_INTERVAL)


def _prefault_repair(controller: Controller) -> None:
    """Compute and discard the repair of a fifth of the clusters, so that a real one finds its heap pages resident."""
    if (state := controller.state) is not None and len(state.clusters):
        capacities = state.epoch.capacities.copy()
        capacities[::5] = 0
        try:
            repair(state.specification.problem, state.clusters, capacities)
        except Exception:  # every placer has the same input, so an exception would end all of them
            logger.exception("the repair that prefaults the heap failed")


def serve_placer(
    config: PlacerConfig,
    supervisor: EtcdSupervisor | None,
    link_type: type[TcpLink],
    middlewares: Sequence[ClientMiddlewareType],
    server_middlewares: Sequence[Middleware],
) -> None:
    """Serve until SIGTERM or SIGINT. The caller has loaded the solver's kernels and runs no other thread."""
    inventory = load_inventory(config.inventory_file)
    backup = None if config.restore_file is None else read_file(config.restore_file)
    data_directory = Path(config.data_directory)
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)

    async def serve(sidecars: list[Sidecar], shutdown: asyncio.Event) -> None:
        monitor, what_if, compiler = sidecars
        async with contextlib.AsyncExitStack() as stack:
            services: set[asyncio.Task[None]] = set()
            stack.push_async_callback(cancel_tasks, services)
            store: Store
            if config.etcd is None:
                store = SqliteStore(data_directory / "store.sqlite")
            else:
                store = EtcdStore(config.etcd.endpoints, tls=config.etcd.tls, middlewares=middlewares)
            stack.push_async_callback(store.close)

            async def initialize_store(controller: Controller) -> None:
                await (controller.create_first_epoch(inventory) if backup is None else restore_backup(store, backup))

            # One thread each for a repair, a rebalance, a load, a poll and a planned change: a repair never queues.
            runtime, network = AsyncioRuntime(thread_count=5), TcpNetwork(config, link_type)
            stack.push_async_callback(cancel_tasks, runtime.tasks)
            core = PlacerCore(config, network, store, runtime, initialize_store)
            await network.listen(config.listen)
            network.start(core)
            stack.callback(network.stop)
            if supervisor is not None:
                services.add(asyncio.create_task(supervisor.run()))
                services.add(asyncio.create_task(_follow_store_leadership(core, supervisor)))

            application = web.Application(middlewares=server_middlewares, client_max_size=MAX_DOCUMENT_BYTES)
            api_runtime = AsyncioRuntime(thread_count=2)
            what_if_client = await stack.enter_async_context(what_if.connect(WHAT_IF_TIMEOUT))
            compiler_client = await stack.enter_async_context(compiler.connect(COMPILE_TIMEOUT))
            clients = WhatIfClient(core.controller, what_if_client), CompilerClient(compiler_client, api_runtime)
            AdminApi(core, store, api_runtime, *clients).add_routes(application)
            monitor_client = await stack.enter_async_context(monitor.connect(MONITOR_TIMEOUT))
            monitoring = MonitoringApi(core, supervisor, monitor_client, AsyncioRuntime(thread_count=1))
            monitoring.add_routes(application)
            services.add(asyncio.create_task(monitoring.process_metrics.sample_loop_delay(LOOP_SAMPLE_INTERVAL)))
            services.add(asyncio.create_task(trim_heap_periodically(partial(_prefault_repair, core.controller))))
            await stack.enter_async_context(serve_http(application, config, config.http_listen))
            logger.info("started", extra={"address": config.listen, "http_address": config.http_listen})
            await wait_for_shutdown(shutdown, network.failure, *services)

    name = f"placer:{config.index}"
    permanent = {f"{name}/monitor": partial(create_monitor_application, config, link_type)}
    on_demand = {f"{name}/what-if": create_what_if_application, f"{name}/compiler": create_compiler_application}
    with fork_sidecars(permanent, on_demand) as sidecars:
        run_process(name, partial(serve, sidecars))
