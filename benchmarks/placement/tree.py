"""Checks the guarantees of the `tree` solver against `exact` on random small trees.

    python -m benchmarks.placement.tree [--count N] [--first-seed N] [--processes N]

Exits with status 1 if a guarantee of journal/solver-guarantees.md is violated.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from ridethrough.model.errors import PlacementRefusedError
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.solver.exact import solve_exact
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.problem import Problem
from ridethrough.solver.tree import solve_tree


class Comparison(NamedTuple):
    """Each ratio is the loss of `tree` over the lower bound of `exact`, which is the optimum if `is_optimal`."""

    height: int
    is_optimal: bool
    equal_capacity_ratio: float | None  # None if `tree` left an operator unplaced
    height_guarantee_ratio: float
    constant_guarantee_ratio: float  # the worst over the branch demand limits


def make_tree_problem(generator: np.random.Generator, operator_count: int, cluster_count: int, height: int) -> Problem:
    """Return a tree of at most `height` whose root is operator 0 and in which a parent has a lower index."""
    inputs: list[list[str]] = [[] for _ in range(operator_count)]
    depths, parents = [0], [0]
    chain_probability = generator.choice([0.0, 0.5, 0.9])
    for index in range(1, operator_count):
        parent = parents[-1 if generator.random() < chain_probability else generator.integers(len(parents))]
        inputs[parent].append(f"o{index}")
        depths.append(depths[parent] + 1)
        if depths[index] < height:
            parents.append(index)
    demands = generator.integers(1, generator.choice([2, 2, 5]), operator_count).tolist()
    operators = tuple(
        Operator(f"o{index}", "aggregate", demands[index], () if names else (f"s{index}",), tuple(names))
        for index, names in enumerate(inputs)
    )
    sigma = generator.choice([0.0, 1.0, 3.0])
    sources = tuple(Source(leaf.sources[0], generator.lognormal(0, sigma)) for leaf in operators if leaf.sources)
    pipeline = Pipeline(
        name="tree", window_ms=1000, deadline_ms=1000, sources=sources, operators=operators, outputs=(Output("o0"),)
    )
    probabilities = iter((0.1 * generator.choice([0.5, 0.001]) ** generator.random(cluster_count + 3)).tolist())
    domains = [FailureDomain(name=f"d{index}", failure_probability=next(probabilities)) for index in range(3)]
    capacities = sum(demands) * generator.uniform(1.0, 1.4) * generator.dirichlet(np.full(cluster_count, 5.0))
    clusters = [
        Cluster(
            name=f"c{index}",
            machines=1,
            capacity=1 + int(capacity),
            failure_probability=next(probabilities),
            domains=tuple(domain.name for domain in domains if generator.random() < 0.3),
        )
        for index, capacity in enumerate(capacities)
    ]
    return Problem([build_graph(pipeline)], Inventory(failure_domains=tuple(domains), clusters=tuple(clusters)))


def find_heaviest_path(problem: Problem, values: np.ndarray) -> int:
    """Return the largest sum of `values` over a path, without the root."""
    sums = np.zeros(problem.operator_count, np.int64)
    for operator in range(1, problem.operator_count):
        sums[operator] = sums[problem.primary_consumers[operator]] + values[operator]
    return int(sums.max())


def compute_spare_capacities(problem: Problem, root_cluster: int, branch_demand_limit: int | None) -> np.ndarray:
    """Return the capacity that a guarantee assumes to be free: the height guarantee's if the limit is None."""
    if branch_demand_limit is None:
        group_demand_limit, is_trunk = problem.demands.max(), np.zeros(problem.operator_count, bool)
    else:
        group_demand_limit, is_trunk = branch_demand_limit, problem.subtree_demands > branch_demand_limit
    spare = np.full(problem.cluster_count, group_demand_limit - 1)
    spare[root_cluster] += (problem.demands * is_trunk)[1:].sum()
    spare[root_cluster] += find_heaviest_path(problem, problem.demands * ~is_trunk)
    return spare


def compare_with_exact(seed: int, max_operator_count: int = 16) -> Comparison | None:
    """Return None if the problem of this seed has no valid placement."""
    generator = np.random.default_rng(seed)
    operator_count, cluster_count = int(generator.integers(5, max_operator_count + 1)), int(generator.integers(2, 7))
    problem = make_tree_problem(generator, operator_count, cluster_count, generator.choice([1, 2, 2, 3, 8]))
    try:
        exact = solve_exact(problem, problem.capacities, time_limit=300)
    except PlacementRefusedError:
        return None

    def compute_ratio(branch_demand_limit: int | None) -> float:
        capacities = problem.capacities + compute_spare_capacities(problem, exact.clusters[0], branch_demand_limit)
        return compute_expected_loss(problem, solve_tree(problem, capacities, time_limit=0)) / exact.lower_bound

    clusters = solve_tree(problem, problem.capacities, time_limit=300)
    is_complete = problem.find_runnable(clusters, problem.capacities).all()
    return Comparison(
        height=find_heaviest_path(problem, np.ones(operator_count, np.int64)),
        is_optimal=exact.lower_bound == compute_expected_loss(problem, exact.clusters),
        equal_capacity_ratio=compute_expected_loss(problem, clusters) / exact.lower_bound if is_complete else None,
        height_guarantee_ratio=compute_ratio(None),
        constant_guarantee_ratio=max(compute_ratio(limit) for limit in (1, 2, 4, 8)),
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--count", type=int, default=5000)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
        rows = [row for row in executor.map(compare_with_exact, seeds, chunksize=10) if row]
    print(f"{len(rows)} feasible trees, {sum(row.is_optimal for row in rows)} solved to proven optimality\n")
    print("| Height | Trees | Height guarantee, worst | Constant guarantee, worst | Equal capacity: median | worst |")
    print("|---|---|---|---|---|---|")
    for height in sorted({row.height for row in rows}):
        selected = [row for row in rows if row.height == height]
        ratios = [row.equal_capacity_ratio for row in selected if row.equal_capacity_ratio is not None]
        print(
            f"| {height} | {len(selected)} | {max(row.height_guarantee_ratio for row in selected):.3f} "
            f"| {max(row.constant_guarantee_ratio for row in selected):.3f} "
            f"| {np.median(ratios):.3f} | {max(ratios):.3f} |"
        )
    violation_count = sum(
        row.height_guarantee_ratio > row.height + 1e-9 or row.constant_guarantee_ratio > np.e for row in rows
    )
    print(f"\nIncomplete at equal capacity: {sum(row.equal_capacity_ratio is None for row in rows)}")
    print(f"Violations: {violation_count}")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
