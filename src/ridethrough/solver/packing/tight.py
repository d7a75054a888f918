"""Two methods for problems with a few large, restricted operators per cluster and little free capacity.

They run only before a refusal, and ignore the expected loss. See journal/solver-repair.md.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.jit import WordArray, compile_kernel, create_random_state, draw_index
from ridethrough.solver.milp import solve_program
from ridethrough.solver.problem import SHED, Problem

_EJECTION_LIMIT = 7  # operators of one cluster whose subsets an insertion compares
_WEIGHT_STEP = 0.1
_SUBSET_LIMIT = 500_000  # enumerated, over all clusters
_CONFIGURATION_LIMIT = 10_000  # on larger programs, HiGHS can exceed its time limit by 10 s
_MASK_BITS = 62


class _EjectionSearch(NamedTuple):
    members: IntArray  # [cluster, slot]
    member_counts: IntArray
    free: IntArray
    pending: IntArray  # the unplaced operators come first
    weights: FloatArray
    weight_steps: FloatArray
    random_state: WordArray


@compile_kernel
def _insert_pending(
    demands: IntArray,
    allowed_classes: IntArray,
    allowed_offsets: IntArray,
    allowed_clusters: IntArray,
    search: _EjectionSearch,
    pending_count: int,
    work_limit: int,
) -> bool:
    members, counts, free, pending, weights, weight_steps, random_state = search
    while pending_count > 0 and work_limit > 0:
        index = draw_index(random_state, pending_count)
        operator = pending[index]
        weights[operator] += weight_steps[operator]
        work_limit -= 1
        best_cost, target, best_subset = weights[operator], -1, 0
        for entry in range(allowed_offsets[allowed_classes[operator]], allowed_offsets[allowed_classes[operator] + 1]):
            cluster = allowed_clusters[entry]
            size = counts[cluster] if counts[cluster] < _EJECTION_LIMIT else _EJECTION_LIMIT
            work_limit -= 1 << size
            for subset in range(1 if counts[cluster] == members.shape[1] else 0, 1 << size):
                cost, room = 0.0, free[cluster]
                for slot in range(size):
                    cost += (subset >> slot & 1) * weights[members[cluster, slot]]
                    room += (subset >> slot & 1) * demands[members[cluster, slot]]
                if room >= demands[operator] and cost < best_cost:
                    best_cost, target, best_subset = cost, cluster, subset
        if target < 0:
            continue
        pending_count -= 1
        pending[index], count = pending[pending_count], 0
        for slot in range(counts[target]):
            member = members[target, slot]
            if best_subset & 1:
                pending[pending_count] = member
                pending_count += 1
                free[target] += demands[member]
            else:
                members[target, count] = member
                count += 1
            best_subset >>= 1
        members[target, count], counts[target] = operator, count + 1
        free[target] -= demands[operator]
    return pending_count == 0


def search_ejections(
    problem: Problem, clusters: IntArray, capacities: IntArray, is_selected: BoolArray, work_limit: int
) -> IntArray | None:
    """Return a valid placement of all selected operators, or None. `clusters` is a valid placement of some of them.

    An unplaced operator replaces operators of less total weight. Its weight starts at its relative demand, and grows
    while it is unplaced. `work_limit` bounds the number of subsets that are compared.
    """
    placed, pending = np.flatnonzero(clusters != SHED), np.flatnonzero(is_selected & (clusters == SHED))
    counts = np.bincount(clusters[placed], minlength=problem.cluster_count)
    slots = np.arange(2 * counts.max() + _EJECTION_LIMIT)
    members = np.zeros((problem.cluster_count, len(slots)), np.int64)
    members[slots < counts[:, None]] = placed[np.argsort(clusters[placed], kind="stable")]
    weights = problem.demands / problem.demands.mean()
    search = _EjectionSearch(
        members=members,
        member_counts=counts,
        free=capacities - problem.compute_loads(clusters),
        pending=np.concatenate([pending, placed]),
        weights=weights,
        weight_steps=_WEIGHT_STEP * np.sqrt(weights),
        random_state=create_random_state(0),
    )
    restrictions = problem.allowed_classes, problem.allowed_offsets, problem.allowed_clusters
    if not _insert_pending(problem.demands, *restrictions, search, len(pending), work_limit):
        return None
    packed = np.full(problem.operator_count, SHED)
    packed[members[slots < counts[:, None]]] = np.repeat(np.arange(problem.cluster_count), counts)
    return packed


def _list_configurations(demands: IntArray, capacity: int, subset_limit: int) -> tuple[BoolArray, int] | None:
    """Return one row for each maximal subset of `demands` within `capacity`, and the number of subsets within it."""
    if len(demands) > _MASK_BITS:
        return None
    masks, free = np.zeros(1, np.int64), np.array([capacity])
    for index, demand in enumerate(demands):
        fits = free >= demand
        masks, free = np.append(masks, masks[fits] | 1 << index), np.append(free, free[fits] - demand)
        if len(masks) > subset_limit:
            return None
    is_member = np.unpackbits(masks.astype("<i8")[:, None].view(np.uint8), axis=1, bitorder="little").view(bool)
    is_member = is_member[:, : len(demands)]
    return is_member[(is_member | (demands > free[:, None])).all(axis=1)], len(masks)


def solve_covering(
    problem: Problem, capacities: IntArray, is_selected: BoolArray, time_limit: float
) -> IntArray | None:
    """Return a valid placement of the selected operators, or None if none is found within the limits.

    An integer program chooses one configuration (a maximal set of operators that fits) for each cluster, so that they
    cover every operator. Its linear relaxation is much tighter than that of one variable per operator and cluster.
    """
    from scipy.sparse import csr_array

    entries, owners, subset_limit = [], np.zeros(0, np.int64), _SUBSET_LIMIT
    for cluster, capacity in enumerate(capacities):
        is_allowed = problem.allowed_masks[problem.allowed_classes, cluster]
        candidates = np.flatnonzero(is_selected & is_allowed & (problem.demands <= capacity))
        listing = _list_configurations(problem.demands[candidates], capacity, subset_limit)
        if listing is None or len(owners) + len(listing[0]) > _CONFIGURATION_LIMIT:
            return None
        configurations, subset_count = listing
        subset_limit -= subset_count
        rows, columns = np.nonzero(configurations)
        entries.append([candidates[columns], len(owners) + rows])
        owners = np.append(owners, np.full(len(configurations), cluster))
    operators, variables = np.concatenate(entries, axis=1)
    coverage = csr_array((np.ones(len(operators)), (operators, variables)), (problem.operator_count, len(owners)))
    choices = csr_array((np.ones(len(owners)), (owners, np.arange(len(owners)))))
    result = solve_program(
        ((capacities[owners] - problem.demands @ coverage) / problem.demands.mean()) ** 2,  # only guides the search
        [(coverage, is_selected, np.inf), (choices, 1, 1)],
        time_limit=time_limit,
        mip_rel_gap=1.0,
    )
    if result.values is None:
        return None
    clusters, is_chosen = np.full(problem.operator_count, SHED), result.values[variables] > 0.5
    clusters[operators[is_chosen]] = owners[variables[is_chosen]]
    return clusters
