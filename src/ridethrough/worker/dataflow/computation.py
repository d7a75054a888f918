"""One window of one commit's operators that are not tabular. It shares no partial with any other computation."""

import functools
import heapq
import math
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from ridethrough.model.compiled_graph import OperatorSpec
from ridethrough.model.data.summary import Summary
from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.operators.aggregate import merge_summaries
from ridethrough.operators.inputs import SourceWindows, compute_input_key, encode_input, unite_summaries
from ridethrough.transport.messages import Partial, Stage
from ridethrough.transport.node import Instant
from ridethrough.worker.dataflow.assignment import Assignment, LocalOperator
from ridethrough.worker.operator_host.host import OperatorHost
from ridethrough.worker.operator_host.windows import Submission
from ridethrough.worker.replication.log import WindowInput


@dataclass(slots=True)
class _OperatorState:
    inputs: dict[int, Partial] = field(default_factory=dict)
    stage_counts: list[int] = field(default_factory=lambda: [0, 0, 0])  # of `inputs`
    readings: Sequence[SourceWindows] = ()  # of a leaf that needs raw ones
    stage: Stage = Stage.PARTIAL
    flush_time: float = math.inf  # of the pending change, unless its stage rises first
    flush_count: int = 0
    payload_digests: dict[int, bytes] = field(default_factory=dict)  # of those `inputs` that have a payload
    output: Partial | None = None  # the latest


