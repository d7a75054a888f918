"""A pipeline's operator graph as index arrays."""

from dataclasses import dataclass
from graphlib import TopologicalSorter

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray, compute_offsets
from ridethrough.model.pipeline import Pipeline


@dataclass(frozen=True, eq=False)
class PipelineGraph:
    """Operator and source indices are positions in `pipeline.operators` and `pipeline.sources`."""

    pipeline: Pipeline
    operator_indices: dict[str, int]
    demands: IntArray  # of `units`
    input_offsets: IntArray  # CSR offsets into input_operators, one row per operator
    input_operators: IntArray
    topological_order: IntArray  # every operator after its inputs
    edge_sources: IntArray  # with `edge_leaves`, every source-to-leaf edge, ordered by source
    edge_leaves: IntArray
    source_values: FloatArray
    output_operators: IntArray
    output_weights: FloatArray

    def compute_leaf_values(self) -> FloatArray:
        """Return the total value of each operator's own sources."""
        values = np.bincount(self.edge_leaves, self.source_values[self.edge_sources], len(self.demands))
        return values.astype(np.float64, copy=False)


def build_graph(pipeline: Pipeline) -> PipelineGraph:
    """Index a pipeline that has passed `validate_pipeline`."""
    indices = {source.name: index for index, source in enumerate(pipeline.sources)}
    sources = np.array([indices[name] for operator in pipeline.operators for name in operator.sources], dtype=np.int64)
    leaves = np.arange(len(pipeline.operators)).repeat([len(operator.sources) for operator in pipeline.operators])
    source_values = np.array([source.value for source in pipeline.sources], dtype=np.float64)
    order = sources.argsort(kind="stable")
    return build_operator_graph(pipeline, (sources[order], leaves[order]), source_values)


def build_operator_graph(
    pipeline: Pipeline, source_edges: tuple[IntArray, IntArray], source_values: FloatArray
) -> PipelineGraph:
    """Index the operators of a pipeline whose sources are already indexed. No `sources` field is read."""
    operator_indices = {operator.name: index for index, operator in enumerate(pipeline.operators)}
    inputs = [[operator_indices[name] for name in operator.inputs] for operator in pipeline.operators]
    return PipelineGraph(
        pipeline=pipeline,
        operator_indices=operator_indices,
        demands=np.array([operator.units for operator in pipeline.operators], dtype=np.int64),
        input_offsets=compute_offsets([len(row) for row in inputs]),
        input_operators=np.array([index for row in inputs for index in row], dtype=np.int64),
        topological_order=np.array(list(TopologicalSorter(dict(enumerate(inputs))).static_order()), dtype=np.int64),
        edge_sources=source_edges[0],
        edge_leaves=source_edges[1],
        source_values=source_values,
        output_operators=np.array([operator_indices[output.operator] for output in pipeline.outputs], dtype=np.int64),
        output_weights=np.array([output.weight for output in pipeline.outputs], dtype=np.float64),
    )
