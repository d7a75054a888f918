"""Writes results to the archive in a thread, and publishes each one once it is durable.

A failed archive must not stop the result streams. So a result that has waited for `MAX_COMMIT_DELAY_S` is published
with `"archived": false`, and stays queued.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice

from ridethrough.gateway.config import MEBIBYTE, ArchiveConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks.archive import ArchiveConfigurationError, ArchiveWriter, EncodedResult, PipelineTiming
from ridethrough.model.errors import RidethroughError

logger = logging.getLogger(__name__)

MAX_PENDING_BYTES = 256 * MEBIBYTE
MAX_COMMIT_DELAY_S = 1.0
_RETRY_DELAY_S = 1.0
_EXPIRY_INTERVAL_S = 60.0
_OPEN_TIMEOUT_S = 3.0
# A transaction needs free space before it deletes. Its limit is the minimum after a failure, and doubles on success.
_MIN_BATCH_BYTES, _MAX_BATCH_BYTES = MEBIBYTE // 16, 4 * MEBIBYTE


class ArchiveSink:
    name = "archive"

    def __init__(self, config: ArchiveConfig, metrics: GatewayMetrics, read_time: Callable[[], float | None]) -> None:
        """`read_time` returns the fleet's Unix time, or None while it is unknown."""
        self.publish_result: Callable[[EncodedResult], None] = lambda _: None
        self._outputs = None if config.outputs is None else frozenset(config.outputs)
        self._metrics = metrics
        self._read_time = read_time
        self._config = config
        self._executor = ThreadPoolExecutor(1)  # only its thread uses `_writer`
        self._writer: ArchiveWriter | None = None
        self._batch_bytes = _MAX_BATCH_BYTES
        self._pending: deque[EncodedResult] = deque()
        self._pending_bytes = 0
        self._timings: dict[str, PipelineTiming] = {}  # by deployed pipeline
        self._unpublished: deque[EncodedResult] = deque()  # a suffix of `_pending`
        self._is_behind = False  # the last write failed, or the current one has timed out
        self._clock_offset: float | None = None  # the first known fleet time minus the monotonic time
        self._wakeup = asyncio.Event()
        self._stop = asyncio.Event()

    @property
    def pending_count(self) -> int:
        return len(self._pending)

    async def check_configuration(self) -> None:
        """Raise ArchiveConfigurationError. `write_results` reports and retries every other failure."""
        try:
            await asyncio.wait_for(asyncio.wrap_future(self._executor.submit(self._open_writer)), _OPEN_TIMEOUT_S)
        except ArchiveConfigurationError:
            raise
        except (RidethroughError, TimeoutError):
            self._wakeup.set()

    def accepts_output(self, key: tuple[str, str]) -> bool:
        return self._outputs is None or "/".join(key) in self._outputs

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

    def hand_over_results(self, successor: "ArchiveSink | None") -> None:
        """Publish the results that are still queued, and pass them on. Call it once `write_results` has ended."""
        self._publish_unarchived()
        if successor is None:
            self._metrics.sink_results.labels(self.name, "lost").inc(len(self._pending))
        else:
            successor._pending, successor._pending_bytes = self._pending, self._pending_bytes

    def update_timings(self, timings: dict[str, PipelineTiming]) -> None:
        """Store `timings` without waiting for a result, so that a query knows when the next one is due."""
        if timings != self._timings:
            self._timings = timings
            self._wakeup.set()

    def request_stop(self) -> None:
        self._stop.set()
        self._wakeup.set()

    async def write_results(self) -> None:
        is_last_attempt = False
        while not is_last_attempt:
            if not self._pending:
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._wakeup.wait(), _EXPIRY_INTERVAL_S)
            self._wakeup.clear()
            is_last_attempt = self._stop.is_set()
            timer = asyncio.get_running_loop().call_later(
                MAX_COMMIT_DELAY_S, self._report_failure, f"no commit within {MAX_COMMIT_DELAY_S:g} s"
            )
            try:
                await self._write_pending()
            except RidethroughError as error:
                timer.cancel()
                self._batch_bytes = _MIN_BATCH_BYTES
                self._report_failure(str(error))
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._stop.wait(), _RETRY_DELAY_S)
            timer.cancel()
        await asyncio.wrap_future(self._executor.submit(self._close_writer))

    async def _write_pending(self) -> None:
        """Write the results that are queued now. Without any, only apply the retention limits."""
        remaining_count = len(self._pending)
        while remaining_count := remaining_count - await self._write_batch(remaining_count):
            self._batch_bytes = min(2 * self._batch_bytes, _MAX_BATCH_BYTES)
        self._is_behind = False

    async def _write_batch(self, max_count: int) -> int:
        """Commit the oldest queued results, and return their count."""
        results, batch_bytes = [], 0
        for result in islice(self._pending, max_count):
            results.append(result)
            if (batch_bytes := batch_bytes + len(result.data)) >= self._batch_bytes:
                break
        now_ms = self._compute_retention_time_ms()

        def append_results() -> int:
            try:
                return self._open_writer().append_results(results, now_ms, self._timings)
            except RidethroughError:
                self._close_writer()  # the next attempt opens or creates the file that is then at the path
                raise

        self._metrics.archive_bytes.set(await asyncio.wrap_future(self._executor.submit(append_results)))
        self._metrics.sink_results.labels(self.name, "written").inc(len(results))
        for _ in results:
            self._pending.popleft()
        self._pending_bytes -= batch_bytes
        while len(self._unpublished) > len(self._pending):
            self.publish_result(self._unpublished.popleft())
        return len(results)

    def _open_writer(self) -> ArchiveWriter:
        self._writer = self._writer or ArchiveWriter(self._config)
        return self._writer

    def _close_writer(self) -> None:
        if self._writer is not None:
            self._writer.close()
            self._writer = None

    def _report_failure(self, error: str) -> None:
        self._publish_unarchived()
        self._metrics.errors.labels(self.name).inc()
        logger.error("cannot write the archive", extra={"error": error, "queued_results": len(self._pending)})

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
