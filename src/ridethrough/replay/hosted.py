"""Evaluates the operators that are not tabular, in this process and one window at a time."""

import functools
from collections import deque
from collections.abc import Sequence

from ridethrough.model.compiled_graph import CompiledGraph, OperatorSpec
from ridethrough.model.data.operator_state import Position
from ridethrough.model.data.summary import Summary
from ridethrough.model.errors import RidethroughError
from ridethrough.model.fused_graph import get_topology
from ridethrough.model.window_schedule import TIME_TOLERANCE, WindowSchedule
from ridethrough.operators.aggregate import merge_summaries
from ridethrough.operators.execution import (
    Executor,
    Reply,
    Request,
    build_context,
    build_definition,
    describe_exception,
    load_kind,
)
from ridethrough.operators.inputs import SourceWindows, encode_input, unite_summaries
from ridethrough.transport.messages import Stage
from ridethrough.worker.operator_host.windows import Evaluation, Submission
from ridethrough.worker.replication.log import WindowInput


class _Instance:
    """As in a cluster, a window enters the state at its release time. An evaluation is at its own window's end."""

    def __init__(self, graph: CompiledGraph, spec: OperatorSpec) -> None:
        self.first_error = ""
        self._name, self._schedule = spec.name, WindowSchedule.from_graph(graph)
        try:
            self._executor = Executor(load_kind(spec.kind), build_context(build_definition(graph, spec)))
        except Exception as error:
            raise self._convert_failure(describe_exception("loading", error)) from None
        self._uncommitted: deque[WindowInput] = deque()
        self._position: Position | None = None

    def evaluate_input(self, item: WindowInput, summary: Summary) -> Summary:
        buffers = self._take_released_inputs(item) if self._executor.is_stateful else []
        request = Request(commit_count=len(buffers), evaluates_window=True, buffers=[*buffers, item.get_data()])
        if (reply := self._executor.handle_request(request)).is_fatal:
            raise self._convert_failure(reply)
        outputs: list[Summary] = []
        submission = Submission(0, item, Stage.COMPLETE, summary, lambda _, output: outputs.append(output))
        if reply.output is None:
            self.first_error = self.first_error or str(self._convert_failure(reply))
            submission.publish_failure(self._name)
        else:
            submission.publish_evaluation(Evaluation(self._position, reply.output, None), is_provisional=False)
        return outputs[0]

    def _take_released_inputs(self, item: WindowInput) -> list[memoryview]:
        position, buffers = self._position or Position(b"", item.window, item.window - 1), []
        now = self._schedule.get_end_time(item.window) + TIME_TOLERANCE
        while self._uncommitted and self._schedule.get_release_time(self._uncommitted[0].window) <= now:
            released = self._uncommitted.popleft()
            skipped_count = released.window - position.last_window - 1
            counts = position.window_count + 1, position.missing_count + skipped_count
            position = Position(b"", position.start_window, released.window, *counts)
            buffers.append(released.get_data())
        self._position = position
        self._uncommitted.append(item)
        return buffers

    def _convert_failure(self, reply: Reply) -> RidethroughError:
        return RidethroughError(f'operator "{self._name}": {reply.error}\n{reply.traceback}'.rstrip())


class HostedOperators:
    def __init__(self, graph: CompiledGraph) -> None:
        self._graph = graph
        self._instances = {index: _Instance(graph, spec) for index, spec in graph.specs.items()}
        hosted = (~get_topology(graph).is_tabular).nonzero()[0]
        self._inputs = {  # in a topological order
            index: sorted(graph.input_operators[graph.input_offsets[index] : graph.input_offsets[index + 1]].tolist())
            for index in hosted[graph.levels[hosted].argsort(kind="stable")].tolist()
        }

    def list_errors(self) -> list[str]:
        """Return the first error of each operator whose `evaluate_window` has raised."""
        return [instance.first_error for instance in self._instances.values() if instance.first_error]

    def evaluate_window(
        self, window: int, summaries: dict[int, Summary], raw_readings: dict[int, Sequence[SourceWindows]]
    ) -> None:
        """Add each hosted operator's output to `summaries`, which has the tables' records by operator."""
        for index, children in self._inputs.items():
            spec, inputs = self._graph.specs.get(index), {child: summaries[child] for child in children or [index]}
            if children:
                merge = merge_summaries if spec is None else unite_summaries
                summaries[index] = merge(list(inputs.values()), self._graph.needs_source_means.item(index))
            if spec is not None and (summary := summaries[index]).covered:
                raw = raw_readings.get(index, ())
                named = {spec.input_names.get(key, spec.name): item for key, item in inputs.items() if item.covered}
                encode = functools.partial(encode_input, window, summary.covered, {} if raw else named, raw)
                item = WindowInput(window, b"", b"", len(summary.covered), encode)
                summaries[index] = self._instances[index].evaluate_input(item, summary)
