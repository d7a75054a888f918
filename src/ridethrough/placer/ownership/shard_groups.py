"""Makes the owners of a connector shard the owners of its sources, so that a shard's move needs no claim."""

from collections.abc import Sequence

from msgspec.structs import replace

from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.epoch.owners import OwnerGroup


def follow_shards(
    groups: Sequence[OwnerGroup], previous: Sequence[ConnectorShard], current: Sequence[ConnectorShard]
) -> list[OwnerGroup]:
    """Return each group with its shards' `current` owners in place of the `previous` ones.

    It keeps its other owners, which have a pinned input, and all of them once no shard has an owner.
    """
    before, after = ({shard.id: shard.owners for shard in shards} for shards in (previous, current))

    def update_group(group: OwnerGroup) -> OwnerGroup:
        owners = {owner for key in group.shards for owner in after.get(key, ())}
        former = {owner for key in group.shards for owner in before.get(key, ())} if owners else set()
        owners |= set(group.owners) - former
        return replace(group, owners=tuple(sorted(owners)), shards=tuple(key for key in group.shards if key in after))

    return [update_group(group) if group.shards else group for group in groups]
