"""The reaction to a change in live capacity: place the displaced operators, shed, and restore."""

from functools import partial

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.greedy import (
    assign_in_order,
    find_backbone,
    find_root,
    order_by_difficulty,
    order_operators,
    rank_root_clusters,
)
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.packing.machines import Packing
from ridethrough.solver.packing.overloads import evict_overflow, find_placeable, order_moves
from ridethrough.solver.packing.shedding import (
    MINIMUM_RESTORE_GAIN,
    fill_free_capacity,
    find_connected,
    shed_demand,
    shed_overloads,
)
from ridethrough.solver.packing.tight import search_ejections
from ridethrough.solver.problem import SHED, Problem, count_moves
from ridethrough.solver.repair.refinement import refine_repair
from ridethrough.solver.repair.repacking import repair_packing

MOVE_LIMIT = 0.1  # survivors that a repair may move without shedding, as a share of all operators
_SUBTREE_SHARE = 0.3
_LARGE_SHARE = 0.05  # of its allowed live capacity; shedding by value per demand is near optimal for smaller operators
_EXCLUSION_WORK_LIMIT = 400  # attempts times operators
_REPACKING_WORK_LIMIT = 200_000


def _place_for_loss(problem: Problem, survivors: IntArray, capacities: IntArray, is_selected: BoolArray) -> IntArray:
    """Give the displaced backbone the best clusters, even full ones, then place each subtree near its consumers."""
    is_backbone = find_backbone(problem, capacities, _SUBTREE_SHARE)
    is_protected = is_backbone | (problem.allowed_classes != 0)
    clusters = survivors.copy()
    displaced_backbone = np.flatnonzero(is_selected & is_backbone & (survivors == SHED))
    if len(displaced_backbone):
        is_evictable = ~is_backbone & (problem.densities < np.median(problem.densities[displaced_backbone]) / 2)
        clusters[is_evictable] = SHED
        root = find_root(problem, is_selected)
        if root in displaced_backbone:
            clusters[root] = rank_root_clusters(problem, capacities, is_selected, root)[0]
        assign_in_order(problem, clusters, capacities, order_operators(problem, displaced_backbone, is_backbone))
        clusters[is_evictable] = survivors[is_evictable]
        evict_overflow(problem, clusters, capacities, is_protected)
    pending = np.flatnonzero(is_selected & (clusters == SHED))
    assign_in_order(problem, clusters, capacities, order_operators(problem, pending, is_backbone), groups_siblings=True)
    shed_overloads(problem, clusters, capacities, order_moves(problem, clusters == survivors))
    return clusters


def _place_for_fit(problem: Problem, survivors: IntArray, capacities: IntArray, is_selected: BoolArray) -> IntArray:
    """Place the most constrained operators first, and make room by moving few, large survivors."""
    clusters = survivors.copy()
    pending = np.flatnonzero(is_selected & (clusters == SHED))
    assign_in_order(problem, clusters, capacities, order_by_difficulty(problem, pending, capacities))
    shed_overloads(problem, clusters, capacities, np.lexsort((-problem.demands, survivors != SHED)))
    return clusters


def repair_machines(
    problem: Problem,
    previous: IntArray,
    capacities: IntArray,
    machines: IntArray | None = None,
    is_pinned: BoolArray | None = None,
) -> Packing:
    """`repair_packing`, from better clusters for a displaced backbone and its subtrees if nothing is then shed."""
    survivors = np.where(problem.find_runnable(previous, capacities), previous, SHED)
    is_all = np.ones(problem.operator_count, np.bool_)
    pinned = problem if is_pinned is None else problem.pin_operators(np.where(is_pinned, survivors, SHED))
    fits = (problem.column_demands.sum(axis=0) <= problem.compute_column_capacities(capacities).sum(axis=0)).all()
    is_displaced = find_backbone(problem, capacities, _SUBTREE_SHARE) & (survivors != previous)
    if fits and is_displaced.any() and find_placeable(pinned, capacities).all():
        start = _place_for_loss(pinned, survivors, capacities, is_all)
        if (start != SHED).all() and count_moves(survivors, start) <= MOVE_LIMIT * problem.operator_count:
            packing = Packing(problem, capacities, start, machines, is_pinned)
            if packing.insert_all(is_all, 0):
                return packing
    return repair_packing(problem, previous, capacities, machines, is_pinned)


def _rank_placement(problem: Problem, survivors: IntArray, clusters: IntArray) -> tuple[float, int, int]:
    is_placed = clusters != SHED
    return compute_live_value(problem, is_placed), int(is_placed.sum()), -count_moves(survivors, clusters)


