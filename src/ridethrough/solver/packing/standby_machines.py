"""Chooses the machines of standbys, so that the promotions after the loss of any one cluster or domain fit."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel
from ridethrough.solver.problem import SHED, Problem

# The cost of a machine. Each term outweighs all that follow it, and the utilization. The first three are *defects*.
_SHARED_RISK_COST = 1e6
_UNPROMOTABLE_COST = 1e4  # a promotion would not fit even if the machine's aggregates left
_COLD_COST = 1e3
_EVICTION_COST = 1e2  # a promotion would displace aggregates
_MAX_UTILIZATION_COST = 50.0
_NEW_PAIR_COST = 0.5  # replication is batched for each pair of machines


class StandbyMachines(NamedTuple):
    """Each array has one row for each machine. In the matrices, column 0 is `units` and the others are resources."""

    clusters: IntArray
    is_live: BoolArray
    limits: IntArray
    pinned_loads: IntArray  # of the primaries that a promotion cannot displace
    loads: IntArray  # of all primaries
    process_counts: IntArray  # of the primaries
    free: IntArray  # beside the primaries and the learners
    free_units: IntArray  # by cluster instead: what its primaries leave for warm standbys


class StandbyDemands(NamedTuple):
    """Each array has one row for each operator, and the columns of `StandbyMachines`."""

    promoted: IntArray
    cold: IntArray
    warming: IntArray  # what a warm standby needs beyond `cold`


class _Allocation(NamedTuple):
    primaries: IntArray
    standbys: IntArray
    heads: IntArray  # of each machine's linked list of standbys
    successors: IntArray
    warm_loads: IntArray  # the sum of `warming` over a machine's warm standbys that are earlier in the order
    claimed_loads: IntArray  # the sum of `promoted`
    partners: IntArray  # of each machine: where the last standby of its primaries went
    partner_costs: FloatArray  # the cost up to which the partner is chosen again
    cluster_risks: IntArray
    padding_risk: int
    process_cost: float  # of each replica on a machine, which costs its worker time that no demand includes


@compile_inline
def _count_shared_risks(state: _Allocation, first: int, second: int) -> int:
    count = 0
    for column in range(state.cluster_risks.shape[1]):
        risk = state.cluster_risks[first, column]
        for other in range(state.cluster_risks.shape[1]):
            count += risk != state.padding_risk and risk == state.cluster_risks[second, other]
    return count


@compile_inline
def _sum_promotions(
    machines: StandbyMachines, demands: StandbyDemands, state: _Allocation, cluster: int, machine: int, resource: int
) -> int:
    """Return the largest load that the standbys on `machine` add after a failure that takes down `cluster`."""
    largest = 0
    for column in range(state.cluster_risks.shape[1]):
        risk, member, load = state.cluster_risks[cluster, column], state.heads[machine], 0
        while member != SHED and risk != state.padding_risk:
            for other in range(state.cluster_risks.shape[1]):
                if state.cluster_risks[machines.clusters[state.primaries[member]], other] == risk:
                    load += demands.promoted[member, resource]
            member = state.successors[member]
        largest = max(largest, load)
    return largest


@compile_inline
def _compute_cost(
    machines: StandbyMachines, demands: StandbyDemands, state: _Allocation, operator: int, machine: int, limit: float
) -> float:
    """Return the cost of a standby on `machine`, apart from shared risks, or infinity if it is at least `limit`."""
    is_cold: bool = demands.promoted[operator, 0] > machines.free_units[machines.clusters[machine]]
    is_unpromotable = is_evicting = False
    claimed_share = promoted_share = 0.0
    for resource in range(machines.limits.shape[1]):
        free = machines.free[machine, resource] - demands.cold[operator, resource]
        if free < 0:
            return np.inf
        is_cold |= demands.warming[operator, resource] > max(free - state.warm_loads[machine, resource], 0)
        load = machines.loads[machine, resource] + state.claimed_loads[machine, resource]
        load += demands.promoted[operator, resource]
        claimed_share = max(claimed_share, load / max(machines.limits[machine, resource], 1))
    utilization = claimed_share + state.process_cost * machines.process_counts[machine]
    cost = _COLD_COST * is_cold + min(utilization, _MAX_UTILIZATION_COST)
    if cost >= limit:
        return np.inf
    cluster = machines.clusters[state.primaries[operator]]
    for resource in range(machines.limits.shape[1]):
        demand, capacity = demands.promoted[operator, resource], machines.limits[machine, resource]
        if demand > 0:
            demand = demand if resource else min(demand, capacity)  # one operator may exceed the share of `units`
            demand += _sum_promotions(machines, demands, state, cluster, machine, resource)
            is_unpromotable |= machines.pinned_loads[machine, resource] + demand > capacity
            is_evicting |= machines.loads[machine, resource] + demand > capacity
            promoted_share = max(promoted_share, (machines.loads[machine, resource] + demand) / max(capacity, 1))
    return cost + _UNPROMOTABLE_COST * is_unpromotable + _EVICTION_COST * is_evicting + min(promoted_share, 2.0)


@compile_inline
def _add_loads(
    machines: StandbyMachines, demands: StandbyDemands, state: _Allocation, operator: int, sign: int
) -> None:
    machine = state.standbys[operator]
    machines.process_counts[machine] += sign
    for resource in range(machines.limits.shape[1]):
        machines.free[machine, resource] -= sign * demands.cold[operator, resource]
        state.claimed_loads[machine, resource] += sign * demands.promoted[operator, resource]


@compile_inline
def _warm_standby(machines: StandbyMachines, demands: StandbyDemands, state: _Allocation, operator: int) -> None:
    machine, units = state.standbys[operator], demands.promoted[operator, 0]
    fits = units <= machines.free_units[machines.clusters[machine]]
    for resource in range(machines.limits.shape[1]):
        free = machines.free[machine, resource] - state.warm_loads[machine, resource]
        fits &= demands.warming[operator, resource] <= max(free, 0)
    machines.free_units[machines.clusters[machine]] -= units * fits
    for resource in range(machines.limits.shape[1] if fits else 0):
        state.warm_loads[machine, resource] += demands.warming[operator, resource]


@compile_inline
def _add_standby(
    machines: StandbyMachines, demands: StandbyDemands, state: _Allocation, operator: int, machine: int
) -> None:
    state.standbys[operator], state.successors[operator], state.heads[machine] = machine, state.heads[machine], operator
    _add_loads(machines, demands, state, operator, 1)


@compile_inline
def _remove_standby(machines: StandbyMachines, demands: StandbyDemands, state: _Allocation, operator: int) -> None:
    _add_loads(machines, demands, state, operator, -1)
    member = state.heads[state.standbys[operator]]
    if member == operator:
        state.heads[state.standbys[operator]] = state.successors[operator]
    while member != SHED:
        if state.successors[member] == operator:
            state.successors[member] = state.successors[operator]
        member = state.successors[member]


@compile_kernel
def _choose_machines(
    machines: StandbyMachines,
    demands: StandbyDemands,
    state: _Allocation,
    order: IntArray,
    is_movable: BoolArray,
    allowed_classes: IntArray,
    allowed_masks: BoolArray,
    cluster_hazards: FloatArray,
) -> None:
    for operator in order:
        if state.standbys[operator] != SHED:
            _add_standby(machines, demands, state, operator, state.standbys[operator])
    for operator in order:
        primary, best, best_cost = state.primaries[operator], state.standbys[operator], np.inf
        cluster, partner = machines.clusters[primary], state.partners[primary]
        if best != SHED:
            if not is_movable[operator]:
                _warm_standby(machines, demands, state, operator)
                continue
            # It moves only to lose a defect, and takes memory only from later standbys, so the moves end.
            _remove_standby(machines, demands, state, operator)
            cost = _compute_cost(machines, demands, state, operator, best, np.inf)
            best_cost = _UNPROMOTABLE_COST if cost >= _UNPROMOTABLE_COST else _COLD_COST * (cost >= _COLD_COST)
            best_cost += _SHARED_RISK_COST * _count_shared_risks(state, cluster, machines.clusters[best])
        elif partner != SHED and allowed_masks[allowed_classes[operator], machines.clusters[partner]]:
            cost = _compute_cost(machines, demands, state, operator, partner, np.inf)
            if cost < state.partner_costs[primary]:
                _add_standby(machines, demands, state, operator, partner)
                _warm_standby(machines, demands, state, operator)
                continue
        other, cluster_cost = SHED, np.inf
        for machine in range(len(machines.clusters) if best_cost > 0 else 0):
            if machines.clusters[machine] != other:
                other = machines.clusters[machine]
                cluster_cost = _SHARED_RISK_COST * _count_shared_risks(state, cluster, other)
                cluster_cost += min(cluster_hazards[other], 1.0)
                cluster_cost = cluster_cost if allowed_masks[allowed_classes[operator], other] else np.inf
            if cluster_cost < best_cost and machines.is_live[machine] and machine != primary:
                cost = _compute_cost(machines, demands, state, operator, machine, best_cost - cluster_cost)
                if cluster_cost + cost < best_cost:
                    best, best_cost = machine, cluster_cost + cost
        if best != state.standbys[operator]:
            state.partners[primary] = best if best_cost < _COLD_COST else SHED
            state.partner_costs[primary] = best_cost + _NEW_PAIR_COST
        if best != SHED:
            _add_standby(machines, demands, state, operator, best)
            _warm_standby(machines, demands, state, operator)


def choose_standby_machines(
    problem: Problem,
    machines: StandbyMachines,
    demands: StandbyDemands,
    primaries: IntArray,
    standbys: IntArray,
    order: IntArray,
    is_movable: BoolArray,
) -> IntArray:
    """Return `standbys` with a machine for each operator of `order` that has none and fits one, the first ones first.

    A movable standby changes its machine if another shares fewer domains with the primary, or else can promote it, or
    else can keep it warm. `machines` are sorted by cluster.
    """
    state = _Allocation(
        primaries=primaries,
        standbys=standbys.copy(),
        heads=np.full(len(machines.clusters), SHED),
        successors=np.full(len(primaries), SHED),
        warm_loads=np.zeros_like(machines.limits),
        claimed_loads=np.zeros_like(machines.limits),
        partners=np.full(len(machines.clusters), SHED),
        partner_costs=np.zeros(len(machines.clusters)),
        cluster_risks=problem.cluster_risks,
        padding_risk=problem.padding_risk,
        process_cost=min(np.count_nonzero(machines.is_live) / max(len(order), 1), 1.0),
    )
    machines = machines._replace(
        process_counts=machines.process_counts.copy(), free=machines.free.copy(), free_units=machines.free_units.copy()
    )
    restrictions = (problem.allowed_classes, problem.allowed_masks)
    _choose_machines(machines, demands, state, order, is_movable, *restrictions, problem.cluster_hazards)
    return state.standbys


def warm_up_standbys(problem: Problem) -> None:
    """Compile or load the kernel."""
    indices, matrix, flags = np.zeros(0, np.int64), np.zeros((0, 1), np.int64), np.zeros(0, np.bool_)
    machines = StandbyMachines(indices, flags, matrix, matrix, matrix, indices, matrix, indices)
    choose_standby_machines(problem, machines, StandbyDemands(matrix, matrix, matrix), indices, indices, indices, flags)
