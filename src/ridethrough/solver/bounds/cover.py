"""A lower bound for paths that are too large for one cluster and so depend on many.

A path's operators on the clusters of one risk have a demand of at most min(capacity of those clusters, largest path
demand). Charging each unit of demand the risk's hazard divided by that amount therefore never charges a path more than
its hazard, and the least total charge is a transportation problem that sorting solves.
"""

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.bounds.groups import OutputGroup
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import Problem, Topology


@compile_kernel
def _accumulate_paths(topology: Topology, operators: IntArray, products: FloatArray, demands: FloatArray) -> None:
    """Over the paths into each operator, sum the products of `products` and maximize the sums of `demands`."""
    for operator in operators:
        total, largest = topology.leaf_values[operator], 0.0
        for edge in range(topology.input_offsets[operator], topology.input_offsets[operator + 1]):
            child = topology.input_operators[edge]
            total += products[child]
            largest = demands[child] if demands[child] > largest else largest
        products[operator] *= total
        demands[operator] += largest


def compute_cover_bound(problem: Problem, capacities: IntArray, group: OutputGroup, output_cluster: int) -> float:
    """Return a lower bound on the loss of a single-output group whose output is on `output_cluster`."""
    output, risks = group.operators[-1], problem.cluster_risks
    path_demands = problem.demands.astype(np.float64)
    _accumulate_paths(problem.topology, group.operators, np.zeros(problem.operator_count), path_demands)
    risk_capacities = np.bincount(risks.ravel(), np.repeat(capacities, risks.shape[1]), len(problem.risk_hazards))
    risk_rates = problem.risk_hazards / np.clip(risk_capacities, 1.0, path_demands[output])
    risk_rates[risks[output_cluster]] = 0.0
    rates = risk_rates[risks].sum(axis=1)
    order = np.argsort(rates)
    rates, ranked_capacities = rates[order], capacities[order].astype(np.float64)

    # The optimal prices of the transportation problem: the most important operators take the lowest rates.
    operators = np.argsort(-group.importances)[: np.count_nonzero(group.importances)]
    importances = group.importances[operators]
    boundaries = np.searchsorted(np.cumsum(problem.demands[operators]), np.cumsum(ranked_capacities), "right")
    marginal_importances = np.append(importances, 0.0)[boundaries]
    prices = np.cumsum((marginal_importances * np.diff(rates, append=rates[-1]))[::-1])[::-1]
    ranks = np.searchsorted(-marginal_importances[:-1], -importances)

    charges = problem.demands[operators] * (rates[ranks] + prices[ranks] / importances)
    capacity_price = (prices * ranked_capacities).sum()

    # A path's loss, 1 - exp(-charge), is concave. The first bound on it is the better one if prices are low, and the
    # second, its chord, if the largest possible charge is.
    survivals = np.ones(problem.operator_count)
    survivals[operators] = np.exp(-charges)
    _accumulate_paths(problem.topology, group.operators, survivals, path_demands.copy())
    exponential_bound = group.weight - problem.topology.output_coefficients[output] * survivals[output] - capacity_price
    worse_capacities = ranked_capacities.sum() - np.cumsum(ranked_capacities)
    largest_charge = (rates * np.clip(path_demands[output] - worse_capacities, 0.0, ranked_capacities)).sum() + 1e-12
    chord_bound = ((importances * charges).sum() - capacity_price) * -np.expm1(-largest_charge) / largest_charge

    survival = problem.risk_survivals[risks[output_cluster]].prod()
    return float((1.0 - survival) * group.weight + survival * max(exponential_bound, chord_bound))
