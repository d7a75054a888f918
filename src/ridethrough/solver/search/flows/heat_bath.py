"""Annealing by heat-bath moves, whose cost depends on the edges and not on the paths. See journal/general-dags.md.

Each round merges co-located neighbours into random groups, prices every cluster for every group, and lets each group
draw its cluster, or swap with another group. A group whose neighbours have moved waits for the next round.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.jit import IndexArray, WordArray, compile_inline, compile_kernel, draw_index, draw_uniform
from ridethrough.solver.search.cooling import (
    Phase,
    advance_phase,
    compute_initial_move_cost,
    compute_penalty_change,
    read_clock,
    update_move_cost,
    update_prices,
)
from ridethrough.solver.search.flows.costs import (
    FORBIDDEN_COST,
    FlowGraph,
    FlowState,
    LinkArray,
    SingleArray,
    compute_exact_costs,
    compute_group_costs,
    update_shares,
)
from ridethrough.solver.search.flows.vectors import (
    WIDTH,
    find_lane,
    load_vector,
    reduce_minimum,
    store_vector,
    take_maximum,
    take_minimum,
)

_MAXIMUM_PENALTY = 1e12  # keeps float32 costs finite
_SWAP_LINK_SHARE = 0.02  # of the smaller group's flow; with more between them, the costs of a swap are wrong
_GROUP_LIMITS = (0.1, 2.0)  # the range of a round's limit on a group's demand, in mean clusters
_STALE_SHARE = 0.7  # of a group's flow; if more leads to groups that have moved, its costs are stale
_SWAP_PROBABILITY = 0.8
_PARTNER_COUNT = 24  # that a swap compares


class Sampler(NamedTuple):
    """The tables and the scratch of one thread. Row 0 of a load array is the demand, and the others are its columns."""

    demands: IntArray  # [operator, row]
    bonds: IndexArray  # [order, edge, end]: several random orders of the edges, the strongly coupled ones first
    hubs: IndexArray  # the most important operators, by descending importance
    hub_couplings: FloatArray  # the share of the more important one's paths that pass through both
    noise: SingleArray  # Gumbel variates
    mean_capacity: float
    loads: np.ndarray  # LOAD, flattened from [row, cluster]
    prices: FloatArray  # of each cluster; they choose the target of a swap, also with hard capacities
    load_vectors: SingleArray  # [row, 0 or 1, cluster]: the load above the penalty's vertex, and the penalty
    scores: SingleArray  # [row, cluster]: with the penalty, with linear prices, those prices, and the cluster's index
    group_demands: IntArray
    moved_flows: SingleArray  # between each group and those that have moved in this round
    groups: IndexArray
    first_groups: LinkArray  # with `next_groups`, a linked list of each cluster's groups
    next_groups: LinkArray
    best_clusters: IndexArray
    move_count: IntArray  # one element: the operators that are away from home
    random_state: WordArray


@compile_inline
def _find_leader(leaders: IndexArray, operator: Any) -> Any:
    while leaders[operator] != operator:
        leaders[operator] = leaders[leaders[operator]]
        operator = leaders[operator]
    return operator


@compile_inline
def _reset_groups(state: FlowState, sampler: Sampler) -> None:
    for operator in range(np.uint64(len(state.leaders))):
        state.leaders[operator], state.next_members[operator], sampler.moved_flows[operator] = operator, -1, 0.0
        for row in range(np.uint64(sampler.demands.shape[1])):
            sampler.group_demands[operator, row] = sampler.demands[operator, row]


@compile_inline
def _draw_groups(state: FlowState, sampler: Sampler) -> int:
    """Merge along a random prefix of the bonds, up to a random demand. Shuffle the groups, and return their number."""
    leaders, demands, random_state = state.leaders, sampler.group_demands, sampler.random_state
    _reset_groups(state, sampler)
    bonds = sampler.bonds[draw_index(random_state, len(sampler.bonds))]
    share = min(1.0, 2.0 * draw_uniform(random_state))
    limit = (
        sampler.mean_capacity * _GROUP_LIMITS[0] * (_GROUP_LIMITS[1] / _GROUP_LIMITS[0]) ** draw_uniform(random_state)
    )
    for edge in range(np.uint64(share * len(bonds))):
        if state.clusters[bonds[edge, 0]] == state.clusters[bonds[edge, 1]]:
            first, second = _find_leader(leaders, bonds[edge, 0]), _find_leader(leaders, bonds[edge, 1])
            if first != second and demands[first, 0] + demands[second, 0] <= limit:
                leaders[second] = first
                for row in range(np.uint64(demands.shape[1])):
                    demands[first, row] += demands[second, row]
    count = 0
    for operator in range(np.uint64(len(leaders))):
        leader = leaders[operator] = _find_leader(leaders, np.uint32(operator))
        if leader != operator:
            state.next_members[operator], state.next_members[leader] = state.next_members[leader], operator
        else:
            position = np.uint64(draw_index(random_state, count + 1))
            sampler.groups[count] = sampler.groups[position]
            sampler.groups[position] = operator
            count += 1
    return count


@compile_inline
def _add_group(sampler: Sampler, phase: Phase, group: Any, cluster: Any, sign: Any) -> None:
    for row in range(sampler.group_demands.shape[1]):
        load = sampler.loads[np.uint64(row * len(sampler.prices) + cluster)]
        load.excess += sign * sampler.group_demands[group, row]
        sampler.load_vectors[row, 0, cluster] = (load.excess + load.price / load.penalty) / phase.mean_demand


@compile_inline
def _choose_cluster(scores: SingleArray, start: Any) -> Any:
    lowest = load_vector(scores, start)
    for offset in range(WIDTH, scores.shape[1], WIDTH):
        lowest = take_minimum(lowest, load_vector(scores, start + offset))
    minimum, cluster = reduce_minimum(lowest), 0
    for offset in range(0, scores.shape[1], WIDTH):
        lane = find_lane(load_vector(scores, start + offset), minimum)
        cluster = offset + lane if lane < WIDTH else cluster
    return np.uint32(cluster)


@compile_inline
def _score_clusters(state: FlowState, sampler: Sampler, phase: Phase, group: Any, temperature: Any) -> None:
    """Fill `scores` with the group's costs less noise, so that the least one is a draw from the Gibbs distribution."""
    width, demands, source = state.costs.shape[1], sampler.group_demands, state.clusters[group]
    noise_start, unit = draw_index(sampler.random_state, len(sampler.noise) - width), 1.0 / phase.mean_demand
    for offset in range(0, width, WIDTH):
        score = load_vector(state.costs, group * width + offset)
        score = score - temperature * load_vector(sampler.noise, noise_start + offset)
        prices = load_vector(sampler.scores, 2 * width + offset)
        store_vector(sampler.scores, width + offset, score + prices * (demands[group, 0] * unit))
        positions = load_vector(sampler.scores, 3 * width + offset) - np.float32(source)
        is_source = take_maximum(1.0 - positions * positions, 0.0)
        for row in range(demands.shape[1]):
            demand = np.float32(demands[group, row] * unit)
            level = load_vector(sampler.load_vectors, 2 * row * width + offset) - is_source * demand
            priced = take_minimum(take_maximum(level + demand, 0.0), demand)
            penalties = load_vector(sampler.load_vectors, (2 * row + 1) * width + offset)
            score = score + penalties * priced * (take_maximum(level, 0.0) + 0.5 * priced)
        store_vector(sampler.scores, offset, score)


