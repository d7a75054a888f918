"""Wrong wall clocks, on the production cores."""

from itertools import permutations

import pytest

from tests.simulation.test_evacuation import FLEET, Observation
from tests.simulation.test_regressions import is_member, run_script


def assert_fleet_time(cluster, expected_offset):
    for host in cluster.network.hosts.values():
        if host.process is not None:
            offset = host.process.read_clock().wall - cluster.scheduler.wall_time
            assert offset == pytest.approx(expected_offset, abs=0.05), host.name


def restart_hosts(cluster, hosts):
    for host in hosts:
        cluster.network.crash_process(host, loses_power=False)
        cluster.network.start_process(host)


@pytest.mark.parametrize("offset", [2.0, -3600.0])
def test_wrong_clocks_on_all_placers_all_clients_and_a_minority_of_workers_cost_nothing(offset):
    def shift_clocks(cluster):
        observation, workers = Observation(cluster), cluster.workers[:5]
        for host in (*cluster.placers, *cluster.producers, *cluster.subscribers, *workers):
            host.clock_offset = offset
        cluster.scheduler.run_for(3.0)
        assert_fleet_time(cluster, 0.0)
        assert not observation.list_causes()
        expected_errors = {host.process.identity.incarnation: offset for host in workers}
        assert cluster.placers[0].process.node.time_server.clock_errors == pytest.approx(expected_errors, abs=0.05)
        process = workers[0].process
        cluster.network.crash_process(process.host, loses_power=True)
        cluster.scheduler.run_for(3.0)
        assert not is_member(cluster, process) and observation.compute_loss() == 0
        cluster.network.start_process(process.host)

    run_script(shift_clocks, **FLEET)


def test_processes_that_start_with_a_wrong_clock_learn_fleet_time():
    def restart_shifted(cluster):
        hosts = [*cluster.placers, *cluster.producers, *cluster.subscribers, cluster.workers[0]]
        for host in hosts:
            host.clock_offset = 86_400.0
        restart_hosts(cluster, hosts)
        cluster.scheduler.run_for(3.0)
        assert_fleet_time(cluster, 0.0)

    run_script(restart_shifted, **FLEET)


def test_every_process_follows_a_step_of_most_workers_clocks():
    def shift_majority(cluster):
        for offset in (0.3, 0.0):
            for host in cluster.workers[:8]:
                host.clock_offset = offset
            cluster.scheduler.run_for(1.0)
            assert_fleet_time(cluster, offset)

    run_script(shift_majority, **FLEET)


def test_without_placers_a_process_ignores_a_step_of_its_clock():
    def shift_without_placers(cluster):
        observation = Observation(cluster)
        for host in cluster.placers:
            cluster.network.crash_process(host, loses_power=False)
        for host in (*cluster.producers, *cluster.workers[:3]):
            host.clock_offset = 3600.0
        cluster.scheduler.run_for(4.0)
        assert_fleet_time(cluster, 0.0)
        assert observation.compute_loss() == 0
        for host in cluster.placers:
            cluster.network.start_process(host)

    run_script(shift_without_placers, **FLEET)


def test_an_evacuation_ends_although_fleet_time_steps_back():
    def evacuate_while_ahead(cluster):
        for host in cluster.workers:
            host.clock_offset = 3600.0
        cluster.workers[-1].wake_delay = 0.12
        deadline = cluster.scheduler.time + 15.0  # the mean delay is near the limit, so this takes 2 to 10 s
        while not cluster.monitor.head.evacuations:
            assert cluster.scheduler.time < deadline
            cluster.scheduler.run_for(0.5)
        for host in cluster.workers:
            host.clock_offset = host.wake_delay = 0.0

    run_script(evacuate_while_ahead, **FLEET)


def test_a_state_that_began_while_fleet_time_was_ahead_restarts_once_it_steps_back():
    def restart_while_ahead(cluster):
        for host in cluster.workers:
            host.clock_offset = 1500.0
        restart_hosts(cluster, cluster.workers)
        cluster.scheduler.run_for(8.0)
        for host in cluster.workers:
            host.clock_offset = 0.0

    run_script(restart_while_ahead, subscriber_count=2)


def test_a_minority_of_wrong_clocks_does_not_set_fleet_time_while_correct_workers_are_cut_off():
    def restart_placer(cluster):
        for host in cluster.workers[:2]:
            host.clock_offset = 120.0
        cluster.scheduler.run_for(2.0)
        routes = [route for host in cluster.workers[3:] for route in permutations((host, *cluster.placers))]
        cluster.network.block_routes(routes)
        restart_hosts(cluster, cluster.placers)
        for _ in range(8):
            cluster.scheduler.run_for(1.0)
            assert_fleet_time(cluster, 0.0)
        cluster.network.unblock_routes(routes)

    run_script(restart_placer, placer_count=1, cluster_sizes=(1,) * 5)
