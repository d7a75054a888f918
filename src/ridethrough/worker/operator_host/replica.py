"""One operator on one worker, as its primary or as a follower. Performs no I/O.

1. Only the primary writes the log. It forwards a window's best input when it evaluates it, and commits it at the
   release time, never earlier. A committed window is never evaluated again.
2. A follower accepts only the stream of its current term's primary.
3. A log that predates a worker's uninterrupted assignment is used only as an offer; see `resumption`.
4. A result is provisional unless its epoch is in the current term, that term is not provisional, and the followers
   have acknowledged its state.
5. A warm standby evaluates when its primary falls silent. An epoch reuses an evaluation only if it has itself produced
   an input with the same key, on the same state.
6. A primary without a log first receives that of a standby from an earlier term, which by then is in its term. If that
   times out, the standby offers the log that the primary's provisional state displaces.
7. A learner's log counts only if it was synchronized in the term that ends with its promotion.

`standby_epoch` has the further rules for a standby that also runs in a standby epoch.
"""

import logging
import math
from collections.abc import Callable, Iterator

from ridethrough.model.data.operator_state import (
    CommitRecord,
    EvaluationRecord,
    Position,
    SnapshotRecord,
    StartRecord,
    StateRecord,
    SynchronizedRecord,
)
from ridethrough.model.reports.operator_report import OperatorRole
from ridethrough.operators.execution import Reply
from ridethrough.transport.messages import ACTIVATION_PERIOD, Stage
from ridethrough.transport.node import Instant
from ridethrough.worker.operator_host.config import ReplicaConfig
from ridethrough.worker.operator_host.instance import ProcessLauncher
from ridethrough.worker.operator_host.runner import Runner
from ridethrough.worker.operator_host.schedule import EvaluationSchedule, WindowProgress
from ridethrough.worker.operator_host.standby_epoch import StandbyEpochInputs
from ridethrough.worker.operator_host.windows import Evaluation, OpenWindow, Submission
from ridethrough.worker.replication.log import StateLog, WindowInput
from ridethrough.worker.replication.resumption import Resumption
from ridethrough.worker.replication.stream import Follower, StreamReceiver, StreamScheduler, StreamSender

logger = logging.getLogger(__name__)

KEEPALIVES_PER_TIMEOUT = 2.5  # from a primary during a slow evaluation; its standby waits for `short_wait`
RECOVERY_TIMEOUT = 3.0  # without a record from the standby, after which a new primary restarts the state
FORWARDING_DELAY_SHARE = 2 / 9  # of the slack: an incomplete input is usually replaced within this time
ARRIVAL_TOLERANCE_SHARE = 0.4  # of `short_wait`: by how much an input may be later than in the recent windows
MAX_STATE_LEAD = 5.0  # seconds by which a state's last window may end after fleet time; its output pauses that long
MAX_ATTEMPTS = 2  # for one input whose evaluation crashes
OFFER_WAIT_SHARE = 0.5  # of the time that a window has left at its first input: the limit of its wait for an offer
FAILURE_NOTICE_SHARE = 1 / 6  # of the slack: how long before it is too late an unanswered input counts as failed


