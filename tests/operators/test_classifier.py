import math
from dataclasses import replace

import numpy as np
import pytest
from pyroaring import FrozenBitMap

from benchmarks.operators.classifier import (
    find_alerts,
    generate_outages,
    generate_signal,
    measure_detection,
    measure_false_alerts,
    score_windows,
)
from ridethrough.operators.anomaly.classifier import AnomalyClassifier
from ridethrough.operators.anomaly.scoring import RELEARN_WINDOWS
from ridethrough.operators.interface import InputResult, OperatorContext, OperatorWindow, SourceMeans

LEAF_COUNT = 20


class Grid:
    """Sources with very different levels and noise, optionally with noise that a leaf's sources share."""

    def __init__(self, seed, leaf_size, shared_noise=0.0, **context):
        self.rng = np.random.default_rng(seed)
        self.levels = self.rng.lognormal(5, 1, (LEAF_COUNT, leaf_size))
        self.noise = self.levels / 100
        self.shared_noise = shared_noise
        self.sigmas = np.sqrt((self.noise**2).sum(axis=1) / leaf_size**2 + shared_noise**2)
        self.sources = np.arange(self.levels.size).reshape(self.levels.shape)
        input_names = tuple(f"leaf-{index}" for index in range(LEAF_COUNT))
        self.context = OperatorContext(
            "classifier", {}, tuple(map(str, self.sources.flat)), input_names=input_names, **context
        )
        self.classifier = AnomalyClassifier(self.context)
        self.window = 0

    def run_window(self, step_sigmas=0.0, coverage=1.0):
        offsets = step_sigmas * self.sigmas + self.rng.normal(0, self.shared_noise, LEAF_COUNT)
        values = self.rng.normal(self.levels, self.noise) + offsets[:, None]
        return self.classify_means(values[:, :, None], self.rng.random(values.shape) < coverage)

    def classify_means(self, means, is_covered=True):
        inputs = {
            name: InputResult(FrozenBitMap(), {}, source_means=SourceMeans(sources[mask], rows[mask]))
            for name, sources, rows, mask in zip(
                self.context.input_names,
                self.sources,
                means,
                np.broadcast_to(is_covered, self.sources.shape),
                strict=True,
            )
            if mask.any()
        }
        window = OperatorWindow("classifier", {}, self.window * 1000, {}, inputs)
        classification = self.classifier.evaluate_window(window)
        self.classifier.commit_window(window)
        self.window += 1
        return classification

    def count_alerts(self, window_count, **conditions):
        return sum(len(self.run_window(**conditions).anomalies) for _ in range(window_count))


@pytest.mark.parametrize(("leaf_size", "shared_noise"), [(1, 0.0), (15, 0.0), (15, 3.0)])
def test_finds_95_percent_of_six_sigma_steps_in_their_first_window(leaf_size, shared_noise):
    found_count = step_count = 0
    for seed in range(3):
        grid = Grid(seed, leaf_size, shared_noise)
        grid.count_alerts(60)
        for sign, direction in ((1, "above"), (-1, "below")) * 10:
            found_count += sum(anomaly.direction == direction for anomaly in grid.run_window(6.0 * sign).anomalies)
            step_count += LEAF_COUNT
            grid.count_alerts(4)
    assert found_count >= 0.95 * step_count


@pytest.mark.parametrize("kind", ["white", "ar-0.9", "steep-trend", "cross-correlated"])
def test_ordinary_signals_rarely_alert_and_their_steps_and_ramps_are_found(kind):
    values = generate_signal(kind, 11, 2000, 40, 4)
    has_alert, is_scored = find_alerts(values, generate_outages(11, values.shape))
    # A deviation that lasts must be reported in up to `RELEARN_WINDOWS` windows, so a run of them is one alert.
    assert (has_alert[1:] & ~has_alert[:-1]).sum() <= 3e-4 * is_scored.sum()
    assert has_alert.sum() <= 1e-3 * is_scored.sum()
    assert min(measure_detection(values, 1), measure_detection(values, 10)) >= 0.9


