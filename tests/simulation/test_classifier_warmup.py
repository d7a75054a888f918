import pytest

from ridethrough.operators.anomaly.classifier import DEFAULT_WARMUP_WINDOWS, AnomalyClassifier
from tests.simulation.schedule import Schedule
from tests.simulation.test_operator_state import collect_results

LONG_DEADLINE = pytest.mark.xfail(reason="R15: a window is learned at its deadline", raises=AssertionError, strict=True)


@pytest.mark.parametrize("deadline_ms", [400, pytest.param(4000, marks=LONG_DEADLINE)])
def test_the_warmup_lasts_warmup_windows_at_any_deadline(deadline_ms):
    schedule = Schedule(0, placer_count=1, deadline_ms=deadline_ms)
    results = collect_results(schedule, lambda cluster: cluster.scheduler.run_for(12.0), AnomalyClassifier)[0]
    assert 0 < sum(result.warming_up for result in results) <= DEFAULT_WARMUP_WINDOWS + 1
