import statistics

import numpy as np
import pytest

from benchmarks.peers.flink.consumer import Result, Statistics
from benchmarks.peers.flink.scoring import compute_lost_coverage_seconds, compute_recovery_seconds
from benchmarks.peers.flink.verification import find_violations
from benchmarks.peers.flink.workload import Workload

WORKLOAD = Workload(1000, 1000, np.array([2, 5, 3]), np.array([1.0, 2.0, 5.0]), root_index=0, encoded=b"")


def make_result(window_end_ms, arrival_ms, sources=(0, 1, 2)):
    window_index = window_end_ms // 1000 - 1
    runs = [
        [
            ((source * 7919 + window_index * 104729 + index) * 0x9E3779B1 % 2**32 >> 8) / 2**14
            for index in range(WORKLOAD.reading_counts[source])
        ]
        for source in sources
    ]
    values = [value for run in runs for value in run]
    total = sum(map(statistics.mean, runs))
    summary = Statistics(len(values), sum(values), min(values), max(values), statistics.pvariance(values), total)
    return Result(window_end_ms, arrival_ms, summary, bytes([sum(1 << source for source in sources)]))


def test_lost_coverage_is_value_weighted_and_ignores_late_results():
    results = [make_result(1000, 1020), make_result(2000, 2500, (0, 2)), make_result(2000, 3001)]
    assert compute_lost_coverage_seconds(WORKLOAD, results, 1950, 3500) == 0.25
    assert compute_lost_coverage_seconds(WORKLOAD, results, 1950, 4000) == 1.25


def test_recovery_requires_full_coverage_of_a_window_that_ends_after_the_injection():
    results = [make_result(1000, 1990), make_result(2000, 2100, (0, 1))]
    assert compute_recovery_seconds(WORKLOAD, results, 1950) is None
    results += [make_result(3000, 3200), make_result(3000, 3900)]
    assert compute_recovery_seconds(WORKLOAD, results, 1950) == 1.25


@pytest.mark.parametrize("field_name", Statistics._fields)
def test_each_incorrect_statistic_is_a_violation(field_name):
    result = make_result(1_800_000_000_000, 0, (0, 2))
    assert find_violations(WORKLOAD, result) == []
    corrupted = result.statistics._replace(**{field_name: getattr(result.statistics, field_name) + 1})
    (violation,) = find_violations(WORKLOAD, result._replace(statistics=corrupted))
    assert field_name in violation


def test_overstated_coverage_is_a_violation():
    assert find_violations(WORKLOAD, make_result(2000, 0, (0, 2))._replace(bitmap=b"\x07"))
