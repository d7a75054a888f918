"""A certified lower bound on the expected loss of every valid placement that sheds nothing.

The loss is a sum over groups of outputs. Each group has a lower bound for every cluster that its output could be on,
first in closed form, then raised by `PriceAscent`; only the least one counts, so it is refined first. The bound is
valid at every step, so the time limit affects only its tightness. journal/solver-guarantees.md has the proofs.
"""

import heapq
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.bounds.cover import compute_cover_bound
from ridethrough.solver.bounds.groups import OutputGroup, build_output_group
from ridethrough.solver.bounds.relaxation import (
    UNKNOWN_CLUSTER,
    PriceAscent,
    Workspace,
    create_workspace,
    rank_clusters,
)
from ridethrough.solver.problem import Problem

# The other outputs form one group whose output clusters are not enumerated.
_MIN_SEPARATE_OUTPUT_COUNT, _MAX_SEPARATE_OUTPUT_COUNT = 16, 500
_SEPARATE_OUTPUTS_PER_SECOND = 40
_SEPARATE_CELL_LIMIT = 2_000_000  # outputs * operators, which take 40 bytes each
_SHARED_PRICE_FACTOR = 0.9  # see journal/lower-bound.md
_SHARED_ROUND_COUNT = 12
_SHARED_STEP = 0.1  # relative change of a shared price for an excess of one cluster
_SMOOTHING = 0.01  # of a group's loss: an output cluster whose value is that much higher counts 1 / e as much
_INITIAL_STEP_LIMIT, _ROUND_STEP_LIMIT, _FINAL_STEP_LIMIT = 10, 3, 150
_WORKSPACE_BYTE_LIMIT = 400_000_000  # for all threads; if one workspace exceeds it, only the closed forms are used
_CELLS_PER_THREAD = 1_000_000  # with shorter steps, threads only contend for the GIL
_RANKING_BATCH_SIZE = 50_000  # matrix elements
_ESTIMATED_SECONDS_PER_CELL = 2e-9
_ROUNDING_MARGIN = 1e-11


def compute_closed_form_bounds(
    problem: Problem, capacities: IntArray, groups: Sequence[OutputGroup], deadline: float
) -> FloatArray:
    """Return a lower bound for each single-output group and cluster of its output; infinite if it cannot run there."""
    live_clusters = np.flatnonzero(capacities > 0)
    cluster_losses = 1.0 - problem.risk_survivals[problem.cluster_risks].prod(axis=1)
    outputs = [group.operators[-1] for group in groups]
    fits = problem.allowed_masks[problem.allowed_classes[outputs]] & (problem.demands[outputs, None] <= capacities)
    bounds = np.where(fits, np.outer([group.weight for group in groups], cluster_losses), np.inf)
    candidates = live_clusters[np.argsort(cluster_losses[live_clusters])]
    batch_size = 1 + _RANKING_BATCH_SIZE // len(problem.risk_survivals)
    for start in range(0, len(candidates), batch_size):
        batch = candidates[start : start + batch_size]
        orders, losses = rank_clusters(problem, live_clusters, batch)
        for row, group in zip(bounds, groups, strict=True):
            row[batch] = np.maximum(row[batch], group.envelope.bound_losses(losses, capacities[orders]))
        if time.perf_counter() > deadline:
            break
    return bounds


class _GroupBound:
    """The bounds of one group, one for each of `output_clusters`. The caller serializes access."""

    def __init__(self, group: OutputGroup, output_clusters: IntArray, values: FloatArray, cluster_count: int) -> None:
        self.group = group
        self.output_clusters = output_clusters
        self.values = values.copy()
        self.ascents: dict[int, PriceAscent] = {}
        self.step_counts = np.zeros(len(values), np.int64)
        self.is_running = np.zeros(len(values), bool)
        self.step_seconds = _ESTIMATED_SECONDS_PER_CELL * len(group.operators) * cluster_count

    def claim_candidate(self, step_limit: int) -> int | None:
        """Mark as running, and return, the index of the least value that can still raise the group's bound."""
        cutoff = self.values.min(where=self.step_counts >= step_limit, initial=np.inf)
        values = np.where(self.is_running, np.inf, self.values)
        index = int(values.argmin())
        if values[index] >= cutoff:
            return None
        self.is_running[index] = True
        return index

    def record_step(self, index: int, dominated_values: FloatArray, seconds: float) -> None:
        ascent = self.ascents[index]
        self.values[ascent.dominated_clusters] = np.maximum(self.values[ascent.dominated_clusters], dominated_values)
        self.values[index] = max(self.values[index], ascent.best_value)
        self.step_counts[index] += 1
        self.is_running[index] = False
        self.step_seconds = seconds


