import pytest

from ridethrough.placer.quarantine import OVERLOAD_CAUSE, Quarantine


@pytest.mark.parametrize(("other_delay", "expected"), [(0.002, (1, OVERLOAD_CAUSE)), (0.03, None)])
def test_an_overloaded_worker_is_evicted_only_if_the_others_are_far_less_late(other_delay, expected):
    quarantine, members = Quarantine(), range(1, 11)
    for incarnation in members:
        quarantine.record_timer_delay(incarnation, 0.06 if incarnation == 1 else other_delay, 0.0)
    quarantine.record_overload(1, 0.0)
    assert quarantine.select_eviction(members, 0.0) == expected
