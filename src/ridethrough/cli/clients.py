"""Commands that talk to a running cluster."""

import contextlib
import gc
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from ridethrough.cli.options import (
    CLUSTER_PANEL,
    ConfigOption,
    InventoryArgument,
    JsonOption,
    PipelineArgument,
)
from ridethrough.cli.views.formatting import format_timestamp, print_json
from ridethrough.model.errors import InvalidInputError

if TYPE_CHECKING:
    from ridethrough.client.admin import AdminClient
    from ridethrough.model.reports.status import ChangeReport

ResultT = TypeVar("ResultT")

DRAIN_TIMEOUT = 30.0  # for the gateways' shards, which take up to two steps


app = typer.Typer()
inventory_app = typer.Typer(help="Show or change the running cluster's inventory.", no_args_is_help=True)
app.add_typer(inventory_app, name="inventory", rich_help_panel=CLUSTER_PANEL)

DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Show the effect without committing it.")]
OutputOption = Annotated[str | None, typer.Option(help="Default: the pipeline's first output.")]
TargetArgument = Annotated[str, typer.Argument(help="A domain, a cluster or worker:CLUSTER/INDEX.")]


def call_admin(config: Path | None, call: Callable[["AdminClient"], Awaitable[ResultT]]) -> ResultT:
    import asyncio

    from ridethrough.client.admin import AdminClient, load_client_config

    async def run_call() -> ResultT:
        admin = AdminClient(load_client_config(config))
        try:
            return await call(admin)
        finally:
            await admin.close()

    gc.freeze()  # collecting the imported modules at exit takes a sixth of the time of `status`
    return asyncio.run(run_call())


def apply_change(
    config: Path | None, as_json: bool, dry_run: bool, call: Callable[["AdminClient"], Awaitable["ChangeReport"]]
) -> None:
    from ridethrough.cli.views.cluster import print_change_report
    from ridethrough.cli.views.terminal import error_console

    with error_console.status("Placing operators"):
        report = call_admin(config, call)
    if as_json:
        print_json(report)
    else:
        print_change_report(report, dry_run)


