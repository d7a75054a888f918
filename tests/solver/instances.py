"""Problems with known properties, and checks of a placement that share no code with the solver."""

import functools
import itertools

import msgspec
import numpy as np

from benchmarks.placement.workloads import make_workload
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.solver.problem import Problem
from tests.solver.small_problems import list_paths


def make_star(demands, values=None, *, allowed=None, name="star", weight=1.0):
    """Return leaves with the given demands under one root of demand 1, which is the last operator."""
    values = [1.0] * len(demands) if values is None else values
    leaves = [
        Operator(f"leaf-{i}", "aggregate", int(demand), sources=(f"s{i}",), allowed=allowed and allowed[i])
        for i, demand in enumerate(demands)
    ]
    return Pipeline(
        name=name,
        window_ms=1000,
        deadline_ms=1000,
        weight=weight,
        sources=tuple(Source(f"s{i}", float(value)) for i, value in enumerate(values)),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=tuple(leaf.name for leaf in leaves))),
        outputs=(Output("root"),),
    )


def make_layers(width, depth):
    """Return `depth` fully connected layers under one output: `width ** depth` paths."""
    star = make_star([1] * width, range(1, width + 1))
    operators = list(star.operators[:-1])
    for level in range(depth):
        inputs = tuple(operator.name for operator in operators[-width:])
        count = width if level < depth - 1 else 1
        operators += [Operator(f"level-{level}-{i}", "anomaly", 1, inputs=inputs) for i in range(count)]
    return msgspec.structs.replace(star, operators=tuple(operators), outputs=(Output(operators[-1].name),))


def make_clusters(capacities, domain_count=2):
    """Return clusters c0, c1, ... with ascending failure probabilities, assigned to the domains in turn."""
    return Inventory(
        failure_domains=tuple(FailureDomain(name=f"d{i}", failure_probability=0.01) for i in range(domain_count)),
        clusters=tuple(
            Cluster(
                name=f"c{i}",
                machines=1,
                capacity=int(capacity),
                failure_probability=0.002 * (i + 1),
                domains=(f"d{i % domain_count}",),
            )
            for i, capacity in enumerate(capacities)
        ),
    )


def build_problem(inventory, *pipelines):
    return Problem([build_graph(pipeline) for pipeline in pipelines], inventory)


@functools.cache
def build_family(family, seed=7):
    pipeline, inventory = make_workload(family, seed)
    return build_problem(inventory, pipeline)


def plant_problem(seed, cluster_count, operators_per_cluster, allowed_count=None, utilization=0.97):
    """Return a feasible problem: the capacities and `allowed` lists are derived from a hidden placement."""
    generator = np.random.default_rng(seed)
    homes = np.repeat(np.arange(cluster_count), operators_per_cluster)
    demands = 1 + (200 * generator.lognormal(0, generator.choice([0.2, 0.6, 1.5]), len(homes))).astype(int)
    allowed = allowed_count and [
        tuple(f"c{i}" for i in {home, *generator.integers(cluster_count, size=allowed_count - 1)}) for home in homes
    ]
    pipeline = make_star(demands, generator.lognormal(0, 1, len(homes)), allowed=allowed)
    return build_problem(make_clusters(np.bincount(homes, demands) / utilization + 1), pipeline)


def fail_clusters(problem, *names):
    capacities = problem.capacities.copy()
    for name in names:
        capacities[problem.inventory.find_clusters(name)] = 0
    return capacities


def assert_valid(problem, clusters, capacities):
    """Check capacities, `allowed`, and that each placed operator has a placed input and a placed consumer."""
    loads = [0] * len(capacities)
    for graph, offset in zip(problem.graphs, problem.operator_offsets, strict=False):
        operators = graph.pipeline.operators
        placed = {
            operator.name: index for operator, index in zip(operators, clusters[offset:], strict=False) if index >= 0
        }
        consumed = {output.operator for output in graph.pipeline.outputs}
        for operator in operators:
            if operator.name in placed:
                cluster = problem.inventory.clusters[placed[operator.name]]
                loads[placed[operator.name]] += operator.demand
                assert operator.allowed is None or {cluster.name, *cluster.domains} & set(operator.allowed)
                assert operator.sources or any(name in placed for name in operator.inputs)
                consumed.update(operator.inputs)
        assert consumed >= set(placed)
    assert (np.array(loads) <= capacities).all()


def enumerate_value(problem, is_live):
    """Return the weighted share of the paths whose operators are all live."""
    qualities = []
    for graph, offset in zip(problem.graphs, problem.operator_offsets, strict=False):
        values, shares = np.bincount(graph.edge_leaves, graph.source_values[graph.edge_sources]), []
        for output in graph.output_operators:
            paths = list_paths(graph, [output])
            weights = [values[path[-1]] for path in paths]
            shares.append(np.average([is_live[offset + path].all() for path in paths], weights=weights))
        qualities.append(np.average(shares, weights=graph.output_weights))
    return np.average(qualities, weights=[graph.pipeline.weight for graph in problem.graphs])


def enumerate_loss(problem, clusters):
    """Return the expected loss as a sum over every failure state."""
    risks = (*problem.inventory.clusters, *problem.inventory.failure_domains)
    probabilities = np.array([risk.failure_probability for risk in risks])
    loss = 0.0
    for state in itertools.product([False, True], repeat=len(risks)):
        down = [-1] + [
            i for risk in itertools.compress(risks, state) for i in problem.inventory.find_clusters(risk.name)
        ]
        is_live = ~np.isin(clusters, down)
        loss += np.where(state, probabilities, 1 - probabilities).prod() * (1 - enumerate_value(problem, is_live))
    return loss
