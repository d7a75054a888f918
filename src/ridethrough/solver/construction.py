"""Complete placements built from nothing, without shedding."""

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.errors import PlacementRefusedError
from ridethrough.solver.greedy import (
    assign_in_order,
    find_backbone,
    order_by_difficulty,
    order_operators,
    rank_root_clusters,
)
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.packing.configurations import pack_configurations
from ridethrough.solver.packing.feasibility import explain_infeasibility, explain_overload, solve_packing
from ridethrough.solver.packing.machines import fit_placement, pack_machines
from ridethrough.solver.packing.overloads import (
    EXCHANGE_WORK_LIMIT,
    evict_overflow,
    search_exchanges,
)
from ridethrough.solver.packing.tight import search_ejections, solve_covering
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.budget import Budget

# The largest subtree that is kept together, as a share of a mean cluster. The best one depends on the graph's shape.
SUBTREE_SHARES = (0.3, 0.0, 1.0, 3.0)
_GREEDY_ROOT_COUNT = 8
_VARIED_OUTPUT_LIMIT = 8
# The `resolution` and `window_factor` of each attempt.
_CONFIGURATION_FACTORS = ((1024, 4.0), (4096, 1.5), (4096, 10.0), (65536, 4.0))
_COVERING_SECONDS = 6.0
_PACKING_SECONDS = 3.0
_SURROGATE_REFUSAL = (
    "no valid placement exists: the operators do not fit the machines of their allowed clusters, because an operator "
    "cannot be split between machines; add machines, or extend allowed"
)


