"""Allocates the capacity that the primaries leave free to standbys and learners."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.placer.planning.fleet import Fleet, translate_indices
from ridethrough.placer.planning.measurements import ReplicaDemands
from ridethrough.solver.packing.standby_machines import StandbyDemands, StandbyMachines, choose_standby_machines
from ridethrough.solver.problem import Problem
from ridethrough.solver.search.goal import compute_failure_costs


def reserve_capacity(slots: IntArray, demands: IntArray, free: IntArray, priorities: FloatArray) -> IntArray:
    """Subtract `demands` from `free`. Return `slots` without those that do not fit; the lowest priority yields."""
    slots = slots.copy()
    free -= sum_by_index(slots, demands, len(free))
    contenders = np.flatnonzero((slots != UNASSIGNED) & (free[slots] < 0).any(axis=1))
    np.add.at(free, slots[contenders], demands[contenders])
    for operator in contenders[np.argsort(-priorities[contenders], kind="stable")].tolist():
        if (demands[operator] <= free[slots[operator]]).all():
            free[slots[operator]] -= demands[operator]
        else:
            slots[operator] = UNASSIGNED
    return slots


def count_shared_risks(problem: Problem, clusters: IntArray, other_clusters: IntArray) -> IntArray:
    """Return, for each pair, the number of clusters and domains whose failure takes down both."""
    risks, other_risks = problem.cluster_risks[clusters][:, :, None], problem.cluster_risks[other_clusters][:, None]
    counts: IntArray = ((risks == other_risks) & (risks != problem.padding_risk)).sum(axis=(1, 2))
    return counts


class StandbyPlanner:
    """Each method that takes capacity leaves less for the later calls. `slots` are those of the primaries."""

    def __init__(
        self,
        problem: Problem,
        fleet: Fleet,
        demands: ReplicaDemands,
        slots: IntArray,
        units: IntArray,
        is_aggregate: BoolArray,
        is_urgent: bool,
    ) -> None:
        self._problem, self._fleet, self._demands = problem, fleet, demands
        self._slots, self._units, self._is_aggregate = slots, units, is_aggregate
        self._capacities = problem.machine_capacities[fleet.slot_clusters]
        self.free_resources = self._capacities - sum_by_index(slots, demands.primary, len(self._capacities))
        clusters = translate_indices(slots, fleet.slot_clusters)
        self.free_units = fleet.capacities - sum_by_index(clusters, units, len(fleet.capacities))  # by cluster
        # How much the objective would fall if each operator survived the failure of its cluster.
        self._exposures = problem.flows.importances * problem.cluster_hazards[clusters]
        if not (is_urgent or is_aggregate.all()):  # the shortfall's share takes milliseconds
            self._exposures = compute_failure_costs(problem, clusters)

    def reserve_slots(self, slots: IntArray, demands: IntArray, priorities: FloatArray | None = None) -> IntArray:
        """Return `slots` without the replicas that are unusable or do not fit."""
        is_needed = (self._slots != UNASSIGNED) | ~self._is_aggregate  # a shed operator's standby keeps its state
        is_usable = self._fleet.schedulable[slots] & is_needed & (slots != self._slots)
        priorities = self._exposures if priorities is None else priorities
        return reserve_capacity(np.where(is_usable, slots, UNASSIGNED), demands, self.free_resources, priorities)

    def choose_standbys(self, standby_slots: IntArray, start_seconds: FloatArray, is_movable: BoolArray) -> IntArray:
        """Return the reserved `standby_slots` after `choose_standby_machines`. Takes no capacity."""
        fleet, demands, slots, slot_count = self._fleet, self._demands, self._slots, len(self.free_resources)
        units = self._units
        held_slots, standby_slots = standby_slots, np.where(slots == UNASSIGNED, UNASSIGNED, standby_slots)
        # For a promotion, `units` counts like a machine resource, because a worker checks its even share of them.
        shares = fleet.compute_unit_shares()
        promoted = _prepend_column(units, demands.primary)
        machines = StandbyMachines(
            clusters=fleet.slot_clusters,
            is_live=fleet.schedulable,
            limits=_prepend_column(shares, self._capacities),
            pinned_loads=sum_by_index(np.where(self._is_aggregate, UNASSIGNED, slots), promoted, slot_count),
            loads=sum_by_index(slots, promoted, slot_count),
            process_counts=np.bincount(slots[~self._is_aggregate] + 1, minlength=slot_count + 1)[1:],
            free=_prepend_column(
                0 * shares, self.free_resources + sum_by_index(standby_slots, demands.cold, slot_count)
            ),
            free_units=self.free_units,
        )
        cold, warm = (_prepend_column(0 * units, table) for table in (demands.cold, demands.warm))
        order = np.argsort(-self._rank_warming(slots, start_seconds), kind="stable")
        order = order[(~self._is_aggregate & (slots != UNASSIGNED))[order]]
        chosen = choose_standby_machines(
            self._problem,
            machines,
            StandbyDemands(promoted, cold, warm - cold),
            slots,
            standby_slots,
            order,
            is_movable,
        )
        return np.where(slots == UNASSIGNED, held_slots, chosen)

    def replace_standbys(self, previous_slots: IntArray, standby_slots: IntArray) -> IntArray:
        self.free_resources += sum_by_index(previous_slots, self._demands.cold, len(self.free_resources))
        return self.reserve_slots(standby_slots, self._demands.cold)

    def add_state_holders(self, standby_slots: IntArray, needs_holder: BoolArray) -> IntArray:
        """Return `standby_slots` with a cold standby for each shed operator of `needs_holder` that lacks one."""
        problem, fleet, standby_slots = self._problem, self._fleet, standby_slots.copy()
        counts = np.bincount(standby_slots + 1, minlength=len(self.free_resources) + 1)[1:]
        for operator in np.flatnonzero(needs_holder & (self._slots == UNASSIGNED) & (standby_slots == UNASSIGNED)):
            demands = self._demands.cold[operator]
            is_allowed = problem.allowed_masks[problem.allowed_classes[operator], fleet.slot_clusters]
            candidates = np.flatnonzero(fleet.schedulable & is_allowed & (demands <= self.free_resources).all(axis=1))
            if len(candidates):
                slot = standby_slots[operator] = candidates[counts[candidates].argmin()]
                counts[slot] += 1
                self.free_resources[slot] -= demands
        return standby_slots

    def warm_standbys(self, standby_slots: IntArray, start_seconds: FloatArray) -> tuple[BoolArray, BoolArray]:
        """Return which standbys fit their machines when warm, and which of those also fit their cluster's `units`.

        `start_seconds` is the time that a cold one takes to produce a result. With 0, it stays cold.
        """
        slots = np.where(start_seconds > 0, standby_slots, UNASSIGNED)
        ranks = self._rank_warming(slots, start_seconds)
        slots = self.reserve_slots(slots, self._demands.warm - self._demands.cold, ranks)
        clusters = translate_indices(slots, self._fleet.slot_clusters)
        clusters = reserve_capacity(clusters, self._units[:, None], self.free_units[:, None], ranks)
        return slots != UNASSIGNED, clusters != UNASSIGNED

    def subtract_copies(self, copy_slots: IntArray) -> None:
        """Take the capacity of copies that are known to fit."""
        clusters = translate_indices(copy_slots, self._fleet.slot_clusters)
        self.free_units -= sum_by_index(clusters, self._units, len(self.free_units))
        self.free_resources -= sum_by_index(copy_slots, self._demands.primary, len(self.free_resources))

    def _rank_warming(self, slots: IntArray, start_seconds: FloatArray) -> FloatArray:
        """Return the expected LCS that each warm standby avoids, per share of its worker in `slots`."""
        increments = self._demands.warm - self._demands.cold
        shares = (increments / np.maximum(self._capacities[slots], 1)).max(axis=1, initial=1e-9)
        ranks: FloatArray = self._exposures * start_seconds / shares
        return ranks


def _prepend_column(column: IntArray, matrix: IntArray) -> IntArray:
    return np.ascontiguousarray(np.column_stack([column, matrix]), np.int64)
