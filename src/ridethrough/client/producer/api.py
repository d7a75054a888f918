"""The Python producer."""

import asyncio
import operator
import sys
import threading
import time
from typing import TYPE_CHECKING, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ridethrough.client.driver import ClientDriver
from ridethrough.client.producer.columns import SourceResolver, Sources, convert_column
from ridethrough.client.producer.reports import ProducerCounters, SendReport, describe_timestamp_unit
from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import MAX_LEAD_MS, Catalog
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch.owners import InputKey
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.transport.node import Instant
from ridethrough.transport.tcp import TcpNetwork

if TYPE_CHECKING:
    from ridethrough.client.producer.core import ProducerCore

FLUSH_POLL_INTERVAL = 0.005
BLOCKED_LOOP_THRESHOLD = 0.4  # seconds; twice the longest timer of the core
# Seconds that calls wait for acknowledgements in total, after the producer opens or the caller has blocked the event
# loop. It is short because a worker may be unreachable.
IMPLICIT_FLUSH_BUDGET = 0.05
RELEASE_TIMEOUT = 0.3

_loading_lock = threading.Lock()


def load_kernels() -> None:
    """Import Numba and load the producer's compiled loops. Opening a process's first producer otherwise does it."""
    with _loading_lock:
        is_numba_shared = "numba" in sys.modules
        # Deferred, so that subscribers do not import Numba.
        from ridethrough.client.producer.kernel_loading import load_or_compile

        load_or_compile(is_numba_shared)


