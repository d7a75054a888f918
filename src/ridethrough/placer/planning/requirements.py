"""Selects the operators that a planned change must place."""

import msgspec
import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.graph import PipelineGraph
from ridethrough.placer.epochs.specification import PipelineVersion, Specification, decode_stored_pipeline
from ridethrough.placer.epochs.state import State


def find_required_operators(base: State, specification: Specification) -> BoolArray:
    """A shed operator may stay shed, unless the change routes a source of a running output through it."""
    is_running = base.epoch.operator_slots != UNASSIGNED
    is_required: BoolArray = np.append(is_running, True)[specification.map_operators(base.specification)]
    previous_ranges = {deployment.name: deployment.operators for deployment in base.specification.deployments}
    for deployment in specification.deployments:
        if is_required[deployment.operators].all():
            continue
        previous, version = base.specification.pipelines[deployment.name], specification.pipelines[deployment.name]
        if previous is not version:
            is_required[deployment.operators] |= _find_interrupted_paths(
                previous, is_running[previous_ranges[deployment.name]], version, is_required[deployment.operators]
            )
    return is_required


def _find_interrupted_paths(
    previous: PipelineVersion, was_running: BoolArray, version: PipelineVersion, is_running: BoolArray
) -> BoolArray:
    """Return the operators of `version` between an output and the sources that `is_running` would take from it."""
    source_ids: dict[str, int] = {}
    previous_covered = _propagate_sources(previous.graph, _decode_leaf_sources(previous, source_ids), was_running)
    graph, leaf_sources = version.graph, _decode_leaf_sources(version, source_ids)
    covered = _propagate_sources(graph, leaf_sources, is_running)
    reachable = _propagate_sources(graph, leaf_sources, np.ones_like(is_running))
    lost = [BitMap() for _ in covered]
    for output in graph.output_operators.tolist():
        index = previous.graph.operator_indices.get(graph.pipeline.operators[output].name)
        if index is None:  # a new output may be a renamed one
            expected = BitMap.union(*(previous_covered[item] for item in previous.graph.output_operators))
        else:
            expected = previous_covered[index]
        if expected:
            lost[output] = reachable[output] & (expected - covered[output] if covered[output] else reachable[output])
    for operator in graph.topological_order[::-1].tolist():
        for child in _list_inputs(graph, operator):
            lost[child] |= lost[operator] & reachable[child]
    return np.array([bool(sources) for sources in lost])


def _decode_leaf_sources(version: PipelineVersion, source_ids: dict[str, int]) -> list[BitMap]:
    """Return each operator's own sources. Names that `source_ids` lacks are added to it."""
    return [
        BitMap(source_ids.setdefault(name, len(source_ids)) for name in msgspec.json.decode(operator.sources or b"[]"))
        for operator in decode_stored_pipeline(version.pipeline_blob).operators
    ]


def _propagate_sources(graph: PipelineGraph, leaf_sources: list[BitMap], is_running: BoolArray) -> list[BitMap]:
    """Return the sources that reach each operator through running operators only."""
    covered = [BitMap()] * len(leaf_sources)
    for operator in graph.topological_order[is_running[graph.topological_order]].tolist():
        inputs = [covered[child] for child in _list_inputs(graph, operator)]
        covered[operator] = BitMap.union(leaf_sources[operator], *inputs)
    return covered


def _list_inputs(graph: PipelineGraph, operator: int) -> list[int]:
    inputs: list[int] = graph.input_operators[slice(*graph.input_offsets[operator : operator + 2])].tolist()
    return inputs
