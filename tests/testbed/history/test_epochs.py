"""Each check on epochs accepts a correct history and reports one defect in it."""

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.epoch import decode_epoch
from ridethrough.model.reports.status import Health, HistoryEntry
from ridethrough.testbed.history import records
from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.observation import describe_inventory, describe_pipeline
from ridethrough.testbed.history.outages import Membership, OutageTimeline
from tests.testbed.history.reference import (
    FIRST_EPOCH,
    INVENTORY,
    PIPELINE,
    START,
    make_epoch,
    make_history,
    make_result,
)

CRASH = records.FaultApplied(START + 2, "crash", "a", False, ("a/0", "a/1"))


def check_records(*extra_records):
    return check_history(make_history(make_result(START), *extra_records, window_count=40))


def list_promises(*extra_records):
    return [violation.promise for violation in check_records(*extra_records).violations]


def make_repair(time, detected_time=None):
    return make_epoch(FIRST_EPOCH, time, slots=(3, 2, 4, 5), down_slots=(0, 1), detected_time=detected_time)


def make_poll(time, placer, epoch, leader=0):
    health = Health(placer, epoch, leader, has_majority=True, is_ready=True, is_store_leader=False)
    return records.HealthPolled("recorder", time, placer, health)


def test_two_epochs_with_one_number_are_reported():
    second, fork = make_epoch(FIRST_EPOCH, START), make_epoch(FIRST_EPOCH, START, cause="fork")
    assert list_promises(second, make_epoch(second, START + 1)) == []
    assert list_promises(second, fork) == ["epoch_durability"]
    assert list_promises(second, make_epoch(fork, START + 1)) == ["epoch_durability"]


def test_an_epoch_that_skips_numbers_must_descend_from_the_acknowledged_one():
    def make_successor(previous):
        observed = make_epoch(previous, START + 1)
        return replace(observed, data=ENCODER.encode(replace(decode_epoch(observed.data), number=5000)))

    second, acknowledgement = make_epoch(FIRST_EPOCH, START), records.ChangeAcknowledged(START, "drain", 2, True, None)
    assert list_promises(second, acknowledgement, make_successor(second)) == []
    assert list_promises(second, acknowledgement, make_successor(FIRST_EPOCH)) == ["epoch_durability"]


def test_a_decreasing_epoch_number_is_reported():
    assert list_promises(make_epoch(FIRST_EPOCH, START), FIRST_EPOCH) == ["epoch_durability"]
    assert list_promises(make_poll(START, 1, 2), make_poll(START + 1, 1, 0), make_poll(START + 2, 1, 2)) == []
    assert list_promises(make_poll(START, 1, 2), make_poll(START + 2, 1, 1)) == ["epoch_durability"]


def test_a_restored_placer_may_report_no_epoch_but_not_the_backups():
    before = make_poll(START, 0, 68), records.HealthPolled("recorder", START + 1, 0, None)
    assert list_promises(*before, make_poll(START + 5, 0, 0), make_poll(START + 6, 0, 69)) == []
    assert list_promises(*before, make_poll(START + 5, 0, 3), make_poll(START + 6, 0, 69)) == ["epoch_durability"]


def test_a_leader_that_lacks_an_acknowledged_epoch_is_reported():
    acknowledgement = records.ChangeAcknowledged(START, "drain", 2, True, None)
    assert list_promises(acknowledgement, make_poll(START + 1, 0, 2)) == []
    assert list_promises(acknowledgement, make_poll(START + 1, 0, 1)) == ["epoch_durability"]


def test_an_acknowledged_epoch_contains_its_document():
    assert list_promises(records.ChangeAcknowledged(START, "deploy", 1, True, describe_pipeline(PIPELINE).digest)) == []
    assert list_promises(records.ChangeAcknowledged(START, "deploy", 1, True, b"other")) == ["epoch_durability"]


