"""Writes the credentials and the configuration of one host's testbed processes."""

import contextlib
import itertools
import shutil
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

from ridethrough.deployment.credentials import Authority, Credentials, ensure_credentials, write_private_file
from ridethrough.deployment.gateway_settings import build_gateway_config
from ridethrough.gateway.config import GatewayConfig
from ridethrough.model.config import ClientConfig, PlacerEndpoint, Role, TlsConfig, write_config
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.placer.config import PlacerConfig, PlacerSettings
from ridethrough.store.etcd.config import EtcdConfig, EtcdMember, EtcdTls
from ridethrough.store.replica import has_store, mark_bootstrap
from ridethrough.testbed.hosting.control import DataDirectory, HostConfig, get_peer_socket_name
from ridethrough.testbed.hosting.ports import LOOPBACK_HOST, PortAllocator
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec, Topology, build_topology
from ridethrough.transport.tls import is_loopback
from ridethrough.worker.config import WorkerConfig


@dataclass(frozen=True, kw_only=True)
class FleetOptions:
    """One host's part in a testbed that spans several. Every field but `host_index` is the same on each host."""

    hosts: tuple[str, ...]
    host_index: int
    credentials_directory: Path
    start_time: float  # Unix seconds at which the load and the timeline start
    base_port: int = 7000
    gateway_host_count: int = 0
    placer_host_count: int = 0
    load_host_count: int = 0
    subscriber_host_count: int = 0


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    placer_count: int = 1
    workers_per_cluster: int | None = None  # by default each cluster's `machines`
    settings: PlacerSettings = field(default_factory=PlacerSettings)
    # TLS for frames and the admin API; etcd always has mutual TLS. It is off because loopback traffic does not leave
    # the machine. Turn it on to measure the handshakes that a deployment pays for. See journal/testbed-processes.md.
    tls: bool = False
    placer_clusters: tuple[str | None, ...] = ()  # by default, clusters that share no domain
    producer_clusters: tuple[str | None, ...] = ()  # the cluster that hosts each producer node, if any
    gateway_clusters: tuple[str | None, ...] = ()
    gateway_settings: dict[int, dict[str, Any]] = field(default_factory=dict)  # keys of `GatewayConfig`, by index
    etcd_overrides: dict[str, Any] = field(default_factory=dict)  # fields of `EtcdConfig`
    fleet: FleetOptions | None = None
    # Records the phases of windows and repairs. It is off because it adds to every frame's CPU time. Turn it on to
    # find where latency arises. See journal/main-job-phases.md.
    trace: bool = False
    round_trip_ms: float = 0.0  # added between clusters, and to every node outside the clusters

    @property
    def host_index(self) -> int:
        return self.fleet.host_index if self.fleet else 0


def plan_topology(
    inventory: Inventory, options: ClusterOptions, directory: DataDirectory, resources: contextlib.ExitStack
) -> tuple[Topology, list[int]]:
    """Return the topology, and descriptors that reserve its ports until `resources` and every inheritor close them."""
    if options.placer_count < 1:
        raise InvalidInputError(f"placer_count is {options.placer_count}; it must be at least 1")
    if len(options.placer_clusters) not in (0, options.placer_count):
        raise InvalidInputError(f"placer_clusters must have placer_count ({options.placer_count}) entries, or none")
    previous_placers = directory.read_topology().list_nodes(NodeKind.PLACER) if directory.topology_path.exists() else []
    if previous_placers and len(previous_placers) != options.placer_count:
        raise InvalidInputError(
            f"{directory.path} holds the store of {len(previous_placers)} placers, not {options.placer_count}; "
            f"pass --placers {len(previous_placers)} or use another directory"
        )
    counts: dict[str, Any] = {
        name: getattr(options, name)
        for name in ("placer_count", "placer_clusters", "workers_per_cluster", "producer_clusters", "gateway_clusters")
    }
    if fleet := options.fleet:
        ports: dict[int, itertools.count[int]] = defaultdict(lambda: itertools.count(fleet.base_port))
        counts |= {
            name: getattr(fleet, name)
            for name in ("gateway_host_count", "placer_host_count", "load_host_count", "subscriber_host_count")
        }
        return build_topology(inventory, fleet.hosts, lambda host_index: next(ports[host_index]), **counts), []
    allocator = PortAllocator(previous_placers[0].ports["frames"] if previous_placers else None)
    resources.callback(allocator.close)
    topology = build_topology(inventory, [LOOPBACK_HOST], lambda _: allocator.allocate_port(), **counts)
    return topology, [lock.fileno() for lock in allocator.locks]


