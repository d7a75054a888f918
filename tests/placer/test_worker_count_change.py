import pytest

from ridethrough.placer.detection.membership import MembershipChange
from tests.epochs import apply_change, make_state
from tests.placer.planning.test_proposal import make_workload


@pytest.mark.parametrize("worker_count", [2, 8])
def test_a_failure_is_repaired_after_workers_per_cluster_has_changed(worker_count):
    state = make_state(*make_workload(0, utilization=0.4))
    cluster = next(index for index in range(10) if index not in state.main_domain)
    incarnation = state.epoch.incarnations.item(state.epoch.slot_offsets[cluster])
    epoch = apply_change(state, MembershipChange([incarnation]), workers_per_cluster=worker_count).epoch
    assert epoch.cause == f"failure: {epoch.cluster_names[cluster]}/0"
    assert len(epoch.incarnations) == 10 * worker_count and epoch.find_slot(incarnation) is None
    is_inherited = epoch.fallback_slots >= 0
    expected_clusters = state.epoch.find_clusters(state.epoch.fallback_slots[is_inherited])
    assert is_inherited.any() and (epoch.find_clusters(epoch.fallback_slots[is_inherited]) == expected_clusters).all()
