"""Replication: a standby is reserved capacity for an operator on a second cluster. See journal/solver-standbys.md."""

from functools import cache

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.packing.overloads import evict_overflow
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.goal import compute_failure_costs

EXACT_RISK_LIMIT = 12  # with at most this many clusters and domains, every failure state is enumerated


def _rank_standby_clusters(problem: Problem, primary: int, allowed_class: int, free: IntArray) -> list[int]:
    """Return the clusters for a standby of an operator on the cluster `primary`, the best last.

    A standby shares no failure domain with its primary, except those that contain every allowed cluster.
    """
    is_allowed = problem.allowed_masks[allowed_class]
    is_candidate = is_allowed & (free > 0)
    is_candidate[primary] = False
    for risk in problem.cluster_risks[primary]:
        is_member = (problem.cluster_risks == risk).any(axis=1)
        if risk != len(problem.risk_survivals) - 1 and not is_member[is_allowed].all():
            is_candidate &= ~is_member
    candidates = np.flatnonzero(is_candidate)
    return list(candidates[np.argsort(-problem.cluster_hazards[candidates], kind="stable")].tolist())


def choose_standbys(problem: Problem, clusters: IntArray, capacities: IntArray, budget: float) -> IntArray:
    """Return each operator's standby cluster or -1, in order of `compute_failure_costs` per unit of demand.

    Standbys use only free capacity, and at most `budget` times the total demand.
    """
    standbys = np.full(problem.operator_count, SHED)
    free = capacities - problem.compute_loads(clusters)
    remaining = int(budget * problem.demands.sum())
    operators = np.flatnonzero((clusters != SHED) & (problem.demands <= remaining))
    gains = (compute_failure_costs(problem, clusters) / problem.demands)[operators]
    operators = operators[np.lexsort((-problem.topological_ranks[operators], -gains))]
    minimum_demand = int(problem.demands[operators].min(initial=remaining))
    rankings: dict[tuple[int, int], list[int]] = {}
    columns = (operators, problem.demands[operators], clusters[operators], problem.allowed_classes[operators])
    for operator, demand, primary, allowed_class in zip(*(column.tolist() for column in columns), strict=True):
        if demand > remaining:
            continue
        if (primary, allowed_class) not in rankings:
            rankings[primary, allowed_class] = _rank_standby_clusters(problem, primary, allowed_class, free)
        ranking = rankings[primary, allowed_class]
        while ranking and free[ranking[-1]] < minimum_demand:
            ranking.pop()
        for cluster in reversed(ranking):
            if free[cluster] >= demand:
                standbys[operator] = cluster
                free[cluster] -= demand
                remaining -= demand
                break
    return standbys


def remove_exposed_standbys(problem: Problem, clusters: IntArray, standbys: IntArray) -> IntArray:
    """Return `standbys` without those that `choose_standbys` would not allow for the primaries `clusters`."""

    @cache
    def list_candidates(primary: int, allowed_class: int) -> list[int]:
        return [] if primary == SHED else _rank_standby_clusters(problem, primary, allowed_class, problem.capacities)

    standbys = standbys.copy()
    for operator in np.flatnonzero(standbys != SHED).tolist():
        candidates = list_candidates(clusters.item(operator), problem.allowed_classes.item(operator))
        if standbys.item(operator) not in candidates:
            standbys[operator] = SHED
    return standbys


def promote_standbys(problem: Problem, clusters: IntArray, standbys: IntArray, capacities: IntArray) -> IntArray:
    """Move each displaced operator to its standby if that is live and has room. Other displaced operators become -1."""
    promoted = np.where(problem.find_runnable(clusters, capacities), clusters, SHED).astype(np.int64)
    has_standby = problem.find_runnable(standbys, capacities)
    evict_overflow(problem, promoted, capacities, np.zeros(problem.operator_count, bool))
    is_survivor = promoted != SHED
    is_promoted = has_standby & ~is_survivor & (clusters != SHED)
    if is_promoted.any():
        promoted[is_promoted] = standbys[is_promoted]
        evict_overflow(problem, promoted, capacities, is_survivor)
    return promoted


def is_standby_loss_exact(problem: Problem) -> bool:
    """Return whether `compute_standby_loss` is exact rather than an estimate."""
    return problem.is_loss_exact and len(problem.risk_survivals) - 1 <= EXACT_RISK_LIMIT


def _list_failure_states(problem: Problem, sample_count: int, seed: int) -> tuple[BoolArray, FloatArray]:
    """Return states, each a row of failed risks, and their weights. Only states with several failures are sampled."""
    survivals = problem.risk_survivals[:-1]
    count = len(survivals)
    if count <= EXACT_RISK_LIMIT:
        states = (np.arange(1, 1 << count)[:, None] >> np.arange(count) & 1).astype(bool)
        return states, np.where(states, 1 - survivals, survivals).prod(axis=1)
    singles = np.eye(count, dtype=bool)
    weights = np.where(singles, 1 - survivals, survivals).prod(axis=1)
    samples = np.random.default_rng(seed).random((sample_count, count)) >= survivals
    samples = samples[samples.sum(axis=1) > 1]
    sample_weight = (1 - survivals.prod() - weights.sum()) / max(1, len(samples))
    return np.vstack([singles, samples]), np.concatenate([weights, np.full(len(samples), sample_weight)])


def compute_standby_loss(
    problem: Problem, clusters: IntArray, standbys: IntArray, *, sample_count: int = 20_000, seed: int = 0
) -> float:
    """Return the expected loss if an operator is live while its cluster or its standby's cluster is live.

    This is a stratified Monte Carlo estimate unless `is_standby_loss_exact`.
    """
    if (standbys == SHED).all():
        return compute_expected_loss(problem, clusters)
    is_placed = clusters != SHED
    placed_value = compute_live_value(problem, is_placed)
    loss = 1.0 - placed_value
    for state, weight in zip(*_list_failure_states(problem, sample_count, seed), strict=True):
        is_up = np.append(state, False)[problem.cluster_risks].sum(axis=1) == 0
        is_live = is_placed & (is_up[clusters] | ((standbys != SHED) & is_up[standbys]))
        loss += float(weight) * (placed_value - compute_live_value(problem, is_live))
    return loss
