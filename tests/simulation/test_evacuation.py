"""Slow groups, unreachable workers and unrelated faults, on the production cores."""

from itertools import product

import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.testbed.history.records import ResultReceived
from ridethrough.transport.messages import LinkReport, PathProbe, WorkerLinkReport
from tests.simulation.network import VirtualLink
from tests.simulation.test_regressions import is_member, run_script

# Each of the three power domains has two clusters.
FLEET = {"cluster_sizes": (3, 2, 2, 2, 2, 2), "window_ms": 1000, "deadline_ms": 1000, "utilization": 0.3}


class Observation:
    """What happens from the time of its creation, in a fleet whose timeouts have settled."""

    def __init__(self, cluster):
        cluster.scheduler.run_for(7.0)
        self._monitor = cluster.monitor
        self._epoch, self._history_index = cluster.monitor.head.number, len(cluster.monitor.history)

    def list_causes(self, omitted_kinds=()):
        """Omit the rebalances, which the simulator draws at random, and `omitted_kinds`."""
        kinds = (epoch.cause_kind for epoch in self._monitor.epochs.values() if epoch.number > self._epoch)
        return [kind for kind in kinds if kind not in (CauseKind.REBALANCE, *omitted_kinds)]

    def count_epochs(self):
        return self._monitor.head.number - self._epoch

    def compute_loss(self):
        results = [item for item in self._monitor.history[self._history_index :] if isinstance(item, ResultReceived)]
        assert results
        return sum(1 - result.coverage + result.skipped_windows for result in results)


def list_workers(cluster, *prefixes):
    return [host for host in cluster.workers if host.name.startswith(prefixes)]


def list_evacuated(cluster):
    return [item.target for item in cluster.monitor.head.evacuations]


def list_withheld(cluster):
    """Return what every placer reports."""
    [withheld] = {host.process.node.get_diagnosis().withheld for host in cluster.placers}
    return list(withheld)


def slow_down(cluster, hosts, final_delay):
    for step in range(1, 11):
        for host in hosts:
            host.wake_delay = final_delay * step / 10
        cluster.scheduler.run_for(0.5)


def restore_speed(cluster):
    for host in cluster.workers:
        host.wake_delay = 0.0


def pause_hosts(cluster, hosts, duration):
    for host in hosts:
        host.pause_count = 1
    cluster.scheduler.run_for(duration)
    for host in hosts:
        host.pause_count = 0
        host.process.request_wake(cluster.scheduler.time)


@pytest.mark.parametrize(
    ("prefixes", "expected_target"), [(("c0/1",), "worker:c0/1"), (("c0",), "c0"), (("c0", "c3"), "power-0")]
)
def test_the_smallest_slow_group_leaves_in_one_epoch_and_returns_in_one(prefixes, expected_target):
    def slow_group(cluster):
        observation = Observation(cluster)
        slow_down(cluster, list_workers(cluster, *prefixes), 0.25)
        cluster.scheduler.run_for(15.0)
        assert list_evacuated(cluster) == [expected_target]
        restore_speed(cluster)
        cluster.scheduler.run_for(12.0)
        causes = observation.list_causes()  # the rebalance after the return may have a preparation
        assert causes[:2] == [CauseKind.EVACUATION, CauseKind.JOIN] and causes[2:] in ([], [CauseKind.PREPARATION])
        assert observation.count_epochs() <= 4
        assert not list_evacuated(cluster) and observation.compute_loss() == 0

    run_script(slow_group, **FLEET)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("stall_seconds", [0.1, 0.6])
def test_a_stalling_domain_causes_at_most_six_epochs(stall_seconds, seed):
    """At 0.1 s its delay is near the limit. At 0.6 s its workers time out one after another."""

    def stall_domain(cluster):
        observation, hosts = Observation(cluster), list_workers(cluster, "c0", "c3")
        for interval, duration in ((0.04, 1.0), (stall_seconds, 10.0), (cluster.schedule.quantum, 14.0)):
            for host in hosts:
                host.process.set_quantum(interval)
            cluster.scheduler.run_for(duration)
        causes = observation.list_causes()
        assert causes.count(CauseKind.JOIN) <= 1 and len(causes) <= 5  # and a rebalance
        assert observation.compute_loss() == 0 and all(is_member(cluster, host.process) for host in hosts)

    run_script(stall_domain, seed, **FLEET | {"cluster_sizes": (4, 2, 2, 4, 2, 2)})


