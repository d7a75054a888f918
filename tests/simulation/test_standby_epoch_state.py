"""Stateful operators with a standby epoch, at 100 ms windows, a 250 ms deadline and round trips of 20 ms."""

import pytest

from tests.simulation.faults import FaultInjector
from tests.simulation.schedule import Fault, draw_overlapping_schedule
from tests.simulation.test_operator_state import check_states, collect_results, make_schedule

FAST = {"window_ms": 100, "deadline_ms": 250, "latency": 0.01, "quantum": 0.0005, "cluster_sizes": (2, 2, 2)}


def run_fault(action, phase, duration, has_placers=True, **fields):
    """Return the results from the last window before the fault."""

    def inject_fault(cluster):
        cluster.scheduler.run_for(3 - cluster.scheduler.wall_time % 0.1)
        injector = FaultInjector(cluster)
        if not has_placers:
            injector.schedule_fault(Fault("pause_hosts", 0, duration + 0.2, "placers"))
        injector.schedule_fault(Fault(action, phase / 10, duration, "classifier_domain"))
        start_times.append(1000 * cluster.scheduler.wall_time - 200)
        cluster.scheduler.run_for(duration + 1.5)

    start_times, schedule = [], make_schedule(round(100 * phase), **FAST | {"standby_epoch": "always"} | fields)
    [results] = collect_results(schedule, inject_fault)
    check_states(results)
    assert not any(result.state.restarted for result in results)
    return [result for result in results if result.window_end_ms > start_times[0]]


def check_coverage(results):
    assert len(results) > 15 and any(result.epoch != result.commit_epoch for result in results)
    assert all(result.on_time and result.coverage == 1 and not result.skipped_windows for result in results)
    assert not results[-1].provisional


@pytest.mark.parametrize(("action", "phase"), [("cut_power", 0.1), ("pause_hosts", 0.5), ("isolate_hosts", 0.9)])
def test_the_loss_of_the_primary_s_domain_costs_no_result_and_no_window_of_the_state(action, phase):
    check_coverage(results := run_fault(action, phase, 2.0))
    assert results[-1].state.missing_windows == 0


def test_the_standby_keeps_the_state_current_while_the_placers_are_down_too():
    check_coverage(results := run_fault("pause_hosts", 0.3, 2.0, has_placers=False))
    standby_results = [result for result in results if result.epoch != result.commit_epoch]
    assert len(standby_results) >= 15
    assert all(result.state.lag_windows <= 2 and not result.state.missing_windows for result in standby_results[:15])
    assert results[-1].state.missing_windows == 0


@pytest.mark.parametrize("seed", range(4))
def test_overlapping_faults_keep_the_state_promises(seed):
    for results in collect_results(draw_overlapping_schedule(seed), lambda cluster: cluster.scheduler.run_for(2)):
        check_states(results)
