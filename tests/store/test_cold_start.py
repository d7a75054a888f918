"""Enumerates every five-member state after one acknowledged write, and asks which logs Raft could elect."""

import itertools

from ridethrough.store.cold_start import DiskReport, select_voters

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
