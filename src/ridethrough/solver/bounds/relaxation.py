"""The Lagrangian relaxation of one output group, given the cluster of its output.

Clusters are ranked by the loss of a path that uses only them and the output's cluster. Walking a path from the output,
the state is the highest rank so far. The path is charged the loss of its final state, and the own failure probability
of each state that it leaves. With capacity priced, dynamic programming minimizes that charge exactly, so any
non-negative prices give a lower bound. journal/solver-guarantees.md has the proof.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.bounds.groups import OutputGroup
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import Problem, Topology

UNKNOWN_CLUSTER = -1  # as the cluster of a group's outputs: assume nothing about them

_FORBIDDEN_COST = 1e30
_STAYS = 1  # in this state, the operator's cheapest choice does not raise the state
_IS_DESTINATION = 2  # no cluster of a higher rank is cheaper for the operator
_MOMENTUM = 0.7
_INITIAL_STEP = 0.05  # relative to the mean price
_STEP_HALVING_COUNT = 20
_PREFIX_STEP_FACTOR = 60.0


def rank_clusters(problem: Problem, live_clusters: IntArray, output_clusters: IntArray) -> tuple[IntArray, FloatArray]:
    """Return, for each output cluster, a row of `live_clusters` by rank and a row of their non-decreasing losses."""
    is_known = output_clusters != UNKNOWN_CLUSTER
    output_risks = np.where(is_known[:, None], problem.cluster_risks[output_clusters], -1)
    survivals = np.tile(problem.risk_survivals, (len(output_clusters), 1))
    np.put_along_axis(survivals, output_risks, 1.0, axis=1)
    pair_survivals = problem.risk_survivals[output_risks].prod(axis=1, keepdims=True)
    for risks in problem.cluster_risks[live_clusters].T:
        pair_survivals = pair_survivals * survivals[:, risks]
    order = np.argsort(np.where(live_clusters == output_clusters[:, None], -2.0, -pair_survivals), axis=1)
    return live_clusters[order], np.ascontiguousarray(1.0 - np.take_along_axis(pair_survivals, order, axis=1))


class _RankedClusters(NamedTuple):
    is_output_pinned: bool  # to rank 0
    indices: IntArray
    losses: FloatArray
    exit_probabilities: FloatArray  # charged when a path leaves the state
    allowed_masks: BoolArray  # by cluster index; the other arrays are by rank
    shared_prices: FloatArray  # apply to the group's share of each demand
    prices: FloatArray  # apply to the whole demand


class Workspace(NamedTuple):
    """Scratch arrays for one thread."""

    table: FloatArray  # one row per `OutputGroup.rows` value, then one for leaves; zero between evaluations
    spans: IntArray  # the range of states in which each row may be non-zero
    decisions: NDArray[np.uint8]
    unit_prices: FloatArray
    penalties: FloatArray
    destination_costs: FloatArray
    cheapest_ranks: IntArray


def create_workspace(operator_count: int, row_count: int, cluster_count: int) -> Workspace:
    return Workspace(
        table=np.zeros((row_count + 1, cluster_count)),
        spans=np.empty((row_count + 1, 2), np.int64),
        decisions=np.empty((operator_count, cluster_count), np.uint8),
        unit_prices=np.empty(cluster_count),
        penalties=np.empty(cluster_count),
        destination_costs=np.empty(cluster_count),
        cheapest_ranks=np.empty(cluster_count, np.int64),
    )


@compile_kernel
def _minimize_cost(
    topology: Topology,
    allowed_classes: IntArray,
    group: OutputGroup,
    clusters: _RankedClusters,
    workspace: Workspace,
) -> float:
    """Return the least charge plus price. Fills `workspace.decisions`."""
    losses, exit_probabilities = clusters.losses, clusters.exit_probabilities
    unit_prices, penalties, destination_costs = workspace.unit_prices, workspace.penalties, workspace.destination_costs
    count = len(losses)
    allowed_class, demand_share = -1, -1.0
    total = 0.0
    for operator in group.operators:
        if allowed_classes[operator] != allowed_class or group.demand_shares[operator] != demand_share:
            allowed_class, demand_share = allowed_classes[operator], group.demand_shares[operator]
            lowest = _FORBIDDEN_COST
            for rank in range(count):
                is_allowed = clusters.allowed_masks[allowed_class, clusters.indices[rank]]
                penalties[rank] = 0.0 if is_allowed else _FORBIDDEN_COST
                price = demand_share * clusters.shared_prices[rank] + clusters.prices[rank] + penalties[rank]
                lowest = price if price < lowest else lowest
                unit_prices[rank] = lowest

        costs, decisions = workspace.table[group.rows[operator]], workspace.decisions[operator]
        importance, demand = group.importances[operator], float(topology.demands[operator])
        leaf_weight = importance if group.rows[operator] < 0 else 0.0
        for rank in range(count):
            costs[rank] += leaf_weight * losses[rank] + demand * unit_prices[rank]
        lowest = _FORBIDDEN_COST
        for offset in range(count):
            index = np.uint64(count - 1 - offset)
            destination_costs[index] = lowest
            cost = costs[index] + penalties[index]
            lowest = cost if cost < lowest else lowest
        total += group.output_fractions[operator] * (costs[0] if clusters.is_output_pinned else lowest)
        for rank in range(count):
            cost, destination_cost = costs[rank], destination_costs[rank]
            exit_cost = exit_probabilities[rank] * importance + (1.0 - exit_probabilities[rank]) * destination_cost
            decisions[rank] = _STAYS * (cost <= exit_cost) + _IS_DESTINATION * (
                cost + penalties[rank] <= destination_cost
            )
            costs[rank] = cost if cost <= exit_cost else exit_cost

        for edge in range(topology.consumer_offsets[operator], topology.consumer_offsets[operator + 1]):
            consumer = topology.consumer_operators[edge]
            if group.rows[consumer] >= 0:
                consumer_costs = workspace.table[group.rows[consumer]]
                fraction = group.output_weights[consumer] / group.output_weights[operator]
                for rank in range(count):
                    consumer_costs[rank] += fraction * costs[rank]
        for rank in range(count):
            costs[rank] = 0.0
    return total


@compile_kernel
def _trace_loads(
    topology: Topology,
    allowed_classes: IntArray,
    group: OutputGroup,
    clusters: _RankedClusters,
    workspace: Workspace,
    loads: FloatArray,
    shared_loads: FloatArray,
) -> None:
    """Add the minimizer's demands, and the group's share of them. They only steer the prices."""
    table, spans = workspace.table, workspace.spans
    count = len(loads)
    allowed_class, demand_share = -1, -1.0
    for position in range(len(group.operators) - 1, -1, -1):
        operator = group.operators[position]
        if allowed_classes[operator] != allowed_class or group.demand_shares[operator] != demand_share:
            allowed_class, demand_share = allowed_classes[operator], group.demand_shares[operator]
            lowest, cheapest_rank = _FORBIDDEN_COST, 0
            for rank in range(count):
                price = demand_share * clusters.shared_prices[rank] + clusters.prices[rank]
                if clusters.allowed_masks[allowed_class, clusters.indices[rank]] and price <= lowest:
                    lowest, cheapest_rank = price, rank
                workspace.cheapest_ranks[rank] = cheapest_rank

        row = group.rows[operator]
        shares, decisions = table[row], workspace.decisions[operator]  # the share of its paths in each state
        for rank in range(count):
            shares[rank] = 0.0
        start, end = count, 0
        if group.output_fractions[operator] > 0.0:
            start = 0
            while not clusters.is_output_pinned and start < count - 1 and not decisions[start] & _IS_DESTINATION:
                start += 1
            shares[start], end = group.output_fractions[operator], start + 1
        for edge in range(topology.consumer_offsets[operator], topology.consumer_offsets[operator + 1]):
            consumer = topology.consumer_operators[edge]
            consumer_row = group.rows[consumer]
            if consumer_row >= 0:
                fraction = group.output_weights[consumer] / group.output_weights[operator]
                for rank in range(spans[consumer_row, 0], spans[consumer_row, 1]):
                    shares[rank] += fraction * table[consumer_row, rank]
                start, end = min(start, spans[consumer_row, 0]), max(end, spans[consumer_row, 1])
        spans[row, 0], spans[row, 1] = count, 0
        for rank in range(end - 1, start - 1, -1):
            share, destination = shares[rank], rank
            if share == 0.0:
                continue
            if not decisions[rank] & _STAYS and rank < count - 1:
                destination += 1
                while destination < count - 1 and not decisions[destination] & _IS_DESTINATION:
                    destination += 1
                share *= 1.0 - clusters.exit_probabilities[rank]
                shares[rank] = 0.0
                shares[destination] += share
            loads[workspace.cheapest_ranks[destination]] += share * topology.demands[operator]
            shared_loads[workspace.cheapest_ranks[destination]] += share * topology.demands[operator] * demand_share
            spans[row, 0], spans[row, 1] = min(spans[row, 0], destination), max(spans[row, 1], destination + 1)


class PriceAscent:
    """Subgradient ascent on the prices of one group and output cluster."""

    def __init__(
        self,
        problem: Problem,
        capacities: IntArray,
        group: OutputGroup,
        output_cluster: int,
        shared_prices: FloatArray,
    ) -> None:
        self._problem, self._group = problem, group
        [self._order], [losses] = rank_clusters(problem, np.flatnonzero(capacities > 0), np.array([output_cluster]))
        self._capacities = capacities[self._order].astype(np.float64)
        envelope = group.envelope
        marginal_densities = envelope.densities[envelope.find_lines(np.cumsum(self._capacities))]
        self._price_gaps = marginal_densities * np.diff(losses, append=losses[-1])
        prices = np.cumsum(self._price_gaps[::-1])[::-1]  # optimal for the closed form
        price_scale = (
            prices.sum() / max(1, np.count_nonzero(prices)) + 0.1 * losses.mean() * group.weight / group.demand
        )
        self._cluster_step = price_scale * min(1.0, _PREFIX_STEP_FACTOR / len(prices)) ** 0.75
        self._clusters = _RankedClusters(
            is_output_pinned=output_cluster != UNKNOWN_CLUSTER,
            indices=self._order,
            losses=losses,
            exit_probabilities=np.where(self._order == output_cluster, 0.0, 1.0 - problem.risk_survivals[self._order]),
            allowed_masks=problem.allowed_masks,
            shared_prices=shared_prices[self._order],
            prices=np.maximum(0.0, prices - group.mean_demand_share * shared_prices[self._order]),
        )
        self._direction = np.zeros(len(losses))
        self.best_prices = np.zeros(problem.cluster_count)
        self.best_value = 0.0
        self.shared_loads = np.zeros(problem.cluster_count)  # a moving average over the steps
        self._shared_prices = shared_prices
        self._step_count = 0

        # With the output on another cluster, a path's survival is at most `ratios` times its survival after moving
        # all operators from that cluster to this one.
        survivals = problem.risk_survivals[problem.cluster_risks[self._order]]
        ratios = survivals[:, 0] * survivals.prod(axis=1) / np.maximum(1.0 - losses, 1e-3)
        is_movable = ~np.take(problem.allowed_masks[~problem.allowed_masks[:, output_cluster]].any(axis=0), self._order)
        is_dominated = (
            is_movable & (ratios <= 1.0 + 1e-14) & (losses < 1.0 - 1e-3) & (output_cluster != UNKNOWN_CLUSTER)
        )
        is_dominated[0] = False
        self._dominated_ranks = np.flatnonzero(is_dominated)
        self._survival_ratios = ratios[is_dominated]
        self.dominated_clusters = self._order[is_dominated]

    def set_shared_prices(self, shared_prices: FloatArray) -> None:
        """Replace the shared prices, and offset the change in the group's own."""
        if shared_prices is not self._shared_prices:
            prices, changes = self._clusters.prices, (shared_prices - self._shared_prices)[self._order]
            np.maximum(prices - self._group.mean_demand_share * changes * (prices > 0.0), 0.0, out=prices)
            self._shared_prices, self.best_value = shared_prices, 0.0
            self._clusters.shared_prices[:] = shared_prices[self._order]

    def run_step(self, workspace: Workspace) -> FloatArray:
        """Evaluate and update the prices. Return lower bounds for the output on each of `dominated_clusters`."""
        problem, prices = self._problem, self._clusters.prices
        arguments = problem.topology, problem.allowed_classes, self._group, self._clusters, workspace
        cost = _minimize_cost(*arguments)
        capacity_price = float((prices * self._capacities).sum())
        if cost - capacity_price > self.best_value:
            self.best_value = cost - capacity_price
            self.best_prices[self._order] = prices

        ranks, ratios, shared_prices = self._dominated_ranks, self._survival_ratios, self._clusters.shared_prices
        shared_capacities = self._group.shared_capacities[self.dominated_clusters]
        move_costs = np.maximum(0.0, prices[0] - prices[ranks]) * self._capacities[ranks]
        move_costs += np.maximum(0.0, shared_prices[0] - shared_prices[ranks]) * shared_capacities
        bounds: FloatArray = (1.0 - ratios) * self._group.weight + ratios * (cost - move_costs) - capacity_price

        excesses, shared_loads = -self._capacities, np.zeros(len(prices))
        _trace_loads(*arguments, excesses, shared_loads)
        self.shared_loads[self._order] += (shared_loads - self.shared_loads[self._order]) / min(3, 1 + self._step_count)
        workspace.table[: self._group.row_count] = workspace.table[-1] = 0.0
        self._update_prices(excesses)
        return bounds

    def _update_prices(self, excesses: FloatArray) -> None:
        prices = self._clusters.prices
        # An excess over a prefix of the ranks raises the prices of the whole prefix. Steps for single clusters alone
        # would need as many iterations as there are clusters to do that.
        excesses /= self._capacities.sum()
        prefix_steps = _PREFIX_STEP_FACTOR * np.cumsum((np.cumsum(excesses) * self._price_gaps)[::-1])[::-1]
        excesses[(prices == 0.0) & (excesses < 0.0)] = 0.0
        excesses /= max(1.0 / len(prices), float(np.sqrt((excesses * excesses).sum() / len(prices))))
        self._direction += (1.0 - _MOMENTUM) * (prefix_steps + self._cluster_step * excesses - self._direction)
        prices += _INITIAL_STEP / (1.0 + self._step_count / _STEP_HALVING_COUNT) * self._direction
        np.maximum(prices, 0.0, out=prices)
        self._step_count += 1
