"""Chooses the operators to shed when capacity is short, and packs the others."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.packing.overloads import (
    Constraints,
    apply_ejection_chains,
    build_constraints,
    find_placeable,
    search_exchanges,
)
from ridethrough.solver.problem import SHED, Problem, Topology, compute_flows

MINIMUM_RESTORE_GAIN = 0.001  # relative gain that justifies exchanging running operators for shed ones
_BATCH_SHARE = 0.75  # of the excess demand that is shed before the values are computed again
_EXCHANGE_WORK_LIMIT = 300_000
_FRAGMENTATION_LIMIT = 0.01  # share of the saturated capacity that may stay unused without a search for exchanges


def find_connected(problem: Problem, is_live: BoolArray) -> BoolArray:
    """Return the operators that are on a path from a leaf to an output within `is_live`."""
    return compute_flows(problem.topology, is_live).is_connected


def shed_demand(problem: Problem, is_selected: BoolArray, demands: IntArray, excess: int) -> BoolArray:
    """Return `is_selected` without the subtrees of least value per demand, which free at least `excess`.

    `demands` is 0 for each operator whose removal would not help.
    """
    topology = problem.topology._replace(demands=demands)
    demand_limit = int(demands[is_selected].sum()) - excess
    while True:
        flows = compute_flows(topology, is_selected)
        is_selected = flows.is_connected
        excess = int(demands @ is_selected) - demand_limit
        if excess <= 0:
            return is_selected
        candidates = np.flatnonzero(is_selected & (flows.exclusive_demands > 0))
        freed = flows.exclusive_demands[candidates]
        ranking = np.argsort(flows.importances[candidates] / np.minimum(freed, excess))
        batch_size = max(1, int(np.searchsorted(np.cumsum(freed[ranking]), _BATCH_SHARE * excess)))
        batch = candidates[ranking[:batch_size]]
        is_selected[batch] = False
        # The value per demand of a subtree changes when it loses an input, so its root waits for the next round.
        consumers = problem.primary_consumers[batch]
        is_selected[np.intersect1d(consumers[consumers != batch], batch)] = True


@compile_kernel
def _add_paths(
    topology: Topology,
    constraints: Constraints,
    order: IntArray,
    scores: FloatArray,
    clusters: IntArray,
    free: IntArray,
    path: IntArray,
) -> None:
    for operator in order:
        start, end = topology.input_offsets[operator], topology.input_offsets[operator + 1]
        has_input = start == end
        for edge in range(start, end):
            has_input |= clusters[topology.input_operators[edge]] != SHED
        if not has_input:
            continue
        member, length = operator, 0
        while clusters[member] == SHED:
            path[length] = member
            length += 1
            if topology.is_output[member]:
                break
            start, end = topology.consumer_offsets[member], topology.consumer_offsets[member + 1]
            member = topology.consumer_operators[start]
            for edge in range(start, end):
                other = topology.consumer_operators[edge]
                if clusters[member] == SHED and (clusters[other] != SHED or scores[other] > scores[member]):
                    member = other
        for position in range(length):
            member, target = path[position], SHED
            demand, allowed_class = constraints.demands[member], constraints.allowed_classes[member]
            for cluster in range(len(free)):
                fits = free[cluster] >= demand and constraints.allowed_masks[allowed_class, cluster]
                if fits and (target == SHED or free[cluster] < free[target]):
                    target = cluster
            if target == SHED:
                for earlier in range(position):
                    free[clusters[path[earlier]]] += constraints.demands[path[earlier]]
                    clusters[path[earlier]] = SHED
                break
            clusters[member] = target
            free[target] -= demand


def fill_free_capacity(problem: Problem, clusters: IntArray, capacities: IntArray) -> None:
    """Add whole paths of shed operators to a valid placement, in place, without moving any other operator."""
    if problem.resources is not None:  # `repair_packing` has filled the machines
        return
    last_shed_count = problem.operator_count + 1
    while 0 < (shed_count := int(np.count_nonzero(clusters == SHED))) < last_shed_count:
        last_shed_count = shed_count
        free = capacities - problem.compute_loads(clusters)
        flows = compute_flows(problem.topology, (clusters != SHED) | find_placeable(problem, free))
        missing_demands = np.where(clusters == SHED, problem.demands, 0)
        candidates = np.flatnonzero(flows.is_connected & (clusters == SHED))
        densities = flows.importances / (problem.demands + missing_demands[problem.primary_consumers])
        _add_paths(
            problem.topology,
            build_constraints(problem, capacities),
            candidates[np.argsort(-densities[candidates], kind="stable")],
            np.where(flows.is_connected, densities, -1.0),
            clusters,
            free,
            np.empty_like(clusters),
        )


def _may_fit(problem: Problem, capacities: IntArray, is_member: BoolArray) -> bool:
    """Return whether the clusters `is_member` have the capacity for the operators that can run nowhere else."""
    is_confined = ~(problem.allowed_masks @ (~is_member & (capacities > 0)))[problem.allowed_classes]
    return bool(problem.demands @ is_confined <= capacities @ is_member)


def shed_overloads(problem: Problem, clusters: IntArray, capacities: IntArray, move_order: IntArray) -> None:
    """Make `clusters` valid, in place: move operators where that removes an overload, and otherwise shed."""
    work_limit = min(_EXCHANGE_WORK_LIMIT, 50 * (problem.operator_count + problem.cluster_count) ** 2)
    while (is_saturated := apply_ejection_chains(problem, clusters, capacities, move_order)).any():
        free = (capacities - problem.compute_loads(clusters))[is_saturated]
        is_selected = clusters != SHED
        is_fragmented = free.sum() >= _FRAGMENTATION_LIMIT * capacities[is_saturated].sum()
        # Success with every operator selected avoids shedding altogether, which is worth a longer search.
        may_fit = is_selected.all() and _may_fit(problem, capacities, is_saturated)
        if is_fragmented or may_fit or (free.sum() >= 0 and work_limit < _EXCHANGE_WORK_LIMIT):
            factor = (20 if is_fragmented else 10) if may_fit else 1
            if search_exchanges(problem, clusters, capacities, factor * work_limit):
                break
        demands = np.where(is_saturated[clusters], problem.demands, 0)
        # One large operator can cause an overload that is far above the capacity that is missing.
        excess = max(-int(free.sum()), -int(free[free < 0].sum()) // 2, 1)
        clusters[~shed_demand(problem, is_selected, demands, excess)] = SHED
    fill_free_capacity(problem, clusters, capacities)
