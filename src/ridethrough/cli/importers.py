"""Commands that create and check pipeline, inventory and scenario files."""

import sys
import time
from datetime import datetime
from enum import StrEnum
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ridethrough.cli.options import (
    PLANNING_PANEL,
    InventoryArgument,
)
from ridethrough.importers.conventions import DateOrder, DecimalMark
from ridethrough.model.errors import InvalidInputError

if TYPE_CHECKING:
    from ridethrough.importers.probabilities import FailureEstimate
    from ridethrough.importers.substations import SubstationTable
    from ridethrough.model.pipeline import Pipeline

app = typer.Typer()

_DATE_FORMATS = ["%Y-%m-%d", "%Y-%m-%d %H:%M", "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M:%S%z"]
_MAX_LISTED_ESTIMATES = 30
_MAX_LISTED_LOCATIONS = 20

OutputOption = Annotated[
    Path | None,
    typer.Option(
        "--output", "-o", help="File to write: JSON if it ends in .json, else YAML. Default: standard output."
    ),
]
ColumnOption = Annotated[
    list[str] | None,
    typer.Option("--column", metavar="ROLE=HEADER", help="Read a role from the column with this header; repeatable."),
]


class DocumentKind(StrEnum):
    PIPELINE = "pipeline"
    INVENTORY = "inventory"
    SCENARIO = "scenario"
    CONNECTORS = "connectors"


@app.command("build-pipeline", rich_help_panel=PLANNING_PANEL)
def build_pipeline_file(
    substations_path: Annotated[
        Path, typer.Argument(metavar="SUBSTATIONS", help="CSV with the columns substation, value, rate and the levels.")
    ],
    output_path: OutputOption = None,
    name: Annotated[str, typer.Option(help="Pipeline name.")] = "grid",
    levels: Annotated[
        str | None,
        typer.Option(
            help="Hierarchy columns, widest first, separated by commas. "
            "Default: those present of interconnection, region, area, zone and district."
        ),
    ] = None,
    columns: ColumnOption = None,
    decimal_mark: Annotated[DecimalMark | None, typer.Option(help="Needed only if the numbers are ambiguous.")] = None,
    window_ms: Annotated[int, typer.Option(min=1, help="Window length.")] = 1000,
    deadline_ms: Annotated[int, typer.Option(help="Time after a window's end at which its result is due.")] = 1000,
    metrics: Annotated[
        list[str] | None,
        typer.Option("--metric", help="Metric name; repeatable. Default: those of the metrics column, or value."),
    ] = None,
    angle_metrics: Annotated[
        list[str] | None,
        typer.Option("--angle-metric", metavar="NAME", help="A metric that is an angle in radians; repeatable."),
    ] = None,
    attribute_columns: Annotated[
        list[str] | None,
        typer.Option("--attribute", metavar="COLUMN", help="Keep a column as the sources' attribute; repeatable."),
    ] = None,
    output_level: Annotated[str | None, typer.Option(help="Also publish each aggregate of this level.")] = None,
    anomaly_level: Annotated[str | None, typer.Option(help="Add a classifier over this level's aggregates.")] = None,
    restrict_level: Annotated[
        str | None,
        typer.Option(metavar="LEVEL", help="Run each group of this level only in the domain or cluster of its name."),
    ] = None,
    inventory_path: Annotated[
        Path | None, typer.Option("--inventory", help="Match the groups of --restrict-level to this file's names.")
    ] = None,
    max_leaf_sources: Annotated[int, typer.Option(help="Most substations in one leaf.")] = 16,
    max_leaf_rate: Annotated[float, typer.Option(help="Most readings/s per metric in one leaf.")] = 5000,
    max_fan_in: Annotated[int, typer.Option(help="Most inputs of one aggregate.")] = 16,
    assumed_rate: Annotated[float, typer.Option(help="Readings/s for the demand of a substation with no rate.")] = 60,
    units_per_core: Annotated[
        int, typer.Option(min=1, max=10**12, help="Demand of an operator that keeps one core busy.")
    ] = 1_000_000,
    cost_model_path: Annotated[
        Path | None, typer.Option("--cost-model", help="Output of measure-costs. Default: measure on this machine.")
    ] = None,
) -> None:
    """Build a pipeline from a CSV of substations, with demands from measured CPU cost."""
    from ridethrough.importers.cost_model import CostModel
    from ridethrough.importers.pipeline_builder import BuildOptions, build_pipeline
    from ridethrough.importers.substations import read_substations
    from ridethrough.model.documents.loading import load_document, load_inventory

    check_output_path(output_path, substations_path)
    level_names = None if levels is None else [level for level in levels.split(",") if level.strip()]
    overrides = parse_column_overrides(columns)
    table = read_substations(substations_path, level_names, overrides, decimal_mark, attribute_columns or ())
    inventory = None if inventory_path is None else load_inventory(inventory_path)
    cluster_names = [item.name for item in inventory.clusters] if inventory else []
    domain_names = [item.name for item in inventory.failure_domains] if inventory else []
    options = BuildOptions(
        name=name,
        window_ms=window_ms,
        deadline_ms=deadline_ms,
        metrics=tuple(metrics or ()),
        max_leaf_sources=max_leaf_sources,
        max_leaf_rate=max_leaf_rate,
        max_fan_in=max_fan_in,
        assumed_rate=assumed_rate,
        units_per_core=units_per_core,
        output_level=output_level,
        anomaly_level=anomaly_level,
        angle_metrics=tuple(angle_metrics or ()),
        restrict_level=restrict_level,
        location_names=(*cluster_names, *domain_names),
    )
    if cost_model_path is None:
        from ridethrough.testbed.cost_measurement import measure_costs

        costs = measure_costs()
    else:
        costs = load_document(cost_model_path, CostModel)
    pipeline = build_pipeline(table, costs, options)
    emit_document(pipeline, output_path)
    _report_import(table, pipeline)


