"""Selects the relays that a client watches. Pure functions."""

from collections import Counter
from collections.abc import Collection
from itertools import pairwise

import numpy as np

from ridethrough.model.arrays import IndexArray
from ridethrough.model.epoch import Epoch

WATCHED_RELAY_COUNT = 3


def select_relays(epoch: Epoch, host_cluster: str | None, watched: Collection[int], position: float) -> set[int]:
    """Return the slot of one relay in each part of the fleet. A `watched` one stays, so a failover opens few links.

    `position` is in [0, 1), and selects the relay within a part.
    """
    slots = _list_independent_relays(epoch, host_cluster).tolist()
    size, remainder = divmod(len(slots), WATCHED_RELAY_COUNT)
    bounds = (index * size + min(index, remainder) for index in range(WATCHED_RELAY_COUNT + 1))
    parts = [slots[start:stop] for start, stop in pairwise(bounds) if start < stop]
    return {min(set(watched).intersection(part), default=part[int(position * len(part))]) for part in parts}


def select_lease_relays(epoch: Epoch, host_cluster: str | None, watched: Collection[int], position: float) -> set[int]:
    """Like `select_relays`, but if possible no majority of them can fail together with a gateway of unknown domains."""
    if host_cluster in epoch.cluster_names:
        return select_relays(epoch, host_cluster, watched, position)
    slots = np.roll(epoch.relay_slots, -int(position * len(epoch.relay_slots))).tolist()
    clusters = epoch.find_clusters(np.array(slots, np.int64)).tolist()
    domains = epoch.cluster_domains or ((),) * len(epoch.cluster_names)
    units = {slot: {-1 - cluster, *domains[cluster]} for slot, cluster in zip(slots, clusters, strict=True)}
    common = set.intersection(*units.values()) if units else set()
    selected, counts, prefixes = list[int](), Counter[int](), set[int]()
    while units and len(selected) <= WATCHED_RELAY_COUNT:
        shared_counts = {key: sorted(filter(None, map(counts.get, item)), reverse=True) for key, item in units.items()}
        selected.append(slot := min(units, key=lambda key: (shared_counts[key], key not in watched)))
        counts.update(units.pop(slot) - common)
        if 2 * max(counts.values(), default=0) <= len(selected):
            prefixes.add(len(selected))
    # With two domains, each needs as many as the other.
    return set(selected[: WATCHED_RELAY_COUNT if WATCHED_RELAY_COUNT in prefixes else max(prefixes, default=None)])


def _list_independent_relays(epoch: Epoch, cluster_name: str | None) -> IndexArray:
    """Return the slots of the relays that share the fewest domains with that cluster, which counts as one itself."""
    if cluster_name not in epoch.cluster_names or not len(epoch.relay_slots):
        return epoch.relay_slots
    own = epoch.cluster_names.index(cluster_name)
    domains = epoch.cluster_domains or ((),) * len(epoch.cluster_names)
    shared_counts = np.array([len(set(domains[own]).intersection(item)) for item in domains])
    shared_counts[own] += 1
    counts = shared_counts[epoch.find_clusters(epoch.relay_slots)]
    return epoch.relay_slots.compress(counts == counts.min())
