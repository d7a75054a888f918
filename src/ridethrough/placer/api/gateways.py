"""Reports the member gateways, for `status` and as metrics."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from prometheus_client import Metric

from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.reports.status import GatewayStatus
from ridethrough.placer.api.connectors import list_owner_names
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.exposure import list_movable_shards
from ridethrough.transport.messages import InputReport
from ridethrough.transport.metrics import create_family


def build_gateway_statuses(state: State, reports: Mapping[int, InputReport]) -> dict[str, GatewayStatus]:
    epoch, movable_ids = state.epoch, list_movable_shards(state)
    owned: dict[int, list[ConnectorShard]] = defaultdict(list)
    for connector_shard in epoch.connector_shards:
        for owner in connector_shard.owners:
            owned[owner].append(connector_shard)
    counts: Counter[tuple[int, int]] = Counter()  # of sources, by owner and its position
    for shard in (shard for ownership in epoch.ownerships for shard in ownership.shards):
        counts.update({(owner, position): len(shard.sources) for position, owner in enumerate(shard.owners)})
    return {
        item.name: GatewayStatus(
            cluster=item.cluster or None,
            state="down" if not item.incarnation else "draining" if item.is_draining else "up",
            address=item.http_address,
            capacity=item.capacity,
            first_source_count=counts[item.incarnation or item.last_incarnation, 0],
            second_source_count=counts[item.incarnation or item.last_incarnation, 1],
            shard_count=len(shards := owned[item.incarnation]),
            movable_shard_count=sum(shard.id in movable_ids for shard in shards),
            load=_sum_loads(shards, report := reports.get(item.incarnation)),
            problems=report.problems if report else (),
        )
        for item in epoch.gateways
    }


def _sum_loads(shards: list[ConnectorShard], report: InputReport | None) -> int:
    """Prefer the gateway's own measurement of a shard that it reads completely."""
    measured = {key: item.load for key, item in report.shards.items() if not item.pending_count} if report else {}
    return sum(measured.get(shard.id, shard.load) for shard in shards)


def collect_gateway_metrics(state: State | None, reports: Mapping[int, InputReport]) -> list[Metric]:
    statuses = build_gateway_statuses(state, reports) if state else {}
    states: dict[tuple[str, ...], float] = {
        (name, item.cluster or "", item.state): 1 for name, item in statuses.items()
    }
    counts: dict[tuple[str, ...], float] = {}
    for name, item in statuses.items():
        counts |= {(name, "first"): item.first_source_count, (name, "second"): item.second_source_count}
    loads: dict[tuple[str, ...], float] = {(name,): item.load / item.capacity for name, item in statuses.items()}
    shard_counts: dict[tuple[str, ...], float] = {("replicated",): 0, ("unreplicated",): 0, ("unowned",): 0}
    for shard in state.epoch.connector_shards if state else ():
        assert state is not None
        owner_count = len(list_owner_names(state.epoch, shard))
        is_short = owner_count < state.specification.connectors.get_template(shard).replicas
        shard_counts["unowned" if not owner_count else "unreplicated" if is_short else "replicated",] += 1
    return [
        create_family("member_gateway_load_ratio", "Its connector shards' load over its capacity", ["gateway"], loads),
        create_family("connector_shards", "Shards of the placed connectors", ["state"], shard_counts),
        create_family("member_gateway_state", "1 for the gateway's state", ["gateway", "cluster", "state"], states),
        create_family("member_gateway_sources", "Sources in the gateway's HTTP shards", ["gateway", "role"], counts),
    ]