@app.command("measure-costs", rich_help_panel=PLANNING_PANEL)
def measure_operator_costs(output_path: OutputOption = None) -> None:
    """Measure the operators' CPU cost on this machine, for build-pipeline --cost-model."""
    from ridethrough.testbed.cost_measurement import measure_costs

    emit_document(measure_costs(), output_path)


@app.command("estimate-probabilities", rich_help_panel=PLANNING_PANEL)
def estimate_probabilities(
    inventory_path: InventoryArgument,
    outages_path: Annotated[
        Path,
        typer.Argument(
            metavar="OUTAGES", help="CSV with the columns target, start and end, or a .json file from history --json."
        ),
    ],
    output_path: OutputOption = None,
    since: Annotated[
        datetime | None,
        typer.Option(
            formats=_DATE_FORMATS, metavar="DATE", help="Start of observation. Default: the log's first time."
        ),
    ] = None,
    until: Annotated[
        datetime | None,
        typer.Option(formats=_DATE_FORMATS, metavar="DATE", help="End of observation. Default: the log's last time."),
    ] = None,
    horizon_hours: Annotated[float, typer.Option(help="Estimate the probability of a failure within this time.")] = 24,
    correlation_seconds: Annotated[
        float, typer.Option(help="Outages that start within this time of each other may be one domain failure.")
    ] = 120,
    columns: ColumnOption = None,
    date_order: Annotated[DateOrder | None, typer.Option(help="Needed only if the dates are ambiguous.")] = None,
) -> None:
    """Write an inventory with failure probabilities estimated from an outage log or the epoch history."""
    from ridethrough.importers.outages import read_epoch_history, read_outage_csv
    from ridethrough.importers.probabilities import EstimationOptions, apply_estimates, estimate_failures
    from ridethrough.importers.timestamps import convert_to_timestamp
    from ridethrough.model.documents.loading import is_json_path, load_inventory
    from ridethrough.model.documents.messages import quote_value

    check_output_path(output_path, outages_path)
    inventory = load_inventory(inventory_path)
    if is_json_path(outages_path):
        log = read_epoch_history(outages_path, inventory)
    else:
        log = read_outage_csv(outages_path, inventory, parse_column_overrides(columns), date_order)
    start = convert_to_timestamp(since) if since else log.first_timestamp
    end = min(convert_to_timestamp(until), time.time()) if until else log.last_timestamp
    if start is None or end is None:
        raise InvalidInputError(f"{outages_path}: the log has no entries; give its period with --since and --until")
    options = EstimationOptions(
        since=start, until=end, horizon_seconds=horizon_hours * 3600, correlation_seconds=correlation_seconds
    )
    estimates = estimate_failures(inventory, log.outages, options, log.unobserved)
    emit_document(apply_estimates(inventory, estimates), output_path)
    _report_estimates(estimates, f"{len(log.outages):,} outages in {(end - start) / 86_400:,.1f} days", horizon_hours)
    report_conversions(log.ignored_headers)
    if log.ignored_targets:
        typer.echo(f"Ignored, not in the inventory: {', '.join(map(quote_value, log.ignored_targets))}", err=True)


