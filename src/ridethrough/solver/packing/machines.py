"""Packs operators onto machines, for problems with machine resources. It has the last word on what fits.

A machine index counts the live machines of all clusters in order.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets, sum_by_index
from ridethrough.model.errors import PlacementRefusedError
from ridethrough.model.resources import SCALE, UNITS, format_amount
from ridethrough.solver.greedy import (
    Hazards,
    create_hazards,
    find_backbone,
    order_operators,
    update_added_hazards,
)
from ridethrough.solver.jit import WordArray, compile_inline, compile_kernel, create_random_state, draw_uniform
from ridethrough.solver.packing.balancing import balance_machines
from ridethrough.solver.packing.overloads import (
    EXCHANGE_WORK_LIMIT,
    Constraints,
    build_constraints,
    resolve_overloads,
)
from ridethrough.solver.problem import SHED, Problem, Topology
from ridethrough.solver.resources import LARGE_SHARE, list_thresholds

EJECTION_WORK_LIMIT = 1_000_000  # operators and machines that the ejections examine, about 10 ms
_REFUSAL_WORK_LIMIT = 200_000_000
_BALANCING_FACTOR = 3  # on the work limit of the ejections
_BALANCING_WORK_LIMIT = 60_000_000
_PINNED_WEIGHT = 1e6


class _Machines(NamedTuple):
    demands: IntArray  # [operator, resource]; resource 0 is `units`
    offsets: IntArray  # of each cluster's machines
    clusters: IntArray
    capacities: IntArray  # [machine, resource]; the share of `units` only guides the choice
    free: IntArray
    free_units: IntArray  # of each cluster
    assignments: IntArray  # the machine of each operator, or SHED
    recent: IntArray  # the machine of each cluster that was chosen last
    fill_levels: FloatArray  # of each cluster: the utilization up to which that machine is chosen again
    deficits: IntArray  # scratch, like `free`
    costs: FloatArray  # scratch, for each machine


@compile_inline
def _add_load(state: _Machines, operator: int, machine: int, sign: int) -> None:
    for resource in range(state.demands.shape[1]):
        state.free[machine, resource] -= sign * state.demands[operator, resource]
    state.free_units[state.clusters[machine]] -= sign * state.demands[operator, 0]
    state.assignments[operator] = machine if sign > 0 else SHED


@compile_inline
def _compute_utilization(state: _Machines, operator: int, machine: int) -> float:
    """Return the utilization of the machine's fullest resource with `operator`, or infinity if it does not fit."""
    utilization = 0.0 if state.demands[operator, 0] <= state.free_units[state.clusters[machine]] else np.inf
    for resource in range(state.demands.shape[1]):
        free = state.free[machine, resource] - state.demands[operator, resource]
        if free < 0 and resource > 0:
            return np.inf
        if state.demands[operator, resource] > 0:
            utilization = max(utilization, 1.0 - free / (state.capacities[machine, resource] + 1.0))
    return utilization


@compile_inline
def _find_machine(state: _Machines, operator: int, cluster: int) -> int:
    """Return the recent machine, which keeps a subtree together, or else the least utilized one, or SHED."""
    if _compute_utilization(state, operator, state.recent[cluster]) <= state.fill_levels[cluster]:
        return int(state.recent[cluster])
    best, best_utilization = SHED, np.inf
    for machine in range(state.offsets[cluster], state.offsets[cluster + 1]):
        utilization = _compute_utilization(state, operator, machine)
        if utilization < best_utilization:
            best, best_utilization = machine, utilization
    return best


@compile_inline
def _reset_deficits(state: _Machines, operator: int, machine: int) -> None:
    for resource in range(state.demands.shape[1]):
        state.deficits[machine, resource] = state.demands[operator, resource] - state.free[machine, resource]
    state.deficits[machine, 0] = state.demands[operator, 0] - state.free_units[state.clusters[machine]]


