"""Divides devices and Kafka partitions into shards, and gives each shard two gateways that fail independently."""

import heapq
import math
import tomllib
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from ridethrough.deployment.placer_selection import list_cluster_risks
from ridethrough.gateway.config import GatewayConfig, PmuConfig
from ridethrough.importers.table import read_table
from ridethrough.model.config import ServerConfig
from ridethrough.model.documents.loading import read_file
from ridethrough.model.documents.messages import prefix_errors
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory

COPY_COUNT = 2
DEVICES_PER_SHARD = 5000  # by default; at 50 frames/s they take about a third of a core
_PLACEHOLDER_FIELDS = {
    "listen": "localhost:0",
    "token": "-",
    "token_digests": {},
    "placers": [{"address": "localhost:1", "url": "http://localhost"}],
}
_DEVICE_COLUMNS = ("address", "id_code", "pipeline", "transport", "data_port", "configuration_frame")


class TierGateway(NamedTuple):
    cluster: str
    settings: dict[str, Any]  # keys of `GatewayConfig`


def read_gateway_settings(path: Path) -> dict[str, Any]:
    with prefix_errors(path):
        try:
            return tomllib.loads(read_file(path).decode("utf-8-sig"))
        except ValueError as error:
            raise InvalidInputError(str(error)) from None


def build_gateway_config(name: str, settings: dict[str, Any], server_fields: dict[str, Any]) -> GatewayConfig:
    if reserved := sorted(settings.keys() & ServerConfig.__struct_fields__):
        raise InvalidInputError(f"remove the generated keys: {', '.join(reserved)}")
    try:
        return msgspec.convert({"name": name} | settings | server_fields, GatewayConfig)
    except msgspec.ValidationError as error:
        raise InvalidInputError(str(error)) from None


def plan_gateway_tier(
    inventory: Inventory, settings_path: Path, table_path: Path | None, shard_count: int | None
) -> list[TierGateway]:
    """Return the first copy of every shard, and then the second.

    The archive and the Kafka outputs get a last shard without inputs, so that they cannot slow any. In a tier that has
    only HTTP input, shard 0 has them.
    """
    settings = read_gateway_settings(settings_path)
    defaults = settings.pop("pmu_defaults", {})
    with prefix_errors(settings_path):
        if not isinstance(defaults, dict) or "shard" in settings:
            raise InvalidInputError("pmu_defaults must be a table, and shard must be absent because it is generated")
        devices = list(build_gateway_config("", settings, _PLACEHOLDER_FIELDS).pmus)
    if table_path is not None:
        with prefix_errors(table_path):
            devices += _read_devices(table_path, defaults)
    shard_count = shard_count or max(math.ceil(sum(map(_count_stations, devices)) / DEVICES_PER_SHARD), 1)
    shards = [
        settings | {"pmus": members, "shard": {"index": index, "count": shard_count}}
        for index, members in enumerate(_divide_devices(devices, shard_count))
    ]
    kafka, publisher = settings.get("kafka", {}), 0
    if (devices or kafka.get("inputs")) and ("archive" in settings or kafka.get("outputs")):
        publisher = shard_count
        shards.append(settings | {"pmus": []} | ({"kafka": kafka | {"inputs": []}} if kafka else {}))
    for shard in shards[:publisher] + shards[publisher + 1 :]:
        shard.pop("archive", None)
        if kafka:
            shard["kafka"] = kafka | {"outputs": []}
    pairs = _select_cluster_pairs(inventory, len(shards))
    return [
        TierGateway(pair[copy], shard) for copy in range(COPY_COUNT) for pair, shard in zip(pairs, shards, strict=True)
    ]


def list_shard_clusters(tier: Sequence[TierGateway]) -> tuple[tuple[str, ...], ...]:
    shard_count = len(tier) // COPY_COUNT
    return tuple(tuple(item.cluster for item in tier[index::shard_count]) for index in range(shard_count))


def _read_devices(path: Path, defaults: dict[str, Any]) -> list[PmuConfig]:
    """Rows with the same address, IDCODE and pipeline are the stations of one concentrator."""
    table = read_table(path, {name: [name] for name in (*_DEVICE_COLUMNS, "source", "station")}, ["address"], {})
    devices: dict[tuple[str, int, str], PmuConfig] = {}
    sources: dict[tuple[str, int, str], dict[str, str]] = {}
    for row, line_number in enumerate(table.line_numbers):
        cells = {name: column[row] for name, column in table.columns.items() if column[row]}
        source, station = cells.pop("source", None), cells.pop("station", None)
        try:
            device = msgspec.convert(defaults | cells, PmuConfig, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"line {line_number}, with pmu_defaults: {error}") from None
        key, station = (device.address, device.id_code, device.pipeline), station or str(device.id_code)
        if devices.setdefault(key, device) != device:
            table.reject_cell("address", row, "has other settings in an earlier row")
        if source is not None and sources.setdefault(key, {}).setdefault(station, source) != source:
            table.reject_cell("source", row, f"is the second for station {station}; name each row's station")
    return [
        msgspec.structs.replace(device, sources=device.sources | sources.get(key, {}))
        for key, device in devices.items()
    ]


def _count_stations(device: PmuConfig) -> int:
    return max(len(device.sources), 1)


def _divide_devices(devices: Sequence[PmuConfig], shard_count: int) -> list[list[PmuConfig]]:
    """Balance the stations. Devices that share a source stay together: one gateway must see its whole window."""
    from scipy.cluster.hierarchy import DisjointSet

    groups, first_devices = DisjointSet(range(len(devices))), dict[tuple[str, str], int]()
    for index, device in enumerate(devices):
        for source in device.sources.values():
            groups.merge(index, first_devices.setdefault((device.pipeline, source), index))
    members = [[devices[index] for index in sorted(group)] for group in groups.subsets()]
    shards: list[list[PmuConfig]] = [[] for _ in range(shard_count)]
    loads = [(0, index) for index in range(shard_count)]
    for group in sorted(members, key=lambda group: -sum(map(_count_stations, group))):
        load, index = loads[0]
        shards[index] += group
        heapq.heapreplace(loads, (load + sum(map(_count_stations, group)), index))
    return shards


def _select_cluster_pairs(inventory: Inventory, count: int) -> list[tuple[str, str]]:
    """Return pairs that share as few domains as possible, spread evenly over the clusters, the most reliable first."""
    domains = {cluster.name: set(cluster.domains) for cluster in inventory.clusters}
    hazards = {name: sum(risks.values()) for name, risks in list_cluster_risks(inventory).items()}
    usage: Counter[str] = Counter()
    pairs = []
    for _ in range(count):
        first = min(domains, key=lambda name: (usage[name], hazards[name], name))
        second = min(
            domains,
            key=lambda name: (name == first, len(domains[name] & domains[first]), usage[name], hazards[name], name),
        )
        usage.update([first, second])
        pairs.append((first, second))
    return pairs
