"""Stateful operators under faults. Every payload and state is compared with a sequential computation."""

import dataclasses
import json
from itertools import pairwise, product
from unittest import mock

import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.pipeline import Operator
from ridethrough.operators import execution
from ridethrough.operators.anomaly.classifier import AnomalyClassifier
from ridethrough.placer.api.operator_health import list_unreplicated_operators
from ridethrough.placer.api.requests import create_drain_request
from ridethrough.placer.planning.allocation import Allocator
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.placer.planning.replicas import PRIMARY, STANDBY
from ridethrough.transport.messages import StateRecords
from ridethrough.worker.operator_host import instance
from tests.simulation import clients, workload
from tests.simulation.faults import FaultInjector
from tests.simulation.monitor import Monitor
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import MOVING_MODES, Fault, Schedule, draw_schedule

SLOW = {"load_seconds": 2.0, "evaluation_seconds": 0.25}


class WindowRecorder:
    """Its state lists each committed window with its sources and their sum, and its payload adds the current one."""

    def __init__(self, context):
        self._names, self._entries = context.source_names, []
        self._padding = b" " * context.parameters.get("padding_bytes", 0)

    def evaluate_window(self, window):
        value_sum = sum(item.metrics["value"].sum for item in window.inputs.values())
        return [*self._entries, [window.window_start_ms, sorted(self._names[i] for i in window.covered), value_sum]]

    def commit_window(self, window):
        self._entries = self.evaluate_window(window)

    def encode_state(self):
        return json.dumps(self._entries).encode() + self._padding

    def restore_state(self, state):
        self._entries = json.loads(state)


def collect_results(schedule, script=None, kind=WindowRecorder, **parameters):
    """Run `schedule` with `kind` in place of the classifier, and return each subscriber's results of that output."""
    results, observe_result, build_definition = {}, Monitor.observe_result, execution.Definition

    def record_result(monitor, observer, result):
        observe_result(monitor, observer, result)
        if result.output == "classifier":
            results.setdefault(observer, []).append(result)

    def add_parameters(name, kind, own_parameters, *fields):
        return build_definition(name, kind, own_parameters | parameters, *fields)

    with (
        mock.patch.object(Monitor, "observe_result", record_result),
        mock.patch.multiple(execution, load_kind=lambda _: kind, Definition=add_parameters),
    ):
        outcome = run_schedule(dataclasses.replace(schedule, subscriber_count=2), script)
    assert not outcome.violations, "\n".join(outcome.trace)
    return list(results.values())


