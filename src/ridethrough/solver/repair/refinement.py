"""Lowers the expected loss of a repair with a fixed, small amount of work. See journal/solver-repair.md."""

import math

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.solver.greedy import (
    assign_in_order,
    compute_added_hazards,
    estimate_prices,
    find_backbone,
    find_root,
    find_subtree_roots,
    order_operators,
    rank_root_clusters,
)
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.packing.overloads import apply_ejection_chains, order_moves
from ridethrough.solver.problem import SHED, Problem, count_moves
from ridethrough.solver.search.annealing import Annealer, build_instance
from ridethrough.solver.search.budget import Budget

_VARIANTS = ((1.0, 0), (0.3, 1))  # the subtree share, and the rank of the cluster for a displaced root
_VARIANT_NODE_LIMIT = 20  # forest nodes per operator, above which scoring each variant exactly takes too long
_RELEASE_SHARE = 0.75  # of the move limit; the rest is left for ejection chains and the descent
_WORK_PER_OPERATOR = 500
_MOVE_COST = 1.0  # of a survivor, in units of the mean loss per operator; a rebalance makes the moves that gain less


def _reassign_with_survivors(
    problem: Problem, survivors: IntArray, capacities: IntArray, release_count: int, share: float, root_rank: int
) -> IntArray | None:
    """Rerun the greedy algorithm on the displaced operators and the survivors whose clusters are most overpriced."""
    is_selected = np.ones(problem.operator_count, bool)
    is_backbone, root = find_backbone(problem, capacities, share), find_root(problem, is_selected)
    root_cluster = survivors[[root]]
    if survivors[root] == SHED:
        root_cluster = rank_root_clusters(problem, capacities, is_selected, root)[: root_rank + 1][-1:]
    [prices] = estimate_prices(problem, capacities, is_selected, root_cluster)[1]
    [hazards] = compute_added_hazards(problem, root_cluster)
    densities = (problem.flows.importances / problem.subtree_demands)[find_subtree_roots(problem, is_backbone)]
    grid = np.append(np.sort(densities)[:: 1 + len(densities) // 64], densities.max())
    least_costs = np.interp(densities, grid, (grid[:, None] * hazards + prices)[:, capacities > 0].min(axis=1))
    regrets = densities * hazards[survivors] + prices[survivors] - least_costs
    candidates = np.flatnonzero((survivors != SHED) & ~is_backbone & (regrets > 0))

    clusters = survivors.copy()
    clusters[candidates[np.argsort(-regrets[candidates], kind="stable")[:release_count]]] = SHED
    clusters[root] = root_cluster[0]
    pending = np.flatnonzero(clusters == SHED)
    assign_in_order(problem, clusters, capacities, order_operators(problem, pending, is_backbone), groups_siblings=True)
    is_saturated = apply_ejection_chains(problem, clusters, capacities, order_moves(problem, clusters == survivors))
    return None if is_saturated.any() else clusters


def refine_repair(
    problem: Problem, survivors: IntArray, clusters: IntArray, capacities: IntArray, move_limit: int
) -> IntArray:
    """Return a placement of the same operators as `clusters` that moves at most `move_limit` of `survivors`.

    If `clusters` already moves more, the result moves no more than it does.
    """
    is_selected = clusters != SHED
    displaced_count = int(np.count_nonzero(is_selected & (survivors == SHED)))
    if displaced_count == 0:
        return clusters
    move_limit = min(move_limit, displaced_count)  # a small failure causes a small change
    loss_scale = float(problem.cluster_hazards[clusters[is_selected]].mean())
    if is_selected.all() and problem.output_path_counts.mean() <= _VARIANT_NODE_LIMIT:
        loss_scale = compute_expected_loss(problem, clusters)
        for variant in _VARIANTS:
            other = _reassign_with_survivors(problem, survivors, capacities, int(_RELEASE_SHARE * move_limit), *variant)
            if other is None or count_moves(survivors, other) > move_limit:
                continue
            added_move_share = max(0, count_moves(survivors, other) - count_moves(survivors, clusters)) / len(clusters)
            if (loss := compute_expected_loss(problem, other)) < loss_scale * (1 - _MOVE_COST * added_move_share):
                clusters, loss_scale = other, loss

    is_visited = clusters != survivors
    is_visited[problem.primary_consumers[is_visited]] = True
    instance = build_instance(
        problem,
        capacities,
        is_selected,
        homes=np.where(is_selected, survivors, SHED),
        loss_scale=loss_scale,
        move_cost=_MOVE_COST,
        move_limit=move_limit,
        is_visited=is_visited & is_selected,
    )
    budget = Budget(math.inf, work=_WORK_PER_OPERATOR * (displaced_count + 20))
    return Annealer(instance, create_random_state(0)).polish(clusters, budget)
