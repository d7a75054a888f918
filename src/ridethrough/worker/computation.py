"""One (epoch, window) computation on one worker. It shares no partial with any other computation."""

import heapq
import logging
import math
from collections.abc import Container
from dataclasses import dataclass, field

import msgspec
from pyroaring import BitMap

from ridethrough.model.layout import OperatorSpec
from ridethrough.model.pipeline import ANOMALY_KIND
from ridethrough.model.summary import Annotation, Summary
from ridethrough.operators import aggregate
from ridethrough.operators.custom import compute_payload
from ridethrough.transport.messages import ACTIVATION_PERIOD, Partial, Stage
from ridethrough.transport.node import Instant
from ridethrough.worker.assignment import Assignment, LocalOperator
from ridethrough.worker.baselines import BaselineStore
from ridethrough.worker.readings import WindowReadings

logger = logging.getLogger(__name__)

MAX_EMIT_INTERVAL = 0.02
DEADLINE_SHARE_FOR_WAITING = 0.1  # summed over all levels, at any depth
# Inputs arrive over a longer time while an epoch's links open, and each early partial would take CPU time from that.
ACTIVATION_SHARE_FOR_WAITING = 0.5  # of the time until the release, summed over all levels
CHECKPOINT_WAIT_SHARE = 0.15  # of the deadline; a moved classifier without a baseline waits this long for its copy


@dataclass(slots=True)
class _OperatorState:
    inputs: dict[int, Partial] = field(default_factory=dict)
    stage_counts: list[int] = field(default_factory=lambda: [0, 0, 0])  # of `inputs`
    sequence: int = 0
    stage: Stage = Stage.PARTIAL
    emit_time: float = math.inf  # of the pending change, unless its stage rises first
    silent_leaves: BitMap | None = None  # as annotations


