import time

import numpy as np
import pytest

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.health import FeedHealth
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
    FeedHealth(feed).update_problem(configs, time.monotonic())
    [problem] = pipeline.problems.values()
    assert expected in problem and bool(problem) == bool(expected)
