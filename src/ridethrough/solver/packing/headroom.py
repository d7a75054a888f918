"""Distributes the operators that have standbys, so that every machine keeps room for promotions.

The objective fills the best clusters. A full machine can promote no standby, so all standbys would share the few empty
ones, and an understated demand would overload it. See journal/default-standbys.md.
"""

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray, sum_by_index
from ridethrough.model.resources import CPU
from ridethrough.solver.greedy import assign_in_order
from ridethrough.solver.packing.overloads import evict_overflow
from ridethrough.solver.problem import SHED, Problem


def reserve_headroom(
    problem: Problem, clusters: IntArray, previous: IntArray, capacities: IntArray, has_standby: BoolArray
) -> IntArray:
    """Return `clusters` with none fuller than all would be after the loss of the largest domain. It must be packed.

    The limit applies to `cpu` and to the scarcest resource, and always admits one operator on each machine. The least
    valuable operators above it take the best cluster with room, unless they have kept their cluster of `previous`.
    """
    if (resources := problem.resources) is None:
        return clusters
    live_counts = resources.count_live_machines(capacities)
    available = np.column_stack([resources.compute_live_units(capacities), resources.shares * live_counts[:, None]])
    available -= sum_by_index(np.where(has_standby, SHED, clusters), resources.demands, problem.cluster_count)
    available = np.maximum(available, 0)
    demands = resources.demands * (has_standby & (clusters != SHED))[:, None]
    utilizations = demands.sum(axis=0) / np.maximum(available.sum(axis=0), 1)
    columns = [1 + problem.resource_names.index(CPU)] if CPU in problem.resource_names else []
    for column in dict.fromkeys([*columns, utilizations.argmax().item()]):
        amounts, totals = demands[:, column].copy(), available[:, column]
        risk_totals = np.bincount(problem.cluster_risks.ravel(), totals.repeat(problem.cluster_risks.shape[1]))
        surviving_total = totals.sum() - risk_totals[: problem.padding_risk].max()
        if not 0 < amounts.sum() < surviving_total:
            continue
        limits = (totals * (amounts.sum() / surviving_total)).astype(np.int64)
        limits = np.maximum(limits, np.minimum(amounts.max() * (live_counts + 1) - 1, totals))
        topology = problem.topology._replace(demands=np.maximum(amounts, 1))
        projection = problem.replace_topology(topology, np.arange(problem.operator_count))
        limits += projection.compute_loads(np.where(amounts > 0, SHED, clusters))
        is_movable, limited = (amounts > 0) & (clusters != previous), clusters.copy()
        evict_overflow(projection, limited, limits, ~is_movable)
        limited = np.where(is_movable, limited, clusters)
        pending = np.flatnonzero(is_movable & (limited == SHED))
        assign_in_order(projection, limited, limits, pending[np.argsort(-projection.densities[pending], kind="stable")])
        clusters = np.where(limited == SHED, clusters, limited)
    return clusters