def test_placers_that_disagree_on_an_assignment_are_reported():
    polls = [records.StatusPolled(START, placer, 1, {"grid": bytes([placer])}, {}) for placer in range(2)]
    assert list_promises(*polls) == ["exactly_once"]


@pytest.mark.parametrize(
    ("slots", "down_slots", "expected"),
    [
        ((0, 4, 4, 5), (), []),
        ((5, 4, 4, 5), (), ["capacity"]),
        ((0, 2, 4, 4), (5,), ["capacity"]),
        ((0, 2, 4, 5), (0,), ["capacity"]),
    ],
)
def test_capacity_is_that_of_the_live_workers(slots, down_slots, expected):
    assert list_promises(make_epoch(FIRST_EPOCH, START + 5, slots, down_slots)) == expected


@pytest.mark.parametrize(("is_warm", "expected"), [(True, ["capacity"]), (False, [])])
def test_a_classifiers_standby_counts_if_it_runs(is_warm, expected):
    observation = make_epoch(FIRST_EPOCH, START + 5, (4, 4, 5, 0))
    fields = {"standby_slots": np.array([-1, -1, -1, 5]), "warm_standbys": np.array([False] * 3 + [is_warm])}
    data = ENCODER.encode(replace(decode_epoch(observation.data), **fields))
    assert list_promises(replace(observation, data=data)) == expected


def test_an_unrecorded_inventory_is_not_a_pass():
    history = [item for item in make_history(make_result(START)) if not isinstance(item, records.InventoryDefined)]
    assert [violation.promise for violation in check_history(history).violations] == ["history"]


def test_commit_time_is_measured_from_the_injection_and_from_the_detection():
    report = check_records(CRASH, make_repair(START + 5, detected_time=START + 3))
    assert report.violations == []
    assert (report.faults[0].commit_seconds, report.max_commit_seconds, report.epoch_count) == (3, 2, 2)


def test_a_late_or_missing_repair_is_reported():
    assert list_promises(CRASH) == ["failover"]
    assert list_promises(CRASH, make_epoch(FIRST_EPOCH, START + 3)) == ["failover"]
    assert list_promises(CRASH, make_repair(START + 13, detected_time=START + 12)) == ["failover"]
    assert list_promises(make_repair(START + 13, detected_time=START + 2)) == ["failover"]


def test_an_epoch_that_returns_operators_to_a_down_worker_is_reported():
    repair = make_repair(START + 3)
    assert list_promises(CRASH, repair, make_epoch(repair, START + 13)) == ["failover"]


def test_no_repair_is_needed_for_an_idle_worker_or_a_short_fault():
    assert list_promises(records.FaultApplied(START + 2, "crash", "worker:a/1", False, ("a/1",))) == []
    assert list_promises(CRASH, records.FaultApplied(START + 5, "restart", "a", True)) == []


@pytest.mark.parametrize(("down_placers", "expected"), [((0, 1, 2), []), ((0, 1), ["failover", "failover"])])
def test_time_without_a_majority_does_not_count(down_placers, expected):
    outage = records.FaultApplied(START + 1, "crash", "placers", False, (), down_placers, observer="host1")
    restart = records.FaultApplied(START + 20, "restart", "placers", True, observer="host1")
    assert list_promises(outage, CRASH, restart, make_repair(START + 25, detected_time=START + 3)) == expected


