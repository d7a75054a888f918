"""An owner with many workers, whose sources seal a window one after another."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.pipeline import Output
from ridethrough.transport.messages import RowFrame
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

WORKER_COUNT, LEAF_SIZE = 96, 4
WINDOW_NS = 10**8


def start_data_plane():
    pipeline = make_pipeline(WORKER_COUNT, LEAF_SIZE, window_ms=100, deadline_ms=250, outputs=(Output("root"),))
    plane = DataPlane(replace(pipeline, operators=pipeline.operators[:-1]), WORKER_COUNT)
    results, [producer] = plane.add_subscriber().add_subscription("root").results, plane.producers
    plane.assign_operators([*range(WORKER_COUNT), 0], relay_slots=np.zeros(0, np.int32))
    return plane, producer, results


def run_windows(stop_window):
    """Each leaf's four sources seal 0, 8, 16 and 24 ms after a window's end. Source 0 ends at `stop_window`."""
    plane, producer, results = start_data_plane()
    for window in range(8):
        sources = np.arange(window >= stop_window, WORKER_COUNT * LEAF_SIZE)
        start_ns = WINDOW * 10**9 + window * WINDOW_NS
        plane.submit_readings(producer, sources, np.full(len(sources), start_ns), np.ones(len(sources)))
        for step in range(13):
            plane.run_at((window + 1) / 10 + step * 0.008)
            producer.set_watermark(start_ns + WINDOW_NS, sources[sources % LEAF_SIZE == step], plane.now)
    plane.run_at(1.03)
    counts = Counter(frame.window - WINDOW * 10 for frame in plane.list_delivered(RowFrame) if frame.rows)
    return counts, {result.window_start_ms // 100 - WINDOW * 10: result for result in results}


def test_each_worker_gets_one_frame_as_soon_as_the_last_source_has_sealed():
    counts, results = run_windows(stop_window=8)
    for window in range(4, 8):
        assert (counts[window], results[window].coverage) == (WORKER_COUNT, 1)
        assert results[window].latency_ms == pytest.approx(32, abs=0.1)


def test_a_source_that_stops_costs_no_other_source_its_window():
    counts, results = run_windows(stop_window=5)
    for window in range(5, 8):
        assert (counts[window], results[window].missing) == (WORKER_COUNT, ["sub-0"])


def test_a_late_owner_sends_no_report_before_its_rows():
    plane, producer, results = start_data_plane()
    sources = np.arange(WORKER_COUNT * LEAF_SIZE)
    for window in range(8):
        start_ns = WINDOW * 10**9 + window * WINDOW_NS
        plane.run_at((window + 1) / 10 + 0.14)
        plane.submit_readings(producer, sources, np.full(len(sources), start_ns), np.ones(len(sources)))
        producer.set_watermark(start_ns + WINDOW_NS, sources, plane.now)
    plane.run_at(0.96)
    counts = Counter(frame.window - WINDOW * 10 for frame in plane.list_delivered(RowFrame))
    assert [counts[window] for window in range(4, 8)] == [WORKER_COUNT] * 4
    assert [result.coverage for result in list(results)[-4:]] == [1] * 4


def test_shed_sources_cost_no_further_frames():
    plane, producer, results = start_data_plane()
    sources = np.arange(WORKER_COUNT * LEAF_SIZE)
    shed, admitted = sources[::LEAF_SIZE], sources[sources % LEAF_SIZE > 0]
    for window in range(8):
        start_ns = WINDOW * 10**9 + window * WINDOW_NS
        plane.run_at((window + 1) / 10)
        sent = admitted if window else sources
        producer.record_gap(start_ns + WINDOW_NS, shed, plane.now)
        plane.submit_readings(producer, sent, np.full(len(sent), start_ns), np.ones(len(sent)))
        producer.set_watermark(start_ns + WINDOW_NS, sent, plane.now)
        for step in range(10 if window < 7 else 24):
            plane.run_at((window + 1) / 10 + step * 0.01)
    counts = Counter(frame.window - WINDOW * 10 for frame in plane.list_delivered(RowFrame))
    assert [counts[window] for window in range(4, 8)] == [WORKER_COUNT] * 4
    assert [set(result.missing) for result in list(results)[-4:]] == [{f"sub-{index}" for index in shed}] * 4