@pytest.mark.parametrize("gap_windows", [0, 25, 80])
def test_a_young_baseline_of_many_sources_finds_95_percent_of_the_steps_after_a_gap(gap_windows):
    values = np.random.default_rng(13).normal(100, 1, (13 + gap_windows + 18, 200, 100))
    values[-3:] += 6 / np.sqrt(100)
    is_covered = np.ones(values.shape, bool)
    is_covered[13 : 13 + gap_windows] = False
    has_alert, _ = find_alerts(values, is_covered)
    assert has_alert[-3:].any(axis=0).mean() >= 0.95 and has_alert[:-3].mean() <= 0.001


@pytest.mark.parametrize("gap_windows", [5, 14, 25])
@pytest.mark.parametrize("warmup_start", [0, 100])
def test_a_step_at_the_end_of_a_warmup_raises_no_alert_after_a_gap(warmup_start, gap_windows):
    gap_start = warmup_start + 11
    gap_end = gap_start + gap_windows
    values = np.random.default_rng(27).normal(100, 1, (gap_end + 5, 300, 9))
    values[gap_start - 3 : gap_start] += 6 / math.sqrt(9)
    values[gap_end:] = 100
    is_covered = np.ones(values.shape, bool)
    is_covered[60:warmup_start] = is_covered[gap_start:gap_end] = False
    has_alert, is_scored = find_alerts(values, is_covered)
    assert is_scored[gap_end:].all() and not has_alert[gap_end:].any()


def test_a_trend_that_is_learned_across_many_gaps_rarely_alerts():
    generator = np.random.default_rng(28)
    values = generator.normal(100, 1, (120, 600, 9)) + 0.1 * np.arange(120)[:, None, None]
    assert measure_false_alerts(values, (generator.random((120, 600, 1)) < 0.5).repeat(9, axis=2)) <= 3


@pytest.mark.parametrize(("level", "noise"), [(0.0, 1e-7), (1e9, 100.0), (1e18, 1e16), (0.0, 1e99)])
def test_steps_are_found_at_any_magnitude(level, noise):
    values = np.random.default_rng(14).standard_normal((60, 20, 9))
    values[-1] += 5
    with np.errstate(over="raise", invalid="raise", divide="raise"):
        has_alert, _ = find_alerts(level + noise * values)
    assert has_alert[-1].all() and has_alert[:-1].sum() <= 1


@pytest.mark.parametrize("restore_window", [0, 1, 5, 25])
def test_neither_a_restore_nor_the_block_size_changes_the_scores(monkeypatch, restore_window):
    def run_windows(restore_window):
        grid = Grid(15, 4, metrics=("a", "b", "c"))
        for window in range(40):
            if window == restore_window:
                state, grid.classifier = grid.classifier.encode_state(), AnomalyClassifier(grid.context)
                grid.classifier.restore_state(state)
            grid.classify_means(grid.rng.standard_normal((LEAF_COUNT, 4, 3)), grid.rng.random((LEAF_COUNT, 4)) < 0.8)
        return [item.score for item in grid.classify_means(np.full((LEAF_COUNT, 4, 3), 100.0)).anomalies]

    expected = run_windows(None)
    monkeypatch.setattr("ridethrough.operators.anomaly.baseline.BLOCK_SERIES_COUNT", 1)
    assert len(expected) == 3 * LEAF_COUNT and run_windows(restore_window) == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("coverage", [0.15, 0.5, 0.9])
def test_a_change_in_coverage_alone_raises_no_alert(coverage):
    grid = Grid(1, 15)
    grid.noise *= 0
    grid.count_alerts(15)
    assert grid.count_alerts(30, coverage=coverage) + grid.count_alerts(5) == 0


def test_noise_under_changing_coverage_rarely_raises_an_alert():
    grid = Grid(2, 15, shared_noise=1.0)
    grid.count_alerts(60)
    assert grid.count_alerts(200, coverage=0.3) <= 0.001 * 200 * LEAF_COUNT


