"""Contracts operators that a good placement usually co-locates, which gives a smaller problem of the same kind.

A coarse placement has exactly the expected loss and the loads of its expansion. See journal/solver-coarsening.md.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.greedy import find_tree_roots
from ridethrough.solver.problem import Problem, compute_flows, create_topology
from ridethrough.solver.search.neighborhood import CHAIN_VALUE_SHARE

_GROUP_CAPACITY_SHARE = 0.12  # of a mean live cluster
_SEGMENT_FREE_SHARE = 0.2  # of its free capacity
_MINIMUM_GROUP_COUNT = 350


class Coarsening(NamedTuple):
    problem: Problem
    groups: IntArray  # the coarse operator of each operator: `clusters[groups]` expands a coarse placement
    representatives: IntArray  # one operator of each group, which no other member consumes


def _find_segment_heads(members: IntArray, keys: IntArray, demands: IntArray, demand_limit: float) -> IntArray:
    """Split each run of `members` with one key into segments of similar demand. Return each member's segment head."""
    is_start = np.diff(keys[members], prepend=-1) != 0
    runs, demands = np.cumsum(is_start) - 1, demands[members]
    preceding = np.cumsum(demands) - demands
    totals = np.bincount(runs, demands)[runs]
    segments = (preceding - preceding[is_start][runs] + demands / 2) * np.ceil(totals / demand_limit) // totals
    is_start |= np.diff(segments, prepend=-1) != 0
    heads: IntArray = members[is_start][np.cumsum(is_start) - 1]
    return heads


def _group_operators(problem: Problem, is_selected: BoolArray, demand_limit: float, segment_limit: float) -> IntArray:
    """Return the representative of each operator's group."""
    topology, consumers, classes = problem.topology, problem.primary_consumers, problem.allowed_classes
    count, importances = problem.operator_count, problem.flows.importances
    indices = np.arange(count)
    is_exclusive = (np.diff(topology.consumer_offsets) == 1) & ~topology.is_output & is_selected
    is_mergeable = is_exclusive & is_selected[consumers] & (classes == classes[consumers])

    # A small subtree becomes a leaf, if all of it can: only a leaf may have a value.
    unmergeable = (~is_mergeable).astype(np.float64)
    unmergeable_counts = compute_flows(topology._replace(leaf_values=unmergeable), np.ones(count, bool)).input_values
    is_small = (problem.subtree_demands <= demand_limit) & (unmergeable_counts == unmergeable)
    heads = find_tree_roots(np.where(is_mergeable & is_small[consumers], consumers, indices))

    # A chain is cut into segments. A segment inherits the other inputs of its members.
    is_link = is_mergeable & ~is_small & ~problem.is_leaf & (importances > CHAIN_VALUE_SHARE * importances[consumers])
    chains = find_tree_roots(np.where(is_link, consumers, indices))
    members = np.flatnonzero(~is_small)
    members = members[np.lexsort((-problem.topological_ranks[members], chains[members]))]
    heads[members] = _find_segment_heads(members, chains, problem.demands, segment_limit)

    # The resulting leaves of one segment are merged in order of value per demand.
    members = np.flatnonzero(is_exclusive & is_small & (heads == indices))
    keys, demands = heads[consumers] * len(problem.allowed_masks) + classes, problem.flows.exclusive_demands
    members = members[np.lexsort((importances[members] / demands[members], keys[members]))]
    heads[members] = _find_segment_heads(members, keys, demands, demand_limit)
    return heads[heads]


def choose_demand_limits(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> tuple[float, float]:
    """Return the `demand_limit` and `segment_limit` for `coarsen_problem`."""
    live_count, capacity = int(np.count_nonzero(capacities)), float(capacities.sum())
    demand = float(problem.demands[is_selected].sum())
    demand_limit = min(_GROUP_CAPACITY_SHARE * capacity / live_count, demand / _MINIMUM_GROUP_COUNT)
    # Chains may have no small leaves that fill the gaps between their segments.
    return demand_limit, max(1.0, min(demand_limit / 2, _SEGMENT_FREE_SHARE * (capacity - demand) / live_count))


def coarsen_problem(problem: Problem, is_selected: BoolArray, demand_limit: float, segment_limit: float) -> Coarsening:
    """Contract selected subtrees up to about `demand_limit`, and segments of chains up to about `segment_limit`."""
    fine = problem.topology
    representatives, groups = np.unique(
        _group_operators(problem, is_selected, demand_limit, segment_limit), return_inverse=True
    )
    count = len(representatives)
    consumers, inputs = np.repeat(groups, np.diff(fine.input_offsets)), groups[fine.input_operators]
    is_kept = (consumers != inputs) & (representatives[inputs] == fine.input_operators)
    consumers, inputs = consumers[is_kept], inputs[is_kept]
    input_counts, demands = np.bincount(consumers, minlength=count), np.zeros(count, np.int64)
    np.add.at(demands, groups, fine.demands)
    order = np.argsort(problem.topological_ranks[representatives])
    topology = create_topology(input_counts, inputs[np.argsort(consumers, kind="stable")], order, demands)
    topology.leaf_values[:] = np.bincount(groups, fine.leaf_values)
    topology.output_coefficients[:] = fine.output_coefficients[representatives]
    topology.is_output[:] = fine.is_output[representatives]
    return Coarsening(problem.replace_topology(topology, representatives), groups, representatives)
