import time

import numpy as np
import pytest

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.health import DEVICES_LABEL, LABEL, FeedHealth
from ridethrough.gateway.ingest import IngestReport
from ridethrough.gateway.input_health import InputHealth
from ridethrough.model.connectors import PmuChannel
from tests.gateway.connectors.c37118.devices import encode_data, make_block, make_configuration
from tests.gateway.connectors.c37118.harness import configure_stations, make_feed, make_input

FREQUENCY, ANGLE = PmuChannel(quantity="frequency"), PmuChannel(quantity="angle", name="VA")


@pytest.mark.parametrize(
    ("channels", "status", "expected"),
    [
        ({"frequency": FREQUENCY, "unused": FREQUENCY}, 0, ""),
        ({"frequency": FREQUENCY}, 0x2000, "1 of 1 readings are refused as time_quality"),
        ({"frequency": FREQUENCY, "angle": ANGLE}, 0, "angle_metrics"),
        ({"unused": FREQUENCY}, 0, "the pipeline has no metric"),
    ],
)
def test_a_stream_that_can_give_no_result_is_a_problem(channels, status, expected, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.input_health.INTERVAL_S", 0)
    pipeline = make_input("a", ["frequency", "angle"], read_time_ns=lambda: 1_800_000_001 * 10**9, max_lead_ns=0)
    configs = [PmuConfig(address="pmu:4712", id_code=1, pipeline="grid", channels=channels)]
    feed, [device] = make_feed(pipeline, configs)
    configure_stations(feed, device, ["a"])
    for _ in range(2):
        frame = np.frombuffer(bytearray(encode_data(make_configuration(["a"]), [make_block(status)])), np.uint8)
        feed.decode_frames(frame, np.zeros((1, 2), np.int64), device)
    FeedHealth(feed).update_problem(configs, np.ones(1, np.bool_), time.monotonic())
    problem = "".join([*pipeline.problems.values(), *(item.cause for item in pipeline.refusals.problems.values())])
    assert expected in problem and bool(problem) == bool(expected)


NOW_NS = 1_800_000_001 * 10**9


def run_devices(stations, frames, **fields):
    """Each device has one of `stations`, and sends the matching entry of `frames` in two intervals."""
    pipeline = make_input("abc", read_time_ns=lambda: NOW_NS, **fields)
    pipeline.get_schema().expiry_ms = NOW_NS // 10**6 - 1000
    configs = [PmuConfig(address="pmu:4712", id_code=1, pipeline="grid", channels={"value": FREQUENCY})] * len(stations)
    feed, devices = make_feed(pipeline, configs)
    health = FeedHealth(feed)
    for device, station in zip(devices, stations, strict=True):
        configure_stations(feed, device, [station])
    for _ in range(2):
        for device, (status, timestamp_ns) in zip(devices, frames, strict=True):
            frame = encode_data(make_configuration(["a"]), [make_block(status)], timestamp_ns=timestamp_ns)
            feed.decode_frames(np.frombuffer(bytearray(frame), np.uint8), np.array([[device.index, 0]]), device)
        feed.submit_readings()
        health.update_problem(configs, feed.decoder.devices["reading_count"] > 0, time.monotonic())
    return pipeline.refusals.problems


@pytest.mark.parametrize(
    ("station", "frame", "expected"),
    [
        ("c", (0x8000, NOW_NS), f"refused as invalid, such as one with timestamp_ns {NOW_NS}, STAT 0x8000"),
        ("c", (0x2000, NOW_NS), "refused as time_quality"),
        ("c", (0, NOW_NS - 37 * 10**9), "refused as late"),
        ("c", (0, NOW_NS + 37 * 10**9), "refused as future"),
        ("typo", (0, NOW_NS), 'the pipeline has no source "typo"'),
    ],
)
def test_one_unusable_device_among_working_ones_is_a_warning(station, frame, expected, monkeypatch):
    monkeypatch.setattr(InputHealth, "describe_problem", lambda *_: None)  # of all devices together
    monkeypatch.setattr("ridethrough.gateway.input_health.INTERVAL_S", 0)
    assert not run_devices("abc", [(0, NOW_NS)] * 3)
    [problem] = run_devices(["a", "b", station], [(0, NOW_NS), (0, NOW_NS), frame]).values()
    assert problem.cause.startswith("1 of 3 devices") and not problem.is_blocking
    assert problem.sample.startswith("pmus[2]: ") and expected in problem.sample


def test_unmapped_stations_and_the_producer_s_refusals_block_the_input(monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.input_health.INTERVAL_S", 0)
    assert run_devices(["typo"], [(0, NOW_NS)])[DEVICES_LABEL].is_blocking
    problem = run_devices("a", [(0, NOW_NS)], submit_readings=lambda *_: IngestReport(not_owner=1))[LABEL]
    assert (problem.reason, problem.is_blocking) == ("not_owner", True)
