"""Carries the sources' owners from each epoch into the next. Runs outside the event loop, except in a repair."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.owners import SHARDED_HTTP, Fence, Ownership
from ridethrough.model.pipeline import Pipeline
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.connector_division import divide_connectors
from ridethrough.placer.gateways.planning import plan_gateways
from ridethrough.placer.gateways.rates import get_source_table
from ridethrough.placer.ownership.grants import OwnershipDraft
from ridethrough.placer.ownership.shard_groups import follow_shards


class SourceMapper:
    """Converts source indices from the catalogs of `previous` to those of `current`, by name."""

    def __init__(self, previous: Specification, current: Specification) -> None:
        self._previous, self._current = previous.pipelines, current.pipelines
        self._indices: dict[str, IntArray] = {}

    def has_changed(self, pipeline: str) -> bool:
        return self._previous[pipeline].catalog_blob.digest != self._current[pipeline].catalog_blob.digest

    def map_sources(self, pipeline: str, sources: BitMap) -> BitMap:
        """Omit the sources that an update has removed. Both specifications must have `pipeline`."""
        if not self.has_changed(pipeline):
            return sources
        if pipeline not in self._indices:
            indices = {
                name: index for index, name in enumerate(get_source_table(self._current[pipeline]).decode_names())
            }
            names = get_source_table(self._previous[pipeline]).decode_names()
            self._indices[pipeline] = np.array([indices.get(name, -1) for name in names], np.int64)
        mapped = self._indices[pipeline][convert_bitmap(sources)]
        return BitMap(convert_sources(mapped[mapped >= 0]))


def _remap_ownership(ownership: Ownership, mapper: SourceMapper, number: int) -> Ownership:
    if not mapper.has_changed(name := ownership.pipeline):
        return ownership
    groups = (replace(group, sources=mapper.map_sources(name, group.sources)) for group in ownership.groups)
    fences = (replace(fence, sources=mapper.map_sources(name, fence.sources)) for fence in ownership.fences)
    return replace(
        ownership,
        groups=tuple(group for group in groups if group.sources),
        fences=tuple(fence for fence in fences if fence.sources),
        generation=number,
    )


def remove_expired_fences(fences: Iterable[Fence], pipeline: Pipeline, wall_time: float) -> tuple[Fence, ...]:
    expiry_ns = int(wall_time * 1e9) - (pipeline.window_ms + pipeline.deadline_ms) * 10**6
    return tuple(fence for fence in fences if max(fence.closed_ns, fence.start_ns, fence.unconfirmed_ns) > expiry_ns)


def build_ownership_fields(
    previous: State | None,
    specification: Specification,
    change: MembershipChange,
    number: int,
    wall_time: float,
    updated: Mapping[str, Ownership],
) -> dict[str, Any]:
    """Return the gateways' and owners' fields of epoch `number`. `updated` has the pipelines' new groups and fences."""
    if previous is None:
        return {}
    mapper, ownerships = SourceMapper(previous.specification, specification), {}
    now_ms, is_restore = int(wall_time * 1000), change.cause is CauseKind.RESTORE
    shards = previous_shards = previous.epoch.connector_shards
    if (connectors := specification.connectors).digest != previous.epoch.connector_digest:
        shards = divide_connectors(connectors, specification.pipelines, previous.specification.connectors, shards)
    plan = plan_gateways(
        previous.epoch, specification, change.gateways, number, now_ms, mapper.map_sources, is_restore, shards
    )
    for name, version in specification.pipelines.items():
        ownership = previous.epoch.find_ownership(name)
        if name in updated:
            ownership = replace(ownership, groups=updated[name].groups, fences=updated[name].fences, generation=number)
        elif ownership.generation:
            ownership = _remap_ownership(ownership, mapper, number)
        if ownership.shards != plan.shards[name] and any(group.input == SHARDED_HTTP for group in ownership.groups):
            ownership = replace(ownership, generation=number)  # a fence round must ask the new owners
        groups = follow_shards(ownership.groups, previous_shards, plan.connector_shards, shards is previous_shards)
        if groups != [*ownership.groups]:
            draft = OwnershipDraft(ownership, version.graph.pipeline.window_ms, wall_time)
            draft.replace_groups(groups)
            ownership = replace(draft.ownership, generation=number)
        ownerships[name] = replace(
            ownership,
            fences=remove_expired_fences(ownership.fences, version.graph.pipeline, wall_time),
            shards=plan.shards[name],
        )
    return {
        "gateways": plan.gateways,
        "connector_digest": connectors.digest,
        "connector_shards": plan.connector_shards,
        "undeployed_shards": plan.undeployed_shards,
        "ownerships": tuple(item for item in ownerships.values() if item.generation or item.shards),
    }
