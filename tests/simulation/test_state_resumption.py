"""States whose every assigned replica is removed, while a worker that held one keeps running."""

from contextlib import ExitStack, contextmanager, nullcontext
from itertools import pairwise, product
from unittest import mock

import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.placer.api.requests import create_drain_request, create_undeploy_request
from ridethrough.placer.planning.allocation import Allocator
from ridethrough.placer.planning.handover import Handover
from ridethrough.placer.planning.state_reports import StateReports
from ridethrough.worker.operator_host.replica import OperatorReplica
from ridethrough.worker.replication import resumption
from ridethrough.worker.replication.routes import StreamRoutes
from tests.simulation import workload
from tests.simulation.test_operator_state import (
    SLOW,
    check_states,
    collect_results,
    find_primary_cluster,
    find_standby_cluster,
    make_schedule,
)

FLEET = {"cluster_sizes": (1,) * 6, "utilization": 0.1}


def find_worker(cluster, cluster_name):
    [host] = [host for host in cluster.hosts_by_cluster[cluster_name] if host in cluster.workers]
    return host


def list_holders(cluster):
    return [find_worker(cluster, name) for name in (find_primary_cluster(cluster), find_standby_cluster(cluster))]


@contextmanager
def isolate_hosts(cluster, inside):
    outside = [host for host in cluster.network.hosts.values() if host not in inside]
    routes = [*product(inside, outside), *product(outside, inside)]
    cluster.network.block_routes(routes)
    yield
    cluster.network.unblock_routes(routes)


def wait_for_offers(cluster):
    cluster.scheduler.run_for(15)
    assert not any(host.process.node.operators.retained_states for host in cluster.workers)


def check_resumption(results):
    """Only provisional results may have another state than the first."""
    check_states(results)
    assert len({result.state.start_ms for result in results if not result.provisional}) == 1
    assert results[-1].payload[0] == results[1].payload[0] and not results[-1].provisional


@pytest.mark.parametrize(
    ("duration", "placer_count", "parameters"),
    [(4, 1, {}), (5, 1, {}), (5, 3, {}), (8, 1, SLOW), (20, 1, {"padding_bytes": 3 << 20})],
)
def test_a_state_survives_the_isolation_of_the_placers_with_one_worker(duration, placer_count, parameters):
    def isolate_placers(cluster):
        cluster.scheduler.run_for(8)
        worker = next(host for host in cluster.workers if host not in list_holders(cluster))
        with isolate_hosts(cluster, [*cluster.placers, worker]):
            cluster.scheduler.run_for(duration)
            assert find_worker(cluster, find_primary_cluster(cluster)) is worker
        wait_for_offers(cluster)

    [results] = collect_results(make_schedule(placer_count=placer_count, **FLEET), isolate_placers, **parameters)
    check_resumption(results)
    assert not any(result.state.restarted for result in results)


def isolate_holders(cluster):
    cluster.scheduler.run_for(8)
    with isolate_hosts(cluster, list_holders(cluster)):
        cluster.scheduler.run_for(5)
    wait_for_offers(cluster)


def test_a_returning_state_replaces_its_provisional_state_and_gains_that_ones_windows():
    [results] = collect_results(make_schedule(**FLEET), isolate_holders)
    check_resumption(results)
    assert any(result.state.restarted for result in results)
    last_provisional_state = max(reversed(results), key=lambda result: result.state.start_ms)
    assert len(last_provisional_state.payload) > 3 and all(
        item in results[-1].payload for item in last_provisional_state.payload
    )


