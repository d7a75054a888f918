"""The `gateway` and `archive` commands."""

import sys
import time
from collections import Counter
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Annotated, Any

import typer

from ridethrough.cli.options import (
    CLUSTER_PANEL,
    PROCESS_PANEL,
    ConfigArgument,
)
from ridethrough.cli.views.formatting import format_coverage, format_timestamp
from ridethrough.model.errors import InvalidInputError

app = typer.Typer()

_LISTED_SOURCE_COUNT = 3


@app.command("gateway", rich_help_panel=PROCESS_PANEL)
def start_gateway(config_path: ConfigArgument) -> None:
    """Run a gateway: HTTP, IEEE C37.118.2 and Kafka input; result streams and the archive. SIGHUP reloads CONFIG."""
    from ridethrough.gateway.config import GatewayConfig
    from ridethrough.model.config import load_config

    read_config = partial(load_config, config_path.absolute(), GatewayConfig)
    read_config()  # reports an invalid file before the slow imports
    from ridethrough.gateway.server import run_gateway

    run_gateway(read_config)


@app.command("archive", rich_help_panel=CLUSTER_PANEL)
def query_archive(
    directory: Annotated[Path, typer.Argument(help="A gateway's archive.data_directory.")],
    pipeline: str,
    output: str,
    since: Annotated[str, typer.Option(help="ISO 8601 time with a UTC offset, or Unix milliseconds.")] = "0",
    until: Annotated[str | None, typer.Option(help="End of the interval, in the same form.")] = None,
    coverage_below: Annotated[
        float | None, typer.Option(min=0, max=1, help="Only entries below this coverage; late or absent is 0.")
    ] = None,
    limit: Annotated[int | None, typer.Option(min=1, max=2**62, help="Stop after this many entries.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print each entry as one line of JSON.")] = False,
) -> None:
    """Show archived results by time, with the missing sources and the reasons. The gateway need not be running."""
    import msgspec

    from ridethrough.gateway.sinks.archive import build_query, list_outputs
    from ridethrough.gateway.sinks.archive_reports import ArchiveReport
    from ridethrough.model.documents.messages import quote_value

    query = build_query(pipeline, output, since, until)
    if (pipeline, output) not in (outputs := list_outputs(directory)):
        available = ", ".join(map("/".join, outputs)) or "none"
        raise InvalidInputError(
            f"the archive has no results of {quote_value(f'{pipeline}/{output}')}; it has: {available}"
        )
    report = ArchiveReport(directory, query, coverage_below, time.time_ns() // 10**6)
    if as_json:
        sys.stdout.buffer.writelines(islice(filter(None, report.generate_lines()), limit))
        return
    print(f"{'WINDOW START':<24}  {'EPOCH':>13}  COVERAGE  MISSING")
    row_count = 0
    for entry in filter(report.is_selected, report.generate_entries()):
        if entry.is_gap:
            print(f"{format_timestamp(entry.start_ms)}  no result until {format_timestamp(entry.end_ms)}")
        else:
            print(f"{format_timestamp(entry.start_ms)}  {_format_result(msgspec.json.decode(entry.data))}".rstrip())
            if (row_count := row_count + 1) == limit:
                return


def _format_result(result: dict[str, Any]) -> str:
    missing = result["missing"]
    line = f"{result['epoch']:>13}  {format_coverage(result['coverage']):>8}"
    if not result["on_time"]:
        line += f"  LATE ({result['latency_ms']:.0f} ms)"
    if not missing:
        return line
    reasons = ", ".join(f"{count} {reason}" for reason, count in Counter(missing.values()).most_common())
    suffix = ", ..." if len(missing) > _LISTED_SOURCE_COUNT else ""
    return f"{line}  {reasons}: {', '.join(islice(missing, _LISTED_SOURCE_COUNT))}{suffix}"
