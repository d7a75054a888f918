"""Decides whether a new generation of the store lacks an acknowledged change. Performs no I/O and reads no clock.

A change is acknowledged once a majority of the placers have saved it and the relays of at least half of the clusters
hold it. Any disk may be rolled back afterwards, without a trace. So the latest acknowledged epoch is known only from
every placer's disk, or from relays in more than half of the clusters. A restarted worker is no relay. No timeout
replaces that evidence. See journal/store-generations.md.
"""

from enum import StrEnum
from typing import NamedTuple

from ridethrough.model.epoch import CauseKind, Epoch
from ridethrough.model.placers import StoreReport
from ridethrough.placer.liveness.election import Election

RELAY_REPORT_LIFETIME = 2.0
# An absent process may hold epochs that nobody else has seen. A new generation skips at least this many numbers.
RECOVERY_NUMBER_GAP = 1000
RESTORE_NUMBER_GAP = 1_000_000  # after a restore or an override, which may have missed whole generations


def skip_numbers(number: int, gap: int) -> int:
    return (number + 2 * gap - 1) // gap * gap


class Evidence(StrEnum):
    AWAITED = "awaited"
    DISKS = "every placer's disk"
    PEER = "another placer's evidence"
    BOOTSTRAP = "a majority of bootstrapped placers"
    RELAYS = "relays in a majority of the clusters"
    OVERRIDE = "an administrator's override"


class _RelayState(NamedTuple):
    epoch: int
    report_time: float


