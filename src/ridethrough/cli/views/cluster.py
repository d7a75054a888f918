"""Renders a running cluster's status, history, changes and results for a terminal."""

import asyncio
import contextlib
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING

from rich.console import Group, RenderableType
from rich.live import Live
from rich.text import Text

from ridethrough.cli.views.formatting import format_coverage, format_shortfall, format_standby_epoch, format_timestamp
from ridethrough.cli.views.ingestion import describe_connector_changes, render_ingestion
from ridethrough.cli.views.terminal import STATE_STYLES, console, create_table, error_console
from ridethrough.client.admin import AdminClient
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.status import ChangeReport, LivenessStatus, MeasuredDemand, Status
from ridethrough.model.resources import CPU

if TYPE_CHECKING:
    from ridethrough.model.data.result import Result

EXPIRY_WARNING_PERIOD = timedelta(days=60)
MAX_LISTED_CLUSTERS = 60
HEAVY_OPERATOR_CPU = 0.1
MAX_LISTED_OPERATORS = 15
MAX_LISTED_HOSTS = 5
SHORTFALL_TIMEOUT = 5.0


def _describe_liveness(liveness: LivenessStatus) -> list[str]:
    lines = [
        f"Evacuated: {item.target} ({item.cause}) since {format_timestamp(item.start_ms)}"
        for item in liveness.evacuations
    ]
    lines += [f"Waiting: {reason}" for reason in liveness.withheld]
    for group in (
        [f"Detoured: {item.sender} to {item.receiver} (links: {item.link_count})" for item in liveness.detours],
        [f"Not admitted: {name}: {reason}" for name, reason in liveness.refused_workers.items()],
        [f"Wrong clock: {name} is {error:+g} s from fleet time" for name, error in liveness.clock_errors.items()],
    ):
        lines += group[:MAX_LISTED_HOSTS]
        if len(group) > MAX_LISTED_HOSTS:
            lines.append(f"  and {len(group) - MAX_LISTED_HOSTS} more; see --json")
    return lines


def _is_understated(demand: MeasuredDemand) -> bool:
    if demand.counted is None:
        return demand.resource == CPU and demand.measured >= HEAVY_OPERATOR_CPU
    return demand.counted > demand.declared or demand.measured > 1.25 * demand.declared > 0


def _format_measured_demands(demands: list[MeasuredDemand]) -> list[str]:
    lines = [
        f"{item.pipeline}/{item.operator}: {item.resource} declared {item.declared:g}, measured {item.measured:.4g}"
        for item in demands
        if _is_understated(item)
    ]
    if len(lines) > MAX_LISTED_OPERATORS:
        lines[MAX_LISTED_OPERATORS:] = ["Further operators exceed their demands; see --json"]
    return lines


def _format_loss(expected_loss: float, ingestion_loss: float) -> str:
    return f"{expected_loss:.3%}" + (f" + {ingestion_loss:.3%} at the gateways" if ingestion_loss else "")


def render_status(status: Status) -> RenderableType:
    reachable = f"{sum(placer.reachable for placer in status.placers)} of {len(status.placers)} placers reachable"
    if status.has_majority:
        leader = "electing a leader" if status.leader is None else f"leader placer:{status.leader}"
        header = Text(f"Epoch {status.epoch}, {leader}, {reachable}", "bold")
    else:
        header = Text(f"No placer majority ({reachable}): epoch {status.epoch} keeps producing, without repair", "red")
    if (expiry := status.certificate_expiry) and expiry.time < datetime.now(UTC) + EXPIRY_WARNING_PERIOD:
        remedy = "run `ridethrough configure` and roll out its files"
        header.append(f"\nCertificate expiry on {expiry.host} at {expiry.time:%Y-%m-%d %H:%M} UTC: {remedy}", "red")
    if status.is_stale:
        header.append("\nStale: this placer cannot confirm that it has the latest changes", "yellow")
    for item in status.unready_operators[:MAX_LISTED_OPERATORS]:
        name = f"Operator {item.pipeline}/{item.operator} ({item.role} on {item.worker}) is {item.phase}"
        header.append(f"\n{name}: {item.error}" if item.error else f"\n{name}", "red" if item.error else "yellow")
    if len(status.unready_operators) > MAX_LISTED_OPERATORS:
        header.append("\nMore operators are failing or starting; --json lists them")
    for line in _describe_liveness(status.liveness):
        header.append(f"\n{line}", "yellow")
    for name, pipeline in status.pipelines.items():
        if pipeline.standby_epoch:
            header.append(f"\nStandby epoch of {name}: {format_standby_epoch(pipeline.standby_epoch)}")
        if pipeline.is_unprotected:
            header.append(
                f"\nUnprotected: {name} lacks the spare capacity or the domains for a standby epoch", "yellow"
            )
    header.append("".join(f"\nToo slow: {line}" for line in status.missed_deadlines), "red")
    if status.drained:
        header.append(f"\nDrained: {', '.join(status.drained)}")
    header.append("".join(f"\n{line}" for line in _format_measured_demands(status.measured_demands)), "yellow")
    pipelines = create_table(
        "Pipeline", "Operators", "Standbys", "Shed", "Expected loss", "First output", numeric=slice(1, 5)
    )
    for name, pipeline in status.pipelines.items():
        output, worker = next(iter(status.outputs[name].items()))
        shed = Text(str(len(pipeline.shed)), "red" if pipeline.shed else "")
        location = f"{output} on {worker}" if worker else f"{output} is shed"
        counts = str(len(pipeline.assignments)), str(len(pipeline.standbys))
        pipelines.add_row(name, *counts, shed, _format_loss(pipeline.expected_loss, pipeline.ingestion_loss), location)
    clusters = create_table("Cluster", "State", "Workers", "Load", "Capacity", "Domains", numeric=slice(2, 5))
    ranked = sorted(status.clusters.items(), key=lambda item: list(STATE_STYLES).index(item[1].state))
    for name, cluster in ranked[:MAX_LISTED_CLUSTERS]:
        clusters.add_row(
            name,
            Text(cluster.state, STATE_STYLES[cluster.state]),
            f"{cluster.workers_up}/{cluster.worker_count}",
            f"{cluster.load:,}" + "".join(f", {item.load:.4g} {key}" for key, item in cluster.resources.items()),
            f"{cluster.capacity:,}" + "".join(f", {item.capacity:g}" for item in cluster.resources.values()),
            ", ".join(cluster.domains),
        )
    if len(ranked) > MAX_LISTED_CLUSTERS:
        clusters.caption = f"{len(ranked) - MAX_LISTED_CLUSTERS} more clusters; --json lists all"
    return Group(
        header,
        "",
        pipelines if status.pipelines else "No pipeline is deployed; run `ridethrough deploy`.",
        "",
        clusters,
        *render_ingestion(status),
    )


