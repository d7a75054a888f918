"""The operators that an epoch moves or sheds, in the compact form that its history entry stores."""

import msgspec
import numpy as np
from msgspec.structs import asdict

from ridethrough.model.arrays import IndexArray
from ridethrough.model.encoding import decode_blob, encode_blob
from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.reports.status import HistoryEntry
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.fleet import list_machine_indices

MAX_LISTED_MOVES = 5000  # bounds an entry at about 50 kB, and the time that it adds to a repair


class StoredHistoryEntry(HistoryEntry, frozen=True):
    packed_moves: bytes | None = None  # None in an entry of an earlier release


class _Moves(msgspec.Struct, frozen=True, array_like=True):
    operators: dict[str, list[str]]  # by pipeline
    cluster_names: list[str]
    workers: IndexArray  # flattened rows of the previous cluster and worker index, and then the new ones


def _locate_slots(epoch: Epoch, slots: IndexArray, cluster_indices: dict[str, int]) -> list[IndexArray]:
    """Return the index in `cluster_indices` of each slot's cluster, or UNASSIGNED, and its index in that cluster."""
    mapping = [cluster_indices.setdefault(name, len(cluster_indices)) for name in epoch.cluster_names]
    clusters = epoch.find_clusters(slots)
    return [np.array([*mapping, UNASSIGNED])[clusters], list_machine_indices(epoch)[slots]]


def pack_moves(base: State | None, state: State) -> tuple[int, int, bytes]:
    """Return the number of operators that change worker, the number of those that keep their cluster, and the list."""
    base = base or state
    mapping, cluster_indices = state.specification.map_operators(base.specification), dict[str, int]()
    previous, copies = (
        _locate_slots(
            base.epoch, np.append(base.epoch.get_operator_slots(is_secondary), UNASSIGNED)[mapping], cluster_indices
        )
        for is_secondary in (False, True)
    )
    current = _locate_slots(state.epoch, state.epoch.operator_slots, cluster_indices)
    keeps_cluster = previous[0] == current[0]
    is_listed = (previous[0] != UNASSIGNED) & ~(keeps_cluster & (previous[1] == current[1]))
    is_listed &= ~np.equal(copies, current).all(axis=0) | (current[0] == UNASSIGNED)  # a copy runs there already
    is_moved, rows = is_listed & (current[0] != UNASSIGNED), np.flatnonzero(is_listed)[:MAX_LISTED_MOVES]
    operators = {}
    for deployment in state.epoch.deployments:
        start, stop = rows.searchsorted([deployment.operators.start, deployment.operators.stop])
        if start < stop:
            names = list(state.specification.pipelines[deployment.name].graph.operator_indices)
            operators[deployment.name] = [
                names[row] for row in (rows[start:stop] - deployment.operator_offset).tolist()
            ]
    workers = np.stack([*previous, *current], axis=1)[rows].astype(np.int32).ravel()
    moves = _Moves(operators, list(cluster_indices) if operators else [], workers)
    return int(is_moved.sum()), int((is_moved & keeps_cluster).sum()), encode_blob(moves)


def expand_entry(entry: StoredHistoryEntry, lists_moves: bool) -> HistoryEntry:
    fields = asdict(entry)
    if (blob := fields.pop("packed_moves")) is not None and lists_moves:
        moves = decode_blob(blob, _Moves)
        workers = [
            None if cluster == UNASSIGNED else f"{moves.cluster_names[cluster]}/{index}"
            for cluster, index in moves.workers.reshape(-1, 2).tolist()
        ]
        pairs = zip(workers[::2], workers[1::2], strict=True)
        names = (f"{pipeline}/{name}" for pipeline, operators in moves.operators.items() for name in operators)
        fields["moved"] = dict(zip(names, pairs, strict=True))
    return HistoryEntry(**fields)
