"""A worker's data plane: routes batches and partials into computations, and their output onward. Performs no I/O.

An epoch change is make-before-break. Windows that are open drain in the previous epoch, while the new epoch recomputes
every window that subscribers still wait for from the sealed source-windows. An ownership epoch changes only
whose batches count: the computations continue under the number and digest of the epoch that placed their operators.
"""

import functools
import logging
import math
from collections import deque
from collections.abc import Iterator

from msgspec.structs import replace

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.summary import Summary
from ridethrough.model.encoding import ENCODER
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.epoch.owners import Fence
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.delivery.pacing import WindowPacer
from ridethrough.transport.messages import (
    Batch,
    DeliveryMessage,
    LeafFenceReply,
    LeafFenceRequest,
    Message,
    Partial,
    Partials,
    StateAcknowledgements,
    StateRecords,
    Subscribe,
)
from ridethrough.transport.node import Instant, Link, Network, ProtocolError
from ridethrough.worker.dataflow.assignment import (
    Assignment,
    LocalOperator,
    build_assignment,
    check_capacity,
    compute_capacity_share,
    limit_draining,
    list_fallback_addresses,
)
from ridethrough.worker.dataflow.computation import Computation
from ridethrough.worker.dataflow.owners import SourceOwners
from ridethrough.worker.dataflow.readings import WindowReadings
from ridethrough.worker.dataflow.subscribers import SubscriberTable
from ridethrough.worker.operator_host.host import OperatorHost

logger = logging.getLogger(__name__)

PARTIAL_BYTES = 200  # approximate, without the source means, the payload and the anomalies
TARGET_MESSAGE_BYTES = 1 << 20
MAX_DRAINING_EPOCHS = 2
FENCE_REPLY_TIMEOUT = 5.0  # seconds for which an unacknowledged `LeafFenceReply` is repeated
# A draining epoch is rarely needed, so it leaves the CPU to the current one for this share of the remaining time.
DRAINING_DELAY_SHARE = 0.3
MAX_SILENCE_DELAY_SHARE = 0.15  # of the deadline, for which a report of silent leaves may wait for a heartbeat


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


