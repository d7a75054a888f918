"""A testbed's data directory, and the protocol of its supervisor: one JSON request and one reply per connection."""

import asyncio
import contextlib
import fcntl
import os
import socket
import struct
import time
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil

from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.scenario import TimelineEvent
from ridethrough.placer.config import PlacerConfig
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec, Topology
from ridethrough.worker.config import WorkerConfig

_REQUEST_TIMEOUT = 120.0
_SHUTDOWN_TIMEOUT = 30.0
_POLL_INTERVAL = 0.02


class Lifetime(StrEnum):
    DETACHED = "detached"  # until `stop_testbed`
    ATTACHED = "attached"  # or until the process that started it exits
    TEMPORARY = "temporary"  # as ATTACHED, and the data directory is then removed


class HostConfig(msgspec.Struct, frozen=True):
    host_index: int
    listen_host: str
    worker_template: WorkerConfig
    placers: dict[int, PlacerConfig]  # of this host, by index
    is_traced: bool = False
    round_trip_ms: float = 0.0


class ActionRequest(msgspec.Struct, frozen=True, tag=True):
    event: TimelineEvent
    groups: dict[str, frozenset[int]]  # by target; a reversal omits its dynamic targets
    peers: frozenset[int] | None = None
    not_before: float = 0.0  # Unix seconds


class LaunchRequest(msgspec.Struct, frozen=True, tag=True):
    """Starts a producer or subscriber node as `main(config)`. Names have the form `module:attribute`."""

    node_id: int
    config: bytes  # JSON
    main_name: str
    config_type_name: str


class StatusRequest(msgspec.Struct, frozen=True, tag=True):
    pass


Request = ActionRequest | LaunchRequest | StatusRequest


class ProcessExit(msgspec.Struct, frozen=True):
    """A process that failed without an injected fault."""

    name: str
    exit_status: int
    log_path: str

    def describe_exit(self) -> str:
        log_tail = Path(self.log_path).read_text(errors="replace")[-1500:].strip()
        return f"{self.name} exited with status {self.exit_status}; its log ends with:\n{log_tail}"


class Reply(msgspec.Struct, frozen=True):
    start_time: float = 0.0  # Unix seconds at which the action reached its first process
    end_time: float = 0.0  # and its last
    node_ids: frozenset[int] = frozenset()
    down_node_ids: list[int] = []  # of this host: stopped, paused or cut off from most placers
    cut_placer_links: tuple[tuple[int, int], ...] = ()  # pairs of placer indices
    process_ids: dict[str, int] = {}  # of the running nodes, by name
    incarnations: frozenset[int] = frozenset()  # of the running workers
    exits: list[ProcessExit] = []
    error: str | None = None


