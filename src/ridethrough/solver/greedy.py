"""One-pass placement: the failure-aware greedy algorithm and the failure-oblivious spread."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel
from ridethrough.solver.packing.overloads import Constraints, build_constraints
from ridethrough.solver.problem import SHED, Problem, Topology

_ANCESTOR_LIMIT = 64
_SEPARATION_FACTOR = 8.0  # on the cost of a cluster where an operator's unplaced inputs cannot join it
_GROUP_SHARE = 1.0  # of a mean cluster: the leaves of a consumer with a larger subtree are not kept together
_SPLIT_COST = 1e3  # of splitting a sibling group: more than any hazard, and less than any overload


class Hazards(NamedTuple):
    cluster_risks: IntArray
    risk_hazards: FloatArray
    input_values: FloatArray
    primary_consumers: IntArray
    added_hazards: FloatArray  # scratch: the part of each risk's hazard that the operator would add to its paths


def create_hazards(problem: Problem) -> Hazards:
    hazards = problem.risk_hazards
    return Hazards(
        problem.cluster_risks, hazards, problem.flows.input_values, problem.primary_consumers, hazards.copy()
    )


@compile_inline
def update_added_hazards(
    topology: Topology, constraints: Constraints, hazards: Hazards, operator: int, clusters: IntArray
) -> int:
    """Set `hazards.added_hazards` for `operator`. Return the allowed class of one of its unplaced inputs, or 0."""
    cluster_risks, added_hazards = hazards.cluster_risks, hazards.added_hazards
    for risk in range(len(added_hazards)):
        added_hazards[risk] = hazards.risk_hazards[risk]
    input_class = 0
    for edge in range(topology.input_offsets[operator], topology.input_offsets[operator + 1]):
        child = topology.input_operators[edge]
        if clusters[child] == SHED:
            input_class = constraints.allowed_classes[child]
        elif hazards.input_values[child] > 0.0:
            share = hazards.input_values[child] / hazards.input_values[operator]
            for column in range(cluster_risks.shape[1]):
                risk = cluster_risks[clusters[child], column]
                added_hazards[risk] -= share * hazards.risk_hazards[risk]
    ancestor = operator
    for _ in range(_ANCESTOR_LIMIT):
        if ancestor == hazards.primary_consumers[ancestor]:
            break
        ancestor = hazards.primary_consumers[ancestor]
        for column in range(cluster_risks.shape[1] if clusters[ancestor] != SHED else 0):
            added_hazards[cluster_risks[clusters[ancestor], column]] = 0.0
    return input_class


class _Costs(NamedTuple):
    hazards: Hazards
    primary_consumers: IntArray
    is_grouped: BoolArray  # the unplaced leaves that are placed together with their primary consumer or their siblings
    group_demands: IntArray  # of each consumer's grouped leaves that are still unplaced


@compile_inline
def _assign_group(
    topology: Topology,
    constraints: Constraints,
    costs: _Costs,
    consumer: int,
    cluster: int,
    clusters: IntArray,
    free: IntArray,
) -> None:
    """Assign to `cluster` each unplaced grouped leaf of `consumer` that is allowed there and fits."""
    for edge in range(topology.input_offsets[consumer], topology.input_offsets[consumer + 1]):
        leaf = topology.input_operators[edge]
        is_member = clusters[leaf] == SHED and costs.is_grouped[leaf] and costs.primary_consumers[leaf] == consumer
        is_allowed = constraints.allowed_masks[constraints.allowed_classes[leaf], cluster]
        if is_member and is_allowed and constraints.demands[leaf] <= free[cluster]:
            clusters[leaf] = cluster
            free[cluster] -= constraints.demands[leaf]
            costs.group_demands[consumer] -= constraints.demands[leaf]


@compile_kernel
def _assign(
    topology: Topology,
    constraints: Constraints,
    costs: _Costs,
    order: IntArray,
    is_spread: bool,
    clusters: IntArray,
    free: IntArray,
) -> None:
    cluster_risks, added_hazards = costs.hazards.cluster_risks, costs.hazards.added_hazards
    for operator in order:
        if clusters[operator] != SHED:
            continue
        input_class = update_added_hazards(topology, constraints, costs.hazards, operator, clusters)
        demand, allowed_class = constraints.demands[operator], constraints.allowed_classes[operator]
        consumer = costs.primary_consumers[operator] if costs.is_grouped[operator] else operator
        costs.group_demands[consumer] -= demand * costs.is_grouped[operator]
        group_demand = demand + costs.group_demands[consumer]
        best_cluster, best_cost = SHED, np.inf
        for cluster in range(len(free)):
            if not constraints.allowed_masks[allowed_class, cluster] or constraints.capacities[cluster] < demand:
                continue
            cost = 0.0
            if free[cluster] < demand:
                cost = 1e6 * (demand - free[cluster])
            elif is_spread:
                cost = -free[cluster] / constraints.capacities[cluster]
            else:
                for column in range(cluster_risks.shape[1]):
                    cost += added_hazards[cluster_risks[cluster, column]]
                if not constraints.allowed_masks[input_class, cluster]:
                    cost *= _SEPARATION_FACTOR
                if free[cluster] < group_demand and cluster != clusters[consumer]:
                    cost += _SPLIT_COST * (1.0 - free[cluster] / group_demand)
            if cost < best_cost:
                best_cluster, best_cost = cluster, cost
        if best_cluster != SHED:
            clusters[operator] = best_cluster
            free[best_cluster] -= demand
            if group_demand > demand and free[best_cluster] > 0:
                _assign_group(topology, constraints, costs, consumer, best_cluster, clusters, free)


def assign_in_order(
    problem: Problem,
    clusters: IntArray,
    capacities: IntArray,
    order: IntArray,
    *,
    is_spread: bool = False,
    groups_siblings: bool = False,
) -> None:
    """Assign each unplaced operator of `order`, in place, to the cluster that adds the least hazard to its paths.

    With `is_spread`, choose the least utilized cluster instead. An operator that fits nowhere overloads the allowed
    cluster with the most free capacity: see `packing`. With `groups_siblings`, an operator and its leaves, or the
    leaves alone if it is placed, go to a cluster that holds all of them, or else to the one that holds the most.
    """
    is_grouped = np.zeros(problem.operator_count, bool)
    if groups_siblings:
        is_eligible = problem.is_leaf & ~find_backbone(problem, capacities, _GROUP_SHARE)[problem.primary_consumers]
        is_grouped[order] = (is_eligible & (clusters == SHED))[order]
    group_demands = np.zeros(problem.operator_count, np.int64)
    np.add.at(group_demands, problem.primary_consumers[is_grouped], problem.demands[is_grouped])
    costs = _Costs(create_hazards(problem), problem.primary_consumers, is_grouped, group_demands)
    free = capacities - problem.compute_loads(clusters)
    _assign(problem.topology, build_constraints(problem, capacities), costs, order, is_spread, clusters, free)


def find_backbone(problem: Problem, capacities: IntArray, subtree_share: float) -> BoolArray:
    """Return the non-leaf operators whose subtrees need more than `subtree_share` of a mean live cluster."""
    mean_capacity = capacities.sum() / max(1, np.count_nonzero(capacities))
    is_backbone: BoolArray = ~problem.is_leaf & (problem.subtree_demands > subtree_share * mean_capacity)
    return is_backbone


def find_tree_roots(parents: IntArray) -> IntArray:
    """Return the root of each index in the forest `parents`, in which a root is its own parent."""
    while not np.array_equal(parents[parents], parents):
        parents = parents[parents]
    return parents


def find_subtree_roots(problem: Problem, is_backbone: BoolArray) -> IntArray:
    """Return each operator's highest ancestor below the backbone, following the primary consumers."""
    indices = np.arange(problem.operator_count)
    return find_tree_roots(np.where(is_backbone[problem.primary_consumers], indices, problem.primary_consumers))


