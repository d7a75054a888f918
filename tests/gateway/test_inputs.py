"""What a gateway reports about configured inputs and outputs that do not run."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ridethrough.gateway.config import ArchiveConfig, GatewayConfig, KafkaConfig, KafkaInput, KafkaOutput, PmuConfig
from ridethrough.gateway.connectors.host import ConnectorHost
from ridethrough.gateway.inputs import InputRegistry
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.output_process import list_absent_names
from ridethrough.model.config import PlacerEndpoint
from ridethrough.model.errors import RidethroughError
from tests.polling import wait_until


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ("refused", 'pipeline "grid": its producer cannot open'),
        ("unanswered", 'pipeline "grid": its producer cannot open'),
        ("adapter", "C37.118.2: keeps failing"),
    ],
)
async def test_a_configured_input_is_a_problem_until_it_runs(monkeypatch, fault, expected):
    is_repaired = asyncio.Event()

    @contextlib.asynccontextmanager
    async def open_producer(*_, **__):
        if fault == "refused" and not is_repaired.is_set():
            raise RidethroughError("the token lacks the producer role")
        if fault == "unanswered":
            await is_repaired.wait()
        yield AsyncMock()

    async def receive_streams(*_):
        if fault == "adapter" and not is_repaired.is_set():
            raise RidethroughError("injected")
        await asyncio.Event().wait()

    pipeline = SimpleNamespace(problems={}, read_time_ns=time.time_ns)
    for name, value in {
        "OPEN_TIMEOUT_S": 0.05,
        "PipelineInput": lambda *_: pipeline,
        "HttpInput": lambda *_: SimpleNamespace(pipeline=pipeline, close=lambda: None),
    }.items():
        monkeypatch.setattr(f"ridethrough.gateway.inputs.{name}", value)
    monkeypatch.setattr("ridethrough.gateway.retry.RECOVERY_TIME_S", 0.05)
    monkeypatch.setattr("ridethrough.gateway.connectors.host.FAILURE_TIMEOUT_S", 0.05)
    monkeypatch.setattr("ridethrough.gateway.connectors.host.DeviceAdapter.run", receive_streams)
    pmus = (PmuConfig(address="unused:1", id_code=1, pipeline="grid", channels={}),)
    config = GatewayConfig(
        placers=(PlacerEndpoint("unused:1", ""),), token="", listen="unused:0", token_digests={}, pmus=pmus
    )
    client = SimpleNamespace(read_time=time.time, producer=open_producer, subscribe=None)
    membership = Mock(is_enabled=False, is_member=False, owner=1)
    registry = InputRegistry(client, config, GatewayMetrics(), membership, None)
    host = ConnectorHost(config, client, membership, None, GatewayMetrics())

    def list_problems():
        return registry.list_problems() + host.list_failures()

    assert list_problems() == []  # the pipeline is not deployed
    registry.update_pipelines({"grid"})
    running = asyncio.create_task(host.run(list_problems))
    try:
        assert await wait_until(list_problems) == [expected]
        is_repaired.set()
        await wait_until(lambda: registry.list_pipelines() and not list_problems())
    finally:
        running.cancel()
        await asyncio.wait([running, *registry.update_pipelines(set())])


def test_each_configured_name_that_is_not_deployed_is_listed():
    inputs = tuple(KafkaInput(topic="readings", pipeline=name) for name in ("grid", "Grid"))
    outputs = tuple(KafkaOutput(topic="results", pipeline="grid", output=name) for name in ("root", "rot"))
    config = SimpleNamespace(
        pmus=[PmuConfig(address="unused:1", id_code=1, pipeline="grid.", channels={})],
        archive=ArchiveConfig(data_directory="unused", outputs=("grid/root", "grd/root")),
        kafka=KafkaConfig(brokers=("unused:1",), inputs=inputs, outputs=outputs),
    )
    assert list_absent_names(config, {("grid", "root")}) == ["Grid", "grd/root", "grid.", "grid/rot"]
