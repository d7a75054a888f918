"""Resumes a state from a worker that has lost its assignment, if no assigned replica has it. Performs no I/O.

Such a worker retains its log and offers it to the operator's primary, or to a shed operator's standby, until that
declines it, which a primary does only once its standby has its log. A primary that has started without a log runs on a
*provisional* state, whose results are provisional while an offer can replace it.

An offer counts only from `Replica.previous_term` at the start of the receiver's assignment, or from a later term. Both
replicas of that term have the state of every result that was not provisional, and an older log may not. A worker
that was one of them without learning of that term offers an earlier term of the same assignment, which counts too.
"""

import math

from ridethrough.model.data.operator_state import StartRecord, StateRecord
from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.reports.operator_report import OperatorRole
from ridethrough.transport.node import Instant
from ridethrough.worker.operator_host.config import OfferTarget, ReplicaConfig
from ridethrough.worker.operator_host.runner import Runner
from ridethrough.worker.replication.log import StateLog
from ridethrough.worker.replication.stream import Follower, StreamReceiver, StreamScheduler, StreamSender

OFFER_TIMEOUT = 3.0  # without a record of an offer, or after the return of the last absent worker
MAX_PROVISIONAL_WINDOWS = 300  # a provisional state with more is kept
# Before a provisional state's first result. After a partition, an offer's delay grows with the reconnection backoff.
MIN_OUTPUT_DELAY, MAX_OUTPUT_DELAY = 0.25, 4.0


class RetainedState:
    """The log of a former primary or standby. `OperatorHost` drives its stream like a replica's."""

    has_provisional_output = False

    def __init__(self, name: tuple[str, str], term: int, log: StateLog, streams: StreamScheduler) -> None:
        self.name, self.log = name, log
        self.senders: dict[Follower, StreamSender] = {}
        self._term, self._streams = term, streams

    def set_receiver(self, epoch: Epoch, target: OfferTarget) -> None:
        if (slot := target.slot) == UNASSIGNED:
            self.senders = {}
            return
        follower = Follower(epoch.get_address(slot), epoch.incarnations.item(slot), 0, self._term, is_learner=False)
        sender = self.senders.get(follower) or StreamSender(self.name, follower, self._streams, None)
        sender.is_offer, sender.known_digests = True, {target.definition_digest}
        self.senders = {follower: sender}

    def advance(self, now: Instant) -> float:
        return min((sender.advance(self.log, now.monotonic) for sender in self.senders.values()), default=math.inf)


class Resumption:
    """Receives the offers to one replica. Times are monotonic."""

    def __init__(self, runner: Runner) -> None:
        self.receiver: StreamReceiver | None = None
        self._runner = runner
        self._role: OperatorRole | None = None
        self._start = self._sender_incarnation = 0
        self._stream_timeout = self._provisional_timeout = -math.inf
        self._promotion_time = self._output_time = -math.inf
        self._max_output_delay = 0.0

    def configure(self, config: ReplicaConfig, now: float) -> None:
        previous_role = self._role if config.start == self._start else None
        self._role, self._start = config.role, config.start
        if previous_role in (None, OperatorRole.LEARNER):
            self._runner.resumable_term = config.previous_term
            self._runner.resumable_replicas = config.previous_replicas
        if previous_role is None or not config.receives_offers:
            self.receiver = None
        if config.absent_share or previous_role != config.role or self._provisional_timeout == math.inf:
            self._provisional_timeout = math.inf if config.absent_share else now + OFFER_TIMEOUT
        if config.role == OperatorRole.PRIMARY != previous_role:
            has_results = self._runner.log is not None and self._runner.log.head.window_count > 0
            self._promotion_time, self._output_time = now, -math.inf if has_results else math.inf
            self._max_output_delay = 0.0 if config.is_repair else MIN_OUTPUT_DELAY
            if config.absent_share >= 0.5:  # this worker and the placers may be the ones that are cut off
                self._max_output_delay = MAX_OUTPUT_DELAY

    def adopt_fence(self, term: int, replicas: tuple[tuple[int, int], ...]) -> None:
        """The standby has had no log since `term` ended, so no later term has had a durable result."""
        if 0 < term < self._runner.resumable_term:
            self._runner.resumable_term, self._runner.resumable_replicas = term, replicas

    def record_input(self, now: float) -> None:
        if self._output_time == math.inf:
            delay = MIN_OUTPUT_DELAY + 2 * (now - self._promotion_time)
            self._output_time = now + min(delay, self._max_output_delay)

    def get_output_time(self) -> float:
        """Return the time until which outputs wait for an offer."""
        log = self._runner.log
        return self._output_time if log is not None and log.resumable_term else -math.inf

    def is_offer_useful(self, incarnation: int, term: int, start_window: int) -> bool:
        """Whether to receive the log that the worker `incarnation` had in `term`."""
        log = self._runner.log
        fence = self._runner if log is None else log
        min_term = dict(fence.resumable_replicas).get(incarnation, fence.resumable_term)
        if not fence.resumable_term or term < min_term:
            return False
        return not self._runner.is_stateless if log is None else start_window < log.head.start_window

    def open_stream(self, incarnation: int, record: StartRecord, now: float) -> StreamReceiver | None:
        """Return None while another log is on its way. The sender repeats its offer."""
        self._extend_timeouts(now)
        receiver = self.receiver if now < self._stream_timeout else None
        if self._runner.expects_log or (receiver is not None and incarnation != self._sender_incarnation):
            return None
        if receiver is None or receiver.stream < record.stream:
            receiver = self.receiver = StreamReceiver(record.stream, None)
            self._sender_incarnation, self._stream_timeout = incarnation, now + OFFER_TIMEOUT
        return receiver if receiver.stream == record.stream else None

    def apply_record(self, receiver: StreamReceiver, record: StateRecord, now: float) -> None:
        self._extend_timeouts(now)
        self._stream_timeout = now + OFFER_TIMEOUT
        receiver.apply_record(record)
        if receiver.is_synchronized and receiver.log is not None:
            self.receiver = None
            if self._runner.log is None or self._runner.log.resumable_term:
                self._runner.resume_state(receiver.log)

    def finalize_state(self, is_replicated: bool, now: float) -> float:
        """Keep a provisional state for good once no offer is expected, and return the time of the next call.

        `is_replicated` is False until the standby has received it, and has so had cause to offer its own log.
        """
        log = self._runner.log
        if log is None or not log.resumable_term or not self._runner.is_primary:
            return math.inf
        if not is_replicated:
            self._provisional_timeout = max(self._provisional_timeout, now + OFFER_TIMEOUT)
        if now < self._provisional_timeout and log.head.window_count <= MAX_PROVISIONAL_WINDOWS:
            return self._provisional_timeout
        log.resumable_term, self.receiver = 0, None
        return math.inf

    def _extend_timeouts(self, now: float) -> None:
        self._provisional_timeout = max(self._provisional_timeout, now + OFFER_TIMEOUT)
        if now < self._output_time:
            self._output_time = now + OFFER_TIMEOUT