@pytest.mark.parametrize("phase", [0.55, 1.2, 1.7])
@pytest.mark.parametrize("parameters", [{}, {"evaluation_seconds": 0.2}], ids=["fast", "slow"])
def test_a_provisional_state_delays_no_result_past_its_deadline_after_half_of_the_workers_crash(phase, parameters):
    crash_times = []

    def crash_workers(cluster):
        cluster.scheduler.run_for(10 + phase - cluster.scheduler.wall_time % 2)
        holders = list_holders(cluster)
        targets = [*holders, next(host for host in cluster.workers if host not in holders)]
        for host in targets:
            cluster.network.crash_process(host, loses_power=False)
        crash_times.append(cluster.scheduler.wall_time)
        cluster.scheduler.run_for(10)
        for host in targets:
            cluster.network.start_process(host)

    schedule = make_schedule(window_ms=2000, deadline_ms=500, **FLEET)
    [results] = collect_results(schedule, crash_workers, **parameters)
    check_states(results)
    first_end_ms = (int(crash_times[0]) // 2 + 1) * 2000
    complete_ends = {result.window_end_ms for result in results if result.on_time and result.coverage == 1}
    assert complete_ends >= set(range(first_end_ms, first_end_ms + 8000, 2000))


def test_a_provisional_state_with_many_windows_is_kept():
    with mock.patch.object(resumption, "MAX_PROVISIONAL_WINDOWS", 2):
        [results] = collect_results(make_schedule(**FLEET), isolate_holders)
    check_states(results)
    [restart] = [result for result in results if result.state.restarted]
    assert results[-1].state.start_ms == restart.state.start_ms and not results[-1].provisional


def test_a_log_that_a_later_term_has_extended_is_not_resumed():
    def crash_successors(cluster):
        cluster.scheduler.run_for(8)
        with isolate_hosts(cluster, list_holders(cluster)[:1]):
            cluster.scheduler.run_for(8)
            for host in (successors := list_holders(cluster)):
                cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(5)
        for host in successors:
            cluster.network.start_process(host)
        wait_for_offers(cluster)

    [results] = collect_results(make_schedule(**FLEET), crash_successors)
    check_states(results)
    assert results[-1].state.start_ms > results[0].state.start_ms and not results[-1].provisional


def isolate_standby_before_its_promotion(cluster, exit_stack):
    """Crash the primary, and cut off the standby at the commit of its promotion. Return the crashed host."""
    cluster.scheduler.run_for(8)
    (primary, standby), epoch_number = list_holders(cluster), cluster.monitor.head.number
    cluster.network.crash_process(primary, loses_power=False)
    while cluster.monitor.head.number == epoch_number:
        cluster.scheduler.run_for(0.0001)
    assert list_holders(cluster)[0] is standby and standby.process.node.operators._epoch == epoch_number
    exit_stack.enter_context(isolate_hosts(cluster, [standby, list_holders(cluster)[1]]))
    return primary


@pytest.mark.parametrize("crashes_provisional_state", [False, True])
def test_a_state_is_resumed_from_a_standby_that_never_learned_of_its_promotion(crashes_provisional_state):
    def inject_faults(cluster):
        with ExitStack() as exit_stack:
            crashed_hosts = [isolate_standby_before_its_promotion(cluster, exit_stack)]
            cluster.scheduler.run_for(6)
            if crashes_provisional_state:  # its standby inherits the fence
                crashed_hosts.append(list_holders(cluster)[0])
                cluster.network.crash_process(crashed_hosts[-1], loses_power=False)
                cluster.scheduler.run_for(3)
        cluster.scheduler.run_for(8)
        for host in crashed_hosts:
            cluster.network.start_process(host)
        wait_for_offers(cluster)

    [results] = collect_results(make_schedule(cluster_sizes=(1,) * 9, utilization=0.1), inject_faults)
    check_resumption(results)


@pytest.mark.xfail(reason="L36: a finalized state is never replaced", raises=AssertionError, strict=True)
def test_a_state_is_resumed_after_its_provisional_state_has_become_final():
    with mock.patch.object(resumption, "MAX_PROVISIONAL_WINDOWS", 2):
        [results] = collect_results(make_schedule(**FLEET), isolate_holders)
    assert results[-1].payload[0] == results[1].payload[0]


def crash_hosts(cluster, hosts):
    for host in hosts:
        cluster.network.crash_process(host, loses_power=False)


def start_crashed_workers(cluster):
    for host in cluster.workers:
        if host.process is None:
            cluster.network.start_process(host)


LARGE_FLEET = {"cluster_sizes": (1,) * 12, "utilization": 0.1}


@pytest.mark.parametrize("generation_count", [1, 2])
def test_a_state_is_resumed_after_the_replicas_of_its_provisional_state_have_crashed_too(generation_count):
    def crash_successors(cluster):
        cluster.scheduler.run_for(8)
        with isolate_hosts(cluster, list_holders(cluster)):
            for _ in range(generation_count):
                cluster.scheduler.run_for(3)
                crash_hosts(cluster, list_holders(cluster))
            cluster.scheduler.run_for(3)
        start_crashed_workers(cluster)
        wait_for_offers(cluster)

    check_resumption(*collect_results(make_schedule(**LARGE_FLEET), crash_successors))


def test_a_state_is_resumed_after_one_holder_and_both_successors_have_crashed():
    def crash_successors(cluster):
        cluster.scheduler.run_for(8)
        with isolate_hosts(cluster, holders := list_holders(cluster)):
            cluster.scheduler.run_for(3)
            crash_hosts(cluster, [holders[0], *list_holders(cluster)])
            cluster.scheduler.run_for(3)
        start_crashed_workers(cluster)
        wait_for_offers(cluster)

    check_resumption(*collect_results(make_schedule(**LARGE_FLEET), crash_successors))


def test_a_resumed_state_has_no_durable_result_until_an_epoch_records_its_replicas():
    def crash_successors(cluster):
        cluster.scheduler.run_for(8)
        primary, standby = list_holders(cluster)
        with isolate_hosts(cluster, [standby]):
            with isolate_hosts(cluster, [primary]):
                cluster.scheduler.run_for(3)
            with mock.patch.object(StateReports, "holds_final_state", return_value=False):
                cluster.scheduler.run_for(10)
                logs = [
                    host.process.node.operators.replicas["grid", "classifier"].log for host in list_holders(cluster)
                ]
                assert not any(log.resumable_term for log in logs)
                crash_hosts(cluster, dict.fromkeys([primary, *list_holders(cluster)]))
                cluster.scheduler.run_for(3)
        start_crashed_workers(cluster)
        wait_for_offers(cluster)

    check_resumption(*collect_results(make_schedule(**LARGE_FLEET), crash_successors))


def isolate_next_holders(cluster, exit_stack):
    """Cut off the next epoch's replicas before they receive it."""
    epoch_number = cluster.monitor.head.number
    while cluster.monitor.head.number == epoch_number:
        cluster.scheduler.run_for(0.0001)
    exit_stack.enter_context(isolate_hosts(cluster, list_holders(cluster)))


def test_a_state_is_resumed_after_successors_that_never_learned_of_their_assignment():
    def isolate_successors(cluster):
        cluster.scheduler.run_for(8)
        with ExitStack() as exit_stack:
            exit_stack.enter_context(isolate_hosts(cluster, list_holders(cluster)))
            isolate_next_holders(cluster, exit_stack)
            cluster.scheduler.run_for(6)
        wait_for_offers(cluster)

    check_resumption(*collect_results(make_schedule(**LARGE_FLEET), isolate_successors))


def test_the_only_surviving_log_is_kept_until_the_replicas_of_its_provisional_state_return():
    def isolate_successors(cluster):
        cluster.scheduler.run_for(8)
        (primary, standby), holder_stack = list_holders(cluster), ExitStack()
        holder_stack.enter_context(isolate_hosts(cluster, [primary, standby]))
        crash_hosts(cluster, [primary])
        cluster.scheduler.run_for(4)
        with isolate_hosts(cluster, list_holders(cluster)):
            cluster.scheduler.run_for(4)
            holder_stack.close()
            cluster.scheduler.run_for(6)
        start_crashed_workers(cluster)
        wait_for_offers(cluster)

    check_resumption(*collect_results(make_schedule(**LARGE_FLEET), isolate_successors))


@pytest.mark.parametrize("cause", ["windows", "inventory"])
def test_an_older_state_does_not_replace_a_finalized_state_whose_replicas_are_cut_off(cause):
    def isolate_successors(cluster):
        cluster.scheduler.run_for(8)
        holders, holder_stack = list_holders(cluster), ExitStack()
        names = find_primary_cluster(cluster), find_standby_cluster(cluster)
        holder_stack.enter_context(isolate_hosts(cluster, holders))
        cluster.scheduler.run_for(2)
        if cause == "inventory":
            clusters = tuple(item for item in cluster.inventory.clusters if item.name not in names)
            cluster.administrator.apply_inventory(replace(cluster.inventory, clusters=clusters))
        cluster.scheduler.run_for(9)
        with isolate_hosts(cluster, list_holders(cluster)):
            cluster.scheduler.run_for(1)
            if cause == "inventory":
                cluster.administrator.apply_inventory(cluster.inventory)
            for host in holders:  # as if a producer were cut off with them
                log = host.process.node.operators.replicas[workload.MAIN_PIPELINE, "classifier"].log
                log.positions[-1] = replace(log.head, last_window=int(cluster.scheduler.wall_time))
            holder_stack.close()
            cluster.scheduler.run_for(4)
        wait_for_offers(cluster)

    with mock.patch.object(resumption, "MAX_PROVISIONAL_WINDOWS", 7 if cause == "windows" else 300):
        [results] = collect_results(make_schedule(**LARGE_FLEET), isolate_successors)
    starts = [result.state.start_ms for result in results if not result.provisional]
    assert starts == sorted(starts) and len(set(starts)) == 2


@pytest.mark.parametrize("is_offered", [False, True])
def test_the_logs_of_both_replicas_are_not_resumed_if_one_was_sent_to_a_later_term(is_offered):
    def crash_successors(cluster):
        cluster.scheduler.run_for(8)
        primary, standby = list_holders(cluster)
        with isolate_hosts(cluster, [primary]), ExitStack() as exit_stack:
            if is_offered:
                with isolate_hosts(cluster, [standby]):
                    cluster.scheduler.run_for(3)
                with mock.patch.object(OperatorReplica, "may_decline_offer", False):
                    cluster.scheduler.run_for(5)
                    exit_stack.enter_context(isolate_hosts(cluster, [standby]))
            else:
                cluster.scheduler.run_for(5)
                exit_stack.enter_context(isolate_hosts(cluster, [standby]))
            cluster.scheduler.run_for(6)
            crash_hosts(cluster, list_holders(cluster))
            cluster.scheduler.run_for(3)
        cluster.scheduler.run_for(5)
        assert all(host.process.node.operators.retained_states for host in (primary, standby))
        start_crashed_workers(cluster)
        wait_for_offers(cluster)

    [results] = collect_results(make_schedule(**LARGE_FLEET), crash_successors)
    check_states(results)
    assert results[-1].state.start_ms > results[0].state.start_ms and not results[-1].provisional


def check_extension(results):
    """Like `check_resumption`, for results on both sides of an update that changes the sources."""
    durable = [result for result in results if not result.provisional]
    assert len({result.state.start_ms for result in durable}) == 1 and durable[-1] is results[-1]
    assert all(later.payload[: len(item.payload) - 1] == item.payload[:-1] for item, later in pairwise(durable))


@contextmanager
def force_classifier_slot(get_slot):
    """Make each repair, join and update put the classifier in the slot `get_slot(allocator)`."""

    def wrap_method(method):
        def replace_slot(allocator, *arguments):
            slots = method(allocator, *arguments)
            slots[-1] = get_slot(allocator)
            return slots

        return replace_slot

    methods = {name: wrap_method(getattr(Allocator, name)) for name in ("repair_slots", "assign_slots")}
    with mock.patch.multiple(Allocator, **methods):
        yield


@pytest.mark.parametrize("seconds", [8.5, 9.5, 10.5, 11.5])  # the log's length depends on it
def test_the_newest_windows_of_a_shed_state_survive_an_update_of_the_sources(seconds):
    def update_sources(cluster):
        cluster.scheduler.run_for(seconds - cluster.scheduler.wall_time % 1)
        primary, slot = list_holders(cluster)[0], cluster.monitor.head.operator_slots[-1]
        with force_classifier_slot(lambda _: UNASSIGNED):
            cluster.network.crash_process(primary, loses_power=False)
            cluster.scheduler.run_for(2)
            cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 3))
            cluster.scheduler.run_for(4)
            assert not cluster.administrator.pending_requests and cluster.monitor.head.operator_slots[-1] == UNASSIGNED
        with force_classifier_slot(lambda _: slot):
            cluster.network.start_process(primary)
            cluster.scheduler.run_for(2)
        wait_for_offers(cluster)

    check_extension(*collect_results(make_schedule(**FLEET), update_sources))


