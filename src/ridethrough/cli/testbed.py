"""Commands that run a whole cluster on this machine: up, down, inject, scenario and demo."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from ridethrough.cli.options import (
    TESTBED_PANEL,
    InventoryArgument,
    JsonOption,
    PipelineArgument,
    ScenarioArgument,
)
from ridethrough.cli.views.formatting import print_json
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.testbed.load.kinds import IngestKind

if TYPE_CHECKING:
    from ridethrough.model.inventory import Inventory
    from ridethrough.model.pipeline import Pipeline
    from ridethrough.model.scenario import Scenario
    from ridethrough.testbed.hosting.configuration import ClusterOptions
    from ridethrough.testbed.scenario import ScenarioOptions


app = typer.Typer()

DataDirectoryOption = Annotated[Path, typer.Option("--data-dir", help="Directory of the credentials, store and logs.")]
PlacerCountOption = Annotated[int, typer.Option("--placers", min=1, max=15, help="More than one needs etcd on PATH.")]
WorkerCountOption = Annotated[
    int | None, typer.Option(min=1, help="Processes that stand in for each cluster's machines; default: one each.")
]
TlsOption = Annotated[bool, typer.Option("--tls/--no-tls", help="Encrypt every connection, not only etcd's.")]
SettingsOption = Annotated[
    list[str] | None, typer.Option("--setting", metavar="KEY=VALUE", help="A placer setting, such as solver=spread.")
]
LoadOption = Annotated[
    list[str] | None, typer.Option("--load", metavar="KEY=VALUE", help="A load parameter, such as silent_share=0.01.")
]
ProducerCountOption = Annotated[
    int | None, typer.Option("--producers", min=1, max=10_000, help="Load generators; default: from the rate.")
]
GatewaysOption = Annotated[
    list[str] | None, typer.Option("--gateway", metavar="CLUSTER", help="Also start a gateway in this cluster.")
]
KafkaTopicOption = Annotated[
    str, typer.Option("--kafka", metavar="HOST:PORT/TOPIC", help="The existing topic of --ingest kafka.")
]
IngestOption = Annotated[IngestKind, typer.Option(help="How the load enters. All but producer need --gateway.")]
TraceOption = Annotated[bool, typer.Option("--trace", help="Report the phases of a window and of each repair.")]
RoundTripOption = Annotated[float, typer.Option(min=0, max=1000, help="Delay added between clusters, and to clients.")]
MinCoverageOption = Annotated[float, typer.Option(min=0, max=1, help="Coverage at which a window is delivered.")]


@app.command("demo", rich_help_panel=TESTBED_PANEL)
def run_demo(
    duration: Annotated[float, typer.Option(min=2, max=86_400, help="Seconds of load.")] = 20,
    is_fast: Annotated[
        bool, typer.Option("--fast", help="100 ms windows with a 250 ms deadline, from devices.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Start a small cluster, drop the power domain that holds the root and a gateway, and verify every result."""
    from ridethrough.testbed.demo import make_demo_options, make_demo_scenario, make_demo_workload

    scenario, options = make_demo_scenario(duration), make_demo_options(is_fast)
    _run_and_report(*make_demo_workload(is_fast), scenario, options, as_json, is_live=True)


