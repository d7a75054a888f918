"""The life cycle of a running job: its cluster, its consumer and its warm-up."""

import contextlib
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .clock import wait_until
from .cluster import FlinkCluster
from .consumer import ResultConsumer
from .installation import Installation, create_class_archive, install_flink
from .settings import FlinkSettings
from .workload import Workload, load_workload

MAX_RESUBMISSION_COUNT = 3


@dataclass(frozen=True)
class FlinkJob:
    workload: Workload
    cluster: FlinkCluster
    consumer: ResultConsumer

    def start(self, warmup_restart_count: int, warmup_s: float) -> None:
        """Complete the cluster and submit the job. The unmeasured restarts warm up Flink's failover code."""
        self.cluster.start_missing_processes()
        workload_path = self.cluster.run_directory / "tmp" / "workload.bin"
        workload_path.write_bytes(self.workload.encoded)
        result_count = len(self.consumer.results)
        self.consumer.pending_reset_count = warmup_restart_count
        self.cluster.submit_job(workload_path, self.consumer.port)
        wait_until(lambda: len(self.consumer.results) > result_count, "the job's first result")
        time.sleep(warmup_s)

    def restore_placement(self, warmup_s: float) -> None:
        """Replace the failed JVMs and resubmit the job, unless every TaskManager already runs a leaf subtask."""
        for _ in range(MAX_RESUBMISSION_COUNT):
            if self.cluster.is_job_spread():
                return
            self.cluster.cancel_job()
            self.start(warmup_restart_count=0, warmup_s=warmup_s)


@contextlib.contextmanager
def open_job(
    installation: Installation,
    pipeline_path: Path,
    worker_count: int,
    settings: FlinkSettings,
    high_availability: bool,
    log_directory: Path | None = None,
) -> Iterator[FlinkJob]:
    """Yield a job that is not started yet. On exit, kill its JVMs and, without log_directory, delete their logs."""
    workload = load_workload(pipeline_path, worker_count)
    with contextlib.ExitStack() as stack:
        if log_directory is None:
            run_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="flink-")))
        else:
            log_directory.mkdir(parents=True, exist_ok=True)
            run_directory = Path(tempfile.mkdtemp(prefix="flink-", dir=log_directory)).resolve()
        consumer = stack.enter_context(
            contextlib.closing(ResultConsumer((workload.root_index, *workload.model_indices)))
        )
        cluster = FlinkCluster(installation, settings, worker_count, high_availability, run_directory)
        stack.callback(cluster.close)
        yield FlinkJob(workload, cluster, consumer)


def prepare_installation(pipeline_path: Path) -> Installation:
    """Install Flink and, on first use, run a small cluster to record the classes for class-data sharing."""
    installation = install_flink()
    if not installation.class_archive_path.exists():
        settings = FlinkSettings(heartbeat_timeout_ms=10_000)
        with open_job(installation, pipeline_path, 2, settings, high_availability=True) as job:
            job.start(warmup_restart_count=1, warmup_s=0)
            job.cluster.close()
            create_class_archive(installation, sorted(job.cluster.run_directory.glob("*.classlist")))
    return installation
