"""An approximation algorithm for trees. journal/solver-guarantees.md states and proves its two guarantees.

The trunk, the operators with the largest subtrees, goes on the root's cluster. The other operators are sequenced by
Horn's rule (densest subtree first) and fill the clusters in order of their loss, given that the root's cluster is up.
Any other graph is placed along its spanning forest of primary consumers, without a guarantee.
"""

import heapq
import time
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.solver.bounds.relaxation import rank_clusters
from ridethrough.solver.greedy import assign_in_order, find_root
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.packing.overloads import Constraints, apply_ejection_chains, build_constraints
from ridethrough.solver.problem import SHED, Problem

_CLUSTER_LIMIT = 1024  # above it, the root is tried only on the most reliable clusters
_HEURISTIC_ROOT_COUNT = 4
_HEURISTIC_CLASS_WIDTHS = (np.inf, 2.0, 1.0)


class _Forest(NamedTuple):
    root: int
    parents: IntArray  # an operator without a consumer is its own parent
    weights: FloatArray  # in a tree, non-zero only for leaves
    subtree_demands: IntArray
    peak_densities: FloatArray  # the highest weight per demand of a connected set that starts at the operator
    preorder_keys: IntArray


class _Sequence(NamedTuple):
    trunk: IntArray  # the root first
    operators: IntArray  # the others, each after its parent
    end_demands: FloatArray  # the demand of the trunk and of `operators[: i + 1]`
    remaining_weights: FloatArray  # the weight of `operators[i:]`


class _Ranking(NamedTuple):
    clusters: IntArray  # the root's first
    losses: FloatArray
    nominal_ranks: IntArray  # of each of `_Sequence.operators`, if capacity could be pooled across clusters


def _build_forest(problem: Problem) -> _Forest:
    count, parents, importances = problem.operator_count, problem.primary_consumers, problem.flows.importances
    has_parent = parents != np.arange(count)
    weights = np.maximum(0.0, importances - np.bincount(parents, importances * has_parent, count))
    order, parent_list = problem.topology.topological_order.tolist(), parents.tolist()
    weight_list, demands, subtree_demands = weights.tolist(), problem.demands.tolist(), problem.demands.tolist()
    peak_densities, keys = [0.0] * count, [0] * count
    heaps: dict[int, list[tuple[float, float, int]]] = {}  # the blocks below an operator: -density, weight, demand
    for operator in order:
        heap, weight, demand = heaps.pop(operator, []), weight_list[operator], demands[operator]
        while heap and -heap[0][0] >= weight / demand:
            _, block_weight, block_demand = heapq.heappop(heap)
            weight, demand = weight + block_weight, demand + block_demand
        peak_densities[operator] = weight / demand
        heapq.heappush(heap, (-weight / demand, weight, demand))
        if (parent := parent_list[operator]) != operator:
            keys[operator] = subtree_demands[parent]
            subtree_demands[parent] += subtree_demands[operator]
            smaller, heaps[parent] = sorted((heap, heaps.get(parent, [])), key=len)
            for block in smaller:
                heapq.heappush(heaps[parent], block)
    for operator in reversed(order):
        keys[operator] += keys[parent_list[operator]]
    root = find_root(problem, np.ones(count, bool))
    return _Forest(root, parents, weights, np.array(subtree_demands), np.array(peak_densities), np.array(keys))


def _follow_parents(parents: IntArray, is_linked: BoolArray, values: FloatArray) -> tuple[IntArray, FloatArray]:
    """Return each operator's last ancestor along the links in `is_linked`, and the least value on the way."""
    ancestors = np.where(is_linked, parents, np.arange(len(parents)))
    while True:
        values = np.minimum(values, values[ancestors])
        if np.array_equal(ancestors[ancestors], ancestors):
            return ancestors, values
        ancestors = ancestors[ancestors]


def _build_sequence(problem: Problem, forest: _Forest, branch_demand_limit: float) -> _Sequence:
    is_trunk = forest.subtree_demands > branch_demand_limit
    is_trunk[forest.root] = True
    trunk, operators = np.flatnonzero(is_trunk), np.flatnonzero(~is_trunk)
    trunk = trunk[np.lexsort((-problem.flows.importances[trunk], trunk != forest.root))]
    _, densities = _follow_parents(forest.parents, ~is_trunk[forest.parents], forest.peak_densities)
    operators = operators[np.lexsort((forest.preorder_keys[operators], -densities[operators]))]
    end_demands = problem.demands[trunk].sum() + np.cumsum(problem.demands[operators], dtype=np.float64)
    return _Sequence(trunk, operators, end_demands, np.cumsum(np.append(forest.weights[operators], 0.0)[::-1])[::-1])


