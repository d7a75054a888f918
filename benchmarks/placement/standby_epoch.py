"""Measures the joint solver for a primary and a standby epoch, offline.

    taskset -c 0 python -m benchmarks.placement.standby_epoch plan [WORKLOAD ...] [--seeds N ...] [--output DIRECTORY]
    taskset -c 0 python -m benchmarks.placement.standby_epoch repair [WORKLOAD ...]

Sections:
  plan    the worst case, its bound, and the expected losses beside those of one placement with the same time limit
  repair  for each power domain, each root's cluster and the first cluster: the repair, and the restored protection

A WORKLOAD is a name that --help lists, or a directory with pipeline.json and inventory.json. `--output` writes those
files and placement.json, in the shape of `plan --json` with the key `standby_epoch`, to DIRECTORY/WORKLOAD-SEED.
Prints a Markdown table, and exits with status 1 if a target is missed.
"""

import argparse
import itertools
import sys
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.main_job import analytics
from benchmarks.main_job.analytics_workload import MODEL_CPU
from benchmarks.placement.quality import Row, list_missed, make_reference_workload, print_table
from benchmarks.placement.workflows import WORKFLOWS
from benchmarks.placement.workloads import FAMILIES, add_machine_resources, make_workload, write_workload
from ridethrough.model.documents.loading import load_inventory, load_pipeline
from ridethrough.model.documents.placement import Placement
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.solver import planner
from ridethrough.solver.joint.deadlines import Deadlines
from ridethrough.solver.joint.failover import repair_pair
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, Instances, list_edges
from ridethrough.solver.joint.objective import find_moves
from ridethrough.solver.joint.planner import PairSolution, plan_pair, restore_protection
from ridethrough.solver.joint.scoring import compute_risk_losses, compute_scenario_losses, compute_worst_coverages
from ridethrough.solver.library import compute_live_capacities
from ridethrough.solver.problem import SHED, Problem
from tests.solver.joint.pairs import assert_valid_pair

COVERAGE_TARGETS = {"reference-50": 0.96, "reference-70": 0.91, "reference-85": 0.85}
TIME_TARGET_S = 5.0  # for 3,000 operators


def make_analytics_workload(seed: int) -> tuple[Pipeline, Inventory]:
    """Return the workload of `benchmarks.main_job.analytics` with its default options."""
    options = {"scale": 1, "clusters": 60, "machines": 1, "machine_cpu": 2.6, "understatement": 1, "scenarios": ()}
    return analytics.build_workload(argparse.Namespace(seed=seed, model_cpu=MODEL_CPU, **options))


WORKLOADS = {
    "reference-50": partial(make_reference_workload, utilization=0.5),
    "reference-70": make_reference_workload,
    "reference-85": partial(make_reference_workload, utilization=0.85),
    "reference-regional": partial(make_reference_workload, regional=True),
    "reference-resources": lambda seed: add_machine_resources(*make_reference_workload(seed), seed),
    "tenfold": partial(make_reference_workload, scale=10),
    "analytics": make_analytics_workload,
    **{name: partial(make_workload, name) for name in (*FAMILIES, *WORKFLOWS)},
}


def load_workload(name: str, seed: int) -> tuple[Pipeline, Inventory]:
    if name in WORKLOADS:
        return WORKLOADS[name](seed)
    return load_pipeline(Path(name, "pipeline.json")), load_inventory(Path(name, "inventory.json"))


def create_deadlines(problem: Problem, arguments: argparse.Namespace) -> Deadlines | None:
    """Put the clusters on a line, in their order, with `--round-trip-ms` between its ends."""
    if arguments.round_trip_ms is None:
        return None
    positions = np.linspace(0, arguments.round_trip_ms, problem.cluster_count)
    reserved_ms = problem.graphs[0].pipeline.deadline_ms - arguments.path_limit_ms
    return Deadlines(problem, abs(positions[:, None] - positions), reserved_ms)


def describe_solution(problem: Problem, solution: PairSolution) -> dict[str, object]:
    operators, clusters = problem.graphs[0].pipeline.operators, problem.inventory.clusters
    primary, standby = (
        {operator.name: clusters[index].name for operator, index in zip(operators, row, strict=True)}
        for row in solution.pair.clusters
    )
    placement = Placement(
        assignments=primary,
        shed_share=0.0,
        expected_loss=solution.primary_losses.item(),
        solve_seconds=solution.solve_seconds,
        expected_loss_is_estimate=not problem.is_loss_exact,
    )
    standby_epoch = {
        "assignments": standby,
        "worst_case_coverage": solution.worst_case_coverages.item(),
        "expected_loss": solution.expected_losses.item(),
    }
    return msgspec.to_builtins(placement) | {"standby_epoch": standby_epoch}


def count_remote_edges(problem: Problem, clusters: np.ndarray) -> int:
    inputs, consumers = list_edges(problem, clusters != SHED)
    return int(np.count_nonzero(clusters[inputs] != clusters[consumers]))


