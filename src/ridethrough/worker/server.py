"""The worker process."""

import asyncio
import contextlib
import logging
import time

from ridethrough.model.config import split_address
from ridethrough.model.errors import InvalidInputError
from ridethrough.process.setup import run_process, wait_for_shutdown
from ridethrough.transport.messages import Register
from ridethrough.transport.tcp import TcpNetwork
from ridethrough.worker.config import WorkerConfig
from ridethrough.worker.core import WorkerCore
from ridethrough.worker.operators.processes import ForkLauncher

logger = logging.getLogger(__name__)

HANDOVER_TIMEOUT = 0.5  # seconds for the next epoch to take over this worker's operators at shutdown
MAX_HANDOVER_TIMEOUT = 18.0  # including the time in which another worker loads them; below systemd's TimeoutStopSec


def run_worker(config: WorkerConfig) -> None:
    """Run a worker until SIGTERM or SIGINT."""
    host = config.advertised_host or split_address(config.listen)[0]
    if host in ("0.0.0.0", "::"):
        raise InvalidInputError(f"listen is {config.listen!r}, so advertised_host must name this machine")
    if config.metrics_listen is not None:
        from ridethrough.worker.metrics import serve_metrics

    async def serve(shutdown: asyncio.Event) -> None:
        network = TcpNetwork(config)
        await network.listen(config.listen, host)
        identity = Register(config.cluster, config.index, network.keychain.incarnation, network.keychain.address)
        launcher = ForkLauncher(network.schedule_advance)
        core = WorkerCore(identity, [placer.address for placer in config.placers], network, launcher)
        core.count_bytes = lambda: network.byte_count
        network.start(core)
        logger.info("started", extra={"address": identity.address, "incarnation": identity.incarnation})
        async with contextlib.AsyncExitStack() as stack:
            if config.metrics_listen is not None:
                server = serve_metrics(config, config.metrics_listen, core.feed, identity.incarnation)
                logger.info("serving metrics", extra={"port": await stack.enter_async_context(server)})
            await wait_for_shutdown(shutdown, network.failure)
        core.leave_cluster()
        deadline = time.monotonic() + min(HANDOVER_TIMEOUT + 2 * core.operators.max_load_seconds, MAX_HANDOVER_TIMEOUT)
        while not core.is_idle and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
        network.stop()

    run_process(f"worker:{config.cluster}/{config.index}", serve)
