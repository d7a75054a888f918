"""Renders placements and what-if tables for a terminal."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from ridethrough.cli.views.formatting import format_shortfall, format_standby_epoch
from ridethrough.cli.views.terminal import console, create_table
from ridethrough.model.documents.placement import Placement, index_placement
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.resources import format_totals

if TYPE_CHECKING:
    from ridethrough.solver.analysis.capacity import CapacityPlan
    from ridethrough.solver.library import Evaluation

MAX_LISTED_CLUSTERS = 20


def _format_loss(loss: float, is_estimate: bool) -> str:
    return f"Expected loss {100 * loss:.4g}%" + (" (estimate from sampled paths)" if is_estimate else "")


def _print_table(labels: list[str], measures: list[str], rows: list[list[str]], omitted_count: int) -> None:
    table = create_table(*labels, *measures, numeric=slice(len(labels), None), rows=rows)
    table.columns[0].overflow = "fold"  # a truncated name would not identify its row
    console.print("", table)
    if omitted_count > 0:
        console.print(f"... and {omitted_count} more clusters")


def print_plan(
    pipelines: Sequence[Pipeline],
    inventory: Inventory,
    placement: Placement,
    failed: Sequence[str],
    repaired: Placement | None,
) -> None:
    from ridethrough.solver.library import compute_live_capacities
    from ridethrough.solver.problem import Problem

    problem = Problem([build_graph(pipeline) for pipeline in pipelines], inventory)
    clusters, capacities = (
        np.array(index_placement(placement, pipelines, inventory)),
        compute_live_capacities(problem, failed),
    )
    previous = None if repaired is None else index_placement(repaired, pipelines, inventory)
    loads, is_placed, loss = problem.compute_loads(clusters), clusters >= 0, placement.expected_loss or 0.0
    console.print(
        f"Placed {len(placement.assignments):,} operators on {np.count_nonzero(loads)} of {len(loads)} clusters in "
        f"{placement.solve_seconds:.3f} s, using {loads.sum() / max(1, capacities.sum()):.1%} of live capacity"
    )
    summary = _format_loss(loss, placement.expected_loss_is_estimate)
    if placement.lower_bound is not None:
        summary += f", lower bound {100 * placement.lower_bound:.4g}%"
    if placement.lower_bound:
        summary += f": at most {loss / placement.lower_bound:.3f} times the optimum"
    console.print(summary, style="bold")
    for name, pipeline_loss in (placement.expected_losses or {}).items():
        console.print(f"{name}: {_format_loss(pipeline_loss, False)}")
    if placement.standby_epoch:
        console.print(f"With the standby epoch, {format_standby_epoch(placement.standby_epoch)}", style="bold")
    if previous is not None:
        is_moved = is_placed & (clusters != previous)
        survivor_count = np.count_nonzero(is_moved & problem.find_runnable(np.array(previous), capacities))
        console.print(f"Moved {is_moved.sum() - survivor_count:,} displaced operators and {survivor_count:,} survivors")
    if placement.shed:
        names = ", ".join(placement.shed[:5]) + (", ..." if len(placement.shed) > 5 else "")
        console.print(f"Shed {len(placement.shed):,} operators: {names}", style="red")
        console.print(f"That loses {placement.shed_share:.2%} of the output value", style="red")

    counts = np.bincount(clusters[is_placed], minlength=len(loads))
    importances = np.bincount(clusters[is_placed], problem.flows.importances[is_placed], len(loads))
    used = sorted(np.flatnonzero(loads).tolist(), key=lambda index: -importances[index])
    rows = []
    for index in used[:MAX_LISTED_CLUSTERS]:
        cluster = problem.inventory.clusters[index]
        measures = [f"{value[index]:,}" for value in (counts, loads, capacities)]
        probability = 1.0 - np.exp(-problem.cluster_hazards[index])
        rows.append([cluster.name, ", ".join(cluster.domains), f"{probability:.3%}", *measures])
    _print_table(["Cluster", "Domains"], ["P(down)", "Operators", "Load", "Capacity"], rows, len(used) - len(rows))
    console.print("Add --json for every assignment.", style="dim")


def print_capacity_plan(plan: CapacityPlan) -> None:
    if plan.additions:
        console.print(
            f"Add {format_totals([plan.total])}; the lower bound is {format_totals([plan.lower_bound]) or 0}",
            style="bold",
        )
        _print_table(["Cluster"], ["Add"], [[name, format_totals([row])] for name, row in plan.additions.items()], 0)
    else:
        console.print("No capacity needs to be added", style="bold")
    console.print(f"All {plan.failure_set_count:,} failures were repaired without shedding.")


def print_evaluation(inventory: Inventory, evaluation: Evaluation) -> None:
    what_if = evaluation.what_if
    if count := evaluation.repaired_operator_count:
        console.print(f"After the repair of {count:,} operator(s) on failed clusters:")
    console.print(_format_loss(evaluation.expected_loss, evaluation.expected_loss_is_estimate), style="bold")
    if evaluation.standby_epoch:
        console.print(f"With the standby epoch, {format_standby_epoch(evaluation.standby_epoch)}", style="bold")
    for name, item in evaluation.pipelines.items():
        prefix = f"{name}: {_format_loss(item.expected_loss, False)}. " * (len(evaluation.pipelines) > 1)
        shortfall = item.shortfall_probability
        console.print(prefix + format_shortfall(item.target_coverage, shortfall.until_repair, shortfall.after_repair))
    cluster_names = {cluster.name for cluster in inventory.clusters}
    omitted = set([row for row in what_if if row.name in cluster_names][MAX_LISTED_CLUSTERS:])
    has_startup = any(row.startup_seconds for row in what_if)
    rows = [
        [
            row.name,
            row.kind,
            f"{row.failure_probability:.3%}",
            f"{row.operator_count:,}",
            f"{row.cut_share:.1%}",
            f"{row.shed_operator_count:,}",
            f"{row.shed_share:.1%}",
            *[f"{row.startup_coverage_seconds:.2f}"] * has_startup,
        ]
        for row in what_if
        if row not in omitted or row.shed_operator_count or row.gateway_share
    ]
    measures = ["Probability", "Displaced", "Value cut", "Shed", "Value shed", *["Start-up LCS"] * has_startup]
    _print_table(["Failure", "Kind"], measures, rows, len(what_if) - len(rows))
    if names := [row.name for row in what_if if row.loses_placer_majority]:
        console.print(f"No repair follows these, which take the placer majority: {', '.join(names)}", style="red")
    if names := [f"{row.name} ({row.gateway_share:.0%})" for row in what_if if row.gateway_share]:
        console.print(f"These take every gateway of some sources: {', '.join(names)}", style="red")
    if gains := [f"{gain.cluster} ({100 * gain.expected_loss_reduction:.2g})" for gain in evaluation.machine_gains]:
        console.print(f"One more machine lowers the expected loss most, in points, on {', '.join(gains)}")
    console.print("Value is cut until the repair. Shed operators do not fit on the surviving clusters.", style="dim")
