"""One placer's view of which workers are alive. Performs no I/O and reads no clock.

A worker is alive while a relay's recent report names it. Once none does, the placer probes it on its own idle link.
It has failed if that link is closed, or if the probe times out, alone or with its group. A closed link needs no
timeout, and dead relays are not a dead cluster. A report counts only for the members of its sender's cluster.
Another relay's accusation discards a cluster's reports until its relays answer a probe. In a large fleet, most workers
have no link until a probe needs one; see `links.py`.
"""

import heapq
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.placement import MIN_REPORT_INTERVAL
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.ballot import Ballot
from ridethrough.placer.detection.groups import MAX_UNEXPLAINED_SHARE, FailureGroups, Silence
from ridethrough.placer.detection.lateness import Lateness
from ridethrough.placer.detection.links import WorkerLinks
from ridethrough.placer.detection.startup import GracePeriod
from ridethrough.placer.detection.suspicion import SLOW_SCORE
from ridethrough.placer.detection.timeouts import MAX_TIMEOUT, Timeouts
from ridethrough.placer.detection.workers import Liveness, OpenProbe, WorkerState
from ridethrough.transport.messages import (
    ACTIVATION_PERIOD,
    MONITOR_COUNT,
    Probe,
    ProbeReply,
    Register,
    RelayReport,
    Votes,
)
from ridethrough.transport.node import CONNECT_TIMEOUT, Instant, Link

POLL_INTERVAL = 0.1  # between probes of an unreported or late worker; about a heartbeat's interval
MAX_POLL_RATE = 400  # probes per second; they add to the load of workers that are late already
SAMPLE_INTERVAL = 0.025  # between probes of healthy workers, which measure the fleet
# In a large fleet, only this many of a lost report's workers are probed, unless one of them answers.
WITNESS_COUNT = 3
DOMAIN_CHECK_SHARE = 1 / 8  # of a domain's clusters; more than the stall of one host silences
MISSED_REPORT_FACTOR = 1.6  # of a report's timeout over its interval; an expired report only starts probes


