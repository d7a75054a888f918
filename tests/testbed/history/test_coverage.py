import pytest
from msgspec.structs import replace

from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.records import FaultApplied
from tests.testbed.history.reference import PROFILE, START, make_history, make_result


def test_partial_missing_and_late_results_lose_coverage():
    report = check_history(
        make_history(
            FaultApplied(START + 1.95, "slow", "a", False),
            make_result(START),
            make_result(START + 1, covered=(2, 3)),
            make_result(START + 3, skipped_windows=1, time=START + 5.01),
            make_result(START + 4),
            window_count=5,
        )
    )
    assert report.violations == []
    assert [point.coverage for point in report.series] == [1, 0.7, 0, 0, 1]
    assert report.lost_coverage_seconds == report.faults[0].lost_coverage_seconds == pytest.approx(2.3)
    assert report.faults[0].recovery_seconds == pytest.approx(3.06)
    assert report.complete_share == 0.4
    assert report.latency_ms == {"p50": 50, "p99": 1010, "max": 1010}
    assert report.max_result_gap_seconds == pytest.approx(2.96)
    assert (report.worst_region, report.worst_region_coverage) == ("west", 0.4)
    assert report.output_coverages == {"root": 0.54, "alerts": 0}


def test_a_fault_is_charged_for_the_windows_due_in_the_next_minute():
    report = check_history(make_history(FaultApplied(START + 5.5, "slow", "a", False), window_count=100))
    assert (report.faults[0].lost_coverage_seconds, report.lost_coverage_seconds) == (60, 100)
    assert report.faults[0].recovery_seconds is None


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"late_share": 1.0, "max_delay_ms": 500}, 1),
        ({"late_share": 1.0, "max_delay_ms": 1503}, 0),
        ({"silent_share": 1.0}, 0),
        ({"incomplete_share": 1.0, "burst_factor": 1}, 0),
    ],
)
def test_only_sources_that_are_complete_by_half_the_deadline_are_offered(changes, expected):
    assert check_history(make_history(profile=replace(PROFILE, **changes))).lost_coverage_seconds == expected


def test_an_interval_limits_the_measurements():
    report = check_history(make_history(window_count=9), start_time=START + 2, end_time=START + 5)
    assert (report.window_count, report.readings_per_second) == (3, 200)


def test_a_fault_is_charged_until_the_next_one_that_is_not_simultaneous():
    faults = [FaultApplied(START + time, "slow", name, False) for name, time in (("a", 5.5), ("b", 5.51), ("c", 15.5))]
    report = check_history(make_history(*faults, window_count=100))
    assert [fault.lost_coverage_seconds for fault in report.faults] == [10, 10, 60]
