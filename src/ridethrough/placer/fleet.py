"""The worker table of the next epoch, and the assignment of a cluster's operators to its workers."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray, compute_offsets
from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.inventory import Inventory
from ridethrough.placer.membership import MembershipChange

RELAYS_PER_CLUSTER = 2


def translate_indices(indices: IndexArray, mapping: IndexArray) -> IntArray:
    """Return `mapping[indices]`, with UNASSIGNED mapping to itself."""
    return np.append(mapping, UNASSIGNED).astype(np.int64)[indices]


def count_cluster_slots(inventory: Inventory, workers_per_cluster: int | None) -> dict[str, int]:
    """Return the number of slots that each cluster has in the next epoch."""
    return {cluster.name: workers_per_cluster or cluster.machines for cluster in inventory.clusters}


def find_target_slots(target: str, inventory: Inventory, slot_offsets: IndexArray) -> list[int]:
    """Return the slots of a domain, a cluster or `worker:CLUSTER/INDEX`; none if `target` names nothing."""
    name, separator, index = target.removeprefix("worker:").partition("/")
    clusters = inventory.find_clusters(name)
    slots = [slot for cluster in clusters for slot in range(slot_offsets[cluster], slot_offsets[cluster + 1])]
    if not target.startswith("worker:"):
        return [] if separator else slots
    is_valid = index.isdecimal() and len(index) < 10 and clusters and inventory.clusters[clusters[0]].name == name
    return slots[int(index) : int(index) + 1] if is_valid else []


@dataclass(frozen=True, eq=False)
class Fleet:
    """The fields have the meaning that they have in `Epoch`."""

    cluster_names: tuple[str, ...]
    slot_offsets: IntArray
    slot_clusters: IntArray
    incarnations: IntArray
    addresses: bytes
    schedulable: BoolArray
    capacities: IntArray
    relay_slots: IntArray
    slot_mapping: IntArray  # from the previous epoch's slots

    def assign_slots(
        self, clusters: IntArray, demands: IntArray, previous_slots: IntArray, ranks: IntArray
    ) -> IntArray:
        """Give each operator a worker of its cluster.

        An operator stays in `previous_slots` unless that worker would exceed the cluster's mean load by more than its
        largest operator. The others fill one worker after another in the order of `ranks`, so that a worker's
        operators share their producers and consumers, and a failover opens few links.
        """
        usable_clusters = np.where(self.schedulable, self.slot_clusters, UNASSIGNED)
        is_kept = (clusters != UNASSIGNED) & (translate_indices(previous_slots, usable_clusters) == clusters)
        slots = np.where(is_kept, previous_slots, UNASSIGNED)
        cluster_loads = np.zeros(len(self.cluster_names) + 1, dtype=np.int64)
        np.add.at(cluster_loads, clusters, demands)
        worker_counts = np.add.reduceat(self.schedulable.astype(np.int64), self.slot_offsets[:-1])
        shares = (cluster_loads[:-1] // np.maximum(worker_counts, 1))[self.slot_clusters]
        loads, largest = np.zeros((2, len(shares)), dtype=np.int64)
        np.add.at(loads, slots[is_kept], demands[is_kept])
        np.maximum.at(largest, slots[is_kept], demands[is_kept])
        is_overloaded = np.append(loads - largest > shares, False)
        evictable = is_overloaded[slots].nonzero()[0]
        for operator in evictable[demands[evictable].argsort(kind="stable")].tolist():
            slot = slots[operator]
            if loads[slot] - largest[slot] > shares[slot]:
                loads[slot] -= demands[operator]
                slots[operator] = UNASSIGNED

        pending = ((slots == UNASSIGNED) & (clusters != UNASSIGNED)).nonzero()[0]
        pending = pending[np.lexsort((ranks[pending], clusters[pending]))]
        # Each cluster's pending demands and its workers' free shares are laid out on one axis.
        free_offsets = compute_offsets(np.maximum(shares + 1 - loads, 0) * self.schedulable)
        demand_offsets, pending_clusters = compute_offsets(demands[pending])[:-1], clusters[pending]
        demand_offsets -= demand_offsets[pending_clusters.searchsorted(pending_clusters)]
        positions = free_offsets[self.slot_offsets[pending_clusters]] + demand_offsets
        slots[pending] = free_offsets.searchsorted(positions, side="right") - 1
        return slots

    def list_schedulable_slots(self, cluster: int) -> IntArray:
        start, stop = self.slot_offsets[cluster : cluster + 2].tolist()
        return self.schedulable[start:stop].nonzero()[0] + int(start)


def build_fleet(
    previous: Epoch | None,
    inventory: Inventory,
    drained: Collection[str],
    change: MembershipChange,
    workers_per_cluster: int | None,
) -> Fleet:
    names = tuple(cluster.name for cluster in inventory.clusters)
    cluster_indices = {name: index for index, name in enumerate(names)}
    sizes = list(count_cluster_slots(inventory, workers_per_cluster).values())
    offsets = compute_offsets(sizes)
    incarnations = np.zeros(offsets[-1], dtype=np.int64)
    previous_width = previous.get_address_table().itemsize if previous else 1
    width = max([previous_width, *(len(identity.address.encode()) for identity in change.joined)])
    addresses = np.zeros(offsets[-1], dtype=f"S{width}")
    was_relay = np.zeros(offsets[-1] + 1, dtype=np.bool_)
    mapping = np.zeros(0, dtype=np.int64)
    if previous is not None:
        mapping = _map_slots(previous, cluster_indices, offsets)
        is_kept = mapping != UNASSIGNED
        incarnations[mapping[is_kept]] = previous.incarnations[is_kept]
        addresses[mapping[is_kept]] = previous.get_address_table()[is_kept]
        incarnations[np.isin(incarnations, np.fromiter(change.failed, np.int64), kind="sort")] = 0
        was_relay[mapping[previous.relay_slots]] = True
    for identity in change.joined:
        cluster = cluster_indices.get(identity.cluster)
        if cluster is not None and 0 <= identity.index < sizes[cluster]:
            slot = offsets[cluster] + identity.index
            if not incarnations[slot]:
                incarnations[slot], addresses[slot] = identity.incarnation, identity.address.encode()

    schedulable = incarnations > 0
    for target in drained:
        schedulable[find_target_slots(target, inventory, offsets)] = False
    live_counts = np.add.reduceat(schedulable.astype(np.int64), offsets[:-1]).tolist()
    capacities = [
        cluster.capacity * live_count // size
        for cluster, live_count, size in zip(inventory.clusters, live_counts, sizes, strict=True)
    ]
    slot_clusters = np.arange(len(names)).repeat(sizes)
    # Within each cluster: live workers first, and among them the previous relays.
    order = np.lexsort((~was_relay[:-1], incarnations == 0, slot_clusters))
    relays = order[(np.arange(len(order)) - offsets[slot_clusters] < RELAYS_PER_CLUSTER) & (incarnations[order] > 0)]
    return Fleet(
        cluster_names=names,
        slot_offsets=offsets,
        slot_clusters=slot_clusters,
        incarnations=incarnations,
        addresses=addresses.tobytes(),
        schedulable=schedulable,
        capacities=np.array(capacities, dtype=np.int64),
        relay_slots=np.sort(relays),
        slot_mapping=mapping,
    )


def _map_slots(previous: Epoch, cluster_indices: dict[str, int], offsets: IntArray) -> IntArray:
    previous_sizes = np.diff(previous.slot_offsets)
    clusters = np.array([cluster_indices.get(name, -1) for name in previous.cluster_names]).repeat(previous_sizes)
    slots = offsets[clusters] + np.arange(len(clusters)) - previous.slot_offsets[:-1].repeat(previous_sizes)
    return np.where((clusters >= 0) & (slots < offsets[clusters + 1]), slots, UNASSIGNED)