class _Decomposition:
    """Groups that partition the paths and are coupled only by `shared_prices` on capacity."""

    def __init__(
        self, problem: Problem, capacities: IntArray, bounds: list[_GroupBound], shared_prices: FloatArray
    ) -> None:
        self._problem, self._capacities, self._shared_prices = problem, capacities, shared_prices
        self._lock = threading.Lock()
        self.bounds = bounds
        self._queue: list[tuple[float, int]] = []  # a heap of each unfinished group's work per weight, and its index
        self._minima = np.array([bound.values.min() for bound in bounds])

    def get_value(self) -> float:
        return float(self._minima.sum() - self._shared_prices @ self._capacities)

    def step_shared_prices(self, step: float) -> FloatArray:
        """Return the shared prices after a step along the gradient of the value, with smoothed minima."""
        excesses, prices = -self._capacities.astype(np.float64), self._shared_prices
        for bound in self.bounds:
            if bound.ascents:
                values = bound.values[list(bound.ascents)]
                temperature = _SMOOTHING * abs(self.get_value()) * bound.group.weight + 1e-100
                weights = np.exp((values.min() - values) / temperature)
                excesses += weights / weights.sum() @ [ascent.shared_loads for ascent in bound.ascents.values()]
        scales = (prices + prices.sum() / max(1, np.count_nonzero(prices))) / 2
        stepped: FloatArray = np.maximum(
            0.0, prices + step * scales * np.clip(excesses / self._capacities.mean(), -2, 2)
        )
        return stepped

    def reset_queue(self) -> None:
        self._queue = [(0.0, position) for position in range(len(self.bounds))]

    def refine(self, workspace: Workspace, step_limit: int, deadline: float, upper_bound: float) -> None:
        """Run steps until every queued group's least value has had `step_limit`. Several threads may call this."""
        while self.get_value() < upper_bound and (claim := self._claim_step(step_limit, deadline)):
            position, index = claim
            bound, start = self.bounds[position], time.perf_counter()
            if index not in bound.ascents:
                bound.ascents[index] = PriceAscent(
                    self._problem, self._capacities, bound.group, int(bound.output_clusters[index]), self._shared_prices
                )
            bound.ascents[index].set_shared_prices(self._shared_prices)
            dominated_values = bound.ascents[index].run_step(workspace)
            with self._lock:
                bound.record_step(index, dominated_values, time.perf_counter() - start)
                self._minima[position] = bound.values.min()

    def _claim_step(self, step_limit: int, deadline: float) -> tuple[int, int] | None:
        with self._lock:
            claim, deferred = None, []
            while self._queue and claim is None:
                work, position = heapq.heappop(self._queue)
                bound = self.bounds[position]
                has_time = time.perf_counter() + bound.step_seconds < deadline
                if has_time and (index := bound.claim_candidate(step_limit)) is not None:
                    claim, work = (position, index), work + len(bound.group.operators) / bound.group.weight
                if bound.is_running.any():
                    deferred.append((work, position))
            for entry in deferred:
                heapq.heappush(self._queue, entry)
            return claim


def _bound_jointly(problem: Problem, capacities: IntArray, outputs: IntArray) -> _GroupBound:
    group, output_clusters = build_output_group(problem, capacities, outputs), np.array([UNKNOWN_CLUSTER])
    orders, losses = rank_clusters(problem, np.flatnonzero(capacities > 0), output_clusters)
    return _GroupBound(group, output_clusters, group.envelope.bound_losses(losses, capacities[orders]), len(capacities))


def _bound_separately(problem: Problem, capacities: IntArray, outputs: IntArray, deadline: float) -> list[_GroupBound]:
    count = _SEPARATE_OUTPUTS_PER_SECOND * (deadline - time.perf_counter())
    count = max(min(count, _SEPARATE_CELL_LIMIT / problem.operator_count), _MIN_SEPARATE_OUTPUT_COUNT)
    heavy_outputs, light_outputs = np.split(outputs, [min(int(count), _MAX_SEPARATE_OUTPUT_COUNT)])
    groups = [build_output_group(problem, capacities, output) for output in heavy_outputs[:, None]]
    values = compute_closed_form_bounds(problem, capacities, groups, deadline)
    for group, row in zip(groups, values, strict=True):
        visited: set[int] = set()
        while time.perf_counter() < deadline and (cluster := int(row.argmin())) not in visited:
            visited.add(cluster)
            row[cluster] = max(row[cluster], compute_cover_bound(problem, capacities, group, cluster))
    clusters = np.arange(len(capacities))
    bounds = [_GroupBound(group, clusters, row, len(clusters)) for group, row in zip(groups, values, strict=True)]
    if len(light_outputs):
        bounds.append(_bound_jointly(problem, capacities, light_outputs))
    return bounds