def test_losing_all_but_the_correlated_sources_rarely_raises_an_alert():
    grid, alert_count = Grid(5, 100), 0
    for window in range(400):
        means = grid.rng.standard_normal((LEAF_COUNT, 100, 1))
        means[:, :10] = means[:, :1]
        alert_count += len(grid.classify_means(means, np.arange(100) < (100 if window < 300 else 10)).anomalies)
    assert alert_count <= 0.001 * 400 * LEAF_COUNT


def test_sources_that_return_at_another_level_raise_no_alert():
    grid = Grid(6, 10)
    grid.count_alerts(40)
    grid.count_alerts(40, coverage=np.arange(10) < 6)
    grid.levels[:, 6:] *= 2
    assert grid.count_alerts(20) == 0


@pytest.mark.parametrize("outlier", [9999.0, 1e12])
@pytest.mark.parametrize("outlier_window", [0, 3, 9])
@pytest.mark.parametrize("absent_window_count", [0, 50])
def test_an_outlier_in_a_sources_warmup_hides_no_later_step(absent_window_count, outlier_window, outlier):
    grid = Grid(7, 15)
    grid.count_alerts(absent_window_count, coverage=np.arange(15) > 0)
    grid.count_alerts(outlier_window)
    grid.classify_means(np.where(np.arange(15) == 0, outlier, grid.levels)[:, :, None])
    grid.count_alerts(15)
    assert len(grid.run_window(10.0).anomalies) == LEAF_COUNT


def test_sources_that_take_one_quantization_step_together_raise_no_alert_but_three_steps_do():
    grid = Grid(8, 15)
    values = [50.0] * 40 + [50.1] * 5 + [50.0] * 40 + [49.9] * 3 + [50.0] * 40 + [50.3]
    alert_counts = [len(grid.classify_means(np.full((LEAF_COUNT, 15, 1), value)).anomalies) for value in values]
    assert (sum(alert_counts[:-1]), alert_counts[-1]) == (0, LEAF_COUNT)


def test_a_constant_warmup_after_an_outage_keeps_the_earlier_variance():
    grid = Grid(10, 1)
    grid.count_alerts(100)
    grid.window += 50
    for _ in range(12):
        grid.classify_means(grid.levels[:, :, None])
    assert grid.count_alerts(20) <= 1


@pytest.mark.parametrize("step_sigmas", [3.0, 4.0, 5.0, 6.0])
def test_the_return_from_a_step_near_the_threshold_raises_no_alert(step_sigmas):
    grid = Grid(12, 1)
    grid.count_alerts(40)
    for _ in range(20):
        grid.count_alerts(3, step_sigmas=step_sigmas)
        assert grid.classify_means(grid.levels[:, :, None]).anomalies == []
        grid.count_alerts(36)


def test_an_angle_that_wraps_and_a_metric_that_some_sources_lack_are_scored():
    grid, alerts = Grid(9, 5, metrics=("power", "angle"), angle_metrics=("angle",)), []
    for window in range(80):
        means = grid.rng.normal(0, 0.001, (LEAF_COUNT, 5, 2)) + np.array([100, 0.2 * window]) + 0.1 * (window == 79)
        means[:, :3, 0], means[:, :, 1] = np.nan, np.angle(np.exp(1j * means[:, :, 1]))
        alerts.append(len(grid.classify_means(means).anomalies))
    assert sum(alerts[:-1]) <= 2 and alerts[-1] == 2 * LEAF_COUNT


def test_a_restored_classifier_scores_at_once_and_a_new_one_warms_up_also_after_an_update():
    grid = Grid(3, 5)
    assert grid.run_window().warming_up
    grid.count_alerts(30)
    state, context = grid.classifier.encode_state(), grid.context
    grid.sources += 1
    grid.classifier = AnomalyClassifier(
        replace(context, source_names=("added", *context.source_names), input_names=context.input_names[::-1])
    )
    assert grid.run_window().warming_up
    grid.classifier.restore_state(state)
    assert grid.count_alerts(3) == 0
    classification = grid.run_window(50.0)
    assert (len(classification.anomalies), classification.warming_up) == (LEAF_COUNT, False)


