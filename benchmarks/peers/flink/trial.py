"""One trial: start a cluster, measure its steady state, inject faults in turn, check every result."""

import statistics
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .clock import get_time_ms, sleep_until
from .faults import FAULT_SIGNALS, Fault, FaultReport, measure_fault
from .job import FlinkJob, open_job, prepare_installation
from .processes import ResourceUsage
from .scoring import compute_coverage, compute_lost_coverage_seconds, list_latencies_ms
from .settings import FlinkSettings, get_tuned_settings
from .verification import are_states_continuous, find_violations


@dataclass(frozen=True)
class SteadyState(ResourceUsage):
    """Measurements without a fault."""

    median_latency_ms: float | None
    max_latency_ms: float | None
    lost_coverage_seconds: float
    restart_count: int

    @property
    def is_stable(self) -> bool:
        return self.restart_count == 0 and self.lost_coverage_seconds == 0


@dataclass(frozen=True)
class TrialReport:
    worker_count: int
    high_availability: bool
    settings: FlinkSettings
    # True if every result is correct, the steady state had no restart or loss, and every fault is valid.
    valid: bool
    violations: list[str]
    steady: SteadyState
    faults: list[FaultReport]
    timeline: list[tuple[int, float, float]]  # (window_end_ms, arrival_ms, coverage) of every checked result.
    duration_seconds: float


def run_flink_trial(
    pipeline_path: Path | str,
    worker_count: int,
    faults: Sequence[tuple[str, bool, int]] = (),
    *,
    settings: FlinkSettings | None = None,
    high_availability: bool = False,
    warmup_restart_count: int = 3,
    warmup_s: float = 3,
    steady_s: float = 8,
    restored_s: float = 10,
    log_directory: Path | None = None,
) -> TrialReport:
    """Run the JSON pipeline on worker_count TaskManagers and inject each (action, fail_leader, offset_ms).

    A fault hits a fifth of the TaskManagers, including the root's. Between faults the failed JVMs are
    replaced and the job is resubmitted and warmed up again. settings defaults to the tuned profile.
    high_availability, which fail_leader implies, adds ZooKeeper and a standby JobManager.
    The call blocks, installs Flink on first use, and leaves no process behind. It raises OSError
    (including TimeoutError) or RuntimeError if the cluster cannot run the job, as on an overloaded machine.
    """
    start_time = time.monotonic()
    pipeline_path = Path(pipeline_path)
    fault_list = [Fault(*fault) for fault in faults]
    if worker_count < 2:
        raise ValueError(f"worker_count is {worker_count}, expected at least 2")
    for fault in fault_list:
        if fault.action not in FAULT_SIGNALS:
            raise ValueError(f"action is {fault.action!r}, expected one of {sorted(FAULT_SIGNALS)}")
    settings = settings or get_tuned_settings(worker_count)
    high_availability = high_availability or any(fault.fail_leader for fault in fault_list)
    installation = prepare_installation(pipeline_path)

    fault_reports: list[FaultReport] = []
    violations = []
    with open_job(installation, pipeline_path, worker_count, settings, high_availability, log_directory) as job:
        job.start(warmup_restart_count, warmup_s)
        steady = measure_steady_state(job, steady_s)
        for fault in fault_list:
            job.restore_placement(warmup_s)
            first_index = max(len(job.consumer.results) - 2, 0)
            fault_reports.append(measure_fault(job, fault, restored_s))
            if job.workload.model_indices and not are_states_continuous(
                job.workload, job.consumer.results[first_index:]
            ):
                violations.append(f"a state lost or repeated a window in {fault}")

    workload, results = job.workload, job.consumer.results
    violations += [violation for result in results for violation in find_violations(workload, result)]
    return TrialReport(
        worker_count=worker_count,
        high_availability=high_availability,
        settings=settings,
        valid=steady.is_stable and not violations and all(report.valid for report in fault_reports),
        violations=violations,
        steady=steady,
        faults=fault_reports,
        timeline=[(result.window_end_ms, result.arrival_ms, compute_coverage(workload, result)) for result in results],
        duration_seconds=round(time.monotonic() - start_time, 1),
    )


def measure_steady_state(job: FlinkJob, duration_s: float) -> SteadyState:
    workload, results = job.workload, job.consumer.results
    start_ms = get_time_ms()
    usage = job.cluster.jvms.measure_usage(duration_s)
    end_ms = start_ms + duration_s * 1000
    due_ms = end_ms + workload.deadline_ms
    sleep_until(due_ms)
    latencies_ms = list_latencies_ms(workload, results, start_ms, end_ms)
    return SteadyState(
        **vars(usage),
        median_latency_ms=round(statistics.median(latencies_ms), 1) if latencies_ms else None,
        max_latency_ms=max(latencies_ms, default=None),
        lost_coverage_seconds=compute_lost_coverage_seconds(workload, results, start_ms + workload.deadline_ms, due_ms),
        restart_count=len(job.cluster.find_restart_times(start_ms, end_ms)),
    )
