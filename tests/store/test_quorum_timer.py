import pytest

from ridethrough.model.placers import BootstrapMember, StoreReport
from ridethrough.store.etcd.recovery import ClusterView, QuorumTimer


def create_view(heard_count, has_quorum):
    report = StoreReport("voter", has_quorum, generation=2, member_indices=(0, 1, 2))
    return ClusterView(0, dict.fromkeys(range(heard_count), report))


@pytest.mark.parametrize(("heard_count", "expected"), [(3, True), (2, False), (1, False)])
def test_disks_are_suspected_only_if_the_same_placers_were_heard_throughout(heard_count, expected):
    timer = QuorumTimer(create_view(2, True), 0.0)
    for now in (1.0, 10.0):
        timer.record_view(create_view(3, True), now)
    timer.record_view(create_view(heard_count, False), 11.0)
    timer.record_view(create_view(3, False), 16.0)
    assert timer.suspects_disks is expected


@pytest.mark.parametrize(("state", "expected_time"), [("waiting", 1.0), ("stopped", 30.0)])
def test_bootstrap_members_without_a_quorum_start_again_with_a_placer_that_has_returned(state, expected_time):
    bootstrap_members = BootstrapMember(0, 1, ""), BootstrapMember(1, 2, "")
    starting = StoreReport("starting", generation=2, bootstrap_members=bootstrap_members, member_indices=(0, 1, 2))
    timer = QuorumTimer(view := ClusterView(0, {0: starting, 1: starting, 2: StoreReport(state, nonce=3)}), 0.0)
    for now in (1.0, 30.0):
        timer.record_view(view, now)
    assert timer.viable_time == expected_time


@pytest.mark.parametrize(("period", "is_accumulated"), [(4, True), (60, False)])
def test_outages_of_3_seconds_add_up_unless_the_quorum_lasts_between_them(period, is_accumulated):
    timer, peak = QuorumTimer(create_view(3, True), 0.0), 0.0
    for now in range(1, 200):
        timer.record_view(create_view(3, has_quorum=now % period not in (1, 2, 3)), now)
        peak = max(peak, timer.outage_seconds)
    assert (peak > 5) is is_accumulated
    timer.record_view(create_view(2, False), 200.0)
    assert timer.outage_seconds == 0


@pytest.mark.parametrize(
    ("state", "generation", "expected"),
    [("starting", 3, True), ("voter", 2, True), ("stopped", 2, True), ("stopped", 0, False), ("waiting", 2, False)],
)
def test_bootstrap_members_wait_for_a_member_that_is_leaving_their_last_generation(state, generation, expected):
    waiting = StoreReport("waiting", generation=2, member_indices=(0, 1, 2))
    view = ClusterView(0, {0: waiting, 1: waiting, 2: StoreReport(state, generation=generation)})
    assert view.expects_more_bootstrap_members() is expected


def test_a_sole_member_s_outages_do_not_add_up():
    views = [ClusterView(0, {0: StoreReport("voter", flag, member_indices=(0,))}) for flag in (True, False)]
    timer = QuorumTimer(views[0], 0.0)
    for now in range(1, 20):
        timer.record_view(views[now % 4 > 0], now)
    assert timer.outage_seconds == 0 and not timer.suspects_disks


@pytest.mark.parametrize(("voter_indices", "expected"), [((0,), True), ((0, 1, 2), False), ((), False)])
def test_a_single_placer_is_the_sole_voter_only_if_etcd_has_no_other(voter_indices, expected):
    report = StoreReport("voter", member_indices=(0,), voter_indices=voter_indices)
    assert ClusterView(0, {0: report}).is_sole_voter() is expected
