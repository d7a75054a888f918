"""Flink and JVM settings. journal/flink-tuning.md has the measurement behind each value."""

from collections.abc import Mapping
from dataclasses import dataclass, field

NETWORK_MEMORY_MB = 32
FRAMEWORK_HEAP_MB = 32


@dataclass(frozen=True)
class FlinkSettings:
    # None keeps Flink's default failure detection and restart delays. Also the ZooKeeper session timeout.
    heartbeat_timeout_ms: int | None = None
    # Bounds the detection of a crash, because one failed heartbeat RPC marks a TaskManager as lost.
    heartbeat_interval_ms: int = 100
    checkpoint_interval_ms: int | None = None  # A pipeline with models needs it.
    reader_count: int = 4
    batches_per_window: int = 5
    taskmanager_heap_mb: int = 256
    jobmanager_heap_mb: int = 1024
    # Later options override earlier ones.
    java_options: tuple[str, ...] = (
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:ActiveProcessorCount=2",
        "-XX:MetaspaceSize=128m",
        "-Xms64m",
        # A compiler thread that exits would take its CPU time out of jit_cpu_cores.
        "-XX:-UseDynamicNumberOfCompilerThreads",
        # Maps the class archive at its preferred address, so that the JVMs share its pages.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0",
    )
    config_overrides: Mapping[str, str] = field(default_factory=dict)


def get_tuned_settings(worker_count: int) -> FlinkSettings:
    """Return the profile with the lowest stable timeout found for 10 or 60 TaskManagers on an idle machine."""
    if worker_count <= 10:
        return FlinkSettings(heartbeat_timeout_ms=60)
    # 150 ms passes the search, but four of six trials failed at that timeout.
    return FlinkSettings(heartbeat_timeout_ms=200, heartbeat_interval_ms=166, batches_per_window=2)


def build_config(settings: FlinkSettings, worker_count: int) -> dict[str, object]:
    """Return every Flink option except addresses and paths."""
    config: dict[str, object] = {
        # Half of the slots are spare, so a restart never waits for a new TaskManager.
        "taskmanager.numberOfTaskSlots": 2,
        "taskmanager.load-balance.mode": "SLOTS",
        "parallelism.default": worker_count,
        "pipeline.object-reuse": "true",
        "pipeline.generic-types": "false",
        "pipeline.auto-watermark-interval": "0ms",
        "execution.buffer-timeout.interval": "0ms",
        # Flink's default strategy for a job with checkpoints. Without checkpoints the default is no restart.
        "restart-strategy.type": "exponential-delay",
        "web.refresh-interval": "100ms",  # The REST API's cache lifetime.
        "metrics.fetcher.update-interval": "0ms",  # REST requests must not trigger metric collection.
        # Flink's start-up scripts would derive these from the process size.
        "taskmanager.cpu.cores": 2,
        "taskmanager.memory.framework.heap.size": f"{FRAMEWORK_HEAP_MB}m",
        "taskmanager.memory.task.heap.size": f"{settings.taskmanager_heap_mb - FRAMEWORK_HEAP_MB}m",
        "taskmanager.memory.framework.off-heap.size": "128m",
        "taskmanager.memory.task.off-heap.size": "0m",
        "taskmanager.memory.managed.size": "0m",
        "taskmanager.memory.network.min": f"{NETWORK_MEMORY_MB}m",
        "taskmanager.memory.network.max": f"{NETWORK_MEMORY_MB}m",
        "taskmanager.memory.jvm-metaspace.size": "256m",
        "taskmanager.memory.jvm-overhead.min": "192m",
        "taskmanager.memory.jvm-overhead.max": "192m",
    }
    if (timeout_ms := settings.heartbeat_timeout_ms) is not None:
        config |= {
            "heartbeat.interval": f"{min(settings.heartbeat_interval_ms, timeout_ms // 3)}ms",
            "heartbeat.timeout": f"{timeout_ms}ms",
            "heartbeat.rpc-failure-threshold": 1,
            "restart-strategy.type": "fixed-delay",
            "restart-strategy.fixed-delay.attempts": 1_000_000,
            "restart-strategy.fixed-delay.delay": "0ms",
            "task.cancellation.interval": "50ms",
            "task.cancellation.timers.timeout": "100ms",
            "slotmanager.requirement-check.delay": "1ms",
            "taskmanager.network.request-backoff.initial": 5,
            "jobmanager.retrieve-taskmanager-hostname": "false",
            "cluster.registration.error-delay": "100ms",
            "cluster.registration.refused-registration-delay": "100ms",
            "high-availability.zookeeper.client.session-timeout": f"{timeout_ms}ms",
            "high-availability.zookeeper.client.connection-timeout": f"{timeout_ms}ms",
            "high-availability.zookeeper.client.retry-wait": "100ms",
            "high-availability.zookeeper.client.max-retry-attempts": 20,
            "high-availability.zookeeper.client.tolerate-suspended-connections": "true",
        }
    if settings.checkpoint_interval_ms is not None:
        config |= {
            "execution.checkpointing.interval": f"{settings.checkpoint_interval_ms}ms",
            "execution.checkpointing.tolerable-failed-checkpoints": 1_000_000,
            "execution.state-recovery.from-local": "true",
        }
    return config | dict(settings.config_overrides)
