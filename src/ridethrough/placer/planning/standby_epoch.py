"""Plans the standby epoch: which epoch a change continues from, the search for a pair, and the copies' workers.

The primary epoch and the states' replicas are allocated first, as if there were no copies. So a copy never causes a
refusal or shedding. See journal/standby-epoch.md.
"""

from collections.abc import Callable

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.planning.fleet import Fleet, translate_indices
from ridethrough.solver.joint.failover import FreeCapacity, find_swapped, retain_copies
from ridethrough.solver.joint.instances import (
    PRIMARY,
    STANDBY,
    EpochPair,
    create_packed_pair,
    find_copied,
    number_machines,
)
from ridethrough.solver.problem import Problem


class StandbyEpochPlanner:
    """Indices are those of `specification` and `fleet`. `slots` is `[epoch, operator]`, of the previous commit."""

    def __init__(
        self, problem: Problem, specification: Specification, fleet: Fleet, ranks: IntArray, slots: IntArray
    ) -> None:
        self._problem, self._specification, self._fleet, self._ranks = problem, specification, fleet, ranks
        self._capacities = problem.compute_capacities(fleet.live_counts)
        self._was_placed = slots[PRIMARY] != UNASSIGNED
        slots = np.where(specification.allows_standby_epoch, slots, slots[PRIMARY])
        self.is_paired = problem.spread_over_pipelines(slots[PRIMARY] != slots[STANDBY])
        self._is_copied = self.is_swapped = np.zeros_like(self.is_paired)
        if self.is_paired.any():
            self._is_copied = find_copied(problem, slots)
            is_usable = np.array([problem.find_runnable(row, self._capacities) for row in self._find_clusters(slots)])
            self.is_swapped = self._is_copied & find_swapped(problem, is_usable & fleet.schedulable[slots], is_usable)
        # The workers of the epoch from which the primary continues, and of the other. UNASSIGNED unless `is_paired`.
        self.start_slots = np.where(self.is_paired, np.where(self.is_swapped, slots[::-1], slots), UNASSIGNED)
        self._copy_slots = np.where(self._is_copied, self.start_slots[STANDBY], UNASSIGNED)
        self.copy_clusters = self._find_clusters(self._copy_slots)  # where each copy should run
        self.state_slots = np.full_like(self._copy_slots, UNASSIGNED)  # the standbys that a search has asked for

    def find_planned(self) -> BoolArray:
        """Return the operators of the pipelines that keep or get a standby epoch, if its copies fit."""
        return self._problem.spread_over_pipelines(self._is_copied)

    def adopt_copies(self, clusters: IntArray) -> None:
        """Plan the copies of an earlier search. `clusters` is UNASSIGNED for an operator without one."""
        self.copy_clusters = np.where(self._specification.allows_standby_epoch, clusters, UNASSIGNED)
        self._is_copied = self.copy_clusters != UNASSIGNED

    def adopt_state_copies(self, standby_clusters: IntArray, is_warm: BoolArray) -> None:
        """Plan each warm standby as its operator's copy."""
        is_adopted = is_warm & ~self._specification.is_aggregate & (standby_clusters != UNASSIGNED)
        self.adopt_copies(np.where(is_adopted, standby_clusters, self.copy_clusters))

    def search_pair(
        self,
        slots: IntArray,
        capacities: IntArray,
        move_weights: FloatArray,
        search: Callable[[Problem, EpochPair, IntArray, bool], EpochPair | None],
    ) -> tuple[IntArray, IntArray | None] | None:
        """Plan better copies for the primaries `slots`, within `capacities`. Return None unless that is worthwhile.

        Otherwise return the primaries' new clusters, and with machine resources, their slots. `search` is
        `improve_pair` with its options.
        """
        fleet, clusters = self._fleet, self._find_clusters(slots)
        problem = self._problem.replace_move_weights(move_weights * self._was_placed)
        pair = np.stack([clusters, np.where(self._is_copied, self.copy_clusters, clusters)])
        pair, machines = retain_copies(
            problem, pair, fleet.find_machines(np.stack([slots, self._copy_slots])), capacities
        )
        start = (
            EpochPair(pair) if problem.resources is None else create_packed_pair(problem, pair, machines, capacities)
        )
        if (found := search(problem, start, capacities, bool(self._was_placed.any()))) is None:
            return None
        self.adopt_copies(np.where(find_copied(problem, found.clusters), found.clusters[STANDBY], UNASSIGNED))
        if problem.resources is None:
            return found.clusters[PRIMARY], None
        slots, self._copy_slots = fleet.find_slots(number_machines(problem, found, capacities))
        return found.clusters[PRIMARY], slots

    def request_standbys(self, slots: IntArray, replica_slots: IntArray) -> None:
        """Set `state_slots` to a worker in the cluster of each planned copy, preferably one of `replica_slots`."""
        is_usable = self._problem.find_runnable(self.copy_clusters, self._capacities)
        clusters = np.where(is_usable, self.copy_clusters, UNASSIGNED)
        preferred = self._select_copy_slots(clusters, slots)
        for holders in replica_slots[::-1]:
            is_held = self._fleet.schedulable[holders] & (self._find_clusters(holders) == clusters)
            preferred = np.where(is_held & (holders != slots), holders, preferred)
        if self._problem.resources is None:
            preferred = self._assign_workers(slots, clusters, preferred)[STANDBY]
        self.state_slots = np.where(self._specification.is_aggregate | (preferred == slots), UNASSIGNED, preferred)

    def find_state_copies(self, slots: IntArray) -> BoolArray:
        """Return the operators other than aggregates whose warm standby the standby epoch would run."""
        clusters = self._find_clusters(slots)
        pair = np.stack([clusters, np.where(self._is_copied, self.copy_clusters, clusters)])
        is_copied: BoolArray = find_copied(self._problem, pair) & ~self._specification.is_aggregate
        return is_copied

    def assign_copies(
        self, slots: IntArray, state_slots: IntArray, free_units: IntArray, free_resources: IntArray
    ) -> tuple[IntArray, IntArray | None]:
        """Return `Epoch.operator_slots` and `Epoch.secondary_slots`. Only aggregates that start now leave `slots`.

        `state_slots` has the warm standbys of `find_state_copies` that can run. Any other such operator is unassigned
        in the standby epoch. `free_units` is by cluster and `free_resources` by slot, after all replicas.
        """
        problem, fleet, is_hosted = self._problem, self._fleet, ~self._specification.is_aggregate
        clusters = self._find_clusters(slots)
        standby = np.where(state_slots == UNASSIGNED, clusters, self._find_clusters(state_slots))
        standby = np.where(is_hosted, standby, np.where(self._is_copied, self.copy_clusters, clusters))
        preferred = np.where(is_hosted, state_slots, self._select_copy_slots(standby, slots))
        free = FreeCapacity(free_units, free_resources[fleet.schedulable], is_hosted)
        machines = fleet.find_machines(np.stack([slots, preferred]))
        pair, machines = retain_copies(problem, np.stack([clusters, standby]), machines, self._capacities, free)
        if not (is_copied := find_copied(problem, pair)).any():
            return slots, None
        copy_slots = fleet.find_slots(machines[STANDBY])
        if problem.resources is None:
            has_copy = is_copied & ~(is_hosted & (state_slots == UNASSIGNED))
            slots, copy_slots = self._assign_workers(slots, np.where(has_copy, pair[STANDBY], UNASSIGNED), preferred)
        copy_slots = np.where(is_hosted & (copy_slots != state_slots), UNASSIGNED, copy_slots)
        return slots, np.where(is_copied, copy_slots, slots)

    def find_aggregate_copies(self, slots: IntArray, secondary_slots: IntArray | None) -> IntArray:
        """Return the slot of each aggregate's copy in the result of `assign_copies`, or UNASSIGNED."""
        pair = np.stack([slots, slots if secondary_slots is None else secondary_slots])
        return np.where(find_copied(self._problem, pair) & self._specification.is_aggregate, pair[STANDBY], UNASSIGNED)

    def _select_copy_slots(self, clusters: IntArray, slots: IntArray) -> IntArray:
        """Return a worker in each of `clusters` that runs the operator, or that the search has packed it on."""
        former = np.where(self.start_slots[PRIMARY] == slots, UNASSIGNED, self.start_slots[PRIMARY])
        preferred = np.where(self._find_clusters(self._copy_slots) == clusters, self._copy_slots, former)
        return np.where(self._find_clusters(preferred) == clusters, preferred, UNASSIGNED)

    def _assign_workers(self, slots: IntArray, copy_clusters: IntArray, copy_slots: IntArray) -> IntArray:
        """Return both epochs' slots. The instances that start now fill the workers together, which saves links."""
        fleet, is_aggregate = self._fleet, self._specification.is_aggregate
        is_new = is_aggregate & self._problem.spread_over_pipelines(copy_clusters != UNASSIGNED)
        is_new &= (self.start_slots != slots).all(axis=0) & (self.is_paired | ~self._was_placed)
        is_kept = fleet.schedulable[copy_slots] & (self._find_clusters(copy_slots) == copy_clusters)
        previous = np.stack([np.where(is_new, UNASSIGNED, slots), np.where(is_kept, copy_slots, UNASSIGNED)])
        units = np.tile(self._specification.units, 2)
        for is_yielding in (is_aggregate, ~is_aggregate):  # so that no primary has to leave its worker
            largest = np.zeros(len(fleet.schedulable) + 1, np.int64)
            np.maximum.at(largest, previous.ravel(), units)
            loads = sum_by_index(previous.ravel(), units, len(fleet.schedulable)) - largest[:-1]
            previous[STANDBY, is_yielding & (loads > fleet.compute_unit_shares())[previous[STANDBY]]] = UNASSIGNED
        clusters = np.concatenate([self._find_clusters(slots), copy_clusters])
        ranks = np.concatenate([self._ranks, self._ranks + len(slots)])
        return fleet.assign_slots(clusters, units, previous.ravel(), ranks, np.ones(len(units), bool)).reshape(2, -1)

    def _find_clusters(self, slots: IntArray) -> IntArray:
        return translate_indices(slots, self._fleet.slot_clusters)