class StoreEvidence:
    def __init__(self, index: int, election: Election) -> None:
        self.report = StoreReport("sqlite", has_quorum=True, is_bootstrapped=True)
        self.evidence = Evidence.AWAITED
        self.is_verified = False  # there is evidence, and the latest epoch that it shows is loaded
        self.is_overridden = False
        self.min_number = 0  # the next epoch's number is above this
        self._index, self._election = index, election
        self._relays: dict[int, _RelayState] = {}  # by incarnation
        # By placer, as last heard in this generation. An absent placer can save no epoch that this generation lacks.
        self._saved_epochs: dict[int, int] = {}

    def set_report(self, report: StoreReport) -> None:
        if report.generation != self.report.generation:
            self.evidence, self.is_verified, self.is_overridden = Evidence.AWAITED, False, False
            self._relays, self._saved_epochs = {}, {}
        self.report = report

    def record_relay(self, incarnation: int | None, epoch: int, now: float) -> None:
        if incarnation is not None:
            self._relays[incarnation] = _RelayState(epoch, now)

    def get_reports(self) -> dict[int, StoreReport]:
        """Return the reports of this placer and of the members that it hears, by index."""
        peers = self._election.peers.items()
        return {index: peer.heartbeat.store for index, peer in peers if peer.heartbeat.store} | {
            self._index: self.report
        }

    @property
    def highest_saved_epoch(self) -> int:
        return max(self._list_saved_epochs().values())

    @property
    def is_bootstrapped(self) -> bool:
        return self._election.is_majority(sum(report.is_bootstrapped for report in self.get_reports().values()))

    @property
    def permits_commits(self) -> bool:
        """Also true while an epoch is missing, which a higher number may then supersede."""
        return self.is_verified or self.evidence in (Evidence.DISKS, Evidence.RELAYS, Evidence.OVERRIDE)

    def is_unsaved(self, epoch: Epoch) -> bool:
        """Return whether `epoch` precedes this generation and is on no disk, so that only a commit can save it."""
        return self.highest_saved_epoch < epoch.number <= self.min_number

    def permits_supersession(self, epoch: Epoch) -> bool:
        """Return whether no disk has a later epoch than `epoch`, or only an absent one, unacknowledged."""
        saved_epochs = [report.saved_epoch for report in self.get_reports().values()]
        number = max(saved_epochs) if self._has_relay_majority(epoch) else self.highest_saved_epoch
        return self.permits_commits and (self.is_overridden or number <= epoch.number)

    def update_evidence(self, epoch: Epoch, highest_seen_epoch: int, now: float) -> None:
        """`epoch` is the loaded one."""
        self._relays = {
            key: item for key, item in self._relays.items() if now < item.report_time + RELAY_REPORT_LIFETIME
        }
        self.min_number = max([self.min_number, *(peer.heartbeat.min_number for peer in self._election.peers.values())])
        self._saved_epochs = self._list_saved_epochs() if self.report.state == "voter" else {}
        if not self.is_verified:
            had_permission, self.evidence = self.permits_commits, self._find_evidence(epoch, highest_seen_epoch)
            self.is_verified = self.evidence is not Evidence.AWAITED and epoch.number >= highest_seen_epoch
            needs_gap = self.report.generation and self.evidence not in (Evidence.PEER, Evidence.BOOTSTRAP)
            if needs_gap and self.permits_commits and not had_permission:
                gap = RESTORE_NUMBER_GAP if self.evidence is Evidence.OVERRIDE else RECOVERY_NUMBER_GAP
                self.min_number = max(self.min_number, skip_numbers(highest_seen_epoch, gap))
        elif self.is_overridden and self._describe_missing_relays(epoch, epoch, 0) is None:
            self.is_overridden = False

    def describe_wait(self, epoch: Epoch | None, highest_seen_epoch: int) -> str | None:
        if self._index not in self._election.member_indices:
            return f"placer {self._index} is not a member; the placers are {sorted(self._election.member_indices)}"
        if self.is_verified:
            return None
        absent = ", ".join(map(str, sorted(self._election.member_indices - self.get_reports().keys())))
        if not self._election.is_majority(len(self.get_reports())):
            return f"waiting for a majority of the placers; placers {absent} are unreachable"
        if epoch is None:
            if self.report.has_quorum and not self.highest_saved_epoch and not self.is_bootstrapped:
                return "no reachable placer has saved an epoch; start one that has, or bootstrap or restore the placers"
            return f"this placer has not loaded an epoch yet (store: {self.report.state})"
        if self.permits_supersession(epoch) or not absent:
            return f"this placer is catching up with epoch {highest_seen_epoch}"
        remedy = "If they are lost for good, run `ridethrough placers proceed`, which may lose acknowledged changes"
        if epoch.number < highest_seen_epoch:
            return f"waiting for placers {absent}, whose disks may hold epoch {highest_seen_epoch}. {remedy}"
        counts = f"{len(epoch.cluster_names) // 2 + 1} clusters ({self._count_clusters(epoch)} report)"
        return f"waiting for placers {absent} or for relays in {counts}, to show that no epoch is missing. {remedy}"

    def describe_missing_copies(self, base: Epoch, current: Epoch, number: int) -> str | None:
        """Return why the change from `base` to epoch `number` may not be acknowledged. With 0, why none could be."""
        saved_count = sum(report.saved_epoch >= number for report in self.get_reports().values())
        if not self.report.generation:  # SQLite has no second disk, and external etcd is its operator's concern
            return None
        if not self._election.is_majority(saved_count):
            return f"only {saved_count} of {len(self._election.member_indices)} placers can save it"
        return None if self.is_overridden else self._describe_missing_relays(base, current, number)

    def _list_saved_epochs(self) -> dict[int, int]:
        return self._saved_epochs | {index: report.saved_epoch for index, report in self.get_reports().items()}

    def _describe_missing_relays(self, base: Epoch, current: Epoch, number: int) -> str | None:
        holders = {incarnation for incarnation, relay in self._relays.items() if relay.epoch >= number}
        relays = _list_relays(base) | _list_relays(current)
        addresses = base.get_address_table() if base.addresses else None
        lacking_count = sum(
            not (relays[name] and relays[name] <= holders)
            for cluster, name in enumerate(base.cluster_names)
            # A cluster that has never had a worker has no relay that could report an earlier epoch.
            if addresses is not None and any(addresses[base.get_cluster_slots(cluster)].tolist())
        )
        if 2 * lacking_count <= len(base.cluster_names):
            return None
        return (
            f"the relays of {lacking_count} of {len(base.cluster_names)} clusters do not confirm it; reconnect them, "
            "or run `ridethrough placers proceed` to rely on the placers' disks alone"
        )

    def _count_clusters(self, epoch: Epoch) -> int:
        """Count those with a relay of `epoch` that reports no later one."""
        witnesses = {incarnation for incarnation, relay in self._relays.items() if relay.epoch <= epoch.number}
        return sum(not relays.isdisjoint(witnesses) for relays in _list_relays(epoch).values())

    def _has_relay_majority(self, epoch: Epoch) -> bool:
        return 2 * self._count_clusters(epoch) > len(epoch.cluster_names)

    def _find_evidence(self, epoch: Epoch, highest_seen_epoch: int) -> Evidence:
        if not self.report.generation:
            return Evidence.DISKS
        for heartbeat in (peer.heartbeat for peer in self._election.peers.values()):
            is_in_generation = heartbeat.store and heartbeat.store.generation == self.report.generation
            if heartbeat.is_verified and is_in_generation and max(heartbeat.epoch, highest_seen_epoch) <= epoch.number:
                return Evidence.PEER
        if self.is_bootstrapped and (epoch.number == 1 or epoch.cause_kind is CauseKind.RESTORE):
            return Evidence.BOOTSTRAP
        if self.is_overridden:
            return Evidence.OVERRIDE
        if self._election.member_indices <= self._list_saved_epochs().keys():
            return Evidence.DISKS
        return Evidence.RELAYS if self._has_relay_majority(epoch) else Evidence.AWAITED


def _list_relays(epoch: Epoch) -> dict[str, set[int]]:
    relays: dict[str, set[int]] = {name: set() for name in epoch.cluster_names}
    for slot, cluster in zip(epoch.relay_slots.tolist(), epoch.find_clusters(epoch.relay_slots).tolist(), strict=True):
        relays[epoch.cluster_names[cluster]].add(epoch.incarnations.item(slot))
    return relays
