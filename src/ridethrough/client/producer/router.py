"""Sends sealed source-windows to their leaves' workers, and replays them when a leaf moves. Performs no I/O.

A worker gets each source-window once, as moments, when the `OutputGate` permits. Raw readings are added for a leaf of
a user-defined kind. They wait while their worker has too many bytes unacknowledged, and those with the most value per
byte go first. If their previous worker is still up and has them, they are replayed one window at a time, while the new
workers have acknowledged everything else.
"""

import math
from collections import deque
from functools import partial
from itertools import pairwise

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.producer.gate import OutputGate
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.client.producer.receivers import find_receivers
from ridethrough.client.producer.retention import DeliveryCheck, RetainedWindow, SentBatch
from ridethrough.client.producer.sealer import SealedWindow
from ridethrough.model.arrays import NO_INDICES, BoolArray, IntArray, compute_offsets, find_run_starts, take_ranges
from ridethrough.model.data.result import PipelineView, convert_bitmap, convert_sources
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.operators.moments import (
    HAS_RAW,
    INCOMPLETE,
    PARTIAL,
    SourceRows,
)
from ridethrough.transport.batches import BYTES_PER_READING, MIN_PACKED_BYTES, encode_raw_readings, pack_rows
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.delivery.pacing import WindowPacer
from ridethrough.transport.messages import Batch, RawReadings
from ridethrough.transport.node import Instant

TARGET_BATCH_BYTES = 512 << 10
MAX_UNACKNOWLEDGED_BYTES = 8 << 20  # to one worker
RETRY_INTERVAL = 0.01  # for raw readings that wait
RAW_RETENTION = 10.0  # seconds for which readings that no leaf needs are kept for an update that adds such a leaf
_HASH_MULTIPLIER = 0x5851F42D4C957F2D


