"""Derives an epoch's gateways from the previous epoch's. Performs no I/O and reads no clock."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind, Epoch
from ridethrough.model.epoch.connectors import ShardReport
from ridethrough.model.epoch.membership import GatewayMember

RETENTION_MS = 3_600_000  # for which a gateway that is down stays listed, and keeps its range of sources
MAX_DOWN_COUNT = 100  # a gateway that listens on port 0 has another name after each restart
MAX_NAMES_IN_CAUSE = 6


@dataclass(frozen=True)
class GatewayChange:
    failed: frozenset[int] = frozenset()
    reported: tuple[GatewayMember, ...] = ()  # the heartbeats of gateways that join, or whose entry is outdated
    may_move: bool = False  # whether shards also take a step towards their preferred owners
    shard_reports: Mapping[int, Mapping[int, ShardReport]] | None = (
        None  # by gateway and connector shard, for that step
    )


NO_GATEWAY_CHANGE = GatewayChange()


def mark_down(member: GatewayMember, now_ms: int) -> GatewayMember:
    return replace(member, incarnation=0, last_incarnation=member.incarnation, down_ms=now_ms, unreachable=())


def update_members(
    previous: Sequence[GatewayMember], change: GatewayChange, drained_clusters: Collection[str], now_ms: int
) -> list[GatewayMember]:
    """Return the gateways by name. One that joins replaces those that are down and have its name or HTTP address."""
    members = {item.name: mark_down(item, now_ms) if item.incarnation in change.failed else item for item in previous}
    for item in change.reported:
        holder = members.get(item.name)
        if item.incarnation not in change.failed and (holder is None or holder.incarnation in (0, item.incarnation)):
            others = (
                other for other in members.values() if other.incarnation or other.http_address != item.http_address
            )
            members = {other.name: other for other in others} | {item.name: replace(item, last_incarnation=0)}
    if all(item.is_leaving for item in members.values() if item.incarnation):  # no gateway could take their shards
        members = {name: mark_down(item, now_ms) if item.incarnation else item for name, item in members.items()}
    return [
        replace(item, is_draining=item.is_leaving or item.cluster in drained_clusters)
        for _, item in sorted(members.items())
    ]


def remove_expired(members: Sequence[GatewayMember], owners: Collection[int], now_ms: int) -> list[GatewayMember]:
    """Forget the gateways that are gone for good, except for `owners`, which a shard still names."""
    down = [item for item in members if not item.incarnation and item.last_incarnation not in owners]
    down.sort(key=lambda item: -item.down_ms)
    expired = {
        item.name for rank, item in enumerate(down) if rank >= MAX_DOWN_COUNT or now_ms >= item.down_ms + RETENTION_MS
    }
    return [item for item in members if item.name not in expired]


def append_changes(epoch: Epoch, previous: Epoch) -> str:
    """Return the cause of `epoch` with phrases such as `gateway failed: north, south`."""
    earlier, names = {item.name: item for item in previous.gateways}, dict[str, list[str]]()
    for item in epoch.gateways:
        before = earlier.pop(item.name, None)
        if item.incarnation != (before.incarnation if before else 0):
            event = "joined" if item.incarnation else "left" if item.is_leaving else "failed"
            names.setdefault(event, []).append(item.name)
        elif before and item.incarnation and item.is_leaving and not before.is_leaving:
            names.setdefault("leaving", []).append(item.name)
        elif before and not set(item.unreachable) <= set(before.unreachable):
            names.setdefault("cut off from a peer", []).append(item.name)
    if earlier:
        names["forgotten"] = list(earlier)
    phrases = [
        f"gateway {event}: {', '.join(items[:MAX_NAMES_IN_CAUSE])}{', ...' if items[MAX_NAMES_IN_CAUSE:] else ''}"
        for event, items in names.items()
    ]
    if epoch.cause != CauseKind.OWNERSHIP:
        return "; ".join([epoch.cause, *phrases])
    has_moved = any(shard.generation == epoch.number for item in epoch.ownerships for shard in item.shards)
    has_moved |= [item.owners for item in epoch.connector_shards] != [item.owners for item in previous.connector_shards]
    return "; ".join(phrases) or ("gateway shards moved" if has_moved else epoch.cause)
