"""Each check on a commit of two epochs accepts a correct history and reports one defect in it.

The operators are west, east, root and alerts. Clusters a, b and c have two slots each, and room for three operators.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.epoch import decode_epoch
from ridethrough.model.reports.status import HistoryEntry
from ridethrough.testbed.history import records
from ridethrough.testbed.history.checker import check_history
from tests.testbed.history.reference import FIRST_EPOCH, START, make_epoch, make_history, make_result

PAIR = make_epoch(FIRST_EPOCH, START - 0.5, (0, 2, 4, 5), secondary_slots=(0, 3, 1, 1))  # epochs 2 and 3
PRIMARY, STANDBY = {"epoch": 3, "commit_epoch": 3}, {"epoch": 2, "commit_epoch": 3, "cluster": "a"}


def list_promises(*extra_records):
    history = make_history(*extra_records, window_count=40)
    return [violation.promise for violation in check_history(history).violations]


def change_epoch(observation, **fields):
    return replace(observation, data=ENCODER.encode(replace(decode_epoch(observation.data), **fields)))


def list_commits(*observations):
    entries = []
    for observation in observations:
        epoch, digest = decode_epoch(observation.data), compute_digest(observation.data).hex()
        entries.append(HistoryEntry(epoch.number, digest, epoch.previous_digest.hex(), "", None, 0, [], 0, 0))
    return records.HistoryListed(START + 1, entries)


def test_results_may_alternate_between_the_epochs_of_a_commit():
    results = [make_result(START + index, **fields) for index, fields in enumerate((PRIMARY, STANDBY, PRIMARY))]
    report = check_history(make_history(PAIR, *results, window_count=3))
    assert (report.violations, report.standby_result_count, report.epoch_count) == ([], 1, 2)


def test_a_decreasing_commit_is_reported():
    assert list_promises(PAIR, make_result(START, **STANDBY), make_result(START + 1)) == ["result_order"]


@pytest.mark.parametrize(("epoch", "commit_epoch"), [(1, 3), (2, 2), (4, 3), (0, 1), (3, 4), (7, 9)])
def test_a_result_names_an_epoch_of_its_commit(epoch, commit_epoch):
    assert list_promises(PAIR, make_result(START, epoch=epoch, commit_epoch=commit_epoch)) == ["failover"]


def test_each_epoch_accepts_an_output_from_its_own_cluster():
    assert list_promises(PAIR, make_result(START, **STANDBY | {"cluster": "c"})) == ["exactly_once"]
    assert list_promises(PAIR, make_result(START, **PRIMARY | {"cluster": "a"})) == ["exactly_once"]


@pytest.mark.parametrize(
    ("fields", "covered", "expected"),
    [(STANDBY, (0, 1, 2, 3), []), (PRIMARY, (0, 1), []), (PRIMARY, (0, 1, 2, 3), ["failover"])],
)
def test_a_result_has_no_partial_that_only_the_other_epoch_can_compute(fields, covered, expected):
    crash = records.FaultApplied(START - 0.4, "crash", "worker:b/0", False, ("b/0",), (0, 1, 2))
    assert list_promises(PAIR, crash, make_result(START + 2, covered, **fields)) == expected


@pytest.mark.parametrize(
    ("secondary_slots", "provisional", "expected"),
    [((0, 3, 1, 1), True, []), ((0, 3, 1, 1), False, ["failover"]), ((0, 2, 1, 5), False, [])],
)
def test_a_result_with_a_state_of_the_standby_epoch_is_provisional(secondary_slots, provisional, expected):
    commit = make_epoch(FIRST_EPOCH, START - 0.5, secondary_slots=secondary_slots)
    fields = STANDBY | {"cluster": "abc"[secondary_slots[3] // 2], "output": "alerts", "provisional": provisional}
    assert list_promises(commit, make_result(START, **fields)) == expected


@pytest.mark.parametrize(
    ("secondary_slots", "expected"),
    [
        ((0, 2, 4, 5), []),
        ((0, 2, 5, 5), []),  # only the root is computed twice
        ((0, 2, 5, 4), ["capacity"]),
        ((1, 2, 4, 5), ["capacity"]),  # the root and the classifier keep their workers, but an input differs
        ((1, 2, 4, 3), []),
        ((-1, 2, 4, 5), ["capacity"]),
    ],
)
def test_both_epochs_count_against_capacity_and_shared_operators_count_once(secondary_slots, expected):
    commit = make_epoch(FIRST_EPOCH, START + 5, (0, 2, 4, 5), secondary_slots=secondary_slots)
    assert list_promises(make_result(START), commit) == expected


@pytest.mark.parametrize(("standby_slot", "expected"), [(1, []), (0, ["capacity"])])
def test_a_states_standby_counts_once_with_the_standby_epochs_operator(standby_slot, expected):
    fields = {"standby_slots": np.array([-1, -1, -1, standby_slot]), "warm_standbys": np.array([False] * 3 + [True])}
    assert list_promises(change_epoch(PAIR, **fields), make_result(START, **PRIMARY)) == expected


def test_the_standby_epoch_uses_no_down_worker():
    commit = make_epoch(FIRST_EPOCH, START + 5, down_slots=(3,), secondary_slots=(0, 2, 3, 5))
    assert set(list_promises(make_result(START), commit)) == {"capacity"}


def test_a_repair_must_also_remove_the_standby_epochs_workers():
    history = PAIR, make_result(START, **PRIMARY), records.FaultApplied(START + 2, "crash", "b/1", False, ("b/1",))
    assert list_promises(*history) == ["failover"]
    assert list_promises(*history, make_epoch(PAIR, START + 3, down_slots=(3,), secondary_slots=(0, 2, 1, 1))) == []


def test_a_standby_epoch_reuses_no_number():
    assert set(list_promises(make_result(START), change_epoch(PAIR, number=2))) == {"epoch_durability"}


def test_a_fork_before_a_commit_of_two_epochs_is_reported():
    second, fork = make_epoch(FIRST_EPOCH, START), make_epoch(FIRST_EPOCH, START, cause="fork")
    history = make_result(START), second
    assert list_promises(*history, make_epoch(second, START + 1, secondary_slots=(0, 3, 1, 1))) == []
    assert list_promises(*history, make_epoch(fork, START + 1, secondary_slots=(0, 3, 1, 1))) == ["epoch_durability"]


def test_a_listed_commit_of_two_epochs_is_no_fork():
    later = make_epoch(PAIR, START + 1, secondary_slots=(0, 3, 1, 1))
    assert list_promises(PAIR, make_result(START, **PRIMARY), list_commits(FIRST_EPOCH, PAIR, later)) == []
