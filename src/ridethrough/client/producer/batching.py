"""Keeps an owner at one frame for each worker and window. Performs no I/O.

Devices seal a window over tens of milliseconds, and each send reaches most of the owner's workers. Rows therefore wait
for the owned sources that are one window behind: until the schedule's next flush, and no longer than the CPU time that
a further frame to every worker would take. So an owner with few workers holds nothing.
"""

import math

import numpy as np

from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.sealed_rows import SealedRows
from ridethrough.model.arrays import NO_INDICES, BoolArray
from ridethrough.model.window_schedule import FRAME_SECONDS, WindowSchedule
from ridethrough.operators import table_format as wire
from ridethrough.transport.node import Instant

MAX_LATE_SHARE = 0.25  # of an owner's sources; above it, the owner or its input is late, not those sources
MAX_REPORT_SHARE = 0.25  # of a window, which a further frame to every worker may take for sources with a gap


def _has_costly_sends(worker_count: int, schedule: WindowSchedule) -> bool:
    return worker_count * FRAME_SECONDS > schedule.batching_delay


class RowHold:
    def __init__(self) -> None:
        self.end_time = math.inf  # monotonic; of the present hold
        self._window = self._flush_count = 0  # the latest window whose hold has timed out, and how often
        self._straggler = 0  # a source that was one window behind; it usually spares a scan of all of them

    def check_hold(
        self, sealer: StreamReducer, is_owned: BoolArray, worker_count: int, schedule: WindowSchedule, now: Instant
    ) -> bool:
        """Return whether the sealed rows wait. The caller resets `end_time` whenever it sends them."""
        if not _has_costly_sends(worker_count, schedule):
            return False
        window = sealer.find_oldest_sealed_window(now.wall)
        if window is None or not self._has_straggler(sealer, is_owned, window * schedule.window_ms * 1_000_000):
            return False
        flush_count = self._flush_count if window == self._window else 0
        delay = schedule.find_flush_time(window, now.wall, schedule.hop_count, flush_count) - now.wall
        self.end_time = min(self.end_time, now.monotonic + min(delay, worker_count * FRAME_SECONDS))
        if now.monotonic < self.end_time:
            return True
        self._window, self._flush_count = window, flush_count + 1
        return False

    def _has_straggler(self, sealer: StreamReducer, is_owned: BoolArray, start_ns: int) -> bool:
        sealed_until, source = sealer.sealed_until, self._straggler
        if source < len(is_owned) and is_owned[source] and sealed_until[source] == start_ns:
            return True
        stragglers = np.flatnonzero((sealed_until == start_ns) & is_owned)
        self._straggler = stragglers.item(-1) if len(stragglers) else 0
        return bool(len(stragglers))


class ReportFilter:
    """A late owner that reported its unsealed sources would send twice the frames, and so stay late.

    So would one that reported the sources that it sheds. Without a report, a leaf waits until its next flush.
    """

    def __init__(self) -> None:
        self._sealed_until = NO_INDICES  # at the previous report

    def omit_late_sources(
        self,
        unsealed: SealedRows,
        sealer: StreamReducer,
        is_owned: BoolArray,
        worker_count: int,
        schedule: WindowSchedule,
    ) -> SealedRows:
        """A source is late, not silent, if it has sealed a window since the previous report."""
        if not _has_costly_sends(worker_count, schedule):
            return unsealed
        if worker_count * FRAME_SECONDS > MAX_REPORT_SHARE * schedule.window_ms / 1000:
            has_no_gap = unsealed.reports >> wire.KIND_SHIFT & wire.UNSEALED != 0
            unsealed = unsealed._replace(reports=unsealed.reports[has_no_gap])
        previous, self._sealed_until = self._sealed_until, sealer.sealed_until.copy()
        if unsealed.is_empty or len(previous) != len(self._sealed_until):
            return unsealed
        sources, kinds = unsealed.list_sources(), unsealed.reports >> wire.KIND_SHIFT
        is_late = (self._sealed_until[sources] > previous[sources]) & (kinds & wire.UNSEALED != 0)
        if np.count_nonzero(is_late) <= MAX_LATE_SHARE * np.count_nonzero(is_owned):
            return unsealed
        return unsealed._replace(reports=unsealed.reports[~is_late])