def test_the_newest_windows_of_an_offered_log_survive_an_update_of_the_sources():
    def update_sources(cluster):
        cluster.scheduler.run_for(8)
        with isolate_hosts(cluster, list_holders(cluster)):
            cluster.scheduler.run_for(2)
            cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 3))
            cluster.scheduler.run_for(8)
            assert not cluster.administrator.pending_requests
        wait_for_offers(cluster)

    check_extension(*collect_results(make_schedule(**FLEET), update_sources))


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_promoted_learner_without_the_state_does_not_overwrite_the_standby(is_cut_off):
    def crash_primary(cluster):
        cluster.scheduler.run_for(8)
        primary, standby = list_holders(cluster)
        cluster.administrator.submit_request(create_drain_request(find_primary_cluster(cluster)))
        while cluster.monitor.head.learner_slots is None:
            cluster.scheduler.run_for(0.01)
        learner_slot = cluster.monitor.head.learner_slots[-1]
        with mock.patch.object(StreamRoutes, "send_records") if is_cut_off else nullcontext():
            with force_classifier_slot(lambda _: learner_slot):
                cluster.network.crash_process(primary, loses_power=False)
                cluster.scheduler.run_for(0.1)
            assert cluster.monitor.head.operator_slots[-1] == learner_slot and list_holders(cluster)[1] is standby
            cluster.administrator.pending_requests.clear()
            cluster.network.start_process(primary)
            cluster.scheduler.run_for(10)
        wait_for_offers(cluster)

    [results] = collect_results(make_schedule(**FLEET), crash_primary, padding_bytes=1 << 20)
    check_resumption(results)
    assert is_cut_off or not any(result.state.restarted for result in results)


