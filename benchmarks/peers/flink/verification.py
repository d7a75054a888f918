"""Recomputes a result from the readings of the sources that it claims to cover."""

import math
from collections.abc import Sequence

import numpy as np

from .consumer import Result, Statistics
from .workload import Workload

# Values are multiples of 2**-14 below 1024, so count, sum, min and max are exact in any order.
RELATIVE_TOLERANCES = Statistics(count=0, sum=0, min=0, max=0, variance=1e-9, total=1e-9)


def decode_bitmap(bitmap: bytes) -> np.ndarray:
    """Return the indexes of the covered sources."""
    return np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, dtype=np.uint8), bitorder="little"))


def generate_values(sources: np.ndarray, reading_counts: np.ndarray, window_index: int) -> np.ndarray:
    """Return one window's readings, grouped by source. Must match java/ReadingReader.java."""
    starts = np.cumsum(reading_counts) - reading_counts
    seeds = (sources * 7919 + window_index * 104729 - starts).astype(np.uint32)
    keys = np.repeat(seeds, reading_counts) + np.arange(reading_counts.sum(), dtype=np.uint32)
    return (keys * np.uint32(0x9E3779B1) >> 8) * 2.0**-14


def find_violations(workload: Workload, result: Result) -> list[str]:
    sources = decode_bitmap(result.bitmap)
    if len(sources) == 0 or sources[-1] >= len(workload.reading_counts):
        return [f"window_end_ms={result.window_end_ms}: the bitmap is empty or has an unknown source index"]
    reading_counts = workload.reading_counts[sources]
    values = generate_values(sources, reading_counts, result.window_end_ms // workload.window_ms - 1)
    source_means = np.add.reduceat(values, np.cumsum(reading_counts) - reading_counts) / reading_counts
    expected = Statistics(len(values), values.sum(), values.min(), values.max(), values.var(), source_means.sum())
    comparisons = zip(Statistics._fields, result.statistics, expected, RELATIVE_TOLERANCES, strict=True)
    return [
        f"window_end_ms={result.window_end_ms}: {name} is {actual_value}, expected {expected_value}"
        for name, actual_value, expected_value, tolerance in comparisons
        if not math.isclose(actual_value, expected_value, rel_tol=tolerance)
    ]


def are_states_continuous(workload: Workload, results: Sequence[Result]) -> bool:
    """Return whether each state grew by the same number of readings in every window. The results are of one job."""
    _, indices = np.unique([result.window_end_ms for result in results], return_index=True)
    steps = np.diff([(results[index].window_end_ms, *results[index].committed_counts) for index in indices], axis=0)
    rates = steps[:, 1:] * workload.window_ms / steps[:, :1]
    return bool((rates == rates[0]).all() and rates[0, 0] == workload.reading_counts.sum())
