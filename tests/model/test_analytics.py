import msgspec
import pytest
from msgspec.structs import replace

from ridethrough.model import analytics
from ridethrough.model.compiled_graph import compile_graph
from ridethrough.model.documents.loading import load_pipeline, parse_inventory, parse_pipeline
from ridethrough.model.documents.validation import validate_deployment, validate_pipeline
from ridethrough.model.documents.writing import write_document
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import Output
from ridethrough.placer.epochs.specification import compile_pipeline, decode_stored_pipeline

ESTIMATE = {"name": "load", "kind": "estimate", "over": "root", "metric": "power"}


def make_document(demand=10, **changes):
    """A root over three zones, each with two leaves of two sources."""
    leaves = [{"name": f"leaf-{i}", "sources": [f"s{2 * i}", f"s{2 * i + 1}"]} for i in range(6)]
    zones = [{"name": f"zone-{i}", "inputs": [f"leaf-{2 * i}", f"leaf-{2 * i + 1}"]} for i in range(3)]
    root = {"name": "root", "inputs": [zone["name"] for zone in zones]}
    return {
        "name": "grid",
        "window_ms": 1000,
        "deadline_ms": 1000,
        "metrics": ["power", "angle"],
        "angle_metrics": ["angle"],
        "sources": [{"name": f"s{i}", "attributes": {"nominal_kv": i + 1, "owner": "west"}} for i in range(12)],
        "operators": [{"kind": "aggregate", "demand": demand, **item} for item in (*leaves, *zones, root)],
        "outputs": [{"operator": "root"}],
        "analytics": [ESTIMATE | changes],
    }


def parse_document(document):
    return parse_pipeline(msgspec.json.encode(document), "p.json")


def list_generated(document):
    return parse_document(document).operators[len(document["operators"]) :]


def test_an_entry_becomes_an_output_beside_its_root():
    document = make_document(weight=0.25, divide_by="nominal_kv")
    document["operators"][-1]["allowed"] = ["north"]
    document["sources"][2] = {"name": "s2", "metrics": ["angle"]}
    pipeline, [scan] = parse_document(document), list_generated(document)
    assert pipeline.outputs == (Output("root"), Output("load", 0.25))
    assert (scan.name, scan.inputs, scan.allowed) == ("load", ("zone-0", "zone-1", "zone-2"), ("north",))
    assert (scan.parameters["source_runs"], scan.parameters["divisors"]) == ([0, 2, 3, 9], [1, 2, *range(4, 13)])
    assert compile_graph(build_graph(pipeline)).needs_source_means.tolist() == [True] * 9 + [False] * 2


def test_a_leaf_and_a_wide_aggregate_are_read_directly(monkeypatch):
    assert list_generated(make_document(over="leaf-1"))[0].inputs == ("leaf-1",)
    monkeypatch.setattr(analytics, "MAX_BYPASSED_FAN_IN", 2)
    assert list_generated(make_document())[0].inputs == ("root",)


@pytest.mark.parametrize(
    ("source_count", "expected"),
    [(8, [("zone-0", "zone-1"), ("zone-2",)]), (3, [(f"leaf-{i}",) for i in range(6)]), (1, None)],
)
def test_a_large_tree_is_partitioned_and_merged(monkeypatch, source_count, expected):
    monkeypatch.setattr(analytics, "MAX_PARTITION_VALUES", 3 * source_count)
    *scans, merge = list_generated(make_document())
    assert [scan.inputs for scan in scans] == (expected or [(f"leaf-{i}",) for i in range(6)])
    assert (merge.name, merge.inputs) == ("load", tuple(scan.name for scan in scans))
    assert not compile_graph(build_graph(parse_document(make_document()))).needs_source_means[9:].any()


def test_a_long_span_shrinks_the_partitions_and_raises_the_memory_demand(monkeypatch):
    monkeypatch.setattr(analytics, "MAX_HISTORY_VALUES", 4 * 3600)
    monkeypatch.setattr(analytics, "HISTORY_VALUE_BYTES", 2**20)
    [short] = list_generated(make_document({"memory_mib": 1}, kind="rate_of_change", span_ms=1000))
    *scans, _ = list_generated(make_document({"memory_mib": 1}, kind="rate_of_change", span_ms=3_600_000))
    assert len(scans) == 3 and scans[0].demand["memory_mib"] - short.demand["memory_mib"] == 4 * 3600 - 12


