import asyncio
import json
import random
import sqlite3
import subprocess
import time
from contextlib import closing
from functools import partial

import pytest

from ridethrough.gateway.config import ArchiveConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks.archive import (
    FILE_NAME,
    MAX_TIME_MS,
    ArchiveWriter,
    EncodedResult,
    PipelineTiming,
    ResultQuery,
    find_timing,
    list_outputs,
    parse_time,
    read_pages,
)
from ridethrough.gateway.sinks.archive_reports import ArchiveReport
from ridethrough.gateway.sinks.archive_sink import ArchiveSink
from ridethrough.model.errors import InvalidInputError, RidethroughError
from tests.polling import wait_until

START_MS = 1_800_000_000_000  # 2027-01-15T08:00:00Z
PAST_MS = 1_700_000_100_000  # 2023-11-14T22:15:00Z


def make_result(index, output="root", missing=None, start_ms=START_MS, latency_ms=100):
    window = start_ms + index * 1000, start_ms + (index + 1) * 1000
    coverage = 0.99999 if missing else 1.0
    document = {"epoch": 3, "window_start_ms": window[0], "coverage": coverage, "missing": missing or {}}
    statistics = {"count": 2, "sum": 2.0 * index, "min": index - 1, "max": index + 1, "total": index}
    document |= {"on_time": latency_ms <= 1000, "latency_ms": latency_ms}
    document["metrics"] = {"power": statistics, "angle": statistics}
    return EncodedResult("grid", output, *window, coverage, json.dumps(document).encode())


def write_results(directory, results, now_ms=START_MS, **limits):
    with closing(ArchiveWriter(ArchiveConfig(data_directory=str(directory), **limits))) as writer:
        writer.append_results(results, now_ms)


def read_results(directory, **filters):
    return [result for page in read_pages(directory, ResultQuery("grid", "root", **filters)) for result in page]


def execute_statement(directory, statement):
    with closing(sqlite3.connect(directory / FILE_NAME)) as connection:
        connection.execute(statement)


def run_archive(*arguments):
    return subprocess.run(["ridethrough", "archive", *map(str, arguments)], capture_output=True, text=True)


def test_a_query_returns_each_overlapping_window_once_across_pages_and_restarts(tmp_path):
    results = [make_result(index, missing={"a": "silent"} if index == 2400 else None) for index in range(2500)]
    write_results(tmp_path, [*results[:1500], make_result(7, "classifier")])
    write_results(tmp_path, results[1400:])
    assert read_results(tmp_path) == results
    assert read_results(tmp_path, since_ms=START_MS + 5000, until_ms=START_MS + 8000) == results[5:8]
    assert read_results(tmp_path, since_ms=START_MS + 5999, until_ms=START_MS + 8001) == results[5:9]
    assert list_outputs(tmp_path) == [("grid", "classifier"), ("grid", "root")]


def test_results_past_the_retention_period_are_deleted(tmp_path):
    results = [make_result(index) for index in range(10)]
    write_results(tmp_path, results, now_ms=START_MS + 86_400_000 + 4500, retention_days=1)
    assert read_results(tmp_path) == results[4:]


def test_the_size_limit_keeps_the_latest_results_and_shrinks_the_file(tmp_path):
    generator = random.Random(1)
    results = [make_result(index, missing={generator.randbytes(20_000).hex(): "shed"}) for index in range(200)]
    write_results(tmp_path, results[:150])
    write_results(tmp_path, results[150:], max_bytes=2**20)
    kept = read_results(tmp_path)
    assert len(kept) > 35 and kept == results[-len(kept) :]
    assert (tmp_path / FILE_NAME).stat().st_size <= 2**20


def test_another_format_version_is_refused_and_left_unchanged(tmp_path):
    write_results(tmp_path, [make_result(0)])
    execute_statement(tmp_path, "PRAGMA user_version = 2")
    content = (tmp_path / FILE_NAME).read_bytes()
    for access in (lambda: read_results(tmp_path), lambda: write_results(tmp_path, [make_result(1)])):
        with pytest.raises(RidethroughError, match="format version 2; this release reads 1"):
            access()
    assert (tmp_path / FILE_NAME).read_bytes() == content


