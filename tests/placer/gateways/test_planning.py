"""The gateways and shards of successive epochs."""

import itertools
import random

import pytest
from msgspec.structs import replace

from ridethrough.model.epoch.membership import LEASE_MS
from ridethrough.placer.gateways.members import MAX_DOWN_COUNT, RETENTION_MS
from ridethrough.placer.gateways.shards import MAX_FRAGMENTATION
from tests.pipelines import make_pipeline
from tests.placer.gateways.fleet import MAX_LEAD_MS, SETTLE_MS, SOURCE_COUNT, Fleet, make_member


def make_fleet(count):
    return Fleet(*map(make_member, range(count)))


def test_first_owners_follow_capacity_and_share_no_domain_with_their_seconds():
    fleet = Fleet(*(make_member(index, capacity=1000 * (1 + index % 2)) for index in range(6)))
    assert fleet.count_sources() == {100 + index: 40 * (1 + index % 2) for index in range(6)}
    assert all((first - second) % 3 for first, second in (shard.owners for shard in fleet.shards))
    assert {(shard.start_ns, shard.join_epochs[0]) for shard in fleet.shards} == {(0, 0)}
    assert fleet.settle() == 0 and fleet.state.epoch.cause == "gateway joined: g0, g1, g2, g3, g4, g5"


def test_ranges_follow_the_declared_rates():
    pipeline = make_pipeline(leaf_size=20)
    sources = tuple(replace(item, rate=90 if index < 10 else 10) for index, item in enumerate(pipeline.sources))
    fleet = Fleet(make_member(0), make_member(1), pipeline=replace(pipeline, sources=sources))
    assert sorted(fleet.count_sources().values()) == [7, 33]  # 630 and 570 readings/s


def test_gateways_of_one_domain_back_each_other_up_until_another_domain_has_one():
    fleet = Fleet(make_member(0), make_member(3))
    assert {shard.owners for shard in fleet.shards} == {(100, 103), (103, 100)}
    fleet.commit(reported=(make_member(1),))
    fleet.settle()
    assert all(101 in shard.owners for shard in fleet.shards)


def test_a_lost_domain_is_spread_over_the_survivors_and_nothing_else_moves():
    fleet = make_fleet(6)
    before = fleet.index_shards()
    fleet.commit(failed={100, 103})
    assert fleet.count_sources() == dict.fromkeys((101, 102, 104, 105), 90)
    for source, shard in fleet.index_shards().items():
        survivors = [owner for owner in before[source].owners if owner not in (100, 103)]
        assert list(shard.owners[: len(survivors)]) == survivors and len(shard.owners) == 2 and not shard.start_ns
    assert fleet.settle() == 0


def test_a_returning_gateway_is_second_owner_before_it_is_first():
    fleet = make_fleet(3)
    original = {source: shard.owners for source, shard in fleet.index_shards().items()}
    fleet.commit(failed={100})
    fleet.now_ms += 60_000
    fleet.commit(reported=(make_member(0),), may_move=True)
    join_ms = fleet.now_ms
    assert (fleet.count_sources(0)[100], fleet.count_sources(1)[100]) == (0, 240)
    assert fleet.settle() == 1 and fleet.now_ms >= join_ms + SETTLE_MS
    assert fleet.state.epoch.cause == "gateway shards moved"
    assert {source: shard.owners for source, shard in fleet.index_shards().items()} == original


def test_without_a_survivor_no_window_counts_that_a_former_owner_may_have_accepted():
    fleet = make_fleet(3)
    before = fleet.index_shards()
    fleet.commit(failed={100, 101})
    start_ns = (fleet.now_ms + LEASE_MS + MAX_LEAD_MS) * 10**6
    for source, shard in fleet.index_shards().items():
        assert shard.owners == (102,) and shard.start_ns == (0 if 102 in before[source].owners else start_ns)


@pytest.mark.parametrize(
    ("successor", "expected_delay_ms"),
    [
        (make_member(0), None),
        (make_member(0, 200), 0),
        (make_member(0, 200, name="renamed"), 0),
        (make_member(0, 200, http_address="elsewhere:1"), LEASE_MS + MAX_LEAD_MS),
    ],
)
def test_only_a_single_gateways_successor_at_another_address_waits_for_early_readings(successor, expected_delay_ms):
    fleet = make_fleet(1)
    fleet.commit(failed={100})
    assert [shard.owners for shard in fleet.shards] == [(100,)]
    fleet.now_ms += 1000
    fleet.commit(reported=(successor,))
    [shard] = fleet.shards
    assert shard.owners == (successor.incarnation,) and len(fleet.state.epoch.gateways) == 1
    assert shard.start_ns == (0 if expected_delay_ms is None else (fleet.now_ms + expected_delay_ms) * 10**6)


def test_a_restarted_gateway_has_no_record_of_what_preceded_its_promotion():
    fleet = make_fleet(2)
    before = fleet.index_shards()
    fleet.commit(failed={100})
    fleet.commit(failed={101})
    fleet.commit(reported=(make_member(1, 201),))
    for source, shard in fleet.index_shards().items():
        assert (shard.start_ns > fleet.now_ms * 10**6) == (before[source].owners[0] == 100)


def test_a_former_member_that_a_restored_store_does_not_know_may_have_had_shards():
    assert Fleet(make_member(0, last_incarnation=100)).shards[0].start_ns > 0


def test_a_leaving_gateway_stays_until_its_second_owner_has_settled():
    fleet = make_fleet(2)
    fleet.commit(reported=(make_member(0, is_leaving=True),), may_move=True)
    assert fleet.state.epoch.cause == "gateway leaving: g0" and fleet.count_sources()[100] == 180
    assert fleet.settle() == 1 and fleet.state.epoch.cause == "gateway left: g0"
    assert {(shard.owners, shard.start_ns) for shard in fleet.shards} == {((101,), 0)}
    fleet.commit(reported=(make_member(1, is_leaving=True),))
    assert fleet.state.epoch.cause == "gateway left: g1"


