"""Measures placement quality, the lower bound, repair and shedding against their targets, and outside solvers.

    taskset -c 0-7 python -m benchmarks.placement.quality SECTION ... [--grid PIPELINE] [--seeds N ...]

Sections:
  reference  expected loss of the reference workload's variants; the best known is a run with a longer time limit
  families   the families of `benchmarks.placement.workloads`; the best known is a run with a longer time limit
  workflows  the DAGs of `benchmarks.placement.workflows`, against the best of every solver with the longer time limit
  shortfall  the shortfall probability with and without `target_coverage`, by independent sampling
  capacity   `plan-capacity --survive 2` against its linear program
  repair     time, moves and new connections after each power domain fails, and the capacity in use when shedding
  packing    feasible problems with large, restricted operators: how many are refused, and the longest time
  peers      CP-SAT and Rebalancer on the same cores; needs `uv`, or `--peer-python`

Each section prints a Markdown table. Every solver uses the cores of this process. Exits with status 1 if a target is
missed. `--grid` adds a real topology: build it as described in examples/synthetic-usa.
"""

import argparse
import itertools
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.placement.workflows import WORKFLOWS
from benchmarks.placement.workloads import FAMILIES, add_machine_resources, make_inventory, make_workload
from ridethrough.model.documents.loading import load_pipeline
from ridethrough.model.errors import PlacementRefusedError
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.solver import planner
from ridethrough.solver.analysis.shortfall import estimate_shortfall
from ridethrough.solver.library import plan_capacity
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, Problem
from ridethrough.testbed.workload import make_grid_workload
from tests.solver.instances import plant_problem

REFERENCE_VARIANTS = {
    "default": {},
    "regional": {"regional": True},
    "95% full": {"utilization": 0.95},
    "scale 10": {"scale": 10},
}
TARGET_COVERAGE = 0.85

# Clusters, and operators per cluster.
PACKING_SHAPES = ((4, 2), (10, 1), (10, 3), (60, 1), (60, 2), (60, 3), (60, 8), (60, 50), (400, 3))

Row = dict[str, object]


def list_missed(**is_met: bool) -> str:
    return ", ".join(name for name, value in is_met.items() if not value)


def check_placement(pipeline: Pipeline, inventory: Inventory, clusters: np.ndarray, capacities: np.ndarray) -> None:
    """Raise if `clusters` breaks a constraint. Uses none of the solver's indices."""
    loads = [0] * len(capacities)
    for operator, index in zip(pipeline.operators, clusters.tolist(), strict=True):
        if index != SHED:
            cluster = inventory.clusters[index]
            loads[index] += operator.demand
            if operator.allowed is not None and {cluster.name, *cluster.domains}.isdisjoint(operator.allowed):
                raise RuntimeError(f"{operator.name} is not allowed on {cluster.name}")
    if (loads > capacities).any():
        raise RuntimeError(f"clusters {np.flatnonzero(loads > capacities)} exceed their capacity")


def run_plan(pipeline: Pipeline, inventory: Inventory, **options) -> tuple[planner.Solution, float]:
    """Return the solution, and the seconds from the parsed input to the placement and its bound."""
    start = time.perf_counter()
    problem = Problem([build_graph(pipeline)], inventory)
    options["time_limit"] -= time.perf_counter() - start
    solution = planner.plan(problem, **options)
    seconds = time.perf_counter() - start
    check_placement(pipeline, inventory, solution.clusters, problem.capacities)
    if (solution.clusters == SHED).any():
        raise RuntimeError("a new deployment shed operators")
    return solution, seconds


def measure_quality(
    pipeline: Pipeline, inventory: Inventory, scale: int, best_known: float, gap_target: float, seed: int
) -> Row:
    time_limit, loss_target = (1.0, 1.01) if scale == 1 else (5.0, 1.03)
    solution, seconds = run_plan(pipeline, inventory, time_limit=time_limit, seed=seed)
    loss, gigabytes = solution.expected_loss, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
    row: Row = {
        f"{solver} %": 100 * run_plan(pipeline, inventory, solver=solver, time_limit=time_limit)[0].expected_loss
        for solver in ("spread", "greedy", "tree")
    }
    return row | {
        "auto %": 100 * loss,
        "best known %": 100 * best_known,
        "auto / best known": loss / best_known,
        "bound %": 100 * solution.lower_bound,
        "auto / bound": loss / solution.lower_bound,
        "seconds": seconds,
        "peak GB": gigabytes,
        "missed": list_missed(
            loss=loss <= loss_target * best_known,
            bound=loss / gap_target <= solution.lower_bound <= min(loss, best_known),
            time=seconds <= 1.05 * time_limit,
            memory=gigabytes < 2,
        ),
    }