def refuse_infeasible(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> None:
    """Raise `PlacementRefusedError` if the selected operators provably cannot all be placed."""
    if reason := explain_infeasibility(problem, capacities, is_selected):
        raise PlacementRefusedError(reason if problem.resources is None else _SURROGATE_REFUSAL)


def finish_placement(
    problem: Problem, clusters: IntArray, capacities: IntArray, is_selected: BoolArray, budget: Budget
) -> IntArray:
    """Turn a partial or overloaded placement into a valid one of all selected operators, which must be placeable."""
    order = order_by_difficulty(problem, np.flatnonzero(is_selected), capacities)
    clusters = clusters.copy()
    assign_in_order(problem, clusters, capacities, order)
    if fit_placement(problem, clusters, capacities):
        return clusters
    if problem.resources is not None:
        return pack_machines(problem, clusters, capacities, is_selected).get_clusters()
    repacked = np.full(problem.operator_count, SHED)
    assign_in_order(problem, repacked, capacities, order)
    if fit_placement(problem, repacked, capacities):
        return repacked
    refuse_infeasible(problem, capacities, is_selected)
    # A wrong refusal is worse than a late answer, so these attempts may exceed the time limit by a few seconds.
    size = problem.operator_count + problem.cluster_count
    work_limit = min(1000 * size**2, 50 * EXCHANGE_WORK_LIMIT)
    for factors in _CONFIGURATION_FACTORS:
        if (packed := pack_configurations(problem, capacities, is_selected, *factors, work_limit)) is not None:
            completed = packed.copy()
            assign_in_order(problem, completed, capacities, order)
            if fit_placement(problem, completed, capacities, work_limit // 10):
                return completed
            if (packed := search_ejections(problem, packed, capacities, is_selected, work_limit // 5)) is not None:
                return packed
    if search_exchanges(problem, repacked, capacities, work_limit):
        return repacked
    partial = repacked.copy()
    evict_overflow(problem, partial, capacities, np.zeros_like(is_selected))
    if (packed := search_ejections(problem, partial, capacities, is_selected, work_limit // 2)) is not None:
        return packed
    for solve_program, seconds in ((solve_covering, _COVERING_SECONDS), (solve_packing, _PACKING_SECONDS)):
        time_limit = max(seconds, budget.get_remaining_seconds())
        if (packed := solve_program(problem, capacities, is_selected, time_limit)) is not None:
            return packed
    raise PlacementRefusedError(explain_overload(problem, capacities, repacked))


def exchange_clusters(problem: Problem, clusters: IntArray, capacities: IntArray, pair: IntArray) -> IntArray:
    """Return `clusters`, possibly overloaded, with the operators of the clusters `pair` exchanged where allowed."""
    mapping = np.append(np.arange(problem.cluster_count), SHED)
    mapping[pair] = pair[::-1]
    exchanged = mapping[clusters]
    return np.where(problem.find_runnable(exchanged, capacities), exchanged, clusters)


def place_spread(problem: Problem, capacities: IntArray, is_selected: BoolArray, budget: Budget) -> IntArray:
    """Put each operator, in descending order of demand, on the least utilized allowed cluster."""
    clusters = np.full(problem.operator_count, SHED)
    order = order_by_difficulty(problem, np.flatnonzero(is_selected), capacities)
    assign_in_order(problem, clusters, capacities, order, is_spread=True)
    return finish_placement(problem, clusters, capacities, is_selected, budget)


class GreedyBuilder:
    """Runs the greedy algorithm with different orders and different clusters for the root."""

    def __init__(
        self,
        problem: Problem,
        capacities: IntArray,
        is_selected: BoolArray,
        budget: Budget,
        fallback: IntArray | None = None,
        compares_orders: bool = True,
    ) -> None:
        """`fallback` is a valid placement to use if the greedy's overloads cannot be removed quickly."""
        self._problem, self._capacities = problem, capacities
        outputs = np.flatnonzero(is_selected & problem.topology.is_output)
        importances = problem.flows.importances[outputs]
        # The outputs whose clusters are worth varying, the most important first.
        count = min(_VARIED_OUTPUT_LIMIT, int(np.sum(importances >= importances.max() / 8)))
        self.outputs = outputs[np.argsort(-importances, kind="stable")[:count]]
        self.root_clusters = rank_root_clusters(problem, capacities, is_selected, int(self.outputs[0]))
        self.best_loss = np.inf
        for index, share in enumerate(SUBTREE_SHARES):
            order = order_operators(problem, np.flatnonzero(is_selected), find_backbone(problem, capacities, share))
            clusters = self._assign(order, self.root_clusters[:1])
            if not fit_placement(problem, clusters, capacities, EXCHANGE_WORK_LIMIT // 10):
                if index > 0:
                    continue
                clusters = clusters if fallback is None else fallback
                clusters = finish_placement(problem, clusters, capacities, is_selected, budget)
            loss = compute_expected_loss(problem, clusters)
            if loss < self.best_loss:
                self.best_loss, self._order, self.best_clusters = loss, order, clusters
            if budget.is_exhausted() or not compares_orders:
                break

    def _assign(self, order: IntArray, output_clusters: IntArray) -> IntArray:
        clusters = np.full(self._problem.operator_count, SHED)
        clusters[self.outputs[: len(output_clusters)]] = output_clusters
        clusters[~self._problem.find_runnable(clusters, self._capacities)] = SHED
        assign_in_order(self._problem, clusters, self._capacities, order)
        return clusters

    def build_start(self, output_clusters: IntArray) -> IntArray:
        """Return the placement, possibly overloaded, that has the first `outputs` on `output_clusters`."""
        return self._assign(self._order, output_clusters)


def place_greedy(problem: Problem, capacities: IntArray, is_selected: BoolArray, budget: Budget) -> IntArray:
    """Return the best greedy placement over `SUBTREE_SHARES` and the most promising clusters for the root."""
    builder = GreedyBuilder(problem, capacities, is_selected, budget)
    best_clusters, best_loss = builder.best_clusters, builder.best_loss
    for root_cluster in builder.root_clusters[1:_GREEDY_ROOT_COUNT, None]:
        if budget.is_exhausted():
            break
        clusters = builder.build_start(root_cluster)
        is_valid = fit_placement(problem, clusters, capacities, EXCHANGE_WORK_LIMIT // 10)
        if is_valid and (loss := compute_expected_loss(problem, clusters)) < best_loss:
            best_clusters, best_loss = clusters, loss
    return best_clusters