def check_states(results):
    durable = None  # the last result that was not provisional
    for result in results:
        window_ms = result.window_end_ms - result.window_start_ms
        starts = [start_ms for start_ms, _, _ in result.payload]
        assert starts == sorted(set(starts)) and starts[-1] == result.window_start_ms
        assert result.payload[-1][1] == sorted(result.source_names[index] for index in result.covered)
        for start_ms, names, value_sum in result.payload:
            times = range(start_ms, start_ms + window_ms, window_ms // workload.READINGS_PER_WINDOW)
            readings = [workload.compute_reading("grid", name, "value", ms * 10**6) for name in names for ms in times]
            assert value_sum == sum(readings)
        gaps = [(later - earlier) // window_ms - 1 for earlier, later in pairwise(starts)]
        if gaps and starts[0] >= result.state.start_ms:
            assert (result.state.missing_windows, result.state.lag_windows) == (sum(gaps[:-1]), gaps[-1])
        if durable is not None and durable.state.start_ms == result.state.start_ms:
            assert result.payload[: len(durable.payload) - 1] == durable.payload[:-1]
        durable = durable if result.provisional else result


def check_no_loss(results):
    check_states(results)
    assert all(result.on_time and result.coverage == 1 and not result.skipped_windows for result in results[2:])
    assert {(result.state.restarted, result.state.lag_windows) for result in results} == {(False, 0)}
    assert results[-1].state.missing_windows == 0 and len(results[-1].payload) >= len(results)


def make_schedule(seed=0, **fields):
    defaults = {"window_ms": 1000, "deadline_ms": 1000, "utilization": 0.3, "quantum": 0.005, "rebalance_delay": 600.0}
    return Schedule(seed, **defaults | fields)


def find_primary_cluster(cluster):
    epoch, operators = cluster.monitor.head, workload.build_main_pipeline(cluster.schedule, 0).operators
    slot = epoch.operator_slots[[operator.name for operator in operators].index("classifier")]
    return epoch.cluster_names[epoch.find_cluster(slot)]


def find_standby_cluster(cluster):
    epoch = cluster.monitor.head
    return epoch.cluster_names[epoch.find_cluster(epoch.standby_slots.max())]


def list_processes(cluster):
    return [process for host in cluster.workers for process in host.process.launcher.processes]


@pytest.mark.parametrize("parameters", [{}, SLOW], ids=["fast", "slow"])
@pytest.mark.parametrize("phase", [0.05, 0.2, 0.39, 0.7, 0.88, 0.97])
@pytest.mark.parametrize("action", ["cut_power", "pause_hosts", "isolate_hosts"])
def test_the_loss_of_the_primarys_domain_loses_no_result_and_no_window(action, phase, parameters):
    def inject_fault(cluster):
        cluster.scheduler.run_for(8 - cluster.scheduler.wall_time % 1)
        name, injector = find_primary_cluster(cluster), FaultInjector(cluster)
        injector.select_hosts = lambda _: cluster.hosts_by_cluster[name]
        injector.schedule_fault(Fault(action, phase, 3.0))
        cluster.scheduler.run_for(3)
        assert find_primary_cluster(cluster) != name
        cluster.scheduler.run_for(4)

    [results] = collect_results(make_schedule(round(100 * phase)), inject_fault, **parameters)
    check_no_loss(results)
    assert not results[3].provisional


def test_a_state_of_many_fragments_is_sent_once_and_survives_a_failover():
    sizes, observe_message = [], Monitor.observe_message

    def record_size(monitor, process, message):
        observe_message(monitor, process, message)
        if type(message) is StateRecords:
            sizes.extend(len(getattr(record, "data", b"")) for record in message.records)

    def inject_fault(cluster):
        cluster.scheduler.run_for(20)
        assert 6 << 20 < sum(sizes) < 7 << 20 and max(sizes) < 1 << 20
        name, injector = find_primary_cluster(cluster), FaultInjector(cluster)
        injector.select_hosts = lambda _: cluster.hosts_by_cluster[name]
        injector.schedule_fault(Fault("kill_hosts", 0.5, 3.0))
        cluster.scheduler.run_for(5)

    with mock.patch.object(Monitor, "observe_message", record_size):
        [results] = collect_results(make_schedule(), inject_fault, padding_bytes=6 << 20)
    check_no_loss(results)


def test_a_crashed_operator_restarts_with_its_state_and_causes_no_epoch():
    def crash_operator(cluster):
        cluster.scheduler.run_for(5)
        number = cluster.monitor.head.number
        for _ in range(4):
            for process in list_processes(cluster):
                process.crash()
            cluster.scheduler.run_for(3.27)
        assert cluster.monitor.head.number == number

    with mock.patch.object(instance.logger, "error") as log_error:
        check_no_loss(*collect_results(make_schedule(), crash_operator))
    assert [call.kwargs["extra"]["operator"] for call in log_error.call_args_list] == ["classifier"] * 8


@pytest.mark.parametrize("phase", [0.05, 0.5, 0.85, 0.9, 0.95])
def test_an_update_that_reorders_the_sources_keeps_the_state(phase):
    def update_pipeline(cluster):
        cluster.scheduler.run_for(5 + phase - cluster.scheduler.wall_time % 1)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        cluster.scheduler.run_for(5)

    [results] = collect_results(make_schedule(), update_pipeline)
    check_no_loss(results)
    assert results[0].source_names != results[-1].source_names


def test_the_classifier_learns_and_does_not_warm_up_again_when_a_source_is_added():
    def add_source(cluster):
        cluster.scheduler.run_for(15)
        pipeline = workload.build_main_pipeline(cluster.schedule, 0)
        leaf = Operator("leaf-0", "aggregate", workload.DEMAND, sources=("sub-0", "sub-1", "sub-7"))
        sources = (replace(pipeline.sources[0], name="sub-7"), *pipeline.sources)
        cluster.administrator.deploy_pipeline(
            replace(pipeline, sources=sources, operators=(leaf, *pipeline.operators[1:]))
        )
        cluster.scheduler.run_for(4)

    [results] = collect_results(make_schedule(), add_source, AnomalyClassifier)
    assert results[0].warming_up and "sub-7" in results[-1].source_names
    assert not any(result.warming_up for result in results[10:])


@pytest.mark.parametrize("seed", range(40))
def test_random_schedules_keep_the_state_promises(seed):
    schedule = draw_schedule(seed)
    if schedule.producer_mode in MOVING_MODES:  # `check_states` expects every reading, but these refuse some
        schedule = dataclasses.replace(schedule, producer_mode="balanced_gateways")
    for results in collect_results(schedule, lambda cluster: cluster.scheduler.run_for(2)):
        check_states(results)


@pytest.mark.parametrize("phase", [0.05, 0.5, 0.9])
@pytest.mark.parametrize("change", ["drain", "update"])
def test_a_planned_change_of_a_slow_operator_loses_no_result_and_no_window(change, phase):
    def apply_change(cluster):
        cluster.scheduler.run_for(8 + phase - cluster.scheduler.wall_time % 1)
        name, start_time = find_primary_cluster(cluster), cluster.scheduler.wall_time
        number = cluster.monitor.head.number
        if change == "drain":
            cluster.administrator.submit_request(create_drain_request(name))
        else:
            cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        cluster.scheduler.run_for(8)
        assert cluster.monitor.head.number == number + 2
        assert cluster.monitor.head.created_ms / 1000 >= start_time + SLOW["load_seconds"]
        assert change == "update" or find_primary_cluster(cluster) != name

    check_no_loss(*collect_results(make_schedule(), apply_change, **SLOW))


@pytest.mark.parametrize("change", ["drain", "update"])
def test_an_unrelated_request_does_not_restart_the_loading_of_a_planned_change(change):
    def apply_changes(cluster):
        cluster.scheduler.run_for(10)
        administrator, name = cluster.administrator, find_primary_cluster(cluster)
        if change == "drain":
            administrator.submit_request(create_drain_request(name))
        else:
            administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        cluster.scheduler.run_for(2)
        epoch = cluster.monitor.head
        idle_slot = next(slot for slot in range(6) if not epoch.find_replica(len(epoch.operator_slots) - 1, slot))
        administrator.submit_request(create_drain_request(epoch.cluster_names[epoch.find_cluster(idle_slot)]))
        cluster.scheduler.run_for(1)
        assert len(administrator.pending_requests) == 1
        cluster.scheduler.run_for(4.5)
        assert not administrator.pending_requests

    with mock.patch("tests.simulation.administrator.ATTEMPT_TIMEOUT", 100.0):
        check_states(*collect_results(make_schedule(cluster_sizes=(1,) * 6), apply_changes, load_seconds=6.0))


@pytest.mark.parametrize("seed", range(3))
def test_concurrent_changes_on_three_placers_take_turns_to_prepare(seed):
    def apply_changes(cluster):
        cluster.scheduler.run_for(8)
        administrator, epoch, name = cluster.administrator, cluster.monitor.head, find_primary_cluster(cluster)
        standby_name = epoch.cluster_names[epoch.find_cluster(epoch.standby_slots.max())]
        for host, target in zip(cluster.placers, (name, standby_name), strict=False):
            administrator.submit_request(create_drain_request(target), host=host)
        administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1), cluster.placers[2])
        cluster.scheduler.run_for(15)
        assert not administrator.pending_requests and find_primary_cluster(cluster) != name
        assert cluster.monitor.head.number <= epoch.number + 12

    with mock.patch("tests.simulation.administrator.ATTEMPT_TIMEOUT", 100.0):  # as long as a real client waits
        check_no_loss(*collect_results(make_schedule(seed, cluster_sizes=(1,) * 6), apply_changes, **SLOW))


