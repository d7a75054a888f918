"""Set-up that every server process shares: JSON logs, resource limits, the event loop and shutdown signals."""

import asyncio
import contextlib
import ctypes
import fcntl
import gc
import itertools
import logging
import os
import platform
import resource
import signal
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import uvloop

from ridethrough.process.logs import configure_logging, flush_logs

logger = logging.getLogger(__name__)

TRIM_POLL_INTERVAL = 2.0
TRIM_GROWTH_BYTES = 1 << 20
TRIM_REPEAT_POLL_COUNT = 10
RESERVED_DESCRIPTOR_COUNT = 4096

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


def _load_glibc() -> ctypes.CDLL | None:
    return ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def retain_freed_memory() -> None:
    """Stop glibc from unmapping numpy's temporaries: their page faults cost more than the arithmetic on them."""
    if libc := _load_glibc():
        libc.mallopt(_M_TRIM_THRESHOLD, 128 << 20)
        libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)


def use_single_arena() -> None:
    """Make later threads share one heap, so that each reuses what the others freed and all of it can be trimmed."""
    if libc := _load_glibc():
        libc.mallopt(_M_ARENA_MAX, 1)


def _read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[1]) * resource.getpagesize()


async def trim_heap_periodically() -> None:
    """Return free pages to the kernel whenever the resident size has grown and then stopped growing. Never returns."""
    libc = _load_glibc()
    trimmed_bytes = resident_bytes = repeat_index = 0
    for poll_index in itertools.count(1):
        await asyncio.sleep(TRIM_POLL_INTERVAL)
        with contextlib.suppress(OSError):  # for example, at the limit of open files
            previous_bytes, resident_bytes = resident_bytes, _read_resident_bytes()
            has_grown = trimmed_bytes < resident_bytes - TRIM_GROWTH_BYTES < previous_bytes
            if has_grown:  # the work that caused it may still hold its memory, so the trim is repeated once
                repeat_index = poll_index + TRIM_REPEAT_POLL_COUNT
            if libc and (has_grown or poll_index == repeat_index):
                await asyncio.to_thread(libc.malloc_trim, ctypes.c_size_t(0))
                trimmed_bytes = resident_bytes = _read_resident_bytes()


def reserve_descriptors() -> None:
    """Grow the descriptor table now. Linux blocks a process with threads for 15 ms or more whenever it doubles."""
    with contextlib.suppress(OSError), open(os.devnull, "rb") as placeholder:
        last_descriptor = min(RESERVED_DESCRIPTOR_COUNT, os.sysconf("SC_OPEN_MAX")) - 1
        os.close(fcntl.fcntl(placeholder, fcntl.F_DUPFD_CLOEXEC, last_descriptor))


def run_process(node_name: str, serve: Callable[[asyncio.Event], Coroutine[Any, Any, None]]) -> None:
    """Run `serve(shutdown)` with logs on standard error. SIGTERM, SIGINT and SIGHUP set `shutdown`."""
    configure_logging(node_name)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    reserve_descriptors()
    retain_freed_memory()
    gc.freeze()  # a full collection of the imported modules would delay heartbeats

    async def serve_until_signal() -> None:
        shutdown = asyncio.Event()

        def handle_signal(signal_number: signal.Signals) -> None:
            logger.info("stopping", extra={"signal": signal_number.name})
            shutdown.set()

        is_hangup_ignored = signal.getsignal(signal.SIGHUP) is signal.SIG_IGN  # as under `nohup`
        for signal_number in (signal.SIGTERM, signal.SIGINT, *(() if is_hangup_ignored else (signal.SIGHUP,))):
            asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal, signal_number)
        await serve(shutdown)

    try:
        uvloop.run(serve_until_signal())
    finally:
        flush_logs()  # a forked process ends without running exit handlers


async def wait_for_shutdown(shutdown: asyncio.Event, *services: "asyncio.Future[Any]") -> None:
    """Return when `shutdown` is set, or raise the exception of the first of `services` that fails."""
    waiter = asyncio.ensure_future(shutdown.wait())
    try:
        done, _ = await asyncio.wait([waiter, *services], return_when=asyncio.FIRST_COMPLETED)
    finally:
        waiter.cancel()
    for future in done:
        future.result()
