"""Decides which members may vote with the disks that they have when no quorum is live. Performs no I/O.

Raft elects any member whose log is as recent as a majority's, and a majority of old and lagging disks would drop
acknowledged writes. So the members compare logs first, and exactly a quorum starts, including the most recent log.
An election then needs every vote, so only that log can win. The argument is in journal/store-rejoin.md.

Only logs of one history are compared. The current history is on a majority of the disks, so no other has a quorum.
"""

from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from ridethrough.store.history import LogHistory, Position, is_bootstrap_position


class DiskReport(msgspec.Struct, frozen=True):
    """What a member whose etcd serves no client tells the others: its `DiskState`, and its cold start's progress."""

    index: int
    position: Position | None
    is_sealed: bool
    is_starting: bool = False  # etcd already runs on this disk, and so may vote
    history: LogHistory = LogHistory()
    # etcd serves clients as a voter. A peer derives this report from its status, so `position` is the applied entry's.
    is_running: bool = False
    # For how long only the wait for absent members has prevented a cold start.
    waited_ms: int = 0
    # The most recent log in the comparison that selected this starting member, if its wait had timed out.
    compared_position: Position | None = None
    is_loading: bool = False  # the placer cannot start etcd yet, so the report counts only towards the wait

    @property
    def is_founder(self) -> bool:
        """Whether the member was bootstrapped and has stored no leader's entry, so that its cluster ID may change."""
        return self.is_sealed and is_bootstrap_position(self.position)


class ColdStartPlan(msgspec.Struct, frozen=True):
    voter_indices: set[int]  # the members that may start
    cluster_id: int  # 0 if the founders include a member of an earlier release
    latest_position: Position  # of the logs that count
    conflicting_indices: set[int]  # the members with a log of another history
    has_timed_out: bool  # whether absent members were no longer waited for


def compute_quorum(member_count: int) -> int:
    return member_count // 2 + 1


def plan_cold_start(
    reports: Collection[DiskReport], local_index: int, member_count: int, has_timed_out: bool
) -> ColdStartPlan:
    """Apply `select_voters` to the largest history in the cluster of member `local_index`."""
    reports = _assign_cluster_id(reports, member_count)
    local_history = next(report.history for report in reports if report.index == local_index)
    logs = [report for report in reports if report.position is not None]
    cluster_logs = [report for report in logs if report.history.matches_cluster(local_history)]
    group = _find_largest_history(cluster_logs)
    conflicting_indices = {report.index for report in logs if report not in group and not report.is_founder}
    if conflicting_indices or len(reports) < member_count:
        # A copy may have replaced a disk of the current history with one of an abandoned history.
        group = _find_largest_history([report for report in cluster_logs if report.is_sealed])
    latest_position = max(map(_get_position, group), default=(0, 0))
    excluded_voters = [log for log in cluster_logs if log not in group and (log.is_starting or log.is_running)]
    voter_indices: set[int] = set()
    # etcd ignores another cluster's members, but could elect an excluded voter of its own cluster.
    if all(voter.is_sealed and _get_position(voter) < latest_position for voter in excluded_voters):
        stopped = [report for report in group if not report.is_running]
        excluded = [DiskReport(report.index, None, False) for report in reports if report not in group]
        voter_indices = select_voters(stopped + excluded, len(group) - len(stopped), member_count, has_timed_out)
    return ColdStartPlan(voter_indices, local_history.cluster_id, latest_position, conflicting_indices, has_timed_out)


def select_voters(
    reports: Collection[DiskReport], running_count: int, member_count: int, has_timed_out: bool
) -> set[int]:
    """Return the indices of the reporting members that may run.

    `running_count` counts the voters that serve clients without a quorum. `has_timed_out` says that the members
    that neither run nor report are no longer waited for.
    """
    is_complete = len(reports) + running_count == member_count
    if not is_complete and not has_timed_out:
        return set()
    # An absent member may hold the only replica of a write that a copied directory has lost.
    if not is_complete and any(report.is_starting and not report.is_sealed for report in reports):
        return set()
    candidates = sorted(
        (
            (report.is_starting, report.position, report.is_sealed, report.index)
            for report in reports
            if report.position is not None and (report.is_sealed or is_complete)
        ),
        reverse=True,
    )
    required_count = compute_quorum(member_count) - running_count
    if not 0 < required_count <= len(candidates):
        return set()
    selected = {index for *_, index in candidates[:required_count]}
    selected |= {report.index for report in reports if report.is_starting}
    latest_position = max(position for _, position, _, _ in candidates)
    latest = {index for _, position, _, index in candidates if position == latest_position}
    # More than a quorum may run only if all their logs are equal, because then any of them may win.
    return latest if running_count == 0 and selected <= latest else selected


def _assign_cluster_id(reports: Collection[DiskReport], member_count: int) -> list[DiskReport]:
    """Give the stopped founders one of their random cluster IDs, if the founders are a quorum."""
    logs = [report for report in reports if report.position is not None]
    # Copies count too if no member has a leader's entry, because a new cluster then replaces no data.
    is_store_empty = len(reports) == member_count and all(is_bootstrap_position(log.position) for log in logs)
    founders = [log for log in logs if log.is_founder or is_store_empty]
    if len(founders) < compute_quorum(member_count):
        return list(reports)
    # A member of an earlier release cannot change its ID, nor can a member whose etcd runs.
    *_, cluster_id = max(
        (not founder.history.cluster_id, founder.is_starting, founder.history.cluster_id) for founder in founders
    )
    return [
        replace(report, history=replace(report.history, cluster_id=cluster_id))
        if report in founders and not report.is_starting
        else report
        for report in reports
    ]


def _find_largest_history(logs: Collection[DiskReport]) -> list[DiskReport]:
    """Return the largest subset of `logs` whose most recent log contradicts no committed entry of the others."""
    groups = (
        [
            log
            for log in logs
            if _get_position(log) <= _get_position(latest) and not latest.history.contradicts_commit(log.history)
        ]
        for latest in sorted(logs, key=lambda log: (_get_position(log), log.index), reverse=True)
    )
    return max(groups, key=len, default=[])


def _get_position(report: DiskReport) -> Position:
    return report.position or (0, 0)
