"""Member 2 of five decides when it has waited long enough. The timeout is 3 s."""

import pytest
from msgspec.structs import replace

from ridethrough.store.cold_start import DiskReport
from ridethrough.store.cold_start_wait import ColdStartWait
from ridethrough.store.config import EtcdConfig, EtcdMember

MEMBERS = [EtcdMember(f"m{index}", f"http://127.0.0.1:1{index}", f"http://127.0.0.1:2{index}") for index in range(5)]
READY = [DiskReport(index, (2, 10), True) for index in range(5)]
LOADING = [replace(report, is_loading=True) for report in READY]


@pytest.fixture
def wait():
    return ColdStartWait(EtcdConfig(MEMBERS, 2))


def find_start_time(wait, reports, start, end=30):
    for now in (step / 8 for step in range(8 * start, 8 * end + 1)):
        for index in range(5):
            wait.record_probe(index)
        for report in reports:
            wait.record_report(report, now)
        if wait.evaluate_reports(reports[2], now):
            return now
    return None


@pytest.mark.parametrize(("load_seconds", "expected_time"), [(1, 3), (5, 5)])
def test_wait_overlaps_the_load(wait, load_seconds, expected_time):
    assert find_start_time(wait, LOADING[:3], 0, load_seconds) is None
    assert find_start_time(wait, READY[:3], load_seconds) == expected_time


@pytest.mark.parametrize("reports", [[LOADING[0], *READY[1:3]], [*READY[:2], LOADING[2]]])
def test_loading_member_completes_no_quorum(wait, reports):
    assert find_start_time(wait, reports, 0) is None


@pytest.mark.parametrize("later_reports", [[LOADING[3]], []], ids=["responding", "silent"])
def test_peer_that_is_still_loading_gets_one_whole_timeout(wait, later_reports):
    assert find_start_time(wait, LOADING[:4], 0, 5) is None
    assert find_start_time(wait, READY[:3] + later_reports, 5) == 8


def test_wait_omits_a_compilation(wait):
    assert find_start_time(wait, LOADING[:3], 0, 1) is None
    assert find_start_time(wait, READY[:3], 20) == 22


@pytest.mark.parametrize(
    ("position", "refusal_time", "is_start_expected"),
    [((2, 10), 0.5, True), ((2, 10), 0.4, False), ((2, 12), 0.5, False)],
)
def test_member_replaces_a_crashed_starting_peer_unless_that_had_the_latest_log(
    wait, position, refusal_time, is_start_expected
):
    for index, peer_position in {0: (2, 11), 1: (2, 11), 3: position}.items():
        wait.record_report(DiskReport(index, peer_position, True, is_starting=True, compared_position=(2, 11)), 0)
    for index in range(5):
        wait.record_probe(index)
    wait.record_refusal(3, refusal_time)
    assert (wait.evaluate_reports(READY[2], refusal_time) is not None) == is_start_expected


def test_silent_starting_peer_is_not_replaced_if_only_one_other_has_the_latest_log(wait):
    """If the peer is merely slow, three of the four members could elect a leader without that log."""
    for index, position in {0: (2, 11), 1: (2, 10), 3: (2, 10)}.items():
        wait.record_report(DiskReport(index, position, True, is_starting=True, compared_position=(2, 11)), 0)
    for index in range(5):
        wait.record_probe(index)
    wait.record_refusal(3, 1)
    assert wait.evaluate_reports(READY[2], 1) is None


def test_probes_during_the_load_count_towards_the_probe_timeout(wait):
    for index in (0, 1):
        wait.record_report(replace(READY[index], is_starting=True, compared_position=(2, 10)), 0)
    steps = [(LOADING[2], 0), (LOADING[2], 0.75), (READY[2], 1), (READY[2], 1.25)]
    assert [wait.evaluate_reports(*step) is not None for step in steps] == [False, False, False, True]
