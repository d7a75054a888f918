"""Compares rebalancing in bounded steps with one search that may move every operator.

    taskset -c 0-1 python -m benchmarks.placement.rebalance [--scale 10] [--seeds N ...] [--families FAMILY ...]

A planned pipeline loses a machine, regains it, loses the root's power domain and regains it. Each method continues from
its own placement: it repairs, and rebalances with a placer's default time limit and threads. The steps repeat until
`rebalance` returns None. Losses exclude the value that is shed. Prints a Markdown table, and exits with status 1 if a
step exceeds the move limit or the steps end more than 2% above the unbounded search.
"""

import argparse
import sys
from collections.abc import Iterator
from time import perf_counter

import numpy as np

from benchmarks.placement.quality import Row, check_placement, list_missed, make_reference_workload, print_table
from benchmarks.placement.workloads import FAMILIES, make_workload
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.solver import planner
from ridethrough.solver.greedy import find_root
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, Problem, count_moves
from ridethrough.solver.search.anytime import search_placement
from ridethrough.solver.search.budget import Budget

TIME_LIMIT_S = 1.0
THREAD_COUNT = 2


def list_events(problem: Problem, clusters: np.ndarray) -> dict[str, np.ndarray]:
    """Return the live capacities after each event."""
    inventory = problem.inventory
    without_machine, without_domain = problem.capacities.copy(), problem.capacities.copy()
    without_machine[clusters[0]] -= without_machine[clusters[0]] // inventory.clusters[clusters[0]].machines
    root_domains = inventory.clusters[clusters[find_root(problem, clusters != SHED)]].domains
    for domain in inventory.failure_domains:
        if domain.kind == "power" and domain.name in root_domains:
            without_domain[inventory.find_clusters(domain.name)] = 0
    return {
        "machine lost": without_machine,
        "machine returned": problem.capacities,
        "domain lost": without_domain,
        "domain returned": problem.capacities,
    }


def compute_running_loss(problem: Problem, clusters: np.ndarray) -> float:
    return compute_expected_loss(problem, clusters) - (1.0 - compute_live_value(problem, clusters != SHED))


def rebalance_unbounded(problem: Problem, clusters: np.ndarray, capacities: np.ndarray) -> np.ndarray:
    options = {"seed": 0, "thread_count": THREAD_COUNT, "previous": clusters, "incumbent": clusters}
    return search_placement(problem, capacities, clusters != SHED, Budget(perf_counter() + TIME_LIMIT_S), **options)


def measure_events(pipeline: Pipeline, inventory: Inventory) -> Iterator[Row]:
    problem = Problem([build_graph(pipeline)], inventory)
    options = {"time_limit": TIME_LIMIT_S, "thread_count": THREAD_COUNT}
    stepped = unbounded = planner.plan(problem, **options).clusters
    for index, (event, capacities) in enumerate(list_events(problem, stepped).items()):
        repaired = planner.repair(problem, unbounded, capacities)
        unbounded = rebalance_unbounded(problem, repaired, capacities)
        reference_loss = compute_running_loss(problem, unbounded)
        stepped, move_counts = planner.repair(problem, stepped, capacities), []
        repair_ratio = compute_running_loss(problem, stepped) / reference_loss
        while step := planner.rebalance(problem, stepped, capacities, seed=1000 * index + len(move_counts), **options):
            check_placement(pipeline, inventory, step.clusters, capacities)
            move_counts.append(count_moves(stepped, step.clusters))
            stepped = step.clusters
        ratio, largest_step = compute_running_loss(problem, stepped) / reference_loss, max(move_counts, default=0)
        yield {
            "event": event,
            "unbounded moves": count_moves(repaired, unbounded),
            "unbounded loss %": 100 * reference_loss,
            "steps": len(move_counts),
            "largest step": largest_step,
            "total moves": sum(move_counts),
            "repair / unbounded": repair_ratio,
            "steps / unbounded": ratio,
            "missed": list_missed(moves=largest_step <= planner.STEP_MOVE_LIMIT, loss=ratio <= 1.02),
        }


def measure_workloads(arguments: argparse.Namespace) -> Iterator[Row]:
    for seed in arguments.seeds:
        for utilization in arguments.utilizations:
            for row in measure_events(*make_reference_workload(seed, arguments.scale, utilization)):
                yield {"workload": f"reference at {utilization:.0%}", "seed": seed} | row
        for family in arguments.families:
            for row in measure_events(*make_workload(family, seed, arguments.scale)):
                yield {"workload": family, "seed": seed} | row


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", nargs="+", type=int, default=[101], help="tune only on seeds below 100")
    parser.add_argument("--scale", type=int, choices=(1, 10), default=1)
    parser.add_argument("--utilizations", nargs="*", type=float, default=[0.5, 0.7, 0.97])
    parser.add_argument("--families", nargs="*", choices=FAMILIES, default=[], metavar="FAMILY")
    arguments = parser.parse_args()
    planner.warm_up(("auto",))
    return 1 if print_table(measure_workloads(arguments)) else 0


if __name__ == "__main__":
    sys.exit(main())