def complete_placement(problem: Problem, survivors: IntArray, capacities: IntArray) -> IntArray:
    """Extend the partial placement `survivors` to a valid one that keeps as much value as it can."""
    if problem.resources is not None:
        return repair_machines(problem, survivors, capacities).get_clusters()
    is_placeable = find_connected(problem, find_placeable(problem, capacities))
    clusters = _place_by_density(problem, survivors, capacities, is_placeable)
    if np.array_equal(clusters != SHED, is_placeable):
        return clusters
    allowed_capacities = problem.allowed_masks @ capacities
    class_demands = np.bincount(problem.allowed_classes, problem.demands * is_placeable, len(allowed_capacities))
    if class_demands.sum() <= capacities.sum() and (class_demands <= allowed_capacities).all():
        packed = search_ejections(problem, clusters, capacities, is_placeable, _REPACKING_WORK_LIMIT)
        if packed is not None:
            return packed
    # One large operator can crowd out more value than it carries, even its own inputs.
    shares = is_placeable * problem.demands / np.maximum(allowed_capacities[problem.allowed_classes], 1)
    largest = np.argsort(-shares, kind="stable")[: max(2, _EXCLUSION_WORK_LIMIT // problem.operator_count)]
    candidates = [clusters]
    for operator in largest[shares[largest] > _LARGE_SHARE]:
        is_included = find_connected(problem, is_placeable & (np.arange(problem.operator_count) != operator))
        candidates.append(_place_by_density(problem, survivors, capacities, is_included))
    return max(candidates, key=partial(_rank_placement, problem, survivors))


def _place_by_density(problem: Problem, survivors: IntArray, capacities: IntArray, is_placeable: BoolArray) -> IntArray:
    """Place the operators `is_placeable`, without the subtrees of least value per demand if they do not all fit."""
    excess = int(problem.demands @ is_placeable) - int(capacities.sum())
    is_selected = shed_demand(problem, is_placeable, problem.demands, excess) if excess > 0 else is_placeable
    survivors = np.where(is_selected, survivors, SHED)
    clusters = _place_for_loss(problem, survivors, capacities, is_selected)
    is_placed = clusters != SHED
    if np.array_equal(is_placed, is_placeable):
        if count_moves(survivors, clusters) <= MOVE_LIMIT * problem.operator_count:
            return clusters
    elif excess > 0 and problem.demands @ is_placed >= 0.99 * capacities.sum():
        return clusters
    alternative = _place_for_fit(problem, survivors, capacities, is_selected)
    return max(clusters, alternative, key=partial(_rank_placement, problem, survivors))


def _restore_operators(problem: Problem, clusters: IntArray, capacities: IntArray) -> IntArray | None:
    """Return a placement that keeps significantly more than the valid placement `clusters`, or None."""
    is_placed = clusters != SHED
    if is_placed.all():
        return None
    candidate = complete_placement(problem, clusters, capacities)
    is_restored = candidate != SHED
    factor = 1 + MINIMUM_RESTORE_GAIN
    if is_restored.all() or compute_live_value(problem, is_restored) > factor * compute_live_value(problem, is_placed):
        return candidate
    return None


def select_survivors(problem: Problem, clusters: IntArray, capacities: IntArray) -> IntArray:
    """Return `clusters` without the operators that can no longer run there, or no longer fit."""
    survivors = np.where(problem.find_runnable(clusters, capacities), clusters, SHED).astype(np.int64)
    evict_overflow(problem, survivors, capacities, np.zeros(problem.operator_count, bool))
    return survivors


def repair(problem: Problem, previous: IntArray, capacities: IntArray, *, refine: bool = True) -> IntArray:
    """Return a valid placement for the live `capacities` that is near `previous`, or `previous` itself.

    It first maximizes the value kept, then minimizes the expected loss. Every placed operator is on a placed path from
    a leaf to an output. The result is deterministic, and a second repair of it returns it unchanged.

    `refine=False` keeps the same value in about a fifth of the time, at a higher expected loss from the next failure.
    """
    capacities = np.array(capacities, np.int64)
    if problem.resources is not None:
        return complete_placement(problem, previous, capacities)
    survivors = select_survivors(problem, previous, capacities)
    is_placed = survivors != SHED
    is_intact = np.array_equal(survivors, previous) and np.array_equal(find_connected(problem, is_placed), is_placed)
    clusters, move_limit = survivors, int(MOVE_LIMIT * problem.operator_count)
    if is_intact:
        fill_free_capacity(problem, clusters, capacities)
        extended = _restore_operators(problem, clusters, capacities)
    else:
        extended = complete_placement(problem, survivors, capacities)
    # Iterating to a fixed point is what makes the repair idempotent.
    while extended is not None:
        clusters = refine_repair(problem, survivors, extended, capacities, move_limit) if refine else extended
        fill_free_capacity(problem, clusters, capacities)  # the refinement's moves merge gaps
        extended = _restore_operators(problem, clusters, capacities)
    return previous if np.array_equal(clusters, previous) else clusters