@app.command("up", rich_help_panel=TESTBED_PANEL)
def start_cluster(
    inventory_path: InventoryArgument,
    data_directory: DataDirectoryOption,
    placer_count: PlacerCountOption = 1,
    workers_per_cluster: WorkerCountOption = None,
    detach: Annotated[bool, typer.Option("--detach", help="Return once ready, and keep running until `down`.")] = False,
    tls: TlsOption = False,
    gateways: GatewaysOption = None,
    settings: SettingsOption = None,
) -> None:
    """Start every process of an inventory on this machine, and write DIR/client.toml."""
    import asyncio
    import contextlib

    from ridethrough.cli.views.testbed import print_cluster, show_progress
    from ridethrough.client.connection import connect
    from ridethrough.model.documents.loading import load_inventory
    from ridethrough.testbed.cluster import LocalCluster

    inventory = load_inventory(inventory_path)
    options = create_cluster_options(
        placer_count, workers_per_cluster, tls, settings, gateway_clusters=tuple(gateways or ())
    )
    cluster = LocalCluster(inventory, options, data_directory)

    async def run_cluster() -> None:
        async with contextlib.AsyncExitStack() as cleanup:
            cleanup.push_async_callback(cluster.stop)
            with show_progress() as report_progress:
                await cluster.start(detach=detach)
                await cluster.wait_until_ready(report_progress=report_progress)
            async with connect(cluster.client_config) as client:
                if await client.admin.get_inventory() != cluster.inventory:
                    message = f"the resumed store's inventory differs from {inventory_path}"
                    typer.echo(f"warning: {message}; `ridethrough inventory apply` replaces it", err=True)
            print_cluster(cluster)
            if detach:
                cleanup.pop_all()
            elif exit_status := await cluster.wait_until_stopped():
                raise RidethroughError(f"the supervisor exited with status {exit_status}")

    asyncio.run(run_cluster())


@app.command("down", rich_help_panel=TESTBED_PANEL)
def stop_cluster(data_directory: DataDirectoryOption) -> None:
    """Stop every process that `up` started. The store stays, and `up` resumes it."""
    from ridethrough.testbed.hosting.control import DataDirectory, stop_testbed

    directory = DataDirectory(data_directory)
    directory.read_topology()
    print(f"stopped {stop_testbed(directory):,} processes")


