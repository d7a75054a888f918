"""Which sources depend on which member gateways in an epoch, for the what-if table and for drains."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.data.result import convert_bitmap
from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.placer.epochs.state import State
from ridethrough.solver.analysis.gateways import GatewayShard


class _Dependency(NamedTuple):
    pipeline: str
    sources: BitMap
    owners: tuple[GatewayMember, ...]  # those that are up
    is_movable: bool  # an HTTP shard, and not an input that is pinned to its gateways


def _list_dependencies(epoch: Epoch) -> Iterator[_Dependency]:
    """Until a pipeline's first claim, all of its sources are taken to arrive over HTTP."""
    live = {item.incarnation: item for item in epoch.gateways if item.incarnation}
    down = {item.last_incarnation for item in epoch.gateways}
    for ownership in epoch.ownerships:
        forwarded = BitMap().union(BitMap(), *(group.sources for group in ownership.groups if not group.owners))
        owned = [(group.sources, group.owners, False) for group in ownership.groups]
        for shard in ownership.shards:
            owned.append((shard.sources & forwarded if ownership.groups else shard.sources, shard.owners, True))
        for sources, owners, is_movable in owned:
            members = tuple(live[owner] for owner in owners if owner in live)
            if sources and members and all(owner in live or owner in down for owner in owners):
                yield _Dependency(ownership.pipeline, sources, members, is_movable)


def list_gateway_shards(state: State) -> tuple[GatewayShard, ...]:
    pipelines = state.specification.pipelines
    clusters = tuple(sorted({item.cluster for item in state.epoch.gateways if item.incarnation}))
    shares: dict[tuple[tuple[str, ...], bool], dict[str, float]] = {}
    for item in _list_dependencies(state.epoch):
        key = tuple(sorted({owner.cluster for owner in item.owners})), item.is_movable
        values = pipelines[item.pipeline].graph.source_values
        share = float(np.sum(values[convert_bitmap(item.sources)]) / values.sum())
        shares.setdefault(key, dict.fromkeys(pipelines, 0.0))[item.pipeline] += share
    return tuple(
        GatewayShard(owners, tuple(values.values()), clusters if is_movable else ())
        for (owners, is_movable), values in sorted(shares.items())
    )


def count_drained_sources(previous: Epoch, epoch: Epoch) -> tuple[dict[str, int], dict[str, int]]:
    """For each gateway that starts to drain in `epoch`, count the sources that move, and those that cannot."""
    names = {item.name for item in epoch.gateways if item.is_draining}
    names -= {item.name for item in previous.gateways if item.is_draining}
    has_destination = any(item.incarnation and not item.is_draining for item in epoch.gateways)
    moved: dict[str, int] = {}
    stranded: dict[str, int] = {}
    for item in _list_dependencies(epoch):
        if item.is_movable and has_destination:
            counts = moved
        elif all(owner.is_draining for owner in item.owners):
            counts = stranded
        else:  # a replica on another gateway carries them
            continue
        for name in names.intersection(owner.name for owner in item.owners):
            counts[name] = counts.get(name, 0) + len(item.sources)
    return dict(sorted(moved.items())), dict(sorted(stranded.items()))
