import msgspec
import numpy as np
import pytest

from ridethrough import repair_placement
from ridethrough.model.documents.placement import Placement
from ridethrough.placer.api.status import build_pipeline_statuses
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.state import State
from ridethrough.placer.epochs.verification import InvalidEpochError, verify_epoch
from ridethrough.solver.what_if import compute_what_if
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.worker.dataflow.assignment import check_capacity
from tests.epochs import apply_change, list_identities, make_state, prepare_repairs, replace_epoch_fields
from tests.pipelines import make_inventory, make_pipeline


def make_workload(seed, utilization=0.8):
    sizes = {"source_count": 1000, "readings_per_second": 50_000, "operator_count": 200}
    return make_grid_workload(seed, **sizes, cluster_count=10, machines=5, utilization=utilization)


@pytest.mark.parametrize("settings", [{}, {"repair": False}])
@pytest.mark.parametrize("seed", range(3))
def test_every_worker_accepts_every_epoch_of_a_random_membership_history(seed, settings):
    rng, (pipeline, inventory) = np.random.default_rng(seed), make_workload(seed)
    state, identities = make_state(pipeline, inventory, **settings), list_identities(inventory)
    for _ in range(25):
        failed = [identity.incarnation for identity in identities if rng.random() < 0.15]
        joined = [item for item in identities if rng.random() < 0.5 and item.incarnation not in failed]
        state = apply_change(state, MembershipChange(failed, joined), **settings)
        epoch = state.epoch
        assert {check_capacity(state.record, slot) for slot in np.flatnonzero(epoch.schedulable).tolist()} == {None}
        live_counts = (epoch.incarnations > 0).reshape(10, 5).sum(axis=1)
        assert (np.bincount(epoch.find_clusters(epoch.relay_slots), minlength=10) == live_counts.clip(max=2)).all()


def test_the_failure_of_an_idle_worker_moves_nothing():
    state = make_state()
    idle_slot = max(set(range(6)) - set(state.epoch.operator_slots.tolist()))
    successor = apply_change(state, MembershipChange(failed=[idle_slot + 1]))
    assert (successor.epoch.operator_slots == state.epoch.operator_slots).all()
    assert successor.epoch.cause == f"failure: c{idle_slot // 2}/{idle_slot % 2}"


def test_without_repair_operators_wait_for_their_cluster():
    pipeline, inventory = make_workload(1)
    state = make_state(pipeline, inventory, repair=False)
    workers = [
        item for item in list_identities(inventory) if item.cluster == inventory.clusters[state.clusters[0]].name
    ]
    degraded = apply_change(state, MembershipChange(failed=[item.incarnation for item in workers]), repair=False)
    assert (degraded.clusters == np.where(state.clusters == state.clusters[0], -1, state.clusters)).all()
    assert (apply_change(degraded, MembershipChange(joined=workers), repair=False).clusters == state.clusters).all()


def test_a_classifier_has_a_standby_in_another_domain():
    epoch = make_state(inventory=make_inventory(6)).epoch
    [(operator, slot)] = [(operator, slot) for operator, slot in enumerate(epoch.standby_slots) if slot >= 0]
    assert epoch.find_cluster(slot) % 3 != epoch.find_cluster(epoch.operator_slots[operator]) % 3


def test_the_commit_and_the_worker_each_refuse_an_overloaded_cluster():
    state = make_state(make_pipeline(30))
    overloaded = replace_epoch_fields(state.record, operator_slots=np.zeros(32, np.int32))
    with pytest.raises(InvalidEpochError, match="cluster c0 has load 320"):
        verify_epoch(overloaded, state.specification)
    assert check_capacity(overloaded, 0) == "cluster load 320 exceeds capacity 200"


def test_a_prepared_repair_equals_the_one_computed_at_the_failure(monkeypatch):
    pipeline, inventory = make_workload(2)
    state = make_state(pipeline, inventory)
    domain = inventory.clusters[state.cluster_loads.argmax()].domains[0]
    slots = np.r_[tuple(map(state.epoch.get_cluster_slots, inventory.find_clusters(domain)))]
    change = MembershipChange(failed=state.epoch.incarnations[slots].tolist())
    expected = apply_change(state, change)
    prepare_repairs(state)
    monkeypatch.delattr("ridethrough.solver.repair.context.repair")
    assert apply_change(state, change).record.data == expected.record.data


@pytest.mark.parametrize("seed", range(3))
def test_a_cluster_fills_its_workers_in_subtree_order(seed):
    state = make_state(*make_workload(seed))
    (graph,) = state.record.graphs.values()
    order = graph.subtree_ranks.argsort()
    assert sorted(graph.subtree_ranks) == list(range(len(order)))
    leaf_consumers = graph.first_consumers[order[graph.leaf_sizes[order] > 0]]
    assert np.count_nonzero(np.diff(leaf_consumers)) == len(set(leaf_consumers)) - 1
    for cluster in set(state.clusters):
        assert (np.diff(state.epoch.operator_slots[order[state.clusters[order] == cluster]]) >= 0).all()


def test_the_aggregates_standbys_of_a_stored_epoch_are_dropped():
    state = make_state(*make_workload(2, 0.6))
    slots = np.where(
        state.specification.is_aggregate, (state.epoch.operator_slots + 25) % 50, state.epoch.standby_slots
    )
    stored = State(replace_epoch_fields(state.record, standby_slots=slots.astype(np.int32)), state.specification)
    repaired = apply_change(stored, MembershipChange(state.list_members([0])))
    assert repaired.shed_count == 0 and (repaired.epoch.standby_slots[state.specification.is_aggregate] < 0).all()


def repair_offline(state, pipeline, inventory, successor):
    status = msgspec.json.encode(build_pipeline_statuses(state)[pipeline.name])
    failed = [name for name, count in zip(state.epoch.cluster_names, successor.live_counts, strict=True) if not count]
    return repair_placement(pipeline, inventory, msgspec.json.decode(status, type=Placement), failed).assignments


def test_the_offline_repair_equals_the_placers_after_an_earlier_failure():
    pipeline, inventory = make_workload(1, 0.5)
    state = make_state(pipeline, inventory)
    fallback_cluster = state.epoch.find_cluster(state.epoch.fallback_slots.item(state.specification.main_output))
    state = apply_change(state, MembershipChange(state.list_members([fallback_cluster])))
    repaired = apply_change(state, MembershipChange(state.list_members(state.main_domain)))
    expected = build_pipeline_statuses(repaired)[pipeline.name].assignments
    assert repair_offline(state, pipeline, inventory, repaired) == expected


@pytest.mark.parametrize("utilization", [0.5, 0.9])
@pytest.mark.parametrize("seed", range(3))
def test_the_offline_repair_and_the_what_if_table_predict_each_repair(seed, utilization):
    rng, (pipeline, inventory) = np.random.default_rng(seed), make_workload(seed, utilization)
    state = make_state(pipeline, inventory)
    for _ in range(3):
        problem, capacities = state.specification.problem, state.epoch.capacities
        for row in compute_what_if(problem, state.clusters, capacities, 5, context=state.repair_context):
            if members := state.list_members(inventory.find_clusters(row.name)):
                repaired = apply_change(state, MembershipChange(members))
                expected = build_pipeline_statuses(repaired)[pipeline.name].assignments
                assert repair_offline(state, pipeline, inventory, repaired) == expected
                assert row.shed_operator_count == np.sum((state.clusters >= 0) & (repaired.clusters < 0))
        failed = state.list_members([rng.integers(10)]) | set(rng.integers(1, 51, 2).tolist())
        state = apply_change(state, MembershipChange(failed))
