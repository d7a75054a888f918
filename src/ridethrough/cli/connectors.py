"""Commands that show, replace and import the cluster's placed connectors."""

from pathlib import Path
from typing import Annotated

import typer

from ridethrough.cli.clients import DryRunOption, apply_change, call_admin
from ridethrough.cli.importers import (
    ColumnOption,
    OutputOption,
    check_output_path,
    emit_document,
    parse_column_overrides,
    report_conversions,
)
from ridethrough.cli.options import CLUSTER_PANEL, ConfigOption, JsonOption
from ridethrough.cli.views.formatting import print_json

app = typer.Typer()
connectors_app = typer.Typer(help="Show or change the devices and topics that the gateways read.", no_args_is_help=True)
app.add_typer(connectors_app, name="connectors", rich_help_panel=CLUSTER_PANEL)


@connectors_app.command("apply")
def apply_connectors(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="Connector file, YAML or JSON.")],
    dry_run: DryRunOption = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Replace all connectors. It is refused if the gateways have too little capacity."""
    from ridethrough.model.documents.loading import load_connectors

    document = load_connectors(path)
    apply_change(config, as_json, dry_run, lambda admin: admin.apply_connectors(document, dry_run))


@connectors_app.command("show")
def show_connectors(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """Print the connectors as JSON, which `connectors apply` reads. `status` shows their gateways."""
    print_json(call_admin(config, lambda admin: admin.get_connectors()))


@connectors_app.command("import")
def import_connectors(
    table_path: Annotated[
        Path, typer.Argument(metavar="TABLE", help="CSV with the columns name, address and id_code.")
    ],
    output_path: OutputOption = None,
    pipelines: Annotated[
        list[str] | None, typer.Option("--pipeline", help="For rows without a pipelines cell; repeatable.")
    ] = None,
    channels: Annotated[
        list[str] | None,
        typer.Option(
            "--channel",
            metavar="METRIC=QUANTITY[:CHANNEL]",
            help="For rows without a channels cell; repeatable. Default: frequency=frequency.",
        ),
    ] = None,
    replicas: Annotated[int, typer.Option(min=1, max=4, help="For rows without a replicas cell.")] = 2,
    columns: ColumnOption = None,
) -> None:
    """Build a connector file from a CSV of C37.118 devices. It changes no cluster."""
    from ridethrough.importers.devices import ImportDefaults, read_devices

    check_output_path(output_path, table_path)
    defaults = ImportDefaults(pipelines or (), channels or (), replicas)
    table = read_devices(table_path, defaults, parse_column_overrides(columns))
    emit_document(table.document, output_path)
    typer.echo(f"Imported {len(table.document.connectors):,} devices", err=True)
    report_conversions(table.ignored_headers, row_kind="Devices", renamed=table.renamed)
