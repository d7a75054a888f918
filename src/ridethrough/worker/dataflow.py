"""A worker's data plane: routes batches and partials into computations, and their output onward. Performs no I/O.

An epoch change is make-before-break. Windows that are open drain in the previous epoch, while the new epoch recomputes
every window that subscribers still wait for from the sealed source-windows.
"""

import logging
import math
from collections import deque

from msgspec.structs import replace

from ridethrough.model.epoch import EpochRecord
from ridethrough.model.layout import Layout, OperatorSpec
from ridethrough.model.pipeline import ANOMALY_KIND
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.messages import (
    ACTIVATION_PERIOD,
    Batch,
    Checkpoint,
    Partial,
    Partials,
    PrefixBatch,
    Subscribe,
    SuffixBatch,
)
from ridethrough.transport.node import Instant, Link, Network, ProtocolError
from ridethrough.transport.pool import LinkPool
from ridethrough.worker.assignment import (
    Assignment,
    LocalOperator,
    build_assignment,
    check_capacity,
    compute_capacity_share,
    limit_draining,
    list_fallback_addresses,
)
from ridethrough.worker.baselines import BaselineStore
from ridethrough.worker.computation import Computation
from ridethrough.worker.readings import WindowReadings, decode_batch

logger = logging.getLogger(__name__)

MAX_DRAINING_EPOCHS = 2
# A draining epoch is rarely needed, so it leaves the CPU to the current one for this share of the remaining time.
DRAINING_DELAY_SHARE = 0.3
SPARE_LINK_SPREAD = 1.5  # seconds
TRANSFER_TIMEOUT = 3.4  # seconds for connecting and sending one checkpoint


def _remove_means(partial: Partial) -> Partial:
    """Return `partial` without its source means, which are nearly all of its bytes."""
    summary = partial.summary
    return replace(partial, summary=replace(summary, source_means=b"")) if summary.source_means else partial


