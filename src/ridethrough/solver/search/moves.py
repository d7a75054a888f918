"""The inner loop of the local search: proposes, scores and applies moves at one temperature.

A move sends a group (an operator and some of its descendants) to another cluster, and may send a second group back.
Its cost is the change in expected loss plus the change in an augmented Lagrangian penalty on the clusters' loads.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.forest import Forest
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
from ridethrough.solver.search.exposure import (
    COMMITTED,
    TRIAL,
    Exposures,
    advance_exposures,
    finish_changes,
    score_changes,
    trace_operator,
)
from ridethrough.solver.search.move_cache import MoveCache, draw_cached_move, store_move
from ridethrough.solver.search.neighborhood import PEER_BLOCK_SIZE, Neighborhood

NODE_STATE = np.dtype([("survival", np.float64), ("stamp", np.int64)])
MEMBER = np.dtype([("operator", np.uint32), ("origin", np.uint32)])

# Indices of State.counters: the last stamp, the position in the schedule, how many operators are away from home, the
# moves that this run has stored in the cache, and the sweeps that it has completed with priced capacities.
_STAMP, _POSITION, MOVE_COUNT, STORED_MOVES, SWEEPS = range(5)

# Cumulative probabilities of a proposal's target, for a leaf and for any other operator: a swap with a peer, a peer's
# cluster, a neighbor's cluster, and a cluster that shares a domain with a neighbor's. The rest are uniform.
_PROPOSAL_LIMITS = ((0.16, 0.25, 0.36, 0.9), (0.16, 0.45, 0.79, 0.9))
_CLIMB_PROBABILITY = 0.6  # start the group at the top of the operator's co-located chain
_SINGLE_PROBABILITY = 0.09  # move no descendants
_COLOCATED_PROBABILITY = 0.16  # move the co-located descendants, instead of choosing the leaves by price
_FITTED_MOVE_PROBABILITY = 0.11  # limit the group to the target's free capacity
_FITTED_SWAP_PROBABILITY = 0.41  # limit the second group to the capacity that the first one frees

# With a `Phase.move_target`:
_HOME_PROBABILITY = 0.15  # propose the home cluster of an operator that has left it

_UPDATE_WORK_PER_RISK = 600  # between two updates of the exposures' tables, each of which costs about a tenth of that

_CACHED_PROBABILITY = 0.6  # draw the proposal from the move cache
# Early in a run, prices change quickly and large groups still move. So the cache and `Phase.scoring_cost_limit` take
# effect gradually: halfway after this many sweeps.
_TRANSITION_SWEEPS = 60.0
_CACHE_MARGIN = 0.06  # a move is cached if its cost at linear prices is below the temperature plus this


class State(NamedTuple):
    clusters: IndexArray
    loads: np.ndarray  # LOAD for each cluster, and then for each cluster again for each of `Problem.column_demands`
    nodes: np.ndarray  # NODE_STATE for each forest node
    row_survivals: FloatArray  # [COMMITTED or TRIAL, row]: survival of the path from the output to a non-leaf node
    row_masks: WordArray  # [COMMITTED or TRIAL, row, word]: the risks on that path
    members: np.ndarray  # MEMBER for each operator of the current move
    heads: IndexArray  # the members that may have a forest node with no other member above it
    member_stamps: IntArray
    cache: MoveCache
    counters: IntArray
    random_state: WordArray


@compile_inline
def _add_load(loads: np.ndarray, cluster: int, demand: int) -> float:
    """Add `demand` to the cluster's load, and return the change in its penalty."""
    change = compute_penalty_change(loads[cluster], demand)
    loads[cluster].excess += demand
    return change


@compile_inline
def _add_column_loads(tables: Neighborhood, loads: np.ndarray, operator: int, cluster: int, sign: int) -> float:
    change = 0.0
    for column in range(tables.column_demands.shape[1]):
        index = cluster + (column + 1) * len(tables.cluster_risks)
        change += _add_load(loads, index, sign * tables.column_demands[operator, column])
    return change


