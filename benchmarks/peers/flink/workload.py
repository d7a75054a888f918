"""Maps a pipeline onto Flink subtasks and encodes it for java/Workload.java."""

import graphlib
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from ridethrough.model.pipeline import Operator, Pipeline

ROOT_STAGE = -1


@dataclass(frozen=True)
class Workload:
    window_ms: int
    deadline_ms: int
    reading_counts: np.ndarray  # Readings per window, by source index.
    source_values: np.ndarray
    root_index: int  # The operator index of the first output.
    encoded: bytes
    model_indices: tuple[int, ...] = ()


def load_workload(pipeline_path: Path, subtask_count: int) -> Workload:
    pipeline = msgspec.json.decode(pipeline_path.read_text(encoding="utf-8-sig"), type=Pipeline)
    reading_counts = {source.name: round((source.rate or 0) * pipeline.window_ms / 1000) for source in pipeline.sources}
    if len(pipeline.metrics) != 1 or min(reading_counts.values()) < 1:
        raise ValueError(f"{pipeline_path}: the Flink job requires one metric and rates of at least 1 per window")
    operators_by_name = {operator.name: operator for operator in pipeline.operators}
    sorter = graphlib.TopologicalSorter({operator.name: operator.inputs for operator in pipeline.operators})
    operators = [operators_by_name[name] for name in sorter.static_order()]
    # The leaf stage runs the detectors, and their ranking travels with the aggregates.
    operators = [operator for operator in operators if not operator.kind.startswith("audited-")]
    models = {index: operator for index, operator in enumerate(operators) if operator.kind == "area-model"}
    model_cpu_ms = max((round(1000 * model.parameters["cpu_seconds"]) for model in models.values()), default=0)
    output_names = {output.operator for output in pipeline.outputs}
    subtasks = assign_subtasks(operators, output_names, reading_counts, subtask_count)
    root_inputs = {name for operator in operators if subtasks[operator.name] == ROOT_STAGE for name in operator.inputs}

    source_indexes = {name: index for index, name in enumerate(reading_counts)}
    operator_indexes = {operator.name: index for index, operator in enumerate(operators)}
    integers = [pipeline.window_ms, pipeline.deadline_ms, model_cpu_ms]
    integers += [len(reading_counts), *reading_counts.values(), len(operators)]
    for operator in operators:
        subtask_index = subtasks[operator.name]
        is_emitted = operator.name in (output_names if subtask_index == ROOT_STAGE else root_inputs)
        integers += [subtask_index, operator.kind == "anomaly", operator.kind == "area-model", is_emitted]
        integers += [len(operator.sources), *(source_indexes[name] for name in operator.sources)]
        integers += [len(operator.inputs), *(operator_indexes[name] for name in operator.inputs)]
    return Workload(
        window_ms=pipeline.window_ms,
        deadline_ms=pipeline.deadline_ms,
        reading_counts=np.array(list(reading_counts.values())),
        source_values=np.array([source.value for source in pipeline.sources]),
        root_index=operator_indexes[pipeline.outputs[0].operator],
        encoded=np.array(integers, dtype=">i4").tobytes(),
        model_indices=tuple(models),
    )


def assign_subtasks(
    operators: list[Operator], output_names: set[str], reading_counts: dict[str, int], subtask_count: int
) -> dict[str, int]:
    """Pack whole subtrees onto subtasks by reading count; the operators above them get ROOT_STAGE.

    operators must be in topological order. A subtree, unless it is one leaf, holds at most half of a
    subtask's even share, so that largest-first packing balances the load.
    """
    max_load = sum(reading_counts.values()) / subtask_count / 2
    subtrees: dict[str, tuple[int, list[str]]] = {}  # Subtree root to (load, operator names).
    for operator in operators:
        if operator.sources:
            if operator.name in output_names:
                raise ValueError(f"the Flink job does not support a leaf as an output: {operator.name!r}")
            subtrees[operator.name] = (sum(reading_counts[name] for name in operator.sources), [operator.name])
        elif operator.kind == "aggregate" and subtrees.keys() >= set(operator.inputs):
            load = sum(subtrees[name][0] for name in operator.inputs)
            if load <= max_load and operator.name not in output_names:
                members = [member for name in operator.inputs for member in subtrees.pop(name)[1]]
                subtrees[operator.name] = (load, [*members, operator.name])
    subtasks = {operator.name: ROOT_STAGE for operator in operators}
    loads = [0] * subtask_count
    for load, members in sorted(subtrees.values(), reverse=True):
        subtask_index = loads.index(min(loads))
        loads[subtask_index] += load
        subtasks |= dict.fromkeys(members, subtask_index)
    return subtasks
