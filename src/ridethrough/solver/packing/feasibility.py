"""Proves that no placement exists, and says which operators need how much more capacity where."""

from collections.abc import Callable

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.milp import solve_program
from ridethrough.solver.packing.overloads import find_placeable
from ridethrough.solver.problem import SHED, Problem

_NAME_LIMIT = 8
_PACKING_VARIABLE_LIMIT = 20_000
_FLOW_LIMIT = 2**30  # SciPy's maximum flow uses 32-bit capacities


def _format_names(noun: str, indices: IntArray, get_name: Callable[[int], str]) -> str:
    names = ", ".join(f'"{get_name(int(index))}"' for index in indices[:_NAME_LIMIT])
    if len(indices) == 1:
        return f"{noun} {names}"
    return f"{len(indices)} {noun}s ({names}{', ...' if len(indices) > _NAME_LIMIT else ''})"


def _format_operators(problem: Problem, is_member: BoolArray) -> str:
    operators = np.flatnonzero(is_member)
    operators = operators[np.argsort(-problem.demands[operators], kind="stable")]
    return _format_names("operator", operators, problem.get_operator_name)


def _format_clusters(problem: Problem, is_member: BoolArray) -> str:
    return _format_names("cluster", np.flatnonzero(is_member), lambda index: problem.inventory.clusters[index].name)


def _describe_oversized(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> list[str]:
    messages = []
    for operator in np.flatnonzero(is_selected & ~find_placeable(problem, capacities))[:_NAME_LIMIT]:
        is_allowed = problem.allowed_masks[problem.allowed_classes[operator]]
        demand, largest = problem.demands[operator], capacities[is_allowed].max(initial=0)
        messages.append(
            f'operator "{problem.get_operator_name(int(operator))}" has demand {demand}, but the largest live capacity '
            f"of its allowed {_format_clusters(problem, is_allowed)} is {largest}; "
            f"add {demand - largest} capacity to that cluster"
        )
    return messages


def _find_deficient_groups(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> list[BoolArray]:
    """Return the operators on the source side of a minimum cut, split into groups that share no cluster."""
    # Imported here because it takes 0.2 s, and only a refusal needs it.
    from scipy.sparse import csgraph, csr_array

    class_count = len(problem.allowed_masks)
    class_demands = np.bincount(problem.allowed_classes, problem.demands * is_selected, class_count)
    unit = max(1.0, np.ceil(class_demands.sum() / _FLOW_LIMIT))
    classes, clusters = np.nonzero(problem.allowed_masks)
    source, sink = class_count + problem.cluster_count, class_count + problem.cluster_count + 1
    tails = np.concatenate([np.full(class_count, source), classes, np.arange(class_count, source)])
    heads = np.concatenate([np.arange(class_count), class_count + clusters, np.full(problem.cluster_count, sink)])
    limits = np.concatenate([np.ceil(class_demands / unit), np.full(len(classes), np.inf), capacities // unit])
    network = csr_array((np.minimum(limits, 1.5 * _FLOW_LIMIT).astype(np.int32), (tails, heads)), (sink + 1, sink + 1))
    residual = (network - csgraph.maximum_flow(network, source, sink).flow) > 0
    reachable = csgraph.breadth_first_order(residual, source, return_predecessors=False)[1:]
    group_count, labels = csgraph.connected_components(network[reachable][:, reachable], directed=False)
    return [is_selected & np.isin(problem.allowed_classes, reachable[labels == group]) for group in range(group_count)]


def _describe_deficits(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> list[str]:
    messages = []
    for is_member in _find_deficient_groups(problem, capacities, is_selected)[:_NAME_LIMIT]:
        classes = np.unique(problem.allowed_classes[is_member])
        is_allowed = problem.allowed_masks[classes].sum(axis=0) > 0
        demand, capacity = problem.demands[is_member].sum(), capacities[is_allowed].sum()
        if demand > capacity:
            names = sorted({name for index in classes for name in problem.allowed_names[index]})
            remedy = "" if classes[0] == 0 else f", or extend allowed: [{', '.join(names[: 2 * _NAME_LIMIT])}]"
            messages.append(
                f"the demand of {_format_operators(problem, is_member)} is {demand}, but the live capacity of the "
                f"allowed {_format_clusters(problem, is_allowed)} is {capacity}; "
                f"add {demand - capacity} capacity there{remedy}"
            )
    return messages


def explain_infeasibility(problem: Problem, capacities: IntArray, is_selected: BoolArray) -> str | None:
    """Return why the selected operators cannot all be placed, or None if they could be if they were divisible."""
    messages = _describe_oversized(problem, capacities, is_selected)
    messages += _describe_deficits(problem, capacities, is_selected & find_placeable(problem, capacities))
    return "no valid placement exists: " + "\n  ".join(messages) if messages else None


def solve_packing(problem: Problem, capacities: IntArray, is_selected: BoolArray, time_limit: float) -> IntArray | None:
    """Return any valid placement of the selected operators, found by integer programming, or None."""
    from scipy.sparse import csr_array

    selected = np.flatnonzero(is_selected)
    classes = problem.allowed_classes[selected]
    if problem.allowed_masks.sum(axis=1)[classes].sum() > _PACKING_VARIABLE_LIMIT:
        return None
    rows, targets = np.nonzero(problem.allowed_masks[classes] & (problem.demands[selected, None] <= capacities))
    variables, operators = np.arange(len(rows)), selected[rows]
    assignments = csr_array((np.ones(len(rows)), (rows, variables)))
    utilizations = csr_array((problem.demands[operators] / capacities[targets], (targets, variables)))
    result = solve_program(np.zeros(len(rows)), [(assignments, 1, 1), (utilizations, 0, 1)], time_limit=time_limit)
    if result.values is None:
        return None
    clusters = np.full(problem.operator_count, SHED)
    clusters[operators[result.values > 0.5]] = targets[result.values > 0.5]
    return clusters if (problem.compute_loads(clusters) <= capacities).all() else None


def explain_overload(problem: Problem, capacities: IntArray, clusters: IntArray) -> str:
    """Describe the capacity that would make the overloaded placement `clusters` valid."""
    overloads = np.maximum(problem.compute_loads(clusters) - capacities, 0)
    operators = _format_operators(problem, np.isin(clusters, np.flatnonzero(overloads)))
    return (
        "no valid placement was found: the total capacity suffices, but an operator cannot be split between clusters. "
        f"In the closest placement, {operators} exceed the capacity of {_format_clusters(problem, overloads > 0)}; "
        f"add {overloads.sum()} capacity there"
    )
