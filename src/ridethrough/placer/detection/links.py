"""A placer's links to workers, which in a large fleet grow with the clusters. Performs no I/O and reads no clock.

A worker connects to the placers when it starts. Once a relay reports it, each placer *dismisses* it, except for the
*contacts*: a cluster's relays, and one witness that tells dead relays from a dead cluster. A placer that has to probe a
dismissed worker *dials* it, so no report can make it fail. See journal/relayed-workers.md.
"""

import math
from collections.abc import Callable, Mapping, Set
from itertools import islice, takewhile

import numpy as np

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.placement import MIN_REPORT_INTERVAL
from ridethrough.placer.detection.workers import Liveness, WorkerState
from ridethrough.transport.messages import LINK_HOLD_SECONDS, Dismissal, Recall, Register
from ridethrough.transport.node import Link

MAX_DIAL_RATE = 200  # per second, with a burst of half a second; the handshakes take a quarter of a core
MAX_REVIEWS_PER_TICK = 16  # each dismissal causes a close


def _list_contacts(epoch: Epoch) -> frozenset[int]:
    """The witness is the last live worker, which is the least likely to share a rack with the first two."""
    live = epoch.incarnations.nonzero()[0]
    is_last = np.diff(epoch.find_clusters(live), append=-1) != 0
    return frozenset(epoch.incarnations[np.concatenate([epoch.relay_slots, live[is_last]])].tolist())


def _read_identities(epoch: Epoch, incarnations: frozenset[int]) -> list[Register]:
    """Return what the members with `incarnations` have registered, with some placer."""
    slots = np.isin(epoch.incarnations, list(incarnations)).nonzero()[0]
    return [
        Register(epoch.cluster_names[cluster], epoch.get_machine_index(slot), key, epoch.get_address(slot))
        for slot, cluster, key in zip(
            slots.tolist(), epoch.find_clusters(slots).tolist(), epoch.incarnations[slots].tolist(), strict=True
        )
    ]


class WorkerLinks:
    """`workers` is the detector's table, by incarnation."""

    def __init__(
        self, max_linked_workers: int, connect: Callable[[str], Link], workers: Mapping[int, WorkerState]
    ) -> None:
        self.workers_by_link: dict[Link, WorkerState] = {}
        self.is_limited = False  # it stays so, because dismissed workers do not notice that the fleet shrinks
        self.contacts: frozenset[int] = frozenset()  # empty unless `is_limited`
        self._max_linked_workers, self._connect, self._workers = max_linked_workers, connect, workers
        self._members: frozenset[int] = frozenset()
        self._review_times: dict[int, float] = {}  # by incarnation, earliest first
        self._unrecalled: set[int] = set()  # the members whose next report is answered with a `Recall`
        self._dial_time = -math.inf

    def is_dismissed(self, link: Link) -> bool:
        return link in self.workers_by_link and self.workers_by_link[link].may_dial

    def can_probe(self, worker: WorkerState) -> bool:
        return worker.link is not None or (worker.may_dial and worker.incarnation in self._members)

    def set_epoch(self, epoch: Epoch, members: frozenset[int], now: float) -> None:
        added = members - self._members if self.is_limited else members
        is_monitored, self._members = epoch.report_interval > MIN_REPORT_INTERVAL, members
        self.is_limited |= is_monitored and len(epoch.incarnations) > self._max_linked_workers
        if not self.is_limited:
            return
        previous, self.contacts = self.contacts, _list_contacts(epoch)
        for incarnation in sorted(added | (previous ^ self.contacts)):
            self._hold_link(incarnation, now)
        # This placer's predecessor may have dismissed them.
        unregistered = frozenset(key for key in added if self._workers[key].identity is None)
        unregistered = unregistered.difference(epoch.incarnations[epoch.relay_slots].tolist())
        for identity in _read_identities(epoch, unregistered) if unregistered else ():
            worker = self._workers[identity.incarnation]
            worker.identity, worker.may_dial = identity, True
        self._unrecalled = (self._unrecalled & members) | unregistered

    def register_link(self, worker: WorkerState, link: Link, now: float) -> None:
        if worker.link is not None:
            self.workers_by_link.pop(worker.link, None)
        worker.link, self.workers_by_link[link] = link, worker
        worker.may_dial = worker.is_dialed = worker.is_connecting = False
        self._unrecalled.discard(worker.incarnation)
        self._hold_link(worker.incarnation, now)

    def remove_link(self, link: Link, now: float) -> WorkerState | None:
        if worker := self.workers_by_link.pop(link, None):
            worker.link = None
            if worker.incarnation in self.contacts:  # a witness that was dialed does not reconnect by itself
                self._hold_link(worker.incarnation, now)
        return worker

    def dial_worker(self, worker: WorkerState, now: float) -> None:
        """Do nothing beyond MAX_DIAL_RATE. The close of the new link counts as a failure of an unreported worker."""
        if worker.link is None and self.can_probe(worker) and worker.identity and self._dial_time < now:
            self._dial_time = max(self._dial_time, now - 0.5) + 1 / MAX_DIAL_RATE
            worker.link = self._connect(worker.identity.address)
            self.workers_by_link[worker.link] = worker
            worker.may_dial, worker.is_dialed, worker.is_connecting = worker.report_count > 0, True, True
            self._hold_link(worker.incarnation, now)

    def recall_workers(self) -> None:
        """Make the dismissed workers reconnect."""
        self._unrecalled = set(self._members if self.is_limited else ())

    def record_report(self, link: Link, incarnations: frozenset[int]) -> None:
        # `isdisjoint` iterates over the smaller set's table, which keeps the fleet's size after removals.
        if any(map(self._unrecalled.__contains__, incarnations)):
            self._unrecalled -= incarnations
            link.send(Recall())

    def review_links(self, late: Mapping[int, object], examined: Set[int], now: float) -> list[int]:
        """Dismiss the workers whose links are not needed. Return the contacts that lack a link."""
        due = takewhile(lambda key: self._review_times[key] <= now, self._review_times)
        unlinked = []
        for incarnation in list(islice(due, MAX_REVIEWS_PER_TICK)):
            del self._review_times[incarnation]
            if (worker := self._workers.get(incarnation)) is None:
                continue
            if incarnation in self.contacts and worker.link is None and worker.may_dial:
                self._hold_link(incarnation, now)
                unlinked.append(incarnation)
            elif incarnation not in self.contacts and worker.link is not None:
                self._hold_link(incarnation, now)  # the worker may refuse
                is_needed = incarnation in late or incarnation in examined or worker.liveness is not Liveness.ALIVE
                if worker.report_count and not is_needed:
                    worker.may_dial = True
                    worker.link.send(Dismissal())
        return unlinked

    def _hold_link(self, incarnation: int, now: float) -> None:
        if self.is_limited:
            self._review_times.pop(incarnation, None)
            self._review_times[incarnation] = now + LINK_HOLD_SECONDS