class OperatorReplica:
    def __init__(
        self,
        pipeline: str,
        config: ReplicaConfig,
        launcher: ProcessLauncher,
        streams: StreamScheduler,
        wake: Callable[["OperatorReplica"], None],
    ) -> None:
        self.config = config
        self.name = (pipeline, config.definition.name)
        self.senders: dict[Follower, StreamSender] = {}
        self.receiver: StreamReceiver | None = None
        self.displaced_log: StateLog | None = None  # by a provisional state; `OperatorHost` takes and offers it
        self.runner = Runner(pipeline, config.definition, launcher, self, lambda: wake(self))
        self.resumption = Resumption(self.runner)
        self.standby_epoch = StandbyEpochInputs(self)
        self._streams = streams
        self.windows: dict[int, OpenWindow] = {}
        self.schedule = EvaluationSchedule(ARRIVAL_TOLERANCE_SHARE * config.schedule.short_wait)
        self._now = Instant(-math.inf, -math.inf)
        self._replay_end_time = self._keepalive_time = -math.inf
        self._recovery_timeout = math.inf  # monotonic; finite while `runner.expects_log`
        self._recovery_term = self._synchronized_term = 0
        self._has_missed_window = True  # an operator that is still loading is expected to
        self._drain_end_times: dict[bytes, float] = {}  # by the digest of a definition that an update replaced
        self._evaluation_terms: dict[WindowInput, int | None] = {}  # of the running evaluations

    @property
    def log(self) -> StateLog | None:
        return self.runner.log

    @property
    def is_draining(self) -> bool:
        return any(window.submissions for window in self.windows.values())

    @property
    def has_provisional_output(self) -> bool:
        return any(item.is_provisional for window in self.windows.values() for item in window.submissions.values())

    @property
    def is_replicated(self) -> bool:
        """Whether the standby, if there is one, has acknowledged the log in this term."""
        return all(sender.acknowledged or sender.follower.is_learner for sender in self.senders.values())

    @property
    def may_decline_offer(self) -> bool:
        """A declined log is deleted, and it may be the only other copy until the standby has acknowledged this one.

        While the state can still be resumed, a later offer may show that the log is the latest.
        """
        if (log := self.runner.log) is None:
            return self.runner.is_stateless or not (self.runner.expects_log or self.runner.resumable_term)
        return self.is_replicated and not log.resumable_term

    def configure(self, config: ReplicaConfig, now: Instant) -> None:
        previous, self.config = self.config, config
        self.schedule.arrival_tolerance = ARRIVAL_TOLERANCE_SHARE * config.schedule.short_wait
        if config.definition.digest != previous.definition.digest:
            self._drain_end_times[previous.definition.digest] = now.monotonic + previous.schedule.drain_period
        if config.start != previous.start:
            self.runner.log = None
            self.windows.clear()
        elif (
            previous.role == OperatorRole.LEARNER != config.role and config.role and not self._is_log_current(previous)
        ):
            self.runner.log = None
        if (config.start, config.term, config.role) != (previous.start, previous.term, previous.role):
            self.receiver = None
        for instance in self.runner.instances.values():
            instance.record_epoch(config.role != previous.role)
        self.runner.is_primary = config.role == OperatorRole.PRIMARY
        if config.role != OperatorRole.STANDBY or self.runner.log is None:
            self.standby_epoch.tail.clear_entries()
        self.runner.set_definitions(config.definition, config.staged_definition, config.is_warm or self.is_draining)
        self.resumption.configure(config, now.monotonic)
        if not (self.runner.is_primary and config.sender_incarnation and self.runner.log is None):
            self._set_recovery_timeout(math.inf)
        elif self._recovery_term != config.term:
            self._recovery_term = config.term
            self._set_recovery_timeout(now.monotonic + RECOVERY_TIMEOUT)
        # A large transfer to a follower must not compete with a failover's replay. Results wait for one to a primary.
        transfer_time = now.monotonic + ACTIVATION_PERIOD if self.runner.is_primary else None
        self.senders = {
            follower: self.senders.get(follower) or StreamSender(self.name, follower, self._streams, transfer_time)
            for follower in config.followers
            if self.runner.is_primary or self.receiver is None
        }
        for follower, sender in self.senders.items():
            sender.is_warm = config.followers[follower]
            if not self.runner.is_primary:
                sender.fence_without_log = self.runner.resumable_term, self.runner.resumable_replicas
            sender.known_digests = {config.definition.digest, (config.staged_definition or config.definition).digest}
        self._replay_end_time = now.monotonic + ACTIVATION_PERIOD

    def open_window(self, number: int) -> OpenWindow:
        if number not in self.windows:
            self.windows = dict(sorted([*self.windows.items(), (number, OpenWindow())]))
        return self.windows[number]

    def submit_input(self, submission: Submission, now: Instant) -> None:
        number, covered = submission.item.window, submission.summary.covered
        window = self.open_window(number)
        self.resumption.record_input(now.monotonic)
        if previous := window.submissions.get(submission.epoch):
            submission.last_output = previous.last_output
            submission.item = previous.item if previous.item.key == submission.item.key else submission.item
        window.submissions[submission.epoch] = submission
        if submission.stage != Stage.COMPLETE and self.runner.is_primary and self.runner.log is not None:
            for sender in self.senders.values():
                sender.request_better_input(number, (window.find_best_input() or submission.item).source_count)
        offset = now.wall - self._get_end_time(number)
        if window.progress is None:
            window.progress = WindowProgress(covered, offset)
            remaining_seconds = (
                self.config.schedule.get_release_time(number) - self.config.downstream_seconds - now.wall
            )
            window.max_output_time = now.monotonic + OFFER_WAIT_SHARE * remaining_seconds
        elif len(covered) > len(window.progress.covered):
            window.progress.covered, window.progress.growth_time = covered, offset

    def withdraw_input(self, epoch: int, number: int) -> None:
        if number in self.windows:
            self.windows[number].submissions.pop(epoch, None)

    def open_stream(self, record: StartRecord, incarnation: int) -> StreamReceiver | None:
        config = self.config
        expected = (config.term, config.start, config.sender_incarnation)
        if config.role is None or (record.term, record.follower_start, incarnation) != expected:
            return None
        if self.runner.is_primary and self.runner.log is not None:  # its own stream ends the standby's
            return None
        if self.receiver is None or self.receiver.stream < record.stream:
            log = None if self.runner.is_primary else self.standby_epoch.tail.get_replicated_log(self.runner.log)
            self.receiver = StreamReceiver(record.stream, log)
        if not self.runner.is_primary:
            self.senders = {}
        return self.receiver if self.receiver.stream == record.stream else None

    def has_receiver(self, receiver: StreamReceiver) -> bool:
        return receiver in (self.receiver, self.resumption.receiver)

    def apply_record(self, receiver: StreamReceiver, record: StateRecord, now: Instant) -> None:
        if not receiver.accept_sequence(record.sequence):
            return
        if receiver is self.resumption.receiver:
            self.resumption.apply_record(receiver, record, now.monotonic)
            return
        if item := receiver.apply_record(record):
            if receiver.is_synchronized:
                window = self.open_window(item.window)
                window.inherited, window.forwarded = item, None
        elif isinstance(record, EvaluationRecord) and record.window in self.windows:
            window = self.windows[record.window]
            if record.output is not None and self._find_evaluation(window, record.key) is None:
                window.evaluations[record.key] = Evaluation(record.position, record.output, None)
            is_watching = record.output is None and self.config.role == OperatorRole.STANDBY
            window.speculation_time = now.monotonic + self.config.schedule.short_wait if is_watching else math.inf
        if self.runner.is_primary and not self.runner.expects_log:
            return
        if receiver.is_synchronized and not self.runner.is_stateless:
            self._synchronized_term = self.config.term
            held, received = self.runner.log, receiver.log
            if held and received and received.resumable_term and held.head.start_window < received.head.start_window:
                self.displaced_log = held
            if isinstance(record, CommitRecord | SnapshotRecord | SynchronizedRecord):
                self.runner.log = self.standby_epoch.tail.rebase_entries(held, received)
        if self.runner.is_primary:
            if receiver.is_synchronized and receiver.log is None:
                self.resumption.adopt_fence(record.resumable_term, record.resumable_replicas)
            self._set_recovery_timeout(math.inf if receiver.is_synchronized else now.monotonic + RECOVERY_TIMEOUT)

    def advance(self, now: Instant) -> float:
        """Do the pending work and return the monotonic time of the next call."""
        self._now, config, runner = now, self.config, self.runner
        if not config.is_warm and runner.instances and not self.is_draining:
            runner.set_definitions(config.definition, config.staged_definition, is_warm=False)
        first_window = config.schedule.find_first_open_window(now.wall)
        runner.collect_replies(self._list_input_digests(), first_window, now.monotonic)
        if now.monotonic >= self._recovery_timeout or runner.is_stateless:
            self._set_recovery_timeout(math.inf)
        self._discard_future_state()
        next_time = min(self._release_windows(), self._recovery_timeout)
        next_time = min(next_time, self.resumption.finalize_state(self.is_replicated, now.monotonic))
        for item in list(self._evaluation_terms) if self.schedule.is_slow else ():
            if self._is_obsolete(item) and runner.cancel_evaluation(item):
                del self._evaluation_terms[item]
                if (window := self.windows.get(item.window)) and window.progress:
                    window.progress.evaluation_time, window.progress.is_expected_evaluated = -math.inf, False
        next_time = min(next_time, self._start_evaluations(), runner.maintain_state(now.monotonic))
        self.standby_epoch.send_inputs()
        return min(next_time, self._feed_followers(), self._publish_outputs())

    def handle_evaluation(self, item: WindowInput, position: Position | None, reply: Reply) -> None:
        term, window = self._evaluation_terms.pop(item, None), self.windows.get(item.window)
        if reply.output is not None:
            self.schedule.record_duration(reply.evaluation_seconds, reply.queue_seconds)
            instance, deadline_ms = self.runner.instances[item.definition_digest], self.config.schedule.deadline_ms
            if (milliseconds := reply.evaluation_seconds * 1000) > min(deadline_ms, self.config.schedule.window_ms):
                limit = f"window_ms {self.config.schedule.window_ms} or deadline_ms {deadline_ms}"
                instance.report_error(f"evaluate_window took {milliseconds:.0f} ms, which exceeds {limit}")
            else:
                instance.error = ""
            if window is not None:
                self._store_evaluation(window, item, Evaluation(position, reply.output, term))
        elif window is not None and reply.error:
            attempts = window.failure_counts.get(item.key, 0) + 1
            window.failure_counts[item.key] = attempts if reply.is_fatal else MAX_ATTEMPTS

    def handle_new_log(self) -> None:
        self._evaluation_terms.clear()
        for window in self.windows.values():
            window.evaluations.clear()
        for sender in self.senders.values():
            sender.acknowledged = None
            sender.restart_stream()

    def handle_snapshot(self, log: StateLog, is_handover: bool) -> None:
        for sender in self.senders.values():
            sender.offer_snapshot(log, is_required=is_handover)

    def _is_log_current(self, learner_config: ReplicaConfig) -> bool:
        """Whether every durable result needed this former learner's acknowledgement. 0.2.0 has no `previous_term`."""
        is_next_term = self.config.previous_term <= learner_config.term or self.config.was_in_previous_term
        return is_next_term and self._synchronized_term == learner_config.term

    def _set_recovery_timeout(self, timeout: float) -> None:
        self._recovery_timeout, self.runner.expects_log = timeout, timeout < math.inf

    def _get_end_time(self, number: int) -> float:
        return (number + 1) * self.config.schedule.window_ms / 1000

    def _convert_wall_time(self, wall_time: float) -> float:
        return self._now.monotonic + max(wall_time - self._now.wall, 1e-4)

    def _list_input_digests(self) -> Iterator[bytes]:
        self._drain_end_times = {key: time for key, time in self._drain_end_times.items() if time > self._now.monotonic}
        yield from self._drain_end_times
        for window in self.windows.values():
            yield from (submission.item.definition_digest for submission in window.submissions.values())
            if window.inherited is not None:
                yield window.inherited.definition_digest

    def _discard_future_state(self) -> None:
        """After fleet time steps back, every input would count as committed until it reaches the log's last window."""
        log = self.runner.log
        if log is None or not self.runner.is_primary:
            return
        lead = self._get_end_time(log.head.last_window) - self._now.wall
        if lead > MAX_STATE_LEAD and any(
            window.submissions and self._get_end_time(number) <= self._now.wall
            for number, window in self.windows.items()
        ):
            self.runner.restart_state(f"its last window ends {lead:.0f} s after fleet time, which has stepped back")

    def _release_windows(self) -> float:
        """Commit the windows whose release time has come, and forget those that no epoch needs any more."""
        timing, log, is_primary = self.config.schedule, self.runner.log, self.runner.is_primary
        for number, window in list(self.windows.items()):
            if self._now.wall < timing.get_release_time(number):
                return self._convert_wall_time(timing.get_release_time(number)) if is_primary and log else math.inf
            entry = window.find_best_input()
            if entry is None and self._now.monotonic < window.request_timeout:
                return window.request_timeout
            if entry is not None and (self.runner.expects_log if log is None else number > log.head.last_window):
                if log is None or not is_primary:  # a recovery or a promotion commits it
                    if not timing.is_window_open(number, self._now.wall):
                        window.inherited, window.submissions = entry, {}
                    continue
                log.append_entry(entry)
                for sender in self.senders.values():
                    sender.forward_commit(entry, self._now.monotonic)
            if not window.is_released:
                window.is_released = True
                if window.progress is not None:
                    self.schedule.record_window(window.progress)
                    self._log_missed_window(window, window.progress)
                for sender in self.senders.values():
                    sender.forget_window(number)
            if not timing.is_window_open(number, self._now.wall):
                del self.windows[number]
        return math.inf

    def _log_missed_window(self, window: OpenWindow, progress: WindowProgress) -> None:
        """Log only the first of consecutive windows whose best input has no output at the release time."""
        best, was_missed = window.find_best_input(), self._has_missed_window
        self._has_missed_window = (
            best is not None and best is not window.inherited and best.key not in window.evaluations
        )
        if self._has_missed_window and not was_missed and self.runner.is_primary and not self.runner.error:
            times = {
                "input": progress.growth_time,
                "start": progress.evaluation_time,
                "duration": self.schedule.duration,
            }
            fields = {f"{name}_ms": round(seconds * 1000) for name, seconds in times.items() if math.isfinite(seconds)}
            logger.warning(
                "an operator missed a window", extra={"pipeline": self.name[0], "operator": self.name[1], **fields}
            )

    def _find_evaluation(self, window: OpenWindow, key: bytes) -> Evaluation | None:
        """Return an evaluation of `key` on the current state, or on an earlier one that this replica has extended."""
        evaluation, log = window.evaluations.get(key), self.runner.log
        if evaluation is None or evaluation.position is None or evaluation.term == self.config.term:
            return evaluation
        return evaluation if log is not None and evaluation.position == log.head else None

    def _store_evaluation(self, window: OpenWindow, item: WindowInput, evaluation: Evaluation) -> None:
        keys = window.list_input_keys()
        window.evaluations = {key: value for key, value in window.evaluations.items() if key in keys}
        window.evaluations[item.key] = evaluation
        if self.schedule.is_slow:
            for sender in self.senders.values():
                sender.forward_evaluation(item, evaluation.position, evaluation.output, self._now.monotonic)
        # With a long deadline, later windows may have used an older state. Their results must extend this one's.
        for number, later in self.windows.items():
            if number > item.window:
                items = later.evaluations.items()
                later.evaluations = {key: value for key, value in items if value.position == evaluation.position}

    def _start_evaluations(self) -> float:
        timing, log, now, next_time = self.config.schedule, self.runner.log, self._now, math.inf
        uncommitted_time = math.inf  # the release time of the first window that has an input but is not in the log
        for number, window in self.windows.items():
            if log is not None and number <= log.head.last_window:
                continue
            if log is not None:
                # The state must include every window whose release precedes this one's end.
                end_time, window_seconds = self._get_end_time(number), timing.window_ms / 1000
                state_time = end_time - (end_time - timing.get_release_time(number)) % window_seconds
                if now.wall < state_time:
                    return min(next_time, self._convert_wall_time(state_time))
                if uncommitted_time <= end_time:
                    if not (window.submissions and self.config.role == OperatorRole.STANDBY):
                        break
                    uncommitted_time = self.standby_epoch.commit_provisionally(log, end_time)
                    log = self.runner.log
                if window.submissions or window.inherited or now.monotonic < window.request_timeout:
                    uncommitted_time = min(uncommitted_time, timing.get_release_time(number))
            if now.wall < timing.get_release_time(number) or (log is None and window.submissions):
                next_time = min(next_time, self._start_window(number, window))
        return next_time

    def _start_window(self, number: int, window: OpenWindow) -> float:
        now, schedule, end_time, next_time = self._now, self.schedule, self._get_end_time(number), math.inf
        submissions = sorted(window.submissions.values(), key=lambda entry: (-entry.item.source_count, -entry.epoch))
        for submission in submissions:
            item, covered, progress = submission.item, submission.summary.covered, window.progress
            if progress is None or not self._needs_evaluation(window, item):
                continue
            offset = now.wall - end_time
            if submission.stage != Stage.COMPLETE:
                release_time = self.config.schedule.get_release_time(number) - end_time - self.config.downstream_seconds
                is_replaying = now.monotonic < self._replay_end_time and submission.stage < Stage.SETTLED
                if (start := schedule.find_start_time(covered, progress, release_time, offset, is_replaying)) > offset:
                    next_time = min(next_time, self._convert_wall_time(end_time + start))
                    continue
            is_too_late = now.wall + schedule.duration > self.config.schedule.get_deadline(number)
            if not (is_too_late and window.evaluations) and self._start_evaluation(window, item):
                is_final = submission.stage == Stage.COMPLETE or schedule.is_slow or schedule.is_expected(covered)
                delay = 0 if is_final else FORWARDING_DELAY_SHARE * self.config.schedule.slack
                window.forwarding_time = min(window.forwarding_time, now.monotonic + delay)
                window.running[item] = submission
                progress.evaluation_time = offset
                progress.is_expected_evaluated |= schedule.is_slow and schedule.is_expected(covered)
        if (inherited := window.inherited) and self._needs_evaluation(window, inherited):
            if now.monotonic < window.speculation_time:
                return min(next_time, window.speculation_time)
            self._start_evaluation(window, inherited)
        return next_time

    def _is_obsolete(self, item: WindowInput) -> bool:
        """Whether the window of `item` is released, another input has replaced it, or the primary has answered."""
        window = self.windows.get(item.window)
        if window is None or (window.is_released and self.runner.log) or not self._needs_evaluation(window, item):
            return True
        is_speculative = item is window.inherited and self._now.monotonic >= window.speculation_time
        return not is_speculative and item.key not in window.list_input_keys()

    def _needs_evaluation(self, window: OpenWindow, item: WindowInput) -> bool:
        return self._find_evaluation(window, item.key) is None and window.failure_counts.get(item.key, 0) < MAX_ATTEMPTS

    def _start_evaluation(self, window: OpenWindow, item: WindowInput) -> bool:
        if not self.runner.start_evaluation(item):
            return False
        self._keepalive_time = -math.inf
        is_requested = self.runner.is_primary or self.standby_epoch.has_input(window)
        self._evaluation_terms[item] = self.config.term if is_requested else None
        if self.runner.log is not None:
            self.standby_epoch.record_evaluation(window, self.runner.log.head)
        return True

    def _feed_followers(self) -> float:
        log, now, next_time = self.runner.log, self._now.monotonic, math.inf
        is_idle = log is None and self.runner.is_primary and not (self.runner.is_stateless and self.schedule.is_slow)
        if not self.senders or is_idle:
            return next_time
        for sender in self.senders.values():
            next_time = min(next_time, sender.advance(log, now))
        for number, window in self.windows.items():
            if now >= window.forwarding_time or (window.inherited and window.forwarded is None):
                window.forwarded, window.forwarding_time = window.find_best_input(), math.inf
            next_time = min(next_time, window.forwarding_time)
            if window.forwarded and not window.is_released and not (log and number <= log.head.last_window):
                for sender in self.senders.values():
                    sender.forward_input(window.forwarded)
        instance = self.runner.current_instance
        if self.schedule.is_slow and instance and instance.call and instance.call.evaluated:
            if now >= self._keepalive_time:
                self._keepalive_time = now + self.config.schedule.short_wait / KEEPALIVES_PER_TIMEOUT
                for sender in self.senders.values():
                    sender.forward_evaluation(instance.call.evaluated, None, None, now)
            next_time = min(next_time, self._keepalive_time)
        return next_time

    def _is_provisional(self, submission: Submission, position: Position | None) -> bool:
        if position is None:
            return False
        if not self.runner.is_primary or submission.commit_epoch < self.config.term:
            return True
        if self.config.is_term_provisional or (self.runner.log is not None and self.runner.log.resumable_term):
            return True
        required = [sender for sender in self.senders.values() if sender.is_required]
        has_standby = any(not sender.follower.is_learner for sender in required)
        return not (has_standby and all(item.has_acknowledged(position, submission.item.window) for item in required))

    def _publish_outputs(self) -> float:
        timing, next_time = self.config.schedule, math.inf
        notice_seconds = self.config.transit_seconds + FAILURE_NOTICE_SHARE * self.config.schedule.slack
        for number, window in self.windows.items():
            if (output_time := min(self.resumption.get_output_time(), window.max_output_time)) > self._now.monotonic:
                next_time = min(next_time, output_time)
                continue
            # An input that was replaced during its evaluation still yields the best output so far.
            for item, submission in list(window.running.items()):
                if item not in self._evaluation_terms:
                    latest = window.submissions.get(window.running.pop(item).epoch)
                    is_superseded = latest is not None and latest is not submission and latest.evaluation is None
                    if latest and is_superseded and self._publish_evaluation(window, submission):
                        latest.last_output, latest.has_reported_failure = submission.last_output, False
            for submission in window.submissions.values():
                if (
                    self._publish_evaluation(window, submission)
                    or submission.evaluation
                    or submission.has_reported_failure
                ):
                    continue
                notice_time = timing.get_release_time(number) - notice_seconds
                if submission.item.key in window.failure_counts or self._now.wall >= notice_time:
                    submission.publish_failure(self.name[1])
                else:
                    next_time = min(next_time, self._convert_wall_time(notice_time))
        return next_time

    def _publish_evaluation(self, window: OpenWindow, submission: Submission) -> bool:
        if (evaluation := self._find_evaluation(window, submission.item.key)) is None:
            return False
        if evaluation is not submission.evaluation or submission.is_provisional:
            is_provisional = self._is_provisional(submission, evaluation.position)
            if evaluation is not submission.evaluation or not is_provisional:
                if evaluation.position is not None:
                    self.standby_epoch.record_evaluation(window, evaluation.position)
                submission.publish_evaluation(evaluation, is_provisional)
        return True