class Computation:
    """An operator emits at once when its stage rises, and otherwise one interval after a change."""

    def __init__(self, assignment: Assignment, window: int, readings: WindowReadings, baselines: BaselineStore) -> None:
        self.assignment = assignment
        self.window = window
        self._readings = readings
        self._baselines = baselines
        self._leaf_summaries: dict[int, Summary] = {}
        self._batch_count = 0  # that `_leaf_summaries` include
        self._states: dict[int, _OperatorState] = {}
        self._changed: dict[int, None] = {}
        readings.layouts.add(assignment.layout)

    def mark_silent_leaves(self) -> None:
        layout, members = self.assignment.layout, self.assignment.leaf_groups.members
        groups = {index: leaves for index, leaves in members.items() if not self.is_complete(index)}
        reported = self._readings.list_reported_leaves(layout) if groups else set()
        for index, leaves in groups.items():
            entries = [Annotation.SILENT_LEAF * layout.source_count + leaf for leaf in leaves if leaf not in reported]
            if entries:
                self._mark_changed(index).silent_leaves = BitMap(entries)

    def is_complete(self, index: int) -> bool:
        return index in self._states and self._states[index].stage == Stage.COMPLETE

    def mark_for_resend(self, address: str | None = None, output_names: Container[str] = ()) -> None:
        """Emit again whatever was sent to the worker at `address` or to the subscribers of `output_names`."""
        for index, operator in self.assignment.operators.items():
            is_selected = address in operator.consumer_addresses if address else operator.output_name in output_names
            if is_selected and index in self._states:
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
        queue = [(operators[index].level, index) for index in self._changed if index in operators]
        heapq.heapify(queue)
        emitted: list[tuple[LocalOperator, Partial]] = []
        next_time = math.inf
        while queue:
            _, index = heapq.heappop(queue)
            operator, state = operators[index], self._states[index]
            stage = self._get_stage(index, operator, state)
            state.emit_time = min(state.emit_time, now + interval)
            emit_time = now if stage > state.stage else state.emit_time
            if operator.spec is not None and operator.spec.kind == ANOMALY_KIND:
                emit_time = self._find_scoring_time(operator.spec, state)
                if emitted and emit_time <= now < emit_time + interval:  # the next call, after these are sent
                    next_time = now
                    continue
            if now < emit_time:
                next_time = min(next_time, emit_time)
                continue
            del self._changed[index]
            state.stage, state.emit_time = stage, math.inf
            state.sequence += 1
            summary = self._evaluate_operator(index, operator, state)
            partial = Partial(index, state.sequence, stage, summary, operator.outlet_count)
            emitted.append((operator, partial))
            for consumer in operator.local_consumers:
                if consumer in operators:
                    if consumer not in self._changed:
                        heapq.heappush(queue, (operators[consumer].level, consumer))
                    self._set_input(consumer, partial)
        return emitted, next_time

    def get_input_summaries(self, index: int) -> dict[int, Summary]:
        """Return an operator's inputs so far. A leaf's only input is the summary of its own sources."""
        if index in self._leaf_summaries:
            return {index: self._leaf_summaries[index]}
        inputs = self._states[index].inputs if index in self._states else {}
        return {child: partial.summary for child, partial in inputs.items()}

    def _find_scoring_time(self, spec: OperatorSpec, state: _OperatorState) -> float:
        """Scoring costs more than merging, so a classifier waits at any stage and lets the aggregates go first."""
        has_baseline = self._baselines.get_classifier(self.assignment.layout, spec.name).window_count
        wait = 0 if has_baseline else CHECKPOINT_WAIT_SHARE * self.assignment.layout.deadline_ms / 1000
        return max(state.emit_time, self.assignment.activation_time + wait)

    def _find_interval(self, now: Instant) -> float:
        layout = self.assignment.layout
        interval = min(MAX_EMIT_INTERVAL, DEADLINE_SHARE_FOR_WAITING * layout.deadline_ms / 1000 / layout.depth)
        if now.monotonic >= self.assignment.activation_time + ACTIVATION_PERIOD:
            return interval
        remaining = min(layout.get_release_time(self.window) - now.wall, layout.deadline_ms / 1000, 1.0)
        return max(interval, ACTIVATION_SHARE_FOR_WAITING * remaining / layout.depth)

    def _mark_changed(self, index: int) -> _OperatorState:
        self._changed[index] = None
        if index not in self._states:
            self._states[index] = _OperatorState()
        return self._states[index]

    def _update_leaves(self) -> None:
        if self._batch_count < self._readings.batch_count and self.assignment.leaf_groups.members:
            summaries = self._readings.summarize_groups(self.assignment.leaf_groups)
            for index, summary in summaries.items():
                previous = self._leaf_summaries.get(index)
                # A draining group may have lost leaves, and must not replace its partial with a smaller one.
                if summary is not previous and (previous is None or len(summary.covered) >= len(previous.covered)):
                    self._leaf_summaries[index] = summary
                    if index in self.assignment.operators:
                        self._mark_changed(index)
            self._batch_count = self._readings.batch_count

    def _set_input(self, consumer: int, partial: Partial) -> None:
        previous = self._states[consumer].inputs.get(partial.operator) if consumer in self._states else None
        if previous is None or previous.sequence < partial.sequence:
            state = self._mark_changed(consumer)
            if previous is not None:
                state.stage_counts[previous.stage] -= previous.operator_count
            state.inputs[partial.operator] = self._share_source_means(partial)
            state.stage_counts[partial.stage] += partial.operator_count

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
            return Stage.COMPLETE if summary and len(summary.covered) == operator.source_count else Stage.SETTLED
        _, settled_count, complete_count = state.stage_counts
        input_count = len(operator.input_incarnations)
        if complete_count == input_count:
            return Stage.COMPLETE
        return Stage.SETTLED if settled_count + complete_count == input_count else Stage.PARTIAL

    def _evaluate_operator(self, index: int, operator: LocalOperator, state: _OperatorState) -> Summary:
        layout, spec = self.assignment.layout, operator.spec
        if operator.source_count and index not in self._leaf_summaries:
            return Summary(aggregate.EMPTY_BITMAP, state.silent_leaves or aggregate.EMPTY_BITMAP)
        if spec is not None and spec.kind == ANOMALY_KIND:
            classifier = self._baselines.get_classifier(layout, spec.name)
            return classifier.classify_window(spec, self.get_input_summaries(index), operator.needs_source_means)
        if operator.source_count:
            summary = self._leaf_summaries[index]
            if state.silent_leaves:
                summary = msgspec.structs.replace(summary, annotations=summary.annotations | state.silent_leaves)
        else:
            summaries = [state.inputs[child].summary for child in sorted(state.inputs)]  # equal in every epoch
            summary = aggregate.merge_summaries(summaries, operator.needs_source_means)
        if spec is None or not summary.covered:
            return summary
        raw = self._readings.list_leaf_readings(index, layout) if operator.source_count else []
        try:
            payload = compute_payload(spec, layout, self.window, raw, {} if raw else self.get_input_summaries(index))
        except Exception:
            logger.exception("an operator failed, so its sources are not covered", extra={"operator": spec.name})
            return Summary(aggregate.EMPTY_BITMAP, aggregate.EMPTY_BITMAP)
        return msgspec.structs.replace(summary, payload=payload)
