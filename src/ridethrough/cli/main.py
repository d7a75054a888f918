"""The `ridethrough` command. Command modules import heavy packages inside their functions, to keep start-up fast."""

import sys
from typing import Annotated

import typer

from ridethrough.cli import (
    clients,
    connectors,
    deployment,
    gateway,
    importers,
    loadgen,
    planning,
    processes,
    replay,
    testbed,
    testbed_fleet,
)
from ridethrough.model.errors import RidethroughError

app = typer.Typer(
    help="Place streaming operators on clusters so that results ride through failures.",
    no_args_is_help=True,
    pretty_exceptions_enable=False,
)
for module in (
    testbed,
    testbed_fleet,
    planning,
    importers,
    replay,
    clients,
    connectors,
    loadgen,
    deployment,
    processes,
    gateway,
):
    app.add_typer(module.app)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"ridethrough {version('ridethrough')}")
        raise typer.Exit


@app.callback()
def declare_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    pass


def main() -> None:
    try:
        app()
    except RidethroughError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_status)
