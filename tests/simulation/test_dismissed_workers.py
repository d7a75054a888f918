"""A placer of a large fleet keeps links only to three workers of each cluster. The fleet here is small."""

from itertools import product

import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.transport import messages
from tests.simulation.test_evacuation import FLEET, Observation, list_evacuated, list_workers, pause_hosts, slow_down
from tests.simulation.test_false_reports import falsify_messages
from tests.simulation.test_regressions import is_member, run_script
from tests.simulation.test_relay_monitors import count_messages, list_removed

LARGE_FLEET = FLEET | {
    "cluster_sizes": (9, 5, 2, 2, 2, 2),
    "quantum": 0.005,
    "rebalance_delay": 600.0,
    "max_linked_workers": 0,
}
CONTACTS = ["c0/0", "c0/1", "c0/8", "c1/0", "c1/1", "c1/4"]


@pytest.fixture(autouse=True)
def monitor_every_fleet(monkeypatch):
    monkeypatch.setattr("ridethrough.model.epoch.placement.MAX_UNMONITORED_RELAY_COUNT", 0)


def list_linked(cluster):
    """Return the workers of the two large clusters to which any placer has a link."""
    detectors = [host.process.node.detector for host in cluster.placers]
    hosts = (host for host in list_workers(cluster, "c0", "c1") if host.process)
    return [host.name for host in hosts if any(item.get_link(host.process.identity.incarnation) for item in detectors)]


def observe_dismissed_fleet(cluster):
    observation = Observation(cluster)
    assert list_linked(cluster) == CONTACTS
    return observation


@pytest.mark.parametrize("fault", ["crash", "pause", "leave"])
def test_an_idle_dismissed_worker_is_removed_within_a_second_and_is_dismissed_again(fault):
    def stop_worker(cluster):
        observation, host = observe_dismissed_fleet(cluster), cluster.workers[3]
        process = host.process
        if fault == "crash":
            cluster.network.crash_process(host, loses_power=False)
            cluster.network.start_process(host)  # which may listen on the same port
        elif fault == "leave":
            process.node.leave_cluster()
        pause_hosts(cluster, [host] if fault == "pause" else [], 1.0)
        assert not is_member(cluster, process)
        assert observation.list_causes()[0] is (CauseKind.LEAVE if fault == "leave" else CauseKind.FAILURE)
        if fault == "leave":
            cluster.network.crash_process(host, loses_power=False)
            cluster.network.start_process(host)
        cluster.scheduler.run_for(12.0)
        assert not list_removed(cluster) and list_linked(cluster) == CONTACTS
        assert observation.compute_loss() == 0

    run_script(stop_worker, **LARGE_FLEET)


def test_the_survivors_of_a_cluster_whose_contacts_crash_remain_members():
    def kill_contacts(cluster):
        observe_dismissed_fleet(cluster)
        hosts = [cluster.network.hosts[name] for name in CONTACTS[:3]]
        survivors = [host.process for host in list_workers(cluster, "c0") if host not in hosts]
        for host in hosts:
            cluster.network.crash_process(host, loses_power=False)
        for _ in range(40):
            cluster.scheduler.run_for(0.05)
            assert all(is_member(cluster, process) for process in survivors)
        cluster.scheduler.run_for(10.0)
        assert list_linked(cluster)[:3] == ["c0/2", "c0/3", "c0/7"]
        for host in hosts:
            cluster.network.start_process(host)

    run_script(kill_contacts, **LARGE_FLEET)


def test_a_relay_that_omits_its_members_and_repeats_recalls_removes_nobody(monkeypatch):
    def omit_members(cluster):
        observation, liar = observe_dismissed_fleet(cluster), cluster.workers[0]
        falsify_messages(monkeypatch, liar, {messages.RelayReport: {"incarnations": ()}})
        for _ in range(24):
            for link in liar.process.node.feed.watchers:
                link.send(messages.Dismissal() if link.remote_host in cluster.workers else messages.Pong())
                link.send(messages.Recall() if link.remote_host in cluster.workers else messages.Pong())
            cluster.scheduler.run_for(0.5)
        assert not observation.list_causes()

    run_script(omit_members, **LARGE_FLEET)


def test_restarted_placers_recall_the_workers_and_remove_only_the_one_that_has_crashed_meanwhile():
    def restart_placers(cluster):
        observe_dismissed_fleet(cluster)
        victim, others = cluster.workers[3].process, [host.process for host in cluster.workers[4:]]
        for host in (*cluster.placers, victim.host):
            cluster.network.crash_process(host, loses_power=False)
        for host in cluster.placers:
            cluster.network.start_process(host)
        cluster.scheduler.run_for(3.0)
        assert not is_member(cluster, victim) and all(is_member(cluster, process) for process in others)
        assert all(len(process.node.control.placer_links.list_links()) == len(cluster.placers) for process in others)
        cluster.network.start_process(victim.host)
        cluster.scheduler.run_for(12.0)
        assert list_linked(cluster) == CONTACTS

    run_script(restart_placers, **LARGE_FLEET)


def test_a_dismissed_worker_that_becomes_slow_is_evicted():
    def delay_worker(cluster):
        observe_dismissed_fleet(cluster)
        slow_down(cluster, [host := cluster.workers[3]], 0.3)
        cluster.scheduler.run_for(3.0)
        assert list_removed(cluster) == [host] and list_evacuated(cluster) == ["worker:c0/3"]
        host.wake_delay = 0.0
        cluster.scheduler.run_for(10.0)

    run_script(delay_worker, **LARGE_FLEET)


def test_a_worker_that_no_placer_can_reach_remains_a_member_while_its_relay_reports_it():
    def cut_worker(cluster):
        observation, hosts = observe_dismissed_fleet(cluster), [cluster.workers[3], cluster.workers[8]]
        routes = [*product(hosts, cluster.placers), *product(cluster.placers, hosts)]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(15.0)
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(7.0)
        assert not observation.list_causes() and list_linked(cluster) == CONTACTS

    run_script(cut_worker, **LARGE_FLEET)


def test_a_crashed_domain_is_removed_in_one_epoch_without_dialing_its_workers(monkeypatch):
    def kill_domain(cluster):
        observation, hosts = Observation(cluster), list_workers(cluster, "c0", "c3", "c6", "c9")
        processes, counts = [host.process for host in hosts], count_messages(monkeypatch)
        for host in hosts:
            cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(0.1)
        assert not any(is_member(cluster, process) for process in processes)
        assert observation.list_causes() == [CauseKind.FAILURE]
        assert not any(counts[messages.Probe, host] for host in hosts[2:8])
        for host in hosts:
            cluster.network.start_process(host)

    run_script(kill_domain, **LARGE_FLEET | {"cluster_sizes": (9, 3, 3, *(4, 3, 3) * 3)})
