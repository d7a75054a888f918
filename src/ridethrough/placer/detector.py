"""One placer's view of which workers are alive. Performs no I/O and reads no clock.

A worker is alive while a relay's recent report names it. Once none does, the placer probes it on its own idle link.
It has failed if that link is closed, or if the probe times out. A closed link needs no timeout, and dead relays
are not a dead cluster.
"""

import heapq
import math
from dataclasses import dataclass

from ridethrough.model.epoch import Epoch
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.probe_timeout import ProbeTimeout
from ridethrough.transport.messages import MAX_CLOCK_OFFSET, Probe, ProbeReply, Register, RelayReport, Votes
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
MISSED_REPORT_FACTOR = 1.6
MAX_REPORT_EXTENSION = 0.1  # of the report timeout, just after an epoch


@dataclass(slots=True)
class _Worker:
    incarnation: int
    identity: Register | None = None
    link: Link | None = None
    is_alive: bool = False
    is_leaving: bool = False
    report_count: int = 0  # of the current reports that name it
    probe: tuple[int, Instant] | None = None  # the unanswered probe's sequence number and time
    has_timed_out: bool = False  # that probe turned the worker from alive to failed
    check_time: float = math.inf


class FailureDetector:
    """`now.monotonic` must come from an `ObserverClock`, so that a stall of this process expires no timeout."""

    def __init__(self, settings: PlacerSettings) -> None:
        self.members: frozenset[int] = frozenset()
        self.suspects: set[int] = set()  # members that are alive but have an unanswered probe and no report
        self._timeout = ProbeTimeout(settings)
        self._epoch: Epoch | None = None
        self._workers: dict[int, _Worker] = {}
        self._workers_by_link: dict[Link, _Worker] = {}
        self._reports: dict[Link, tuple[int, ...]] = {}
        # Of the reports without and with an extra interval, oldest first.
        self._report_deadlines: tuple[dict[Link, float], dict[Link, float]] = ({}, {})
        self._report_timeout = 0.1
        self._starved_relays: set[Link] = set()  # whose last report had an extra interval
        self._checks: list[tuple[float, int]] = []
        self._unreported: set[int] = set()
        self._failed: set[int] = set()
        self._joined: set[int] = set()
        self._votes = Votes()
        self._are_votes_stale = False
        self._time = self._next_vote_time = 0.0
        self._relay_addresses: dict[str, tuple[str, ...]] = {}
        self._probe_count = 0
        self._grace_end_time = STARTUP_GRACE_PERIOD
        self._registration_time = 0.0  # when the latest worker first connected to this process
        self._sample_queue: list[_Worker] = []
        self._next_sample_time = 0.0
        self._silent_clusters: set[str] = set()  # from which nothing has arrived since a member went unreported

    @property
    def probe_timeout(self) -> float:
        return self._timeout.get_timeout()

    @property
    def is_fleet_starved(self) -> bool:
        return self._timeout.starved_share > 0.5

    @property
    def next_report_deadline(self) -> float:
        return min(next(iter(deadlines.values()), math.inf) for deadlines in self._report_deadlines)

    @property
    def vote_interval(self) -> float:
        return max(len(self._votes.failed) + len(self._votes.joined) - MAX_UNDELAYED_VOTES, 0) * DELAY_PER_VOTE

    def is_settled(self, agreed: frozenset[int]) -> bool:
        """Whether `agreed` holds every failed member, and every member of each silent cluster."""
        if self._epoch is None or not self._failed <= agreed:
            return False
        clusters = (index for index, name in enumerate(self._epoch.cluster_names) if name in self._silent_clusters)
        members = (self._epoch.incarnations[self._epoch.get_cluster_slots(cluster)].tolist() for cluster in clusters)
        return all(agreed.issuperset(filter(None, incarnations)) for incarnations in members)

    def get_votes(self) -> Votes:
        """Return the same object until the votes change."""
        if self._are_votes_stale and self._time >= self._next_vote_time:
            self._votes, self._are_votes_stale = Votes(frozenset(self._failed), frozenset(self._joined)), False
            self._next_vote_time = self._time + self.vote_interval
        return self._votes

    def get_identity(self, incarnation: int) -> Register | None:
        return self._workers[incarnation].identity if incarnation in self._workers else None

    def get_link(self, incarnation: int) -> Link | None:
        return self._workers[incarnation].link if incarnation in self._workers else None

    def get_incarnation(self, link: Link) -> int | None:
        return self._workers_by_link[link].incarnation if link in self._workers_by_link else None

    def set_epoch(self, epoch: Epoch, now: Instant) -> None:
        previous, self.members = self.members, frozenset(epoch.incarnations[epoch.incarnations > 0].tolist())
        self._epoch, self._relay_addresses = epoch, {}
        self._silent_clusters.intersection_update(epoch.cluster_names)
        self._starved_relays.intersection_update(map(self.get_link, epoch.incarnations[epoch.relay_slots].tolist()))
        self._timeout.record_epoch(now.monotonic)
        self._next_vote_time = 0.0
        if not previous and now.monotonic < self._grace_end_time:
            self._extend_grace_period()
        self._report_timeout = MISSED_REPORT_FACTOR * epoch.report_interval
        for incarnation in previous ^ self.members:
            if incarnation not in self._workers:
                self._workers[incarnation] = _Worker(incarnation, is_alive=True)
                self._unreported.add(incarnation)
            self._set_alive(self._workers[incarnation], self._workers[incarnation].is_alive)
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
        worker.identity, worker.link, worker.probe = identity, link, None
        if not worker.report_count:
            self._unreported.add(worker.incarnation)
            self._schedule_check(worker, now.monotonic)

    def record_leave(self, link: Link) -> None:
        if worker := self._workers_by_link.get(link):
            worker.is_leaving = True
            self._set_alive(worker, False)

    def record_report(self, link: Link, report: RelayReport, now: Instant) -> None:
        if abs(report.wall_time - now.wall) <= MAX_CLOCK_OFFSET:
            self._report_deadlines[0].pop(link, None)
            self._report_deadlines[1].pop(link, None)
            is_activating = self._timeout.is_activating(now.monotonic)  # probes would add to the workers' load
            extension = min(self._report_timeout, MAX_REPORT_EXTENSION) if is_activating else 0
            (self._starved_relays.add if report.extra_interval else self._starved_relays.discard)(link)
            extension += MISSED_REPORT_FACTOR * report.extra_interval
            self._report_deadlines[bool(report.extra_interval)][link] = now.monotonic + self._report_timeout + extension
            if report.incarnations != self._reports.get(link):
                self._replace_report(link, report.incarnations, now)
            if report.incarnations and (relay := self._workers_by_link.get(link)):
                self._set_cluster_silent(relay, False)

    def record_probe_reply(self, link: Link, reply: ProbeReply, now: Instant) -> None:
        worker = self._workers_by_link.get(link)
        if worker is None or worker.probe is None or worker.probe[0] != reply.sequence:
            return
        sent, worker.probe = worker.probe[1], None
        self._timeout.record_reply(sent.monotonic, worker.has_timed_out, now.monotonic)
        self._set_cluster_silent(worker, False)
        if not worker.report_count:
            self._set_alive(worker, sent.wall - MAX_CLOCK_OFFSET <= reply.wall_time <= now.wall + MAX_CLOCK_OFFSET)
            interval = MEMBER_POLL_INTERVAL if worker.incarnation in self.members else CANDIDATE_POLL_INTERVAL
            polled_count = len(self._unreported) - len(self._failed)
            self._schedule_check(worker, now.monotonic + max(interval, polled_count / MAX_POLL_RATE))

    def handle_close(self, link: Link, now: Instant) -> None:
        self._starved_relays.discard(link)
        if any(deadlines.pop(link, None) is not None for deadlines in self._report_deadlines):
            self._replace_report(link, (), now)
        if worker := self._workers_by_link.pop(link, None):
            worker.link = worker.probe = None
            self._check_worker(worker, now)

    def advance(self, now: Instant) -> None:
        self._time = now.monotonic
        for deadlines in self._report_deadlines:
            while deadlines:
                link, deadline = next(iter(deadlines.items()))
                if deadline > now.monotonic:
                    break
                del deadlines[link]
                self._replace_report(link, (), now)
        while self._checks and self._checks[0][0] <= now.monotonic:
            check_time, incarnation = heapq.heappop(self._checks)
            worker = self._workers.get(incarnation)
            if worker is not None and worker.check_time == check_time:
                worker.check_time = math.inf
                self._check_worker(worker, now)
        if now.monotonic >= self._next_sample_time:
            self._sample_round_trip(now)

    def _extend_grace_period(self) -> None:
        if 0 < len(self.members) < 2 * len(self._workers_by_link):
            self._grace_end_time = self._registration_time + MAJORITY_GRACE_PERIOD
        else:
            self._grace_end_time = max(self._grace_end_time, self._registration_time + GRACE_EXTENSION)

    def _set_cluster_silent(self, worker: _Worker, is_silent: bool) -> None:
        if worker.identity is not None:
            (self._silent_clusters.add if is_silent else self._silent_clusters.discard)(worker.identity.cluster)

    def _sample_round_trip(self, now: Instant) -> None:
        self._next_sample_time = now.monotonic + SAMPLE_INTERVAL
        self._timeout.decay_peaks(SAMPLE_INTERVAL)
        relay_count = len(self._epoch.relay_slots) if self._epoch else 0
        self._timeout.starved_share = len(self._starved_relays) / max(relay_count, len(self._starved_relays), 1)
        self._sample_queue = self._sample_queue or sorted(self._workers.values(), key=lambda worker: worker.incarnation)
        if self._sample_queue and (worker := self._sample_queue.pop()).report_count and worker.probe is None:
            self._send_probe(worker, now)

    def _replace_report(self, link: Link, incarnations: tuple[int, ...], now: Instant) -> None:
        previous, current = set(self._reports.pop(link, ())), set(incarnations)
        if incarnations:
            self._reports[link] = incarnations
        for incarnation in current - previous:
            worker = self._workers.setdefault(incarnation, _Worker(incarnation))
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
            return
        if worker.link is None:
            if worker.identity is None and now.monotonic < self._grace_end_time:
                self._schedule_check(worker, min(self._grace_end_time, now.monotonic + GRACE_EXTENSION))
            else:
                self._set_alive(worker, False)
            return
        sent_time = worker.probe[1].monotonic if worker.probe else now.monotonic
        if worker.probe is None or (not worker.is_alive and now.monotonic >= sent_time + PROBE_RETRY_INTERVAL):
            self._send_probe(worker, now)
            sent_time = now.monotonic
        deadline = sent_time + self._timeout.get_timeout(sent_time)
        if worker.is_alive and now.monotonic < deadline:
            if worker.incarnation in self.members:
                self.suspects.add(worker.incarnation)
            self._schedule_check(worker, deadline)
        else:
            worker.has_timed_out |= worker.is_alive
            self._set_alive(worker, False)
            self._schedule_check(worker, max(sent_time + PROBE_RETRY_INTERVAL, now.monotonic))

    def _send_probe(self, worker: _Worker, now: Instant) -> None:
        if worker.link is None or worker.identity is None:
            return
        cluster, epoch = worker.identity.cluster, self._epoch
        if cluster not in self._relay_addresses:
            self._relay_addresses[cluster] = epoch.list_relay_addresses(cluster) if epoch else ()
        self._probe_count += 1
        worker.probe, worker.has_timed_out = (self._probe_count, now), False
        number, addresses = epoch.number if epoch else 0, self._relay_addresses[cluster]
        worker.link.send(Probe(self._probe_count, number, addresses, accepts_extra_interval=True))

    def _schedule_check(self, worker: _Worker, check_time: float) -> None:
        worker.check_time = check_time
        heapq.heappush(self._checks, (check_time, worker.incarnation))

    def _set_alive(self, worker: _Worker, is_alive: bool) -> None:
        incarnation = worker.incarnation
        worker.is_alive = is_alive = is_alive and not worker.is_leaving
        is_member = incarnation in self.members
        if not is_alive and self.suspects == {incarnation}:  # no further vote is expected, so none is worth a delay
            self._next_vote_time = 0.0
        self.suspects.discard(incarnation)
        for votes, is_voted in ((self._failed, is_member and not is_alive), (self._joined, is_alive and not is_member)):
            if (incarnation in votes) != is_voted:
                votes.symmetric_difference_update((incarnation,))
                self._are_votes_stale = True
        if not (is_member or is_alive or worker.link or worker.report_count):
            self._workers.pop(incarnation, None)
            self._unreported.discard(incarnation)
