"""Removes the overloads of machines by moves and swaps. It ignores the expected loss.

A machine that is full in one resource strands the others, and no insertion frees them: operators must be exchanged.
This is the breakout method: a step lowers a weighted sum of the overloads, or else raises the weight of one.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.solver.jit import WordArray, compile_inline, compile_kernel, create_random_state, draw_index
from ridethrough.solver.problem import SHED, Problem

_TARGET_COUNT = 8  # machines that a step compares
_PARTNER_COUNT = 5  # on each of them
_WEIGHT_STEP = 0.05
_MOVE_COST = 0.02  # of an operator that has not moved yet, in mean demands


class _Balance(NamedTuple):
    """Resource 0, `units`, is pooled: only the row of a cluster's first machine holds it."""

    demands: IntArray  # [operator, resource]
    scales: FloatArray  # the inverse of each resource's mean demand
    free: IntArray  # [machine, resource]
    weights: FloatArray  # like `free`
    machine_clusters: IntArray
    machine_offsets: IntArray  # by cluster
    allowed_classes: IntArray
    allowed_masks: BoolArray
    allowed_offsets: IntArray  # CSR offsets into allowed_clusters, which are live
    allowed_clusters: IntArray
    is_pinned: BoolArray
    homes: IntArray  # each operator's initial machine
    machines: IntArray
    cursors: IntArray  # one member of each machine, or SHED
    next_members: IntArray  # with previous_members, a ring of each machine's operators
    previous_members: IntArray
    random_state: WordArray


@compile_inline
def _get_row(balance: _Balance, machine: int, resource: int) -> int:
    return machine if resource > 0 else int(balance.machine_offsets[balance.machine_clusters[machine]])


@compile_inline
def _compute_cost(balance: _Balance, operator: int, partner: int, source: int, target: int) -> float:
    """Return the cost of a swap. `partner` is SHED for a move, and `source` too for an insertion."""
    cost = 0.0
    for resource in range(len(balance.scales)):
        amount = balance.demands[operator, resource] - (balance.demands[partner, resource] if partner >= 0 else 0)
        row, source_row = _get_row(balance, target, resource), _get_row(balance, source, resource)
        if source >= 0 and row == source_row:
            continue
        free = balance.free[row, resource]
        change = balance.weights[row, resource] * (max(amount - free, 0) - max(-free, 0))
        if source >= 0:
            free = balance.free[source_row, resource]
            change += balance.weights[source_row, resource] * (max(-amount - free, 0) - max(-free, 0))
        cost += change * balance.scales[resource]
    return cost


@compile_inline
def _link_member(balance: _Balance, operator: int, machine: int) -> None:
    cursor, balance.machines[operator] = balance.cursors[machine], machine
    following = operator if cursor < 0 else balance.next_members[cursor]
    preceding = operator if cursor < 0 else cursor
    balance.next_members[operator], balance.previous_members[operator] = following, preceding
    balance.next_members[preceding] = balance.previous_members[following] = balance.cursors[machine] = operator
    for resource in range(len(balance.scales)):
        balance.free[_get_row(balance, machine, resource), resource] -= balance.demands[operator, resource]


@compile_inline
def _unlink_member(balance: _Balance, operator: int) -> None:
    machine, following, preceding = (
        balance.machines[operator],
        balance.next_members[operator],
        balance.previous_members[operator],
    )
    balance.next_members[preceding], balance.previous_members[following] = following, preceding
    balance.cursors[machine] = SHED if following == operator else following
    for resource in range(len(balance.scales)):
        balance.free[_get_row(balance, machine, resource), resource] += balance.demands[operator, resource]


@compile_inline
def _draw_member(balance: _Balance, machine: int) -> int:
    if balance.cursors[machine] >= 0:
        balance.cursors[machine] = balance.next_members[balance.cursors[machine]]
    return int(balance.cursors[machine])


