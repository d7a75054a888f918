"""Computes an epoch's gateways and their shards from the previous epoch's. Performs no I/O and reads no clock."""

import math
import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.epoch.membership import LEASE_MS, GatewayMember
from ridethrough.model.epoch.owners import Shard
from ridethrough.model.pipeline import MIN_DEADLINE_MS_FOR_REPAIR
from ridethrough.placer.epochs.specification import PipelineVersion, Specification
from ridethrough.placer.gateways.connector_owners import OwnerPlanner, ShardReports
from ridethrough.placer.gateways.members import RETENTION_MS, GatewayChange, mark_down, remove_expired, update_members
from ridethrough.placer.gateways.preferences import GatewayPool, Range
from ridethrough.placer.gateways.rates import get_source_table
from ridethrough.placer.gateways.shards import ShardPlanner


class GatewayPlan(NamedTuple):
    gateways: tuple[GatewayMember, ...]
    shards: dict[str, tuple[Shard, ...]]  # by pipeline
    undeployed_shards: tuple[tuple[str, int], ...] = ()  # as in `Epoch`
    connector_shards: tuple[ConnectorShard, ...] = ()


def _divide_sources(pool: GatewayPool, version: PipelineVersion) -> list[Range]:
    """The name rotates the gateways, or every pipeline with few sources would prefer the same ones."""
    return pool.divide_items(get_source_table(version).midpoints, zlib.crc32(version.name.encode()))


def _get_open_ms(version: PipelineVersion) -> int:
    return version.graph.pipeline.window_ms + version.graph.pipeline.deadline_ms


def _create_owner_planner(pool: GatewayPool, specification: Specification, now_ms: int) -> OwnerPlanner:
    deadlines_ms = (version.graph.pipeline.deadline_ms for version in specification.pipelines.values())
    is_paced = min(deadlines_ms, default=math.inf) < MIN_DEADLINE_MS_FOR_REPAIR
    return OwnerPlanner(pool, specification.connectors, now_ms, is_paced)


def _list_owners(shards: dict[str, tuple[Shard, ...]]) -> set[int]:
    return {owner for items in shards.values() for shard in items for owner in shard.owners}


def _index_members(members: Sequence[GatewayMember]) -> dict[int, GatewayMember]:
    return {item.incarnation or item.last_incarnation: item for item in members}


def _list_undeployed_shards(previous: Epoch, specification: Specification, now_ms: int) -> dict[str, int]:
    """A deployment under the same name may give a source a primary that has no record of its early readings."""
    end_times = {name: end_ns for name, end_ns in previous.undeployed_shards if end_ns > now_ms * 10**6}
    for item in previous.ownerships:
        if item.shards and item.pipeline not in specification.pipelines:
            lead_ms = max((member.max_lead_ms for member in previous.gateways), default=0)
            end_times[item.pipeline] = (now_ms + LEASE_MS + lead_ms) * 10**6
    return end_times


def plan_gateways(
    previous: Epoch,
    specification: Specification,
    change: GatewayChange,
    number: int,
    now_ms: int,
    map_sources: Callable[[str, BitMap], BitMap] = lambda _, sources: sources,
    is_restore: bool = False,
    connector_shards: tuple[ConnectorShard, ...] = (),
) -> GatewayPlan:
    """`map_sources(pipeline, sources)` converts indices from the catalogs of `previous` to those of `specification`.

    `connector_shards` are those of `specification`, with their owners in `previous`.
    """
    inventory, pipelines = specification.inventory, specification.pipelines
    if not (previous.gateways or change.reported):
        return GatewayPlan((), dict.fromkeys(pipelines, ()), (), connector_shards)
    shards = {
        name: tuple(
            replace(shard, sources=map_sources(name, shard.sources)) for shard in previous.find_ownership(name).shards
        )
        for name in pipelines
    }
    drained = {
        inventory.clusters[index].name for name in specification.drained for index in inventory.find_clusters(name)
    }
    members = update_members(previous.gateways, change, drained, now_ms)
    if change.may_move:
        members = remove_expired(members, _list_owners(shards), now_ms)
    pool, former = GatewayPool(members, inventory), _index_members(previous.gateways)
    # A gateway reports its `last_incarnation` once it has been a member.
    has_unknown_owners = is_restore or any(item.last_incarnation not in (0, *former) for item in change.reported)
    undeployed = _list_undeployed_shards(previous, specification, now_ms)
    for name, version in pipelines.items():
        if pool.live or shards[name]:
            planner = ShardPlanner(
                pool,
                former,
                number,
                now_ms,
                _get_open_ms(version),
                change.may_move,
                has_unknown_owners,
                undeployed.get(name, 0),
            )
            shards[name] = planner.plan_shards(shards[name], _divide_sources(pool, version))
    reports = change.shard_reports if change.may_move else None
    owner_planner = _create_owner_planner(pool, specification, now_ms)
    connector_shards = owner_planner.plan_owners(connector_shards, reports, previous.ownerships)
    owners = _list_owners(shards).union([0], *(shard.owners for shard in connector_shards))
    members = [
        mark_down(item, now_ms) if item.is_leaving and item.incarnation not in owners else item for item in members
    ]
    return GatewayPlan(tuple(members), shards, tuple(undeployed.items()), connector_shards)


def find_step_time(epoch: Epoch, specification: Specification) -> float:
    """Return the Unix milliseconds from which a change with `may_move` would move a shard or forget a gateway."""
    shards = {name: epoch.find_ownership(name).shards for name in specification.pipelines}
    owners = _list_owners(shards)
    down = (item for item in epoch.gateways if not item.incarnation and item.last_incarnation not in owners)
    times: list[float] = [item.down_ms + RETENTION_MS for item in down]
    pool, former = GatewayPool(epoch.gateways, specification.inventory), _index_members(epoch.gateways)
    for name, version in specification.pipelines.items():
        if shards[name]:
            planner = ShardPlanner(pool, former, epoch.number + 1, 0, _get_open_ms(version), may_move=True)
            times.append(planner.find_step_time(shards[name], _divide_sources(pool, version)))
    return min(times, default=math.inf)


def has_connector_step(epoch: Epoch, specification: Specification, reports: ShardReports, now_ms: int) -> bool:
    """Whether a change with `may_move` and these `reports` would give a connector shard other owners, or merge two."""
    planner = _create_owner_planner(GatewayPool(epoch.gateways, specification.inventory), specification, now_ms)
    planned = planner.plan_owners(epoch.connector_shards, reports, epoch.ownerships)
    return [shard.owners for shard in planned] != [shard.owners for shard in epoch.connector_shards]
