"""Promise 4 for the standbys of classifiers: one that runs counts its whole demand."""

import numpy as np
import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.placer.api.status import build_pipeline_statuses
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.verification import InvalidEpochError, verify_epoch
from ridethrough.placer.planning.handover import Handover
from ridethrough.placer.planning.proposal import Proposal
from tests.epochs import apply_change, make_state, replace_epoch_fields
from tests.placer.planning.test_proposal import make_workload


def compute_loads(state, pipeline):
    epoch, demands = state.epoch, np.array([operator.units for operator in pipeline.operators])
    runs = state.specification.is_aggregate | epoch.warm_standbys
    standbys = np.where(runs, epoch.find_clusters(epoch.standby_slots), -1)
    return np.bincount(np.r_[state.clusters, standbys] + 1, np.r_[demands, demands], 11)[1:]


def adjust_standbys(state, **settings):
    proposal = Proposal(
        state, state.specification, MembershipChange(cause=CauseKind.ADJUSTMENT), PlacerSettings(**settings)
    )
    placement = proposal.adjust_placement(checks_standbys=True)
    return state if placement is None else proposal.build_state(placement, state.epoch.number + 1, 0)[0]


@pytest.mark.parametrize("utilization", [0.6, 0.75, 0.97])
@pytest.mark.parametrize("seed", range(4))
def test_running_standbys_fit_their_clusters_in_every_epoch(seed, utilization):
    rng, (pipeline, inventory) = np.random.default_rng(seed), make_workload(seed, utilization)
    states = [make_state(pipeline, inventory)]
    for cluster in rng.choice(10, 3, replace=False):
        change = MembershipChange(states[-1].list_members([cluster]))
        states.append(apply_change(states[-1], change))
        states.append(adjust_standbys(states[-1]))
    for state in states:
        loads = compute_loads(state, pipeline)
        assert (loads <= state.epoch.capacities).all() and (loads == state.cluster_loads).all()
        is_running = ~state.specification.is_aggregate & (state.clusters >= 0)
        assert (state.epoch.standby_slots[is_running] >= 0).all()


@pytest.mark.parametrize("seed", range(8))
def test_a_standby_moves_to_a_cluster_that_can_run_it(seed):
    state = make_state(*make_workload(seed, 0.5))
    state = adjust_standbys(apply_change(state, MembershipChange(state.list_members(state.main_domain))))
    assert state.epoch.warm_standbys[~state.specification.is_aggregate].all()
    assert adjust_standbys(state) is state


def test_a_full_fleet_only_stores_a_copy_of_the_state_and_the_commit_refuses_to_run_it():
    pipeline, inventory = make_workload(0, 0.99)
    state = make_state(pipeline, inventory)
    status = build_pipeline_statuses(state)[pipeline.name]
    assert status.cold_standbys and set(status.cold_standbys) <= status.standbys.keys()
    record = replace_epoch_fields(state.record, warm_standbys=~state.specification.is_aggregate)
    with pytest.raises(InvalidEpochError, match="has load"):
        verify_epoch(record, state.specification)


def test_a_cold_standby_loads_as_the_learner_before_a_planned_promotion():
    state = make_state(*make_workload(0, 0.99))
    epoch, unassigned = state.epoch, np.full_like(state.clusters, -1)
    is_cold = (epoch.standby_slots >= 0) & ~epoch.warm_standbys
    proposal = Proposal(state, state.specification, MembershipChange(cause=CauseKind.PREPARATION), PlacerSettings())
    assert is_cold.any() and not proposal.add_replicas(Handover(unassigned, unassigned, is_cold, frozenset(), [])).any()
    prepared = proposal.build_state(proposal.previous_clusters, epoch.number + 1, 0)[0].epoch
    assert (prepared.learner_slots == epoch.standby_slots)[is_cold].all()
    assert (prepared.learner_starts == epoch.standby_starts)[is_cold].all()