async def describe_shortfalls(admin: AdminClient, status: Status, timeout: float = SHORTFALL_TIMEOUT) -> Text:
    """A placer computes the probabilities on the first request of each epoch, and continues after a timeout."""
    if not (status.pipelines and status.has_majority):
        return Text()
    try:
        shortfalls = await asyncio.wait_for(admin.get_shortfalls(), timeout)
    except (TimeoutError, RidethroughError) as error:
        return Text(f"Shortfall probability: {str(error) or 'still being computed'}\n", "yellow")
    return Text("".join(f"Shortfall of {name}: {format_shortfall(**row)}\n" for name, row in shortfalls.items()))


async def watch_status(admin: AdminClient, print_status: Callable[[Status], None] | None) -> None:
    """Show the status every second, through `print_status` or else in place. An outage does not end the watch."""
    with contextlib.nullcontext() if print_status or not console.is_terminal else Live(console=console) as live:
        while True:
            try:
                status = await admin.get_status()
            except RidethroughError as error:
                (live.update if live else error_console.print)(Text(f"error: {error}", "red"))
            else:
                if print_status:
                    print_status(status)
                else:
                    shortfalls = await describe_shortfalls(admin, status, timeout=0.3)
                    (live.update if live else console.print)(Group(render_status(status), shortfalls))
            await asyncio.sleep(1)


def print_change_report(report: ChangeReport, dry_run: bool) -> None:
    notes = dict.fromkeys(report.rebalanced, ", in the rebalance that follows")
    sections = {
        "added": [f"+ {name} on {cluster}" for name, cluster in report.added.items()],
        "changed": [f"* {name}" for name in report.changed],
        "moved": [f"~ {name} from {old} to {new}{notes.get(name, '')}" for name, (old, new) in report.moved.items()],
        "removed": [f"- {name}" for name in report.removed],
        "still shed": [f"! {name}" for name in report.shed],
    }
    if changes := report.connectors:
        sections["connectors added"] = [f"+ connector {name}" for name in changes.added]
        sections["connectors changed"] = [f"* connector {name}" for name in changes.changed]
        sections["connectors removed"] = [f"- connector {name}" for name in changes.removed]
    for label, lines in sections.items() if dry_run else ():
        for line in lines[:MAX_LISTED_OPERATORS]:
            print(line)
        if len(lines) > MAX_LISTED_OPERATORS:
            print(f"  {len(lines) - MAX_LISTED_OPERATORS} more {label}; --json lists all")
    counts = ", ".join(f"{len(lines)} {label}" for label, lines in sections.items() if lines) or "no operator affected"
    if dry_run:
        print(f"Dry run on epoch {report.epoch}: {counts}.")
    elif report.is_repeat and report.committed:
        print(f"Committed epoch {report.epoch}, in an attempt whose reply was lost.")
    else:
        print(
            f"Committed epoch {report.epoch}: {counts}." if report.committed else f"No change in epoch {report.epoch}."
        )
    for line in describe_connector_changes(changes) if changes else ():
        print(line)
    for name, count in report.moved_source_counts.items():
        print(f"Gateway {name}: {count:,} sources move to other gateways")
    for name, count in report.stranded_source_counts.items():
        print(f"Gateway {name}: {count:,} sources have no other gateway, and are lost while it is stopped")
    for line in _format_measured_demands(report.measured_demands) if dry_run else ():
        print(line)
    for name, loss in report.expected_losses.items():
        previous = report.previous_expected_losses.get(name)
        text = _format_loss(loss, report.ingestion_losses.get(name, 0.0))
        print(f"{name}: expected loss {text}" + ("" if previous in (None, loss) else f" (was {previous:.3%})"))


def format_result(result: "Result") -> str:
    parts = [
        f"{format_timestamp(result.window_start_ms)}  epoch {result.epoch}  coverage {format_coverage(result.coverage)}"
    ]
    parts += [
        f"{name}: count {row.count} mean {'none' if row.mean is None else f'{row.mean:.6g}'} total {row.total:.6g}"
        for name, row in result.metrics.items()
    ]
    if result.missing:
        largest = ", ".join(f"{name} {reason}" for name, reason in list(result.missing_reasons.items())[:3])
        parts.append(f"{len(result.missing)} missing ({largest})")
    parts += [
        f"anomaly in {item.input} {item.metric}: {item.score:.1f} sigma {item.direction}" for item in result.anomalies
    ]
    if result.provisional:
        parts.append("provisional")
    if result.warming_up:
        parts.append("warming up")
    if result.payload is not None:
        parts.append(f"payload {result.payload!r}")
    if result.skipped_windows:
        parts.append(f"{result.skipped_windows} windows skipped")
    return "  ".join(parts)
