"""The campaign's summary agrees with the checker's verdict."""

import pytest
from msgspec.structs import asdict

from benchmarks.faults.fault_campaign import summarize_run
from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.epochs import COMMIT_TIMEOUT
from ridethrough.testbed.history.records import FaultApplied
from ridethrough.testbed.report import ScenarioReport
from tests.testbed.history.reference import FIRST_EPOCH, START, make_epoch, make_history, make_result

CRASH = FaultApplied(START + 2, "crash", "a", False, ("a/0", "a/1"))
RESTART = FaultApplied(START + 15.5, "restart", "a", True)
IDLE_WORKER_CRASH = FaultApplied(START + 20, "crash", "worker:a/1", False, ("a/1",))


@pytest.mark.parametrize(
    ("records", "expected_seconds"),
    [
        pytest.param([CRASH, make_epoch(FIRST_EPOCH, START + 5, (3, 2, 4, 5), down_slots=(0, 1))], 3, id="repaired"),
        pytest.param([CRASH, RESTART, IDLE_WORKER_CRASH], 13.5, id="reversed-before-a-repair"),
        pytest.param([CRASH], 39, id="never-reversed"),
        pytest.param([IDLE_WORKER_CRASH], 0, id="idle-worker"),
        pytest.param([], 0, id="no-fault"),
    ],
)
def test_time_from_the_injection_includes_unrepaired_faults(records, expected_seconds):
    fields = asdict(check_history(make_history(make_result(START), *records, window_count=40)))
    report = ScenarioReport(**fields, start_time=START, host_count=1, steps=[], loss_episodes=[], epochs=[])
    assert summarize_run(report, [])["max_injection_to_commit_seconds"] == expected_seconds
    is_reported = any(f"for {expected_seconds:.1f} s" in violation.message for violation in report.violations)
    assert is_reported == (expected_seconds > COMMIT_TIMEOUT)
