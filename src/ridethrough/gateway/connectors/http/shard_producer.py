"""What a shard's primary needs of its gateway's producer. Performs no I/O and reads no clock."""

import math
from collections.abc import Callable, Set
from typing import cast

import numpy as np

from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.reports import OutcomeArray
from ridethrough.gateway.connectors.http.backup import Backup
from ridethrough.gateway.connectors.http.operations import Operation, concatenate_operations, split_operation
from ridethrough.gateway.connectors.http.shard_map import ShardMap
from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch.owners import SHARDED_HTTP, InputKey
from ridethrough.transport.node import Instant

REPLAY_STEP_READINGS = 2**19  # about 50 ms of work


class ShardProducer:
    """A gateway overrides the first five methods, to shed readings, to account for them and to send heartbeats."""

    def __init__(self, core: ProducerCore, wake: Callable[[], None], input: InputKey = SHARDED_HTTP) -> None:
        """`wake` makes the driver of `core` call its `advance`."""
        self.core = core
        self.input = input
        self._wake = wake

    def admit_readings(self, operation: Operation, is_copy: bool) -> IntArray | None:
        """Return the rows that are not shed, or None for all. `is_copy` says that the same body has arrived before."""
        return None

    def add_readings(self, operation: Operation, now: Instant) -> OutcomeArray:
        """Raise `RidethroughError` if none can be applied."""
        self._wake()
        return self.core.add_readings(*operation[:4], now, self.input).outcomes

    def apply_watermark(self, operation: Operation, now: Instant) -> None:
        self._wake()
        self.core.set_watermark(self.limit_watermark(operation, now), operation.watermark_sources, now, self.input)

    def record_map(self, shard_map: ShardMap) -> None:
        """Called once the primary has adopted `shard_map`."""

    def send_heartbeats(self) -> None:
        """Called between the steps of a replay, which can block the event loop for longer than the others' timeouts."""

    @property
    def view(self) -> PipelineView:
        return cast(PipelineView, self.core.view)

    @property
    def sealer(self) -> StreamReducer:
        return self.core.sealer

    def limit_watermark(self, operation: Operation, now: Instant) -> int:
        """The gateway that validated the watermark may have another `max_lead_ms`."""
        return min(operation.watermark_ns, self.sealer.find_watermark_limit(now.wall))

    def create_map(self, unreachable: Set[int]) -> ShardMap:
        return ShardMap(self.view, self.core.catalog_indices, self.core.owner, self.input, unreachable)

    def claim_sources(self, sources: IndexArray, now: Instant) -> bool:
        """Return False while a claim of one of `sources` is undecided."""
        is_woken, is_decided = self.core.claims.needs_advance, self.core.claim_sources(sources, now, self.input)
        if self.core.claims.needs_advance and not is_woken:
            self._wake()
        return is_decided

    def set_release_limits(self, sources: IntArray, limits_ns: IntArray) -> None:
        self.core.set_release_limits(sources, limits_ns)
        self._wake()

    def abandon_sources(self, sources: IntArray, now: Instant) -> None:
        """Another gateway continues the open windows of `sources`, so the readings here are only a part."""
        if len(sources):
            self.core.drop_sources(sources, now)

    def close_windows(self, until_ns: IntArray, sources: IntArray, now: Instant) -> None:
        """Cover no window that starts before `until_ns`, and refuse its readings: a predecessor may have covered it."""
        self.core.claims.fences.defer_fence(sources, until_ns)  # it binds no other input
        self._wake()

    def replay_log(self, backup: Backup, sources: IntArray, operations: list[Operation], now: Instant) -> None:
        """Continue `sources` from their previous primary, whose readings `operations` has."""
        closed_times, start_times = backup.closed_times[sources], backup.start_times[sources]
        is_observed = start_times <= closed_times  # otherwise the first of the readings tells
        self.sealer.record_observation(sources[is_observed], start_times[is_observed])
        self.sealer.declare_gap(np.maximum(start_times, backup.log.expiry_ns), sources, now.wall)
        self._replay_readings(concatenate_operations(operations), now)
        self.sealer.seal_until(sources, closed_times)
        self._wake()

    def _replay_readings(self, readings: Operation, now: Instant) -> None:
        """A source's readings share a call, so none is late because of another. None is shed: all were acknowledged."""
        if len(readings.sources) <= REPLAY_STEP_READINGS:
            if len(readings.sources):
                ShardProducer.add_readings(self, readings, now)
            return
        self.send_heartbeats()
        steps = np.zeros(len(self.core.catalog_indices), np.int16)
        steps[readings.sources] = 1
        sources, step_count = steps.nonzero()[0], math.ceil(len(readings.sources) / REPLAY_STEP_READINGS)
        steps[sources] = np.linspace(0, step_count, len(sources), endpoint=False)
        self.core.claims.claim_sources(sources, SHARDED_HTTP, now)  # each step would derive them from its readings
        for _, _, part in split_operation(readings, steps):
            ShardProducer.add_readings(self, part, now)
            self.send_heartbeats()
