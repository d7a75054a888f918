"""A classifier whose windows are committed long after their evaluation."""

import numpy as np
import pytest
from pyroaring import FrozenBitMap

from ridethrough.operators.anomaly import baseline
from ridethrough.operators.anomaly.baseline import Baseline
from ridethrough.operators.anomaly.classifier import AnomalyClassifier
from ridethrough.operators.anomaly.scoring import ScoredWindow
from ridethrough.operators.anomaly.variation import MATURE_WINDOW_COUNT
from ridethrough.operators.interface import InputResult, OperatorContext, OperatorWindow, SourceMeans

SOURCE_COUNT, WINDOW_COUNT = 8, 150
STEP_WINDOWS = [15, 45, 46, 110, 140]
VALUES = np.random.default_rng(0).normal(100, 1, (WINDOW_COUNT, SOURCE_COUNT, 1))
VALUES[STEP_WINDOWS] += 10


def make_classifier():
    return AnomalyClassifier(OperatorContext("classifier", {}, tuple("abcdefgh"), input_names=("leaf",)))


def make_window(index, source_count=SOURCE_COUNT):
    means = SourceMeans(np.arange(source_count), VALUES[index, :source_count])
    return OperatorWindow(
        "classifier", {}, (index + 1) * 1000, {}, {"leaf": InputResult(FrozenBitMap(), {}, source_means=means)}
    )


def classify_windows(lag, source_count=SOURCE_COUNT):
    classifier, outputs = make_classifier(), []
    for index in range(WINDOW_COUNT):
        classifier.evaluate_window(make_window(index, 1))
        outputs.append(classifier.evaluate_window(make_window(index, source_count)))
        if index >= lag:
            classifier.commit_window(make_window(index - lag, source_count))
    return outputs


@pytest.mark.parametrize("lag", [1, 2, 19, 60])
def test_the_commit_lag_changes_no_output(lag):
    expected = classify_windows(0)
    assert [index for index, output in enumerate(expected) if output.anomalies] == STEP_WINDOWS
    assert classify_windows(lag) == expected


@pytest.mark.parametrize("delay", [3, 40])
def test_windows_are_scored_before_and_after_their_delayed_sources_arrive(delay):
    classifier, early, late = make_classifier(), [], []
    for index in range(WINDOW_COUNT):
        early.append(classifier.evaluate_window(make_window(index, 6)))
        if index >= delay:
            late.append(classifier.evaluate_window(make_window(index - delay)))
        if index >= 60:
            classifier.commit_window(make_window(index - 60))
    assert late == classify_windows(0)[: len(late)]
    assert [index for index, output in enumerate(early) if output.anomalies] == STEP_WINDOWS
    assert sum(output.warming_up for output in early) == MATURE_WINDOW_COUNT


def test_a_window_that_is_never_committed_is_unlearned():
    classifier, reference = make_classifier(), make_classifier()
    for index in range(40):
        classifier.evaluate_window(make_window(index))
    for index in (*range(12), 13):
        classifier.commit_window(make_window(index))
    for index in (*range(12), *range(13, 40)):
        reference.commit_window(make_window(index))
    outputs = [classifier.evaluate_window(make_window(45)) for _ in range(10)]
    assert outputs[-1].anomalies and outputs[-1] == reference.evaluate_window(make_window(45))


def test_revisions_in_any_order_take_bounded_work_and_leave_the_state_unchanged(monkeypatch):
    classifier, generator, windows, learn_window = (
        make_classifier(),
        np.random.default_rng(1),
        [],
        Baseline.learn_window,
    )
    state = classifier.encode_state()
    monkeypatch.setattr(Baseline, "learn_window", lambda *args: (windows.append(args[1]), learn_window(*args)))
    for _ in range(300):
        classifier.evaluate_window(make_window(int(generator.integers(WINDOW_COUNT)), generator.integers(1, 9)))
    assert len(windows) < 15 * 300 and classifier.encode_state() == state


@pytest.mark.parametrize("lag", [0, 1, 2, 4])
def test_each_window_is_scored_once(lag, monkeypatch):
    scored = []
    monkeypatch.setattr(baseline, "ScoredWindow", lambda *args: (scored.append(1), ScoredWindow(*args))[1])
    classifier = make_classifier()
    for index in range(WINDOW_COUNT):
        classifier.evaluate_window(make_window(index))
        if index >= lag:
            classifier.commit_window(make_window(index - lag))
    assert len(scored) == WINDOW_COUNT  # the first window has no rows to score until it is learned


@pytest.mark.parametrize("lag", [0, 1, 2, 4, 9])
def test_evaluations_never_change_the_committed_state(lag):
    primary, standby, generator, counts = make_classifier(), make_classifier(), np.random.default_rng(lag), {}
    for index in range(WINDOW_COUNT):
        for revised in (index, *generator.integers(max(index - lag, 0), index + 1, generator.choice([0, 0, 1]))):
            counts[revised] = generator.choice([5, 8, 8])
            primary.evaluate_window(make_window(revised, counts[revised]))
        if index >= lag and generator.random() < 0.9:
            count = counts[index - lag] if generator.random() < 0.9 else 3
            for classifier in (primary, standby):
                classifier.commit_window(make_window(index - lag, count))
            assert primary.encode_state() == standby.encode_state()
