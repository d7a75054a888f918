"""Which processes a testbed has, and on which host and ports each one runs. Performs no I/O."""

from collections.abc import Callable, Iterable, Sequence
from enum import StrEnum

import msgspec

from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.documents.validation import validate_target
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import MAX_MACHINE_COUNT, Inventory
from ridethrough.model.scenario import GroupTarget, PlacerTarget, ProcessTarget, WorkerTarget, parse_target

EXTERNAL_CLIENT_ID = -1  # the node ID of every client that the testbed did not start
MAX_NODE_COUNT = 200_000


class NodeKind(StrEnum):
    PLACER = "placer"
    WORKER = "worker"
    PRODUCER = "producer"
    SUBSCRIBER = "subscriber"
    GATEWAY = "gateway"


_PORT_NAMES = {
    NodeKind.PLACER: ("frames", "http", "etcd_client", "etcd_peer"),
    NodeKind.WORKER: ("frames",),
    NodeKind.PRODUCER: ("devices",),
    NodeKind.SUBSCRIBER: (),
    NodeKind.GATEWAY: ("http", "frames"),
}


class NodeSpec(msgspec.Struct, frozen=True):
    id: int  # index in `Topology.nodes`
    kind: NodeKind
    cluster: str | None  # None for a node outside every failure domain
    index: int  # within the cluster for a worker, otherwise within the kind
    host_index: int
    ports: dict[str, int]

    @property
    def name(self) -> str:
        """The target that addresses this node."""
        return f"worker:{self.cluster}/{self.index}" if self.kind is NodeKind.WORKER else f"{self.kind}:{self.index}"


class Topology(msgspec.Struct, frozen=True):
    inventory: Inventory
    hosts: tuple[str, ...]
    nodes: tuple[NodeSpec, ...]

    def list_nodes(self, kind: NodeKind, host_index: int | None = None) -> list[NodeSpec]:
        return [node for node in self.nodes if node.kind is kind and host_index in (None, node.host_index)]

    def get_address(self, node: NodeSpec, port_name: str) -> str:
        return f"{self.hosts[node.host_index]}:{node.ports[port_name]}"

    def index_addresses(self) -> dict[str, int]:
        """Return the node ID of every HOST:PORT."""
        return {self.get_address(node, port_name): node.id for node in self.nodes for port_name in node.ports}

    def describe_hosts(self) -> list[dict[str, object]]:
        """Return the clusters, domains and processes of each host."""
        domains = {cluster.name: cluster.domains for cluster in self.inventory.clusters}
        host_nodes: list[list[NodeSpec]] = [[] for _ in self.hosts]
        for node in self.nodes:
            host_nodes[node.host_index].append(node)
        return [
            {
                "host": host,
                "clusters": sorted({node.cluster for node in nodes if node.cluster}),
                "domains": sorted({domain for node in nodes if node.cluster for domain in domains[node.cluster]}),
                "processes": [node.name for node in nodes],
            }
            for host, nodes in zip(self.hosts, host_nodes, strict=True)
        ]

    def find_node_ids(self, targets: Iterable[str]) -> frozenset[int]:
        """Return the nodes of `targets`, none of which is dynamic."""
        return frozenset(node_id for text in targets for node_id in self._find_target(text))

    def _find_target(self, text: str) -> list[int]:
        target = parse_target(text)
        # --workers-per-cluster may exceed `machines`, so a worker's index is checked against the nodes below.
        validate_target(target, self.inventory, MAX_MACHINE_COUNT)
        index: int | None
        match target:
            case GroupTarget(name):
                clusters = {self.inventory.clusters[index].name for index in self.inventory.find_clusters(name)}
                return [node.id for node in self.nodes if node.cluster in clusters]
            case WorkerTarget(cluster, index):
                candidates = [node for node in self.list_nodes(NodeKind.WORKER) if node.cluster == cluster]
            case PlacerTarget(int(index)):
                candidates = self.list_nodes(NodeKind.PLACER)
            case ProcessTarget("client"):
                return [EXTERNAL_CLIENT_ID]
            case ProcessTarget(kind, index):
                candidates = self.list_nodes(NodeKind(kind))
            case _:
                raise ValueError(f"target {text!r} is dynamic and must be resolved first")
        node_ids = [node.id for node in candidates if index in (None, node.index)]
        if not node_ids:
            raise InvalidInputError(
                f"target {quote_value(text)} matches no process; the testbed runs {len(candidates)} of that kind"
            )
        return node_ids


