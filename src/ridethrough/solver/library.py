"""The solver as a library, on the models of the files. docs/placement.md describes it."""

import math
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import nullcontext

import msgspec
import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.documents.messages import prefix_errors, quote_value
from ridethrough.model.documents.placement import (
    Placement,
    RepairState,
    StandbyEpoch,
    find_violations,
    index_placement,
    index_standby_epoch,
    list_operator_names,
)
from ridethrough.model.documents.validation import validate_deployment
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import AGGREGATE_KIND, Pipeline
from ridethrough.solver import planner
from ridethrough.solver.analysis.capacity import CapacityPlan, compute_capacity_plan
from ridethrough.solver.analysis.gateways import create_equal_shards
from ridethrough.solver.analysis.marginal import MachineGain, estimate_machine_gains
from ridethrough.solver.analysis.shortfall import DEFAULT_TARGET_COVERAGE, ShortfallProbability, estimate_shortfall
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, create_shared_pair, find_copied
from ridethrough.solver.joint.planner import improve_pair, warm_up_pairs
from ridethrough.solver.joint.scoring import compute_pair_losses, compute_risk_losses, compute_worst_coverages
from ridethrough.solver.objective import compute_expected_loss, compute_live_value, compute_pipeline_losses
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.repair.context import FailureRepair, RepairContext
from ridethrough.solver.what_if import StartupTimes, WhatIfRow, compute_what_if, count_placer_hosts

Pipelines = Pipeline | Sequence[Pipeline]  # several share the inventory, as on a placer
_PAIR_TIME_SHARE = 0.6  # of the time limit, if a pipeline allows a standby epoch


class PipelineEvaluation(msgspec.Struct, frozen=True):
    expected_loss: float
    target_coverage: float
    shortfall_probability: ShortfallProbability


class Evaluation(msgspec.Struct, frozen=True):
    expected_loss: float
    expected_loss_is_estimate: bool
    target_coverage: float  # of the first pipeline, as is the next field
    shortfall_probability: ShortfallProbability
    violations: list[str]
    what_if: list[WhatIfRow]
    machine_gains: list[MachineGain]
    repaired_operator_count: int = 0  # on the clusters of `failed`; the other fields describe the repaired placement
    pipelines: dict[str, PipelineEvaluation] = {}
    standby_epoch: StandbyEpoch | msgspec.UnsetType = msgspec.UNSET  # without its assignments


def _list_pipelines(pipeline: Pipelines) -> list[Pipeline]:
    pipelines = [pipeline] if isinstance(pipeline, Pipeline) else list(pipeline)
    if not pipelines:
        raise InvalidInputError("the list of pipelines is empty; expected at least one")
    [(name, count)] = Counter(item.name for item in pipelines).most_common(1)
    if count > 1:
        raise InvalidInputError(f'{count} pipelines have the name "{name}"; give each once, with a distinct name')
    return pipelines


def _build_problem(pipelines: Sequence[Pipeline], inventory: Inventory) -> Problem:
    for pipeline in pipelines:
        with prefix_errors(f"pipeline {pipeline.name}") if len(pipelines) > 1 else nullcontext():
            validate_deployment(pipeline, inventory)
    return Problem([build_graph(pipeline) for pipeline in pipelines], inventory)


def compute_live_capacities(problem: Problem, failed: Sequence[str]) -> IntArray:
    inventory, capacities = problem.inventory, problem.capacities.copy()
    for name in failed:
        members = inventory.find_clusters(name)
        if not members and all(name != domain.name for domain in inventory.failure_domains):
            raise InvalidInputError(f"--failed {quote_value(name)}: the inventory has no such cluster or domain")
        capacities[members] = 0
    return capacities


def _read_repair_context(problem: Problem, placement: Placement, clusters: IntArray) -> RepairContext:
    """Ignore the names that the pipeline or inventory lacks, as a placer does after an update."""
    pipelines, state = [graph.pipeline for graph in problem.graphs], placement.repair_state or RepairState()
    operator_names = list_operator_names(pipelines)
    indices = {cluster.name: index for index, cluster in enumerate(problem.inventory.clusters)}

    def index_clusters(names: Mapping[str, str], default: IntArray | int = SHED) -> IntArray:
        named = np.array([indices.get(names.get(name, ""), SHED) for name in operator_names], np.int64)
        return np.where(named == SHED, default, named)

    standbys, cold_names = index_clusters(placement.standbys), set(placement.cold_standbys)
    is_aggregate = np.array([operator.kind == AGGREGATE_KIND for item in pipelines for operator in item.operators])
    is_cold = np.array([name in cold_names for name in operator_names])
    return RepairContext(
        is_aggregate=is_aggregate,
        standbys=standbys,
        warm_standbys=np.where(is_aggregate | is_cold, SHED, standbys),
        learners=index_clusters(state.learners),
        fallback_domain=np.array([indices[name] for name in state.fallback_domain if name in indices], np.int64),
        fallback=index_clusters(state.fallback),
        planned=index_clusters(state.planned),
        complete=index_clusters(state.complete, clusters),
        standby_epoch=np.array(index_standby_epoch(placement, pipelines, problem.inventory)),
    )