def test_a_state_survives_two_failures_and_the_rebalances_after_them():
    def inject_faults(cluster):
        cluster.scheduler.run_for(8)
        for duration in (12.0, 4.0):
            injector = FaultInjector(cluster)
            hosts = cluster.hosts_by_cluster[find_primary_cluster(cluster)]
            injector.select_hosts = mock.Mock(return_value=[host for host in hosts if host in cluster.workers])
            injector.schedule_fault(Fault("kill_hosts", 0.5, duration))
            cluster.scheduler.run_for(8)
        cluster.scheduler.run_for(25)
        assert "rebalance" in [epoch.cause for epoch in cluster.monitor.epochs.values()]

    # With equal clusters, neither failure takes most of the fleet, whose repair `MASS_FAILURE_DELAY` withholds.
    schedule = make_schedule(rebalance_delay=9.0, cluster_sizes=(2, 2, 2))
    check_no_loss(*collect_results(schedule, inject_faults, **SLOW))


@pytest.mark.parametrize("is_one_way", [False, True])
@pytest.mark.parametrize("padding_bytes", [0, 3 << 20])
def test_the_state_reaches_a_standby_behind_a_cut_link(is_one_way, padding_bytes):
    def cut_link_and_crash_primary(cluster):
        cluster.scheduler.run_for(0 if padding_bytes else 5)  # the large snapshot has yet to be sent
        primary = find_primary_cluster(cluster)
        own, other = (cluster.hosts_by_cluster[name] for name in (primary, find_standby_cluster(cluster)))
        cluster.network.block_routes([*product(other, own), *(() if is_one_way else product(own, other))])
        cluster.scheduler.run_for(15)
        assert find_primary_cluster(cluster) == primary
        for host in own:
            cluster.network.crash_process(host, loses_power=True)
        cluster.scheduler.run_for(5)
        cluster.network.unblock_routes([*product(other, own), *(() if is_one_way else product(own, other))])
        for host in own:
            cluster.network.start_process(host)

    [results] = collect_results(make_schedule(), cut_link_and_crash_primary, padding_bytes=padding_bytes)
    check_no_loss(results)
    assert not any(result.provisional for result in results[10:14])