def test_a_drained_gateway_keeps_its_shards_only_if_no_other_is_up():
    fleet = make_fleet(2)
    fleet.respecify(drained=("power-0",))
    fleet.settle()
    assert {shard.owners for shard in fleet.shards} == {(101,)}
    fleet.commit(failed={101})
    assert {shard.owners for shard in fleet.shards} == {(100,)}


@pytest.mark.parametrize(("reports", "expected"), [({0: (101,)}, {100, 102}), ({1: (100,), 2: (100,)}, {101, 102})])
def test_one_side_of_a_partition_between_gateways_gives_up_its_shards_at_once(reports, expected):
    fleet = make_fleet(3)
    fleet.commit(reported=[make_member(index, unreachable=owners) for index, owners in reports.items()])
    assert {frozenset(shard.owners) for shard in fleet.shards} == {frozenset(expected)}
    assert not any(shard.start_ns for shard in fleet.shards)
    fleet.commit(reported=[make_member(0, unreachable=(101,)), make_member(1, unreachable=(100,))])
    fleet.settle()
    assert {frozenset(shard.owners) for shard in fleet.shards} == {frozenset(expected)}


def test_gateways_that_are_gone_for_good_are_forgotten():
    fleet = make_fleet(3)
    fleet.commit(failed={100})
    failure_ms = fleet.now_ms
    assert fleet.take_step(RETENTION_MS) and fleet.now_ms >= failure_ms + RETENTION_MS
    assert fleet.state.epoch.cause == "gateway forgotten: g0"
    for index in range(10, 15 + MAX_DOWN_COUNT):
        fleet.commit(failed={99 + index}, reported=(make_member(index, cluster=""),), may_move=True)
    assert len(fleet.state.epoch.gateways) == 3 + MAX_DOWN_COUNT


def test_an_update_keeps_each_sources_owners_and_assigns_new_sources():
    fleet, pipeline = make_fleet(3), make_pipeline(leaf_size=SOURCE_COUNT // 2 + 5)
    before = fleet.index_shards()
    fleet.respecify(replace(pipeline, sources=pipeline.sources[::-1]))
    after = fleet.index_shards()
    assert sorted(after) == list(range(SOURCE_COUNT + 10)) and not any(shard.start_ns for shard in fleet.shards)
    assert all(after[SOURCE_COUNT + 9 - source].owners == shard.owners for source, shard in before.items())


def check_transition(before, after, live, now_ms):
    survivors = [owner for owner in before.owners if owner in live]
    assert after.generation >= before.generation and after.start_ns >= before.start_ns
    assert len(set(after.owners)) == len(after.owners) == len(after.join_epochs) <= 2
    if after.owners == before.owners:
        assert not live or set(after.owners) <= live
    elif not survivors:
        is_restart = after.start_ns == max(before.start_ns, now_ms * 10**6)  # its predecessor has ended
        assert after.start_ns >= now_ms * 10**6
        assert after.join_epochs[0] == after.generation or (is_restart and after.join_epochs[0] == 0)
    else:
        assert after.owners[0] in survivors and after.generation > before.generation
        assert after.owners[0] == survivors[0] or now_ms >= before.changed_ms + SETTLE_MS
        assert after.join_epochs[0] == before.join_epochs[before.owners.index(after.owners[0])]


@pytest.mark.parametrize("seed", range(12))
def test_no_change_loses_a_window_unnoticed_and_the_shards_converge(seed):
    rng, fleet, incarnations = random.Random(seed), make_fleet(2), itertools.count(1000)
    for _ in range(60):
        before, live = fleet.index_shards(), [item for item in fleet.state.epoch.gateways if item.incarnation]
        fleet.now_ms += rng.choice([10, 1000, SETTLE_MS])
        match rng.choice(["join", "join", "fail", "leave", "step", "step"]):
            case "join":
                member = make_member(rng.randrange(6), next(incarnations), capacity=rng.randint(1, 4))
                fleet.commit(reported=(member,), may_move=True)
            case "fail":
                fleet.commit(failed={item.incarnation for item in live if rng.random() < 0.4})
            case "leave" if live:
                fleet.commit(reported=(replace(rng.choice(live), is_leaving=True),), may_move=True)
            case "step" if fleet.take_step():
                assert any(shard.generation == fleet.state.epoch.number for shard in fleet.shards)
        after, gateways = fleet.index_shards(), fleet.state.epoch.gateways
        live_owners = {item.incarnation for item in gateways} - {0}
        departed = {item.last_incarnation for item in gateways if item.is_leaving and item.down_ms == fleet.now_ms}
        assert sorted(after) == list(range(SOURCE_COUNT))
        for old, new in {
            id(before[key]) + 2**64 * id(shard): (before[key], shard) for key, shard in after.items()
        }.values():
            check_transition(old, new, live_owners and live_owners | departed, fleet.now_ms)
    names = {item.name for item in fleet.state.epoch.gateways if item.incarnation and not item.is_leaving}
    fleet.settle()
    fleet.commit(reported=tuple(make_member(index) for index in range(6) if f"g{index}" not in names))
    fleet.settle()
    gateways = fleet.state.epoch.gateways
    expected = {
        item.incarnation: SOURCE_COUNT * item.capacity / sum(item.capacity for item in gateways) for item in gateways
    }
    assert all(abs(fleet.count_sources()[owner] - count) <= 1 for owner, count in expected.items())
    assert len(fleet.shards) <= MAX_FRAGMENTATION * len({shard.owners for shard in fleet.shards})