@pytest.mark.parametrize(
    ("down_placers", "cut_links", "has_majority"),
    [
        ((0, 2), ((0, 4), (1, 4), (2, 4), (3, 4)), False),
        ((4,), ((0, 2), (0, 3), (1, 2), (1, 3)), False),
        ((0,), ((0, 4), (1, 4), (2, 4), (3, 4)), True),
        ((0, 4), ((0, 4), (1, 4), (2, 4), (3, 4)), True),
        ((), ((0, 3), (0, 4), (1, 3), (1, 4), (2, 3), (2, 4)), True),
    ],
)
def test_late_repair_is_reported_if_cut_links_leave_a_majority(down_placers, cut_links, has_majority):
    heal = records.FaultApplied(START + 20, "heal", "placers", True, observer="host1")
    partition = records.FaultApplied(
        START + 1, "partition", "placers", False, (), down_placers, "host1", cut_placer_links=cut_links
    )
    promises = list_promises(partition, CRASH, heal, make_repair(START + 25, detected_time=START + 3))
    assert promises == (["failover", "failover"] if has_majority else [])
    promises = list_promises(partition, CRASH, heal, make_repair(START + 31, detected_time=START + 3))
    assert promises == ["failover", "failover"]


@pytest.mark.parametrize(("cut_links", "expected"), [(((3, 4),), True), (((2, 4), (3, 4)), False)])
def test_majority_needs_only_one_placer_that_is_linked_to_the_others(cut_links, expected):
    partition = records.FaultApplied(START, "partition", "placer:4", False, (), (0, 1), cut_placer_links=cut_links)
    assert OutageTimeline([partition], [], 5, 1).is_repairable(START + 1, START + 2) is expected


def test_no_repair_is_due_while_every_worker_is_down():
    workers = tuple(f"{cluster}/{index}" for cluster in "abc" for index in range(2))
    crash = records.FaultApplied(START + 2, "crash", "worker:all", False, workers)
    assert list_promises(crash) == []
    assert list_promises(crash, records.FaultApplied(START + 9, "restart", "c", True, workers[:4])) == ["failover"]


@pytest.mark.parametrize(("outage_time", "expected"), [(START + 1, []), (START + 12, ["failover"])])
def test_a_placer_with_a_lost_disk_counts_once_it_could_have_caught_up(outage_time, expected):
    faults = [
        records.FaultApplied(START, "crash", "placer:0", False, (), (0,)),
        records.FaultApplied(START + 0.5, "restart", "placer:0", True, has_lost_disk=True),
        records.FaultApplied(outage_time, "crash", "a", False, ("a/0", "a/1"), (1, 2)),
    ]
    assert list_promises(*faults) == expected


def test_a_placer_with_a_lost_disk_counts_as_soon_as_it_reports_ready():
    faults = [
        records.FaultApplied(START, "crash", "placer:0", False, (), (0,)),
        records.FaultApplied(START + 0.5, "restart", "placer:0", True, has_lost_disk=True),
        records.FaultApplied(START + 5, "crash", "a", False, ("a/0", "a/1"), (1, 2)),
    ]
    polls = make_poll(START - 1, 0, 1), records.HealthPolled("recorder", START + 0.2, 0, None)
    assert list_promises(*faults, *polls) == []
    assert list_promises(*faults, *polls, make_poll(START + 4, 0, 1)) == ["failover"]


@pytest.mark.parametrize(
    ("crashed_clusters", "absent_placers", "expected"), [("a", (0,), True), ("ab", (0,), False), ("ab", (), True)]
)
def test_restarted_placers_count_with_every_disk_or_most_clusters_relays(crashed_clusters, absent_placers, expected):
    workers = tuple(f"{name}/0" for name in crashed_clusters)
    faults = [
        records.FaultApplied(START, "crash", "power", False, workers, (0, 1)),
        records.FaultApplied(START + 1, "restart", "power", True, (), absent_placers),
    ]
    assert OutageTimeline(faults, [], 3, 6, 3).is_repairable(START + 2, START + 3) is expected


def make_subscriber_outage(start_time, end_time):
    return (
        records.FaultApplied(start_time, "pause", "subscriber:0", False, observer="host2", is_subscriber_down=True),
        records.FaultApplied(end_time, "resume", "subscriber:0", True, observer="host2"),
    )