@pytest.mark.parametrize("seed", range(3))
def test_a_domain_whose_queues_fill_leaves_early_and_returns_in_one_epoch(monkeypatch, seed):
    """Some of its workers time out while the others answer late, and late answers withdraw the timeouts."""

    def fill_queues(cluster):
        def send_slowly(link, message):
            if (link.remote_host in hosts) != (link.process.host in hosts):
                link.stall_output(min(scheduler.time - start_time, 0.8) * scheduler.random.uniform(0.2, 0.6))
            send_message(link, message)

        observation, scheduler, send_message = Observation(cluster), cluster.scheduler, VirtualLink.send
        hosts, start_time = list_workers(cluster, "c0", "c3"), scheduler.time
        monkeypatch.setattr(VirtualLink, "send", send_slowly)
        scheduler.run_for(1.5)
        assert not any(is_member(cluster, host.process) for host in hosts)
        scheduler.run_for(6.0)
        monkeypatch.undo()
        scheduler.run_for(12.0)
        assert observation.list_causes().count(CauseKind.JOIN) == 1 and observation.compute_loss() == 0

    run_script(fill_queues, seed, **FLEET | {"cluster_sizes": (6, 6, 6, 6, 6, 6)})


@pytest.mark.parametrize("prefixes", [("c",), ("c0", "c1", "c2", "c3")])
def test_shared_lateness_evacuates_nobody(prefixes):
    def slow_fleet(cluster):
        observation = Observation(cluster)
        slow_down(cluster, list_workers(cluster, *prefixes), 0.15)
        cluster.scheduler.run_for(5.0)
        assert not observation.list_causes()
        restore_speed(cluster)

    run_script(slow_fleet, **FLEET)


def test_a_slightly_slow_worker_stays_if_its_operators_would_be_shed():
    def slow_worker(cluster):
        observation = Observation(cluster)
        cluster.network.crash_process(cluster.workers[0], loses_power=False)
        slow_down(cluster, cluster.workers[1:2], 0.11)
        cluster.scheduler.run_for(3.0)
        assert list_withheld(cluster) == ["an evacuation is withheld: it would shed more value than it saves"]
        assert observation.list_causes() == [CauseKind.FAILURE] and observation.compute_loss() == 0
        restore_speed(cluster)
        cluster.network.start_process(cluster.workers[0])

    run_script(slow_worker, **FLEET | {"cluster_sizes": (1, 1, 1, 1), "utilization": 1.0})


def test_a_slightly_slow_worker_returns_when_operators_are_shed():
    def lose_capacity(cluster):
        Observation(cluster)
        slow_down(cluster, cluster.workers[1:2], 0.11)
        cluster.scheduler.run_for(2.0)
        assert list_evacuated(cluster) == ["c1"]
        cluster.network.crash_process(cluster.workers[0], loses_power=False)
        cluster.scheduler.run_for(2.0)
        assert not list_evacuated(cluster) and (cluster.monitor.head.operator_slots >= 0).all()
        restore_speed(cluster)
        cluster.network.start_process(cluster.workers[0])

    run_script(lose_capacity, **FLEET | {"cluster_sizes": (1, 1, 1, 1), "utilization": 1.0})


def report_late_links(cluster, clients, hosts, duration):
    report = LinkReport(len(cluster.workers), (), {host.process.identity.incarnation: 0.9 for host in hosts})
    for _ in range(round(duration / 0.5)):
        for client in clients:
            client.process.node.follower.placer_links.broadcast(report)
        cluster.scheduler.run_for(0.5)


@pytest.mark.parametrize(("client_count", "expected_targets"), [(1, []), (2, ["power-0"])])
def test_the_reports_of_one_client_move_nothing(client_count, expected_targets):
    def send_reports(cluster):
        report_late_links(cluster, cluster.producers[:client_count], list_workers(cluster, "c0", "c3"), 4.0)
        assert list_evacuated(cluster) == expected_targets

    run_script(send_reports, producer_mode="split", **FLEET)


def test_the_rest_of_a_partly_evacuated_domain_does_not_wait_for_the_interval(monkeypatch):
    def send_reports(cluster):
        report_late_links(cluster, cluster.producers, list_workers(cluster, "c0"), 3.0)
        assert list_evacuated(cluster) == ["c0"]
        report_late_links(cluster, cluster.producers, list_workers(cluster, "c3"), 3.0)
        assert "power-0" in list_evacuated(cluster)
        report_late_links(cluster, cluster.producers, list_workers(cluster, "c1"), 3.0)
        assert "c1" not in list_evacuated(cluster)

    monkeypatch.setattr("ridethrough.placer.detection.eviction.EVICTION_INTERVAL", 30.0)
    run_script(send_reports, producer_mode="split", **FLEET)


