import asyncio
import threading
import time
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from ridethrough.gateway.config import ArchiveConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.results import MAX_BUFFERED_RESULTS, UNREAD_LIMIT_FACTOR, ResultBuffer, ResultHub
from ridethrough.gateway.sinks.archive import FILE_NAME, ArchiveWriter, EncodedResult
from ridethrough.gateway.sinks.http.results import ResultHandlers
from tests.polling import wait_until

START_MS = 1_800_000_000_000
KEY = ("grid", "root")


def make_result(index):
    return EncodedResult(*KEY, START_MS + index, START_MS + index + 1, 1.0, b"%d" % index)


async def subscribe_to_nothing(pipeline, output):
    for result in ():
        yield result


def write_archive(directory, indices):
    with closing(ArchiveWriter(ArchiveConfig(data_directory=str(directory)))) as writer:
        writer.append_results(list(map(make_result, indices)), START_MS)


async def resume_stream(directory, buffered_indices):
    """Return the data of the events from START_MS until the last buffered result."""
    archive, metrics = ArchiveConfig(data_directory=str(directory)), GatewayMetrics()
    hub = ResultHub(subscribe_to_nothing, [], metrics)
    hub.update_outputs({KEY})
    for index in buffered_indices:
        hub.open_buffer(KEY).append_result(make_result(index))
    application = web.Application()
    application.router.add_get("/{pipeline}/{output}", ResultHandlers(hub, archive, metrics, time.time).stream_results)
    async with TestClient(TestServer(application)) as client:
        response = await client.get("/grid/root", headers={"Last-Event-ID": str(START_MS)})
        text = await asyncio.wait_for(response.content.readuntil(b"data: %d\n" % buffered_indices[-1]), 30)
        hub.update_outputs(set())
    return [line[6:] for line in text.splitlines() if line.startswith(b"data: ")]


async def test_windows_that_are_both_archived_and_buffered_are_sent_once(tmp_path):
    write_archive(tmp_path, range(3))
    assert await resume_stream(tmp_path, range(1, 5)) == [b"0", b"1", b"2", b"3", b"4"]


async def test_buffered_windows_that_the_archive_lacks_are_no_gap(tmp_path):
    write_archive(tmp_path, [1, 3])
    assert await resume_stream(tmp_path, range(5)) == [b"0", b"1", b"2", b"3", b"4"]


@pytest.mark.parametrize("is_hung", [False, True])
async def test_a_stream_continues_from_memory_if_the_archive_cannot_be_read(tmp_path, monkeypatch, request, is_hung):
    (tmp_path / FILE_NAME).write_bytes(b"damaged" * 1000)
    if is_hung:
        request.addfinalizer((released := threading.Event()).set)
        monkeypatch.setattr("ridethrough.gateway.sinks.http.results.read_pages", lambda *_: iter(released.wait, True))
        monkeypatch.setattr("ridethrough.gateway.sinks.http.results.ARCHIVE_READ_TIMEOUT_S", 0.01)
    gap = b'{"start_ms":%d,"end_ms":%d}' % (START_MS + 1, START_MS + 2)
    assert await resume_stream(tmp_path, [0, 2]) == [b"0", gap, b"2"]


def test_a_result_that_is_archived_after_its_subscription_ended_reaches_the_other_sinks():
    received, archive = [], SimpleNamespace()
    sink = SimpleNamespace(accepts_output=KEY.__eq__, enqueue_result=received.append)
    ResultHub(subscribe_to_nothing, [sink], GatewayMetrics(), archive)
    archive.publish_result(make_result(0))
    assert received == [make_result(0)]


def test_the_buffer_keeps_only_the_latest_results():
    buffer = ResultBuffer()
    for index in range(MAX_BUFFERED_RESULTS + 10):
        buffer.append_result(make_result(index))
    assert buffer.find_next_result(0) == make_result(10)


@asynccontextmanager
async def open_live_stream(hub):
    application = web.Application()
    handlers = ResultHandlers(hub, None, GatewayMetrics(), time.time)
    application.router.add_get("/{pipeline}/{output}", handlers.stream_results)
    async with TestClient(TestServer(application)) as client:
        response = await client.get("/grid/root")
        await response.content.readuntil(b"\n\n")
        yield response


@pytest.mark.parametrize(("result_count", "result_bytes"), [(2 * MAX_BUFFERED_RESULTS, 1), (70, 2**20)])
async def test_a_burst_above_the_buffer_limits_gives_a_connected_reader_no_gap(result_count, result_bytes):
    hub, data = ResultHub(subscribe_to_nothing, [], GatewayMetrics()), b"1" * result_bytes
    hub.update_outputs({KEY})
    async with open_live_stream(hub) as response:
        for index in range(result_count):
            hub.open_buffer(KEY).append_result(make_result(index)._replace(data=data))
        hub.update_outputs(set())
        received_count = (await response.read()).count(b"event: result")
    assert received_count == result_count


def test_the_unread_results_of_a_slow_reader_are_bounded_and_released():
    buffer, limit = ResultBuffer(), UNREAD_LIMIT_FACTOR * MAX_BUFFERED_RESULTS
    with buffer.open_cursor():
        for index in range(limit + 10):
            buffer.append_result(make_result(index))
        assert buffer.find_next_result(0) == make_result(10)
    buffer.append_result(make_result(limit + 10))
    assert buffer.find_next_result(0) == make_result(limit + 11 - MAX_BUFFERED_RESULTS)


@pytest.mark.parametrize("is_redeployed", [False, True])
async def test_an_undeployed_output_s_stream_ends_after_the_results_that_await_their_commit(is_redeployed):
    async def subscribe_to_windows(pipeline, output):
        for index in range(2):
            graph = SimpleNamespace(deadline_ms=1)
            yield SimpleNamespace(**make_result(index)._asdict(), graph=graph, latency_ms=0, to_dict=dict)

    queued = []
    archive = SimpleNamespace(accepts_output=KEY.__eq__, enqueue_result=queued.append)
    hub = ResultHub(subscribe_to_windows, [], GatewayMetrics(), archive)
    hub.update_outputs({KEY})
    async with open_live_stream(hub) as response:
        await wait_until(lambda: len(queued) == 2)
        hub.update_outputs(set())
        hub.update_outputs({KEY} if is_redeployed else set())
        await asyncio.sleep(0.01)  # the stream's handler runs
        for result in queued:
            archive.publish_result(result)
        assert (await asyncio.wait_for(response.read(), 30)).count(b"event: result") == 2
    hub.update_outputs(set())
