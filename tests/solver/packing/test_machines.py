"""Plans and repairs with machine resources, checked against exhaustive search."""

import itertools

import numpy as np
import pytest

from ridethrough import PlacementRefusedError, plan_placement, repair_placement
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source


def make_leaves(demands, values):
    """Each operator is an output that reads one source, with its entry of `values` as the weight."""
    names = [f"model-{index}" for index in range(len(demands))]
    return Pipeline(
        name="models",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(map(Source, names)),
        operators=tuple(
            Operator(name, "aggregate", demand, (name,)) for name, demand in zip(names, demands, strict=True)
        ),
        outputs=tuple(map(Output, names, values)),
    )


def make_machines(*capacities, machines=1):
    return Inventory(
        clusters=tuple(
            Cluster(name=f"c{index}", machines=machines, capacity=capacity, failure_probability=0.01 * (index + 1))
            for index, capacity in enumerate(capacities)
        )
    )


def list_valid_assignments(demands, machine_count):
    """Return every assignment that fits machines with 10 of each resource. The index `machine_count` means shed."""
    assignments = np.array(list(itertools.product(range(machine_count + 1), repeat=len(demands))))
    loads = (assignments[:, None] == np.arange(machine_count)[:, None]) @ demands
    return assignments[(loads <= 10).all(axis=(1, 2))]


@pytest.mark.parametrize("seed", range(30))
def test_a_plan_is_refused_only_if_infeasible_and_its_bound_and_its_repair_are_valid(seed):
    generator = np.random.default_rng(seed)
    demands, values = generator.integers(1, 8, (6, 2)), generator.uniform(1, 3, 6)
    pipeline = make_leaves([{"cpu": cpu, "gpu": gpu} for cpu, gpu in demands.tolist()], values.tolist())
    inventory = make_machines(*[{"cpu": 10, "gpu": 10}] * 3)
    complete = np.array([row for row in list_valid_assignments(demands, 3) if row.max() < 3])
    if not len(complete):
        with pytest.raises(PlacementRefusedError):
            plan_placement(pipeline, inventory, time_limit=0.1)
        return
    placement = plan_placement(pipeline, inventory, time_limit=0.1)
    assert [int(placement.assignments[item.name][1]) for item in pipeline.operators] in complete.tolist()
    assert placement.lower_bound <= (0.01 * (complete + 1) @ values).min() / values.sum() + 1e-9
    repaired, candidates = repair_placement(pipeline, inventory, placement, ["c2"]), list_valid_assignments(demands, 2)
    row = np.array([int(repaired.assignments.get(item.name, "c2")[1]) for item in pipeline.operators])
    assert row.tolist() in candidates.tolist()
    assert (row < 2) @ values >= 0.8 * ((candidates < 2) @ values).max()


def test_twelve_heavy_models_need_twelve_machines():
    pipeline, capacity = make_leaves([{"cpu": 0.6}] * 12, [1.0] * 12), {"cpu": 4}
    assignments = plan_placement(pipeline, make_machines(*[capacity] * 3, machines=4), time_limit=0.1).assignments
    assert sorted(assignments.values()) == sorted(["c0", "c1", "c2"] * 4)
    with pytest.raises(PlacementRefusedError, match=r"12 operators need at least 0\.6 cpu each, .* hold only 8"):
        plan_placement(pipeline, make_machines(*[capacity] * 2, machines=4), time_limit=0.1)


@pytest.mark.parametrize(
    ("demands", "expected"),
    [
        ([{"cpu": 2}], '"model-0" needs 2 cpu, which no live machine'),
        ([{"gpu": 1}] * 5, "the gpu demand of all operators is 5, but the live capacity is 4; add 1 gpu"),
    ],
)
def test_a_refusal_names_the_resource(demands, expected):
    inventory = make_machines({"cpu": 4, "gpu": 4}, {"cpu": 4}, machines=4)
    with pytest.raises(PlacementRefusedError, match=expected):
        plan_placement(make_leaves(demands, [1.0] * len(demands)), inventory)


def test_many_small_operators_replace_a_large_one_that_is_worth_more_than_each():
    pipeline = make_leaves([{"cpu": 1}] + [{"cpu": 0.05}] * 10, [3.0] + [1.0] * 10)
    inventory = make_machines({"cpu": 1}, {"cpu": 1})
    placement = plan_placement(pipeline, inventory, time_limit=0.1)
    assert repair_placement(pipeline, inventory, placement, [placement.assignments["model-1"]]).shed == ("model-0",)