@app.command("deploy", rich_help_panel=CLUSTER_PANEL)
def deploy_pipeline(
    pipeline_path: PipelineArgument,
    dry_run: DryRunOption = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Deploy or update a pipeline. It is refused if it does not fit."""
    from ridethrough.model.documents.loading import load_pipeline

    document = load_pipeline(pipeline_path)
    apply_change(config, as_json, dry_run, lambda admin: admin.deploy(document, dry_run))


@app.command("undeploy", rich_help_panel=CLUSTER_PANEL)
def undeploy_pipeline(
    name: str, dry_run: DryRunOption = False, as_json: JsonOption = False, config: ConfigOption = None
) -> None:
    """Stop a pipeline and release its capacity."""
    apply_change(config, as_json, dry_run, lambda admin: admin.undeploy(name, dry_run))


@app.command("drain", rich_help_panel=CLUSTER_PANEL)
def drain_target(
    target: TargetArgument, dry_run: DryRunOption = False, as_json: JsonOption = False, config: ConfigOption = None
) -> None:
    """Move every operator and gateway shard off a target for maintenance. It is refused if operators would be shed."""
    from ridethrough.cli.views.terminal import error_console
    from ridethrough.deployment.readiness import wait_for_gateway_drains

    apply_change(config, as_json, dry_run, lambda admin: admin.drain(target, dry_run))
    if not dry_run and (names := call_admin(config, lambda admin: wait_for_gateway_drains(admin, DRAIN_TIMEOUT))):
        message = f"Shards are still moving off {', '.join(names)}; `ridethrough wait` returns once they have."
        error_console.print(message, markup=False)


@app.command("undrain", rich_help_panel=CLUSTER_PANEL)
def undrain_target(
    target: TargetArgument, dry_run: DryRunOption = False, as_json: JsonOption = False, config: ConfigOption = None
) -> None:
    """Return a drained target to service."""
    apply_change(config, as_json, dry_run, lambda admin: admin.undrain(target, dry_run))


@app.command("rebalance", rich_help_panel=CLUSTER_PANEL)
def rebalance_operators(
    dry_run: DryRunOption = False, as_json: JsonOption = False, config: ConfigOption = None
) -> None:
    """Restore shed operators, and move others if that lowers the expected loss enough, without the usual delay."""
    apply_change(config, as_json, dry_run, lambda admin: admin.rebalance(dry_run))


@inventory_app.command("apply")
def apply_inventory(
    inventory_path: InventoryArgument,
    dry_run: DryRunOption = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Replace the inventory. It is refused if operators would be shed."""
    from ridethrough.model.documents.loading import load_inventory

    document = load_inventory(inventory_path)
    apply_change(config, as_json, dry_run, lambda admin: admin.apply_inventory(document, dry_run))


@inventory_app.command("show")
def show_inventory(config: ConfigOption = None) -> None:
    """Print the inventory as JSON."""
    print_json(call_admin(config, lambda admin: admin.get_inventory()))


@app.command("status", rich_help_panel=CLUSTER_PANEL)
def show_status(
    watch: Annotated[bool, typer.Option("--watch", help="Refresh every second until interrupted.")] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Show the epoch, the placers, the pipelines, the clusters and the shortfall probabilities."""
    if watch:
        from ridethrough.cli.views.cluster import watch_status

        with contextlib.suppress(KeyboardInterrupt):
            call_admin(config, lambda admin: watch_status(admin, print_json if as_json else None))
        return
    status = call_admin(config, lambda admin: admin.get_status())
    if as_json:
        print_json(status)
    else:
        from ridethrough.cli.views.cluster import describe_shortfalls, render_status
        from ridethrough.cli.views.terminal import console

        console.print(render_status(status))
        console.print(call_admin(config, lambda admin: describe_shortfalls(admin, status)), end="", soft_wrap=True)


@app.command("history", rich_help_panel=CLUSTER_PANEL)
def show_history(
    limit: Annotated[
        int | None, typer.Option(min=1, help="Number of epochs. Default: 30, or all that are retained with --json.")
    ] = None,
    epoch: Annotated[
        int | None, typer.Option(min=1, help="Show only this epoch, with each operator that moved.")
    ] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """List the committed epochs, their causes and the operators that they moved."""
    if epoch is None:
        limit = limit or (1_000_000 if as_json else 30)
        entries = call_admin(config, lambda admin: admin.get_history(limit, lists_moves=True))
    else:
        entries = [call_admin(config, lambda admin: admin.get_history_entry(epoch))]
    if as_json:
        print_json(entries)
    else:
        from ridethrough.cli.views.history import render_history
        from ridethrough.cli.views.terminal import console

        console.print(render_history(entries, lists_all_moves=epoch is not None), soft_wrap=True)


@app.command("results", rich_help_panel=CLUSTER_PANEL)
def stream_results(
    name: str,
    output: OutputOption = None,
    min_coverage: Annotated[float, typer.Option(help="Deliver a window once it has this coverage.")] = 1.0,
    count: Annotated[int | None, typer.Option(min=1, help="Exit after this many results.")] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Print a pipeline's results as they arrive, one line per window."""
    import asyncio

    from ridethrough.cli.views.cluster import format_result
    from ridethrough.client.connection import connect

    async def print_results() -> None:
        async with connect(config) as client:
            operator = output or (await client.admin.get_pipeline(name, allow_stale=True)).outputs[0].operator
            result_count = 0
            async for result in client.subscribe(name, operator, min_coverage):
                if as_json:
                    print_json(result.to_dict())
                else:
                    print(format_result(result), flush=True)
                result_count += 1
                if result_count == count:
                    return

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(print_results())


@app.command("explain", rich_help_panel=CLUSTER_PANEL)
def explain_source(
    pipeline: str, source: str, output: OutputOption = None, as_json: JsonOption = False, config: ConfigOption = None
) -> None:
    """Show whether the latest result covers a source and why not, with its owners and the operators on its paths."""
    from ridethrough.cli.views.explanation import format_explanation

    explanation = call_admin(config, lambda admin: admin.explain_source(pipeline, source, output))
    if as_json:
        print_json(explanation)
    else:
        print(format_explanation(explanation))


@app.command("alarms", rich_help_panel=CLUSTER_PANEL)
def show_alarms(name: str, as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """Show whether each of a pipeline's alarms is active, clear or unknown, and since when."""
    alarms = call_admin(config, lambda admin: admin.get_alarms(name))
    if as_json:
        print_json(alarms)
    elif not alarms:
        print(f"Pipeline {name} has no alarms.")
    else:
        from ridethrough.cli.views.terminal import console, create_table

        rows = [
            (key, item.state, format_timestamp(item.since_ms) if item.since_ms else "") for key, item in alarms.items()
        ]
        console.print(create_table("Alarm", "State", "Since", rows=rows))


@app.command("backup", rich_help_panel=CLUSTER_PANEL)
def export_backup(output_file: Path, config: ConfigOption = None) -> None:
    """Write the store to a file. A placer's `restore_file` setting loads it into an empty store."""
    from ridethrough.model.files import replace_file

    data = call_admin(config, lambda admin: admin.export_backup())
    try:
        replace_file(output_file, data)
    except OSError as error:
        raise InvalidInputError(f"{output_file}: {error.strerror}") from None
    print(f"Wrote {len(data):,} bytes to {output_file}.")
