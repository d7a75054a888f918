import json
import math
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ridethrough.model.documents.loading import parse_document, parse_inventory, parse_pipeline
from ridethrough.model.documents.validation import validate_deployment, validate_pipeline, validate_scenario
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.model.scenario import Scenario
from tests.model.documents.samples import apply_changes, make_inventory_content, make_pipeline_content


def parse_changed_pipeline(changes):
    return parse_pipeline(json.dumps(apply_changes(make_pipeline_content(), changes)).encode(), "pipeline.json")


def parse_changed_inventory(changes):
    return parse_inventory(json.dumps(apply_changes(make_inventory_content(), changes)).encode(), "inventory.json")


def make_dag(inputs, kind="aggregate"):
    """Return a pipeline in which operator `i` reads `inputs[i]`, or its own source, and every operator is an output."""
    operators = tuple(
        Operator(f"op-{index}", kind, 1, () if row else (f"sub-{index}",), tuple(f"op-{item}" for item in row))
        for index, row in enumerate(inputs)
    )
    return Pipeline(
        name="dag",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(Source(name) for operator in operators for name in operator.sources),
        operators=operators,
        outputs=tuple(Output(operator.name) for operator in operators),
    )


@pytest.fixture
def median_kind(tmp_path, monkeypatch):
    distribution = tmp_path / "median-1.0.dist-info"
    distribution.mkdir()
    (distribution / "METADATA").write_text("Name: median\nVersion: 1.0\n")
    (distribution / "entry_points.txt").write_text("[ridethrough.operators]\nmedian = median:Median\n")
    monkeypatch.syspath_prepend(tmp_path)
    return "median"


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"windows_ms": 1}, 'unknown key "windows_ms"; did you mean "window_ms"?'),
        ({"window_ms": ...}, 'missing key "window_ms"; set it to an integer >= 20'),
        ({"window_ms": 19}, "window_ms: expected an integer >= 20 and <= 86,400,000, got 19"),
        ({"deadline_ms": 0}, "deadline_ms: expected an integer >= 20"),
        ({"weight": 0}, "weight: expected a number > 0"),
        ({"min_completeness": 1.5}, "min_completeness: expected a number >= 0 and <= 1, got 1.5"),
        ({"name": "grid\n"}, 'name: invalid name "grid\\n"'),
        ({"name": "x" * 256}, 'name: invalid name "xxx'),
        ({"metrics": []}, "metrics: expected a list of length >= 1 and <= 64, got a list of length 0"),
        ({"metrics": [f"m{index}" for index in range(65)]}, "metrics: expected a list of length >= 1 and <= 64"),
        ({"metrics": ["a", "a"]}, 'metrics[1] "a": duplicate name, also used by metrics[0]'),
        ({"sources.0.value": math.nan}, 'sources[0] "sub-1": value: expected a number >= 0 and <= 1e+100, got NaN'),
        ({"sources.0.rate": math.inf}, 'sources[0] "sub-1": rate: expected a number >= 0'),
        ({"sources.0.value": True}, 'sources[0] "sub-1": value: expected a number'),
        ({"sources.0.value": 10**400}, 'sources[0] "sub-1": value: expected a number'),
        (
            {"sources.0": "sub-1"},
            "sources[0]: expected a mapping with the keys name, value, rate, metrics, attributes, hold_ms, aliases, "
            'got "sub-1"',
        ),
        ({"sources.1.name": "sub-1"}, 'sources[1] "sub-1": duplicate name, also used by sources[0]'),
        ({"sources.1.name": "sub 2"}, 'sources[1]: invalid name "sub 2"'),
        ({"operators.1.name": "leaf-1"}, 'operators[1] "leaf-1": duplicate name'),
        *(
            ({"operators.0.demand": demand}, 'operators[0] "leaf-1": demand: expected an integer >= 1')
            for demand in (-5, 0, 1.5, True, "10", None, 2**63, 10**400, math.inf)
        ),
        ({"operators.0.kind": "agregate"}, 'operators[0] "leaf-1": unknown kind "agregate"; did you mean "aggregate"?'),
        ({"operators.0.kind": "fft"}, 'operators[0] "leaf-1": unknown kind "fft"; use one of aggregate, anomaly'),
        ({"operators.0.inputs": ["leaf-2"]}, 'operators[0] "leaf-1": has both'),
        ({"operators.2.inputs": []}, 'operators[2] "zone": has neither'),
        ({"operators.0.sources": ["sub-1"]}, 'sources[1] "sub-2": feeds no leaf'),
        ({"operators.0.sources": ["sub-1", "sub-1"]}, 'operators[0] "leaf-1": sources: duplicate source "sub-1"'),
        (
            {"operators.1.sources": ["sub-3", "sub-2"]},
            'operators[3] "root": inputs "zone" and "leaf-2" both cover source "sub-2"',
        ),
        ({"angle_metrics": ["angle"]}, 'angle_metrics: unknown metric "angle"'),
        ({"sources.1.metrics": ["volts"]}, 'sources[1] "sub-2": metrics: unknown metric "volts"'),
        (
            {"sources.0.rate": 1e9, "window_ms": 3000},
            'sources[0] "sub-1": rate 1e+09 and window_ms 3000 give 3,000,000,000 readings per window',
        ),
        ({"sources.0.rate": 3e7, "window_ms": 60_000}, 'sources[0] "sub-1": rate 3e+07 needs a producer to hold over'),
        (
            {"operators.1.sources": ["SUB-3"]},
            'operators[1] "leaf-2": sources: unknown source "SUB-3"; did you mean "sub-3"?',
        ),
        (
            {"operators.2.inputs": ["laef-1"]},
            'operators[2] "zone": inputs: unknown operator "laef-1"; did you mean "leaf-1"?',
        ),
        ({"operators.4.inputs": ["zone", "zone"]}, 'operators[4] "classifier": inputs: duplicate operator "zone"'),
        ({"operators.2.inputs": ["zone"]}, 'operators[2] "zone": inputs form the cycle "zone" <- "zone"'),
        ({"operators.2.inputs": ["root"]}, 'operators[2] "zone": inputs form the cycle "zone" <- "root" <- "zone"'),
        (
            {"operators.3.inputs": ["zone", "leaf-2", "leaf-1"]},
            'operators[3] "root": inputs "zone" and "leaf-1" both cover source "sub-1"; '
            "the inputs of an aggregate must be disjoint",
        ),
        ({"operators.1.kind": "anomaly"}, 'operators[3] "root": input "leaf-2" is an anomaly operator'),
        ({"operators.0.allowed": []}, 'operators[0] "leaf-1": allowed: the list is empty'),
        ({"operators.0.parameters": {"a": 1}}, 'operators[0] "leaf-1": parameters: the kind "aggregate" takes none'),
        *(
            ({"operators.4.parameters": parameters}, f'operators[4] "classifier": parameters: {cause}')
            for parameters, cause in [
                ({"threshold": 0}, "threshold: expected a number > 0"),
                ({"warmup_windows": 1}, "warmup_windows: expected an integer >= 2"),
                ({"treshold": 4}, 'unknown key "treshold"; did you mean "threshold"?'),
            ]
        ),
        ({"outputs": []}, "outputs: expected a list of length >= 1"),
        ({"outputs.1.operator": "root"}, 'outputs: duplicate operator "root"'),
        ({"outputs.0.operator": "rot"}, 'outputs: unknown operator "rot"; did you mean "root"?'),
        ({"outputs.0.weight": -1}, "outputs[0]: weight: expected a number >= 0"),
        ({"outputs.0.weight": 0, "outputs.1.weight": 0}, "outputs: every weight is 0"),
        ({"outputs.1": ...}, 'operators[4] "classifier": reaches no output'),
        (
            {"sources.0.value": 0, "sources.1.value": 0},
            'outputs[1] "classifier": every source that it covers has value 0',
        ),
    ],
)
def test_invalid_pipeline_error_names_location_and_cause(changes, expected):
    with pytest.raises(InvalidInputError) as raised:
        parse_changed_pipeline(changes)
    assert str(raised.value).startswith(f"pipeline.json: {expected}")


