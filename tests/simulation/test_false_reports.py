"""Whatever one worker reports, the placers keep committing and remove no other worker."""

import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind
from ridethrough.transport import messages
from tests.simulation.network import VirtualLink
from tests.simulation.test_evacuation import FLEET, Observation, pause_hosts
from tests.simulation.test_regressions import is_member, run_script


def falsify_messages(monkeypatch, host, changes):
    """`changes` has the fields that `host` replaces, by message type."""

    def send_falsified(link, message):
        is_false = link.process.host is host and type(message) in changes
        send_message(link, replace(message, **changes[type(message)]) if is_false else message)

    send_message = VirtualLink.send
    monkeypatch.setattr(VirtualLink, "send", send_falsified)


def list_incarnations(hosts):
    return tuple(host.process.identity.incarnation for host in hosts)


@pytest.mark.parametrize("restarts_placers", [False, True])
def test_a_false_epoch_number_stops_no_commit_and_raises_no_number(monkeypatch, restarts_placers):
    def report_false_number(cluster):
        observation, victim = Observation(cluster), cluster.workers[-1]
        changes = {kind: {"epoch": 2**62} for kind in (messages.RelayReport, messages.ProbeReply)}
        falsify_messages(monkeypatch, cluster.workers[0], changes)
        for host in cluster.placers if restarts_placers else ():
            cluster.network.crash_process(host, loses_power=False)
            cluster.network.start_process(host)
        cluster.scheduler.run_for(5.5)
        process = victim.process
        cluster.network.crash_process(victim, loses_power=False)
        cluster.scheduler.run_for(0.3)
        assert not is_member(cluster, process) and cluster.monitor.head.number < 10_000
        assert CauseKind.RESTORE not in observation.list_causes()
        cluster.network.start_process(victim)

    run_script(report_false_number, **FLEET)


def test_a_relay_cannot_keep_another_cluster_alive_or_invent_workers(monkeypatch):
    def report_everyone(cluster):
        Observation(cluster)
        incarnations = (*list_incarnations(cluster.workers), *range(1, 1000))
        falsify_messages(monkeypatch, cluster.workers[0], {messages.RelayReport: {"incarnations": incarnations}})
        cluster.scheduler.run_for(1.0)
        assert not any(host.process.node.detector.get_votes().joined for host in cluster.placers)
        pause_hosts(cluster, cluster.workers[-2:], 0.6)
        assert not any(is_member(cluster, host.process) for host in cluster.workers[-2:])

    run_script(report_everyone, **FLEET)


@pytest.mark.parametrize("cluster_sizes", [(1, 1, 1), FLEET["cluster_sizes"]])
def test_false_link_reports_and_probe_results_remove_nobody(monkeypatch, cluster_sizes):
    def accuse_worker(cluster):
        observation, liar = Observation(cluster), cluster.workers[0]
        changes = {messages.PathProbeResult: {"has_passed": False}, messages.RelayReport: {"incarnations": ()}}
        falsify_messages(monkeypatch, liar, changes)
        report = messages.WorkerLinkReport(100, (), dict.fromkeys(list_incarnations(cluster.workers[-1:]), 9.0))
        unregistered = [cluster.network._open_link(liar.process, address) for address in cluster.placer_addresses * 2]
        for _ in range(60):
            for link in (*unregistered, *liar.process.node.control.placer_links.list_links()):
                link.send(report)
            cluster.scheduler.run_for(0.5)
        assert not observation.list_causes()

    run_script(accuse_worker, **FLEET | {"cluster_sizes": cluster_sizes})


def test_a_worker_cannot_send_a_link_report_as_a_client():
    assert messages.LinkReport not in messages.PERMITTED_MESSAGES["worker"]
