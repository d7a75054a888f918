import os

import numpy as np
import psutil
import pytest

from benchmarks.soak import read_peak_memory_mb, summarize_resources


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
    _, failures, sampled_peak_excesses = summarize_resources(samples)
    return failures, sampled_peak_excesses


def test_recurring_etcd_spike_passes_even_if_only_the_last_one_is_sampled():
    failures, sampled_peak_excesses = summarize_memory("etcd", spikes=[(10, 10)], sampled_spikes=[(150, 10)])
    assert (len(failures), len(sampled_peak_excesses)) == (0, 1)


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
