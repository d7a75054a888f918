"""The joint solver's interface: plan a pair, and restore its protection after `failover.repair_pair`."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver import planner
from ridethrough.solver.analysis.gateways import GatewayLosses, GatewayShard
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.joint.annealing import PairAnnealer
from ridethrough.solver.joint.bound import compute_coverage_bounds
from ridethrough.solver.joint.deadlines import Deadlines
from ridethrough.solver.joint.instances import PRIMARY, EpochPair, Instances, create_shared_pair
from ridethrough.solver.joint.objective import PairObjective
from ridethrough.solver.joint.scoring import (
    compute_pair_losses,
    compute_risk_losses,
    compute_worst_coverages,
    tabulate_members,
)
from ridethrough.solver.joint.search import PairSearch
from ridethrough.solver.joint.steps import StepSearch
from ridethrough.solver.objective import compute_pipeline_losses
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.budget import Budget

_START_SHARE = 0.05  # of the time limit, for the single placement
_SEARCH_SHARE = 0.92  # the rest is for scoring
_MIN_GAIN = 0.002  # of the objective, times the least pipeline weight; runs of the search differ by about half of it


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
    initial = create_shared_pair(problem, single.clusters, single.machines, capacities)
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


def find_eligible(problem: Problem) -> BoolArray:
    """Return the operators of the pipelines that allow a standby epoch."""
    is_allowed = np.array([graph.pipeline.allows_standby_epoch for graph in problem.graphs], bool)
    return is_allowed.repeat(np.diff(problem.operator_offsets))


def improve_pair(
    problem: Problem,
    start: EpochPair,
    capacities: IntArray,
    is_running: bool,
    *,
    time_limit: float,
    seed: int = 0,
    stop: NDArray[np.uint8] | None = None,
    gateways: Sequence[GatewayShard] = (),
    deadlines: Deadlines | None = None,
    is_fixed: BoolArray | None = None,
) -> EpochPair | None:
    """Return a pair with copies that is clearly better than the valid `start`, or None. It computes no bound.

    A pipeline that allows no standby epoch stays where it is. With `is_running`, moves have a price. Another thread
    preempts the search by setting `stop[0]`. A failure that takes all `gateways` of some sources gets less of the rest.
    With `is_fixed`, the result is one step of `StepSearch`, which moves no copy of those operators.
    """
    budget = Budget(time.perf_counter() + time_limit, np.zeros(1, np.uint8) if stop is None else stop)
    if not (is_placed := start.clusters[PRIMARY] != SHED).any():
        return None
    problem = problem.pin_operators(np.where(find_eligible(problem), SHED, start.clusters[PRIMARY]))
    previous, outages = start.clusters if is_running else None, csr_array(tabulate_members(problem).T)
    weights = np.eye(len(problem.graphs)) if gateways else ()
    losses = [GatewayLosses(problem.inventory, gateways, row).compute_cut_shares(outages) for row in weights]
    objective = PairObjective(problem, capacities, is_placed, deadlines, previous, np.array(losses) if losses else None)
    if is_fixed is None:
        search = PairSearch(objective, start, seed)
    else:
        search = StepSearch(objective, start, seed, is_fixed, bool(gateways))
    initial = search.best.cost
    search.run(budget)
    pair, cost = search.best.pair, search.best.cost
    gain = initial.loss - cost.loss if cost.late_count == initial.late_count else np.inf
    if gain < _MIN_GAIN * problem.pipeline_weights.min() or np.array_equal(*pair.clusters) or budget.stop[0]:
        return None
    return pair if is_running else _orient_pair(problem, pair)


def warm_up_pairs() -> None:
    """Compile, or load from Numba's cache, the kernels that `planner.warm_up` does not."""
    problem = planner.create_warm_up_problem()
    pair = np.array([[0, 1], [0, 1]])
    deadlines = Deadlines(problem, np.zeros((2, 2)))
    objective = PairObjective(problem, problem.capacities, np.ones(2, bool), deadlines, None)
    annealer = PairAnnealer(objective, create_random_state(0))
    annealer.reset(pair, np.zeros(problem.padding_risk + 1, np.int64))
    annealer.anneal(1, Budget(np.inf))
    compute_risk_losses(problem, pair)


def _orient_pair(problem: Problem, pair: EpochPair) -> EpochPair:
    """The epochs are interchangeable in each pipeline, and the more reliable one becomes the primary."""
    primary_losses, standby_losses = (np.array(compute_pipeline_losses(problem, row)) for row in pair.clusters)
    swaps = (standby_losses < primary_losses).repeat(np.diff(problem.operator_offsets))
    machines = None if pair.machines is None else np.where(swaps, pair.machines[::-1], pair.machines)
    return EpochPair(np.ascontiguousarray(np.where(swaps, pair.clusters[::-1], pair.clusters)), machines)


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
    pair = initial
    if objective.is_placed.any():
        search = PairSearch(objective, initial, seed)
        search.run(Budget(start + _SEARCH_SHARE * time_limit))
        pair = search.best.pair if objective.has_previous else _orient_pair(problem, search.best.pair)
    clusters = pair.clusters
    return PairSolution(
        pair=pair,
        worst_case_coverages=compute_worst_coverages(compute_risk_losses(problem, clusters)),
        coverage_bounds=bounds,
        expected_losses=compute_pair_losses(problem, clusters),
        primary_losses=np.array(compute_pipeline_losses(problem, clusters[PRIMARY])),
        missed_deadlines=[] if deadlines is None else deadlines.describe_misses(clusters, capacities),
        solve_seconds=time.perf_counter() - start,
    )
