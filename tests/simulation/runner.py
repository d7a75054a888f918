"""Runs one schedule: start, deployment, faults, recovery, and the verdict."""

import contextlib
import dataclasses
import logging
import traceback
from collections import Counter
from itertools import pairwise
from types import SimpleNamespace
from unittest import mock

import numpy as np

from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.epoch import CauseKind
from ridethrough.placer.api import requests
from ridethrough.placer.planning import allocation
from ridethrough.solver import planner
from ridethrough.solver.joint import search
from ridethrough.testbed.history import observation, records
from ridethrough.testbed.history.checker import check_history
from tests.simulation import workload
from tests.simulation.cluster import VirtualCluster
from tests.simulation.faults import FaultInjector
from tests.simulation.leaks import find_leaks
from tests.simulation.link_faults import compute_placed_coverage, measure_lost_coverage
from tests.simulation.monitor import CORE_ERROR, LIVENESS, UNBOUNDED_STATE, Monitor
from tests.simulation.schedule import ROOT_TARGETS, Fault
from tests.simulation.scheduler import START_WALL_TIME, VIRTUAL_ASYNCIO, Scheduler

POLL_INTERVAL = 0.05
RECOVERY_TIMEOUT = 60.0  # the longest readmission backoff, a quarantine and the connection timeouts
MAX_IDLE_EPOCH_COUNT = 3  # an eviction for reports that predate the recovery, the worker's return, and a rebalance
PLANNED_CAUSES = {CauseKind.ADJUSTMENT, CauseKind.REBALANCE}
DETOUR_TIMEOUT = 2.0  # seconds until coverage must have returned; a timeout per hop exceeds the shortest deadlines
MAX_EPOCHS_PER_FAULT = 6
MAX_EPOCHS_PER_SECOND = 2
MAX_EPOCHS_PER_MOVE = 3  # of a sender: a superseded producer's release, and a claim for each sender


@dataclasses.dataclass(frozen=True)
class Outcome:
    violations: list
    digest: str  # of the history and the event count; equal for every run of one schedule
    counts: Counter
    trace: list


class RecoveryTimeoutError(Exception):
    pass


def run_schedule(schedule, script=None, cluster_type=VirtualCluster, monitor_type=Monitor):
    """`script(cluster)` runs after the deployment, before the faults of `schedule`."""
    scheduler = Scheduler(schedule.seed)
    monitor = monitor_type(scheduler)
    targets = [fault.target for fault in schedule.faults]
    monitor.permits_lease_refusals = len(targets) > 1 or any(item not in ("domain", *ROOT_TARGETS) for item in targets)
    simulation = Simulation(cluster_type(schedule, scheduler, monitor))
    with _capture_logs(monitor), _replace_timed_search(scheduler.random), _replace_asyncio(scheduler):
        try:
            simulation.run_phases(script)
        except RecoveryTimeoutError as error:
            monitor.report_violation(LIVENESS, str(error))
        except Exception:
            monitor.report_violation(CORE_ERROR, traceback.format_exc())
    return simulation.create_outcome()


@contextlib.contextmanager
def _replace_asyncio(scheduler):
    """A resumed restore, a producer's API and a gateway's requests would need a real event loop."""

    async def gather_results(*calls):
        return [await call for call in calls]

    virtual_time = SimpleNamespace(monotonic=lambda: scheduler.time)
    with (
        mock.patch("ridethrough.store.base.asyncio", gather=gather_results),
        mock.patch.multiple("ridethrough.client.producer.api", asyncio=VIRTUAL_ASYNCIO, time=virtual_time),
        mock.patch("ridethrough.gateway.connectors.http.submission.asyncio", VIRTUAL_ASYNCIO),
    ):
        yield


@contextlib.contextmanager
def _capture_logs(handler):
    with mock.patch.multiple(logging.getLogger("ridethrough"), handlers=[handler], propagate=False):
        handler.setLevel(logging.WARNING)
        yield


@contextlib.contextmanager
def _replace_timed_search(generator):
    """The local search and the lower bound read the real clock. Repair, shedding and standbys run unchanged."""
    plan = planner.plan

    def plan_spread(problem, capacities, **options):
        return dataclasses.replace(plan(problem, capacities, **options | {"solver": "spread"}), solve_seconds=1.0)

    def rebalance_randomly(problem, previous, capacities, **options):
        shuffled = np.array(generator.sample(previous.tolist(), len(previous)))
        return planner.Solution(planner.repair(problem, shuffled, capacities), 0.0, None, 1.0)

    with (
        mock.patch.multiple(
            planner, plan=plan_spread, rebalance=rebalance_randomly, compute_lower_bound=lambda *_, **options: 0.0
        ),
        mock.patch.object(allocation, "time", mock.Mock(perf_counter=lambda: 0.0)),  # for an epoch's `solve_seconds`
        mock.patch.object(search, "_SCREENING_RUN_RANGE", (2, 2)),
    ):
        yield


