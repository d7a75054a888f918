"""Makes the owners of a connector shard the owners of its sources, so that a shard's move needs no claim."""

from collections.abc import Sequence

from msgspec.structs import replace

from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.epoch.owners import OwnerGroup


def follow_shards(
    groups: Sequence[OwnerGroup],
    previous: Sequence[ConnectorShard],
    current: Sequence[ConnectorShard],
    has_same_document: bool,
) -> list[OwnerGroup]:
    """Return each group with its shards' `current` owners in place of the `previous` ones.

    It keeps its other owners, which have a pinned input, and all of them once no shard has an owner.
    """
    before, after = ({shard.id: shard.owners for shard in shards} for shards in (previous, current))
    merged = (shard for shard in previous if has_same_document and shard.id not in after)
    successors = {old.id: new.id for old in merged for new in current if old.connectors.issubset(new.connectors)}

    def update_group(group: OwnerGroup) -> OwnerGroup:
        shards = sorted({successors.get(key, key) for key in group.shards} & after.keys())
        owners = {owner for key in shards for owner in after[key]}
        former = {owner for key in group.shards for owner in before.get(key, ())} if owners else set()
        owners |= set(group.owners) - former
        return replace(group, owners=tuple(sorted(owners)), shards=tuple(shards))

    return [update_group(group) if group.shards else group for group in groups]
