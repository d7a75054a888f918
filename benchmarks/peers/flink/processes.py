"""Starts, kills and measures the JVMs of one trial."""

import contextlib
import os
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import psutil

from .installation import Installation

LOG4J_CONFIG = """\
rootLogger.level = WARN
rootLogger.appenderRef.console.ref = console
logger.graph.name = org.apache.flink.runtime.executiongraph
logger.graph.level = INFO
logger.resources.name = org.apache.flink.runtime.resourcemanager.ResourceManagerServiceImpl
logger.resources.level = INFO
appender.console.name = console
appender.console.type = CONSOLE
appender.console.layout.type = PatternLayout
appender.console.layout.pattern = %d{UNIX_MILLIS} %p %c{1} %m%n%ex{12}
"""


@dataclass(frozen=True)
class ResourceUsage:
    cpu_cores: float  # All JVMs, including source_cpu_cores and jit_cpu_cores.
    source_cpu_cores: float  # The reader threads, which are the counterpart of a load generator.
    jit_cpu_cores: float  # The JIT compiler threads, which are idle in a long-running cluster.
    pss_bytes: int
    machine_cpu_cores: float  # Every process on the machine; the excess over cpu_cores is unrelated load.


class JvmGroup:
    """JVMs that share one class path and one directory for configuration and logs."""

    def __init__(self, installation: Installation, run_directory: Path, java_options: Sequence[str]) -> None:
        self._installation = installation
        self._run_directory = run_directory
        self._java_options = java_options
        self.processes: dict[str, psutil.Popen] = {}
        (run_directory / "log4j.properties").write_text(LOG4J_CONFIG)

    def start_process(self, name: str, heap_mb: int, main_class: str, *arguments: object) -> None:
        archive_path = self._installation.class_archive_path
        command = [
            # The kernel kills the JVM, even a stopped one, if this process dies without cleaning up.
            *("setpriv", "--pdeathsig", "KILL", "java", f"-Xmx{heap_mb}m"),
            f"-XX:SharedArchiveFile={archive_path}"
            if archive_path.exists()
            else f"-XX:DumpLoadedClassList={self._run_directory / name}.classlist",
            "-XX:-UsePerfData",
            "-Djava.net.preferIPv4Stack=true",
            f"-Djava.io.tmpdir={self._run_directory / 'tmp'}",
            f"-Dlog4j.configurationFile={self._run_directory / 'log4j.properties'}",
            *self._installation.java_options,
            *self._java_options,
            *("-cp", self._installation.class_path, main_class, *map(str, arguments)),
        ]
        environment = os.environ | {"FLINK_CONF_DIR": str(self._run_directory), "MALLOC_ARENA_MAX": "2"}
        # With kernel autogrouping, JVMs in one session would share the CPU weight of a single process.
        with open(self._run_directory / f"{name}.log", "w") as log_file:
            self.processes[name] = psutil.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def read_log(self, name: str) -> str:
        return (self._run_directory / f"{name}.log").read_text(errors="replace")

    def check_processes(self) -> None:
        """Raise RuntimeError if a JVM has exited with an error."""
        for name, process in self.processes.items():
            if process.poll():
                raise RuntimeError(f"{name} exited with code {process.returncode}:\n{self.read_log(name)[-2000:]}")

    def kill_processes(self, names: Sequence[str]) -> None:
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess):
                self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def measure_usage(self, duration_s: float) -> ResourceUsage:
        start_thread_cpu_s = self._read_thread_cpu_s()
        start_time, start_cpu_s = time.monotonic(), self._sum_cpu_s()
        machine_cpu_cores = sum(psutil.cpu_percent(interval=duration_s, percpu=True)) / 100
        cpu_cores = (self._sum_cpu_s() - start_cpu_s) / (time.monotonic() - start_time)
        thread_cpu_s = self._read_thread_cpu_s() - start_thread_cpu_s
        elapsed_s = time.monotonic() - start_time
        return ResourceUsage(
            cpu_cores=round(cpu_cores, 3),
            source_cpu_cores=round(thread_cpu_s["Source:"] / elapsed_s, 3),
            jit_cpu_cores=round((thread_cpu_s["C1"] + thread_cpu_s["C2"]) / elapsed_s, 3),
            pss_bytes=sum(process.memory_full_info().pss for process in self.processes.values()),
            machine_cpu_cores=round(machine_cpu_cores, 1),
        )

    def _sum_cpu_s(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self.processes.values())

    def _read_thread_cpu_s(self) -> Counter[str]:
        """Return the CPU seconds of all live threads, keyed by the first word of the thread name."""
        cpu_s: Counter[str] = Counter()
        for process in self.processes.values():
            for thread in process.threads():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    name = Path(f"/proc/{process.pid}/task/{thread.id}/comm").read_text()
                    cpu_s[name.partition(" ")[0]] += thread.user_time + thread.system_time
        return cpu_s
