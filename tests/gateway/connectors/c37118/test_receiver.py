import asyncio
import socket
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.fields import FIELD_DTYPE
from ridethrough.gateway.connectors.c37118.frames import Configuration, decode_configuration
from ridethrough.gateway.connectors.c37118.receiver import SHED, FrameReceiver, load_kernels
from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import StreamTable
from ridethrough.model.connectors import PmuChannel
from tests.gateway.connectors.c37118.devices import encode_frame, make_configuration
from tests.gateway.processes import TIMEOUT_S


async def test_a_device_is_closed_only_while_all_of_its_sources_are_shed():
    load_kernels()
    schema = Schema(is_shed=np.array([True, True, True, False]))
    pipeline = SimpleNamespace(streams=StreamTable(lambda *_: None, int), get_schema=lambda: schema, read_time_ns=int)
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels={}, timeout_s=3600)
    receiver, sockets, connections = FrameReceiver(pipeline, [config] * 2, GatewayMetrics()), socket.socketpair(), []
    with sockets[0], sockets[1]:
        for device, rows in enumerate(np.zeros((2, 2), FIELD_DTYPE)):
            rows["source"] = 2 * device, 2 * device + 1
            receiver.decoder.configure_device(device, config, Configuration(1, [], 16, 1), rows)
            connections.append(receiver.add_connection(device, sockets[device]))
        for entry in sockets:
            entry.recv(100)  # the other connection's command
        task = asyncio.create_task(receiver.receive_frames())
        assert await asyncio.wait_for(connections[0].closed, TIMEOUT_S) == SHED
        admission = asyncio.create_task(receiver.wait_until_admitted(0))
        await asyncio.sleep(0)
        assert not admission.done() and not connections[1].closed.done()
        schema.is_shed = schema.is_shed[:0]
        await asyncio.wait_for(admission, TIMEOUT_S)
        task.cancel()
        await asyncio.wait([task])


async def test_a_silent_device_is_closed_after_exactly_its_timeout(monkeypatch):
    load_kernels()
    now, schema = 100.0, Schema()
    monkeypatch.setattr("ridethrough.gateway.connectors.c37118.receiver.time", SimpleNamespace(monotonic=lambda: now))
    pipeline = SimpleNamespace(streams=StreamTable(lambda *_: None, int), get_schema=lambda: schema, read_time_ns=int)
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels={}, timeout_s=10)
    receiver, (device, gateway) = FrameReceiver(pipeline, [config], GatewayMetrics()), socket.socketpair()
    with device, gateway:
        connection, task = receiver.add_connection(0, gateway), asyncio.create_task(receiver.receive_frames())
        now = 109.9
        await asyncio.sleep(0.1)
        assert not connection.closed.done()
        assert len(device.recv(100)) == 2 * 18  # the unanswered request, and its repetition
        now = 110.1
        assert "no data frame for 10 s" in await asyncio.wait_for(connection.closed, TIMEOUT_S)
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
@pytest.mark.parametrize(
    ("second_names", "second_fields", "is_used"),
    [
        (["x", "a"], {}, False),
        (["a"], {}, True),
        (["x", "a"], {"sources": {"id:2": "a"}}, True),
        (["x", "a"], {"channels": {"rocof": PmuChannel(quantity="rocof")}}, True),
    ],
    ids=["other_id_code", "same_id_code", "mapped_by_id_code", "other_metric"],
)
def test_stations_that_share_only_their_name_are_not_mixed(order, second_names, second_fields, is_used):
    schema, streams, gap_sources = Schema(), StreamTable(lambda *_: None, int), []
    schema.update_names(["a"], ["value", "rocof"])
    streams.extend_sources(1)
    pipeline = SimpleNamespace(
        streams=streams, get_schema=lambda: schema, declare_gap=lambda _, sources: gap_sources.extend(sources)
    )
    channels = {"value": PmuChannel(quantity="frequency")}
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels=channels)
    receiver = FrameReceiver(pipeline, [config, replace(config, **second_fields)], GatewayMetrics())
    for device in order:
        frame = encode_frame(make_configuration(second_names if device else ["a"]))
        receiver._configure_device(device, decode_configuration(frame))
    assert [len(receiver.decoder.list_sources(device)) for device in (0, 1)] == [1, is_used]
    assert gap_sources == ([0] if order == (1, 0) and not is_used else [])


@pytest.mark.parametrize(
    ("old_names", "new_names", "expected_sources"),
    [(["a"], ["b"], [0]), (["a", "b"], ["b", "a"], [0, 1]), (["a"], ["a", "b"], [])],
    ids=["later_device_takes_over", "stations_exchange_names", "same_station"],
)
def test_a_source_that_moves_to_another_station_has_a_gap(old_names, new_names, expected_sources):
    schema, streams, gap_ends = Schema(), StreamTable(lambda *_: None, int), np.zeros(2, np.int64)
    schema.update_names(["a", "b"], ["value"])
    streams.extend_sources(2)
    pipeline = SimpleNamespace(
        streams=streams, get_schema=lambda: schema, declare_gap=lambda end, rows: np.maximum.at(gap_ends, rows, end)
    )
    channels = {"value": PmuChannel(quantity="frequency")}
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels=channels)
    receiver = FrameReceiver(pipeline, [config] * 2, GatewayMetrics())
    for device, names in enumerate([old_names, ["x", "y", "a"]]):
        receiver._configure_device(device, decode_configuration(encode_frame(make_configuration(names))))
    receiver.decoder.devices["previous_ns"] = 500, 400
    receiver._configure_device(0, decode_configuration(encode_frame(make_configuration(new_names))))
    assert gap_ends.tolist() == [501 if source in expected_sources else 0 for source in range(2)]