def measure_reference(arguments: argparse.Namespace) -> Iterator[Row]:
    for (name, options), seed in itertools.product(REFERENCE_VARIANTS.items(), arguments.seeds):
        if options.get("scale", 1) == arguments.scale:
            workload = make_reference_workload(seed, **options)
            best_known = run_plan(*workload, time_limit=arguments.long_time_limit * arguments.scale)[0].expected_loss
            yield {"workload": name, "seed": seed} | measure_quality(*workload, arguments.scale, best_known, 1.25, seed)


def measure_workflows(arguments: argparse.Namespace) -> Iterator[Row]:
    for seed, name in itertools.product(arguments.seeds, arguments.workflows):
        workload = make_workload(name, seed)
        solution, seconds = run_plan(*workload, time_limit=1.0)
        greedy, tree, longer = (
            run_plan(*workload, solver=solver, time_limit=arguments.long_time_limit)[0].expected_loss
            for solver in ("greedy", "tree", "auto")
        )
        loss, operator_count = solution.expected_loss, len(solution.clusters)
        repair_ms = measure_domain_failures(*workload, solution.clusters)["worst ms"]
        yield {
            "workload": name,
            "seed": seed,
            "operators": operator_count,
            "auto %": 100 * loss,
            "auto / greedy": loss / greedy,
            "auto / tree": loss / tree,
            "auto / longer": loss / longer,
            "auto / bound": loss / solution.lower_bound,
            "seconds": seconds,
            "repair ms": repair_ms,
            "missed": list_missed(
                loss=loss <= min(greedy, tree, 1.02 * longer),
                longer=longer <= loss,
                bound=loss <= 1.5 * solution.lower_bound,
                repair=repair_ms <= 100 * operator_count / 3000,
            ),
        }


