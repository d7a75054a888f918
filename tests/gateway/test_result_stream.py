import time
from contextlib import closing

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from ridethrough.gateway.config import ArchiveConfig
from ridethrough.gateway.http.results import ResultHandlers
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.results import MAX_BUFFERED_RESULTS, ResultBuffer, ResultHub
from ridethrough.gateway.sinks.archive import ArchiveWriter, EncodedResult

START_MS = 1_800_000_000_000
KEY = ("grid", "root")


def make_result(index):
    return EncodedResult(*KEY, START_MS + index, START_MS + index + 1, 1.0, b"%d" % index)


async def test_windows_that_are_both_archived_and_buffered_are_sent_once(tmp_path):
    async def subscribe_to_nothing(pipeline, output):
        for result in ():
            yield result

    archive, metrics = ArchiveConfig(data_directory=str(tmp_path)), GatewayMetrics()
    with closing(ArchiveWriter(archive)) as writer:
        writer.append_results([make_result(index) for index in range(3)], START_MS)
    hub = ResultHub(subscribe_to_nothing, [], metrics)
    hub.update_outputs({KEY})
    for index in range(1, 5):
        hub.open_buffer(KEY).append_result(make_result(index))
    application = web.Application()
    application.router.add_get("/{pipeline}/{output}", ResultHandlers(hub, archive, metrics, time.time).stream_results)
    async with TestClient(TestServer(application)) as client:
        response = await client.get("/grid/root", headers={"Last-Event-ID": str(START_MS)})
        text = await response.content.readuntil(b"data: 4\n")
        hub.update_outputs(set())
    assert [line[6:] for line in text.splitlines() if line.startswith(b"data: ")] == [b"0", b"1", b"2", b"3", b"4"]


def test_the_buffer_keeps_only_the_latest_results():
    buffer = ResultBuffer()
    for index in range(MAX_BUFFERED_RESULTS + 10):
        buffer.append_result(make_result(index))
    assert buffer.find_next_result(0) == make_result(10)