@pytest.mark.parametrize(
    ("detected_s", "created_s", "expected"), [(3, 4, []), (3, 20, ["failover"] * 2), (19, 20, ["failover"])]
)
def test_an_epoch_that_a_cut_off_subscriber_receives_late_is_judged_by_its_own_times(detected_s, created_s, expected):
    repair = replace(make_repair(START + created_s, START + detected_s), time=START + 25.5)
    assert list_promises(*make_subscriber_outage(START + 1, START + 25), CRASH, repair) == expected


def test_an_epoch_that_the_subscriber_missed_may_have_been_the_repair():
    later = make_epoch(make_repair(START + 3), START + 24, slots=(3, 2, 4, 5), down_slots=(0, 1))
    assert list_promises(*make_subscriber_outage(START + 1, START + 25), CRASH, replace(later, time=START + 25.5)) == []


def test_a_missing_repair_is_reported_once_the_subscriber_has_returned():
    restart = records.FaultApplied(START + 20, "restart", "a", True)
    assert list_promises(*make_subscriber_outage(START + 1, START + 25), CRASH, restart) == ["failover"]
    assert list_promises(*make_subscriber_outage(START + 1, START + 99), CRASH, restart) == []


def make_outbound_partition(placers=(1, 2, 4)):
    """Return a partition from 1 to 25 s in which `placers` reach only each other."""
    cut_links = tuple((placer, peer) for placer in placers for peer in range(5) if peer not in placers)
    partition = records.FaultApplied(START + 1, "partition", "placers", False, observer="host1")
    return (
        replace(partition, cut_placer_links=cut_links, unobserved_placers=placers),
        records.FaultApplied(START + 25, "heal", "placers", True, observer="host1"),
    )


def make_listing(*observations):
    entries = []
    for observed in observations:
        epoch = decode_epoch(observed.data)
        digests = compute_digest(observed.data).hex(), epoch.previous_digest.hex()
        entries.append(HistoryEntry(epoch.number, *digests, epoch.cause, epoch.detected_ms, epoch.created_ms, [], 0, 0))
    return records.HistoryListed(START + 26, entries)


@pytest.mark.parametrize(
    ("detected_s", "created_s", "expected"),
    [(3, 4, []), (3, 11.4, []), (3, 11.6, ["failover"]), (3, 13.1, ["failover"] * 2), (25, 25.2, ["failover"])],
)
def test_an_epoch_of_an_unobserved_majority_is_judged_by_its_own_times(detected_s, created_s, expected):
    repair = replace(make_repair(START + created_s, START + detected_s), time=START + 25.5)
    assert list_promises(*make_outbound_partition(), CRASH, repair) == expected


def test_an_unobserved_majority_must_commit_a_repair_and_deliver_it_after_the_heal():
    assert list_promises(*make_outbound_partition(), CRASH) == ["failover"]
    restart = records.FaultApplied(START + 20, "restart", "a", True)
    assert list_promises(*make_outbound_partition(), CRASH, restart) == ["failover"]
    repair = replace(make_repair(START + 4), time=START + 34)
    assert list_promises(*make_outbound_partition(), CRASH, repair) == ["failover"]


def test_an_unobserved_minority_excuses_no_late_delivery():
    repair = replace(make_repair(START + 4), time=START + 13)
    assert list_promises(*make_outbound_partition((1, 2)), CRASH, repair) == ["failover"]


@pytest.mark.parametrize("outage", [make_outbound_partition(), make_subscriber_outage(START + 1, START + 25)])
@pytest.mark.parametrize(
    ("cause", "expected"),
    [
        ("failure: a", []),
        ("failure: b, a/0", []),
        ("failure: b and 1 more", []),
        ("failure: power-a", []),
        ("failure: power-b", ["failover"]),
        ("failure: a/1", ["failover"]),
        ("join: b/1", ["failover"]),
        ("rebalance", ["failover"]),
    ],
)
def test_a_missed_epoch_is_the_repair_only_if_its_cause_can_include_the_down_workers(outage, cause, expected):
    missed = make_epoch(FIRST_EPOCH, START + 3, cause=cause)
    later = replace(make_epoch(missed, START + 20, slots=(3, 2, 4, 5), down_slots=(0, 1)), time=START + 25.5)
    clusters = tuple(replace(item, domains=(f"power-{item.name}",)) for item in INVENTORY.clusters)
    inventory = describe_inventory(replace(INVENTORY, clusters=clusters))
    assert list_promises(inventory, *outage, CRASH, later, make_listing(missed, later)) == expected


