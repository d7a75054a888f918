"""Proves from several offers that no later term has extended a state. Performs no I/O.

Each log names the workers that it came from or was sent to; see `StateLog.peer_terms`. If those have offered their logs
too, and so have all that they name, no other worker has received the state. So the logs of the last term among them
have every durable result's state, however many terms have passed since.

Those terms may have had durable results of a provisional state that became final. `EpochHistory` rules that out.
"""

import math
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from ridethrough.model.epoch import EpochRecord
from ridethrough.worker.operator_host.config import compute_absent_share

MAX_EPOCH_COUNT = 256


class _Entry(NamedTuple):
    number: int
    created_ms: int
    has_all_workers: bool


class EpochHistory:
    """The last consecutive placements that this worker has activated. An ownership epoch adds no entry."""

    def __init__(self) -> None:
        self._entries: deque[_Entry] = deque(maxlen=MAX_EPOCH_COUNT)
        self._digests = b"", b""  # of the last epoch, and of its placement

    def add_record(self, record: EpochRecord) -> None:
        epoch = record.epoch
        (digest, placement_digest), self._digests = self._digests, (record.digest, record.placement_digest)
        if record.placement_digest == placement_digest:
            return
        if digest != epoch.previous_digest:
            self._entries.clear()
        self._entries.append(
            _Entry(epoch.placement.number, epoch.placement.created_ms, not compute_absent_share(epoch))
        )

    def find_provisional_time(self, last_epoch: int, term: int) -> float:
        """Return the earliest Unix time of a provisional state for the replicas of `last_epoch`.

        It is minus infinity if that is unknown, or if that state could become final before `term` at any age.
        """
        later = [entry for entry in self._entries if entry.number > last_epoch]
        if not 0 < len(later) < len(self._entries) or any(item.has_all_workers for item in later if item.number < term):
            return -math.inf
        return later[0].created_ms / 1000


class Offer(NamedTuple):
    start_window: int  # identifies the state
    term: int  # the holder's last
    peer_terms: Mapping[int, int]  # without the receiver's current assignment


def is_latest_offer(offers: Mapping[int, Offer], incarnation: int) -> bool:
    """Whether `offers`, by the holder's incarnation, show that no log continues that of `incarnation`."""
    if (offer := offers.get(incarnation)) is None:
        return False
    visited, pending = {incarnation}, list(offer.peer_terms.items())
    while pending:
        peer, term = pending.pop()
        other = offers.get(peer)
        if other is None or other.start_window != offer.start_window or not term <= other.term <= offer.term:
            return False
        if peer not in visited:
            visited.add(peer)
            pending += other.peer_terms.items()
    return True