@pytest.mark.parametrize(
    ("window_ms", "deadline_ms", "min_span_ms"), [(100, 250, 300), (100, 1000, 900), (500, 3000, 3000)]
)
def test_a_span_must_reach_a_window_that_is_in_the_state(window_ms, deadline_ms, min_span_ms):
    timing = {"window_ms": window_ms, "deadline_ms": deadline_ms}
    assert list_generated(make_document(kind="rate_of_change", span_ms=min_span_ms) | timing)
    with pytest.raises(InvalidInputError, match=f"span_ms: .* not final yet; use at least {min_span_ms},"):
        parse_document(make_document(kind="rate_of_change", span_ms=min_span_ms - window_ms) | timing)


def test_a_difference_needs_no_source_means_and_can_have_an_alarm():
    document = make_document(kind="difference", over=["root", "zone-0"])
    [merge] = list_generated(document)
    assert (merge.name, merge.inputs) == ("load", ("root", "zone-0"))
    document["alarms"] = [{"name": "high", "output": "load", "metric": "power", "statistic": "max", "above": 1}]
    assert not compile_graph(build_graph(parse_document(document))).needs_source_means.any()


@pytest.mark.parametrize(
    "changes",
    [
        {"divide_by": "nominal_kv"},
        {"kind": "quantiles", "quantiles": [0, 0.5]},
        {"kind": "difference", "over": ["zone-1", "zone-0"]},
    ],
)
def test_an_expanded_pipeline_loads_again_and_follows_its_entries(tmp_path, changes):
    pipeline = parse_document(make_document(**changes))
    validate_pipeline(pipeline)
    for name in ("pipeline.yaml", "pipeline.json"):
        write_document(pipeline, tmp_path / name)
        assert load_pipeline(tmp_path / name) == pipeline
    reduced = parse_document(replace(pipeline, analytics=()))
    assert (reduced.operators, reduced.outputs) == (pipeline.operators[:-1], pipeline.outputs[:-1])


def test_a_pipeline_without_the_new_keys_is_stored_without_them():
    document = make_document()
    document["sources"] = [{"name": source["name"]} for source in document["sources"]]
    del document["analytics"]
    text = msgspec.json.encode(parse_document(document))
    assert not any(key in text for key in (b"analytics", b"attributes", b"units_per_core"))


def test_attributes_may_have_the_names_of_top_level_keys():
    document = make_document()
    document["sources"][0]["attributes"] |= {"sources": 1, "operators": '],"operators":['}
    stored = decode_stored_pipeline(compile_pipeline(parse_document(document)).pipeline_blob)
    assert msgspec.json.decode(stored.sources) == document["sources"]


def test_the_demand_is_measured_in_the_resources_of_the_tree():
    [scan] = list_generated(
        make_document({"units": 5, "cpu": 0.1, "memory_mib": 1, "gpu": 1}) | {"units_per_core": 1e4}
    )
    assert set(scan.demand) == {"units", "cpu", "memory_mib"} and 0.001 < scan.demand["cpu"] < 0.01
    assert scan.demand["units"] == pytest.approx(1e4 * scan.demand["cpu"], abs=1)
    [faster] = list_generated(make_document({"cpu": 0.1}) | {"window_ms": 100})
    assert faster.demand == {"cpu": pytest.approx(10 * scan.demand["cpu"], rel=1e-3)}


