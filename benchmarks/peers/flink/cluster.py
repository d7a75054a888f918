"""A standalone Flink cluster on loopback, optionally with ZooKeeper and a standby JobManager."""

import itertools
import json
import re
import shutil
import socket
import urllib.request
from pathlib import Path
from typing import Any

from .clock import wait_until
from .installation import Installation
from .processes import JvmGroup
from .settings import FlinkSettings, build_config

LOOPBACK = "127.0.0.1"
ADDRESS_KEYS = (
    "jobmanager.bind-host",
    "jobmanager.rpc.address",
    "rest.address",
    "rest.bind-address",
    "taskmanager.bind-host",
    "taskmanager.host",
)
JOBMANAGER_CLASS = "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint"
TASKMANAGER_CLASS = "org.apache.flink.runtime.taskexecutor.TaskManagerRunner"
ZOOKEEPER_CLASS = "org.apache.flink.runtime.zookeeper.FlinkZooKeeperQuorumPeer"
AUXILIARY_HEAP_MB = 512


def find_free_port() -> int:
    with socket.create_server((LOOPBACK, 0)) as server:
        return server.getsockname()[1]


class FlinkCluster:
    def __init__(
        self,
        installation: Installation,
        settings: FlinkSettings,
        worker_count: int,
        high_availability: bool,
        run_directory: Path,
    ) -> None:
        self.jvms = JvmGroup(installation, run_directory, settings.java_options)
        self.worker_count = worker_count
        self.run_directory = run_directory
        self._settings = settings
        self._zookeeper_port = find_free_port() if high_availability else None
        self._serial_numbers = itertools.count()
        self._rest_ports: dict[str, int] = {}  # Includes killed JobManagers, whose logs are still read.
        self._job_id = ""
        self._write_config()

    def _write_config(self) -> None:
        temporary_directory = self.run_directory / "tmp"
        temporary_directory.mkdir()
        config = dict.fromkeys(ADDRESS_KEYS, LOOPBACK) | {"jobmanager.rpc.port": find_free_port()}
        config["execution.checkpointing.dir"] = (temporary_directory / "checkpoints").as_uri()
        if self._zookeeper_port:
            config |= {
                "high-availability.type": "zookeeper",
                "zookeeper.sasl.disable": "true",
                "high-availability.storageDir": (temporary_directory / "ha").as_uri(),
                "high-availability.zookeeper.quorum": f"{LOOPBACK}:{self._zookeeper_port}",
            }
            (self.run_directory / "zoo.cfg").write_text(
                "tickTime=20\nmaxSessionTimeout=60000\nmaxClientCnxns=0\nadmin.enableServer=false\n"
                f"clientPort={self._zookeeper_port}\nclientPortAddress={LOOPBACK}\n"
                f"dataDir={temporary_directory / 'zookeeper'}\n"
            )
        config |= build_config(self._settings, self.worker_count)
        (self.run_directory / "config.yaml").write_text("".join(f"{key}: {value}\n" for key, value in config.items()))

    def close(self) -> None:
        self.jvms.kill_processes(list(self.jvms.processes))
        shutil.rmtree(self.run_directory / "tmp", ignore_errors=True)

    def list_processes(self, role: str) -> list[str]:
        """Return the names of the processes with this role, oldest first."""
        return [name for name in self.jvms.processes if name.startswith(role)]

    def start_missing_processes(self) -> None:
        """Bring the cluster to its full size and wait until every TaskManager is registered and idle."""
        config_arguments = ("--configDir", self.run_directory)
        if self._zookeeper_port and not self.list_processes("zookeeper"):
            arguments = ("--zkConfigFile", self.run_directory / "zoo.cfg", "--peerId", 1)
            self.jvms.start_process("zookeeper", AUXILIARY_HEAP_MB, ZOOKEEPER_CLASS, *arguments)
            wait_until(self.jvms.processes["zookeeper"].net_connections, "ZooKeeper to listen")
        while len(self.list_processes("jobmanager")) < (2 if self._zookeeper_port else 1):
            name = f"jobmanager-{next(self._serial_numbers)}"
            self._rest_ports[name] = find_free_port()
            arguments = (*config_arguments, "-D", f"rest.port={self._rest_ports[name]}")
            self.jvms.start_process(name, self._settings.jobmanager_heap_mb, JOBMANAGER_CLASS, *arguments)
        wait_until(self._are_jobmanagers_ready, "the JobManagers to start")
        while len(self.list_processes("taskmanager")) < self.worker_count:
            name = f"taskmanager-{next(self._serial_numbers)}"
            arguments = (*config_arguments, "-D", f"taskmanager.resource-id={name}")
            self.jvms.start_process(name, self._settings.taskmanager_heap_mb, TASKMANAGER_CLASS, *arguments)
        wait_until(self._are_taskmanagers_idle, f"{self.worker_count} idle TaskManagers", timeout_s=120)

    def _are_jobmanagers_ready(self) -> bool:
        self.jvms.check_processes()
        logs = map(self.jvms.read_log, self.list_processes("jobmanager"))
        return all("Starting resource manager service" in log for log in logs)

    def _are_taskmanagers_idle(self) -> bool:
        self.jvms.check_processes()
        try:
            entries = self._request_json("taskmanagers")["taskmanagers"]
        except OSError:  # No leader is elected yet.
            return False
        is_idle = {entry["id"]: entry["freeSlots"] == entry["slotsNumber"] for entry in entries}
        return is_idle == dict.fromkeys(self.list_processes("taskmanager"), True)

    def find_leader(self) -> str:
        """Return the name of the running JobManager that was granted leadership last."""
        return max(
            self.list_processes("jobmanager"),
            key=lambda name: max(self._find_log_times(name, "granted leadership"), default=0),
        )

    def submit_job(self, workload_path: Path, consumer_port: int) -> None:
        arguments = (self._rest_ports[self.find_leader()], workload_path, consumer_port)
        arguments += (min(self._settings.reader_count, self.worker_count), self._settings.batches_per_window)
        self.jvms.start_process("client", AUXILIARY_HEAP_MB, "RollupJob", *arguments)
        wait_until(lambda: self.jvms.processes["client"].poll() is not None, "the job submission")
        self.jvms.check_processes()
        del self.jvms.processes["client"]
        (self._job_id,) = re.findall(r"JOB_ID (\w+)", self.jvms.read_log("client"))

    def cancel_job(self) -> None:
        self._request_json(f"jobs/{self._job_id}", method="PATCH")

    def get_placement(self, vertex_name: str) -> set[str]:
        """Return the names of the TaskManagers that run the job vertex vertex_name."""
        job_path = f"jobs/{self._job_id}"
        vertices = self._request_json(job_path)["vertices"]
        vertex_id = next(vertex["id"] for vertex in vertices if vertex["name"].startswith(vertex_name))
        subtasks = self._request_json(f"{job_path}/vertices/{vertex_id}")["subtasks"]
        return {subtask["taskmanager-id"] for subtask in subtasks}

    def is_job_spread(self) -> bool:
        """Return True if every TaskManager runs a leaf subtask. A restart can pack two onto one."""
        return len(self.get_placement("leaf") & set(self.list_processes("taskmanager"))) == self.worker_count

    def find_restart_times(self, start_ms: float, end_ms: float) -> list[int]:
        """Return the Unix times in [start_ms, end_ms) at which the job restarted or the leader changed."""
        pattern = "(?:switched from state RUNNING|granted leadership)"
        times_ms = (time_ms for name in self._rest_ports for time_ms in self._find_log_times(name, pattern))
        return sorted(time_ms for time_ms in times_ms if int(start_ms) <= time_ms < int(end_ms))

    def _find_log_times(self, name: str, pattern: str) -> list[int]:
        return [int(text) for text in re.findall(rf"(\d{{13}}) INFO .*{pattern}", self.jvms.read_log(name))]

    def _request_json(self, path: str, method: str = "GET") -> Any:
        url = f"http://{LOOPBACK}:{self._rest_ports[self.find_leader()]}/{path}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(url, method=method), timeout=10) as response:
            return json.load(response)
