"""Redundant producers: the first complete copy counts at once, and one replica's trouble costs no window."""

import dataclasses
import json
import random

import pytest

from ridethrough.model.pipeline import Operator, Source
from ridethrough.operators import execution
from ridethrough.transport.messages import RowFrame
from tests.dataplane import WINDOW
from tests.worker.senders import WHOLE_SUM, Schedule, Senders, compute_value

RATED = {"sources": (Source("sub-0", rate=10),)}


def route_both(tick):
    return {0: 0, 1: 0}


def route_lagging(lag):
    return lambda tick: {0: 0, 1: lag}


def route_restarted(stop_tick, start_tick):
    """Producer 2 replaces producer 1."""
    return lambda tick: {0: 0} | ({1: 0} if tick < stop_tick else {2: 0} if tick >= start_tick else {})


def route_lossy(*lost_ticks, lag=0):
    return lambda tick: {1: lag} if tick in lost_ticks else {0: 0, 1: lag}


SCHEDULES = {
    "equal": Schedule(route_both),
    "equal_with_rate": Schedule(route_both, fields=RATED),
    "single": Schedule(lambda tick: {0: 0}),
    **{f"lag_{lag}": Schedule(route_lagging(lag)) for lag in (3, 5, 8, 11, 15, 19)},
    "lag_30": Schedule(route_lagging(30), fields={"deadline_ms": 5000}),
    "both_lag": Schedule(lambda tick: {0: 25, 1: 26}, fields={"deadline_ms": 5000}),
    **{
        f"lag_{lag}_crash_{tick}": Schedule(route_lagging(lag), {tick: [("crash", 1)]})
        for lag in (5, 15)
        for tick in (13, 23, 43, 46)
    },
    **{f"crash_{tick}": Schedule(route_both, {tick: [("crash", 1)]}) for tick in range(30, 42)},
    "leader_crashes": Schedule(route_lagging(4), {35: [("crash", 0)]}),
    "pause": Schedule(route_both, {29: [("pause", 0)], 36: [("resume", 0)]}),
    "stall": Schedule(route_both, {37: [("stall_sender", 0)], 46: [("resume_sender", 0)]}),
    "gap": Schedule(route_lossy(30, 31, 32, 33), {34: [("declare_gap", 0)]}),
    **{f"gap_lag_{lag}": Schedule(route_lossy(39, lag=lag), {39: [("declare_gap", 0)]}) for lag in (3, 5, 7)},
    "gap_lag_10": Schedule(route_lossy(39, lag=10), {39: [("declare_gap", 0)]}, (3,)),
    "gaps_in_both": Schedule(
        lambda tick: {0: 0} if tick == 36 else route_lossy(33)(tick),
        {33: [("declare_gap", 0)], 36: [("declare_gap", 1)]},
        (3,),
    ),
    "gap_then_crash": Schedule(route_lossy(34), {34: [("declare_gap", 0)], 36: [("crash", 1)]}, (3,)),
    "below_rate": Schedule(route_lossy(18, 19, 28, 29, 38, 39, lag=1), fields=RATED),
    **{
        f"jump_{start}_{stop}": Schedule(route_lossy(*range(start, stop), lag=2))
        for start, stop in ((35, 42), (33, 38), (40, 43), (25, 46))
    },
    "feed_stops": Schedule(lambda tick: {0: 0} if tick > 35 else route_both(tick)),
    **{
        f"{stop}_{tick}_move_{move_tick}": Schedule(
            route_restarted(tick, tick + 7), {tick: [(stop, 1)], move_tick: [("move_leaf", 1)]}
        )
        for stop in ("crash", "close")
        for tick in (32, 36, 38)
        for move_tick in (39, 41, 44)
    },
    **{
        f"restart_crash_{tick}": Schedule(route_restarted(25, 33), {25: [("crash", 1)], tick: [("crash", 2)]})
        for tick in (36, 39, 42, 46)
    },
    "restart_then_other_crashes": Schedule(route_restarted(25, 33), {25: [("crash", 1)], 46: [("crash", 0)]}),
    "leaf_crash_late_epoch": Schedule(
        route_lossy(29),
        {
            29: [("declare_gap", 0), ("disconnect_worker", 0)],
            34: [("withhold_epochs", 1), ("move_leaf", 1)],
            36: [("deliver_epoch", 1)],
        },
    ),
    "leaf_and_replica_crash": Schedule(
        route_both, {29: [("disconnect_worker", 0)], 33: [("crash", 1)], 34: [("move_leaf", 1)]}
    ),
    **{
        f"drain_{tick}_while_paused": Schedule(
            route_lossy(33),
            {33: [("declare_gap", 0)], 40: [("pause", 1)], tick: [("move_leaf", 1)], 46: [("resume", 1)]},
        )
        for tick in (41, 42, 44)
    },
    "late_update_of_metrics": Schedule(
        route_both,
        {24: [("withhold_epochs", 1), ("update_fields", {"metrics": ("other", "value")})], 37: [("deliver_epoch", 1)]},
    ),
    "shorter_deadline": Schedule(
        route_lagging(2), {41: [("update_fields", {"deadline_ms": 1000})]}, (), {"deadline_ms": 4000}
    ),
}