@pytest.mark.parametrize(
    "changes",
    [
        {"sources.0.value": 0, "sources.0.rate": 0.1, "outputs.1.weight": 0},
        {"outputs.0.weight": ..., "operators.0.inputs": []},
        {"operators.4.parameters": {"threshold": 4, "warmup_windows": 2}},
        {"operators.4.inputs": ["root", "zone"]},
        {"operators.1.kind": "anomaly", "operators.3.kind": "anomaly"},
    ],
)
def test_valid_pipeline_is_returned_unchanged(changes):
    assert parse_changed_pipeline(changes) == msgspec.convert(apply_changes(make_pipeline_content(), changes), Pipeline)


def test_integral_float_is_an_integer():
    pipeline = parse_changed_pipeline({"window_ms": 1e3, "operators.0.demand": 10.0})
    assert msgspec.json.encode(pipeline) == msgspec.json.encode(parse_changed_pipeline({}))


def test_constructed_pipeline_has_its_ranges_checked():
    with pytest.raises(InvalidInputError, match="window_ms: expected an integer >= 20"):
        validate_pipeline(msgspec.structs.replace(make_dag([[]]), window_ms=1))


def test_registered_kind_takes_parameters_and_requires_disjoint_inputs(median_kind):
    changes = {"operators.3.kind": median_kind, "operators.3.parameters": {"bins": [1, 2.5, None], "unit": "MW"}}
    assert parse_changed_pipeline(changes).operators[3].parameters == changes["operators.3.parameters"]
    with pytest.raises(InvalidInputError, match='the inputs of the kind "median" must be disjoint'):
        parse_changed_pipeline(changes | {"operators.3.inputs": ["zone", "leaf-1", "leaf-2"]})