def write_configuration(directory: DataDirectory, topology: Topology, options: ClusterOptions) -> None:
    """Write every file that the supervisor and clients read, and permit a new etcd cluster to bootstrap."""
    local_placers = topology.list_nodes(NodeKind.PLACER, options.host_index)
    has_etcd = options.placer_count > 1
    if has_etcd and local_placers and shutil.which("etcd") is None:
        raise RidethroughError(
            f"{options.placer_count} placers need `etcd` on PATH; install it (Debian: etcd-server) or use --placers 1"
        )
    fleet = options.fleet
    credentials = Credentials(fleet.credentials_directory) if fleet else ensure_credentials(directory.credentials_path)
    builder = _ConfigBuilder(directory, topology, options, credentials)
    placers = {node.index: builder.create_placer_config(node) for node in local_placers}
    worker_template = builder.create_worker_template()
    host_config = HostConfig(
        options.host_index, builder.listen_host, worker_template, placers, options.trace, options.round_trip_ms
    )
    if options.trace:
        directory.events_path.mkdir(exist_ok=True)
    write_private_file(directory.inventory_path, msgspec.json.encode(topology.inventory))
    write_private_file(directory.topology_path, msgspec.json.encode(topology))
    write_private_file(directory.host_config_path, msgspec.json.encode(host_config))
    write_config(directory.client_config_path, builder.create_client_config(Role.ADMIN))
    for role in (Role.PRODUCER, Role.READER):
        write_config(directory.path / f"{role}.toml", builder.create_client_config(role))
    for node in topology.list_nodes(NodeKind.GATEWAY, options.host_index):
        write_config(directory.get_gateway_config_path(node.index), builder.create_gateway_config(node))
    directory.solver_lock_path.unlink(missing_ok=True)
    member_paths = [directory.get_placer_path(node.index) for node in local_placers]
    # A host that joins a fleet after its start has lost its disk, so its member must not found a cluster.
    is_rejoining = fleet is not None and time.time() > fleet.start_time
    if not is_rejoining and not any(map(has_store, member_paths)):
        for path in member_paths:
            mark_bootstrap(path)


class _ConfigBuilder:
    def __init__(
        self, directory: DataDirectory, topology: Topology, options: ClusterOptions, credentials: Credentials
    ) -> None:
        self._directory, self._topology, self._options, self._credentials = directory, topology, options, credentials
        self._host = topology.hosts[options.host_index]
        self._placers = topology.list_nodes(NodeKind.PLACER)
        self.listen_host = self._host.replace("localhost", LOOPBACK_HOST) if is_loopback(self._host) else "0.0.0.0"
        scheme = "https" if options.tls else "http"
        self._endpoints = tuple(
            PlacerEndpoint(topology.get_address(node, "frames"), f"{scheme}://{topology.get_address(node, 'http')}")
            for node in self._placers
        )
        self._tls = TlsConfig(*self._issue_certificate(Authority.CLUSTER, "host")) if options.tls else None
        self._token_digests = credentials.compute_token_digests()

    def create_client_config(self, role: Role) -> ClientConfig:
        tls = TlsConfig(self._tls.ca_file) if self._tls else None
        return ClientConfig(
            placers=self._endpoints,
            token=self._credentials.tokens[role],
            tls=tls,
            allow_plaintext=tls is None and self._options.fleet is not None,
        )

    def create_worker_template(self) -> WorkerConfig:
        return WorkerConfig(
            **self._create_server_fields(Role.WORKER, 0), cluster="", index=0, advertised_host=self._host
        )

    def create_gateway_config(self, node: NodeSpec) -> GatewayConfig:
        fields = self._create_server_fields(Role.GATEWAY, node.ports["http"])
        # `NodeRunner` supplies the reserved port, so that a copy of the file does not collide with this gateway's.
        fields |= {"cluster": node.cluster, "peer_listen": f"{self.listen_host}:0", "advertised_host": self._host}
        config = build_gateway_config(node.name, self._options.gateway_settings.get(node.index, {}), fields)
        if config.archive is None:
            return config
        path = self._directory.path / config.archive.data_directory / f"gateway-{node.index}"
        return msgspec.structs.replace(
            config, archive=msgspec.structs.replace(config.archive, data_directory=str(path))
        )

    def create_placer_config(self, node: NodeSpec) -> PlacerConfig:
        options = self._options
        return PlacerConfig(
            **self._create_server_fields(Role.PLACER, node.ports["frames"]),
            index=node.index,
            http_listen=f"{self.listen_host}:{node.ports['http']}",
            data_directory=str(self._directory.get_placer_path(node.index)),
            inventory_file=str(self._directory.inventory_path),
            cluster=node.cluster,
            etcd=self._create_etcd_config(node) if options.placer_count > 1 else None,
            settings=msgspec.structs.replace(options.settings, workers_per_cluster=options.workers_per_cluster),
        )

    def _create_server_fields(self, role: Role, port: int) -> dict[str, Any]:
        fields = {"tls": self._tls, "listen": f"{self.listen_host}:{port}", "token_digests": self._token_digests}
        return msgspec.structs.asdict(self.create_client_config(role)) | fields

    def _create_etcd_config(self, node: NodeSpec) -> EtcdConfig:
        members = [
            EtcdMember(
                f"placer-{placer.index}",
                f"unixs://{get_peer_socket_name(placer.index)}",
                f"https://{self._topology.get_address(placer, 'etcd_client')}",
            )
            for placer in self._placers
        ]
        config = EtcdConfig(
            members,
            node.index,
            tls=EtcdTls(*self._issue_certificate(Authority.ETCD, f"etcd-{node.index}")),
            listen_peer_url=f"https://{self.listen_host}:{node.ports['etcd_peer']}",
            listen_client_url=f"https://{self.listen_host}:{node.ports['etcd_client']}",
        )
        return msgspec.structs.replace(config, **self._options.etcd_overrides)

    def _issue_certificate(self, authority: Authority, name: str) -> tuple[str, str, str]:
        hosts = [self._host, "localhost", LOOPBACK_HOST]
        return self._credentials.issue_certificate(authority, name, hosts, self._directory.path / "certificates")
