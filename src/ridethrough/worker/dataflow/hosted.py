"""Runs a worker's operators that are not tabular: classifiers, users' kinds, and the aggregates downstream of them.

Their inputs come from the tables or from `Partials`. Like a table, a superseded epoch finishes the windows that had
started. Performs no I/O.
"""

import dataclasses
import logging
import math
from collections import deque
from collections.abc import Callable, Container, Iterator

from msgspec.structs import replace

from ridethrough.model.data.summary import Summary
from ridethrough.model.encoding import ENCODER
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.messages import Partial, Partials
from ridethrough.transport.node import Instant
from ridethrough.worker.dataflow.assignment import (
    TABLE_SENDER,
    Assignment,
    LocalOperator,
    build_assignment,
    compute_capacity_share,
    limit_draining,
)
from ridethrough.worker.dataflow.computation import Computation
from ridethrough.worker.dataflow.subscribers import SubscriberTable
from ridethrough.worker.dataflow.tables.core import MAX_DRAINING_COMMITS, HostInput
from ridethrough.worker.operator_host.host import OperatorHost

logger = logging.getLogger(__name__)

PARTIAL_BYTES = 200  # approximate, without the source means, the payload and the anomalies
TARGET_MESSAGE_BYTES = 1 << 20

# Takes a worker's address or a subscriber's incarnation, the message, its schedule, its approximate size and the time.
SendPartials = Callable[[str | int, Partials, WindowSchedule, int, Instant], None]


def _remove_means(partial: Partial) -> Partial:
    """Return `partial` without its source means, which are nearly all of its bytes."""
    summary = partial.summary
    return replace(partial, summary=replace(summary, source_means=b"")) if summary.source_means else partial


def _estimate_size(summary: Summary) -> int:
    size = PARTIAL_BYTES + len(summary.source_means)
    if summary.payload is not None or summary.anomalies:
        size += len(ENCODER.encode((summary.payload, summary.anomalies)))
    return size


def _group_partials(partials: list[Partial]) -> Iterator[tuple[list[Partial], int]]:
    """Yield groups and their approximate sizes. Only a group of one partial may exceed TARGET_MESSAGE_BYTES."""
    group: list[Partial] = []
    group_bytes = 0
    for partial in partials:
        size = _estimate_size(partial.summary)
        if group and group_bytes + size > TARGET_MESSAGE_BYTES:
            yield group, group_bytes
            group, group_bytes = [], 0
        group.append(partial)
        group_bytes += size
    yield group, group_bytes