def sample_tree_shortfall(pipeline: Pipeline, inventory: Inventory, clusters: np.ndarray, sample_count: int) -> float:
    """Return the share of independent samples in which the first output, a tree, is short. Shares no solver code."""
    risks = [*inventory.clusters, *inventory.failure_domains]
    columns, values = (
        {risk.name: index for index, risk in enumerate(risks)},
        {item.name: item.value for item in pipeline.sources},
    )
    operators = {
        item.name: (item, inventory.clusters[index]) for item, index in zip(pipeline.operators, clusters, strict=True)
    }
    weights, stack = defaultdict(float), [(pipeline.outputs[0].operator, frozenset())]
    while stack:
        name, crossed = stack.pop()
        operator, cluster = operators[name]
        crossed |= {columns[risk] for risk in (cluster.name, *cluster.domains)}
        weights[crossed] += sum(values[source] for source in operator.sources)
        stack += [(child, crossed) for child in operator.inputs]
    cuts = np.array([[column in crossed for crossed in weights] for column in range(len(risks))], np.float32)
    shares, generator, count = np.array(list(weights.values())) / sum(weights.values()), np.random.default_rng(1), 0
    for _ in range(sample_count // 50_000):
        is_failed = generator.random((50_000, len(risks))) < [risk.failure_probability for risk in risks]
        is_failed = is_failed[is_failed @ (cuts @ shares) > 1 - TARGET_COVERAGE - 1e-9]
        count += np.count_nonzero((is_failed.astype(np.float32) @ cuts == 0) @ shares < TARGET_COVERAGE)
    return count / sample_count


def measure_shortfall(arguments: argparse.Namespace) -> Iterator[Row]:
    ratios = []
    for seed in arguments.seeds:
        pipeline, inventory = make_reference_workload(seed)
        targeted = replace(pipeline, target_coverage=TARGET_COVERAGE)
        plain, _ = run_plan(pipeline, inventory, time_limit=4.0)
        solution, seconds = run_plan(targeted, inventory, time_limit=4.0)
        before, after = (
            sample_tree_shortfall(pipeline, inventory, item.clusters, 2_000_000) for item in (plain, solution)
        )
        problem, start = Problem([build_graph(pipeline)], inventory), time.perf_counter()
        reported = estimate_shortfall(problem, solution.clusters, problem.capacities, TARGET_COVERAGE).until_repair
        report_seconds, loss_ratio = time.perf_counter() - start, solution.expected_loss / plain.expected_loss
        ratios.append(after / before)
        yield {
            "seed": seed,
            "without %": 100 * before,
            "with %": 100 * after,
            "ratio": ratios[-1],
            "mean ratio so far": statistics.mean(ratios),
            "loss ratio": loss_ratio,
            "seconds": seconds,
            "reported / sampled": reported / after,
            "report seconds": report_seconds,
            "missed": list_missed(
                mean=len(ratios) < len(arguments.seeds) or statistics.mean(ratios) <= 0.5,
                loss=loss_ratio <= 1.15,
                report=abs(reported / after - 1) <= 0.05 and report_seconds < 1,
            ),
        }


def measure_capacity(arguments: argparse.Namespace) -> Iterator[Row]:
    for seed, regional, has_resources in itertools.product(arguments.seeds, (False, True), (False, True)):
        workload = make_reference_workload(seed, utilization=0.9 if regional else 0.7, regional=regional)
        workload, start = add_machine_resources(*workload, seed) if has_resources else workload, time.perf_counter()
        plan = plan_capacity(*workload, survive=2, kind="region" if regional else "power")
        seconds = time.perf_counter() - start
        ratios = {name: amount / plan.lower_bound.get(name, 1e-9) for name, amount in plan.total.items()}
        yield {
            "seed": seed,
            "regional": regional,
            "added / bound": ", ".join(f"{name} {ratio:.3f}" for name, ratio in ratios.items()),
            "seconds": seconds,
            "missed": list_missed(bound=max(ratios.values(), default=1) <= 1.02, time=seconds <= 10),
        }


def iterate_families(arguments: argparse.Namespace) -> Iterator[tuple[str, int, Pipeline, Inventory]]:
    for seed in arguments.seeds:
        for name in arguments.families:
            yield name, seed, *make_workload(name, seed, arguments.scale)
        if arguments.grid:
            pipeline = load_pipeline(arguments.grid)
            yield "grid", seed, pipeline, make_inventory(np.random.default_rng(seed), pipeline)


def measure_families(arguments: argparse.Namespace) -> Iterator[Row]:
    for name, seed, pipeline, inventory in iterate_families(arguments):
        best_known = run_plan(pipeline, inventory, time_limit=arguments.long_time_limit)[0].expected_loss
        gap_target = 2.0 if name in FAMILIES and FAMILIES[name].has_shared_leaves else 1.25
        row = measure_quality(pipeline, inventory, arguments.scale, best_known, gap_target, seed)
        yield {"workload": name, "seed": seed} | row


def measure_scatter(problem: Problem, previous: np.ndarray, clusters: np.ndarray) -> tuple[int, float]:
    """Return the new connections from a cluster to a consumer on another, and the clusters per moved sibling group."""
    inputs = problem.topology.input_operators
    consumers = np.repeat(np.arange(problem.operator_count), np.diff(problem.topology.input_offsets))
    is_moved = (clusters != previous) & (clusters != SHED)
    is_new = (is_moved[inputs] | is_moved[consumers]) & (np.minimum(clusters[inputs], clusters[consumers]) != SHED)
    pairs, is_sibling = consumers * problem.cluster_count + clusters[inputs], (is_moved & problem.is_leaf)[inputs]
    connection_count = len(np.unique(pairs[is_new & (clusters[inputs] != clusters[consumers])]))
    return connection_count, len(np.unique(pairs[is_sibling])) / max(1, len(np.unique(consumers[is_sibling])))


def make_reference_workload(
    seed: int, scale: int = 1, utilization: float = 0.7, regional: bool = False
) -> tuple[Pipeline, Inventory]:
    return make_grid_workload(
        seed,
        source_count=40_000 * scale,
        readings_per_second=2_000_000 * scale,
        operator_count=3_000 * scale,
        cluster_count=60 * scale,
        utilization=utilization,
        regional=regional,
    )


def measure_domain_failures(pipeline: Pipeline, inventory: Inventory, previous: np.ndarray | None = None) -> Row:
    scale = len(inventory.clusters) // 60
    problem = Problem([build_graph(pipeline)], inventory)
    if previous is None:
        previous = planner.plan(problem, time_limit=1.0 if scale == 1 else 5.0).clusters
    durations, moved_shares, kept_values, shedding_utilizations = [], [0.0], [], []
    scatters, losses = [], []
    for domain in inventory.failure_domains:
        if domain.kind != "power":
            continue
        capacities = problem.capacities.copy()
        capacities[inventory.find_clusters(domain.name)] = 0
        start = time.perf_counter()
        clusters = planner.repair(problem, previous, capacities)
        durations.append(1000 * (time.perf_counter() - start))
        check_placement(pipeline, inventory, clusters, capacities)
        kept_values.append(compute_live_value(problem, clusters != SHED))
        scatters.append(measure_scatter(problem, previous, clusters))
        losses.append(compute_expected_loss(problem, clusters))
        if (clusters == SHED).any():
            shedding_utilizations.append(problem.compute_loads(clusters).sum() / capacities.sum())
        else:
            moved_shares.append(np.mean((clusters != previous) & (capacities[previous] > 0)))
    return {
        "median ms": statistics.median(durations),
        "worst ms": max(durations),
        "most survivors moved %": 100 * max(moved_shares),
        "most new connections": max(count for count, _ in scatters),
        "most clusters per sibling group": max(ratio for _, ratio in scatters),
        "mean loss %": 100 * statistics.mean(losses),
        "least value kept %": 100 * min(kept_values),
        "least capacity in use when shedding %": 100 * min(shedding_utilizations) if shedding_utilizations else "",
        "missed": list_missed(
            time=max(durations) <= 100 * scale,
            moves=max(moved_shares) <= 0.1,
            shedding=problem.allowed_classes.any() or min(shedding_utilizations, default=1.0) >= 0.97,
        ),
    }


def measure_repair(arguments: argparse.Namespace) -> Iterator[Row]:
    for seed in arguments.seeds:
        for utilization in (0.7, 0.8, 0.97):
            workload = make_reference_workload(seed, arguments.scale, utilization)
            yield {"workload": f"reference at {utilization:.0%}", "seed": seed} | measure_domain_failures(*workload)
    for name, seed, *workload in iterate_families(arguments):
        yield {"workload": name, "seed": seed} | measure_domain_failures(*workload)


def measure_packing(arguments: argparse.Namespace) -> Iterator[Row]:
    for utilization, shape in itertools.product((0.99, 0.995), PACKING_SHAPES):
        durations, refused_count = [], 0
        for seed, allowed_count in itertools.product(arguments.seeds, (None, 2, 5, 15)):
            problem, start = plant_problem(seed, *shape, allowed_count, utilization), time.perf_counter()
            try:
                run_plan(problem.graphs[0].pipeline, problem.inventory, solver="spread", time_limit=0.05)
            except PlacementRefusedError:
                refused_count += 1
            durations.append(time.perf_counter() - start)
        yield {
            "utilization": utilization,
            "clusters": shape[0],
            "operators per cluster": shape[1],
            "problems": len(durations),
            "refused": refused_count,
            "longest seconds": max(durations),
            "missed": list_missed(refusals=refused_count == 0 or utilization > 0.99),
        }


def export_model(problem: Problem, start: np.ndarray) -> dict:
    """Return the input of outside_solvers.py. A node is a path from an output: (operator, parent node, weight)."""
    topology, nodes = problem.topology, []
    stack = [(int(output), -1, topology.output_coefficients[output]) for output in np.flatnonzero(topology.is_output)]
    while stack:
        operator, parent, coefficient = stack.pop()
        inputs = topology.input_operators[topology.input_offsets[operator] : topology.input_offsets[operator + 1]]
        stack += [(child, len(nodes), coefficient) for child in inputs.tolist()]
        nodes.append((operator, parent, coefficient * topology.leaf_values[operator]))
    return {
        "demands": problem.demands.tolist(),
        "capacities": problem.capacities.tolist(),
        "allowed": [np.flatnonzero(problem.allowed_masks[index]).tolist() for index in problem.allowed_classes],
        "cluster_risks": problem.cluster_risks.tolist(),
        "hazards": problem.risk_hazards.tolist(),
        "nodes": nodes,
        "start": start.tolist(),
    }


def run_peer(arguments: argparse.Namespace, solver: str, model: dict, time_limit: float) -> dict:
    interpreter = [arguments.peer_python] if arguments.peer_python else ["uv", "run", "--script"]
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(model, file)
        file.flush()
        command = [*interpreter, Path(__file__).with_name("outside_solvers.py"), solver, file.name, str(time_limit)]
        process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(f"{solver} exited with status {process.returncode}: {process.stderr[-2000:]}")
    return json.loads(process.stdout.splitlines()[-1])


def measure_peers(arguments: argparse.Namespace) -> Iterator[Row]:
    for seed in arguments.seeds:
        pipeline, inventory = make_grid_workload(seed=seed)
        problem = Problem([build_graph(pipeline)], inventory)
        for solver in ("auto", arguments.peer_start):
            solution, seconds = run_plan(pipeline, inventory, solver=solver, time_limit=1.0)
            yield {"solver": f"{solver}, 1 s", "seed": seed, "loss %": 100 * solution.expected_loss, "seconds": seconds}
        model = export_model(problem, solution.clusters)
        for solver in ("cp-sat", "rebalancer"):
            for time_limit in (1.0, arguments.long_time_limit):
                result, loss = run_peer(arguments, solver, model, time_limit), "no solution"
                if result["clusters"] is not None:
                    check_placement(pipeline, inventory, np.array(result["clusters"]), problem.capacities)
                    loss = 100 * compute_expected_loss(problem, result["clusters"])
                label = f"{solver} from {arguments.peer_start}, {time_limit:g} s"
                yield {"solver": label, "seed": seed, "loss %": loss, "seconds": result["solve_seconds"]}


SECTIONS = {
    "reference": measure_reference,
    "families": measure_families,
    "workflows": measure_workflows,
    "shortfall": measure_shortfall,
    "capacity": measure_capacity,
    "repair": measure_repair,
    "packing": measure_packing,
    "peers": measure_peers,
}


def print_table(rows: Iterator[Row]) -> int:
    """Print each row as soon as it is measured, and return how many missed a target."""
    missed_count = 0
    for index, row in enumerate(rows):
        if index == 0:
            print("|", " | ".join(row), "|\n" + "|---" * len(row) + "|")
        cells = [f"{value:.3f}" if isinstance(value, float) else str(value) for value in row.values()]
        print("|", " | ".join(cells), "|", flush=True)
        missed_count += bool(row.get("missed"))
    return missed_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sections", nargs="+", choices=SECTIONS)
    parser.add_argument("--workflows", nargs="*", choices=WORKFLOWS, default=list(WORKFLOWS), metavar="WORKFLOW")
    parser.add_argument("--grid", type=Path, help="a pipeline file with a real grid topology")
    parser.add_argument("--families", nargs="*", choices=FAMILIES, default=list(FAMILIES), metavar="FAMILY")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="tune only on seeds below 100")
    parser.add_argument("--scale", type=int, choices=(1, 10), default=1, help="for reference, families and repair")
    parser.add_argument("--long-time-limit", type=float, default=10.0, help="for the best known and for the peers")
    parser.add_argument("--peer-python", type=Path, help="an interpreter that has ortools and rebalancer")
    parser.add_argument("--peer-start", choices=("greedy", "spread"), default="greedy")
    arguments = parser.parse_args()
    planner.warm_up()
    missed_count = 0
    for section in arguments.sections:
        print(f"\n## {section}, {len(os.sched_getaffinity(0))} cores\n")
        missed_count += print_table(SECTIONS[section](arguments))
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