def test_a_promoted_learner_does_not_overwrite_the_windows_of_a_term_that_it_has_missed():
    def drop_learner_records(routes, address, records, now):
        if address not in blocked_addresses:
            send_records(routes, address, records, now)

    def crash_holders(cluster):
        cluster.scheduler.run_for(8)
        primary, standby = list_holders(cluster)
        with mock.patch.object(Handover, "find_pending", return_value=("grid", "classifier")):
            learner_slot = (cluster.monitor.head.operator_slots[-1] + 3) % 6  # in its domain, so no repair's standby
            with force_classifier_slot(lambda _: learner_slot):
                cluster.administrator.submit_request(create_drain_request(find_primary_cluster(cluster)))
                cluster.scheduler.run_for(0.5)
                cluster.administrator.pending_requests.clear()
                cluster.scheduler.run_for(5)
            blocked_addresses.add(cluster.monitor.head.get_address(learner_slot))
            cluster.network.crash_process(standby, loses_power=False)
            cluster.scheduler.run_for(6)
            assert cluster.monitor.head.learner_slots[-1] == learner_slot
            blocked_addresses.clear()
            with force_classifier_slot(lambda _: learner_slot):
                cluster.network.crash_process(primary, loses_power=False)
                cluster.scheduler.run_for(0.1)
            assert cluster.monitor.head.operator_slots[-1] == learner_slot
        for host in (primary, standby):
            cluster.network.start_process(host)
        wait_for_offers(cluster)

    blocked_addresses, send_records = set(), StreamRoutes.send_records
    with (
        mock.patch.object(StreamRoutes, "send_records", drop_learner_records),
        mock.patch("ridethrough.placer.epochs.planned.REQUEST_TIMEOUT", 1.0),  # the learner outlasts the request
        mock.patch("ridethrough.placer.reconciler.STANDBY_CHECK_DELAY", 10.0),  # and the first repair
    ):
        check_resumption(*collect_results(make_schedule(**FLEET), crash_holders))


