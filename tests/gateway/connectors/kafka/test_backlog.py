import asyncio

from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks.archive import EncodedResult
from ridethrough.gateway.sinks.kafka.backlog import BacklogRecord
from ridethrough.gateway.sinks.kafka.sink import KafkaSink
from tests.polling import wait_until

FAST, SLOW = ("fast", "root"), ("slow", "root")
START_MS = 1_800_000_000_000


async def test_the_record_has_the_first_queued_window_of_each_output_across_restarts(tmp_path):
    """No broker is configured, so every result stays queued."""

    async def has_expected_starts():
        return await BacklogRecord(str(tmp_path), "results", [FAST, SLOW]).load_starts() == expected

    expected = {}
    for output, start_ms in ((FAST, START_MS), (SLOW, START_MS - 9000)):
        sink = KafkaSink("results", [FAST, SLOW], {"bootstrap.servers": ""}, GatewayMetrics(), str(tmp_path))
        writing = asyncio.create_task(sink.write_results())
        await wait_until(lambda sink=sink: sink._backlog_starts is not None)
        for key, time_ms in ((FAST, START_MS + 1000 * len(expected)), (output, start_ms), (output, start_ms + 1000)):
            sink.enqueue_result(EncodedResult(*key, time_ms, time_ms + 1000, 1.0, b"{}"))
        expected[output] = start_ms
        await wait_until(has_expected_starts, timeout=30)
        await asyncio.gather(writing, return_exceptions=True)
