import asyncio
import socket
import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.adapter import compute_poll_delay
from ridethrough.gateway.connectors.c37118.devices import DeviceDefinition, DeviceLog
from ridethrough.gateway.connectors.c37118.receiver import SHED, FrameReceiver
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.connectors import PmuChannel, PmuStream
from tests.gateway.connectors.c37118.devices import STREAM_ID, Device, UdpDevice, make_block, make_configuration
from tests.gateway.connectors.c37118.harness import configure_stations, make_feed, make_input, run_adapter
from tests.polling import wait_until

CHANNELS = {"value": PmuChannel(quantity="frequency")}


def make_device(*names, device_type=Device, **options):
    return device_type(make_configuration(names), lambda _: [make_block()] * len(names), **options)


def define_devices(pipelines=("grid",), is_exclusive=False, transport="tcp", **devices):
    return {
        (True, 0, name): DeviceDefinition(
            PmuStream(address=device.address, id_code=STREAM_ID, transport=transport, channels=CHANNELS),
            *(pipelines, 7, is_exclusive),
        )
        for name, device in devices.items()
    }


async def wait_for_readings(pipeline, source, count=3):
    count += len(pipeline.timestamps[source])
    await wait_until(lambda: len(pipeline.timestamps[source]) >= count)


def assert_consecutive(timestamps):
    assert set(np.diff(timestamps).tolist()) == {20_000_000}


async def test_a_device_is_closed_only_while_all_of_its_sources_are_shed():
    pipeline = make_input("abcd")
    async with make_device("a", "b") as first, make_device("c", "d") as second, run_adapter(pipeline) as adapter:
        adapter.set_devices(define_devices(first=first, second=second))
        await wait_until(lambda: all(pipeline.timestamps.values()))
        pipeline.get_schema().is_shed = np.array([True, True, True, False])
        assert await wait_until(adapter.list_problems) == {"first": SHED}
        await wait_for_readings(pipeline, "d", 10)
        assert (first.commands.count("start"), adapter.list_problems()) == (1, {"first": SHED})
        pipeline.get_schema().is_shed = np.zeros(0, np.bool_)
        await wait_for_readings(pipeline, "a")
        assert (first.commands.count("start"), second.commands.count("start")) == (2, 1)


async def test_a_silent_device_is_closed_after_exactly_its_timeout(monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.c37118.receiver.time", SimpleNamespace(monotonic=lambda: now))
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels={}, timeout_s=10)
    now, [device] = 100.0, make_feed(make_input("a"), [config])[1]
    receiver, (remote, gateway) = FrameReceiver(GatewayMetrics(), DeviceLog(), time.time), socket.socketpair()
    receiver.reserve_devices(1)
    with remote, gateway:
        receiver.add_connection(device, gateway)
        receiver.check_silence(np.arange(1), now := 109.9)
        assert device.socket is not None
        assert len(remote.recv(100)) == 2 * 18  # the unanswered request, and its repetition
        receiver.check_silence(np.arange(1), now := 110.1)
        assert device.socket is None and "no data frame for 10 s" in device.failure


async def test_one_connection_outlasts_changes_of_its_pipelines_and_of_the_other_devices():
    grid, other = make_input("abc"), make_input("xb", name="other")
    async with make_device("a", "b") as first, make_device("c") as second, run_adapter(grid) as adapter:
        adapter.set_devices(define_devices(first=first))
        await wait_for_readings(grid, "a")
        adapter.set_devices(define_devices(("grid", "other"), first=first) | define_devices(second=second))
        adapter.set_pipelines([grid, other])
        await wait_for_readings(other, "b")
        await wait_for_readings(grid, "c")
        assert not adapter.list_problems()
        adapter.set_devices(define_devices(("grid", "other"), first=first))
        adapter.set_pipelines([grid])
        counts = len(grid.timestamps["c"]), len(other.timestamps["b"])
        await wait_for_readings(grid, "a", 10)
        assert counts == (len(grid.timestamps["c"]), len(other.timestamps["b"]))
    assert first.commands.count("start") == 1 and not other.timestamps["x"]
    assert_consecutive(grid.timestamps["a"])


async def test_a_shard_is_pending_until_each_device_has_streamed_for_an_open_window():
    pipeline = make_input("abc")
    async with make_device("a", "b") as first, make_device("c") as absent, run_adapter(pipeline) as adapter:
        await absent.__aexit__()
        adapter.set_devices(define_devices(first=first, absent=absent))
        start_time = time.monotonic()
        await wait_for_readings(pipeline, "a")
        assert adapter.collect_reports(start_time + 0.2)[7].pending_count == 2
        report = adapter.collect_reports(time.monotonic() + 0.2)[7]
        assert (report.load, report.pending_count) == (100, 1)
        assert adapter.list_problems() == {"absent": "cannot connect: Connection refused"}