class Dataflow:
    def __init__(self, incarnation: int, network: Network) -> None:
        self.links = LinkPool(network, self._resend_partials, confirms_reconnections=True)
        self._incarnation = incarnation
        self._epoch = 0
        self._capacity_share = 0.0
        self._link_cleanup_time = math.inf
        self._transfer_deadlines: dict[str, float] = {}  # by the address of a checkpoint's receiver
        self._layouts: dict[bytes, Layout] = {}  # by schema digest
        self._assignments: dict[tuple[bytes, str], Assignment] = {}  # by epoch digest and pipeline, oldest first
        self._readings: dict[tuple[bytes, int], WindowReadings] = {}  # by schema digest and window
        self._computations: dict[tuple[Assignment, int], Computation] = {}
        self._pending: dict[Computation, float] = {}  # when each has to emit next
        self._unlearned: deque[tuple[Computation, int, OperatorSpec]] = deque()
        self._backlog: Backlog[Batch | Partials] = Backlog()
        self._baselines = BaselineStore()
        self._subscribers: dict[Link, tuple[str, set[str]]] = {}  # the pipeline and its subscribed outputs

    def activate_epoch(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        self._epoch = record.epoch.number
        current = []
        if slot is not None and record.epoch.schedulable[slot]:
            if refusal := check_capacity(record, slot):
                logger.error("refused the operators of an epoch", extra={"epoch": self._epoch, "reason": refusal})
            else:
                self._capacity_share = compute_capacity_share(record, slot)
                current = [build_assignment(record, deployment, slot) for deployment in record.epoch.deployments]
        draining = [old for old in self._assignments.values() if old.epoch >= self._epoch - MAX_DRAINING_EPOCHS]
        schema_digests = {layout.schema_digest for layout in record.layouts.values()}
        for old in draining:
            old.has_current_schema = old.layout.schema_digest in schema_digests
            old.last_window = min(old.last_window, now.wall * 1000 // old.layout.window_ms)
        limit_draining(current, draining, self._capacity_share)
        assignments = [assignment for assignment in (*draining, *current) if assignment.operators]
        self._assignments = {(assignment.epoch_digest, assignment.pipeline): assignment for assignment in assignments}
        layouts = [*(assignment.layout for assignment in assignments), *record.layouts.values()]
        self._layouts = {layout.schema_digest: layout for layout in layouts}

        self.links.remove_disconnected()
        for address in sorted(self._list_addresses(current)):
            self.links.add_address(address, now.monotonic)
        # Workers start at different times, because a thousand of them may connect to the same cluster.
        spare_time = now.monotonic + self._incarnation % 1000 / 1000 * SPARE_LINK_SPREAD
        self.links.set_spare_addresses(list_fallback_addresses(record, slot), spare_time)
        # Closing would take CPU time from the activation. A further epoch must not postpone it.
        self._link_cleanup_time = min(self._link_cleanup_time, now.monotonic + ACTIVATION_PERIOD)
        self._baselines.schedule_transfers(record, self._incarnation, now.monotonic)
        for assignment in current:
            assignment.activation_time = now.monotonic
            for schema_digest, window in list(self._readings):
                is_awaited = assignment.layout.is_window_awaited(window, now.wall)
                if schema_digest == assignment.layout.schema_digest and assignment.leaf_groups.members and is_awaited:
                    self._open_computation(assignment, window, now)
        for message in self._backlog.take_messages():
            if isinstance(message, Batch):
                self._accept_deferred_batch(message, now)
            else:
                self.accept_partials(message, now)

    def accept_batch(self, batch: Batch, now: Instant) -> None:
        layout = self._layouts.get(batch.schema_digest)
        if layout is None:
            self._backlog.add_message(batch, now.monotonic)
        elif layout.is_window_open(batch.window, now.wall):
            readings, windows = self._get_readings(layout, batch.window), decode_batch(batch, layout)
            if isinstance(batch, PrefixBatch):
                readings.add_prefix(batch.prefix_id, windows)
                return
            if isinstance(batch, SuffixBatch):
                readings.add_suffix(batch.prefix_id, windows)
            else:
                readings.add_sources(windows)
            for assignment in self._assignments.values():
                if assignment.layout.schema_digest == batch.schema_digest:
                    self._open_computation(assignment, batch.window, now)

    def accept_partials(self, message: Partials, now: Instant) -> None:
        assignment = self._assignments.get((message.epoch_digest, message.pipeline))
        if message.epoch > self._epoch:
            self._backlog.add_message(message, now.monotonic)
        elif assignment is not None and (computation := self._open_computation(assignment, message.window, now)):
            for partial in message.partials:
                computation.accept_partial(partial, message.incarnation)

    def accept_checkpoint(self, checkpoint: Checkpoint) -> None:
        self._baselines.store_checkpoint(checkpoint)

    def add_subscriber(self, link: Link, subscription: Subscribe) -> None:
        outputs = {subscription.output, *subscription.extra_outputs}
        self._subscribers[link] = subscription.pipeline, outputs
        renewed_outputs = outputs if subscription.renewed_outputs is None else set(subscription.renewed_outputs)
        for computation in self._computations.values():
            if computation.assignment.pipeline == subscription.pipeline:
                computation.mark_for_resend(output_names=renewed_outputs)
                self._pending[computation] = -math.inf

    def handle_close(self, link: Link, now: Instant) -> None:
        self._subscribers.pop(link, None)
        self.links.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        """Send the partials that are due and return the time of the next call."""
        for address, checkpoint in self._baselines.collect_transfers(now.monotonic):
            self._transfer_deadlines[address] = now.monotonic + TRANSFER_TIMEOUT
            self._send_checkpoint(address, checkpoint, now)
        next_time = min(self.links.advance(now.monotonic), self._baselines.next_transfer_time)
        if not (self._pending or self._unlearned):
            return next_time
        due = [computation for computation, emit_time in self._pending.items() if emit_time <= now.monotonic]
        for computation in sorted(due, key=lambda item: (item.window, -item.assignment.epoch)):
            emitted, self._pending[computation] = computation.emit_partials(now)
            self._send_partials(computation, emitted, now)
            if self._pending[computation] == math.inf:
                del self._pending[computation]
        if self._unlearned:  # one per call, so that probes are answered in between
            self._learn_window(*self._unlearned.popleft(), now)
        return now.monotonic if self._unlearned else min([next_time, *self._pending.values()])

    def expire_windows(self, now: Instant) -> None:
        """Finish the windows that are due, report silent leaves, and release the epochs that have drained."""
        due = [key for key in self._computations if not key[0].layout.is_window_open(key[1], now.wall)]
        for key in sorted(due, key=lambda key: (key[1], -key[0].epoch)):
            self._queue_learning(self._computations.pop(key), is_due=True)
        for key_due in [key for key, value in self._readings.items() if not value.is_open(key[1], now.wall)]:
            del self._readings[key_due]
        self._baselines.remove_expired(now.wall)
        self._backlog.remove_expired(now.monotonic)
        for assignment_key, assignment in list(self._assignments.items()):
            layout = assignment.layout
            # Leaves that have nothing by half the deadline say so, which separates silent sources from cut-off ones.
            window = layout.find_first_open_window(now.wall + layout.deadline_ms / 2000) - 1
            is_awaited = layout.is_window_awaited(window, now.wall) or (assignment, window) in self._computations
            if window > assignment.last_timed_out_window and is_awaited:
                assignment.last_timed_out_window = window
                if computation := self._open_computation(assignment, window, now):
                    computation.mark_silent_leaves()
                    self._queue_learning(computation, is_due=False)
            if layout.find_first_open_window(now.wall) > assignment.last_window:
                del self._assignments[assignment_key]
                self._link_cleanup_time = now.monotonic
        if now.monotonic >= min([self._link_cleanup_time, *self._transfer_deadlines.values()]):
            self._close_unused_links(now.monotonic)

    @property
    def is_idle(self) -> bool:
        return not self._assignments

    def _close_unused_links(self, now: float) -> None:
        self._link_cleanup_time = math.inf
        self._transfer_deadlines = {key: time for key, time in self._transfer_deadlines.items() if time > now}
        addresses = self._list_addresses(list(self._assignments.values()))
        self.links.retain_addresses(addresses.union(self._transfer_deadlines))

    def _accept_deferred_batch(self, batch: Batch, now: Instant) -> None:
        try:
            self.accept_batch(batch, now)
        except ProtocolError as error:
            logger.warning("dropped a batch", extra={"reason": str(error)})

    def _get_readings(self, layout: Layout, window: int) -> WindowReadings:
        key = (layout.schema_digest, window)
        if key not in self._readings:
            self._readings[key] = WindowReadings(layout)
        return self._readings[key]

    def _open_computation(self, assignment: Assignment, window: int, now: Instant) -> Computation | None:
        """Return the computation and schedule it for `advance`, or None if `window` is not open in that epoch."""
        computation = self._computations.get((assignment, window))
        if computation is None:
            if window > assignment.last_window or not assignment.layout.is_window_open(window, now.wall):
                return None
            readings = self._get_readings(assignment.layout, window)
            computation = Computation(assignment, window, readings, self._baselines)
            self._computations[assignment, window] = computation
        emit_time = now.monotonic
        if assignment.is_draining and assignment.has_current_schema:
            emit_time += DRAINING_DELAY_SHARE * (assignment.layout.get_release_time(window) - now.wall)
        self._pending[computation] = min(self._pending.get(computation, math.inf), emit_time)
        return computation

    def _send_partials(
        self, computation: Computation, emitted: list[tuple[LocalOperator, Partial]], now: Instant
    ) -> None:
        assignment = computation.assignment
        header = (self._incarnation, assignment.epoch, assignment.epoch_digest, assignment.pipeline, computation.window)
        by_address: dict[str, list[Partial]] = {}
        for operator, partial in emitted:
            for address, uses_source_means in operator.consumer_addresses.items():
                by_address.setdefault(address, []).append(partial if uses_source_means else _remove_means(partial))
            if operator.output_name is not None and partial.summary.covered:
                for link, (pipeline, outputs) in self._subscribers.items():
                    if pipeline == assignment.pipeline and operator.output_name in outputs:
                        link.send(Partials(*header, [_remove_means(partial)]))
        for address, partials in by_address.items():
            self.links.send_monitored(address, Partials(*header, partials), now.monotonic)

    def _resend_partials(self, address: str, link: Link) -> None:
        for computation in self._computations.values():
            computation.mark_for_resend(address=address)
            self._pending[computation] = -math.inf

    def _queue_learning(self, computation: Computation, is_due: bool) -> None:
        """A complete window is learned before it is due, because its deadline is often the end of a later window."""
        layout = computation.assignment.layout
        for index, operator in computation.assignment.operators.items():
            if operator.spec is not None and operator.spec.kind == ANOMALY_KIND:
                is_next = self._baselines.get_classifier(layout, operator.spec.name).window == computation.window - 1
                if is_due or (is_next and computation.is_complete(index)):
                    self._unlearned.append((computation, index, operator.spec))

    def _learn_window(self, computation: Computation, index: int, spec: OperatorSpec, now: Instant) -> None:
        layout, operator = computation.assignment.layout, computation.assignment.operators.get(index)
        classifier = self._baselines.get_classifier(layout, spec.name)
        inputs = computation.get_input_summaries(index)
        if computation.window > classifier.window and any(summary.covered for summary in inputs.values()):
            classifier.learn_window(spec, inputs, computation.window)
            if self._baselines.is_checkpoint_due(layout, spec.name, computation.window):
                checkpoint = self._baselines.create_checkpoint(layout, spec.name, self._incarnation)
                if operator is not None and operator.checkpoint_address is not None:
                    self._send_checkpoint(operator.checkpoint_address, checkpoint, now)

    def _send_checkpoint(self, address: str, checkpoint: Checkpoint, now: Instant) -> None:
        self.links.add_address(address, now.monotonic)
        self.links.send(address, checkpoint)

    @staticmethod
    def _list_addresses(assignments: list[Assignment]) -> set[str]:
        operators = [operator for assignment in assignments for operator in assignment.operators.values()]
        addresses = {address for operator in operators for address in operator.consumer_addresses}
        return addresses | {operator.checkpoint_address for operator in operators if operator.checkpoint_address}