@pytest.mark.parametrize("promotes_standby", [True, False])
def test_the_former_replicas_keep_their_logs_until_the_new_standby_has_the_state(promotes_standby):
    def move_replicas(cluster):
        cluster.scheduler.run_for(8)
        holders, deployments = list_holders(cluster), cluster.monitor.head.deployments
        allowed = tuple(name for name in cluster.hosts_by_cluster if find_worker(cluster, name) not in holders)
        pipeline = workload.build_main_pipeline(cluster.schedule, 0)
        classifier = replace(pipeline.operators[-1], allowed=allowed)
        cluster.administrator.deploy_pipeline(replace(pipeline, operators=(*pipeline.operators[:-1], classifier)))
        while cluster.monitor.head.deployments == deployments:
            cluster.scheduler.run_for(0.01)
        cluster.scheduler.run_for(0.3)
        epoch, (primary, standby) = cluster.monitor.head, list_holders(cluster)
        assert standby.process.node.operators.replicas[workload.MAIN_PIPELINE, "classifier"].log is None
        spare = next(host for host in cluster.workers if host not in (*holders, primary, standby))
        slot = epoch.find_slot((standby if promotes_standby else spare).process.identity.incarnation)
        with force_classifier_slot(lambda _: slot):
            cluster.network.crash_process(primary, loses_power=False)
            cluster.scheduler.run_for(1)
        cluster.network.start_process(primary)
        wait_for_offers(cluster)

    check_resumption(*collect_results(make_schedule(**FLEET), move_replicas, padding_bytes=1 << 20))