class Router:
    """Source indices are the producer's own; `set_view` maps them to those of the current pipeline version."""

    _view: PipelineView

    def __init__(self, endpoint: Endpoint, gate: OutputGate, incarnation: int, owner: int) -> None:
        self._endpoint = endpoint
        self._gate = gate
        self._incarnation, self._owner = incarnation, owner
        self._schema_digest = b""
        self._pipeline_indices = self._route_digests = NO_INDICES
        self._retained: list[RetainedWindow] = []
        self._send_times: dict[RetainedWindow, float] = {}
        self.replay_pacer = WindowPacer()
        self._idle_replays: deque[RetainedWindow] = deque()  # that wait for `_replay_incarnations`
        self._replay_incarnations: set[int] = set()
        self._last_windows: dict[str, int] = {}  # the newest that was sent to each worker of an observed source

    def create_delivery_check(self, now: Instant) -> DeliveryCheck:
        """Follow the retained windows whose results subscribers still wait for."""
        graph = self._view.graph
        return DeliveryCheck(item for item in self._retained if graph.is_window_awaited(item.sealed.window, now.wall))

    def set_view(self, view: PipelineView, pipeline_indices: IntArray, now: Instant) -> None:
        """Adopt an epoch. `pipeline_indices` is -1 for a source that the pipeline no longer has."""
        owned = view.record.epoch.find_ownership(view.deployment.name).find_sources(self._owner)
        is_owned = np.zeros(view.graph.source_count + 1, dtype=np.bool_)  # the last element serves the index -1
        is_owned[convert_bitmap(owned)] = True
        self._gate.set_owned(is_owned[pipeline_indices])
        if self._schema_digest and view.record.placement_digest == self._view.record.placement_digest:
            self._view = view
            return
        is_same_schema, self._schema_digest = (
            self._schema_digest == view.graph.schema_digest,
            view.graph.schema_digest,
        )
        self._view, self._pipeline_indices = view, pipeline_indices
        previous_digests = extend_array(self._route_digests, len(pipeline_indices))
        self._route_digests = self._compute_route_digests()
        is_moved = (self._route_digests != previous_digests) | (not is_same_schema)
        moved = np.flatnonzero(is_moved)
        self.replay_pacer, self._idle_replays = WindowPacer(), deque()
        _, leaves, slots = self._find_receivers(pipeline_indices[moved])
        raw_incarnations = view.record.epoch.incarnations[slots[view.graph.needs_raw_readings[leaves]]]
        self._replay_incarnations = self._replay_incarnations.union(raw_incarnations.tolist())
        for retained in self._retained:
            slots = retained.sent_keys // (2 * len(retained.sealed.rows))
            incarnations = view.record.epoch.incarnations.take(slots, mode="clip")
            is_current = (incarnations == retained.sent_incarnations) & is_same_schema
            if retained.is_routed and is_current.all() and not is_moved[retained.sealed.rows["source"]].any():
                continue
            retained.sent_keys, retained.sent_incarnations = retained.sent_keys[is_current], incarnations[is_current]
            window, replay = retained.sealed.window, partial(self._schedule_window, retained)
            if view.graph.is_window_awaited(window, now.wall):
                retained.is_routed = False
                is_optional = is_current.all() and retained.was_received.all() and not retained.unacknowledged
                if is_optional and self._replay_incarnations:
                    self._idle_replays.append(retained)
                    continue
                retained.unacknowledged = {
                    batch for batch in retained.unacknowledged if batch.incarnation in retained.sent_incarnations
                }
                if not self.replay_pacer.defer_task(view.graph, window, replay, now):
                    replay(now)

    def add_window(self, sealed: SealedWindow, now: Instant) -> None:
        self._retained.append(RetainedWindow(sealed, self._schema_digest, now.monotonic))
        self._schedule_window(self._retained[-1], now)

    def reorder_metrics(self, order: IntArray) -> None:
        for retained in self._retained:
            retained.sealed = retained.sealed.reorder_metrics(order)

    def invalidate_rows(self, sources: IntArray, until_ns: int) -> None:
        """Send the rows of `sources` as incomplete from now on, if their windows start before `until_ns`."""
        for retained in self._retained:
            if retained.sealed.window * self._view.graph.window_ms * 10**6 < until_ns:
                rows = retained.sealed.rows
                rows["flags"][np.isin(rows["source"], sources)] = INCOMPLETE | PARTIAL

    def drop_sources(self, sources: IntArray) -> int:
        """Never send the retained rows of `sources` again. Return the number that no worker has acknowledged."""
        undelivered_count = 0
        for retained in self._retained:
            is_dropped = np.isin(retained.sealed.rows["source"], sources) & ~retained.is_dropped
            retained.is_dropped |= is_dropped
            retained.is_held &= ~is_dropped
            undelivered_count += int(np.count_nonzero(is_dropped & ~retained.was_received))
        return undelivered_count

    def discard_windows(self, first_open_window: float, now: Instant) -> int:
        """Return the number of discarded source-windows that their workers have not acknowledged."""
        expired = (retained for retained in self._retained if retained.sealed.window < first_open_window)
        undelivered_count = sum(item.count_undelivered(is_required=True) for item in expired)
        self._retained = [retained for retained in self._retained if retained.sealed.window >= first_open_window]
        while self._idle_replays and self._idle_replays[0].sealed.window < first_open_window:
            self._idle_replays.popleft()
        self.replay_pacer = self.replay_pacer if self._retained else WindowPacer()
        self._send_times = {
            key: time for key, time in self._send_times.items() if key.sealed.window >= first_open_window
        }
        for retained in self._retained:
            is_old = len(retained.sealed.readings) and now.monotonic > retained.sealed_time + RAW_RETENTION
            if is_old and not self._view.graph.needs_raw_readings.any():
                retained.sealed.rows["flags"] &= ~np.uint16(HAS_RAW)
                retained.sealed = retained.sealed._replace(readings=np.zeros((0, 2)))
        return undelivered_count

    def send_windows(self, now: Instant) -> float:
        """Send what the workers of this epoch do not have yet, and return the time of the next call."""
        if self._gate.may_have_opened:
            self._gate.may_have_opened = False
            self._schedule_released_rows(now)
        replay_time = self.replay_pacer.advance(now)
        for retained in [retained for retained, time in self._send_times.items() if time <= now.monotonic]:
            del self._send_times[retained]
            if self._view.graph.is_window_open(retained.sealed.window, now.wall):
                self._send_retained(retained, now)
        return min([replay_time, self._send_idle_replays(now), *self._send_times.values()])

    def report_sources(self, window: int, empty: IntArray, incomplete: IntArray, now: Instant) -> None:
        """Send each worker its `Batch.empty_sources` and `Batch.incomplete_sources`. No epoch replays them."""
        shares: dict[int, list[BitMap | None]] = {}
        for column, own_indices in enumerate((empty, incomplete)):
            sources = self._pipeline_indices[own_indices[self._gate.mark_open(own_indices)]]
            indices, _, slots = self._find_receivers(sources) if len(sources) else (NO_INDICES,) * 3
            order = slots.argsort()
            for start, stop in pairwise([*find_run_starts(slots[order]).tolist(), len(slots)] if len(slots) else ()):
                share = BitMap(convert_sources(sources[indices[order[start:stop]]]))
                shares.setdefault(slots.item(order[start]), [None, None])[column] = share
        for slot, (empty_share, incomplete_share) in shares.items():
            batch = self._create_batch(window, b"")
            batch = replace(batch, empty_sources=empty_share, incomplete_sources=incomplete_share)
            self._send_batch(self._view.record.epoch.get_address(slot), batch, now)

    def report_silence(self, window: int, now: Instant) -> None:
        """Send an empty batch to each worker that has none of `window`, so that it knows that this producer is up."""
        for address in [address for address, last_window in self._last_windows.items() if last_window < window]:
            self._send_batch(address, self._create_batch(window, b""), now)

    def update_links(self, sources: IntArray, now: Instant) -> None:
        """Keep links to exactly the workers of `sources`, so that a window never waits for a connection."""
        epoch = self._view.record.epoch
        _, leaves, slots = self._find_receivers(self._pipeline_indices[sources])
        operators = leaves + self._view.deployment.operator_offset
        spare_slots = NO_INDICES if epoch.fallback_slots is None else epoch.fallback_slots[operators]
        addresses, spare_addresses = (
            {epoch.get_address(slot) for slot in set(group.tolist()) - {UNASSIGNED}} for group in (slots, spare_slots)
        )
        self._endpoint.set_destinations(addresses, spare_addresses, now.monotonic)
        self._last_windows = {address: self._last_windows.get(address, 0) for address in sorted(addresses)}

    def _mark_open(self, retained: RetainedWindow) -> BoolArray:
        end_ns = (retained.sealed.window + 1) * self._view.graph.window_ms * 10**6
        return self._gate.mark_open(retained.sealed.rows["source"], end_ns) & ~retained.is_dropped

    def _schedule_released_rows(self, now: Instant) -> None:
        for retained in self._retained:
            if retained.is_routed and retained.is_held.any() and (retained.is_held & self._mark_open(retained)).any():
                retained.is_routed, send = False, partial(self._schedule_window, retained)
                if not self.replay_pacer.defer_task(self._view.graph, retained.sealed.window, send, now):
                    send(now)

    def _compute_route_digests(self) -> IntArray:
        """Return, by source, a hash of its workers' incarnations and of whether each needs raw readings."""
        sources, leaves, slots = self._find_receivers(self._pipeline_indices)
        words = self._view.record.epoch.incarnations[slots].astype(np.int64) * _HASH_MULTIPLIER
        words = (words ^ words >> 31) * _HASH_MULTIPLIER
        digests = np.zeros(len(self._pipeline_indices), dtype=np.int64)
        np.add.at(digests, sources, (words ^ words >> 29) * (1 + 2 * self._view.graph.needs_raw_readings[leaves]))
        return digests

    def _send_idle_replays(self, now: Instant) -> float:
        """Return the time of the next call. A window that expires meanwhile is never replayed."""
        if not self._idle_replays:
            self._replay_incarnations = set()
            return math.inf
        batches = (batch for retained in self._retained for batch in retained.unacknowledged)
        if not any(batch.incarnation in self._replay_incarnations for batch in batches):
            retained = self._idle_replays.popleft()
            if self._view.graph.is_window_awaited(retained.sealed.window, now.wall):
                self._send_retained(retained, now)
        return now.monotonic + RETRY_INTERVAL

    def _schedule_window(self, retained: RetainedWindow, now: Instant) -> None:
        self._send_times[retained] = now.monotonic

    def _find_receivers(self, sources: IntArray) -> tuple[IntArray, IntArray, IntArray]:
        return find_receivers(self._view.record.epoch, self._view.deployment, self._view.graph, sources)

    def _send_retained(self, retained: RetainedWindow, now: Instant) -> None:
        sealed, graph = retained.sealed, self._view.graph
        if retained.schema_digest != self._schema_digest:
            retained.schema_digest = self._schema_digest
            sealed.update_flags(self._view.catalog, self._pipeline_indices)
        row_count, sources, flags = (
            len(sealed.rows),
            self._pipeline_indices[sealed.rows["source"]],
            sealed.rows["flags"],
        )
        indices, leaves, slots = self._find_receivers(sources)
        retained.is_routed, retained.has_worker = True, np.bincount(indices, minlength=row_count) > 0
        is_open = self._mark_open(retained)
        retained.is_held = ~is_open & ~retained.is_dropped & retained.has_worker
        if not is_open.all():
            indices, leaves, slots = (column[is_open[indices]] for column in (indices, leaves, slots))
        has_raw = graph.needs_raw_readings[leaves] & (flags[indices] & (HAS_RAW | INCOMPLETE) == HAS_RAW)
        keys = np.sort((slots * row_count + indices) * 2 + has_raw)
        keys = keys[np.diff(keys >> 1, append=-1) != 0]  # one for each worker and source, raw if any leaf needs that
        for batch in list(retained.unacknowledged):
            if len(_subtract_keys(batch.keys, keys | 1)) == len(batch.keys):  # its leaves have moved
                retained.forget_batch(batch)
        if has_raw.any():
            keys = self._limit_raw_readings(retained, _subtract_keys(keys, retained.sent_keys), sources, now)
        if not len(keys := _subtract_keys(keys, retained.sent_keys)):
            return
        slots, indices = np.divmod(keys >> 1, row_count)
        retained.sent_keys = np.append(retained.sent_keys, keys)
        retained.sent_incarnations = np.append(retained.sent_incarnations, self._view.record.epoch.incarnations[slots])
        rows = sealed.rows.take(indices)
        rows["source"], rows["flags"] = sources[indices], rows["flags"] & ~np.uint16(HAS_RAW) | (keys & 1) * HAS_RAW
        self._send_rows(retained, rows, keys, now)

    def _limit_raw_readings(
        self, retained: RetainedWindow, keys: IntArray, sources: IntArray, now: Instant
    ) -> IntArray:
        """Return `keys` without the raw readings that exceed their worker's limit, and schedule a retry for those."""
        slots, indices = np.divmod(keys >> 1, len(sources))
        sizes = retained.sealed.rows["counts"].sum(axis=1)[indices] * (keys & 1) * BYTES_PER_READING
        slot_sizes = np.bincount(slots, sizes)
        for slot in slot_sizes.nonzero()[0].tolist():
            address = self._view.record.epoch.get_address(slot)
            available = MAX_UNACKNOWLEDGED_BYTES - self._endpoint.get_unacknowledged_bytes(address)
            if slot_sizes[slot] > available:
                entries = ((slots == slot) & (sizes > 0)).nonzero()[0]
                values = self._view.catalog.source_values[sources[indices[entries]]]
                entries = entries[np.argsort(-values / sizes[entries], kind="stable")]
                keys[entries[compute_offsets(sizes[entries])[:-1] >= available]] -= 1
                self._send_times[retained], retained.is_routed = now.monotonic + RETRY_INTERVAL, False
        return keys

    def _send_rows(self, retained: RetainedWindow, rows: SourceRows, keys: IntArray, now: Instant) -> None:
        sealed, epoch = retained.sealed, self._view.record.epoch
        slots, indices = np.divmod(keys >> 1, len(sealed.rows))
        starts = sealed.reading_starts[indices]
        lengths = rows["counts"].sum(axis=1) * (rows["flags"] & HAS_RAW > 0)
        readings, offsets = (
            take_ranges(sealed.readings, starts[lengths > 0], lengths[lengths > 0]),
            compute_offsets(lengths),
        )
        byte_offsets = offsets[:-1] * BYTES_PER_READING + np.arange(len(rows)) * rows.itemsize
        # Both terms are non-decreasing, so a batch ends at a new destination or at the size target.
        bounds = [*find_run_starts(slots + byte_offsets // TARGET_BATCH_BYTES).tolist(), len(rows)]
        for start, stop in pairwise(bounds):
            raw = None
            if (first := offsets.item(start)) < (end := offsets.item(stop)):
                raw = encode_raw_readings(readings[first:end])
            data = rows[start:stop].tobytes()
            is_packed = len(data) >= MIN_PACKED_BYTES
            batch = self._create_batch(
                sealed.window, pack_rows(data, rows.itemsize) if is_packed else data, raw, is_packed
            )
            sent = SentBatch(retained, epoch.incarnations.item(slots.item(start)), keys[start:stop])
            retained.unacknowledged.add(sent)
            self._send_batch(epoch.get_address(slots.item(start)), batch, now, sent)

    def _create_batch(self, window: int, rows: bytes, raw: RawReadings | None = None, is_packed: bool = False) -> Batch:
        epoch = self._view.record.epoch.number
        return Batch(self._incarnation, self._schema_digest, window, rows, raw, is_packed, self._owner, epoch)

    def _send_batch(self, address: str, batch: Batch, now: Instant, sent: SentBatch | None = None) -> None:
        self._last_windows[address] = max(self._last_windows.get(address, 0), batch.window)
        expiry = now.monotonic + self._view.graph.get_deadline(batch.window) - now.wall
        byte_count = len(batch.rows) + (len(batch.raw.values) + len(batch.raw.offsets) if batch.raw else 0)
        self._endpoint.send(address, batch, now.monotonic, expiry, sent, byte_count)


def _subtract_keys(keys: IntArray, sent_keys: IntArray) -> IntArray:
    if not len(sent_keys):
        return keys
    ordered = np.sort(sent_keys)
    # The next key at or above a reduced row's key may be that of its raw form, which includes the reduced one.
    found = ordered.take(ordered.searchsorted(keys), mode="clip")
    remaining: IntArray = keys[(found != keys) & (found != keys | 1)]
    return remaining
