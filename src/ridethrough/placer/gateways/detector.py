"""One placer's votes on which gateways have failed and which may join. Performs no I/O and reads no clock.

A member has failed if its link has closed, if it has been silent for its timeout, or if it has missed two heartbeats
while every worker of its cluster has failed. The timeout follows a short deadline while the member is *redundant*: each
of its shards has another responsive owner with the open windows, so that a false alarm loses no window.
Times are on the observer clock.
"""

import logging
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import permutations

from msgspec.structs import replace

from ridethrough.model.decay import DecayingValue
from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.membership import GATEWAY_HEARTBEAT_INTERVAL, GatewayMember
from ridethrough.model.epoch.owners import Shard
from ridethrough.placer.gateways.leases import LeaseTable
from ridethrough.transport.messages import GatewayHeartbeat, GatewayRefusal, Votes
from ridethrough.transport.node import Link

logger = logging.getLogger(__name__)

SUSPICION_TIMEOUT = 2 * GATEWAY_HEARTBEAT_INTERVAL
# A heartbeat waits for the gateway's event loop, so the timeout follows the longest recent gap.
MIN_TIMEOUT, MAX_TIMEOUT = 0.3, 1.0
DEADLINE_SHARE = 0.4  # the timeout of a redundant member, if that is below MIN_TIMEOUT
ADOPTION_PERIOD = 0.5  # after an epoch; a silence that begins in it is probably that epoch's work
GAP_FACTOR, GAP_HALF_LIFE = 2.0, 5.0
INITIAL_GAP = 0.3  # a new gateway loads its pipelines' catalogs
MAX_EXPECTED_GAP = 60.0
CONNECTION_TIMEOUT = 2.0  # for a member that has not yet connected to this placer; above its reconnection backoff
# The readmission backoff doubles with each recent failure, which bounds the epochs of a flapping gateway.
BASE_BACKOFF, MAX_BACKOFF, FAILURE_HALF_LIFE = 0.25, 30.0, 60.0
MAX_URGENT_BACKOFF = 1.0  # while no gateway is up, unless this one has kept its shards and so works anyway
REFUSAL_INTERVAL = 1.0


@dataclass(slots=True)
class _Process:
    heard_time: float
    link: Link | None = None
    member: GatewayMember | None = None  # from its latest heartbeat
    responsive_time: float = math.inf  # of its first heartbeat since it last timed out or was removed
    expected_gap: float = 0.0
    urgent_timeout: float = MIN_TIMEOUT  # the least timeout while it is redundant
    refusal_time: float = -math.inf
    join_epoch: int = 0  # the first in which this placer has seen it as a member, since it last was none
    is_retained: bool = False  # it has failed, but must remain a member
    peak_gap: DecayingValue = field(default_factory=lambda: DecayingValue(GAP_HALF_LIFE))

    def find_failure_time(self, now: float) -> float:
        """For a process that has failed: the latest time at which that became apparent."""
        return now if self.heard_time == -math.inf else min(now, self.heard_time + MAX_TIMEOUT + self.expected_gap)

    def has_timed_out(self, now: float, is_redundant: bool = False) -> bool:
        min_timeout = self.urgent_timeout if is_redundant else MIN_TIMEOUT
        timeout = min(max(GAP_FACTOR * self.peak_gap.get_value(self.heard_time), min_timeout), MAX_TIMEOUT)
        return now >= self.heard_time + timeout + self.expected_gap


