"""Renders a testbed run. Progress goes to standard error, and the report to standard output."""

import contextlib
import re
import shlex
import sys
import time
from collections.abc import Iterable, Iterator, Sequence

from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from ridethrough.cli.views.formatting import format_coverage, print_json
from ridethrough.cli.views.phases import print_phases
from ridethrough.cli.views.terminal import console, create_table, error_console
from ridethrough.model.data.result import Result
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.cluster import LocalCluster, ProgressCallback
from ridethrough.testbed.hosting.topology import NodeKind
from ridethrough.testbed.report import ScenarioReport, Step

_MAX_PRINTED_VIOLATIONS = 20
_BAR_WIDTH = 20


@contextlib.contextmanager
def show_progress() -> Iterator[ProgressCallback]:
    """Yield a callback that updates a spinner or, without a terminal, prints each stage once."""
    stages = set()
    with error_console.status("starting") as spinner:

        def report_progress(message: str) -> None:
            spinner.update(Text(message))
            if not error_console.is_terminal and (stage := re.sub("[0-9,]+", "", message)) not in stages:
                stages.add(stage)
                error_console.print(message, soft_wrap=True)

        yield report_progress


def print_cluster(cluster: LocalCluster) -> None:
    print(f"ready: {_describe_processes(cluster)}")
    for node in cluster.topology.list_nodes(NodeKind.PLACER):
        print(f"{node.name} in {node.cluster}: {cluster.client_config.placers[node.index].url}")
    for node in cluster.topology.list_nodes(NodeKind.GATEWAY):
        print(f"{node.name} in {node.cluster}: {cluster.get_gateway_url(node.index)}")
    if sys.stdout.isatty():  # redirected output may reach a log, which must not contain the token
        print(f"dashboard: {cluster.get_dashboard_url()}")
    else:
        print(f"dashboard: any placer's URL, with the token in {cluster.directory.path}/reader.toml")
    print(f"clients:   export RIDETHROUGH_CONFIG={shlex.quote(str(cluster.directory.client_config_path))}")
    print(f"to stop:   ridethrough down --data-dir {shlex.quote(str(cluster.directory.path))}", flush=True)


def print_introduction(pipeline: Pipeline, cluster: LocalCluster) -> None:
    workload = f"{len(pipeline.sources):,} sources and {len(pipeline.operators):,} operators"
    error_console.print(f"{workload} on {_describe_processes(cluster)}", soft_wrap=True)
    for node in cluster.topology.list_nodes(NodeKind.PLACER):
        error_console.print(f"dashboard: {cluster.get_dashboard_url(node.index)}", soft_wrap=True)


def print_result(result: Result) -> None:
    row = Table.grid(padding=(0, 2))
    row.add_row(
        _format_time(result.window_end_ms / 1000),
        ProgressBar(1, result.coverage, _BAR_WIDTH, complete_style="yellow", finished_style="green"),
        f"{format_coverage(result.coverage)} covered",
        f"{result.latency_ms:4.0f} ms",
        f"epoch {result.epoch}",
        result.cluster,
    )
    error_console.print(row)


def print_step(step: Step) -> None:
    outcome = f": {step.error}" if step.error else ""
    error_console.print(
        f"{_format_time(step.time)}  {step.action} {' '.join(dict.fromkeys(step.targets))}{outcome}", style="bold"
    )


def print_report(report: ScenarioReport, as_json: bool) -> None:
    if as_json:
        print_json(report)
        return

    def format_offset(unix_time: float) -> str:
        return f"{unix_time - report.start_time:.2f}"

    _print_table(
        ("At (s)", "Epoch", "Workers down", "Shed", "Cause"),
        [
            (
                format_offset(epoch.observed_ms / 1000),
                epoch.number,
                epoch.down_worker_count,
                epoch.shed_count,
                epoch.cause,
            )
            for epoch in report.epochs
        ],
    )
    _print_table(
        ("At (s)", "Fault", "Commit (ms)", "Recovery (ms)", "Lost coverage-seconds"),
        [
            (
                format_offset(fault.time),
                f"{fault.action} {fault.target}",
                *(_format_milliseconds(seconds) for seconds in (fault.commit_seconds, fault.recovery_seconds)),
                f"{fault.lost_coverage_seconds:.3f}",
            )
            for fault in report.faults
        ],
    )
    _print_table(
        ("At (s)", "Windows with loss", "Lowest coverage", "Lost coverage-seconds"),
        [
            (
                format_offset(episode.first_window_end_ms / 1000),
                episode.window_count,
                format_coverage(episode.min_coverage),
                f"{episode.lost_coverage_seconds:.3f}",
            )
            for episode in report.loss_episodes
        ],
    )
    if report.phases is not None:
        print_phases(report.phases, report.start_time)
    console.print(f"{report.window_count:,} windows at {report.readings_per_second:,.0f} readings/s")
    if report.cores:
        cores = ", ".join(f"{kind}s {count:.2f}" for kind, count in report.cores.items() if count)
        console.print(f"cores in use before the first fault: {cores}")
    console.print(f"{report.lost_coverage_seconds:.3f} lost coverage-seconds")
    console.print(f"{report.max_commit_seconds * 1000:,.0f} ms at most from detection to commit")
    for violation in report.violations[:_MAX_PRINTED_VIOLATIONS]:
        console.print(f"at {format_offset(violation.time)} s: {violation.promise}: {violation.message}", style="red")
    verdict = f"{len(report.violations):,} violations in {report.result_count:,} checked results"
    console.print(verdict, style="bold red" if report.violations else "bold green")


def _print_table(headers: Sequence[str], rows: Sequence[Iterable[object]]) -> None:
    if rows:
        console.print(create_table(*headers, rows=rows), "")


def _describe_processes(cluster: LocalCluster) -> str:
    worker_count, placer_count = len(cluster.topology.list_nodes(NodeKind.WORKER)), cluster.options.placer_count
    placers = "1 placer" if placer_count == 1 else f"{placer_count} placers"
    gateway_count = len(cluster.options.gateway_clusters)
    gateways = {0: "", 1: ", 1 gateway"}.get(gateway_count, f", {gateway_count} gateways")
    return f"{worker_count:,} workers in {len(cluster.inventory.clusters):,} clusters, {placers}{gateways}"


def _format_time(unix_time: float) -> str:
    return time.strftime("%H:%M:%S", time.localtime(unix_time))


def _format_milliseconds(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds * 1000:,.0f}"
