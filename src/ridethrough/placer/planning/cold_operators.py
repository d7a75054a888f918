"""Where warm standbys do not all fit, chooses the operators that go without one, and gives them the best clusters.

With repair, only those operators lose windows when their cluster fails. The objective alone would give the best
clusters to the most valuable operators, which are the first to get a warm standby. See journal/default-standbys.md.
"""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.resources import CPU, UNITS
from ridethrough.placer.planning.measurements import ReplicaDemands
from ridethrough.solver.packing.machines import Packing
from ridethrough.solver.problem import Problem

MIN_HAZARD_RATIO = 2.0  # between the clusters that a running operator leaves and enters
RESERVED_SHARE = 0.1  # of `units` and `cpu`, for the upper aggregates and for promotions


def select_cold_operators(
    problem: Problem, demands: ReplicaDemands, live_counts: IntArray, start_seconds: FloatArray
) -> IntArray:
    """Return the operators whose warm standbys avoid the least LCS per demand and do not fit, the costliest first."""
    increments = (demands.warm - demands.cold) * (start_seconds > 0)[:, None].astype(np.float64)
    totals = live_counts @ problem.machine_capacities
    # Packing leaves about half of a typical operator unused on each machine.
    gaps = (
        live_counts @ (problem.machine_capacities > 0) * (increments**2).sum(axis=0) / (2 * increments.sum(axis=0) + 1)
    )
    free = np.maximum(totals - gaps - (demands.primary + demands.cold).sum(axis=0), 0)
    sizes = (increments / np.maximum(totals, 1)).max(axis=1, initial=1e-12)
    # Sorting nearly equal sizes would put the largest operators together, where one fewer may fit a machine.
    sizes = 1.5 ** np.round(np.log(sizes * sizes.sum() / (sizes @ sizes + 1e-30)) / np.log(1.5))
    order = np.argsort(-problem.flows.importances * start_seconds / sizes, kind="stable")
    cold: IntArray = order[((increments[order].cumsum(axis=0) > free) & (increments[order] > 0)).any(axis=1)]
    return cold


def place_cold_operators(
    problem: Problem, capacities: IntArray, operators: IntArray, clusters: IntArray, machines: IntArray
) -> IntArray:
    """Return the clusters of `operators`. They displace none that `clusters` and `machines` place."""
    packing = Packing(problem, capacities, clusters, machines)
    reserved_shares = np.where(np.isin((UNITS, *problem.resource_names), (UNITS, CPU)), RESERVED_SHARE, 0.0)
    hazards = np.append(problem.cluster_hazards, np.inf)
    for cluster in problem.hazard_order[capacities[problem.hazard_order] > 0].tolist():
        is_exposed: BoolArray = hazards[packing.get_clusters()] > MIN_HAZARD_RATIO * hazards[cluster]
        is_exposed &= problem.allowed_masks[problem.allowed_classes, cluster]
        if len(candidates := operators[is_exposed[operators]]):
            packing.move_operators(candidates, cluster, reserved_shares)
    return packing.get_clusters()[operators]
