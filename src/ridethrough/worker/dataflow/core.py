"""A worker's data plane: routes frames into its tables and other operators, and their output onward. Performs no I/O.

An epoch change is make-before-break. Windows that are open drain in the previous epoch, while the new epoch recomputes
every window that subscribers still wait for from the retained rows. An ownership epoch changes only whose rows count:
the computations continue under the number and digest of the epoch that placed their operators.
"""

import logging

from ridethrough.model.epoch import EpochRecord
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.messages import (
    DeliveryMessage,
    LeafFenceReply,
    LeafFenceRequest,
    Message,
    Partials,
    RecordFrame,
    RowFrame,
    StateAcknowledgements,
    StateRecords,
    Subscribe,
)
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.worker.dataflow.assignment import check_capacity, list_spare_addresses
from ridethrough.worker.dataflow.hosted import HostedDataflow
from ridethrough.worker.dataflow.subscribers import SubscriberTable
from ridethrough.worker.dataflow.tables.compiler import OutputDestination
from ridethrough.worker.dataflow.tables.core import TableDataflow
from ridethrough.worker.operator_host.host import OperatorHost

logger = logging.getLogger(__name__)

FENCE_REPLY_TIMEOUT = 5.0  # seconds for which an unacknowledged `LeafFenceReply` is repeated


