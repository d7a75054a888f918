"""An upper bound on the worst-case coverage of any valid pair."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.joint.scoring import tabulate_members
from ridethrough.solver.joint.sides import find_largest_risks
from ridethrough.solver.problem import Problem, compute_flows


def _compute_copy_costs(problem: Problem, is_placed: BoolArray, demands: FloatArray) -> FloatArray:
    """Return, for each leaf, a share of the demand that its copy adds. No set of leaves is charged more than it adds.

    Every operator downstream of a copied leaf has two instances. Its demand is divided among its paths by value.
    """
    topology, input_values = problem.topology, compute_flows(problem.topology, is_placed).input_values
    rates = demands / np.where(input_values > 0, input_values, np.inf)
    topology = topology._replace(output_coefficients=rates, is_output=is_placed)
    return compute_flows(topology, is_placed).importances


def compute_coverage_bounds(problem: Problem, capacities: IntArray, is_placed: BoolArray) -> FloatArray:
    """Return a bound for each pipeline, on pairs that place the operators `is_placed`. It is the lesser of two.

    1. The spare capacity copies at most a fractional knapsack of leaves. The others fail in both epochs with their
       cluster, and if `k` risks cover all clusters, one of them holds at least `1 / k` of their value.
    2. An operator whose allowed clusters all share a risk fails with it in both epochs.
    """
    first = problem.isolate_first_outputs(np.arange(len(problem.first_outputs))).topology

    def compute_coverages(is_live: BoolArray) -> FloatArray:
        return (compute_flows(first, is_live).input_values * first.output_coefficients)[problem.first_outputs]

    leaf_values = problem.split_by_pipeline(compute_flows(first, is_placed).importances * problem.is_leaf)
    copied_values = placed_values = compute_coverages(is_placed)
    demands = np.column_stack([problem.demands, problem.column_demands]) * is_placed[:, None]
    limits = np.column_stack([capacities, problem.compute_column_capacities(capacities)])
    for column, spare in zip(demands.T, limits.sum(axis=0) - demands.sum(axis=0), strict=True):
        costs = problem.split_by_pipeline(_compute_copy_costs(problem, is_placed, column.astype(np.float64)))
        copied_values = np.minimum(
            copied_values, [_solve_knapsack(*items, spare) for items in zip(leaf_values, costs, strict=True)]
        )
    risk_count = max(1, len(np.unique(find_largest_risks(problem, capacities)[capacities > 0])))
    bounds = placed_values - (placed_values - copied_values) / risk_count
    can_survive = (problem.allowed_masks & (capacities > 0)).astype(np.float32) @ ~tabulate_members(problem) > 0
    for is_live in np.unique(can_survive.T, axis=0):
        bounds = np.minimum(bounds, compute_coverages(is_placed & is_live[problem.allowed_classes]))
    return np.clip(bounds, 0.0, 1.0)


def _solve_knapsack(values: FloatArray, costs: FloatArray, limit: float) -> float:
    """Return the greatest value of fractions of items whose total cost is at most `limit`."""
    is_priced = (costs > 0) & (values > 0)
    free_value, values, costs = values[~is_priced].sum(), values[is_priced], costs[is_priced]
    order = np.argsort(-values / costs)
    cost_sums, value_sums = (np.append(0.0, array[order].cumsum()) for array in (costs, values))
    return float(free_value + np.interp(limit, cost_sums, value_sums))
