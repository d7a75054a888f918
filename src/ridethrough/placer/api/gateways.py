"""Reports the member gateways, for `status` and as metrics."""

from collections import Counter

from prometheus_client import Metric

from ridethrough.model.epoch import Epoch
from ridethrough.model.reports.status import GatewayStatus
from ridethrough.transport.metrics import create_family


def build_gateway_statuses(epoch: Epoch) -> dict[str, GatewayStatus]:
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
        )
        for item in epoch.gateways
    }


def collect_gateway_metrics(epoch: Epoch | None) -> list[Metric]:
    statuses = build_gateway_statuses(epoch) if epoch else {}
    states: dict[tuple[str, ...], float] = {
        (name, item.cluster or "", item.state): 1 for name, item in statuses.items()
    }
    counts: dict[tuple[str, ...], float] = {}
    for name, item in statuses.items():
        counts |= {(name, "first"): item.first_source_count, (name, "second"): item.second_source_count}
    return [
        create_family("member_gateway_state", "1 for the gateway's state", ["gateway", "cluster", "state"], states),
        create_family("member_gateway_sources", "Sources in the gateway's HTTP shards", ["gateway", "role"], counts),
    ]
