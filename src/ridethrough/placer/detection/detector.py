"""One placer's view of which workers are alive. Performs no I/O and reads no clock.

A worker is alive while a relay's recent report names it. Once none does, the placer probes it on its own idle link.
It has failed if that link is closed, or if the probe times out. A closed link needs no timeout, and dead relays
are not a dead cluster. A report counts only for the members of its sender's cluster.
"""

import heapq
import math
from dataclasses import dataclass, field
from enum import Enum, auto

from ridethrough.model.epoch import CauseKind, Epoch, EpochRecord
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.deadlines import compute_timeout_limit
from ridethrough.placer.detection.groups import list_failure_groups, select_failed_with_group
from ridethrough.placer.detection.latency import OUTAGE_ROUND_TRIP, STALL_FACTOR, FleetLatency, WorkerLatency
from ridethrough.placer.detection.loading import MAX_LOADING_SECONDS, LoadingPeriods
from ridethrough.transport.messages import ACTIVATION_PERIOD, Probe, ProbeReply, Register, RelayReport, Votes
from ridethrough.transport.node import Instant, Link

STARTUP_GRACE_PERIOD = 5.0  # for workers to reconnect to a placer that has just started
GRACE_EXTENSION = 1.0  # after each of them, because thousands of handshakes take longer than the period
MAJORITY_GRACE_PERIOD = 1.25  # replaces both once most have connected; it exceeds the longest reconnection backoff
MEMBER_POLL_INTERVAL = 0.1
CANDIDATE_POLL_INTERVAL = 0.25  # for workers that the epoch does not name
MAX_POLL_RATE = 1000  # probes per second
# Sending and counting votes takes time in proportion to their number, so many votes are updated less often.
MAX_UNDELAYED_VOTES = 250
DELAY_PER_VOTE = 25e-6
PROBE_RETRY_INTERVAL = 2.5
SAMPLE_INTERVAL = 0.025  # between probes of healthy workers, which measure the round trip
STALLED_DELAY = 0.15  # of a slow worker whose results would be late too
LATENESS_VOTE_INTERVAL = 0.2
MISSED_REPORT_FACTOR = 1.6
MAX_REPORT_EXTENSION = 0.1  # of the report timeout, just after an epoch


class Liveness(Enum):
    ALIVE = auto()
    SUSPECT = auto()  # has an unanswered probe and no report
    FAILED = auto()  # or has not answered yet
    LEAVING = auto()  # final


@dataclass(slots=True)
class _Worker:
    incarnation: int
    identity: Register | None = None
    link: Link | None = None
    liveness: Liveness = Liveness.FAILED
    latency: WorkerLatency = field(default_factory=WorkerLatency)
    byte_rate: int = 0
    report_count: int = 0  # of the current reports that name it
    probe: tuple[int, float] | None = None  # the unanswered probe's sequence number and time
    is_outage_probe: bool = False  # `probe` was sent after its failure, so the reply measures only the outage
    has_timed_out: bool = False  # `probe` has caused its failure
    is_sampled: bool = False  # its next reply counts towards the fleet's median
    check_time: float = math.inf

    @property
    def is_alive(self) -> bool:
        return self.liveness in (Liveness.ALIVE, Liveness.SUSPECT)


