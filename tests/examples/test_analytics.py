import asyncio
import shutil
import time
import tomllib
from pathlib import Path

import numpy as np
import pytest
from pyroaring import FrozenBitMap

import ridethrough
from examples.analytics.forecast import LoadForecaster
from examples.analytics.oscillation import OscillationDetector
from examples.analytics.send_readings import send_readings
from ridethrough.model.data.result import Statistics
from ridethrough.operators.interface import InputResult, OperatorContext, OperatorWindow, Readings
from ridethrough.testbed.cluster import LocalCluster
from tests.kinds import install_kinds

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "analytics"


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


def test_the_harness_accepts_both_stateful_kinds():
    detector = ridethrough.OperatorHarness(OscillationDetector, ["steady", "swinging"])
    forecaster = ridethrough.OperatorHarness(LoadForecaster, ["a"], inputs={"area": ["a"]})
    for second in range(30):
        wave = np.sin(2 * np.pi * 0.7 * (second + np.arange(50) / 50))
        ranking = detector.run_window({"steady": np.zeros(50), "swinging": wave}).payload
        forecast = forecaster.run_window({"a": [second]})
        assert forecast.warming_up == (second < 23)
    assert ranking[0]["source"] == "swinging" and forecast.payload == pytest.approx(30, abs=0.1)


async def wait_for_result(client, output, is_expected):
    async with asyncio.timeout(60):
        async for result in client.subscribe("dynamics", output):
            if result.coverage == 1 and result.state and is_expected(result):
                return result
    raise AssertionError("the subscription ended")


@pytest.mark.cluster
async def test_the_pipeline_file_runs_and_keeps_its_state_through_the_loss_of_a_cluster(tmp_path, monkeypatch):
    for path in EXAMPLE_DIRECTORY.glob("*.py"):
        shutil.copy(path, tmp_path)
    project = tomllib.loads((EXAMPLE_DIRECTORY / "pyproject.toml").read_text())["project"]
    install_kinds(tmp_path, monkeypatch, project["entry-points"]["ridethrough.operators"])
    inventory = ridethrough.load_inventory(EXAMPLE_DIRECTORY / "inventory.yaml")
    async with LocalCluster(inventory) as cluster, ridethrough.connect(cluster.client_config) as client:
        await client.admin.deploy(ridethrough.load_pipeline(EXAMPLE_DIRECTORY / "pipeline.yaml"))
        sender = asyncio.create_task(send_readings(client))
        forecast = await wait_for_result(client, "load-forecast", lambda result: not result.provisional)
        before = await wait_for_result(client, "modes", lambda result: not result.provisional)
        name = (await client.admin.get_status()).pipelines["dynamics"].assignments["north-modes"]
        await cluster.inject_fault("crash", f"worker:{name}/0")
        start_ms = time.time() * 1000

        def has_mode(result):
            is_precise = result.payload[0]["frequency_hz"] == pytest.approx(0.7, abs=0.05)
            return result.window_start_ms > start_ms and is_precise

        after = await wait_for_result(client, "modes", has_mode)
        sender.cancel()
    assert forecast.warming_up == (forecast.payload is None) and after.state.start_ms == before.state.start_ms
    assert after.payload[0]["source"] == "foundry" and after.payload[0]["amplitude"] == pytest.approx(0.05, rel=0.3)