@compile_inline
def _score_nodes(
    nodes: np.ndarray,
    risks: IndexArray,
    factors: FloatArray,
    state: State,
    first: int,
    end: int,
    layer: int,
    stamp: int,
) -> float:
    """Recompute a subtree of the forest into `layer`, and return the change in expected loss."""
    masks, written, read = state.row_masks, np.uint64(layer), np.uint64(COMMITTED)
    change = 0.0
    for index in range(np.uint64(first), np.uint64(end)):
        node, node_state = nodes[index], state.nodes[index]
        cluster = state.clusters[node.operator]
        survival = state.row_survivals[read, node.parent_row]
        for column in range(np.uint64(risks.shape[1])):
            risk = np.uint64(risks[cluster, column])
            word = masks[read, node.parent_row, risk >> np.uint64(6)]
            survival *= factors[risk, (word >> (risk & np.uint64(63))) & np.uint64(1)]
        node_state.stamp = stamp
        if node.row == 0:
            change += node.weight * (node_state.survival - survival)
            if layer == COMMITTED:
                node_state.survival = survival
        else:
            state.row_survivals[written, node.row] = survival
            for column in range(np.uint64(masks.shape[2])):
                masks[written, node.row, column] = masks[read, node.parent_row, column]
            for column in range(np.uint64(risks.shape[1])):
                risk = np.uint64(risks[cluster, column])
                masks[written, node.row, risk >> np.uint64(6)] |= np.uint64(1) << (risk & np.uint64(63))
        read = written
    return change


@compile_inline
def _climb_chain(operators: np.ndarray, clusters: IndexArray, operator: int) -> int:
    """Return the highest operator of the chain above `operator` that is on the same cluster."""
    ancestor = operator
    while operators[ancestor].chain_consumer != ancestor:
        ancestor = operators[ancestor].chain_consumer
        if clusters[ancestor] == clusters[operator]:
            operator = ancestor
    return operator


@compile_inline
def _propose_target(
    tables: Neighborhood, clusters: IndexArray, random_state: WordArray, operator: int
) -> tuple[int, int]:
    """Return a target cluster, and the operator to swap with, which is `operator` itself for a plain move."""
    record = tables.operators[operator]
    limits = _PROPOSAL_LIMITS[1] if record.input_count > 0 else _PROPOSAL_LIMITS[0]
    choice, sample = draw_uniform(random_state), draw_uniform(random_state)
    if choice < limits[1]:
        sample = 2.0 * sample - 1.0
        peer_count = len(tables.peers) if len(tables.peers) < PEER_BLOCK_SIZE else PEER_BLOCK_SIZE
        distance = int(sample * sample * sample * (0.12 * peer_count + 8)) + (1 if sample > 0 else -1)
        rank = record.peer_rank + distance
        peer = tables.peers[rank if 0 <= rank < len(tables.peers) else draw_index(random_state, len(tables.peers))]
        return clusters[peer], peer if choice < limits[0] else operator
    if choice >= limits[3] or record.neighbor_count == 0:
        return tables.risk_clusters[int(sample * len(tables.risk_clusters))], operator
    target = clusters[tables.neighbors[record.first_neighbor + int(sample * record.neighbor_count)]]
    if choice >= limits[2] or target == clusters[operator]:
        start, end = 0, len(tables.risk_clusters)
        sample = draw_uniform(random_state)
        if tables.cluster_risks.shape[1] > 1:
            risk = tables.cluster_risks[target, 1 + draw_index(random_state, tables.cluster_risks.shape[1] - 1)]
            start, end, sample = tables.risk_offsets[risk], tables.risk_offsets[risk + 1], sample * sample
        target = tables.risk_clusters[start + int(sample * (end - start))]
    return target, operator


@compile_inline
def _move_group(
    tables: Neighborhood,
    factors: FloatArray,
    state: State,
    operator: int,
    target: int,
    row: int,
    mode: float,
    room: int,
    count: int,
) -> tuple[int, int]:
    """Reassign `operator` and descendants with a total demand within `room`, appending them to `state.members`.

    `row` is that of the operator's consumer. Returns the new member count and the group's demand.
    """
    clusters, members, stamp = state.clusters, state.members, state.counters[_STAMP]
    source, demand, cursor = clusters[operator], tables.operators[operator].demand, count
    members[count].operator = operator
    count += 1
    while cursor < count:
        member = members[cursor]
        cursor += 1
        member.origin, clusters[member.operator] = clusters[member.operator], target
        record = tables.operators[member.operator]
        input_count = record.input_count if mode >= _SINGLE_PROBABILITY else 0
        for edge in range(record.first_neighbor, record.first_neighbor + input_count):
            child = tables.neighbors[np.uint64(edge)]
            # A chain avoids a cluster's risk only if all of its segments leave, so skip the operators between them.
            while clusters[child] != source and tables.operators[child].chain_input != child:
                child = tables.operators[child].chain_input
            child_record, origin = tables.operators[child], clusters[child]
            if origin == target or state.member_stamps[child] == stamp or demand + child_record.demand > room:
                continue
            is_member = origin == source
            if child_record.input_count == 0 and mode >= _SINGLE_PROBABILITY + _COLOCATED_PROBABILITY:
                # The leaf follows if the risks that staying adds to its path cost more than the price difference.
                survival = 1.0
                for column in range(np.uint64(tables.cluster_risks.shape[1])):
                    risk = np.uint64(tables.cluster_risks[origin, column])
                    word = state.row_masks[COMMITTED, row, risk >> np.uint64(6)] >> (risk & np.uint64(63))
                    word |= np.uint64(risk == tables.cluster_risks[target, column])
                    survival *= factors[risk, word & np.uint64(1)]
                price_change = (state.loads[target].price - state.loads[origin].price) * child_record.demand
                is_member = price_change <= child_record.importance * (1.0 - survival)
            if is_member and tables.allowed_masks[child_record.allowed_class, target]:
                state.member_stamps[child], members[count].operator = stamp, child
                demand += child_record.demand
                count += 1
    return count, demand


