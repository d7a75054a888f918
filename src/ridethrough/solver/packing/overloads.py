"""Removes overloads from a placement without shedding. Ignores the expected loss."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.packing.balancing import balance_machines
from ridethrough.solver.problem import SHED, Problem

EXCHANGE_WORK_LIMIT = 3_000_000  # about 10 ms
_SAMPLED_EXCHANGE_WORK = 4  # units of work, because its reads are random


class Constraints(NamedTuple):
    demands: IntArray
    capacities: IntArray
    allowed_classes: IntArray
    allowed_masks: BoolArray  # excludes the clusters that are down


def build_constraints(problem: Problem, capacities: IntArray) -> Constraints:
    return Constraints(problem.demands, capacities, problem.allowed_classes, problem.allowed_masks & (capacities > 0))


def find_placeable(problem: Problem, capacities: IntArray) -> BoolArray:
    """Return which operators fit on at least one allowed cluster when it is empty."""
    largest = np.maximum.reduceat(np.append(capacities[problem.allowed_clusters], 0), problem.allowed_offsets[:-1])
    largest[np.diff(problem.allowed_offsets) == 0] = 0
    is_placeable: BoolArray = problem.demands <= largest[problem.allowed_classes]
    return is_placeable


def evict_overflow(problem: Problem, clusters: IntArray, capacities: IntArray, is_protected: BoolArray) -> None:
    """Unassign the operators of least value per demand from each overloaded cluster, the protected ones last."""
    overloads = problem.compute_loads(clusters) - capacities
    members = problem.density_order[((clusters != SHED) & (overloads[clusters] > 0))[problem.density_order]]
    members = members[np.argsort(2 * clusters[members] + is_protected[members], kind="stable")]
    preceding = np.cumsum(problem.demands[members]) - problem.demands[members]
    preceding -= preceding[np.searchsorted(clusters[members], clusters[members])]
    clusters[members[preceding < overloads[clusters[members]]]] = SHED


class _ChainSearch(NamedTuple):
    first_members: IntArray  # with next_members, a linked list of each cluster's operators
    next_members: IntArray
    incoming: IntArray  # the operator that would move to each cluster, or -1
    gains: IntArray  # the reduction of the total overload by the chain up to each cluster
    queue: IntArray
    is_expanded: BoolArray
    offer_attempts: IntArray  # the attempt for which offered_demands is valid
    offered_demands: IntArray  # the smallest demand that each allowed class has offered to its clusters
    is_saturated: BoolArray


@compile_kernel
def _apply_chains(
    constraints: Constraints,
    allowed_offsets: IntArray,
    allowed_clusters: IntArray,
    move_order: IntArray,
    cluster_order: IntArray,
    clusters: IntArray,
    free: IntArray,
    search: _ChainSearch,
) -> bool:
    """Return whether a chain may have overloaded a cluster that was already visited."""
    demands, incoming, is_repeated = constraints.demands, search.incoming, False
    first, following = search.first_members, search.next_members
    for position in range(len(move_order) - 1, -1, -1):
        operator = move_order[position]
        if clusters[operator] != SHED:
            following[operator] = first[clusters[operator]]
            first[clusters[operator]] = operator
    attempt = 0
    for source in cluster_order:
        # The first attempt keeps the earliest operators of move_order. The second prefers the smallest. The third
        # may leave part of the overload on the way, so that several small operators can make room for a large one.
        failure_count = 0
        while free[source] < 0 and failure_count < 3:
            for cluster in range(len(free)):
                incoming[cluster], search.is_expanded[cluster] = -1, False
            attempt += 1
            search.queue[0] = source
            head, tail, target = 0, 1, -1
            while head < tail and target < 0:
                cluster = search.queue[head]
                head += 1
                search.is_expanded[cluster] = True
                minimum_demand, excess, gain = 0, -free[source], -free[source]
                if cluster != source:
                    excess = demands[incoming[cluster]] - (free[cluster] if free[cluster] > 0 else 0)
                    gain = search.gains[cluster]
                    minimum_demand = excess - gain + 1 if failure_count == 2 else excess
                operator = first[cluster]
                while operator >= 0 and target < 0:
                    demand, allowed_class = demands[operator], constraints.allowed_classes[operator]
                    if search.offer_attempts[allowed_class] != attempt:
                        search.offer_attempts[allowed_class], search.offered_demands[allowed_class] = attempt, 1 << 62
                    if minimum_demand <= demand < search.offered_demands[allowed_class]:
                        search.offered_demands[allowed_class] = demand
                        for entry in range(allowed_offsets[allowed_class], allowed_offsets[allowed_class + 1]):
                            other = allowed_clusters[entry]
                            if search.is_expanded[other] or constraints.capacities[other] == 0:
                                continue
                            if free[other] >= demand:
                                target, last_operator = other, operator
                                break
                            if search.is_saturated[other]:
                                continue
                            if incoming[other] < 0:
                                search.queue[tail], incoming[other] = other, operator
                                tail += 1
                            elif failure_count > 0 and demand < demands[incoming[other]]:
                                incoming[other] = operator
                            if incoming[other] == operator:
                                search.gains[other] = gain if demand >= excess else gain + demand - excess
                        # A chain may also close at the source, with an operator smaller than the one that left it.
                        if target < 0 and failure_count == 1 and constraints.allowed_masks[allowed_class, source]:
                            departed = operator
                            while clusters[departed] != source:
                                departed = incoming[clusters[departed]]
                            if demands[departed] - demand >= -free[source]:
                                target, last_operator = source, operator
                    operator = following[operator]
            if target < 0:
                failure_count += 1
                for position in range(tail if failure_count == 3 else 0):
                    search.is_saturated[search.queue[position]] = True
                continue

            is_repeated, failure_count = is_repeated or failure_count == 2, 0
            operator, cluster = last_operator, -1
            while cluster != source:
                cluster = clusters[operator]
                if first[cluster] == operator:
                    first[cluster] = following[operator]
                else:
                    member = first[cluster]
                    while following[member] != operator:
                        member = following[member]
                    following[member] = following[operator]
                following[operator], first[target], clusters[operator] = first[target], operator, target
                free[cluster] += demands[operator]
                free[target] -= demands[operator]
                operator, target = incoming[cluster], cluster
    return is_repeated


def order_moves(problem: Problem, is_running: BoolArray) -> IntArray:
    """Return all operators by ascending cost of moving them: by value per demand, and the running ones last."""
    return problem.density_order[np.argsort(is_running[problem.density_order], kind="stable")]


def apply_ejection_chains(problem: Problem, clusters: IntArray, capacities: IntArray, order: IntArray) -> BoolArray:
    """Move load off overloaded clusters, in place, along shortest chains of moves that end in free capacity.

    Operators early in `order` move first. Returns the saturated clusters: those that are still overloaded, and those
    that their operators can reach. Capacity that is freed anywhere else does not help.
    """
    count = problem.cluster_count
    search = _ChainSearch(
        first_members=np.full(count, -1),
        next_members=np.empty(problem.operator_count, np.int64),
        incoming=np.empty(count, np.int64),
        gains=np.empty(count, np.int64),
        queue=np.empty(count, np.int64),
        is_expanded=np.empty(count, bool),
        offer_attempts=np.zeros(len(problem.allowed_masks), np.int64),
        offered_demands=np.empty(len(problem.allowed_masks), np.int64),
        is_saturated=np.zeros(count, bool),
    )
    free = capacities - problem.compute_loads(clusters)
    restrictions = build_constraints(problem, capacities), problem.allowed_offsets, problem.allowed_clusters
    while _apply_chains(*restrictions, order, problem.hazard_order, clusters, free, search):
        search.first_members[:], search.offer_attempts[:], search.is_saturated[:] = -1, 0, False
    return search.is_saturated


def search_exchanges(problem: Problem, clusters: IntArray, capacities: IntArray, work_limit: int) -> bool:
    """Remove the overloads that fragmentation causes. Changes `clusters` only if it removes all of them."""
    return balance_machines(
        problem,
        is_live=capacities > 0,
        demands=problem.demands[:, None].copy(),
        free=capacities[:, None].copy(),
        machine_counts=np.ones_like(capacities),
        operators=np.flatnonzero(clusters != SHED),
        machines=clusters,
        is_pinned=np.zeros(len(clusters), bool),
        work_limit=work_limit // _SAMPLED_EXCHANGE_WORK,
    )


def resolve_overloads(
    problem: Problem, clusters: IntArray, capacities: IntArray, work_limit: int = EXCHANGE_WORK_LIMIT
) -> bool:
    """Move operators, in place, until no cluster exceeds its capacity. Return whether that succeeded."""
    if not apply_ejection_chains(problem, clusters, capacities, problem.density_order).any():
        return True
    return search_exchanges(problem, clusters, capacities, work_limit)