async def test_results_are_kept_while_writes_fail_and_written_afterwards(tmp_path):
    metrics = GatewayMetrics()
    sink = ArchiveSink(ArchiveConfig(data_directory=str(tmp_path)), metrics, time.time)
    published = []
    sink.publish_result = published.append
    await sink.check_configuration()
    execute_statement(tmp_path, "CREATE TRIGGER fail BEFORE INSERT ON results BEGIN SELECT RAISE(FAIL, 'full'); END")
    writing = asyncio.create_task(sink.write_results())
    results = [make_result(index, start_ms=int(time.time()) * 1000) for index in (0, 5)]
    sink.enqueue_result(results[0])
    async with asyncio.timeout(20):
        while not metrics.registry.get_sample_value("ridethrough_gateway_errors_total", {"adapter": "archive"}):
            await asyncio.sleep(0.01)
    execute_statement(tmp_path, "DROP TRIGGER fail")
    sink.enqueue_result(results[1])
    sink.request_stop()
    await writing
    assert read_results(tmp_path) == results
    assert [json.loads(result.data)["archived"] for result in published] == [False, False]


async def test_a_result_is_published_only_once_it_is_in_the_archive_and_no_clock_step_deletes_it(tmp_path, monkeypatch):
    sink = ArchiveSink(ArchiveConfig(data_directory=str(tmp_path)), GatewayMetrics(), lambda: time.time())
    archived = asyncio.Queue()
    sink.publish_result = lambda _: archived.put_nowait(read_results(tmp_path))
    monkeypatch.setattr("ridethrough.gateway.sinks.archive_sink.MAX_COMMIT_DELAY_S", 60)
    writing, now = asyncio.create_task(sink.write_results()), time.time()
    results = [make_result(index, start_ms=int(now) * 1000) for index in range(2)]
    for index, result in enumerate(results):
        sink.enqueue_result(result)
        assert await archived.get() == results[: index + 1]
        monkeypatch.setattr(time, "time", lambda: now + 40 * 86_400)
    sink.request_stop()
    await writing


@pytest.mark.parametrize(
    "text", ["1800000000000", "2027-01-15T08:00:00Z", "2027-01-15 09:00+01:00", "20270115t080000z"]
)
def test_spellings_of_one_time_are_equal(text):
    assert parse_time(text, "since") == START_MS


