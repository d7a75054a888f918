"""The compact forms of a pipeline: a `Layout` for workers and clients, and a `Catalog` for clients only."""

from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import (
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    compute_offsets,
    expand_ranges,
    find_run_starts,
)
from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.graph import PipelineGraph
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND

MAX_DELIVERY_MARGIN = 0.1  # seconds before the deadline at which the best incomplete result is delivered
DELIVERY_MARGIN_SHARE = 0.1  # of the deadline, if that is shorter
MAX_LEAD_MS = 120_000  # a window that starts later than this is refused, which bounds a worker's memory


class OperatorSpec(msgspec.Struct, frozen=True):
    name: str
    kind: str
    parameters: dict[str, Any]
    input_names: dict[int, str]


class Layout(msgspec.Struct, frozen=True, eq=False, dict=True):
    """The operator graph without source names. Its size grows with operators, not with sources."""

    schema_digest: bytes  # of the pipeline name, source list, metrics and window length
    window_ms: int
    deadline_ms: int
    metrics: tuple[str, ...]
    source_count: int
    column_count: int  # per reading: the value, then its offset in the window if a user-defined leaf needs it
    depth: int
    demands: IntArray
    levels: IndexArray  # 0 for a leaf, otherwise above every input
    input_offsets: IndexArray
    input_operators: IndexArray
    consumer_offsets: IndexArray
    consumer_operators: IndexArray
    leaf_sizes: IndexArray  # source count of each operator
    run_starts: IndexArray  # the source-to-leaf map, run-length encoded
    run_leaves: IndexArray
    needs_source_means: BoolArray  # whether a classifier scores this operator's output
    outputs: dict[str, int]
    specs: dict[int, OperatorSpec]  # of the operators whose kind is not `aggregate`

    @cached_property
    def first_consumers(self) -> IndexArray:
        """The consumer with the lowest index of each operator, or -1."""
        consumers = np.append(self.consumer_operators, np.int32(-1))[self.consumer_offsets[:-1]]
        consumers[np.diff(self.consumer_offsets) == 0] = -1
        return consumers

    @cached_property
    def fusible_consumers(self) -> IndexArray:
        """The only consumer of each operator if both are aggregates and the operator is not an output, or -1."""
        is_fusible = (np.diff(self.consumer_offsets) == 1) & ~np.isin(self.first_consumers, list(self.specs))
        is_fusible[[*self.specs, *self.outputs.values()]] = False
        return np.where(is_fusible, self.first_consumers, np.int32(-1))

    @cached_property
    def subtree_ranks(self) -> IntArray:
        """Each operator's position in a post-order of the forest of `first_consumers`, so subtrees are consecutive."""
        parents = self.first_consumers.tolist()
        order = self.levels.argsort(kind="stable").tolist()
        sizes = [1] * (len(parents) + 1)  # the last entry is the common parent of the roots
        for operator in order:
            sizes[parents[operator]] += sizes[operator]
        ranks, unused_ends = [0] * len(parents), [len(parents)] * len(sizes)
        for operator in reversed(order):
            ranks[operator] = unused_ends[operator] = unused_ends[parents[operator]] - 1
            unused_ends[parents[operator]] -= sizes[operator]
        return np.array(ranks)

    def uses_source_means(self, operator: int) -> bool:
        """Whether `operator` scores or forwards the source means of its inputs."""
        spec = self.specs.get(operator)
        return self.needs_source_means.item(operator) or (spec is not None and spec.kind == ANOMALY_KIND)

    def find_leaves(self, sources: IndexArray) -> IndexArray:
        return self.run_leaves[self.run_starts.searchsorted(sources, side="right") - 1]

    def expand_runs(self, run_values: NDArray[Any]) -> NDArray[Any]:
        """Return each source's entry of `run_values`."""
        return run_values.repeat(np.diff(self.run_starts, append=self.source_count))

    def find_upstream(self, operator: int, is_included: BoolArray) -> BoolArray:
        """Mark the operators that have a path to `operator` through included operators only."""
        offsets = self.input_offsets.astype(np.int64)
        is_upstream = np.zeros(len(is_included), dtype=np.bool_)
        frontier = np.array([operator])
        while len(frontier := frontier[is_included[frontier] & ~is_upstream[frontier]]):
            is_upstream[frontier] = True
            edges = expand_ranges(offsets[frontier], offsets[frontier + 1] - offsets[frontier])
            frontier = np.unique(self.input_operators[edges])
        return is_upstream

    def get_deadline(self, window: int) -> float:
        """Return the Unix time in seconds at which the result of `window` is due."""
        return ((window + 1) * self.window_ms + self.deadline_ms) / 1000

    def get_release_time(self, window: int) -> float:
        """Return the Unix time at which subscribers stop waiting for a better result of `window`."""
        return self.get_deadline(window) - min(MAX_DELIVERY_MARGIN, DELIVERY_MARGIN_SHARE * self.deadline_ms / 1000)

    def is_window_awaited(self, window: int, wall_time: float) -> bool:
        return wall_time < self.get_release_time(window)

    def find_first_open_window(self, wall_time: float) -> int:
        """Return the first window whose deadline is after `wall_time`."""
        return int((wall_time * 1000 - self.deadline_ms) // self.window_ms)

    def is_window_open(self, window: int, wall_time: float) -> bool:
        return -MAX_LEAD_MS <= wall_time * 1000 - window * self.window_ms < self.window_ms + self.deadline_ms


class Catalog(msgspec.Struct, frozen=True, eq=False):
    source_names: tuple[str, ...]
    source_values: FloatArray
    declared_counts: IntArray  # readings per metric and window at the declared rate; 0 without a rate
    required_counts: IntArray  # below this count a source-window is incomplete
    operator_names: tuple[str, ...]


def build_layout(graph: PipelineGraph) -> Layout:
    pipeline = graph.pipeline
    operators = pipeline.operators
    inputs = [[graph.operator_indices[name] for name in operator.inputs] for operator in operators]
    order = graph.topological_order.tolist()
    levels = [0] * len(operators)
    for index in order:
        levels[index] = 1 + max((levels[child] for child in inputs[index]), default=-1)
    needs_means = [operator.kind == ANOMALY_KIND and not operator.inputs for operator in operators]
    for index in reversed(order):
        if needs_means[index] or operators[index].kind == ANOMALY_KIND:
            for child in inputs[index]:
                needs_means[child] = True
    edge_consumers = np.repeat(np.arange(len(operators), dtype=np.int32), np.diff(graph.input_offsets))
    run_starts = find_run_starts(graph.source_leaves)
    has_custom_leaf = any(
        operator.sources and operator.kind not in (AGGREGATE_KIND, ANOMALY_KIND) for operator in operators
    )
    source_names = [source.name for source in pipeline.sources]
    return Layout(
        schema_digest=compute_digest(
            ENCODER.encode((pipeline.name, source_names, pipeline.metrics, pipeline.window_ms, has_custom_leaf))
        ),
        window_ms=pipeline.window_ms,
        deadline_ms=pipeline.deadline_ms,
        metrics=pipeline.metrics,
        source_count=len(source_names),
        column_count=1 + has_custom_leaf,
        depth=max(levels) + 1,
        demands=graph.demands,
        levels=np.array(levels, dtype=np.int32),
        input_offsets=graph.input_offsets.astype(np.int32),
        input_operators=graph.input_operators.astype(np.int32),
        consumer_offsets=compute_offsets(np.bincount(graph.input_operators, minlength=len(operators))).astype(np.int32),
        consumer_operators=edge_consumers[np.argsort(graph.input_operators, kind="stable")],
        leaf_sizes=np.bincount(graph.source_leaves, minlength=len(operators)).astype(np.int32),
        run_starts=run_starts.astype(np.int32),
        run_leaves=graph.source_leaves[run_starts].astype(np.int32),
        needs_source_means=np.array(needs_means),
        outputs={output.operator: graph.operator_indices[output.operator] for output in pipeline.outputs},
        specs={
            index: OperatorSpec(
                operator.name,
                operator.kind,
                operator.parameters,
                dict(zip(inputs[index], operator.inputs, strict=True)),
            )
            for index, operator in enumerate(operators)
            if operator.kind != AGGREGATE_KIND
        },
    )


def build_catalog(graph: PipelineGraph) -> Catalog:
    pipeline = graph.pipeline
    counts = np.array([source.rate or 0.0 for source in pipeline.sources]) * pipeline.window_ms / 1000
    tolerance = 1e-9  # 0.29 * 100 is 28.999999999999996 in floating point
    return Catalog(
        source_names=tuple(source.name for source in pipeline.sources),
        source_values=graph.source_values,
        declared_counts=np.floor(counts + tolerance).astype(np.int64),
        required_counts=np.maximum(np.floor(pipeline.min_completeness * counts + tolerance), 1).astype(np.int64),
        operator_names=tuple(operator.name for operator in pipeline.operators),
    )