def test_a_lasting_shift_just_above_the_threshold_is_reported_until_the_next_warmup():
    grid = Grid(16, 15)
    grid.count_alerts(200)
    grid.noise *= 0
    alert_counts = [len(grid.run_window(5.5).anomalies) for _ in range(RELEARN_WINDOWS)]
    assert alert_counts == [LEAF_COUNT] * RELEARN_WINDOWS and grid.run_window(5.5).warming_up


def test_a_lasting_step_becomes_the_baseline():
    grid = Grid(4, 15)
    grid.count_alerts(20)
    assert grid.count_alerts(RELEARN_WINDOWS, step_sigmas=50.0) == RELEARN_WINDOWS * LEAF_COUNT
    grid.count_alerts(30, step_sigmas=50.0)
    classification = grid.run_window(50.0)
    assert (classification.anomalies, classification.warming_up) == ([], False)


@pytest.mark.parametrize("threshold", [1, 2, 2.5, 3])
def test_noise_exceeds_a_low_threshold_about_as_often_as_a_gaussian(threshold):
    grid = Grid(17, 1)
    grid.classifier = AnomalyClassifier(replace(grid.context, parameters={"threshold": threshold}))
    grid.count_alerts(300)
    assert grid.count_alerts(700) / 700 / LEAF_COUNT == pytest.approx(math.erfc(threshold / math.sqrt(2)), rel=0.6)


def measure_first_window_detection(age, source_count):
    values = np.random.default_rng(18).normal(100, 1, (age + 1, 4000, source_count))
    values[-1] += 6 / math.sqrt(source_count)
    return find_alerts(values)[0][-1].mean()


@pytest.mark.parametrize(
    ("age", "source_count", "min_share"), [(10, 1, 0.85), (20, 1, 0.85), (10, 3, 0.9), (10, 15, 0.9), (30, 15, 0.95)]
)
def test_steps_are_found_as_soon_as_the_warmup_ends(age, source_count, min_share):
    assert measure_first_window_detection(age, source_count) >= min_share


def test_noise_just_after_the_warmup_alerts_no_more_often_than_students_t():
    has_alert, _ = find_alerts(np.random.default_rng(19).normal(100, 1, (20, 4000, 1)))
    assert has_alert[10:].mean() <= 0.0031


@pytest.mark.parametrize(
    ("source_count", "shared_noise", "max_age"), [(1, 0, 58), (2, 0, 32), (4, 0, 26), (15, 0, 26), (15, 1, 58)]
)
def test_95_percent_of_the_steps_are_found_in_the_first_window_without_warming_up(source_count, shared_noise, max_age):
    generator, shape = np.random.default_rng(18), (max_age + 1, 4000)
    values = generator.normal(100, 1, (*shape, source_count)) + generator.normal(0, shared_noise, (*shape, 1))
    is_warming_up = score_windows(values)[1]
    assert is_warming_up[-1].mean() <= 0.02
    first_windows = np.where(is_warming_up[-1], max_age, is_warming_up.argmin(axis=0))
    values[first_windows, np.arange(shape[1])] += 6 * math.sqrt(1 / source_count + shared_noise**2)
    assert find_alerts(values)[0][first_windows, np.arange(shape[1])].mean() >= 0.95


@pytest.mark.xfail(reason="W181: the allowance for a young trend outlasts maturity", raises=AssertionError, strict=True)
def test_a_trending_input_is_warming_up_until_95_percent_of_its_steps_are_found():
    values = np.random.default_rng(29).normal(100, 1, (42, 4000, 4)) + 0.5 * np.arange(42)[:, None, None]
    is_warming_up = score_windows(values)[1]
    assert is_warming_up[-1].mean() <= 0.02
    first_windows = np.where(is_warming_up[-1], 41, is_warming_up.argmin(axis=0)), np.arange(4000)
    values[first_windows] += 6 / 2
    assert find_alerts(values)[0][first_windows].mean() >= 0.95


