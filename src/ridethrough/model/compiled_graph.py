"""The compact forms of a pipeline: a `CompiledGraph` for workers and clients, and a `Catalog` for clients only."""

import unicodedata
from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np

from ridethrough.model.arrays import (
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    compute_offsets,
    expand_ranges,
    find_run_starts,
)
from ridethrough.model.encoding import ENCODER, compute_digest, encode_blob
from ridethrough.model.graph import PipelineGraph
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND, Source, reads_source_means
from ridethrough.model.resources import MEMORY, expand_resources

MAX_LEAD_MS = 120_000  # a window that starts later than this is refused, which bounds a worker's memory


class OperatorSpec(msgspec.Struct, frozen=True):
    name: str
    kind: str
    parameters: dict[str, Any]
    input_names: dict[int, str]
    memory_mib: float = 0.0  # as declared


class CompiledGraph(msgspec.Struct, frozen=True, eq=False, dict=True, weakref=True):
    """The operator graph. Only the compressed source names grow with the sources."""

    schema_digest: bytes  # of `operator_schema_digest`, and of what makes each source's window complete
    window_ms: int
    deadline_ms: int
    metrics: tuple[str, ...]
    source_count: int
    depth: int
    demands: IntArray
    levels: IndexArray  # 0 for a leaf, otherwise above every input
    input_offsets: IndexArray
    input_operators: IndexArray
    consumer_offsets: IndexArray
    consumer_operators: IndexArray
    leaf_sizes: IndexArray  # source count of each operator
    run_starts: IndexArray  # the source-to-leaf map, run-length encoded; a run is repeated for each of its leaves
    run_leaves: IndexArray
    needs_source_means: BoolArray  # whether a classifier or an analytic reads this operator's sources
    outputs: dict[str, int]
    specs: dict[int, OperatorSpec]  # of the operators whose kind is not `aggregate`
    angle_metrics: tuple[str, ...] = ()
    source_name_blob: bytes = b""  # compressed; only the processes of the operators in `specs` decode it
    operator_schema_digest: bytes = b""  # of the pipeline name, source list, metrics and window length
    code_versions: dict[str, str] = {}  # of users' kinds, when the pipeline was deployed; see `model.code_versions`

    @cached_property
    def is_angle(self) -> BoolArray:
        return np.array([metric in self.angle_metrics for metric in self.metrics])

    @cached_property
    def output_names(self) -> dict[int, str]:
        return {index: name for name, index in self.outputs.items()}

    @cached_property
    def needs_raw_readings(self) -> BoolArray:
        """Whether each operator is a leaf of a user-defined kind."""
        is_custom = np.zeros(len(self.levels), dtype=np.bool_)
        is_custom[[index for index, spec in self.specs.items() if spec.kind != ANOMALY_KIND]] = True
        return is_custom & (self.leaf_sizes > 0)

    @cached_property
    def _distinct_runs(self) -> tuple[IndexArray, IntArray]:
        """The first source of each distinct run, and its CSR offsets into `run_leaves`."""
        firsts = find_run_starts(self.run_starts)
        return self.run_starts[firsts], np.append(firsts, len(self.run_starts))

    @cached_property
    def first_consumers(self) -> IndexArray:
        """The consumer with the lowest index of each operator, or -1."""
        consumers = np.append(self.consumer_operators, np.int32(-1))[self.consumer_offsets[:-1]]
        consumers[np.diff(self.consumer_offsets) == 0] = -1
        return consumers

    @cached_property
    def heights(self) -> list[int]:
        """The number of operators that follow each operator on its longest path."""
        heights = np.zeros(len(self.levels), np.int64)
        for consumers, inputs in reversed(self.list_level_edges()):
            np.maximum.at(heights, inputs, heights[consumers] + 1)
        height_list: list[int] = heights.tolist()
        return height_list

    @cached_property
    def fusible_consumers(self) -> IndexArray:
        """The only consumer of each operator if both are aggregates and the operator is not an output, or -1."""
        is_aggregate = np.ones(len(self.levels), np.bool_)
        is_aggregate[list(self.specs)] = False
        is_fusible = (np.diff(self.consumer_offsets) == 1) & is_aggregate & is_aggregate[self.first_consumers]
        is_fusible[list(self.output_names)] = False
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

    def list_level_edges(self) -> list[tuple[IntArray, IntArray]]:
        """Return the consumers and the inputs of the edges into each level, from the lowest on."""
        consumers = np.arange(len(self.levels)).repeat(np.diff(self.input_offsets))
        order = self.levels[consumers].argsort(kind="stable")
        consumers, inputs = consumers[order], self.input_operators[order].astype(np.int64)
        bounds = pairwise([*find_run_starts(self.levels[consumers]).tolist(), len(order)])
        return [(consumers[start:stop], inputs[start:stop]) for start, stop in bounds]

    def uses_source_means(self, operator: int) -> bool:
        """Whether `operator` scores or forwards the source means of its inputs."""
        spec = self.specs.get(operator)
        return self.needs_source_means.item(operator) or (spec is not None and reads_source_means(spec.kind))

    def find_edges(self, sources: IndexArray) -> tuple[IntArray, IntArray]:
        """Return each edge from one of `sources` to a leaf, as an ascending index into `sources` and the leaf."""
        starts, offsets = self._distinct_runs
        rows, runs = np.arange(len(sources)), starts.searchsorted(sources, side="right") - 1
        if len(starts) < len(self.run_starts):
            leaf_counts = offsets[runs + 1] - offsets[runs]
            rows, runs = rows.repeat(leaf_counts), expand_ranges(offsets[runs], leaf_counts)
        return rows, self.run_leaves[runs].astype(np.int64)

    def mark_sources(self, is_selected: BoolArray) -> BoolArray:
        """Mark the sources that feed a selected operator directly."""
        starts, offsets = self._distinct_runs
        is_marked: BoolArray = np.logical_or.reduceat(is_selected[self.run_leaves], offsets[:-1])
        return is_marked.repeat(np.diff(starts, append=self.source_count))

    @cached_property
    def _run_lengths(self) -> IntArray:
        starts, offsets = self._distinct_runs
        lengths: IntArray = np.diff(starts, append=self.source_count).astype(np.int64)
        return lengths.repeat(np.diff(offsets))

    def list_source_edges(self, is_selected: BoolArray) -> tuple[IntArray, IntArray]:
        """Return the source and the leaf of each edge to a selected leaf."""
        runs = is_selected[self.run_leaves].nonzero()[0]
        lengths = self._run_lengths[runs]
        return expand_ranges(self.run_starts[runs].astype(np.int64), lengths), self.run_leaves[runs].astype(
            np.int64
        ).repeat(lengths)

    def list_upstream_sources(self, operator: int) -> IntArray:
        """Return the sources that reach `operator`, each once for every leaf through which it does."""
        if self.levels.item(operator):
            return self.list_source_edges(self.find_upstream(operator, np.ones(len(self.levels), dtype=np.bool_)))[0]
        return self.list_source_edges(np.arange(len(self.levels)) == operator)[0]

    def find_upstream(self, operator: int | IntArray, is_included: BoolArray) -> BoolArray:
        """Mark the operators that have a path to `operator`, or to one of several, through included operators only."""
        return _find_reachable(self.input_offsets, self.input_operators, np.atleast_1d(operator), is_included)

    def find_downstream(self, operators: IntArray, is_included: BoolArray) -> BoolArray:
        """Mark the operators that have a path from one of `operators`, through included operators only."""
        return _find_reachable(self.consumer_offsets, self.consumer_operators, operators, is_included)


