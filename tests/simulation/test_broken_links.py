"""Coverage during partial partitions and packet loss, while the fault lasts and through its heal."""

import math
from itertools import permutations

import pytest

from ridethrough.client.subscriber.output_links import RENEWAL_INTERVAL
from ridethrough.placer.api.liveness import build_liveness_status
from ridethrough.placer.api.requests import create_drain_request
from ridethrough.transport.delivery.forwarders import ForwarderMap
from tests.simulation.link_faults import (
    PARTIAL_PARTITIONS,
    list_domain_hosts,
    list_partition_routes,
    measure_lost_coverage,
)
from tests.simulation.monitor import LIVENESS
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule
from tests.simulation.test_schedules import check_schedule

FAULT_SECONDS = 14.3  # exceeds the timeouts of connections and of detached subscribers, and shifts the phase


def make_schedule(seed, **fields):
    fields |= {"window_ms": 1000, "deadline_ms": 1000, "latency": 0.01, "quantum": 0.002, "rebalance_delay": 3600.0}
    return Schedule(seed, cluster_sizes=(2, 2, 2), **fields)


@pytest.mark.parametrize("has_placers", [True, False])
@pytest.mark.parametrize("kind", PARTIAL_PARTITIONS)
def test_a_partial_partition_costs_no_coverage_and_no_epoch(kind, has_placers):
    def cut_each_domain(cluster):
        cluster.scheduler.run_for(4)
        epoch_count, domains = len(cluster.monitor.epochs), list_domain_hosts(cluster)
        for host in () if has_placers else cluster.placers:
            cluster.network.crash_process(host, loses_power=True)
        for index, domain in enumerate(domains):
            routes = list_partition_routes(cluster, kind, domain, domains[index - 1])
            cluster.network.block_routes(routes)
            assert measure_lost_coverage(cluster, FAULT_SECONDS) == 0
            cluster.network.unblock_routes(routes)
            assert measure_lost_coverage(cluster, 5) == 0
        assert len(cluster.monitor.epochs) == epoch_count
        for host in () if has_placers else cluster.placers:
            cluster.network.start_process(host)

    check_schedule(make_schedule(int(has_placers)), cut_each_domain)


@pytest.mark.parametrize("seed", range(2))
def test_clients_follow_a_failover_into_a_domain_that_they_cannot_reach(seed):
    def crash_behind_the_cut(cluster):
        cluster.scheduler.run_for(4)
        for domain in list_domain_hosts(cluster):
            routes = [
                route for kind in PARTIAL_PARTITIONS[2:] for route in list_partition_routes(cluster, kind, domain, ())
            ]
            cluster.network.block_routes(routes)
            for worker in domain[:2]:
                assert measure_lost_coverage(cluster, 4.3) == 0
                cluster.network.crash_process(worker, loses_power=False)
                assert measure_lost_coverage(cluster, 3) == 0
                cluster.network.start_process(worker)
            cluster.network.unblock_routes(routes)
            assert measure_lost_coverage(cluster, 5) == 0

    check_schedule(make_schedule(seed), crash_behind_the_cut)


def test_packet_loss_everywhere_costs_coverage_only_without_detours(monkeypatch):
    losses = []

    def lose_packets(cluster):
        cluster.scheduler.run_for(4)
        routes = permutations([*cluster.workers, *cluster.producers, *cluster.subscribers], 2)
        cluster.network.loss_rates = dict.fromkeys(routes, 0.15)
        losses.append(measure_lost_coverage(cluster, 90))
        cluster.network.loss_rates = {}

    check_schedule(make_schedule(0), lose_packets)
    monkeypatch.setattr(ForwarderMap, "list_forwarders", lambda *arguments: [])
    check_schedule(make_schedule(0), lose_packets)
    assert losses[0] < losses[1] / 5


def test_without_detours_a_lasting_partition_is_reported(monkeypatch):
    monkeypatch.setattr(ForwarderMap, "list_forwarders", lambda *arguments: [])
    outcomes = (run_schedule(make_schedule(seed, lasting_partition="subscribers")) for seed in range(20))
    assert any(
        item.promise == LIVENESS and "lost" in item.message for outcome in outcomes for item in outcome.violations
    )


@pytest.mark.parametrize("kind", PARTIAL_PARTITIONS)
def test_every_placer_names_the_detoured_links_until_they_heal(kind):
    def list_ends(cluster, placer):
        domains = {item.name: item.domains[0] for item in cluster.inventory.clusters}
        detours = build_liveness_status(placer.process.node, placer.process.read_clock().monotonic).detours
        return {tuple(domains.get(end, end) for end in (item.sender, item.receiver)) for item in detours}

    def cut_each_domain(cluster):
        cluster.scheduler.run_for(4)
        domains, reported = list_domain_hosts(cluster), set()
        for index, domain in enumerate(domains):
            routes = list_partition_routes(cluster, kind, domain, domains[index - 1])
            routes = [route for route in routes if not set(route).intersection(cluster.placers)]
            cluster.network.block_routes(routes)
            cluster.scheduler.run_for(8)
            name, other = f"power-{index}", f"power-{(index - 1) % len(domains)}"
            clients = {"producers": {("producer:all", name)}, "subscribers": {("subscriber:all", name)}}
            ends = list_ends(cluster, cluster.placers[0])
            assert ends <= clients.get(kind, {(name, other), (other, name)})
            assert all(list_ends(cluster, placer) == ends for placer in cluster.placers)
            reported |= ends
            cluster.network.unblock_routes(routes)
            cluster.scheduler.run_for(9)
            assert not list_ends(cluster, cluster.placers[0])
        assert reported

    check_schedule(make_schedule(0), cut_each_domain)


def test_a_subscription_that_a_worker_has_dropped_is_renewed():
    def drop_subscriptions(cluster):
        cluster.scheduler.run_for(4)
        for host in cluster.workers:  # as after a pause that began while the subscriber had no direct link
            for time in (0, math.inf):
                host.process.node._dataflow._subscribers.remove_expired(lambda _: False, time)
        assert measure_lost_coverage(cluster, RENEWAL_INTERVAL + 1) <= RENEWAL_INTERVAL
        assert measure_lost_coverage(cluster, 3) == 0

    check_schedule(make_schedule(0), drop_subscriptions)


def test_a_drained_domain_forwards_between_the_other_two():
    def drain_and_cut(cluster):
        cluster.administrator.submit_request(create_drain_request("power-2"))
        cluster.scheduler.run_for(4)
        assert cluster.monitor.head.drained_targets
        routes = list_partition_routes(cluster, "domains", *list_domain_hosts(cluster)[:2])
        cluster.network.block_routes(routes)
        assert measure_lost_coverage(cluster, 5) == 0
        cluster.network.unblock_routes(routes)

    check_schedule(make_schedule(0, utilization=0.6), drain_and_cut)
