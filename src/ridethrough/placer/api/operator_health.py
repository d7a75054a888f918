"""Lists the operators that are starting, failing or copying their state, from the workers' reports."""

from collections.abc import Mapping

import msgspec

from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.reports.operator_report import OperatorPhase, OperatorRole
from ridethrough.model.reports.status import OperatorStatus
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.measurements import ReportTable
from ridethrough.transport.messages import OperatorReports

MAX_LISTED_OPERATORS = 200  # which also bounds the series of a metric


def list_unready_operators(reports: Mapping[int, OperatorReports], epoch: Epoch | None) -> list[OperatorStatus]:
    """Return every failing replica, and then every primary that is starting."""
    statuses = []
    for incarnation, message in reports.items():
        for report in message.operators:
            is_starting = report.phase == OperatorPhase.STARTING and report.role == OperatorRole.PRIMARY
            if epoch is None or not (is_starting or report.phase == OperatorPhase.FAILING):
                continue
            if (slot := epoch.find_slot(incarnation)) is not None and epoch.find_deployment(report.pipeline):
                worker = epoch.format_worker_name(slot)
                fields = (report.role, report.phase, report.error, report.restart_count)
                statuses.append(OperatorStatus(report.pipeline, report.operator, worker, *fields))
    statuses.sort(key=lambda status: (status.phase != OperatorPhase.FAILING, status.pipeline, status.operator))
    return statuses[:MAX_LISTED_OPERATORS]


class OperatorError(msgspec.Struct, frozen=True):
    pipeline: str
    operator: str
    worker: str
    role: OperatorRole
    error: str  # the latest
    time_ms: int
    count: int


def list_past_errors(reports: Mapping[int, OperatorReports], epoch: Epoch) -> list[OperatorError]:
    """Return the latest error of each replica that has recovered from it, latest first."""
    errors = [
        OperatorError(
            item.pipeline,
            item.operator,
            epoch.format_worker_name(slot),
            item.role,
            item.last_error,
            item.last_error_ms,
            item.error_count,
        )
        for incarnation, message in reports.items()
        for item in message.operators
        if item.error_count and item.phase != OperatorPhase.FAILING and epoch.find_deployment(item.pipeline)
        if (slot := epoch.find_slot(incarnation)) is not None
    ]
    return sorted(errors, key=lambda error: -error.time_ms)[:MAX_LISTED_OPERATORS]


def list_unreplicated_operators(reports: ReportTable, state: State) -> list[str]:
    """Return each `PIPELINE/OPERATOR` whose primary or standby has yet to receive its state, or to load."""
    epoch, names = state.epoch, []
    for operator, key in state.specification.operator_keys.items():
        slots = epoch.operator_slots.item(operator), epoch.get_standby_slot(operator)
        current = [
            report
            for slot in slots
            if (replica := epoch.find_replica(operator, slot))
            and (report := reports.find_report(epoch.incarnations.item(slot), key))
            and report.since_epoch == replica.start
        ]
        copy_count = sum(report.is_stateful and report.holds_state for report in current)
        phases = {report.phase for report in current}
        # The standby of a primary that cannot load never receives a state, so it would be starting forever.
        is_loading = OperatorPhase.STARTING in phases and (copy_count > 0 or OperatorPhase.FAILING not in phases)
        if UNASSIGNED not in slots and (len(current) < len(slots) or copy_count == 1 or is_loading):
            names.append("/".join(key))
    return names[:MAX_LISTED_OPERATORS]