@compile_inline
def _compute_swap_penalty(sampler: Sampler, group: Any, partner: Any, source: Any, target: Any) -> float:
    """Return the exact change of the penalties. If `partner` is `group`, it is a plain move."""
    change = 0.0
    for row in range(sampler.group_demands.shape[1]):
        demand = sampler.group_demands[group, row] - (partner != group) * sampler.group_demands[partner, row]
        change += compute_penalty_change(sampler.loads[np.uint64(row * len(sampler.prices) + target)], demand)
        change += compute_penalty_change(sampler.loads[np.uint64(row * len(sampler.prices) + source)], -demand)
    return change


@compile_inline
def _choose_partner(state: FlowState, sampler: Sampler, phase: Phase, group: Any, target: Any, threshold: Any) -> Any:
    """Return the group on `target` with the best swap whose cost is below `threshold`, or else `group`."""
    source, best, entry = state.clusters[group], group, sampler.first_groups[target]
    threshold -= state.costs[group, target] - state.costs[group, source]
    for _ in range(_PARTNER_COUNT):
        if entry < 0:
            break
        partner = np.uint32(entry)
        entry = sampler.next_groups[partner]
        if sampler.moved_flows[partner] <= _STALE_SHARE * state.group_importances[partner]:
            cost = _compute_swap_penalty(sampler, group, partner, source, target) / phase.temperature_unit
            cost += state.costs[partner, source] - state.costs[partner, target]
            if cost < threshold and state.costs[partner, source] < FORBIDDEN_COST / 2:
                best, threshold = partner, cost
    if entry >= 0:
        sampler.first_groups[target] = entry
    return best