def test_a_leader_that_reaches_no_worker_evacuates_none():
    def cut_leader(cluster):
        observation, (leader,) = Observation(cluster), cluster.list_leaders()
        routes = [*product([leader], cluster.workers), *product(cluster.workers, [leader])]
        cluster.network.block_routes(routes)
        report_late_links(cluster, cluster.producers, cluster.workers[:1], 5.0)
        assert not observation.list_causes()
        cluster.network.unblock_routes(routes)

    run_script(cut_leader, **FLEET)


def test_lost_packets_on_changing_links_to_one_worker_evacuate_nobody():
    def send_reports(cluster):
        observation, (receiver, *senders) = Observation(cluster), cluster.workers
        report = WorkerLinkReport(1, (), {receiver.process.identity.incarnation: 0.6})
        for step in range(16):
            for host in senders[step % 4 :: 4]:
                host.process.node.control.placer_links.broadcast(report)
            cluster.scheduler.run_for(0.5)
        assert not observation.list_causes()

    run_script(send_reports, **FLEET)


def test_a_group_that_is_responsive_only_while_idle_is_not_readmitted(monkeypatch):
    def limit_bandwidth(cluster):
        def send_slowly(link, message):
            if isinstance(message, PathProbe) and link.remote_host in hosts:
                link.stall_output(3 * len(message.payload) / byte_rate)
            send_message(link, message)

        hosts, byte_rate, send_message = list_workers(cluster, "c0", "c3"), 10_000, VirtualLink.send
        for host in hosts:
            host.process.node.count_bytes = lambda: int(cluster.scheduler.time * byte_rate)
        observation, standby_kinds = Observation(cluster), (CauseKind.ADJUSTMENT, CauseKind.PREPARATION)
        monkeypatch.setattr(VirtualLink, "send", send_slowly)
        report_late_links(cluster, cluster.producers, hosts, 3.0)
        cluster.scheduler.run_for(25.0)
        assert observation.list_causes(standby_kinds) == [CauseKind.EVACUATION]
        monkeypatch.undo()
        cluster.scheduler.run_for(8.0)
        assert observation.list_causes(standby_kinds) == [CauseKind.EVACUATION, CauseKind.JOIN]
        assert observation.count_epochs() <= 6

    run_script(limit_bandwidth, producer_mode="split", **FLEET)


def test_a_worker_joins_only_once_other_workers_can_reach_it():
    def block_data_port(cluster):
        worker, *others = cluster.workers
        routes = list(product(others, [worker]))
        cluster.network.crash_process(worker, loses_power=False)
        cluster.network.block_routes(routes)
        cluster.network.start_process(worker)
        cluster.scheduler.run_for(8.0)
        assert not is_member(cluster, worker.process)
        for host in cluster.placers:
            assert "data path" in host.process.node.get_diagnosis().refused_workers[worker.name]
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(3.0)
        assert is_member(cluster, worker.process)

    run_script(block_data_port)


@pytest.mark.parametrize("duration", [0.5, 1.5])
@pytest.mark.parametrize("prefixes", [("c1/0", "c1/1", "c4/0", "c4/1"), ("c1", "c2", "c4", "c5")])
def test_pauses_elsewhere_do_not_delay_a_failover(prefixes, duration):
    def pause_then_fail(cluster):
        Observation(cluster)
        for prefix in prefixes:
            pause_hosts(cluster, list_workers(cluster, prefix), duration)
            cluster.scheduler.run_for(0.1)
        hosts = list_workers(cluster, "c0", "c3")
        pause_hosts(cluster, hosts, 0.6)
        assert not any(is_member(cluster, host.process) for host in hosts)

    run_script(pause_then_fail, **FLEET | {"cluster_sizes": (1, 2, 3, 1, 2, 3)})


@pytest.mark.parametrize("cluster_sizes", [(3, 2, 2, 2, 2, 2), (1,) * 6])
@pytest.mark.parametrize("duration", [0.25, 0.5])
def test_an_earlier_stall_of_one_worker_does_not_delay_the_failover_of_its_domain(cluster_sizes, duration):
    def stall_then_fail(cluster):
        Observation(cluster)
        pause_hosts(cluster, list_workers(cluster, "c0/0"), duration)
        cluster.scheduler.run_for(3)
        hosts, number = list_workers(cluster, "c0", "c3"), cluster.monitor.head.number
        assert all(is_member(cluster, host.process) for host in hosts)
        pause_hosts(cluster, hosts, 0.25)
        assert not any(is_member(cluster, host.process) for host in hosts) and cluster.monitor.head.number == number + 1

    run_script(stall_then_fail, **FLEET | {"cluster_sizes": cluster_sizes, "quantum": 0.005, "rebalance_delay": 600.0})


