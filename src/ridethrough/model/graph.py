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
    demands: IntArray
    input_offsets: IntArray  # CSR offsets into input_operators, one row per operator
    input_operators: IntArray
    topological_order: IntArray  # every operator after its inputs
    source_leaves: IntArray  # the leaf operator of each source
    source_values: FloatArray
    output_operators: IntArray
    output_weights: FloatArray


def build_graph(pipeline: Pipeline) -> PipelineGraph:
    """Index a pipeline that has passed `validate_pipeline`."""
    leaves = {name: index for index, operator in enumerate(pipeline.operators) for name in operator.sources}
    source_leaves = np.array([leaves[source.name] for source in pipeline.sources], dtype=np.int64)
    source_values = np.array([source.value for source in pipeline.sources], dtype=np.float64)
    return build_operator_graph(pipeline, source_leaves, source_values)


def build_operator_graph(pipeline: Pipeline, source_leaves: IntArray, source_values: FloatArray) -> PipelineGraph:
    """Index the operators of a pipeline whose sources are already indexed. No `sources` field is read."""
    operator_indices = {operator.name: index for index, operator in enumerate(pipeline.operators)}
    inputs = [[operator_indices[name] for name in operator.inputs] for operator in pipeline.operators]
    return PipelineGraph(
        pipeline=pipeline,
        operator_indices=operator_indices,
        demands=np.array([operator.demand for operator in pipeline.operators], dtype=np.int64),
        input_offsets=compute_offsets([len(row) for row in inputs]),
        input_operators=np.array([index for row in inputs for index in row], dtype=np.int64),
        topological_order=np.array(list(TopologicalSorter(dict(enumerate(inputs))).static_order()), dtype=np.int64),
        source_leaves=source_leaves,
        source_values=source_values,
        output_operators=np.array([operator_indices[output.operator] for output in pipeline.outputs], dtype=np.int64),
        output_weights=np.array([output.weight for output in pipeline.outputs], dtype=np.float64),
    )
