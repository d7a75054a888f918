"""Tells a gateway that another has displaced from a device when to take that device over.

Gateways do not know each other. The results show whether some gateway delivers a device's sources.
"""

import asyncio
import random
from collections.abc import AsyncIterator, Callable
from functools import partial

import numpy as np

from ridethrough.gateway.formats.readings import resolve_names
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.retry import run_with_retries
from ridethrough.model.arrays import IndexArray
from ridethrough.model.data.result import Result, convert_bitmap

_CONNECTION_CHECK_INTERVAL_S = 0.5


class StandbyMonitor:
    def __init__(
        self,
        pipeline: PipelineInput,
        subscribe: Callable[[str, str], AsyncIterator[Result]],
        is_connected: Callable[[], bool],
        metrics: GatewayMetrics,
    ) -> None:
        self.is_connected = is_connected  # to the cluster
        self._pipeline = pipeline
        self._subscribe = subscribe
        self._metrics = metrics
        self._covered_until_ms = np.zeros(0, np.int64)  # by source
        self._tasks: dict[str, asyncio.Task[None]] = {}  # by output
        self._waiter_count = 0

    async def wait_until_uncovered(self, sources: IndexArray, exclusive_sources: IndexArray, timeout_s: float) -> None:
        """Return when a window that the other gateway could have delivered is due without a device's `sources`.

        Until `timeout_s`, one covered source shows that the device is served, if it is among `exclusive_sources`.
        Otherwise all must be covered, although a station may merely be absent.
        """
        timeout_ns = self._pipeline.read_time_ns() + timeout_s * 1e9
        self._waiter_count += 1
        try:
            start_ms = self._compute_start_ms()
            while True:
                self._update_subscriptions()
                self._extend_sources()
                if len(exclusive_sources) and self._pipeline.read_time_ns() < timeout_ns:
                    covered_ms = self._covered_until_ms[exclusive_sources].max()
                else:
                    covered_ms = self._covered_until_ms[sources].min() if len(sources) else 0
                graph = self._pipeline.graph
                due_ms = max(int(covered_ms), start_ms) + graph.window_ms + graph.deadline_ms
                if (delay_s := due_ms / 1000 - self._pipeline.read_time_ns() / 1e9) > 0:
                    await asyncio.sleep(delay_s + 0.001)
                elif self.is_connected():
                    return
                else:  # it could neither see the results nor deliver the readings
                    await asyncio.sleep(_CONNECTION_CHECK_INTERVAL_S)
                    start_ms = self._compute_start_ms()
        finally:
            self._waiter_count -= 1
            self._update_subscriptions()

    def _extend_sources(self) -> None:
        if padding := len(self._pipeline.source_values) - len(self._covered_until_ms):
            self._covered_until_ms = np.pad(self._covered_until_ms, (0, padding))

    def _compute_start_ms(self) -> int:
        """Return the start of the first window that a gateway which has just connected can deliver."""
        ready_ms = self._pipeline.read_time_ns() // 10**6 + random.randint(1000, 1500)
        return -(-ready_ms // self._pipeline.graph.window_ms) * self._pipeline.graph.window_ms

    def _update_subscriptions(self) -> None:
        """Follow the outputs that feed no operator while any device waits. Every source is upstream of one."""
        graph = self._pipeline.graph
        outputs = {name for name, operator in graph.outputs.items() if graph.first_consumers[operator] < 0}
        for output in self._tasks.keys() - (outputs if self._waiter_count else ()):
            self._tasks.pop(output).cancel()
        for output in outputs - self._tasks.keys() if self._waiter_count else ():
            service = run_with_retries("subscriber", partial(self._follow_output, output), self._metrics)
            self._tasks[output] = asyncio.create_task(service)

    async def _follow_output(self, output: str) -> None:
        names: tuple[str, ...] = ()
        version = 0
        async for result in self._subscribe(self._pipeline.name, output):
            schema = self._pipeline.get_schema()
            if result.source_names is not names or schema.version != version:
                names, version = result.source_names, schema.version
                indices = resolve_names(schema.sources, names)[0]
                self._extend_sources()
            covered = indices[convert_bitmap(result.covered)]
            np.maximum.at(self._covered_until_ms, covered[covered >= 0], result.window_end_ms)
