"""Window accounting and missing-source summaries, driven by messages and a virtual clock."""

import itertools
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.data.summary import Anomaly
from ridethrough.model.pipeline import Operator, Output, Source
from ridethrough.placer.dashboard.missing import summarize_missing
from ridethrough.placer.dashboard.monitor_core import MAIN_OUTPUT_COUNT, select_outputs
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline
from ridethrough.transport.messages import CatalogRequest, LinkReport
from ridethrough.transport.node import Instant
from tests.epochs import apply_change, make_state
from tests.pipelines import make_inventory, make_pipeline
from tests.placer.dashboard.harness import MonitorHarness


def test_partial_skipped_and_late_windows_count_as_lost_coverage():
    harness = MonitorHarness()
    harness.deliver_window(2)
    harness.deliver_window(3, [2, 3])
    harness.deliver_window(5, delay=1.2)
    harness.deliver_window(6)
    assert [(sample.end_ms, sample.outcome, sample.coverage) for sample in harness.root.list_samples(3000)] == [
        (4000, "on_time", 0.7),
        (5000, "skipped", 0),
        (6000, "late", 0),
        (7000, "on_time", 1),
    ]
    assert harness.root.lost_coverage_seconds == pytest.approx(2.3)
    assert not harness.trackers["classifier"].samples


def test_coverage_falls_to_zero_when_results_stop():
    harness = MonitorHarness()
    harness.deliver_window(2)
    harness.deliver_window(3, delay=3.6)
    assert (harness.root.get_coverage(7600), harness.root.result) == (0, None)
    assert harness.root.window_counts == {"on_time": 1, "late": 0, "skipped": 3}


def test_output_without_any_result_has_zero_coverage_but_no_loss():
    harness = MonitorHarness()
    assert harness.root.get_coverage(0) is None
    harness.advance_until(10)
    assert (harness.root.get_coverage(10_000), harness.root.lost_coverage_seconds) == (0, 0)


def test_stall_of_the_monitor_is_not_counted_as_loss():
    harness = MonitorHarness()
    harness.deliver_window(2)
    harness.now = Instant(20.1, 20.1)
    harness.deliver_window(18, delay=1.1)
    harness.deliver_window(19)
    assert [sample.end_ms for sample in harness.root.samples] == [3000, 20_000]
    assert harness.root.lost_coverage_seconds == 0


def test_consecutive_anomalies_form_one_alert():
    harness = MonitorHarness()
    for window, score in enumerate([5.0, 9.0, 6.0, None, -7.0], start=2):
        anomalies = (Anomaly("leaf-1", "value", abs(score), "above" if score > 0 else "below"),) if score else ()
        harness.deliver_window(window, output="classifier", anomalies=anomalies)
    alerts = harness.trackers["classifier"].alerts
    assert [(alert.input, alert.direction, alert.peak_score, alert.start_ms, alert.end_ms) for alert in alerts] == [
        ("leaf-1", "below", 7, 6000, 7000),
        ("leaf-1", "above", 9, 2000, 5000),
    ]
    assert [alert.is_active for alert in alerts] == [True, False]
    harness.advance_until(10)
    assert not any(alert.is_active for alert in alerts)


def test_outputs_share_one_catalog_request():
    messages = MonitorHarness().network.links["placer:1"].messages
    assert sum(isinstance(message, CatalogRequest) for message in messages) == 1


def test_every_classifier_is_monitored_beyond_the_main_outputs():
    pipeline = make_pipeline(40, 1)
    classifiers = [Operator(f"classifier-{index}", "anomaly", 1, inputs=(f"leaf-{index}",)) for index in range(30)]
    outputs = [Output(operator.name, 1) for operator in (*pipeline.operators[::-1], *classifiers)]
    pipeline = replace(pipeline, operators=(*pipeline.operators, *classifiers), outputs=tuple(outputs))
    selected = select_outputs(make_state(pipeline, make_inventory(capacity=1000)).record)["grid"]
    assert list(selected) == [output.operator for output in (*outputs[:MAIN_OUTPUT_COUNT], *outputs[-30:])]
    assert selected["root"] > selected["classifier-29"]


def test_the_first_output_of_every_pipeline_is_monitored():
    state = make_state(inventory=make_inventory(capacity=1000))
    versions = {f"grid-{index}": compile_pipeline(make_pipeline(name=f"grid-{index}")) for index in range(20)}
    specification = Specification(state.specification.inventory_blob, versions, ())
    record = apply_change(state, MembershipChange(cause="deploy"), specification).record
    assert [list(outputs) for outputs in select_outputs(record).values()] == [["root", "classifier"]] * 20


@pytest.mark.parametrize(("seed", "covered_count"), list(enumerate([1, 50, 150, 195, 200])))
def test_missing_summary_agrees_with_the_full_list(seed, covered_count):
    generator = np.random.default_rng(seed)
    values = {f"sub-{index}": float(generator.integers(20)) for index in range(200)}
    harness = MonitorHarness(make_pipeline(40, 5, sources=tuple(itertools.starmap(Source, values.items()))))
    harness.deliver_window(2, generator.permutation(200)[:covered_count].tolist())
    result = harness.root.result
    summary = summarize_missing(result, limit=10)
    assert [(source.name, source.reason) for source in summary.sources] == list(result.missing_reasons.items())[:10]
    expected_shares = [values[source.name] / sum(values.values()) for source in summary.sources]
    assert [source.share for source in summary.sources] == pytest.approx(expected_shares)
    assert {total.reason: total.count for total in summary.totals} == Counter(result.missing_reasons.values())
    assert sum(total.share for total in summary.totals) == pytest.approx(1 - result.coverage)


@pytest.mark.parametrize("excursion_seconds", [0.1, 3])
def test_coverage_follows_the_results_again_after_a_clock_excursion(excursion_seconds):
    harness = MonitorHarness()
    harness.deliver_window(2)
    for elapsed in np.arange(0, excursion_seconds, 0.1):
        harness.monitor.advance(Instant(3.2 + elapsed, 3603.2 + elapsed))
    harness.now = Instant(6.5, 6.5)
    harness.deliver_window(6)
    harness.advance_until(7.5)
    assert harness.root.get_coverage(7500) == 1
    harness.advance_until(10)
    assert harness.root.get_coverage(10_000) == 0


def test_coverage_is_unknown_while_the_monitor_keeps_stalling():
    harness = MonitorHarness()
    harness.deliver_window(2)
    for time in range(4, 20):
        harness.monitor.advance(Instant(time, time))
    assert harness.root.get_coverage(19_000) is None


@pytest.mark.parametrize("is_dashboard", [True, False])
def test_unlike_a_subscriber_a_dashboard_reports_no_late_link(is_dashboard):
    harness = MonitorHarness()
    if not is_dashboard:
        harness.monitor.reports_links = True
    harness.advance_until(3)  # no worker acknowledges the subscriptions
    has_reported = any(isinstance(item, LinkReport) for item in harness.network.links["placer:1"].messages)
    assert has_reported != is_dashboard


def test_a_loss_in_every_other_window_is_not_shown_as_full_coverage():
    harness, readings = MonitorHarness(), []
    for window in range(2, 8):
        harness.deliver_window(window, range(4) if window % 2 else [2, 3])
        readings.append(harness.root.get_coverage(harness.now.wall * 1000))
    assert readings[2:] == pytest.approx([0.7, 0.85] * 2)
    for window in range(8, 15):
        harness.deliver_window(window)
    assert harness.root.get_coverage(harness.now.wall * 1000) == 1
