"""`benchmarks.operators.estimate` measures the same on real load curves."""

import numpy as np
import pytest

from ridethrough.operators.analytics.estimate import Merge
from ridethrough.operators.analytics.estimate.estimator import Estimator
from ridethrough.operators.testing import OperatorHarness

NULLS = {"total": None, "low": None, "high": None}


def make_estimator(source_count, unit=None):
    return Estimator([f"s{index}" for index in range(source_count)], unit)


def hide_sources(values, missing):
    values = np.array(values, float)
    values[missing] = np.nan
    return values


def learn_windows(values, estimator=None):
    estimator = estimator or make_estimator(len(values[0]))
    for window, row in enumerate(values):
        estimator.learn_window(window, np.array(row, float))
    return estimator


def draw_grid(generator, window_count, source_count=180):
    """Each of 12 regions has its own mix of six daily curves, of which one is generation that is 0 at night."""
    days = (np.arange(window_count)[:, None] + generator.integers(96)) / 96
    curves = 1 + 0.5 * np.sin(2 * np.pi * (days * [1, 1, 2, 1, 3, 1] + generator.random(6)))
    curves[:, 0] = -2 * np.maximum(curves[:, 0] - 1, 0)
    curves *= np.exp(generator.normal(0, 0.01, curves.shape).cumsum(axis=0))
    mixes = generator.dirichlet([0.5] * 6, 12).repeat(source_count // 12, axis=0)
    weights = np.array([generator.dirichlet(5 * mix + 0.05) for mix in mixes]).T
    values = curves @ (weights * generator.lognormal(0, 0.8, source_count))
    return values * generator.normal(1, 0.03, values.shape)


def test_regional_outages_have_a_third_of_the_scaled_totals_error_and_an_honest_interval():
    generator, rows = np.random.default_rng(0), []
    for _ in range(30):
        values = draw_grid(generator, 160)
        missing = (generator.integers(180) + np.arange(generator.integers(27, 37))) % 180
        estimator, sizes = learn_windows(values[:100]), np.abs(values).mean(axis=0)
        for window, truth in enumerate(values[100:], 100):
            observed = hide_sources(truth, missing)
            if window % 3 == 0:
                total, half_width = estimator.estimate_total(observed)
                scaled = np.nansum(observed) / (1 - sizes[missing].sum() / sizes.sum())
                rows.append(
                    (abs(total - truth.sum()), abs(scaled - truth.sum()), abs(total - truth.sum()) <= half_width)
                )
            estimator.learn_window(window, observed)
    error, scaled_error, hit_rate = np.mean(rows, axis=0)
    assert error < scaled_error / 3
    assert 0.9 <= hit_rate <= 0.99


def test_a_complete_window_is_exact_without_a_history():
    assert make_estimator(3).estimate_total(np.array([1.5, -4, 0])) == (-2.5, 0)


@pytest.mark.parametrize("scale", [1e-12, 1, 1e9, 1e90])
@pytest.mark.parametrize("history_count", [1, 2, 100])
def test_a_missing_source_follows_the_common_change(scale, history_count):
    levels = scale * np.array([10, 200, -30, 0, 50, 7, -2, 0])
    estimator = learn_windows([levels] * history_count)
    total, half_width = estimator.estimate_total(hide_sources(1.2 * levels, [1, 2, 3]))
    assert total == pytest.approx(1.2 * levels.sum(), rel=1e-4, abs=0)
    assert abs(total - 1.2 * levels.sum()) <= half_width < 0.01 * scale * 230


def test_covered_sources_that_cancel_cause_no_large_error():
    generator = np.random.default_rng(1)
    values = np.tile([100, -100], 10) + generator.normal(0, 1, (51, 20))
    values[:, :2] = 40
    total, half_width = learn_windows(values[:50]).estimate_total(hide_sources(values[50], [0, 1]))
    assert abs(total - values[50].sum()) <= half_width < 10


@pytest.mark.parametrize("levels", [[0, 0, 0, 0], [0, 0, 0, 9], [0, 0, 0, -9], [5, 0, 0, 0]])
def test_a_source_keeps_its_level_beside_sources_of_zero(levels):
    total, half_width = learn_windows([levels] * 5).estimate_total(hide_sources(levels, [3]))
    assert abs(total - sum(levels)) <= half_width < 0.01


@pytest.mark.parametrize("noise", [0, 0.002])
@pytest.mark.parametrize("outage_windows", [0, 300])
def test_the_level_of_a_source_that_stepped_just_before_its_outage_is_its_last(noise, outage_windows):
    values = 100 * np.random.default_rng(2).normal(1, noise, (104 + outage_windows, 30))
    values[100:, 0] *= 3
    rows = [*values[:103], *(hide_sources(row, [0]) for row in values[103:])]
    assert learn_windows(rows[:-1]).estimate_total(rows[-1]).total == pytest.approx(values[-1].sum(), abs=5)


def test_one_wrong_reading_moves_the_estimate_by_little_more_than_itself():
    values = draw_grid(np.random.default_rng(3), 101, 1200)
    values[100, 700] = 1e9
    total, _ = learn_windows(values[:100]).estimate_total(hide_sources(values[100], slice(200)))
    assert abs(total - values[100].sum()) < 0.1 * np.abs(values[100, :200]).sum()


@pytest.mark.parametrize("window", [0, 20, 38])
def test_an_earlier_wrong_reading_of_a_missing_source_is_ignored(window):
    values = draw_grid(np.random.default_rng(3), 41)
    values[window, 5] = 1e9
    total, half_width = learn_windows(values[:40]).estimate_total(hide_sources(values[40], slice(30)))
    assert abs(total - values[40].sum()) <= half_width < 0.2 * np.abs(values[40]).sum()


def test_sources_that_report_in_turns_are_estimated_better_than_by_their_last_values():
    values = draw_grid(np.random.default_rng(4), 600)
    estimator, last, errors = learn_windows(values[:1]), values[0], []
    for window, truth in enumerate(values[1:], 1):
        observed = hide_sources(truth, (np.arange(180) + window) % 4 > 0)
        last = np.where(np.isnan(observed), last, observed)
        if window % 7 == 0:
            errors.append(np.abs(np.array([estimator.estimate_total(observed).total, last.sum()]) - truth.sum()))
        estimator.learn_window(window, observed)
    error, last_error = np.mean(errors, axis=0)
    assert error < last_error


def test_a_large_grid_is_fitted_on_a_sample():
    values = draw_grid(np.random.default_rng(5), 81, 12_000)
    total, half_width = learn_windows(values[:80]).estimate_total(hide_sources(values[80], slice(None, None, 6)))
    assert abs(total - values[80].sum()) <= half_width < 0.002 * np.abs(values[80]).sum()


def test_there_is_no_basis_while_a_missing_source_or_every_covered_one_is_unseen():
    estimator = learn_windows([[1, 2, np.nan]] * 3)
    assert estimator.estimate_total(np.array([1, 2, np.nan])) is None
    assert estimator.estimate_total(np.array([np.nan, np.nan, 3])) is None
    assert estimator.estimate_total(np.array([np.nan, 2, 3])).total == pytest.approx(6, rel=1e-4)
    estimator.learn_window(3, np.array([np.nan, np.nan, 3]))
    assert estimator.estimate_total(np.array([1, 2, np.nan])).total == pytest.approx(6, rel=1e-4)


def test_the_state_follows_source_names_through_an_update():
    state = learn_windows([[1, 20, 300]] * 100).encode_state()
    names = ["s2", "s0", *(f"new{index}" for index in range(40_000))]  # also lowers the number of snapshots
    (estimator := Estimator(names, None)).restore_state(state)
    assert estimator.estimate_total(np.array([np.nan, 1, *[0] * 40_000])).total == pytest.approx(301, rel=1e-4)


def test_the_state_restarts_if_its_unit_changes():
    (estimator := make_estimator(2, "voltage")).restore_state(learn_windows([[1, 2]] * 3).encode_state())
    assert estimator.estimate_total(np.array([1, np.nan])) is None


def test_a_scan_divides_its_metric_and_ignores_the_sources_without_it():
    parameters = {"metric": "power", "source_runs": [0, 1, 2, 2], "divide_by": "base", "divisors": [1, 10, 100]}
    inputs = {"west": "ab", "east": "cd"}
    harness = OperatorHarness("analytics:estimate", "abcd", parameters, ("voltage", "power"), inputs=inputs)
    values = {"a": [[7], [5]], "c": [[7], [20]], "d": [[7], [100]]}
    assert harness.run_window({"a": values["a"]}).payload == NULLS | {"measured_total": 5}
    for _ in range(80):
        assert harness.run_window(values).payload == {"total": 8, "low": 8, "high": 8, "measured_total": 8}
    for _ in range(80):
        payload = harness.run_window({"a": [[7], [10]], "b": [[7], [1e6]], "c": [[7], [40]]}).payload
        assert payload["measured_total"] == 14 and payload["low"] <= 16 <= payload["high"] < payload["low"] + 0.01


def test_a_merge_adds_its_partitions_and_estimates_one_that_covers_nothing():
    harness = OperatorHarness(Merge, "abc", {"metric": "value"}, inputs={name: name for name in "abc"})

    def merge_totals(half_widths=(0, 0, 0), **totals):
        payloads = {
            name: {"total": total, "high": total and total + width, "measured_total": 1}
            for (name, total), width in zip(totals.items(), half_widths, strict=False)
        }
        return harness.run_window(dict.fromkeys(totals, (1,)), payloads).payload

    assert merge_totals(a=10, b=20) == NULLS | {"measured_total": 2}
    assert merge_totals((3, 4, 0), a=10, b=20, c=30) == {"total": 60, "low": 55, "high": 65, "measured_total": 3}
    assert merge_totals(a=10, b=20, c=None) == NULLS | {"measured_total": 3}
    assert merge_totals(a=20, b=40)["total"] == pytest.approx(120, rel=1e-4)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(12))
def test_any_values_and_coverage_give_a_finite_interval(seed):
    generator = np.random.default_rng(seed)
    count = generator.choice([2, 3, 7, 60])
    levels = generator.choice([0, 1, -1, 1e-300, 1e-30, 1e30, 1e100], count, p=generator.dirichlet([0.3] * 7))
    estimator, noise, is_missing = make_estimator(count), generator.choice([0, 1e-9, 1]), np.zeros(count, bool)
    for window in range(90):
        if generator.random() < 0.1:
            levels = generator.choice([0, 1, 1, 7.9, -1]) * generator.permutation(levels).clip(-1e100, 1e100)
        if window and generator.random() < 0.3:
            is_missing = generator.random(count) < generator.random()
        values = hide_sources(levels * generator.normal(1, noise, count), is_missing)
        if not is_missing.all():
            total, half_width = estimator.estimate_total(values)
            assert np.isfinite(total) and 0 <= half_width < np.inf
        estimator.learn_window(window, values)