def order_operators(problem: Problem, operators: IntArray, is_backbone: BoolArray) -> IntArray:
    """Sort `operators`: the backbone by importance, then each subtree below it as a unit, by value per demand."""
    roots, importances = find_subtree_roots(problem, is_backbone)[operators], problem.flows.importances
    # Importances and densities are at most 1, so the offset of 2 separates the two kinds of operator.
    subtree_keys = np.where(
        is_backbone[operators], 2 + importances[operators], importances[roots] / problem.subtree_demands[roots]
    )
    member_keys = np.where(problem.is_leaf, problem.densities, 2 + problem.topological_ranks)[operators]
    return operators[np.lexsort((-member_keys, -problem.topological_ranks[roots], -subtree_keys))]


def order_by_difficulty(problem: Problem, operators: IntArray, capacities: IntArray) -> IntArray:
    """Sort `operators` by the live capacity that they are allowed on, and then by descending demand."""
    allowed_capacities = (problem.allowed_masks @ capacities)[problem.allowed_classes[operators]]
    return operators[np.lexsort((-problem.demands[operators], allowed_capacities))]


def compute_added_hazards(problem: Problem, root_clusters: IntArray) -> FloatArray:
    """Return, for each of `root_clusters`, the hazard of each cluster given that the root's cluster is up."""
    risk_hazards = np.tile(problem.risk_hazards, (len(root_clusters), 1))
    risk_hazards[np.arange(len(root_clusters))[:, None], problem.cluster_risks[root_clusters]] = 0.0
    hazards: FloatArray = risk_hazards[:, problem.cluster_risks.T].sum(axis=1)
    return hazards


