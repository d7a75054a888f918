"""Builds an epoch that changes only owners and gateways. It needs no solver."""

from collections.abc import Mapping

from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind, EpochRecord
from ridethrough.model.epoch.owners import Ownership
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.moves import StoredHistoryEntry
from ridethrough.placer.epochs.state import State
from ridethrough.placer.ownership.transition import build_ownership_fields
from ridethrough.placer.planning.history import finish_state


def build_ownership_state(
    base: State, change: MembershipChange, updated: Mapping[str, Ownership], number: int, wall_time: float
) -> tuple[State, StoredHistoryEntry]:
    """Return the verified successor of `base`, and its history entry. A standby epoch takes `number`."""
    number += base.epoch.secondary_slots is not None
    epoch = replace(
        base.epoch,
        number=number,
        previous_digest=base.record.digest,
        cause=f"{CauseKind.OWNERSHIP}: {', '.join(updated)}" if updated else str(CauseKind.OWNERSHIP),
        cause_kind=CauseKind.OWNERSHIP,
        created_ms=int(wall_time * 1000),
        detected_ms=change.detected_ms,
        solve_seconds=0.0,
        inherited_placement=base.epoch.placement,
        inherited_digest=base.record.placement_digest,
        **build_ownership_fields(base, base.specification, change, number, wall_time, updated),
    )
    draft = EpochRecord(epoch, b"", b"", base.record.graphs, base.record.graph_blobs)
    return finish_state(base, base.replace_record(draft))
