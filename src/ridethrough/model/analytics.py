"""Expands a pipeline's `analytics` into operators and outputs. See journal/analytics-expansion.md.

The tree below `over` is cut into *partitions*. Each has one *scan* operator, which receives its sources' means through
the aggregates that exist anyway. A single scan is the output; several feed one *merge* operator. A kind that
compares operators needs no source means, so it has only a merge.
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from ridethrough.model.arrays import IntArray, expand_ranges, find_run_starts
from ridethrough.model.pipeline import (
    AGGREGATE_KIND,
    ANALYTIC_KIND_PREFIX,
    MERGE_KIND_SUFFIX,
    Analytic,
    Operator,
    Output,
    Pipeline,
)
from ridethrough.model.resources import CPU, MEMORY, SCALE, UNITS, Resources, expand_resources

MAX_PARTITION_VALUES = 2**17  # of sources times (metrics + 1): 1 MiB of source means per window
MAX_HISTORY_VALUES = 2**23  # of a partition's sources times the windows of `span_ms`: 64 MiB of state
# Up to this fan-in, a scan reads the inputs of `over`. That saves a hop, and it outlives the worker of `over`.
MAX_BYPASSED_FAN_IN = 32
# Of any analytic's operator, as `benchmarks.operators.analytics_costs` measures them.
HOSTING_US, INPUT_US, VALUE_US, PROCESS_MIB = 1800.0, 80.0, 0.02, 32.0
RANKED_SOURCE_US = 3.0  # for each of the `k` sources in a payload
HISTORY_VALUE_BYTES = 32  # in the operator's process, in its worker's snapshot, and twice while it takes the next


class AnalyticKind(NamedTuple):
    """The costs are for one window of a scan or a merge, whose sources are its inputs."""

    fixed_us: float
    source_us: float
    source_bytes: int
    required_keys: tuple[str, ...] = ()  # of `Analytic`, beyond those of every kind
    optional_keys: tuple[str, ...] = ("divide_by",)
    accepts_angles: bool = True
    compares_operators: bool = False  # `over` names two, and it reads only their statistics
    narrows_coverage: bool = False  # so its scan also tracks the sources without the metric
    min_span_windows: int = 1
    span_value_us: float = 0.0  # for each source and window of `span_ms`, once a second or once in each longer window

    @property
    def keys(self) -> tuple[str, ...]:
        return self.required_keys + self.optional_keys


ANALYTIC_KINDS = {
    "top_k": AnalyticKind(200, 0.02, 100, ("k",)),
    "bottom_k": AnalyticKind(200, 0.02, 100, ("k",)),
    "count_outside": AnalyticKind(200, 0.02, 100, optional_keys=("divide_by", "min", "max")),
    "quantiles": AnalyticKind(200, 0.02, 100, ("quantiles",)),
    "rate_of_change": AnalyticKind(600, 0.05, 100, ("span_ms",), narrows_coverage=True),
    "difference": AnalyticKind(0, 0, 0, optional_keys=(), compares_operators=True),
    "oscillation": AnalyticKind(600, 0.05, 200, ("span_ms", "k"), min_span_windows=16, span_value_us=0.04),
    "estimate": AnalyticKind(2500, 0.1, 600, accepts_angles=False),
}
KIND_SPECIFIC_KEYS = tuple(dict.fromkeys(key for kind in ANALYTIC_KINDS.values() for key in kind.keys))


def count_span_windows(pipeline: Pipeline, analytic: Analytic) -> int:
    return (analytic.span_ms or 0) // pipeline.window_ms


def remove_generated(pipeline: Pipeline) -> Pipeline:
    """Return `pipeline` without what `expand_analytics` and `expand_alarms` have added."""
    names = {operator.name for operator in pipeline.operators if operator.kind.startswith(ANALYTIC_KIND_PREFIX)}
    if not names:
        return pipeline
    return replace(
        pipeline,
        operators=tuple(item for item in pipeline.operators if not item.kind.startswith(ANALYTIC_KIND_PREFIX)),
        outputs=tuple(output for output in pipeline.outputs if output.operator not in names),
    )


def expand_analytics(pipeline: Pipeline) -> Pipeline:
    """Append the operators and outputs of a valid pipeline's `analytics`, in place of any earlier expansion."""
    pipeline = remove_generated(pipeline)
    if not pipeline.analytics:
        return pipeline
    tree = OperatorTree(pipeline)
    operators = [operator for analytic in pipeline.analytics for operator in _expand_analytic(tree, analytic)]
    outputs = [Output(analytic.name, analytic.weight) for analytic in pipeline.analytics]
    return replace(pipeline, operators=(*pipeline.operators, *operators), outputs=(*pipeline.outputs, *outputs))


