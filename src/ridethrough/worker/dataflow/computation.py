"""One (epoch, window) computation on one worker. It shares no partial with any other computation."""

import functools
import heapq
import math
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, field

import msgspec
from pyroaring import BitMap

from ridethrough.model.compiled_graph import OperatorSpec
from ridethrough.model.data.summary import Summary
from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.operators import aggregate
from ridethrough.operators.inputs import compute_input_key, encode_input, unite_summaries
from ridethrough.transport.messages import ACTIVATION_PERIOD, Partial, Stage
from ridethrough.transport.node import Instant
from ridethrough.worker.dataflow.assignment import Assignment, LocalOperator
from ridethrough.worker.dataflow.readings import WindowReadings
from ridethrough.worker.operator_host.host import OperatorHost
from ridethrough.worker.operator_host.windows import Submission
from ridethrough.worker.replication.log import WindowInput

MAX_EMIT_INTERVAL = 0.02
DEADLINE_SHARE_FOR_WAITING = 0.1  # summed over all levels, at any depth
# Inputs arrive over a longer time while an epoch's links open, and each early partial would take CPU time from that.
ACTIVATION_SHARE_FOR_WAITING = 0.5  # of the time until the release, summed over all levels


@dataclass(slots=True)
class _OperatorState:
    inputs: dict[int, Partial] = field(default_factory=dict)
    stage_counts: list[int] = field(default_factory=lambda: [0, 0, 0])  # of `inputs`
    sequence: int = 0
    stage: Stage = Stage.PARTIAL
    emit_time: float = math.inf  # of the pending change, unless its stage rises first
    payload_digests: dict[int, bytes] = field(default_factory=dict)  # of those `inputs` that have a payload
    silent_leaves: BitMap | None = None  # as annotations


