"""Expands a pipeline's `analytics` into operators and outputs. See journal/analytics-expansion.md.

The tree below `over` is cut into *partitions*. Each has one *scan* operator, which receives its sources' means through
the aggregates that exist anyway. A single scan is the output; several feed one *merge* operator.
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from ridethrough.model.arrays import find_run_starts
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
# Up to this fan-in, a scan reads the inputs of `over`. That saves a hop, and it outlives the worker of `over`.
MAX_BYPASSED_FAN_IN = 32
# Of any analytic's operator, as `benchmarks.operators.analytics_costs` measures them.
HOSTING_US, INPUT_US, VALUE_US, PROCESS_MIB = 1800.0, 80.0, 0.02, 32.0


class AnalyticKind(NamedTuple):
    """The costs are for one window of a scan or a merge, whose sources are its inputs."""

    fixed_us: float
    source_us: float
    source_bytes: int
    accepts_angles: bool = False


ANALYTIC_KINDS = {"estimate": AnalyticKind(fixed_us=2500, source_us=0.1, source_bytes=600)}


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
    pipeline, kind, allowed = tree.pipeline, ANALYTIC_KIND_PREFIX + analytic.kind, tree.operators[analytic.over].allowed
    shared: dict[str, Any] = {"metric": get_metric(pipeline, analytic)}
    if analytic.divide_by is not None:
        shared["divide_by"] = analytic.divide_by
    width = len(pipeline.metrics) + 1
    partitions = tree.split_tree(analytic.over, MAX_PARTITION_VALUES // width)
    # No declared name has a colon.
    names = [f"{analytic.name}:{index + 1}" for index in range(len(partitions))] if partitions[1:] else [analytic.name]
    for name, inputs in zip(names, partitions, strict=True):
        upstream = tree.list_sources(*inputs)
        sources = tree.select_sources(upstream, shared["metric"])
        parameters = shared | {"source_runs": encode_runs(sources)}
        if analytic.divide_by is not None:
            parameters["divisors"] = [(pipeline.sources[item].attributes or {})[analytic.divide_by] for item in sources]
        demand = _compute_demand(tree, analytic, len(inputs), len(sources), len(upstream) * width)
        yield Operator(name, kind, demand, inputs=tuple(inputs), allowed=allowed, parameters=parameters)
    if len(names) > 1:
        demand, kind = _compute_demand(tree, analytic, len(names), len(names), 0), kind + MERGE_KIND_SUFFIX
        yield Operator(analytic.name, kind, demand, inputs=tuple(names), allowed=allowed, parameters=shared)


def encode_runs(sources: list[int]) -> list[int]:
    """Return the first index and the length of each run of consecutive `sources`."""
    indices = np.array(sources, np.int64)
    firsts = find_run_starts(indices - np.arange(len(indices)))
    runs: list[int] = np.column_stack([indices[firsts], np.diff(firsts, append=len(indices))]).ravel().tolist()
    return runs


def _compute_demand(
    tree: OperatorTree, analytic: Analytic, input_count: int, source_count: int, value_count: int
) -> Resources:
    if analytic.demand is not None:
        return analytic.demand
    kind = ANALYTIC_KINDS[analytic.kind]
    cost_us = HOSTING_US + INPUT_US * input_count + VALUE_US * value_count + kind.fixed_us
    memory_mib = PROCESS_MIB + kind.source_bytes * source_count / 2**20
    return convert_cost(tree, cost_us + kind.source_us * source_count, memory_mib)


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
