"""With a short deadline, gateways take over connector shards one at a time."""

from collections import Counter

import pytest

from ridethrough.model.epoch.connectors import ShardReport
from ridethrough.placer.gateways.connector_owners import RETURN_TIMEOUT_MS
from tests.pipelines import make_pipeline
from tests.placer.gateways.fleet import SOURCE_COUNT, make_member
from tests.placer.gateways.test_connectors import ConnectorFleet, make_devices


@pytest.fixture
def fleet():
    fleet = ConnectorFleet(6, [])
    fleet.respecify(make_pipeline(leaf_size=SOURCE_COUNT // 2, window_ms=100, deadline_ms=250, standby_epoch="never"))
    fleet.apply(make_devices(64))
    assert {len(shard.owners) for shard in fleet.connector_shards} == {2}
    fleet.settle_shards()
    return fleet


def count_gained_shards(previous, current):
    pairs = zip(previous, current, strict=True)
    return Counter(owner for before, after in pairs for owner in set(after.owners).difference(before.owners))


def test_each_survivor_gains_one_shard_in_each_step_until_all_have_two_replicas(fleet):
    previous = fleet.connector_shards
    fleet.commit(failed=[100, 103])
    assert not count_gained_shards(previous, previous := fleet.connector_shards)
    fleet.now_ms -= 1500  # `move_shards` adds 2000
    assert not fleet.move_shards()
    for _ in range(20):
        fleet.move_shards()
        assert set(count_gained_shards(previous, previous := fleet.connector_shards).values()) <= {1}
    assert all(len({owner % 3 for owner in shard.owners}) == 2 for shard in fleet.connector_shards)


def test_no_shard_moves_until_the_return_timeout_of_a_failed_gateway(fleet):
    fleet.commit(failed=[100])
    fleet.now_ms += RETURN_TIMEOUT_MS - 3000  # `move_shards` adds 2000
    assert [fleet.move_shards() for _ in range(2)] == [False, True]


def test_gateways_that_return_in_time_get_the_vacated_shards_at_once(fleet):
    original = fleet.connector_shards
    fleet.commit(failed=[100, 103])
    assert not fleet.move_shards()
    fleet.commit(reported=(make_member(0), make_member(3)))
    assert {len(shard.owners) for shard in fleet.connector_shards} == {2}
    assert count_gained_shards(original, fleet.connector_shards).keys() <= {100, 103}


def test_a_busy_gateway_gains_no_shard(fleet):
    fleet.commit(failed=[100])
    previous = fleet.connector_shards
    for _ in range(20):
        fleet.move_shards(lambda shard, owner: ShardReport(shard.load, 0, 0.9 if owner == 103 else 0.3))
    assert 103 not in count_gained_shards(previous, fleet.connector_shards)
    assert {len(shard.owners) for shard in fleet.connector_shards} == {2}


def test_a_move_never_leaves_a_shard_to_a_busy_gateway(fleet):
    fleet.commit(reported=(make_member(6),))
    previous = fleet.connector_shards
    assert not fleet.move_shards(lambda shard, _: ShardReport(shard.load, 0, 0.9))
    assert fleet.move_shards()
    assert count_gained_shards(previous, fleet.connector_shards)[106] > 5


def test_a_shard_without_a_survivor_gets_its_owners_at_once(fleet):
    fleet.commit(failed=(failed := fleet.connector_shards[0].owners))
    assert len(owners := fleet.connector_shards[0].owners) == 2 and set(owners).isdisjoint(failed)
