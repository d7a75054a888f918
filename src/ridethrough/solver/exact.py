"""Optimal placement of small problems, as a mixed-integer linear program on HiGHS.

The objective is exact, not linearized. For each path, with `uses` = 1 if one of its operators depends on a risk of
probability p, the loss after that risk is at least the loss before it, and at least (1 - p) * loss + p * uses.
"""

import time
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import IntArray, compute_offsets
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError
from ridethrough.solver.bounds.lower_bound import compute_bounds_by_cluster
from ridethrough.solver.milp import ProgramResult, solve_program
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.packing.overloads import find_placeable
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.tree import solve_tree

ASSIGNMENT_LIMIT = 2_000  # operators * live clusters
PATH_RISK_LIMIT = 10_000  # paths from an operator to an output * (live clusters + their failure domains)

_INFEASIBLE_MESSAGE = "no valid placement exists: every assignment exceeds the capacity of a cluster"
_HIGHS_OPTIONS: dict[str, bool | float] = {
    "mip_rel_gap": 0.0,
    # Given the cutoff from the tree solver, plain branching is about twice as fast up to 20 operators.
    "mip_allow_restart": False,
    "mip_pscost_minreliable": 0,
    "mip_heuristic_run_rins": False,
    "mip_heuristic_run_rens": False,
    "mip_heuristic_run_root_reduced_cost": False,
    "mip_heuristic_run_feasibility_jump": False,
}


class ExactSolution(NamedTuple):
    clusters: IntArray
    lower_bound: float  # equals the expected loss of `clusters` if they are proved optimal


class _Program:
    """A minimization over non-negative variables, the first `integer_count` of which are integers."""

    def __init__(self, integer_count: int) -> None:
        self.integer_count = integer_count
        self.costs: list[float] = []
        self.upper_bounds: list[float] = []
        self.rows: list[dict[int, float]] = []
        self.row_bounds: list[tuple[float, float]] = []

    def add_variable(self, upper_bound: float) -> int:
        self.costs.append(0.0)
        self.upper_bounds.append(upper_bound)
        return len(self.costs) - 1

    def add_row(self, coefficients: dict[int, float], lower_bound: float = 0.0, upper_bound: float = np.inf) -> None:
        self.rows.append(coefficients)
        self.row_bounds.append((lower_bound, upper_bound))

    def solve(self, pinned_variable: int, cutoff: float, time_limit: float) -> ProgramResult:
        """Search for a solution that costs less than `cutoff`, with `pinned_variable` set to 1."""
        from scipy.sparse import csr_array

        indices, offsets = np.arange(len(self.costs)), compute_offsets([len(row) for row in self.rows])
        variables, coefficients = zip(*(item for row in self.rows for item in row.items()), strict=True)
        matrix = csr_array((coefficients, variables, offsets), (len(self.rows), len(indices)))
        return solve_program(
            np.array(self.costs),
            [(matrix, *np.array(self.row_bounds).T)],
            (indices == pinned_variable, self.upper_bounds),
            indices < self.integer_count,
            time_limit=time_limit,
            objective_bound=float(cutoff),
            **_HIGHS_OPTIONS,
        )


def _check_size(problem: Problem, live_clusters: IntArray) -> None:
    path_count = problem.output_path_counts.sum()
    risk_count = np.count_nonzero(np.unique(problem.cluster_risks[live_clusters]) < len(problem.risk_survivals) - 1)
    if problem.operator_count * len(live_clusters) > ASSIGNMENT_LIMIT:
        cause = f"{problem.operator_count:,} operators x {len(live_clusters):,} clusters exceeds {ASSIGNMENT_LIMIT:,}"
    elif path_count * risk_count > PATH_RISK_LIMIT:
        cause = f"{path_count:.6g} paths x {risk_count:,} clusters and domains exceeds {PATH_RISK_LIMIT:,}"
    else:
        return
    raise InvalidInputError(f'the problem is too large for the solver "exact": {cause}; use the solver "auto"')