def _find_reachable(
    offsets: IndexArray, neighbors: IndexArray, frontier: IndexArray, is_included: BoolArray
) -> BoolArray:
    """Mark what a breadth-first search from `frontier` visits in a CSR adjacency list."""
    starts, is_reached = offsets.astype(np.int64), np.zeros(len(is_included), dtype=np.bool_)
    positions = np.empty(len(is_included), np.int64)
    while len(frontier := frontier[is_included[frontier] & ~is_reached[frontier]]):
        is_reached[frontier] = True
        frontier = neighbors[expand_ranges(starts[frontier], starts[frontier + 1] - starts[frontier])]
        positions[frontier] = indices = np.arange(len(frontier))  # one repeat of each remains, without a sort
        frontier = frontier[positions[frontier] == indices]
    return is_reached


class Catalog(msgspec.Struct, frozen=True, eq=False):
    source_names: tuple[str, ...]
    source_values: FloatArray
    declared_counts: IntArray  # readings per metric and window at the declared rate; 0 without a rate
    required_counts: IntArray  # below this count a source-window is incomplete
    operator_names: tuple[str, ...]
    has_metrics: BoolArray | None = None  # source by metric, flattened; None if every source has every metric
    # The source of each alias. An unset field is not encoded, so a catalog without aliases keeps its stored digest.
    aliases: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    hold_ms: list[int] | msgspec.UnsetType = msgspec.UNSET  # by source, or 0; unset if no source has it

    def get_rate_counts(self, sources: IndexArray) -> IntArray:
        """Return a row of the required and the declared count for each of `sources`."""
        return np.stack([self.required_counts[sources], self.declared_counts[sources]], axis=1)


def _encode_runs(graph: PipelineGraph) -> tuple[IntArray, IntArray]:
    """Return the edges of each source whose leaves differ from the previous source's, ordered by source."""
    stride = len(graph.source_values) + 1
    keys = np.sort(graph.edge_leaves * stride + graph.edge_sources)
    firsts = find_run_starts(keys - np.arange(len(keys)))
    leaves, sources = np.divmod(keys, stride)
    is_start = np.zeros(stride, dtype=np.bool_)
    is_start[sources[firsts]] = is_start[sources[firsts - 1] + 1] = True
    edges = is_start[sources].nonzero()[0]
    edges = edges[sources[edges].argsort(kind="stable")]
    return sources[edges], leaves[edges]


