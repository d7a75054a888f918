"""Classifier baselines on a worker: the ones that it uses, and copies that it keeps for other workers."""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from ridethrough.model.epoch import FAILURE_CAUSE, UNASSIGNED, EpochRecord
from ridethrough.model.layout import Layout
from ridethrough.operators.anomaly import Classifier
from ridethrough.transport.messages import ACTIVATION_PERIOD, Checkpoint

CHECKPOINT_RETENTION = 30.0  # seconds after its window's deadline; an older baseline would raise false alerts
# A larger baseline is copied less often: megabytes per window delay the partials and pings on the same link.
CHECKPOINT_BYTES_PER_WINDOW = 1 << 20
MAX_CHECKPOINT_INTERVAL_MS = 10_000
# Classifiers tend to move to the root's cluster together. After a failure, their large baselines are transferred once
# the replay is over, and one after another, so that they do not fill that cluster's uplink.
LARGE_TRANSFER_SPACING = 0.25
TRANSFER_PHASE_COUNT = 3

_Key = tuple[bytes, str]  # schema digest and operator name


def _list_assigned_specs(record: EpochRecord) -> Iterator[tuple[_Key, int, int]]:
    """Yield the key, index and slot of each running operator that is not an aggregate."""
    for deployment in record.epoch.deployments:
        layout = record.layouts[deployment.layout_digest]
        for index, spec in layout.specs.items():
            if (slot := record.epoch.operator_slots.item(deployment.operator_offset + index)) != UNASSIGNED:
                yield (layout.schema_digest, spec.name), index, slot


class BaselineStore:
    def __init__(self) -> None:
        self._classifiers: dict[_Key, Classifier] = {}
        # A checkpoint that was taken here has no state, which would duplicate the classifier's memory.
        self._checkpoints: dict[_Key, Checkpoint] = {}
        self._state_sizes: dict[_Key, int] = {}
        self._receivers: dict[_Key, int] = {}  # the incarnation to which a large checkpoint was last transferred
        self._transfers: dict[_Key, tuple[float, int, str]] = {}  # the due time, and the receiver and its address

    def get_classifier(self, layout: Layout, operator_name: str) -> Classifier:
        key = (layout.schema_digest, operator_name)
        if key not in self._classifiers:
            self._classifiers[key] = Classifier(len(layout.metrics))
        classifier, checkpoint = self._classifiers[key], self._checkpoints.get(key)
        if checkpoint is not None:
            classifier.restore_state(checkpoint.window, checkpoint.window_count, checkpoint.state)
        return classifier

    def is_checkpoint_due(self, layout: Layout, operator_name: str, window: int) -> bool:
        key = (layout.schema_digest, operator_name)
        previous = self._checkpoints.get(key)
        if previous is None:
            return True
        age = window - previous.window
        is_overdue = age * layout.window_ms >= MAX_CHECKPOINT_INTERVAL_MS
        return is_overdue or age * CHECKPOINT_BYTES_PER_WINDOW >= self._state_sizes[key]

    def create_checkpoint(self, layout: Layout, operator_name: str, incarnation: int) -> Checkpoint:
        classifier = self.get_classifier(layout, operator_name)
        expiry = layout.get_deadline(classifier.window + 2) + CHECKPOINT_RETENTION
        checkpoint = Checkpoint(
            layout.schema_digest,
            operator_name,
            incarnation,
            classifier.window,
            classifier.window_count,
            expiry,
            classifier.encode_state(),
        )
        self.store_checkpoint(checkpoint, keeps_state=False)
        return checkpoint

    def store_checkpoint(self, checkpoint: Checkpoint, keeps_state: bool = True) -> None:
        key = (checkpoint.schema_digest, checkpoint.operator_name)
        if key not in self._checkpoints or self._checkpoints[key].window_count < checkpoint.window_count:
            self._checkpoints[key] = checkpoint if keeps_state else replace(checkpoint, state=b"")
            self._state_sizes[key] = len(checkpoint.state)

    def schedule_transfers(self, record: EpochRecord, incarnation: int, now: float) -> None:
        """Schedule each held checkpoint whose classifier has moved since it was taken. `incarnation` is this worker's.

        A large checkpoint is sent once to each receiver, and only by the worker that took it if that one is up.
        """
        epoch, previous, self._transfers = record.epoch, self._transfers, {}
        for key, index, slot in _list_assigned_specs(record) if self._checkpoints else ():
            checkpoint, receiver, due_time = self._checkpoints.get(key), epoch.incarnations.item(slot), now
            if checkpoint is None or receiver in (incarnation, checkpoint.incarnation, self._receivers.get(key)):
                continue
            if self._state_sizes[key] > CHECKPOINT_BYTES_PER_WINDOW:
                is_author_up = epoch.find_slot(checkpoint.incarnation) is not None
                if is_author_up and checkpoint.incarnation != incarnation:
                    continue
                if not is_author_up and epoch.cause.startswith(FAILURE_CAUSE):
                    due_time += ACTIVATION_PERIOD + index % TRANSFER_PHASE_COUNT * LARGE_TRANSFER_SPACING
            if key in previous:  # further epochs must not postpone it
                due_time = min(due_time, previous[key][0])
            self._transfers[key] = (due_time, receiver, epoch.get_address(slot))

    @property
    def next_transfer_time(self) -> float:
        return min(self._transfers.values())[0] if self._transfers else math.inf

    def collect_transfers(self, now: float) -> list[tuple[str, Checkpoint]]:
        """Remove and return the transfers that are due, each with its receiver's address."""
        transfers = []
        for key in [key for key, (due_time, _, _) in self._transfers.items() if due_time <= now]:
            _, receiver, address = self._transfers.pop(key)
            if checkpoint := self._checkpoints.get(key):
                if not checkpoint.state and (classifier := self._classifiers.get(key)):
                    checkpoint = replace(
                        checkpoint,
                        window=classifier.window,
                        window_count=classifier.window_count,
                        state=classifier.encode_state(),
                    )
                transfers.append((address, checkpoint))
                if len(checkpoint.state) > CHECKPOINT_BYTES_PER_WINDOW:
                    self._receivers[key] = receiver
        return transfers

    def remove_expired(self, wall_time: float) -> None:
        if self._checkpoints or self._classifiers:
            self._checkpoints = {key: value for key, value in self._checkpoints.items() if value.expiry > wall_time}
            self._classifiers = {key: value for key, value in self._classifiers.items() if key in self._checkpoints}
            self._state_sizes = {key: self._state_sizes[key] for key in self._checkpoints}
            self._receivers = {key: value for key, value in self._receivers.items() if key in self._checkpoints}
