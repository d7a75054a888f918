"""The worker table of the next epoch, and the assignment of a cluster's operators to its workers."""

from collections.abc import Collection
from dataclasses import dataclass
from itertools import count, islice
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray, compute_offsets
from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.inventory import Inventory
from ridethrough.placer.detection.membership import MembershipChange

RELAYS_PER_CLUSTER = 2


def translate_indices(indices: IndexArray, mapping: IndexArray) -> IntArray:
    """Return `mapping[indices]`, with UNASSIGNED mapping to itself."""
    return np.append(mapping, UNASSIGNED).astype(np.int64)[indices]


def count_cluster_slots(inventory: Inventory, workers_per_cluster: int | None) -> dict[str, int]:
    """Return the number of slots that each cluster has in the next epoch."""
    return {cluster.name: workers_per_cluster or cluster.machines for cluster in inventory.clusters}


class _Slots(NamedTuple):
    slot_offsets: IntArray
    machine_indices: IndexArray | None


def list_machine_indices(table: "Epoch | Fleet | _Slots") -> IntArray:
    """Return each slot's machine index, in a new array."""
    if table.machine_indices is not None:
        return table.machine_indices.astype(np.int64)
    return np.arange(table.slot_offsets[-1]) - table.slot_offsets[:-1].repeat(np.diff(table.slot_offsets))


def find_target_slots(target: str, inventory: Inventory, table: "Epoch | Fleet | _Slots") -> list[int]:
    """Return the slots of a domain, a cluster or `worker:CLUSTER/INDEX`; none if `target` names nothing."""
    name, separator, index = target.removeprefix("worker:").partition("/")
    clusters = inventory.find_clusters(name)
    slots = [slot for cluster in clusters for slot in range(*table.slot_offsets[cluster : cluster + 2])]
    if not target.startswith("worker:"):
        return [] if separator else slots
    is_valid = index.isdecimal() and len(index) < 10 and clusters and inventory.clusters[clusters[0]].name == name
    indices = list_machine_indices(table)
    return [slot for slot in slots if indices[slot] == int(index)] if is_valid else []


class Allocation(NamedTuple):
    slots: IntArray  # of the replicas, with one row for each role
    is_warm: BoolArray  # of each standby
    secondary_slots: IntArray | None  # see `Epoch`


