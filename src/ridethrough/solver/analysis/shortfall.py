"""The probability that the first output's quality is below a target."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse import csr_array

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.analysis.gateways import GatewayLosses, GatewayShard
from ridethrough.solver.forest import build_forest
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.repair.failover import repair
from ridethrough.solver.what_if import PlacerHosts

DEFAULT_TARGET_COVERAGE = 0.85
_NODE_BUDGET = 50_000  # above it, paths are sampled
_FAILURE_BUDGET = 1_500_000  # risk failures in all samples together
_MINIMUM_FAILURE_RATE = 0.5  # per sample; limits the number of samples
_UNION_BUDGET = 10_000_000  # cut paths of the samples whose loss is computed exactly
_REPAIR_BUDGET = 100_000  # operators in all sampled repairs


class ShortfallProbability(msgspec.Struct, frozen=True):
    until_repair: float
    after_repair: float


class _Paths(NamedTuple):
    """The first output's running paths, merged where they cross the same clusters."""

    weights: FloatArray
    cuts: csr_array  # risk by path: whether the risk cuts it


def _build_incidence(rows: IntArray, columns: IntArray, shape: tuple[int, int]) -> csr_array:
    return csr_array((np.ones(len(rows), bool), (rows, columns)), shape)


def _list_paths(problem: Problem, clusters: IntArray, risk_clusters: csr_array) -> _Paths:
    nodes = build_forest(problem, clusters != SHED, _NODE_BUDGET, create_random_state(0)).nodes
    crossed: dict[int, frozenset[int]] = {0: frozenset()}
    weights: dict[frozenset[int], float] = {}
    for (weight, _, _, row, parent_row), cluster in zip(
        nodes.tolist(), clusters[nodes["operator"]].tolist(), strict=True
    ):
        path = crossed[parent_row] | {cluster}
        if row:
            crossed[row] = path
        else:
            weights[path] = weights.get(path, 0.0) + weight
    members = np.array([cluster for path in weights for cluster in path], np.int64)
    indices = np.arange(len(weights)).repeat([len(path) for path in weights])
    cuts = risk_clusters @ _build_incidence(members, indices, (problem.cluster_count, len(weights)))
    return _Paths(np.array(list(weights.values())), cuts)


def _find_shortfalls(paths: _Paths, failures: csr_array, targets: FloatArray) -> FloatArray:
    """Return each sample's probability of a shortfall. The sum and the maximum of its exposures decide most."""
    slacks, exposures = paths.weights.sum() - targets + 1e-12, paths.cuts @ paths.weights
    shortfalls: FloatArray = (failures @ exposures > slacks).astype(np.float64)
    undecided = np.flatnonzero((shortfalls > 0) & (slacks >= 0) & ~(failures @ (exposures > slacks.max())))
    if len(undecided):
        work = np.cumsum(failures[undecided] @ np.diff(paths.cuts.indptr))
        decided = undecided[: max(1, work.searchsorted(_UNION_BUDGET))]
        is_short = failures[decided] @ paths.cuts @ paths.weights > slacks[decided]
        shortfalls[undecided] = is_short.mean()
        shortfalls[decided] = is_short
    return shortfalls


def _find_possible_shedding(problem: Problem, capacities: IntArray, outages: csr_array) -> BoolArray:
    """Mark the samples in which some set of allowed clusters may be too small for the operators confined to it."""
    may_shed = np.zeros(outages.shape[0], bool)
    for mask in np.unique(problem.allowed_masks, axis=0):
        demands = problem.demands[~(problem.allowed_masks & ~mask).any(axis=1)[problem.allowed_classes]]
        if len(demands):
            usable = mask * np.maximum(capacities - np.median(demands), 0)
            is_large = (mask & (capacities >= demands.max())).astype(np.float64)
            may_shed |= (outages @ usable > usable.sum() - demands.sum()) | (outages @ is_large >= is_large.sum())
    return may_shed


