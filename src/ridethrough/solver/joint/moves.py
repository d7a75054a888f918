"""The Metropolis kernel of the joint search.

A risk's loss is the weight of the operators that it takes down, less that of the edges with both ends down. That counts
a path once for each run of operators within the risk: it is exact unless a path leaves the risk and re-enters it, and
otherwise too high. So a move reads only the operator's neighbours, in any DAG.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.jit import WordArray, compile_inline, compile_kernel, draw_index, draw_uniform
from ridethrough.solver.joint.instances import PRIMARY, STANDBY
from ridethrough.solver.problem import SHED, Topology

DIFFERENCES = 2  # the column of `State.operators` with `count_differences`; the first two hold the clusters
_SUBTREE_SIZE = 16.0  # a larger subtree is drawn proportionally less often
_SUBTREE_MOVE_SHARE, _SWAP_SHARE = 0.12, 0.15


class Graph(NamedTuple):
    """A weight has two columns: the share of all outputs' value, and that in its pipeline's worst case."""

    topology: Topology
    placed: IntArray
    inner: IntArray  # the placed operators with a subtree, other than the inner links of a chain
    neighbor_offsets: IntArray
    neighbors: IntArray  # placed inputs and consumers
    edge_signs: FloatArray  # 1 toward a consumer, and -1 toward an input
    edge_weights: FloatArray
    operator_weights: FloatArray
    densities: FloatArray
    preorder: IntArray  # of the forest of primary consumers
    subtree_starts: IntArray
    subtree_sizes: IntArray
    demands: FloatArray  # [operator, resource]
    loss_rows: IntArray  # the row of `Constraints` for the operator's pipeline and risk 0
    allowed_classes: IntArray
    allowed_masks: BoolArray  # live clusters only
    allowed_offsets: IntArray
    allowed_clusters: IntArray
    cluster_risks: IntArray
    is_member: BoolArray  # [cluster, risk]


class Prices(NamedTuple):
    sides: IntArray
    risks: FloatArray  # [epoch, risk], for each unit of all outputs' value
    edge: float  # between two clusters
    delays: FloatArray  # [cluster, cluster], or empty
    due_times: FloatArray  # [epoch, operator]; an edge is late if its delay exceeds the difference at its ends
    lateness: float  # for each millisecond that an edge is late
    previous: IntArray  # the pair that is running
    moves: FloatArray  # [epoch, operator]


class Constraints(NamedTuple):
    """The rows of an augmented Lagrangian: each cluster's load of each resource, then each pipeline's loss by risk."""

    levels: FloatArray
    limits: FloatArray
    multipliers: FloatArray
    penalties: FloatArray  # the coefficients of the quadratic terms


class State(NamedTuple):
    operators: IntArray  # [operator, 3]
    proposal: IntArray  # rows of an operator and its two clusters
    undo_log: IntArray  # rows of an operator and its row of `operators`
    is_logged: BoolArray
    changed_rows: IntArray
    is_changed: BoolArray
    deltas: FloatArray  # of `Constraints.levels`
    counts: IntArray  # of `undo_log` and `changed_rows`
    stack: IntArray
    random_state: WordArray


@compile_inline
def _add_level(state: State, row: int, amount: float) -> None:
    state.changed_rows[state.counts[1]] = row
    state.counts[1] += not state.is_changed[row]
    state.is_changed[row] = True
    state.deltas[row] += amount


@compile_inline
def _add_load(graph: Graph, state: State, operator: int, cluster: int, factor: int) -> None:
    resource_count = graph.demands.shape[1]
    for resource in range(resource_count):
        _add_level(state, cluster * resource_count + resource, factor * graph.demands[operator, resource])


@compile_inline
def _log_operator(state: State, operator: int) -> None:
    if not state.is_logged[operator]:
        state.is_logged[operator] = True
        state.undo_log[state.counts[0], 3] = operator
        for column in range(3):
            state.undo_log[state.counts[0], column] = state.operators[operator, column]
        state.counts[0] += 1


@compile_inline
def _move_paths(graph: Graph, prices: Prices, state: State, operator: int, epoch: int, target: int) -> float:
    """Record the changes of the losses if `operator` moves to `target` in `epoch`, and return the linear cost."""
    source, cost = state.operators[operator, epoch], 0.0
    start, end = graph.neighbor_offsets[operator], graph.neighbor_offsets[operator + 1]
    for edge in range(start, end):
        neighbor = graph.neighbors[edge]
        cluster = state.operators[neighbor, epoch]
        cost += prices.edge * (np.int64(cluster == source) - np.int64(cluster == target))
        if len(prices.delays):
            limit = graph.edge_signs[edge] * (prices.due_times[epoch, neighbor] - prices.due_times[epoch, operator])
            change = max(limit, prices.delays[cluster, target]) - max(limit, prices.delays[cluster, source])
            cost += prices.lateness * change
    for column in range(graph.cluster_risks.shape[1]):
        old_risk, new_risk = graph.cluster_risks[source, column], graph.cluster_risks[target, column]
        if old_risk == new_risk:
            continue
        old_total = new_total = graph.operator_weights[operator, 0]
        old_first = new_first = graph.operator_weights[operator, 1]
        for edge in range(start, end):
            cluster = state.operators[graph.neighbors[edge], epoch]
            in_old, in_new = graph.is_member[cluster, old_risk], graph.is_member[cluster, new_risk]
            old_total -= in_old * graph.edge_weights[edge, 0]
            new_total -= in_new * graph.edge_weights[edge, 0]
            old_first -= in_old * graph.edge_weights[edge, 1]
            new_first -= in_new * graph.edge_weights[edge, 1]
        cost += prices.risks[epoch, new_risk] * new_total - prices.risks[epoch, old_risk] * old_total
        if prices.sides[old_risk] == epoch:
            _add_level(state, graph.loss_rows[operator] + old_risk, -old_first)
        if prices.sides[new_risk] == epoch:
            _add_level(state, graph.loss_rows[operator] + new_risk, new_first)
    return cost


@compile_inline
def _compute_move_cost(prices: Prices, operator: int, primary: int, standby: int) -> float:
    is_new = (standby != prices.previous[STANDBY, operator]) & (standby != primary)
    cost: float = prices.moves[PRIMARY, operator] * (primary != prices.previous[PRIMARY, operator])
    return cost + float(prices.moves[STANDBY, operator] * is_new)


@compile_inline
def _update_consumers(graph: Graph, state: State, operator: int, sign: int) -> None:
    """Propagate that `operator` has gained (`sign` 1) or lost (-1) its second instance."""
    topology, depth = graph.topology, 1
    state.stack[0] = operator
    while depth:
        depth -= 1
        current = state.stack[depth]
        for edge in range(topology.consumer_offsets[current], topology.consumer_offsets[current + 1]):
            consumer = topology.consumer_operators[edge]
            if state.operators[consumer, PRIMARY] != SHED:
                _log_operator(state, consumer)
                state.operators[consumer, DIFFERENCES] += sign
                if state.operators[consumer, DIFFERENCES] == (sign > 0):
                    _add_load(graph, state, consumer, state.operators[consumer, STANDBY], sign)
                    state.stack[depth] = consumer
                    depth += 1


@compile_inline
def _apply_row(graph: Graph, prices: Prices, state: State, index: int) -> float:
    """Apply a row of the proposal, where its clusters are allowed, and return the linear cost."""
    operators, operator = state.operators, state.proposal[index, 2]
    old_primary, old_standby = operators[operator, PRIMARY], operators[operator, STANDBY]
    if old_primary == SHED:
        return 0.0
    cost = 0.0
    for epoch in range(2):
        target = state.proposal[index, epoch]
        if target != operators[operator, epoch] and graph.allowed_masks[graph.allowed_classes[operator], target]:
            _log_operator(state, operator)
            cost += _move_paths(graph, prices, state, operator, epoch, target)
            operators[operator, epoch] = target
    primary, standby = operators[operator, PRIMARY], operators[operator, STANDBY]
    if primary == old_primary and standby == old_standby:
        return 0.0
    was_copied = 1 if operators[operator, DIFFERENCES] > 0 else 0
    operators[operator, DIFFERENCES] += np.int64(primary != standby) - np.int64(old_primary != old_standby)
    is_copied = 1 if operators[operator, DIFFERENCES] > 0 else 0
    _add_load(graph, state, operator, old_primary, -1)
    _add_load(graph, state, operator, old_standby, -was_copied)
    _add_load(graph, state, operator, primary, 1)
    _add_load(graph, state, operator, standby, is_copied)
    if is_copied != was_copied:
        _update_consumers(graph, state, operator, is_copied - was_copied)
    cost -= _compute_move_cost(prices, operator, old_primary, old_standby)
    return cost + _compute_move_cost(prices, operator, primary, standby)


@compile_inline
def _propose_row(state: State, index: int, operator: int, primary: int, standby: int) -> None:
    state.proposal[index, PRIMARY], state.proposal[index, STANDBY] = primary, standby
    state.proposal[index, 2] = operator


@compile_inline
def _draw_neighbor(graph: Graph, state: State, operator: int) -> int:
    start, end = graph.neighbor_offsets[operator], graph.neighbor_offsets[operator + 1]
    return int(graph.neighbors[start + draw_index(state.random_state, end - start)]) if end > start else operator


@compile_inline
def _draw_cluster(graph: Graph, state: State, operator: int) -> int:
    allowed_class = graph.allowed_classes[operator]
    start, end = graph.allowed_offsets[allowed_class], graph.allowed_offsets[allowed_class + 1]
    return int(graph.allowed_clusters[start + draw_index(state.random_state, end - start)])


@compile_inline
def _propose_single(graph: Graph, prices: Prices, state: State, operator: int) -> None:
    """Move one or both instances to a random cluster, to those of an operator at most two edges away, or back."""
    choice, epoch = draw_index(state.random_state, 10), draw_index(state.random_state, 2)
    model = operator
    for _ in range(0 if choice < 5 else 1 + draw_index(state.random_state, 2)):
        model = _draw_neighbor(graph, state, model)
    target = _draw_cluster(graph, state, operator) if choice < 4 else state.operators[model, epoch]
    _propose_row(state, 0, operator, target, target)
    if choice < 2 or choice == 5:
        state.proposal[0, 1 - epoch] = state.operators[operator, 1 - epoch]
    elif choice >= 8:
        state.proposal[0, 1 - epoch] = state.operators[model, 1 - epoch]
    if prices.moves[PRIMARY, operator] > 0 and draw_index(state.random_state, 4) == 0:
        state.proposal[0, PRIMARY] = prices.previous[PRIMARY, operator]
        if choice % 2:
            state.proposal[0, STANDBY] = prices.previous[STANDBY, operator]


@compile_inline
def _propose_subtree(graph: Graph, state: State, root: int) -> int:
    """Relocate, share or copy operators of the subtree of `root`. Return the number of rows."""
    operators, start, size = state.operators, graph.subtree_starts[root], graph.subtree_sizes[root]
    pivot = graph.preorder[start + draw_index(state.random_state, size)]
    if draw_uniform(state.random_state) * size > _SUBTREE_SIZE or operators[pivot, PRIMARY] == SHED:
        return 0
    choice, epoch = draw_index(state.random_state, 8), draw_index(state.random_state, 2)
    source, target = operators[pivot, epoch], _draw_cluster(graph, state, pivot)
    if draw_index(state.random_state, 4) == 0:
        target = operators[_draw_neighbor(graph, state, root), epoch]
    for index in range(size):
        member = graph.preorder[start + index]
        _propose_row(state, index, member, operators[member, PRIMARY], operators[member, STANDBY])
        for column in range(2):
            if choice < 3:  # relocate what the subtree has on one cluster
                if operators[member, column] == source:
                    state.proposal[index, column] = target
            elif choice < 5:  # share all of it, on one cluster or where one epoch has it
                state.proposal[index, column] = target if choice == 3 else operators[member, epoch]
            elif column == epoch and (choice == 5 or index == 0 or graph.densities[member] >= graph.densities[pivot]):
                state.proposal[index, column] = target  # copy all of it, or the most value per demand
    return int(size)


@compile_inline
def _propose_move(graph: Graph, prices: Prices, state: State) -> int:
    kind, operators = draw_uniform(state.random_state), state.operators
    if kind < _SUBTREE_MOVE_SHARE and len(graph.inner):
        return _propose_subtree(graph, state, graph.inner[draw_index(state.random_state, len(graph.inner))])
    operator = graph.placed[draw_index(state.random_state, len(graph.placed))]
    if kind < 1 - _SWAP_SHARE:
        _propose_single(graph, prices, state, operator)
        return 1
    other = graph.placed[draw_index(state.random_state, len(graph.placed))]
    _propose_row(state, 0, operator, operators[other, PRIMARY], operators[other, STANDBY])
    _propose_row(state, 1, other, operators[operator, PRIMARY], operators[operator, STANDBY])
    return 2


@compile_kernel
def run_sweep(
    graph: Graph, prices: Prices, constraints: Constraints, state: State, temperature: float, move_count: int
) -> None:
    """Propose `move_count` moves, and accept each by the Metropolis rule."""
    for _ in range(move_count):
        cost = 0.0
        for index in range(_propose_move(graph, prices, state)):
            cost += _apply_row(graph, prices, state, index)
        for index in range(state.counts[1]):
            row = state.changed_rows[index]
            penalty = constraints.penalties[row]
            slope = constraints.multipliers[row] + penalty * (constraints.levels[row] - constraints.limits[row])
            before, after = max(0.0, slope), max(0.0, slope + penalty * state.deltas[row])
            cost += (after - before) * (after + before) / (2 * penalty)
        is_accepted = cost <= 0 or (
            cost < 20 * temperature and cost < -temperature * np.log(1.0 - draw_uniform(state.random_state))
        )
        for index in range(state.counts[1]):
            row = state.changed_rows[index]
            constraints.levels[row] += is_accepted * state.deltas[row]
            state.deltas[row], state.is_changed[row] = 0.0, False
        for index in range(state.counts[0]):
            operator = state.undo_log[index, 3]
            state.is_logged[operator] = False
            for column in range(0 if is_accepted else 3):
                state.operators[operator, column] = state.undo_log[index, column]
        state.counts[0] = state.counts[1] = 0
