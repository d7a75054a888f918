"""Faults from outside the testbed have no record, and show only in the subscriber's polls."""

import pytest
from msgspec.structs import replace

from ridethrough.testbed.history import records
from ridethrough.testbed.history.checker import check_history
from tests.testbed.history.reference import make_epoch, make_history, make_result
from tests.testbed.history.test_epochs import CRASH, FIRST_EPOCH, START, make_poll, make_repair


def list_promises(*extra_records, allows_external_faults=True):
    history = make_history(make_result(START), *extra_records, window_count=40)
    return [item.promise for item in check_history(history, allows_external_faults=allows_external_faults).violations]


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


def test_silent_placers_excuse_nothing_on_a_single_host():
    repair = replace(make_repair(START + 4, detected_time=START + 3), time=START + 14)
    polls = list_silent_polls(5, START + 3.5, START + 13.9)
    assert set(list_promises(CRASH, *polls, repair, allows_external_faults=False)) == {"failover"}


@pytest.mark.parametrize(("created_s", "expected"), [(1.5, []), (13, ["failover"])])
def test_a_hidden_move_to_a_down_worker_is_judged_at_its_creation(created_s, expected):
    crash = records.FaultApplied(START + 2, "crash", "worker:a/1", False, ("a/1",))
    move = replace(make_epoch(FIRST_EPOCH, START + created_s, slots=(1, 2, 4, 5)), time=START + 25.5)
    assert list_promises(*list_silent_polls(5, START + 1, START + 25.4), crash, move) == expected
