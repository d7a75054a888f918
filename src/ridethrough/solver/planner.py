"""The solver's public interface. Every function releases the GIL during its long steps."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.solver.bounds.lower_bound import compute_lower_bound
from ridethrough.solver.construction import finish_placement, place_greedy, place_spread, refuse_infeasible
from ridethrough.solver.exact import solve_exact
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.packing.configurations import pack_configurations
from ridethrough.solver.packing.machines import Packing, pack_machines, refuse_missing_resources
from ridethrough.solver.packing.overloads import find_placeable
from ridethrough.solver.packing.shedding import fill_free_capacity, find_connected
from ridethrough.solver.packing.standby_machines import warm_up_standbys
from ridethrough.solver.packing.tight import search_ejections
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.repair.failover import complete_placement, repair, select_survivors
from ridethrough.solver.repair.rebalancing import STEP_MOVE_LIMIT, search_step
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.concessions import search_objective
from ridethrough.solver.search.flows.annealing import load_flow_kernels
from ridethrough.solver.search.goal import compute_failure_costs
from ridethrough.solver.search.output_ranking import rank_output_clusters
from ridethrough.solver.tree import solve_tree
from ridethrough.solver.what_if import WhatIfRow, compute_what_if

__all__ = [
    "SOLVERS",
    "STEP_MOVE_LIMIT",
    "Solution",
    "WhatIfRow",
    "compute_what_if",
    "find_complete_placement",
    "plan",
    "rebalance",
    "repair",
    "warm_up",
]

SOLVERS = ("auto", "greedy", "tree", "exact", "spread")
_DEFAULT_THREAD_LIMIT = 8
_TIME_LIMIT_SHARE = 0.97  # the rest is a margin for scoring the result and for scheduling delays


@dataclass(frozen=True, eq=False)
class Solution:
    clusters: IntArray
    expected_loss: float
    lower_bound: float | None
    solve_seconds: float
    machines: IntArray | None = None  # with machine resources, the packing that `plan` found
    copy_clusters: IntArray | None = None  # of a standby epoch's copies; SHED for an operator without one


def _get_default_thread_count() -> int:
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min(_DEFAULT_THREAD_LIMIT, core_count)


def _extend_previous(
    problem: Problem, previous: IntArray, capacities: IntArray, required: BoolArray, budget: Budget
) -> IntArray:
    """Return a valid placement near `previous`: of the required operators, and of the others that fit."""
    survivors = select_survivors(problem, previous, capacities)
    clusters = complete_placement(problem, survivors, capacities)
    if (clusters != SHED)[required].all():
        return clusters
    return finish_placement(problem, np.where(required, survivors, SHED), capacities, required, budget)


def plan(
    problem: Problem,
    capacities: IntArray | None = None,
    *,
    solver: str = "auto",
    time_limit: float = 1.0,
    seed: int = 0,
    thread_count: int | None = None,
    previous: IntArray | None = None,
    required: BoolArray | None = None,
) -> Solution:
    """Place a new deployment or an update on the live `capacities`. Raises `PlacementRefusedError` instead of shedding.

    `auto` moves the operators of `previous` only where the gain is worth it. `required` marks the operators that must
    be placed, by default all. `lower_bound` is None if any operator stays shed.
    """
    start = time.perf_counter()
    if solver not in SOLVERS:
        raise InvalidInputError(f'unknown solver "{solver}"; expected one of {", ".join(SOLVERS)}')
    budget = Budget(start + _TIME_LIMIT_SHARE * time_limit)
    capacities = np.array(problem.capacities if capacities is None else capacities, np.int64)
    is_selected = np.ones(problem.operator_count, bool) if required is None else np.array(required, bool)
    refuse_missing_resources(problem, capacities, is_selected)
    fits = problem.demands @ is_selected <= capacities.sum() and find_placeable(problem, capacities)[is_selected].all()
    if not fits or solver == "exact":
        refuse_infeasible(problem, capacities, is_selected)
    incumbent = None
    if (solver == "auto" or not is_selected.all()) and previous is not None and (previous != SHED).any():
        incumbent = _extend_previous(problem, previous, capacities, is_selected, budget)
        is_selected = incumbent != SHED
    if solver == "exact" and not is_selected.all():  # its program places every operator
        solver = "auto"

    thread_count = thread_count or _get_default_thread_count()
    with ThreadPoolExecutor(1, "solver-bound") as executor:
        bound = None
        if is_selected.all() and solver != "exact":
            bound = executor.submit(
                compute_lower_bound,
                problem,
                capacities,
                time_limit=budget.get_remaining_seconds() * (0.9 if thread_count > 1 else 0.5),
                thread_count=max(1, thread_count // 4),
            )
        lower_bound = None
        if solver == "spread" or not find_connected(problem, is_selected).any():
            clusters = place_spread(problem, capacities, is_selected, budget)
        elif solver == "exact":
            clusters, lower_bound = solve_exact(problem, capacities, time_limit=budget.get_remaining_seconds())
        elif solver == "tree":
            clusters = solve_tree(problem, capacities, time_limit=budget.get_remaining_seconds())
            clusters = finish_placement(problem, np.where(is_selected, clusters, SHED), capacities, is_selected, budget)
        elif solver == "greedy":
            clusters = place_greedy(problem, capacities, is_selected, budget)
        else:
            clusters = search_objective(
                problem,
                capacities,
                is_selected,
                budget,
                seed=seed,
                thread_count=thread_count - thread_count // 4,
                previous=previous,
                incumbent=incumbent,
            )
        fill_free_capacity(problem, clusters, capacities)
        machines = None
        if problem.resources is not None:
            packing = pack_machines(problem, clusters, capacities, clusters != SHED)
            clusters, machines = packing.get_clusters(), packing.machines
        loss = compute_expected_loss(problem, clusters)
        lower_bound = lower_bound if bound is None else bound.result()
    return Solution(clusters, loss, lower_bound, time.perf_counter() - start, machines)


def find_complete_placement(problem: Problem, start: IntArray) -> IntArray:
    """Return a valid placement of every operator on all machines, near `start`, or raise `PlacementRefusedError`."""
    capacities, is_all = problem.capacities, np.ones(problem.operator_count, bool)
    refuse_missing_resources(problem, capacities, is_all)
    if problem.total_demand > capacities.sum() or not find_placeable(problem, capacities).all():
        refuse_infeasible(problem, capacities, is_all)
    start = np.where(problem.find_runnable(start, capacities), start, SHED)
    return finish_placement(problem, start, capacities, is_all, Budget(0.0))


def rebalance(
    problem: Problem,
    previous: IntArray,
    capacities: IntArray,
    *,
    time_limit: float = 1.0,
    seed: int = 0,
    thread_count: int | None = None,
    stop: NDArray[np.uint8] | None = None,
) -> Solution | None:
    """Return the next step toward a better placement, or None if the gain is not worth the moves.

    A step is `repair`, which restores any number of shed operators, and then at most `STEP_MOVE_LIMIT` moves. Call it
    again on each result, with another `seed`, until it returns None: the sequence is finite.

    Another thread preempts the search by setting `stop[0]`; the result is then None.
    """
    start = time.perf_counter()
    budget = Budget(start + _TIME_LIMIT_SHARE * time_limit, np.zeros(1, np.uint8) if stop is None else stop)
    capacities = np.array(capacities, np.int64)
    incumbent = np.array(repair(problem, previous, capacities), np.int64)
    if (incumbent == SHED).all() or budget.is_exhausted():
        return None
    thread_count = thread_count or _get_default_thread_count()
    clusters = search_step(problem, incumbent, capacities, budget, seed=seed, thread_count=thread_count)
    if np.array_equal(clusters, previous) or budget.stop[0]:
        return None
    fill_free_capacity(problem, clusters, capacities)  # the moves merge gaps
    return Solution(clusters, compute_expected_loss(problem, clusters), None, time.perf_counter() - start)


def create_warm_up_problem() -> Problem:
    """Return a leaf and a root on two clusters."""
    pipeline = Pipeline(
        name="warm-up",
        window_ms=1000,
        deadline_ms=1000,
        sources=(Source("source"),),
        operators=(
            Operator("leaf", "aggregate", 1, sources=("source",)),
            Operator("root", "aggregate", 1, inputs=("leaf",)),
        ),
        outputs=(Output("root"),),
        target_coverage=0.5,
    )
    clusters = tuple(Cluster(name=name, machines=1, capacity=1, failure_probability=0.1) for name in ("a", "b"))
    return Problem([build_graph(pipeline)], Inventory(clusters=clusters))


def warm_up(solvers: tuple[str, ...] = ("auto", "tree")) -> None:
    """Compile, or load from Numba's cache, the kernels of repair, scoring and `solvers`. The default covers all."""
    problem = create_warm_up_problem()
    machine = Cluster(name="a", machines=1, capacity={"units": 2, "cpu": 1}, failure_probability=0.1)
    packed = Problem(problem.graphs, Inventory(clusters=(machine,)))
    repair(packed, np.full(2, SHED), packed.capacities)
    warm_up_standbys(packed)
    Packing(packed, packed.capacities, np.full(2, SHED)).exchange_operators(np.ones(2, bool), 1)
    placement = repair(problem, np.full(2, SHED), problem.capacities)
    fill_free_capacity(problem, placement, problem.capacities)
    compute_expected_loss(problem, placement)
    compute_failure_costs(problem, placement)
    is_selected = np.ones(2, bool)
    search_ejections(problem, placement, problem.capacities, is_selected, 1)
    if solvers:
        pack_configurations(problem, problem.capacities, is_selected, 1, 1.0, 1)
    if "auto" in solvers:
        rank_output_clusters(problem, problem.capacities, is_selected, np.array([1]), Budget(0.0))
        load_flow_kernels(problem, placement)
    for solver in solvers:
        plan(problem, solver=solver, time_limit=3600.0)  # a problem this small ends long before its time limit