def sort_clusters_by_domain(inventory: Inventory, kind: str) -> list[int]:
    """Return the cluster indices grouped by their domain of `kind`, and otherwise in inventory order."""
    ranks = {domain.name: rank for rank, domain in enumerate(inventory.failure_domains) if domain.kind == kind}
    keys = [min((ranks[name] for name in item.domains if name in ranks), default=-1) for item in inventory.clusters]
    return sorted(range(len(keys)), key=keys.__getitem__)


def build_topology(
    inventory: Inventory,
    hosts: Sequence[str],
    allocate_port: Callable[[int], int],
    *,
    placer_count: int,
    placer_clusters: Sequence[str | None] = (),
    workers_per_cluster: int | None = None,
    producer_clusters: Sequence[str | None] = (),
    gateway_clusters: Sequence[str | None] = (),
    gateway_host_count: int = 0,
    placer_host_count: int = 0,
    load_host_count: int = 0,
    subscriber_host_count: int = 0,
) -> Topology:
    """Distribute the nodes over `hosts`. `allocate_port(host_index)` returns an unused port of that host.

    The hosts are, in order: cluster hosts, gateway hosts, placer hosts, load hosts and subscriber hosts. The clusters
    are ordered by power domain. A cluster host holds whole clusters or, if there are more hosts than clusters, a part
    of one cluster.
    """
    cluster_host_count = len(hosts) - gateway_host_count - placer_host_count - load_host_count - subscriber_host_count
    if cluster_host_count < 1:
        raise InvalidInputError(
            f"{gateway_host_count=}, {placer_host_count=}, {load_host_count=} and {subscriber_host_count=} "
            f"leave none of {len(hosts)} hosts"
        )
    worker_counts = {cluster.name: workers_per_cluster or cluster.machines for cluster in inventory.clusters}
    node_count = sum(worker_counts.values()) + placer_count + len(producer_clusters) + len(gateway_clusters)
    if node_count > MAX_NODE_COUNT:
        raise InvalidInputError(
            f"{node_count:,} processes exceed the limit of {MAX_NODE_COUNT:,}; reduce --workers-per-cluster"
        )
    gateway_hosts = range(cluster_host_count, cluster_host_count + gateway_host_count)
    placer_hosts = range(gateway_hosts.stop, gateway_hosts.stop + placer_host_count)
    host_ranges: dict[str | None, range] = {
        None: range(placer_hosts.stop, placer_hosts.stop + load_host_count) or range(cluster_host_count)
    }
    for rank, index in enumerate(sort_clusters_by_domain(inventory, "power")):
        start, stop = (position * cluster_host_count // len(worker_counts) for position in (rank, rank + 1))
        host_ranges[inventory.clusters[index].name] = range(start, max(stop, start + 1))
    nodes: list[NodeSpec] = []

    def add_node(kind: NodeKind, cluster: str | None, index: int, count: int) -> None:
        if cluster not in host_ranges:
            raise InvalidInputError(f"{kind}:{index} is hosted in the unknown cluster {quote_value(cluster)}")
        host_range = {NodeKind.GATEWAY: gateway_hosts, NodeKind.PLACER: placer_hosts}.get(kind) or host_ranges[cluster]
        host_index = host_range[index * len(host_range) // count]
        ports = {name: allocate_port(host_index) for name in _PORT_NAMES[kind]}
        nodes.append(NodeSpec(len(nodes), kind, cluster, index, host_index, ports))

    for kind, clusters in (
        (NodeKind.PLACER, placer_clusters or select_disjoint_clusters(inventory, placer_count)),
        (NodeKind.GATEWAY, gateway_clusters),
        (NodeKind.PRODUCER, producer_clusters),
    ):
        for index, cluster in enumerate(clusters):
            add_node(kind, cluster, index, len(clusters))
    for index in range(max(subscriber_host_count, 1)):
        nodes.append(NodeSpec(len(nodes), NodeKind.SUBSCRIBER, None, index, len(hosts) - 1 - index, {}))
    for name, count in worker_counts.items():
        for index in range(count):
            add_node(NodeKind.WORKER, name, index, count)
    return Topology(inventory, tuple(hosts), tuple(nodes))
