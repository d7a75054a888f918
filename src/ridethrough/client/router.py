"""Sends sealed source-windows to their leaves' workers, and replays them until their deadline. Performs no I/O."""

from dataclasses import dataclass

import numpy as np

from ridethrough.client.admission import AdmissionControl
from ridethrough.client.buffer import sort_stably
from ridethrough.client.sealer import SealedWindow
from ridethrough.model.arrays import IndexArray, IntArray, compute_offsets, find_run_starts, take_ranges
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES, Batch
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool

TARGET_BATCH_READINGS = 1_000_000
MAX_SOURCE_WINDOW_READINGS = 2_000_000  # a larger source-window would not fit a frame and counts as incomplete


@dataclass(slots=True)
class _Retained:
    sealed: SealedWindow
    offsets: IntArray  # of each source's readings
    receivers: IntArray  # the incarnation that has each source, or 0; one row for leaves and one for their standbys


class Router:
    """Source indices are the producer's own; `set_view` maps them to those of the current pipeline version."""

    def __init__(self, network: Network) -> None:
        self.links = LinkPool(network, self._handle_open, confirms_reconnections=True)
        self.admission = AdmissionControl()
        self.ranks = np.zeros(0, dtype=np.int64)  # orders sources by destination, so that batches need no second copy
        self._retained: list[_Retained] = []
        self._unsent: list[_Retained] = []
        self._incarnations: dict[str, int] = {}  # by address, of the workers that were sent to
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
            if view.layout.is_window_awaited(retained.sealed.window, wall_time)  # a later replay would only use CPU
        ]

    def update_ranks(self, view: PipelineView) -> None:
        slots = view.record.epoch.operator_slots[view.deployment.operators]
        if self._ranked_slots is None or not np.array_equal(slots, self._ranked_slots):
            leaf_ranks = np.lexsort((view.layout.subtree_ranks, slots)).argsort()
            self._ranked_slots, self.ranks = slots, np.empty_like(self._leaves)
            self.ranks[sort_stably(leaf_ranks[self._leaves], len(slots))] = np.arange(len(self.ranks))

    def discard_windows(self, first_open_window: float) -> None:
        self._retained = [retained for retained in self._retained if retained.sealed.window >= first_open_window]
        self._unsent = [retained for retained in self._unsent if retained.sealed.window >= first_open_window]

    def add_window(self, sealed: SealedWindow, view: PipelineView) -> int:
        """Queue `sealed` for `send_windows`. Return the number of its sources that are incomplete."""
        lengths = sealed.counts.sum(axis=1)
        required = view.catalog.required_counts[self._pipeline_indices[sealed.sources]]
        is_complete = (sealed.counts.min(axis=1) >= required) & (lengths <= MAX_SOURCE_WINDOW_READINGS)
        if not is_complete.all():
            readings = sealed.readings[is_complete.repeat(lengths)]
            sealed = sealed._replace(counts=sealed.counts * is_complete[:, None], readings=readings)
        receivers = np.zeros((2, len(lengths)), dtype=np.int64)
        retained = _Retained(sealed, compute_offsets(lengths * is_complete), receivers)
        self._retained.append(retained)
        self._unsent.append(retained)
        return len(lengths) - int(is_complete.sum())

    def send_windows(self, view: PipelineView, now: Instant) -> None:
        """Send each queued source to the workers that this epoch names and that do not have it yet."""
        unsent, self._unsent = self._unsent, []
        epoch = view.record.epoch
        for retained in unsent:
            if view.layout.is_window_open(retained.sealed.window, now.wall):
                all_slots = self._find_slots(retained.sealed.sources, view)
                for slots, receivers in zip(all_slots, retained.receivers, strict=False):
                    rows = ((slots != UNASSIGNED) & (epoch.incarnations[slots] != receivers)).nonzero()[0]
                    if len(rows):
                        self._send_rows(retained, rows, slots[rows], receivers, view, now)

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

    def _find_slots(self, sources: IntArray, view: PipelineView) -> list[IntArray]:
        epoch = view.record.epoch
        operators = self._leaves[sources] + view.deployment.operator_offset
        is_known = self._pipeline_indices[sources] >= 0
        assignments = [slots for slots in (epoch.operator_slots, epoch.standby_slots) if slots is not None]
        return [np.where(is_known, slots[operators], np.int64(UNASSIGNED)) for slots in assignments]

    def _send_rows(
        self,
        retained: _Retained,
        rows: IntArray,
        slots: IntArray,
        receivers: IntArray,
        view: PipelineView,
        now: Instant,
    ) -> None:
        window, sources, counts, readings = retained.sealed
        offsets, row_bytes = retained.offsets, 8 * readings.shape[1]
        if self.admission.budgets or len(rows) < len(sources) or (slots[1:] < slots[:-1]).any():
            order = slots.argsort(kind="stable")
            rows, slots = rows[order], slots[order]
            lengths = offsets[rows + 1] - offsets[rows]
            sources, counts = sources[rows], counts[rows]
            for address in self.admission.budgets:
                limited = np.isin(slots, view.record.epoch.find_address_slots(address)).nonzero()[0]
                values = view.catalog.source_values[self._pipeline_indices[sources[limited]]]
                refused = limited[~self.admission.select_sources(address, window, lengths[limited] * row_bytes, values)]
                lengths[refused] = counts[refused] = 0  # the result reports them as incomplete
            readings = take_ranges(readings, offsets[rows], lengths)
            offsets = compute_offsets(lengths)
        indices = self._pipeline_indices[sources]
        below_rate = (counts.min(axis=1) < view.catalog.declared_counts[indices]).tobytes()
        index_bytes, count_bytes = indices.astype("<i4").tobytes(), counts.astype("<i4").tobytes()
        reading_bytes = readings.reshape(-1).view(np.uint8).data
        count_width = 4 * counts.shape[1]
        # Both terms are non-decreasing, so a batch ends at a new destination or at the size target.
        bounds = np.append(find_run_starts(slots + offsets[:-1] // TARGET_BATCH_READINGS), len(slots))
        row_bounds, byte_bounds = bounds.tolist(), (offsets[bounds] * row_bytes).tolist()
        epoch = view.record.epoch
        receivers[rows] = epoch.incarnations[slots]
        for index, slot in enumerate(slots[bounds[:-1]].tolist()):
            start, stop = row_bounds[index], row_bounds[index + 1]
            batch = Batch(
                view.layout.schema_digest,
                window,
                index_bytes[4 * start : 4 * stop],
                count_bytes[count_width * start : count_width * stop],
                below_rate[start:stop],
                reading_bytes[byte_bounds[index] : byte_bounds[index + 1]],
            )
            address = epoch.get_address(slot)
            self.links.add_address(address, now.monotonic)
            self._incarnations[address] = epoch.incarnations.item(slot)
            self.links.send_monitored(address, batch, now.monotonic)
            if len(batch.readings) >= MIN_ACKNOWLEDGED_BYTES:
                self.admission.record_batch(
                    address, window, len(batch.readings), view.layout.deadline_ms, now.monotonic
                )

    def _handle_open(self, address: str, link: Link) -> None:
        """Replay to a reconnected worker: what was sent before may have been lost."""
        if address in self._incarnations:
            self._forget_receivers([address])
            self._unsent = list(self._retained)

    def _forget_receivers(self, addresses: list[str]) -> None:
        incarnations = [self._incarnations.pop(address) for address in addresses]
        for address in addresses:
            self.admission.remove_destination(address)
        for retained in self._retained if incarnations else ():
            retained.receivers[np.isin(retained.receivers, incarnations)] = 0