@app.command("inject", rich_help_panel=TESTBED_PANEL)
def inject_fault(
    action: Annotated[
        str,
        typer.Argument(
            help="crash, restart, pause, resume, partition, heal, stop, slow, shift_clock, limit_cpu, reset, snapshot."
        ),
    ],
    targets: Annotated[
        list[str],
        typer.Argument(
            metavar="TARGET...",
            help="A domain, a cluster, worker:CLUSTER/INDEX, placer:INDEX, placer:leader, root:power and others.",
        ),
    ],
    data_directory: DataDirectoryOption,
    peers: Annotated[list[str] | None, typer.Option("--peer", help="partition: cut off only this target.")] = None,
    direction: Annotated[str | None, typer.Option(help="partition: both, inbound or outbound.")] = None,
    traffic: Annotated[str | None, typer.Option(help="partition: all, heartbeats or data.")] = None,
    disk: Annotated[str | None, typer.Option(help="restart: intact, empty or old.")] = None,
    delay_ms: Annotated[int | None, typer.Option(help="slow: stall of each event loop iteration.")] = None,
    offset_ms: Annotated[int | None, typer.Option(help="shift_clock: offset of the wall clock.")] = None,
    cpu_count: Annotated[int | None, typer.Option(help="limit_cpu: cores that the targets share.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Apply a fault, or its reversal, to all of the targets at once."""
    import asyncio

    from ridethrough.testbed.hosting.control import DataDirectory
    from ridethrough.testbed.injector import inject_fault

    parameters = {
        "peers": peers,
        "direction": direction,
        "traffic": traffic,
        "disk": disk,
        "delay_ms": delay_ms,
        "offset_ms": offset_ms,
        "cpu_count": cpu_count,
    }
    parameters = {name: value for name, value in parameters.items() if value is not None}
    injection = asyncio.run(inject_fault(DataDirectory(data_directory), action, targets, parameters))
    resolved = [name for names in injection.targets.values() for name in names]
    if as_json:
        fields = {"action": action, "targets": resolved, "processes": [node.name for node in injection.nodes]}
        print_json(fields | {"time": injection.time, "spread_seconds": injection.spread_seconds})
    else:
        spread_ms = injection.spread_seconds * 1000
        print(f"{action} {' '.join(resolved)}: {len(injection.nodes):,} processes in {spread_ms:.1f} ms")


@app.command("scenario", rich_help_panel=TESTBED_PANEL)
def run_scenario_file(
    pipeline_path: PipelineArgument,
    inventory_path: InventoryArgument,
    scenario_path: ScenarioArgument,
    placer_count: PlacerCountOption = 1,
    workers_per_cluster: WorkerCountOption = None,
    tls: TlsOption = False,
    settings: SettingsOption = None,
    load: LoadOption = None,
    ingest: IngestOption = "producer",
    kafka_topic: KafkaTopicOption = "",
    gateways: GatewaysOption = None,
    producer_count: ProducerCountOption = None,
    producer_clusters: Annotated[
        list[str] | None, typer.Option("--producer-cluster", help="Host one load generator in this cluster.")
    ] = None,
    producer_copies: Annotated[int, typer.Option(min=1, max=10, help="Redundant generators of each source.")] = 1,
    min_coverage: MinCoverageOption = 1.0,
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", help="Keep the logs and the history here.")
    ] = None,
    is_live: Annotated[bool, typer.Option("--live", help="Show each window's coverage on standard error.")] = False,
    trace: TraceOption = False,
    round_trip_ms: RoundTripOption = 0.0,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster, deploy, send load, inject the scenario's faults, and check every result."""
    from ridethrough.model.documents.loading import load_inventory, load_pipeline, load_scenario
    from ridethrough.testbed.load.profile import LoadProfile
    from ridethrough.testbed.scenario import ScenarioOptions

    options = ScenarioOptions(
        cluster=create_cluster_options(
            placer_count,
            workers_per_cluster,
            tls,
            settings,
            producer_clusters=tuple(producer_clusters or ()),
            gateway_clusters=tuple(gateways or ()),
            trace=trace,
            round_trip_ms=round_trip_ms,
        ),
        load=parse_assignments("--load", load, LoadProfile),
        ingest=ingest,
        kafka_topic=kafka_topic,
        producer_count=producer_count,
        producer_copies=producer_copies,
        min_coverage=min_coverage,
        data_directory=data_directory,
        base_directory=scenario_path.parent,
    )
    documents = load_pipeline(pipeline_path), load_inventory(inventory_path), load_scenario(scenario_path)
    _run_and_report(*documents, options, as_json, is_live=is_live)


def parse_assignments(option_name: str, assignments: list[str] | None, struct_type: type) -> Any:
    """Convert KEY=VALUE arguments to `struct_type`."""
    import msgspec

    try:
        return msgspec.convert(dict(text.partition("=")[::2] for text in assignments or ()), struct_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{option_name}: {error}") from None


def create_cluster_options(
    placer_count: int, workers_per_cluster: int | None, tls: bool, settings: list[str] | None, **fields: Any
) -> "ClusterOptions":
    from ridethrough.placer.config import PlacerSettings
    from ridethrough.testbed.hosting.configuration import ClusterOptions

    return ClusterOptions(
        placer_count=placer_count,
        workers_per_cluster=workers_per_cluster,
        tls=tls,
        settings=parse_assignments("--setting", settings, PlacerSettings),
        **fields,
    )


def _run_and_report(
    pipeline: "Pipeline",
    inventory: "Inventory",
    scenario: "Scenario",
    options: "ScenarioOptions",
    as_json: bool,
    *,
    is_live: bool,
) -> None:
    import asyncio
    import dataclasses

    from ridethrough.cli.views import testbed as output
    from ridethrough.testbed.report import ScenarioReport
    from ridethrough.testbed.scenario import ScenarioRun

    async def run_scenario() -> ScenarioReport:
        with output.show_progress() as report_progress:
            observed_options = dataclasses.replace(
                options,
                report_progress=report_progress,
                report_step=output.print_step,
                report_result=output.print_result if is_live else None,
            )
            async with ScenarioRun(pipeline, inventory, observed_options, scenario) as run:
                if is_live:
                    output.print_introduction(pipeline, run.cluster)
                await run.play_scenario(scenario)
                return await run.check_history()

    report = asyncio.run(run_scenario())
    output.print_report(report, as_json)
    sys.exit(1 if report.violations else 0)