class Producer:
    """Buffers readings, and sends each source's window to its leaf once that window is sealed."""

    def __init__(self, core: "ProducerCore", driver: ClientDriver, network: TcpNetwork) -> None:
        self.close_error: RidethroughError | None = None  # that closing did not raise, because the block had raised
        self.core = core
        self._driver = driver
        self._network = network
        self._flush_budget = IMPLICIT_FLUSH_BUDGET
        self._resolver = SourceResolver()
        self._resolver_catalog: Catalog | None = None

    @property
    def source_names(self) -> tuple[str, ...]:
        """The name of each source index. A pipeline update appends new sources and never renumbers."""
        return tuple(self.core.source_indices)

    @property
    def alias_indices(self) -> dict[str, int]:
        """The source index of each alias."""
        catalog, known = self.view.catalog, self.core.source_indices
        return {alias: known[catalog.source_names[index]] for alias, index in (catalog.aliases or {}).items()}

    @property
    def view(self) -> PipelineView:
        """The pipeline version and epoch by which the producer routes."""
        return cast(PipelineView, self.core.view)

    @property
    def owner(self) -> int:
        return self.core.owner

    @property
    def catalog_indices(self) -> IntArray:
        return self.core.catalog_indices

    @property
    def metrics(self) -> tuple[str, ...]:
        return self.core.sealer.graph.metrics

    @property
    def window_ms(self) -> int:
        return self.core.sealer.graph.window_ms

    @property
    def allowed_lateness_ms(self) -> float:
        """The value in effect. The default follows the pipeline's deadline."""
        return self.core.sealer.allowed_lateness_ms

    @property
    def counters(self) -> ProducerCounters:
        return self.core.counters

    async def send(
        self, sources: Sources, timestamps: ArrayLike, values: ArrayLike, metric: str = "value"
    ) -> SendReport:
        """Add readings: equal-length source names or indices, Unix nanoseconds, and floats.

        Late, repeated and otherwise invalid readings are refused individually and listed in the report. An unknown
        source or metric raises `InvalidInputError`, and no reading of the call is accepted. Nor is one if another
        producer has superseded this one for a source, which raises `RidethroughError`.
        """
        self._driver.check_errors()
        if metric not in self.metrics:
            raise InvalidInputError(f"unknown metric {metric!r}; the pipeline's metrics are {', '.join(self.metrics)}")
        indices = self._resolve_sources(sources)
        times = convert_column("timestamps", timestamps, "iuM", "integer Unix nanoseconds")
        if times.dtype.kind == "M":
            times = times.astype("datetime64[ns]", copy=False)
        numbers = convert_column("values", values, "fiub", "numbers")
        if not len(indices) == len(times) == len(numbers):
            raise InvalidInputError(
                f"sources, timestamps and values must have equal lengths, got {len(indices)}, {len(times)} and "
                f"{len(numbers)}"
            )
        if not (is_accepted := self.core.claims.table.accepts_sources(indices, self.core.input)):
            await self.acquire_sources(indices)
            self._require_not_superseded(indices)
            if metric not in self.metrics:
                raise InvalidInputError(f"a pipeline update has removed the metric {metric!r}")
        columns = indices, self.metrics.index(metric), times.astype(np.int64, copy=False), numbers
        report = self.add_readings(*columns, is_accepted=is_accepted)
        await self._yield_to_network()
        return report

    async def advance_watermark(self, timestamp_ns: int, sources: Sources | None = None) -> None:
        """Assert that `sources` (by default all) have no further readings before `timestamp_ns`."""
        self._driver.check_errors()
        if not isinstance(timestamp_ns, int | np.integer):
            raise InvalidInputError(f"timestamp_ns must be integer Unix nanoseconds, got {timestamp_ns!r}")
        indices = np.arange(len(self.core.source_indices)) if sources is None else self._resolve_sources(sources)
        self.set_watermark(operator.index(timestamp_ns), indices)
        await self._yield_to_network()

    async def acquire_sources(self, sources: IndexArray, input: InputKey | None = None) -> None:
        """Claim `sources`, and wait until `add_readings` accepts them, or their claim is refused or overdue."""
        while not self.claim_sources(sources, input):
            await asyncio.sleep(FLUSH_POLL_INTERVAL)

    def claim_sources(self, sources: IndexArray, input: InputKey | None = None) -> bool:
        """Like `acquire_sources`, but returns False instead of waiting."""
        self._driver.check_errors()
        is_decided = self.core.claim_sources(sources, self.read_clock(), input)
        if self.core.claims.needs_advance:
            self.schedule_advance()
        return is_decided

    def get_source_states(self, sources: IndexArray, input: InputKey | None = None) -> NDArray[np.int8]:
        """Return the `SourceState` of each of `sources`."""
        return self.core.get_source_states(sources, self.read_clock(), input)

    def add_readings(
        self,
        sources: IndexArray,
        metrics: IndexArray | int,
        timestamps: IntArray,
        values: FloatArray,
        input: InputKey | None = None,
        is_accepted: bool = False,
    ) -> SendReport:
        """Like `send`, for an adapter: takes index arrays, counts an invalid one as `unknown`, and never yields."""
        self._driver.check_errors()
        sealer = self.core.sealer
        previous_seal_time = sealer.clock_seal_time
        report = self.core.add_readings(sources, metrics, timestamps, values, self.read_clock(), input, is_accepted)
        if sealer.has_sealed_windows or sealer.clock_seal_time < previous_seal_time or self.core.claims.needs_advance:
            self.schedule_advance()
        return report

    def set_watermark(self, timestamps: IntArray | int, sources: IndexArray, input: InputKey | None = None) -> None:
        """Like `advance_watermark`, for an adapter: takes valid indices and one timestamp, or one for each."""
        self._driver.check_errors()
        self.core.set_watermark(timestamps, sources, self.read_clock(), input)
        if self.core.sealer.has_sealed_windows:
            self.schedule_advance()

    def read_clock(self) -> Instant:
        return self._network.read_clock()

    def schedule_advance(self) -> None:
        """Call this after changing `core` directly."""
        self._network.schedule_advance()

    def declare_gap(self, until_ns: IntArray | int | None = None, sources: Sources | None = None) -> None:
        """Declare that readings of `sources` (by default all) before `until_ns` (by default now) may be missing.

        Their unsealed windows that start earlier are reported as incomplete.
        """
        indices = np.arange(len(self.core.source_indices)) if sources is None else self._resolve_sources(sources)
        now_ns = self.get_time_ns()
        times = np.asarray(now_ns if until_ns is None else until_ns)
        if times.dtype.kind not in "iu" or times.shape not in ((), indices.shape):
            raise InvalidInputError(
                f"until_ns must be integer Unix nanoseconds, or one per source, got {until_ns!r:.80}"
            )
        for time_ns in (int(times.min()), int(times.max())) if times.size else ():
            if hint := describe_timestamp_unit(time_ns, now_ns):
                raise InvalidInputError(f"until_ns: {hint}")
            if time_ns > (limit_ns := now_ns + (MAX_LEAD_MS + self.window_ms) * 10**6):
                raise InvalidInputError(
                    f"until_ns {time_ns} exceeds {limit_ns}, the fleet's time plus {MAX_LEAD_MS} ms and one window"
                )
        self.record_gap(times.astype(np.int64), indices)

    def record_gap(self, until_ns: IntArray | int, sources: IndexArray, input: InputKey | None = None) -> None:
        """Like `declare_gap`, for an adapter: takes valid indices and one time, or one for each."""
        self.core.record_gap(until_ns, sources, self.read_clock(), input)

    def get_time_ns(self) -> int:
        """Return the fleet's time, by which the producer judges timestamps."""
        return int(self.read_clock().wall * 1e9)

    async def flush(self) -> None:
        """Like `wait_until_received`: only an acknowledgement shows that a window has left every buffer."""
        await self.wait_until_received()

    async def wait_until_received(self) -> None:
        """Wait until the current worker of each sealed window has acknowledged it, for at most `deadline_ms`.

        Raise `RidethroughError` otherwise. Windows that were already due or shed are only counted, in `counters`.
        """
        deadline_ms = self.core.sealer.graph.deadline_ms
        if undelivered := await self._wait_for_delivery(deadline_ms / 1000):
            windows, counts = zip(*undelivered, strict=True)
            limit = "before the client was closed" if self._driver.is_stopped else f"within deadline_ms ({deadline_ms})"
            raise RidethroughError(
                f"the workers of {self.view.deployment.name!r} did not acknowledge {sum(counts)} sealed source-windows "
                f"{limit}; the first starts at {min(windows) * self.window_ms} ms"
            )

    async def end_input(self, keeps_sources: bool = False) -> None:
        """Called when the producer's block ends. If no leader confirms the release, the producer counts as crashed."""
        try:
            await self.wait_until_received()
        finally:
            if not self._driver.is_stopped:
                self.core.claims.release_sources(keeps_sources, self.read_clock())
                self.schedule_advance()
                end_time = time.monotonic() + RELEASE_TIMEOUT
                while not (self.core.claims.is_release_acknowledged or self._driver.is_stopped):
                    if time.monotonic() >= end_time:
                        break
                    await asyncio.sleep(FLUSH_POLL_INTERVAL)

    def _require_not_superseded(self, sources: IntArray) -> None:
        if len(superseded := self.core.claims.list_superseded(sources)):
            raise RidethroughError(
                f"another producer has superseded this one for {len(superseded)} of the call's sources, such as "
                f"{self.source_names[superseded[0]]!r}; open both with redundant=True if each gets every reading"
            )

    async def _wait_for_delivery(self, timeout: float) -> list[tuple[int, int]]:
        """Return as `DeliveryCheck.list_undelivered` does."""
        start = now = self.read_clock()
        check = self.core.check_delivery(now) if self._driver.is_stopped else self.core.flush_windows(now)
        self._network.schedule_advance()
        while (undelivered := check.list_undelivered()) and not self._driver.is_stopped:
            deadline = self.core.schedule.get_deadline(max(undelivered)[0])
            if now.monotonic >= start.monotonic + timeout or now.wall >= deadline:
                break
            now = self.read_clock()  # before the sleep, so that input is read after the timeout too
            self.core.request_acknowledgements(now)  # a new epoch may have replayed frames
            self.schedule_advance()
            await asyncio.sleep(FLUSH_POLL_INTERVAL)
        return undelivered

    async def _yield_to_network(self) -> None:
        """Run one loop iteration. A new connection needs several, so wait longer if the caller may block the loop."""
        if time.monotonic() - self._driver.advance_time > BLOCKED_LOOP_THRESHOLD:
            self._flush_budget = IMPLICIT_FLUSH_BUDGET
        has_sealed_windows = self.core.sealer.has_sealed_windows
        await asyncio.sleep(0)
        if has_sealed_windows and self._flush_budget > 0:
            start = time.monotonic()
            await self._wait_for_delivery(self._flush_budget)
            self._flush_budget -= time.monotonic() - start

    def _resolve_sources(self, sources: Sources) -> IntArray:
        if self.view.catalog is not self._resolver_catalog:
            self._resolver_catalog = self.view.catalog
            self._resolver.set_aliases(self.core.source_indices, self.alias_indices)
        return self._resolver.resolve_sources(sources, self.core.source_indices)