class Simulation:
    def __init__(self, cluster):
        self._cluster = cluster
        self._schedule, self._scheduler, self._monitor = cluster.schedule, cluster.scheduler, cluster.monitor
        self._injector = FaultInjector(cluster)
        self._inventory_record = observation.describe_inventory(cluster.inventory)

    def run_phases(self, script):
        cluster, schedule = self._cluster, self._schedule
        for host in (*cluster.placers, *cluster.workers):
            cluster.network.start_process(host)
        self._wait_until_resolved(cluster.find_control_plane_defect)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(schedule, 0))
        cluster.start_clients(workload.MAIN_PIPELINE)
        self._wait_until_resolved(cluster.find_control_plane_defect)
        if script is not None:
            script(cluster)
        self._run_faults(schedule.faults)
        if schedule.restores_backup:
            self._run_faults([Fault("restore_backup", 0.0, self._scheduler.random.uniform(0.05, 1.0))])
        if schedule.lasting_partition:
            self._check_lasting_partition()
        if schedule.idle_duration:
            self._check_stability()
        limit = MAX_EPOCHS_PER_FAULT * (len(schedule.faults) + 1) + MAX_EPOCHS_PER_SECOND * self._scheduler.time
        limit += MAX_EPOCHS_PER_MOVE * sum(sender.move_count for sender in cluster.senders)
        if (epoch_count := len(self._monitor.epochs)) > limit:
            self._monitor.report_violation(LIVENESS, f"{epoch_count} epochs exceed the limit of {limit:.0f}")

    def create_outcome(self):
        scheduler, monitor, store = self._scheduler, self._monitor, self._cluster.store
        history = [self._inventory_record, *monitor.history, *monitor.acknowledgements.list_records(self._schedule)]
        for host in self._cluster.network.hosts.values():
            if host.process is not None:
                host.stop_process()
        report = check_history(history)
        # Subscribers fail too, so the time limits are judged separately, from the viewpoint of the store.
        timed_history = [
            records.RecordingStarted("store", START_WALL_TIME, self._schedule.placer_count),
            *(item for item in history if not isinstance(item, records.ResultReceived | records.ReadingsAccepted)),
            records.RecordingStopped("store", scheduler.wall_time),
        ]
        timed_violations = check_history(timed_history).violations if scheduler.time > 10 else []
        results = [item for item in history if isinstance(item, records.ResultReceived)]
        counts = self._injector.counts + Counter(
            faults=len(self._schedule.faults) + self._schedule.restores_backup,
            epochs=len(monitor.epochs),
            results=len(results),
            standby_results=report.standby_result_count,
            incomplete_windows=sum(result.skipped_windows + (result.coverage < 1) for result in results),
            unknown_commit_outcomes=store.unknown_outcome_count,
            commit_conflicts=store.conflict_count,
            events=next(scheduler.sequence),
            virtual_seconds=scheduler.time,
        )
        violations = list(dict.fromkeys([*monitor.violations, *report.violations, *timed_violations]))
        digest = compute_digest(ENCODER.encode((history, counts["events"]))).hex()
        return Outcome(violations, digest, counts, monitor.trace)

    def _run_faults(self, faults):
        for fault in faults:
            self._injector.schedule_fault(fault)
        while self._injector.active_count:
            self._scheduler.run_for(POLL_INTERVAL)
        for sender in self._cluster.senders:
            sender.is_settled = True
        self._wait_for_recovery()

    def _wait_for_recovery(self):
        def find_defect():
            self._restore_capacity()
            return self._cluster.find_defect(start_wall_time)

        start_wall_time = self._scheduler.wall_time
        self._wait_until_resolved(find_defect)

    def _restore_capacity(self):
        """Reverse a drain or an inventory change that was committed after the request that should have reversed it."""
        administrator, epoch = self._cluster.administrator, self._monitor.head
        if not administrator.pending_requests:
            for target in epoch.drained_targets:
                administrator.submit_request(requests.create_undrain_request(target))
            if epoch.inventory_digest != self._inventory_record.digest:
                administrator.apply_inventory(self._cluster.inventory)

    def _wait_until_resolved(self, find_defect):
        deadline = self._scheduler.time + RECOVERY_TIMEOUT
        while defect := find_defect():
            if self._scheduler.time > deadline:
                raise RecoveryTimeoutError(f"after {RECOVERY_TIMEOUT:g} s without a fault, {defect}")
            self._scheduler.run_for(POLL_INTERVAL)

    def _check_lasting_partition(self):
        if not self._monitor.head.find_deployment(workload.MAIN_PIPELINE):  # its deployment lost to an undeployment
            self._cluster.administrator.deploy_pipeline(workload.build_main_pipeline(self._schedule, 0))
            self._wait_for_recovery()
        self._scheduler.run_for(DETOUR_TIMEOUT)  # a worker that has just joined connects to its forwarders
        self._injector.schedule_fault(Fault("cut_domain", 0.0, 2 * DETOUR_TIMEOUT, self._schedule.lasting_partition))
        self._scheduler.run_for(DETOUR_TIMEOUT)
        # A domain that is cut from the only placer can receive no epoch, so it may cost as much as a dead one.
        cluster, (placer, *other_placers) = self._cluster, self._cluster.placers
        is_failure = not other_placers and not all(
            cluster.network.is_connected(placer, host) for host in cluster.workers
        )
        expected_coverage = compute_placed_coverage(cluster) if is_failure else 1.0
        if lost := measure_lost_coverage(cluster, DETOUR_TIMEOUT, expected_coverage):
            self._monitor.report_violation(LIVENESS, f"a partial partition still lost {lost:.2f} coverage-seconds")
        self._run_faults([])

    def _check_stability(self):
        monitor = self._monitor
        previous_count = len(monitor.epochs)
        self._scheduler.run_for(self._schedule.idle_duration)
        causes = [epoch.cause_kind for epoch in list(monitor.epochs.values())[previous_count:]]
        # An adjustment and a rebalance, each directly after its preparation, are two changes in four epochs.
        prepared = {second for first, second in pairwise(causes) if first is CauseKind.PREPARATION} & PLANNED_CAUSES
        if (epoch_count := len(causes)) > MAX_IDLE_EPOCH_COUNT + (prepared == PLANNED_CAUSES):
            monitor.report_violation(LIVENESS, f"{epoch_count} epochs were committed without a fault")
        self._wait_for_recovery()
        for host in self._cluster.network.hosts.values():
            for leak in find_leaks(host.process.node):
                monitor.report_violation(UNBOUNDED_STATE, f"{host.name}: {leak}")
