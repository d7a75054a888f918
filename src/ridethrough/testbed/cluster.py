"""Starts and stops one host's testbed."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

import msgspec

from ridethrough.client.connection import Client, connect
from ridethrough.deployment.placers import change_placers
from ridethrough.model.config import ClientConfig, load_config, split_address
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.placers import Placer
from ridethrough.model.scenario import Action
from ridethrough.testbed.hosting.configuration import ClusterOptions, plan_topology, write_configuration
from ridethrough.testbed.hosting.control import (
    DataDirectory,
    LaunchRequest,
    Lifetime,
    ProcessExit,
    Reply,
    StatusRequest,
    send_request,
    stop_testbed,
)
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec, Topology
from ridethrough.testbed.injector import Injection, inject_fault

__all__ = ["ClusterOptions", "LocalCluster", "ProgressCallback"]

ProgressCallback = Callable[[str], None]

READY_TIMEOUT = 600.0  # The first start compiles the solver.
_POLL_INTERVAL = 0.1
# A BLAS thread pool would not survive the fork, and each of 1,200 workers would start one thread per core.
_SINGLE_THREADED_BLAS = dict.fromkeys(("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"), "1")


class LocalCluster:
    """The real processes of an inventory. As a context manager, it is started and ready, and is stopped on exit.

    Without `data_directory` it uses a temporary one. A directory of an earlier run resumes that run's store.
    """

    topology: Topology
    client_config: ClientConfig  # with the admin token

    def __init__(
        self, inventory: Inventory, options: ClusterOptions | None = None, data_directory: str | Path | None = None
    ) -> None:
        self.inventory = inventory
        self.options = options or ClusterOptions()
        self.directory = DataDirectory(data_directory or tempfile.mkdtemp(prefix="ridethrough-"))
        self._lifetime = Lifetime.ATTACHED if data_directory else Lifetime.TEMPORARY
        self._supervisor: subprocess.Popen[bytes] | None = None

    async def __aenter__(self) -> Self:
        async with contextlib.AsyncExitStack() as cleanup:
            cleanup.push_async_callback(self.stop)
            await self.start()
            await self.wait_until_ready()
            cleanup.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.stop()

    async def start(self, *, detach: bool = False) -> None:
        """Start the processes. Unless `detach` is set, they end with the calling process."""
        directory = self.directory
        try:
            directory.path.mkdir(parents=True, exist_ok=True)
            if not any(directory.path.iterdir()):  # One with other files may be shared; each secret is private anyway.
                directory.path.chmod(0o700)
            for path in (directory.logs_path, directory.sockets_path):
                path.mkdir(mode=0o700, exist_ok=True)
            lock = directory.acquire_lock()
        except OSError as error:
            raise InvalidInputError(f"{directory.path}: cannot use the data directory: {error.strerror}") from None
        if lock is None:
            raise RidethroughError(f"a testbed is already running in {directory.path}; stop it with `ridethrough down`")
        lifetime = Lifetime.DETACHED if detach else self._lifetime
        with lock, contextlib.ExitStack() as resources, (directory.logs_path / "supervisor.log").open("ab") as log:
            directory.remove_sockets()
            self.topology, port_locks = plan_topology(self.inventory, self.options, directory, resources)
            write_configuration(directory, self.topology, self.options)
            self._supervisor = subprocess.Popen(
                [sys.executable, "-P", "-m", "ridethrough.testbed.hosting.supervisor", directory.path, lifetime],
                env=os.environ | _SINGLE_THREADED_BLAS,
                stdin=subprocess.DEVNULL if detach else subprocess.PIPE,
                stdout=log,
                stderr=log,
                pass_fds=[lock.fileno(), *port_locks],
                start_new_session=True,
            )
        self.client_config = load_config(directory.client_config_path, ClientConfig)
        while not directory.is_supervisor_listening():
            if self._supervisor.poll() is not None:
                raise RidethroughError(ProcessExit("supervisor", self._supervisor.wait(), log.name).describe_exit())
            await asyncio.sleep(_POLL_INTERVAL / 4)

    async def stop(self) -> None:
        """Stop the processes, and remove the data directory if it is temporary."""
        await self.stop_processes()
        if self._lifetime is Lifetime.TEMPORARY:
            shutil.rmtree(self.directory.path, ignore_errors=True)

    async def stop_processes(self) -> None:
        if supervisor := self._supervisor:
            if supervisor.poll() is None:
                await asyncio.to_thread(stop_testbed, self.directory)
            supervisor.communicate()
            self._supervisor = None

    async def check_processes(self) -> None:
        """Raise `RidethroughError` if a process has exited without an injected fault."""
        if exits := (await self.get_process_status()).exits:
            raise RidethroughError(exits[0].describe_exit())

    async def wait_until_ready(
        self, timeout: float = READY_TIMEOUT, report_progress: ProgressCallback | None = None
    ) -> None:
        """Wait until every placer is ready and every worker is in the current epoch."""
        deadline = time.monotonic() + timeout
        async with connect(self.client_config) as client:
            while True:
                await self.check_processes()
                if (pending := await self._describe_pending_work(client)) is None:
                    return
                if time.monotonic() > deadline:
                    raise RidethroughError(f"the cluster is not ready after {timeout:.0f} s: {pending}")
                if report_progress is not None:
                    report_progress(pending)
                await asyncio.sleep(_POLL_INTERVAL)

    async def wait_until_stopped(self) -> int:
        """Return the supervisor's exit status once another process has stopped it."""
        while self._supervisor is not None and self._supervisor.poll() is None:
            await asyncio.sleep(_POLL_INTERVAL)
        return self._supervisor.returncode if self._supervisor else 0

    async def get_process_status(self) -> Reply:
        """Return the `process_ids` of the running nodes, and the `exits` that no injected fault explains."""
        return await send_request(self.directory, StatusRequest())

    async def inject_fault(self, action: Action | str, *targets: str, **parameters: Any) -> Injection:
        """Apply `action` to all of `targets` at once. `parameters` are the other fields of a `TimelineEvent`."""
        return await inject_fault(self.directory, action, targets, parameters)

    async def launch_node(self, node: NodeSpec, main: Callable[..., None], config: msgspec.Struct) -> None:
        """Run the module-level function `main(config)` as the producer or subscriber `node`."""
        names = (f"{item.__module__}:{item.__qualname__}" for item in (main, type(config)))
        await send_request(self.directory, LaunchRequest(node.id, msgspec.json.encode(config), *names))

    async def apply_placers(self, timeout: float, omitted_positions: tuple[int, ...] = ()) -> None:
        """Make the placers that were restarted with the disk `replaced` members, in place of their predecessors."""
        endpoints = self.client_config.placers
        identities = self.directory.list_placer_identities(len(endpoints))
        target = [Placer(index, item.address, item.url) for index, item in zip(identities, endpoints, strict=True)]
        kept = tuple(placer for position, placer in enumerate(target) if position not in omitted_positions)
        await change_placers(self.client_config, kept, timeout)

    def get_gateway_url(self, index: int) -> str:
        address = self.topology.get_address(self.topology.list_nodes(NodeKind.GATEWAY)[index], "http")
        return f"{'https' if self.options.tls else 'http'}://{address}"

    def get_dashboard_url(self, placer_index: int = 0) -> str:
        reader_config = load_config(self.directory.path / "reader.toml", ClientConfig)
        return f"{reader_config.placers[placer_index].url}/#token={reader_config.token}"

    async def _describe_pending_work(self, client: Client) -> str | None:
        healths = await client.admin.get_health()
        ready_count = sum(health is not None and health.is_ready for health in healths)
        if ready_count < len(healths):
            return f"{ready_count} of {len(healths)} placers are ready (the first start compiles the solver)"
        try:
            async with contextlib.aclosing(client.watch_epochs()) as records:
                epoch = (await anext(records)).epoch
        except RidethroughError as error:
            return str(error)
        incarnations = epoch.incarnations.tolist()
        sizes = (epoch.slot_offsets[1:] - epoch.slot_offsets[:-1]).tolist()
        started_counts = Counter(node.cluster for node in self.topology.list_nodes(NodeKind.WORKER))
        if started_counts != Counter(dict(zip(epoch.cluster_names, sizes, strict=True))):
            raise InvalidInputError(
                f"{self.directory.path} holds the store of another inventory, some of whose workers "
                "would never join; pass that inventory or use another directory"
            )
        # After a restart, the epoch names the previous processes until the placers detect the new ones.
        unlisted_count = len((await self.get_process_status()).incarnations.difference(incarnations))
        if pending_count := max(incarnations.count(0), unlisted_count):
            return f"{len(incarnations) - pending_count:,} of {len(incarnations):,} workers have joined"
        process_ids = (await self.get_process_status()).process_ids
        for node in self.topology.list_nodes(NodeKind.GATEWAY, self.options.host_index):
            try:
                if node.name in process_ids:
                    (await asyncio.open_connection(*split_address(self.topology.get_address(node, "http"))))[1].close()
            except OSError:
                return f"{node.name} is starting"
            address = self.topology.get_address(node, "frames")
            if node.name in process_ids and not any(
                item.incarnation and item.address == address for item in epoch.gateways
            ):
                return f"{node.name} has not joined"
        return None