def test_units_of_unknown_size_give_the_largest_declared_demand():
    document = make_document()
    document["operators"][3]["demand"] = 70
    assert list_generated(document)[0].demand == 70
    document["analytics"][0]["demand"] = {"cpus": 2}
    assert list_generated(document)[0].demand == {"cpus": 2}
    cluster = {"name": "c", "machines": 1, "capacity": {"units": 9, "cpu": 1}, "failure_probability": 0}
    with pytest.raises(InvalidInputError, match=r'analytics\[0\] "load": demand: .* "cpus"; did you mean "cpu"'):
        validate_deployment(parse_document(document), parse_inventory(msgspec.json.encode({"clusters": [cluster]}), ""))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"kind": "estimat"}, 'kind: unknown kind "estimat"; did you mean "estimate"?'),
        ({"kind": "aggregate"}, 'kind: unknown kind "aggregate"; use one of "top_k", "bottom_k"'),
        ({"metric": "powr"}, 'metric: unknown metric "powr"; did you mean "power"?'),
        ({"metric": None}, 'missing key "metric"; set it to one of power, angle'),
        ({"metric": "angle"}, 'metric: "angle" is an angle'),
        ({"over": "rot"}, 'over: unknown operator "rot"; did you mean "root"?'),
        ({"divide_by": "nominal"}, 'divide_by: unknown attribute "nominal"; did you mean "nominal_kv"?'),
        ({"divide_by": "owner"}, 'divide_by: sources[0] "s0" has "west" as its attribute "owner"'),
        ({"wieght": 1}, 'unknown key "wieght"; did you mean "weight"?'),
        ({"weight": -1}, "weight: expected a number >= 0"),
        ({"name": "root"}, "an operator has the same name"),
        ({"kind": "topk"}, 'kind: unknown kind "topk"; did you mean "top_k"?'),
        ({"kind": "top_k"}, 'missing key "k"; the kind "top_k" requires it'),
        ({"kind": "top_k", "k": 0}, "k: expected an integer >= 1"),
        ({"kind": "top_k", "k": 1001}, "k: expected an integer >= 1 and <= 1,000"),
        ({"k": 3}, 'k: the kind "estimate" has no such key; remove it, or use one of "top_k", "bottom_k"'),
        ({"over": ["root", "leaf-0"]}, 'over: the kind "estimate" reads one operator'),
        ({"kind": "count_outside"}, 'missing key "min" or "max"'),
        ({"kind": "count_outside", "min": 2, "max": 1}, "min 2 exceeds max 1; swap them"),
        ({"kind": "quantiles", "quantiles": []}, "quantiles: "),
        ({"kind": "quantiles", "quantiles": [0.5, 95]}, "quantiles[1]: expected a number >= 0 and <= 1, got 95"),
        ({"kind": "difference"}, 'over: the kind "difference" compares two different operators'),
        ({"kind": "difference", "over": ["root", "root"]}, 'over: the kind "difference" compares two different'),
        ({"kind": "difference", "over": ["root", "zone0"]}, 'over: unknown operator "zone0"; did you mean "zone-0"?'),
        ({"kind": "difference", "over": ["root", "zone-0"], "divide_by": "nominal_kv"}, "divide_by: the kind"),
        ({"kind": "rate_of_change", "span_ms": 2500}, "span_ms: 2500 is not a multiple of window_ms 1000; use 2000 or"),
        ({"kind": "oscillation", "span_ms": 15_000, "k": 1}, "span_ms: this kind needs 16 windows; use at least 16000"),
        ({"kind": "rate_of_change", "span_ms": 3_601_000}, "span_ms: the limit is 3,600 windows; use at most 3600000"),
    ],
)
def test_an_invalid_entry_is_refused_with_its_location(changes, message):
    with pytest.raises(InvalidInputError) as error:
        parse_document(make_document(**changes))
    assert str(error.value).startswith(f'p.json: analytics[0] "{changes.get("name", "load")}": {message}')


@pytest.mark.parametrize(
    ("key", "index", "changes", "message"),
    [
        ("sources", 3, {"attributes": {}}, 'sources[3] "s3" has no attribute "nominal_kv"'),
        ("sources", 3, {"attributes": {"nominal_kv": 0}}, 'sources[3] "s3" has 0 as its attribute "nominal_kv"'),
        ("sources", 3, {"attributes": {"a": "b", "c": [1]}}, '"s3": attributes: c: expected a number or a string'),
        ("sources", 3, {"attributes": {"a b": 1}}, '"s3": attributes: invalid name "a b"'),
        ("sources", 3, {"attributes": {"a": 2**70}}, '"s3": attributes: a: expected a finite number or text'),
        ("operators", -1, {"kind": "anomaly"}, 'over: the tree of "root" has the anomaly operator "root"'),
        ("outputs", 0, {"operator": "load"}, 'outputs: "load" is an output already'),
        ("analytics", 0, {"name": "a:1"}, 'analytics[0]: invalid name "a:1"'),
    ],
)
def test_an_entry_is_checked_against_the_rest_of_the_pipeline(key, index, changes, message):
    document = make_document(divide_by="nominal_kv")
    document[key][index] |= changes
    with pytest.raises(InvalidInputError) as error:
        parse_document(document)
    assert message in str(error.value)


@pytest.mark.parametrize(
    ("changes", "message"), [({"value": 0}, "has value 0"), ({"metrics": ["angle"]}, 'no source of "leaf-0" has')]
)
def test_an_entry_needs_a_source_with_a_value_and_the_metric(changes, message):
    document = make_document(over="leaf-0")
    for source in document["sources"][:2]:
        source |= changes
    with pytest.raises(InvalidInputError, match=message):
        parse_document(document)
