"""Lists the deployed alarms with their states, from the latest report of each pipeline's alarm operator."""

from collections.abc import Iterable

import msgspec

from ridethrough.model.alarms import decode_parameters
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.alarms import AlarmChange, AlarmReport, AlarmState
from ridethrough.model.pipeline import ALARM_OUTPUT, Alarm


class AlarmRow(msgspec.Struct, frozen=True):
    pipeline: str
    definition: Alarm
    state: AlarmState
    since_ms: int | None
    report_end_ms: int  # 0 without a report; of several placers' rows, the one with the latest is current


def list_alarm_rows(pipeline: str, graph: CompiledGraph, report: AlarmReport | None, now_ms: float) -> list[AlarmRow]:
    if ALARM_OUTPUT not in graph.outputs:
        return []
    changes = {change.alarm: change for change in report.apply_expiry(now_ms).current} if report else {}
    rows = []
    for alarm in decode_parameters(graph.specs[graph.outputs[ALARM_OUTPUT]].parameters).alarms:
        change = changes.get(alarm.name) or AlarmChange(alarm.name)
        rows.append(AlarmRow(pipeline, alarm, change.state, change.since_ms, report.end_ms if report else 0))
    return rows


def merge_alarm_rows(own: list[AlarmRow], others: Iterable[AlarmRow]) -> list[AlarmRow]:
    """Return `own`, with each row replaced by another placer's that has a later report."""
    latest = {(row.pipeline, row.definition.name): row for row in own}
    for row in others:
        if (key := (row.pipeline, row.definition.name)) in latest and row.report_end_ms > latest[key].report_end_ms:
            latest[key] = row
    return list(latest.values())
