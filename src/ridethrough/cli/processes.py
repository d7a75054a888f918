"""Commands that run one production process."""

from pathlib import Path
from typing import Annotated

import typer

from ridethrough.cli.options import (
    PROCESS_PANEL,
    ConfigArgument,
)

app = typer.Typer()


@app.command("placer", rich_help_panel=PROCESS_PANEL)
def start_placer(
    config_path: ConfigArgument,
    bootstrap: Annotated[
        bool, typer.Option("--bootstrap", help="Prepare the data directory for a new cluster's first start, and exit.")
    ] = False,
) -> None:
    """Run one placer, with its etcd member."""
    from ridethrough.model.config import load_config
    from ridethrough.placer.config import PlacerConfig

    config = load_config(config_path, PlacerConfig)
    if not bootstrap:
        from ridethrough.placer.launcher import run_placer

        run_placer(config)
    else:
        from ridethrough.store.replica import has_store, mark_bootstrap

        if len(config.placers) > 1 or not has_store(Path(config.data_directory)):
            mark_bootstrap(Path(config.data_directory))


@app.command("worker", rich_help_panel=PROCESS_PANEL)
def start_worker(config_path: ConfigArgument) -> None:
    """Run one worker."""
    from ridethrough.model.config import load_config
    from ridethrough.worker.config import WorkerConfig
    from ridethrough.worker.server import run_worker

    run_worker(load_config(config_path, WorkerConfig))
