"""Measures the classifier's false alerts and detections on synthetic signals, or on a recording.

A step is 7 standard deviations of the input's ordinary one-window change, and a ramp 7 of its ten-window change.
"""

import argparse
import io
import time
from concurrent.futures import ProcessPoolExecutor
from typing import get_args

import numpy as np
from scipy.signal import lfilter

from ridethrough.operators.anomaly.baseline import Baseline
from ridethrough.operators.anomaly.classifier import DEFAULT_THRESHOLD
from ridethrough.testbed.load.signals import SignalKind, compute_signal

EVENT_INTERVAL = 150
SIGNALS = (
    *get_args(SignalKind),
    "ar-0.5",
    "ar-0.9",
    "random-walk",
    "smooth",
    "steep-trend",
    "cycle",
    "rounded-frequency",
)


def generate_signal(kind, seed, window_count, input_count, source_count):
    """Return values by window, input and source."""
    if kind in get_args(SignalKind):
        return 100 + np.array([compute_signal(kind, seed, w, input_count, source_count) for w in range(window_count)])
    generator = np.random.default_rng(seed)
    noise = generator.standard_normal((window_count, input_count, source_count))
    if kind == "steep-trend":
        return noise + np.arange(window_count)[:, None, None] * generator.normal(3, 3, noise.shape[1:])
    if kind == "cycle":
        periods = generator.uniform(200, 2000, (input_count, 1))
        return noise + 30 * np.sin(2 * np.pi * (np.arange(window_count)[:, None, None] + 1000) / periods)
    if kind == "rounded-frequency":
        return np.round(50 + 0.004 * lfilter([1], [1, -0.99], noise[:, :, :1], axis=0) + 0.001 * noise, 1)
    poles = {"ar-0.5": [0.5], "ar-0.9": [0.9], "random-walk": [1.0], "smooth": [0.99, 0.7]}[kind]
    return 100 + lfilter([1], np.poly(poles), noise, axis=0)


def score_windows(values, is_covered=None):
    """Return the score of each window and input, or NaN, and whether it was warming up."""
    _, input_count, source_count = values.shape
    baseline = Baseline(input_count, np.zeros(1, bool), DEFAULT_THRESHOLD, None)
    results = []
    for window, means in enumerate(values):
        sources = np.arange(means.size) if is_covered is None else np.flatnonzero(is_covered[window])
        arguments = (window + 1000, sources // source_count, sources, means.reshape(-1, 1)[sources])
        results.append(baseline.compute_scores(*arguments))
        baseline.learn_window(*arguments)
    return tuple(np.array(column)[..., 0] for column in zip(*results, strict=True))


def find_alerts(values, is_covered=None):
    """Return whether each window and input has an alert, and whether it was scored."""
    scores, _ = score_windows(values, is_covered)
    return np.abs(scores) > DEFAULT_THRESHOLD, ~np.isnan(scores)


def measure_false_alerts(values, is_covered=None):
    """Return the alerts per 10,000 scored windows."""
    has_alert, is_scored = find_alerts(values, is_covered)
    return 10_000 * has_alert.sum() / is_scored.sum()


def measure_detection(values, duration):
    """Return the share of lasting shifts, each spread over `duration` windows, with an alert in those windows."""
    means = values.mean(axis=2)
    sizes = 7 * (means[duration:] - means[:-duration]).std(axis=0)
    starts = np.arange(EVENT_INTERVAL, len(values) - duration, EVENT_INTERVAL)
    slopes = np.zeros(len(values))
    for index, start in enumerate(starts):
        slopes[start : start + duration] = (-1) ** index / duration
    has_alert, _ = find_alerts(values + (slopes.cumsum()[:, None] * sizes)[:, :, None])
    return np.mean([has_alert[start : start + duration].any(axis=0) for start in starts])


def generate_outages(seed, shape):
    """Return a coverage mask in which random sets of sources are absent for 1 to 60 windows."""
    generator, is_covered = np.random.default_rng(seed), np.ones(shape, bool)
    for start in range(60, shape[0], 100):
        is_covered[start : start + generator.integers(1, 60)] = generator.random(shape[1:]) < generator.random()
    return is_covered


def format_row(name, values, seed):
    false_alerts = [measure_false_alerts(values, mask) for mask in (None, generate_outages(seed, values.shape))]
    found = [measure_detection(values, duration) for duration in (1, 10)]
    return (
        f"{name:20} {values.shape[2]:7} {false_alerts[0]:12.1f} {false_alerts[1]:12.1f} {found[0]:6.1%} {found[1]:6.1%}"
    )


def measure_signal(kind, source_count, options):
    return format_row(
        kind, generate_signal(kind, options.seed, options.windows, options.inputs, source_count), options.seed
    )


def measure_cost(source_count, metric_count):
    """Print the cost of 16 inputs of which 1% of the sources are silent in each window."""
    generator, state, durations = np.random.default_rng(0), io.BytesIO(), []
    baseline = Baseline(16, np.zeros(metric_count, bool), DEFAULT_THRESHOLD, None)
    for window in range(30):
        sources = np.flatnonzero(generator.random(source_count) < 0.99)
        means = generator.normal(100, 1, (len(sources), metric_count))
        for method in (baseline.compute_scores, baseline.learn_window):
            start_time = time.process_time()
            method(window, sources * 16 // source_count, sources, means)
            durations.append(1000 * (time.process_time() - start_time))
    baseline.write_state(state)
    score_ms, learn_ms = np.median(np.reshape(durations, (-1, 2))[15:], axis=0)
    print(f"score {score_ms:.1f} ms, learn {learn_ms:.1f} ms, slowest {max(durations):.0f} ms, {state.tell():,} bytes")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--windows", type=int, default=3000)
    parser.add_argument("--inputs", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument(
        "--recording", nargs="*", help="text files with one value per window and line; each hour is one input"
    )
    parser.add_argument("--cost", type=int, nargs=2, metavar=("SOURCES", "METRICS"), help="measure time and state size")
    options = parser.parse_args()
    if options.cost:
        measure_cost(*options.cost)
        return
    print(f"{'signal':20} sources alerts/10,000 with outages  steps  ramps")
    for path in options.recording or ():
        values = np.loadtxt(path)[: 3600 * options.inputs]
        print(
            format_row(path[-20:], values[: len(values) // 3600 * 3600].reshape(-1, 3600).T[:, :, None], options.seed)
        )
    if not options.recording:
        with ProcessPoolExecutor(options.jobs) as pool:
            for future in [pool.submit(measure_signal, kind, count, options) for kind in SIGNALS for count in (1, 15)]:
                print(future.result())


if __name__ == "__main__":
    main()
