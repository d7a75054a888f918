"""Starts a placer. Loading the solver takes most of that time, so the store's wait for absent members begins first.

This module must not import the solver. See journal/placer-restarts.md.
"""

import asyncio
import gc
import importlib
import sys
from collections.abc import Sequence
from pathlib import Path

import uvloop
from aiohttp import ClientMiddlewareType
from aiohttp.typedefs import Middleware

from ridethrough.placer.config import PlacerConfig
from ridethrough.store.etcd_api import cancel_tasks
from ridethrough.store.supervisor import EtcdSupervisor
from ridethrough.transport.process import configure_logging, use_single_arena
from ridethrough.transport.tcp import TcpLink

# The event loop reacquires the GIL for every event, and waits this long each time while another thread computes.
GIL_SWITCH_INTERVAL = 0.0002


def _load_server() -> bool:
    """Import the server and load the cached kernels. Return whether none needs compilation."""
    from ridethrough.placer.kernel_loading import load_cached_kernels

    importlib.import_module("ridethrough.placer.server")
    return load_cached_kernels()


async def _load_server_during_wait(supervisor: EtcdSupervisor | None) -> bool:
    tasks = [] if supervisor is None else [asyncio.create_task(supervisor.begin_wait())]
    try:
        return await asyncio.to_thread(_load_server)
    finally:
        await cancel_tasks(tasks)  # `EtcdSupervisor.run` meets and reports the same errors


def run_placer(
    config: PlacerConfig,
    link_type: type[TcpLink] = TcpLink,
    middlewares: Sequence[ClientMiddlewareType] = (),
    server_middlewares: Sequence[Middleware] = (),
) -> None:
    """Run a placer until SIGTERM or SIGINT. The other arguments let a testbed partition its traffic."""
    configure_logging(f"placer:{config.index}")
    use_single_arena()
    sys.setswitchinterval(GIL_SWITCH_INTERVAL)
    gc.set_threshold(20_000, 20, 100)  # a full collection stalls the event loop for tens of milliseconds
    supervisor = None
    if config.etcd is not None:
        supervisor = EtcdSupervisor(config.etcd, Path(config.data_directory, "etcd"), middlewares=middlewares)
    # This event loop and its threads end before the server forks its sidecars.
    has_kernels = uvloop.run(_load_server_during_wait(supervisor))
    from ridethrough.placer.kernel_loading import load_kernels
    from ridethrough.placer.server import serve_placer

    if not has_kernels:
        load_kernels()
    serve_placer(config, supervisor, link_type, middlewares, server_middlewares)
