import numpy as np
import pytest

from ridethrough.operators.aggregate import summarize_leaves
from ridethrough.operators.anomaly import RELEARN_WINDOWS, Classifier
from ridethrough.operators.moments import SourceWindows, reduce_sources
from tests.pipelines import make_layout

LEAF_COUNT = 20


class Grid:
    """Sources with very different levels and noise, optionally with noise that a leaf's sources share."""

    def __init__(self, seed, leaf_size, shared_noise=0.0):
        self.rng = np.random.default_rng(seed)
        self.layout = make_layout(LEAF_COUNT, leaf_size)
        self.spec = self.layout.specs[LEAF_COUNT + 1]
        self.levels = self.rng.lognormal(5, 1, (LEAF_COUNT, leaf_size))
        self.noise = self.levels / 100
        self.shared_noise = shared_noise
        self.sigmas = np.sqrt((self.noise**2).sum(axis=1) / leaf_size**2 + shared_noise**2)
        self.classifier = Classifier(1)
        self.window = 0

    def run_window(self, step_sigmas=0.0, coverage=1.0):
        offsets = step_sigmas * self.sigmas + self.rng.normal(0, self.shared_noise, LEAF_COUNT)
        values = (self.rng.normal(self.levels, self.noise) + offsets[:, None]).ravel()
        sources = np.flatnonzero(self.rng.random(len(values)) < coverage)
        windows = SourceWindows(sources, np.ones((len(sources), 1), int), sources < 0, values[sources, None])
        inputs = dict(summarize_leaves(reduce_sources(windows), self.layout))
        summary = self.classifier.classify_window(self.spec, inputs, False)
        self.classifier.learn_window(self.spec, inputs, self.window)
        self.window += 1
        return summary

    def count_alerts(self, window_count, **conditions):
        return sum(len(self.run_window(**conditions).anomalies) for _ in range(window_count))


@pytest.mark.parametrize(("leaf_size", "shared_noise"), [(1, 0.0), (15, 0.0), (15, 3.0)])
def test_finds_95_percent_of_six_sigma_steps_in_their_first_window(leaf_size, shared_noise):
    found_count = step_count = 0
    for seed in range(3):
        grid = Grid(seed, leaf_size, shared_noise)
        grid.count_alerts(60)
        for sign in (1, -1) * 10:
            found_count += sum(score * sign > 0 for _, _, score in grid.run_window(6.0 * sign).anomalies)
            step_count += LEAF_COUNT
            grid.count_alerts(4)
    assert found_count >= 0.95 * step_count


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


def test_a_restored_classifier_scores_at_once_and_a_new_one_warms_up():
    grid = Grid(3, 5)
    assert grid.run_window().warming_up
    grid.count_alerts(20)
    original, grid.classifier = grid.classifier, Classifier(1)
    assert grid.run_window().warming_up  # the copy arrives only after the moved classifier has learned a later window
    grid.classifier.restore_state(original.window, original.window_count, original.encode_state())
    summary = grid.run_window(50.0)
    assert (len(summary.anomalies), summary.warming_up) == (LEAF_COUNT, False)


def test_a_lasting_step_becomes_the_baseline():
    grid = Grid(4, 15)
    grid.count_alerts(20)
    assert grid.count_alerts(RELEARN_WINDOWS, step_sigmas=50.0) == RELEARN_WINDOWS * LEAF_COUNT
    grid.count_alerts(30, step_sigmas=50.0)
    summary = grid.run_window(50.0)
    assert (summary.anomalies, summary.warming_up) == ((), False)