@app.command("validate", rich_help_panel=PLANNING_PANEL)
def validate_files(
    pipeline_path: Annotated[Path | None, typer.Option("--pipeline", "-p", help="Pipeline file.")] = None,
    inventory_path: Annotated[Path | None, typer.Option("--inventory", "-i", help="Inventory file.")] = None,
    scenario_path: Annotated[Path | None, typer.Option("--scenario", "-s", help="Scenario file.")] = None,
) -> None:
    """Check files, and the names in a pipeline or scenario against the inventory. Use plan to check capacity."""
    from ridethrough.model.documents.loading import load_inventory, load_pipeline, load_scenario
    from ridethrough.model.documents.messages import prefix_errors
    from ridethrough.model.documents.validation import validate_deployment, validate_scenario

    if not (pipeline_path or inventory_path or scenario_path):
        raise InvalidInputError("no file to validate; pass --pipeline, --inventory or --scenario")
    inventory = None
    if inventory_path:
        from ridethrough.model.resources import format_totals

        inventory = load_inventory(inventory_path)
        capacity = format_totals(cluster.capacity for cluster in inventory.clusters)
        counts = f"clusters {len(inventory.clusters):,}, domains {len(inventory.failure_domains):,}"
        typer.echo(f"{inventory_path}: valid; {counts}, total capacity {capacity}")
    if pipeline_path:
        pipeline = load_pipeline(pipeline_path)
        if inventory:
            with prefix_errors(pipeline_path):
                validate_deployment(pipeline, inventory)
        typer.echo(f"{pipeline_path}: valid; {_summarize_pipeline(pipeline)}")
    if scenario_path:
        scenario = load_scenario(scenario_path)
        if inventory:
            with prefix_errors(scenario_path):
                validate_scenario(scenario, inventory)
        typer.echo(f"{scenario_path}: valid; events {len(scenario.timeline):,}, duration {scenario.duration_s:g} s")


@app.command("schema", rich_help_panel=PLANNING_PANEL)
def print_schema(kind: DocumentKind) -> None:
    """Print the JSON Schema of pipeline, inventory, scenario or connector files."""
    from ridethrough.model.connectors import ConnectorDocument
    from ridethrough.model.documents.writing import format_schema
    from ridethrough.model.inventory import Inventory
    from ridethrough.model.pipeline import Pipeline
    from ridethrough.model.scenario import Scenario

    types = {
        DocumentKind.PIPELINE: Pipeline,
        DocumentKind.INVENTORY: Inventory,
        DocumentKind.SCENARIO: Scenario,
        DocumentKind.CONNECTORS: ConnectorDocument,
    }
    sys.stdout.write(format_schema(types[kind]))


