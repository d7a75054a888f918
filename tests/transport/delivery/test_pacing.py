import math

from msgspec.structs import replace

from ridethrough.transport.delivery.pacing import TASKS_PER_STEP, WindowPacer
from ridethrough.transport.node import Instant
from tests.epochs import make_state
from tests.pipelines import make_pipeline


def test_only_windows_far_from_their_end_and_deadline_are_deferred_and_all_run_in_steps():
    [graph] = make_state(replace(make_pipeline(), deadline_ms=3_600_000)).record.graphs.values()
    pacer, now, run_times = WindowPacer(), Instant(0.0, 3600.5), []
    urgent = [window for window in range(3600) if not pacer.defer_task(graph, window, run_times.append, now)]
    assert urgent == [*range(10), *range(3590, 3600)]
    while (next_time := pacer.advance(now)) < math.inf:
        assert run_times.count(now) == TASKS_PER_STEP
        now = Instant(next_time, 3600.5 + next_time)
    assert len(run_times) == 3580


def test_a_task_near_its_deadline_does_not_wait_for_a_queue_that_outlasts_it():
    [graph] = make_state(replace(make_pipeline(), deadline_ms=36_000_000)).record.graphs.values()
    pacer, now, run_times = WindowPacer(), Instant(0.0, 36_000.5), []
    for window in range(100, 10_000):
        assert pacer.defer_task(graph, window, lambda _: None, now)
    assert pacer.defer_task(graph, 15, run_times.append, now)
    while (next_time := pacer.advance(now)) < math.inf:
        now = Instant(next_time, 36_000.5 + next_time)
    assert len(run_times) == 1 and graph.is_window_awaited(15, run_times[0].wall)