@pytest.mark.parametrize("value", [math.nan, 2**64, "\ud800", json.loads("[" * 40 + "]" * 40)], ids=ascii)
def test_parameters_that_cannot_be_stored_are_rejected(median_kind, value):
    with pytest.raises(InvalidInputError, match=r'parameters\["limit"\].*(not JSON-compatible|nesting exceeds)'):
        parse_changed_pipeline({"operators.3.kind": median_kind, "operators.3.parameters": {"limit": value}})


def test_disjointness_agrees_with_explicit_source_lists_on_random_dags():
    generator = random.Random(1)
    rejected_count = 0
    for _ in range(400):
        inputs, covers = [[] for _ in range(8)], [[index] for index in range(8)]
        for index in range(8, 13):
            inputs.append(generator.sample(range(index), generator.randint(1, 3)))
            covers.append([source for item in inputs[-1] for source in covers[item]])
        if all(len(cover) == len(set(cover)) for cover in covers):
            validate_pipeline(make_dag(inputs))
            continue
        with pytest.raises(InvalidInputError, match="must be disjoint") as raised:
            validate_pipeline(make_dag(inputs))
        operator, first, second, source = (int(name.split("-")[1]) for name in str(raised.value).split('"')[1::2])
        assert first != second and {first, second} <= set(inputs[operator])
        assert source in covers[first] and source in covers[second]
        rejected_count += 1
    assert 50 < rejected_count < 350


def test_deep_chain_needs_no_recursion():
    pipeline = make_dag([[index + 1] for index in range(10_000)] + [[]])
    validate_pipeline(pipeline)
    assert build_graph(pipeline).topological_order.tolist() == list(range(10_000, -1, -1))


def test_long_cycle_is_abbreviated():
    with pytest.raises(InvalidInputError, match=r'cycle "op-0" <- "op-1" <- .* <- 9,992 more <- "op-0"'):
        validate_pipeline(make_dag([[(index + 1) % 10_000] for index in range(10_000)] + [[]]))


def test_dag_with_exponentially_many_paths_is_not_enumerated():
    inputs = [[], []] + [[layer * 2, layer * 2 + 1] for layer in range(500) for _ in range(2)]
    validate_pipeline(make_dag(inputs, "anomaly"))
    with pytest.raises(InvalidInputError, match="must be disjoint"):
        validate_pipeline(make_dag(inputs))


def list_paths(content, prefix=""):
    items = content.items() if isinstance(content, dict) else enumerate(content) if isinstance(content, list) else ()
    return [path for key, value in items for path in (f"{prefix}{key}", *list_paths(value, f"{prefix}{key}."))]


