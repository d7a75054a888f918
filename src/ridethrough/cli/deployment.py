"""Commands that set up and maintain a deployment on several machines."""

import sys
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ridethrough.cli.clients import call_admin
from ridethrough.cli.options import (
    DEPLOYMENT_PANEL,
    ConfigOption,
    InventoryArgument,
    JsonOption,
)
from ridethrough.cli.views.formatting import print_json
from ridethrough.model.errors import InvalidInputError

if TYPE_CHECKING:
    from ridethrough.deployment.directory import ConfigureReport

_LISTED_HOST_COUNT = 8

app = typer.Typer()
placers_app = typer.Typer(help="Change or recover the placers of a running cluster.", no_args_is_help=True)
app.add_typer(placers_app, name="placers", rich_help_panel=DEPLOYMENT_PANEL)


class RotationChoice(StrEnum):
    ADD = "add"
    SWITCH = "switch"
    RETIRE = "retire"


class KernelUser(StrEnum):
    PLACER = "placer"
    WORKER = "worker"
    GATEWAY = "gateway"
    PRODUCER = "producer"


@app.command("configure", rich_help_panel=DEPLOYMENT_PANEL)
def configure_hosts(
    inventory: InventoryArgument,
    hosts: Annotated[Path, typer.Argument(help="The hosts file: host names of the workers, placers and gateways.")],
    output_directory: Annotated[
        Path, typer.Option("--output-dir", "-o", help="New, or from an earlier run. It holds every secret.")
    ],
    rotate: Annotated[
        RotationChoice | None, typer.Option(help="One step of a credential rotation. Roll out each step in turn.")
    ] = None,
    credential: Annotated[
        list[str] | None,
        typer.Option(help="Rotate only this token (a role, gateway or a named one), cluster-ca or etcd-ca."),
    ] = None,
    renew_certificates: Annotated[
        bool, typer.Option("--renew-certificates", help="Issue a new key and certificate to every process.")
    ] = False,
    restore: Annotated[Path | None, typer.Option(help="A backup that the placers load if the store is empty.")] = None,
    allow_port_change: Annotated[
        bool, typer.Option("--allow-port-change", help="Accept new placer ports. Every host must then restart at once.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Write each host's configuration, certificates and systemd units, and the client files."""
    from ridethrough.deployment.directory import ConfigureOptions, configure_deployment

    if credential and rotate is None:
        raise InvalidInputError("--credential needs --rotate")
    options = ConfigureOptions(
        rotation_step=None if rotate is None else rotate.value,
        credential_names=credential or (),
        renew_certificates=renew_certificates,
        backup_path=restore,
        allow_port_change=allow_port_change,
    )
    report = configure_deployment(inventory, hosts, output_directory, options)
    if rotate is not None and not report.rotated_credentials:
        print(f"warning: --rotate {rotate} was already the last step, so no credential changed", file=sys.stderr)
    if report.quorum_risks:
        names = " or ".join(report.quorum_risks)
        print(f"warning: a failure of {names} leaves no placer majority to repair it", file=sys.stderr)
    if as_json:
        print_json(report)
    else:
        _print_report(report, output_directory)


@app.command("wait", rich_help_panel=DEPLOYMENT_PANEL)
def wait_for_cluster(
    timeout: Annotated[float, typer.Option(min=0, help="Seconds until it exits with status 1.")] = 300,
    max_down_placers: Annotated[int, typer.Option(min=0, help="Number of placers that need not be ready.")] = 0,
    max_down_workers: Annotated[int, typer.Option(min=0, help="Number of workers that may be absent.")] = 0,
    windows: Annotated[int, typer.Option(min=0, help="Then wait until this many windows are past their deadline.")] = 0,
    config: ConfigOption = None,
) -> None:
    """Wait until every placer is ready and every worker has joined."""
    from ridethrough.deployment.readiness import wait_for_windows, wait_until_ready

    report = partial(print, "waiting:", file=sys.stderr)
    limits = max_down_placers, max_down_workers
    if refusal := call_admin(config, lambda admin: wait_until_ready(admin, timeout, *limits, report)):
        print(f"warning: the placers repair failures, but refuse changes: {refusal}", file=sys.stderr)
    if windows:
        call_admin(config, lambda admin: wait_for_windows(admin, windows))
    print("The cluster is ready.")


@app.command("compile-kernels", rich_help_panel=DEPLOYMENT_PANEL)
def compile_kernels(kind: Annotated[KernelUser, typer.Argument(help="The process that will load them.")]) -> None:
    """Fill the kernel cache, so that the first start after an upgrade does not compile."""
    match kind:
        case KernelUser.PLACER:
            from ridethrough.placer.planning.kernel_loading import load_kernels
        case KernelUser.WORKER:
            from ridethrough.worker.dataflow.tables.kernel_loading import load_kernels
        case KernelUser.GATEWAY:
            from ridethrough.gateway.kernels import load_kernels
        case KernelUser.PRODUCER:
            from ridethrough.client.producer.api import load_kernels
    load_kernels()


@placers_app.command("apply")
def apply_placer_changes(
    site_directory: Annotated[Path, typer.Argument(help="The output of `configure`. Install its new placers first.")],
    timeout: Annotated[float, typer.Option(min=0, help="Seconds until it exits with status 1.")] = 300,
) -> None:
    """Make the running placers match the directory, one member at a time."""
    import asyncio

    from ridethrough.deployment.placers import apply_placers

    asyncio.run(apply_placers(site_directory, timeout, partial(print, file=sys.stderr)))
    print("The placers match the directory.")


@placers_app.command("proceed")
def override_evidence(config: ConfigOption = None) -> None:
    """Continue without the absent placers and relays. Changes that only they hold are lost."""
    call_admin(config, lambda admin: admin.override_evidence())
    print("The placers no longer wait. Check `ridethrough history`, and repeat any change that it lacks.")


def _format_hosts(hosts: list[str]) -> str:
    remainder = f" and {len(hosts) - _LISTED_HOST_COUNT:,} more" if len(hosts) > _LISTED_HOST_COUNT else ""
    return ", ".join(hosts[:_LISTED_HOST_COUNT]) + remainder or "none"


def _print_report(report: "ConfigureReport", output_directory: Path) -> None:
    print(f"{output_directory} has the files of {len(report.hosts):,} hosts.")
    print(f"Placers: {', '.join(report.placer_hosts)}")
    print(f"Changed hosts: {_format_hosts(report.changed_hosts)}")
    if report.removed_hosts:
        print(f"Removed hosts, whose services you must disable: {', '.join(report.removed_hosts)}")
    print(f"Client files: {'changed' if report.have_clients_changed else 'unchanged'}")
    print(f"First certificate expiry: {report.certificate_expiry}")
    if report.rotated_credentials:
        print(f"Credentials in this rotation: {', '.join(report.rotated_credentials)}")
    if report.next_rotation_step:
        print(f"Once every host and client has these files, continue with --rotate {report.next_rotation_step}.")
