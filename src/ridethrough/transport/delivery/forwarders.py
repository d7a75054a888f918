"""Derives each worker's forwarders from the epoch, so that the worker and its senders agree without a message.

A worker connects to its own forwarders, and so do its senders. The choice depends on the inventory, and on liveness
only within a cluster, so a failover opens few connections.
"""

import hashlib
import struct
from functools import lru_cache

from ridethrough.model.epoch import Epoch

FORWARDER_COUNT = 4  # with five power domains, one in each of the others
# A worker connects in advance to this many of each destination's forwarders, and to none of a spare's. A client does
# not know its own domains, so it connects to all of them, also for a spare.
PREPARED_ROUTE_COUNT = 2


class _ClusterSelector:
    """Each cluster considers the others in its own pseudorandom order, which spreads the forwarding."""

    def __init__(self, names: tuple[str, ...], cluster_domains: tuple[tuple[int, ...], ...]) -> None:
        self.domains = list(map(frozenset, cluster_domains or [()] * len(names)))
        self._names = names
        self._selections: dict[int, list[int]] = {}

    def select_clusters(self, cluster: int) -> list[int]:
        """Return other clusters that share the fewest domains with `cluster`, and then with each other."""
        if cluster not in self._selections:
            domains = self.domains
            draws = struct.unpack(">64I", hashlib.shake_128(self._names[cluster].encode()).digest(256))
            order = dict.fromkeys([cluster, *(draw % len(domains) for draw in draws), *range(len(domains))])
            candidates = list(order)[1:]
            selected = self._selections[cluster] = []
            used: set[int] = set()
            while candidates and len(selected) < FORWARDER_COUNT:
                overlaps = []
                for other in candidates:
                    overlaps.append((len(domains[other] & domains[cluster]), len(domains[other] & used)))
                    if overlaps[-1] == (0, 0):
                        break
                selected.append(candidates.pop(overlaps.index(min(overlaps))))
                used |= domains[selected[-1]]
        return self._selections[cluster]


_get_cluster_selector = lru_cache(maxsize=2)(_ClusterSelector)


class ForwarderMap:
    def __init__(self, epoch: Epoch, own_incarnation: int) -> None:
        self.epoch = epoch
        self.own_slot = epoch.find_slot(own_incarnation)  # None on a client
        self.prepared_count = FORWARDER_COUNT if self.own_slot is None else PREPARED_ROUTE_COUNT
        self._selector = _get_cluster_selector(epoch.cluster_names, epoch.cluster_domains)

    def find_live_slot(self, address: str, previous_slot: int | None) -> int | None:
        """Return the slot of the running worker at `address`. `previous_slot` is tried first."""
        epoch, slot = self.epoch, previous_slot or 0
        if slot < len(epoch.incarnations) and epoch.incarnations.item(slot) and epoch.get_address(slot) == address:
            return slot
        width = len(epoch.addresses) // len(epoch.incarnations)
        entry, offset = address.encode().ljust(width, b"\0"), -1
        while (offset := epoch.addresses.find(entry, offset + 1)) >= 0:
            if offset % width == 0 and epoch.incarnations.item(offset // width):
                return offset // width
        return None

    def list_forwarders(self, slot: int) -> list[str]:
        """Return the addresses of the forwarders of `slot`. Those outside this node's own domains come first."""
        return [self.epoch.get_address(other) for other in self.list_forwarder_slots(slot)]

    def list_forwarder_slots(self, slot: int) -> list[int]:
        epoch, domains = self.epoch, self._selector.domains
        cluster = epoch.find_cluster(slot)
        index = slot - epoch.slot_offsets.item(cluster)
        clusters = self._selector.select_clusters(cluster) or [cluster]
        # A small fleet has several forwarders in one cluster.
        count = len(clusters)
        choices = [(clusters[rank % count], index + 1 + rank // count) for rank in range(FORWARDER_COUNT)]
        if self.own_slot is not None:
            own_cluster = epoch.find_cluster(self.own_slot)
            choices.sort(key=lambda item: (item[0] == own_cluster, len(domains[item[0]] & domains[own_cluster])))
        slots = dict.fromkeys(self._select_slot(*choice) for choice in choices)
        return [other for other in slots if other is not None and other not in (slot, self.own_slot)]

    def _select_slot(self, cluster: int, index: int) -> int | None:
        slots = self.epoch.get_cluster_slots(cluster)
        slot: int = slots.start + index % (slots.stop - slots.start)
        if self.epoch.incarnations.item(slot):  # a drained worker forwards too
            return slot
        live = self.epoch.incarnations[slots].nonzero()[0]
        return int(slots.start + live[index % len(live)]) if len(live) else None
