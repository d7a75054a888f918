"""Producers that are not redundant: whatever a sender does, a covered window has every accepted reading."""

import numpy as np
import pytest

from tests.worker.senders import WHOLE_SUM, Schedule, Senders

LEADING_MS = 5275


def route_moves(moves, lags=(0, 0, 0, 0)):
    """`moves` has the sender's producer from each of some ticks on."""

    def route_reading(tick):
        index = moves.get(max((start for start in moves if start <= tick), default=None), 0)
        return {index: lags[index]}

    return route_reading


def create_close(tick, events=(), missing=None, **options):
    """Producer 0 closes, and producer 1 gets the readings from that tick on."""
    missing = (tick // 10,) if missing is None else missing
    return Schedule(route_moves({tick: 1}), {tick: [("close", 0)]} | dict(events), missing, **options)


def create_crash(tick, events=(), missing=None, **options):
    missing = (tick // 10,) if missing is None else missing
    return Schedule(route_moves({tick: 1}), {tick: [("crash", 0)]} | dict(events), missing, **options)


CHANGES = {
    "drain": lambda tick: {tick: [("move_leaf", 2)]},
    "crash": lambda tick: {tick - 3: [("disconnect_worker", 0)], tick: [("move_leaf", 2)]},
    "update": lambda tick: {tick: [("add_source",)]},
}
LEADING = {32: [("queue_reading", 0, LEADING_MS)]}  # until then, the successor covers nothing

# The sender has one producer at a time.
MOVES = {
    "move": Schedule(route_moves({35: 1}), missing=(3,)),
    "move_with_watermarks": Schedule(route_moves({35: 1}), missing=(3,), watermark_ticks=10),
    "move_at_boundary": Schedule(route_moves({30: 1}), {30: [("send_watermark", index, 3000) for index in (0, 1)]}),
    "move_twice": Schedule(route_moves({16: 1, 34: 2}), missing=(1, 3), watermark_ticks=10),
    "move_twice_in_a_window": Schedule(route_moves({13: 1, 17: 2}), missing=(1,), watermark_ticks=10),
    "move_with_lag": Schedule(route_moves({35: 1}, (0, 4)), missing=(3,)),
    **{
        f"move_and_drain_{tick}": Schedule(route_moves({33: 1}), CHANGES["drain"](tick), (3,)) for tick in range(30, 44)
    },
    **{
        f"move_and_leaf_crash_{tick}": Schedule(
            route_moves({43: 1}),
            {tick: [("disconnect_worker", 0)], 54: [("move_leaf", 1)]},
            (3, 4) if tick < 42 else (4,),
        )
        for tick in (41, 49)
    },
    "close": create_close(35),
    "close_with_watermarks": create_close(35, watermark_ticks=10),
    "close_after_seal": create_close(30, {30: [("send_watermark", 0, 3000), ("close", 0)]}, (), watermark_ticks=10),
    "close_and_replay": create_close(35, {35: [("close", 0), ("replay_readings", 1, 2900, 3500)]}),
    "close_with_open_windows": create_close(
        45, (), (2, 3, 4), fields={"deadline_ms": 10_000}, allowed_lateness_ms=2000
    ),
    "close_and_delayed_reading": create_close(27, {27: [("close", 0), ("queue_reading", 1, 1990)]}),
    **{
        f"close_and_{change}_{tick}": create_close(43, CHANGES[change](tick))
        for change in CHANGES
        for tick in (34, 45, 51)
    },
    "leading": create_close(33, LEADING, (3, 4, 5)),
    **{
        f"leading_and_{change}_{tick}": create_close(33, LEADING | CHANGES[change](tick), (3, 4, 5))
        for change in CHANGES
        for tick in (37, 45, 51)
    },
    # The successor starts before any worker has acknowledged window 2.
    "leading_while_leaf_is_down": create_close(33, LEADING | CHANGES["crash"](34), (2, 3, 4, 5)),
    "leading_and_two_closes": Schedule(
        route_moves({33: 1, 38: 2}),
        LEADING | {33: [("close", 0)], 36: [("move_leaf", 1)], 38: [("close", 1)]},
        (3, 4, 5),
    ),
    "leading_and_late_successor": Schedule(
        lambda tick: {0: 0} if tick < 33 else {1: 0} if tick > 38 else {},
        LEADING | {33: [("close", 0)], 35: [("move_leaf", 1)]},
        (3, 4, 5),
    ),
    "leading_and_two_leaf_crashes": create_close(
        33, LEADING | CHANGES["crash"](37) | {42: [("disconnect_worker", 2)], 45: [("move_leaf", 3)]}, (3, 4, 5)
    ),
    "leading_and_shed_leaf": create_close(33, LEADING | {31: [("shed_leaf",)], 40: [("move_leaf", 2)]}, (3, 4, 5)),
    "leading_and_other_metrics": create_close(
        33, LEADING | {35: [("update_fields", {"metrics": ("other", "value")})]}, (3, 4, 5)
    ),
    **{f"crash_{tick}": create_crash(tick) for tick in (32, 35, 39)},
    "crash_before_seal": create_crash(41, missing=(3, 4)),
    **{f"crash_{tick}_with_watermarks": create_crash(tick, watermark_ticks=10) for tick in (31, 34)},
    "crash_and_gap": create_crash(34, {34: [("crash", 0), ("declare_gap", 1)]}, watermark_ticks=10),
    "crash_and_replay": create_crash(36, {36: [("crash", 0), ("replay_readings", 1, 2900, 3600)]}, ()),
    "crash_and_replay_with_watermarks": create_crash(
        36, {36: [("crash", 0), ("replay_readings", 1, 3000, 3600)]}, (), watermark_ticks=10
    ),
    "crash_and_delayed_reading": create_crash(27, {27: [("crash", 0), ("queue_reading", 1, 1990)]}),
    **{f"crash_and_drain_{tick}": create_crash(47, CHANGES["drain"](tick)) for tick in (48, 51, 56)},
    "crash_with_leaf": create_crash(
        35, {35: [("crash", 0), ("disconnect_worker", 0), ("move_leaf", 1), ("send_watermark", 1, 3000)]}
    ),
    "pause": Schedule(route_moves({35: 1}), {35: [("pause", 0)], 52: [("resume", 0)]}, (3,)),
}


@pytest.mark.parametrize("name", MOVES)
def test_a_sender_that_moves_loses_only_the_windows_that_two_producers_have_parts_of(name):
    schedule = MOVES[name]
    senders = Senders(schedule, is_redundant=False).run_schedule()
    assert senders.get_sums() == {window: WHOLE_SUM for window in range(1, 7) if window not in schedule.missing}


@pytest.mark.parametrize("crash_tick", [31, 34])
def test_a_successor_s_watermark_does_not_cover_the_window_of_a_sparse_source_s_crash(crash_tick):
    schedule = create_crash(crash_tick, {crash_tick: [("crash", 0), ("send_watermark", 1, 3000)]}, watermark_ticks=10)
    schedule.route = lambda tick: {} if tick % 5 else {int(tick >= crash_tick): 0}
    assert Senders(schedule, is_redundant=False).run_schedule().list_missing_windows() == [3]


@pytest.mark.parametrize("close_tick", [30, 33])
def test_a_successor_with_a_late_first_reading_covers_the_window_after_a_close(close_tick):
    events = {30: [("send_watermark", 0, 3000)], 34: [("send_watermark", 1, 3000)]}
    events[close_tick] = [*events.get(close_tick, ()), ("close", 0)]
    schedule = Schedule(lambda tick: {int(tick > 33): 0} if tick % 10 > 5 else {}, events, watermark_ticks=10)
    assert Senders(schedule, is_redundant=False).run_schedule().list_missing_windows() == []


@pytest.mark.parametrize("window_ms", [500, 800])
def test_a_closed_producer_s_leading_reading_is_not_omitted_from_a_window_of_another_length(window_ms):
    schedule = create_close(33, LEADING | {35: [("update_fields", {"window_ms": window_ms})]})
    sums = Senders(schedule, is_redundant=False).run_schedule().get_sums()
    assert max(sums) > 6 and not any(3 <= start <= LEADING_MS / 1000 for start in sums)


def test_a_producer_that_closes_while_its_pipeline_is_undeployed_leaves_no_truncated_window():
    schedule = create_close(35, {34: [("undeploy_pipeline",)], 38: [("redeploy_pipeline",)]})
    assert Senders(schedule, is_redundant=False).run_schedule().list_missing_windows() == [3]


# The sender returns to a producer, which has been superseded and refuses its part.
SPLITS = {
    "alternating": lambda tick: {tick % 2: 0},
    "halves": lambda tick: {tick // 5 % 2: 0},
    "thirds": lambda tick: {tick % 3: 0},
    "later_alternating": lambda tick: {int(tick >= 33 and tick % 2): 0},
    "both_then_alternating": lambda tick: {0: 0, 1: 0} if tick < 33 else {tick % 2: 0},
    "lagging_half": lambda tick: {tick % 2: 5 * (tick % 2)},
    "late_half": lambda tick: {tick % 2: 15 * (tick % 2)},
    "detour": route_moves({33: 1, 36: 0}),
    "return": route_moves({25: 1, 65: 0}),
    "stray": route_moves({23: 1, 24: 0, 53: 1, 54: 0}),
    "delayed_reading": lambda tick: {0: 4} if tick == 38 else {int(tick > 38): 0},
    "only_reading": lambda tick: {0: 5} if tick == 39 else {1: 0},
}
FAULTS = {
    "none": {},
    "drain": CHANGES["drain"](41),
    "leaf_crash": {33: [("disconnect_worker", 0)], 42: [("move_leaf", 1)]},
    "first_crashes": {47: [("crash", 0)]},
    "second_crashes": {36: [("crash", 1)], 48: [("move_leaf", 1)]},
    "second_closes": {35: [("close", 1)]},
    "stall": {37: [("stall_sender", 1)], 46: [("resume_sender", 1)]},
    "late_epoch": {24: [("withhold_epochs", 0)], 37: [("deliver_epoch", 0)]},
}

ODD_SUM, SECOND_HALF_SUM = 0b10_1010_1010, 0b11_1110_0000
# By window, without a fault: the part of the producer that claimed last. A takeover's window is not covered.
SPLIT_SUMS = {
    "alternating": dict.fromkeys(range(1, 6), ODD_SUM),
    "halves": dict.fromkeys(range(1, 6), SECOND_HALF_SUM),
    "thirds": {window: sum(2**bit for bit in range(10) if (10 * window + bit) % 3 == 2) for window in range(1, 6)},
    "later_alternating": {1: WHOLE_SUM, 2: WHOLE_SUM, 4: ODD_SUM, 5: ODD_SUM},
    "both_then_alternating": {1: WHOLE_SUM, 2: WHOLE_SUM, 3: ODD_SUM | 0b111, 4: ODD_SUM, 5: ODD_SUM},
    "lagging_half": dict.fromkeys(range(1, 6), ODD_SUM),
    "late_half": {},  # that part lags beyond the deadline
    "detour": dict.fromkeys((1, 2), WHOLE_SUM),
    "return": dict.fromkeys((1, 3, 4, 5), WHOLE_SUM),
    "stray": {1: WHOLE_SUM},
    "delayed_reading": dict.fromkeys((1, 2, 4, 5), WHOLE_SUM),
    "only_reading": {1: WHOLE_SUM, 2: WHOLE_SUM, 3: WHOLE_SUM - 2**9},  # that reading is late
}


def list_lost_windows(split, fault):
    """Return the windows that `fault` costs in addition."""
    if fault in ("second_crashes", "second_closes") and split != "thirds":  # the owner stops, and has no successor
        is_sealed_late = split == "lagging_half" or (split, fault) == ("halves", "second_closes")
        return range(2 if is_sealed_late else 3, 6)
    if fault == "leaf_crash" and split in ("halves", "lagging_half"):
        return [2]  # it is sealed after the crash, and due before the repair
    return [3] if (split, fault) == ("only_reading", "stall") else []  # the takeover precedes its seal


@pytest.mark.parametrize("watermark_ticks", [0, 1])
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("split", SPLITS)
def test_a_split_source_has_one_producer_s_part_and_the_others_are_refused(split, fault, watermark_ticks):
    schedule = Schedule(SPLITS[split], FAULTS[fault], watermark_ticks=watermark_ticks, window_count=6)
    senders, lost_windows = Senders(schedule, is_redundant=False).run_schedule(), list_lost_windows(split, fault)
    expected = {window: total for window, total in SPLIT_SUMS[split].items() if window not in lost_windows}
    assert senders.get_sums() == expected
    assert sum(len(group.owners) for group in senders.record.epoch.find_ownership("grid").groups) <= 1


@pytest.mark.parametrize("reopens", [False, True])
@pytest.mark.parametrize(("lag", "deadline_ms"), [(0, 1000), (4, 1000), (0, 5000), (30, 5000)])
@pytest.mark.parametrize("watermark_ticks", [0, 1])
@pytest.mark.parametrize("seed", [0, 1, 5])
def test_a_sender_that_moves_at_random_truncates_no_window(seed, watermark_ticks, lag, deadline_ms, reopens):
    """A producer to which the sender returns has been superseded. It refuses the readings unless it `reopens`."""
    rng, events = np.random.default_rng(seed), {}
    routes = (rng.integers(1, 3, 300) * (rng.random(300) < (0.05, 0.15, 0.5)[seed % 3])).cumsum() % 3
    takeovers = np.flatnonzero(np.diff(routes, prepend=-1)) if reopens else np.unique(routes, return_index=True)[1]
    for tick in takeovers.tolist() if reopens else ():
        events[tick + lag] = [("reopen", routes[tick])] if routes[tick] in routes[:tick] else []
    for slot in (1, 2):
        events.setdefault(int(rng.integers(20, 190)), []).append(("move_leaf", slot))
    schedule = Schedule(lambda tick: {routes[tick]: lag}, events, (), {"deadline_ms": deadline_ms}, watermark_ticks, 20)
    sums = Senders(schedule, is_redundant=False).run_schedule().get_sums()

    whole_windows = []  # their owner has an earlier reading or a watermark, and all up to the sealing one
    for window in range(1, 20):
        owner = routes[takeovers[takeovers < 10 * window + watermark_ticks].max()]
        if (routes[10 * window : 10 * window + 12 - watermark_ticks] == owner).all():
            whole_windows.append(window)
    expected = dict.fromkeys(whole_windows, WHOLE_SUM)
    assert (sums if reopens else {window: sums.get(window) for window in expected}) == expected
