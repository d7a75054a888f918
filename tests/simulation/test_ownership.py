"""Senders move, split and repeat readings among owners that crash, pause and are cut off."""

from collections import Counter
from itertools import product

import pytest

from tests.simulation import senders
from tests.simulation.claimants import run_cluster
from tests.simulation.faults import FaultInjector
from tests.simulation.link_faults import measure_lost_coverage
from tests.simulation.schedule import OWNERSHIP_MODES, RECEIVER_FAULTS, Fault, Schedule, draw_ownership_schedule
from tests.simulation.test_schedules import check_schedule
from tests.simulation.workload import MAIN_PIPELINE

SEEDS_PER_TEST = 10
WARMUP_SECONDS = 3.0  # for the first claims, and for the largest lead of a sender


@pytest.mark.parametrize("first_seed", range(0, 40, SEEDS_PER_TEST))
def test_no_covered_window_lacks_or_repeats_an_acknowledged_reading(first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        check_schedule(draw_ownership_schedule(seed))


@pytest.mark.parametrize(
    ("seed", "retry_timeout"),
    [
        *((seed, 0.1) for seed in (14, 18, 40, 59, 113, 128, 143, 147, 261, 301, 411, 421)),
        *((seed, 0.04) for seed in (40, 59, 113, 143, 147, 261, 301, 411, 421)),
    ],
)
def test_a_schedule_that_has_found_a_defect_violates_no_promise(monkeypatch, seed, retry_timeout):
    """Retries draw random numbers, so a seed reproduces its defect only with the `retry_timeout` that found it."""
    monkeypatch.setattr(senders, "RETRY_TIMEOUT", retry_timeout)
    check_schedule(draw_ownership_schedule(seed))


def test_the_first_40_schedules_have_every_mode_and_every_fault_of_a_receiver():
    schedules = list(map(draw_ownership_schedule, range(40)))
    actions = Counter(fault.action for item in schedules for fault in item.faults if fault.target == "producers")
    assert actions.keys() == set(RECEIVER_FAULTS)
    assert {schedule.producer_mode for schedule in schedules} == set(OWNERSHIP_MODES)


@pytest.mark.parametrize(
    "mode",
    [
        *("single", "split", "redundant"),
        *("gateway", "redundant_gateways", "balanced_gateways", "three_gateways", "standalone_gateways"),
    ],
)
def test_without_a_fault_every_source_is_covered_that_has_one_producer_or_is_split_over_http(mode):
    def measure_loss(cluster):
        cluster.scheduler.run_for(WARMUP_SECONDS)
        assert measure_lost_coverage(cluster, 6.0) == 0  # includes the rebalance of the shards

    for seed in range(2):
        check_schedule(Schedule(seed, producer_mode=mode, has_producer_ids=seed % 2 == 1), measure_loss)


@pytest.mark.parametrize("action", ["kill_hosts", "cut_power", "pause_hosts", "isolate_hosts"])
def test_the_failure_and_return_of_a_domain_with_its_gateway_lose_no_coverage(action):
    def fail_domain(cluster):
        cluster.scheduler.run_for(8.0 + seed / 3)
        FaultInjector(cluster).schedule_fault(Fault(action, 0.0, 2.0, cluster.hosts_by_cluster[f"c{seed}"]))
        assert measure_lost_coverage(cluster, 8.0) == 0

    fields = {"cluster_sizes": (1, 1, 1), "window_ms": 1000, "deadline_ms": 1000, "producer_mode": "three_gateways"}
    for seed in range(3):
        check_schedule(Schedule(seed, **fields), fail_domain)


@pytest.mark.parametrize("mode", ["balanced_gateways", "three_gateways"])
def test_a_partition_between_two_members_loses_no_coverage_and_needs_no_epoch(mode):
    def cut_gateways(cluster):
        cluster.scheduler.run_for(8.0 + seed / 3)
        first, second = cluster.receivers[:2]
        epoch_number, routes = cluster.monitor.head.number, [(first, second), (second, first)]
        cluster.network.block_routes(routes)
        assert measure_lost_coverage(cluster, 4.0) == 0
        cluster.network.unblock_routes(routes)
        assert measure_lost_coverage(cluster, 4.0) == 0
        assert cluster.monitor.head.number == epoch_number

    for seed in range(2):
        fields = {"cluster_sizes": (1, 1, 1), "window_ms": 1000, "deadline_ms": 1000, "producer_mode": mode}
        check_schedule(Schedule(seed, **fields), cut_gateways)


def find_source_without_owner(cluster, host):
    shards = cluster.monitor.head.find_ownership(MAIN_PIPELINE).shards
    shard = next(item for item in shards if host.process.node.membership.owner not in item.owners)
    return f"sub-{shard.sources.min()}"


@pytest.mark.parametrize("are_gateways_connected", [False, True])
def test_only_one_side_of_a_partition_acknowledges_a_source_although_the_relays_renew_its_former_owners_leases(
    monkeypatch, are_gateways_connected
):
    answering_hosts, accepted_rows, record_response = set(), set(), senders.Sender.record_response

    def isolate_placers(cluster):
        def record_answer(sender, process, rows, response):
            if response.is_answered and (own_rows := {row for row in rows if row.source == source}):
                answering_hosts.add(process.host.name)
                accepted_rows.update(own_rows - response.refused)
            record_response(sender, process, rows, response)

        cluster.scheduler.run_for(WARMUP_SECONDS)
        successor, *former_owners = cluster.receivers
        source = find_source_without_owner(cluster, successor)
        minority = [*cluster.placers, *([] if are_gateways_connected else cluster.hosts_by_cluster["c0"])]
        majority = [host for host in (*cluster.workers, *former_owners) if host not in minority]
        cluster.network.block_routes(routes := [*product(minority, majority), *product(majority, minority)])
        cluster.scheduler.run_for(3.0)  # beyond the takeover and the lease
        with monkeypatch.context() as patches:
            patches.setattr(senders.Sender, "record_response", record_answer)
            cluster.scheduler.run_for(3.0)  # beyond `max_lead_ms`
        cluster.network.unblock_routes(routes)

    check_schedule(Schedule(0, cluster_sizes=(1,) * 5, producer_mode="three_gateways"), isolate_placers)
    assert answering_hosts == {"gateway-0"} and accepted_rows


def test_members_that_reach_each_other_lose_no_coverage_without_placers():
    def crash_placers(cluster):
        cluster.scheduler.run_for(WARMUP_SECONDS)
        for host in cluster.placers:
            cluster.network.crash_process(host, loses_power=True)
        assert measure_lost_coverage(cluster, 3.0) == 0
        for host in cluster.placers:
            cluster.network.start_process(host)

    check_schedule(Schedule(0, cluster_sizes=(1, 1, 1), producer_mode="three_gateways"), crash_placers)


def test_a_member_that_is_heard_but_has_no_lease_is_replaced():
    def cut_answers(cluster):
        cluster.scheduler.run_for(8.0)
        routes = [(host, cluster.receivers[0]) for host in (*cluster.placers, *cluster.workers)]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(2.5)
        assert measure_lost_coverage(cluster, 3.0) == 0
        cluster.network.unblock_routes(routes)

    check_schedule(Schedule(0, cluster_sizes=(1, 1, 1), producer_mode="three_gateways"), cut_answers)


def test_a_source_whose_claim_was_pending_when_an_update_removed_it_is_claimed_once_it_returns():
    with run_cluster() as cluster:
        producer = cluster.open_producer()
        routes = [(producer.host, placer) for placer in cluster.placers]
        cluster.network.block_routes(routes)
        assert producer.send([0]).accepted == 1
        cluster.deploy_version(3)
        cluster.network.unblock_routes(routes)
        cluster.run_for(0.5)
        cluster.deploy_version(0)
        cluster.run_for(0.5)
        assert producer.send([0]).accepted == 1
        cluster.run_for(1.0)
        assert cluster.list_owned_sources(producer) == [0]
