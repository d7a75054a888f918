"""What one operator's replica holds for each open window."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.data.operator_state import OperatorOutput, Position
from ridethrough.model.data.summary import Provenance, Summary, merge_provenances
from ridethrough.operators.aggregate import EMPTY_BITMAP
from ridethrough.transport.messages import Stage
from ridethrough.worker.operator_host.schedule import WindowProgress
from ridethrough.worker.replication.log import WindowInput


class Evaluation(NamedTuple):
    position: Position | None  # of the state that it used
    output: OperatorOutput
    term: int | None  # None unless this replica ran it for an epoch of that term


@dataclass(slots=True, eq=False)
class Submission:
    """One epoch's request to evaluate its latest input."""

    epoch: int
    item: WindowInput
    stage: Stage
    summary: Summary  # the output's coverage, statistics and upstream findings
    on_output: Callable[[Stage, Summary], None]
    commit_epoch: int = 0  # the highest number of the commit that created `epoch`
    evaluation: Evaluation | None = None  # that has answered it
    is_provisional: bool = False
    has_reported_failure: bool = False
    last_output: Summary | None = None  # of this or an earlier submission of the epoch

    def publish_evaluation(self, evaluation: Evaluation, is_provisional: bool) -> None:
        self.evaluation, self.is_provisional = evaluation, is_provisional
        summary, output, provenance = self.summary, evaluation.output, self.summary.provenance
        if (position := evaluation.position) is not None:
            last = position.last_window if position.window_count else self.item.window - 1
            own = Provenance(
                is_provisional, (), position.start_window, last, position.last_window, position.missing_count
            )
            provenance = merge_provenances([provenance, own])
        if output.exclusions is not None:  # the moments would include the excluded sources
            excluded, annotations = map(BitMap.deserialize, output.exclusions)
            summary = Summary(
                summary.covered - excluded,
                summary.annotations | annotations,
                anomalies=summary.anomalies,
                warming_up=summary.warming_up,
            )
        by_subject = {(anomaly.input, anomaly.metric): anomaly for anomaly in (*summary.anomalies, *output.anomalies)}
        self.last_output = replace(
            summary,
            anomalies=tuple(sorted(by_subject.values(), key=lambda anomaly: -anomaly.score)),
            warming_up=summary.warming_up or output.warming_up,
            payload=output.payload,
            provenance=provenance,
        )
        self.on_output(self.stage, self.last_output)

    def publish_failure(self, operator_name: str) -> None:
        """Name the operator as the reason for whatever its output lacks."""
        self.has_reported_failure = True
        summary = self.last_output or Summary(EMPTY_BITMAP, EMPTY_BITMAP)
        provenance = merge_provenances([summary.provenance, Provenance(failed_operators=(operator_name,))])
        self.on_output(min(self.stage, Stage.SETTLED), replace(summary, provenance=provenance))


@dataclass(slots=True)
class OpenWindow:
    submissions: dict[int, Submission] = field(default_factory=dict)  # by epoch
    running: dict[WindowInput, Submission] = field(default_factory=dict)  # whose evaluation has started
    evaluations: dict[bytes, Evaluation] = field(default_factory=dict)  # by input key
    failure_counts: dict[bytes, int] = field(default_factory=dict)  # by input key
    inherited: WindowInput | None = None  # from another replica
    speculation_time: float = math.inf  # monotonic; when to evaluate `inherited` unless the primary is heard again
    progress: WindowProgress | None = None
    max_output_time: float = -math.inf  # monotonic; ends a provisional state's wait for an offer
    forwarding_time: float = math.inf  # monotonic; when the followers get the best input, if they lack it
    forwarded: WindowInput | None = None  # that every open stream carries
    evaluated_count: int | None = None  # see `StateAcknowledgement.evaluated_counts`
    request_timeout: float = -math.inf  # monotonic; until then, later commits wait for the standby's input
    is_released: bool = False

    def list_input_keys(self) -> set[bytes]:
        return {entry.item.key for entry in self.submissions.values()}

    def find_best_input(self) -> WindowInput | None:
        items = [submission.item for _, submission in sorted(self.submissions.items(), reverse=True)]
        if self.inherited is not None:
            items.append(self.inherited)
        return max(items, key=lambda item: item.source_count, default=None)
