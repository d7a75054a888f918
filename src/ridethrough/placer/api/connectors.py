"""Reports the placed connectors, for `status` and for a change. Both visit every connector, so they need a thread."""

from collections import Counter
from collections.abc import Mapping

from ridethrough.model.connectors import HttpConnector, get_kind
from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.reports.status import ConnectorChanges, ConnectorShardStatus, ConnectorStatus
from ridethrough.placer.epochs.state import State
from ridethrough.transport.messages import InputReport


def list_owner_names(epoch: Epoch, shard: ConnectorShard) -> tuple[str, ...]:
    """Return the owners that are up."""
    return tuple(item.name for owner in shard.owners for item in epoch.gateways if item.incarnation == owner)


def _list_shards(state: State) -> dict[str, list[ConnectorShardStatus]]:
    """Return the shards of each connector, by its name."""
    connectors = state.specification.connectors.document.connectors
    shards: dict[str, list[ConnectorShardStatus]] = {connector.name: [] for connector in connectors}
    for shard in sorted(state.epoch.connector_shards, key=lambda shard: shard.index):
        status = ConnectorShardStatus(list_owner_names(state.epoch, shard))
        for index in shard.connectors:
            shards[connectors[index].name].append(status)
    return shards


def build_connector_statuses(state: State, reports: Mapping[int, InputReport]) -> dict[str, ConnectorStatus]:
    reported: dict[str, list[str]] = {}
    for gateway in state.epoch.gateways:
        for name, text in (
            reports[gateway.incarnation].connector_problems.items() if gateway.incarnation in reports else ()
        ):
            reported.setdefault(name, []).append(f"{gateway.name}: {text}")
    shards, statuses, pipelines = _list_shards(state), {}, state.specification.pipelines
    for connector in state.specification.connectors.document.connectors:
        own = shards[connector.name]
        problems = [f"pipeline {name} is not deployed" for name in connector.pipelines if name not in pipelines]
        if not all(shard.owners for shard in own):
            problems.append("no gateway that can reach it is up")
        replicas = 0 if isinstance(connector, HttpConnector) else connector.replicas
        problems += reported.get(connector.name, ())
        statuses[connector.name] = ConnectorStatus(get_kind(connector), replicas, tuple(own), tuple(problems))
    return statuses


def list_connector_changes(base: State, state: State) -> ConnectorChanges | None:
    if base.epoch.connector_digest == state.epoch.connector_digest:
        return None
    before, after = (
        {connector.name: connector for connector in item.specification.connectors.document.connectors}
        for item in (base, state)
    )
    previous_shards, shards, loads = _list_shards(base), _list_shards(state), Counter[int]()
    for shard in state.epoch.connector_shards:
        loads.update(dict.fromkeys(shard.owners, shard.load))
    return ConnectorChanges(
        added=[name for name in after if name not in before],
        changed=[name for name, connector in after.items() if before.get(name, connector) != connector],
        removed=[name for name in before if name not in after],
        moved_count=sum(before.get(name) == after[name] and previous_shards[name] != shards[name] for name in after),
        unreplicated_count=sum(
            any(len(shard.owners) < connector.replicas for shard in shards[name])
            for name, connector in after.items()
            if not isinstance(connector, HttpConnector)
        ),
        gateway_loads={
            item.name: (loads[item.incarnation], item.capacity) for item in state.epoch.gateways if item.incarnation
        },
    )
