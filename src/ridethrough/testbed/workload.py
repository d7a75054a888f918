"""A synthetic power-grid workload: a five-level aggregation tree with classifiers, and a fleet that can hold it.

Substations feed leaves, which roll up through districts, zones and areas to `root`. Rates, values, fan-ins and
capacities are log-normal, and failure probabilities are log-uniform. Regions cut across power domains.
"""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from ridethrough.model.arrays import compute_offsets
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND, Operator, Output, Pipeline, Source

_REGION_COUNT = 12
_POWER_DOMAIN_COUNT = 5
_CLASSIFIER_COUNT = 5
_CLASSIFIER_DEMAND = 300
_MIN_OPERATOR_COUNT = 6  # one for each of the five levels, and a classifier
_ROOT_WEIGHT = 0.8


def make_grid_workload(
    seed: int = 1,
    *,
    source_count: int = 40_000,
    readings_per_second: int = 2_000_000,
    operator_count: int = 3_000,
    cluster_count: int = 60,
    machines: int = 20,
    utilization: float = 0.7,
    regional: bool = False,
) -> tuple[Pipeline, Inventory]:
    """Return a pipeline and an inventory with exactly the given counts, determined by `seed`.

    `utilization` is total demand / total capacity. `regional` restricts each leaf to a few regions.
    """
    if operator_count < _MIN_OPERATOR_COUNT:
        raise InvalidInputError(f"operator_count is {operator_count}; it must be at least {_MIN_OPERATOR_COUNT}")
    if cluster_count < 1 or machines < 1 or not utilization > 0:
        raise InvalidInputError(f"{cluster_count=}, {machines=} and {utilization=} must all be positive")
    generator = np.random.default_rng(seed)
    region_count = min(_REGION_COUNT, cluster_count)
    leaf_count, district_count, zone_count, area_count, classifier_count = _compute_level_sizes(operator_count)
    if not leaf_count <= source_count <= readings_per_second:
        raise InvalidInputError(
            f"source_count is {source_count}; it must be at least the leaf count ({leaf_count}) "
            f"and at most readings_per_second ({readings_per_second})"
        )

    sources, leaves = _make_leaves(generator, source_count, int(readings_per_second), leaf_count)
    districts = _make_parents(generator, "district", leaves, district_count, sigma=0.5)
    zones = _make_parents(generator, "zone", districts, zone_count, sigma=0.4)
    areas = _make_parents(generator, "area", zones, area_count, sigma=0.1)
    if regional:
        leaves = _restrict_to_regions(leaves, [*zones, *districts], areas, region_count)
    aggregates = [*leaves, *districts, *zones, *areas, _make_aggregate("root", areas)]

    # In a small workload, a full-size classifier would not fit in any cluster.
    demand_per_cluster = sum(operator.units for operator in aggregates) // cluster_count
    classifier_demand = min(_CLASSIFIER_DEMAND, max(1, demand_per_cluster // 4))
    classifiers = [_make_classifier(generator, index, classifier_demand, zones) for index in range(classifier_count)]
    classifier_weight = round((1 - _ROOT_WEIGHT) / classifier_count, 6)
    pipeline = Pipeline(
        name="torvane",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(sources),
        operators=(*aggregates, *classifiers),
        outputs=(Output("root", _ROOT_WEIGHT), *(Output(item.name, classifier_weight) for item in classifiers)),
    )
    capacity = max(cluster_count, math.ceil(sum(operator.units for operator in pipeline.operators) / utilization))
    capacities = _draw_sizes(generator, capacity, cluster_count, sigma=0.3)
    return pipeline, _make_inventory(generator, capacities, machines, region_count)


def _compute_level_sizes(operator_count: int) -> tuple[int, int, int, int, int]:
    """Return the counts of leaves, districts, zones, areas and classifiers: 2690, 244, 48, 12 and 5 of 3,000."""
    minimum_width = 2 if operator_count >= 16 else 1
    district_count = max(minimum_width, operator_count * 244 // 3000)
    zone_count = max(minimum_width, operator_count * 48 // 3000, min(6, district_count // 2))
    area_count = min(_REGION_COUNT, max(minimum_width, zone_count // 4))
    classifier_count = min(_CLASSIFIER_COUNT, max(1, operator_count // 100))
    leaf_count = operator_count - district_count - zone_count - area_count - classifier_count - 1
    return leaf_count, district_count, zone_count, area_count, classifier_count


def _draw_sizes(generator: np.random.Generator, total: int, count: int, sigma: float) -> list[int]:
    """Return `count` positive, log-normally distributed integers that sum to `total`."""
    cumulative = np.cumsum(generator.lognormal(0, sigma, count))
    boundaries = np.rint(cumulative / cumulative[-1] * (total - count)).astype(np.int64)
    sizes: list[int] = (np.diff(boundaries, prepend=0) + 1).tolist()
    return sizes


def _draw_slices(generator: np.random.Generator, total: int, count: int, sigma: float) -> list[slice]:
    offsets = compute_offsets(_draw_sizes(generator, total, count, sigma))
    return [slice(start, end) for start, end in pairwise(offsets.tolist())]


def _draw_probability(generator: np.random.Generator, low: float, high: float) -> float:
    return round(low * math.pow(high / low, generator.random()), 6)


def _make_leaves(
    generator: np.random.Generator, source_count: int, readings_per_second: int, leaf_count: int
) -> tuple[list[Source], list[Operator]]:
    names = [f"sub-{index:06d}" for index in range(source_count)]
    rates = _draw_sizes(generator, readings_per_second, source_count, sigma=0.8)
    values = generator.lognormal(0, 0.8, source_count)
    leaves = []
    for index, members in enumerate(_draw_slices(generator, source_count, leaf_count, sigma=0.5)):
        values[members] *= generator.lognormal(0, 0.6)
        demand = 20 + sum(rates[members]) // 10
        leaves.append(Operator(f"leaf-{index:05d}", AGGREGATE_KIND, demand, sources=tuple(names[members])))
    return list(map(Source, names, np.round(values + 0.01, 3).tolist(), map(float, rates))), leaves


def _make_aggregate(name: str, children: Sequence[Operator]) -> Operator:
    return Operator(name, AGGREGATE_KIND, 40 + 5 * len(children), inputs=tuple(child.name for child in children))


def _make_parents(
    generator: np.random.Generator, prefix: str, children: list[Operator], count: int, sigma: float
) -> list[Operator]:
    groups = _draw_slices(generator, len(children), count, sigma)
    return [_make_aggregate(f"{prefix}-{index:04d}", children[group]) for index, group in enumerate(groups)]


def _make_classifier(generator: np.random.Generator, index: int, demand: int, zones: list[Operator]) -> Operator:
    selected = sorted(generator.permutation(len(zones))[: max(2, len(zones) // 3)])
    return Operator(f"classifier-{index}", ANOMALY_KIND, demand, inputs=tuple(zones[zone].name for zone in selected))


def _restrict_to_regions(
    leaves: list[Operator], top_down_operators: list[Operator], areas: list[Operator], region_count: int
) -> list[Operator]:
    """Allow each area's leaves in the area's own regions (one, given 12 areas), the next one and the opposite one."""
    offsets = [*range(math.ceil(region_count / len(areas)) + 1), region_count // 2]
    allowed: dict[str, tuple[str, ...]] = {}
    for index, area in enumerate(areas):
        first_region = index * region_count // len(areas)
        regions = dict.fromkeys((first_region + offset) % region_count for offset in offsets)
        allowed[area.name] = tuple(f"region-{region:02d}" for region in regions)
    for operator in (*areas, *top_down_operators):
        allowed.update(dict.fromkeys(operator.inputs, allowed[operator.name]))
    return [replace(leaf, allowed=allowed[leaf.name]) for leaf in leaves]


def _make_inventory(
    generator: np.random.Generator, capacities: list[int], machines: int, region_count: int
) -> Inventory:
    power_domains = [
        FailureDomain(name=f"power-{index}", kind="power", failure_probability=_draw_probability(generator, 1e-3, 1e-2))
        for index in range(min(_POWER_DOMAIN_COUNT, len(capacities)))
    ]
    regions = [
        FailureDomain(
            name=f"region-{index:02d}", kind="region", failure_probability=_draw_probability(generator, 5e-4, 5e-3)
        )
        for index in range(region_count)
    ]
    clusters = [
        Cluster(
            name=f"cluster-{index:03d}",
            machines=machines,
            capacity=capacity,
            failure_probability=_draw_probability(generator, 1e-3, 5e-2),
            domains=tuple(
                domains[index * len(domains) // len(capacities)].name for domains in (power_domains, regions)
            ),
        )
        for index, capacity in enumerate(capacities)
    ]
    return Inventory(failure_domains=(*power_domains, *regions), clusters=tuple(clusters))
