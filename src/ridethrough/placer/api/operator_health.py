"""Lists the operators that are starting or failing, from the workers' reports."""

from collections.abc import Mapping

from ridethrough.model.epoch import Epoch
from ridethrough.model.reports.operator_report import OperatorPhase, OperatorRole
from ridethrough.model.reports.status import OperatorStatus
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