@compile_inline
def _reduce_deficits(state: _Machines, member: int, machine: int) -> bool:
    """Subtract the demands of `member` if it has a resource that the machine lacks, and return whether it has."""
    is_useful = False
    for resource in range(state.demands.shape[1]):
        is_useful |= state.deficits[machine, resource] > 0 and state.demands[member, resource] > 0
    for resource in range(state.demands.shape[1] if is_useful else 0):
        state.deficits[machine, resource] -= state.demands[member, resource]
    return is_useful


@compile_kernel
def _assign_targets(state: _Machines, order: IntArray, machines: IntArray, clusters: IntArray) -> None:
    for operator in order:
        if machines[operator] != SHED and _compute_utilization(state, operator, machines[operator]) < np.inf:
            _add_load(state, operator, machines[operator], 1)
    for operator in order:
        if state.assignments[operator] == SHED and clusters[operator] != SHED:
            machine = _find_machine(state, operator, clusters[operator])
            if machine != SHED:
                _add_load(state, operator, machine, 1)
                state.recent[clusters[operator]] = machine


class _Insertion(NamedTuple):
    queue: IntArray  # a ring buffer that starts with the pending operators
    pending_count: int
    weights: FloatArray
    allowances: FloatArray  # an operator may eject others of less total weight; it may be `weights` itself
    ranks: FloatArray  # and none of a higher rank
    is_tight: BoolArray  # whether it takes the fullest machine that fits, and not the cluster of least hazard
    weight_growth: float  # if positive, an operator that fails is retried with a higher weight
    ejection_order: IntArray  # by ascending rank
    work_limit: int
    random_state: WordArray


@compile_kernel
def _insert_operators(
    topology: Topology,
    constraints: Constraints,
    hazards: Hazards,
    state: _Machines,
    clusters: IntArray,
    job: _Insertion,
) -> None:
    queue, weights, head, tail, work = job.queue, job.weights, 0, job.pending_count, 0
    while head < tail:
        operator = queue[head % len(queue)]
        head += 1
        allowed_class = constraints.allowed_classes[operator]
        update_added_hazards(topology, constraints, hazards, operator, clusters)
        target, best_cost = SHED, np.inf
        for machine in range(len(state.costs) if job.is_tight[operator] else 0):
            if constraints.allowed_masks[allowed_class, state.clusters[machine]]:
                cost = 1.0 - _compute_utilization(state, operator, machine)
                if -np.inf < cost < best_cost:
                    target, best_cost = machine, cost
        for cluster in range(0 if job.is_tight[operator] else len(state.free_units)):
            cost = 0.0
            for column in range(hazards.cluster_risks.shape[1]):
                cost += hazards.added_hazards[hazards.cluster_risks[cluster, column]]
            if cost < best_cost and constraints.allowed_masks[allowed_class, cluster]:
                machine = _find_machine(state, operator, cluster)
                if machine != SHED:
                    target, best_cost = machine, cost
        if target == SHED and work < job.work_limit:
            work += len(queue) + len(state.costs)
            weights[operator] *= 1.0 + job.weight_growth * draw_uniform(job.random_state)
            for machine in range(len(state.costs)):
                _reset_deficits(state, operator, machine)
                is_allowed = constraints.allowed_masks[allowed_class, state.clusters[machine]]
                state.costs[machine] = 0.0 if is_allowed else np.inf
            for member in job.ejection_order:
                if job.ranks[member] > job.ranks[operator]:
                    break
                if state.assignments[member] != SHED and _reduce_deficits(state, member, state.assignments[member]):
                    state.costs[state.assignments[member]] += weights[member]
            best_cost = job.allowances[operator]
            for machine in range(len(state.costs)):
                is_better = state.costs[machine] < best_cost
                for resource in range(state.demands.shape[1]):
                    is_better &= state.deficits[machine, resource] <= 0
                if is_better:
                    target, best_cost = machine, state.costs[machine]
            if target != SHED:
                _reset_deficits(state, operator, target)
                for member in job.ejection_order:
                    if state.assignments[member] == target and _reduce_deficits(state, member, target):
                        _add_load(state, member, target, -1)
                        clusters[member], queue[tail % len(queue)] = SHED, member
                        tail += 1
            elif job.weight_growth > 0.0:
                queue[tail % len(queue)] = operator
                tail += 1
            for member in range(len(queue) if weights[operator] > 1e100 else 0):
                weights[member] = weights[member] * 1e-90 + 1e-9
        if target != SHED:
            job.allowances[operator] = weights[operator]
            _add_load(state, operator, target, 1)
            clusters[operator] = state.clusters[target]
            state.recent[clusters[operator]] = target


