"""Small problems, and checks and scores of their pairs by enumeration, which share no code with the solver."""

import itertools
from collections import Counter

import numpy as np
from msgspec.structs import replace

from benchmarks.placement.workloads import add_machine_resources
from ridethrough.model.graph import build_graph
from ridethrough.solver.joint.planner import plan_pair
from ridethrough.solver.problem import Problem
from ridethrough.testbed.workload import make_grid_workload
from tests.solver.small_problems import list_paths, make_problem

NO_TIME_LIMIT = 1e9


def find_shared(problem, pairs):
    """`pairs` is [..., epoch, operator]."""
    is_shared = pairs[..., 0, :] == pairs[..., 1, :]
    for graph, offset in zip(problem.graphs, problem.operator_offsets, strict=False):
        for index in graph.topological_order:
            for child in graph.input_operators[graph.input_offsets[index] : graph.input_offsets[index + 1]]:
                is_shared[..., offset + index] &= is_shared[..., offset + child]
    return is_shared


def assert_valid_pair(problem, pair, capacities):
    """Check `allowed`, and each cluster's and machine's capacity over both epochs."""
    operators = [operator for graph in problem.graphs for operator in graph.pipeline.operators]
    is_shared, loads = find_shared(problem, pair.clusters), Counter()
    assert np.array_equal(*(pair.clusters < 0))
    assert (pair.machines is None) == (not problem.resource_names)
    assert pair.machines is None or np.array_equal(*pair.machines[:, is_shared])
    for epoch, index in np.argwhere((pair.clusters >= 0) & [np.ones_like(is_shared), ~is_shared]):
        operator, cluster_index = operators[index], pair.clusters[epoch, index]
        cluster = problem.inventory.clusters[cluster_index]
        assert capacities[cluster_index] > 0
        assert operator.allowed is None or {cluster.name, *cluster.domains} & set(operator.allowed)
        loads[cluster_index, None, "units"] += operator.units
        for name in problem.resource_names if isinstance(operator.demand, dict) else ():
            assert 0 <= pair.machines[epoch, index] < cluster.machines
            loads[cluster_index, pair.machines[epoch, index], name] += operator.demand.get(name, 0)
    for (index, machine, name), load in loads.items():
        cluster = problem.inventory.clusters[index]
        if machine is None:
            assert load <= cluster.units * int(capacities[index]) // int(problem.capacities[index])
        else:
            assert load <= cluster.capacity.get(name, 0) / cluster.machines + 1e-9


def list_single_failures(problem):
    inventory = problem.inventory
    risks = (*inventory.clusters, *inventory.failure_domains)
    return np.array([np.isin(range(problem.cluster_count), inventory.find_clusters(risk.name)) for risk in risks])


def enumerate_coverages(problem, placements, is_down):
    """Return, for each pipeline, the array [output, placement, scenario]. `is_down` is [scenario, cluster]."""
    is_up, coverages = np.pad(~is_down, ((0, 0), (0, 1))).T, []
    for graph, offset in zip(problem.graphs, problem.operator_offsets, strict=False):
        values, rows = np.bincount(graph.edge_leaves, graph.source_values[graph.edge_sources]), []
        for output in graph.output_operators:
            paths = list_paths(graph, [output])
            is_live = [is_up[placements[:, offset + path]].all(axis=1) for path in paths]
            rows.append(np.average(is_live, axis=0, weights=[values[path[-1]] for path in paths]))
        coverages.append(np.array(rows))
    return coverages


def enumerate_worst_cases(problem, pair):
    coverages = enumerate_coverages(problem, pair, list_single_failures(problem))
    return [outputs[0].max(axis=0).min() for outputs in coverages]


def enumerate_pair_losses(problem, pair):
    """Return each pipeline's expected loss as a sum over every failure state."""
    inventory = problem.inventory
    probabilities = np.array([risk.failure_probability for risk in (*inventory.clusters, *inventory.failure_domains)])
    states = np.array(list(itertools.product([False, True], repeat=len(probabilities))))
    weights = np.where(states, probabilities, 1 - probabilities).prod(axis=1)
    coverages = enumerate_coverages(problem, pair, states @ list_single_failures(problem))
    return [
        1 - np.average(outputs.max(axis=1) @ weights, weights=graph.output_weights)
        for graph, outputs in zip(problem.graphs, coverages, strict=True)
    ]


def enumerate_valid_worst_cases(problem, placements, capacities):
    """Return the array [pair, pipeline] of the worst cases of all valid pairs of `placements`."""
    indices = np.column_stack(np.triu_indices(len(placements)))
    pairs = placements[indices]
    demands = np.stack([np.ones_like(pairs[:, 0]), ~find_shared(problem, pairs)], axis=1) * problem.demands
    for cluster, capacity in enumerate(capacities):
        fits = ((pairs == cluster) * demands).sum(axis=(1, 2)) <= capacity
        indices, pairs, demands = indices[fits], pairs[fits], demands[fits]
    coverages = enumerate_coverages(problem, placements, list_single_failures(problem))
    return np.column_stack([outputs[0][indices].max(axis=1).min(axis=1) for outputs in coverages])


def make_roomy_problem(seed):
    """Return `make_problem` with up to twice the capacity, so that many cases have room for a standby."""
    (problem, capacities), factor = make_problem(seed), np.random.default_rng(seed).choice([1, 1.5, 2])
    clusters = tuple(replace(item, capacity=int(item.capacity * factor)) for item in problem.inventory.clusters)
    problem = Problem(problem.graphs, replace(problem.inventory, clusters=clusters))
    return problem, problem.capacities * (capacities > 0)


def make_grid(seed, utilization=0.7, *, has_resources=False):
    """Return the reference workload with 200 operators on 10 clusters."""
    sizes = {"source_count": 1000, "readings_per_second": 50_000, "operator_count": 200, "cluster_count": 10}
    pipeline, inventory = make_grid_workload(seed, utilization=utilization, **sizes)
    if has_resources:
        pipeline, inventory = add_machine_resources(pipeline, inventory, seed, machine_count=2)
    return Problem([build_graph(pipeline)], inventory)


def plan_without_time_limit(problem, capacities=None, **options):
    """A small problem ends after a fixed number of sweeps, so the result does not depend on the machine's speed."""
    solution = plan_pair(problem, capacities, time_limit=NO_TIME_LIMIT, **options)
    assert_valid_pair(problem, solution.pair, problem.capacities if capacities is None else capacities)
    return solution