class Dataflow:
    def __init__(self, incarnation: int, network: Network, operators: OperatorHost) -> None:
        self.endpoint = Endpoint(network, self.handle_message)
        self._incarnation = incarnation
        self._epoch = self._placement_epoch = 0
        self._placement_digest = b""
        self._draining_epochs: deque[int] = deque(maxlen=MAX_DRAINING_EPOCHS)  # their numbers may have gaps
        self._capacity_share = 0.0
        self._fallback_addresses: set[str] = set()
        self._graphs: dict[bytes, CompiledGraph] = {}  # by schema digest
        self._assignments: dict[tuple[bytes, str], Assignment] = {}  # by epoch digest and pipeline, oldest first
        self._readings: dict[tuple[bytes, int], WindowReadings] = {}  # by schema digest and window
        self._owners: dict[bytes, SourceOwners] = {}  # by schema digest
        self._computations: dict[tuple[Assignment, int], Computation] = {}
        self._pending: dict[Computation, float] = {}  # when each has to emit next
        self.pacer = WindowPacer()
        self.silence_report_time = math.inf  # the latest at which to call `expire_windows`
        self._backlog: Backlog[Batch | Partials] = Backlog()
        self._fence_requests: Backlog[tuple[int, LeafFenceRequest]] = Backlog()  # with each sender's incarnation
        self._operators = operators
        operators.routes.endpoint = self.endpoint
        self._subscribers = SubscriberTable()

    def activate_epoch(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        self._epoch = record.epoch.number
        if record.placement_digest == self._placement_digest:
            self._update_owners(record)
            self._operators.record_ownership_epoch(record)
        else:
            self._activate_placement(record, slot, now)
        for sender, request in self._fence_requests.take_messages():
            self._answer_fence_request(sender, request, now)

    def _activate_placement(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        self._draining_epochs.append(self._placement_epoch)
        self._placement_epoch, self._placement_digest = record.epoch.placement.number, record.placement_digest
        self.endpoint.set_epoch(record.epoch, now.monotonic)
        current = []
        if slot is not None and record.epoch.schedulable[slot]:
            if refusal := check_capacity(record, slot):
                logger.error("refused the operators of an epoch", extra={"epoch": self._epoch, "reason": refusal})
            else:
                self._capacity_share = compute_capacity_share(record, slot)
                current = [build_assignment(record, deployment, slot) for deployment in record.epoch.deployments]
        draining = [old for old in self._assignments.values() if old.epoch in self._draining_epochs]
        schema_digests = {graph.schema_digest for graph in record.graphs.values()}
        for old in draining:
            old.has_current_schema = old.graph.schema_digest in schema_digests
            old.last_window = min(old.last_window, now.wall * 1000 // old.graph.window_ms)
        limit_draining(current, draining, self._capacity_share)
        assignments = [assignment for assignment in (*draining, *current) if assignment.operators]
        self._assignments = {(assignment.epoch_digest, assignment.pipeline): assignment for assignment in assignments}
        graphs = [*(assignment.graph for assignment in assignments), *record.graphs.values()]
        self._graphs = {graph.schema_digest: graph for graph in graphs}
        self._update_owners(record)
        self._fallback_addresses = list_fallback_addresses(record, slot)
        self._update_destinations(now)
        self._operators.activate_epoch(record, slot if current else None, now)
        for assignment in current:
            assignment.activation_time = now.monotonic
            for schema_digest, window in list(self._readings):
                is_awaited = assignment.graph.is_window_awaited(window, now.wall)
                if schema_digest == assignment.graph.schema_digest and assignment.leaf_groups.members and is_awaited:
                    recompute = functools.partial(self._recompute_window, assignment, window)
                    if not self.pacer.defer_task(assignment.graph, window, recompute, now, assignment.pipeline):
                        recompute(now)
        for message in self._backlog.take_messages():
            self._accept_deferred_message(message, now)

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        match message:
            case DeliveryMessage():
                self.endpoint.handle_message(link, message, now)
            case Partials():
                self.accept_partials(message, now)
            case Batch():
                self.accept_batch(message, now)
            case StateRecords():
                self._operators.accept_records(link, message, now)
            case StateAcknowledgements():
                self._operators.accept_acknowledgements(link, message, now)
            case LeafFenceRequest() if isinstance(sender := self.endpoint.get_sender(link), int):
                self._answer_fence_request(sender, message, now)
            case Subscribe() if isinstance(subscriber := self.endpoint.get_sender(link), int):
                self.add_subscriber(subscriber, message)

    def accept_batch(self, batch: Batch, now: Instant) -> None:
        graph = self._graphs.get(batch.schema_digest)
        if graph is None:
            self._backlog.add_message(batch, now.monotonic)
        elif self.pacer.defer_task(graph, batch.window, functools.partial(self._accept_deferred_message, batch), now):
            return
        elif graph.is_window_open(batch.window, now.wall):
            self._get_readings(graph, batch.window).add_batch(batch, graph)
            for assignment in self._assignments.values():
                if assignment.graph.schema_digest == batch.schema_digest:
                    self._open_computation(assignment, batch.window, now)

    def accept_partials(self, message: Partials, now: Instant) -> None:
        assignment = self._assignments.get((message.epoch_digest, message.pipeline))
        if message.epoch > self._epoch:
            self._backlog.add_message(message, now.monotonic)
        elif assignment is not None and (computation := self._open_computation(assignment, message.window, now)):
            for partial in message.partials:
                computation.accept_partial(partial, message.incarnation)

    def add_subscriber(self, subscriber: int, subscription: Subscribe) -> None:
        renewed_outputs = self._subscribers.record_subscription(subscriber, subscription)
        for computation in self._computations.values() if renewed_outputs else ():
            if computation.assignment.pipeline == subscription.pipeline:
                computation.mark_for_resend(renewed_outputs)
                self._schedule_computation(computation)

    def advance(self, now: Instant) -> float:
        """Send the partials that are due and return the time of the next call."""
        self._emit_partials(now)
        operator_time = self._operators.advance(now)  # an output that it produces schedules its computation at once
        return min(operator_time, self.endpoint.advance(now.monotonic), *self._pending.values())

    def _schedule_computation(self, computation: Computation) -> None:
        self._pending[computation] = -math.inf

    def _emit_partials(self, now: Instant) -> None:
        due = [computation for computation, emit_time in self._pending.items() if emit_time <= now.monotonic]
        for computation in sorted(due, key=lambda item: (item.window, -item.assignment.epoch)):
            emitted, self._pending[computation] = computation.emit_partials(now)
            self._send_partials(computation, emitted, now)
            is_open = computation.assignment.graph.is_window_open(computation.window, now.wall)
            if self._pending[computation] == math.inf or not is_open:
                del self._pending[computation]

    def expire_windows(self, now: Instant) -> float:
        """Finish the windows that are due, report silent leaves, and release the epochs that have drained.

        Return the time at which the next window reaches half its deadline. The rest may be late.
        """
        next_time = report_time = math.inf
        for key in [key for key in self._computations if not key[0].graph.is_window_open(key[1], now.wall)]:
            del self._computations[key]
        for key_due in [key for key, value in self._readings.items() if not value.is_open(key[1], now.wall)]:
            del self._readings[key_due]
        self._backlog.remove_expired(now.monotonic)
        self._fence_requests.remove_expired(now.monotonic)
        self._subscribers.remove_expired(self.endpoint.get_direct_link, now.monotonic)
        for assignment_key, assignment in list(self._assignments.items()):
            graph = assignment.graph
            # Leaves that have nothing by half the deadline say so, which separates silent sources from cut-off ones.
            window = graph.find_first_open_window(now.wall + graph.deadline_ms / 2000) - 1
            half_time = graph.get_deadline(window + 1) - graph.deadline_ms / 2000
            next_time = min(next_time, half_time)
            report_time = min(report_time, half_time + MAX_SILENCE_DELAY_SHARE * graph.deadline_ms / 1000)
            first_window = window if assignment.last_timed_out_window < 0 else assignment.last_timed_out_window + 1
            assignment.last_timed_out_window = max(assignment.last_timed_out_window, window)
            for due in range(max(first_window, graph.find_first_open_window(now.wall)), window + 1):
                is_awaited = graph.is_window_awaited(due, now.wall) or (assignment, due) in self._computations
                if is_awaited and (computation := self._open_computation(assignment, due, now)):
                    computation.mark_silent_leaves()
            if graph.find_first_open_window(now.wall) > assignment.last_window:
                del self._assignments[assignment_key]
                self._update_destinations(now)
        self.silence_report_time = now.monotonic + report_time - now.wall
        return now.monotonic + next_time - now.wall

    @property
    def is_idle(self) -> bool:
        return not self._assignments

    def _update_owners(self, record: EpochRecord) -> None:
        self._owners = {digest: self._owners.get(digest) or SourceOwners() for digest in self._graphs}
        for deployment in record.epoch.deployments:
            owners = self._owners[record.graphs[deployment.graph_digest].schema_digest]
            owners.set_ownership(record.epoch.find_ownership(deployment.name), record.epoch.number)

    def _answer_fence_request(self, sender: int, request: LeafFenceRequest, now: Instant) -> None:
        """Once this worker has the request's epoch, it counts no further copy of an earlier owner."""
        if request.epoch > self._epoch:
            self._fence_requests.add_message((sender, request), now.monotonic)
        elif (graph := self._graphs.get(request.schema_digest)) is not None:
            fences, remaining = [], request.sources
            windows = [window for digest, window in self._readings if digest == request.schema_digest]
            for window in sorted(windows, reverse=True):
                if counted := remaining & self._readings[request.schema_digest, window].counted_sources:
                    fences.append(Fence(counted, (window + 1) * graph.window_ms * 10**6))
                    remaining = remaining - counted
            reply = LeafFenceReply(request.epoch, request.schema_digest, request.sources, tuple(fences))
            self.endpoint.send(sender, reply, now.monotonic, now.monotonic + FENCE_REPLY_TIMEOUT)

    def _update_destinations(self, now: Instant) -> None:
        addresses = self._list_addresses(list(self._assignments.values()))
        self.endpoint.set_destinations(addresses, self._fallback_addresses, now.monotonic)

    def _accept_deferred_message(self, message: Batch | Partials, now: Instant) -> None:
        """An exception would close the link of a message that is not deferred, so it must not stop the worker."""
        try:
            if isinstance(message, Batch):
                self.accept_batch(message, now)
            else:
                self.accept_partials(message, now)
        except ProtocolError as error:
            logger.warning("dropped a batch", extra={"reason": str(error)})
        except Exception:
            logger.exception("dropped a message that could not be handled")

    def _recompute_window(self, assignment: Assignment, window: int, now: Instant) -> None:
        if not assignment.is_draining:
            self._open_computation(assignment, window, now)

    def _get_readings(self, graph: CompiledGraph, window: int) -> WindowReadings:
        key = (graph.schema_digest, window)
        if key not in self._readings:
            self._readings[key] = WindowReadings(graph, self._owners[graph.schema_digest])
        return self._readings[key]

    def _open_computation(self, assignment: Assignment, window: int, now: Instant) -> Computation | None:
        """Return the computation and schedule it for `advance`, or None if `window` is not open in that epoch."""
        computation = self._computations.get((assignment, window))
        if computation is None:
            if window > assignment.last_window or not assignment.graph.is_window_open(window, now.wall):
                return None
            readings = self._get_readings(assignment.graph, window)
            computation = Computation(assignment, window, readings, self._operators, self._schedule_computation)
            self._computations[assignment, window] = computation
        emit_time = now.monotonic
        if assignment.is_draining and assignment.has_current_schema:
            emit_time += DRAINING_DELAY_SHARE * (assignment.graph.get_release_time(window) - now.wall)
        self._pending[computation] = min(self._pending.get(computation, math.inf), emit_time)
        return computation

    def _send_partials(
        self, computation: Computation, emitted: list[tuple[LocalOperator, Partial]], now: Instant
    ) -> None:
        assignment = computation.assignment
        header = (self._incarnation, assignment.epoch, assignment.epoch_digest, assignment.pipeline, computation.window)
        by_destination: dict[str | int, list[Partial]] = {}
        for operator, partial in emitted:
            for address, uses_source_means in operator.consumer_addresses.items():
                by_destination.setdefault(address, []).append(partial if uses_source_means else _remove_means(partial))
            if operator.output_name is not None:  # an empty partial too, because it withdraws the previous one
                for subscriber, outputs in self._subscribers.list_subscriptions(assignment.pipeline):
                    if operator.output_name in outputs:
                        by_destination.setdefault(subscriber, []).append(_remove_means(partial))
        expiry = now.monotonic + assignment.graph.get_deadline(computation.window) - now.wall
        for destination, partials in by_destination.items():
            for group, size in _group_partials(partials):
                key = (*header, *(partial.operator for partial in group))
                self.endpoint.send(destination, Partials(*header, group), now.monotonic, expiry, key, size)

    @staticmethod
    def _list_addresses(assignments: list[Assignment]) -> set[str]:
        operators = [operator for assignment in assignments for operator in assignment.operators.values()]
        return {address for operator in operators for address in operator.consumer_addresses}
