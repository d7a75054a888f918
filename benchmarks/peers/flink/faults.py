"""Injects the loss of a power domain into a running job and scores the recovery."""

import signal
import time
from dataclasses import dataclass
from typing import NamedTuple

from .clock import get_time_ms, sleep_until
from .cluster import FlinkCluster
from .job import FlinkJob
from .scoring import compute_lost_coverage_seconds, compute_recovery_seconds

FAULT_SIGNALS = {"crash": signal.SIGKILL, "pause": signal.SIGSTOP}
POWER_DOMAIN_COUNT = 5
MAX_OBSERVATION_MS = 60_000
# A restart this shortly before the targets are selected invalidates the fault.
STABLE_PERIOD_MS = 1000


class Fault(NamedTuple):
    action: str  # A key of FAULT_SIGNALS.
    fail_leader: bool = False
    offset_ms: int = 950  # From the start of a window. Recovery time is defined at 50 ms before its end.


@dataclass(frozen=True)
class FaultReport:
    action: str
    fail_leader: bool
    offset_ms: int
    # False if the job was restarting already, or was not spread over every TaskManager.
    valid: bool
    recovery_seconds: float | None  # None if there was no recovery within MAX_OBSERVATION_MS.
    lost_coverage_seconds: float
    restart_seconds: list[float]  # The time from the injection to each job restart or leader change.
    injection_ms: float
    targets: list[str]


def select_targets(cluster: FlinkCluster, fail_leader: bool) -> list[str]:
    """Select a fifth of the TaskManagers: the root's, then the newest, so that the survivors are the warmest."""
    root_names = cluster.get_placement("root")
    names = sorted(cluster.list_processes("taskmanager"), key=lambda name: name in root_names)
    targets = names[-max(1, cluster.worker_count // POWER_DOMAIN_COUNT) :]
    return [cluster.find_leader(), *targets] if fail_leader else targets


def measure_fault(job: FlinkJob, fault: Fault, restored_s: float) -> FaultReport:
    """Inject fault, observe until coverage has been full for restored_s, then kill the targets."""
    workload, cluster, results = job.workload, job.cluster, job.consumer.results
    selection_ms = get_time_ms()
    is_spread = cluster.is_job_spread()
    targets = select_targets(cluster, fault.fail_leader)
    now_ms = get_time_ms()
    sleep_until(now_ms + (fault.offset_ms - now_ms) % workload.window_ms)
    injection_ms = get_time_ms()
    for name in targets:
        cluster.jvms.processes[name].send_signal(FAULT_SIGNALS[fault.action])

    end_ms, recovery_s = injection_ms, None
    while end_ms < injection_ms + MAX_OBSERVATION_MS:
        time.sleep(0.25)
        end_ms = min(get_time_ms(), injection_ms + MAX_OBSERVATION_MS)
        recovery_s = compute_recovery_seconds(workload, results, injection_ms)
        restored_ms = end_ms - max(restored_s * 1000, workload.window_ms + workload.deadline_ms)
        is_recovered = recovery_s is not None and injection_ms + recovery_s * 1000 <= restored_ms
        if is_recovered and compute_lost_coverage_seconds(workload, results, restored_ms, end_ms) == 0:
            break
    cluster.jvms.kill_processes(targets)
    restart_times_ms = cluster.find_restart_times(injection_ms, end_ms)
    return FaultReport(
        **fault._asdict(),
        valid=is_spread and not cluster.find_restart_times(selection_ms - STABLE_PERIOD_MS, injection_ms),
        recovery_seconds=recovery_s,
        lost_coverage_seconds=compute_lost_coverage_seconds(workload, results, injection_ms, end_ms),
        restart_seconds=[round((time_ms - injection_ms) / 1000, 3) for time_ms in restart_times_ms],
        injection_ms=injection_ms,
        targets=targets,
    )
