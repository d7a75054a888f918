import itertools

import pytest

from ridethrough.model.window_schedule import TIMER_RESOLUTION, WindowSchedule
from tests.pipelines import make_graph

WINDOW = 1_000_000
CASES = itertools.product([(20, 100), (100, 250), (1000, 1000), (60_000, 10_000)], [1, 5], [0, 0.02, 0.075])
SCHEDULES = [WindowSchedule(*lengths, hop_count, round_trip) for lengths, hop_count, round_trip in CASES]


@pytest.mark.parametrize("schedule", [item for item in SCHEDULES if item.slack > 0], ids=repr)
@pytest.mark.parametrize("flush_count", [0, 3, 5000])
def test_a_report_reaches_the_subscriber_in_time_even_if_every_hop_waits(schedule, flush_count):
    time = schedule.get_report_time(WINDOW)
    for height in reversed(range(schedule.hop_count)):
        time = schedule.find_flush_time(WINDOW, time + schedule.round_trip / 2, height, flush_count)
    lateness = time + schedule.round_trip / 2 - schedule.get_release_time(WINDOW)
    assert round(lateness, 6) <= schedule.hop_count * TIMER_RESOLUTION


def test_waits_shrink_with_the_deadline_and_with_the_round_trip():
    schedules = WindowSchedule(1000, 1000, 5), WindowSchedule(100, 250, 5), WindowSchedule(100, 250, 5, 0.04)
    for longer, shorter in itertools.pairwise(schedules):
        assert longer.short_wait > shorter.short_wait and longer.slack > shorter.slack
    assert all(item.acknowledgement_timeout > item.round_trip for item in SCHEDULES)


def test_a_path_that_cannot_meet_the_deadline_has_no_slack_and_still_waits_for_a_timer():
    schedule = WindowSchedule(20, 100, 5, 0.075)
    time = schedule.get_release_time(WINDOW)
    assert schedule.slack == 0 and schedule.find_flush_time(WINDOW, time, 0, 0) == time + TIMER_RESOLUTION


@pytest.mark.parametrize(("deadline_ms", "margin"), [(100, 0.01), (250, 0.025), (5000, 0.1)])
def test_a_window_is_released_shortly_before_its_deadline_and_closed_at_it(deadline_ms, margin):
    schedule = WindowSchedule.from_graph(make_graph(window_ms=100, deadline_ms=deadline_ms))
    deadline = (WINDOW + 1) / 10 + deadline_ms / 1000
    assert schedule.get_release_time(WINDOW) == pytest.approx(deadline - margin, rel=0, abs=1e-6)
    assert [shift for shift in (-200, -0.001, 0.001) if schedule.is_window_open(WINDOW, deadline + shift)] == [-0.001]
    assert [schedule.find_first_open_window(deadline + shift) for shift in (-0.001, 0.001)] == [WINDOW, WINDOW + 1]


@pytest.mark.parametrize("deadline_ms", [250, 1000])
def test_an_evaluation_s_flush_follows_the_arrival_of_its_inputs_and_leaves_it_time(deadline_ms):
    schedule = WindowSchedule(100, deadline_ms, 5, 0.02)
    for inputs, evaluation, aggregate in zip(*map(schedule.list_flush_offsets, (1, 0.5, 0)), strict=True):
        assert inputs + schedule.round_trip / 2 < evaluation < aggregate