class Dataflow:
    def __init__(self, incarnation: int, network: Network, operators: OperatorHost) -> None:
        self.endpoint = Endpoint(network, self.handle_message)
        self.tables = TableDataflow(incarnation)
        self._subscribers = SubscriberTable()
        self.hosted = HostedDataflow(incarnation, operators, self._subscribers, self._send_partials)
        self.is_hosting = False  # whether it has other operators or their states; may stay True until they expire
        self._has_yielded = False
        self._epoch = 0
        self._placement_digest = b""
        self._addresses: set[str] = set()
        self._spare_addresses: set[str] = set()
        self._fence_requests: Backlog[tuple[int, LeafFenceRequest]] = Backlog()  # with each sender's incarnation
        self._operators = operators
        operators.routes.endpoint = self.endpoint

    @property
    def is_idle(self) -> bool:
        return self.tables.is_idle and not self.hosted.assignments

    def activate_epoch(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        self._epoch = record.epoch.number
        if record.placement_digest == self._placement_digest:
            self.tables.activate_epoch(record, slot, now)
            self.hosted.record_ownership_epoch(record)
        else:
            self._activate_placement(record, slot, now)
        for sender, request in self._fence_requests.take_messages():
            self._answer_fence_request(sender, request, now)

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if type(message) is RecordFrame:
            self.tables.accept_records(message, now)
        elif type(message) is RowFrame:
            self.tables.accept_rows(message, now)
        elif isinstance(message, DeliveryMessage):
            self.endpoint.handle_message(link, message, now)
        else:
            self._handle_other_message(link, message, now)

    def _handle_other_message(self, link: Link, message: Message, now: Instant) -> None:
        match message:
            case Partials():
                self.hosted.accept_partials(message, now)
            case StateRecords():
                self._operators.accept_records(link, message, now)
            case StateAcknowledgements():
                self._operators.accept_acknowledgements(link, message, now)
            case LeafFenceRequest() if isinstance(sender := self.endpoint.get_sender(link), int):
                self._answer_fence_request(sender, message, now)
            case Subscribe() if isinstance(subscriber := self.endpoint.get_sender(link), int):
                self._add_subscriber(subscriber, message, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        if isinstance(sender := self.endpoint.get_sender(link), int):
            self.tables.suspect_workers(sender.__eq__, now)
        self.endpoint.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        """Send what is ready, and return the monotonic time of the next call."""
        has_sent = now.monotonic >= self.tables.emission_time and self._emit_records(now)
        next_time = self.tables.emission_time
        if self.is_hosting:
            # The driver writes after this call, so the other operators yield to the records, but never twice in a row.
            self._has_yielded = has_sent and self.hosted.has_pending_inputs and not self._has_yielded
            next_time = now.monotonic if self._has_yielded else min(next_time, self.hosted.advance(now))
        return min(next_time, self.endpoint.advance(now.monotonic))

    def expire_windows(self, now: Instant) -> float:
        """Free what has expired, and return the monotonic time at which the next epoch has drained."""
        self._fence_requests.remove_expired(now.monotonic)
        self._subscribers.remove_expired(self.endpoint.get_direct_link, now.monotonic)
        if self.endpoint.round_trip != self.tables.round_trip:
            self.tables.set_round_trip(self.endpoint.round_trip)
            self.hosted.set_round_trip(self.endpoint.round_trip)
        drain_time = min(self.tables.expire_windows(now), self.hosted.expire_windows(now))
        self._update_hosting()
        if self._list_addresses() != self._addresses:
            self._update_destinations(now)
        return now.monotonic + drain_time - now.wall

    def _activate_placement(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        self._placement_digest = record.placement_digest
        self._spare_addresses = list_spare_addresses(record, slot)
        self.endpoint.set_epoch(record.epoch, now.monotonic)
        self.endpoint.set_graphs(record.graphs.values())
        if slot is None or not record.epoch.schedulable[slot]:
            slot = None
        elif refusal := check_capacity(record, slot):
            logger.error("refused the operators of an epoch", extra={"epoch": self._epoch, "reason": refusal})
            slot = None
        self.tables.activate_epoch(record, slot, now)
        self.hosted.activate_placement(record, slot, now)
        self._update_hosting()
        self._update_destinations(now)

    def _update_hosting(self) -> None:
        self.is_hosting = bool(self.hosted.assignments or self._operators.replicas or self._operators.retained_states)

    def _list_addresses(self) -> set[str]:
        return self.tables.list_addresses() | self.hosted.list_addresses()

    def _update_destinations(self, now: Instant) -> None:
        self._addresses = self._list_addresses()
        self.endpoint.set_destinations(self._addresses, self._spare_addresses, now.monotonic)

    def _add_subscriber(self, subscriber: int, subscription: Subscribe, now: Instant) -> None:
        """Send the open windows to this subscriber only, so that a thousand reconnections cost a thousand frames."""
        if output_names := self._subscribers.record_subscription(subscriber, subscription):
            for name in sorted(output_names):
                destination = OutputDestination(subscription.pipeline, name)
                for _, frame, deadline in self.tables.list_output_frames(destination, now):
                    expiry = now.monotonic + deadline - now.wall
                    self.endpoint.send(subscriber, frame, now.monotonic, expiry, None, len(frame.records))
            self.hosted.resend_outputs(subscriber, subscription.pipeline, output_names, now)

    def _answer_fence_request(self, sender: int, request: LeafFenceRequest, now: Instant) -> None:
        """Once this worker has the request's epoch, it counts no further row of an earlier owner."""
        if request.epoch > self._epoch:
            self._fence_requests.add_message((sender, request), now.monotonic)
        elif (fences := self.tables.describe_fences(request.schema_digest, request.sources)) is not None:
            reply = LeafFenceReply(request.epoch, request.schema_digest, request.sources, fences)
            self.endpoint.send(sender, reply, now.monotonic, now.monotonic + FENCE_REPLY_TIMEOUT)

    def _emit_records(self, now: Instant) -> bool:
        """Return whether the tables had a frame for another process."""
        frames, host_inputs = self.tables.collect_emission(now)
        for destination, frame, deadline in frames:
            expiry = now.monotonic + deadline - now.wall
            for receiver in (
                (destination,) if type(destination) is str else self._subscribers.list_subscribers(*destination)
            ):
                self.endpoint.send(receiver, frame, now.monotonic, expiry, None, len(frame.records))
        for host_input in host_inputs:
            self.hosted.accept_host_input(host_input, now)
        return bool(frames)

    def _send_partials(
        self, destination: str | int, message: Partials, schedule: WindowSchedule, byte_count: int, now: Instant
    ) -> None:
        expiry = now.monotonic + schedule.get_deadline(message.window) - now.wall
        key = message.epoch_digest, message.pipeline, message.window, *(item.operator for item in message.partials)
        self.endpoint.send(destination, message, now.monotonic, expiry, key, byte_count)
