"""The network delay along paths. An edge between two clusters takes half of their round trip."""

import numpy as np
from numpy.typing import ArrayLike

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.errors import InvalidInputError
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import SHED, Problem, Topology


@compile_kernel
def _compute_longest_paths(
    topology: Topology, clusters: IntArray, delays: FloatArray, upstream: FloatArray, downstream: FloatArray
) -> None:
    order = topology.topological_order
    for step in range(2 * len(order)):
        is_forward = step < len(order)
        operator = order[step if is_forward else 2 * len(order) - 1 - step]
        for edge in range(topology.input_offsets[operator], topology.input_offsets[operator + 1]):
            child = topology.input_operators[edge]
            if clusters[child] != SHED and clusters[operator] != SHED:
                delay = delays[clusters[child], clusters[operator]]
                if is_forward:
                    upstream[operator] = max(upstream[operator], upstream[child] + delay)
                else:
                    downstream[child] = max(downstream[child], downstream[operator] + delay)


class Deadlines:
    """Limits each path's delay to its pipeline's `deadline_ms`, less `reserved_ms` for ingestion and processing."""

    def __init__(self, problem: Problem, round_trips_ms: ArrayLike, reserved_ms: ArrayLike = 0.0) -> None:
        round_trips, shape = np.array(round_trips_ms, np.float64), (problem.cluster_count, problem.cluster_count)
        if round_trips.shape != shape:
            raise InvalidInputError(f"round_trips_ms has the shape {round_trips.shape}; expected {shape}")
        reserved = np.array(reserved_ms, np.float64)  # for all pipelines, or for each
        if not all((np.isfinite(values) & (values >= 0)).all() for values in (round_trips, reserved)):
            raise InvalidInputError("round_trips_ms and reserved_ms must be finite and at least 0")
        self._problem = problem
        self.delays_ms: FloatArray = np.ascontiguousarray(np.maximum(round_trips, round_trips.T) / 2)
        self.limits_ms: FloatArray = np.array([graph.pipeline.deadline_ms for graph in problem.graphs]) - reserved
        self._operator_limits: FloatArray = self.limits_ms.repeat(np.diff(problem.operator_offsets))

    def compute_remoteness(self, capacities: IntArray) -> FloatArray:
        """Return each cluster's delay to the farthest live cluster, as a share of the least limit."""
        remoteness: FloatArray = self.delays_ms[capacities > 0].max(axis=0) / max(self.limits_ms.min(), 1e-9)
        return remoteness

    def compute_path_delays(self, pair: IntArray) -> FloatArray:
        """Return, as `[epoch, operator]`, the delay in milliseconds of the slowest path through the operator."""
        upstream, downstream = self._compute_delays(pair)
        return upstream + downstream

    def compute_due_times(self, pair: IntArray) -> FloatArray:
        """Return a time for each instance. If no edge takes longer than the difference at its ends, no path is late.

        An operator on a late path gets its arrival time, scaled to the limit, and any other the middle of its slack.
        """
        (upstream, downstream), limits = self._compute_delays(pair), np.maximum(self._operator_limits, 0.0)
        totals, is_final = upstream + downstream, np.diff(self._problem.topology.consumer_offsets) == 0
        times = np.where(totals > limits, upstream * limits / (totals + 1e-300), (upstream + limits - downstream) / 2)
        return np.where(self._problem.is_leaf, 0.0, np.where(is_final, limits, times))

    def find_late(self, pair: IntArray) -> BoolArray:
        """Return, as `[epoch, operator]`, whether a path through the operator exceeds its limit."""
        return self.compute_path_delays(pair) > self._operator_limits + 1e-9

    def describe_misses(self, pair: IntArray, capacities: IntArray) -> list[str]:
        """Return a message for each pipeline with a late path in either epoch."""
        problem, delays, messages = self._problem, self.compute_path_delays(pair).max(axis=0), []
        late_operators = np.flatnonzero(self.find_late(pair).any(axis=0))
        if len(late_operators) == 0:
            return []
        least_delays = problem.split_by_pipeline(self._bound_delays(pair[0] != SHED, capacities))
        for index in np.unique(problem.operator_offsets.searchsorted(late_operators, "right") - 1).tolist():
            pipeline, limit, least = problem.graphs[index].pipeline, self.limits_ms[index], least_delays[index].max()
            own_delays = problem.split_by_pipeline(delays)[index]
            verdict = "no placement was found that meets it"
            if least > limit:
                verdict = f"it cannot be met, because every allowed placement has a path of at least {least:g} ms"
            messages.append(
                f'pipeline "{pipeline.name}": a path through operator "{pipeline.operators[own_delays.argmax()].name}" '
                f"takes {own_delays.max():g} ms, and deadline_ms {pipeline.deadline_ms} leaves {limit:g} ms; {verdict}"
            )
        return messages

    def _compute_delays(self, pair: IntArray) -> tuple[FloatArray, FloatArray]:
        upstream, downstream = np.zeros(pair.shape), np.zeros(pair.shape)
        for epoch, clusters in enumerate(pair):
            _compute_longest_paths(self._problem.topology, clusters, self.delays_ms, upstream[epoch], downstream[epoch])
        return upstream, downstream

    def _bound_delays(self, is_placed: BoolArray, capacities: IntArray) -> FloatArray:
        """Return a lower bound on the slowest path into each operator, which ignores the other operators' demand."""
        problem, topology = self._problem, self._problem.topology
        least = np.zeros(problem.operator_count)
        arrivals: dict[int, FloatArray] = {}  # the earliest time at which each cluster can have the operator's output
        forwarded: dict[bytes, FloatArray] = {}  # most operators have one of few distinct vectors
        for operator in topology.topological_order[is_placed[topology.topological_order]].tolist():
            is_possible = problem.allowed_masks[problem.allowed_classes[operator]] & (capacities > 0)
            ready = np.where(is_possible & (capacities >= problem.demands[operator]), 0.0, np.inf)
            for child in topology.input_operators[
                topology.input_offsets[operator] : topology.input_offsets[operator + 1]
            ]:
                if is_placed[child]:
                    ready = np.maximum(ready, arrivals[child])
            if (key := ready.tobytes()) not in forwarded:
                forwarded[key] = (ready[:, None] + self.delays_ms).min(axis=0)
            least[operator], arrivals[operator] = ready.min(), forwarded[key]
        return least
