import pytest

from ridethrough.model.scenario import Direction, Traffic
from ridethrough.testbed.faults.table import FaultState, Partition

GROUP = {"a": frozenset({0}), "b": frozenset({1})}


def list_dropped(partition):
    return {(source, peer) for source in range(4) for peer in range(4) if partition.is_dropped(source, peer)}


@pytest.mark.parametrize(
    ("partition", "expected"),
    [
        (Partition(GROUP), {(0, 2), (0, 3), (1, 2), (1, 3), (2, 0), (3, 0), (2, 1), (3, 1)}),
        (Partition(GROUP, direction=Direction.OUTBOUND), {(0, 2), (0, 3), (1, 2), (1, 3)}),
        (Partition(GROUP, frozenset({3}), Direction.INBOUND), {(3, 0), (3, 1)}),
    ],
)
def test_partition_drops_only_traffic_that_crosses_it(partition, expected):
    assert list_dropped(partition) == expected


def test_healing_one_of_two_overlapping_domains_keeps_the_other_cut_off():
    region = Partition({"region": frozenset({1, 2})})
    state = FaultState([Partition({"power": frozenset({0, 1})}), region])
    state.heal_target("power", frozenset({0, 1}))
    assert state.partitions == [Partition({"region": frozenset({1, 2})})]


def test_healing_a_cluster_removes_it_from_its_partitioned_domain():
    state = FaultState([Partition({"power": frozenset({0, 1})})])
    state.heal_target("cluster", frozenset({1}))
    assert state.find_side(0) != state.find_side(1) == state.find_side(2)


def test_partial_partition_separates_no_sides():
    state = FaultState([Partition(GROUP, traffic=Traffic.HEARTBEATS), Partition(GROUP, direction=Direction.INBOUND)])
    assert state.find_side(0) == state.find_side(2)


@pytest.mark.parametrize(
    ("partition", "expected"),
    [
        (Partition(GROUP), ((0, 1), (0, 2))),
        (Partition(GROUP, direction=Direction.INBOUND), ((0, 1), (0, 2))),
        (Partition(GROUP, direction=Direction.OUTBOUND), ((0, 1), (0, 2))),
        (Partition(GROUP, traffic=Traffic.HEARTBEATS), ((0, 1), (0, 2))),
        (Partition(GROUP, frozenset({7})), ((0, 2),)),
        (Partition(GROUP, frozenset({9})), ()),
        (Partition(GROUP, traffic=Traffic.DATA), ()),
    ],
)
def test_placer_link_is_cut_if_heartbeats_are_dropped_in_either_direction(partition, expected):
    assert FaultState([partition]).list_cut_links([1, 4, 7]) == expected


@pytest.mark.parametrize(
    ("partition", "expected"),
    [
        (Partition(GROUP), (0, 1)),
        (Partition(GROUP, direction=Direction.OUTBOUND), (0, 1)),
        (Partition(GROUP, direction=Direction.INBOUND), ()),
        (Partition(GROUP, traffic=Traffic.HEARTBEATS), ()),
        (Partition(GROUP, frozenset({2, 3, 4})), (0, 1)),
        (Partition(GROUP, frozenset({2, 3})), ()),
        (Partition(GROUP, frozenset({2, 4})), ()),
        (Partition(GROUP, frozenset({3, 4})), ()),
    ],
)
def test_placer_is_unobserved_only_without_any_path_to_the_subscriber(partition, expected):
    assert FaultState([partition]).list_unobserved_placers([0, 1, 2], worker_ids=[3], subscriber_id=4) == expected