class Computation:
    """An operator emits at once when its stage rises, and otherwise after an interval."""

    def __init__(
        self,
        assignment: Assignment,
        window: int,
        readings: WindowReadings,
        host: OperatorHost,
        schedule: Callable[["Computation"], None],
    ) -> None:
        """`schedule` requests a call of `emit_partials`, once an operator's process has produced an output."""
        self.assignment = assignment
        self.window = window
        self._readings = readings
        self._host, self._schedule = host, schedule
        self._outputs: dict[int, tuple[Stage, Summary]] = {}  # from operators' processes, not yet emitted
        self._leaf_summaries: dict[int, Summary] = {}
        self._final_counts: Mapping[int, int] = {}  # by leaf group: its missing sources that nothing can still cover
        self._change_count = 0  # of the readings, that both include
        self._states: dict[int, _OperatorState] = {}
        self._changed: dict[int, None] = {}
        readings.graphs.add(assignment.graph)

    def mark_silent_leaves(self) -> None:
        graph, members = self.assignment.graph, self.assignment.leaf_groups.members
        groups = {index: leaves for index, leaves in members.items() if not self.is_complete(index)}
        for index, entries in self._readings.annotate_absent_sources(groups, graph).items() if groups else ():
            if entries:
                self._mark_changed(index).silent_leaves = entries

    def is_complete(self, index: int) -> bool:
        return index in self._states and self._states[index].stage == Stage.COMPLETE

    def mark_for_resend(self, output_names: Container[str]) -> None:
        """Emit again whatever was sent to the subscribers of `output_names`."""
        for index, operator in self.assignment.operators.items():
            if operator.output_name in output_names and index in self._states:
                self._mark_changed(index).emit_time = -math.inf

    def accept_partial(self, partial: Partial, incarnation: int) -> None:
        """Deliver `partial` to its local consumers if this epoch names `incarnation` as its operator's worker."""
        for consumer in self.assignment.consumers_by_input.get(partial.operator, ()):
            operator = self.assignment.operators.get(consumer)
            if operator is not None and operator.input_incarnations[partial.operator] == incarnation:
                self._set_input(consumer, partial)

    def emit_partials(self, instant: Instant) -> tuple[list[tuple[LocalOperator, Partial]], float]:
        """Evaluate the changed operators, inputs first. Return their partials and the time of the next call."""
        operators, now, interval = self.assignment.operators, instant.monotonic, self._find_interval(instant)
        self._update_leaves()
        outputs, self._outputs = self._outputs, {}
        emitted = [self._emit_partial(index, *output) for index, output in outputs.items() if index in operators]
        queue = [(operators[index].level, index) for index in self._changed if index in operators]
        heapq.heapify(queue)
        next_time = math.inf
        while queue:
            _, index = heapq.heappop(queue)
            operator, state = operators[index], self._states[index]
            stage = self._get_stage(index, operator, state)
            state.emit_time = min(state.emit_time, now + interval)
            if stage <= state.stage and now < state.emit_time:
                next_time = min(next_time, state.emit_time)
                continue
            del self._changed[index]
            state.stage, state.emit_time = stage, math.inf
            summary = self._summarize_inputs(index, operator, state)
            if operator.spec is not None and self._submit_input(index, operator.spec, summary, instant):
                continue
            for consumer in operator.local_consumers:
                if consumer in operators and consumer not in self._changed:
                    heapq.heappush(queue, (operators[consumer].level, consumer))
                    self._mark_changed(consumer)
            emitted.append(self._emit_partial(index, stage, summary))
        return emitted, next_time

    def _emit_partial(self, index: int, stage: Stage, summary: Summary) -> tuple[LocalOperator, Partial]:
        operator, state = self.assignment.operators[index], self._states[index]
        state.sequence += 1
        partial = Partial(index, state.sequence, stage, summary, operator.outlet_count)
        for consumer in operator.local_consumers:
            if consumer in self.assignment.operators:
                self._set_input(consumer, partial)
        return operator, partial

    def _submit_input(self, index: int, spec: OperatorSpec, summary: Summary, now: Instant) -> bool:
        """Pass an operator's input to its replica. Return False if it covers nothing: `summary` is then the output."""
        assignment, state = self.assignment, self._states[index]
        replica = self._host.replicas.get((assignment.pipeline, spec.name))
        if replica is None:  # of a draining epoch
            return True
        if not summary.covered:
            replica.withdraw_input(assignment.epoch, self.window)
            return False
        item = self._create_input(index, spec, summary)
        on_output = functools.partial(self._accept_output, index)
        replica.submit_input(Submission(assignment.epoch, item, state.stage, summary, on_output), now)
        self._host.wake_replica(replica)
        return True

    def _create_input(self, index: int, spec: OperatorSpec, summary: Summary) -> WindowInput:
        summaries = {child: partial.summary for child, partial in self._states[index].inputs.items()}
        payload_digests = self._states[index].payload_digests
        graph, digest = self.assignment.graph, self.assignment.operators[index].definition_digest
        inputs = {spec.input_names[child]: summaries[child] for child in sorted(summaries) if summaries[child].covered}
        inputs = inputs or {spec.name: summary}
        key = compute_input_key(digest, inputs, {spec.input_names[key]: item for key, item in payload_digests.items()})
        raw = self._readings.list_leaf_readings(index, graph) if graph.needs_raw_readings.item(index) else []
        encode = functools.partial(encode_input, self.window, summary.covered, {} if raw else inputs, raw)
        return WindowInput(self.window, digest, key, len(summary.covered), encode)

    def _accept_output(self, index: int, stage: Stage, summary: Summary) -> None:
        self._outputs[index] = stage, summary
        self._schedule(self)

    def _find_interval(self, now: Instant) -> float:
        graph = self.assignment.graph
        interval = min(MAX_EMIT_INTERVAL, DEADLINE_SHARE_FOR_WAITING * graph.deadline_ms / 1000 / graph.depth)
        if now.monotonic >= self.assignment.activation_time + ACTIVATION_PERIOD:
            return interval
        remaining = min(graph.get_release_time(self.window) - now.wall, graph.deadline_ms / 1000, 1.0)
        return max(interval, ACTIVATION_SHARE_FOR_WAITING * remaining / graph.depth)

    def _mark_changed(self, index: int) -> _OperatorState:
        self._changed[index] = None
        if index not in self._states:
            self._states[index] = _OperatorState()
        return self._states[index]

    def _update_leaves(self) -> None:
        groups = self.assignment.leaf_groups
        if self._change_count < self._readings.change_count and groups.members:
            self._change_count, previous_counts = self._readings.change_count, self._final_counts
            self._final_counts = self._readings.count_final_sources(groups)
            for index, summary in self._readings.summarize_groups(groups).items():
                previous = self._leaf_summaries.get(index)
                if previous is not None and len(summary.covered) < len(previous.covered):
                    continue  # a draining group has lost leaves, and must not replace its partial with a smaller one
                if summary != previous or self._final_counts.get(index) != previous_counts.get(index):
                    self._leaf_summaries[index] = summary
                    if index in self.assignment.operators:
                        self._mark_changed(index)

    def _set_input(self, consumer: int, partial: Partial) -> None:
        previous = self._states[consumer].inputs.get(partial.operator) if consumer in self._states else None
        if previous is None or previous.sequence < partial.sequence:
            state = self._mark_changed(consumer)
            if previous is not None:
                state.stage_counts[previous.stage] -= previous.operator_count
            state.inputs[partial.operator] = self._share_source_means(partial)
            state.stage_counts[partial.stage] += partial.operator_count
            # Hashing every payload again for each arriving one would stall the worker.
            if partial.summary.payload is None:
                state.payload_digests.pop(partial.operator, None)
            elif self.assignment.operators[consumer].spec is not None:
                state.payload_digests[partial.operator] = compute_digest(ENCODER.encode(partial.summary.payload))

    def _share_source_means(self, partial: Partial) -> Partial:
        """Return `partial` with another epoch's copy of its source means, if they are equal."""
        if not (means := partial.summary.source_means):
            return partial
        if (shared := self._readings.source_means.get(partial.operator)) != means:
            self._readings.source_means[partial.operator] = means
            return partial
        return msgspec.structs.replace(partial, summary=msgspec.structs.replace(partial.summary, source_means=shared))

    def _get_stage(self, index: int, operator: LocalOperator, state: _OperatorState) -> Stage:
        if operator.source_count:
            summary = self._leaf_summaries.get(index)
            final_count = self._final_counts.get(index, 0) + (len(summary.covered) if summary else 0)
            return Stage.COMPLETE if final_count == operator.source_count else Stage.SETTLED
        _, settled_count, complete_count = state.stage_counts
        input_count = len(operator.input_incarnations)
        if complete_count == input_count:
            return Stage.COMPLETE
        return Stage.SETTLED if settled_count + complete_count == input_count else Stage.PARTIAL

    def _summarize_inputs(self, index: int, operator: LocalOperator, state: _OperatorState) -> Summary:
        if operator.source_count and index not in self._leaf_summaries:
            return Summary(aggregate.EMPTY_BITMAP, state.silent_leaves or aggregate.EMPTY_BITMAP)
        if operator.source_count:
            summary = self._leaf_summaries[index]
            if state.silent_leaves:
                summary = msgspec.structs.replace(summary, annotations=summary.annotations | state.silent_leaves)
            return summary
        summaries = [state.inputs[child].summary for child in sorted(state.inputs)]  # equal in every epoch
        merge = aggregate.merge_summaries if operator.spec is None else unite_summaries
        return merge(summaries, operator.needs_source_means)
