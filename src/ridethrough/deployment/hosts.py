"""The hosts file, and the processes that it assigns to each host. Performs no I/O."""

import ipaddress
import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.model.documents.messages import format_entry, prefix_errors, quote_value, suggest_name
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory
from ridethrough.placer.config import PlacerSettings

MAX_PLACER_COUNT = 9
MAX_WORKER_COUNT = 200_000

Port = Annotated[int, Meta(ge=1024, le=65535)]  # the services run unprivileged
TokenName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}\Z")]
ProcessKind = Literal["placer", "worker", "gateway"]

_HOST_NAME_PATTERN = re.compile(r"(?![\d.]+$)(?=.{1,253}$)[a-z0-9][a-z0-9-]{0,62}(\.[a-z0-9][a-z0-9-]{0,62})*")
_TEMPLATE_FIELD_PATTERN = re.compile(r"\{cluster\}|\{(index|number)(:0[1-9]d?)?\}")


class Ports(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Further workers or gateways on one host take the following ports."""

    placer: Port = 7400
    placer_http: Port = 7401
    etcd_client: Port = 7402  # Debian's own etcd service occupies 2379 and 2380
    etcd_peer: Port = 7403
    gateway: Port = 7480
    gateway_peer: Port | None = None
    worker: Port = 7500
    worker_metrics: Port = 8500

    def get_port(self, name: str) -> int:
        """By default `gateway_peer` follows `gateway`, so sites that share hosts keep distinct ports."""
        port: int | None = getattr(self, name)
        return self.gateway - 40 if port is None else port


class ClusterHosts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    hosts: tuple[str, ...]  # by worker index in the first run; each then keeps its index


class PlacerHost(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    cluster: str | None = None  # whose failure it shares; by default that of a worker on the same host


class GatewayHost(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    cluster: str | None = None  # whose failure it shares; by default that of a worker on the same host
    settings_file: str | None = None  # TOML with further keys of `GatewayConfig`, relative to the hosts file


class HostsFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The machines of a deployment."""

    host_template: str | None = None  # for clusters that `clusters` does not list
    clusters: tuple[ClusterHosts, ...] = ()
    placers: Annotated[tuple[PlacerHost, ...], Meta(max_length=MAX_PLACER_COUNT)] = ()
    placer_count: Annotated[int, Meta(ge=1, le=MAX_PLACER_COUNT)] | None = None
    gateways: tuple[GatewayHost, ...] = ()
    tokens: Annotated[dict[TokenName, Literal["admin", "producer", "reader"]], Meta(max_length=1000)] = {}
    ports: Ports = Ports()
    listen_host: str | None = None  # by default a host's own IP address, or 0.0.0.0 for a host name
    executable: str = "/opt/ridethrough/bin/ridethrough"
    etcd_executable: str = "etcd"
    etcd_election_timeout_ms: Annotated[int, Meta(ge=100, le=50_000)] = 100
    etcd_cold_start_timeout_ms: Annotated[int, Meta(ge=0, le=2**62)] = 3000  # has no effect; release 0.1 used it
    placer_settings: PlacerSettings = PlacerSettings()


class Process(msgspec.Struct, frozen=True):
    kind: ProcessKind
    host: str
    ordinal: int  # among the host's processes of this kind
    index: int  # within the cluster for a worker, otherwise within the kind
    cluster: str | None
    ports: dict[str, int]  # by field of `Ports`

    @property
    def name(self) -> str:
        """Unique on the host."""
        return f"{self.kind}-{self.ordinal}" if self.ordinal else self.kind


_PORT_NAMES: dict[ProcessKind, tuple[str, ...]] = {
    "placer": ("placer", "placer_http", "etcd_client", "etcd_peer"),
    "worker": ("worker", "worker_metrics"),
    "gateway": ("gateway", "gateway_peer"),
}


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return "%" not in host  # a certificate cannot name a scoped IPv6 address


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def plan_processes(
    inventory: Inventory,
    hosts_file: HostsFile,
    previous_placer_hosts: Sequence[str] = (),
) -> list[Process]:
    """Return the placers, workers and gateways, in that order. An earlier selection of placer hosts is kept."""
    if not re.fullmatch(r"/[\w./+@-]+", hosts_file.executable, re.ASCII):
        raise InvalidInputError(
            f"executable {quote_value(hosts_file.executable)} must be an absolute path of letters, digits and ./_+@-"
        )
    if hosts_file.listen_host is not None and not is_ip_address(hosts_file.listen_host):
        raise InvalidInputError(f"listen_host {quote_value(hosts_file.listen_host)} is not an IP address")
    worker_hosts = _resolve_worker_hosts(inventory, hosts_file)
    host_clusters = {host: cluster for cluster, hosts in reversed(worker_hosts.items()) for host in hosts}
    processes: list[Process] = []
    process_counts: Counter[tuple[str, ProcessKind]] = Counter()
    port_names: dict[tuple[str, int], str] = {}

    def add_process(kind: ProcessKind, host: str, index: int, cluster: str | None) -> None:
        ordinal = process_counts[host, kind]
        if kind == "placer" and ordinal:
            raise InvalidInputError(f"host {quote_value(host)} has another placer; each placer needs its own host")
        process_counts[host, kind] += 1
        ports = {name: hosts_file.ports.get_port(name) + ordinal for name in _PORT_NAMES[kind]}
        for name, port in ports.items():
            if not 1024 <= port <= 65535 or port_names.setdefault((host, port), name) != name:
                raise InvalidInputError(f"ports: {name} needs port {port} on {host}, which is taken or out of range")
        processes.append(Process(kind, host, ordinal, index, cluster, ports))

    def add_hosted_process(kind: ProcessKind, entry: PlacerHost | GatewayHost, index: int) -> None:
        host = _normalize_host(entry.host)
        if entry.cluster is not None:
            _check_cluster_name(entry.cluster, inventory)
        add_process(kind, host, index, entry.cluster or host_clusters.get(host))

    for index, placer in enumerate(_select_placers(inventory, hosts_file, worker_hosts, previous_placer_hosts)):
        with prefix_errors(f"placers[{index}]"):
            add_hosted_process("placer", placer, index)
    for cluster, hosts in worker_hosts.items():
        for index, host in enumerate(hosts):
            add_process("worker", host, index, cluster)
    for index, gateway in enumerate(hosts_file.gateways):
        with prefix_errors(f"gateways[{index}]"):
            add_hosted_process("gateway", gateway, index)
    return processes


def keep_identities(
    processes: Sequence[Process],
    placer_indices: dict[str, int],
    next_placer_index: int,
    worker_hosts: dict[str, list[str]],
) -> list[Process]:
    """Return `processes` with the indices of the previous run, whose `worker_hosts` are by cluster and index.

    A new placer gets an index that none has had, and a new worker that of a host that this run removes from its
    cluster, or else the lowest that is free.
    """
    previous: dict[tuple[str | None, str], list[int]] = {}
    for cluster, hosts in worker_hosts.items():
        for index, host in enumerate(hosts):
            previous.setdefault((cluster, host), []).append(index)
    indices: dict[int, int] = {}  # by position in `processes`
    used: set[tuple[str | None, int]] = set()
    for position, process in enumerate(processes):
        if process.kind == "worker" and (kept := previous.get((process.cluster, process.host))):
            indices[position] = kept.pop(0)
            used.add((process.cluster, indices[position]))
    new_placer_indices = itertools.count(next_placer_index)
    counters = defaultdict[str | None, Iterator[int]](itertools.count)
    for cluster, hosts in worker_hosts.items():
        ranked = sorted((not host, index) for index, host in enumerate(hosts))
        counters[cluster] = itertools.chain([index for _, index in ranked], itertools.count(len(hosts)))
    for position, process in enumerate(processes):
        if process.kind == "placer":
            indices[position] = (
                placer_indices[process.host] if process.host in placer_indices else next(new_placer_indices)
            )
        elif process.kind == "worker" and position not in indices:
            indices[position] = next(
                index for index in counters[process.cluster] if (process.cluster, index) not in used
            )
    return [
        msgspec.structs.replace(item, index=indices.get(position, item.index))
        for position, item in enumerate(processes)
    ]


def list_quorum_risks(inventory: Inventory, placers: Sequence[Process]) -> list[str]:
    """Return the clusters and domains whose failure leaves no majority of `placers`."""
    groups = {cluster.name: (cluster.name, *cluster.domains) for cluster in inventory.clusters}
    counts = Counter(group for placer in placers if placer.cluster for group in groups[placer.cluster])
    return [group for group, count in counts.items() if 2 * count >= len(placers)]


def _normalize_host(host: str) -> str:
    if is_ip_address(host):
        return str(ipaddress.ip_address(host))
    if not _HOST_NAME_PATTERN.fullmatch(host.lower()):
        raise InvalidInputError(f"{quote_value(host)} is neither a DNS name nor an IP address")
    return host.lower()


def _check_cluster_name(name: str, inventory: Inventory) -> None:
    names = [cluster.name for cluster in inventory.clusters]
    if name not in names:
        remedy = suggest_name(name, names, "add it to the inventory")
        raise InvalidInputError(f"the inventory has no cluster {quote_value(name)}; {remedy}")


def _expand_template(template: str, cluster: str, index: int) -> str:
    fields = {"cluster": cluster, "index": index, "number": index + 1}
    host = _TEMPLATE_FIELD_PATTERN.sub(lambda match: match[0].format_map(fields), template)
    with prefix_errors("host_template"):
        if "{" in host:
            raise InvalidInputError("the only fields are {cluster}, {index} and {number}, or padded as in {number:02}")
        return _normalize_host(host)


def _resolve_worker_hosts(inventory: Inventory, hosts_file: HostsFile) -> dict[str, list[str]]:
    override = hosts_file.placer_settings.workers_per_cluster
    counts = {cluster.name: override or cluster.machines for cluster in inventory.clusters}
    if sum(counts.values()) > MAX_WORKER_COUNT:
        raise InvalidInputError(f"{sum(counts.values()):,} workers exceed the limit of {MAX_WORKER_COUNT:,}")
    hosts: dict[str, list[str]] = {}
    for index, entry in enumerate(hosts_file.clusters):
        with prefix_errors(format_entry("clusters", index, entry.name)):
            if entry.name not in counts:
                _check_cluster_name(entry.name, inventory)
            if entry.name in hosts:
                raise InvalidInputError("the cluster is listed twice")
            if len(entry.hosts) != counts[entry.name]:
                raise InvalidInputError(f"expected {counts[entry.name]} hosts, one per machine, got {len(entry.hosts)}")
            hosts[entry.name] = list(map(_normalize_host, entry.hosts))
    for name, count in counts.items():
        if name not in hosts:
            if hosts_file.host_template is None:
                raise InvalidInputError(
                    f"cluster {quote_value(name)} has no hosts; list it under clusters, or set host_template"
                )
            hosts[name] = [_expand_template(hosts_file.host_template, name, index) for index in range(count)]
    return dict(sorted(hosts.items()))  # the order of either file must not change a port


def _select_placers(
    inventory: Inventory, hosts_file: HostsFile, worker_hosts: dict[str, list[str]], previous_hosts: Sequence[str]
) -> Sequence[PlacerHost]:
    count = hosts_file.placer_count or len(hosts_file.placers) or len(previous_hosts) or 3
    if hosts_file.placers:
        if count != len(hosts_file.placers):
            raise InvalidInputError(f"placer_count is {count}, but placers has {len(hosts_file.placers)} entries")
        return hosts_file.placers
    all_hosts = dict.fromkeys(host for hosts in worker_hosts.values() for host in hosts)
    if len(previous_hosts) == count:
        if absent := [host for host in previous_hosts if host not in all_hosts]:
            entries = ", ".join(f"{{host: {quote_value(host)}}}" for host in previous_hosts)
            raise InvalidInputError(
                f"the placer host {absent[0]} is not listed; add `placers: [{entries}]`, and keep or replace it there"
            )
        return [PlacerHost(host) for host in previous_hosts]
    if count > len(all_hosts):
        raise InvalidInputError(
            f"{count} placers need {count} hosts, got {len(all_hosts)}; set placer_count or placers"
        )
    selected = [host for host in previous_hosts if host in all_hosts][:count]
    clusters = sorted(
        select_disjoint_clusters(inventory, count), key=lambda name: bool(set(selected) & set(worker_hosts[name]))
    )
    for cluster in clusters[: count - len(selected)]:
        selected.append(next(host for host in (*reversed(worker_hosts[cluster]), *all_hosts) if host not in selected))
    return [PlacerHost(host) for host in selected]