@compile_kernel
def run_moves(forest: Forest, tables: Neighborhood, state: State, exposures: Exposures, phase: Phase) -> None:
    """Run Metropolis moves from `state.clusters`. A unit of work is about the cost of scoring one forest node.

    The steps of a move stay in this one function because Numba optimizes a callee again in each level of callers.
    """
    clusters, loads, heads, random_state = state.clusters, state.loads, state.heads, state.random_state
    operators, risks, factors = tables.operators, tables.cluster_risks, tables.risk_factors
    start_time = read_clock(phase.timespec)
    zero: Any = np.int64(0)  # a literal argument would compile its callee a second time
    _score_nodes(forest.nodes, risks, factors, state, zero, len(forest.nodes), zero, zero)
    work, next_step, progress, temperature, price_step = 0, 0, phase.start_progress, 0.0, 0.0
    cached_count, cached_probability, cost_limit = zero, 0.0, np.inf
    move_cost = compute_initial_move_cost(phase)
    has_target, control, next_update, updated_progress = len(exposures.risks) > 0, exposures.control[0], 0, progress
    proposal_factors = exposures.risk_factors if has_target else factors
    while True:
        if work >= next_step:
            time_share, work_share = (read_clock(phase.timespec) - start_time) / phase.seconds, work / phase.work
            if not time_share < 1.0 or not work_share < 1.0 or phase.stop[0]:
                return
            share = time_share if phase.work == np.inf else work_share
            last_progress = progress
            progress = phase.start_progress + share * (phase.end_progress - phase.start_progress)
            temperature, price_step = advance_phase(phase, loads, move_cost, last_progress, progress)
            maturity = state.counters[SWEEPS] ** 2.0 / (state.counters[SWEEPS] ** 2.0 + _TRANSITION_SWEEPS**2)
            cost_limit, cache_size = phase.scoring_cost_limit / maturity, len(state.cache.moves)
            cached_count = state.counters[STORED_MOVES] if state.counters[STORED_MOVES] < cache_size else cache_size
            cached_probability = _CACHED_PROBABILITY * maturity * 1.1 * cached_count / (cached_count + 0.1 * cache_size)
            next_step = work + 100 + 30 * len(loads)
            if has_target and work >= next_update:
                advance_exposures(exposures, risks, phase, progress - updated_progress, progress, temperature)
                next_update, updated_progress = work + _UPDATE_WORK_PER_RISK * len(exposures.risks), progress
        work += 4
        state.counters[_POSITION] += 1
        if state.counters[_POSITION] >= len(tables.schedule):
            state.counters[_POSITION] = 0
            state.counters[SWEEPS] += phase.penalty > 0.0
            update_prices(loads, price_step)
            move_cost = update_move_cost(phase, loads, move_cost, state.counters[MOVE_COUNT])

        operator = tables.schedule[state.counters[_POSITION]]
        home, scoring_cost, is_cacheable = operators[operator].home, operators[operator].scoring_cost, False
        if cached_probability > 0.0 and draw_uniform(random_state) < cached_probability:
            operator, target, partner = draw_cached_move(state.cache, cached_count, clusters, random_state)
        elif scoring_cost > cost_limit and draw_uniform(random_state) * scoring_cost > cost_limit:
            continue
        elif phase.move_target > 0.0 and clusters[operator] != home and draw_uniform(random_state) < _HOME_PROBABILITY:
            target, partner = home, operator
        else:
            target, partner = _propose_target(tables, clusters, random_state, operator)
            is_cacheable = phase.penalty > 0.0 and partner == operator
        source = clusters[operator]
        if target == source:
            continue
        if draw_uniform(random_state) < _CLIMB_PROBABILITY:
            operator, partner = _climb_chain(operators, clusters, operator), _climb_chain(operators, clusters, partner)
        is_allowed = tables.allowed_masks[operators[operator].allowed_class, target]
        if not (is_allowed and tables.allowed_masks[operators[partner].allowed_class, source]):
            continue
        threshold = -temperature * operators[operator].temperature * math.log(1.0 - draw_uniform(random_state))

        stamp = state.counters[_STAMP] + 2
        state.counters[_STAMP] = state.member_stamps[operator] = state.member_stamps[partner] = stamp
        is_swap, mode = partner != operator, draw_uniform(random_state)
        is_fitted = draw_uniform(random_state) < (_FITTED_SWAP_PROBABILITY if is_swap else _FITTED_MOVE_PROBABILITY)
        count = demand = zero
        for side in range(1 + is_swap):
            head, cluster = (partner, source) if side else (operator, target)
            row: Any = np.uint32(0)
            if forest.node_offsets[head] < forest.node_offsets[head + 1]:
                row = forest.nodes[forest.operator_nodes[forest.node_offsets[head]]].parent_row
            room = demand - loads[cluster].excess if is_fitted and side == is_swap else 1 << 62
            count, demand = _move_group(tables, proposal_factors, state, head, cluster, row, mode, room, count)
        work += 10 + 2 * count

        # All removals precede all additions: a transient overload at an extreme penalty would cancel catastrophically.
        cost, maximum_gain, head_count, departure_count, departure_cost = 0.0, 0.0, 0, 0, 0.0
        for index in range(count):
            member = state.members[index]
            record = operators[member.operator]
            cost += _add_load(loads, member.origin, -record.demand)
            cost += _add_column_loads(tables, loads, member.operator, member.origin, -1)
            departure = int(member.origin == record.home) - int(clusters[member.operator] == record.home)
            departure_count += departure
            departure_cost += move_cost * record.move_weight * departure
            is_head = record.is_shared | (member.operator == operator) | (member.operator == partner)
            if is_head or (member.origin != source and member.origin != target):
                maximum_gain += record.importance * loads[member.origin].hazard
                if has_target:
                    maximum_gain += exposures.values[member.operator] * exposures.slopes[member.origin]
            if is_head:
                slot = head_count
                while slot > 0 and operators[heads[slot - 1]].depth > record.depth:
                    heads[slot] = heads[slot - 1]
                    slot -= 1
                heads[slot] = member.operator
                head_count += 1
        price_change = 0.0
        for index in range(count):
            member = state.members[index]
            cluster, demand = clusters[member.operator], operators[member.operator].demand
            cost += _add_load(loads, cluster, demand) + _add_column_loads(tables, loads, member.operator, cluster, 1)
            price_change += (loads[cluster].price - loads[member.origin].price) * demand

        cost += departure_cost
        is_within_limit = departure_count <= 0 or state.counters[MOVE_COUNT] + departure_count <= phase.move_limit
        is_accepted = is_within_limit and cost - maximum_gain <= threshold
        penalty_change, is_cacheable = cost - departure_cost, is_cacheable & is_accepted
        loss_change = 0.0
        for layer in range(TRIAL, COMMITTED - 1, -1):
            change = 0.0
            for index in range(head_count if is_accepted else 0):
                for entry in range(forest.node_offsets[heads[index]], forest.node_offsets[heads[index] + 1]):
                    node = forest.operator_nodes[entry]
                    if state.nodes[node].stamp != stamp - layer:
                        first, end = zero + node, zero + forest.nodes[node].end
                        change += _score_nodes(forest.nodes, risks, factors, state, first, end, layer, stamp - layer)
                        work += end - first
                if has_target:
                    work += trace_operator(exposures, risks, clusters, heads[index], layer, stamp - layer)
            if layer == TRIAL:
                cost, loss_change = (
                    cost + (control.scale * (change + score_changes(exposures)) if has_target else change),
                    change,
                )
                is_accepted = is_accepted and cost <= threshold
                if (
                    has_target
                    and phase.penalty == 0.0
                    and change > max(0.0, control.loss_limit * (1.0 + phase.loss_allowance) - control.loss)
                ):
                    is_accepted = False
                margin = (temperature + _CACHE_MARGIN * phase.temperature_unit) * operators[operator].temperature
                if is_cacheable and cost - penalty_change + price_change < margin:
                    store_move(state.cache, random_state, state.counters[STORED_MOVES], operator, source, target)
                    state.counters[STORED_MOVES] += 1
        if has_target:
            finish_changes(exposures, is_accepted)
        if is_accepted:
            control.loss += loss_change
            state.counters[MOVE_COUNT] += departure_count
            continue
        for index in range(count):
            member = state.members[index]
            loads[clusters[member.operator]].excess -= operators[member.operator].demand
            loads[member.origin].excess += operators[member.operator].demand
            _add_column_loads(tables, loads, member.operator, clusters[member.operator], -1)
            _add_column_loads(tables, loads, member.operator, member.origin, 1)
            clusters[member.operator] = member.origin