def parse_column_overrides(arguments: list[str] | None) -> dict[str, str]:
    overrides = {}
    for argument in arguments or ():
        role, separator, header = argument.partition("=")
        if not separator:
            raise InvalidInputError(f'--column: expected ROLE=HEADER, such as "value=Peak MW", got {argument!r}')
        overrides[role.strip().lower()] = header.strip()
    return overrides


def check_output_path(output_path: Path | None, input_path: Path) -> None:
    if output_path is not None and output_path.resolve() == input_path.resolve():
        raise InvalidInputError(f"--output would overwrite the input {input_path}; name another file")


def emit_document(document: object, output_path: Path | None) -> None:
    from ridethrough.model.documents.writing import format_yaml, write_document

    if output_path is None:
        sys.stdout.write(format_yaml(document))
    else:
        write_document(document, output_path)


def report_conversions(
    ignored_headers: list[str], options: str = "--column", row_kind: str = "", renamed: dict[str, str] | None = None
) -> None:
    """`options` can select an ignored column. `renamed` has the name of each cell that was not a valid one."""
    from ridethrough.model.documents.messages import quote_value

    if ignored_headers:
        typer.echo(f"Ignored columns (see {options}): {', '.join(map(quote_value, ignored_headers))}", err=True)
    if renamed:
        cell, name = next(iter(renamed.items()))
        typer.echo(f'{row_kind} renamed: {len(renamed):,}, such as {quote_value(cell)} to "{name}"', err=True)


def _summarize_pipeline(pipeline: "Pipeline") -> str:
    from ridethrough.model.resources import format_totals

    demand = format_totals(operator.demand for operator in pipeline.operators)
    return f"sources {len(pipeline.sources):,}, operators {len(pipeline.operators):,}, total demand {demand}"


def _report_import(table: "SubstationTable", pipeline: "Pipeline") -> None:
    lines = [
        f'Built "{pipeline.name}": {_summarize_pipeline(pipeline)}',
        f"Levels: {' > '.join(table.labels_by_level) or 'none'}",
    ]
    if attribute_names := dict.fromkeys(name for source in table.sources for name in source.attributes or ()):
        lines.append(f"Attributes: {', '.join(attribute_names)}")
    if allowed := dict.fromkeys(name for operator in pipeline.operators for name in operator.allowed or ()):
        names = ", ".join(islice(allowed, _MAX_LISTED_LOCATIONS)) + ", ..." * (len(allowed) > _MAX_LISTED_LOCATIONS)
        lines.append(f"Restricted to the clusters or domains: {names}")
    typer.echo("\n".join(lines), err=True)
    report_conversions(table.ignored_headers, "--levels, --column", "Substations", table.renamed_sources)


def _report_estimates(estimates: "list[FailureEstimate]", title: str, horizon_hours: float) -> None:
    from ridethrough.cli.views.terminal import create_table, error_console

    headers = ("Failures", "Days up", f"P(failure in {horizon_hours:g} h)", "95% interval", "Declared")
    table = create_table("Name", "Kind", *headers, numeric=slice(2, None))
    table.title = title
    for item in sorted(estimates, key=lambda item: (not item.is_contradicted, -item.probability))[
        :_MAX_LISTED_ESTIMATES
    ]:
        observed = f"{item.failure_count:,}", f"{item.uptime_seconds / 86_400:,.1f}", f"{item.probability:.3%}"
        declared = f"{item.declared_probability:.3%}{' !' if item.is_contradicted else ''}"
        table.add_row(item.name, item.kind, *observed, "{:.2%}-{:.2%}".format(*item.interval), declared)
    if len(estimates) > _MAX_LISTED_ESTIMATES:
        table.caption = f"{_MAX_LISTED_ESTIMATES} of {len(estimates):,}: the contradicted ones, then the highest"
    error_console.print(table)
    if names := [item.name for item in estimates if item.is_contradicted]:
        typer.echo(
            f"warning: the outages contradict the declared failure_probability, taken as within {horizon_hours:g} h, "
            f"of {', '.join(names)}",
            err=True,
        )