class Packing:
    """A valid, partial assignment of operators to the live machines."""

    def __init__(
        self,
        problem: Problem,
        capacities: IntArray,
        clusters: IntArray,
        machines: IntArray | None = None,
        is_pinned: BoolArray | None = None,
    ) -> None:
        """Assign each operator that fits to its entry of `machines`, or else to a machine of its cluster."""
        assert problem.resources is not None
        self._problem, self._resources, self._capacities = problem, problem.resources, capacities
        self.is_pinned = np.zeros(problem.operator_count, np.bool_) if is_pinned is None else is_pinned
        counts, units = self._resources.count_live_machines(capacities), self._resources.compute_live_units(capacities)
        offsets, machine_clusters = compute_offsets(counts), np.arange(len(counts)).repeat(counts)
        shares = np.column_stack([units // np.maximum(counts, 1), self._resources.shares])[machine_clusters]
        clusters = np.where(problem.find_runnable(clusters, capacities), clusters, SHED)
        loads = problem.compute_column_loads(clusters) / np.maximum(problem.compute_column_capacities(capacities), 1)
        self.machines = np.full(problem.operator_count, SHED)
        self._state = _Machines(
            demands=self._resources.demands,
            offsets=offsets,
            clusters=machine_clusters,
            capacities=shares.copy(),
            free=shares.copy(),
            free_units=units,
            assignments=self.machines,
            recent=offsets[:-1].copy(),
            fill_levels=np.minimum(loads.max(axis=1, initial=0.25), 1.0),
            deficits=shares.copy(),
            costs=np.empty(len(shares)),
        )
        is_backbone, sizes = find_backbone(problem, capacities, 0.3), self._resources.sizes
        self._value_order = order = order_operators(problem, np.arange(problem.operator_count), is_backbone)
        keys = (-(sizes * (sizes > LARGE_SHARE))[order], ~is_backbone[order], ~self.is_pinned[order])
        self._fit_order = order[np.lexsort(keys)]
        self.add_operators(clusters, self.machines if machines is None else machines)

    def add_operators(self, clusters: IntArray, machines: IntArray) -> None:
        """Assign each operator of `clusters`, which must have no machine yet, as the constructor does."""
        machines = np.where(np.append(self._state.clusters, SHED)[machines] == clusters, machines, SHED)
        _assign_targets(self._state, self._fit_order, machines, clusters)

    def limit_free_capacity(self, cluster_units: IntArray, machine_resources: IntArray) -> None:
        """Leave only these amounts free, because the rest is used by something that this packing does not contain."""
        self._state.free_units[:], self._state.free[:, 1:] = cluster_units, machine_resources

    def get_clusters(self) -> IntArray:
        clusters: IntArray = np.append(self._state.clusters, SHED)[self.machines]
        return clusters

    def insert_all(self, is_selected: BoolArray, work_limit: int) -> bool:
        """Add the selected operators, moving others to make room. Return False if some, of either, are left over."""
        sizes = self._resources.sizes + 1e-9
        weights = sizes * np.where(self.is_pinned, _PINNED_WEIGHT, 1.0)
        work_limit = min(work_limit, 200 * (len(sizes) + len(self._state.costs)) ** 2)
        ranks, is_tight = np.zeros(len(sizes)), np.zeros(len(sizes), np.bool_)
        queue, count = self._create_queue(self._fit_order, is_selected)
        order, random_state = np.argsort(weights, kind="stable"), create_random_state(0)
        self._insert(_Insertion(queue, count, weights, weights, ranks, is_tight, 0.5, order, work_limit, random_state))
        if (self.machines != SHED)[is_selected].all():
            return True
        return work_limit > 0 and self.exchange_operators(is_selected, work_limit)

    def exchange_operators(self, is_selected: BoolArray, work_limit: int) -> bool:
        """Add the selected operators by `balance_machines`. Change nothing unless all of them fit."""
        state, counts, free = self._state, np.diff(self._state.offsets), self._state.capacities.copy()
        first_machines = state.offsets[:-1][counts > 0]
        free[first_machines, 0] = self._resources.compute_live_units(self._capacities)[counts > 0]
        operators = self._fit_order[(is_selected | (self.machines != SHED))[self._fit_order]]
        limit = min(_BALANCING_FACTOR * work_limit, _BALANCING_WORK_LIMIT) * (1 + len(self.machines) // 6000)
        if not balance_machines(
            self._problem, counts > 0, state.demands, free, counts, operators, self.machines, self.is_pinned, limit
        ):
            return False
        state.free_units[counts > 0] = free[first_machines, 0]
        state.free[:] = state.capacities - sum_by_index(self.machines, state.demands, len(free))
        return True

    def insert_by_density(
        self, is_selected: BoolArray, values: FloatArray, densities: FloatArray, work_limit: int
    ) -> None:
        """Add the selected operators where they fit, or where they can replace others of less value per demand.

        A small operator may replace more than its own value, up to that of all the small ones that are still waiting.
        """
        is_large = self._resources.sizes > LARGE_SHARE
        order = self._value_order[np.argsort((is_large * -densities)[self._value_order], kind="stable")]
        queue, count = self._create_queue(order, is_selected)
        allowances, waiting = values.copy(), queue[:count][~is_large[queue[:count]]][::-1]
        allowances[waiting] = values[waiting].cumsum()
        order, random_state = np.argsort(densities, kind="stable"), create_random_state(0)
        self._insert(
            _Insertion(queue, count, values, allowances, densities, is_large, 0.0, order, work_limit, random_state)
        )

    def remove_operators(self, is_selected: BoolArray) -> None:
        state, removed = self._state, np.where(is_selected, self.machines, SHED)
        demands = sum_by_index(removed, state.demands, len(state.clusters))
        state.free[:] += demands
        np.add.at(state.free_units, state.clusters, demands[:, 0])
        self.machines[is_selected] = SHED

    def restore_operators(self, is_selected: BoolArray, machines: IntArray) -> None:
        """Add each selected operator that fits its entry of `machines`."""
        targets = np.where(is_selected & (self.machines == SHED), machines, SHED)
        _assign_targets(self._state, self._fit_order, targets, np.full_like(targets, SHED))

    def move_operators(self, operators: IntArray, cluster: int, reserved_shares: FloatArray) -> None:
        """Move each of `operators` in turn to `cluster`, if a machine then has these shares of its resources free."""
        state, previous = self._state, self.machines.copy()
        is_selected = np.isin(np.arange(len(previous)), operators)
        self.remove_operators(is_selected)
        reserved = (state.capacities * reserved_shares).astype(np.int64)
        free_units = state.free_units - reserved[state.clusters == cluster, 0].sum()
        trial = state._replace(free=state.free - reserved, free_units=free_units, assignments=self.machines.copy())
        _assign_targets(trial, operators, np.full_like(previous, SHED), np.full_like(previous, cluster))
        self.restore_operators(is_selected, np.where(trial.assignments == SHED, previous, trial.assignments))

    def _create_queue(self, order: IntArray, is_selected: BoolArray) -> tuple[IntArray, int]:
        pending = order[(is_selected & (self.machines == SHED))[order]]
        return np.pad(pending, (0, len(order) - len(pending))), len(pending)

    def _insert(self, job: _Insertion) -> None:
        problem = self._problem
        constraints = build_constraints(problem, self._capacities)
        _insert_operators(problem.topology, constraints, create_hazards(problem), self._state, self.get_clusters(), job)


def fit_placement(
    problem: Problem, clusters: IntArray, capacities: IntArray, work_limit: int = EXCHANGE_WORK_LIMIT
) -> bool:
    """Move operators, in place, until every cluster and every machine holds its load. Return whether that succeeded."""
    if problem.resources is None:
        return resolve_overloads(problem, clusters, capacities, work_limit)
    packing = Packing(problem, capacities, clusters)
    if is_complete := packing.insert_all(clusters != SHED, work_limit):
        clusters[:] = packing.get_clusters()
    return is_complete


def pack_machines(
    problem: Problem, clusters: IntArray, capacities: IntArray, is_selected: BoolArray, machines: IntArray | None = None
) -> Packing:
    """Return a packing of the selected operators near `clusters` and `machines`, or raise `PlacementRefusedError`."""
    for start in (clusters, np.full_like(clusters, SHED)):
        packing = Packing(problem, capacities, start, machines)
        if packing.insert_all(is_selected, _REFUSAL_WORK_LIMIT):
            return packing
    unplaced = np.flatnonzero(is_selected & (packing.machines == SHED))
    raise PlacementRefusedError(
        "no valid placement was found: the total capacity suffices, but an operator cannot be split between machines. "
        f'The closest placement omits {len(unplaced)} operator(s), such as "{problem.get_operator_name(unplaced[0])}"; '
        "add machines to their allowed clusters"
    )


def refuse_missing_resources(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> None:
    """Raise `PlacementRefusedError` if an operator fits no machine, or a set of allowed clusters lacks a resource."""
    if (resources := problem.resources) is None:
        return
    names, scales = (UNITS, *problem.resource_names), np.array([1] + [SCALE] * len(problem.resource_names))
    operators, masks = np.flatnonzero(is_selected), problem.allowed_masks
    fits = resources.find_fitting_clusters(capacities, operators) & masks[problem.allowed_classes[operators]]
    for operator in operators[~fits.any(axis=1)][:1].tolist():
        amounts = zip(names, resources.demands[operator] / scales, strict=True)
        raise PlacementRefusedError(
            f'no valid placement exists: operator "{problem.get_operator_name(operator)}" needs '
            f"{', '.join(f'{format_amount(amount)} {name}' for name, amount in amounts if amount)}, which no live "
            "machine of its allowed clusters has; add larger machines, or divide the operator"
        )
    totals = resources.shares * resources.count_live_machines(capacities)[:, None]
    limits = masks @ (np.column_stack([resources.compute_live_units(capacities), totals]) / scales)
    demands = np.zeros_like(limits)
    np.add.at(demands, problem.allowed_classes[operators], resources.demands[operators] / scales)
    demands[0] = demands.sum(axis=0)
    for index, column in np.argwhere(demands > limits * (1 + 1e-9))[:1].tolist():
        demand, limit = demands[index, column], limits[index, column]
        scope = f"the operators allowed on [{', '.join(problem.allowed_names[index])}]" if index else "all operators"
        raise PlacementRefusedError(
            f"no valid placement exists: the {names[column]} demand of {scope} is {format_amount(demand)}, but the "
            f"live capacity is {format_amount(limit)}; add {format_amount(demand - limit)} {names[column]}"
        )
    live_counts = resources.count_live_machines(capacities)
    for name, amounts, shares in zip(names[1:], resources.demands[operators, 1:].T, resources.shares.T, strict=True):
        for size in list_thresholds(amounts, shares).tolist():
            if (count := np.count_nonzero(amounts >= size)) > (limit := live_counts @ (shares // size)):
                raise PlacementRefusedError(
                    f"no valid placement exists: {count} operators need at least {format_amount(size / SCALE)} {name} "
                    f"each, but the live machines hold only {limit} such operators; add machines"
                )