TEXTS = st.text(max_size=5) | st.sampled_from(["name", "root", "zone", "sub-1", "anomaly", "\ud800", "a` - at `$.x"])
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | TEXTS,
    lambda values: st.lists(values, max_size=3) | st.dictionaries(TEXTS, values, max_size=3),
    max_leaves=4,
)


@settings(max_examples=500, derandomize=True, deadline=None, database=None)
@given(st.sampled_from(list_paths(make_pipeline_content())), JSON_VALUES)
def test_any_value_at_any_path_is_rejected_or_usable(path, value):
    try:
        pipeline = parse_changed_pipeline({path: value})
    except InvalidInputError as error:
        assert str(error).startswith("pipeline.json: ") and str(error).isprintable()
    else:
        assert len(build_graph(pipeline).topological_order) == len(pipeline.operators)
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(pipeline), type=Pipeline) == pipeline


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"clusters": []}, "clusters: expected a list of length >= 1"),
        ({"clusters.1.name": "east"}, 'clusters[1] "east": duplicate name'),
        ({"clusters.1.name": "power-a"}, 'clusters[1] "power-a": failure_domains[0] has the same name'),
        ({"clusters.0.machines": 100_000}, "clusters: machines add up to 100,002, and the limit is 100,000"),
        ({"clusters.0.machines": 0}, 'clusters[0] "east": machines: expected an integer >= 1'),
        ({"clusters.0.capacity": -1}, 'clusters[0] "east": capacity: expected an integer >= 1'),
        ({"clusters.0.failure_probability": 1.01}, 'clusters[0] "east": failure_probability: expected a number >= 0'),
        (
            {"failure_domains.0.failure_probability": -0.1},
            'failure_domains[0] "power-a": failure_probability: expected',
        ),
        ({"failure_domains.0.kind": "\ud800"}, 'failure_domains[0] "power-a": kind: "\\ud800" is not JSON-compatible'),
        ({"clusters.0.domains": ["powr-a"]}, 'clusters[0] "east": domains: unknown domain "powr-a"; did you mean'),
        ({"clusters.0.domains": ["power-a"] * 2}, 'clusters[0] "east": domains: duplicate domain "power-a"'),
        ({"a` - at `$[0]": 1}, 'unknown key "a` - at `$[0]"'),
    ],
)
def test_invalid_inventory_error_names_location_and_cause(changes, expected):
    with pytest.raises(InvalidInputError) as raised:
        parse_changed_inventory(changes)
    assert str(raised.value).startswith(f"inventory.json: {expected}")


def test_probabilities_zero_and_one_are_valid():
    inventory = parse_changed_inventory({"clusters.0.failure_probability": 0, "clusters.1.failure_probability": 1})
    assert [cluster.failure_probability for cluster in inventory.clusters] == [0, 1]


def test_allowed_names_must_be_in_the_inventory():
    inventory = parse_changed_inventory({})
    validate_deployment(parse_changed_pipeline({"operators.1.allowed": ["west", "power-a"]}), inventory)
    with pytest.raises(InvalidInputError, match=r'operators\[1\] "leaf-2": allowed: .* "wets"; did you mean "west"'):
        validate_deployment(parse_changed_pipeline({"operators.1.allowed": ["wets"]}), inventory)


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        ({"target": "power-b"}, 'unknown cluster or domain "power-b"; did you mean "power-a"'),
        ({"target": "worker:power-a/0"}, 'unknown cluster "power-a"'),
        ({"target": "worker:east/2"}, "use an index from 0 to 1"),
        ({"target": "placer:first"}, 'invalid target "placer:first"'),
        ({"at_s": 11}, "at_s 11 exceeds duration_s 10"),
        ({"action": "explode"}, "action: expected one of crash, restart"),
    ],
)
def test_invalid_scenario_event_is_located(event, expected):
    targets = ["power-a", "east", "worker:east/1", "placer:0", "placer:leader"]
    timeline = [{"at_s": 1, "action": "crash", "target": target} for target in targets]
    unused = {"feasible": True, "failure_sets": [["east"]], "notes": "text"}
    data = json.dumps({"duration_s": 10, "timeline": [*timeline, timeline[0] | event], **unused}).encode()
    with pytest.raises(InvalidInputError, match=rf"timeline\[5\].*{expected}"):
        validate_scenario(parse_document(data, "scenario", Scenario), parse_changed_inventory({}))