def _iterate_rankings(
    sequence: _Sequence, orders: IntArray, losses: FloatArray, capacities: IntArray, root_demand: int
) -> Iterator[_Ranking]:
    """Yield the rows of `rank_clusters` whose root cluster holds `root_demand`, by increasing nominal loss."""
    rows = np.flatnonzero(capacities[orders[:, 0]] >= root_demand)
    prefix_capacities = np.cumsum(capacities[orders[rows, :-1]], axis=1, dtype=np.float64)
    remaining_weights = sequence.remaining_weights[np.searchsorted(sequence.end_demands, prefix_capacities, "right")]
    for index in np.argsort(losses[rows, 0] + (np.diff(losses[rows]) * remaining_weights).sum(axis=1)):
        nominal_ranks = np.searchsorted(prefix_capacities[index], sequence.end_demands)
        yield _Ranking(orders[rows[index]], losses[rows[index]], nominal_ranks)


def _classify_ranks(losses: FloatArray, rank_weights: FloatArray, class_width: float) -> FloatArray:
    """Round each rank's added loss up to a grid of ratio exp(`class_width`), with the offset that costs least."""
    if class_width == np.inf:
        return np.zeros(len(losses))
    exponents, fractions = np.divmod(np.log(np.maximum(losses - losses[0], 1e-300)) / class_width, 1.0)
    order = np.argsort(fractions)
    sums = np.cumsum((rank_weights * np.exp(class_width * exponents))[order])
    costs = np.exp(class_width * fractions[order]) * (sums + np.exp(class_width) * (sums[-1] - sums))
    classes: FloatArray = exponents + (fractions > fractions[order[costs.argmin()]])
    return classes


def _group_operators(
    problem: Problem, forest: _Forest, sequence: _Sequence, ranking: _Ranking, class_width: float
) -> tuple[IntArray, IntArray]:
    """Return the non-trunk operators in packing order, and the sizes of their connected groups of equal class."""
    operators = sequence.operators
    if class_width == 0 or len(operators) == 0:
        return operators, np.ones(len(operators), np.int64)
    rank_weights = np.bincount(ranking.nominal_ranks, forest.weights[operators], len(ranking.losses))
    classes = np.full(problem.operator_count, np.nan)
    classes[operators] = _classify_ranks(ranking.losses, rank_weights.astype(float), class_width)[ranking.nominal_ranks]
    groups = _follow_parents(forest.parents, classes == classes[forest.parents], classes)[0][operators]
    weights = np.bincount(groups, forest.weights[operators])[groups]
    densities = weights / np.bincount(groups, problem.demands[operators])[groups]
    order = np.lexsort((groups, -densities, classes[operators]))
    return operators[order], np.diff(np.flatnonzero(np.diff(groups[order], prepend=-1, append=-1)))


@compile_kernel
def _assign_first_fit(
    constraints: Constraints, order: IntArray, offsets: IntArray, ranking: IntArray, clusters: IntArray, free: IntArray
) -> None:
    """Put each group on the first cluster that holds it. Split a group that fits nowhere into single operators."""
    for group in range(len(offsets) - 1):
        start, end = offsets[group], offsets[group + 1]
        while start < offsets[group + 1]:
            demand = 0
            for position in range(start, end):
                demand += constraints.demands[order[position]]
            for cluster in ranking:
                position = start
                while position < end and free[cluster] >= demand:
                    if not constraints.allowed_masks[constraints.allowed_classes[order[position]], cluster]:
                        break
                    position += 1
                if position == end:
                    free[cluster] -= demand
                    for position in range(start, end):
                        clusters[order[position]] = cluster
                    break
            if clusters[order[start]] != SHED or end == start + 1:
                start = end
            end = start + 1


