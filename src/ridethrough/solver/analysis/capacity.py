"""The least capacity to add so that any N domains of one kind can fail without shedding."""

import math
from functools import partial
from itertools import combinations

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.sparse import csr_array, eye_array, hstack, vstack

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError
from ridethrough.model.inventory import Inventory
from ridethrough.model.resources import SCALE, UNITS, Resources, expand_resources
from ridethrough.solver import planner
from ridethrough.solver.milp import solve_program
from ridethrough.solver.problem import SHED, Problem

MAX_FAILURE_SET_COUNT = 2000
_PACKING_MARGIN = 0.015  # of the linear program's addition, because operators cannot be split
_FIRST_STEP = 0.0007  # of a class's demand, after a repair sheds some of it
_STEP_GROWTH = 1.6
_MAX_ROUNDS = 30
_MIX_RESOLUTION = 8  # steps in which the ratios of clusters' resources are compared


class CapacityPlan(msgspec.Struct, frozen=True):
    additions: dict[str, dict[str, float]]  # by cluster and resource
    total: dict[str, float]
    lower_bound: dict[str, float]  # the total if operators could be split between clusters
    failure_set_count: int  # each was repaired without shedding
    inventory: Inventory


def _tabulate_amounts(entries: list[Resources], names: list[str]) -> FloatArray:
    return np.array([[expand_resources(entry).get(name, 0) for name in names] for entry in entries], np.float64)


def _list_survivors(problem: Problem, domain_count: int, kind: str) -> BoolArray:
    """Return the live clusters after each failure of `domain_count` domains."""
    inventory = problem.inventory
    names = [domain.name for domain in inventory.failure_domains if domain.kind == kind]
    if not names and kind == "cluster":
        names = [cluster.name for cluster in inventory.clusters]
    if not names or not 0 <= domain_count <= len(names):
        kinds = ", ".join(sorted({"cluster", *(domain.kind for domain in inventory.failure_domains)}))
        raise InvalidInputError(
            f"cannot fail {domain_count} of the {len(names)} domains of kind {quote_value(kind)}; the kinds are {kinds}"
        )
    if (count := math.comb(len(names), domain_count)) > MAX_FAILURE_SET_COUNT:
        raise InvalidInputError(f"{count:,} failures would need a repair; the limit is {MAX_FAILURE_SET_COUNT:,}")
    survivors = np.ones((count, problem.cluster_count), bool)
    for is_live, failed in zip(survivors, combinations(names, domain_count), strict=True):
        is_live[[cluster for name in failed for cluster in inventory.find_clusters(name)]] = False
        is_stranded = ~(problem.allowed_masks @ is_live)[problem.allowed_classes]
        if is_stranded.any():
            raise PlacementRefusedError(
                f'no capacity suffices: operator "{problem.get_operator_name(int(is_stranded.argmax()))}" has no '
                f"allowed cluster after the failure of {', '.join(failed)}; extend its allowed list or add a cluster"
            )
    return survivors


def _solve_relaxation(
    masks: BoolArray, survivors: BoolArray, hazards: FloatArray, demands: FloatArray, capacities: FloatArray
) -> FloatArray:
    """Return the additions by pool and resource. `demands` is by failure set, row of `masks` and resource."""
    scales = np.maximum(demands[0].sum(axis=0), 1e-9)
    failures, classes, clusters = np.nonzero(survivors[:, None] & masks & demands.any(axis=2, keepdims=True))
    shares = np.arange(len(classes))  # the variables after the additions: the share of a class on a cluster
    _, class_rows = np.unique(failures * len(masks) + classes, return_inverse=True)
    assignments = csr_array((np.ones(len(shares)), (class_rows, capacities.size + shares)))
    rows = (failures * len(capacities) + clusters)[:, None] * len(scales) + np.arange(len(scales))
    loads = csr_array(
        ((demands[failures, classes] / scales).ravel(), (rows.ravel(), shares.repeat(len(scales)))),
        (len(survivors) * capacities.size, len(shares)),
    )
    excesses = hstack([vstack([-eye_array(capacities.size)] * len(survivors)), loads])
    costs = 1 + 1e-3 * hazards.repeat(len(scales))  # of equal plans, prefer the reliable clusters
    limits, costs = np.tile((capacities / scales).ravel(), len(survivors)), np.pad(costs, (0, len(shares)))
    result = solve_program(costs, [(assignments, 1, 1), (excesses, -np.inf, limits)], (0, np.inf), is_integer=False)
    assert result.values is not None  # every class has a live cluster
    additions: FloatArray = np.maximum(result.values[: capacities.size].reshape(capacities.shape), 0) * scales
    return additions


def _pool_clusters(problem: Problem, survivors: BoolArray, capacities: FloatArray) -> tuple[IntArray, IntArray]:
    """Return each cluster's pool, and each pool's most reliable cluster.

    The clusters of a pool allow the same operators, survive the same failures and have about the same mix of resources.
    """
    mixes = capacities / np.maximum(capacities.sum(axis=0), 1e-9)
    mixes = np.rint(_MIX_RESOLUTION * mixes / np.maximum(mixes.max(axis=1, keepdims=True), 1e-9))
    features = np.column_stack([problem.allowed_masks.T, survivors.T, capacities > 0, mixes])[problem.hazard_order]
    _, firsts, pools = np.unique(features, axis=0, return_index=True, return_inverse=True)
    return pools.ravel()[np.argsort(problem.hazard_order)], problem.hazard_order[firsts]


