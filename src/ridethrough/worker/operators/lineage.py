"""Proves from several offers that no later term has extended a state. Performs no I/O.

Each log names the workers that it came from or was sent to; see `StateLog.peer_terms`. If those have offered their logs
too, and so have all that they name, no other worker has received the state. So the logs of the last term among them
have every durable result's state, however many terms have passed since.
"""

from collections.abc import Mapping
from typing import NamedTuple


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
