"""An epoch's cause and history entry, and its encoding."""

import numpy as np
from msgspec.structs import replace

from ridethrough.model.arrays import BoolArray
from ridethrough.model.encoding import RUN_LENGTH_ENCODER
from ridethrough.model.epoch import UNASSIGNED, Epoch, decode_record
from ridethrough.model.inventory import Inventory
from ridethrough.model.reports.outage import name_clusters
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.moves import StoredHistoryEntry, pack_moves
from ridethrough.placer.epochs.recent_history import RequesterCipher, append_entry
from ridethrough.placer.epochs.state import State
from ridethrough.placer.epochs.verification import verify_epoch
from ridethrough.placer.gateways.members import append_changes
from ridethrough.placer.planning.fleet import Fleet, find_target_slots, list_machine_indices

MAX_NAMES_IN_CAUSE = 12


def _list_whole_clusters(epoch: Epoch, is_selected_slot: BoolArray) -> list[str]:
    is_whole = np.logical_and.reduceat(is_selected_slot, epoch.slot_offsets[:-1])
    return [epoch.cluster_names[cluster] for cluster in is_whole.nonzero()[0].tolist()]


def _find_unstarted_clusters(epoch: Epoch) -> set[str]:
    return set(_list_whole_clusters(epoch, epoch.get_address_table() == b""))


def list_down_clusters(epoch: Epoch) -> list[str]:
    unstarted = _find_unstarted_clusters(epoch)
    return [name for name in _list_whole_clusters(epoch, epoch.incarnations == 0) if name not in unstarted]


def list_added_clusters(epoch: Epoch, previous: Epoch | None) -> list[str]:
    started = set(previous.cluster_names) - _find_unstarted_clusters(previous) if previous else set()
    return sorted(set(epoch.cluster_names) - _find_unstarted_clusters(epoch) - started)


def list_drained_clusters(epoch: Epoch, inventory: Inventory) -> list[str]:
    is_drained = np.zeros(len(epoch.incarnations), dtype=np.bool_)
    for target in epoch.drained_targets:
        is_drained[find_target_slots(target, inventory, epoch)] = True
    return _list_whole_clusters(epoch, is_drained)


def describe_cause(base: State | None, fleet: Fleet, change: MembershipChange) -> str:
    """Append the affected domains and clusters, or the affected workers where the rest of a cluster is not."""
    if base is None or not (change.failed or change.joined):
        return str(change.cause)
    if change.evacuations:
        return f"{change.cause}: " + ", ".join(f"{item.target} ({item.symptom})" for item in change.evacuations)
    previous, is_kept = np.zeros_like(fleet.incarnations), fleet.slot_mapping != UNASSIGNED
    previous[fleet.slot_mapping[is_kept]] = base.epoch.incarnations[is_kept]
    is_changed = previous != fleet.incarnations
    has_unchanged = np.logical_or.reduceat(~is_changed & (previous > 0), fleet.slot_offsets[:-1])
    slots = is_changed.nonzero()[0]
    clusters = fleet.slot_clusters[slots]
    whole = set(clusters[~has_unchanged[clusters]].tolist())
    eligible = set(np.flatnonzero(~has_unchanged).tolist()) if change.failed else whole  # also those already down
    domains = base.domain_clusters if fleet.cluster_names == base.epoch.cluster_names else {}
    names = name_clusters(whole, eligible, fleet.cluster_names, domains)
    indices = list_machine_indices(fleet)
    for slot in slots[has_unchanged[clusters]].tolist():
        names.append(f"{fleet.cluster_names[fleet.slot_clusters[slot]]}/{indices[slot]}")
    omitted = f" and {len(names) - MAX_NAMES_IN_CAUSE} more" if len(names) > MAX_NAMES_IN_CAUSE else ""
    return f"{change.cause}: {', '.join(names[:MAX_NAMES_IN_CAUSE])}{omitted}"


def build_history_entry(base: State | None, state: State) -> StoredHistoryEntry:
    epoch = state.epoch
    moved_count, moved_within_cluster_count, packed_moves = pack_moves(base, state)
    return StoredHistoryEntry(
        epoch=epoch.number,
        digest=state.record.digest.hex(),
        previous_digest=epoch.previous_digest.hex(),
        cause=epoch.cause,
        detected_ms=epoch.detected_ms,
        committed_ms=epoch.created_ms,
        down_clusters=list_down_clusters(epoch),
        moved_count=moved_count,
        shed_count=state.shed_count,
        drained_clusters=list_drained_clusters(epoch, state.specification.inventory),
        added_clusters=list_added_clusters(epoch, base.epoch if base else None),
        moved_within_cluster_count=moved_within_cluster_count,
        packed_moves=packed_moves,
    )


def finish_state(
    base: State | None, draft: State, changes: tuple[AdminChange, ...] = (), cipher: RequesterCipher | None = None
) -> tuple[State, StoredHistoryEntry]:
    """Encode and verify the epoch of `draft`, which follows `base`. Its history entry lists `changes`."""
    cause = append_changes(draft.epoch, base.epoch) if base else draft.epoch.cause
    entry = replace(build_history_entry(base, draft), cause=cause, changes=changes)
    recent_history = append_entry(base.epoch.recent_history if base else (), entry, cipher)
    epoch = replace(draft.epoch, cause=cause, recent_history=recent_history)
    record = decode_record(RUN_LENGTH_ENCODER.encode(epoch), {}, draft.record)
    verify_epoch(record, draft.specification)
    return State(record, draft.specification), replace(entry, digest=record.digest.hex())
