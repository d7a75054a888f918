"""Splits the expected loss into groups of outputs, which the lower bound relaxes separately."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import Problem, Topology, compute_flows

_DENSITY_COUNT = 256


class ValueEnvelope(NamedTuple):
    """Complete paths of weight at most `intercepts[i] + densities[i] * x` fit in a capacity of `x`, for every `i`."""

    densities: FloatArray  # decreasing to 0
    intercepts: FloatArray
    breakpoints: FloatArray  # the capacity at which line `i + 1` falls below line `i`

    def find_lines(self, capacities: FloatArray) -> IntArray:
        """Return the index of the lowest line at each capacity."""
        return np.searchsorted(self.breakpoints, capacities, side="right")

    def bound_losses(self, losses: FloatArray, capacities: IntArray) -> FloatArray:
        """Return the closed-form lower bound for each row of ranked clusters' `losses` and `capacities`."""
        prefix_capacities = np.cumsum(capacities[:, :-1], axis=1, dtype=np.float64)
        lines = self.find_lines(prefix_capacities)
        weight = self.intercepts[-1]
        remaining_weights = weight - self.intercepts[lines] - self.densities[lines] * prefix_capacities
        bounds: FloatArray = weight * losses[:, 0] + (np.diff(losses) * remaining_weights).sum(axis=1)
        return bounds


class OutputGroup(NamedTuple):
    """The paths into some outputs. Arrays other than `operators` are indexed by global operator index."""

    operators: IntArray  # in depth-first post-order, so a group with one output ends with it
    rows: IntArray  # the row of a table in which an operator's inputs accumulate; -1 for a leaf or a non-member
    row_count: int
    output_weights: FloatArray  # `Flows.output_weights` of this group's paths
    output_fractions: FloatArray  # the share of `output_weights` from paths that end at the operator
    importances: FloatArray
    demand_shares: FloatArray  # this group's share of the problem's `output_weights`
    mean_demand_share: float
    shared_capacities: FloatArray  # by cluster: the most of this group's share of the demands that fits on it
    demand: float
    weight: float
    envelope: ValueEnvelope


@compile_kernel
def _visit_in_post_order(topology: Topology, stack: IntArray, depth: int, edges: IntArray, order: IntArray) -> int:
    count = 0
    while depth > 0:
        operator = stack[depth - 1]
        edge, end = edges[operator], topology.input_offsets[operator + 1]
        edges[operator] += 1
        if edge < end:
            stack[depth] = topology.input_operators[edge]
            depth += 1
            continue
        depth -= 1
        if edge == end:
            order[count] = operator
            count += 1
    return count


def list_in_post_order(topology: Topology, outputs: IntArray) -> IntArray:
    """Return `outputs` and the operators that feed them, in depth-first post-order."""
    order = np.empty(len(topology.demands), np.int64)
    stack = np.concatenate([outputs, order])
    return order[: _visit_in_post_order(topology, stack, len(outputs), topology.input_offsets.copy(), order)]


@compile_kernel
def _allocate_rows(
    topology: Topology, operators: IntArray, output_weights: FloatArray, rows: IntArray, free_rows: IntArray
) -> int:
    """Give each operator a row from the visit of its first input until its own. A tree needs one row per level."""
    row_count = free_count = 0
    for operator in operators:
        for edge in range(topology.consumer_offsets[operator], topology.consumer_offsets[operator + 1]):
            consumer = topology.consumer_operators[edge]
            if rows[consumer] >= 0 or output_weights[consumer] == 0.0:
                continue
            if free_count > 0:
                free_count -= 1
                rows[consumer] = free_rows[free_count]
            else:
                rows[consumer] = row_count
                row_count += 1
        if rows[operator] >= 0:
            free_rows[free_count] = rows[operator]
            free_count += 1
    return row_count


@compile_kernel
def _compute_intercepts(topology: Topology, group: OutputGroup, table: FloatArray) -> None:
    """For each density, maximize weight - density * demand over the subtrees of the group's tree of paths."""
    densities, intercepts = group.envelope.densities, group.envelope.intercepts
    for operator in group.operators:
        surpluses = table[group.rows[operator]]  # a leaf uses the last row
        weight = group.importances[operator] if group.rows[operator] < 0 else 0.0
        demand = float(topology.demands[operator])
        for index in range(len(densities)):
            surplus = surpluses[index] + weight - densities[index] * demand
            surpluses[index] = surplus if surplus > 0.0 else 0.0
        for edge in range(topology.consumer_offsets[operator], topology.consumer_offsets[operator + 1]):
            consumer = topology.consumer_operators[edge]
            if group.rows[consumer] >= 0:
                consumer_surpluses = table[group.rows[consumer]]
                fraction = group.output_weights[consumer] / group.output_weights[operator]
                for index in range(len(densities)):
                    consumer_surpluses[index] += fraction * surpluses[index]
        fraction = group.output_fractions[operator]
        for index in range(len(densities)):
            intercepts[index] += fraction * surpluses[index]
            surpluses[index] = 0.0


def build_output_group(problem: Problem, capacities: IntArray, outputs: IntArray) -> OutputGroup:
    """Index the paths into `outputs`, whose coefficients must be positive."""
    count = problem.operator_count
    coefficients = np.zeros(count)
    coefficients[outputs] = problem.topology.output_coefficients[outputs]
    topology = problem.topology._replace(output_coefficients=coefficients, is_output=coefficients > 0)
    flows = compute_flows(topology, np.ones(count, bool))
    importances, is_member = flows.importances, flows.output_weights > 0
    operators = list_in_post_order(topology, outputs)
    rows = np.full(count, -1, np.int64)
    shares = flows.output_weights / np.where(is_member, problem.flows.output_weights, 1.0)
    by_share = operators[np.argsort(-shares[operators])]
    prefix_demands = np.cumsum(np.append(0.0, problem.demands[by_share]))
    prefix_shared_demands = np.cumsum(np.append(0.0, (shares * problem.demands)[by_share]))
    demand = float(prefix_demands[-1])
    weight = float((coefficients * flows.input_values).sum())
    highest_density = (importances / problem.demands)[problem.is_leaf].max()
    densities = np.append(np.geomspace(highest_density, 1e-3 * weight / demand, _DENSITY_COUNT - 1), 0.0)
    envelope = ValueEnvelope(densities, np.zeros(_DENSITY_COUNT), np.zeros(_DENSITY_COUNT - 1))
    group = OutputGroup(
        operators=operators,
        rows=rows,
        row_count=_allocate_rows(topology, operators, flows.output_weights, rows, np.empty(count, np.int64)),
        output_weights=flows.output_weights,
        output_fractions=coefficients / np.where(is_member, flows.output_weights, 1.0),
        importances=importances,
        demand_shares=shares,
        mean_demand_share=float(prefix_shared_demands[-1]) / demand,
        shared_capacities=np.interp(capacities, prefix_demands, prefix_shared_demands),
        demand=demand,
        weight=weight,
        envelope=envelope,
    )
    _compute_intercepts(topology, group, np.zeros((group.row_count + 1, _DENSITY_COUNT)))
    np.maximum.accumulate(np.diff(envelope.intercepts) / -np.diff(densities), out=envelope.breakpoints)
    return group
