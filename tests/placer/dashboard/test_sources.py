"""The look-up, search and export of sources."""

import csv
import io

import pytest
from msgspec.structs import replace

from ridethrough.model.data.summary import Annotation
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Operator, Output, Source
from ridethrough.placer.dashboard.explanation import MAX_LISTED_PATHS, explain_source
from ridethrough.placer.dashboard.search import SourceQuery, export_sources, quote_name, search_sources
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.transport.node import Instant
from tests.epochs import apply_change, make_state, make_view, reverse_sources
from tests.pipelines import make_inventory, make_pipeline
from tests.placer.dashboard.harness import MonitorHarness


def explain(harness, name):
    return explain_source(make_view(harness.state), "root", name, harness.root.sources, is_pending=False)


def list_runs(harness):
    explanations = (explain(harness, f"sub-{index}") for index in range(4))
    return [(item.reason, item.since_ms, item.is_since_exact) for item in explanations]


def search_names(harness, **fields):
    return [row.name for row in search_sources(harness.root.sources, SourceQuery("grid", **fields)).rows]


def test_a_run_starts_when_a_source_becomes_covered_or_missing():
    harness = MonitorHarness()
    harness.deliver_window(2, [1, 2, 3])
    harness.deliver_window(3, [1])
    harness.deliver_window(4, [1, 2])
    assert list_runs(harness) == [
        ("silent", 2000, False),
        (None, 2000, False),
        (None, 4000, True),
        ("silent", 3000, True),
    ]
    harness.advance_until(7.6)
    assert [run[:2] for run in list_runs(harness)] == [("no_result", since) for since in (2000, 5000, 5000, 3000)]
    assert not explain(harness, "sub-1").covered


def test_a_run_is_not_claimed_across_unobserved_windows():
    harness = MonitorHarness()
    harness.deliver_window(2, [0, 1, 2])
    harness.now = Instant(20.1, 20.1)
    harness.deliver_window(19, [0, 1, 2])
    assert {run[1:] for run in list_runs(harness)} == {(19_000, False)}


def test_runs_follow_names_across_a_pipeline_update():
    harness = MonitorHarness()
    harness.deliver_window(2)
    harness.deliver_window(3, [1, 2, 3])
    harness.deliver_state(reverse_sources(harness.state))
    harness.deliver_window(4, [0, 2])  # sub-3 and sub-1
    assert list_runs(harness) == [
        ("silent", 3000, True),
        (None, 2000, False),
        ("silent", 4000, True),
        (None, 2000, False),
    ]


def test_annotations_and_workers_are_explained():
    harness = MonitorHarness()
    annotations = [4 * Annotation.BELOW_RATE + 1, 4 * Annotation.INCOMPLETE + 3]
    harness.deliver_window(2, [0, 1, 2], annotations=annotations)
    explanations = [explain(harness, f"sub-{index}") for index in range(4)]
    assert [(item.covered, item.below_rate, item.reason) for item in explanations] == [
        (True, False, None),
        (True, True, None),
        (True, False, None),
        (False, False, "incomplete"),
    ]
    epoch = harness.state.epoch
    workers = [epoch.format_worker_name(epoch.operator_slots[operator]) for operator in (1, 2)]
    assert [[(step.operator, step.cluster, step.worker) for step in path] for path in explanations[3].paths] == [
        [(name, worker.partition("/")[0], worker) for name, worker in zip(("leaf-1", "root"), workers, strict=True)]
    ]
    assert search_names(harness, state="incomplete") == ["sub-3"]
    with pytest.raises(InvalidInputError, match=r"no source 'SUB-1'; similar names: sub-1$"):
        explain(harness, "SUB-1")


def test_without_a_result_the_placement_gives_the_reason():
    pipeline = make_pipeline()
    state = make_state(replace(pipeline, outputs=(*pipeline.outputs, Output("leaf-0", 1))))
    lost = apply_change(state, MembershipChange(failed=range(1, 7)))
    cases = [(state, "root", True), (state, "root", False), (state, "leaf-0", False), (lost, "root", False)]
    explanations = [explain_source(make_view(item), output, "sub-3", None, pending) for item, output, pending in cases]
    assert [item.reason for item in explanations] == ["pending", "no_result", "not_upstream", "shed"]
    assert explanations[2].paths == [] and [step.cluster for step in explanations[3].paths[0]] == [None, None]


@pytest.mark.parametrize("depth", [3, 30])
def test_paths_through_a_dag_are_distinct_and_bounded(depth):
    operators = [Operator(f"{side}-0", "aggregate", 1, sources=("sub-0",)) for side in "ab"]
    for level in range(1, depth + 1):
        inputs = (f"a-{level - 1}", f"b-{level - 1}")
        operators += [Operator(f"{side}-{level}", "anomaly", 1, inputs=inputs) for side in "ab"]
    outputs = tuple(Output(operator.name, 1) for operator in operators[-2:])
    state = make_state(make_pipeline(1, 1, operators=tuple(operators), outputs=outputs), make_inventory())
    explanation = explain_source(make_view(state), f"a-{depth}", "sub-0", None, False)
    paths = {tuple(step.operator for step in path) for path in explanation.paths}
    assert len(paths) == min(2**depth, MAX_LISTED_PATHS) and {path[-1] for path in paths} == {f"a-{depth}"}
    assert explanation.has_more_paths == (2**depth > MAX_LISTED_PATHS)


def test_pages_and_the_export_list_every_match_by_value():
    sources = tuple(Source(f"sub-{index}", float(index * 7 % 500)) for index in range(500))
    harness = MonitorHarness(make_pipeline(10, 50, sources=sources))
    harness.deliver_window(2, range(0, 500, 2))
    expected = harness.root.result.missing_reasons
    assert [name for offset in (0, 100, 200) for name in search_names(harness, offset=offset)] == list(expected)
    assert search_names(harness, offset=9000) == list(expected)[200:]
    assert search_names(harness, search=" UB-499 ") == ["sub-499"]
    assert search_names(harness, search="sub-498") == []
    assert search_names(harness, search="sub-49", state="all")[-1] == "sub-490"
    rows = list(csv.DictReader(io.StringIO(export_sources(harness.root.sources, SourceQuery("grid", limit=1)))))
    assert [(row["source"], row["state"]) for row in rows] == list(expected.items())
    assert sum(float(row["share"]) for row in rows) == pytest.approx(1 - harness.root.result.coverage)
    assert {row["since"] for row in rows} == {"1970-01-01T00:00:02.000+00:00"}


def test_only_names_that_a_spreadsheet_would_convert_are_quoted():
    converted = ["007", "1E5", "1-2", "3.10", "2027-01-08", "MAR1", "12-sept", "5pm", "TRUE", "=1+1", "-2", "@a"]
    assert [quote_name(name) for name in converted] == [f"'{name}" for name in converted]
    kept = ["sub-00001", "12-north", "E5", "march", "marston-1", "1_2"]
    assert [quote_name(name) for name in kept] == kept
