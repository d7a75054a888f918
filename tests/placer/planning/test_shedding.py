"""Planned changes and heals while operators are shed."""

import numpy as np
import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.model.errors import PlacementRefusedError
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline, encode_document
from ridethrough.placer.planning.proposal import Proposal
from tests.epochs import apply_change, list_identities, make_state


def make_inventory(*capacities):
    clusters = (
        Cluster(name=f"c{index}", machines=1, capacity=int(capacity), failure_probability=0.01 * (index + 1))
        for index, capacity in enumerate(capacities)
    )
    return Inventory(clusters=tuple(clusters))


def make_leaf(name, demand=10, allowed=None, sources=None):
    return Operator(name, "aggregate", int(demand), sources=sources or (name,), allowed=allowed)


def make_pipeline(*operators, name="grid", values=None, root_demand=10):
    """`root` reads every operator that has no other consumer."""
    consumed = {item for operator in operators for item in operator.inputs}
    inputs = tuple(operator.name for operator in operators if operator.name not in consumed)
    return Pipeline(
        name=name,
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(Source(item, (values or {}).get(item, 1)) for leaf in operators for item in leaf.sources),
        operators=(*operators, Operator("root", "aggregate", root_demand, inputs=inputs)),
        outputs=(Output("root"),),
    )


def apply_update(state, *pipelines, inventory=None, **settings):
    blob = encode_document(inventory) if inventory else state.specification.inventory_blob
    versions = state.specification.pipelines | {item.name: compile_pipeline(item) for item in pipelines}
    settings = PlacerSettings(solve_time_limit_s=0.2, **settings)
    proposal = Proposal(state, Specification(blob, versions, ()), MembershipChange(cause="update"), settings)
    return proposal.build_state(proposal.solve_placement(), state.epoch.number + 1, 0)[0]


def fail_clusters(state, *clusters):
    return apply_change(state, MembershipChange(failed=[int(cluster) + 1 for cluster in clusters]))


def restore_fleet(state):
    return apply_change(state, MembershipChange(joined=list_identities(state.specification.inventory)))


def list_shed(state):
    return {state.specification.problem.get_operator_name(index) for index in np.flatnonzero(state.clusters < 0)}


def make_east(*inputs):
    return Operator("east", "aggregate", 10, inputs=inputs, allowed=("c2",))


@pytest.fixture
def degraded():
    pipeline = make_pipeline(make_leaf("a", sources=("a", "x")), make_leaf("b"), make_leaf("e"), make_east("e"))
    state = fail_clusters(make_state(pipeline, make_inventory(100, 100, 100)), 2)
    assert list_shed(state) == {"e", "east"}
    return state


def test_a_change_that_does_not_fit_the_whole_fleet_is_refused_during_an_outage(degraded):
    with pytest.raises(PlacementRefusedError, match='"e" has demand 5000'):
        apply_update(degraded, make_pipeline(make_leaf("b"), make_leaf("e", 5000), make_east("e")))
    with pytest.raises(PlacementRefusedError, match='"east" has demand 10'):
        apply_update(degraded, inventory=make_inventory(100, 100, 5))
    enlarged = apply_update(
        degraded, make_pipeline(make_leaf("b"), make_leaf("e", 90), make_leaf("a", 90), make_east("e"))
    )
    assert list_shed(enlarged) == {"e", "east"} and not list_shed(restore_fleet(enlarged))


def test_a_deployment_cannot_take_the_capacity_that_shed_operators_need_after_the_heal():
    pipeline = make_pipeline(make_leaf("b"), make_leaf("e", 70, ("c0",)), make_east("e"))
    state = fail_clusters(make_state(pipeline, make_inventory(100, 100, 100)), 2)
    with pytest.raises(PlacementRefusedError, match="counts every machine"):
        apply_update(state, make_pipeline(make_leaf("other", 70, ("c0",)), name="other"))


@pytest.mark.parametrize(
    "operators",
    [
        (make_leaf("a", sources=("a", "x")), make_leaf("b"), make_leaf("e"), make_east("e", "b")),
        (make_leaf("a"), make_leaf("b"), make_leaf("e", sources=("e", "x")), make_east("e")),
        (make_leaf("e"), make_east("e")),
    ],
    ids=["leaf", "source", "last path"],
)
def test_an_update_that_makes_a_running_output_depend_on_a_shed_operator_is_refused(degraded, operators):
    with pytest.raises(PlacementRefusedError, match='"east"'):
        apply_update(degraded, make_pipeline(*operators))


@pytest.mark.parametrize("solver", ["auto", "greedy", "tree", "exact", "spread"])
def test_a_wider_allowed_list_restores_the_operators_that_fit(solver):
    def make_version(*allowed):
        others = (make_leaf(f"other-{index}", 30) for index in range(3))
        return make_pipeline(make_leaf("north", 80, allowed), make_leaf("south", 20, ("c3",)), *others)

    state = fail_clusters(make_state(make_version("c2"), make_inventory(100, 100, 80, 20)), 2, 3)
    assert list_shed(apply_update(state, make_version("c2", "c0"), solver=solver)) == {"south"}


@pytest.mark.parametrize("solver", ["auto", "greedy", "exact"])
def test_after_a_capacity_increase_a_valuable_operator_displaces_others(solver):
    pipeline = make_pipeline(make_leaf("city", 60), make_leaf("a", 20), make_leaf("b", 20), values={"city": 90, "a": 2})
    state = fail_clusters(make_state(pipeline, make_inventory(50, 100)), 1)
    state = apply_update(state, inventory=make_inventory(90, 100), solver=solver)
    settings = PlacerSettings(solver=solver)
    assert list_shed(state) == {"city"} and state.needs_rebalance(settings)
    proposal = Proposal(state, state.specification, MembershipChange(cause=CauseKind.REBALANCE), settings)
    state = proposal.build_state(proposal.rebalance_placement(np.zeros(1, np.uint8)), state.epoch.number + 1, 0)[0]
    assert list_shed(state) == {"b"} and not state.needs_rebalance(settings)


@pytest.mark.parametrize(("leaf_count", "cluster_count", "max_slack"), [(10, 5, 10), (40, 12, 2)])
def test_nothing_stays_shed_after_a_complete_heal(leaf_count, cluster_count, max_slack):
    generator = np.random.default_rng(leaf_count)
    for _ in range(40):
        clusters = generator.integers(cluster_count, size=leaf_count + 1)
        demands = np.append(generator.integers(5, 60, leaf_count), 5)
        slack = generator.integers(1, max_slack, cluster_count)
        inventory = make_inventory(*np.bincount(clusters, demands, cluster_count) + slack)
        allowed = [(f"c{cluster}", f"c{generator.integers(cluster_count)}") for cluster in clusters]
        leaves = [
            make_leaf(f"leaf-{index}", demands[index], allowed[index] if index % 2 else None)
            for index in range(leaf_count)
        ]
        state = make_state(make_pipeline(*leaves, root_demand=5), inventory)
        proposal = Proposal(state, state.specification, MembershipChange(cause="deploy"), PlacerSettings())
        state = proposal.build_state(clusters, state.epoch.number + 1, 0)[0]
        for cluster in generator.choice(cluster_count, 2, replace=False):
            state = fail_clusters(state, cluster)
        assert not list_shed(restore_fleet(state))