class FailureDetector:
    """`now.monotonic` must come from an `ObserverClock`, so that a stall of this process expires no timeout."""

    def __init__(self, settings: PlacerSettings, connect: Callable[[str], Link], seed: int = 0) -> None:
        """Placers with different values of `seed` choose different witnesses."""
        self._followers: set[int] = set()  # of any `WorkerState`
        self._random = random.Random(seed)
        self.members: frozenset[int] = frozenset()
        self.suspects: set[int] = set()  # of the members, as is the next
        self.leaving_members: set[int] = set()
        self.timeouts = Timeouts(settings)
        self._report_time = 0.0  # of the latest report
        self._epoch: Epoch | None = None
        self._grace = GracePeriod()
        self._workers: dict[int, WorkerState] = {}
        self.lateness = Lateness(self.timeouts, self._workers)
        self.links = WorkerLinks(settings.max_linked_workers, connect, self._workers)
        self.ballot = Ballot()
        self._reports: dict[Link, frozenset[int]] = {}
        self._report_deadlines: dict[Link, float] = {}  # oldest first
        self._report_timeout = 0.1
        self._checks: list[tuple[float, int]] = []
        self._unreported: set[int] = set()
        self._overdue: dict[int, Silence] = {}  # the suspects that have passed the network's timeout
        self._groups: FailureGroups | None = None  # of `_epoch`; built on demand
        self._time = self._next_lateness_time = 0.0
        self._relay_addresses: dict[str, tuple[str, ...]] = {}
        self._probe_count = 0
        self._sample_queue: list[int] = []
        self._late_members: dict[int, None] = {}  # as the relays report; they are sampled in turn
        self._next_sample_time = 0.0
        self._domain_check_times: dict[int, float] = {}  # before which each is not checked again
        self._silent_clusters: dict[str, int] = {}  # nothing has arrived from them since this member went unreported
        self._silent_counts: Counter[int | None] = Counter()  # of those that have members, by domain; None for all

    @property
    def probe_timeout(self) -> float:
        return self.timeouts.peer_timeout

    @property
    def next_report_deadline(self) -> float:
        return next(iter(self._report_deadlines.values()), math.inf)

    def is_settled(self, agreed: frozenset[int], is_domain: bool = False) -> bool:
        """Whether no further member is likely to fail together with `agreed`.

        A large fleet always has a stalled machine, so a few undecided members of unrelated domains are not awaited.
        With `is_domain`, `agreed` has a whole domain that no other contains, so every other member is unrelated. Only
        those of one other group count then, because the reaction to a failure makes machines stall in every domain.
        """
        undecided = self.ballot.failed - agreed
        for cluster in set(map(self._list_neighbors, self.suspects - agreed)):
            if any(map(self.get_link, agreed & cluster)):  # a suspect's neighbor has timed out
                undecided |= cluster - agreed
        undecided.update(*(self._list_neighbors(key) - agreed for key in self._silent_clusters.values()))
        count = self._get_groups().count_largest_group(undecided) if is_domain else len(undecided)
        if count > MAX_UNEXPLAINED_SHARE * len(agreed):
            return False
        return is_domain or not (undecided and self._get_groups().share_domain(undecided, agreed))

    def exclude_failed_domains(self, failed: frozenset[int]) -> frozenset[int]:
        return self._get_groups().exclude_failed_domains(failed) if failed else failed

    def is_fleet_silent(self, now: float) -> bool:
        return now > self._report_time + self._report_timeout + self.timeouts.ceiling

    def get_votes(self) -> Votes:
        return self.ballot.get_votes(self._time)

    def get_identity(self, incarnation: int) -> Register | None:
        return self._workers[incarnation].identity if incarnation in self._workers else None

    def get_link(self, incarnation: int) -> Link | None:
        return self._workers[incarnation].link if incarnation in self._workers else None

    def is_connected(self, incarnation: int) -> bool:
        """Whether it has a link, or was dismissed."""
        return incarnation in self._workers and self.links.can_probe(self._workers[incarnation])

    def get_incarnation(self, link: Link) -> int | None:
        return worker.incarnation if (worker := self.links.workers_by_link.get(link)) else None

    def get_cluster_members(self, link: Link) -> frozenset[int]:
        """Return the incarnations about which the worker on `link` may report: none, unless it is a member."""
        return self._list_neighbors(self.get_incarnation(link) or 0)

    def get_byte_rate(self, incarnation: int) -> int:
        return self._workers[incarnation].byte_rate if incarnation in self._workers else 0

    def list_responsive_workers(self) -> list[Register]:
        """Return the workers that keep their links, and are neither suspect nor late."""
        linked = (item for item in self.links.workers_by_link.values() if not (item.is_dialed or item.may_dial))
        workers = (item for item in linked if item.liveness is Liveness.ALIVE)
        return [item.identity for item in workers if item.identity and item.incarnation not in self.lateness.late]

    def sample_worker(self, incarnation: int, now: Instant) -> None:
        """Probe a reported worker, to learn its present delay and load."""
        if (worker := self._workers.get(incarnation)) and worker.report_count and worker.probe is None:
            self._send_probe(worker, now)

    def set_epoch(self, epoch: Epoch, now: Instant) -> None:
        previous, members = self.members, frozenset(epoch.incarnations[epoch.incarnations > 0].tolist())
        self.members = previous if members == previous else members  # caches compare an identical set in constant time
        self.lateness.set_epoch(epoch, self.members, now.monotonic)
        self._epoch, self._relay_addresses, self._groups = epoch, {}, None
        self._silent_clusters = {name: key for name, key in self._silent_clusters.items() if key in self.members}
        self._silent_counts.clear()
        for incarnation in self._silent_clusters.values():
            self._count_silence(incarnation, 1)
        self.leaving_members &= self.members
        self.ballot.cancel_delay()
        self._report_timeout = MISSED_REPORT_FACTOR * epoch.report_interval
        for incarnation in previous ^ self.members:
            if incarnation not in self._workers:
                self._workers[incarnation] = WorkerState(incarnation, liveness=Liveness.ALIVE)
                self._unreported.add(incarnation)
            worker = self._workers[incarnation]
            self._set_alive(worker, worker.is_alive)
        self.links.set_epoch(epoch, self.members, now.monotonic)
        if not previous:
            self._grace.extend_period(*self._count_links(), now.monotonic)
        for incarnation in self._unreported & self.members:  # the next probe tells them their new relays
            self._schedule_check(self._workers[incarnation], now.monotonic)

    def register_worker(self, link: Link, identity: Register, now: Instant) -> None:
        worker = self._workers.setdefault(identity.incarnation, WorkerState(identity.incarnation))
        self.links.register_link(worker, link, now.monotonic)
        if worker.identity is None and (self._epoch is None or worker.incarnation in self.members):
            self._grace.record_registration(*self._count_links(), now.monotonic)
        worker.identity, worker.probe = worker.identity or identity, None
        worker.is_accused = worker.is_deferred = False
        if not worker.report_count:
            self._unreported.add(worker.incarnation)
            self._schedule_check(worker, now.monotonic)

    def shorten_grace_period(self, seconds: float, now: float) -> None:
        if self._grace.shorten_period(seconds, now):
            for incarnation in self._unreported:
                self._schedule_check(self._workers[incarnation], now)

    def record_leave(self, link: Link) -> None:
        if worker := self.links.workers_by_link.get(link):
            worker.liveness = Liveness.LEAVING
            self.leaving_members.add(worker.incarnation)
            self._set_alive(worker, False)

    def record_report(self, link: Link, report: RelayReport, now: Instant) -> None:
        is_activating = self.lateness.is_activating(now.monotonic)  # probes would add to the workers' load
        extension = min(self._report_timeout, POLL_INTERVAL) if is_activating else 0
        self._report_time, sender = now.monotonic, self.links.workers_by_link.get(link)
        if sender is None or sender.is_accused:
            return
        for incarnation in report.silent_relays[:MONITOR_COUNT] if sender.incarnation in self.members else ():
            if accused := self._list_neighbors(incarnation):
                self._check_cluster(accused, now, sender.incarnation)
                self._check_domains(accused, now)
        if sender.is_accused:  # with its domain
            return
        self._report_deadlines.pop(link, None)
        self._report_deadlines[link] = now.monotonic + self._report_timeout + extension
        incarnations = self.get_cluster_members(link).intersection(report.incarnations)
        if incarnations != self._reports.get(link):
            self._replace_report(link, incarnations, now)
        if incarnations:
            self._set_cluster_silent(sender, False)
        self._late_members.update(dict.fromkeys(sorted(incarnations.intersection(report.late_members))))
        self.links.record_report(link, incarnations)

    def record_probe_reply(self, link: Link, reply: ProbeReply, now: Instant) -> None:
        worker = self.links.workers_by_link.get(link)
        if worker is None or worker.probe is None or worker.probe.sequence != reply.sequence:
            return
        sent_time, worker.probe, worker.is_accused = worker.probe.time, None, False
        accuser, worker.accuser = worker.accuser, 0
        poll_interval = self._compute_poll_interval(worker)
        was_connecting, worker.is_connecting = worker.is_connecting, False
        is_late = not was_connecting and self.lateness.record_reply(
            worker, reply, sent_time, poll_interval, now.monotonic
        )
        # The vote for its return must not precede the vote that it is late, and a false failure counts at once.
        if worker.has_timed_out or (is_late and not worker.is_alive):
            self._next_lateness_time = now.monotonic
        self._set_cluster_silent(worker, False)
        if was_connecting:
            self.sample_worker(worker.incarnation, now)
        if accuser and now.monotonic < sent_time + self.timeouts.network:  # so the accuser may be unable to receive
            self._check_cluster(self._list_neighbors(accuser), now)
        if not worker.report_count or worker.incarnation in self.lateness.late:
            self._set_alive(worker, True)
            self._schedule_check(worker, now.monotonic + poll_interval)

    def handle_close(self, link: Link, now: Instant) -> None:
        if self._report_deadlines.pop(link, None) is not None:
            self._replace_report(link, frozenset(), now)
        if worker := self.links.remove_link(link, now.monotonic):
            worker.probe, worker.is_deferred = None, False
            self.lateness.handle_close(worker)
            self._check_worker(worker, now)
            if worker.incarnation in self.links.contacts and not any(self._list_contact_links(worker)):
                for key in sorted(self._list_neighbors(worker.incarnation) & self.suspects):  # no probe is awaited
                    self._schedule_check(self._workers[key], now.monotonic)

    def advance(self, now: Instant) -> None:
        self._time = now.monotonic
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
        if self._overdue:
            groups, ceiling = self._get_groups(), self.timeouts.ceiling
            silent = groups.select_silent(self.ballot.failed, self._overdue, self._followers, ceiling, now.monotonic)
            for worker in map(self._workers.__getitem__, sorted(silent)):
                for item in (*self._take_followers(worker), worker):
                    self._fail_worker(item, now.monotonic)
        for incarnation in self.links.review_links(self.lateness.late, self.lateness.examined, now.monotonic):
            self.sample_worker(incarnation, now)
        if now.monotonic >= self._next_sample_time:
            self._sample_round_trip(now)
        if now.monotonic >= self._next_lateness_time:
            self._next_lateness_time = now.monotonic + POLL_INTERVAL
            self._update_lateness(now)

    def _count_links(self) -> tuple[int, int]:
        """Return the numbers of workers that are expected to connect, and that are connected."""
        return len(self.links.contacts or self.members), len(self.links.workers_by_link)

    def _list_contact_links(self, worker: WorkerState) -> list[Link | None]:
        return [self._workers[key].link for key in self._list_neighbors(worker.incarnation) & self.links.contacts]

    def _take_followers(self, worker: WorkerState) -> list[WorkerState]:
        followers, worker.followers = [item for item in worker.followers if item.incarnation in self._followers], []
        self._followers.difference_update(item.incarnation for item in followers)
        return followers

    def _get_groups(self) -> FailureGroups:
        assert self._epoch is not None
        self._groups = self._groups or FailureGroups(self._epoch)
        return self._groups

    def _list_neighbors(self, incarnation: int) -> frozenset[int]:
        """Return the members of the cluster of which `incarnation` is a member."""
        return self._get_groups().clusters[incarnation] if incarnation in self.members else frozenset()

    def _check_cluster(self, members: frozenset[int], now: Instant, accuser: int = 0) -> None:
        """Every relay of the cluster is checked, because the other one's monitor may have failed too."""
        for worker in map(self._workers.__getitem__, sorted(members)):
            if worker.link is not None and self._report_deadlines.pop(worker.link, None) is not None:
                worker.is_accused, worker.accuser, accuser = True, accuser, 0
                self._replace_report(worker.link, frozenset(), now)
                self.sample_worker(worker.incarnation, now)

    def _check_domains(self, accused: frozenset[int], now: Instant) -> None:
        """Check a whole domain once it has several silent clusters, and most of the fleet's. That saves a heartbeat."""
        for domain, clusters in self._get_groups().list_domains(accused):
            min_count = max(DOMAIN_CHECK_SHARE * len(clusters), self._silent_counts[None] // 2 + 1, 2)
            if self._silent_counts[domain] >= min_count and now.monotonic >= self._domain_check_times.get(domain, 0.0):
                probe_count = len(self._reports) * WITNESS_COUNT  # if every domain is checked
                self._domain_check_times[domain] = now.monotonic + probe_count / MAX_POLL_RATE
                for members in clusters:
                    self._check_cluster(members, now)

    def _compute_poll_interval(self, worker: WorkerState) -> float:
        polled_count = max(len(self._unreported) - len(self.ballot.failed), len(self.lateness.late))
        interval = POLL_INTERVAL if worker.incarnation in self.members else 2 * POLL_INTERVAL
        if worker.report_count and self.lateness.is_busy(worker.incarnation):  # no reply could lead to its eviction
            interval = SLOW_SCORE
        return max(interval, polled_count / MAX_POLL_RATE)

    def _update_lateness(self, now: Instant) -> None:
        """Also probe the neighbors of late workers, to learn the extent of a fault before its first worker is slow."""
        self.ballot.set_lateness(*self.lateness.update_scores(self._list_neighbors, now.monotonic))
        others = sorted(self.lateness.examined.difference(self.lateness.late))
        for incarnation in self._random.sample(others, min(len(others), int(MAX_POLL_RATE * POLL_INTERVAL / 2))):
            self.sample_worker(incarnation, now)

    def _set_cluster_silent(self, worker: WorkerState, is_silent: bool) -> None:
        if worker.identity is None:
            return
        self._count_silence(self._silent_clusters.pop(worker.identity.cluster, 0), -1)
        if is_silent:
            self._silent_clusters[worker.identity.cluster] = worker.incarnation
            self._count_silence(worker.incarnation, 1)

    def _count_silence(self, incarnation: int, change: int) -> None:
        if members := self._list_neighbors(incarnation):
            for domain in (None, *(index for index, _ in self._get_groups().list_domains(members))):
                self._silent_counts[domain] += change

    def _sample_round_trip(self, now: Instant) -> None:
        self._next_sample_time = now.monotonic + SAMPLE_INTERVAL
        if (incarnation := next(iter(self._late_members), None)) is not None:
            del self._late_members[incarnation]
            self.sample_worker(incarnation, now)
        self._sample_queue = self._sample_queue or sorted(self.links.contacts or self.members or self._workers)
        if self._sample_queue and (worker := self._workers.get(self._sample_queue.pop())):
            worker.is_sampled = True
            self.sample_worker(worker.incarnation, now)

    def _replace_report(self, link: Link, current: frozenset[int], now: Instant) -> None:
        previous = self._reports.pop(link, frozenset())
        if current:
            self._reports[link] = current
        for incarnation in current - previous:
            worker = self._workers[incarnation]
            worker.report_count += 1
            worker.may_dial |= worker.is_dialed
            if worker.is_deferred:
                worker.is_deferred, worker.probe = False, None
            self._unreported.discard(incarnation)
            self._set_alive(worker, True)
        omitted = [self._workers[incarnation] for incarnation in previous - current]
        for worker in omitted:
            worker.report_count -= 1
        if omitted := [worker for worker in omitted if not worker.report_count]:
            self._unreported.update(worker.incarnation for worker in omitted)
            self._set_cluster_silent(omitted[0], True)
            if not current:
                self._defer_probes(link, omitted, now.monotonic)
            for worker in omitted:
                if worker.incarnation not in self._followers:
                    self._check_worker(worker, now)

    def _defer_probes(self, link: Link, omitted: Iterable[WorkerState], now: float) -> None:
        """Of the lost report on `link`, only the sender and the witnesses are probed. One stands for the rest."""
        if self._epoch is None or self._epoch.report_interval == MIN_REPORT_INTERVAL:
            return
        others = [
            item
            for item in omitted
            if (item.link or item.may_dial) and item.link is not link and item.link not in self._reports
            if not item.probe and item.is_alive and item.incarnation in self.members
        ]
        if self.links.is_limited:
            deferred = [item for item in others if not (item.link and item.incarnation in self.links.contacts)]
        else:
            deferred = self._random.sample(others, max(len(others) + 1 - WITNESS_COUNT, 0))
        probe = OpenProbe(0, now)
        for worker in deferred:
            worker.is_deferred, worker.probe, worker.liveness = True, probe, Liveness.SUSPECT
        if deferred:
            deferred[0].followers += deferred[1:]
            self._followers.update(worker.incarnation for worker in deferred[1:])

    def _are_witnesses_silent(self, worker: WorkerState) -> bool:
        """Whether no member of its cluster answers, and enough of them have an open probe, or are failed contacts."""
        neighbors = [self._workers[key] for key in self._list_neighbors(worker.incarnation)]
        count = sum(
            (item.probe is not None and not item.is_deferred)
            or (item.liveness is Liveness.FAILED and item.incarnation in self.links.contacts)
            for item in neighbors
        )
        return count >= WITNESS_COUNT and all(item.liveness is not Liveness.ALIVE for item in neighbors)

    def _check_worker(self, worker: WorkerState, now: Instant) -> None:
        self._followers.discard(worker.incarnation)
        if worker.report_count:
            if worker.incarnation in self.lateness.late and worker.probe is None:
                self._send_probe(worker, now)
        elif self.links.can_probe(worker):
            self._check_probe(worker, now)
        elif worker.identity is None and now.monotonic < self._grace.end_time:
            self._schedule_check(worker, self._grace.find_check_time(now.monotonic))
        else:
            self._set_alive(worker, False)
        if worker.followers and not (worker.is_deferred and worker.is_alive):
            for follower in self._take_followers(worker):
                self._schedule_check(follower, now.monotonic)

    def _check_probe(self, worker: WorkerState, now: Instant) -> None:
        """Send an unreported worker's probe if it is due, and apply its timeouts."""
        if worker.link is None and worker.probe is None:  # most omissions end before a handshake would
            worker.is_deferred, worker.probe = True, OpenProbe(0, now.monotonic)
        sent_time = worker.probe.time if worker.probe else now.monotonic
        is_due = worker.probe is None or (not worker.is_alive and now.monotonic >= sent_time + CONNECT_TIMEOUT)
        if worker.is_deferred and now.monotonic > sent_time:
            is_due = not (worker.is_alive and self._are_witnesses_silent(worker))
        if is_due:
            self._send_probe(worker, now)
            sent_time = worker.probe.time if worker.link and worker.probe else now.monotonic
        least, shared, own = self.lateness.compute_timeouts(worker, sent_time)
        if worker.is_deferred:  # it fails only with its group
            own = MAX_TIMEOUT + now.monotonic - sent_time
        contact_links = self._list_contact_links(worker) if worker.link is None else [worker.link]
        if not all(contact_links):  # it reconnects if it has survived the crash of its relays
            shared = max(shared, 2 * least)
        if not worker.is_alive or now.monotonic >= sent_time + own:
            self._fail_worker(worker, now.monotonic)
            return
        worker.liveness = Liveness.SUSPECT
        is_overdue = now.monotonic >= sent_time + least or not (is_due or any(contact_links))
        if worker.incarnation in self.members:
            self.suspects.add(worker.incarnation)
            if is_overdue:
                self._overdue[worker.incarnation] = Silence(sent_time, shared, own)
        deadline = now.monotonic + least if worker.is_deferred else sent_time + own
        self._schedule_check(worker, deadline if is_overdue else sent_time + least)

    def _fail_worker(self, worker: WorkerState, now: float) -> None:
        """The probe is repeated in case it was lost, once its reply would show no more than an outage."""
        worker.has_timed_out |= worker.is_alive
        self._set_alive(worker, False)
        retry_time = (
            now + ACTIVATION_PERIOD if worker.is_deferred or not worker.probe else worker.probe.time + CONNECT_TIMEOUT
        )
        self._schedule_check(worker, max(retry_time, now))

    def _send_probe(self, worker: WorkerState, now: Instant) -> None:
        self._overdue.pop(worker.incarnation, None)
        self.links.dial_worker(worker, now.monotonic)
        if worker.link is None or worker.identity is None:
            return
        cluster, epoch = worker.identity.cluster, self._epoch
        if cluster not in self._relay_addresses:
            self._relay_addresses[cluster] = epoch.list_relay_addresses(cluster) if epoch else ()
        self._probe_count += 1
        worker.has_timed_out = worker.is_deferred = False
        sent_time = now.monotonic + worker.is_connecting * self.timeouts.network  # TCP and TLS take two round trips
        worker.probe, worker.is_outage_probe = OpenProbe(self._probe_count, sent_time), not worker.is_alive
        number, addresses = epoch.number if epoch else 0, self._relay_addresses[cluster]
        worker.link.send(
            Probe(worker.incarnation, self._probe_count, number, addresses, worker.link not in self._report_deadlines)
        )

    def _schedule_check(self, worker: WorkerState, check_time: float) -> None:
        worker.check_time = check_time
        heapq.heappush(self._checks, (check_time, worker.incarnation))

    def _set_alive(self, worker: WorkerState, is_alive: bool) -> None:
        incarnation = worker.incarnation
        if worker.liveness is not Liveness.LEAVING:
            worker.liveness = Liveness.ALIVE if is_alive else Liveness.FAILED
        is_alive, is_member = worker.is_alive, incarnation in self.members
        if not is_alive and self.suspects == {incarnation}:  # no further vote is expected, so none is worth a delay
            self.ballot.cancel_delay()
        self.suspects.discard(incarnation)
        self._followers.discard(incarnation)
        self._overdue.pop(incarnation, None)
        self.ballot.set_liveness(incarnation, is_member, is_alive)
        if not (is_member or is_alive or worker.link or worker.report_count):
            self._workers.pop(incarnation, None)
            self._unreported.discard(incarnation)