@compile_inline
def _inspect_group(graph: FlowGraph, state: FlowState, group: Any, other: Any, target: Any) -> tuple[float, int]:
    """Return the flow between two groups, and the change in the operators away from home if the first one moves."""
    flow, departure_count, member = 0.0, 0, np.int32(group)
    while member >= 0:
        departure_count += int(graph.homes[member] == state.clusters[member]) - int(graph.homes[member] == target)
        for direction in range(2 if other != group else 0):
            for edge in range(graph.offsets[direction, member], graph.offsets[direction, member + 1]):
                flow += graph.flows[edge] * (state.leaders[graph.neighbors[edge]] == other)
        member = state.next_members[member]
    return flow, departure_count


@compile_inline
def _move_group(graph: FlowGraph, state: FlowState, sampler: Sampler, phase: Phase, group: Any, target: Any) -> None:
    _add_group(sampler, phase, group, state.clusters[group], np.int64(-1))
    _add_group(sampler, phase, group, target, np.int64(1))
    sampler.moved_flows[group], member = np.inf, np.int32(group)
    while member >= 0:
        state.clusters[member] = target
        for direction in range(2):
            for edge in range(graph.offsets[direction, member], graph.offsets[direction, member + 1]):
                sampler.moved_flows[state.leaders[graph.neighbors[edge]]] += graph.flows[edge]
        member = state.next_members[member]


@compile_inline
def _update_load_vectors(sampler: Sampler, phase: Phase) -> None:
    cluster_count, price_unit = len(sampler.prices), phase.temperature_unit / phase.mean_demand
    for cluster in range(cluster_count):
        price = 0.0
        for row in range(len(sampler.load_vectors)):
            load = sampler.loads[row * cluster_count + cluster]
            sampler.load_vectors[row, 0, cluster] = (load.excess + load.price / load.penalty) / phase.mean_demand
            sampler.load_vectors[row, 1, cluster] = min(load.penalty * phase.mean_demand / price_unit, _MAXIMUM_PENALTY)
            price += load.price
        sampler.scores[2, cluster] = (price if phase.penalty > 0.0 else sampler.prices[cluster]) / price_unit


@compile_inline
def _draw_hub_group(state: FlowState, sampler: Sampler) -> Any:
    """Return the leader of a group of co-located hubs that share many paths. Every other operator is its own group."""
    _reset_groups(state, sampler)
    rank = np.uint64(len(sampler.hubs) * draw_uniform(sampler.random_state) ** 2)
    leader, threshold = sampler.hubs[rank], draw_uniform(sampler.random_state) ** 2
    for other, hub in enumerate(sampler.hubs):
        is_coupled = sampler.hub_couplings[rank, other] > threshold
        if is_coupled and hub != leader and state.clusters[hub] == state.clusters[leader]:
            state.leaders[hub] = leader
            state.next_members[hub], state.next_members[leader] = state.next_members[leader], hub
            for row in range(sampler.demands.shape[1]):
                sampler.group_demands[leader, row] += sampler.demands[hub, row]
    return leader