@compile_inline
def _find_best_change(balance: _Balance, operator: int, source: int, limit: float) -> tuple[int, int]:
    """Return the sampled target and partner with the least cost below `limit`. The target is SHED if there is none."""
    allowed_class, best_target, best_partner = balance.allowed_classes[operator], SHED, SHED
    start, end = balance.allowed_offsets[allowed_class], balance.allowed_offsets[allowed_class + 1]
    for _ in range(_TARGET_COUNT if end > start else 0):
        cluster = balance.allowed_clusters[start + draw_index(balance.random_state, end - start)]
        first = balance.machine_offsets[cluster]
        target = first + draw_index(balance.random_state, balance.machine_offsets[cluster + 1] - first)
        for attempt in range(0 if target == source else 1 + _PARTNER_COUNT * (source >= 0)):
            partner, cost = SHED, 0.0
            if attempt > 0:
                partner = _draw_member(balance, target)
                if partner < 0 or balance.is_pinned[partner]:
                    continue
                if not balance.allowed_masks[balance.allowed_classes[partner], balance.machine_clusters[source]]:
                    continue
                cost = _MOVE_COST * (balance.homes[partner] == target)
            cost += _compute_cost(balance, operator, partner, source, target)
            if cost < limit:
                limit, best_target, best_partner = cost, target, partner
    return best_target, best_partner


@compile_kernel
def _remove_overloads(balance: _Balance, operators: IntArray, work_limit: int) -> bool:
    """Assign `operators`, starting from `homes`. Return whether no overload remains. `free` starts as capacity."""
    for is_pending in (False, True):
        for operator in operators:
            if (balance.homes[operator] < 0) == is_pending:
                target = balance.homes[operator]
                if is_pending:
                    target = _find_best_change(balance, operator, balance.homes[operator], np.inf)[0]
                if target < 0:
                    return False
                _link_member(balance, operator, target)
    machine, feasible_count, machine_count = 0, 0, len(balance.cursors)
    while feasible_count < machine_count and work_limit > 0:
        machine, is_overloaded = machine + 1 if machine + 1 < machine_count else 0, False
        for resource in range(len(balance.scales)):
            is_overloaded |= balance.free[_get_row(balance, machine, resource), resource] < 0
        feasible_count, work_limit = 0 if is_overloaded else feasible_count + 1, work_limit - 1
        operator = _draw_member(balance, machine) if is_overloaded else SHED
        if operator < 0 or balance.is_pinned[operator]:
            continue
        work_limit -= _TARGET_COUNT * (1 + _PARTNER_COUNT)
        limit = -1e-12 - _MOVE_COST * (balance.homes[operator] == machine)
        target, partner = _find_best_change(balance, operator, machine, limit)
        if target < 0:
            for resource in range(len(balance.scales)):
                row = _get_row(balance, machine, resource)
                if balance.free[row, resource] < 0:
                    balance.weights[row, resource] = min(1e12, balance.weights[row, resource] * (1.0 + _WEIGHT_STEP))
            continue
        for side in range(1 + (partner >= 0)):
            _unlink_member(balance, partner if side else operator)
            _link_member(balance, partner if side else operator, machine if side else target)
    return feasible_count >= machine_count


def balance_machines(
    problem: Problem,
    is_live: BoolArray,
    demands: IntArray,
    free: IntArray,
    machine_counts: IntArray,
    operators: IntArray,
    machines: IntArray,
    is_pinned: BoolArray,
    work_limit: int,
) -> bool:
    """Return whether all `operators` fit, and only then change `machines`. The arrays are those of `_Balance`."""
    masks = problem.allowed_masks & is_live
    balance = _Balance(
        demands=demands,
        scales=np.count_nonzero(demands, axis=0) / np.maximum(demands.sum(axis=0), 1),
        free=free,
        weights=np.ones(free.shape),
        machine_clusters=np.arange(problem.cluster_count).repeat(machine_counts),
        machine_offsets=compute_offsets(machine_counts),
        allowed_classes=problem.allowed_classes,
        allowed_masks=masks,
        allowed_offsets=compute_offsets(masks.sum(axis=1)),
        allowed_clusters=np.nonzero(masks)[1].copy(),
        is_pinned=is_pinned,
        homes=machines.copy(),
        machines=machines.copy(),
        cursors=np.full(len(free), SHED),
        next_members=np.empty(len(machines), np.int64),
        previous_members=np.empty(len(machines), np.int64),
        random_state=create_random_state(0),
    )
    if is_feasible := _remove_overloads(balance, operators, work_limit):
        machines[:] = balance.machines
    return is_feasible
