"""Decides when a placer starts and stops its etcd member. Performs no I/O and reads no clock.

etcd lets a member with an empty or old disk vote, and a rolled-back disk looks like an intact one. So no Raft identity
ever runs twice: every start of etcd is on an empty directory. The member joins a live quorum as a learner, or else a
majority of placers whose etcd is stopped found a new cluster, called a *generation*, and fill it from their replicas.

A generation has a voter for every placer, and a placer runs one member at a time. So its bootstrap members leave no
quorum to any earlier one, whatever their disks hold. Timing affects only availability. See
journal/store-generations.md.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from ridethrough.model.placers import BootstrapMember, StoreReport

_STABLE_SECONDS = 2.0  # longer than a report lasts, and than a lost quorum takes to show
_OUTAGE_DECAY = 0.1  # seconds without a quorum that one second with it cancels


@dataclass(frozen=True)
class ClusterView:
    """The recent `reports` of the placers that are members, by index, including the local placer `index`."""

    index: int
    reports: dict[int, StoreReport]

    @property
    def local(self) -> StoreReport:
        return self.reports[self.index]

    def is_majority(self, placer_count: int) -> bool:
        return 2 * placer_count > len(self.local.member_indices)

    def is_sole_voter(self) -> bool:
        """A single placer that has founded a generation with its future peers is not: they stop, and end its quorum."""
        local = self.local
        return local.state == "voter" and local.voter_indices == local.member_indices == (self.index,)

    def list_live_peers(self) -> list[StoreReport]:
        return [report for index, report in self.reports.items() if report.has_quorum and index != self.index]

    def list_voting_peers(self) -> list[StoreReport]:
        """Return the other voters of the local generation, with or without a quorum."""
        return [
            report
            for index, report in self.reports.items()
            if index != self.index and report.state == "voter" and report.generation == self.local.generation
        ]

    def describe_version_conflict(self, report: StoreReport) -> str | None:
        """Return why the etcd of `report` may not run. One that is two minor versions newer crashes the other members.

        A live quorum decides. Without one, the two adjacent versions that most placers have may found a generation.
        """
        live_peers = self.list_live_peers()
        versions = sorted(filter(None, (item.etcd_minor_version for item in live_peers or self.reports.values())))
        if not live_peers:
            groups = ([item for item in versions if 0 <= item - lowest <= 1] for lowest in versions)
            versions = max(groups, key=len, default=[])
        version = report.etcd_minor_version
        if conflicts := [item for item in versions if version and abs(item - version) > 1]:
            return (
                f"etcd 3.{version} cannot run with another placer's etcd 3.{conflicts[0]}; install versions that "
                "differ by at most one minor version, and restart the placer"
            )
        return None

    def count_earlier_joiners(self) -> int:
        """etcd admits one learner at a time."""
        return sum(
            report.state == "learner" or (report.state == "waiting" and index < self.index)
            for index, report in self.reports.items()
        )

    def has_joiner(self) -> bool:
        return any(report.state == "learner" for report in self.reports.values())

    def find_invitation(self) -> StoreReport | None:
        """Return the report of a peer that is founding a generation with the local placer."""
        return next((report for report in self.reports.values() if _is_bootstrap_member(self.local, report)), None)

    def select_bootstrap_members(self) -> tuple[BootstrapMember, ...]:
        """Return the waiting placers in the order in which etcd queries them, or none unless they are a majority."""
        bootstrap_members = [
            BootstrapMember(index, report.nonce, report.peer_url)
            for index, report in self.reports.items()
            if report.state == "waiting" and report.member_indices == self.local.member_indices
            if not self.describe_version_conflict(report)
        ]
        return (
            tuple(sorted(bootstrap_members, key=lambda item: item.peer_url))
            if self.is_majority(len(bootstrap_members))
            else ()
        )

    def expects_more_bootstrap_members(self) -> bool:
        """For a waiting member: whether a peer is about to wait too, because its attempt or generation is ending."""
        return any(
            report.state == "starting" or (report.state != "waiting" and 0 < report.generation == self.local.generation)
            for report in self.reports.values()
        )

    def is_restore_pending(self, last_reports: Mapping[int, StoreReport]) -> bool:
        """Return whether a majority may still restore a backup. `last_reports` includes placers that are absent now.

        A restore starts the placers one at a time, so any absent placer may return with the same backup.
        """
        reports = [report for index, report in last_reports.items() if index in self.local.member_indices]
        pending_digests = {report.backup_digest for report in reports if report.is_restoring}
        pending_digests -= {report.backup_digest for report in (*reports, self.local) if report.saved_epoch}
        absent_count = len(self.local.member_indices) - len(self.reports)
        return any(
            self.is_majority(absent_count + sum(report.backup_digest == digest for report in self.reports.values()))
            for digest in pending_digests
        )

    def has_omitted_bootstrap_member(self) -> bool:
        """For a starting member: whether a placer that is no bootstrap member waits. It might reach those that are."""
        bootstrap_members = {bootstrap_member.index for bootstrap_member in self.local.bootstrap_members}
        waiting = {index for index, report in self.reports.items() if report.state == "waiting"}
        return bool(bootstrap_members and waiting - bootstrap_members) and not self.list_live_peers()

    def is_generation_lost(self) -> bool:
        """For a running member without a quorum: whether the placers that it hears can have one only in another."""
        if live_peers := self.list_live_peers():
            return all(peer.generation != self.local.generation for peer in live_peers)
        voter_count = sum(
            _is_bootstrap_member(report, self.local)
            or (report.generation == self.local.generation and report.state in ("starting", "voter"))
            for report in self.reports.values()
        )
        usable_count = sum(report.state != "stopped" for report in self.reports.values())
        return self.is_majority(usable_count) and not self.is_majority(voter_count)


class QuorumTimer:
    """Times a running member's lack of a quorum."""

    def __init__(self, view: ClusterView, now: float) -> None:
        self.quorum_time = now  # when it last had one, or heard too few placers for one
        self.viable_time = now  # when its generation last could have one
        self.outage_seconds = 0.0  # with `suspects_disks`; a quorum that lasts only briefly does not reset them
        self._view, self._change_time, self._time = view, -math.inf, now

    @property
    def suspects_disks(self) -> bool:
        """Whether no placer's failure or return explains it: etcd needs over 5 s to reconnect after a partition."""
        if self._view.is_majority(1):  # a sole member holds no election
            return False
        return not self._view.list_live_peers() and self._change_time < self.quorum_time - _STABLE_SECONDS

    def record_view(self, view: ClusterView, now: float) -> None:
        if view.reports.keys() != self._view.reports.keys():
            self._change_time, self.outage_seconds = now, 0.0
        if view.local.has_quorum or not view.is_majority(len(view.reports)):
            self.quorum_time = now
        is_stuck = now - self.quorum_time > _STABLE_SECONDS and view.has_omitted_bootstrap_member()
        if view.local.has_quorum or not (is_stuck or view.is_generation_lost()):
            self.viable_time = now
        elapsed, self._view, self._time = now - self._time, view, now
        is_outage = self.quorum_time < now and self.suspects_disks
        self.outage_seconds = max(self.outage_seconds + (elapsed if is_outage else -_OUTAGE_DECAY * elapsed), 0.0)


def _is_bootstrap_member(candidate: StoreReport, proposer: StoreReport) -> bool:
    return any(bootstrap_member.nonce == candidate.nonce for bootstrap_member in proposer.bootstrap_members)
