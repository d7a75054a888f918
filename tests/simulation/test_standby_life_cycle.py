"""A pair through a repair, a return, a rebalance, a drain and an update, at 100/250 ms and round trips of 20 ms."""

import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind
from ridethrough.placer.api import requests
from ridethrough.placer.detection.timeouts import Timeouts
from tests.simulation import workload
from tests.simulation.faults import FaultInjector
from tests.simulation.link_faults import measure_lost_coverage
from tests.simulation.schedule import Fault
from tests.simulation.test_regressions import run_script
from tests.simulation.test_standby_epoch_state import FAST

FIELDS = FAST | {"cluster_sizes": (1,) * 6, "utilization": 0.3, "standby_epoch": "auto", "has_external_store": True}


def wait_for_results(cluster):
    cluster.wait_for_claims()
    cluster.scheduler.run_for(1.5)
    assert cluster.monitor.head.secondary_slots is not None
    return cluster.monitor.head.number


def list_later_causes(cluster, number):
    return [epoch.cause_kind for epoch in cluster.monitor.epochs.values() if epoch.number > number]


@pytest.mark.parametrize("action", ["cut_power", "pause_hosts", "isolate_hosts"])
def test_a_domains_loss_and_return_cost_no_window_and_at_most_four_commits(action):
    def fail_domain(cluster):
        number = wait_for_results(cluster)
        FaultInjector(cluster).schedule_fault(Fault(action, 0.05, 2.5, "root_domain"))
        assert measure_lost_coverage(cluster, 7.0) == 0
        causes = list_later_causes(cluster, number)
        assert causes[0] is CauseKind.FAILURE and CauseKind.JOIN in causes and len(causes) <= 4
        assert cluster.monitor.head.secondary_slots is not None

    run_script(fail_domain, **FIELDS)


@pytest.mark.parametrize("delay", [0.25, 2.0])
def test_a_second_domain_costs_at_most_four_windows(delay, monkeypatch):
    def fail_domains(cluster):
        wait_for_results(cluster)
        injector = FaultInjector(cluster)
        injector.schedule_fault(Fault("cut_power", 0.05, delay + 2, "root_domain"))
        injector.schedule_fault(
            Fault("cut_power", 0.05 + delay, 2, "standby_root_domain" if delay < 1 else "root_domain")
        )
        assert measure_lost_coverage(cluster, delay + 2) <= 0.4
        assert (cluster.monitor.head.incarnations == 0).sum() == 4
        cluster.scheduler.run_for(0.5)  # until both return

    monkeypatch.setattr(workload, "DOMAIN_COUNT", 5)  # so that most placers and workers survive
    run_script(fail_domains, **FIELDS | {"cluster_sizes": (1,) * 10, "placer_count": 5, "utilization": 0.5})


def test_the_protection_returns_although_no_rebalance_can_run(monkeypatch):
    def fail_domains(cluster):
        number, injector = wait_for_results(cluster), FaultInjector(cluster)
        injector.schedule_fault(Fault("cut_power", 0.05, 1.0, "root_domain"))
        cluster.scheduler.run_for(4.0)
        injector.schedule_fault(Fault("pause_hosts", 0.05, 1.0, "root_domain"))
        assert measure_lost_coverage(cluster, 1.5) == 0
        assert CauseKind.REBALANCE not in list_later_causes(cluster, number)

    monkeypatch.setattr(Timeouts, "is_overloaded", True)
    run_script(fail_domains, **FIELDS | {"utilization": 0.7})


@pytest.mark.parametrize(("action", "late_count"), [("kill_hosts", 0), ("pause_hosts", 1)])
def test_a_result_without_a_failed_leaf_waits_for_it_in_at_most_one_window(action, late_count):
    def fail_leaf(cluster):
        cluster.wait_for_claims()
        cluster.scheduler.run_for(1.5 - cluster.scheduler.wall_time % 0.1)
        epoch, injector, latencies = cluster.monitor.head, FaultInjector(cluster), {}
        [host] = [item for item in cluster.workers if item.address == epoch.get_address(epoch.operator_slots[0])]
        injector.schedule_fault(Fault("pause_hosts", 0, 1.2, "placers"))
        injector.schedule_fault(Fault(action, 0.08, 1.0, [host]))
        for _ in range(20):
            cluster.scheduler.run_for(0.05)
            if (result := cluster.subscribers[2].process.node.last_result).coverage < 1:  # its min_coverage is 0.6
                latencies[result.window_end_ms] = result.latency_ms
        cluster.scheduler.run_for(0.5)  # until it returns
        assert len(latencies) >= 7 and sum(latency > 100 for latency in latencies.values()) <= late_count

    fields = {"cluster_sizes": (1,) * 8, "utilization": 1.0, "standby_epoch": "never", "subscriber_count": 3}
    run_script(fail_leaf, **FIELDS | fields)


def test_a_drain_of_the_roots_cluster_and_an_update_cost_no_window():
    def change_fleet(cluster):
        number, epoch = wait_for_results(cluster), cluster.monitor.head
        [host] = FaultInjector(cluster).select_hosts("root")
        cluster.administrator.submit_request(requests.create_drain_request(host.name.partition("/")[0]))
        assert measure_lost_coverage(cluster, 2.0) == 0
        assert cluster.monitor.head.drained_targets and cluster.monitor.head.secondary_slots is not None
        cluster.administrator.deploy_pipeline(replace(workload.build_main_pipeline(cluster.schedule, 0), weight=2.0))
        assert measure_lost_coverage(cluster, 2.0) == 0
        assert cluster.monitor.head.deployments != epoch.deployments
        assert list_later_causes(cluster, number).count(CauseKind.REQUEST) == 2
        cluster.administrator.submit_request(requests.create_undrain_request(host.name.partition("/")[0]))

    run_script(change_fleet, **FIELDS)