class DataDirectory:
    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()
        self.client_config_path = self.path / "client.toml"
        self.inventory_path = self.path / "testbed-inventory.json"
        self.topology_path = self.path / "testbed-topology.json"
        self.host_config_path = self.path / "testbed-host.json"
        self.faults_path = self.path / "testbed-faults.json"
        self.solver_lock_path = self.path / "solver.lock"
        self.credentials_path = self.path / "credentials"
        self.logs_path = self.path / "logs"
        self.sockets_path = self.path / "sockets"
        self.events_path = self.path / "events"

    def get_placer_path(self, index: int) -> Path:
        return self.path / f"placer-{index}"

    def get_replacement_path(self, index: int) -> Path:
        """It has one byte for each time that the placer was replaced. Each adds the placer count to its identity."""
        return self.path / f"placer-{index}.replacements"

    def list_placer_identities(self, placer_count: int) -> tuple[int, ...]:
        paths = map(self.get_replacement_path, range(placer_count))
        return tuple(index + placer_count * (path.exists() and path.stat().st_size) for index, path in enumerate(paths))

    def get_gateway_config_path(self, index: int) -> Path:
        return self.path / f"gateway-{index}.toml"

    def get_log_path(self, node: NodeSpec) -> Path:
        stem = f"workers-{node.cluster:.200}" if node.kind is NodeKind.WORKER else f"{node.kind}-{node.index}"
        return self.logs_path / f"{stem}.log"

    def get_event_log_path(self, node: NodeSpec) -> Path:
        return self.events_path / str(node.id)

    def remove_sockets(self) -> None:
        for path in self.sockets_path.glob("*"):
            if path.is_socket():
                path.unlink()

    def read_topology(self) -> Topology:
        try:
            return msgspec.json.decode(self.topology_path.read_bytes(), type=Topology)
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{self.path} is not the data directory of a testbed: {error}") from None

    def acquire_lock(self) -> BinaryIO | None:
        """Return the lock that every process of a testbed inherits, or None if one of them is running."""
        file = (self.path / "testbed.lock").open("ab")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            return None
        return file

    @contextlib.contextmanager
    def open_control_path(self) -> Iterator[str]:
        """Yield a path of the control socket that fits in a socket address, however long the directory's path is."""
        descriptor = os.open(self.sockets_path, os.O_PATH)
        try:
            yield f"/proc/self/fd/{descriptor}/control"
        finally:
            os.close(descriptor)

    def connect_supervisor(self) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        try:
            with self.open_control_path() as path:
                connection.connect(path)
        except OSError as error:
            connection.close()
            raise RidethroughError(
                f"no testbed is running in {self.path} ({error.strerror}); start one with `ridethrough up`"
            ) from None
        return connection

    def is_supervisor_listening(self) -> bool:
        try:
            self.connect_supervisor().close()
        except RidethroughError:
            return False
        return True


def get_peer_socket_name(placer_index: int) -> str:
    """Return the authority of an etcd member's Unix peer URL, which is also the socket's file name."""
    return f"localhost:{placer_index + 1}"


async def send_request(directory: DataDirectory, request: Request) -> Reply:
    reader, writer = await asyncio.open_unix_connection(sock=directory.connect_supervisor())
    with contextlib.closing(writer):
        try:
            async with asyncio.timeout(_REQUEST_TIMEOUT):
                writer.write(msgspec.json.encode(request) + b"\n")
                reply = msgspec.json.decode(await reader.read(), type=Reply)
        except (OSError, msgspec.DecodeError):
            log_tail = (directory.logs_path / "supervisor.log").read_text(errors="replace")[-1500:]
            raise RidethroughError(f"the supervisor of {directory.path} did not reply\n{log_tail}".strip()) from None
    if reply.error is not None:
        raise RidethroughError(reply.error)
    return reply


def stop_testbed(directory: DataDirectory) -> int:
    """Stop every process of the testbed in `directory`, wait for them, and return their count.

    No process ID is stored: the kernel names the owner of the control socket, so a recycled ID is never signalled.
    If the supervisor has died, the kernel has already sent SIGKILL to its descendants.
    """
    processes = _terminate_supervisor(directory)
    deadline = time.monotonic() + _SHUTDOWN_TIMEOUT
    while any(map(_is_running, processes)) or (lock := directory.acquire_lock()) is None:
        if time.monotonic() > deadline:
            raise RidethroughError(f"processes of {directory.path} are still running after {_SHUTDOWN_TIMEOUT:g} s")
        time.sleep(_POLL_INTERVAL)
        processes = processes or _terminate_supervisor(directory)  # A starting supervisor has no socket yet.
    with lock:
        directory.remove_sockets()
    return len(processes)


def _terminate_supervisor(directory: DataDirectory) -> list[psutil.Process]:
    """Send SIGTERM to the supervisor, and return it and its descendants."""
    try:
        with directory.connect_supervisor() as connection:
            credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("3i"))
            supervisor = psutil.Process(struct.unpack("3i", credentials)[0])
        processes = [supervisor, *supervisor.children(recursive=True)]
        supervisor.resume()
        supervisor.terminate()
    except (RidethroughError, psutil.NoSuchProcess):
        return []
    return processes


def _is_running(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