def _sample_failures(problem: Problem, failure_count: int) -> csr_array:
    """Return samples by risk. Each risk fails in its exact share of them, so single failures add no sampling error."""
    generator, probabilities = np.random.default_rng(0), 1 - problem.risk_survivals
    sample_count = int(failure_count / max(probabilities.sum(), _MINIMUM_FAILURE_RATE))
    counts = np.rint(probabilities * sample_count).astype(np.int64)
    samples = np.concatenate([generator.choice(sample_count, count, replace=False, shuffle=False) for count in counts])
    return _build_incidence(samples, np.arange(len(counts)).repeat(counts), (sample_count, len(counts)))


def _build_risk_clusters(problem: Problem) -> csr_array:
    clusters = np.arange(problem.cluster_count).repeat(problem.cluster_risks.shape[1])
    return _build_incidence(
        problem.cluster_risks.ravel(), clusters, (len(problem.risk_survivals), problem.cluster_count)
    )


def sample_shortfall(problem: Problem, clusters: IntArray, pipeline: int, target: float, failure_count: int) -> float:
    """Return the probability until the repair, from about `failure_count` failures. The samples are fixed."""
    paths = _list_paths(problem.isolate_first_outputs(np.array([pipeline])), clusters, _build_risk_clusters(problem))
    failures = _sample_failures(problem, failure_count)
    return float(_find_shortfalls(paths, failures, np.full(failures.shape[0], target)).mean())


def estimate_shortfall(
    problem: Problem,
    clusters: IntArray,
    capacities: IntArray,
    target: float,
    placers: PlacerHosts | None = None,
    pipeline: int = 0,
    gateways: Sequence[GatewayShard] = (),
    standby_epoch: IntArray | None = None,
) -> ShortfallProbability:
    """Sample the failures of all clusters and domains. The result is deterministic."""
    first, risk_clusters = problem.isolate_first_outputs(np.array([pipeline])), _build_risk_clusters(problem)
    failures = _sample_failures(problem, _FAILURE_BUDGET)
    running = np.where(problem.find_runnable(clusters, capacities), clusters, SHED)
    targets = np.full(failures.shape[0], target)  # for the sources that still have a gateway
    losses = GatewayLosses(problem.inventory, gateways, np.eye(len(problem.graphs))[pipeline])
    if gateways:
        targets /= np.maximum(
            1 - losses.compute_cut_shares(failures @ losses.select_owner_columns(risk_clusters)), 1e-12
        )
    shortfalls = _find_shortfalls(_list_paths(first, running, risk_clusters), failures, targets)
    if standby_epoch is not None and not np.array_equal(standby_epoch, clusters):
        standby = np.where(problem.find_runnable(standby_epoch, capacities), standby_epoch, SHED)
        samples = np.flatnonzero(shortfalls)
        if len(samples):
            paths = _list_paths(first, standby, risk_clusters)
            shortfalls[samples] *= _find_shortfalls(paths, failures[samples], targets[samples])

    short_samples = np.flatnonzero(shortfalls)
    outages, weights = failures[short_samples] @ risk_clusters, shortfalls[short_samples]
    targets = target / np.maximum(1 - losses.compute_lasting_shares(outages, has_placers=True), 1e-12)
    is_unrepaired = targets > 1 + 1e-12
    if placers is not None:
        is_unrepaired |= (outages @ placers.counts > placers.spare_count) | (not placers.repairs_failures)
    candidates = np.flatnonzero(~is_unrepaired & _find_possible_shedding(problem, capacities, outages))
    sampled = candidates[: np.clip(_REPAIR_BUDGET // problem.operator_count, 5, 300)]
    outcomes = [
        compute_live_value(first, repair(problem, running, np.where(is_down, 0, capacities), refine=False) != SHED)
        for is_down in outages[sampled].toarray()
    ]
    remaining_share = np.mean(np.array(outcomes) < targets[sampled] - 1e-12) if outcomes else 0.0
    after_repair = weights[is_unrepaired].sum() + weights[candidates].sum() * remaining_share
    return ShortfallProbability(float(shortfalls.mean()), float(after_repair / len(shortfalls)))