def _add_capacity(inventory: Inventory, additions: dict[str, dict[str, float]]) -> Inventory:
    clusters = []
    for cluster in inventory.clusters:
        amounts = dict(expand_resources(cluster.capacity))
        for name, amount in additions.get(cluster.name, {}).items():
            amounts[name] = round(amounts.get(name, 0) + amount, 6)
        clusters.append(replace(cluster, capacity=int(amounts[UNITS]) if set(amounts) == {UNITS} else amounts))
    return replace(inventory, clusters=tuple(clusters))


def _round_amounts(names: list[str], amounts: FloatArray) -> dict[str, float]:
    return {
        name: math.ceil(amount - 1e-6) if name == UNITS else math.ceil(amount * 1000 - 1e-6) / 1000
        for name, amount in zip(names, amounts.tolist(), strict=True)
        if amount > 1e-6
    }


def _find_shed_operators(problem: Problem, survivors: BoolArray, suspects: BoolArray) -> BoolArray:
    """Return, for each failure set, the operators that the repair of a new deployment sheds.

    If any of the sets `suspects` sheds, the others are not repaired.
    """
    try:
        clusters = planner.plan(problem, solver="greedy", time_limit=0.0).clusters  # the first one is deterministic
    except PlacementRefusedError:
        clusters = np.full(problem.operator_count, SHED)
    is_shed = np.zeros((len(survivors), problem.operator_count), bool)
    for is_member in (suspects, ~suspects):
        for index in np.flatnonzero(is_member & ~is_shed.any()):
            is_shed[index] = (
                planner.repair(problem, clusters, problem.capacities * survivors[index], refine=False) == SHED
            )
    return is_shed


def _find_increments(problem: Problem, names: list[str], demands: FloatArray) -> FloatArray:
    """Return, by cluster and resource, the capacity that gives every machine one more multiple of all demands."""
    divisors = np.gcd.reduce(np.rint(demands * SCALE).astype(np.int64), axis=0) / SCALE
    increments: FloatArray = np.maximum(np.outer(problem.machine_counts, divisors), 1 / SCALE)
    increments[:, np.array(names) == UNITS] = 1
    return increments


def compute_capacity_plan(problem: Problem, domain_count: int, kind: str) -> CapacityPlan:
    """Solve a linear program, run every repair, and repeat with more demand wherever a repair sheds."""
    inventory, survivors = problem.inventory, _list_survivors(problem, domain_count, kind)
    entries = [operator.demand for graph in problem.graphs for operator in graph.pipeline.operators]
    names = sorted({name for entry in entries for name in expand_resources(entry)})
    demands = _tabulate_amounts(entries, names)
    capacities = _tabulate_amounts([cluster.capacity for cluster in inventory.clusters], names)
    # The program divides a class in proportion between clusters, so its operators have the same `allowed` list, the
    # same set of resources and the same dominant resource.
    dominant_resources = (demands / np.maximum(demands.sum(axis=0), 1e-9)).argmax(axis=1)
    features = np.column_stack([problem.allowed_classes, demands > 0, dominant_resources])
    keys, classes = np.unique(features, axis=0, return_inverse=True)
    members = csr_array((np.ones(len(entries)), (classes.ravel(), np.arange(len(entries)))))
    class_demands = np.tile(members @ demands, (len(survivors), 1, 1))
    pools, leaders = _pool_clusters(problem, survivors, capacities)
    pool_members = csr_array((np.ones(len(pools)), (pools, np.arange(len(pools)))))
    masks = problem.allowed_masks[keys[:, 0]]
    solve = partial(_solve_relaxation, masks[:, leaders], survivors[:, leaders], problem.cluster_hazards[leaders])
    # A placement need not keep those proportions, so the bound relaxes each resource alone.
    columns = np.arange(len(names))[:, None]
    bounds = np.array([solve(class_demands[..., i], pool_members @ capacities[:, i]).sum() for i in columns])
    is_failing, increments = np.zeros(len(survivors), bool), _find_increments(problem, names, demands)
    usable = np.floor(capacities / increments + 1e-6) * increments
    # With several resources, the clusters of a pool grow in proportion, which keeps their mixes equal.
    shares = (len(names) > 1) * usable / np.maximum(pool_members @ usable, 1e-9)[pools]
    for round_index in range(_MAX_ROUNDS):
        amounts = solve(class_demands, pool_members @ usable)
        amounts += np.floor(amounts * _PACKING_MARGIN / increments[leaders]) * increments[leaders]
        # A machine cannot use a fraction of a GPU, so the new capacity is a multiple of the increment.
        added = np.floor(amounts[pools] * shares / increments) * increments
        added[leaders] += np.ceil((amounts - pool_members @ added) / increments[leaders] - 1e-6) * increments[leaders]
        rows = zip(inventory.clusters, np.where(added > 1e-6, usable + added - capacities, 0.0), strict=True)
        additions = {cluster.name: rounded for cluster, row in rows if (rounded := _round_amounts(names, row))}
        enlarged = _add_capacity(inventory, additions)
        is_shed = _find_shed_operators(Problem(problem.graphs, enlarged), survivors, is_failing)
        is_failing = is_shed.sum(axis=1) > 0
        if not is_failing.any():
            total = _round_amounts(names, _tabulate_amounts([{}, *additions.values()], names).sum(axis=0))
            return CapacityPlan(additions, total, _round_amounts(names, bounds), len(survivors), enlarged)
        # A shed operator takes its subtree with it, so the shed demand overstates what is missing.
        shed_demands = np.array([members @ (demands * row[:, None]) for row in is_shed])
        class_demands += _STEP_GROWTH**round_index * np.minimum(shed_demands / 2, _FIRST_STEP * (members @ demands))
    raise PlacementRefusedError(f"no sufficient capacity was found: repairs still shed after {_MAX_ROUNDS} additions")
