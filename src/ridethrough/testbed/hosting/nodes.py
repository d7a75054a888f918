"""The main function of each process that the supervisor forks: the production server with the testbed's faults."""

import contextlib
import fcntl
import logging
import mmap
import os
import pkgutil
from functools import partial
from pathlib import Path

import msgspec

from ridethrough.model.config import load_config
from ridethrough.process.children import fork_process
from ridethrough.process.setup import run_process
from ridethrough.testbed.faults.etcd_proxy import Route, serve_routes
from ridethrough.testbed.faults.latency import create_delayed_link_type
from ridethrough.testbed.faults.link import create_link_type
from ridethrough.testbed.faults.table import FaultTable
from ridethrough.testbed.faults.timing import TimingFaults
from ridethrough.testbed.hosting.control import DataDirectory, HostConfig, LaunchRequest, get_peer_socket_name
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec
from ridethrough.testbed.trace.events import EventLog, create_traced_link_type
from ridethrough.transport.tcp import TcpNetwork
from ridethrough.worker.server import logger as worker_logger
from ridethrough.worker.server import run_worker

# A production placer or gateway has its own cores. Here it would get the CPU share of one worker among many.
_MAX_WORKERS_AT_NORMAL_PRIORITY = 200
_WORKER_NICENESS = 10


def _lower_priority() -> None:
    os.nice(_WORKER_NICENESS)
    with contextlib.suppress(OSError):  # The kernel may lack session groups, and rate-limits unprivileged writes.
        Path("/proc/self/autogroup").write_text(str(_WORKER_NICENESS))


class NodeRunner:
    def __init__(self, directory: DataDirectory) -> None:
        self.directory = directory
        self.topology = directory.read_topology()
        self.config = msgspec.json.decode(directory.host_config_path.read_bytes(), type=HostConfig)
        self.table = FaultTable(directory.faults_path)
        self.launches: dict[int, LaunchRequest] = {}
        # By node ID, written by the workers. 0 until a worker has started.
        self.incarnations = memoryview(mmap.mmap(-1, 8 * len(self.topology.nodes))).cast("q")
        self._node_ids = self.topology.index_addresses()
        worker_count = len(self.topology.list_nodes(NodeKind.WORKER, self.config.host_index))
        has_gateway = len(self.topology.hosts) > 1 and self.topology.list_nodes(
            NodeKind.GATEWAY, self.config.host_index
        )
        self._has_low_priority_workers = worker_count > _MAX_WORKERS_AT_NORMAL_PRIORITY or bool(has_gateway)
        placers = self.topology.list_nodes(NodeKind.PLACER)
        self.etcd_routes = [
            Route(f"etcd-{source.id}-{peer.id}", source.id, peer.id, self.topology.get_address(peer, "etcd_peer"))
            for source in placers
            for peer in placers
            if source.index in self.config.placers and peer is not source
        ]

    def run_node(self, node: NodeSpec) -> None:
        self.table.on_change = TimingFaults(node.id).apply_state
        TcpNetwork.link_type = create_link_type(self.table, node.id, self._node_ids)
        if round_trip := self.config.round_trip_ms / 1000:
            local_ids = {item.id for item in self.topology.nodes if node.cluster and item.cluster == node.cluster}
            TcpNetwork.link_type = create_delayed_link_type(TcpNetwork.link_type, round_trip, local_ids)
        if self.config.is_traced:
            event_log = EventLog(self.directory.get_event_log_path(node))
            TcpNetwork.link_type = create_traced_link_type(TcpNetwork.link_type, event_log)
        if node.kind is NodeKind.WORKER:
            if self._has_low_priority_workers:
                _lower_priority()
            worker_logger.addFilter(partial(self._capture_incarnation, node.id))
            listen = f"{self.config.listen_host}:{node.ports['frames']}"
            fields = {"listen": listen, "cluster": node.cluster, "index": node.index}
            run_worker(msgspec.structs.replace(self.config.worker_template, **fields))
        elif node.kind is NodeKind.PLACER:
            self._run_placer(node)
        elif node.kind is NodeKind.GATEWAY:
            self._run_gateway(node)
        else:
            launch = self.launches[node.id]
            config = msgspec.json.decode(launch.config, type=pkgutil.resolve_name(launch.config_type_name))
            pkgutil.resolve_name(launch.main_name)(config)

    def run_etcd_proxy(self) -> None:
        os.chdir(self.directory.sockets_path)
        run_process("etcd-proxy", partial(serve_routes, self.table, self.etcd_routes, self.config.round_trip_ms / 2000))

    def _capture_incarnation(self, node_id: int, record: logging.LogRecord) -> bool:
        self.incarnations[node_id] = getattr(record, "incarnation", self.incarnations[node_id])
        return True

    def _run_gateway(self, node: NodeSpec) -> None:
        from ridethrough.gateway.config import GatewayConfig
        from ridethrough.gateway.server import run_gateway

        os.environ["STATE_DIRECTORY"] = str(self.directory.path / "gateway-state")  # so that none remains elsewhere
        path, address = (
            self.directory.get_gateway_config_path(node.index),
            f"{self.config.listen_host}:{node.ports['frames']}",
        )
        run_gateway(lambda: msgspec.structs.replace(load_config(path, GatewayConfig), peer_listen=address))

    def _run_placer(self, node: NodeSpec) -> None:
        # Imported after the fork: the solver and aiohttp would enlarge the page tables that every worker copies.
        from ridethrough.placer.launcher import run_placer
        from ridethrough.store.etcd.api import EtcdApi
        from ridethrough.testbed.faults.http import create_client_middleware, create_server_middleware
        from ridethrough.transport.http import outer_middlewares

        with self.directory.solver_lock_path.open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not os.fstat(lock.fileno()).st_size:  # The first placer fills Numba's cache for the others.
                from ridethrough.client.producer import api as producer_api
                from ridethrough.placer.planning.kernel_loading import load_kernels

                compiler = fork_process(producer_api.load_kernels)  # so that the first producer opens at once
                load_kernels()
                compiler.join()
                lock.write(b"compiled\n")
        config = self.config.placers[node.index]
        identities = self.directory.list_placer_identities(len(config.placers))
        config = msgspec.structs.replace(config, index=identities[node.index], placer_indices=identities)
        for route in self.etcd_routes:
            if route.source_id == node.id:
                peer_index = self.topology.nodes[route.destination_id].index
                link_path = Path(config.data_directory, "etcd", get_peer_socket_name(peer_index))
                link_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                link_path.unlink(missing_ok=True)
                link_path.symlink_to(self.directory.sockets_path / route.socket_path)
        EtcdApi.middlewares = [create_client_middleware(self.table, node.id, self._node_ids)]
        outer_middlewares.append(create_server_middleware(self.table, node.id))
        run_placer(config)
