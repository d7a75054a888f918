"""The joint solver's interface: plan a pair, and restore its protection after `failover.repair_pair`."""

import time
from dataclasses import dataclass

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver import planner
from ridethrough.solver.joint.bound import compute_coverage_bounds
from ridethrough.solver.joint.deadlines import Deadlines
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, EpochPair, Instances, create_packed_pair
from ridethrough.solver.joint.objective import PairObjective
from ridethrough.solver.joint.scoring import (
    compute_pair_losses,
    compute_risk_losses,
    compute_worst_coverages,
)
from ridethrough.solver.joint.search import PairSearch
from ridethrough.solver.objective import compute_pipeline_losses
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.budget import Budget

_START_SHARE = 0.05  # of the time limit, for the single placement
_SEARCH_SHARE = 0.92  # the rest is for scoring


@dataclass(frozen=True, eq=False)
class PairSolution:
    """Each array has one element for each pipeline."""

    pair: EpochPair
    worst_case_coverages: FloatArray  # of the first output in the better epoch, over all clusters and domains
    coverage_bounds: FloatArray  # no valid pair has a higher worst case
    expected_losses: FloatArray  # of the better epoch; see `is_pair_loss_exact`
    primary_losses: FloatArray  # the expected loss of the primary alone
    missed_deadlines: list[str]  # a message for each pipeline with a late path
    solve_seconds: float


def plan_pair(
    problem: Problem,
    capacities: IntArray | None = None,
    *,
    deadlines: Deadlines | None = None,
    time_limit: float = 2.0,
    seed: int = 0,
) -> PairSolution:
    """Place both epochs, on one thread. Raises `PlacementRefusedError` only if `planner.plan` refuses one epoch."""
    start = time.perf_counter()
    capacities = np.array(problem.capacities if capacities is None else capacities, np.int64)
    single = planner.plan(problem, capacities, solver="greedy", time_limit=_START_SHARE * time_limit, thread_count=1)
    objective = PairObjective(problem, capacities, single.clusters != SHED, deadlines, None)
    initial = EpochPair(np.stack([single.clusters] * 2))
    if single.machines is not None:
        initial = create_packed_pair(problem, initial.clusters, np.stack([single.machines] * 2), capacities)
    return _search_pair(objective, initial, start, time_limit, seed)


def restore_protection(
    problem: Problem,
    previous: EpochPair,
    capacities: IntArray,
    *,
    deadlines: Deadlines | None = None,
    time_limit: float = 2.0,
    seed: int = 0,
) -> PairSolution:
    """Improve `previous`, which must fit `capacities`, by moves that are worth their price."""
    start, capacities = time.perf_counter(), np.array(capacities, np.int64)
    _check_pair(problem, previous, capacities)
    objective = PairObjective(problem, capacities, previous.clusters[PRIMARY] != SHED, deadlines, previous.clusters)
    return _search_pair(objective, previous, start, time_limit, seed)


def _check_pair(problem: Problem, pair: EpochPair, capacities: IntArray) -> None:
    is_placed, instances = pair.clusters[PRIMARY] != SHED, Instances(problem, pair.clusters)
    is_valid = all(np.array_equal(problem.find_runnable(row, capacities), is_placed) for row in pair.clusters)
    is_valid &= bool((instances.problem.compute_loads(instances.clusters) <= capacities).all())
    if not is_valid or (pair.machines is None) != (problem.resources is None):
        raise ValueError("previous is not a valid pair for capacities; pass the result of repair_pair")


def _search_pair(
    objective: PairObjective, initial: EpochPair, start: float, time_limit: float, seed: int
) -> PairSolution:
    problem, capacities, deadlines = objective.problem, objective.capacities, objective.deadlines
    bounds = compute_coverage_bounds(problem, capacities, objective.is_placed)
    clusters, machines = initial.clusters, initial.machines
    if objective.is_placed.any():
        search = PairSearch(objective, initial, seed)
        search.run(Budget(start + _SEARCH_SHARE * time_limit))
        clusters, machines = search.best.pair.clusters, search.best.pair.machines
    own_losses = np.array([compute_pipeline_losses(problem, row) for row in clusters])
    # The epochs are interchangeable in each pipeline, and the more reliable one becomes the primary.
    is_swapped = (own_losses[STANDBY] < own_losses[PRIMARY]) & (not objective.has_previous)
    swaps = is_swapped.repeat(np.diff(problem.operator_offsets))
    if machines is not None:
        machines = np.where(swaps, machines[::-1], machines)
    clusters = np.ascontiguousarray(np.where(swaps, clusters[::-1], clusters))
    return PairSolution(
        pair=EpochPair(clusters, machines),
        worst_case_coverages=compute_worst_coverages(compute_risk_losses(problem, clusters)),
        coverage_bounds=bounds,
        expected_losses=compute_pair_losses(problem, clusters),
        primary_losses=np.where(is_swapped, own_losses[STANDBY], own_losses[PRIMARY]),
        missed_deadlines=[] if deadlines is None else deadlines.describe_misses(clusters, capacities),
        solve_seconds=time.perf_counter() - start,
    )