async def test_an_exclusive_device_is_not_taken_back_on_an_unconfirmed_epoch():
    pipeline, state = make_input("a"), SimpleNamespace(confirmed_time=time.monotonic(), is_connected=True)
    cluster = SimpleNamespace(
        is_connected=lambda: state.is_connected,
        is_epoch_confirmed=lambda since, _: state.is_connected and state.confirmed_time >= since,
    )
    async with make_device("a", has_one_connection=True) as device, run_adapter(pipeline, cluster=cluster) as adapter:
        adapter.set_devices(define_devices(is_exclusive=True, device=device))
        await wait_for_readings(pipeline, "a")
        device.reset_connections()
        await wait_until(adapter.list_problems)
        await asyncio.sleep(0.3)
        assert device.commands.count("start") == 1
        state.confirmed_time = time.monotonic()
        await wait_for_readings(pipeline, "a")
        state.is_connected = False
        assert "cut off" in (await wait_until(adapter.list_problems))["device"]


async def test_a_udp_socket_has_a_receive_buffer_for_a_stall(monkeypatch):
    def record_buffer_size(receiver, device, connected):
        sizes.append(connected.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF))
        add_connection(receiver, device, connected)

    sizes, add_connection = [], FrameReceiver.add_connection
    monkeypatch.setattr(FrameReceiver, "add_connection", record_buffer_size)
    async with make_device("a", device_type=UdpDevice) as device, run_adapter(make_input("a")) as adapter:
        adapter.set_devices(define_devices(transport="udp", device=device))
        await wait_until(lambda: sizes)
    with socket.socket(type=socket.SOCK_DGRAM) as reference:  # the kernel doubles and caps the requested size
        reference.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * 2**20)
        assert sizes[0] == reference.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)


async def test_a_udp_device_is_started_read_and_stopped():
    pipeline = make_input("ab")
    async with make_device("a", "b", device_type=UdpDevice) as device, run_adapter(pipeline) as adapter:
        adapter.set_devices(define_devices(transport="udp", device=device))
        await wait_for_readings(pipeline, "b", 20)
        adapter.set_devices({})
        await wait_until(lambda: device.commands[-1] == "stop")
    assert_consecutive(pipeline.timestamps["a"])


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
    gap_sources = []
    pipeline = make_input("a", ["value", "rocof"], declare_gap=lambda _, sources: gap_sources.extend(sources))
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels=CHANNELS)
    feed, devices = make_feed(pipeline, [config, replace(config, **second_fields)])
    for device in order:
        configure_stations(feed, devices[device], second_names if device else ["a"])
    assert [len(feed.decoder.list_sources(device)) for device in (0, 1)] == [1, is_used]
    assert gap_sources == ([0] if order == (1, 0) and not is_used else [])


@pytest.mark.parametrize(
    ("old_names", "new_names", "expected_sources"),
    [(["a"], ["b"], [0]), (["a", "b"], ["b", "a"], [0, 1]), (["a"], ["a", "b"], [])],
    ids=["later_device_takes_over", "stations_exchange_names", "same_station"],
)
def test_a_source_that_moves_to_another_station_has_a_gap(old_names, new_names, expected_sources):
    gap_ends = np.zeros(2, np.int64)
    pipeline = make_input("ab", declare_gap=lambda end, rows: np.maximum.at(gap_ends, rows, end))
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels=CHANNELS)
    feed, devices = make_feed(pipeline, [config] * 2)
    for device, names in zip(devices, [old_names, ["x", "y", "a"]], strict=True):
        configure_stations(feed, device, names)
    feed.decoder.devices["previous_ns"] = 500, 400
    configure_stations(feed, devices[0], new_names)
    assert gap_ends.tolist() == [501 if source in expected_sources else 0 for source in range(2)]


@pytest.mark.parametrize(("window_s", "max_count"), [(0.02, 1), (0.1, 5), (1.0, 15), (60.0, 605)])
def test_polls_are_dense_only_around_a_window_end(window_s, max_count):
    times = [0.001]
    while times[-1] < window_s:
        times.append(times[-1] + compute_poll_delay(times[-1], window_s, 0.02, 0.1))
    assert times[1] <= 0.0211 and times[-1] == pytest.approx(window_s + 0.001) and len(times) <= max_count + 1


@pytest.mark.parametrize(("now_ms", "expected_devices"), [(1001, [1, 2]), (1049, [1, 2]), (1051, []), (901, [0])])
def test_a_device_is_awaited_from_the_end_of_its_unfinished_window_until_the_report_time(now_ms, expected_devices):
    pipeline = make_input(
        "a", read_time_ns=lambda: now_ms * 10**6, graph=SimpleNamespace(window_ms=100, deadline_ms=110)
    )
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels=CHANNELS)
    feed, _ = make_feed(pipeline, [config] * 5)
    feed.decoder.devices["previous_ns"] = np.array([860, 880, 960, 980, 950]) * 10**6
    feed.decoder.devices["period_ns"] = np.array([20, 20, 20, 20, 0]) * 10**6
    assert np.flatnonzero(feed.mark_awaited_devices()).tolist() == expected_devices
