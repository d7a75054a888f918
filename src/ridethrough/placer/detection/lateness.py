"""Turns probe replies into suspicion scores, and into each worker's timeouts. Performs no I/O and reads no clock."""

import math
from collections.abc import Callable, Mapping

from ridethrough.model.arrays import BoolArray
from ridethrough.model.epoch import UNASSIGNED, Epoch, EpochRecord
from ridethrough.placer.detection.cpu_load import CpuLoads
from ridethrough.placer.detection.loading import MAX_LOADING_SECONDS, LoadingPeriods
from ridethrough.placer.detection.suspicion import SLOW_SCORE
from ridethrough.placer.detection.timeouts import MAX_TIMEOUT, SAFETY_FACTOR, Timeouts
from ridethrough.placer.detection.workers import WorkerState
from ridethrough.transport.messages import ACTIVATION_PERIOD, ProbeReply


def find_moved_operators(previous: Epoch, epoch: Epoch) -> BoolArray:
    """Return whether each operator's primary is on a worker that ran it in neither epoch of the `previous` commit."""
    is_moved: BoolArray = epoch.operator_slots != UNASSIGNED
    if len(previous.operator_slots) == len(is_moved):
        for is_secondary in (False, True):
            is_moved &= epoch.operator_slots != previous.get_operator_slots(is_secondary)
    return is_moved


class Lateness:
    """`workers` is the detector's table, by incarnation."""

    def __init__(self, timeouts: Timeouts, workers: Mapping[int, WorkerState]) -> None:
        self.late: dict[int, WorkerState] = {}  # those with a score
        self.examined: set[int] = set()  # the members of the clusters in which a worker is half slow
        self._timeouts, self._workers = timeouts, workers
        self._cpu_loads = CpuLoads()
        self._loading = LoadingPeriods()
        self._epoch: Epoch | None = None
        self._members: frozenset[int] = frozenset()
        self._are_most_stalled = False
        self._time = 0.0  # of the last `update_scores`
        self._epoch_time = self._move_time = -math.inf  # of the last change of workers or operators, and of operators

    def is_activating(self, time: float) -> bool:
        return 0 <= time - self._epoch_time < ACTIVATION_PERIOD

    def is_stalled(self, incarnation: int) -> bool:
        """Whether it keeps answering so late that its results would be late too."""
        worker = self.late.get(incarnation)
        return worker is not None and worker.suspicion.is_repeated and worker.is_stalled

    def is_busy(self, incarnation: int) -> bool:
        """Whether the workers' own CPU use on its host explains any lateness. A brief lull does not end that."""
        if (worker := self._workers.get(incarnation)) is None or worker.identity is None:
            return False
        return self._time < worker.busy_time + MAX_TIMEOUT or self._cpu_loads.is_busy(worker.identity)

    def list_overdue_workers(self, now: float) -> frozenset[int]:
        """Return the late workers whose probe is unanswered past the ceiling, unless moved operators explain that."""
        start_time, end_time = self._move_time + ACTIVATION_PERIOD, now - self._timeouts.ceiling
        probes = ((key, item.probe) for key, item in self.late.items())
        return frozenset(key for key, probe in probes if probe and start_time <= probe.time <= end_time)

    def compute_timeouts(self, worker: WorkerState, sent_time: float) -> tuple[float, float, float]:
        """Return the least silence with which `worker` can fail with a large domain, with its cluster, and alone."""
        timeouts, is_late = self._timeouts, worker.incarnation in self.late
        loading_seconds = min(self._loading.get_end_time(worker.incarnation) - sent_time, MAX_LOADING_SECONDS)
        least, shared = max(timeouts.network, loading_seconds), timeouts.shared
        if is_late and worker.suspicion.is_repeated:
            shared = timeouts.late_timeout
        elif is_late or worker.incarnation not in self._members or self.is_activating(sent_time):
            shared = timeouts.ceiling
        # The removal of such a worker would only move the overload.
        is_busy = self.is_busy(worker.incarnation) or (is_late and self._are_most_stalled)
        own = MAX_TIMEOUT if is_busy else timeouts.compute_own_timeout(worker.delays, self._time)
        return least, max(least, shared), max(least, shared, own)

    def record_graphs(self, record: EpochRecord, now: float) -> None:
        """Call this before `set_epoch`."""
        self._timeouts.set_graphs(record.graphs.values())
        self._loading.record_epoch(record, self._members, now)

    def set_epoch(self, epoch: Epoch, members: frozenset[int], now: float) -> None:
        previous, self._epoch, self._members = self._epoch, epoch, members
        if previous is None or previous.placement != epoch.placement:  # otherwise no worker has work to do
            self._epoch_time = now
        if previous is None or find_moved_operators(previous, epoch).any():
            self._move_time = now

    def record_reply(
        self, worker: WorkerState, reply: ProbeReply, sent_time: float, poll_interval: float, now: float
    ) -> bool:
        """Return whether the reply is late. It stands for the `poll_interval` before its probe too."""
        worker.byte_rate = reply.byte_rate
        if worker.identity is not None:
            self._cpu_loads.record_reply(worker.identity, reply)
            worker.busy_time = now if self._cpu_loads.is_busy(worker.identity) else worker.busy_time
        if now - sent_time >= MAX_TIMEOUT or sent_time < self._loading.get_end_time(worker.incarnation):
            return False
        sample, was_late = (
            worker.delays.record_reply(now - sent_time, reply.timer_delay, now),
            worker.incarnation in self.late,
        )
        if worker.is_sampled:
            worker.is_sampled = False
            self._timeouts.record_sample(sample)
        # The stalls of a worker that is known to be late say nothing about the others, unless they made it fail.
        if worker.has_timed_out or (worker.incarnation in self._members and not (was_late or worker.is_outage_probe)):
            self._timeouts.record_stall(sample.delay, now)
        # Without this hysteresis, a delay near the limit would flap, and a cluster would leave worker by worker.
        limit = self._timeouts.delay_limit
        if sample.delay <= (limit / 2 if was_late or worker.incarnation in self.examined else limit):
            return False
        worker.suspicion.record_lateness(sample.delay + poll_interval, now)
        worker.is_stalled = sample.delay > SAFETY_FACTOR * limit
        self.late[worker.incarnation] = worker
        return True

    def handle_close(self, worker: WorkerState) -> None:
        if worker.identity is not None:
            self._cpu_loads.remove_worker(worker.identity)

    def update_scores(
        self, list_neighbors: Callable[[int], frozenset[int]], now: float
    ) -> tuple[frozenset[int], frozenset[int]]:
        """Return the late and the slow workers."""
        self._time = now
        self._timeouts.update_estimates(now)
        scores = {
            key: score for key, item in self.late.items() if item.link and (score := item.suspicion.get_score(now))
        }
        self.late = {key: self.late[key] for key in scores}
        self._are_most_stalled = 2 * sum(map(self.is_stalled, self.late)) > len(self._members) > 1
        half_slow = (key for key, score in scores.items() if score > SLOW_SCORE / 2 and not self.is_busy(key))
        self.examined = set().union(*set(map(list_neighbors, half_slow)))
        return frozenset(scores), frozenset(key for key, score in scores.items() if score >= SLOW_SCORE)
