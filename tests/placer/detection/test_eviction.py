import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.data_paths import PathVerifier
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.eviction import EvictionPolicy
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.transport.node import Instant
from tests.epochs import RecordingNetwork, make_state


@pytest.mark.parametrize(
    ("is_domain_whole", "expected_cause"), [(True, CauseKind.FAILURE), (False, CauseKind.EVACUATION)]
)
def test_a_failed_power_domain_does_not_evict_the_rest_of_a_region_with_one_late_worker(
    is_domain_whole, expected_cause
):
    _, inventory = make_grid_workload(source_count=200, operator_count=60, cluster_count=60, machines=3)
    state, now = make_state(inventory=inventory), Instant(10.0, 1000.0)
    power, region = (state.list_members(inventory.find_clusters(name)) for name in ("power-1", "region-04"))
    assert len(region - power) == 3 and len(region & power) == 12
    detector = FailureDetector(PlacerSettings(), RecordingNetwork().connect)
    detector.set_epoch(state.epoch, now)
    repair = MembershipChange(failed=power if is_domain_whole else power & region)
    policy, late = EvictionPolicy(detector, PathVerifier(detector)), frozenset({min(region - power)})
    change = policy.extend_repair(state, repair, late, now)
    assert (change.cause, change.failed) == (expected_cause, power if is_domain_whole else region)