def _build_program(problem: Problem, capacities: IntArray, live_clusters: IntArray, loss_unit: float) -> _Program:
    """The first variables are the operators x live clusters assignment matrix. Losses are in `loss_unit`s."""
    program, topology = _Program(problem.operator_count * len(live_clusters)), problem.topology
    fits = problem.allowed_masks[problem.allowed_classes] & (problem.demands[:, None] <= capacities)
    assigned = np.array([[program.add_variable(float(fit)) for fit in row[live_clusters]] for row in fits])
    for variables in assigned:
        program.add_row(dict.fromkeys(variables, 1.0), 1.0, 1.0)
    for variables, capacity in zip(assigned.T, capacities[live_clusters], strict=True):
        program.add_row(dict(zip(variables, problem.demands, strict=True)), 0.0, capacity)

    live_risks = problem.cluster_risks[live_clusters]
    risks = [risk for risk in np.unique(live_risks) if problem.risk_survivals[risk] < 1.0]
    members = {risk: (live_risks == risk).any(axis=1) for risk in risks}
    stack: list[tuple[int, float, dict[int, int]]] = [
        (int(output), topology.output_coefficients[output], {}) for output in np.flatnonzero(topology.is_output)
    ]
    while stack:
        operator, coefficient, consumer_uses = stack.pop()
        uses = {risk: program.add_variable(1.0) for risk in risks}
        for risk, variable in uses.items():
            program.add_row({variable: 1.0} | dict.fromkeys(assigned[operator, members[risk]], -1.0))
            if consumer_uses:
                program.add_row({variable: 1.0, consumer_uses[risk]: -1.0})
        inputs = topology.input_operators[topology.input_offsets[operator] : topology.input_offsets[operator + 1]]
        stack += [(int(child), coefficient, uses) for child in inputs]
        if len(inputs) > 0:
            continue
        loss = program.add_variable(0.0)
        for risk, variable in uses.items():
            survival = problem.risk_survivals[risk]
            previous, loss = loss, program.add_variable(np.inf)
            program.add_row({loss: 1.0, previous: -1.0})
            program.add_row({loss: 1.0, previous: -survival, variable: (survival - 1.0) / loss_unit})
        program.costs[loss] = coefficient * topology.leaf_values[operator]
    return program


def solve_exact(problem: Problem, capacities: IntArray, *, time_limit: float) -> ExactSolution:
    """Return an optimal placement or, at `time_limit`, the best one found and a lower bound.

    Raises `InvalidInputError` above `ASSIGNMENT_LIMIT` or `PATH_RISK_LIMIT`, and `PlacementRefusedError` if no
    placement exists or none was found in time.
    """
    deadline = time.perf_counter() + time_limit
    live_clusters = np.flatnonzero(capacities > 0)
    _check_size(problem, live_clusters)
    if problem.operator_count == 0:
        return ExactSolution(np.zeros(0, np.int64), 0.0)
    if not find_placeable(problem, capacities).all():
        raise PlacementRefusedError(_INFEASIBLE_MESSAGE)
    clusters = solve_tree(problem, capacities, time_limit=time_limit / 10)
    loss = np.inf if (clusters == SHED).any() else compute_expected_loss(problem, clusters)

    # The linear relaxation is weak until the main output has a cluster, so each of its clusters is solved separately.
    root, bounds = compute_bounds_by_cluster(problem, capacities)
    loss_unit = 1e-3 * max(bounds.min(), 1e-3 * (1.0 - problem.risk_survivals.min()), 1e-12)
    program = _build_program(problem, capacities, live_clusters, loss_unit)
    for index in np.argsort(bounds[live_clusters]):
        root_cluster, remaining_time = live_clusters[index], deadline - time.perf_counter()
        if bounds[root_cluster] >= loss or remaining_time <= 0:
            break
        result = program.solve(root * len(live_clusters) + index, loss / loss_unit, remaining_time)
        is_complete = result.is_complete
        if result.values is not None:
            assignments = result.values[: program.integer_count].reshape(problem.operator_count, -1)
            candidate = live_clusters[assignments.argmax(axis=1)]
            # With demands in the millions, the integrality tolerance of HiGHS can hide an overload.
            if (problem.compute_loads(candidate) > capacities).any():
                is_complete = False
            elif (candidate_loss := compute_expected_loss(problem, candidate)) < loss:
                clusters, loss = candidate, candidate_loss
        bounds[root_cluster] = loss if is_complete else max(bounds[root_cluster], result.lower_bound * loss_unit)
    if loss < np.inf:
        return ExactSolution(clusters, min(loss, float(bounds.min())))
    if bounds.min() == np.inf:
        raise PlacementRefusedError(_INFEASIBLE_MESSAGE)
    raise PlacementRefusedError(f"no valid placement was found within the time limit of {time_limit:.3g} s")
