"""In a large fleet, relays receive each other's heartbeats, so that they need to report only changes. Performs no I/O.

Each cluster is monitored from two others, in different domains if there are enough. A silent relay is only an
accusation: the placers then probe its cluster themselves.
"""

import math
from collections import Counter
from functools import lru_cache

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.epoch import Epoch
from ridethrough.transport.messages import MONITOR_COUNT, Heartbeat, HeartbeatRequest
from ridethrough.transport.node import CONNECT_TIMEOUT, Link, Network
from ridethrough.transport.pool import STEEP_BACKOFF_FACTOR, LinkPool
from ridethrough.worker.heartbeat_timer import DELAY_TOLERANCE, HeartbeatTimer


@lru_cache(maxsize=1)
def _order_clusters(cluster_domains: tuple[tuple[int, ...], ...]) -> IntArray:
    """Return the clusters in the order of a ring on which each of the largest domains is contiguous."""
    sizes = Counter(domain for domains in cluster_domains for domain in domains)
    keys = [sorted((-sizes[domain], domain) for domain in domains) for domains in cluster_domains]
    return np.array(sorted(range(len(keys)), key=keys.__getitem__), np.int64)


def select_targets(epoch: Epoch, slot: int) -> list[int]:
    """Return the slots that the relay in `slot` monitors: in the clusters a third and two thirds around the ring.

    A cluster without relays keeps its position, so that its failure changes only the monitors of its own targets. Those
    get the monitor that they would have on a ring of only the clusters with relays.
    """
    order = _order_clusters(epoch.cluster_domains or ((),) * len(epoch.cluster_names))
    offsets = epoch.relay_slots.searchsorted(epoch.slot_offsets)
    counts, cluster = np.diff(offsets), epoch.find_cluster(slot)
    live = counts[order].nonzero()[0]
    own_index, targets = int((order[live] == cluster).argmax()), []
    for rank in range(MONITOR_COUNT):
        if epoch.relay_slots[offsets[cluster] + rank % counts[cluster]] == slot:
            monitors = (live - (rank + 1) * len(order) // (MONITOR_COUNT + 1)) % len(order)
            is_orphan = counts[order[monitors]] == 0
            substitutes = (np.arange(len(live)) - (rank + 1) * len(live) // (MONITOR_COUNT + 1)) % len(live)
            is_target = np.where(is_orphan, substitutes == own_index, monitors == live[own_index])
            others = [other for other in order[live[is_target]].tolist() if other != cluster]
            targets += [epoch.relay_slots.item(offsets[other] + rank % counts[other]) for other in others]
    return targets


class RelayMonitor:
    def __init__(self, incarnation: int, network: Network) -> None:
        self.links = LinkPool(network, self._request_heartbeats)
        self.links.backoff_factor = STEEP_BACKOFF_FACTOR
        self.monitor_links: dict[Link, None] = {}  # of the relays that monitor this one
        self._incarnation = incarnation
        self._timers: dict[str, HeartbeatTimer] = {}  # by address
        self._accused: set[str] = set()

    def set_targets(self, incarnations: dict[str, int], now: float) -> None:
        """The keys of `incarnations` are addresses."""
        kept = {key: item for key, item in self._timers.items() if incarnations.get(key) == item.incarnation}
        self.links.retain_addresses(kept)
        self._accused &= kept.keys()
        self._timers = {
            key: kept.get(key) or HeartbeatTimer(incarnation, now + CONNECT_TIMEOUT)
            for key, incarnation in incarnations.items()
        }
        self.links.set_addresses(self._timers, now)

    def collect_accusations(self, repeats: bool, epoch_time: float, now: float) -> tuple[int, ...]:
        """Return the incarnations that have become silent since the last call, and with `repeats` all silent ones."""
        silent = [key for key, timer in self._timers.items() if timer.get_deadline(epoch_time) <= now]
        accusations = tuple(self._timers[key].incarnation for key in silent if repeats or key not in self._accused)
        self._accused.update(silent)
        return accusations

    def find_deadline(self, epoch_time: float) -> float:
        timers = (timer for key, timer in self._timers.items() if key not in self._accused)
        return min((timer.get_deadline(epoch_time) for timer in timers), default=math.inf)

    def handle_request(self, link: Link, request: HeartbeatRequest) -> None:
        if request.target == self._incarnation:
            self.monitor_links[link] = None

    def record_heartbeat(self, address: str, heartbeat: Heartbeat, now: float) -> None:
        self._timers[address].record_heartbeat(heartbeat, DELAY_TOLERANCE, True, now)
        self._accused.discard(address)

    def handle_close(self, link: Link, now: float) -> bool:
        """Return whether `link` was that of a target."""
        self.monitor_links.pop(link, None)
        if (address := self.links.handle_close(link, now)) is not None:
            self._timers[address].deadline = -math.inf
        return address is not None

    def _request_heartbeats(self, address: str, link: Link) -> None:
        link.send(HeartbeatRequest(self._timers[address].incarnation))
