"""Confines the failure of one adapter or subscription to itself."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable

from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.errors import RidethroughError

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 0.5
RECOVERY_TIME_S = 2.0  # an adapter that runs for this long has recovered from its failures


async def run_with_retries(
    adapter: str, run: Callable[[], Awaitable[None]], metrics: GatewayMetrics, stop: asyncio.Event | None = None
) -> None:
    """Call `run` again whenever it ends, until cancelled or `stop` is set."""
    while True:
        try:
            await run()
        except Exception as error:
            metrics.errors.labels(adapter).inc()
            fields = {"adapter": adapter, "error": error}
            logger.error(
                "adapter failed; restarting it", extra=fields, exc_info=not isinstance(error, RidethroughError)
            )
        if stop is not None and stop.is_set():
            return
        await asyncio.sleep(RETRY_DELAY_S)


class RetriedService:
    """Runs `run_with_retries` as `task`."""

    def __init__(self, adapter: str, run: Callable[[], Awaitable[None]], metrics: GatewayMetrics) -> None:
        self.failure_time = math.inf  # monotonic, since when it keeps failing
        self._run = run
        self.task = asyncio.create_task(run_with_retries(adapter, self._run_once, metrics))

    async def _run_once(self) -> None:
        timer = asyncio.get_running_loop().call_later(RECOVERY_TIME_S, setattr, self, "failure_time", math.inf)
        try:
            await self._run()
        finally:
            timer.cancel()
            self.failure_time = min(self.failure_time, time.monotonic())
