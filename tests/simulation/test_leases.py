"""A gateway that is cut off from the placers together with its relays keeps its lease, and so its HTTP sources."""

from collections import defaultdict
from itertools import product

import pytest

from ridethrough.placer.api import requests
from tests.simulation import senders
from tests.simulation.gateways import create_gateway_host
from tests.simulation.link_faults import measure_lost_coverage
from tests.simulation.receivers import INGESTIONS
from tests.simulation.schedule import Schedule
from tests.simulation.test_schedules import check_schedule

MODES = ("standalone_gateway", "gateway", "balanced_gateways")
FIELDS = {"cluster_sizes": (1,) * 6, "utilization": 0.15, "window_ms": 1000, "deadline_ms": 1000}
WARMUP_SECONDS = 3.0  # for the first claims
TAKEOVER_SECONDS = 12.0  # beyond the repair, a lease and `max_lead_ms`


def create_successor(cluster):
    """Return a gateway of the same kind as the running ones, which they do not know."""
    ingestion = INGESTIONS[cluster.schedule.producer_mode]
    return create_gateway_host(cluster, 9, None, ingestion.receivers[0] != "standalone", ingestion.max_lead_ms)


def start_receiver(cluster, host):
    cluster.network.start_process(host)
    cluster.receivers.append(host)


def stop_receiver(cluster, host):
    cluster.network.crash_process(host, loses_power=False)
    cluster.receivers.remove(host)


def record_acceptances(cluster, monkeypatch, duration):
    """Return the names of the gateways that accept a reading of each source."""
    names, record_response = defaultdict(set), senders.Sender.record_response

    def record_answer(sender, process, rows, response):
        for row in set(rows) - response.refused if response.is_answered else ():
            names[row.source].add(process.host.name)
        record_response(sender, process, rows, response)

    with monkeypatch.context() as patches:
        patches.setattr(senders.Sender, "record_response", record_answer)
        cluster.scheduler.run_for(duration)
    return names


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize(("delay", "restarts_placers"), [(0.0, False), (1.0, False), (5.0, True)])
def test_no_new_gateway_acknowledges_the_sources_of_those_that_are_cut_off_with_their_relays(
    monkeypatch, mode, delay, restarts_placers
):
    """Without a `delay`, it joins before the placers notice the partition."""

    def isolate_placers(cluster):
        cluster.monitor.permits_lease_refusals = True
        cluster.scheduler.run_for(WARMUP_SECONDS)
        successor, former_names = create_successor(cluster), {host.name for host in cluster.receivers}
        minority = [*cluster.placers, successor, cluster.workers[0]]
        majority = [*cluster.workers[1:], *cluster.receivers]
        cluster.network.block_routes(routes := [*product(minority, majority), *product(majority, minority)])
        cluster.scheduler.run_for(delay)
        for host in cluster.placers if restarts_placers else ():
            cluster.network.crash_process(host, loses_power=False)
            cluster.network.start_process(host)
        start_receiver(cluster, successor)
        names = record_acceptances(cluster, monkeypatch, TAKEOVER_SECONDS)
        assert names and set().union(*names.values()) == former_names
        stop_receiver(cluster, successor)
        cluster.network.unblock_routes(routes)

    check_schedule(Schedule(0, producer_mode=mode, **FIELDS), isolate_placers)


@pytest.mark.parametrize("mode", MODES[:2])
@pytest.mark.parametrize("remedy", ["restart", "drain"])
def test_a_new_gateway_replaces_those_that_failed_with_their_relays_once_these_return_or_are_drained(mode, remedy):
    def fail_relays(cluster):
        cluster.monitor.permits_lease_refusals = True
        cluster.scheduler.run_for(WARMUP_SECONDS)
        successor, former = create_successor(cluster), list(cluster.receivers)
        relays = {address for host in former for address in host.process.node.membership.probe.follower.relay_addresses}
        lost = [host for host in cluster.workers if host.address in relays][:2]
        targets = [host.name.partition("/")[0] for host in lost] if remedy == "drain" else []
        for host in (*lost, *former):
            cluster.network.crash_process(host, loses_power=True)
        start_receiver(cluster, successor)
        cluster.scheduler.run_for(6.0)
        assert measure_lost_coverage(cluster, 6.0) == 6
        for target in targets:
            cluster.administrator.submit_request(requests.create_drain_request(target))
            cluster.scheduler.run_for(0.5)
        for host in () if targets else lost:
            cluster.network.start_process(host)
        cluster.scheduler.run_for(TAKEOVER_SECONDS)
        assert measure_lost_coverage(cluster, 3.0) == 0
        for host in (*former, *(lost if targets else ())):
            cluster.network.start_process(host)
        for target in targets:
            cluster.administrator.submit_request(requests.create_undrain_request(target))
            cluster.scheduler.run_for(0.5)
        stop_receiver(cluster, successor)

    check_schedule(Schedule(0, producer_mode=mode, **FIELDS), fail_relays)


@pytest.mark.parametrize(("mode", "domain"), [("standalone_gateway", 1), ("gateway", 2)])
def test_a_new_gateway_replaces_those_that_failed_with_one_domain(mode, domain):
    def fail_domain(cluster):
        cluster.scheduler.run_for(WARMUP_SECONDS)
        successor, lost = create_successor(cluster), [*cluster.workers[domain::3], *cluster.receivers]
        for host in lost:
            cluster.network.crash_process(host, loses_power=True)
        start_receiver(cluster, successor)
        cluster.scheduler.run_for(TAKEOVER_SECONDS)
        assert measure_lost_coverage(cluster, 3.0) == 0
        for host in lost:
            cluster.network.start_process(host)
        stop_receiver(cluster, successor)

    check_schedule(Schedule(0, producer_mode=mode, **FIELDS), fail_domain)
