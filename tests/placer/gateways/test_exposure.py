"""Member gateways in the what-if table, the shortfall probability and the report of a drain."""

import dataclasses

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.epoch.owners import SHARDED_HTTP, InputKey, InputKind, OwnerGroup
from ridethrough.placer.api.reports import build_report
from ridethrough.placer.gateways.exposure import list_gateway_shards
from ridethrough.solver.analysis.shortfall import estimate_shortfall
from ridethrough.solver.what_if import compute_what_if, count_placer_hosts
from tests.epochs import replace_epoch_fields
from tests.placer.gateways.fleet import SOURCE_COUNT, Fleet, make_member

ALL_SOURCES = BitMap(range(SOURCE_COUNT))
KAFKA = InputKey(InputKind.KAFKA, True, "topic")


def make_fleet(gateway_count, *groups):
    fleet = Fleet(*map(make_member, range(gateway_count)))
    ownership = replace(fleet.state.epoch.ownerships[0], groups=groups, generation=1)
    fleet.state = dataclasses.replace(
        fleet.state, record=replace_epoch_fields(fleet.state.record, ownerships=(ownership,))
    )
    return fleet


def compute_rows(state, placer_clusters=(None,)):
    problem, placers = (
        state.specification.problem,
        count_placer_hosts(state.specification.inventory, placer_clusters, 1),
    )
    rows = compute_what_if(
        problem,
        state.clusters,
        state.epoch.capacities,
        placers=placers,
        includes_pairs=True,
        gateways=list_gateway_shards(state),
    )
    return {row.name: row for row in rows}


def estimate_state(state):
    problem, shards = state.specification.problem, list_gateway_shards(state)
    return estimate_shortfall(problem, state.clusters, state.epoch.capacities, 0.85, gateways=shards)


@pytest.mark.parametrize(
    ("gateway_count", "groups", "expected_share"),
    [
        (1, (), 1),
        (1, (OwnerGroup(SHARDED_HTTP, ALL_SOURCES, ()),), 1),
        (2, (OwnerGroup(SHARDED_HTTP, ALL_SOURCES, ()),), 0),
        (2, (OwnerGroup(KAFKA, ALL_SOURCES, (100,)),), 1),
        (2, (OwnerGroup(KAFKA, ALL_SOURCES, (100, 101)),), 0),
        (1, (OwnerGroup(InputKey(InputKind.PRODUCER), ALL_SOURCES, (7,)),), 0),
        (1, (OwnerGroup(SHARDED_HTTP, BitMap(range(180)), ()),), sum(range(1, 181)) / sum(range(1, 361))),
    ],
)
def test_a_domain_costs_the_value_of_the_sources_that_only_its_gateways_own(gateway_count, groups, expected_share):
    row = compute_rows(make_fleet(gateway_count, *groups).state)["power-0"]
    assert (row.gateway_share, row.shed_share) == pytest.approx((expected_share, expected_share))


def test_the_placers_replace_both_owners_of_a_shard():
    row = compute_rows(make_fleet(3).state)["power-0+power-1"]
    assert 0.1 < row.gateway_share < 0.6 and row.cut_share >= row.gateway_share and row.shed_share == 0


def test_without_a_placer_majority_one_lost_owner_stops_a_shard():
    row = compute_rows(make_fleet(2).state, placer_clusters=("c1",))["c1"]
    assert (row.gateway_share, row.shed_share) == pytest.approx((0, 1))


def test_a_second_gateway_lowers_the_lasting_shortfall_probability():
    single, pair = (estimate_state(make_fleet(count).state) for count in (1, 2))
    assert single.after_repair == pytest.approx(0.02, rel=0.2) and pair.after_repair < 0.002


@pytest.mark.parametrize(
    ("gateway_count", "groups", "expected_counts"),
    [
        (3, (), ({"g0": 240}, {})),
        (1, (), ({}, {"g0": 360})),
        (2, (OwnerGroup(KAFKA, BitMap([1, 2]), (100,)), OwnerGroup(KAFKA, BitMap([3]), (100, 101))), ({}, {"g0": 2})),
    ],
)
def test_a_drain_reports_the_sources_that_move_and_those_that_cannot(gateway_count, groups, expected_counts):
    fleet = make_fleet(gateway_count, *groups)
    base = fleet.state
    fleet.respecify(drained=("c0",))
    report = build_report(base, fleet.state, committed=False)
    assert (report.moved_source_counts, report.stranded_source_counts) == expected_counts
