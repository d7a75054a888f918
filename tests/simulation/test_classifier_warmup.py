import pytest

from ridethrough.operators.anomaly.baseline import DEFAULT_WARMUP_WINDOWS
from ridethrough.operators.anomaly.classifier import AnomalyClassifier
from tests.simulation.faults import FaultInjector
from tests.simulation.schedule import Fault, Schedule
from tests.simulation.test_operator_state import collect_results, find_primary_cluster


@pytest.mark.parametrize("deadline_ms", [400, 4000, 8000])
def test_the_warmup_lasts_warmup_windows_at_any_deadline(deadline_ms):
    schedule = Schedule(0, placer_count=1, deadline_ms=deadline_ms)
    results = collect_results(schedule, lambda cluster: cluster.scheduler.run_for(12.0), AnomalyClassifier)[0]
    assert 0 < sum(result.warming_up for result in results) <= DEFAULT_WARMUP_WINDOWS + 1


def test_a_failover_with_a_deadline_of_40_windows_does_not_repeat_the_warmup():
    def crash_primary(cluster):
        cluster.scheduler.run_for(12)
        name, injector = find_primary_cluster(cluster), FaultInjector(cluster)
        injector.select_hosts = lambda _: cluster.hosts_by_cluster[name]
        injector.schedule_fault(Fault("cut_power", 0.1, 3.0))
        cluster.scheduler.run_for(12)

    schedule = Schedule(0, window_ms=200, deadline_ms=8000, utilization=0.3, rebalance_delay=600.0)
    [results] = collect_results(schedule, crash_primary, AnomalyClassifier)
    assert len({result.cluster for result in results}) > 1
    assert 0 < sum(result.warming_up for result in results) <= DEFAULT_WARMUP_WINDOWS + 1
