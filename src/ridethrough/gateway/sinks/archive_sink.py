"""Writes results to the archive in a thread, and publishes each one once it is durable.

A slow or full disk must not stop the result streams. So a result that has waited for `MAX_COMMIT_DELAY_S` is published
with `"archived": false`, and stays queued.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from ridethrough.gateway.config import MEBIBYTE, ArchiveConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks.archive import ArchiveWriter, EncodedResult, OutputDescription
from ridethrough.model.errors import RidethroughError

logger = logging.getLogger(__name__)

MAX_PENDING_BYTES = 256 * MEBIBYTE
MAX_COMMIT_DELAY_S = 1.0
_RETRY_DELAY_S = 1.0
_EXPIRY_INTERVAL_S = 60.0


class ArchiveSink:
    name = "archive"

    def __init__(self, config: ArchiveConfig, metrics: GatewayMetrics, read_time: Callable[[], float | None]) -> None:
        """`read_time` returns the fleet's Unix time, or None while it is unknown."""
        self.publish_result: Callable[[EncodedResult], None] = lambda _: None
        self._outputs = None if config.outputs is None else frozenset(config.outputs)
        self._metrics = metrics
        self._read_time = read_time
        self._writer = ArchiveWriter(config)
        self._pending: list[EncodedResult] = []
        self._pending_bytes = 0
        self._descriptions: list[tuple[EncodedResult, OutputDescription]] = []
        self._unpublished: deque[EncodedResult] = deque()  # a suffix of `_pending`
        self._is_behind = False  # the last write failed, or the current one has timed out
        self._clock_offset: float | None = None  # the first known fleet time minus the monotonic time
        self._wakeup = asyncio.Event()
        self._is_stopping = False

    def accepts_output(self, key: tuple[str, str]) -> bool:
        return self._outputs is None or "/".join(key) in self._outputs

    def enqueue_description(self, first_result: EncodedResult, description: OutputDescription) -> None:
        self._descriptions.append((first_result, description))

    def enqueue_result(self, result: EncodedResult) -> None:
        self._unpublished.append(result)
        if self._is_behind or self._pending_bytes > MAX_PENDING_BYTES:
            self._publish_unarchived()
        if self._pending_bytes > MAX_PENDING_BYTES:
            self._metrics.sink_results.labels(self.name, "lost").inc()
            logger.error("the archive queue is full; lost a result", extra={"window_end_ms": result.window_end_ms})
            return
        self._pending.append(result)
        self._pending_bytes += len(result.data)
        self._wakeup.set()

    def request_stop(self) -> None:
        self._is_stopping = True
        self._wakeup.set()

    async def write_results(self) -> None:
        is_last_attempt = False
        while not is_last_attempt:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._wakeup.wait(), _RETRY_DELAY_S if self._pending else _EXPIRY_INTERVAL_S)
            self._wakeup.clear()
            is_last_attempt = self._is_stopping
            timer = asyncio.get_running_loop().call_later(MAX_COMMIT_DELAY_S, self._publish_unarchived)
            try:
                await self._write_pending()
            except RidethroughError as error:
                self._publish_unarchived()
                self._metrics.errors.labels(self.name).inc()
                logger.error("cannot write the archive", extra={"error": error, "queued_results": len(self._pending)})
            timer.cancel()
        self._writer.close()

    async def _write_pending(self) -> None:
        results, descriptions = list(self._pending), list(self._descriptions)
        now_ms = self._compute_retention_time_ms()
        byte_count = await asyncio.to_thread(self._writer.append_results, results, now_ms, descriptions)
        del self._pending[: len(results)], self._descriptions[: len(descriptions)]
        self._pending_bytes -= sum(len(result.data) for result in results)
        self._is_behind = False
        while len(self._unpublished) > len(self._pending):
            self.publish_result(self._unpublished.popleft())
        self._metrics.archive_bytes.set(byte_count)
        self._metrics.sink_results.labels(self.name, "written").inc(len(results))

    def _publish_unarchived(self) -> None:
        self._is_behind = True
        while self._unpublished:
            result = self._unpublished.popleft()
            self.publish_result(result._replace(data=result.data[:-1] + b',"archived":false}'))

    def _compute_retention_time_ms(self) -> int:
        """Return the earliest of the fleet's, the host's and the extrapolated time, so that no clock step deletes."""
        if (fleet_time := self._read_time()) is None:
            return 0
        if self._clock_offset is None:
            self._clock_offset = fleet_time - time.monotonic()
        return math.floor(min(fleet_time, time.time(), time.monotonic() + self._clock_offset) * 1000)
