"""Expands a pipeline's `alarms` into one stateful operator, which is also an output. See journal/alarms.md."""

import base64
import zlib
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from ridethrough.model.analytics import HOSTING_US, INPUT_US, PROCESS_MIB, OperatorTree, convert_cost, encode_runs
from ridethrough.model.arrays import FloatArray
from ridethrough.model.pipeline import ALARM_KIND, ALARM_OUTPUT, Alarm, Operator, Output, Pipeline

ALARM_US = 10.0  # for each alarm and window


class AlarmParameters(msgspec.Struct, frozen=True):
    alarms: tuple[Alarm, ...]  # each with its `metric`
    deadline_ms: int
    source_runs: dict[str, list[int]]  # by output, from `encode_runs`
    source_values: str  # one string, because every process that has the graph decodes its parameters

    def decode_source_values(self) -> FloatArray:
        return np.frombuffer(zlib.decompress(base64.b64decode(self.source_values)), "<f8")


def decode_parameters(parameters: dict[str, Any]) -> AlarmParameters:
    return msgspec.convert(parameters, AlarmParameters)


def expand_alarms(pipeline: Pipeline) -> Pipeline:
    """Append the alarm operator to a valid pipeline that `expand_analytics` has returned."""
    if not pipeline.alarms:
        return pipeline
    tree, inputs = OperatorTree(pipeline), tuple(dict.fromkeys(alarm.output for alarm in pipeline.alarms))
    values = np.array([source.value for source in pipeline.sources], "<f8")
    parameters = AlarmParameters(
        tuple(replace(alarm, metric=alarm.metric or pipeline.metrics[0]) for alarm in pipeline.alarms),
        pipeline.deadline_ms,
        {name: encode_runs(sorted(set(tree.list_sources(name)))) for name in inputs},
        base64.b64encode(zlib.compress(values.tobytes(), 1)).decode(),
    )
    cost_us = HOSTING_US + INPUT_US * len(inputs) + ALARM_US * len(pipeline.alarms)
    first_input = tree.operators[inputs[0]]
    operator = Operator(
        ALARM_OUTPUT,
        ALARM_KIND,
        convert_cost(tree, cost_us, PROCESS_MIB + values.nbytes / 2**20) or first_input.demand,
        inputs=inputs,
        allowed=first_input.allowed,
        parameters=msgspec.json.decode(msgspec.json.encode(parameters)),
    )
    # The solver sheds an output of weight 0 first.
    weights = {output.operator: output.weight for output in pipeline.outputs}
    output = Output(ALARM_OUTPUT, max(map(weights.__getitem__, inputs)) or max(weights.values()))
    return replace(pipeline, operators=(*pipeline.operators, operator), outputs=(*pipeline.outputs, output))
