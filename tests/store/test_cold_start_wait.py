"""Member 2 of five decides when it has waited long enough. The timeout is 3 s."""

import pytest
from msgspec.structs import replace

from ridethrough.store.cold_start import DiskReport, WaitProgress
from ridethrough.store.cold_start_wait import PROGRESS_LIFETIME, ColdStartWait
from ridethrough.store.config import EtcdConfig, EtcdMember

MEMBERS = [EtcdMember(f"m{index}", f"http://127.0.0.1:1{index}", f"http://127.0.0.1:2{index}") for index in range(5)]
POSITION, LATER_POSITION = (2, 10), (2, 11)
LOCAL_REPORT = DiskReport(2, POSITION, True)
PEERS = [DiskReport(index, POSITION, True) for index in (0, 1)]


def make_wait():
    return ColdStartWait(EtcdConfig(MEMBERS, 2))


def find_start_time(wait, peers, start=0, end=10, local_report=LOCAL_REPORT):
    for now in (step / 8 for step in range(8 * start, 8 * end + 1)):
        for index in (0, 1, 3, 4):
            wait.record_probe(index, now)
        for peer in peers:
            wait.record_report(peer, now)
        if wait.evaluate_reports(local_report, now):
            return now
    return None


def test_loading_members_advance_the_wait_but_neither_start_nor_complete_a_quorum():
    wait = make_wait()
    assert find_start_time(wait, PEERS, 0, 4, replace(LOCAL_REPORT, is_loading=True)) is None
    assert find_start_time(wait, [PEERS[0], replace(PEERS[1], is_loading=True)], 4, 8) is None
    assert find_start_time(wait, PEERS, 8) == 8


@pytest.mark.parametrize(("position", "expected_time"), [(POSITION, 3), (LATER_POSITION, 6)])
def test_member_that_never_finishes_loading_delays_a_start_only_if_its_log_is_more_recent(position, expected_time):
    assert find_start_time(make_wait(), [*PEERS, DiskReport(3, position, True, is_loading=True)]) == expected_time


@pytest.mark.parametrize(("gap", "remaining_seconds"), [(5, 1), (int(PROGRESS_LIFETIME), 3)])
def test_interrupted_wait_continues_until_its_progress_expires(gap, remaining_seconds):
    wait = make_wait()
    assert find_start_time(wait, PEERS, 0, 2) is None
    assert find_start_time(wait, PEERS, 2 + gap, 60) == 2 + gap + remaining_seconds


def test_wait_is_repeated_after_a_quorum():
    wait = make_wait()
    assert find_start_time(wait, PEERS) == 3
    wait.record_quorum()
    assert find_start_time(wait, PEERS, 4) == 7


@pytest.mark.parametrize(("position", "expected_time"), [(POSITION, 1), (LATER_POSITION, 3)])
def test_progress_of_a_peer_counts_unless_its_most_recent_log_has_left(position, expected_time):
    peers = [PEERS[0], replace(PEERS[1], progress=WaitProgress(2000, position))]
    assert find_start_time(make_wait(), peers) == expected_time


def test_progress_of_an_interrupted_wait_is_not_passed_on():
    """Two members would otherwise renew it for each other indefinitely."""
    wait, progress = make_wait(), WaitProgress(2000, POSITION)
    wait.record_report(replace(PEERS[0], progress=progress), 0)
    assert wait.annotate_report(LOCAL_REPORT, 0).progress == WaitProgress()
    wait.record_report(replace(PEERS[0], progress=progress, waited_ms=2000), 0)
    assert wait.annotate_report(LOCAL_REPORT, 0) == replace(LOCAL_REPORT, progress=progress)


def test_member_probes_its_peers_again_after_a_pause():
    wait = make_wait()
    assert find_start_time(wait, PEERS) == 3
    for peer in PEERS:
        wait.record_report(peer, 10)
    assert wait.evaluate_reports(LOCAL_REPORT, 10) is None
    assert find_start_time(wait, PEERS, 10) == 10