@pytest.mark.parametrize("parameters", [{}, {"padding_bytes": 3 << 20}, SLOW], ids=["fast", "large", "slow"])
@pytest.mark.parametrize("phase", [0.05, 0.5, 0.88, 0.97])
def test_a_primary_on_a_third_worker_recovers_the_state_from_the_standby(phase, parameters):
    repair_slots = Allocator.repair_slots

    def avoid_promotion(allocator):
        """Act as if the classifier, which is the last operator, did not fit on its standby's worker."""
        slots = repair_slots(allocator)
        if len(slots) and slots[-1] == allocator.replicas.slots[STANDBY][-1]:
            slots[-1] = next(slot for slot in allocator._fleet.schedulable.nonzero()[0] if slot != slots[-1])
        return slots

    def inject_fault(cluster):
        cluster.scheduler.run_for(8 - cluster.scheduler.wall_time % 1)
        name, injector, previous = find_primary_cluster(cluster), FaultInjector(cluster), cluster.monitor.head
        injector.select_hosts = lambda _: cluster.hosts_by_cluster[name]
        injector.schedule_fault(Fault("cut_power", phase, 3.0))
        cluster.scheduler.run_for(2.5)
        assert cluster.monitor.head.primary_starts[-1] > previous.number
        cluster.scheduler.run_for(5)

    schedule = make_schedule(cluster_sizes=(2, 2, 2), utilization=0.1)
    with mock.patch.object(Allocator, "repair_slots", avoid_promotion):
        [results] = collect_results(schedule, inject_fault, **parameters)
    check_states(results)
    assert not any(result.state.restarted or result.state.missing_windows for result in results)
    assert sum(result.skipped_windows for result in results) <= 1 + parameters.get("load_seconds", -1)
    assert results[-1].payload[0] == results[1].payload[0] and not results[-1].provisional


@pytest.mark.parametrize("phase", [0.02, 0.2, 0.35, 0.39, 0.5, 0.7, 0.88])
@pytest.mark.parametrize("action", ["cut_power", "pause_hosts"])
@pytest.mark.parametrize("silent_seconds", [0.5, 6])
def test_a_failover_while_a_source_is_silent_leaves_time_for_a_slow_evaluation(silent_seconds, action, phase):
    evaluation_ends, start_call = [], instance.Instance.start_call

    def inject_fault(cluster):
        def record_call(self, call):
            if call.evaluated:
                evaluation_ends.append((call.evaluated.window, cluster.scheduler.wall_time + 0.25))
            start_call(self, call)

        cluster.scheduler.run_for(12 - silent_seconds - cluster.scheduler.wall_time % 1)
        with (
            mock.patch.object(clients, "get_source_number", lambda name: 0.5 * (name == "sub-3")),
            mock.patch.object(instance.Instance, "start_call", record_call),
        ):
            cluster.scheduler.run_for(silent_seconds)
            name, injector = find_primary_cluster(cluster), FaultInjector(cluster)
            injector.select_hosts = lambda _: cluster.hosts_by_cluster[name]
            injector.schedule_fault(Fault(action, phase, 3.0))
            cluster.scheduler.run_for(7)

    [results] = collect_results(make_schedule(round(100 * phase)), inject_fault, **SLOW)
    check_states(results)
    assert all(result.on_time and len(result.covered) >= 3 and not result.skipped_windows for result in results[2:])
    assert sum(len(result.covered) == 3 for result in results) >= 6 and not results[-1].state.missing_windows
    first_ends = {window: end - window - 1 for window, end in reversed(evaluation_ends)}
    assert max(first_ends.values()) < 0.75