class OperatorTree:
    """Queries on the declared operators."""

    def __init__(self, pipeline: Pipeline) -> None:
        self.pipeline = pipeline
        self.operators = {operator.name: operator for operator in pipeline.operators}
        self.resources = {name for operator in pipeline.operators for name in expand_resources(operator.demand)}
        self.max_units = max(operator.units for operator in pipeline.operators)
        self._source_indices = {source.name: index for index, source in enumerate(pipeline.sources)}

    def list_upstream(self, *names: str) -> list[Operator]:
        """Return the operators `names`, and all that reach them."""
        found, visited = [self.operators[name] for name in names], set(names)
        for operator in found:
            found += [self.operators[name] for name in operator.inputs if name not in visited]
            visited.update(operator.inputs)
        return found

    def list_sources(self, *names: str) -> list[int]:
        return sorted(self._source_indices[source] for item in self.list_upstream(*names) for source in item.sources)

    def select_sources(self, sources: list[int], metric: str) -> list[int]:
        return [index for index in sources if metric in (self.pipeline.sources[index].metrics or (metric,))]

    def split_tree(self, root: str, max_source_count: int) -> list[list[str]]:
        """Return the inputs of each partition. Only a single leaf, or another kind of operator, exceeds the limit."""
        counts: dict[str, int] = {}
        for operator in reversed(self.list_upstream(root)):
            counts[operator.name] = len(operator.sources) + sum(map(counts.__getitem__, operator.inputs))
        partitions: list[list[str]] = []
        stack, free_count = [root], 0
        while stack:
            operator = self.operators[name := stack.pop()]
            is_bypassed = name == root and len(operator.inputs) <= MAX_BYPASSED_FAN_IN
            if operator.inputs and operator.kind == AGGREGATE_KIND and (is_bypassed or counts[name] > max_source_count):
                stack += reversed(operator.inputs)
                continue
            if counts[name] > free_count:
                partitions.append([])
                free_count = max_source_count
            partitions[-1].append(name)
            free_count -= counts[name]
        return partitions


def get_metric(pipeline: Pipeline, analytic: Analytic) -> str:
    return analytic.metric or pipeline.metrics[0]


def _expand_analytic(tree: OperatorTree, analytic: Analytic) -> Iterator[Operator]:
    kind, inputs = ANALYTIC_KINDS[analytic.kind], analytic.roots
    parameters: dict[str, Any] = {"metric": get_metric(tree.pipeline, analytic)}
    for key in kind.keys:
        if (value := getattr(analytic, key)) is not None:
            parameters[key] = list(value) if isinstance(value, tuple) else value
    allowed, merge_kind = tree.operators[inputs[0]].allowed, ANALYTIC_KIND_PREFIX + analytic.kind + MERGE_KIND_SUFFIX
    if kind.compares_operators:
        shared_sources = set(tree.list_sources(inputs[0])).intersection(tree.list_sources(inputs[1]))
        parameters |= {"over": list(inputs), "shared_runs": encode_runs(sorted(shared_sources))}
    else:
        scans = list(_build_scans(tree, analytic, parameters))
        inputs = tuple(scan.name for scan in scans)
        yield from scans
    if len(inputs) > 1:
        demand = _compute_demand(tree, analytic, len(inputs), len(inputs), 0)
        yield Operator(analytic.name, merge_kind, demand, inputs=inputs, allowed=allowed, parameters=parameters)


