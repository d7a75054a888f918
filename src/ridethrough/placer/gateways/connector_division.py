"""Divides a connector document into shards. A device stays in its shard while the document changes. Pure functions."""

from collections.abc import Hashable, Iterator, Mapping, Sequence
from itertools import count

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.connectors import Connector, KafkaConnector, PmuConnector, ShardedConnector
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.placer.epochs.connector_version import ConnectorVersion
from ridethrough.placer.epochs.specification import PipelineVersion
from ridethrough.placer.gateways.rates import estimate_loads

DEVICE_SHARD_COUNT = 64  # of a new document; later devices form new shards until there are twice as many


def get_constraints(connector: ShardedConnector) -> Hashable:
    """Return what the devices of one shard have in common."""
    return connector.replicas, frozenset(connector.allowed or ())


def _group_devices(connectors: Sequence[Connector]) -> list[list[int]]:
    """Return the sets of devices with equal constraints that name a common source, in the document's order."""
    groups: dict[int, list[int]] = {}  # by the first member
    roots: dict[int, int] = {}
    carriers: dict[tuple[str, Hashable], int] = {}
    for index, connector in enumerate(connectors):
        if isinstance(connector, PmuConnector):
            groups[index], roots[index], constraints = [index], index, get_constraints(connector)
            for source in connector.sources.values():
                other = carriers.setdefault((source, constraints), index)
                first, second = sorted((roots[other], roots[index]))
                if first != second:
                    roots.update(dict.fromkeys(groups[second], first))
                    groups[first] += groups.pop(second)
    return list(groups.values())


class _DeviceShards:
    def __init__(self, loads: Sequence[float], target_load: float, shard_ids: Iterator[int]) -> None:
        self.shards: dict[int, ConnectorShard] = {}  # by ID
        self._loads, self._target_load, self._shard_ids = loads, target_load, shard_ids
        self._shard_loads: dict[int, float] = {}
        self._ids: dict[Hashable, list[int]] = {}  # by constraints
        self._successors: dict[tuple[int, Hashable], int] = {}  # by the previous ID and the new constraints
        self._open_ids: dict[Hashable, int] = {}  # the shard that takes the next new device

    def keep_devices(self, devices: list[int], constraints: Hashable, shard: ConnectorShard, is_same: bool) -> None:
        """Unless the constraints are the same as before, the devices form a new shard that starts with those owners."""
        if (key := (shard.id, constraints)) not in self._successors:
            successor = shard if is_same else replace(shard, id=next(self._shard_ids))
            self._successors[key] = self._create_shard(constraints, successor)
        self._append_devices(self._successors[key], devices)

    def add_devices(self, devices: list[int], constraints: Hashable) -> None:
        """Consecutive devices share a shard, so that its sources are likely to be a few ranges."""
        shard_id = self._open_ids.get(constraints)
        if shard_id is None or self._shard_loads[shard_id] + self._sum_loads(devices) / 2 > self._target_load:
            if len(self.shards) < 2 * DEVICE_SHARD_COUNT or constraints not in self._ids:
                shard_id = self._create_shard(constraints, ConnectorShard(next(self._shard_ids), BitMap(), 0, 0))
            else:
                shard_id = min(self._ids[constraints], key=self._shard_loads.__getitem__)
        self._open_ids[constraints] = shard_id
        self._append_devices(shard_id, devices)

    def list_shards(self) -> list[ConnectorShard]:
        for shard in self.shards.values():
            shard.connectors.run_optimize()
        return [replace(shard, load=round(self._shard_loads[key])) for key, shard in self.shards.items()]

    def _create_shard(self, constraints: Hashable, template: ConnectorShard) -> int:
        self.shards[template.id], self._shard_loads[template.id] = replace(template, connectors=BitMap()), 0
        self._ids.setdefault(constraints, []).append(template.id)
        return template.id

    def _sum_loads(self, devices: list[int]) -> float:
        return sum(self._loads[index] for index in devices)

    def _append_devices(self, shard_id: int, devices: list[int]) -> None:
        self.shards[shard_id].connectors.update(devices)
        self._shard_loads[shard_id] += self._sum_loads(devices)


def divide_connectors(
    version: ConnectorVersion,
    pipelines: Mapping[str, PipelineVersion],
    previous: ConnectorVersion,
    previous_shards: Sequence[ConnectorShard],
) -> tuple[ConnectorShard, ...]:
    """Return the shards of `version` by ID. Those that continue one of `previous_shards` have its owners."""
    connectors, shard_ids = version.document.connectors, count(max((s.id for s in previous_shards), default=0) + 1)
    loads = [max(load, 1) for load in estimate_loads(version.document, pipelines)]
    earlier = {
        (type(connector := previous.document.connectors[index]), connector.name, shard.index): shard
        for shard in previous_shards
        for index in shard.connectors
    }
    groups = _group_devices(connectors)
    total_load = sum(loads[index] for group in groups for index in group)
    devices, added = _DeviceShards(loads, total_load / DEVICE_SHARD_COUNT, shard_ids), []
    for group in groups:
        first = connectors[group[0]]
        assert isinstance(first, PmuConnector)
        constraints = get_constraints(first)
        if shard := next(filter(None, (earlier.get((PmuConnector, connectors[i].name, 0)) for i in group)), None):
            devices.keep_devices(
                group, constraints, shard, constraints == get_constraints(previous.get_template(shard))
            )
        else:
            added.append((group, constraints))
    for group, constraints in added:
        devices.add_devices(group, constraints)
    shards = devices.list_shards()
    for position, connector in enumerate(connectors):
        shard_count = connector.shards if isinstance(connector, KafkaConnector) else 0
        for index in range(shard_count):
            shard = earlier.get((KafkaConnector, connector.name, index))
            shard = shard or ConnectorShard(next(shard_ids), BitMap(), index, 0)
            shards.append(replace(shard, connectors=BitMap([position]), load=round(loads[position] / shard_count)))
    return tuple(sorted(shards, key=lambda shard: shard.id))
