"""The cost of moving a group of operators to every cluster at once, on any DAG and without enumerating paths.

To first order, the expected loss is the sum over risks of hazard times the weight of the paths that the risk cuts. One
pass in each direction gives, for each operator and risk, the share of the paths up to it and from it that avoid the
risk. Their product is the weight that the risk would newly cut if the operator depended on it.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import IndexArray, compile_inline, compile_kernel
from ridethrough.solver.search.flows.vectors import WIDTH, gather_vector, load_vector, reduce_sum, store_vector

SingleArray = NDArray[np.float32]
LinkArray = NDArray[np.int32]  # an index, or -1

FORBIDDEN_COST = 1e25
MINIMUM_FLOW = 1e-12


class FlowGraph(NamedTuple):
    """The selected operators in topological order. Direction 0 is toward the inputs. A mean importance is about 1."""

    offsets: IndexArray  # [direction, operator]: CSR offsets into `neighbors` and `flows`
    neighbors: IndexArray
    flows: SingleArray  # the weight of the paths through each edge
    end_flows: SingleArray  # [direction, operator]: of the paths that start or end at it
    importances: SingleArray
    cluster_risks: IndexArray  # [column, cluster]; this and the other rows are padded to whole vectors
    hazards: SingleArray  # relative to the expected loss
    allowed_classes: IndexArray
    class_costs: SingleArray  # [class, cluster]: 0 or FORBIDDEN_COST
    homes: IntArray
    move_weights: SingleArray


class FlowState(NamedTuple):
    clusters: IndexArray
    avoiding_shares: SingleArray  # [direction, operator, risk]: of its paths in that direction, itself included
    group_shares: SingleArray  # scratch: [direction, risk]
    leaders: IndexArray  # the first member of each operator's group, which identifies the group
    next_members: LinkArray
    group_importances: SingleArray
    costs: SingleArray  # [group, cluster]


@compile_inline
def _add_row(target: SingleArray, start: int, source: SingleArray, source_start: int, width: int, factor: Any) -> None:
    for offset in range(0, width, WIDTH):
        total = load_vector(target, start + offset) + factor * load_vector(source, source_start + offset)
        store_vector(target, start + offset, total)


@compile_inline
def update_shares(graph: FlowGraph, state: FlowState) -> float:
    """Recompute `avoiding_shares`, and return the first-order loss in the units of `costs`."""
    shares, loss = state.avoiding_shares, 0.0
    count, width = shares.shape[1], shares.shape[2]
    for direction in range(2):
        for step in range(count):
            operator = np.uint64(count - 1 - step if direction else step)
            factor = np.float32(1.0) / graph.importances[operator]
            start: Any = (direction * count + np.int64(operator)) * width
            for offset in range(0, width, WIDTH):
                store_vector(shares, start + offset, graph.end_flows[direction, operator] * factor)
            for edge in range(graph.offsets[direction, operator], graph.offsets[direction, operator + np.uint64(1)]):
                source = (direction * count + graph.neighbors[edge]) * width
                _add_row(shares, start, shares, source, width, graph.flows[edge] * factor)
            for column in range(len(graph.cluster_risks)):
                shares[direction, operator, graph.cluster_risks[column, state.clusters[operator]]] = 0.0
            if direction == 0 and graph.end_flows[1, operator] > 0.0:
                hazards = load_vector(graph.hazards, 0) * (1.0 - load_vector(shares, start))
                for offset in range(WIDTH, width, WIDTH):
                    hazards = hazards + load_vector(graph.hazards, offset) * (1.0 - load_vector(shares, start + offset))
                loss += reduce_sum(hazards) * graph.end_flows[1, operator]
    return loss


@compile_inline
def compute_group_costs(graph: FlowGraph, state: FlowState, leader: int, move_cost: float) -> None:
    """Fill the group's row of `costs`. It is exact if no path enters the group twice and it has one entry or exit."""
    shares, sums = state.avoiding_shares, state.group_shares
    count, width = shares.shape[1], shares.shape[2]
    importance = np.float32(0.0)
    for direction in range(2):
        start, member, importance = direction * width, np.int64(leader), np.float32(MINIMUM_FLOW)
        end_flow = np.float32(0.0)
        for offset in range(0, width, WIDTH):
            store_vector(sums, start + offset, end_flow)
        while member >= 0:
            operator = np.uint64(member)
            end_flow += graph.end_flows[direction, operator]
            for edge in range(graph.offsets[direction, operator], graph.offsets[direction, operator + np.uint64(1)]):
                neighbor = graph.neighbors[edge]
                if state.leaders[neighbor] != leader:
                    importance += graph.flows[edge]
                    _add_row(sums, start, shares, (direction * count + neighbor) * width, width, graph.flows[edge])
            member = np.int64(state.next_members[operator])
        importance += end_flow
        for offset in range(0, width if end_flow > 0.0 else 0, WIDTH):
            store_vector(sums, start + offset, load_vector(sums, start + offset) + end_flow)
    state.group_importances[leader], factor = importance, np.float32(1.0) / importance
    for offset in range(0, width, WIDTH):
        cut_weights = load_vector(sums, offset) * factor * load_vector(sums, width + offset)
        store_vector(sums, offset, cut_weights * load_vector(graph.hazards, offset))
    _store_costs(graph, state, leader, move_cost)


