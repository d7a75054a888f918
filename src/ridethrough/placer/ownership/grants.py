"""Computes a pipeline's owners and fences from a round's releases, claims and answers. Reads no clock."""

from collections.abc import Collection, Iterable, Sequence
from functools import reduce

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.epoch.membership import LEASE_MS
from ridethrough.model.epoch.owners import SHARDED_HTTP, Fence, InputKey, OwnerGroup, Ownership
from ridethrough.transport.messages import Claim

MAX_FENCE_COUNT = 256  # of a pipeline; more are replaced by one that implies them all
SILENT_ACCEPTANCE_MS = 2 * LEASE_MS  # until a silent gateway refuses: its lease, and as long again for the commit


def is_compatible(group: OwnerGroup, claim: Claim) -> bool:
    """Whether `claim` takes nothing from the owners of `group`."""
    return group.input == claim.input and (claim.input.is_shared or group.owners == (claim.owner,))


def list_group_owners(ownership: Ownership, group: OwnerGroup, sources: BitMap) -> Collection[int]:
    """Return the owners that may hold readings of those of `sources` that are in `group`."""
    if not (shared := group.sources & sources):
        return ()
    return group.owners or {
        owner for item in ownership.shards if item.sources.intersect(shared) for owner in item.owners
    }


def _merge_groups(groups: Iterable[OwnerGroup]) -> tuple[OwnerGroup, ...]:
    merged: dict[tuple[InputKey, tuple[int, ...], tuple[int, ...]], OwnerGroup] = {}
    for group in groups:
        if group.sources and (group.owners or group.input == SHARDED_HTTP):
            other = merged.get(key := (group.input, group.owners, group.shards), group)
            (sources := group.sources | other.sources).run_optimize()
            merged[key] = replace(group, sources=sources, max_lead_ms=max(group.max_lead_ms, other.max_lead_ms))
    return tuple(merged.values())


def _unite_fences(first: Fence, second: Fence) -> Fence:
    return Fence(
        first.sources | second.sources,
        max(first.closed_ns, second.closed_ns),
        max(first.start_ns, second.start_ns),
        max(first.unconfirmed_ns, second.unconfirmed_ns),
        first.input if first.input == second.input else None,
    )


def _merge_fences(fences: Iterable[Fence]) -> tuple[Fence, ...]:
    merged: dict[object, Fence] = {}
    for fence in fences:
        if fence.sources and (fence.closed_ns or fence.start_ns or fence.unconfirmed_ns):
            key = fence.closed_ns, fence.start_ns, fence.unconfirmed_ns, fence.input
            merged[key] = _unite_fences(merged.get(key, fence), fence)
    return tuple(merged.values()) if len(merged) <= MAX_FENCE_COUNT else (reduce(_unite_fences, merged.values()),)


class OwnershipDraft:
    """`ownership` is the result of the calls so far."""

    def __init__(
        self, ownership: Ownership, window_ms: int, wall_time: float, shards: Sequence[ConnectorShard] = ()
    ) -> None:
        self.ownership = ownership
        self._shards = shards
        self._now_ns = int(wall_time * 1e9)
        self._max_sealed_ns = self._now_ns + (MAX_LEAD_MS + window_ms) * 10**6  # a leaf refuses later windows

    def add_fences(self, fences: Iterable[Fence], sources: BitMap) -> None:
        """Record what an owner reports, as far as it concerns `sources`."""
        limit, reported = self._max_sealed_ns, []
        for fence in fences:
            closed_ns, start_ns = (min(max(time_ns, 0), limit) for time_ns in (fence.closed_ns, fence.start_ns))
            unconfirmed_ns = limit if fence.unconfirmed_ns else 0
            reported.append(Fence(fence.sources & sources, closed_ns, start_ns, unconfirmed_ns, fence.input))
        self._update(self.ownership.groups, reported)

    def fence_begun_windows(self, sources: BitMap) -> None:
        self._update(self.ownership.groups, [Fence(sources, 0, self._now_ns)])

    def release_sources(self, owner: int) -> None:
        groups = self.ownership.groups
        self._update(replace(item, owners=tuple(key for key in item.owners if key != owner)) for item in groups)

    def prune_replicas(self, dead: Collection[int]) -> None:
        """Remove the `dead` owners from each group that has another one."""
        self.replace_groups(
            replace(group, owners=tuple(owner for owner in group.owners if owner not in dead) or group.owners)
            for group in self.ownership.groups
        )

    def replace_groups(self, groups: Iterable[OwnerGroup]) -> None:
        """Adopt a successor of each group that has the same sources. An owner that it lacks counts as silent."""
        pairs = list(zip(self.ownership.groups, groups, strict=True))
        reduced = (old for old, new in pairs if not set(old.owners) <= set(new.owners))
        self._update((new for _, new in pairs), [self._create_silent_fence(group, group.sources) for group in reduced])

    def grant_claim(self, claim: Claim, silent: Collection[int]) -> None:
        """The `silent` owners have not answered. One that was a group's only owner loses all of that group."""
        groups, fences, remaining = [], [], claim.sources
        owners = () if claim.input == SHARDED_HTTP else (claim.owner,)
        for group in self.ownership.groups:
            taken = group.sources & claim.sources
            if is_compatible(group, claim):
                joined = tuple(sorted({*group.owners, *owners}))
                max_lead_ms = max(group.max_lead_ms, claim.max_lead_ms)
                groups += self._bind_shards(OwnerGroup(claim.input, taken, joined, max_lead_ms, group.shards), claim)
                remaining = remaining - taken
            elif any(owner in silent for owner in list_group_owners(self.ownership, group, taken)):
                taken = taken if group.input.is_shared else group.sources
                fences.append(self._create_silent_fence(group, taken))
            if not (group.owners or is_compatible(group, claim)):
                fences += [Fence(shard.sources & taken, 0, shard.start_ns) for shard in self.ownership.shards]
            groups.append(replace(group, sources=group.sources - taken))
        groups += self._bind_shards(OwnerGroup(claim.input, remaining, owners, claim.max_lead_ms), claim)
        self._update(groups, fences)

    def _bind_shards(self, group: OwnerGroup, claim: Claim) -> list[OwnerGroup]:
        """Split `group` by the shards that `claim` names. The claimant's other shards no longer carry those sources."""
        if not (group.sources and claim.shards and claim.input.is_redundant):
            return [group]
        own = {shard.id for shard in self._shards if claim.owner in shard.owners}
        parts, remainder = [], group.sources
        for key, sources in claim.shards.items():
            if remainder.intersect(sources):
                shards = tuple(sorted({key, *(other for other in group.shards if other not in own)}))
                parts.append(replace(group, sources=remainder & sources, shards=shards))
                remainder = remainder - sources
        return [*parts, replace(group, sources=remainder)]

    def _create_silent_fence(self, group: OwnerGroup, sources: BitMap) -> Fence:
        """An HTTP sender does not repeat what a gateway has acknowledged, unless it sends everything to each."""
        start_ns = self._now_ns + (SILENT_ACCEPTANCE_MS + group.max_lead_ms) * 10**6 if group.input.is_leased else 0
        return Fence(sources, 0, start_ns, self._max_sealed_ns, group.input)

    def _update(self, groups: Iterable[OwnerGroup], fences: Iterable[Fence] = ()) -> None:
        merged_fences = _merge_fences((*self.ownership.fences, *fences))
        self.ownership = replace(self.ownership, groups=_merge_groups(groups), fences=merged_fences)