@pytest.mark.parametrize(("created_s", "expected"), [(1.5, []), (13, ["failover"])])
def test_an_unobserved_move_to_a_down_worker_is_judged_at_its_creation(created_s, expected):
    crash = records.FaultApplied(START + 2, "crash", "worker:a/1", False, ("a/1",))
    move = replace(make_epoch(FIRST_EPOCH, START + created_s, slots=(1, 2, 4, 5)), time=START + 25.5)
    assert list_promises(*make_outbound_partition(), crash, move) == expected


def test_a_brief_subscriber_outage_does_not_restart_the_limit():
    outage = make_subscriber_outage(START + 9, START + 9.1)
    assert list_promises(*outage, CRASH, make_repair(START + 17, detected_time=START + 16)) == ["failover"]


@pytest.mark.parametrize(("commit_s", "expected"), [(12.9, []), (13.1, ["failover"])])
def test_periods_with_a_majority_add_up_although_the_detection_restarts(commit_s, expected):
    outage = records.FaultApplied(START + 9, "crash", "placers", False, (), (0, 1, 2), observer="host1")
    restart = records.FaultApplied(START + 10, "restart", "placers", True, observer="host1")
    assert list_promises(CRASH, outage, restart, make_repair(START + commit_s, detected_time=START + 12)) == expected


@pytest.mark.parametrize("offset_s", [-3600, -18, 0, 18, 3600])
@pytest.mark.parametrize(("delay_s", "expected"), [(1, []), (11, ["failover"])])
def test_a_constant_clock_offset_neither_hides_nor_causes_a_late_commit(offset_s, delay_s, expected):
    shift = records.FaultApplied(START, "shift_clock", "placer:leader", False)
    repair = make_repair(START + 20 + offset_s, detected_time=START + 20 + offset_s - delay_s)
    assert list_promises(shift, replace(repair, time=START + 20)) == expected


@pytest.mark.parametrize(("commit_s", "expected"), [(6, []), (16, ["failover"])])
def test_a_detection_before_a_clock_jump_is_timed_from_the_jump(commit_s, expected):
    shift = records.FaultApplied(START + 5, "shift_clock", "placer:leader", False)
    repair = make_repair(START + commit_s + 3600, detected_time=START + 4)
    assert list_promises(shift, replace(repair, time=START + commit_s)) == expected


def test_the_limit_from_the_injection_applies_while_a_clock_is_shifted():
    shift = records.FaultApplied(START, "shift_clock", "placer:leader", False)
    assert list_promises(shift, CRASH, make_repair(START + 13, detected_time=START + 99)) == ["failover"]


def test_the_parts_of_one_fault_on_several_hosts_are_merged():
    parts = [records.FaultApplied(START + 2, "crash", "a", False, (f"a/{host}",), (), str(host)) for host in range(2)]
    assert [fault.commit_seconds for fault in check_records(*parts, make_repair(START + 3)).faults] == [1]


@pytest.mark.parametrize(("down_placers", "expected"), [((0, 1), False), ((0, 3, 4), True)])
def test_only_members_count_towards_the_majority(down_placers, expected):
    pause = records.FaultApplied(START + 1, "pause", "placers", False, (), down_placers)
    outages = OutageTimeline([pause], [], 5, 1, memberships=[Membership(START, {0, 1, 2})])
    assert outages.is_repairable(START + 2, START + 3) is expected