class FailureDetector:
    """`now.monotonic` must come from an `ObserverClock`, so that a stall of this process expires no timeout."""

    def __init__(self, settings: PlacerSettings) -> None:
        self.members: frozenset[int] = frozenset()
        self.suspects: set[int] = set()  # of the members, as is the next
        self.leaving_members: set[int] = set()
        self.latency = FleetLatency(settings)
        self.report_time = 0.0  # of the latest report
        self._epoch: Epoch | None = None
        self._record: EpochRecord | None = None
        self._timeout_limits: dict[int, float] = {}  # by incarnation; filled on demand
        self._loading = LoadingPeriods()
        self._workers: dict[int, _Worker] = {}
        self._workers_by_link: dict[Link, _Worker] = {}
        self._reports: dict[Link, frozenset[int]] = {}
        self._report_deadlines: dict[Link, float] = {}  # oldest first
        self._report_timeout = 0.1
        self._epoch_time = -math.inf
        self._late_workers: dict[int, _Worker] = {}
        self._lateness_votes: tuple[frozenset[int], frozenset[int]] = (frozenset(), frozenset())
        self._checks: list[tuple[float, int]] = []
        self._unreported: set[int] = set()
        self._failed: set[int] = set()
        self._overdue: set[int] = set()  # the suspects that only their own earlier stalls keep from having failed
        self._groups: list[frozenset[int]] = []  # filled on demand
        self._joined: set[int] = set()
        self._votes = Votes()
        self._are_votes_stale = False
        self._time = self._next_vote_time = self._next_lateness_time = 0.0
        self._relay_addresses: dict[str, tuple[str, ...]] = {}
        self._cluster_members: dict[int, frozenset[int]] = {}  # by the incarnation of one of them; filled on demand
        self._probe_count = 0
        self._grace_end_time = STARTUP_GRACE_PERIOD
        self._is_grace_shortened = False
        self._registration_time = 0.0  # when the latest worker first connected to this process
        self._sample_queue: list[int] = []
        self._next_sample_time = 0.0
        self._silent_clusters: dict[str, int] = {}  # nothing has arrived from them since this member went unreported

    @property
    def probe_timeout(self) -> float:
        return self.latency.get_timeout(self._time)

    @property
    def next_report_deadline(self) -> float:
        return next(iter(self._report_deadlines.values()), math.inf)

    @property
    def vote_interval(self) -> float:
        return max(len(self._votes.failed) + len(self._votes.joined) - MAX_UNDELAYED_VOTES, 0) * DELAY_PER_VOTE

    def is_settled(self, agreed: frozenset[int]) -> bool:
        """Whether `agreed` holds every failed member and each silent cluster, and no timeout is likely to recur."""
        if not self._failed <= agreed:
            return False
        if any(any(map(self.get_link, agreed & self._list_neighbors(key))) for key in self.suspects - agreed):
            return False  # a suspect's neighbor has timed out
        return all(self._list_neighbors(key) <= agreed for key in self._silent_clusters.values())

    def get_votes(self) -> Votes:
        """Return the same object until the votes change."""
        if self._are_votes_stale and self._time >= self._next_vote_time:
            self._votes = Votes(frozenset(self._failed), frozenset(self._joined), *self._lateness_votes)
            self._are_votes_stale = False
            self._next_vote_time = self._time + self.vote_interval
        return self._votes

    def get_identity(self, incarnation: int) -> Register | None:
        return self._workers[incarnation].identity if incarnation in self._workers else None

    def get_link(self, incarnation: int) -> Link | None:
        return self._workers[incarnation].link if incarnation in self._workers else None

    def get_incarnation(self, link: Link) -> int | None:
        return self._workers_by_link[link].incarnation if link in self._workers_by_link else None

    def get_cluster_members(self, link: Link) -> frozenset[int]:
        """Return the incarnations about which the worker on `link` may report: none, unless it is a member."""
        return self._list_neighbors(self.get_incarnation(link) or 0)

    def get_byte_rate(self, incarnation: int) -> int:
        return self._workers[incarnation].byte_rate if incarnation in self._workers else 0

    def is_stalled(self, incarnation: int) -> bool:
        worker = self._late_workers.get(incarnation)
        return worker is not None and worker.latency.score > 1 and worker.latency.mean_delay >= STALLED_DELAY

    def list_responsive_workers(self) -> list[Register]:
        """Return the connected workers that are neither suspect nor late."""
        workers = (item for item in self._workers_by_link.values() if item.liveness is Liveness.ALIVE)
        return [item.identity for item in workers if item.identity and not item.latency.score]

    def record_graphs(self, record: EpochRecord, now: Instant) -> None:
        """Call this before `set_epoch`."""
        self._record, self._timeout_limits = record, {}
        self._loading.record_epoch(record, self.members, now.monotonic)

    def set_epoch(self, epoch: Epoch, now: Instant) -> None:
        previous, members = self.members, frozenset(epoch.incarnations[epoch.incarnations > 0].tolist())
        self.members = previous if members == previous else members  # caches compare an identical set in constant time
        if self._epoch is None or self._epoch.placement != epoch.placement:  # otherwise no worker has work to do
            self._epoch_time = now.monotonic
        self._epoch, self._relay_addresses, self._cluster_members, self._groups = epoch, {}, {}, []
        self._silent_clusters = {name: key for name, key in self._silent_clusters.items() if key in self.members}
        self.leaving_members &= self.members
        self._next_vote_time = 0.0
        if not previous and now.monotonic < self._grace_end_time:
            self._extend_grace_period()
        self._report_timeout = MISSED_REPORT_FACTOR * epoch.report_interval
        for incarnation in previous ^ self.members:
            if incarnation not in self._workers:
                self._workers[incarnation] = _Worker(incarnation, liveness=Liveness.ALIVE)
                self._unreported.add(incarnation)
            worker = self._workers[incarnation]
            worker.latency.is_evacuated = incarnation in previous and epoch.cause_kind is CauseKind.EVACUATION
            self._set_alive(worker, worker.is_alive)
        for incarnation in self._unreported & self.members:  # the next probe tells them their new relays
            self._schedule_check(self._workers[incarnation], now.monotonic)

    def register_worker(self, link: Link, identity: Register, now: Instant) -> None:
        worker = self._workers.setdefault(identity.incarnation, _Worker(identity.incarnation))
        if worker.link is not None:
            self._workers_by_link.pop(worker.link, None)
        self._workers_by_link[link] = worker
        may_be_member = self._epoch is None or worker.incarnation in self.members
        if worker.identity is None and may_be_member and now.monotonic < self._grace_end_time:
            self._registration_time = now.monotonic
            self._extend_grace_period()
        worker.identity, worker.link, worker.probe = worker.identity or identity, link, None
        if not worker.report_count:
            self._unreported.add(worker.incarnation)
            self._schedule_check(worker, now.monotonic)

    def end_grace_period(self, now: float) -> None:
        """For a placer that keeps stalling: on its clock the period takes minutes, and its vote may be needed."""
        self.shorten_grace_period(math.inf, now)

    def shorten_grace_period(self, seconds: float, now: float) -> None:
        if seconds > 0 and now < self._grace_end_time:
            self._registration_time -= seconds
            self._grace_end_time = max(self._grace_end_time - seconds, now)
            self._is_grace_shortened = True

    def record_leave(self, link: Link) -> None:
        if worker := self._workers_by_link.get(link):
            worker.liveness = Liveness.LEAVING
            self.leaving_members.add(worker.incarnation)
            self._set_alive(worker, False)

    def record_report(self, link: Link, report: RelayReport, now: Instant) -> None:
        is_activating = self._is_activating(now.monotonic)  # probes would add to the workers' load
        extension = min(self._report_timeout, MAX_REPORT_EXTENSION) if is_activating else 0
        self.report_time = now.monotonic
        self._report_deadlines.pop(link, None)
        self._report_deadlines[link] = now.monotonic + self._report_timeout + extension
        incarnations = self.get_cluster_members(link).intersection(report.incarnations)
        if incarnations != self._reports.get(link):
            self._replace_report(link, incarnations, now)
        if incarnations:
            self._set_cluster_silent(self._workers_by_link[link], False)

    def record_probe_reply(self, link: Link, reply: ProbeReply, now: Instant) -> None:
        worker = self._workers_by_link.get(link)
        if worker is None or worker.probe is None or worker.probe[0] != reply.sequence:
            return
        sent_time, worker.probe, worker.byte_rate = worker.probe[1], None, reply.byte_rate
        if now.monotonic - sent_time < OUTAGE_ROUND_TRIP and sent_time >= self._loading.get_end_time(
            worker.incarnation
        ):
            self._record_round_trip(worker, sent_time, reply.timer_delay, now.monotonic)
        self._set_cluster_silent(worker, False)
        if not worker.report_count or worker.latency.score:
            self._set_alive(worker, True)
            interval = MEMBER_POLL_INTERVAL if worker.incarnation in self.members else CANDIDATE_POLL_INTERVAL
            polled_count = max(len(self._unreported) - len(self._failed), len(self._late_workers))
            self._schedule_check(worker, now.monotonic + max(interval, polled_count / MAX_POLL_RATE))

    def handle_close(self, link: Link, now: Instant) -> None:
        if self._report_deadlines.pop(link, None) is not None:
            self._replace_report(link, frozenset(), now)
        if worker := self._workers_by_link.pop(link, None):
            worker.link = worker.probe = None
            self._check_worker(worker, now)

    def advance(self, now: Instant) -> None:
        self._time = now.monotonic
        if self._is_grace_shortened and now.monotonic >= self._grace_end_time:  # before the scheduled checks
            self._is_grace_shortened = False
            for incarnation in self._unreported:
                self._schedule_check(self._workers[incarnation], now.monotonic)
        while self.next_report_deadline <= now.monotonic:
            link = next(iter(self._report_deadlines))
            del self._report_deadlines[link]
            self._replace_report(link, frozenset(), now)
        while self._checks and self._checks[0][0] <= now.monotonic:
            check_time, incarnation = heapq.heappop(self._checks)
            worker = self._workers.get(incarnation)
            if worker is not None and worker.check_time == check_time:
                worker.check_time = math.inf
                self._check_worker(worker, now)
        if self._overdue and self._failed:
            self._fail_silent_groups(now)
        if now.monotonic >= self._next_sample_time:
            self._sample_round_trip(now)
        if now.monotonic >= self._next_lateness_time:
            self._next_lateness_time = now.monotonic + LATENESS_VOTE_INTERVAL
            self._update_lateness_votes()

    def _list_neighbors(self, incarnation: int) -> frozenset[int]:
        """Return the members of the cluster of which `incarnation` is a member."""
        if (epoch := self._epoch) and incarnation in self.members and incarnation not in self._cluster_members:
            slots = epoch.get_cluster_slots(epoch.find_cluster(epoch.find_slot(incarnation) or 0))
            members = frozenset(epoch.incarnations[slots].tolist()) - {0}
            self._cluster_members |= dict.fromkeys(members, members)
        return self._cluster_members.get(incarnation, frozenset())

    def _fail_silent_groups(self, now: Instant) -> None:
        """A worker's own stalls do not explain the silence of its whole cluster or domain."""
        assert self._epoch is not None
        self._groups = self._groups or list_failure_groups(self._epoch)
        for incarnation in sorted(select_failed_with_group(self._groups, self._failed, self._overdue)):
            self._set_alive(self._workers[incarnation], False)

    def _record_round_trip(self, worker: _Worker, sent_time: float, timer_delay: float, now: float) -> None:
        self._record_stall(worker, now - sent_time, now)
        sample = worker.latency.measure_delay(now - sent_time, timer_delay)
        if worker.is_sampled:
            worker.is_sampled = False
            self.latency.record_sample(sample)
        if not (worker.latency.score or worker.is_outage_probe or self._is_activating(sent_time)):
            if worker.has_timed_out and worker.identity is not None:
                self.latency.record_timeout(worker.identity.cluster, now - sent_time, now)
            else:
                self.latency.record_round_trip(now - sent_time, now)
        worker.latency.record_delay(sample.delay, self.latency.get_delay_limit(), now)
        if worker.latency.score:
            self._late_workers[worker.incarnation] = worker
            if not worker.is_alive:  # the vote for its return must not precede the vote that it is late
                self._next_lateness_time = now

    def _record_stall(self, worker: _Worker, round_trip: float, now: float) -> None:
        """A worker that stalls briefly in every window would otherwise be removed and readmitted each time."""
        min_timeout, limit = worker.latency.min_timeout, 2 * self.latency.max_timeout
        is_repeated = self.probe_timeout < min(round_trip, min_timeout.get_value(now))
        if worker.has_timed_out and round_trip < limit:
            worker.latency.keeps_stalling = round_trip < min_timeout.get_value(now)
        if (worker.has_timed_out or is_repeated) and round_trip < limit:
            min_timeout.record_peak(min(STALL_FACTOR * round_trip, limit), now)

    def _update_lateness_votes(self) -> None:
        workers = self._late_workers = {
            key: item for key, item in self._late_workers.items() if item.latency.score and item.link
        }
        votes = frozenset(workers), frozenset(key for key, item in workers.items() if item.latency.is_slow)
        if votes != self._lateness_votes:
            self._lateness_votes, self._are_votes_stale = votes, True

    def _extend_grace_period(self) -> None:
        if 0 < len(self.members) < 2 * len(self._workers_by_link):
            self._grace_end_time = self._registration_time + MAJORITY_GRACE_PERIOD
        else:
            self._grace_end_time = max(self._grace_end_time, self._registration_time + GRACE_EXTENSION)

    def _set_cluster_silent(self, worker: _Worker, is_silent: bool) -> None:
        if worker.identity is not None and is_silent:
            self._silent_clusters[worker.identity.cluster] = worker.incarnation
        elif worker.identity is not None:
            self._silent_clusters.pop(worker.identity.cluster, None)

    def _sample_round_trip(self, now: Instant) -> None:
        self._next_sample_time = now.monotonic + SAMPLE_INTERVAL
        self._sample_queue = self._sample_queue or sorted(self.members or self._workers)
        if self._sample_queue and (worker := self._workers.get(self._sample_queue.pop())):
            worker.is_sampled = True
            if worker.report_count and worker.probe is None:
                self._send_probe(worker, now)

    def _replace_report(self, link: Link, current: frozenset[int], now: Instant) -> None:
        previous = self._reports.pop(link, frozenset())
        if current:
            self._reports[link] = current
        for incarnation in current - previous:
            worker = self._workers[incarnation]
            worker.report_count += 1
            self._unreported.discard(incarnation)
            self._set_alive(worker, True)
        for incarnation in previous - current:
            worker = self._workers[incarnation]
            worker.report_count -= 1
            if not worker.report_count:
                self._unreported.add(incarnation)
                self._set_cluster_silent(worker, True)
                self._check_worker(worker, now)

    def _check_worker(self, worker: _Worker, now: Instant) -> None:
        if worker.report_count:
            if worker.latency.score and worker.probe is None:
                self._send_probe(worker, now)
            return
        if worker.link is None:
            if worker.identity is None and now.monotonic < self._grace_end_time:
                self._schedule_check(worker, min(self._grace_end_time, now.monotonic + GRACE_EXTENSION))
            else:
                self._set_alive(worker, False)
            return
        sent_time = worker.probe[1] if worker.probe else now.monotonic
        if worker.probe is None or (not worker.is_alive and now.monotonic >= sent_time + PROBE_RETRY_INTERVAL):
            self._send_probe(worker, now)
            sent_time = now.monotonic
        loading_end_time = min(self._loading.get_end_time(worker.incarnation), sent_time + MAX_LOADING_SECONDS)
        deadline = max(sent_time + self._compute_timeout(worker, sent_time), loading_end_time)
        if worker.is_alive and now.monotonic < deadline:
            worker.liveness = Liveness.SUSPECT
            if worker.incarnation in self.members:
                self.suspects.add(worker.incarnation)
                fleet_deadline = max(sent_time + self._compute_fleet_timeout(sent_time), loading_end_time)
                if now.monotonic < fleet_deadline:
                    deadline = min(deadline, fleet_deadline)
                elif worker.latency.score <= 1:
                    self._overdue.add(worker.incarnation)
            self._schedule_check(worker, deadline)
        else:
            worker.has_timed_out |= worker.is_alive
            self._set_alive(worker, False)
            self._schedule_check(worker, max(sent_time + PROBE_RETRY_INTERVAL, now.monotonic))

    def _is_activating(self, time: float) -> bool:
        return 0 <= time - self._epoch_time < ACTIVATION_PERIOD

    def _compute_fleet_timeout(self, sent_time: float) -> float:
        return self.latency.max_timeout if self._is_activating(sent_time) else self.probe_timeout

    def _compute_timeout(self, worker: _Worker, sent_time: float) -> float:
        if worker.latency.score > 1:  # an evacuation removes its whole group, whereas timeouts would take many epochs
            return 2 * self.latency.max_timeout
        is_urgent = worker.incarnation in self.members and not worker.latency.score
        timeout = self._compute_fleet_timeout(sent_time) if is_urgent else self.latency.max_timeout
        own_timeout = worker.latency.min_timeout.get_value(self._time)
        if own_timeout > timeout and self._record is not None and not worker.latency.keeps_stalling:
            if worker.incarnation not in self._timeout_limits:
                self._timeout_limits[worker.incarnation] = compute_timeout_limit(self._record, worker.incarnation)
            own_timeout = min(own_timeout, self._timeout_limits[worker.incarnation])
        return max(timeout, own_timeout)

    def _send_probe(self, worker: _Worker, now: Instant) -> None:
        if worker.link is None or worker.identity is None:
            return
        cluster, epoch = worker.identity.cluster, self._epoch
        if cluster not in self._relay_addresses:
            self._relay_addresses[cluster] = epoch.list_relay_addresses(cluster) if epoch else ()
        self._probe_count += 1
        worker.has_timed_out = False
        worker.probe, worker.is_outage_probe = (self._probe_count, now.monotonic), not worker.is_alive
        number, addresses = epoch.number if epoch else 0, self._relay_addresses[cluster]
        worker.link.send(Probe(self._probe_count, number, addresses))

    def _schedule_check(self, worker: _Worker, check_time: float) -> None:
        worker.check_time = check_time
        heapq.heappush(self._checks, (check_time, worker.incarnation))

    def _set_alive(self, worker: _Worker, is_alive: bool) -> None:
        incarnation = worker.incarnation
        if worker.liveness is not Liveness.LEAVING:
            worker.liveness = Liveness.ALIVE if is_alive else Liveness.FAILED
        is_alive, is_member = worker.is_alive, incarnation in self.members
        if not is_alive and self.suspects == {incarnation}:  # no further vote is expected, so none is worth a delay
            self._next_vote_time = 0.0
        self.suspects.discard(incarnation)
        self._overdue.discard(incarnation)
        for votes, is_voted in ((self._failed, is_member and not is_alive), (self._joined, is_alive and not is_member)):
            if (incarnation in votes) != is_voted:
                votes.symmetric_difference_update((incarnation,))
                self._are_votes_stale = True
        if not (is_member or is_alive or worker.link or worker.report_count):
            self._workers.pop(incarnation, None)
            self._unreported.discard(incarnation)