@compile_inline
def _sample_group(
    graph: FlowGraph, state: FlowState, sampler: Sampler, phase: Phase, group: Any, temperature: float
) -> None:
    """Move the group to a cluster from the Gibbs distribution. If it stays, try a swap into the one that it prefers."""
    source, importance, move_count = state.clusters[group], state.group_importances[group], sampler.move_count
    if sampler.moved_flows[group] > _STALE_SHARE * importance or state.costs[group, source] > FORBIDDEN_COST / 2:
        return
    group_temperature = np.float32(temperature * math.sqrt(max(importance, 1e-3)))
    _score_clusters(state, sampler, phase, group, group_temperature)
    target, partner = _choose_cluster(sampler.scores, np.int64(0)), group
    if target == source:
        if draw_uniform(sampler.random_state) >= _SWAP_PROBABILITY:
            return
        sampler.scores[1, source] += group_temperature
        target = _choose_cluster(sampler.scores, state.costs.shape[1])
        if target == source:
            return
        threshold = -group_temperature * math.log(1.0 - draw_uniform(sampler.random_state))
        partner = _choose_partner(state, sampler, phase, group, target, threshold)
        if partner == group:
            return
    link_flow, departure_count = _inspect_group(graph, state, group, partner, target)
    if partner != group:
        departure_count += _inspect_group(graph, state, partner, partner, source)[1]
    is_valid = link_flow <= _SWAP_LINK_SHARE * min(importance, state.group_importances[partner])
    is_valid &= state.costs[group, target] < FORBIDDEN_COST / 2
    is_valid &= departure_count <= 0 or move_count[0] + departure_count <= phase.move_limit
    # With hard capacities, float32 can miss an overload of a few units.
    if is_valid and (phase.penalty > 0.0 or _compute_swap_penalty(sampler, group, partner, source, target) <= 0.0):
        move_count[0] += departure_count
        for side in range(1 + (partner != group)):
            _move_group(graph, state, sampler, phase, partner if side else group, source if side else target)


@compile_kernel
def run_rounds(graph: FlowGraph, state: FlowState, sampler: Sampler, phase: Phase, held_round_count: int) -> None:
    """Anneal from `state.clusters`. With hard capacities, end at the best placement after any round."""
    loads, move_count, count, is_hard = sampler.loads, sampler.move_count, len(state.clusters), phase.penalty == 0.0
    start_time, round_count, progress, best_score = read_clock(phase.timespec), 0, phase.start_progress, np.inf
    round_work = 4 * (count * state.avoiding_shares.shape[2] // WIDTH + len(graph.flows))
    move_cost = compute_initial_move_cost(phase)
    while True:
        score = update_shares(graph, state) + move_cost / phase.temperature_unit * move_count[0]
        if is_hard and score < best_score:
            best_score = score
            for operator in range(count):
                sampler.best_clusters[operator] = state.clusters[operator]
        time_share = (read_clock(phase.timespec) - start_time) / phase.seconds
        work_share = round_count * round_work / phase.work
        if not (time_share * (1.0 + 0.5 / max(round_count, 1)) < 1.0 and work_share < 1.0) or phase.stop[0]:
            break
        share, last_progress = time_share if phase.work == np.inf else work_share, progress
        progress = phase.start_progress + share * (phase.end_progress - phase.start_progress)
        temperature, price_step = advance_phase(phase, loads, move_cost, last_progress, progress)
        update_prices(loads, price_step)
        _update_load_vectors(sampler, phase)
        move_cost = update_move_cost(phase, loads, move_cost, move_count[0])
        round_count += 1

        group_count = _draw_groups(state, sampler)
        for operator in range(count):
            if state.leaders[operator] == operator:
                compute_group_costs(graph, state, operator, move_cost / phase.temperature_unit)
        # A second step moves coupled hubs, which paths leave and enter again. One call site halves the compilation.
        for step in range(1 + (draw_uniform(sampler.random_state) < 1.0 - progress)):
            if step > 0:
                sampler.groups[0], group_count = _draw_hub_group(state, sampler), 1
                if state.next_members[sampler.groups[0]] < 0:
                    break
                compute_exact_costs(graph, state, np.int64(sampler.groups[0]), move_cost / phase.temperature_unit)
            for hub in sampler.hubs[: len(sampler.hubs) * (round_count <= held_round_count)]:
                sampler.moved_flows[state.leaders[hub]] = np.inf
            for cluster in range(len(sampler.prices)):
                sampler.first_groups[cluster] = -1
            for group in sampler.groups[:group_count]:
                cluster = state.clusters[group]
                sampler.next_groups[group], sampler.first_groups[cluster] = sampler.first_groups[cluster], group
            for group in sampler.groups[:group_count]:
                _sample_group(graph, state, sampler, phase, group, temperature / phase.temperature_unit)
    for operator in range(count if is_hard else 0):
        state.clusters[operator] = sampler.best_clusters[operator]