def estimate_prices(
    problem: Problem, capacities: IntArray, is_selected: BoolArray, root_clusters: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return an estimate of the loss, and of each cluster's price per unit of capacity, for each of `root_clusters`.

    The model is fractional. The backbone fills the root's cluster and its least hazardous neighbours, and the other
    operators fill the rest in order of value density. A price is the loss that one more unit of capacity would save.
    """
    is_backbone = find_backbone(problem, capacities, 0.4) & is_selected
    leaves = problem.density_order[::-1]
    leaves = leaves[(problem.is_leaf & is_selected)[leaves]]
    backbone_demand, total_demand = problem.demands[is_backbone].sum(), problem.demands[is_selected].sum()
    leaf_demands = problem.demands[leaves] * ((total_demand - backbone_demand) / problem.demands[leaves].sum())
    values = problem.flows.importances[leaves]
    demand_sums = backbone_demand + np.concatenate([[0.0], np.cumsum(leaf_demands)])

    rows = np.arange(len(root_clusters))[:, None]
    hazards = compute_added_hazards(problem, root_clusters)
    ranking = np.argsort(hazards, axis=1)
    hazards, capacity_sums = hazards[rows, ranking], np.cumsum(capacities[ranking], axis=1)
    remaining_values = values.sum() - np.interp(capacity_sums, demand_sums, np.concatenate([[0.0], np.cumsum(values)]))
    steps = np.diff(hazards, axis=1, append=hazards[:, -1:])
    losses = values.sum() * problem.cluster_hazards[root_clusters] + (steps * remaining_values).sum(axis=1)
    savings = steps * np.interp(capacity_sums, demand_sums[1:], values / leaf_demands, right=0.0)
    prices = np.empty_like(savings)
    prices[rows, ranking] = np.cumsum(savings[:, ::-1], axis=1)[:, ::-1]
    return losses, prices


def rank_root_clusters(problem: Problem, capacities: IntArray, is_selected: BoolArray, root: int) -> IntArray:
    """Return up to 64 clusters that can hold the operator `root`, by ascending estimated loss."""
    is_allowed = problem.allowed_masks[problem.allowed_classes[root]]
    candidates = np.flatnonzero(is_allowed & (capacities >= problem.demands[root]))
    candidates = candidates[np.argsort(problem.cluster_hazards[candidates], kind="stable")[:64]]
    return candidates[np.argsort(estimate_prices(problem, capacities, is_selected, candidates)[0], kind="stable")]


def find_root(problem: Problem, is_selected: BoolArray) -> int:
    """Return the most important of the selected outputs."""
    return int(np.argmax(np.where(is_selected & problem.topology.is_output, problem.flows.importances, -1.0)))
