import pytest
from pyroaring import BitMap

from ridethrough.worker.operator_host.schedule import EvaluationSchedule, WindowProgress

DURATION, RELEASE_TIME = 0.25, 0.9


def find_start_time(usual_arrival, source_count, now, is_replaying=False):
    schedule, covered = EvaluationSchedule(0.04), BitMap(range(source_count))
    schedule.record_duration(DURATION)
    schedule.record_window(WindowProgress(BitMap(range(10)), usual_arrival))
    return schedule.find_start_time(covered, WindowProgress(covered, now), RELEASE_TIME, now, is_replaying)


def test_an_input_that_lacks_only_the_usually_silent_sources_is_evaluated_at_once():
    assert find_start_time(0.2, 10, 0.1) == 0.1


@pytest.mark.parametrize("arrival", [0.1, 0.2, 0.3, 0.4, 0.5])
def test_no_evaluation_is_running_when_the_rest_usually_arrives(arrival):
    start_time = find_start_time(arrival, 5, 0.05)
    assert not start_time < arrival < start_time + DURATION and start_time + DURATION < RELEASE_TIME


def test_a_late_source_is_preceded_by_an_early_evaluation():
    assert find_start_time(0.5, 9, 0.05) + DURATION <= 0.5


def test_a_replay_is_awaited_until_the_final_evaluation():
    assert 0.55 < find_start_time(0.1, 5, 0.05, is_replaying=True) < RELEASE_TIME - DURATION
