import random
from dataclasses import replace

import pytest

from ridethrough.importers.cost_model import CostModel
from ridethrough.importers.pipeline_builder import BuildOptions, build_pipeline
from ridethrough.importers.substations import SubstationTable, read_substations
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Source

COSTS = CostModel(
    leaf_us=100,
    source_us=10,
    reading_us=1,
    aggregate_us=50,
    aggregate_input_us=5,
    anomaly_us=70,
    anomaly_input_us=7,
    anomaly_source_us=2,
)
OPTIONS = BuildOptions(
    name="grid",
    window_ms=1000,
    deadline_ms=1000,
    metrics=("value",),
    max_leaf_sources=5,
    max_leaf_rate=300,
    max_fan_in=3,
    assumed_rate=60,
    units_per_core=1_000_000,
    output_level=None,
    anomaly_level=None,
)


def build_from_rows(rows, **options):
    """Each row is a name, a region, a district and a rate."""
    labels = {"region": [row[1] for row in rows], "district": [row[2] for row in rows]}
    table = SubstationTable([Source(row[0], 1.0, row[3]) for row in rows], labels, [], {})
    return build_pipeline(table, COSTS, replace(OPTIONS, **options))


def make_random_rows(seed):
    generator = random.Random(seed)
    return [
        (f"sub-{index}", generator.choice("aaaabcde"), generator.choice("1112"), generator.choice([None, 10, 90, 400]))
        for index in range(400)
    ]


def list_covered_sources(operators, name):
    covers = [list_covered_sources(operators, item) for item in operators[name].inputs]
    return sorted([*operators[name].sources, *(source for cover in covers for source in cover)])


@pytest.mark.parametrize("seed", range(3))
def test_each_group_operator_covers_exactly_its_rows_within_the_limits(seed):
    rows = make_random_rows(seed)
    operators = {operator.name: operator for operator in build_from_rows(rows).operators}
    assert list_covered_sources(operators, "root") == sorted(row[0] for row in rows)
    for region, district in {row[1:3] for row in rows}:
        expected = sorted(row[0] for row in rows if row[1:3] == (region, district))
        assert list_covered_sources(operators, f"district-{region}.{district}") == expected
    rates = {row[0]: row[3] or 60 for row in rows}
    for operator in operators.values():
        assert len(operator.inputs) <= 3 and len(operator.sources) <= 5
        assert len(operator.sources) == 1 or sum(map(rates.get, operator.sources)) <= 300


def test_row_order_changes_only_source_indices():
    rows = make_random_rows(1)
    forward, backward = build_from_rows(rows), build_from_rows(rows[::-1])
    assert (forward.operators, forward.sources) == (backward.operators, backward.sources[::-1])


def test_new_substation_changes_only_its_district():
    rows = make_random_rows(1)
    before, after = build_from_rows(rows), build_from_rows([*rows, ("new", "b", "2", 10)])
    changed = [operator.name for operator in after.operators if operator not in before.operators]
    assert changed and all(name.startswith("district-b.2") for name in changed)


ROWS = [("a", "north", "x", 30), ("b", "north", "x", None), ("c", "south", "x", 10)]


def test_demands_follow_the_cost_model_and_only_children_share_an_operator():
    pipeline = build_from_rows(ROWS, anomaly_level="District", output_level="region")
    demands = {operator.name: operator.demand for operator in pipeline.operators}
    assert demands == {"region-north": 100 + 20 + 90, "region-south": 100 + 10 + 10, "root": 60, "classifier": 90}
    weights = {output.operator: output.weight for output in pipeline.outputs}
    assert weights == {"root": 0.8, "region-north": 0.06667, "region-south": 0.06667, "classifier": 0.06667}


@pytest.mark.parametrize(
    ("options", "expected"),
    [({"window_ms": 500}, 2 * 120 + 90), ({"metrics": ("a", "b")}, 420), ({"units_per_core": 10_000}, 3)],
)
def test_demand_scales_with_window_metrics_and_unit(options, expected):
    assert build_from_rows(ROWS, **options).operators[0].demand == expected


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"anomaly_level": "zone"}, "levels are region, district"),
        ({"max_fan_in": 1}, "max_fan_in 1"),
        ({"assumed_rate": float("nan")}, "assumed_rate nan"),
        ({"name": "my grid"}, "invalid name"),
    ],
)
def test_invalid_option_is_named(options, expected):
    with pytest.raises(InvalidInputError, match=expected):
        build_from_rows(ROWS, **options)


@pytest.mark.parametrize(("location_names", "expected"), [((), "north-east"), (("North_East", "south"), "North_East")])
def test_restricted_groups_run_only_in_the_location_of_their_name(tmp_path, location_names, expected):
    (tmp_path / "table.csv").write_text("name,region,district\na,North East,x\nb,North East,y\nc,South,z")
    options = replace(OPTIONS, restrict_level="Region", location_names=location_names)
    pipeline = build_pipeline(read_substations(tmp_path / "table.csv"), COSTS, options)
    assert [operator.allowed for operator in pipeline.operators] == [(expected,)] * 3 + [("south",), None]
    with pytest.raises(InvalidInputError, match='"North East" matches 0 clusters or domains'):
        build_pipeline(read_substations(tmp_path / "table.csv"), COSTS, replace(options, location_names=("south",)))