def _compute_degraded_capacities(problem: Problem, placement: Placement) -> IntArray:
    degraded = (placement.repair_state or RepairState()).degraded
    counts = [degraded.get(cluster.name, (1, 1)) for cluster in problem.inventory.clusters]
    pairs = zip(problem.capacities.tolist(), counts, strict=True)
    return np.array([capacity * min(live_count, count) // count for capacity, (live_count, count) in pairs], np.int64)


def _compute_losses(problem: Problem, clusters: IntArray) -> dict[str, float]:
    names = (graph.pipeline.name for graph in problem.graphs)
    return dict(zip(names, compute_pipeline_losses(problem, clusters), strict=True))


def _name_clusters(problem: Problem, clusters: IntArray) -> dict[str, str]:
    pairs = zip(list_operator_names([graph.pipeline for graph in problem.graphs]), clusters.tolist(), strict=True)
    return {name: problem.inventory.clusters[cluster].name for name, cluster in pairs if cluster != SHED}


def _describe_standby_epoch(
    problem: Problem, pair: IntArray, assignments: dict[str, str]
) -> StandbyEpoch | msgspec.UnsetType:
    """With several pipelines, the worst case is the least of those that have a standby epoch."""
    if not (is_paired := problem.spread_over_pipelines(pair[PRIMARY] != pair[STANDBY])).any():
        return msgspec.UNSET
    coverages = compute_worst_coverages(compute_risk_losses(problem, pair))[is_paired[problem.first_outputs]]
    expected_loss = problem.pipeline_weights @ compute_pair_losses(problem, pair)
    return StandbyEpoch(assignments, float(coverages.min()), float(expected_loss))


def _describe_placement(
    problem: Problem, pair: IntArray, start_time: float, solution: planner.Solution | None = None
) -> Placement:
    """`solution` is the single placement from which `pair` was derived."""
    solve_seconds, clusters = time.perf_counter() - start_time, pair[PRIMARY]
    assignments, pipelines = _name_clusters(problem, clusters), [graph.pipeline for graph in problem.graphs]
    shed = tuple(name for name in list_operator_names(pipelines) if name not in assignments)
    is_scored = solution is not None and np.array_equal(solution.clusters, clusters)
    return Placement(
        assignments=assignments,
        shed=shed,
        shed_share=max(0.0, 1 - compute_live_value(problem, clusters != SHED)) if shed else 0.0,
        expected_loss=solution.expected_loss if solution and is_scored else compute_expected_loss(problem, clusters),
        expected_losses=_compute_losses(problem, clusters) if len(pipelines) > 1 else msgspec.UNSET,
        lower_bound=solution.lower_bound if solution else None,
        solve_seconds=solve_seconds,
        expected_loss_is_estimate=not problem.is_loss_exact,
        standby_epoch=_describe_standby_epoch(problem, pair, _name_clusters(problem, pair[STANDBY])),
    )


def plan_placement(
    pipeline: Pipelines,
    inventory: Inventory,
    *,
    solver: str = "auto",
    time_limit: float = 1.0,
    seed: int = 0,
    thread_count: int | None = None,
    failed: Sequence[str] = (),
) -> Placement:
    """Place every operator, or raise `PlacementRefusedError`. `failed` names clusters and domains that are down."""
    if not (math.isfinite(time_limit) and time_limit >= 0):
        raise InvalidInputError(f"time_limit is {time_limit}; expected a finite number of seconds that is at least 0")
    pipelines = _list_pipelines(pipeline)
    planner.warm_up((solver,))
    if seeks_pair := any(item.allows_standby_epoch for item in pipelines):
        warm_up_pairs()
    start_time = time.perf_counter()
    problem = _build_problem(pipelines, inventory)
    remaining = max(0.0, time_limit - (time.perf_counter() - start_time))
    capacities = compute_live_capacities(problem, failed)
    pair_seconds = remaining * _PAIR_TIME_SHARE * seeks_pair
    solution = planner.plan(
        problem, capacities, solver=solver, time_limit=remaining - pair_seconds, seed=seed, thread_count=thread_count
    )
    pair = create_shared_pair(problem, solution.clusters, solution.machines, capacities)
    if seeks_pair:
        pair = improve_pair(problem, pair, capacities, False, time_limit=pair_seconds, seed=seed) or pair
    return _describe_placement(problem, pair.clusters, start_time, solution)


def repair_placement(
    pipeline: Pipelines, inventory: Inventory, previous: Placement, failed: Sequence[str] = ()
) -> Placement:
    """Return the repair that a placer would commit with `failed` down. It sheds what does not fit."""
    pipelines = _list_pipelines(pipeline)
    previous_clusters = np.array(index_placement(previous, pipelines, inventory))
    planner.warm_up(())
    if previous.standby_epoch:
        warm_up_pairs()
    start_time = time.perf_counter()
    problem = _build_problem(pipelines, inventory)
    capacities = np.minimum(compute_live_capacities(problem, failed), _compute_degraded_capacities(problem, previous))
    context = _read_repair_context(problem, previous, previous_clusters)
    pair = FailureRepair(problem, previous_clusters, capacities, context).compute_pair()
    return _describe_placement(problem, pair, start_time)


def evaluate_placement(
    pipeline: Pipelines,
    inventory: Inventory,
    placement: Placement,
    *,
    failed: Sequence[str] = (),
    failures: int = 1,
    placers: Sequence[str] = (),
    gateways: Sequence[Sequence[str]] = (),
    startup_seconds: Mapping[str, float] | None = None,
) -> Evaluation:
    """Score `placement`. With `failures=2`, pairs of domains fail too.

    `failed` names clusters and domains that are already down. A placement that uses them is repaired first.
    `placers` names each placer's cluster, and `gateways` the clusters of each shard's redundant gateways.
    `startup_seconds` maps an operator kind to the time that it takes to load.
    """
    if failures not in (1, 2):
        raise InvalidInputError(f"failures is {failures}; expected 1 or 2")
    pipelines = _list_pipelines(pipeline)
    problem, indices = _build_problem(pipelines, inventory), index_placement(placement, pipelines, inventory)
    for role, names in (("placer", placers), *(("gateway", shard) for shard in gateways)):
        if isinstance(names, str):
            raise InvalidInputError(f"{role}s has the string {quote_value(names)} where a list of clusters is expected")
        if unknown := set(names).difference(cluster.name for cluster in inventory.clusters):
            raise InvalidInputError(f"{role} {quote_value(min(unknown))}: the inventory has no such cluster")
    kinds, startup_seconds = [operator.kind for item in pipelines for operator in item.operators], startup_seconds or {}
    for kind, seconds in startup_seconds.items():
        if kind not in kinds:
            raise InvalidInputError(f"start-up time of {quote_value(kind)}: the pipeline has no operator of that kind")
        if not (math.isfinite(seconds) and seconds >= 0):
            raise InvalidInputError(f"start-up time of {quote_value(kind)} is {seconds}; expected at least 0 seconds")
    clusters, live_capacities = np.array(indices), compute_live_capacities(problem, failed)
    capacities = np.minimum(live_capacities, _compute_degraded_capacities(problem, placement))
    context = _read_repair_context(problem, placement, clusters)
    down = {index for name in failed for index in inventory.find_clusters(name)}
    pair, repaired_count = np.stack([clusters, context.standby_epoch]), sum(index in down for index in indices)
    copy_clusters = (
        np.where(find_copied(problem, pair), pair[STANDBY], SHED).tolist() if placement.standby_epoch else ()
    )
    if not down.isdisjoint(pair.ravel().tolist()):
        pair = FailureRepair(problem, clusters, capacities, context).compute_pair()
        clusters, context = pair[PRIMARY], msgspec.structs.replace(context, standby_epoch=pair[STANDBY])
    down_names = {inventory.clusters[index].name for index in down}
    running_placers = [name for name in placers if name not in down_names]
    hosts = count_placer_hosts(inventory, running_placers, len(placers)) if placers else None
    shards = create_equal_shards(
        [[name for name in shard if name not in down_names] for shard in gateways], len(pipelines)
    )
    startup = StartupTimes(np.array([startup_seconds.get(kind, 0.0) for kind in kinds]), np.full_like(clusters, SHED))
    losses, evaluations = _compute_losses(problem, clusters), {}
    for index, item in enumerate(pipelines):
        target = item.target_coverage or DEFAULT_TARGET_COVERAGE
        shortfall = estimate_shortfall(problem, clusters, capacities, target, hosts, index, shards, pair[STANDBY])
        evaluations[item.name] = PipelineEvaluation(losses[item.name], target, shortfall)
    return Evaluation(
        expected_loss=float((problem.pipeline_weights * list(losses.values())).sum()),
        expected_loss_is_estimate=not problem.is_loss_exact,
        target_coverage=evaluations[pipelines[0].name].target_coverage,
        shortfall_probability=evaluations[pipelines[0].name].shortfall_probability,
        violations=find_violations(pipelines, inventory, indices, copy_clusters),
        what_if=compute_what_if(
            problem,
            clusters,
            capacities,
            placers=hosts,
            includes_pairs=failures == 2,
            gateways=shards,
            startup=startup,
            context=context,
        ),
        machine_gains=estimate_machine_gains(problem, clusters, live_capacities),
        repaired_operator_count=repaired_count,
        pipelines=evaluations,
        standby_epoch=_describe_standby_epoch(problem, pair, {}),
    )


def plan_capacity(pipeline: Pipelines, inventory: Inventory, *, survive: int, kind: str) -> CapacityPlan:
    """Return the least capacity to add so that any `survive` domains of `kind` can fail without shedding."""
    return compute_capacity_plan(_build_problem(_list_pipelines(pipeline), inventory), survive, kind)
