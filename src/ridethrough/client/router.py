"""Sends sealed source-windows to their leaves' workers, and replays them until their deadline. Performs no I/O.

A worker that gets many readings receives each window's prefix in advance, and only the suffix once it is sealed.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ridethrough.client.admission import AdmissionControl
from ridethrough.client.batches import BatchEncoder
from ridethrough.client.buffer import sort_stably
from ridethrough.client.segments import Prefix, SealedWindow
from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES, Batch, Ping, Pong
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool

MIN_PREFIX_READINGS = 8000  # for one worker; below it, a second message costs more than the readings in it
MAX_SOURCE_WINDOW_READINGS = 2_000_000  # a larger source-window would not fit a frame and counts as incomplete


@dataclass(slots=True)
class _Retained:
    content: SealedWindow | Prefix
    sources: IntArray
    is_valid: BoolArray  # whether the readings of each source may be sent
    receivers: IntArray  # the incarnation that has each source, or 0; one row for leaves and one for their standbys


class Router:
    """Source indices are the producer's own; `set_view` maps them to those of the current pipeline version."""

    def __init__(self, network: Network) -> None:
        self.links = LinkPool(network, self._handle_open, confirms_reconnections=True)
        self.min_prefix_readings = MIN_PREFIX_READINGS
        self.admission = AdmissionControl()
        self.ranks = np.zeros(0, dtype=np.int64)  # orders sources by destination, so that batches need no second copy
        self._retained: list[_Retained] = []
        self._unsent: list[_Retained] = []
        self._incarnations: dict[str, int] = {}  # by address, of the workers that were sent to
        self._prefix_addresses: set[str] = set()  # whose current link accepts prefixes
        self._view: PipelineView | None = None
        self._pipeline_indices = self._leaves = self.ranks
        self._ranked_slots: IndexArray | None = None  # the assignment for which `ranks` was computed

    def set_view(self, view: PipelineView, pipeline_indices: IntArray, wall_time: float) -> None:
        """Adopt an epoch. `pipeline_indices` is -1 for a source that the pipeline no longer has."""
        if self._view is None or self._view.layout is not view.layout:
            self._leaves, self._ranked_slots = view.layout.find_leaves(pipeline_indices).astype(np.int64), None
            if self._view is not None and self._view.layout.schema_digest != view.layout.schema_digest:
                for retained in self._retained:
                    retained.receivers[:] = 0
        self._view, self._pipeline_indices = view, pipeline_indices
        if len(self.ranks) != len(pipeline_indices):
            self.update_ranks(view)
        self._unsent = [
            retained
            for retained in self._retained
            if view.layout.is_window_awaited(retained.content.window, wall_time)  # a later replay would only use CPU
        ]

    def update_ranks(self, view: PipelineView) -> None:
        slots = view.record.epoch.operator_slots[view.deployment.operators]
        if self._ranked_slots is None or not np.array_equal(slots, self._ranked_slots):
            leaf_ranks = np.lexsort((view.layout.subtree_ranks, slots)).argsort()
            self._ranked_slots, self.ranks = slots, np.empty_like(self._leaves)
            self.ranks[sort_stably(leaf_ranks[self._leaves], len(slots))] = np.arange(len(self.ranks))

    def discard_windows(self, first_open_window: float) -> None:
        self._retained = [retained for retained in self._retained if retained.content.window >= first_open_window]
        self._unsent = [retained for retained in self._unsent if retained.content.window >= first_open_window]

    def record_pong(self, link: Link, pong: Pong) -> None:
        self.links.record_pong(link)
        if pong.accepts_prefixes and (address := self.links.get_address(link)):
            self._prefix_addresses.add(address)

    def handle_close(self, link: Link, now: float) -> None:
        self._prefix_addresses.discard(self.links.handle_close(link, now) or "")

    def add_prefix(self, prefix: Prefix) -> None:
        """Queue `prefix` for `send_windows`, unless a leaf of a user-defined kind needs whole source-windows."""
        if prefix.segment.readings.shape[1] == 1:
            self._retain_content(prefix, prefix.segment.sources, prefix.segment.lengths <= MAX_SOURCE_WINDOW_READINGS)

    def add_window(self, sealed: SealedWindow, view: PipelineView) -> int:
        """Queue `sealed` for `send_windows`. Return the number of its sources that are incomplete."""
        required = view.catalog.required_counts[self._pipeline_indices[sealed.sources]]
        counts = sealed.counts
        is_complete = (counts.min(axis=1) >= required) & (counts.sum(axis=1) <= MAX_SOURCE_WINDOW_READINGS)
        self._retain_content(sealed, sealed.sources, is_complete)
        return len(counts) - int(np.count_nonzero(is_complete))

    def send_windows(self, view: PipelineView, now: Instant) -> None:
        """Send each queued source to the workers that this epoch names and that do not have it yet."""
        unsent, self._unsent = self._unsent, []
        for retained in unsent:
            if view.layout.is_window_open(retained.content.window, now.wall):
                for replica, slots in enumerate(self._find_slots(retained.sources, view)):
                    for slot, batch in self._create_batches(retained, replica, slots, view):
                        self._send_batch(slot, batch, view, now.monotonic)

    def update_links(self, sources: IntArray, view: PipelineView, now: Instant) -> None:
        """Keep links to exactly the workers of `sources`, so that a window never waits for a connection."""
        epoch = view.record.epoch
        slots = np.unique(np.concatenate(self._find_slots(sources, view)))
        addresses = {epoch.get_address(slot) for slot in slots.tolist() if slot != UNASSIGNED}
        operators = self._leaves[sources] + view.deployment.operator_offset
        spares = [] if epoch.fallback_slots is None else np.unique(epoch.fallback_slots[operators]).tolist()
        self.links.set_spare_addresses(
            {epoch.get_address(slot) for slot in spares if slot != UNASSIGNED}, now.monotonic
        )
        self.links.set_addresses(addresses, now.monotonic)
        self._forget_receivers([address for address in self._incarnations if address not in addresses])
        self._prefix_addresses.intersection_update(map(self.links.get_address, self.links.list_links()))

    def _find_slots(self, sources: IntArray, view: PipelineView) -> list[IntArray]:
        epoch = view.record.epoch
        operators = self._leaves[sources] + view.deployment.operator_offset
        is_known = self._pipeline_indices[sources] >= 0
        assignments = [slots for slots in (epoch.operator_slots, epoch.standby_slots) if slots is not None]
        return [np.where(is_known, slots[operators], np.int64(UNASSIGNED)) for slots in assignments]

    def _retain_content(self, content: SealedWindow | Prefix, sources: IntArray, is_valid: BoolArray) -> None:
        retained = _Retained(content, sources, is_valid, np.zeros((2, len(sources)), dtype=np.int64))
        self._retained.append(retained)
        self._unsent.append(retained)

    def _create_batches(
        self, retained: _Retained, replica: int, slots: IntArray, view: PipelineView
    ) -> Iterator[tuple[int, Batch]]:
        """Yield the batches that the workers in `slots` lack, and record them as the receivers in row `replica`."""
        content, incarnations = retained.content, view.record.epoch.incarnations[slots]
        is_unsent = (slots != UNASSIGNED) & (incarnations != retained.receivers[replica])
        encoder = BatchEncoder(view, self._pipeline_indices[retained.sources], slots)
        if isinstance(content, Prefix):
            is_unsent &= retained.is_valid & content.is_unsealed
            is_unsent &= self._select_prefix_slots(slots[is_unsent], content.segment.lengths[is_unsent], view)[slots]
            yield from encoder.encode_prefixes(content, is_unsent)
        else:
            has_prefix = self._find_prefix_receivers(content, replica) == incarnations
            has_prefix &= is_unsent & retained.is_valid
            yield from encoder.encode_suffixes(content, has_prefix)
            is_whole = is_unsent & ~has_prefix
            is_admitted = self._admit_sources(content, is_whole & retained.is_valid, slots, view)
            yield from encoder.encode_windows(content, is_whole, is_admitted)
        np.copyto(retained.receivers[replica], incarnations, where=is_unsent)

    def _select_prefix_slots(self, slots: IntArray, lengths: IntArray, view: PipelineView) -> BoolArray:
        """Mark the workers that get a prefix. One with a budget does not, because admission selects sealed sources."""
        epoch = view.record.epoch
        is_selected: BoolArray = np.bincount(slots, lengths, len(epoch.incarnations)) >= self.min_prefix_readings
        for slot in is_selected.nonzero()[0].tolist():
            address = epoch.get_address(slot)
            is_selected[slot] = address in self._prefix_addresses and address not in self.admission.budgets
        return is_selected

    def _find_prefix_receivers(self, sealed: SealedWindow, replica: int) -> IntArray:
        for retained in self._retained:
            if retained.content is sealed.prefix:
                return np.append(retained.receivers[replica], 0)[sealed.prefix_rows]
        return np.zeros(len(sealed.sources), dtype=np.int64)

    def _admit_sources(
        self, sealed: SealedWindow, is_admitted: BoolArray, slots: IntArray, view: PipelineView
    ) -> BoolArray:
        """Return `is_admitted`, cleared for the sources that exceed their worker's budget."""
        row_bytes = 8 * view.layout.column_count
        for address in self.admission.budgets:
            rows = (is_admitted & np.isin(slots, view.record.epoch.find_address_slots(address))).nonzero()[0]
            values = view.catalog.source_values[self._pipeline_indices[sealed.sources[rows]]]
            sizes = sealed.counts[rows].sum(axis=1) * row_bytes
            is_admitted[rows] = self.admission.select_sources(address, sealed.window, sizes, values)
        return is_admitted

    def _send_batch(self, slot: int, batch: Batch, view: PipelineView, now: float) -> None:
        address = view.record.epoch.get_address(slot)
        self.links.add_address(address, now)
        self._incarnations[address] = view.record.epoch.incarnations.item(slot)
        self.links.send_monitored(address, batch, now)
        if len(batch.readings) >= MIN_ACKNOWLEDGED_BYTES:
            self.admission.record_batch(address, batch.window, len(batch.readings), view.layout.deadline_ms, now)

    def _handle_open(self, address: str, link: Link) -> None:
        """Replay to a reconnected worker: what was sent before may have been lost."""
        self._prefix_addresses.discard(address)
        if address in self._incarnations:
            self._forget_receivers([address])
            self._unsent = list(self._retained)
        else:
            link.send(Ping())  # a spare link must be known to accept prefixes before its first batch

    def _forget_receivers(self, addresses: list[str]) -> None:
        incarnations = [self._incarnations.pop(address) for address in addresses]
        for address in addresses:
            self.admission.remove_destination(address)
        for retained in self._retained if incarnations else ():
            retained.receivers[np.isin(retained.receivers, incarnations)] = 0
