"""Renders the epoch history for a terminal: one line for each epoch, and its details below."""

import itertools
from collections.abc import Iterator

from rich.text import Text

from ridethrough.cli.views.formatting import format_timestamp
from ridethrough.model.reports.status import HistoryEntry

MAX_LISTED_MOVES = 3


def _describe_details(entry: HistoryEntry, move_limit: int | None) -> Iterator[str]:
    if entry.detected_ms is not None:
        yield f"detected {format_timestamp(entry.detected_ms)}, {entry.committed_ms - entry.detected_ms:,} ms earlier"
    for client in dict.fromkeys(f"{change.token_name} at {change.address}" for change in entry.changes):
        yield f"requested by {client}"
    if entry.moved_within_cluster_count:
        yield f"{entry.moved_within_cluster_count:,} moved within a cluster"
    moves = entry.moved or {}
    for name, (previous, worker) in itertools.islice(moves.items(), move_limit):
        yield f"{name} from {previous} to {worker}" if worker else f"{name} shed from {previous}"
    if move_limit is not None and len(moves) > move_limit:
        yield f"and more; --epoch {entry.epoch} lists them"
    elif entry.moved is not None and (count := entry.moved_count - sum(bool(worker) for _, worker in moves.values())):
        yield f"and {count:,} more, whose names are not stored"


def render_history(entries: list[HistoryEntry], lists_all_moves: bool) -> Text:
    text = Text().append(f"Epoch  Moved   Shed  {'Committed':24}  Cause", "bold")
    for entry in entries:
        columns = f"{entry.epoch:5} {entry.moved_count:6} {entry.shed_count:6}  {format_timestamp(entry.committed_ms)}"
        text.append(f"\n{columns}  ").append(entry.cause, "" if entry.detected_ms is None else "red")
        for line in _describe_details(entry, None if lists_all_moves else MAX_LISTED_MOVES):
            text.append(f"\n{'':21}{line}", "dim")
    return text
