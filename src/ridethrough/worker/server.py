"""The worker process."""

import asyncio
import contextlib
import logging
import os
import time

from ridethrough.model.config import split_address
from ridethrough.model.errors import InvalidInputError
from ridethrough.process.setup import run_process, wait_for_shutdown
from ridethrough.transport.messages import Register
from ridethrough.transport.tcp import TcpNetwork
from ridethrough.worker.config import WorkerConfig
from ridethrough.worker.core import WorkerCore
from ridethrough.worker.dataflow.tables.kernel_loading import load_kernels
from ridethrough.worker.operator_host.host import OperatorHost
from ridethrough.worker.operator_host.processes import ForkLauncher

logger = logging.getLogger(__name__)

HANDOVER_TIMEOUT = 0.5  # seconds for the next epoch to take over this worker's operators at shutdown
MAX_HANDOVER_TIMEOUT = 18.0  # including the time in which another worker loads them; below systemd's TimeoutStopSec
ONLY_COPY_TIMEOUT = 4.0  # added to HANDOVER_TIMEOUT; the placers wait 3 s if most workers leave at once
TRANSFER_TIMEOUT = 1.5  # without progress; a transfer starts only after an epoch's activation


async def _wait_for_transfers(operators: OperatorHost, deadline: float) -> None:
    """A worker that leaves during the transfer of a state would take its only copy with it."""
    previous_count, progress_time = None, time.monotonic()
    while (byte_count := operators.count_transferred_bytes()) is not None:
        if byte_count != previous_count:
            previous_count, progress_time = byte_count, time.monotonic()
        if time.monotonic() > min(deadline, progress_time + TRANSFER_TIMEOUT):
            logger.warning("stopping before an operator's state has been copied")
            return
        await asyncio.sleep(0.02)


def run_worker(config: WorkerConfig) -> None:
    """Run a worker until SIGTERM or SIGINT."""
    host = config.advertised_host or split_address(config.listen)[0]
    if host in ("0.0.0.0", "::"):
        raise InvalidInputError(f"listen is {config.listen!r}, so advertised_host must name this machine")
    load_kernels()
    if config.metrics_listen is not None:
        from ridethrough.worker.metrics import serve_metrics

    async def serve(shutdown: asyncio.Event) -> None:
        network = TcpNetwork(config)
        await network.listen(config.listen, host)
        identity = Register(config.cluster, config.index, network.keychain.incarnation, network.keychain.address)
        launcher = ForkLauncher(network.schedule_advance)
        core = WorkerCore(identity, [placer.address for placer in config.placers], network, launcher)
        core.count_bytes = lambda: network.byte_count
        core.control.cpu_meter.read_cpu_seconds = time.process_time
        core.control.cpu_meter.count_cores = lambda: len(os.sched_getaffinity(0))
        network.start(core)
        logger.info("started", extra={"address": identity.address, "incarnation": identity.incarnation})
        async with contextlib.AsyncExitStack() as stack:
            if config.metrics_listen is not None:
                server = serve_metrics(network.keychain, config.metrics_listen, core)
                logger.info("serving metrics", extra={"port": await stack.enter_async_context(server)})
            await wait_for_shutdown(shutdown, network.failure)
        deadline = time.monotonic() + MAX_HANDOVER_TIMEOUT
        await _wait_for_transfers(core.operators, deadline - HANDOVER_TIMEOUT)
        core.leave_cluster()
        idle_deadline = min(time.monotonic() + HANDOVER_TIMEOUT + 2 * core.operators.max_load_seconds, deadline)
        if core.needs_successor:
            idle_deadline = min(idle_deadline + ONLY_COPY_TIMEOUT, deadline)
        while (not core.is_idle or core.needs_successor) and time.monotonic() < idle_deadline:
            await asyncio.sleep(0.02)
        await _wait_for_transfers(core.operators, deadline)
        network.stop()

    run_process(f"worker:{config.cluster}/{config.index}", serve)
