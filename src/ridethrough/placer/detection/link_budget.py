"""Limits a placer's links to workers in a large fleet. Performs no I/O and reads no clock.

A worker connects to the placers when it starts. Once a relay reports it, each placer *dismisses* it, except for the
*contacts*: a cluster's relays, and one witness that tells dead relays from a dead cluster. A placer that has to probe a
dismissed worker *dials* it, so no report can make it fail. See journal/relayed-workers.md.
"""

import math
from itertools import islice, takewhile

import numpy as np

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.placement import MIN_REPORT_INTERVAL
from ridethrough.transport.messages import LINK_HOLD_SECONDS, Register

MAX_DIAL_RATE = 200  # per second, with a burst of half a second; the handshakes take a quarter of a core
MAX_DISMISSALS_PER_TICK = 16


def list_contacts(epoch: Epoch) -> frozenset[int]:
    """The witness is the last live worker, which is the least likely to share a rack with the first two."""
    live = epoch.incarnations.nonzero()[0]
    is_last = np.diff(epoch.find_clusters(live), append=-1) != 0
    return frozenset(epoch.incarnations[np.concatenate([epoch.relay_slots, live[is_last]])].tolist())


def read_identities(epoch: Epoch, incarnations: frozenset[int]) -> list[Register]:
    """Return what the members with `incarnations` have registered, with some placer."""
    slots = np.isin(epoch.incarnations, list(incarnations)).nonzero()[0]
    return [
        Register(epoch.cluster_names[cluster], epoch.get_machine_index(slot), key, epoch.get_address(slot))
        for slot, cluster, key in zip(
            slots.tolist(), epoch.find_clusters(slots).tolist(), epoch.incarnations[slots].tolist(), strict=True
        )
    ]


class LinkBudget:
    def __init__(self, max_linked_workers: int) -> None:
        self.is_active = False  # it stays so, because dismissed workers do not notice that the fleet shrinks
        self.contacts: frozenset[int] = frozenset()
        self._max_linked_workers = max_linked_workers
        self._review_times: dict[int, float] = {}  # by incarnation, earliest first
        self._dial_time = -math.inf

    def set_epoch(self, epoch: Epoch, now: float) -> frozenset[int]:
        """Return the new contacts."""
        is_monitored = epoch.report_interval > MIN_REPORT_INTERVAL
        self.is_active |= is_monitored and len(epoch.incarnations) > self._max_linked_workers
        previous, self.contacts = self.contacts, list_contacts(epoch) if self.is_active else frozenset()
        for incarnation in sorted(previous - self.contacts):
            self.hold_link(incarnation, now)
        return self.contacts - previous

    def hold_link(self, incarnation: int, now: float) -> None:
        """Review the link to that worker once it has not been needed for LINK_HOLD_SECONDS."""
        self._review_times.pop(incarnation, None)
        self._review_times[incarnation] = now + LINK_HOLD_SECONDS

    def take_reviews(self, now: float) -> list[int]:
        due = takewhile(lambda key: self._review_times[key] <= now, self._review_times)
        incarnations = list(islice(due, MAX_DISMISSALS_PER_TICK))
        for incarnation in incarnations:
            del self._review_times[incarnation]
        return incarnations

    def reserve_dial(self, now: float) -> bool:
        is_permitted = self._dial_time < now
        if is_permitted:
            self._dial_time = max(self._dial_time, now - 0.5) + 1 / MAX_DIAL_RATE
        return is_permitted
