import asyncio
import socket
from types import SimpleNamespace

import numpy as np

from ridethrough.gateway.c37118.fields import FIELD_DTYPE
from ridethrough.gateway.c37118.frames import Configuration
from ridethrough.gateway.c37118.receiver import SHED, FrameReceiver, load_kernels
from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import StreamTable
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
    monkeypatch.setattr("ridethrough.gateway.c37118.receiver.time", SimpleNamespace(monotonic=lambda: now))
    pipeline = SimpleNamespace(streams=StreamTable(lambda *_: None, int), get_schema=lambda: schema, read_time_ns=int)
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels={}, timeout_s=10)
    receiver, (device, gateway) = FrameReceiver(pipeline, [config], GatewayMetrics()), socket.socketpair()
    with device, gateway:
        connection, task = receiver.add_connection(0, gateway), asyncio.create_task(receiver.receive_frames())
        now = 109.9
        await asyncio.sleep(0.1)
        assert not connection.closed.done()
        now = 110.1
        assert "no data frame for 10 s" in await asyncio.wait_for(connection.closed, TIMEOUT_S)
        task.cancel()
        await asyncio.wait([task])
