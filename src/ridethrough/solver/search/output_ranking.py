"""Ranks assignments of several outputs to clusters with a fractional model that is far cheaper than annealing.

An item is the operators of one output that have a similar value per demand. In descending order of that density, each
item takes the free capacity that adds the least hazard to its output's cluster. Only the outputs' restrictions apply.
"""

import itertools
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.greedy import compute_added_hazards, find_backbone, find_subtree_roots, rank_root_clusters
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import Problem
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.flows.hubs import compute_crossing_weights

_CLUSTERS_PER_OUTPUT = 16
_BEAM_WIDTH = 8
_BIN_COUNT = 64
_BINS_PER_OCTAVE = 4
_SUBTREE_SHARE = 0.25


class _Items(NamedTuple):
    outputs: IntArray
    demands: FloatArray
    densities: FloatArray


@compile_kernel
def _add_fill_losses(
    items: _Items,
    capacities: IntArray,
    added_hazards: FloatArray,
    preferences: IntArray,
    assignments: IntArray,
    losses: FloatArray,
    free: FloatArray,
    cursors: IntArray,
) -> None:
    for row in range(len(assignments)):
        for cluster in range(len(free)):
            free[cluster] = capacities[cluster]
        for item in range(len(items.outputs)):
            output, demand = items.outputs[item], items.demands[item]
            root = assignments[row, output]
            while demand > 0.0 and cursors[row, output] < len(free):
                cluster = preferences[root, cursors[row, output]]
                amount = demand if demand < free[cluster] else free[cluster]
                losses[row] += amount * items.densities[item] * added_hazards[root, cluster]
                free[cluster] -= amount
                demand -= amount
                cursors[row, output] += demand > 0.0


def _build_items(problem: Problem, capacities: IntArray, is_selected: BoolArray, outputs: IntArray) -> _Items:
    """Return the items by descending density. Outputs share an operator's demand in proportion to its value to them."""
    roots = find_subtree_roots(problem, find_backbone(problem, capacities, _SUBTREE_SHARE))
    densities = problem.flows.importances[roots] / np.bincount(roots, problem.demands)[roots]
    octaves = -np.log2(np.maximum(densities / max(densities.max(), 1e-300), 1e-30))
    bins = np.minimum(_BINS_PER_OCTAVE * octaves, _BIN_COUNT - 1).astype(np.int64)
    shares = np.zeros((len(outputs), problem.operator_count))
    for row, output in enumerate(outputs[1:], 1):
        weights = compute_crossing_weights(problem, is_selected, output)
        np.divide(weights, problem.flows.importances, out=shares[row], where=weights > 0)
    shares /= np.maximum(shares.sum(axis=0), 1.0)
    shares[0] = is_selected - shares.sum(axis=0)  # includes the outputs that are not in `outputs`
    keys, demands = (bins * len(outputs) + np.arange(len(outputs))[:, None]).ravel(), shares * problem.demands
    item_demands, item_values = np.bincount(keys, demands.ravel()), np.bincount(keys, (demands * densities).ravel())
    kept = np.flatnonzero(item_demands > 0)
    return _Items(kept % len(outputs), item_demands[kept].astype(np.float64), item_values[kept] / item_demands[kept])


def _list_neighbors(assignments: IntArray, choices: list[IntArray]) -> IntArray:
    """Return the assignments that move one output to another of its `choices`, or exchange two outputs."""
    neighbors = []
    for column, values in enumerate(choices):
        neighbors.append(np.repeat(assignments, len(values), axis=0))
        neighbors[-1][:, column] = np.tile(values, len(assignments))
    for first, second in itertools.combinations(range(len(choices)), 2):
        neighbors.append(assignments.copy())
        neighbors[-1][:, [first, second]] = assignments[:, [second, first]]
    return np.concatenate(neighbors)


def rank_output_clusters(
    problem: Problem, capacities: IntArray, is_selected: BoolArray, outputs: IntArray, budget: Budget
) -> IntArray:
    """Return distinct rows of one allowed cluster for each of at most 8 `outputs`, by ascending estimated loss."""
    rankings = [rank_root_clusters(problem, capacities, is_selected, output) for output in outputs]
    clusters = np.unique(np.concatenate([ranking[:_CLUSTERS_PER_OUTPUT] for ranking in rankings]))
    choices = [np.searchsorted(clusters, ranking[:_CLUSTERS_PER_OUTPUT]) for ranking in rankings]
    is_allowed = np.array([np.isin(clusters, ranking) for ranking in rankings])
    items, hazards = _build_items(problem, capacities, is_selected, outputs), compute_added_hazards(problem, clusters)
    preferences, free = np.argsort(hazards, axis=1, kind="stable"), np.empty(len(capacities))
    columns, assignments = np.arange(len(outputs)), np.array([[values[0] for values in choices]])
    for _ in range(len(outputs) + 1):
        assignments = _list_neighbors(assignments[:_BEAM_WIDTH], choices)
        assignments = assignments[is_allowed[columns, assignments].all(axis=1)]
        assignments = assignments[np.unique(assignments @ len(clusters) ** columns, return_index=True)[1]]
        losses = (problem.cluster_hazards[clusters[assignments]] * problem.flows.importances[outputs]).sum(axis=1)
        _add_fill_losses(items, capacities, hazards, preferences, assignments, losses, free, np.zeros_like(assignments))
        assignments = assignments[np.argsort(losses, kind="stable")]
        if budget.is_exhausted():
            break
    rows: IntArray = clusters[assignments]
    return rows
