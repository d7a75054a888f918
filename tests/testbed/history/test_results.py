"""Each check on results accepts a correct history and reports one defect in it."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.data.result import Anomaly, Statistics
from ridethrough.testbed.history import records
from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.index import PipelineVersion
from ridethrough.testbed.history.observation import describe_pipeline, hash_source_list
from ridethrough.testbed.history.results import check_contents
from tests.testbed.history.reference import (
    FIRST_EPOCH,
    MODEL,
    PIPELINE,
    START,
    get_readings,
    make_epoch,
    make_history,
    make_result,
)


def list_promises(*extra_records, **options):
    return [violation.promise for violation in check_history(make_history(*extra_records, **options)).violations]


def replace_value(values, index, value):
    return np.where(np.arange(len(values)) == index, value, values)


def test_complete_and_partial_results_are_accepted():
    assert list_promises(make_result(START), make_result(START + 1, covered=(0, 3)), window_count=2) == []


@pytest.mark.parametrize(
    ("transform", "promise"),
    [
        (lambda sources, values: (np.append(sources, sources[9]), np.append(values, values[9])), "exactly_once"),
        (lambda sources, values: (np.delete(sources, 50), np.delete(values, 50)), "exact_coverage"),
        (lambda sources, values: (sources, replace_value(values, 58, values[59])), "exact_coverage"),
        (
            lambda sources, values: (sources, replace_value(values, 58, get_readings(START - 1, "power")[1][58])),
            "exact_coverage",
        ),
    ],
    ids=["duplicated", "omitted", "duplicated_and_omitted", "from_previous_window"],
)
def test_one_wrong_reading_is_reported(transform, promise):
    assert list_promises(make_result(START, transform=transform)) == [promise]


@pytest.mark.parametrize("field", ["min", "max", "mean", "stddev", "total"])
def test_each_statistic_is_checked(field):
    result = make_result(START)
    statistics = result.metrics["frequency"]
    result.metrics["frequency"] = replace(statistics, **{field: getattr(statistics, field) * (1 + 1e-7)})
    assert list_promises(result) == ["exact_coverage"]


@pytest.mark.parametrize(
    "changes",
    [{"coverage": 0.31}, {"covered": BitMap([0, 1, 2]), "coverage": 0.6}, {"covered": BitMap([2])}, {"metrics": {}}],
)
def test_a_wrong_coverage_claim_is_reported(changes):
    assert list_promises(replace(make_result(START, covered=(0, 1)), **changes)) == ["exact_coverage"]


def test_a_window_that_no_producer_sealed_cannot_be_covered():
    assert list_promises(make_result(START - 1)) == ["exact_coverage"]


def test_refused_readings_are_expected_to_be_absent():
    def check_refusal(tick_count, result):
        # Each tick has 10 readings per metric, and the first is that of source 0.
        refused = BitMap(range(0, 20 * tick_count, 10))
        return list_promises(records.WindowSent("producer", START + 1, 0, 0.0, 200 - len(refused), refused), result)

    def make_result_without(indices):
        return make_result(START + 1, transform=lambda *columns: [np.delete(column, indices) for column in columns])

    assert check_refusal(1, make_result_without([0])) == []
    assert check_refusal(1, make_result(START + 1)) == ["exactly_once"]
    assert check_refusal(2, make_result_without([0, 10])) == ["exact_coverage"]  # 8 of 10 is below min_completeness


@pytest.mark.parametrize(
    ("rows", "offset", "expected"),
    [
        (np.arange(100), 0, []),
        (np.delete(np.arange(100), [0]), 0, []),
        (np.delete(np.arange(100), [0, 1]), 0, []),
        (np.delete(np.arange(100), [0, 1, 2]), 0, ["exact_coverage"]),
        (np.delete(np.arange(100), [0, 2]), 0, ["exact_coverage"]),
        (np.arange(100), 1, ["exact_coverage"]),
        (np.arange(-1, 100), 0, ["exactly_once"]),
    ],
)
def test_only_unanswered_readings_may_or_may_not_count(rows, offset, expected):
    sent = records.WindowSent("producer", START + 1, 0, 0.0, 196, BitMap(), unconfirmed=BitMap([0, 1, 10, 11]))

    def select_rows(sources, values):
        return sources[rows], values[rows] + offset

    assert list_promises(sent, make_result(START + 1, transform=select_rows)) == expected


def check_unconfirmed(unconfirmed_rows, rows, **factors):
    """Check a result with the readings at `rows`, whose statistics are multiplied by `factors`."""
    indices = BitMap(20 * (row // 10) + row % 10 + offset for row in unconfirmed_rows for offset in (0, 10))
    sent = records.WindowSent("producer", START + 1, 0, 0.0, 200 - len(indices), BitMap(), unconfirmed=indices)
    result = make_result(START + 1, transform=lambda sources, values: (sources[rows], values[rows]))
    statistics = result.metrics["frequency"]
    changes = {name: getattr(statistics, name) * factor for name, factor in factors.items()}
    result.metrics["frequency"] = replace(statistics, **changes)
    return list_promises(sent, result)


FEW_ROWS, MANY_ROWS = range(40, 60), range(20, 70)  # the subsets of only the first are searched


@pytest.mark.parametrize("field", ["sum", "min", "max", "mean", "stddev", "total"])
@pytest.mark.parametrize(
    ("unconfirmed_rows", "absent_rows"), [(FEW_ROWS, []), (FEW_ROWS, [41, 49, 55]), (MANY_ROWS, [])]
)
def test_each_statistic_is_checked_with_unconfirmed_readings(unconfirmed_rows, absent_rows, field):
    rows = np.delete(np.arange(100), absent_rows)
    assert check_unconfirmed(unconfirmed_rows, rows) == []
    assert check_unconfirmed(unconfirmed_rows, rows, **{field: 1 + 1e-7}) == ["exact_coverage"]


@pytest.mark.parametrize("acknowledged_row", [*range(30, 40), *range(60, 70)])
def test_an_unconfirmed_reading_cannot_replace_an_acknowledged_one(acknowledged_row):
    assert check_unconfirmed(FEW_ROWS, np.delete(np.arange(100), [41, acknowledged_row])) == ["exact_coverage"]


def test_a_covered_source_needs_enough_of_its_unconfirmed_readings():
    assert check_unconfirmed(FEW_ROWS, np.delete(np.arange(100), [40, 50])) == ["exact_coverage"]


@pytest.mark.parametrize("field", ["sum", "min", "max", "mean", "stddev", "total"])
def test_each_statistic_is_bounded_if_there_are_too_many_subsets(field):
    rows = np.delete(np.arange(100), [41, 49, 55])
    assert check_unconfirmed(MANY_ROWS, rows) == []
    for factor in (0.5, 2) if field in ("sum", "stddev", "total") else (1 + 1e-7,):
        assert check_unconfirmed(MANY_ROWS, rows, **{field: factor}) == ["exact_coverage"]


@pytest.mark.parametrize(
    ("find_offsets", "expected"),
    [
        (lambda sources: 0, []),
        (lambda sources: sources % 2, []),
        (lambda sources: np.arange(len(sources)) == 50, ["exact_coverage"]),
    ],
)
def test_each_source_comes_whole_from_one_of_two_producers(find_offsets, expected):
    accepted = []
    for metric in PIPELINE.metrics:
        sources, values = get_readings(START, metric)
        timestamps = np.full(len(sources), START * 10**9)
        digest = describe_pipeline(PIPELINE).digest
        accepted.append(records.ReadingsAccepted("second", digest, metric, sources, timestamps, values + 1))
    result = make_result(START, transform=lambda sources, values: (sources, values + find_offsets(sources)))
    assert list_promises(*accepted, result) == expected


def test_sources_are_matched_by_name_across_an_update():
    update = replace(PIPELINE, sources=PIPELINE.sources[::-1])
    common = describe_pipeline(update), make_epoch(FIRST_EPOCH, START, pipeline=update)
    old_labels = make_result(START, covered=(0, 1), epoch=2)
    new_labels = replace(old_labels, source_list_digest=hash_source_list(("s3", "s2", "s1", "s0")))
    assert list_promises(*common, replace(new_labels, covered=BitMap([2, 3]))) == []
    assert list_promises(*common, replace(new_labels, coverage=0.7)) == ["exact_coverage"]
    assert list_promises(*common, old_labels) == ["failover"]


UPDATE = replace(
    PIPELINE,
    sources=(*PIPELINE.sources[::-1], replace(PIPELINE.sources[0], name="added")),
    metrics=("voltage", *PIPELINE.metrics[::-1]),
)


def select_early_readings(sources, values):
    """The readings before the update still meet `min_completeness`."""
    return sources[:-2], values[:-2]


@pytest.mark.parametrize(
    ("second_producer", "transform", "expected"),
    [
        ("first", lambda *readings: readings, []),
        ("first", lambda *readings: [np.append(column, column[-1]) for column in readings], ["exactly_once"]),
        ("first", select_early_readings, ["exact_coverage"]),
        ("second", select_early_readings, []),
        ("second", lambda *readings: readings, ["exactly_once"]),
    ],
    ids=["whole", "duplicated", "truncated_at_the_update", "one_of_two_producers", "sum_of_two_producers"],
)
def test_a_window_that_spans_an_update_is_one_copy_per_producer(second_producer, transform, expected):
    """`UPDATE` reverses the sources and the metrics, and adds one of each."""
    window, update = START + 1, describe_pipeline(UPDATE)

    def make_record(producer, digest, metric, sources, values):
        timestamps = np.full(len(sources), window * 10**9)
        return records.ReadingsAccepted(producer, digest, metric, sources, timestamps, values)

    accepted = [make_record(second_producer, update.digest, "voltage", np.arange(3), np.ones(3))]
    for metric in PIPELINE.metrics:
        sources, values = get_readings(window, metric)
        early_readings = select_early_readings(sources, values)
        accepted.append(make_record("first", describe_pipeline(PIPELINE).digest, metric, *early_readings))
        accepted.append(make_record(second_producer, update.digest, metric, 3 - sources[-2:], values[-2:]))
        accepted.append(make_record(second_producer, update.digest, metric, np.array([4]), np.ones(1)))
    assert list_promises(update, *accepted, make_result(window, transform=transform)) == expected


def test_a_result_from_an_unassigned_cluster_is_reported():
    assert list_promises(make_result(START, cluster="a")) == ["exactly_once"]


def test_coverage_through_a_shed_operator_must_come_from_another_epoch():
    shed = make_epoch(FIRST_EPOCH, START, slots=(0, -1, 4, 5))
    assert list_promises(shed, make_result(START, covered=(0, 1), epoch=2)) == []
    assert list_promises(shed, make_result(START, epoch=2)) == ["failover"]


def test_coverage_through_a_down_worker_must_come_from_another_epoch():
    crash = records.FaultApplied(START - 0.5, "crash", "worker:b/0", False, ("b/0",))
    assert list_promises(crash, make_result(START, covered=(0, 1))) == []
    assert list_promises(crash, make_result(START)) == ["failover"]


@pytest.mark.parametrize(
    ("offset", "changes", "expected"),
    [
        (0, {"epoch": 2}, ["result_order"]),
        (1, {"epoch": 1}, ["result_order"]),
        (2, {"epoch": 2}, ["result_order"]),
        (2, {"epoch": 2, "skipped_windows": 1}, []),
    ],
)
def test_windows_increase_and_epochs_never_decrease(offset, changes, expected):
    results = make_result(START, epoch=2), make_result(START + offset, **changes)
    assert list_promises(make_epoch(FIRST_EPOCH, START), *results, window_count=3) == expected


def test_load_without_results_is_not_a_pass():
    assert list_promises() == ["history"]


def check_classifier(raises_alert):
    results = []
    for window in range(START, START + 200):
        names = [name for name in ("west", "east") if raises_alert(name, window)]
        anomalies = [Anomaly(name, metric, 6.0, "above") for name in names for metric in PIPELINE.metrics]
        results.append(make_result(window, output="alerts", anomalies=anomalies))
    return check_history(make_history(*results, window_count=200))


def has_step(name, window):
    return MODEL.find_step_start(name, window) is not None


def compute_noise_sigmas(name, window):
    return np.abs(MODEL.compute_noise(window)[:, MODEL.scored_sources[name]].sum(axis=1)) / np.sqrt(2)


def test_a_classifier_that_finds_every_step_is_accepted():
    report = check_classifier(has_step)
    assert report.violations == []
    assert report.classifiers.found_count == report.classifiers.step_count >= 16


@pytest.mark.parametrize(
    ("raises_alert", "message"),
    [
        (lambda name, window: False, "steps were found"),
        (lambda *key: has_step(*key) or compute_noise_sigmas(*key).min() > 1, "without a step"),
        (lambda *key: has_step(*key) or compute_noise_sigmas(*key).max() < 0.2, "deviate by only"),
    ],
)
def test_missed_steps_and_false_alerts_are_reported(raises_alert, message):
    violation = check_classifier(raises_alert).violations[0]
    assert violation.promise == "classifier"
    assert message in violation.message


@pytest.mark.parametrize(
    ("hold_ms", "held", "expected"),
    [(4000, ("s0",), []), (None, ("s0",), ["exact_coverage"]), (4000, (), ["exact_coverage"])],
)
def test_only_a_held_source_with_hold_ms_is_covered_without_readings(hold_ms, held, expected):
    pipeline = replace(PIPELINE, sources=(replace(PIPELINE.sources[0], hold_ms=hold_ms), *PIPELINE.sources[1:]))
    metrics = dict.fromkeys(PIPELINE.metrics, Statistics(0, 0.0, None, None, None, None, 7.0))
    result = make_result(START + 1, covered=(0,), metrics=metrics, held=held)
    violation = check_contents(result, PipelineVersion(describe_pipeline(pipeline)), [])
    assert ([violation.promise] if violation else []) == expected
