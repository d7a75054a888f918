import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.frames import decode_configuration
from ridethrough.gateway.connectors.c37118.health import report_health
from ridethrough.gateway.connectors.c37118.receiver import FrameReceiver
from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import StreamTable
from ridethrough.model.connectors import PmuChannel
from tests.gateway.connectors.c37118.devices import encode_data, encode_frame, make_block, make_configuration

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
async def test_a_stream_that_can_give_no_result_is_a_problem(channels, status, expected, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.input_health.INTERVAL_S", 0)
    schema, streams, source = Schema(), StreamTable(lambda *_: None, int), make_configuration(["a"])
    schema.update_names(["a"], ["frequency", "angle"])
    streams.extend_sources(1)
    pipeline = SimpleNamespace(name="grid", problems={}, streams=streams, get_schema=lambda: schema, max_lead_ns=0)
    pipeline.read_time_ns, pipeline.graph = lambda: 1_800_000_001 * 10**9, SimpleNamespace(window_ms=1000)
    pipeline.required_metrics = np.ones((1, 2), np.bool_)
    configs = [PmuConfig(address="pmu:4712", id_code=1, pipeline="grid", channels=channels)]
    receiver = FrameReceiver(pipeline, configs, GatewayMetrics())
    receiver._configure_device(0, decode_configuration(encode_frame(source)))
    for _ in range(2):
        frame = np.frombuffer(bytearray(encode_data(source, [make_block(status)])), np.uint8)
        receiver._decode_frames(frame, np.zeros((1, 2), np.int64))
    reporting = asyncio.create_task(report_health(pipeline, configs, receiver.health))
    await asyncio.sleep(0)
    reporting.cancel()
    [problem] = pipeline.problems.values()
    assert expected in problem and bool(problem) == bool(expected)
