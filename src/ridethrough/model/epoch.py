"""The epoch: one immutable assignment of every pipeline's operators to worker incarnations.

A *slot* is a machine's index in the fleet: `slot_offsets[cluster] + index`. An *incarnation* is the random positive
identifier of one worker process. Operator indices run through all deployments in order.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.encoding import compute_digest, decode_blob, make_decoder
from ridethrough.model.errors import RidethroughError
from ridethrough.model.layout import Layout

FORMAT_VERSION = 1
UNASSIGNED = -1
FAILURE_CAUSE = "failure"


class Deployment(msgspec.Struct, frozen=True):
    name: str
    pipeline_digest: bytes
    layout_digest: bytes
    catalog_digest: bytes
    operator_offset: int
    operator_count: int

    @property
    def operators(self) -> slice:
        return slice(self.operator_offset, self.operator_offset + self.operator_count)


class Epoch(msgspec.Struct, frozen=True, eq=False, kw_only=True):
    format_version: int = FORMAT_VERSION
    number: int
    previous_digest: bytes
    cause: str
    created_ms: int
    detected_ms: int | None  # when the failure that caused this epoch was detected
    inventory_digest: bytes
    deployments: tuple[Deployment, ...]
    drained_targets: tuple[str, ...]
    cluster_names: tuple[str, ...]
    capacities: IntArray  # live capacity of each cluster
    slot_offsets: IndexArray
    incarnations: IntArray  # of each slot; 0 if it is down
    addresses: bytes  # the last known HOST:PORT of each slot, padded with NUL to one width
    schedulable: BoolArray  # whether each slot is up and not drained
    relay_slots: IndexArray
    operator_slots: IndexArray  # UNASSIGNED if the operator is shed
    standby_slots: IndexArray | None = None
    planned_clusters: IndexArray | None = None  # with repair off or no worker left: where each operator returns
    checkpoint_slots: dict[int, int] = {}  # classifier to the slot that keeps a copy of its baseline
    lower_bound: float | None = None  # on the expected loss, if a full solve produced this epoch
    solve_seconds: float = 0.0
    # Where each operator moves if the main output's domain is lost, or UNASSIGNED. Its links are opened in advance.
    fallback_slots: IndexArray | None = None

    def get_address(self, slot: int) -> str:
        width = len(self.addresses) // len(self.incarnations)
        return self.addresses[slot * width : (slot + 1) * width].rstrip(b"\0").decode()

    def get_address_table(self) -> NDArray[np.bytes_]:
        return np.frombuffer(self.addresses, dtype=f"S{len(self.addresses) // len(self.incarnations)}")

    def find_deployment(self, name: str) -> Deployment | None:
        return next((deployment for deployment in self.deployments if deployment.name == name), None)

    def find_slot(self, incarnation: int) -> int | None:
        slots = (self.incarnations == incarnation).nonzero()[0]
        return int(slots[0]) if len(slots) else None

    def find_cluster(self, slot: int) -> int:
        return int(self.slot_offsets.searchsorted(slot, side="right")) - 1

    def find_clusters(self, slots: IndexArray) -> IntArray:
        """Return the cluster of each slot. UNASSIGNED maps to itself."""
        return self.slot_offsets.searchsorted(slots, side="right") - 1

    def get_cluster_slots(self, cluster: int) -> slice:
        return slice(int(self.slot_offsets[cluster]), int(self.slot_offsets[cluster + 1]))

    def apply_fallback(self) -> IndexArray:
        """Return `operator_slots` with the moves of `fallback_slots`."""
        fallback = self.operator_slots if self.fallback_slots is None else self.fallback_slots
        return np.where(fallback == UNASSIGNED, self.operator_slots, fallback)

    def list_relay_addresses(self, cluster_name: str) -> tuple[str, ...]:
        if cluster_name not in self.cluster_names:
            return ()
        cluster = self.cluster_names.index(cluster_name)
        start, stop = self.relay_slots.searchsorted(self.slot_offsets[cluster : cluster + 2])
        return tuple(self.get_address(slot) for slot in self.relay_slots[start:stop].tolist())

    @property
    def report_interval(self) -> float:
        """Seconds between a relay's reports. It grows with the fleet to limit each placer's message rate."""
        return min(max(len(self.relay_slots) / 2400, 0.025), 0.2)


_EPOCH_DECODER = make_decoder(Epoch)


@dataclass(frozen=True, eq=False)
class EpochRecord:
    """An epoch with its encoding and the layouts that it names, keyed by digest."""

    epoch: Epoch
    data: bytes
    digest: bytes
    layouts: dict[bytes, Layout]
    layout_blobs: dict[bytes, bytes]

    def get_demands(self) -> IntArray:
        demands = [self.layouts[deployment.layout_digest].demands for deployment in self.epoch.deployments]
        return np.concatenate([np.zeros(0, dtype=np.int64), *demands])

    def compute_slot_loads(self, slot_range: slice) -> IntArray:
        """Return the demand assigned to each slot of `slot_range`, standbys included."""
        demands = self.get_demands()
        loads = np.zeros(slot_range.stop - slot_range.start, dtype=np.int64)
        for slots in (self.epoch.operator_slots, self.epoch.standby_slots):
            if slots is not None:
                operators = ((slots >= slot_range.start) & (slots < slot_range.stop)).nonzero()[0]
                np.add.at(loads, slots[operators] - slot_range.start, demands[operators])
        return loads

    def compute_cluster_loads(self) -> IntArray:
        loads = self.compute_slot_loads(slice(0, len(self.epoch.incarnations)))
        return np.add.reduceat(loads, self.epoch.slot_offsets[:-1])


def decode_epoch(data: bytes) -> Epoch:
    epoch: Epoch = _EPOCH_DECODER.decode(data)
    if epoch.format_version != FORMAT_VERSION:
        raise RidethroughError(
            f"epoch {epoch.number} has format version {epoch.format_version}; this release reads {FORMAT_VERSION}"
        )
    return epoch


def decode_record(data: bytes, layout_blobs: dict[bytes, bytes], previous: EpochRecord | None) -> EpochRecord:
    """Decode an epoch. Each layout comes from `previous` or else from `layout_blobs`; KeyError if from neither."""
    epoch = decode_epoch(data)
    layouts, blobs = {}, {}
    for deployment in epoch.deployments:
        digest = deployment.layout_digest
        if previous is not None and digest in previous.layouts:
            layouts[digest], blobs[digest] = previous.layouts[digest], previous.layout_blobs[digest]
        else:
            layouts[digest], blobs[digest] = decode_blob(layout_blobs[digest], Layout), layout_blobs[digest]
    return EpochRecord(epoch, data, compute_digest(data), layouts, blobs)
