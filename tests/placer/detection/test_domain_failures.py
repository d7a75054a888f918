"""When the failure of a whole domain waits for other silent clusters."""

import pytest

from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.planning.preparation import prepare_repair
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.transport.node import Instant
from tests.epochs import RecordingLink, RecordingNetwork, list_identities, make_state

WORKLOAD = make_grid_workload(source_count=200, operator_count=120, cluster_count=60, machines=1)


@pytest.mark.parametrize(
    ("clusters", "is_expected_settled"),
    [([12, 13, 24, 25, 36, 37, 48, 49], True), ([12, 16, 20, 23], False)],
    ids=["scattered", "in_one_domain"],
)
def test_a_failed_domain_waits_only_for_what_may_be_the_failure_of_a_second(clusters, is_expected_settled):
    state, now = make_state(*WORKLOAD), Instant(0.0, 1000.0)
    detector = FailureDetector(PlacerSettings(), RecordingNetwork().connect)
    detector.set_epoch(state.epoch, now)
    for identity in list_identities(WORKLOAD[1]):
        detector.register_worker(RecordingLink(), identity, now)
    agreed = state.list_members(state.domain_clusters["power-0"])
    for incarnation in agreed | state.list_members(clusters):
        detector.handle_close(detector.get_link(incarnation), now)
    assert detector.is_settled(agreed, is_domain=True) == is_expected_settled
    assert not detector.is_settled(agreed)


def test_the_repair_of_the_main_output_s_domain_is_prepared_first():
    state = make_state(*WORKLOAD)
    state.domains.sort(key=lambda clusters, main_domain=state.main_domain: clusters == main_domain)
    prepare_repair(state, PlacerSettings(), 0)
    assert state.prepared_failures == {state.list_members(state.main_domain)}