def compile_graph(graph: PipelineGraph) -> CompiledGraph:
    pipeline = graph.pipeline
    operators = pipeline.operators
    inputs = [[graph.operator_indices[name] for name in operator.inputs] for operator in operators]
    order = graph.topological_order.tolist()
    levels = [0] * len(operators)
    for index in order:
        levels[index] = 1 + max((levels[child] for child in inputs[index]), default=-1)
    needs_means = [operator.kind == ANOMALY_KIND and not operator.inputs for operator in operators]
    for index in reversed(order):
        if needs_means[index] or reads_source_means(operators[index].kind):
            for child in inputs[index]:
                needs_means[child] = True
    edge_consumers = np.repeat(np.arange(len(operators), dtype=np.int32), np.diff(graph.input_offsets))
    run_starts, run_leaves = _encode_runs(graph)
    angle_metrics = tuple(metric for metric in pipeline.metrics if metric in pipeline.angle_metrics)
    source_names = [source.name for source in pipeline.sources]
    schema = pipeline.name, source_names, pipeline.metrics, pipeline.window_ms, angle_metrics
    operator_schema_digest = compute_digest(ENCODER.encode(schema))
    completeness = [(float(source.rate or 0), source.metrics) for source in pipeline.sources]
    return CompiledGraph(
        schema_digest=compute_digest(
            ENCODER.encode((operator_schema_digest, float(pipeline.min_completeness), completeness))
        ),
        operator_schema_digest=operator_schema_digest,
        window_ms=pipeline.window_ms,
        deadline_ms=pipeline.deadline_ms,
        metrics=pipeline.metrics,
        angle_metrics=angle_metrics,
        source_name_blob=encode_blob(source_names) if any(item.kind != AGGREGATE_KIND for item in operators) else b"",
        source_count=len(source_names),
        depth=max(levels) + 1,
        demands=graph.demands,
        levels=np.array(levels, dtype=np.int32),
        input_offsets=graph.input_offsets.astype(np.int32),
        input_operators=graph.input_operators.astype(np.int32),
        consumer_offsets=compute_offsets(np.bincount(graph.input_operators, minlength=len(operators))).astype(np.int32),
        consumer_operators=edge_consumers[np.argsort(graph.input_operators, kind="stable")],
        leaf_sizes=np.bincount(graph.edge_leaves, minlength=len(operators)).astype(np.int32),
        run_starts=run_starts.astype(np.int32),
        run_leaves=run_leaves.astype(np.int32),
        needs_source_means=np.array(needs_means),
        outputs={output.operator: graph.operator_indices[output.operator] for output in pipeline.outputs},
        specs={
            index: OperatorSpec(
                operator.name,
                operator.kind,
                operator.parameters,
                dict(zip(inputs[index], operator.inputs, strict=True)),
                expand_resources(operator.demand).get(MEMORY, 0.0),
            )
            for index, operator in enumerate(operators)
            if operator.kind != AGGREGATE_KIND
        },
    )


def _index_aliases(sources: Sequence[Source]) -> dict[str, int]:
    """Add the Unicode normal forms, which look the same, unless one also belongs to another source."""
    aliases = {alias: index for index, source in enumerate(sources) for alias in source.aliases}
    forms: dict[str, set[int]] = {}
    for alias, index in aliases.items():
        for form in () if alias.isascii() else ("NFC", "NFD", "NFKC"):
            forms.setdefault(unicodedata.normalize(form, alias), set()).add(index)
    for source in sources if forms else ():
        forms.pop(source.name, None)
    return {text: min(indices) for text, indices in forms.items() if len(indices) == 1} | aliases


def build_catalog(graph: PipelineGraph) -> Catalog:
    pipeline = graph.pipeline
    counts = np.array([source.rate or 0.0 for source in pipeline.sources]) * pipeline.window_ms / 1000
    tolerance = 1e-9  # 0.29 * 100 is 28.999999999999996 in floating point
    masks = {
        subset: [subset is None or metric in subset for metric in pipeline.metrics]
        for subset in {source.metrics for source in pipeline.sources}
    }
    required_counts = pipeline.min_completeness * counts
    hold_ms = [source.hold_ms or 0 for source in pipeline.sources]
    return Catalog(
        source_names=tuple(source.name for source in pipeline.sources),
        source_values=graph.source_values,
        declared_counts=np.floor(counts + tolerance).astype(np.int64),
        required_counts=np.maximum(np.floor(required_counts + tolerance), 1).astype(np.int64),
        operator_names=tuple(operator.name for operator in pipeline.operators),
        aliases=_index_aliases(pipeline.sources) or msgspec.UNSET,
        has_metrics=np.ravel([masks[source.metrics] for source in pipeline.sources]) if any(masks) else None,
        hold_ms=hold_ms if any(hold_ms) else msgspec.UNSET,
    )
