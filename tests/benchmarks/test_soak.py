import json
import os

import numpy as np
import psutil
import pytest

from benchmarks.faults.soak import read_peak_memory_mb, read_samples, summarize_resources
from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.records import EpochObserved
from tests.epochs import make_state, replace_epoch_fields
from tests.pipelines import make_inventory, make_pipeline

LEAF_COUNT = 40


def summarize_memory(kind, leak_mb=0, spikes=(), sampled_spikes=()):
    """Summarize 180 samples of 50 MB. A spike is a sample index and a size in MB."""
    sampled = 50 + np.linspace(0, leak_mb, 180)
    exact = sampled.copy()
    for index, size_mb in (*spikes, *sampled_spikes):
        exact[index] += size_mb
    for index, _ in sampled_spikes:
        sampled[index] = exact[index]
    samples = [{(kind, "memory_mb", 1): value} for value in sampled]
    if kind == "etcd":
        for sample, peak in zip(samples, np.maximum.accumulate(exact), strict=True):
            sample[kind, "peak_memory_mb", 1] = peak
    _, failures, excesses = summarize_resources(samples)
    return failures, excesses["sampled_peak_excesses"]


def test_recurring_etcd_spike_fails_if_only_the_last_one_is_sampled():
    failures, sampled_peak_excesses = summarize_memory("etcd", spikes=[(10, 10)], sampled_spikes=[(150, 10)])
    assert (len(failures), len(sampled_peak_excesses)) == (1, 1)


def test_growing_etcd_spike_fails_even_if_it_is_not_sampled():
    [failure], _ = summarize_memory("etcd", spikes=[(10, 10), (150, 21)])
    assert failure.startswith("peak_memory_mb of etcd")


def test_early_spike_does_not_hide_an_etcd_leak():
    [failure], _ = summarize_memory("etcd", leak_mb=36, sampled_spikes=[(10, 40)])
    assert "medians" in failure


@pytest.mark.parametrize(("size_mb", "failure_count"), [(8, 0), (10, 1)])
def test_other_processes_are_judged_by_their_sampled_peaks(size_mb, failure_count):
    failures, _ = summarize_memory("worker", sampled_spikes=[(150, size_mb)])
    assert len(failures) == failure_count


def test_peak_memory_includes_freed_memory():
    np.ones(100_000_000, np.uint8)
    assert read_peak_memory_mb(os.getpid()) > psutil.Process().memory_info().rss / 1e6 + 50


def summarize_descriptors(directory, descriptor_counts, assignments):
    """Summarize worker 0's samples, 10 s apart. From each time in `assignments`, the outputs are in the given slot."""
    pipeline = make_pipeline(LEAF_COUNT)
    record = make_state(pipeline, make_inventory(LEAF_COUNT + 1, 1)).record
    with HistoryWriter(directory / "history", "recorder") as writer:
        for time, slot in assignments.items():
            slots = np.array([*range(1, LEAF_COUNT + 1), slot, slot], np.int32)
            data = replace_epoch_fields(record, operator_slots=slots, fallback_slots=None).data
            writer.append(EpochObserved("recorder", time, data))
    with (directory / "samples.jsonl").open("w") as file:
        for index, count in enumerate(descriptor_counts):
            values = [(("worker", "descriptors", 7), count)]
            print(json.dumps({"time": 10 * index, "process_ids": {"worker:c0/0": 7}, "values": values}), file=file)
    _, failures, excesses = summarize_resources(read_samples(directory, pipeline))
    return len(failures), len(excesses["total_descriptor_excesses"])


def test_the_required_links_of_a_new_root_fail_only_the_rule_on_totals(tmp_path):
    assert summarize_descriptors(tmp_path, [30] * 150 + [29 + LEAF_COUNT] * 30, {0: 1, 1495: 0}) == (0, 1)


@pytest.mark.parametrize(("leaked_count", "failure_count"), [(19, 0), (20, 1)])
def test_both_rules_have_the_same_limit_for_a_constant_assignment(tmp_path, monkeypatch, leaked_count, failure_count):
    monkeypatch.setattr(
        "benchmarks.faults.required_links.add_forwarder_links", lambda epoch, links: links
    )  # so none is required
    assert summarize_descriptors(tmp_path, [30] * 179 + [30 + leaked_count], {0: 1}) == (failure_count,) * 2


def test_an_early_assignment_does_not_hide_a_descriptor_leak(tmp_path):
    counts = [30 + LEAF_COUNT] * 10 + [30] * 169 + [50]
    assert summarize_descriptors(tmp_path, counts, {0: 0, 95: 1}) == (1, 0)


def test_links_that_outlive_their_epoch_fail(tmp_path):
    counts = [30] * 150 + [30 + LEAF_COUNT] * 2 + [30] * 28
    assert summarize_descriptors(tmp_path, counts, {0: 1, 1495: 0, 1507: 1}) == (1, 1)


@pytest.mark.parametrize(("leaking_count", "failure_count"), [(1, 0), (10, 1)])
def test_a_small_descriptor_leak_fails_if_every_worker_has_it(leaking_count, failure_count):
    samples = [
        {("worker", "other_descriptors", index): 30 + leak * (index < leaking_count) for index in range(10)}
        for leak in (0, 0, 4)
    ]
    assert len(summarize_resources(samples)[1]) == failure_count


@pytest.mark.parametrize(("growing_count", "has_failures"), [(0, False), (1, True)])
def test_required_links_fail_if_they_grow_on_any_worker(growing_count, has_failures):
    samples = [
        {("worker", "descriptors", index): 40 + growth * (index < growing_count) for index in range(48)}
        | {("worker", "other_descriptors", index): 30 for index in range(48)}
        for growth in (0, 0, 30)
    ]
    assert bool(summarize_resources(samples)[1]) == has_failures
