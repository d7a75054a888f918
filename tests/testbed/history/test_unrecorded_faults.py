"""Faults from outside the testbed have no record, and show only in the subscriber's polls."""

import pytest
from msgspec.structs import replace

from ridethrough.testbed.history import records
from tests.testbed.history.test_epochs import CRASH, START, list_promises, make_poll, make_repair


def list_silent_polls(placer_count, start_time, end_time):
    polls = [make_poll(START, placer, 1, leader=None) for placer in range(5)]
    polls += [records.HealthPolled("recorder", start_time, placer, None) for placer in range(placer_count)]
    return polls + [make_poll(end_time, placer, 1, leader=None) for placer in range(placer_count)]


@pytest.mark.parametrize("faults", [(), (CRASH,)])
@pytest.mark.parametrize(("silent_count", "is_late"), [(5, False), (3, False), (2, True), (0, True)])
def test_a_prompt_repair_that_is_seen_late_is_a_violation_only_if_most_placers_answered(faults, silent_count, is_late):
    repair = replace(make_repair(START + 4, detected_time=START + 3), time=START + 14)
    promises = list_promises(*faults, *list_silent_polls(silent_count, START + 3.5, START + 13.9), repair)
    assert set(promises) == ({"failover"} if is_late else set())


@pytest.mark.parametrize("repairs", [(), (make_repair(START + 14, detected_time=START + 3),)])
def test_silent_placers_do_not_excuse_a_repair_that_is_late_or_missing(repairs):
    assert set(list_promises(CRASH, *list_silent_polls(5, START + 3.5, START + 13.9), *repairs)) == {"failover"}
