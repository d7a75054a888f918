"""Identifies the history that a log belongs to. Performs no I/O.

A restore, or a cold start on an undetectably rolled-back disk, begins a history that conflicts with the logs of absent
members. Raft cannot tell which is current. The argument is in journal/store-histories.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

Position = tuple[int, int]  # the term and index of a log entry
BOOTSTRAP_TERM = 1  # of the entries that add the founding members; no leader has this term


class TermRange(NamedTuple):
    """Consecutive log entries of one term."""

    term: int
    first_index: int
    last_index: int


class LogHistory(msgspec.Struct, frozen=True):
    """The defaults describe a member of an earlier release, which reports no history and conflicts with none."""

    cluster_id: int = 0
    term_ranges: tuple[TermRange, ...] = ()
    commit_position: Position | None = None  # of the last entry that the member knows to be committed

    def matches_cluster(self, other: "LogHistory") -> bool:
        return self.cluster_id == other.cluster_id or not self.cluster_id or not other.cluster_id

    def contradicts_commit(self, other: "LogHistory") -> bool:
        """Return whether no log can hold both these entries and the last committed entry of `other`."""
        if other.commit_position is None:
            return False
        commit_term, commit_index = other.commit_position
        return any(
            (term > commit_term and first_index <= commit_index) or (term < commit_term and last_index >= commit_index)
            for term, first_index, last_index in self.term_ranges
        )


def is_bootstrap_position(position: Position | None) -> bool:
    """Return whether a log that ends at `position` holds only the entries that add the founding members."""
    return position is not None and position[0] == BOOTSTRAP_TERM


def find_position(term_ranges: Sequence[TermRange], index: int) -> Position | None:
    """Return the position of the entry at `index`, or None if `term_ranges` do not include it."""
    return next(((term, index) for term, first, last in reversed(term_ranges) if first <= index <= last), None)
