"""The `replay` command."""

import contextlib
import gc
import sys
from pathlib import Path
from typing import Annotated

import typer

from ridethrough.cli.options import PLANNING_PANEL, JsonOption, PipelineArgument
from ridethrough.model.errors import RidethroughError

app = typer.Typer()


@app.command("replay", rich_help_panel=PLANNING_PANEL)
def replay_recording(
    pipeline_path: PipelineArgument,
    readings_path: Annotated[
        Path,
        typer.Argument(
            metavar="READINGS",
            help="Parquet, Arrow or JSON lines, with source, timestamp_ns, value and optionally metric, in any order.",
        ),
    ],
    as_json: JsonOption = False,
) -> None:
    """Run a recording through a pipeline without a cluster, and print every output's results."""
    import msgspec
    from rich.progress import Progress

    from ridethrough.cli.views.cluster import format_result
    from ridethrough.cli.views.terminal import error_console
    from ridethrough.model.documents.loading import load_pipeline
    from ridethrough.replay.session import ReplaySession

    pipeline, output = load_pipeline(pipeline_path), sys.stdout
    progress = Progress(
        console=error_console, transient=True, redirect_stdout=False, disable=not error_console.is_terminal
    )
    # An operator may print, and with --json, standard output holds only JSON.
    with contextlib.redirect_stdout(sys.stderr), progress, contextlib.closing(ReplaySession(pipeline)) as session:
        gc.freeze()  # later collections, and the one at exit, then skip the modules and the pipeline
        task = progress.add_task("Reading", total=1)
        session.load_recording(readings_path, lambda share: progress.update(task, completed=share))
        progress.reset(task, description="Replaying")
        if output.isatty():  # the results show the progress, and would overwrite the bar
            progress.stop()
        for result in session.iterate_results(lambda share: progress.update(task, completed=share)):
            if as_json:
                print(msgspec.json.encode(result.to_dict()).decode(), file=output)
            else:
                print(f"{result.output}  {format_result(result)}", file=output)
    if refusals := session.describe_refusals():
        error_console.print(refusals, soft_wrap=True)
    if errors := session.list_errors():
        raise RidethroughError("\n".join(errors))