@dataclass(frozen=True, eq=False)
class Fleet:
    """The fields have the meaning that they have in `Epoch`."""

    cluster_names: tuple[str, ...]
    slot_offsets: IntArray
    slot_clusters: IntArray
    machine_indices: IndexArray | None
    incarnations: IntArray
    addresses: bytes
    schedulable: BoolArray
    live_counts: IntArray  # schedulable workers of each cluster
    capacities: IntArray
    relay_slots: IntArray
    slot_mapping: IntArray  # from the previous epoch's slots

    def assign_slots(
        self, clusters: IntArray, demands: IntArray, previous_slots: IntArray, ranks: IntArray, is_pinned: BoolArray
    ) -> IntArray:
        """Give each operator a worker of its cluster.

        An operator stays in `previous_slots` unless that worker would exceed the cluster's mean load by more than its
        largest operator. The others fill one worker after another in the order of `ranks`, so that a worker's
        operators share their producers and consumers, and a failover opens few links. A pinned operator leaves last,
        and only if the worker would refuse its load.
        """
        usable_clusters = np.where(self.schedulable, self.slot_clusters, UNASSIGNED)
        is_kept = (clusters != UNASSIGNED) & (translate_indices(previous_slots, usable_clusters) == clusters)
        slots = np.where(is_kept, previous_slots, UNASSIGNED)
        cluster_loads = np.zeros(len(self.cluster_names) + 1, dtype=np.int64)
        np.add.at(cluster_loads, clusters, demands)
        shares = (cluster_loads[:-1] // np.maximum(self.live_counts, 1))[self.slot_clusters]
        loads, largest = np.zeros((2, len(shares)), dtype=np.int64)
        np.add.at(loads, slots[is_kept], demands[is_kept])
        np.maximum.at(largest, slots[is_kept], demands[is_kept])
        is_overloaded = np.append(loads - largest > shares, False)
        evictable = is_overloaded[slots].nonzero()[0]
        limits = self.compute_unit_shares()
        evictable = evictable[demands[evictable].argsort(kind="stable")]
        largest_operators = dict(zip(slots[evictable].tolist(), evictable.tolist(), strict=True))
        for operator in evictable[is_pinned[evictable].argsort(kind="stable")].tolist():
            slot = slots[operator]
            limit = limits[slot] if is_pinned[operator] else shares[slot]
            if loads[slot] - largest[slot] > limit and operator != largest_operators[slot]:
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

    def compute_unit_shares(self) -> IntArray:
        """Return each slot's even share of its cluster's live `units`."""
        shares: IntArray = (self.capacities // np.maximum(self.live_counts, 1))[self.slot_clusters]
        return shares

    def find_machines(self, slots: IntArray) -> IntArray:
        """Return the solver's machine index of each slot, or UNASSIGNED if it is not schedulable."""
        return translate_indices(slots, np.where(self.schedulable, self.schedulable.cumsum() - 1, UNASSIGNED))

    def find_slots(self, machines: IntArray) -> IntArray:
        return translate_indices(machines, self.schedulable.nonzero()[0])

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
    mapping, positions = np.zeros(0, dtype=np.int64), list_machine_indices(_Slots(offsets, None))
    indices = positions.copy()
    if previous is not None:
        mapping = _map_slots(previous, cluster_indices, offsets, indices)
        is_kept = mapping != UNASSIGNED
        incarnations[mapping[is_kept]] = previous.incarnations[is_kept]
        addresses[mapping[is_kept]] = previous.get_address_table()[is_kept]
        incarnations[np.isin(incarnations, np.fromiter(change.failed, np.int64), kind="sort")] = 0
        was_relay[mapping[previous.relay_slots]] = True
    for identity in sorted(change.joined, key=lambda item: item.index):
        if (cluster := cluster_indices.get(identity.cluster)) is not None:
            # A machine whose index has no slot replaces one that is down, which may have been retired.
            slots = slice(*offsets[cluster : cluster + 2])
            order = np.lexsort((-indices[slots], incarnations[slots] > 0, indices[slots] != identity.index))
            slot = slots.start + order[0]
            if not incarnations[slot]:
                incarnations[slot], addresses[slot] = identity.incarnation, identity.address.encode()
                indices[slot] = identity.index

    table = _Slots(offsets, None if np.array_equal(indices, positions) else indices.astype(np.int32))
    schedulable = incarnations > 0
    for target in drained:
        schedulable[find_target_slots(target, inventory, table)] = False
    live_counts = np.add.reduceat(schedulable.astype(np.int64), offsets[:-1]).tolist()
    capacities = [
        cluster.units * live_count // size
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
        machine_indices=table.machine_indices,
        incarnations=incarnations,
        addresses=addresses.tobytes(),
        schedulable=schedulable,
        live_counts=np.array(live_counts, dtype=np.int64),
        capacities=np.array(capacities, dtype=np.int64),
        relay_slots=np.sort(relays),
        slot_mapping=mapping,
    )


def _map_slots(previous: Epoch, cluster_indices: dict[str, int], offsets: IntArray, indices: IntArray) -> IntArray:
    """Return the next slot of each slot of `previous`, and write the next slots' machine indices to `indices`.

    A cluster that shrinks first loses its machines that are down, then its drained ones, then its highest indices.
    """
    previous_sizes, previous_indices = np.diff(previous.slot_offsets), list_machine_indices(previous)
    clusters = np.array([cluster_indices.get(name, UNASSIGNED) for name in previous.cluster_names])
    shifts = (offsets[clusters] - previous.slot_offsets[:-1]).repeat(previous_sizes)
    mapping = np.where(clusters.repeat(previous_sizes) == UNASSIGNED, UNASSIGNED, np.arange(len(shifts)) + shifts)
    for cluster in np.flatnonzero((clusters != UNASSIGNED) & (np.diff(offsets)[clusters] != previous_sizes)).tolist():
        slots, (start, stop) = previous.get_cluster_slots(cluster), offsets[clusters[cluster] :][:2].tolist()
        order = np.lexsort((previous_indices[slots], ~previous.schedulable[slots], previous.incarnations[slots] == 0))
        kept = np.sort(order[: stop - start]) + slots.start
        mapping[slots], used = UNASSIGNED, set(previous_indices[kept].tolist())
        mapping[kept] = start + np.arange(len(kept))
        unused = (index for index in count() if index not in used)
        indices[start + len(kept) : stop] = list(islice(unused, stop - start - len(kept)))
    indices[mapping[mapping != UNASSIGNED]] = previous_indices[mapping != UNASSIGNED]
    return mapping