def test_the_state_of_an_undeployed_pipeline_is_not_resumed():
    def redeploy_pipeline(cluster):
        cluster.scheduler.run_for(8)
        with isolate_hosts(cluster, list_holders(cluster)):
            cluster.scheduler.run_for(2)
            cluster.administrator.submit_request(create_undeploy_request(workload.MAIN_PIPELINE))
            cluster.scheduler.run_for(3)
            cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 0))
            cluster.scheduler.run_for(3)
        wait_for_offers(cluster)

    results = [result for results in collect_results(make_schedule(**FLEET), redeploy_pipeline) for result in results]
    assert results[-1].state.start_ms > results[0].state.start_ms + 10_000


def test_the_state_of_an_undeployed_pipeline_does_not_replace_a_later_deployment_s_provisional_state():
    def redeploy_pipeline(cluster):
        cluster.scheduler.run_for(8)
        with isolate_hosts(cluster, list_holders(cluster)):
            cluster.scheduler.run_for(2)
            cluster.administrator.submit_request(create_undeploy_request(workload.MAIN_PIPELINE))
            cluster.scheduler.run_for(3)
            cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, 0))
            cluster.scheduler.run_for(3)
            crash_hosts(cluster, list_holders(cluster))
            cluster.scheduler.run_for(3)
        start_crashed_workers(cluster)
        wait_for_offers(cluster)

    results = [item for items in collect_results(make_schedule(**LARGE_FLEET), redeploy_pipeline) for item in items]
    assert results[-1].state.start_ms > results[0].state.start_ms + 10_000


@pytest.mark.parametrize("change", ["drain", "leave", "inventory"])
def test_a_shed_state_survives_the_retirement_of_its_worker(change):
    def shed_classifier(allocator, clusters):
        slots = repair_clusters(allocator, clusters)
        slots[-1] = UNASSIGNED
        return slots

    def retire_holder(cluster):
        cluster.scheduler.run_for(8)
        (primary, standby), name = list_holders(cluster), find_standby_cluster(cluster)
        with mock.patch.object(Allocator, "_repair_clusters", shed_classifier):
            cluster.network.crash_process(primary, loses_power=False)
            cluster.scheduler.run_for(3)
            if change == "drain":
                cluster.administrator.submit_request(create_drain_request(name))
            elif change == "leave":
                standby.process.node.leave_cluster()
            else:
                clusters = tuple(item for item in cluster.inventory.clusters if item.name != name)
                cluster.administrator.apply_inventory(replace(cluster.inventory, clusters=clusters))
            cluster.scheduler.run_for(3)
            assert cluster.monitor.head.operator_slots[-1] == UNASSIGNED
            cluster.network.crash_process(standby, loses_power=False)
            cluster.scheduler.run_for(1)
        for host in (primary, standby):
            cluster.network.start_process(host)
        wait_for_offers(cluster)

    repair_clusters = Allocator._repair_clusters
    [results] = collect_results(make_schedule(**FLEET), retire_holder)
    check_resumption(results)
    assert not any(result.state.restarted for result in results)
