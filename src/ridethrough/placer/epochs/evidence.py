"""Decides whether a new generation of the store lacks an acknowledged change. Performs no I/O and reads no clock.

A change is acknowledged once a majority of the placers have saved it and the relays of at least half of the clusters
hold it. Any disk may be rolled back afterwards, without a trace. So the latest acknowledged epoch is known only from
every placer's disk, or from relays in more than half of the clusters. A restarted worker is no relay. No timeout
replaces that evidence. See journal/store-generations.md.
"""

import math
from collections.abc import Callable
from enum import StrEnum
from itertools import takewhile
from typing import NamedTuple

from ridethrough.model.epoch import CauseKind, Epoch
from ridethrough.model.placers import StoreReport
from ridethrough.placer.election.elector import Election
from ridethrough.transport.node import Instant

RELAY_REPORT_LIFETIME = 2.0  # after the next one is due
MAX_PROBE_COUNT = 128  # more workers are sampled evenly
MIN_NUMBER_GAP = 1000  # applies if the clock is behind the epoch numbers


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
        self.claimed_number = 0  # the highest epoch that any process has reported, without proof
        self.has_read_empty_store = False
        self.request_copies: Callable[[int], None] = lambda _: None  # asks every replica to save that epoch at once
        self._is_bootstrap_member = False  # was bootstrapped, and some placer or worker has not been heard since
        self._index, self._election = index, election
        self._relays: dict[int, _RelayState] = {}  # by incarnation, oldest first
        # By placer, as last heard in this generation. An absent placer can save no epoch that this generation lacks.
        self._saved_epochs: dict[int, int] = {}

    def set_report(self, report: StoreReport) -> None:
        if report.generation != self.report.generation:
            self.evidence, self.is_verified, self.is_overridden = Evidence.AWAITED, False, False
            self._relays, self._saved_epochs = {}, {}
        self._is_bootstrap_member |= report.is_bootstrapped
        self.report = report

    def skip_numbers(self, known_number: int, wall_time: float) -> None:
        """Continue above `known_number`, and above any epoch that only an absent process or disk holds.

        Nothing stored can bound such an epoch, because a backup may be restored twice. Unix time in milliseconds does:
        no history commits 1,000 epochs a second.
        """
        self.min_number = max(self.min_number, known_number + MIN_NUMBER_GAP, 1000 * math.ceil(wall_time))

    @property
    def may_follow_earlier_store(self) -> bool:
        """Whether this store counts from 1, although an absent host may hold an epoch of a store that it replaces."""
        return self._is_bootstrap_member and not self.min_number

    def record_relay(self, incarnation: int | None, epoch: int, now: float) -> None:
        if incarnation is not None:
            self._relays.pop(incarnation, None)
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
    def highest_reachable_epoch(self) -> int:
        return max(report.saved_epoch for report in self.get_reports().values())

    @property
    def is_bootstrapped(self) -> bool:
        return self._election.is_majority(sum(report.is_bootstrapped for report in self.get_reports().values()))

    @property
    def permits_restore(self) -> bool:
        """Whether this placer is to restore a backup: that of a majority, or of every reachable placer with one."""
        matches = [report.backup_digest == self.report.backup_digest for report in self._list_restoring_reports()]
        is_agreed = all(matches) or self._election.is_majority(sum(matches))
        is_unused = not self._is_supervised and not self.claimed_number  # otherwise `restore_file` may be left over
        return self.report.is_restoring and is_agreed and (self.is_bootstrapped or is_unused)

    def permits_first_epoch(self, has_heard_workers: bool) -> bool:
        """Return whether an empty store is new, and has not lost its content."""
        is_new = self.is_bootstrapped or (has_heard_workers and not self.claimed_number and not self._is_supervised)
        return is_new and not self.highest_saved_epoch and not self._list_restoring_reports()

    @property
    def permits_commits(self) -> bool:
        """Also true while an epoch is missing, which a higher number may then supersede."""
        return self.is_verified or self.evidence in (Evidence.DISKS, Evidence.RELAYS, Evidence.OVERRIDE)

    def precedes_override(self, epoch: Epoch) -> bool:
        """Return whether an override may have lost successors of `epoch`, and no epoch has been committed since."""
        return self.evidence is Evidence.OVERRIDE and epoch.number <= self.min_number

    def permits_supersession(self, epoch: Epoch) -> bool:
        """Return whether no disk has a later epoch than `epoch`, or only an absent one, unacknowledged."""
        number = self.highest_reachable_epoch if self._has_relay_majority(epoch) else self.highest_saved_epoch
        return self.permits_commits and (self.is_overridden or number <= epoch.number)

    def needs_relay_before_restart(self, epoch: Epoch, is_connected: Callable[[int], object]) -> bool:
        """Return whether this placer's restart would end the generation, and the next would lack one relay."""
        heard_count = len(self.get_reports())
        is_needed = self._election.is_majority(heard_count) and not self._election.is_majority(heard_count - 1)
        has_every_disk = heard_count == len(self._election.member_indices)
        count = sum(any(map(is_connected, relays & self._relays.keys())) for relays in _list_relays(epoch).values())
        return self._is_supervised and is_needed and not has_every_disk and 0 < count == len(epoch.cluster_names) // 2

    def update_evidence(self, epoch: Epoch, highest_seen_epoch: int, now: Instant) -> None:
        """`epoch` is the loaded one."""
        oldest_time = now.monotonic - RELAY_REPORT_LIFETIME - epoch.report_interval
        for key in list(takewhile(lambda key: self._relays[key].report_time <= oldest_time, self._relays)):
            del self._relays[key]
        self.min_number = max([self.min_number, *(peer.heartbeat.min_number for peer in self._election.peers.values())])
        self._saved_epochs = self._list_saved_epochs() if self.report.state == "voter" else {}
        self._is_bootstrap_member |= epoch.number == 1
        if self._is_bootstrap_member and self._election.member_indices <= self._list_saved_epochs().keys():
            self._is_bootstrap_member = bool((epoch.get_address_table() == b"").any())
        if not self.is_verified:
            had_permission, self.evidence = self.permits_commits, self._find_evidence(epoch, highest_seen_epoch)
            self.is_verified = self.evidence is not Evidence.AWAITED and epoch.number >= highest_seen_epoch
            needs_gap = self.evidence not in (Evidence.PEER, Evidence.BOOTSTRAP)
            if needs_gap and self.permits_commits and not had_permission:
                self.skip_numbers(highest_seen_epoch, now.wall)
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
        if self.report.stop_reason:
            return f"this placer's etcd is stopped: {self.report.stop_reason}"
        if self.report.awaits_restore:
            return (
                "waiting until a majority of the placers have restored the same backup, for which they need a worker; "
                "to cancel the restore, remove `restore_file` and restart the placers that have it"
            )
        if epoch is None:
            return self._describe_empty_store()
        if self._is_restore_blocked:
            return (
                f"the backup is not restored, because external etcd already holds epoch {epoch.number}. Stop the "
                "placers, and set a new `key_prefix` or delete the store's keys; to cancel, remove `restore_file`"
            )
        if self.permits_supersession(epoch) or not absent:
            return f"this placer is catching up with epoch {highest_seen_epoch}"
        remedy = "If they are lost for good, run `ridethrough placers proceed`, which may lose acknowledged changes"
        if epoch.number < highest_seen_epoch:
            return f"waiting for placers {absent}, whose disks may hold epoch {highest_seen_epoch}. {remedy}"
        counts = f"{len(epoch.cluster_names) // 2 + 1} clusters ({self._count_clusters(epoch)} report)"
        return f"waiting for placers {absent} or for relays in {counts}, to show that no epoch is missing. {remedy}"

    def describe_missing_replicas(self, number: int) -> str | None:
        """Return None if a majority of the replicas have saved epoch `number`, or if the store has no replicas."""
        saved_count = sum(report.saved_epoch >= number for report in self.get_reports().values())
        if not self.report.generation or self._election.is_majority(saved_count):
            return None
        return f"only {saved_count} of {len(self._election.member_indices)} placers can save it"

    def describe_missing_copies(self, base: Epoch, current: Epoch, number: int) -> str | None:
        """Return why the change from `base` to epoch `number` may not be acknowledged. With 0, why none could be."""
        # SQLite has no second disk, and external etcd is its operator's concern. Their relays confirm that the
        # workers have not moved to a store that was restored at another address.
        if reason := self.describe_missing_replicas(number):
            return reason
        return None if self.is_overridden else self._describe_missing_relays(base, current, number)

    def select_probe_addresses(self, epoch: Epoch, number: int) -> list[str] | None:
        """Return addresses of the workers that are down in `epoch`, or None if no probe can replace their relays.

        If each refuses a connection, those workers are stopped, so they use no other store.
        """
        if self.report.generation or not self._list_holders(number).issuperset(epoch.incarnations[epoch.relay_slots]):
            return None
        addresses = [item for item in epoch.get_address_table()[epoch.incarnations == 0].tolist() if item]
        return [item.decode() for item in addresses[:: 1 + len(addresses) // MAX_PROBE_COUNT]]

    @property
    def _is_supervised(self) -> bool:
        return self.report.state not in ("sqlite", "external")

    @property
    def _is_restore_blocked(self) -> bool:
        """Whether this placer is to restore a backup into external etcd that still holds the previous store."""
        report = self.report
        is_requested = report.state == "external" and report.is_restoring and report.is_bootstrapped
        return is_requested and not self.has_read_empty_store

    def _list_restoring_reports(self) -> list[StoreReport]:
        return [report for report in self.get_reports().values() if report.is_restoring]

    def _describe_empty_store(self) -> str:
        if self.report.is_restoring and self.claimed_number and not self.is_bootstrapped:
            return (
                f"this placer has no epoch, but a worker or client holds epoch {self.claimed_number}. If "
                "`restore_file` is current, run `ridethrough placer CONFIG --bootstrap` for each placer to restore it"
            )
        if self._list_restoring_reports():
            return "the backup is not restored yet; that needs a worker, and the same `restore_file` on the placers"
        if not self.report.has_quorum or self.highest_saved_epoch or self.is_bootstrapped:
            return f"this placer has not loaded an epoch yet (store: {self.report.state})"
        if self._is_supervised:
            return "no reachable placer has saved an epoch; start one that has, or bootstrap or restore the placers"
        if not self.claimed_number:
            return "this placer has no epoch yet, and is waiting for the workers"
        return (
            f"this placer has no epoch, but a worker or client holds epoch {self.claimed_number}. If the store is "
            "lost, restore a backup, or run `ridethrough placer CONFIG --bootstrap` to start without any pipeline"
        )

    def _list_saved_epochs(self) -> dict[int, int]:
        return self._saved_epochs | {index: report.saved_epoch for index, report in self.get_reports().items()}

    def _list_holders(self, number: int) -> set[int]:
        return {incarnation for incarnation, relay in self._relays.items() if relay.epoch >= number}

    def _describe_missing_relays(self, base: Epoch, current: Epoch, number: int) -> str | None:
        holders = self._list_holders(number)
        relays = _list_relays(base) | _list_relays(current)
        addresses = base.get_address_table() if base.addresses else None
        is_lacking = [
            not (relays[name] and relays[name] <= holders)
            for cluster, name in enumerate(base.cluster_names)
            # A cluster that has never had a worker has no relay that could report an earlier epoch.
            if addresses is not None and any(addresses[base.get_cluster_slots(cluster)].tolist())
        ]
        # Nor can such a cluster show that the workers have not moved to another store.
        lacking_count, count = sum(is_lacking), len(base.cluster_names) if self.report.generation else len(is_lacking)
        if 2 * lacking_count <= count:
            return None
        return (
            f"the relays of {lacking_count} of {count} clusters do not confirm it; reconnect them, "
            "or run `ridethrough placers proceed` to rely on the placers' disks alone"
        )

    def _count_clusters(self, epoch: Epoch) -> int:
        """Count those with a relay of `epoch` that reports no later one."""
        witnesses = {incarnation for incarnation, relay in self._relays.items() if relay.epoch <= epoch.number}
        return sum(not relays.isdisjoint(witnesses) for relays in _list_relays(epoch).values())

    def _has_relay_majority(self, epoch: Epoch) -> bool:
        return 2 * self._count_clusters(epoch) > len(epoch.cluster_names)

    def _find_evidence(self, epoch: Epoch, highest_seen_epoch: int) -> Evidence:
        for heartbeat in (peer.heartbeat for peer in self._election.peers.values()):
            is_in_generation = heartbeat.store and heartbeat.store.generation == self.report.generation
            if heartbeat.is_verified and is_in_generation and max(heartbeat.epoch, highest_seen_epoch) <= epoch.number:
                return Evidence.PEER
        if self._is_restore_blocked:
            return Evidence.AWAITED
        if not self.report.generation:  # SQLite or external etcd, whose one copy may have been rolled back
            return Evidence.BOOTSTRAP if self.report.is_bootstrapped or epoch.number == 1 else Evidence.DISKS
        if self.report.awaits_restore:
            return Evidence.AWAITED
        if self.is_bootstrapped and epoch.cause_kind in (CauseKind.START, CauseKind.RESTORE):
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
