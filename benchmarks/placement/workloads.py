"""Seeded workload families for the placement benchmark.

    python -m benchmarks.placement.workloads OUTPUT_DIRECTORY [FAMILY ...] [--seed N] [--scale N]

writes `OUTPUT_DIRECTORY/FAMILY/{pipeline,inventory}.json`. At scale 1 a family has about 3,000 operators and 60
clusters in 12 regions and 5 power domains. Placement depends only on a leaf's total value, so a leaf has one source.
"""

import argparse
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.placement.workflows import WORKFLOWS, build_workflow
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source

REGION_COUNT = 12
POWER_DOMAIN_COUNT = 5


class PipelineBuilder:
    """Accumulates operators. Every `add_` method returns the names of the operators that it added."""

    def __init__(self, generator: np.random.Generator, value_sigma: float) -> None:
        self.generator = generator
        self._value_sigma = value_sigma
        self._sources: list[Source] = []
        self._operators: list[Operator] = []

    def add_leaves(self, count: int, allowed: tuple[str, ...] | None = None) -> list[str]:
        names = []
        for size in self.generator.lognormal(0, 0.5, count):
            value = size * self.generator.lognormal(0, self._value_sigma)
            source = Source(f"source-{len(self._sources)}", float(value))
            names.append(f"leaf-{len(self._sources)}")
            self._sources.append(source)
            self._operators.append(
                Operator(names[-1], "aggregate", 20 + int(65 * size), sources=(source.name,), allowed=allowed)
            )
        return names

    def add_operator(
        self, inputs: Sequence[str], kind: str = "aggregate", allowed: tuple[str, ...] | None = None
    ) -> str:
        name = f"{kind}-{len(self._operators)}"
        demand = 40 + min(5 * len(inputs), 400)
        self._operators.append(Operator(name, kind, demand, inputs=tuple(inputs), allowed=allowed))
        return name

    def add_levels(self, inputs: list[str], counts: Sequence[int], allowed: tuple[str, ...] | None = None) -> list[str]:
        """Add one level of aggregates with uneven fan-in for each of `counts`, and return the last level."""
        for count in counts:
            ends = np.cumsum(split_total(self.generator, len(inputs), count, 0.4))
            groups = [inputs[start:end] for start, end in zip([0, *ends], ends, strict=False)]
            inputs = [self.add_operator(group, allowed=allowed) for group in groups]
        return inputs

    def draw_sample(self, names: Sequence[str], count: int) -> list[str]:
        return [names[index] for index in self.generator.choice(len(names), count, replace=False)]

    def build_pipeline(self, output_weights: dict[str, float]) -> Pipeline:
        return Pipeline(
            name="benchmark",
            window_ms=1000,
            deadline_ms=1000,
            sources=tuple(self._sources),
            operators=tuple(self._operators),
            outputs=tuple(Output(name, weight) for name, weight in output_weights.items()),
        )


def split_total(generator: np.random.Generator, total: int, part_count: int, sigma: float) -> np.ndarray:
    """Split `total` into `part_count` positive integers with log-normal sizes."""
    weights = generator.lognormal(0, sigma, part_count)
    return 1 + generator.multinomial(total - part_count, weights / weights.sum())


def build_balanced_tree(builder: PipelineBuilder, scale: int) -> Pipeline:
    [root] = builder.add_levels(builder.add_leaves(2700 * scale), [240 * scale, 47 * scale, 12, 1])
    return builder.build_pipeline({root: 1.0})


def build_chains(builder: PipelineBuilder, scale: int) -> Pipeline:
    """Depth 50: chains of single-input operators with one leaf at the end."""
    chains = builder.add_leaves(61 * scale)
    for _ in range(48):
        chains = [builder.add_operator([chain]) for chain in chains]
    return builder.build_pipeline({builder.add_operator(chains): 1.0})


def build_feeders(builder: PipelineBuilder, scale: int) -> Pipeline:
    """Depth 50: radial feeders, each larger than any cluster, where every stage adds its own leaves."""
    feeders = builder.add_leaves(12 * scale)
    for _ in range(48):
        feeders = [
            builder.add_operator([feeder, *builder.add_leaves(int(builder.generator.integers(1, 8)))])
            for feeder in feeders
        ]
    return builder.build_pipeline({builder.add_operator(feeders): 1.0})