@pytest.mark.parametrize("name", SCHEDULES)
def test_a_window_is_whole_if_any_replica_has_all_of_it(name):
    schedule = SCHEDULES[name]
    senders = Senders(schedule, is_redundant=True).run_schedule()
    assert senders.get_sums() == {window: WHOLE_SUM for window in range(1, 7) if window not in schedule.missing}
    assert not any(frame.raw for frame in senders.list_delivered(RowFrame))


@pytest.mark.parametrize("name", ["equal", "equal_with_rate", "single", "lag_5", "lag_11", "crash_35", "feed_stops"])
def test_a_complete_copy_waits_for_no_other_producer(name):
    """A window is sealed 150 ms after its end, and its result follows in the next step of 10 ms."""
    senders = Senders(SCHEDULES[name], is_redundant=True).run_schedule()
    assert {round(result.latency_ms) for result in senders.results} == {160}


def find_window_sum(schedule, window):
    """Return None if `window` is not covered. Also return the sum of the readings that any replica has accepted."""
    senders = Senders(schedule, is_redundant=True).run_schedule()
    sums = {result.window_start_ms // 1000 - WINDOW: result.metrics["value"].sum for result in senders.results}
    if not sums.keys() >= {window - 1, window + 1}:
        pytest.fail(f"the adjacent windows must be covered: {sums}")
    return sums.get(window), sum(compute_value(time_ms) for time_ms in senders.accepted if time_ms // 1000 == window)


@pytest.mark.parametrize(("lost_tick", "lag"), [(30, 2), (34, 1), (39, 2)])
def test_a_window_includes_a_reading_that_one_replica_misses_without_declaring_a_gap(lost_tick, lag):
    actual, accepted = find_window_sum(Schedule(route_lossy(lost_tick, lag=lag)), 3)
    assert actual in (None, accepted)


def route_dropout(lost_tick, lag):
    return lambda tick: {} if tick == lost_tick else {0: 0, 1: lag}


def list_counted_rows(senders, window):
    frames = (frame for frame in senders.list_delivered(RowFrame) if frame.window == WINDOW + window and frame.rows)
    result = next(item for item in senders.results if item.window_start_ms == 1000 * (WINDOW + window))
    return bytes(next(frames).rows), result.metrics["value"].sum, result.latency_ms


CRASH = {36: [("crash", 1)]}
# In the first of each pair, only replica 1 accepts one reading of window 3. In the second, that reading does not exist.
UNEQUAL_COPIES = {
    "crash": (Schedule(route_lossy(34), CRASH), Schedule(route_dropout(34, 0), CRASH), WHOLE_SUM - 16),
    **{
        f"lag_{lag}": (Schedule(route_lossy(39, lag=lag)), Schedule(route_dropout(39, lag)), WHOLE_SUM - 512)
        for lag in (3, 7)
    },
    "late": (
        Schedule(route_lagging(2), {42: [("queue_reading", index, 3990) for index in range(2)]}),
        Schedule(route_lagging(2)),
        WHOLE_SUM,
    ),
}


@pytest.mark.parametrize("name", UNEQUAL_COPIES)
def test_a_window_has_every_reading_that_all_replicas_have_accepted(name):
    """The leaf counts the same row in both runs, and the second must be covered. See journal/bugs/W71-*.md."""
    *schedules, expected = UNEQUAL_COPIES[name]
    unequal, equal = (Senders(schedule, is_redundant=True).run_schedule() for schedule in schedules)
    assert len(unequal.accepted - equal.accepted) == 1 and equal.get_sums()[3] == expected
    assert list_counted_rows(unequal, 3) == list_counted_rows(equal, 3)


@pytest.mark.parametrize(("lost_tick", "fields"), [(30, {}), (34, {}), (39, {}), (39, RATED)])
def test_a_watermark_does_not_make_a_replica_s_copy_count_that_lacks_a_reading(lost_tick, fields):
    actual, accepted = find_window_sum(Schedule(route_lossy(lost_tick, lag=1), fields=fields, watermark_ticks=10), 3)
    assert actual == accepted == WHOLE_SUM


def test_a_replica_s_first_window_waits_for_the_others_if_it_is_below_the_declared_rate():
    """The new replica has an older reading, so it seems to have observed the window's start."""
    route, fields = route_restarted(25, 31), RATED | {"min_completeness": 0.5}
    events = {25: [("crash", 1)], 31: [("queue_reading", 2, 2940)]}
    schedule = Schedule(lambda tick: route(tick) | {0: 1}, events, fields=fields, watermark_ticks=10)
    assert find_window_sum(schedule, 3) == (WHOLE_SUM, WHOLE_SUM)


def test_a_window_is_covered_at_the_report_time_if_every_replica_misses_the_same_reading():
    senders = Senders(Schedule(lambda tick: {} if tick == 34 else route_both(tick)), is_redundant=True).run_schedule()
    assert senders.get_sums() == dict.fromkeys(range(1, 7), WHOLE_SUM) | {3: WHOLE_SUM - 16}
    assert [round(result.latency_ms) for result in senders.results][:4] == [160, 160, 450, 160]


def test_a_replay_to_a_failed_leaf_s_successor_is_delivered_at_once():
    senders = Senders(SCHEDULES["leaf_and_replica_crash"], is_redundant=True).run_schedule()
    assert max(round(result.latency_ms) for result in senders.results) == 460


def test_a_lagging_replica_sends_each_window_once():
    senders = Senders(SCHEDULES["lag_5"], is_redundant=True).run_schedule()
    windows = [
        frame.window - WINDOW
        for frame in senders.list_delivered(RowFrame)
        if frame.rows and frame.owner == senders.cores[1].owner
    ]
    assert windows == list(range(1, 7))  # it has observed only a part of window 0


def test_a_source_that_skips_windows_is_covered_after_a_replica_has_crashed():
    watermarks = {tick: [("send_watermark", index, 100 * tick) for index in range(2)] for tick in range(0, 80, 10)}
    schedule = Schedule(lambda tick: route_both(tick) if tick % 20 == 5 else {}, watermarks | {13: [("crash", 1)]})
    assert Senders(schedule, is_redundant=True).run_schedule().get_sums() == {2: 32, 4: 32, 6: 32}


@pytest.mark.parametrize("deadline_ms", [1000, 3000])
@pytest.mark.parametrize("seed", range(4))
def test_replicas_with_random_lags_and_gaps_cover_each_window_that_one_of_them_has(seed, deadline_ms):
    rng, events = random.Random(seed), {}
    lags = [rng.choice([0, 1, 3, 5, 7]) for _ in range(3)]
    lost = [{tick for tick in range(10, 100) if rng.random() < 0.08} for _ in range(3)]
    for index, ticks in enumerate(lost):
        for tick in ticks:
            events.setdefault(tick + lags[index], []).append(("declare_loss", index, 100 * tick + 40))
    for slot in (1, 0) if seed % 2 else ():
        events.setdefault(rng.randrange(20, 90), []).append(("move_leaf", slot))
    schedule = Schedule(
        lambda tick: {index: lag for index, lag in enumerate(lags) if tick not in lost[index]},
        events,
        fields={"deadline_ms": deadline_ms},
        window_count=10,
    )
    # A gap also affects the previous window, if that is not yet sealed.
    sums = Senders(schedule, is_redundant=True).run_schedule().get_sums()
    for window in range(1, 10):
        if any(ticks.isdisjoint(range(10 * window, 10 * window + 12)) for ticks in lost):
            assert window in sums
    assert set(sums.values()) == {WHOLE_SUM}


class SumRecorder:
    """Its payload is the sum of each committed window and of the current one."""

    def __init__(self, context):
        self._sums = {}

    def evaluate_window(self, window):
        values = [item.metrics["value"].sum for item in window.inputs.values()] or window.readings["value"].values
        return self._sums | {str(window.window_start_ms // 1000 - WINDOW): float(sum(values))}

    def commit_window(self, window):
        self._sums = self.evaluate_window(window)

    def encode_state(self):
        return json.dumps(self._sums).encode()

    def restore_state(self, state):
        self._sums = json.loads(state)


def create_model(name, seconds, **fields):
    return Operator(name, "model", 1, parameters={"evaluation_seconds": seconds}, **fields)


LEAF = Operator("leaf", "aggregate", 1, ("sub-0",))
GRAPHS = {
    "consumer": (LEAF, create_model("root", 0.4, inputs=("leaf",))),
    "raw_leaf": (create_model("root", 0.4, sources=("sub-0",)),),
    "chain": (LEAF, create_model("first", 0.2, inputs=("leaf",)), create_model("root", 0.2, inputs=("first",))),
}


@pytest.mark.parametrize("graph", GRAPHS)
@pytest.mark.parametrize("name", ["crash_35", "gap", "lag_5", "stall", "gaps_in_both"])
def test_a_slow_operator_is_on_time_and_commits_only_what_its_results_count(name, graph, monkeypatch):
    monkeypatch.setattr(execution, "load_kind", lambda _: SumRecorder)
    schedule = dataclasses.replace(SCHEDULES[name], fields={"operators": GRAPHS[graph]})
    senders = Senders(schedule, is_redundant=True).run_schedule()
    expected = {window: WHOLE_SUM for window in range(1, 7) if window not in schedule.missing}
    assert senders.get_sums() == expected
    assert senders.results[-1].payload == {str(window): total for window, total in expected.items()}
