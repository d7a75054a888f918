import random
from typing import get_args

import pytest
from msgspec.structs import replace

from ridethrough.model.data.result import Statistics
from ridethrough.model.pipeline import StatisticName
from ridethrough.operators.analytics.alarms import RETAINED_CHANGE_COUNT
from tests.alarms import ALARM, START_MS, compute_changes, create_operator, create_window, run_windows


def list_states(symbols, alarm=ALARM):
    return "".join(report.current[0].state[0] if report else "." for report in run_windows(symbols, [alarm]))


@pytest.mark.parametrize(
    ("symbols", "expected"),
    [
        ("NNLNLLLNLNN", "uccccaaaaac"),
        ("LLHHPPPPLN", "uaaaaauuaa"),
        ("LL..LNN", "ua..aac"),
        ("NNL..L", "ucc..a"),
        ("NNL...LL", "ucc...ua"),
        ("LL...NN", "ua...uc"),
    ],
)
def test_the_state_follows_the_condition_after_for_ms(symbols, expected):
    assert list_states(symbols) == expected


def test_each_limit_is_exclusive_and_both_form_a_range():
    assert list_states("LN", replace(ALARM, for_ms=0, below=None, above=59.5)) == "ca"
    assert list_states("LN", replace(ALARM, for_ms=0, below=59.6, above=59.8)) == "aa"
    assert list_states("LN", replace(ALARM, for_ms=0, below=59.5, above=59.9)) == "cc"


def test_every_statistic_of_a_result_can_be_named():
    assert get_args(StatisticName) == Statistics.__struct_fields__


@pytest.mark.parametrize(("window_ms", "deadline_ms"), [(1000, 1000), (100, 250), (5000, 1000), (500, 4000)])
@pytest.mark.parametrize("seed", range(4))
def test_the_changes_equal_an_independent_computation(window_ms, deadline_ms, seed):
    generator = random.Random(seed)
    lengths = [generator.choice([1, 2, 3, 2000 // window_ms, 2000 // window_ms + 1]) for _ in range(40)]
    symbols = "".join(generator.choice("LLNNHP.") * length for length in lengths) + "N" * 30
    *_, report = run_windows(symbols, [ALARM], window_ms, deadline_ms)
    usable = {START_MS + (i + 1) * window_ms: symbol != "N" for i, symbol in enumerate(symbols) if symbol in "LNH"}
    expected = compute_changes(usable, window_ms, ALARM.for_ms)
    assert [(change.state, change.window_end_ms, change.since_ms) for change in report.changes] == expected


def test_an_update_keeps_the_states_by_name_and_restarts_a_changed_run():
    removed, changed = replace(ALARM, name="removed"), replace(ALARM, name="changed")
    operator = create_operator([removed, changed, ALARM])
    for index, symbol in enumerate("LLN"):
        operator.commit_window(create_window(symbol, START_MS + 1000 * index))
    updated = create_operator([ALARM, replace(changed, below=59.8), replace(ALARM, name="added")])
    updated.restore_state(operator.encode_state())
    report = updated.evaluate_window(create_window("N", START_MS + 3000))
    assert [change.state for change in report.current] == ["clear", "active", "unknown"]
    assert {change.alarm for change in report.changes} == {"low", "changed"}


def test_the_changes_of_an_oscillating_alarm_are_bounded():
    *_, report = run_windows("LN" * RETAINED_CHANGE_COUNT, [replace(ALARM, for_ms=0)])
    assert len(report.changes) == RETAINED_CHANGE_COUNT + 1
