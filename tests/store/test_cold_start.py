"""Enumerates every five-member state after one acknowledged write, and asks which logs Raft could elect."""

import itertools

import pytest

from ridethrough.store.cold_start import DiskReport, plan_cold_start, select_voters
from ridethrough.store.history import LogHistory, TermRange, find_position

CURRENT, OLD = (2, 11), (2, 10)
# Position and seal of a member that acknowledged the write.
DISKS = {"intact": (CURRENT, True), "empty": (None, False), "copied": (OLD, False), "rolled-back": (OLD, True)}


def enumerate_states():
    """Yield the disks, the members' availability, and the positions of all members that would vote."""
    for acknowledging in itertools.combinations(range(5), 3):
        for disk_names in itertools.product(DISKS, repeat=3):
            if "intact" not in disk_names:
                continue
            disks = dict.fromkeys(range(5), (OLD, True)) | dict(
                zip(acknowledging, map(DISKS.get, disk_names), strict=True)
            )
            for modes in itertools.product(["absent", "stopped", "running"], repeat=5):
                running = [index for index in range(5) if modes[index] == "running"]
                if len(running) >= 3 or any(i in acknowledging and disks[i][0] != CURRENT for i in running):
                    continue
                reports = [DiskReport(index, *disks[index]) for index in range(5) if modes[index] == "stopped"]
                selected = select_voters(reports, len(running), 5, has_timed_out=True)
                yield disk_names, modes, [disks[index][0] for index in (*running, *selected)]


def test_write_is_lost_only_by_an_undetectable_rollback_while_members_are_absent():
    unsafe_count = 0
    for disk_names, modes, positions in enumerate_states():
        if positions.count(OLD) >= 3:
            unsafe_count += 1
            assert "rolled-back" in disk_names
            assert modes.count("absent") + sum(name != "intact" for name in disk_names) >= 3
        if modes.count("absent") + disk_names.count("empty") + disk_names.count("copied") <= 2:
            assert len(positions) >= 3
    assert unsafe_count > 0


def test_absent_members_are_waited_for_until_the_timeout():
    reports = [DiskReport(index, CURRENT, True) for index in range(5)]
    assert select_voters(reports[:4], 0, 5, has_timed_out=False) == set()
    assert select_voters(reports[:4], 0, 5, has_timed_out=True) == {0, 1, 2, 3}
    assert select_voters(reports, 0, 5, has_timed_out=False) == {0, 1, 2, 3, 4}


def test_members_that_join_starting_members_never_form_a_quorum_without_the_write():
    """Members 0, 1 and 2 acknowledged the write. Up to two members were selected earlier and lost their partners."""
    quorum_count = 0
    for disk_names in itertools.product(DISKS, repeat=3):
        disks = [*map(DISKS.get, disk_names), (OLD, True), (OLD, True)]
        for modes in itertools.product(["absent", "stopped", "starting"], repeat=5):
            starting = {index for index in range(5) if modes[index] == "starting"}
            if "intact" not in disk_names or len(starting) > 2 or any(disks[index][0] is None for index in starting):
                continue
            reports = [DiskReport(i, *disks[i], i in starting) for i in range(5) if modes[i] != "absent"]
            positions = [disks[index][0] for index in starting | select_voters(reports, 0, 5, has_timed_out=True)]
            if positions.count(OLD) >= 3:
                assert "rolled-back" in disk_names
                assert modes.count("absent") + sum(name != "intact" for name in disk_names) >= 3
            if "absent" not in modes:
                assert len(positions) >= 3
                quorum_count += 1
    assert quorum_count > 0


def create_disk(cluster_id, *term_ranges, commit_index=None, is_sealed=True):
    """Return the fields of a `DiskReport` for a log, all of whose entries are committed by default."""
    term_ranges = tuple(TermRange(*term_range) for term_range in [(1, 1, 5), *term_ranges])
    position = (term_ranges[-1].term, term_ranges[-1].last_index)
    history = LogHistory(cluster_id, term_ranges, find_position(term_ranges, commit_index or position[1]))
    return {"position": position, "is_sealed": is_sealed, "history": history}


def create_reports(disks, modes):
    return [
        DiskReport(index, **disk, is_starting=mode == "starting", is_running=mode == "running")
        for index, (disk, mode) in enumerate(zip(disks, modes, strict=True))
        if mode != "absent"
    ]


def list_voters(reports):
    """Return the reports of the members whose etcd runs once each stopped member has followed its own plan."""
    return [
        report
        for report in reports
        if report.is_starting
        or report.is_running
        or report.index in plan_cold_start(reports, report.index, 5, has_timed_out=True).voter_indices
    ]


def list_electable_positions(voters):
    return {
        candidate.position
        for candidate in voters
        if sum(
            voter.history.cluster_id == candidate.history.cluster_id and voter.position <= candidate.position
            for voter in voters
        )
        >= 3
    }