@pytest.mark.parametrize("duration", [0.5, 2.5])
def test_a_flapping_cluster_is_removed_and_causes_fewer_epochs_than_flaps(duration):
    """With the long pauses, only the growth of the readmission backoff limits the epochs."""

    def flap_cluster(cluster):
        observation, hosts, causes = Observation(cluster), list_workers(cluster, "c1"), []
        for _ in range(12):
            pause_hosts(cluster, hosts, duration)
            cluster.scheduler.run_for(1.0)
            causes.append(observation.list_causes())
        assert CauseKind.FAILURE in causes[0]
        assert len(causes[-1]) <= 12 and len(causes[-1]) - len(causes[5]) <= 3

    run_script(flap_cluster, **FLEET)


def test_workers_rejoin_if_the_only_member_has_a_broken_data_path():
    def restart_other_workers(cluster):
        Observation(cluster)
        worker, *others = cluster.workers
        peers = [host for host in cluster.network.hosts.values() if host not in (worker, *cluster.placers)]
        routes = [*product(peers, [worker]), *product([worker], peers)]
        for host in others:
            cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(4.0)
        cluster.network.block_routes(routes)
        for host in others:
            cluster.network.start_process(host)
        cluster.scheduler.run_for(10.0)
        assert all(is_member(cluster, host.process) for host in others)
        cluster.network.unblock_routes(routes)

    run_script(restart_other_workers, **FLEET)


def test_every_placer_says_why_a_repair_is_withheld():
    def pause_all_workers(cluster):
        Observation(cluster)
        pause_hosts(cluster, cluster.workers, 2.0)
        [reason] = list_withheld(cluster)
        assert reason.startswith("a repair is withheld: most of the fleet looks dead")
        assert sum(reason in line for line in cluster.monitor.trace) == 1
        cluster.scheduler.run_for(2.0)
        assert not list_withheld(cluster)

    run_script(pause_all_workers)


def test_a_starting_placer_that_keeps_stalling_completes_the_majority_for_a_repair():
    def start_stalled(cluster):
        Observation(cluster)
        process, (leader,) = cluster.workers[0].process, cluster.list_leaders()
        stalled, absent = (host for host in cluster.placers if host is not leader)
        for host in (stalled, absent, process.host):
            cluster.network.crash_process(host, loses_power=False)
        stalled.wake_delay = 0.778
        cluster.network.start_process(stalled)
        cluster.scheduler.run_for(7.0)
        assert not is_member(cluster, process)
        assert all(is_member(cluster, host.process) for host in cluster.workers[1:])
        stalled.wake_delay = 0.0
        for host in (absent, process.host):
            cluster.network.start_process(host)

    run_script(start_stalled)


@pytest.mark.parametrize("duration", [2.9, 3.1])
def test_the_return_of_a_domain_does_not_delay_the_next_detection(duration):
    def pause_domain(cluster):
        Observation(cluster)
        detector = cluster.placers[1].process.node.detector
        timeout = detector.probe_timeout
        pause_hosts(cluster, list_workers(cluster, "c0", "c3"), duration)  # until just after a probe is repeated
        cluster.scheduler.run_for(0.2)
        assert detector.probe_timeout < 1.5 * timeout

    run_script(pause_domain, **FLEET)


def test_a_worker_is_not_evacuated_1_5_seconds_after_it_has_recovered():
    def slow_briefly(cluster):
        observation, [host] = Observation(cluster), list_workers(cluster, "c0/1")
        host.wake_delay = 0.15
        cluster.scheduler.run_for(slow_seconds)
        restore_speed(cluster)
        cluster.scheduler.run_for(1.5)
        counts.append(observation.list_causes().count(CauseKind.EVACUATION))
        cluster.scheduler.run_for(12.0)
        assert observation.list_causes().count(CauseKind.EVACUATION) == counts[-1]
        assert is_member(cluster, host.process)

    counts = []
    for slow_seconds in (0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 4.0):  # noqa: B007
        run_script(slow_briefly, **FLEET)
    assert set(counts) == {0, 1}  # the durations include the shortest one that causes an evacuation
