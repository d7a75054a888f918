"""A pipeline's input without a producer, and the parts of the adapter around it."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from ridethrough.gateway.connectors.c37118.adapter import DeviceAdapter
from ridethrough.gateway.connectors.c37118.devices import Device, DeviceDefinition, DeviceLog
from ridethrough.gateway.connectors.c37118.feed import PipelineFeed
from ridethrough.gateway.connectors.c37118.frames import decode_configuration
from ridethrough.gateway.connectors.c37118.receiver import load_kernels
from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.ingest import IngestReport
from ridethrough.gateway.input_health import RefusalTable
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.streams import StreamTable
from tests.gateway.connectors.c37118.devices import encode_frame, make_configuration


def make_input(sources, metrics=("value",), name="grid", **fields):
    """`timestamps` gets the submitted ones, by source."""
    schema, streams, timestamps = Schema(), StreamTable(lambda *_: None, int), {source: [] for source in sources}
    schema.update_names(list(sources), list(metrics))
    streams.extend_sources(len(sources))

    def submit_readings(parts, _):
        for _, readings in parts:
            for source, timestamp in zip(readings.sources.tolist(), readings.timestamps.tolist(), strict=True):
                timestamps[sources[source]].append(timestamp)
        return IngestReport(accepted=sum(len(readings.sources) for _, readings in parts))

    defaults = {
        "name": name,
        "streams": streams,
        "problems": {},
        "refusals": RefusalTable(name),
        "timestamps": timestamps,
        "get_schema": lambda: schema,
        "read_time_ns": time.time_ns,
        "graph": SimpleNamespace(window_ms=100, deadline_ms=100),
        "max_lead_ns": 10**9,
        "allowed_lateness_ms": 100,
        "required_metrics": np.ones((len(sources), len(metrics)), np.bool_),
        "submit_readings": submit_readings,
    }
    mocked = "count_readings", "declare_gap", "set_watermarks", "record_lag", "producer", "overload"
    defaults |= {key: Mock() for key in mocked}
    return SimpleNamespace(**defaults | fields)


def make_feed(pipeline, streams):
    """Return a feed, and a pinned device for each of `streams`."""
    feed = PipelineFeed(pipeline, GatewayMetrics(), DeviceLog())
    feed.decoder.reserve_devices(len(streams))
    return feed, [Device((False, i, ""), i, DeviceDefinition(stream, ("grid",))) for i, stream in enumerate(streams)]


def configure_stations(feed, device, names):
    device.configuration = decode_configuration(encode_frame(make_configuration(names)))
    feed.configure_device(device)


@asynccontextmanager
async def run_adapter(*pipelines, cluster=None):
    load_kernels()
    cluster = cluster or SimpleNamespace(is_connected=lambda: True, is_epoch_confirmed=lambda *_: True)
    adapter = DeviceAdapter(cluster, None, time.time, GatewayMetrics())
    adapter.set_pipelines(pipelines)
    task = asyncio.create_task(adapter.run())
    try:
        yield adapter
        assert not task.done(), task.exception()
    finally:
        task.cancel()
        await asyncio.wait([task])
        adapter.close()