ABANDONED_DISKS = {
    "restore-later-term": create_disk(8, (900, 6, 600)),
    "restore-same-term": create_disk(8, (2, 6, 10), (500, 11, 600)),
    "restore-earlier-term": create_disk(8, (2, 6, 8)),
    "rollback-later-term-longer": create_disk(7, (2, 6, 12), (900, 13, 600)),
    "rollback-later-term-shorter": create_disk(7, (2, 6, 12), (900, 13, 15)),
    "rollback-earlier-term-longer": create_disk(7, (2, 6, 600)),
    "rollback-earlier-term-shorter": create_disk(7, (2, 6, 12)),
}


@pytest.mark.parametrize("abandoned_name", ABANDONED_DISKS)
def test_abandoned_history_is_never_elected(abandoned_name):
    """Three members acknowledged entry 21 of the current history. The other two may hold an abandoned history."""
    abandoned = ABANDONED_DISKS[abandoned_name]
    disks = {
        "current": create_disk(7, (2, 6, 10), (500, 11, 21), commit_index=20),
        "lagging": create_disk(7, (2, 6, 10), (500, 11, 20)),
        "ancestor": create_disk(7, (2, 6, 11), commit_index=10),
        "abandoned": abandoned,
        "copied": create_disk(7, (2, 6, 10), is_sealed=False),
        "copied-abandoned": abandoned | {"is_sealed": False},
        "bootstrapped": create_disk(9),
        "empty": {"position": None, "is_sealed": False},
    }

    def enumerate_members(count, intact_names, damaged_names):
        states = [*itertools.product(intact_names, ["stopped", "starting", "running"]), (intact_names[0], "absent")]
        return itertools.combinations_with_replacement(states + [(name, "stopped") for name in damaged_names], count)

    elected_count = 0
    for acknowledging, others in itertools.product(
        enumerate_members(3, ["current"], ["copied", "copied-abandoned", "bootstrapped", "empty"]),
        enumerate_members(2, ["current", "lagging", "ancestor", "abandoned"], ["copied-abandoned"]),
    ):
        names, modes = zip(*acknowledging, *others, strict=True)
        if "current" not in names[:3] or modes.count("starting") + modes.count("running") >= 3:
            continue
        positions = list_electable_positions(list_voters(create_reports(map(disks.get, names), modes)))
        assert positions <= {disks["current"]["position"]}, (names, modes)
        present = [(name, mode) for name, mode in (*acknowledging, *others) if mode != "absent"]
        intact_count = sum(name in ("current", "lagging", "ancestor") for name, _ in present)
        is_abandoned_running = any(name == "abandoned" and mode != "stopped" for name, mode in present)
        if intact_count >= 3 and not (is_abandoned_running and abandoned_name.startswith("rollback-later")):
            assert positions, (names, modes)
            elected_count += "abandoned" in names
    assert elected_count > 0


def test_uncommitted_entries_and_earlier_releases_do_not_change_the_selection():
    disks = [
        create_disk(7, (2, 6, 10), (500, 11, 21), commit_index=20),
        create_disk(7, (2, 6, 30), commit_index=10),
        create_disk(7, (2, 6, 10), (300, 11, 11), commit_index=9),
        create_disk(7, (2, 6, 8), is_sealed=False),
        {"position": (500, 21), "is_sealed": True},
        {"position": (2, 9), "is_sealed": True},
        {"position": None, "is_sealed": False},
    ]
    for present_count, has_timed_out in itertools.product([3, 4, 5], [False, True]):
        for present_disks in itertools.combinations_with_replacement(disks, present_count):
            reports = create_reports(present_disks, ["stopped"] * present_count)
            for index in range(present_count):
                plan = plan_cold_start(reports, index, 5, has_timed_out)
                assert plan.voter_indices == select_voters(reports, 0, 5, has_timed_out)
                assert not plan.conflicting_indices


@pytest.mark.parametrize(
    ("first_disk", "first_mode", "expected_cluster_id"),
    [
        (create_disk(1), "stopped", 3),
        (create_disk(1), "starting", 1),
        ({"position": (1, 5), "is_sealed": True}, "stopped", 0),
    ],
    ids=["greatest", "starting", "earlier-release"],
)
def test_quorum_of_founders_agrees_on_a_cluster_id(first_disk, first_mode, expected_cluster_id):
    reports = create_reports([first_disk, create_disk(3), create_disk(2)], [first_mode, "stopped", "stopped"])
    for index in range(3):
        plan = plan_cold_start(reports, index, 5, has_timed_out=True)
        assert (plan.voter_indices, plan.cluster_id) == ({0, 1, 2}, expected_cluster_id)


@pytest.mark.parametrize("previous_mode", ["stopped", "starting", "running"])
@pytest.mark.parametrize(("founder_count", "expected_indices"), [(1, set()), (2, set()), (3, {2, 3, 4})])
def test_founders_never_complete_a_quorum_of_the_previous_cluster(previous_mode, founder_count, expected_indices):
    disks = [create_disk(99, (2, 6, 10))] * 2 + [create_disk(1 + index) for index in range(founder_count)]
    reports = create_reports(disks, [previous_mode] * 2 + ["stopped"] * founder_count)
    assert not plan_cold_start(reports, 0, 5, has_timed_out=True).voter_indices
    plan = plan_cold_start(reports, 2, 5, has_timed_out=True)
    assert plan.voter_indices == expected_indices
    assert plan.cluster_id != 99