@pytest.mark.parametrize("role", [PRIMARY, STANDBY])
def test_a_moved_state_survives_a_domain_failure_that_takes_two_epochs(role):
    repair_slots = Allocator.repair_slots

    def inject_faults(cluster):
        def move_survivor(allocator):
            slots, holders = repair_slots(allocator), allocator.replicas.slots[:, -1]
            if holders[PRIMARY] == epoch.operator_slots[-1]:
                slots[-1] = next(slot for slot in allocator._fleet.schedulable.nonzero()[0] if slot not in holders)
            return slots

        def crash_workers(name):
            for host in cluster.hosts_by_cluster[name]:
                if host in cluster.workers:
                    cluster.network.crash_process(host, loses_power=False)
                    crashed.append(host)

        cluster.scheduler.run_for(8)
        epoch, crashed = cluster.monitor.head, []
        names = find_primary_cluster(cluster), find_standby_cluster(cluster)
        domains = dict(zip(epoch.cluster_names, map(set, epoch.cluster_domains), strict=True))
        failing_domains = domains[names[role]] - domains[names[1 - role]]
        with (
            mock.patch.object(Allocator, "repair_slots", move_survivor),
            mock.patch.object(
                Proposal, "repair_placement", lambda self: self._record_slots(move_survivor(self._allocator))
            ),
        ):
            crash_workers(next(name for name in domains if name not in names and failing_domains & domains[name]))
            while cluster.monitor.head is epoch:
                cluster.scheduler.run_for(0.0005)
        crash_workers(names[role])
        assert find_primary_cluster(cluster) not in names
        cluster.scheduler.run_for(8)
        for host in crashed:
            cluster.network.start_process(host)

    [results] = collect_results(make_schedule(cluster_sizes=(1,) * 6, utilization=0.1), inject_faults)
    check_states(results)
    assert not any(result.state.restarted for result in results) and results[-1].payload[0] == results[1].payload[0]


@pytest.mark.parametrize("duration", [5.0, 9.0])
def test_a_state_survives_an_epoch_without_workers(duration):
    def partition_placers(cluster):
        cluster.scheduler.run_for(8)
        injector = FaultInjector(cluster)
        injector.select_hosts = mock.Mock(return_value=list(cluster.placers))
        injector.schedule_fault(Fault("isolate_hosts", 0.5, duration))
        cluster.scheduler.run_for(25)
        assert any(not epoch.incarnations.any() for epoch in list(cluster.monitor.epochs.values())[1:])

    check_no_loss(*collect_results(make_schedule(cluster_sizes=(2, 2, 2)), partition_placers, **SLOW))


@pytest.mark.parametrize("changes_indices", [False, True])
@pytest.mark.parametrize("placer_count", [1, 3])
def test_a_state_survives_a_restart_of_all_placers_during_an_epoch_without_workers(placer_count, changes_indices):
    def restart_isolated_placers(cluster):
        cluster.scheduler.run_for(8)
        routes = [*product(cluster.placers, cluster.workers), *product(cluster.workers, cluster.placers)]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(5)
        if changes_indices:
            for host in cluster.placers:  # `placers proceed`, because no relay can confirm the change
                host.process.node.evidence.is_overridden = True
            cluster.administrator.apply_inventory(replace(cluster.inventory, clusters=cluster.inventory.clusters[::-1]))
            cluster.scheduler.run_for(2)
            assert cluster.monitor.head.cluster_names[0] == cluster.inventory.clusters[-1].name
        FaultInjector(cluster).schedule_fault(Fault("cut_power", 0.0, 1.0, "placers"))
        cluster.scheduler.run_for(3)
        assert not cluster.monitor.head.incarnations.any()
        cluster.network.unblock_routes(routes)
        cluster.scheduler.run_for(15)

    schedule = make_schedule(cluster_sizes=(2, 2, 2), placer_count=placer_count)
    check_no_loss(*collect_results(schedule, restart_isolated_placers, **SLOW))


