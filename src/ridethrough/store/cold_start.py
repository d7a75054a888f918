"""Decides which members may vote with the disks that they have when no quorum is live. Performs no I/O.

Raft elects any member whose log is as recent as a majority's, and a majority of old and lagging disks would drop
acknowledged writes. So the members compare logs first, and exactly a quorum starts, including the most recent log.
An election then needs every vote, so only that log can win. The argument is in journal/store-rejoin.md.
"""

from collections.abc import Collection

import msgspec


class DiskReport(msgspec.Struct, frozen=True):
    """What a member whose etcd serves no client tells the others. `position` and `is_sealed` are its `DiskState`."""

    index: int
    position: tuple[int, int] | None
    is_sealed: bool
    is_starting: bool = False  # etcd already runs on this disk, and so may vote


def compute_quorum(member_count: int) -> int:
    return member_count // 2 + 1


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