def build_deep_random_tree(builder: PipelineBuilder, scale: int) -> Pipeline:
    """Depth 50: levels of equal width, where each operator feeds a random operator of the next level."""
    width = 61 * scale
    level = builder.add_leaves(width)
    for _ in range(48):
        groups: list[list[str]] = [[] for _ in range(width)]
        for name, parent in zip(level, builder.generator.integers(width, size=width), strict=True):
            groups[parent].append(name)
        level = [builder.add_operator(group) if group else builder.add_leaves(1)[0] for group in groups]
    return builder.build_pipeline({builder.add_operator(level): 1.0})


def build_binary_tree(builder: PipelineBuilder, scale: int) -> Pipeline:
    level = builder.add_leaves(1500 * scale)
    while len(level) > 1:
        level = [builder.add_operator(level[start : start + 2]) for start in range(0, len(level), 2)]
    return builder.build_pipeline({level[0]: 1.0})


def build_wide_tree(builder: PipelineBuilder, scale: int) -> Pipeline:
    groups = [builder.add_operator(builder.add_leaves(500)) for _ in range(6 * scale)]
    return builder.build_pipeline({builder.add_operator(groups): 1.0})


def build_regional_tree(builder: PipelineBuilder, scale: int) -> Pipeline:
    """Each area's leaves and districts may run only in its own region and the next one."""
    areas = []
    for index in range(REGION_COUNT):
        allowed = tuple(f"region-{(index + offset) % REGION_COUNT:02d}" for offset in (0, 1))
        districts = builder.add_levels(builder.add_leaves(225 * scale, allowed), [20 * scale], allowed)
        areas += builder.add_levels(districts, [4 * scale, 1])
    return builder.build_pipeline({builder.add_operator(areas): 1.0})


def build_forest(builder: PipelineBuilder, scale: int) -> Pipeline:
    """Four disjoint trees with different weights, as in four pipelines."""
    roots = builder.add_levels(builder.add_leaves(2700 * scale), [248 * scale, 48 * scale, 4])
    return builder.build_pipeline(dict(zip(roots, (4.0, 3.0, 2.0, 1.0), strict=True)))


def build_shared_leaves(builder: PipelineBuilder, scale: int) -> Pipeline:
    """Every leaf feeds three roll-ups with unrelated groupings."""
    leaves = builder.add_leaves(2400 * scale)
    counts = [170 * scale, 28 * scale, 1]
    roots = [builder.add_levels(builder.draw_sample(leaves, len(leaves)), counts)[0] for _ in range(3)]
    return builder.build_pipeline(dict(zip(roots, (0.5, 0.3, 0.2), strict=True)))


def build_many_paths(builder: PipelineBuilder, scale: int) -> Pipeline:
    """A roll-up, and four layers of classifiers with overlapping inputs: 650,000 paths at scale 1."""
    level = builder.add_levels(builder.add_leaves(2530 * scale), [240 * scale])
    [root] = builder.add_levels(level, [40 * scale, 1])
    for count in (100 * scale, 50 * scale, 25, 12):
        groups: list[list[str]] = [[] for _ in range(count)]
        for name in level:
            for consumer in builder.generator.choice(count, 4, replace=False):
                groups[consumer].append(name)
        level = [builder.add_operator(group, "anomaly") for group in groups if group]
    return builder.build_pipeline({root: 0.6, builder.add_operator(level, "anomaly"): 0.4})


@dataclass(frozen=True)
class Family:
    build_pipeline: Callable[[PipelineBuilder, int], Pipeline]
    utilization: float = 0.7
    value_sigma: float = 0.7
    large_clusters_fail_most: bool = False
    has_shared_leaves: bool = False


FAMILIES = {
    "deep-chains": Family(build_chains),
    "deep-feeders": Family(build_feeders),
    "deep-random": Family(build_deep_random_tree),
    "binary": Family(build_binary_tree),
    "wide": Family(build_wide_tree),
    "skewed": Family(build_balanced_tree, value_sigma=3.0),
    "tight": Family(build_balanced_tree, utilization=0.97),
    "regional": Family(build_regional_tree),
    "large-clusters-fail": Family(build_balanced_tree, large_clusters_fail_most=True),
    "forest": Family(build_forest),
    "shared-leaves": Family(build_shared_leaves, has_shared_leaves=True),
    "many-paths": Family(build_many_paths, has_shared_leaves=True),
}


