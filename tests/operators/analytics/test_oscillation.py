import math

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model import analytics
from ridethrough.model.pipeline import Analytic
from ridethrough.operators.analytics.oscillation import find_peaks
from ridethrough.operators.testing import OperatorHarness
from tests.operators.analytics.test_kinds import GeneratedOperators, build_pipeline

OSCILLATION = Analytic("result", "oscillation", "root", "voltage", k=3, span_ms=20_000)  # 40 windows of 500 ms


def compute_row(window, amplitude, frequency_hz):
    """The angle also turns, so it crosses ±π every seven windows."""
    wave = amplitude * math.sin(math.tau * frequency_hz * window / 2 + 1)
    return math.remainder(0.9 * window + wave, math.tau), 230 + 0.05 * window + wave


@pytest.mark.parametrize("length", [16, 37, 100, 600])
@pytest.mark.parametrize("gap", ["none", "short", "contiguous", "scattered"])
def test_the_amplitude_is_within_15_percent_at_any_frequency_phase_level_and_trend(length, gap):
    generator, times = np.random.default_rng(length), np.arange(length)
    frequencies = generator.uniform(2.5 / length, 0.5 - 2 / length, 2000)
    levels, slopes, phases = generator.normal(0, [[1e6], [10], [10]], (3, 2000))[..., None]
    samples = levels + slopes * times + np.sin(math.tau * frequencies[:, None] * times + phases)
    missing_count = length // 5 if length >= 100 else length // 37
    missing_count = length // 50 if gap == "short" else missing_count
    if gap in ("short", "contiguous"):
        samples[(times - generator.integers(length, size=(2000, 1))) % length < missing_count] = np.nan
    elif gap == "scattered":
        samples[generator.random(samples.shape).argsort(axis=1) < missing_count] = np.nan
    amplitudes, found = find_peaks(samples)
    assert np.abs(amplitudes - 1).max() <= (0.15 if gap != "none" else 0.03)
    assert np.abs(found - frequencies).max() * length <= 0.25


def test_a_gap_does_not_turn_noise_into_a_large_amplitude():
    generator = np.random.default_rng(0)
    samples = generator.uniform(-1, 1, (20_000, 24))
    samples[generator.random(samples.shape).argsort(axis=1) < 4] = np.nan
    amplitudes, frequencies = find_peaks(samples)
    assert amplitudes.max() < 1.5 and frequencies.max() < 0.5


@pytest.mark.parametrize("level", [0.0, 60.0, 1e100])
def test_a_constant_has_no_amplitude(level):
    amplitudes, frequencies = find_peaks(np.full((1, 50), level))
    assert amplitudes[0] <= 1e-12 * level and np.isfinite(frequencies[0])


@pytest.mark.parametrize("max_history_values", [2**23, 200], ids=["one partition", "three partitions"])
@pytest.mark.parametrize(("metric", "divide_by"), [("voltage", None), ("voltage", "nominal"), ("angle", None)])
def test_the_strongest_oscillations_are_ranked_after_one_span(monkeypatch, max_history_values, metric, divide_by):
    monkeypatch.setattr(analytics, "MAX_HISTORY_VALUES", max_history_values)
    pipeline = build_pipeline(replace(OSCILLATION, metric=metric, divide_by=divide_by), list("abcdefghijkl"))
    waves = {item.name: (0.01 * 1.4**index, 0.15 + 0.06 * index) for index, item in enumerate(pipeline.sources)}
    measured = [item for item in pipeline.sources if metric == "angle" or not item.metrics]
    amplitudes = {
        item.name: waves[item.name][0] / abs(item.attributes[divide_by] if divide_by else 1) for item in measured
    }
    operators = GeneratedOperators(pipeline)
    for window in range(60):
        rows = {name: compute_row(window, *wave) for name, wave in waves.items() if name != "l" or window < 50}
        rows |= {item.name: (rows[item.name][0], math.nan) for item in pipeline.sources if item.metrics}
        output = operators.run_window(1000 + window, rows)
        assert (output.warming_up, len(output.covered)) == (window < 40, len(rows))
        expected = sorted(amplitudes.keys() & rows.keys(), key=amplitudes.get, reverse=True)[: 3 * (window >= 40)]
        assert output.payload == [
            {
                "source": name,
                "frequency_hz": pytest.approx(waves[name][1], abs=0.005),
                "amplitude": pytest.approx(amplitudes[name], rel=0.03),
            }
            for name in expected
        ]


def test_a_source_is_covered_only_with_most_of_its_span_and_a_long_gap_restarts_the_warmup():
    operators, uncovered = GeneratedOperators(build_pipeline(OSCILLATION, list("abc"))), []
    for window in range(100):
        rows = {name: compute_row(window, 1, 0.3) for name in ("ab" if 45 <= window < 55 else "abc")}
        if window not in (70, 71) and len(operators.run_window(window, rows).covered) < len(rows):
            uncovered.append(window)
    assert uncovered == [window for window in range(55, 90) if window not in (70, 71)]
    assert [operators.run_window(window, rows).warming_up for window in range(200, 242)] == [True] * 40 + [False] * 2


def test_each_source_keeps_its_history_through_an_update_unless_the_span_changes():
    operators = GeneratedOperators(build_pipeline(OSCILLATION, list("abc")))
    for window in range(40):
        operators.run_window(window, {name: compute_row(window, 1 + "abc".index(name), 0.3) for name in "abc"})
    states, rows = operators.encode_states(), dict.fromkeys("dca", (0, 230))
    output = GeneratedOperators(build_pipeline(OSCILLATION, list("dca")), states).run_window(40, rows)
    assert list(output.covered) == [1, 2]
    assert [(item["source"], round(item["amplitude"], 1)) for item in output.payload] == [("c", 3), ("a", 1)]
    longer = build_pipeline(replace(OSCILLATION, span_ms=30_000), list("abc"))
    assert GeneratedOperators(longer, states).run_window(40, dict.fromkeys("abc", (0, 230))).warming_up


def test_every_source_is_analyzed_once_a_second_and_equally_on_a_standby():
    names = [f"s{index}" for index in range(25)]
    parameters = {"metric": "value", "span_ms": 2000, "k": 25, "source_runs": [0, 25]}
    harness = OperatorHarness("analytics:oscillation", names, parameters, window_ms=100, inputs={"leaf": names})
    payloads = [harness.run_window(dict.fromkeys(names, window * math.sin(window))).payload for window in range(60)]
    for name in names:
        amplitudes = [
            next(item["amplitude"] for item in payload if item["source"] == name) for payload in payloads[30:]
        ]
        assert np.diff(np.flatnonzero(np.diff(amplitudes))).tolist() in ([10], [10, 10])
