"""Anneals a pair for fixed `sides`. Capacities and the worst case are the constraints of an augmented Lagrangian."""

import time
from collections.abc import Callable

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.solver.jit import WordArray
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, count_differences, list_edges
from ridethrough.solver.joint.moves import DIFFERENCES, Constraints, Graph, Prices, State, run_sweep
from ridethrough.solver.joint.objective import ALL_OUTPUTS_SHARE, PairObjective
from ridethrough.solver.joint.scoring import tabulate_members
from ridethrough.solver.problem import SHED, Problem, compute_flows
from ridethrough.solver.search.budget import Budget

# Temperatures and load penalties are multiples of the mean leaf's share of the value.
_TEMPERATURE_RANGE = (0.03, 2e-4)
_LOAD_PENALTY_RANGE = (1e-4, 0.3)  # for an overload of one typical operator
_LATENESS_PENALTY_RANGE = (3.0, 30.0)  # for an edge that is late by the mean delay between clusters
_LOSS_PENALTY = 3.0
_LOAD_STEP, _LOSS_STEP = 0.15, 0.1  # of the multipliers, as shares of the method of multipliers' step
_MINIMUM_MOVE_COUNT = 100  # in a sweep
_QUENCH_FACTOR_LIMIT = 1e6  # on the final load penalty
_QUENCH_GROWTH, _OVERTIME_GROWTH = 1.1, 4.0  # of that factor in each sweep, within and after the budget
_OVERLOAD_GROWTH = 1.5  # in addition, in each sweep in which the limit is exceeded


def _order_subtrees(problem: Problem) -> tuple[IntArray, IntArray]:
    """Return each operator's preorder position and subtree size in the forest of primary consumers."""
    parents, order = problem.primary_consumers.tolist(), problem.topology.topological_order.tolist()
    sizes, starts, total = [1] * len(order), [0] * len(order), 0
    for operator in order:
        if (parent := parents[operator]) == operator:
            starts[operator], total = total, total + sizes[operator]
        else:
            starts[operator] = sizes[parent]
            sizes[parent] += sizes[operator]
    for operator in reversed(order):
        starts[operator] += starts[parents[operator]] * (parents[operator] != operator)
    return np.array(starts, np.int64), np.array(sizes, np.int64)


def _build_graph(problem: Problem, capacities: IntArray, is_placed: BoolArray, demands: FloatArray) -> Graph:
    pipelines = np.arange(len(problem.first_outputs))
    flows = compute_flows(problem.topology, is_placed)
    first_weights = compute_flows(problem.isolate_first_outputs(pipelines).topology, is_placed).output_weights
    own_weights = flows.output_weights / problem.pipeline_weights.repeat(np.diff(problem.operator_offsets))
    blended_weights = (1 - ALL_OUTPUTS_SHARE) * first_weights + ALL_OUTPUTS_SHARE * own_weights
    output_weights = np.column_stack([flows.output_weights, blended_weights])
    operator_weights = flows.input_values[:, None] * output_weights
    inputs, consumers = list_edges(problem, is_placed)
    ends = np.concatenate([inputs, consumers])
    order, (starts, sizes) = np.argsort(ends, kind="stable"), _order_subtrees(problem)
    masks = problem.allowed_masks & (capacities > 0)
    loss_rows = problem.cluster_count * demands.shape[1] + pipelines * (problem.padding_risk + 1)
    return Graph(
        topology=problem.topology,
        placed=np.flatnonzero(is_placed),
        inner=np.flatnonzero(is_placed & (sizes > 1) & (sizes[problem.primary_consumers] != sizes + 1)),
        neighbor_offsets=compute_offsets(np.bincount(ends, minlength=problem.operator_count)),
        neighbors=np.concatenate([consumers, inputs])[order],
        edge_signs=np.repeat([1.0, -1.0], len(inputs))[order],
        edge_weights=np.tile(flows.input_values[inputs, None] * output_weights[consumers], (2, 1))[order],
        operator_weights=operator_weights,
        densities=operator_weights.sum(axis=1) / np.maximum(problem.demands, 1),
        preorder=np.argsort(starts),
        subtree_starts=starts,
        subtree_sizes=sizes,
        demands=demands,
        loss_rows=loss_rows.repeat(np.diff(problem.operator_offsets)),
        allowed_classes=problem.allowed_classes,
        allowed_masks=masks,
        allowed_offsets=compute_offsets(masks.sum(axis=1)),
        allowed_clusters=np.nonzero(masks)[1].copy(),
        cluster_risks=problem.cluster_risks,
        is_member=tabulate_members(problem),
    )


