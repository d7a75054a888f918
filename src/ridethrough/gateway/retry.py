"""Confines the failure of one adapter or subscription to itself."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.errors import RidethroughError

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 0.5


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