@pytest.mark.parametrize("duration", [1.5, 3.0])
def test_a_state_survives_workers_that_reconnect_one_after_another(duration):
    def heal_gradually(cluster):
        cluster.scheduler.run_for(8)
        number, names = cluster.monitor.head.number, (find_primary_cluster(cluster), find_standby_cluster(cluster))
        routes = [*product(cluster.placers, cluster.workers), *product(cluster.workers, cluster.placers)]
        late_routes = [route for route in routes if any(host.name.startswith(names) for host in route)]
        cluster.network.block_routes(routes)
        cluster.scheduler.run_for(duration)
        cluster.network.unblock_routes([route for route in routes if route not in late_routes])
        cluster.scheduler.run_for(1.0)
        cluster.network.unblock_routes(late_routes)
        cluster.scheduler.run_for(8)
        assert cluster.monitor.head.number == number

    check_no_loss(*collect_results(make_schedule(cluster_sizes=(1,) * 6), heal_gradually, **SLOW))


@pytest.mark.parametrize("duration", [0.2, 6.0])
@pytest.mark.parametrize("failed_role", [PRIMARY, STANDBY, None])
def test_a_shed_operator_returns_with_its_state(failed_role, duration):
    def shed_classifier(proposal):
        slots = proposal._allocator.repair_slots()
        slots[-1] = UNASSIGNED
        return proposal._record_slots(slots)

    def inject_fault(cluster):
        cluster.scheduler.run_for(8)
        names = find_primary_cluster(cluster), find_standby_cluster(cluster)
        name = min(cluster.hosts_by_cluster.keys() - names) if failed_role is None else names[failed_role]
        [host] = [host for host in cluster.hosts_by_cluster[name] if host in cluster.workers]
        with mock.patch.object(Proposal, "repair_placement", shed_classifier):
            cluster.network.crash_process(host, loses_power=False)
            cluster.scheduler.run_for(duration)
        assert cluster.monitor.head.operator_slots[-1] == UNASSIGNED
        cluster.network.start_process(host)
        cluster.scheduler.run_for(10)

    [results] = collect_results(make_schedule(cluster_sizes=(1,) * 6, utilization=0.1), inject_fault)
    check_states(results)
    assert not any(result.state.restarted for result in results) and results[-1].payload[0] == results[1].payload[0]
    assert not results[-1].provisional


@pytest.mark.parametrize("step", ["loading", "restore_state"])
def test_an_update_whose_instance_crashes_changes_nothing(step):
    class IncompatibleRecorder(WindowRecorder):
        def __init__(self, context):
            super().__init__(context)
            self._is_updated = "threshold" in context.parameters
            if self._is_updated and step == "loading":
                raise ValueError("bad parameter")

        def restore_state(self, state):
            if self._is_updated:
                raise ValueError("bad state")
            super().restore_state(state)

    def deploy_update(cluster):
        cluster.scheduler.run_for(8)
        pipeline, deployments = workload.build_main_pipeline(cluster.schedule, 0), cluster.monitor.head.deployments
        classifier = replace(pipeline.operators[-1], parameters={"threshold": 5})
        cluster.administrator.deploy_pipeline(replace(pipeline, operators=(*pipeline.operators[:-1], classifier)))
        cluster.scheduler.run_for(6)
        assert cluster.monitor.head.deployments == deployments
        assert any(f"grid/classifier fails: {step} raised ValueError" in line for line in cluster.monitor.trace)
        cluster.administrator.pending_requests.clear()

    with mock.patch("tests.simulation.administrator.ATTEMPT_TIMEOUT", 100.0), mock.patch.object(instance, "logger"):
        check_no_loss(*collect_results(make_schedule(), deploy_update, IncompatibleRecorder))


def update_classifier(cluster):
    pipeline = workload.build_main_pipeline(cluster.schedule, 0)
    classifier = replace(pipeline.operators[-1], parameters={"threshold": 5})
    cluster.administrator.deploy_pipeline(replace(pipeline, operators=(*pipeline.operators[:-1], classifier)))


