"""Commands that run one scenario across several hosts."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from ridethrough.cli import testbed
from ridethrough.cli.options import (
    TESTBED_PANEL,
    InventoryArgument,
    JsonOption,
    PipelineArgument,
    ScenarioArgument,
)
from ridethrough.cli.views.formatting import print_json
from ridethrough.model.errors import InvalidInputError

app = typer.Typer()
fleet_app = typer.Typer(help="Run one scenario across several hosts.", no_args_is_help=True)
app.add_typer(fleet_app, name="fleet", rich_help_panel=TESTBED_PANEL)


@fleet_app.command("init")
def create_credentials(directory: Annotated[Path, typer.Argument(help="Directory to copy to every host.")]) -> None:
    """Generate the credentials that the hosts share."""
    from ridethrough.deployment.credentials import ensure_credentials

    print(f"credentials are in {ensure_credentials(directory).directory}")


@fleet_app.command("run")
def run_host(
    pipeline_path: PipelineArgument,
    inventory_path: InventoryArgument,
    scenario_path: ScenarioArgument,
    hosts: Annotated[str, typer.Option(help="Comma-separated names or IPv4 addresses of all hosts.")],
    host_index: Annotated[int, typer.Option("--index", min=0, help="Index of this host in --hosts.")],
    credentials_directory: Annotated[Path, typer.Option("--credentials", help="Directory from `fleet init`.")],
    start_time: Annotated[float, typer.Option(min=0, help="Unix time at which the timeline starts.")],
    data_directory: testbed.DataDirectoryOption,
    history_directory: Annotated[Path, typer.Option("--history-dir", help="Output directory for `fleet merge`.")],
    placer_count: testbed.PlacerCountOption = 5,
    workers_per_cluster: testbed.WorkerCountOption = None,
    gateway_host_count: Annotated[
        int, typer.Option("--gateway-hosts", min=0, help="Hosts that only run gateways.")
    ] = 0,
    placer_host_count: Annotated[int, typer.Option("--placer-hosts", min=0, help="Hosts that only run placers.")] = 0,
    load_host_count: Annotated[int, typer.Option("--load-hosts", min=0, help="Hosts that only generate load.")] = 0,
    subscriber_host_count: Annotated[
        int, typer.Option("--subscriber-hosts", min=0, help="Hosts that only record results.")
    ] = 0,
    base_port: Annotated[int, typer.Option(min=1024, max=65_000, help="First port of each host.")] = 7000,
    tls: testbed.TlsOption = True,
    settings: testbed.SettingsOption = None,
    load: testbed.LoadOption = None,
    ingest: testbed.IngestOption = "producer",
    kafka_topic: testbed.KafkaTopicOption = "",
    gateways: testbed.GatewaysOption = None,
    producer_count: testbed.ProducerCountOption = None,
    min_coverage: testbed.MinCoverageOption = 1.0,
    trace: testbed.TraceOption = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Print every host's processes as JSON, and exit.")] = False,
) -> None:
    """Run this host's share of the nodes, the load and the faults. Only --index differs between hosts."""
    import asyncio
    import contextlib

    from ridethrough.cli.views.testbed import print_step, show_progress
    from ridethrough.model.documents.loading import load_inventory, load_pipeline, load_scenario
    from ridethrough.testbed.hosting.configuration import FleetOptions, plan_topology
    from ridethrough.testbed.load.profile import LoadProfile
    from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun

    fleet = FleetOptions(
        hosts=tuple(hosts.replace(",", " ").split()),
        host_index=host_index,
        credentials_directory=credentials_directory,
        start_time=start_time,
        base_port=base_port,
        gateway_host_count=gateway_host_count,
        placer_host_count=placer_host_count,
        load_host_count=load_host_count,
        subscriber_host_count=subscriber_host_count,
    )
    if host_index >= len(fleet.hosts) or len(set(fleet.hosts)) < len(fleet.hosts):
        raise InvalidInputError(f"--hosts must name distinct hosts, and more of them than --index ({host_index})")
    pipeline, inventory = load_pipeline(pipeline_path), load_inventory(inventory_path)
    scenario = load_scenario(scenario_path)

    async def play_scenario(run: ScenarioRun) -> None:
        async with run:
            await run.play_scenario(scenario)

    with show_progress() as report_progress:
        options = ScenarioOptions(
            cluster=testbed.create_cluster_options(
                placer_count,
                workers_per_cluster,
                tls,
                settings,
                fleet=fleet,
                gateway_clusters=tuple(gateways or ()),
                trace=trace,
            ),
            load=testbed.parse_assignments("--load", load, LoadProfile),
            ingest=ingest,
            kafka_topic=kafka_topic,
            producer_count=producer_count,
            min_coverage=min_coverage,
            data_directory=data_directory,
            history_directory=history_directory,
            base_directory=scenario_path.parent,
            report_progress=report_progress,
            report_step=print_step,
        )
        run = ScenarioRun(pipeline, inventory, options, scenario)
        if not dry_run:
            asyncio.run(play_scenario(run))
            return
    topology, _ = plan_topology(inventory, run.cluster.options, run.cluster.directory, contextlib.ExitStack())
    print_json(topology.describe_hosts())


@fleet_app.command("merge")
def merge_histories(
    directory: Annotated[Path, typer.Argument(help="Directory that contains every host's --history-dir.")],
    as_json: JsonOption = False,
) -> None:
    """Merge the hosts' histories, check every result, and list each loss episode and epoch."""
    from ridethrough.cli.views.testbed import print_report
    from ridethrough.testbed.report import check_run

    report = check_run(directory)
    print_report(report, as_json)
    sys.exit(1 if report.violations else 0)