def _find_water_levels(values: FloatArray, totals: FloatArray) -> FloatArray:
    """Return, for each row, the least level of at least 0 above which `values` sum to at most its entry of `totals`."""
    sums = np.sort(values, axis=1)[:, ::-1].cumsum(axis=1)
    levels: FloatArray = ((sums - totals[:, None]) / np.arange(1, values.shape[1] + 1)).max(axis=1, initial=0.0)
    return levels


def _interpolate(ends: tuple[float, float], progress: float) -> float:
    return float(ends[0] * (ends[1] / ends[0]) ** progress)


class PairAnnealer:
    """One pair and its multipliers. `limits` has each cluster's limit on each resource, and may be lowered."""

    def __init__(self, objective: PairObjective, random_state: WordArray) -> None:
        self._objective, self._problem = objective, (problem := objective.problem)
        demands, limits = problem.demands[:, None], objective.capacities[:, None]
        if problem.resources is not None:
            demands, limits = problem.column_demands, problem.compute_column_capacities(objective.capacities)
        amounts = demands.astype(np.float64)
        # A unit is the demand of a typical operator, weighted by demand.
        self._units = np.maximum((amounts**2).sum(axis=0) / np.maximum(amounts.sum(axis=0), 1), 1)
        self._capacities = limits / self._units
        self._graph = _build_graph(problem, objective.capacities, objective.is_placed, amounts / self._units)
        self._value_unit = 1 / max(1, int((problem.is_leaf & objective.is_placed).sum()))
        count, row_count = problem.operator_count, limits.size + len(problem.first_outputs) * (problem.padding_risk + 1)
        self._rows = Constraints(*np.zeros((4, row_count)))
        self._loads = Constraints(*(array[: limits.size].reshape(limits.shape) for array in self._rows))
        self._losses = Constraints(
            *(array[limits.size :].reshape(-1, problem.padding_risk + 1) for array in self._rows)
        )
        self._state = State(
            operators=np.zeros((count, 3), np.int64),
            proposal=np.zeros((count + 1, 3), np.int64),
            undo_log=np.zeros((count, 4), np.int64),
            is_logged=np.zeros(count, bool),
            changed_rows=np.zeros(row_count + 1, np.int64),
            is_changed=np.zeros(row_count, bool),
            deltas=np.zeros(row_count),
            counts=np.zeros(2, np.int64),
            stack=np.zeros(count, np.int64),
            random_state=random_state,
        )
        self._prices = Prices(
            sides=np.zeros(problem.padding_risk + 1, np.int64),
            risks=np.zeros((2, problem.padding_risk + 1)),
            edge=objective.edge_price,
            delays=np.zeros((0, 0)),
            due_times=np.zeros((0, 0)),
            lateness=0.0,
            previous=objective.previous,
            moves=objective.move_prices,
        )

    def get_pair(self) -> IntArray:
        return self._state.operators[:, :DIFFERENCES].T.copy()

    def reset(self, pair: IntArray, sides: IntArray) -> None:
        """Start from `pair`, which may be overloaded."""
        graph, differences = self._graph, count_differences(self._problem, pair)
        self._state.operators[:] = np.column_stack([*pair, differences])
        self._prices.sides[:], self._prices.risks[:] = sides, self._objective.compute_risk_prices(sides)
        self._rows.levels[:] = self._rows.multipliers[:] = 0.0
        self._loads.limits[:], self._losses.levels[:] = self._capacities, self._objective.ingestion_losses
        ends = np.arange(len(differences)).repeat(np.diff(graph.neighbor_offsets))
        for epoch, is_counted in ((PRIMARY, pair[PRIMARY] != SHED), (STANDBY, differences > 0)):
            clusters = pair[epoch]
            np.add.at(self._loads.levels, clusters[is_counted], graph.demands[is_counted])
            for risks in graph.cluster_risks[clusters].T:
                rows, is_exposed = graph.loss_rows + risks, sides[risks] == epoch
                is_inside = is_exposed[ends] & graph.is_member[clusters[graph.neighbors], risks[ends]]
                np.add.at(self._rows.levels, rows, graph.operator_weights[:, 1] * is_exposed)
                np.add.at(self._rows.levels, rows[ends], graph.edge_weights[:, 1] * is_inside / -2)

    def anneal(
        self, sweep_count: int, budget: Budget, compute_move_prices: Callable[[IntArray], FloatArray] | None = None
    ) -> None:
        """Cool within `sweep_count` sweeps or `budget`, whichever ends first. Small overloads remain.

        `compute_move_prices` takes the pair before each sweep, and replaces the objective's `move_prices`.
        """
        start, duration = time.perf_counter(), budget.get_remaining_seconds()
        for sweep in range(sweep_count):
            if budget.is_exhausted():
                break
            progress = max((sweep + 1) / sweep_count, (time.perf_counter() - start) / duration)
            self._set_penalties(progress)
            if compute_move_prices is not None:
                self._prices = self._prices._replace(moves=compute_move_prices(self.get_pair()))
            for rows, step in ((self._loads, _LOAD_STEP), (self._losses, _LOSS_STEP)):
                slopes = rows.multipliers + rows.penalties * (rows.levels - rows.limits)
                rows.multipliers[:] += step * (np.maximum(slopes, 0.0) - rows.multipliers)
            self._run_sweep(_interpolate(_TEMPERATURE_RANGE, progress), _interpolate(_LATENESS_PENALTY_RANGE, progress))

    def quench(self, budget: Budget) -> None:
        """Raise the penalties until no limit is exceeded and no path is late, or to `_QUENCH_FACTOR_LIMIT`.

        Those of overloaded clusters rise faster. If all rose together, no cluster could take an operator for a moment,
        and a cluster without copies to drop would exchange an important operator for any slightly smaller one.
        """
        loads, factor, row_factors = self._loads, 1.0, np.ones_like(self._capacities)
        while factor < _QUENCH_FACTOR_LIMIT and not self._is_valid():
            factor *= _OVERTIME_GROWTH if budget.is_exhausted() else _QUENCH_GROWTH
            row_factors[loads.levels > loads.limits + 1e-9] *= _OVERLOAD_GROWTH
            self._set_penalties(1.0)
            loads.penalties[:] *= np.minimum(factor * row_factors, _QUENCH_FACTOR_LIMIT)
            self._run_sweep(_TEMPERATURE_RANGE[1], _LATENESS_PENALTY_RANGE[1] * factor**0.5)

    def lower_limits(self, excess: IntArray) -> None:
        """Limit each cluster to its load less `excess[cluster, resource]`, which its machines did not hold."""
        loads = self._loads
        loads.limits[:] = np.where(
            excess > 0, np.minimum(loads.limits, loads.levels - excess / self._units), loads.limits
        )

    def _set_penalties(self, progress: float) -> None:
        losses, weights = self._losses, self._problem.pipeline_weights
        self._loads.penalties[:] = _interpolate(_LOAD_PENALTY_RANGE, progress) * self._value_unit
        losses.penalties[:] = penalties = _LOSS_PENALTY * (1 + 3 * progress) * weights[:, None]
        # The limit is the worst case, a free variable whose cost is the pipeline's weight.
        levels = _find_water_levels(losses.levels + losses.multipliers / penalties, weights / penalties[:, 0])
        losses.limits[:] = levels[:, None]

    def _is_valid(self) -> bool:
        deadlines, is_within_limits = self._objective.deadlines, self._loads.levels <= self._loads.limits + 1e-9
        return bool(is_within_limits.all() and (deadlines is None or not deadlines.find_late(self.get_pair()).any()))

    def _run_sweep(self, temperature: float, lateness_penalty: float) -> None:
        prices, move_count = self._prices, max(_MINIMUM_MOVE_COUNT, len(self._graph.placed))
        if (deadlines := self._objective.deadlines) is not None:
            price = lateness_penalty * self._value_unit / max(deadlines.delays_ms.mean(), 1e-9)
            due_times = deadlines.compute_due_times(self.get_pair())
            prices = prices._replace(delays=deadlines.delays_ms, due_times=due_times, lateness=float(price))
        run_sweep(self._graph, prices, self._rows, self._state, temperature * self._value_unit, move_count)