@pytest.mark.parametrize("is_compatible", [False, True])
def test_an_update_is_checked_against_the_state_while_the_primary_reloads(is_compatible):
    class UpdatedRecorder(WindowRecorder):
        def __init__(self, context):
            super().__init__(context)
            self._rejects_state = "threshold" in context.parameters and not is_compatible

        def restore_state(self, state):
            if self._rejects_state:
                raise ValueError("bad state")
            super().restore_state(state)

    def deploy_update(cluster):
        cluster.scheduler.run_for(14)
        for process in list_processes(cluster):
            process.crash()
        cluster.scheduler.run_for(0.5)
        deployments = cluster.monitor.head.deployments
        update_classifier(cluster)
        cluster.scheduler.run_for(25)
        assert (cluster.monitor.head.deployments != deployments) == is_compatible
        cluster.administrator.pending_requests.clear()

    with mock.patch("tests.simulation.administrator.ATTEMPT_TIMEOUT", 100.0), mock.patch.object(instance, "logger"):
        [results] = collect_results(make_schedule(), deploy_update, UpdatedRecorder, load_seconds=8.0)
    assert len({result.state.start_ms for result in results if result.state}) == 1


def test_one_failed_load_of_the_running_version_does_not_excuse_an_update_that_cannot_load():
    class UpdatedRecorder(WindowRecorder):
        def __init__(self, context):
            super().__init__(context)
            if "threshold" in context.parameters:
                raise ValueError("bad parameter")

    def deploy_update(cluster):
        cluster.scheduler.run_for(2)
        for process in list_processes(cluster):
            process.crash()
        cluster.scheduler.run_for(0.5)
        deployments = cluster.monitor.head.deployments
        update_classifier(cluster)
        cluster.scheduler.run_for(12)
        assert cluster.monitor.head.deployments == deployments
        assert any("grid/classifier fails: loading raised ValueError" in line for line in cluster.monitor.trace)
        cluster.administrator.pending_requests.clear()

    with mock.patch("tests.simulation.administrator.ATTEMPT_TIMEOUT", 100.0), mock.patch.object(instance, "logger"):
        collect_results(make_schedule(), deploy_update, UpdatedRecorder, load_seconds=8.0)


def create_unloadable_kind(errors):
    """Return a kind whose constructor raises while `errors` is not empty."""

    class UnloadableRecorder(WindowRecorder):
        def __init__(self, context):
            super().__init__(context)
            if errors:
                raise ValueError(errors[0])

    return UnloadableRecorder


@pytest.mark.parametrize("has_state", [False, True])
def test_an_operator_that_already_fails_to_load_blocks_no_update(has_state):
    def deploy_update(cluster):
        cluster.scheduler.run_for(5)
        errors.append("no model file")
        for process in list_processes(cluster) if has_state else ():
            process.crash()
        cluster.scheduler.run_for(3)
        deployments = cluster.monitor.head.deployments
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 1))
        cluster.scheduler.run_for(6)
        assert cluster.monitor.head.deployments != deployments
        errors.clear()

    errors = [] if has_state else ["no model file"]
    with mock.patch("tests.simulation.administrator.ATTEMPT_TIMEOUT", 100.0), mock.patch.object(instance, "logger"):
        collect_results(make_schedule(), deploy_update, create_unloadable_kind(errors))


def test_a_new_standby_is_reported_until_it_has_received_the_state():
    def replace_standby(cluster):
        def describe_transfers():
            core = cluster.list_leaders()[0].process.node
            workers = [host.process.node for host in cluster.workers if host.process]
            is_sending = any(worker.operators.count_transferred_bytes() is not None for worker in workers)
            return list_unreplicated_operators(core.controller.reports, core.controller.state), is_sending

        cluster.scheduler.run_for(12)
        assert describe_transfers() == ([], False)
        [host] = [host for host in cluster.hosts_by_cluster[find_standby_cluster(cluster)] if host in cluster.workers]
        cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(1)
        assert describe_transfers() == (["grid/classifier"], True)
        cluster.network.start_process(host)
        cluster.scheduler.run_for(8)
        assert describe_transfers() == ([], False)

    collect_results(make_schedule(cluster_sizes=(1,) * 6), replace_standby, padding_bytes=8 << 20)
