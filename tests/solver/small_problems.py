"""Random small problems and their optimum by enumeration, which shares no code with the solver."""

import itertools

import numpy as np

from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.solver.problem import Problem


def make_pipeline(generator, operator_count, *, name="p", is_tree=False, restriction_names=(), max_demand=5):
    """Operator 0 is an output, and every other operator feeds operators with lower indices."""
    inputs = [[] for _ in range(operator_count)]
    outputs = [0]
    reach = generator.choice([1, 2, operator_count])
    for index in range(1, operator_count):
        consumer_count = 1 if is_tree else generator.choice([0, 1, 1, 1, 2, 3])
        for consumer in set(generator.integers(max(0, index - reach), index, consumer_count).tolist()):
            inputs[consumer].append(f"o{index}")
        if not is_tree and (consumer_count == 0 or generator.random() < 0.15):
            outputs.append(index)
    sigma = generator.choice([0.0, 1.0, 3.0])
    operators = [
        Operator(
            f"o{index}",
            "aggregate" if is_tree or not names else "anomaly",
            int(generator.integers(1, max_demand + 1)),
            sources=() if names else (f"s{index}",),
            inputs=tuple(names),
            allowed=tuple(generator.choice(restriction_names, 2).tolist())
            if len(restriction_names) and generator.random() < 0.4
            else None,
        )
        for index, names in enumerate(inputs)
    ]
    values = generator.lognormal(0, sigma, operator_count) * (generator.random(operator_count) > 0.15)
    for leaf in outputs:  # every output needs a source with a positive value
        while inputs[leaf]:
            leaf = int(inputs[leaf][0][1:])
        values[leaf] = values[leaf] or 1.0
    weights = [generator.lognormal() * (index == 0 or generator.random() > 0.15) for index in outputs]
    return Pipeline(
        name=name,
        window_ms=1000,
        deadline_ms=1000,
        weight=generator.lognormal(),
        sources=tuple(Source(f"s{index}", float(values[index])) for index, names in enumerate(inputs) if not names),
        operators=tuple(operators),
        outputs=tuple(Output(f"o{index}", weight) for index, weight in zip(outputs, weights, strict=True)),
    )


def make_inventory(generator, capacities):
    highest_probability = generator.choice([1e-4, 0.05, 0.05, 1.0])

    def draw_probability():
        return float(highest_probability * generator.choice([0, 1, generator.random() ** 2], p=[0.07, 0.08, 0.85]))

    domains = [
        FailureDomain(name=f"d{i}", failure_probability=draw_probability()) for i in range(generator.integers(4))
    ]
    clusters = [
        Cluster(
            name=f"c{index}",
            machines=1,
            capacity=int(capacity),
            failure_probability=draw_probability(),
            domains=tuple(domain.name for domain in domains if generator.random() < 0.5),
        )
        for index, capacity in enumerate(capacities)
    ]
    return Inventory(failure_domains=tuple(domains), clusters=tuple(clusters))


def make_problem(seed):
    """Return one or two DAGs, possibly restricted, and capacities that may include a failed cluster."""
    generator = np.random.default_rng(seed)
    cluster_count, operator_count = int(generator.integers(2, 5)), int(generator.integers(2, 8))
    names = [f"c{index}" for index in range(cluster_count)] if generator.random() < 0.4 else ()
    counts = [operator_count] if generator.random() < 0.7 else [operator_count // 2, (operator_count + 1) // 2]
    graphs = [
        build_graph(make_pipeline(generator, count, name=f"p{index}", is_tree=seed % 3 == 0, restriction_names=names))
        for index, count in enumerate(counts)
    ]
    total = sum(graph.demands.sum() for graph in graphs) * generator.uniform(1.0, 2.0)
    inventory = make_inventory(generator, 1 + total * generator.dirichlet(np.full(cluster_count, 5.0)))
    problem = Problem(graphs, inventory)
    return problem, problem.capacities * (generator.random(cluster_count) > 0.05)


def list_paths(graph, path):
    inputs = graph.input_operators[graph.input_offsets[path[-1]] : graph.input_offsets[path[-1] + 1]]
    return [full for child in inputs for full in list_paths(graph, [*path, child])] if len(inputs) else [path]


def enumerate_placements(problem):
    """Return every placement that respects `allowed`, its loads and its expected loss."""
    inventory = problem.inventory
    operators = [operator for graph in problem.graphs for operator in graph.pipeline.operators]
    names = [cluster.name for cluster in inventory.clusters]
    choices = [
        {i for name in operator.allowed or names for i in inventory.find_clusters(name)} for operator in operators
    ]
    placements = np.array(list(itertools.product(*choices)))
    loads = np.stack([(placements == cluster) @ problem.demands for cluster in range(len(names))], axis=1)
    subsets = np.arange(2 ** len(names))
    survivals = np.ones(len(subsets))
    for risk in (*inventory.clusters, *inventory.failure_domains):
        mask = sum(1 << index for index in inventory.find_clusters(risk.name))
        survivals[subsets & mask > 0] *= 1 - risk.failure_probability
    pipeline_losses = []
    for graph, offset in zip(problem.graphs, problem.operator_offsets, strict=False):
        values, output_losses = np.bincount(graph.edge_leaves, graph.source_values[graph.edge_sources]), []
        for output in graph.output_operators:
            paths = list_paths(graph, [output])
            losses = [1 - survivals[np.bitwise_or.reduce(1 << placements[:, offset + path], axis=1)] for path in paths]
            output_losses.append(np.average(losses, axis=0, weights=[values[path[-1]] for path in paths]))
        pipeline_losses.append(np.average(output_losses, axis=0, weights=graph.output_weights))
    weights = [graph.pipeline.weight for graph in problem.graphs]
    return placements, loads, np.average(pipeline_losses, axis=0, weights=weights)


def find_optimum(problem, capacities):
    """Return the least expected loss, or infinity if no valid placement exists."""
    _, loads, losses = enumerate_placements(problem)
    return losses[(loads <= capacities).all(axis=1)].min(initial=np.inf)