def make_inventory(
    generator: np.random.Generator,
    pipeline: Pipeline,
    cluster_count: int = 60,
    utilization: float = 0.7,
    large_clusters_fail_most: bool = False,
) -> Inventory:
    def draw_probabilities(low: float, high: float, count: int) -> list[float]:
        return np.exp(generator.uniform(math.log(low), math.log(high), count)).round(6).tolist()

    power_domains = [
        FailureDomain(name=f"power-{index}", kind="power", failure_probability=probability)
        for index, probability in enumerate(draw_probabilities(0.001, 0.01, POWER_DOMAIN_COUNT))
    ]
    regions = [
        FailureDomain(name=f"region-{index:02d}", kind="region", failure_probability=probability)
        for index, probability in enumerate(draw_probabilities(0.0005, 0.005, REGION_COUNT))
    ]
    capacity_sigma = 0.8 if large_clusters_fail_most else 0.3
    demand = sum(operator.demand for operator in pipeline.operators)
    capacities = split_total(generator, math.ceil(demand / utilization), cluster_count, capacity_sigma)
    probabilities = np.array(draw_probabilities(0.001, 0.05, cluster_count))
    if large_clusters_fail_most:
        probabilities[np.argsort(capacities)] = np.sort(probabilities)
    clusters = [
        Cluster(
            name=f"cluster-{index:03d}",
            machines=20,
            capacity=int(capacities[index]),
            failure_probability=float(probabilities[index]),
            domains=tuple(domains[index * len(domains) // cluster_count].name for domains in (power_domains, regions)),
        )
        for index in range(cluster_count)
    ]
    return Inventory(failure_domains=(*power_domains, *regions), clusters=tuple(clusters))


def make_workload(family_name: str, seed: int, scale: int = 1) -> tuple[Pipeline, Inventory]:
    """`family_name` is a key of `FAMILIES` or of `WORKFLOWS`."""
    generator = np.random.default_rng([seed, *family_name.encode()])
    if family_name in WORKFLOWS:
        pipeline = build_workflow(family_name, generator, scale)
        return pipeline, make_inventory(generator, pipeline, 60 * scale)
    family = FAMILIES[family_name]
    pipeline = family.build_pipeline(PipelineBuilder(generator, family.value_sigma), scale)
    inventory = make_inventory(generator, pipeline, 60 * scale, family.utilization, family.large_clusters_fail_most)
    return pipeline, inventory


def add_machine_resources(
    pipeline: Pipeline, inventory: Inventory, seed: int, machine_count: int = 4
) -> tuple[Pipeline, Inventory]:
    """Give every operator `cpu` and `memory_mib` that differ from its `units`, and use 70% and 65% of the fleet's."""
    generator, units = np.random.default_rng(seed), np.array([operator.units for operator in pipeline.operators])
    cpu = (0.002 * units * generator.lognormal(0, 0.4, len(units))).round(3)
    memory = np.ceil(50 * generator.lognormal(0, 0.6, len(units)))
    operators = [
        msgspec.structs.replace(operator, demand={"units": operator.units, "cpu": amounts[0], "memory_mib": amounts[1]})
        for operator, *amounts in zip(pipeline.operators, cpu.tolist(), memory.tolist(), strict=True)
    ]
    total_units, clusters = sum(cluster.units for cluster in inventory.clusters), []
    for cluster in inventory.clusters:
        share = cluster.units / total_units
        capacity = {"cpu": round(share * float(cpu.sum()) / 0.7, 2), "memory_mib": int(share * memory.sum() / 0.65)}
        clusters.append(
            msgspec.structs.replace(cluster, machines=machine_count, capacity={"units": cluster.units, **capacity})
        )
    return msgspec.structs.replace(pipeline, operators=tuple(operators)), msgspec.structs.replace(
        inventory, clusters=tuple(clusters)
    )


def write_workload(output_directory: Path, pipeline: Pipeline, inventory: Inventory) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "pipeline.json").write_bytes(msgspec.json.encode(pipeline))
    (output_directory / "inventory.json").write_bytes(msgspec.json.encode(inventory))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("families", nargs="*", metavar="FAMILY", help=f"default: all of {', '.join(FAMILIES)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=1, help="multiplier for operators and clusters")
    arguments = parser.parse_args()
    for name in arguments.families or FAMILIES:
        write_workload(arguments.output_directory / name, *make_workload(name, arguments.seed, arguments.scale))


if __name__ == "__main__":
    main()