def measure_plan(name: str, seed: int, problem: Problem, arguments: argparse.Namespace) -> Iterator[Row]:
    deadlines = create_deadlines(problem, arguments)
    solution = plan_pair(problem, deadlines=deadlines, time_limit=arguments.time_limit, seed=seed)
    assert_valid_pair(problem, solution.pair, problem.capacities)
    single = planner.plan(problem, time_limit=arguments.time_limit, thread_count=1)
    instances, coverage = Instances(problem, solution.pair.clusters), solution.worst_case_coverages.item()
    if arguments.output is not None:
        output_directory = arguments.output / f"{Path(name).name}-{seed}"
        write_workload(output_directory, problem.graphs[0].pipeline, problem.inventory)
        (output_directory / "placement.json").write_bytes(msgspec.json.encode(describe_solution(problem, solution)))
    for message in solution.missed_deadlines:
        print(message, file=sys.stderr)
    yield {
        "operators": problem.operator_count,
        "worst case %": 100 * coverage,
        "bound %": 100 * solution.coverage_bounds.item(),
        "pair loss %": 100 * solution.expected_losses.item(),
        "primary loss %": 100 * solution.primary_losses.item(),
        "single loss %": 100 * single.expected_loss,
        "demand / single": instances.problem.total_demand / problem.total_demand,
        "remote edges": count_remote_edges(instances.problem, instances.clusters),
        "of single": count_remote_edges(problem, single.clusters),
        **({} if deadlines is None else {"path ms": deadlines.compute_path_delays(solution.pair.clusters).max()}),
        "seconds": solution.solve_seconds,
        "missed": list_missed(
            coverage=coverage >= COVERAGE_TARGETS.get(name, 0.0),
            bound=coverage <= solution.coverage_bounds.item() + 1e-9,
            deadline=not solution.missed_deadlines,
            time=solution.solve_seconds <= TIME_TARGET_S * max(1, problem.operator_count / 3000),
        ),
    }


def measure_repair(name: str, seed: int, problem: Problem, arguments: argparse.Namespace) -> Iterator[Row]:
    options = {"deadlines": create_deadlines(problem, arguments), "time_limit": arguments.time_limit, "seed": seed}
    pair = plan_pair(problem, **options).pair
    failures = [domain.name for domain in problem.inventory.failure_domains if domain.kind == "power"]
    failures += [problem.inventory.clusters[index].name for index in (*pair.clusters[:, problem.first_outputs[0]], 0)]
    for failed in failures:
        capacities, start = compute_live_capacities(problem, [failed]), time.perf_counter()
        repaired = repair_pair(problem, pair, capacities)
        repair_seconds, clusters = time.perf_counter() - start, repaired.clusters[PRIMARY]
        losses = compute_scenario_losses(problem, pair.clusters, capacities[:, None] == 0).first_outputs
        better, is_shed = pair.clusters[losses.argmin()], clusters == SHED
        restored = restore_protection(problem, repaired, capacities, **options)
        extended = repair_pair(problem, restored.pair, problem.capacities)
        returned = restore_protection(problem, extended, problem.capacities, **options)
        for result, limits in (
            (repaired, capacities),
            (restored.pair, capacities),
            (returned.pair, problem.capacities),
        ):
            assert_valid_pair(problem, result, limits)
        moves = find_moves(repaired.clusters, restored.pair.clusters).sum(axis=1)
        return_moves = find_moves(extended.clusters, returned.pair.clusters).sum(axis=1)
        yield {
            "failed": failed,
            "before repair %": 100 * (1 - losses.min()),
            "repair ms": 1000 * repair_seconds,
            "started": np.count_nonzero((clusters != pair.clusters).all(axis=0) & ~is_shed),
            "live moved": np.count_nonzero((capacities[better] > 0) & (clusters != better) & ~is_shed),
            "shed": np.count_nonzero(is_shed),
            "copies kept": np.count_nonzero(clusters != repaired.clusters[STANDBY]),
            "next worst case %": 100 * compute_worst_coverages(compute_risk_losses(problem, repaired.clusters)).item(),
            "restored %": 100 * restored.worst_case_coverages.item(),
            "bound %": 100 * restored.coverage_bounds.item(),
            "moves + copies": f"{moves[PRIMARY]} + {moves[STANDBY]}",
            "after return %": 100 * returned.worst_case_coverages.item(),
            "return's moves + copies": f"{return_moves[PRIMARY]} + {return_moves[STANDBY]}",
        }


SECTIONS = {"plan": measure_plan, "repair": measure_repair}


def measure_workloads(arguments: argparse.Namespace) -> Iterator[Row]:
    for name, seed in itertools.product(arguments.workloads, arguments.seeds):
        pipeline, inventory = load_workload(name, seed)
        for row in SECTIONS[arguments.section](name, seed, Problem([build_graph(pipeline)], inventory), arguments):
            yield {"workload": name, "seed": seed} | row


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("section", choices=SECTIONS)
    parser.add_argument("workloads", nargs="*", default=list(COVERAGE_TARGETS), help=", ".join(WORKLOADS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[101], help="tune only on seeds below 100")
    parser.add_argument("--time-limit", type=float, default=2.0)
    parser.add_argument("--round-trip-ms", type=float, help="between the first and the last cluster; default: none")
    parser.add_argument("--path-limit-ms", type=float, default=100.0, help="of deadline_ms, for the network")
    parser.add_argument("--output", type=Path, metavar="DIRECTORY")
    arguments = parser.parse_args()
    planner.warm_up()
    pipeline, inventory = make_workload("scatter-small", 1)
    problem = Problem([build_graph(pipeline)], inventory)
    plan_pair(problem, deadlines=Deadlines(problem, np.zeros((60, 60))), time_limit=60.0)  # compiles the kernels
    return int(print_table(measure_workloads(arguments)) > 0)


if __name__ == "__main__":
    sys.exit(main())