@compile_inline
def compute_exact_costs(graph: FlowGraph, state: FlowState, leader: Any, move_cost: float) -> None:
    """Fill the row of any group, with a pass over the whole graph. This overwrites `avoiding_shares`."""
    shares, sums = state.avoiding_shares, state.group_shares  # [0] has the paths that missed the group, [1] the others
    count, width, importance = shares.shape[1], shares.shape[2], np.float32(0.0)
    for offset in range(0, width, WIDTH):
        store_vector(sums, offset, importance)
    for operator in range(count):
        is_member, factor = state.leaders[operator] == leader, np.float32(1.0) / graph.importances[operator]
        for side in range(2):
            for offset in range(0, width, WIDTH):
                end_share = graph.end_flows[0, operator] * factor * (side == is_member)
                store_vector(shares, (side * count + operator) * width + offset, end_share)
        for side in range(2):
            start = ((side | is_member) * count + operator) * width
            for edge in range(graph.offsets[0, operator], graph.offsets[0, operator + 1]):
                source = (side * count + graph.neighbors[edge]) * width
                _add_row(shares, start, shares, source, width, graph.flows[edge] * factor)
            for column in range(0 if is_member else len(graph.cluster_risks)):
                shares[side, operator, graph.cluster_risks[column, state.clusters[operator]]] = 0.0
        if graph.end_flows[1, operator] > 0.0:
            _add_row(sums, width - width, shares, (count + operator) * width, width, graph.end_flows[1, operator])
        importance = max(importance, graph.importances[operator] * np.float32(is_member))
    for offset in range(0, width, WIDTH):
        store_vector(sums, offset, load_vector(sums, offset) * load_vector(graph.hazards, offset))
    state.group_importances[leader] = importance
    _store_costs(graph, state, leader, move_cost)


@compile_inline
def _store_costs(graph: FlowGraph, state: FlowState, leader: int, move_cost: float) -> None:
    """Sum the cost of each risk, which `group_shares[0]` holds, by cluster. Add the restrictions and the move costs."""
    sums, costs, cluster_width = state.group_shares, state.costs, state.costs.shape[1]
    start, member = leader * cluster_width, np.int64(leader)
    for offset in range(0, cluster_width, WIDTH):
        total = load_vector(sums, offset) + load_vector(graph.class_costs, offset)
        for column in range(1, len(graph.cluster_risks)):
            total = total + gather_vector(sums, graph.cluster_risks, column * cluster_width + offset)
        store_vector(costs, start + offset, total)
    while member >= 0:
        operator = np.uint64(member)
        if graph.allowed_classes[operator] > 0:
            source = graph.allowed_classes[operator] * cluster_width
            _add_row(costs, start, graph.class_costs, source, cluster_width, np.float32(1.0))
        if graph.homes[operator] >= 0:
            costs[leader, graph.homes[operator]] -= move_cost * graph.move_weights[operator]
        member = np.int64(state.next_members[operator])


@compile_kernel
def compute_first_order_loss(graph: FlowGraph, state: FlowState) -> float:
    return update_shares(graph, state)