def _iterate_candidates(
    problem: Problem, forest: _Forest, capacities: IntArray, deadline: float
) -> Iterator[tuple[_Sequence, _Ranking, float]]:
    """Yield the sequences, rankings and class widths that the guarantees need, then others until `deadline`."""
    root_demand = int(problem.demands[forest.root])
    roots = np.flatnonzero(problem.allowed_masks[problem.allowed_classes[forest.root]] & (capacities >= root_demand))
    roots = roots[
        np.argsort(problem.cluster_hazards[roots])[: max(1, _CLUSTER_LIMIT**2 // int(np.count_nonzero(capacities)))]
    ]
    orders, losses = rank_clusters(problem, np.flatnonzero(capacities > 0), roots)
    largest_limit = int(min(capacities.max(), 2 * forest.subtree_demands.max()))
    limits = [
        2**exponent for exponent in range(int(problem.demands.min()).bit_length() - 1, largest_limit.bit_length())
    ]
    sequences = [_build_sequence(problem, forest, limit) for limit in limits]

    is_tree = problem.topology.is_output.sum() == 1 and problem.output_path_counts.max() == 1
    guaranteed = [(_build_sequence(problem, forest, np.inf), int(problem.demands.max()), 0.0)]
    guaranteed += [(sequence, limit, 1.0) for sequence, limit in zip(sequences, limits, strict=True)]
    for sequence, group_demand_limit, class_width in guaranteed:
        reduced = np.maximum(capacities - (group_demand_limit - 1), 0)
        if reduced.sum() >= problem.demands.sum() or class_width == 0:
            rankings = _iterate_rankings(sequence, orders, losses, reduced, int(problem.demands[sequence.trunk].sum()))
            if ranking := next(rankings, None):
                yield sequence, ranking, class_width
                if not is_tree and time.perf_counter() >= deadline:
                    return

    # The best branch limit is usually about half of a cluster.
    typical_limit = capacities.sum() / np.count_nonzero(capacities) / 2
    sequences = [sequences[index] for index in np.argsort(np.abs(np.log(np.array(limits) / typical_limit)))[:5]]
    iterators = [_iterate_rankings(sequence, orders, losses, capacities, root_demand) for sequence in sequences]
    for _, root_rankings in zip(range(_HEURISTIC_ROOT_COUNT), zip(*iterators, strict=True), strict=False):
        for class_width in _HEURISTIC_CLASS_WIDTHS:
            for sequence, ranking in zip(sequences, root_rankings, strict=True):
                yield sequence, ranking, class_width
                if time.perf_counter() >= deadline:
                    return


def iterate_tree_placements(problem: Problem, capacities: IntArray, deadline: float) -> Iterator[IntArray]:
    """Yield each candidate placement. An operator that found no cluster is `SHED`."""
    forest, constraints = _build_forest(problem), build_constraints(problem, capacities)
    for sequence, ranking, class_width in _iterate_candidates(problem, forest, capacities, deadline):
        operators, group_sizes = _group_operators(problem, forest, sequence, ranking, class_width)
        order = np.concatenate([sequence.trunk, operators])
        offsets = compute_offsets(np.concatenate([np.ones_like(sequence.trunk), group_sizes]))
        clusters = np.full(problem.operator_count, SHED)
        _assign_first_fit(constraints, order, offsets, ranking.clusters, clusters, capacities.copy())
        yield clusters


def solve_tree(problem: Problem, capacities: IntArray, *, time_limit: float) -> IntArray:
    """Return the best candidate. If none is complete, the operators that found no cluster are `SHED`.

    For a tree, the candidates that carry the guarantees are evaluated even if `time_limit` is 0.
    """
    deadline = time.perf_counter() + time_limit
    best_clusters, best_key = np.full(problem.operator_count, SHED), (True, np.inf)
    if problem.operator_count == 0 or not capacities.any():
        return best_clusters
    for clusters in iterate_tree_placements(problem, capacities, deadline):
        if (clusters == SHED).any():
            completed = clusters.copy()
            assign_in_order(problem, completed, capacities, np.flatnonzero(clusters == SHED))
            if not apply_ejection_chains(problem, completed, capacities, problem.density_order).any():
                clusters = completed
        key = bool((clusters == SHED).any()), compute_expected_loss(problem, clusters)
        if key < best_key:
            best_clusters, best_key = clusters, key
    return best_clusters
