"""Writes recordings from rows of a source, a metric, a timestamp and a value, and replays them."""

import contextlib
import json

import msgspec
import pyarrow as pa
import pytest
from pyarrow import parquet

from ridethrough.model.documents.loading import parse_pipeline
from ridethrough.replay.session import ReplaySession

COLUMNS = ("source", "metric", "timestamp_ns", "value")


def build_table(rows):
    return pa.table(dict(zip(COLUMNS, map(list, zip(*rows, strict=True)), strict=True)))


def write_parquet(path, rows, **options):
    parquet.write_table(build_table(rows), path, **options)
    return path


def encode_json_lines(rows):
    return "".join(json.dumps(dict(zip(COLUMNS, row, strict=True))) + "\n" for row in rows).encode()


def run_replay(pipeline, path):
    with contextlib.closing(ReplaySession(parse_pipeline(msgspec.json.encode(pipeline), "test"))) as session:
        session.load_recording(path, lambda _: None)
        return list(session.iterate_results(lambda _: None))


def list_leaves(value):
    """Return the keys and the scalars of a JSON value, which `pytest.approx` cannot compare if it is nested."""
    if isinstance(value, dict):
        return [leaf for key, item in value.items() for leaf in (key, *list_leaves(item))]
    return [leaf for item in value for leaf in list_leaves(item)] if isinstance(value, list) else [value]


def assert_equal_results(first, second):
    """The order of the additions may differ."""
    keys = "output", "window_start_ms", "coverage", "below_rate", "metrics", "anomalies", "warming_up", "payload"
    actual, expected = (list_leaves({key: item[key] for key in keys}) for item in (first.to_dict(), second.to_dict()))
    assert actual == [pytest.approx(leaf, rel=1e-9, abs=1e-9) if type(leaf) is float else leaf for leaf in expected]
    assert first.missing == second.missing