class HostedDataflow:
    def __init__(
        self,
        incarnation: int,
        host: OperatorHost,
        subscribers: SubscriberTable,
        send_partials: SendPartials,
    ) -> None:
        self.assignments: dict[tuple[bytes, str], Assignment] = {}  # by epoch digest and pipeline, oldest first
        self._incarnation, self._host = incarnation, host
        self._subscribers, self._send_partials = subscribers, send_partials
        self._epochs = deque([0], MAX_DRAINING_COMMITS + 1)  # the placements' numbers; the last one is current
        self._round_trip = 0.0
        self._computations: dict[tuple[Assignment, int], Computation] = {}
        self._pending: dict[Computation, float] = {}  # when each has to emit next
        self._backlog: Backlog[Partials] = Backlog()

    @property
    def has_pending_inputs(self) -> bool:
        return -math.inf in self._pending.values()

    def activate_placement(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        """`slot` is None if this worker takes none of the epoch's operators."""
        self._epochs.append(record.epoch.placement.number)
        draining, current = [item for item in self.assignments.values() if item.epoch in self._epochs], []
        for assignment in draining:
            assignment.last_window = min(assignment.last_window, now.wall * 1000 // assignment.graph.window_ms)
        if slot is not None:
            deployments = [item for item in record.epoch.deployments if record.graphs[item.graph_digest].specs]
            current = list(
                filter(None, (build_assignment(record, item, slot, self._round_trip) for item in deployments))
            )
            if draining:
                load = record.compute_slot_loads(slice(slot, slot + 1)).item()
                limit_draining(current, draining, compute_capacity_share(record, slot) - load)
        self.assignments = {
            (item.epoch_digest, item.pipeline): item for item in (*draining, *current) if item.operators
        }
        self._adopt_ownership(record)
        self._host.activate_epoch(record, slot, now)
        for message in self._backlog.take_messages():
            try:
                self.accept_partials(message, now)
            except Exception:  # which would otherwise have closed only the sender's link
                logger.exception("dropped a message that could not be handled")

    def record_ownership_epoch(self, record: EpochRecord) -> None:
        self._adopt_ownership(record)
        self._host.record_ownership_epoch(record)

    def set_round_trip(self, round_trip: float) -> None:
        self._round_trip = round_trip
        self._host.set_round_trip(round_trip)
        for assignment in self.assignments.values():
            assignment.schedule = dataclasses.replace(assignment.schedule, round_trip=round_trip)

    def list_addresses(self) -> set[str]:
        operators = (operator for assignment in self.assignments.values() for operator in assignment.operators.values())
        return {address for operator in operators for address in operator.consumer_addresses}

    def accept_partials(self, message: Partials, now: Instant) -> None:
        if message.epoch > self._epochs[-1]:
            self._backlog.add_message(message, now.monotonic)
        elif computation := self._open_computation(message.epoch_digest, message.pipeline, message.window, now):
            for partial in message.partials:
                computation.accept_partial(partial, message.incarnation)

    def accept_host_input(self, item: HostInput, now: Instant) -> None:
        if computation := self._open_computation(item.record.placement_digest, item.deployment.name, item.window, now):
            if item.partial.operator in computation.assignment.graph.specs:
                computation.accept_leaf_input(item.partial, item.readings)
            else:
                computation.accept_partial(item.partial, TABLE_SENDER)

    def resend_outputs(self, subscriber: int, pipeline: str, output_names: Container[str], now: Instant) -> None:
        for (assignment, window), computation in self._computations.items():
            is_open = assignment.pipeline == pipeline and assignment.schedule.is_window_open(window, now.wall)
            if is_open and (partials := computation.list_outputs(output_names)):
                self._send_groups(subscriber, computation, list(map(_remove_means, partials)), now)

    def advance(self, now: Instant) -> float:
        """Send the partials that are due, run the replicas, and return the monotonic time of the next call."""
        if self._pending:
            self._emit_partials(now)
        host_time = self._host.advance(now)  # an output that it produces schedules its computation at once
        return min(host_time, *self._pending.values()) if self._pending else host_time

    def expire_windows(self, now: Instant) -> float:
        """Free the due windows and the drained epochs. Return the Unix time at which the next epoch has drained."""
        self._backlog.remove_expired(now.monotonic)
        for key in [key for key in self._computations if not key[0].schedule.is_window_open(key[1], now.wall)]:
            del self._computations[key]
        end_times = {key: item.schedule.get_deadline(item.last_window) for key, item in self.assignments.items()}  # type: ignore[arg-type]
        self.assignments = {key: item for key, item in self.assignments.items() if now.wall < end_times[key]}
        return min((end_times[key] for key in self.assignments), default=math.inf)

    def _schedule_computation(self, computation: Computation) -> None:
        self._pending[computation] = -math.inf

    def _open_computation(self, epoch_digest: bytes, pipeline: str, window: int, now: Instant) -> Computation | None:
        """Return the computation and schedule it for `advance`, or None if `window` is not open in that epoch."""
        assignment = self.assignments.get((epoch_digest, pipeline))
        if not (
            assignment and window <= assignment.last_window and assignment.schedule.is_window_open(window, now.wall)
        ):
            return None
        if (computation := self._computations.get((assignment, window))) is None:
            computation = Computation(assignment, window, self._host, self._schedule_computation)
            self._computations[assignment, window] = computation
        self._schedule_computation(computation)
        return computation

    def _adopt_ownership(self, record: EpochRecord) -> None:
        """The owners explain an absent input's sources. Their indices are those of the same schema only."""
        for assignment in self.assignments.values():
            deployment = record.epoch.find_deployment(assignment.pipeline)
            if deployment and record.graphs[deployment.graph_digest].schema_digest == assignment.graph.schema_digest:
                assignment.decoder.ownership = record.epoch.find_ownership(assignment.pipeline)

    def _emit_partials(self, now: Instant) -> None:
        due = [computation for computation, emit_time in self._pending.items() if emit_time <= now.monotonic]
        for computation in sorted(due, key=lambda item: (item.window, -item.assignment.epoch)):
            del self._pending[computation]
            if computation.assignment.schedule.is_window_open(computation.window, now.wall):
                emitted, next_time = computation.emit_partials(now)
                self._route_partials(computation, emitted, now)
                if next_time < math.inf:
                    self._pending.setdefault(computation, next_time)

    def _route_partials(
        self, computation: Computation, emitted: list[tuple[LocalOperator, Partial]], now: Instant
    ) -> None:
        by_destination: dict[str | int, list[Partial]] = {}
        for operator, partial in emitted:
            for address, uses_source_means in operator.consumer_addresses.items():
                by_destination.setdefault(address, []).append(partial if uses_source_means else _remove_means(partial))
            if operator.output_name is not None:  # an empty partial too, because it withdraws the previous one
                output = _remove_means(partial)
                for subscriber in self._subscribers.list_subscribers(
                    computation.assignment.pipeline, operator.output_name
                ):
                    by_destination.setdefault(subscriber, []).append(output)
        for destination, partials in by_destination.items():
            self._send_groups(destination, computation, partials, now)

    def _send_groups(
        self, destination: str | int, computation: Computation, partials: list[Partial], now: Instant
    ) -> None:
        assignment = computation.assignment
        header = self._incarnation, assignment.epoch, assignment.epoch_digest, assignment.pipeline, computation.window
        for group, size in _group_partials(partials):
            self._send_partials(destination, Partials(*header, group), assignment.schedule, size, now)
