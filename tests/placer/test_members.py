"""The order of the steps that change the set of placers."""

from types import SimpleNamespace

import pytest

from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.placer.members import PlacerMembers

CURRENT = PlacerSet(tuple(Placer(index, f"host{index}:1", f"http://host{index}:2") for index in range(3)))


@pytest.mark.parametrize(("host", "expected"), [("host2", "placers: remove 2"), ("host3", "placers: add 3")])
def test_a_member_whose_address_its_successor_has_is_removed_first_despite_a_recent_heartbeat(host, expected):
    report = SimpleNamespace(generation=1, voter_indices=(0, 1, 2), state="voter", has_quorum=True)
    evidence = SimpleNamespace(report=report, is_verified=True, describe_missing_copies=lambda *_: None)
    members = PlacerMembers(SimpleNamespace(get_placer_set=lambda: CURRENT), evidence)
    for index in range(4):
        store = report if index < 3 else None
        heartbeat = SimpleNamespace(index=index, store=store, is_verified=True, member_placers=(0, 1, 2))
        members.record_heartbeat(heartbeat, 0.0)
    target = (*CURRENT.members[:2], Placer(3, f"{host}:1", f"http://{host}:2"))
    assert members.select_step(SimpleNamespace(placers=CURRENT, number=1), target, 0.5).cause.startswith(expected)
