"""The detection of large fleets, in which relays monitor each other, on a small fleet."""

from collections import Counter
from itertools import product

import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.transport import messages
from tests.simulation.network import VirtualLink
from tests.simulation.test_evacuation import FLEET, Observation, list_workers, pause_hosts
from tests.simulation.test_false_reports import falsify_messages, list_incarnations
from tests.simulation.test_regressions import is_member, run_script

MONITORED_FLEET = FLEET | {"cluster_sizes": (12, 4, 4, 3, 4, 4), "quantum": 0.005, "rebalance_delay": 600.0}


@pytest.fixture(autouse=True, params=[2000, 0], ids=["linked", "dismissed"])
def monitor_every_fleet(monkeypatch, request):
    monkeypatch.setattr("ridethrough.model.epoch.placement.MAX_UNMONITORED_RELAY_COUNT", 0)
    monkeypatch.setitem(MONITORED_FLEET, "max_linked_workers", request.param)


def count_messages(monkeypatch):
    """Return the counts of the messages that are sent from now on, by type and receiving host."""

    def send_counted(link, message):
        counts[type(message), link.remote_host] += 1
        send_message(link, message)

    counts, send_message = Counter(), VirtualLink.send
    monkeypatch.setattr(VirtualLink, "send", send_counted)
    return counts


def list_removed(cluster):
    return [host for host in cluster.workers if not is_member(cluster, host.process)]


def test_a_placer_at_rest_receives_few_reports(monkeypatch):
    def count_reports(cluster):
        observation, counts = Observation(cluster), count_messages(monkeypatch)
        cluster.scheduler.run_for(10.0)
        assert 60 <= counts[messages.RelayReport, cluster.placers[0]] <= 60 + 12  # one for each of 12 relays and 2 s
        assert max(counts[messages.Heartbeat, host] for host in list_workers(cluster, "c3")) <= 3 * 81
        assert not observation.count_epochs()

    run_script(count_reports, **MONITORED_FLEET)


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
@pytest.mark.parametrize("prefixes", [("c0",), ("c0", "c3")])
def test_a_partitioned_group_leaves_within_half_a_second_and_returns_in_one_epoch(prefixes, direction):
    def cut_group(cluster):
        observation, hosts = Observation(cluster), list_workers(cluster, *prefixes)
        others = [host for host in cluster.network.hosts.values() if host not in hosts]
        inbound, outbound = list(product(others, hosts)), list(product(hosts, others))
        routes = {"inbound": inbound, "outbound": outbound}.get(direction, inbound + outbound)
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(0.5)
        assert list_removed(cluster) == hosts
        cluster.scheduler.run_for(1.5)
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(5.0)
        causes = observation.list_causes((CauseKind.ADJUSTMENT, CauseKind.PREPARATION))
        assert causes == [CauseKind.FAILURE, CauseKind.JOIN]
        assert not list_removed(cluster) and observation.compute_loss() == 0

    run_script(cut_group, **MONITORED_FLEET)


def test_only_witnesses_of_a_silent_cluster_are_probed(monkeypatch):
    def pause_cluster(cluster):
        Observation(cluster)
        counts, hosts = count_messages(monkeypatch), list_workers(cluster, "c0")
        pause_hosts(cluster, hosts, 0.3)
        assert list_removed(cluster) == hosts
        assert sum(counts[messages.Probe, host] for host in hosts) < len(hosts) * len(cluster.placers) * 3 / 4

    run_script(pause_cluster, **MONITORED_FLEET)


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("count", [1, 2, 5])
def test_dead_relays_are_not_a_dead_cluster(count, is_killed):
    def stop_relays(cluster):
        Observation(cluster)
        epoch, processes = cluster.monitor.head, [host.process for host in cluster.workers]
        hosts = cluster.workers[:count]
        assert [epoch.format_worker_name(slot) for slot in epoch.relay_slots[:2]] == ["c0/0", "c0/1"]
        for host in hosts if is_killed else ():
            cluster.network.crash_process(host, loses_power=False)
        pause_hosts(cluster, [] if is_killed else hosts, 0.6)
        assert [process.host for process in processes if not is_member(cluster, process)] == hosts
        for host in hosts if is_killed else ():
            cluster.network.start_process(host)

    run_script(stop_relays, **MONITORED_FLEET)


def test_a_killed_cluster_keeps_its_only_survivor():
    def kill_others(cluster):
        Observation(cluster)
        *hosts, survivor = list_workers(cluster, "c0")
        for host in hosts:
            cluster.network.crash_process(host, loses_power=False)
            cluster.scheduler.run_for(0.002)
        for _ in range(20):
            cluster.scheduler.run_for(0.05)
            assert is_member(cluster, survivor.process)
        for host in hosts:
            cluster.network.start_process(host)

    run_script(kill_others, **MONITORED_FLEET)


def test_false_accusations_remove_nobody(monkeypatch):
    def accuse_relays(cluster):
        observation, accused = Observation(cluster), list_incarnations(cluster.workers[-3:-1])
        changes = {messages.RelayReport: {"silent_relays": (*accused, *range(1000))}}
        falsify_messages(monkeypatch, cluster.workers[0], changes)
        cluster.scheduler.run_for(10.0)
        assert not observation.count_epochs()

    run_script(accuse_relays, **MONITORED_FLEET)


def test_the_periodic_report_detects_a_cluster_that_no_monitor_accuses(monkeypatch):
    def pause_cluster(cluster):
        Observation(cluster)
        for host in cluster.workers:
            falsify_messages(monkeypatch, host, {messages.RelayReport: {"silent_relays": ()}})
        pause_hosts(cluster, hosts := list_workers(cluster, "c1"), 4.0)
        assert list_removed(cluster) == hosts

    run_script(pause_cluster, **MONITORED_FLEET)


def test_two_accusations_make_the_placers_check_the_rest_of_a_silent_domain(monkeypatch):
    def pause_domain(cluster):
        observation, hosts = Observation(cluster), list_workers(cluster, "c0", "c3", "c6")
        unaccused, send_message = list_incarnations(list_workers(cluster, "c6")), VirtualLink.send

        def send_filtered(link, message):
            if not (isinstance(message, messages.RelayReport) and set(message.silent_relays) & set(unaccused)):
                send_message(link, message)

        monkeypatch.setattr(VirtualLink, "send", send_filtered)
        pause_hosts(cluster, hosts, 0.4)
        assert list_removed(cluster) == hosts and observation.list_causes() == [CauseKind.FAILURE]

    run_script(pause_domain, **MONITORED_FLEET | {"cluster_sizes": (2,) * 9})