def _iterate_rounds(
    problem: Problem, capacities: IntArray, separate: _Decomposition, shared_prices: FloatArray
) -> Iterator[_Decomposition]:
    """Yield the groups of `separate` with shared prices. The caller refines each, which determines the next prices."""
    ascents: list[dict[int, PriceAscent]] = [{} for _ in separate.bounds]
    for round_index in range(_SHARED_ROUND_COUNT):
        # Shared prices only add cost, so the values without them are valid initial values.
        bounds = [_GroupBound(old.group, old.output_clusters, old.values, len(capacities)) for old in separate.bounds]
        for bound, group_ascents in zip(bounds, ascents, strict=True):
            bound.ascents = group_ascents
        yield (shared := _Decomposition(problem, capacities, bounds, shared_prices))
        shared_prices = shared.step_shared_prices(_SHARED_STEP / (1 + round_index / 3))


def _sort_outputs(problem: Problem) -> IntArray:
    weights = problem.topology.output_coefficients * problem.flows.input_values
    return np.argsort(-weights, kind="stable")[: np.count_nonzero(weights)]


def compute_bounds_by_cluster(problem: Problem, capacities: IntArray) -> tuple[int, FloatArray]:
    """Return the heaviest output, and a closed-form bound on the whole loss for each cluster that it could be on."""
    outputs = _sort_outputs(problem)
    first, *others = _bound_separately(problem, capacities, outputs, np.inf)
    return int(outputs[0]), first.values + sum(float(bound.values.min()) for bound in others)


def compute_lower_bound(
    problem: Problem, capacities: IntArray, *, time_limit: float, thread_count: int, upper_bound: float | None = None
) -> float:
    """Return a value that no complete placement within `capacities` goes below.

    Returns before `time_limit` once the bound has converged or has reached `upper_bound`. The closed forms, which take
    a few milliseconds, are computed even if `time_limit` is 0. The GIL is released during every long operation.
    """
    deadline = time.perf_counter() + time_limit
    outputs = _sort_outputs(problem)
    capacities = np.minimum(capacities, problem.demands.sum())
    if len(outputs) == 0 or not capacities.any():
        return 0.0

    no_prices = np.zeros(problem.cluster_count)
    joint = _Decomposition(problem, capacities, [_bound_jointly(problem, capacities, outputs)], no_prices)
    separate = _Decomposition(problem, capacities, _bound_separately(problem, capacities, outputs, deadline), no_prices)
    best = separate

    row_count = max(bound.group.row_count for bound in joint.bounds + separate.bounds)
    live_count = int(np.count_nonzero(capacities))
    workspace_limit = _WORKSPACE_BYTE_LIMIT // ((problem.operator_count + 8 * row_count) * live_count)
    thread_count = min(thread_count, workspace_limit, 1 + problem.operator_count * live_count // _CELLS_PER_THREAD)
    workspaces = [create_workspace(problem.operator_count, row_count, live_count) for _ in range(thread_count)]
    target = 1.0 if upper_bound is None else upper_bound - _ROUNDING_MARGIN

    with ThreadPoolExecutor(max(1, len(workspaces)), "lower-bound") as executor:

        def refine(decomposition: _Decomposition, step_limit: int) -> None:
            decomposition.reset_queue()
            list(executor.map(lambda space: decomposition.refine(space, step_limit, deadline, target), workspaces))

        if len(outputs) > 1:
            refine(joint, min(max(_INITIAL_STEP_LIMIT, len(outputs)), _FINAL_STEP_LIMIT))
            refine(separate, _INITIAL_STEP_LIMIT)
            best = max(separate, joint, key=_Decomposition.get_value)
        if joint_ascent := joint.bounds[0].ascents.get(0):
            rounds = _iterate_rounds(problem, capacities, separate, _SHARED_PRICE_FACTOR * joint_ascent.best_prices)
            for round_index, shared in enumerate(rounds):
                start = time.perf_counter()
                refine(shared, _ROUND_STEP_LIMIT if round_index else _INITIAL_STEP_LIMIT)
                best, end = max(best, shared, key=_Decomposition.get_value), time.perf_counter()
                if end + (end - start) > deadline or best.get_value() >= target:
                    break
        refine(best, _FINAL_STEP_LIMIT)
    value = max(best.get_value(), joint.get_value())
    return min(1.0, max(0.0, value - _ROUNDING_MARGIN))
