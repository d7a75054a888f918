"""Faults in producers, subscribers and the readings themselves."""

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.observation import describe_pipeline
from ridethrough.testbed.history.records import LoadStarted, ReadingsAccepted
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.timeline import sleep_until
from tests.faults.harness import run_scenario_file
from tests.faults.workload import make_workload
from tests.pipelines import make_mixed_devices

pytestmark = pytest.mark.cluster

YEAR_2099_NS = 4_070_908_800 * 10**9


async def test_silent_and_incomplete_sources_are_omitted_and_late_ones_are_covered(tmp_path):
    load = LoadProfile(silent_share=0.02, incomplete_share=0.02, late_share=0.05)
    outcome = await run_scenario_file(tmp_path, "no_faults", load=load)
    assert all(0.9 < point.offered == point.coverage < 1 for point in outcome.report.series)


async def test_a_reading_dated_2099_is_refused_alone_and_seals_nothing(tmp_path):
    pipeline, inventory = make_workload()
    pipeline = replace(pipeline, min_completeness=0.0)

    async def send_readings(client, run):
        """The checker requires both valid readings of each window, the second of which follows the future one."""
        digest, sources = describe_pipeline(pipeline).digest, np.zeros(2, dtype=np.int64)
        with HistoryWriter(run.history_directory, "application") as writer:
            async with client.producer(pipeline.name) as producer:
                for window in range(int(run.start_time), int(run.start_time) + 7):
                    timestamps, values = window * 10**9 + np.array([0, 500_000_000]), np.array([1.0, window])
                    await sleep_until(window + 0.6)
                    report = await producer.send(sources, [timestamps[0], YEAR_2099_NS], [values[0], -1.0])
                    assert (report.accepted, report.future, list(report.refused)) == (1, 1, [1])
                    assert (await producer.send(sources[1:], timestamps[1:], values[1:])).accepted == 1
                    writer.append(ReadingsAccepted(writer.name, digest, "value", sources, timestamps, values))
                    await sleep_until(window + 1)
                    await producer.advance_watermark((window + 1) * 10**9, [0])
                return producer.counters

    outcome = await run_scenario_file(tmp_path, "no_faults", (pipeline, inventory), send_readings, producer_count=0)
    assert outcome.probe_result.future == 7
    assert outcome.compute_loss() == 0


async def test_a_producer_that_restarts_mid_window_contributes_no_partial_window(tmp_path):
    pipeline, inventory = make_workload()
    workload = replace(pipeline, min_completeness=0.0), inventory  # so that only sealing excludes the window
    outcome = await run_scenario_file(tmp_path, "producer_restart", workload, producer_count=2)
    assert len(outcome.history.get_records(LoadStarted)) == 3
    assert 0 < outcome.list_points(2, 3)[0].coverage < 1
    assert outcome.report.series[-1].coverage == 1
    assert outcome.compute_loss() == 0


async def test_either_of_two_producers_covers_a_source_once(tmp_path):
    outcome = await run_scenario_file(tmp_path, "redundant_producers", producer_copies=2)
    assert {point.coverage for point in outcome.report.series} == {1}


async def test_a_stalled_subscriber_delays_no_other_and_learns_what_it_skipped(tmp_path):
    async def collect_results(client, run):
        results = []
        async for result in client.subscribe("torvane", "root"):
            results.append(result)
            if result.window_end_ms / 1000 >= run.start_time + 9:
                break
        return results[-8:]

    outcome = await run_scenario_file(tmp_path, "stalled_subscriber", probe=collect_results)
    assert [(item.coverage, item.on_time, item.skipped_windows) for item in outcome.probe_result] == [(1, True, 0)] * 8
    assert any(result.skipped_windows for result in outcome.history.results)


async def test_mixed_devices_survive_a_producer_and_a_domain(tmp_path):
    pipeline, inventory = make_workload()
    workload = make_mixed_devices(pipeline), inventory
    outcome = await run_scenario_file(tmp_path, "producer_and_domain", workload, producer_copies=2)
    assert {point.coverage for point in outcome.list_points(5)} == {1}
    assert outcome.compute_loss() == 0