class GatewayDetector:
    def __init__(self) -> None:
        self.members: dict[int, GatewayMember] = {}  # that are up in the latest epoch, by incarnation
        self.suspects: frozenset[int] = frozenset()  # members that have missed heartbeats, or have failed
        self.relayed_reports: list[GatewayMember] = []  # the other placers' `list_new_reports`
        self.leases = LeaseTable(lambda: None, lambda _: False)  # replaced by the caller
        self._processes: dict[int, _Process] = {}
        self._incarnations: dict[Link, int] = {}
        self._cluster_workers: dict[str, frozenset[int]] = {}  # of the members' clusters
        self._cluster_names: frozenset[str] | None = None
        self._partners: dict[int, set[int]] = {}  # by owner: the other owner of each of its shards, or 0 for none
        self._epoch_time = -math.inf
        self._shard_epoch, self._shard_time = 0, -math.inf  # of the latest change of a shard's owners
        self._failure_counts: dict[str, DecayingValue] = {}  # by name
        self._failed = self._joined = frozenset[int]()
        self._failure_times: dict[int, float] = {}  # of each of `_failed`
        self._has_recent_failure, self._removal_time = False, -math.inf
        self._merged_votes = (Votes(), Votes())  # the workers' votes, and those with the gateways'

    @property
    def is_undecided(self) -> bool:
        """Whether a member has missed heartbeats, and the placers may still agree on its failure or just have.

        A step that made a dead gateway a shard's first owner would leave no owner with the open windows. Just
        after a failover, its replay would delay rows that are already late.
        """
        return not self.suspects <= self._failed or self._has_recent_failure

    def find_min_timeout(self, incarnations: Iterable[int]) -> float:
        """Return the least timeout that the deadlines give any of these members."""
        return min((self._processes[key].urgent_timeout for key in incarnations), default=MIN_TIMEOUT)

    def list_new_reports(self, now: float, includes_relayed: bool = False) -> tuple[GatewayMember, ...]:
        """Return the latest heartbeats' content, where it differs from the epoch. Those heard directly prevail."""
        reports = {item.incarnation: item for item in self.relayed_reports} if includes_relayed else {}
        for incarnation, process in self._processes.items():
            if process.member is not None and not process.has_timed_out(now):
                reports[incarnation] = process.member
        return tuple(report for _, report in sorted(reports.items()) if not self._is_recorded(report))

    def record_epoch(self, epoch: Epoch, now: float) -> None:
        previous, self.members = self.members, {item.incarnation: item for item in epoch.gateways if item.incarnation}
        names = {item.name for item in epoch.gateways}
        self._failure_counts = {name: count for name, count in self._failure_counts.items() if name in names}
        for incarnation, member in previous.items():
            if incarnation not in self.members and not (self._processes[incarnation].member or member).is_leaving:
                self._failure_counts.setdefault(member.name, DecayingValue(FAILURE_HALF_LIFE)).add_amount(1, now)
                self._processes[incarnation].responsive_time, self._removal_time = math.inf, now
        self._processes = {key: item for key, item in self._processes.items() if item.link or key in self.members}
        for incarnation in self.members:
            process = self._processes.setdefault(incarnation, _Process(now + CONNECTION_TIMEOUT))
            process.join_epoch = process.join_epoch if incarnation in previous else epoch.number
        self._record_shards([shard for item in epoch.ownerships for shard in item.shards], now)
        self._cluster_names, self._epoch_time = frozenset(epoch.cluster_names), now
        self._cluster_workers = {
            name: frozenset(epoch.incarnations[epoch.get_cluster_slots(epoch.cluster_names.index(name))].tolist()) - {0}
            for name in self._cluster_names.intersection(item.cluster for item in self.members.values())
        }

    def record_heartbeat(self, link: Link, heartbeat: GatewayHeartbeat, now: float) -> None:
        member = heartbeat.member
        process = self._processes.setdefault(member.incarnation, _Process(now))
        if process.responsive_time == math.inf or process.has_timed_out(now):
            process.responsive_time = now
        if (gap := INITIAL_GAP if process.member is None else now - process.heard_time) <= MAX_TIMEOUT:
            process.peak_gap.record_peak(gap, now)
        process.heard_time, process.link, process.member = now, link, member
        process.expected_gap = min(heartbeat.expected_gap, MAX_EXPECTED_GAP) if heartbeat.expected_gap > 0 else 0.0
        process.urgent_timeout = min(MIN_TIMEOUT, max(SUSPICION_TIMEOUT, DEADLINE_SHARE * heartbeat.deadline))
        self._incarnations[link] = member.incarnation
        if now >= process.refusal_time + REFUSAL_INTERVAL and (reason := self._find_refusal(member)):
            process.refusal_time = now
            link.send(GatewayRefusal(reason))

    def handle_close(self, link: Link) -> None:
        incarnation = self._incarnations.pop(link, 0)
        if (process := self._processes.get(incarnation)) is not None and process.link is link:
            process.link, process.heard_time = None, -math.inf
            if incarnation not in self.members:
                del self._processes[incarnation]

    def add_votes(self, worker_votes: Votes, now: float) -> Votes:
        """Return `worker_votes` with the votes on gateways, as the same object until either changes."""
        failed, processes = set(), self._processes
        self.suspects = frozenset(key for key in self.members if now >= processes[key].heard_time + SUSPICION_TIMEOUT)
        for incarnation in self.suspects:
            process, workers = processes[incarnation], self._cluster_workers.get(self.members[incarnation].cluster)
            if (
                process.heard_time == -math.inf
                or process.has_timed_out(now, self._is_redundant(incarnation))
                or (workers and workers <= worker_votes.failed)
            ) and not self._check_retention(incarnation):
                failed.add(incarnation)
        self._failure_times = {
            key: self._failure_times.get(key, self._processes[key].find_failure_time(now)) for key in failed
        }
        self._has_recent_failure = now < max((self._removal_time, *self._failure_times.values())) + MAX_TIMEOUT
        joined = {key for key, item in self._processes.items() if key not in self.members and self._may_join(item, now)}
        if worker_votes is not self._merged_votes[0] or failed != self._failed or joined != self._joined:
            self._failed, self._joined = frozenset(failed), frozenset(joined)
            votes = replace(worker_votes, failed_gateways=self._failed, joined_gateways=self._joined)
            self._merged_votes = (worker_votes, votes)
        return self._merged_votes[1]

    def _record_shards(self, shards: list[Shard], now: float) -> None:
        self._partners = {}
        for shard in shards:
            for owner, partner in permutations((*shard.owners, 0)[:2]):
                self._partners.setdefault(owner, set()).add(partner)
        if (shard_epoch := max((shard.generation for shard in shards), default=0)) > self._shard_epoch:
            self._shard_epoch, self._shard_time = shard_epoch, now

    def _check_retention(self, incarnation: int) -> bool:
        """Whether a failed member must remain one, because only gateways that it may not know could replace it."""
        process, member = self._processes[incarnation], self.members[incarnation]
        join_epoch = min((self._processes[key].join_epoch for key in self.members.keys() - self.suspects), default=0)
        reason = self.leases.find_removal_refusal(incarnation, join_epoch)
        others = (item.member for item in self._processes.values() if item is not process and item.link and item.member)
        is_retained = reason is not None and all(item.http_address != member.http_address for item in others)
        if is_retained and not process.is_retained:
            logger.warning("the unreachable gateway %r keeps its shards: it %s", member.name, reason)
        process.is_retained = is_retained
        return is_retained

    def _is_redundant(self, incarnation: int) -> bool:
        """One that fell silent at a change of the shards may not have sent its snapshots to their second owners."""
        partners = self._partners.get(incarnation, {0})
        heard_time = self._processes[incarnation].heard_time
        is_adopting = -GATEWAY_HEARTBEAT_INTERVAL <= heard_time - self._epoch_time < ADOPTION_PERIOD
        return heard_time > self._shard_time and not is_adopting and partners <= self.members.keys() - self.suspects

    def _is_recorded(self, report: GatewayMember) -> bool:
        member = self.members.get(report.incarnation)
        return member is not None and replace(report, is_draining=member.is_draining, last_incarnation=0) == member

    def _may_join(self, process: _Process, now: float) -> bool:
        member = process.member
        if member is None or member.is_leaving or process.has_timed_out(now) or self._cluster_names is None:
            return False
        count = self._failure_counts[member.name].get_value(now) if member.name in self._failure_counts else 0.0
        backoff = min(
            BASE_BACKOFF * (2**count - 1),
            MAX_BACKOFF if self.members or member.incarnation in self._partners else MAX_URGENT_BACKOFF,
        )
        return process.heard_time >= process.responsive_time + backoff and self._find_refusal(member) is None

    def _find_refusal(self, member: GatewayMember) -> str | None:
        if member.incarnation in self.members or self._cluster_names is None:
            return None
        if member.cluster and member.cluster not in self._cluster_names:
            return f"the inventory has no cluster {member.cluster!r}; correct `cluster` in the gateway's file"
        for incarnation, other in self.members.items():
            if (
                other.name == member.name
                and incarnation not in self.suspects
                and other.http_address != member.http_address
            ):
                return f"the gateway at {other.http_address} has the name {member.name!r}; give each its own `name`"
        return self.leases.find_join_refusal(member) if self.members.keys() <= self.suspects else None
