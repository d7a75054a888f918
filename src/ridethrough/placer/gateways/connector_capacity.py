"""Refuses a connector document that the gateways cannot carry."""

from ridethrough.model.documents.connector_rules import PipelineNames, validate_allowed_groups, validate_pipeline_names
from ridethrough.model.documents.messages import format_entry
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError
from ridethrough.placer.epochs.connector_version import NO_CONNECTORS, ConnectorVersion
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.connector_division import divide_connectors
from ridethrough.placer.gateways.connector_owners import OwnerPlanner
from ridethrough.placer.gateways.preferences import GatewayPool
from ridethrough.placer.gateways.rates import get_source_table
from ridethrough.transport.framing import MAX_FRAME_BYTES

MAX_SHARD_COUNT = 4096


def check_connectors(version: ConnectorVersion, base: State) -> None:
    """Raise unless `version` can replace the connectors of `base`. Removing connectors is always possible."""
    specification, connectors = base.specification, version.document.connectors
    current = {connector.name: connector for connector in specification.connectors.document.connectors}
    if not (changed := [index for index, item in enumerate(connectors) if current.get(item.name) != item]):
        return
    if len(version.data) > MAX_FRAME_BYTES // 2:
        raise InvalidInputError(
            f"the compressed connectors take {len(version.data):,} bytes, and the limit is {MAX_FRAME_BYTES // 2:,}"
        )
    validate_allowed_groups(version.document, specification.inventory)
    deployed = {
        name: PipelineNames(
            get_source_table(item).decode_accepted_names(),
            item.graph.pipeline.metrics,
            item.graph.pipeline.angle_metrics,
        )
        for name, item in specification.pipelines.items()
    }
    for index in changed:
        validate_pipeline_names(index, connectors[index], deployed)
    shards = divide_connectors(version, specification.pipelines, NO_CONNECTORS, ())
    if len(shards) > MAX_SHARD_COUNT:
        raise InvalidInputError(
            f"the connectors need {len(shards):,} shards, and the limit is {MAX_SHARD_COUNT:,}; "
            "lower `shards` of the topics, or use fewer distinct `allowed` lists"
        )
    pool = GatewayPool([item for item in base.epoch.gateways if not item.is_draining], specification.inventory)
    planner, changed_indices = OwnerPlanner(pool, version, 0), set(changed)
    for shard in (planned := planner.plan_owners(shards)):
        candidates = planner.list_candidates(shard)
        is_short = len(shard.owners) < min(version.get_template(shard).replicas, len(candidates))
        is_short |= any(planner.loads[item.incarnation] > item.capacity for item in candidates)
        if is_short or not (candidates or changed_indices.isdisjoint(shard.connectors)):
            raise PlacementRefusedError(_describe_shortage(version, planner, planned, shard))


def _describe_shortage(
    version: ConnectorVersion, planner: OwnerPlanner, shards: tuple[ConnectorShard, ...], shard: ConnectorShard
) -> str:
    connector, candidates = version.get_template(shard), planner.list_candidates(shard)
    location = format_entry("connectors", shard.connectors.min(), connector.name)
    scope = f" in {', '.join(connector.allowed)}" if connector.allowed else ""
    if not candidates:
        return f"{location}: no member gateway{scope} is up and undrained; start one whose file sets `cluster`"
    demand = sum(
        item.load * min(version.get_template(item).replicas, len(others))
        for item in shards
        if set(others := planner.list_candidates(item)) <= set(candidates)
    )
    return (
        f"{location}: too little gateway capacity{scope}: its shard has {shard.load:,} readings/s, and the connectors "
        f"need {demand:,} with their replicas; {len(candidates)} gateways have a capacity of "
        f"{sum(item.capacity for item in candidates):,}, the largest {max(item.capacity for item in candidates):,}. "
        "Add a gateway, raise `capacity`, lower `replicas`, or correct the estimate with the connectors' `rate`"
    )