@pytest.mark.parametrize(("parameters", "noise", "expected_count"), [({"warmup_windows": 12}, 1, 12), ({}, 0, 10)])
def test_a_declared_warmup_and_that_of_a_constant_input_await_no_maturity(parameters, noise, expected_count):
    grid = Grid(26, 1)
    grid.classifier, grid.noise = AnomalyClassifier(replace(grid.context, parameters=parameters)), noise * grid.noise
    assert [grid.run_window().warming_up for _ in range(20)] == [True] * expected_count + [False] * (
        20 - expected_count
    )


@pytest.mark.parametrize(("outage", "source_count"), [(slice(300, 600), 20), (slice(60), 1)])
def test_steps_are_found_after_coverage_has_risen(outage, source_count):
    values = np.random.default_rng(20).normal(100, 1, (830, 40, 100))
    values[630::10] += 0.6
    is_covered = np.ones(values.shape, bool)
    is_covered[outage, :, source_count:] = False
    assert find_alerts(values, is_covered)[0][630::10].mean() >= 0.95


@pytest.mark.parametrize("kind", ["white", "ar-0.9", "steep-trend", "cross-correlated"])
def test_ordinary_signals_alert_in_at_most_3_of_10000_windows(kind):
    values = generate_signal(kind, 11, 2000, 40, 4)
    assert measure_false_alerts(values, generate_outages(11, values.shape)) <= 3


def test_one_unscored_source_sets_warming_up_and_the_others_are_still_scored():
    grid = Grid(21, 15)
    grid.count_alerts(40, coverage=np.arange(15) > 0)
    classification = grid.run_window(50.0)
    assert (len(classification.anomalies), classification.warming_up) == (LEAF_COUNT, True)
    assert [grid.run_window().warming_up for _ in range(12)] == [True] * 10 + [False] * 2


@pytest.mark.parametrize("source_count", [4, 30])
def test_rounded_copies_of_one_signal_rarely_alert_and_their_steps_are_found(source_count):
    generator = np.random.default_rng(22)
    shared, own = generator.normal(0, 0.25, (600, 40, 1)), generator.normal(0, 0.08, (600, 40, source_count))
    values = np.round(500 + generator.random((40, 1)) + shared + own)
    assert measure_false_alerts(values) <= 10
    values[150::50] += 3
    assert find_alerts(values)[0][150::50].mean() >= 0.95


@pytest.mark.parametrize(("returning_count", "expected"), [(2, False), (3, True)])
def test_warming_up_is_set_if_over_two_percent_of_the_sources_return_after_a_long_absence(returning_count, expected):
    grid = Grid(23, 100)
    grid.count_alerts(15)
    grid.count_alerts(RELEARN_WINDOWS + 1, coverage=np.arange(100) >= returning_count)
    assert grid.run_window().warming_up == expected


@pytest.mark.parametrize(("deviation", "correlation"), [(0.3, 0.5), (0.25, 0.9)])
def test_six_sigma_steps_are_found_in_rounded_correlated_sources_at_different_levels(deviation, correlation):
    generator = np.random.default_rng(24)
    shared, own = generator.normal(size=(200, 600, 1)), generator.normal(size=(200, 600, 30))
    values = (
        500 + generator.random((600, 30)) + deviation * (correlation**0.5 * shared + (1 - correlation) ** 0.5 * own)
    )
    values[-1] += 6 * np.round(values).mean(axis=2).std(axis=0)[:, None]
    assert find_alerts(np.round(values))[0][-1].mean() >= 0.95


def test_rounded_and_partly_correlated_sources_at_one_level_rarely_alert():
    generator = np.random.default_rng(25)
    shared, own = generator.normal(0, 0.21, (600, 40, 1)), generator.normal(0, 0.21, (600, 40, 30))
    assert measure_false_alerts(np.round(500 + generator.random((40, 1)) + shared + own)) <= 10
