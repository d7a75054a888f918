import pytest

from ridethrough.placer.quarantine import OVERLOAD_CAUSE, Quarantine


@pytest.mark.parametrize(("other_delay", "expected"), [(0.002, (1, OVERLOAD_CAUSE)), (0.03, None)])
def test_an_overloaded_worker_is_evicted_only_if_the_others_are_far_less_late(other_delay, expected):
    quarantine, members = Quarantine(), range(1, 11)
    for incarnation in members:
        quarantine.record_timer_delay(incarnation, 0.06 if incarnation == 1 else other_delay, 0.0)
    quarantine.record_overload(1, 0.0)
    assert quarantine.select_eviction(members, 0.0) == expected


def test_a_worker_that_stopped_reporting_its_overload_is_not_evicted():
    quarantine, members = Quarantine(), range(1, 11)
    quarantine.record_timer_delay(1, 0.06, 0.0)
    quarantine.record_overload(1, 0.0)
    assert quarantine.select_eviction(members, 2.5) is None
    quarantine.record_overload(1, 3.0)
    assert quarantine.select_eviction(members, 4.4) == (1, OVERLOAD_CAUSE)


def test_each_eviction_needs_a_report_from_after_the_previous_one():
    quarantine, members = Quarantine(), range(1, 41)
    for incarnation in (1, 2):
        quarantine.record_timer_delay(incarnation, 0.06, 0.0)
        quarantine.record_overload(incarnation, 0.0)
    assert quarantine.select_eviction(members, 0.1) == (1, OVERLOAD_CAUSE)
    assert quarantine.select_eviction(members[1:], 1.2) is None
    quarantine.record_overload(2, 1.3)
    assert quarantine.select_eviction(members[1:], 1.3) == (2, OVERLOAD_CAUSE)
