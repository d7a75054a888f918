"""Which sources depend on which member gateways in an epoch, for the what-if table and for drains."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.data.result import convert_bitmap
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.preferences import GatewayPool
from ridethrough.solver.analysis.gateways import GatewayShard, compute_outage_probability, create_equal_shards


class _Dependency(NamedTuple):
    pipeline: str
    sources: BitMap
    owners: tuple[GatewayMember, ...]  # those that are up
    candidates: tuple[GatewayMember, ...]  # to which the placers can move the sources; none for a pinned input
    is_forwarded: bool  # an HTTP shard, which needs every owner


def _list_candidates(state: State) -> dict[int, tuple[GatewayMember, ...]]:
    """Return the gateways that are up and can reach each connector shard, by its ID."""
    pool = GatewayPool([item for item in state.epoch.gateways if item.incarnation], state.specification.inventory)
    get_template = state.specification.connectors.get_template
    return {
        shard.id: tuple(item for item in pool.members if pool.is_allowed(item, get_template(shard).allowed))
        for shard in state.epoch.connector_shards
    }


def list_movable_shards(state: State) -> set[int]:
    """Return the IDs of the connector shards that a gateway which is not draining can reach."""
    return {key for key, items in _list_candidates(state).items() if not all(item.is_draining for item in items)}


def _list_dependencies(state: State) -> Iterator[_Dependency]:
    """Until a pipeline's first claim, all of its sources are taken to arrive over HTTP."""
    live = {item.incarnation: item for item in state.epoch.gateways if item.incarnation}
    down, candidates = {item.last_incarnation for item in state.epoch.gateways}, _list_candidates(state)
    for ownership in state.epoch.ownerships:
        forwarded = BitMap().union(BitMap(), *(group.sources for group in ownership.groups if not group.owners))
        owned = [
            (group.sources, group.owners, tuple(item for key in group.shards for item in candidates[key]), False)
            for group in ownership.groups
        ]
        for shard in ownership.shards:
            sources = shard.sources & forwarded if ownership.groups else shard.sources
            owned.append((sources, shard.owners, tuple(live.values()), True))
        for sources, owners, destinations, is_forwarded in owned:
            members = tuple(live[owner] for owner in owners if owner in live)
            if sources and members and all(owner in live or owner in down for owner in owners):
                yield _Dependency(ownership.pipeline, sources, members, destinations, is_forwarded)


def _list_clusters(members: Iterable[GatewayMember]) -> tuple[str, ...]:
    return tuple(sorted({item.cluster for item in members}))


def list_gateway_shards(state: State) -> tuple[GatewayShard, ...]:
    pipelines = state.specification.pipelines
    shares: dict[tuple[tuple[str, ...], tuple[str, ...], bool], dict[str, float]] = {}
    for item in _list_dependencies(state):
        replacements = _list_clusters([*item.owners, *item.candidates]) if item.candidates else ()
        key = _list_clusters(item.owners), replacements, item.is_forwarded
        values = pipelines[item.pipeline].graph.source_values
        share = float(np.sum(values[convert_bitmap(item.sources)]) / values.sum())
        shares.setdefault(key, dict.fromkeys(pipelines, 0.0))[item.pipeline] += share
    return tuple(
        GatewayShard(owners, tuple(values.values()), replacements, is_forwarded)
        for (owners, replacements, is_forwarded), values in sorted(shares.items())
    )


def list_planned_shards(
    state: State, specification: Specification, settings: PlacerSettings
) -> tuple[GatewayShard, ...]:
    """Return the shards of `state` with the pipelines of `specification`, or those of `gateway_clusters`."""
    names, shards = list(specification.pipelines), []
    for shard in list_gateway_shards(state):
        shares = dict(zip(state.specification.pipelines, shard.shares, strict=True))
        shards.append(replace(shard, shares=tuple(shares.get(name, 0.0) for name in names)))
    return create_equal_shards(settings.gateway_clusters, len(names)) or tuple(shards)


def compute_ingestion_losses(state: State) -> dict[str, float]:
    """Return, by pipeline, the expected share of the sources' value whose owning gateways are all down."""
    losses = np.zeros(len(state.specification.pipelines))
    for shard in list_gateway_shards(state):
        losses += compute_outage_probability(state.specification.inventory, shard.owners) * np.array(shard.shares)
    return dict(zip(state.specification.pipelines, losses.tolist(), strict=True))


def count_drained_sources(base: State, state: State) -> tuple[dict[str, int], dict[str, int]]:
    """For each gateway that starts to drain in `state`, count the sources that move, and those that cannot."""
    names = {item.name for item in state.epoch.gateways if item.is_draining}
    names -= {item.name for item in base.epoch.gateways if item.is_draining}
    moved: dict[str, int] = {}
    stranded: dict[str, int] = {}
    for item in _list_dependencies(state):
        if not all(candidate.is_draining for candidate in item.candidates):
            counts = moved
        elif all(owner.is_draining for owner in item.owners):
            counts = stranded
        else:  # a replica on another gateway carries them
            continue
        for name in names.intersection(owner.name for owner in item.owners):
            counts[name] = counts.get(name, 0) + len(item.sources)
    return dict(sorted(moved.items())), dict(sorted(stranded.items()))