class Computation:
    """An operator emits at once when its stage rises, and otherwise at the schedule's next flush."""

    def __init__(
        self,
        assignment: Assignment,
        window: int,
        host: OperatorHost,
        schedule_emission: Callable[["Computation"], None],
    ) -> None:
        """`schedule_emission` requests a call of `emit_partials`, once an operator's process has produced an output."""
        self.assignment = assignment
        self.window = window
        self._host, self._schedule_emission = host, schedule_emission
        self._outputs: dict[int, tuple[Stage, Summary]] = {}  # from operators' processes, not yet emitted
        self._states: dict[int, _OperatorState] = {}
        self._changed: dict[int, None] = {}

    def list_outputs(self, output_names: Container[str]) -> list[Partial]:
        """Return the latest partial that was sent to the subscribers of each of `output_names`."""
        indices = [index for index, name in self.assignment.graph.output_names.items() if name in output_names]
        return [state.output for state in map(self._states.get, indices) if state and state.output]

    def accept_partial(self, partial: Partial, sender: int) -> None:
        """Deliver `partial` to its local consumers if this epoch names `sender` for its operator."""
        for consumer in self.assignment.consumers_by_input.get(partial.operator, ()):
            operator = self.assignment.operators.get(consumer)
            if operator is not None and operator.input_senders[partial.operator] == sender:
                self._set_input(consumer, partial)

    def accept_leaf_input(self, partial: Partial, readings: Sequence[SourceWindows]) -> None:
        """The table has already waited for the leaf's sources."""
        if partial.operator in self.assignment.operators:
            self._set_input(partial.operator, partial)
            state = self._states[partial.operator]
            state.readings, state.flush_time = readings, -math.inf

    def emit_partials(self, now: Instant) -> tuple[list[tuple[LocalOperator, Partial]], float]:
        """Evaluate the changed operators, inputs first. Return their partials and the time of the next call."""
        operators, schedule = self.assignment.operators, self.assignment.schedule
        outputs, self._outputs = self._outputs, {}
        emitted = [self._emit_partial(index, *output) for index, output in outputs.items() if index in operators]
        queue = [(operators[index].level, index) for index in self._changed if index in operators]
        heapq.heapify(queue)
        next_time = math.inf
        while queue:
            _, index = heapq.heappop(queue)
            operator, state = operators[index], self._states[index]
            if (stage := _compute_stage(operator, state)) <= state.stage:
                if state.flush_time == math.inf:
                    wall_time = schedule.find_flush_time(
                        self.window, now.wall, operator.flush_height, state.flush_count
                    )
                    state.flush_time = now.monotonic + wall_time - now.wall
                if now.monotonic < state.flush_time:
                    next_time = min(next_time, state.flush_time)
                    continue
                state.flush_count += 1
            del self._changed[index]
            state.stage, state.flush_time = stage, math.inf
            summary = self._summarize_inputs(operator, state)
            if operator.spec is not None and self._submit_input(index, operator.spec, summary, now):
                continue
            for consumer in self.assignment.consumers_by_input.get(index, ()):
                if consumer in operators and consumer not in self._changed:
                    heapq.heappush(queue, (operators[consumer].level, consumer))
            emitted.append(self._emit_partial(index, stage, summary))
        return emitted, next_time

    def _emit_partial(self, index: int, stage: Stage, summary: Summary) -> tuple[LocalOperator, Partial]:
        operators, state = self.assignment.operators, self._states[index]
        state.output = Partial(index, state.output.sequence + 1 if state.output else 1, stage, summary)
        for consumer in self.assignment.consumers_by_input.get(index, ()):
            if consumer in operators:
                self._set_input(consumer, state.output)
        return operators[index], state.output

    def _submit_input(self, index: int, spec: OperatorSpec, summary: Summary, now: Instant) -> bool:
        """Pass an operator's input to its replica. Return False if it covers nothing: `summary` is then the output."""
        assignment, state, epoch = self.assignment, self._states[index], self.assignment.operators[index].epoch
        replica = self._host.replicas.get((assignment.pipeline, spec.name))
        if replica is None:  # of a draining epoch
            return True
        if not summary.covered:
            replica.withdraw_input(epoch, self.window)
            return False
        item = self._create_input(index, spec, summary)
        on_output = functools.partial(self._accept_output, index)
        self._host.submit_input(
            replica, Submission(epoch, item, state.stage, summary, on_output, assignment.epoch), now
        )
        return True

    def _create_input(self, index: int, spec: OperatorSpec, summary: Summary) -> WindowInput:
        state, operator = self._states[index], self.assignment.operators[index]
        summaries, digest = _list_summaries(operator, state).items(), operator.definition_digest
        inputs = {spec.input_names.get(child, spec.name): item for child, item in summaries if item.covered}
        payload_digests = {spec.input_names[child]: item for child, item in state.payload_digests.items()}
        raw = state.readings
        encode = functools.partial(encode_input, self.window, summary.covered, {} if raw else inputs, raw)
        key = compute_input_key(digest, inputs, payload_digests)
        return WindowInput(self.window, digest, key, len(summary.covered), encode)

    def _accept_output(self, index: int, stage: Stage, summary: Summary) -> None:
        self._outputs[index] = stage, summary
        self._schedule_emission(self)

    def _set_input(self, consumer: int, partial: Partial) -> None:
        if (state := self._states.get(consumer)) is None:
            state = self._states[consumer] = _OperatorState()
        if (previous := state.inputs.get(partial.operator)) is None or previous.sequence < partial.sequence:
            self._changed[consumer] = None
            if previous is not None:
                state.stage_counts[previous.stage] -= 1
            state.inputs[partial.operator] = partial
            state.stage_counts[partial.stage] += 1
            # Hashing every payload again for each arriving one would stall the worker.
            if partial.summary.payload is None:
                state.payload_digests.pop(partial.operator, None)
            elif self.assignment.operators[consumer].spec is not None:
                state.payload_digests[partial.operator] = compute_digest(ENCODER.encode(partial.summary.payload))

    def _summarize_inputs(self, operator: LocalOperator, state: _OperatorState) -> Summary:
        summaries = list(_list_summaries(operator, state).values())
        if not operator.level:
            return summaries[0]
        merge = merge_summaries if operator.spec is None else unite_summaries
        summary = merge(summaries, operator.needs_source_means)
        if len(summaries) == len(operator.input_senders):
            return summary
        absent = [child for child in operator.input_senders if child not in state.inputs]
        return replace(summary, annotations=summary.annotations | self.assignment.decoder.annotate_absent(absent))


def _list_summaries(operator: LocalOperator, state: _OperatorState) -> dict[int, Summary]:
    return {child: state.inputs[child].summary for child in operator.input_senders if child in state.inputs}


def _compute_stage(operator: LocalOperator, state: _OperatorState) -> Stage:
    _, settled_count, complete_count = state.stage_counts
    if complete_count == len(operator.input_senders):
        return Stage.COMPLETE
    return Stage.SETTLED if settled_count + complete_count == len(operator.input_senders) else Stage.PARTIAL
