"""The archive on a full, read-only, damaged or deleted disk."""

import asyncio
import os
import shutil
import subprocess
import time
from contextlib import asynccontextmanager, closing

import pytest

from ridethrough.gateway.config import MEBIBYTE, ArchiveConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks.archive import FILE_NAME, ArchiveWriter
from ridethrough.gateway.sinks.archive_sink import ArchiveSink
from ridethrough.model.errors import RidethroughError
from tests.gateway.sinks.test_archive import START_MS, make_result, read_results, write_results
from tests.polling import wait_until


@pytest.fixture(autouse=True)
def shorten_retry_delay(monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.sinks.archive_sink._RETRY_DELAY_S", 0.01)


@asynccontextmanager
async def run_sink(directory, metrics):
    sink = ArchiveSink(ArchiveConfig(data_directory=str(directory)), metrics, lambda: None)
    writing = asyncio.create_task(sink.write_results())
    try:
        yield sink
    finally:
        sink.request_stop()
        await writing


async def wait_until_written(metrics, count):
    name, labels = "ridethrough_gateway_sink_results_total", {"sink": "archive", "outcome": "written"}
    await wait_until(lambda: metrics.output_registry.get_sample_value(name, labels) == count, timeout=30)


async def wait_until_failed(metrics):
    name, labels = "ridethrough_gateway_errors_total", {"adapter": "archive"}
    await wait_until(lambda: metrics.registry.get_sample_value(name, labels))


async def test_a_queue_that_exceeds_the_free_space_is_written_in_parts(tmp_path, monkeypatch):
    append_results, metrics = ArchiveWriter.append_results, GatewayMetrics()

    def append_within_free_space(writer, results, *arguments):
        if sum(len(result.data) for result in results) > MEBIBYTE // 4:
            raise RidethroughError("database or disk is full")
        return append_results(writer, results, *arguments)

    monkeypatch.setattr(ArchiveWriter, "append_results", append_within_free_space)
    results = [make_result(index) for index in range(5000)]
    async with run_sink(tmp_path, metrics) as sink:
        for result in results:
            sink.enqueue_result(result)
        await wait_until_written(metrics, len(results))
    assert read_results(tmp_path) == results


async def test_new_results_cause_no_attempt_before_the_retry_delay(tmp_path, monkeypatch):
    attempt_times, metrics = [], GatewayMetrics()

    def fail_write(*_):
        attempt_times.append(time.monotonic())
        raise RidethroughError("database or disk is full")

    monkeypatch.setattr(ArchiveWriter, "append_results", fail_write)
    monkeypatch.setattr("ridethrough.gateway.sinks.archive_sink._RETRY_DELAY_S", 3600)
    async with run_sink(tmp_path, metrics) as sink:
        for index in range(10):
            sink.enqueue_result(make_result(index))
            await wait_until(lambda: attempt_times)
            await asyncio.sleep(0.01)
        assert len(attempt_times) == 1


@pytest.mark.parametrize("name", ["", FILE_NAME, f"{FILE_NAME}-wal"])
async def test_results_are_not_written_to_a_deleted_file(tmp_path, name):
    directory, metrics = tmp_path / "archive", GatewayMetrics()
    async with run_sink(directory, metrics) as sink:
        sink.enqueue_result(make_result(0))
        await wait_until_written(metrics, 1)
        (os.unlink if name else shutil.rmtree)(directory / name)
        sink.enqueue_result(make_result(1))
        await wait_until_written(metrics, 2)
        shutil.copytree(directory, tmp_path / "copy")
        assert read_results(tmp_path / "copy")[-1] == make_result(1)


async def test_a_damaged_archive_permits_the_start_and_is_left_unchanged_until_it_is_moved(tmp_path):
    path, content, metrics = tmp_path / FILE_NAME, b"damaged" * 1000, GatewayMetrics()
    path.write_bytes(content)
    async with run_sink(tmp_path, metrics) as sink:
        await sink.check_configuration()
        sink.enqueue_result(make_result(0))
        await wait_until_failed(metrics)
        assert path.rename(tmp_path / "damaged").read_bytes() == content
        await wait_until_written(metrics, 1)
    assert read_results(tmp_path) == [make_result(0)]


@pytest.mark.parametrize("has_log", [False, True], ids=["stopped", "killed"])
def test_the_command_reads_an_archive_where_no_file_can_grow(tmp_path, has_log):
    write_results(tmp_path / "archive", [make_result(0)])
    with closing(ArchiveWriter(ArchiveConfig(data_directory=str(tmp_path / "archive")))) as writer:
        writer.append_results([make_result(1)], START_MS)
        if not has_log:
            writer.close()
        script = "cp -r archive copy && ulimit -f 0 && ridethrough archive copy grid root --json"
        process = subprocess.run(["sh", "-c", script], cwd=tmp_path, capture_output=True)
    assert process.stdout.splitlines() == [make_result(0).data, make_result(1).data], process.stderr
