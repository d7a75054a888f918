"""Why an operator is shed, and who owns a source."""

from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.cli.views.explanation import format_explanation
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.epoch.owners import SHARDED_HTTP, InputKey, InputKind, OwnerGroup, Ownership, Shard
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.placer.dashboard.explanation import explain_source
from ridethrough.placer.dashboard.shed_reasons import add_shed_reasons
from ridethrough.placer.detection.membership import MembershipChange
from tests.epochs import apply_change, make_state, make_view

INVENTORY = Inventory(
    clusters=tuple(
        Cluster(name=name, machines=1, capacity=size, failure_probability=0.01)
        for name, size in (("a", 100), ("b", 30))
    )
)


def create_pipeline(leaf_demand, leaf_allowed=None, root_allowed=None):
    return Pipeline(
        name="grid",
        window_ms=1000,
        deadline_ms=1000,
        sources=(Source("minor"), Source("major", 100)),
        operators=(
            Operator("minor-leaf", "aggregate", leaf_demand, sources=("minor",), allowed=leaf_allowed),
            Operator("major-leaf", "aggregate", 15, sources=("major",)),
            Operator("root", "aggregate", 10, inputs=("minor-leaf", "major-leaf"), allowed=root_allowed),
        ),
        outputs=(Output("root"),),
    )


def explain_minor_source(state, repairs_failures=True):
    return add_shed_reasons(explain_source(make_view(state), "root", "minor", None, False), state, repairs_failures)


@pytest.mark.parametrize(
    ("pipeline", "expected"),
    [
        (create_pipeline(1, ("a",)), "Every cluster that it is allowed on (a) is down or drained."),
        (create_pipeline(31), "Its demand exceeds the live capacity of every cluster."),
        (create_pipeline(6), "is taken by other operators: it needs 6, and at most 5 is free."),
        (create_pipeline(1, None, ("a",)), "It contributes nothing while root is shed."),
    ],
)
def test_a_shed_operator_has_the_constraint_that_excludes_it(pipeline, expected):
    state = make_state(pipeline, INVENTORY)
    assert [step.shed_reason for step in explain_minor_source(state).paths[0]] == [None, None]
    explanation = explain_minor_source(apply_change(state, MembershipChange(frozenset({1}))))
    assert explanation.reason == "shed" and explanation.paths[0][0].shed_reason.endswith(expected)
    assert expected in format_explanation(explanation)


def test_without_repair_a_shed_operator_waits_for_its_cluster():
    state = make_state(create_pipeline(31), INVENTORY, repair=False)
    state = apply_change(state, MembershipChange(frozenset({1})), repair=False)
    assert explain_minor_source(state, False).paths[0][0].shed_reason.endswith("waits for cluster a.")


@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        ((), "Input: none has claimed it; HTTP readings would go to east in a, west"),
        ((OwnerGroup(SHARDED_HTTP, BitMap([0]), ()),), "Input: http, owned by east in a, west"),
        (
            (OwnerGroup(InputKey(InputKind.KAFKA, True, "feed"), BitMap([0]), (8, 255)),),
            "feed, owned by west, gateway:ff",
        ),
    ],
)
def test_the_owners_are_those_of_the_source_s_group_or_shard(groups, expected):
    state = make_state(create_pipeline(1), INVENTORY)
    members = GatewayMember("east", "a", 1, 7, "", 0), GatewayMember("west", "", 1, 8, "", 0)
    ownership = Ownership("grid", groups, (Shard(BitMap([1]), (8,), 1), Shard(BitMap([0]), (7, 8), 1)))
    epoch = replace(state.epoch, gateways=members, ownerships=(ownership,))
    assert expected in format_explanation(
        explain_minor_source(state.replace_record(replace_fields(state.record, epoch=epoch)))
    )


def test_a_path_names_the_workers_of_the_standby_epoch():
    state = make_state(create_pipeline(1), INVENTORY)
    slots = state.epoch.operator_slots.copy()
    slots[0] = 1 - slots[0]
    epoch = replace(state.epoch, secondary_slots=slots)
    explanation = explain_minor_source(state.replace_record(replace_fields(state.record, epoch=epoch)))
    assert [step.standby_epoch_worker for step in explanation.paths[0]] == [epoch.format_worker_name(slots[0]), None]
    assert ", in the standby epoch on " in format_explanation(explanation)