@pytest.mark.parametrize(
    ("text", "message"),
    [("2027-01-15T08:00:00", "no UTC offset"), ("1800000000", "Unix milliseconds"), ("01/02/2027", "ISO 8601")],
)
def test_an_ambiguous_time_is_refused(text, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_time(text, "since")


def test_the_command_lists_missing_sources_reasons_and_gaps(tmp_path):
    missing = {"sub-9": "cut_off", "sub-2": "silent", "sub-4": "cut_off", "sub-5": "shed"}
    results = [make_result(0), make_result(1), make_result(2, missing=missing), make_result(5), make_result(6)]
    write_results(tmp_path, results)
    assert run_archive(tmp_path, "grid", "root", "--since", "2027-01-15T08:00:01Z", "--limit", 3).stdout.splitlines()[
        1:
    ] == [
        "2027-01-15T08:00:01.000Z              3   100.00%",
        "2027-01-15T08:00:02.000Z              3    99.99%  2 cut_off, 1 silent, 1 shed: sub-9, sub-2, sub-4, ...",
        "2027-01-15T08:00:03.000Z  no result until 2027-01-15T08:00:05.000Z",
        "2027-01-15T08:00:05.000Z              3   100.00%",
    ]


@pytest.fixture
def query_incident(tmp_path):
    """Windows 2 and 3 lack a source, 4 is late, and 5 to 6 and 8 to 9 have no result."""
    results = [
        make_result(index, "root", {"a": "silent"} if index in (2, 3) else None, PAST_MS, 1500 if index == 4 else 100)
        for index in (0, 1, 2, 3, 4, 7)
    ]
    write_results(tmp_path, results, PAST_MS)
    return partial(run_archive, tmp_path, "grid", "root", "--until", PAST_MS + 10_000)


def list_fields(process, *names):
    entries = map(json.loads, process.stdout.splitlines())
    return [((entry["window_start_ms"] - PAST_MS) // 1000, *map(entry.get, names)) for entry in entries]


def test_the_incident_query_includes_late_and_absent_windows(query_incident):
    process = query_incident("--since", PAST_MS - 1500, "--coverage-below", 1, "--json")
    assert list_fields(process, "gap") == [(-2, True), (2, None), (3, None), (4, None), (5, True), (8, True)]
    assert [line[26:] for line in query_incident("--coverage-below", 0.5).stdout.splitlines()[1:]] == [
        "            3   100.00%  LATE (1500 ms)",
        "no result until 2023-11-14T22:15:07.000Z",
        "no result until 2023-11-14T22:15:10.000Z",
    ]
    assert list_fields(query_incident("--since", PAST_MS + 9000, "--coverage-below", 1, "--json"), "gap") == [(9, True)]


@pytest.mark.parametrize("until_ms", [MAX_TIME_MS, START_MS + 20_000])
@pytest.mark.parametrize(
    ("fields", "now_ms", "expected"),
    [
        ({"deadline_ms": 30_000}, 31_999, []),
        ({"deadline_ms": 30_000}, 33_500, [(1000, 3000)]),
        ({"deadline_ms": 500}, 3000, [(1000, 2000)]),
        ({}, 13_000, [(1000, 3000)]),  # archived by 0.2.1
    ],
)
def test_a_gap_has_only_the_windows_that_are_due(tmp_path, until_ms, fields, now_ms, expected):
    result = make_result(0)
    write_results(tmp_path, [result._replace(data=json.dumps(json.loads(result.data) | fields).encode())])
    for since_ms in (0, START_MS + 1000):
        report = ArchiveReport(tmp_path, ResultQuery("grid", "root", since_ms, until_ms), 1, START_MS + now_ms)
        gaps = filter(report.is_selected, report.generate_entries())
        assert [(gap.start_ms - START_MS, gap.end_ms - START_MS) for gap in gaps] == expected


@pytest.mark.parametrize("is_stored", [False, True], ids=["gateway", "command"])
@pytest.mark.parametrize(
    ("timing", "expected_end_ms"),
    [(PipelineTiming(1000, 20_000), 3000), (PipelineTiming(20_000, 1000), 20_000)],
    ids=["deadline", "window"],
)
async def test_a_raised_deadline_makes_no_window_a_gap_before_it_is_due(tmp_path, timing, expected_end_ms, is_stored):
    """A longer window delays the due time too."""

    def list_gap_ends(now_ms):
        query = ResultQuery("grid", "root")
        report = ArchiveReport(tmp_path, query, 1, START_MS + now_ms, None if is_stored else timing)
        return [entry.end_ms - START_MS for entry in report.generate_entries() if entry.is_gap]

    result = make_result(0)
    write_results(
        tmp_path, [result._replace(data=json.dumps(json.loads(result.data) | {"deadline_ms": 1000}).encode())]
    )
    sink = ArchiveSink(ArchiveConfig(data_directory=str(tmp_path)), GatewayMetrics(), lambda: None)
    writing = asyncio.create_task(sink.write_results())
    for stored in (PipelineTiming(1000, 1000), timing) if is_stored else ():
        sink.update_timings({"grid": stored, "other": PipelineTiming(60_000, 60_000)})
        await wait_until(lambda expected=stored: find_timing(tmp_path, "grid") == expected, timeout=30)
    assert (list_gap_ends(12_000), list_gap_ends(23_000)) == ([], [expected_end_ms])
    sink.request_stop()
    await writing


def test_the_command_names_the_archived_outputs_when_given_another(tmp_path):
    write_results(tmp_path, [make_result(0)])
    process = run_archive(tmp_path, "grid", "rot")
    assert process.returncode == 2 and "it has: grid/root" in process.stderr


def test_an_insert_respects_the_variable_limit_of_an_old_sqlite(tmp_path):
    results = [make_result(index) for index in range(600)]
    with closing(ArchiveWriter(ArchiveConfig(data_directory=str(tmp_path)))) as writer:
        writer._connection.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
        writer.append_results(results, START_MS)
    assert read_results(tmp_path) == results
