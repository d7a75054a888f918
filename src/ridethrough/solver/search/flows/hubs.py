"""The few operators that most paths cross. Their clusters decide most of the loss, and moves rarely change them."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.problem import Problem, compute_flows

_HUB_COUNT = 32
_ANCHOR_LIMIT = 8
_ANCHOR_IMPORTANCE_SHARE = 1 / 8  # of the most important hub
_COMMUNITY_COUPLING = 0.5


class Hubs(NamedTuple):
    operators: IntArray  # by descending importance
    couplings: FloatArray  # for two hubs: the share of the more important one's paths that cross both
    anchors: IntArray  # important hubs that share few paths with each other
    communities: IntArray  # for each hub: the index of the anchor that half of its paths cross, or -1


def compute_crossing_weights(problem: Problem, is_selected: BoolArray, operator: int) -> FloatArray:
    """Return, for each operator, the weight of the selected paths that cross both it and `operator`."""
    topology, is_operator = problem.topology, np.arange(problem.operator_count) == operator
    downstream = topology._replace(leaf_values=is_operator * problem.flows.input_values[operator])
    upstream = topology._replace(output_coefficients=is_operator * problem.flows.output_weights[operator])
    weights: FloatArray = np.maximum(*(compute_flows(part, is_selected).importances for part in (downstream, upstream)))
    return weights


def find_hubs(problem: Problem, is_selected: BoolArray) -> Hubs:
    selected = np.flatnonzero(is_selected)
    operators = selected[np.lexsort((-problem.topological_ranks[selected], -problem.flows.importances[selected]))]
    operators = operators[:_HUB_COUNT]
    importances = problem.flows.importances[operators] + 1e-300
    weights = np.array([compute_crossing_weights(problem, is_selected, hub)[operators] for hub in operators])
    anchors, communities = [0], np.zeros(len(operators), np.int64)
    for rank in range(1, len(operators)):
        shares = weights[anchors, rank] / importances[rank]
        communities[rank] = shares.argmax() if shares.max() >= _COMMUNITY_COUPLING else -1
        is_important = importances[rank] >= _ANCHOR_IMPORTANCE_SHARE * importances[0]
        if shares.sum() < _COMMUNITY_COUPLING and is_important and len(anchors) < _ANCHOR_LIMIT:
            communities[rank] = len(anchors)
            anchors.append(rank)
    return Hubs(operators, weights / np.maximum.outer(importances, importances), operators[anchors], communities)
