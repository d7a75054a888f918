import numpy as np
import pytest
from pyroaring import FrozenBitMap

from examples.analytics.forecast import LoadForecaster
from examples.analytics.oscillation import OscillationDetector
from ridethrough.model.data.result import Statistics
from ridethrough.operators.interface import InputResult, OperatorContext, OperatorWindow, Readings


def make_leaf_window(second, oscillating_source):
    times = second + np.arange(50) / 50
    values = np.full((2, 50), 100.0)
    values[oscillating_source] += 2 * np.sin(2 * np.pi * 0.7 * times)
    readings = Readings(np.repeat([0, 1], 50), np.tile(np.rint(times * 1e9).astype(np.int64), 2), values.ravel())
    return OperatorWindow("leaf", {}, second * 1000, {"value": readings}, {}, FrozenBitMap([0, 1]))


def test_the_detector_finds_an_oscillation_in_state_that_outlives_reordered_sources():
    detector = OscillationDetector(OperatorContext("leaf", {}, ("steady", "swinging")))
    for second in range(100, 170):
        detector.commit_window(make_leaf_window(second, 1))
    updated = OscillationDetector(OperatorContext("leaf", {}, ("swinging", "steady")))
    updated.restore_state(detector.encode_state())
    first, second = updated.evaluate_window(make_leaf_window(170, 0))
    assert first == {"source": "swinging", "amplitude": pytest.approx(2, rel=0.05), "frequency_hz": pytest.approx(0.7)}
    assert second["amplitude"] < 1e-6


def test_the_forecaster_continues_a_periodic_load_from_its_restored_state():
    loads, state = 100 + 20 * np.sin(np.arange(61) / 3), b""
    for index, load in enumerate(loads[:-1]):
        forecaster = LoadForecaster(OperatorContext("forecast", {}, ("a",)))
        forecaster.restore_state(state)
        area = InputResult(FrozenBitMap([0]), {"value": Statistics(1, load, load, load, load, 0.0, load)})
        window = OperatorWindow("forecast", {}, index * 1000, {}, {"area": area}, area.covered)
        forecast = forecaster.evaluate_window(window)
        forecaster.commit_window(window)
        state = forecaster.encode_state()
    assert forecast == pytest.approx(loads[-1], abs=0.1)
