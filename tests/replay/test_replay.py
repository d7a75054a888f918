import gzip
import json
import math
import statistics

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from ridethrough.cli.main import app
from ridethrough.model.documents.writing import write_document
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import Alarm, Analytic, Operator, Output
from tests.analytics import PayloadChecker
from tests.pipelines import make_pipeline
from tests.replay.recordings import assert_equal_results, build_table, encode_json_lines, run_replay, write_parquet

START_WINDOW = 1_420_070_400  # in 2015, so no clock can have a part
PIPELINE = make_pipeline(3, 2, metrics=("power", "voltage"), outputs=(Output("root"), Output("classifier")))
NAMES = [source.name for source in PIPELINE.sources]


def generate_rows(windows, count=4):
    """Each third window lacks one source."""
    generator = np.random.default_rng(0)
    return [
        (name, metric, (START_WINDOW + window) * 10**9 + (2 * step + 1) * 10**9 // (2 * count), generator.normal(9, 1))
        for window in windows
        for step in range(count)
        for name in NAMES[window % 3 == 2 :]
        for metric in PIPELINE.metrics
    ]


def write_recording(path, rows):
    if path.suffix == ".parquet":
        return write_parquet(path, rows, row_group_size=100)
    if path.suffix in (".arrow", ".arrows"):
        table, create_writer = build_table(rows), pa.ipc.new_file if path.suffix == ".arrow" else pa.ipc.new_stream
        with create_writer(path, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
            writer.write_table(table, max_chunksize=70)
        return path
    data = encode_json_lines(rows)
    variants = {".jsonl": data, ".gz": gzip.compress(data), ".windows": b"\xef\xbb\xbf" + data.replace(b"\n", b"\r\n")}
    path.write_bytes(variants[path.suffix])
    return path


def invoke_replay(directory, pipeline, rows, *options):
    write_document(pipeline, directory / "pipeline.yaml")
    paths = directory / "pipeline.yaml", write_recording(directory / "readings.jsonl", rows)
    return CliRunner().invoke(app, ["replay", *map(str, paths), *options])


@pytest.fixture
def install_kind(monkeypatch):
    def install(kind):
        monkeypatch.setattr("ridethrough.replay.hosted.load_kind", lambda _: kind)
        monkeypatch.setattr("ridethrough.model.documents.validation._check_kinds", lambda _: None)
        leaf = Operator("custom", "custom", 1, tuple(NAMES[:2]))
        return replace(PIPELINE, operators=(*PIPELINE.operators[:-1], leaf), outputs=(Output("root"), Output("custom")))

    return install


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".arrows", ".jsonl", ".gz", ".windows"])
@pytest.mark.parametrize("order", ["time", "source", "shuffled"])
def test_each_format_and_order_gives_the_statistics_of_the_readings(tmp_path, monkeypatch, suffix, order):
    monkeypatch.setattr("ridethrough.replay.recording.JSON_CHUNK_BYTES", 10_000)
    monkeypatch.setattr("ridethrough.replay.window_index.MIN_RUN_LENGTH", 101)
    monkeypatch.setattr("ridethrough.replay.window_index.MAX_MEMORY_BYTES", 6000)
    windows = [0, 1, 2, 3, 5, 10**8, 10**8 + 1]
    rows = generate_rows(windows)
    shuffled = [rows[index] for index in np.random.default_rng(1).permutation(len(rows))]
    path = write_recording(tmp_path / f"readings{suffix}", {"time": rows, "source": sorted(rows)}.get(order, shuffled))
    results = [result for result in run_replay(PIPELINE, path) if result.output == "root"]
    assert [result.window_start_ms // 1000 - START_WINDOW for result in results] == windows
    assert [result.skipped_windows for result in results] == [0, 0, 0, 0, 1, 10**8 - 6, 0]
    for window, result in zip(windows, results, strict=True):
        assert result.missing_reasons == ({NAMES[0]: "silent"} if window % 3 == 2 else {})
        for metric, actual in result.metrics.items():
            values = [row[3] for row in rows if row[1] == metric and row[2] // 10**9 == START_WINDOW + window]
            assert (actual.count, actual.min, actual.max) == (len(values), min(values), max(values))
            expected = math.fsum(values), statistics.pstdev(values), math.fsum(values) / 4
            assert (actual.sum, actual.stddev, actual.total) == pytest.approx(expected)


def test_the_declared_rate_decides_whether_a_window_at_the_end_of_a_recording_counts(tmp_path):
    pipeline = replace(PIPELINE, sources=tuple(replace(source, rate=4) for source in PIPELINE.sources))
    rows = [row for row in generate_rows([0, 1]) if row[0] != NAMES[1] or row[2] < (START_WINDOW + 1.5) * 10**9]
    results = run_replay(pipeline, write_parquet(tmp_path / "readings", rows))
    assert [result.missing_reasons for result in results[::2]] == [{}, {NAMES[1]: "incomplete"}]


def test_a_reading_may_name_its_source_by_an_alias(tmp_path):
    pipeline = replace(PIPELINE, sources=(replace(PIPELINE.sources[0], aliases=("PMU 1",)), *PIPELINE.sources[1:]))
    rows = [("PMU 1" if row[0] == NAMES[0] else row[0], *row[1:]) for row in generate_rows([0])]
    assert run_replay(pipeline, write_parquet(tmp_path / "readings", rows))[0].coverage == 1


def test_analytics_alarms_and_the_classifier_run_on_their_state(tmp_path):
    analytics = (
        Analytic("highest", "top_k", "root", "power", k=2),
        Analytic("change", "rate_of_change", "root", "power", span_ms=2000),
    )
    alarm = Alarm(name="overload", output="root", metric="power", statistic="mean", above=50, for_ms=2000)
    rows = [(*row[:3], row[3] + 90 * (row[2] >= (START_WINDOW + 70) * 10**9)) for row in generate_rows(range(75), 1)]
    pipeline = replace(PIPELINE, analytics=analytics, alarms=(alarm,))
    results = run_replay(pipeline, write_parquet(tmp_path / "readings", rows))
    for analytic in analytics:
        checker = PayloadChecker(
            pipeline, analytic, lambda window: {a: d for a, b, c, d in rows if (b, c // 10**9) == ("power", window)}
        )
        own = [result for result in results if result.output == analytic.name]
        assert len(own) >= 73
        for result in own:
            checker.check_payload(result.window_start_ms // 1000, [NAMES[i] for i in result.covered], result.payload)
    anomalous = [result.window_start_ms // 1000 - START_WINDOW for result in results if len(result.anomalies) == 6]
    assert anomalous == list(range(70, 75))
    assert "active" in str(results[-1].payload) and str((START_WINDOW + 72) * 1000) in str(results[-1].payload)


class ReadingCounter:
    def __init__(self, context):
        self.count = 0

    def evaluate_window(self, window):
        return [self.count, len(window.readings["power"].values)]

    def commit_window(self, window):
        self.count += len(window.readings["power"].values)

    def encode_state(self):
        return b"%d" % self.count

    def restore_state(self, state):
        self.count = int(state)


@pytest.mark.parametrize(("deadline_ms", "counts", "lag"), [(1000, [0, 8, 16, 20], 0), (2000, [0, 0, 8, 16], 1)])
def test_a_state_lacks_the_windows_that_a_cluster_has_not_released(tmp_path, install_kind, deadline_ms, counts, lag):
    pipeline = replace(install_kind(ReadingCounter), deadline_ms=deadline_ms)
    results = run_replay(pipeline, write_parquet(tmp_path / "readings", generate_rows(range(4))))[1::2]
    assert [result.payload for result in results] == [list(pair) for pair in zip(counts, [8, 8, 4, 8], strict=True)]
    assert (results[-1].state.start_ms, results[-1].state.lag_windows) == (START_WINDOW * 1000, lag)


def test_an_operators_exception_costs_its_window_and_fails_the_command_at_the_end(tmp_path, install_kind):
    def divide_by_offset(window):
        print("not JSON")
        return 1 // (window.window_start_ms // 1000 - START_WINDOW - 1)

    outcome = invoke_replay(tmp_path, install_kind(divide_by_offset), generate_rows(range(3)), "--json")
    outputs = [json.loads(line)["output"] for line in outcome.stdout.splitlines()]
    assert outputs == ["root", "custom", "root", "root", "custom"]
    assert isinstance(outcome.exception, RidethroughError)
    assert str(outcome.exception).startswith('operator "custom": evaluate_window raised ZeroDivisionError')


def test_the_command_prints_each_result_and_counts_the_refused_readings(tmp_path):
    rows = generate_rows(range(2))
    expected = run_replay(PIPELINE, write_parquet(tmp_path / "readings", rows))
    rows += [(*rows[0][:3], 1e6), ("sub-9", *rows[0][1:]), (*rows[0][:2], rows[0][2] + 1, math.nan)]
    outcome = invoke_replay(tmp_path, PIPELINE, rows, "--json")
    assert [json.loads(line) for line in outcome.stdout.splitlines()] == [result.to_dict() for result in expected]
    assert outcome.exit_code == 0 and outcome.stderr == (
        'Refused, of 99 readings: 1 non_finite, 1 duplicate, 1 unknown; the unknown names include "sub-9"\n'
    )
    assert invoke_replay(tmp_path, PIPELINE, rows).stdout.startswith("root  2015-01-01T00:00:00.000Z")
    with pytest.raises(AssertionError):
        assert_equal_results(expected[0], run_replay(PIPELINE, write_parquet(tmp_path / "other", rows[1:]))[0])


VALID_LINES = encode_json_lines(generate_rows([0]))


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (None, "No such file"),
        (b"", "has no readings"),
        (b"source,timestamp_ns,value\n", "expected Parquet, Arrow IPC, or JSON lines"),
        (VALID_LINES.decode().encode("utf-16"), "save JSON lines as UTF-8"),
        (VALID_LINES + b'{"source": "sub-0"}\n', "line 49: .*timestamp_ns"),
        (gzip.compress(VALID_LINES)[:-20], "cannot read the file"),
        (b"PAR1 and no footer", "invalid Parquet or Arrow data"),
        (VALID_LINES + encode_json_lines([("sub-0", "power", 10**12, 1)]), "reading 49 .* expected Unix nanoseconds"),
        (VALID_LINES.replace(b"sub-", b"pmu-"), 'no reading has .* include "pmu-0"'),
    ],
    ids=range(9),
)
def test_an_invalid_recording_is_refused_with_its_cause(tmp_path, monkeypatch, data, message):
    monkeypatch.setattr("ridethrough.replay.recording.JSON_CHUNK_BYTES", 1000)
    if data is not None:
        (tmp_path / "readings").write_bytes(data)
    with pytest.raises(InvalidInputError, match=f"readings: .*{message}"):
        run_replay(PIPELINE, tmp_path / "readings")
