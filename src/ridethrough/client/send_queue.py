"""Retains a producer's windows for replay, and schedules their sending. Performs no I/O.

Sources that exceed a worker's limit of bytes in flight are deferred, and dropped once they could not arrive in time.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from ridethrough.client.admission import AdmissionControl, select_sources
from ridethrough.client.segments import Prefix, SealedWindow
from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.layout import Layout
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES
from ridethrough.transport.node import Instant

CUTOFF_SHARE = 0.2  # of the deadline, before the release; it is left for the bytes in flight and for the merges


@dataclass(slots=True, eq=False)
class RetainedWindow:
    content: SealedWindow | Prefix
    sources: IntArray
    is_valid: BoolArray  # whether the readings of each source may be sent
    receivers: IntArray  # the incarnation that has each source, or 0; one row for leaves and one for their standbys


def _compute_cutoff_time(content: SealedWindow | Prefix, layout: Layout, now: Instant) -> float:
    """Return the monotonic time at which the unsent sources of `content` are dropped."""
    if isinstance(content, Prefix):
        return math.inf
    remaining = layout.get_release_time(content.window) - now.wall
    margin = min(CUTOFF_SHARE * layout.deadline_ms / 1000, remaining / 2)  # a replay may start late
    return now.monotonic + remaining - margin


class SendQueue:
    def __init__(self, admission: AdmissionControl) -> None:
        self._admission = admission
        self._retained: list[RetainedWindow] = []
        self._unsent: list[RetainedWindow] = []
        self._deferred: dict[RetainedWindow, float] = {}  # with the cutoff time
        self._blocked_addresses: set[str] = set()  # for which sources are deferred

    @property
    def next_cutoff_time(self) -> float:
        """Infinite unless a sealed source is deferred."""
        return min(self._deferred.values(), default=math.inf)

    def add_content(self, content: SealedWindow | Prefix, sources: IntArray, is_valid: BoolArray) -> None:
        retained = RetainedWindow(content, sources, is_valid, np.zeros((2, len(sources)), dtype=np.int64))
        self._retained.append(retained)
        self._unsent.append(retained)

    def discard_windows(self, first_open_window: float) -> None:
        self._retained = [retained for retained in self._retained if retained.content.window >= first_open_window]
        self._unsent = [retained for retained in self._unsent if retained.content.window >= first_open_window]
        self._deferred = {key: time for key, time in self._deferred.items() if key.content.window >= first_open_window}

    def schedule_replay(self, is_window_selected: Callable[[int], bool] = lambda _: True) -> None:
        self._unsent = [retained for retained in self._retained if is_window_selected(retained.content.window)]

    def clear_receivers(self) -> None:
        for retained in self._retained:
            retained.receivers[:] = 0

    def remove_receivers(self, incarnations: dict[str, int]) -> None:
        """Mark everything that was sent to `incarnations`, which are keyed by address, as unsent."""
        for address in incarnations:
            self._admission.remove_destination(address)
            self._blocked_addresses.discard(address)
        for retained in self._retained if incarnations else ():
            retained.receivers[np.isin(retained.receivers, list(incarnations.values()))] = 0

    def find_prefix_receivers(self, sealed: SealedWindow, replica: int) -> IntArray:
        for retained in self._retained:
            if retained.content is sealed.prefix:
                return np.append(retained.receivers[replica], 0)[sealed.prefix_rows]
        return np.zeros(len(sealed.sources), dtype=np.int64)

    def send_pending(self, send_window: Callable[[RetainedWindow, bool], bool], layout: Layout, now: Instant) -> None:
        """Call `send_window(retained, is_overdue)` for what is due. It returns False if any source stays deferred."""
        while self._unsent or (self._deferred and self._can_resume(now.monotonic)):
            pending = dict.fromkeys([*self._deferred, *self._unsent], math.inf) | self._deferred
            self._unsent, self._deferred, self._blocked_addresses = [], {}, set()
            for retained, cutoff_time in pending.items():
                if layout.is_window_open(retained.content.window, now.wall):
                    if cutoff_time == math.inf:
                        cutoff_time = _compute_cutoff_time(retained.content, layout, now)
                    if not send_window(retained, now.monotonic >= cutoff_time):
                        self._deferred[retained] = cutoff_time

    def select_excess(
        self, pipeline_indices: IntArray, slots: IntArray, lengths: IntArray, view: PipelineView, now: Instant
    ) -> BoolArray:
        """Mark the sources that exceed their worker's limit. `lengths` counts the readings to send of each."""
        sizes, is_excess = lengths * (8 * view.layout.column_count), np.zeros(len(slots), dtype=np.bool_)
        slot_sizes = np.bincount(np.maximum(slots, 0), sizes)
        for slot in (slot_sizes >= MIN_ACKNOWLEDGED_BYTES).nonzero()[0].tolist():
            address = view.record.epoch.get_address(slot)
            if slot_sizes[slot] > (available := self._admission.compute_available_bytes(address, now.monotonic)):
                rows = ((slots == slot) & (sizes > 0)).nonzero()[0]
                values = view.catalog.source_values[pipeline_indices[rows]]
                is_excess[rows] = ~select_sources(sizes[rows], values, available) if available else True
                self._blocked_addresses.add(address)
        return is_excess

    def _can_resume(self, now: float) -> bool:
        available = (self._admission.compute_available_bytes(address, now) for address in self._blocked_addresses)
        return now >= self.next_cutoff_time or sum(available) > 0