def _build_scans(tree: OperatorTree, analytic: Analytic, shared: dict[str, Any]) -> Iterator[Operator]:
    pipeline, [root], kind = tree.pipeline, analytic.roots, ANALYTIC_KIND_PREFIX + analytic.kind
    width, allowed = len(pipeline.metrics) + 1, tree.operators[root].allowed
    max_history_count = MAX_HISTORY_VALUES // (count_span_windows(pipeline, analytic) or 1)
    partitions = tree.split_tree(root, min(MAX_PARTITION_VALUES // width, max_history_count))
    for number, inputs in enumerate(partitions, 1):
        upstream = tree.list_sources(*inputs)
        measured = tree.select_sources(upstream, shared["metric"])
        sources = upstream if ANALYTIC_KINDS[analytic.kind].narrows_coverage else measured
        name, parameters = analytic.name, shared | {"source_runs": encode_runs(sources)}
        if len(partitions) > 1:
            name, parameters["has_merge"] = f"{name}:{number}", True  # no declared name has a colon
        if analytic.divide_by is not None:
            divisors = {index: (pipeline.sources[index].attributes or {})[analytic.divide_by] for index in measured}
            parameters["divisors"] = [divisors.get(index, 1) for index in sources]
        demand = _compute_demand(tree, analytic, len(inputs), len(sources), len(upstream) * width)
        yield Operator(name, kind, demand, inputs=tuple(inputs), allowed=allowed, parameters=parameters)


def encode_runs(sources: list[int]) -> list[int]:
    """Return the first index and the length of each run of consecutive `sources`."""
    indices = np.array(sources, np.int64)
    firsts = find_run_starts(indices - np.arange(len(indices)))
    runs: list[int] = np.column_stack([indices[firsts], np.diff(firsts, append=len(indices))]).ravel().tolist()
    return runs


def decode_runs(runs: list[int]) -> IntArray:
    starts, lengths = np.array(runs, np.int64).reshape(-1, 2).T
    return expand_ranges(starts, lengths)


def _compute_demand(
    tree: OperatorTree, analytic: Analytic, input_count: int, source_count: int, value_count: int
) -> Resources:
    if analytic.demand is not None:
        return analytic.demand
    kind = ANALYTIC_KINDS[analytic.kind]
    cost_us = HOSTING_US + INPUT_US * input_count + VALUE_US * value_count + kind.fixed_us
    cost_us += kind.source_us * source_count + RANKED_SOURCE_US * (analytic.k or 0)
    span_windows = count_span_windows(tree.pipeline, analytic)
    cost_us += kind.span_value_us * source_count * span_windows * min(tree.pipeline.window_ms / 1000, 1)
    source_bytes = kind.source_bytes + HISTORY_VALUE_BYTES * span_windows
    return convert_cost(tree, cost_us, PROCESS_MIB + source_bytes * source_count / 2**20)


def convert_cost(tree: OperatorTree, cost_us: float, memory_mib: float) -> Resources:
    """Return the demand of `cost_us` for each window, in each resource that the declared operators use."""
    pipeline = tree.pipeline
    cores = cost_us / (1000 * pipeline.window_ms)
    amounts = {
        # A unit of unknown size allows no conversion. The largest declared demand is one that fits.
        UNITS: math.ceil(cores * pipeline.units_per_core) if pipeline.units_per_core else tree.max_units,
        CPU: math.ceil(cores * SCALE) / SCALE,
        MEMORY: math.ceil(memory_mib),
    }
    demand = {name: amount for name, amount in amounts.items() if name in tree.resources}
    return int(demand[UNITS]) if set(demand) == {UNITS} else demand
