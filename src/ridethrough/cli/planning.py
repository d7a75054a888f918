"""The offline commands `plan`, `evaluate` and `plan-capacity`."""

import enum
import gc
import math
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ridethrough.cli.options import (
    PLANNING_PANEL,
    InventoryArgument,
)
from ridethrough.cli.views.formatting import print_json
from ridethrough.model.errors import InvalidInputError, RidethroughError

if TYPE_CHECKING:
    from ridethrough.model.inventory import Inventory
    from ridethrough.model.pipeline import Pipeline

app = typer.Typer()

_PipelinesArgument = Annotated[
    list[Path], typer.Argument(metavar="PIPELINE...", help="Pipeline files, YAML or JSON, that share the inventory.")
]
_FailedOption = Annotated[
    list[str] | None, typer.Option(metavar="NAME", help="A cluster or failure domain that is down. Repeatable.")
]


class Solver(enum.StrEnum):
    AUTO = "auto"
    GREEDY = "greedy"
    TREE = "tree"
    EXACT = "exact"
    SPREAD = "spread"


def _load_deployment(pipeline_paths: list[Path], inventory_path: Path) -> tuple[Sequence["Pipeline"], "Inventory"]:
    from ridethrough.model.documents.loading import load_inventory, load_pipeline
    from ridethrough.model.documents.messages import prefix_errors
    from ridethrough.model.documents.validation import validate_deployment

    pipelines, inventory = list(map(load_pipeline, pipeline_paths)), load_inventory(inventory_path)
    for path, pipeline in zip(pipeline_paths, pipelines, strict=True):
        with prefix_errors(path):
            validate_deployment(pipeline, inventory)
    return pipelines, inventory


def _parse_startup(text: str) -> tuple[str, float]:
    kind, _, seconds = text.rpartition("=")
    try:
        return kind, float(seconds)
    except ValueError:
        raise InvalidInputError(f"--startup is {text!r}; expected KIND=SECONDS") from None


@app.command("plan", rich_help_panel=PLANNING_PANEL)
def plan_placement(
    pipeline_paths: _PipelinesArgument,
    inventory_path: InventoryArgument,
    solver: Annotated[Solver, typer.Option(help="Placement algorithm.")] = Solver.AUTO,
    time_limit: Annotated[float, typer.Option(metavar="S", help="Seconds for the placement and its bound.")] = 1.0,
    seed: Annotated[int, typer.Option(metavar="N", help="Seed of the local search.")] = 0,
    threads: Annotated[
        int | None, typer.Option(metavar="N", min=1, max=256, help="Default: one per core, at most 8.")
    ] = None,
    previous: Annotated[
        Path | None, typer.Option(metavar="PLACEMENT", help="Repair this placement as a placer would. May shed.")
    ] = None,
    failed: _FailedOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the placement as JSON.")] = False,
) -> None:
    """Place the pipelines' operators on clusters so that the expected loss of output quality is least."""
    if not (math.isfinite(time_limit) and time_limit >= 0):
        raise InvalidInputError(f"--time-limit is {time_limit}; expected a finite number of seconds that is at least 0")
    if previous is not None and solver is not Solver.AUTO:
        typer.echo(f"note: --solver {solver} has no effect on a repair, which is the same for every solver", err=True)

    from ridethrough.cli.views import planning as planning_views
    from ridethrough.cli.views.terminal import error_console
    from ridethrough.model.documents.placement import load_placement

    pipelines, inventory = _load_deployment(pipeline_paths, inventory_path)
    previous_placement = None
    if previous is not None:
        previous_placement, pipelines, down = load_placement(previous, pipelines, inventory)
        failed = [*(failed or ()), *down]
    with error_console.status("Solving; the first run compiles the solver"):
        from ridethrough.solver import library

        gc.disable()  # a full collection of Numba's objects takes 0.1 s, several times a repair
        try:
            if previous_placement is None:
                placement = library.plan_placement(
                    pipelines,
                    inventory,
                    solver=solver.value,
                    time_limit=time_limit,
                    seed=seed,
                    thread_count=threads,
                    failed=failed or (),
                )
            else:
                placement = library.repair_placement(pipelines, inventory, previous_placement, failed or ())
        finally:
            gc.enable()
    if as_json:
        print_json(placement)
    else:
        planning_views.print_plan(pipelines, inventory, placement, failed or (), previous_placement)


@app.command("evaluate", rich_help_panel=PLANNING_PANEL)
def evaluate_placement(
    pipeline_paths: _PipelinesArgument,
    inventory_path: InventoryArgument,
    placement_path: Annotated[
        Path, typer.Argument(metavar="PLACEMENT", help="The output of plan --json or status --json.")
    ],
    failed: _FailedOption = None,
    failures: Annotated[int, typer.Option(min=1, max=2, help="With 2, also fail each pair of domains.")] = 1,
    placers: Annotated[
        list[str] | None, typer.Option("--placer", metavar="CLUSTER", help="The host of one placer. Repeatable.")
    ] = None,
    gateways: Annotated[
        list[str] | None,
        typer.Option("--gateway", metavar="CLUSTER[,CLUSTER]", help="The hosts of one gateway shard. Repeatable."),
    ] = None,
    startup: Annotated[
        list[str] | None,
        typer.Option(metavar="KIND=SECONDS", help="The time that such operators take to load. Repeatable."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the full table as JSON.")] = False,
) -> None:
    """Show a placement's expected loss, and what the failure of each domain and cluster would cost."""
    from ridethrough.cli.views import planning as planning_views
    from ridethrough.cli.views.terminal import error_console
    from ridethrough.model.documents.placement import load_placement

    pipelines, inventory = _load_deployment(pipeline_paths, inventory_path)
    placement, pipelines, down = load_placement(placement_path, pipelines, inventory)
    with error_console.status("Evaluating"):
        from ridethrough.solver import library

        evaluation = library.evaluate_placement(
            pipelines,
            inventory,
            placement,
            failed=[*(failed or ()), *down],
            failures=failures,
            placers=placers or (),
            gateways=[shard.split(",") for shard in gateways or ()],
            startup_seconds=dict(map(_parse_startup, startup or ())),
        )
    if as_json:
        print_json(evaluation)
    else:
        planning_views.print_evaluation(inventory, evaluation)
    if violations := evaluation.violations:
        raise RidethroughError(
            f"{placement_path}: {len(violations)} violated constraint(s): {'; '.join(violations[:10])}"
        )


@app.command("plan-capacity", rich_help_panel=PLANNING_PANEL)
def plan_capacity(
    pipeline_paths: _PipelinesArgument,
    inventory_path: InventoryArgument,
    survive: Annotated[int, typer.Option(metavar="N", min=0, help="Number of domains that fail together.")],
    kind: Annotated[str, typer.Option(help="Their kind, or cluster.")],
    output_path: Annotated[Path | None, typer.Option("--output", "-o", help="Write the enlarged inventory.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the plan as JSON.")] = False,
) -> None:
    """Find the least capacity to add so that any N domains of a kind can fail without shedding."""
    from ridethrough.cli.views import planning as planning_views
    from ridethrough.cli.views.terminal import error_console
    from ridethrough.model.documents.writing import write_document

    pipelines, inventory = _load_deployment(pipeline_paths, inventory_path)
    with error_console.status("Solving, and running every repair"):
        from ridethrough.solver import library

        plan = library.plan_capacity(pipelines, inventory, survive=survive, kind=kind)
    if output_path is not None:
        write_document(plan.inventory, output_path)
    if as_json:
        print_json(plan)
    else:
        planning_views.print_capacity_plan(plan)
