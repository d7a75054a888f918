"""The `loadgen` command."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from ridethrough.cli.options import (
    CLUSTER_PANEL,
    ConfigOption,
    JsonOption,
)
from ridethrough.cli.views.formatting import print_json
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.load.kinds import SignalKind

app = typer.Typer()


@app.command("loadgen", rich_help_panel=CLUSTER_PANEL)
def generate_load(
    pipeline_path: Annotated[Path, typer.Argument(metavar="PIPELINE", help="The file of a deployed pipeline.")],
    config: ConfigOption = None,
    duration: Annotated[float | None, Option(min=0, help="Seconds to run; by default, until Ctrl-C.")] = None,
    processes: Annotated[int | None, Option(min=1, max=256, help="Generators; by default, from the rate.")] = None,
    copies: Annotated[int, Option(min=1, max=8, help="Redundant producers for each source.")] = 1,
    host_index: Annotated[int, Option(min=0, help="Which part of the load this host sends.")] = 0,
    host_count: Annotated[int, Option(min=1, help="Hosts that divide the load.")] = 1,
    start_time: Annotated[float | None, Option(min=0, help="Unix time that steps count from; equal on hosts.")] = None,
    seed: int = 1,
    rate_scale: Annotated[float, Option(help="Multiplies every source's rate.")] = 1.0,
    skew: Annotated[float, Option(help="Log-normal sigma of the rates that the pipeline omits.")] = 0.8,
    burst_factor: Annotated[int, Option(help="Rate multiplier in bursts; 1 disables them.")] = 3,
    late_share: Annotated[float, Option(help="Share of the sources that are late, 0 to 1.")] = 0.0,
    max_delay_ms: Annotated[int, Option(help="The largest delay of a late source.")] = 300,
    silent_share: Annotated[float, Option(help="Share of the sources that send nothing.")] = 0.0,
    incomplete_share: Annotated[float, Option(help="Share of the sources that send half their readings.")] = 0.0,
    signal: Annotated[SignalKind, Option(help="Ordinary variation of the sources.")] = "white",
    step_sigma: Annotated[float, Option(help="Size of the steps in classifier inputs; 0 disables them.")] = 6.0,
    history: Annotated[Path | None, Option(help="Keep the history in a new subdirectory of this one.")] = None,
    check: Annotated[bool, Option("--check", help="Also subscribe, and check every result.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Send generated readings to a deployed pipeline at its declared rates."""
    import asyncio
    import contextlib
    import math
    import tempfile
    import time

    import msgspec

    from ridethrough.client.admin import load_client_config
    from ridethrough.model.documents.loading import load_pipeline
    from ridethrough.testbed.history.checker import check_history
    from ridethrough.testbed.history.files import read_history
    from ridethrough.testbed.history.recorder import RecorderConfig
    from ridethrough.testbed.load.generator import GeneratorConfig, choose_process_count
    from ridethrough.testbed.load.profile import LoadProfile
    from ridethrough.testbed.load.session import run_load

    if host_index >= host_count:
        raise InvalidInputError(f"--host-index is {host_index}; it must be less than --host-count ({host_count})")
    if check and host_count > 1:
        raise InvalidInputError("--check needs the whole load; with --host-count, use --history and merge the files")
    if not math.isfinite((duration or 0) + (start_time or 0)):
        raise InvalidInputError("--duration and --start-time must be finite")
    profile = LoadProfile(
        seed=seed,
        start_time=time.time() if start_time is None else start_time,
        rate_scale=rate_scale,
        skew=skew,
        burst_factor=burst_factor,
        late_share=late_share,
        max_delay_ms=max_delay_ms,
        silent_share=silent_share,
        incomplete_share=incomplete_share,
        signal=signal,
        step_sigma=step_sigma,
    )
    try:
        msgspec.convert(msgspec.to_builtins(profile), LoadProfile)
    except msgspec.ValidationError as error:
        cause, _, field = str(error).rstrip("`").partition(" - at `$.")
        raise InvalidInputError(f"--{field.replace('_', '-')}: {cause}") from None
    client, pipeline = load_client_config(config), load_pipeline(pipeline_path)
    process_count = processes or math.ceil(choose_process_count(pipeline, rate_scale) / host_count)
    with contextlib.ExitStack() as stack:
        directory, recorder = None, None
        if history is not None:
            try:
                history.mkdir(parents=True, exist_ok=True)
                directory = tempfile.mkdtemp(prefix="load-", dir=history)
            except OSError as error:
                raise InvalidInputError(f"{history}: {error.strerror}") from None
        if check:
            directory = directory or stack.enter_context(tempfile.TemporaryDirectory(prefix="ridethrough-load-"))
            recorder = RecorderConfig(client=client, pipelines=(pipeline.name,), history_directory=directory)
        generators = [
            GeneratorConfig(
                client=client,
                pipeline_file=str(pipeline_path),
                history_directory=directory,
                profile=profile,
                share_index=host_index * process_count + index,
                share_count=host_count * process_count,
                duration_s=duration,
                is_redundant=copies > 1,
            )
            for index in range(process_count)
        ]
        typer.echo(f"sending to {pipeline.name} from {process_count * copies} processes; Ctrl-C stops", err=True)
        totals = asyncio.run(run_load(generators * copies, recorder, pipeline.deadline_ms))
        rate = totals.accepted_count * 1000 / pipeline.window_ms / max(totals.window_count, 1)
        fields = msgspec.to_builtins(totals) | {"readings_per_second": rate}
        if recorder:
            fields |= msgspec.to_builtins(check_history(read_history(recorder.history_directory)))
    if as_json:
        print_json(fields)
    else:
        for name, value in fields.items():
            if isinstance(value, int | float):
                typer.echo(f"{name.replace('_', ' ')}: {round(value, 3):,}")
        for violation in fields.get("violations", ()):
            typer.echo(f"violation of {violation['promise']}: {violation['message']}")
        if check:
            typer.echo(f"violation count: {len(fields['violations'])}")
    if fields.get("violations"):
        raise typer.Exit(1)
