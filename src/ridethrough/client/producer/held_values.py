"""Holds the last reading of each source with `hold_ms` in its windows without one. Reads no clock.

A reading is held only if its series was observed from before it, and has had no gap since. Any later reading replaces
it, a late one too. One whose value was refused ends the hold. See journal/held-values.md.
"""

import math

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.cells import Readings
from ridethrough.client.producer.reports import Outcome, OutcomeArray
from ridethrough.client.producer.sealed_rows import ROW_INSUFFICIENT, SealedRows
from ridethrough.client.producer.tables import ReadingTables
from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, extend_array
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators import table_format as wire

_IS_RECORDED = np.array([item not in (Outcome.DUPLICATE, Outcome.UNKNOWN, Outcome.REMOVED) for item in Outcome])
_IS_HOLDABLE = np.array([item in (Outcome.ACCEPTED, Outcome.LATE) for item in Outcome])
_TIMER_TOLERANCE = 1e-3  # in windows


class HeldValues:
    """A reading's *key* is twice its timestamp, plus 1 if it was accepted. So a refused repeat replaces nothing."""

    def __init__(self, tables: ReadingTables) -> None:
        self.sources = np.zeros(0, np.int64)  # with `hold_ms`
        self._tables = tables
        self._hold_ns = np.zeros(0, np.int64)  # by source
        self._keys, self._values = np.zeros((0, 0), np.int64), np.zeros((0, 0))  # by source and metric
        # Series, keys and values. They are applied once their source's earlier windows have been collected.
        self._pending: list[tuple[IntArray, IntArray, FloatArray]] = []

    def set_limits(self, hold_ns: IntArray, newest_times: IntArray, metric_count: int, is_renumbered: bool) -> None:
        """`newest_times` has each source's last accepted timestamp. Both arrays are empty if no source holds.

        `is_renumbered` says that the metrics have changed.
        """
        if is_renumbered or not (len(self.sources) and len(hold_ns)):
            self._hold_ns, self._pending = self._hold_ns[:0], []
            self._keys, self._values = np.zeros((0, metric_count), np.int64), np.zeros((0, metric_count))
        is_added = (hold_ns > 0) & (extend_array(self._hold_ns, len(hold_ns)) == 0)
        self._hold_ns, self.sources = hold_ns, hold_ns.nonzero()[0]
        if len(self.sources):
            padding = (0, len(hold_ns) - len(self._keys)), (0, 0)
            self._keys, self._values = np.pad(self._keys, padding), np.pad(self._values, padding)
            self._keys[is_added], self._values[is_added] = 2 * newest_times[is_added, None] + 1, np.nan

    def record_readings(self, readings: Readings, outcomes: OutcomeArray | None, max_ns: int, may_hold: bool) -> None:
        """A timestamp after `max_ns` is wrong, and ends no hold. Neither does a reading without a valid source."""
        sources, metrics, times, values = readings
        is_selected = self._hold_ns.take(sources, mode="clip") > 0
        if outcomes is not None:
            is_selected &= _IS_RECORDED[outcomes] & (sources >= 0) & (times > 0) & (times <= max_ns)
        if len(rows := is_selected.nonzero()[0]):
            outcomes = np.zeros(len(rows), np.uint8) if outcomes is None else outcomes[rows]
            series = sources[rows] * self._keys.shape[1] + metrics.take(rows, mode="clip")
            keys = 2 * times[rows] + (outcomes == Outcome.ACCEPTED.value)
            self._pending.append((series, keys, np.where(_IS_HOLDABLE[outcomes] & may_hold, values[rows], np.nan)))

    def apply_readings(self, end_ns: int, is_selected: BoolArray | None = None) -> None:
        """Make the pending readings before `end_ns` the last ones, of all sources or of those in `is_selected`."""
        if not self._pending:
            return
        series, keys, values = map(np.concatenate, zip(*self._pending, strict=True))
        is_due = keys < 2 * end_ns
        if is_selected is not None:
            is_due &= is_selected[series // self._keys.shape[1]]
        self._pending = [] if is_due.all() else [(series[~is_due], keys[~is_due], values[~is_due])]
        last_keys, last_values = self._keys.reshape(-1), self._values.reshape(-1)
        rows = (is_due & (keys > last_keys[series])).nonzero()[0]
        np.maximum.at(last_keys, series[rows], keys[rows])
        rows = rows[keys[rows] == last_keys[series[rows]]]
        last_values[series[rows]] = values[rows]

    def fill_rows(self, sealed: SealedRows, window_ns: int) -> SealedRows:
        """Give the held values to the SILENT sources, and to the rows that lack a metric. Update the flags next."""
        is_silent = sealed.reports >> wire.KIND_SHIFT == wire.SILENT
        reports = (is_silent & (self._hold_ns[sealed.reports & wire.INDEX_MASK] > 0)).nonzero()[0]
        rows = ((sealed.rows[:, 0] & ROW_INSUFFICIENT != 0) & (self._hold_ns[sealed.row_sources] > 0)).nonzero()[0]
        if not len(rows) + len(reports):
            return sealed
        added = np.zeros((len(reports), sealed.rows.shape[1]), np.int64)
        added[:, 0] = sealed.reports[reports] & wire.INDEX_MASK
        candidates = sealed._replace(rows=np.concatenate([sealed.rows[rows], added]))
        values, is_held = self._find_values(candidates, window_ns)
        sums = candidates.view_moment(wire.ROW_SUM)
        sums[:] = np.where(candidates.view_moment(wire.ROW_COUNT) > 0, sums, values)
        candidates.rows[:, 0] |= wire.ROW_HELD
        sealed.rows[rows[is_held[: len(rows)]]] = candidates.rows[: len(rows)][is_held[: len(rows)]]
        return sealed._replace(
            rows=np.concatenate([sealed.rows, candidates.rows[len(rows) :][is_held[len(rows) :]]]),
            reports=np.delete(sealed.reports, reports[is_held[len(rows) :]]),
        )

    def _find_values(self, candidates: SealedRows, window_ns: int) -> tuple[FloatArray, BoolArray]:
        """Return the value that each series may hold, or NaN, and whether those complete each row."""
        tables, sources, start_ns = self._tables, candidates.row_sources, candidates.window * window_ns
        is_selected = np.zeros(len(self._hold_ns), np.bool_)
        is_selected[sources] = True
        self.apply_readings(start_ns + window_ns, is_selected)
        times, observation_starts = self._keys[sources] >> 1, tables.view_by_source(tables.series, layout.FIRST_TIME)
        min_times = np.maximum(start_ns + window_ns - self._hold_ns[sources], tables.sources[sources, layout.GAP_END])
        is_valid = (np.maximum(min_times[:, None], observation_starts[sources]) <= times) & (times < start_ns)
        values = np.where(is_valid, self._values[sources], np.nan)
        is_expected = tables.view_by_source(tables.series, layout.OPEN_TIME)[sources] != layout.NEVER
        is_lacking = is_expected & (candidates.view_moment(wire.ROW_COUNT) == 0)
        return values, is_lacking.any(axis=1) & ~(is_lacking & np.isnan(values)).any(axis=1)


class HoldTimer:
    """Says when the clock seals the windows of the sources with `hold_ms`: at their report time."""

    def __init__(self) -> None:
        self.due_time = -math.inf  # in Unix seconds

    def take_watermark(self, schedule: WindowSchedule, allowed_lateness_ms: float, wall_time: float) -> int | None:
        """Return the end of the latest window to seal, in nanoseconds, or None unless `due_time` has come."""
        window = schedule.window_ms / 1000
        if _TIMER_TOLERANCE * window < self.due_time - wall_time <= window + 2 * schedule.short_wait:
            return None
        if abs(wall_time - self.due_time) > schedule.short_wait:  # after a stall, readings may be queued
            self.due_time = wall_time + schedule.short_wait / 2
            return None
        delay = max(schedule.slack / 2, allowed_lateness_ms / 1000)
        end_window = math.floor((wall_time - delay) / window + 2 * _TIMER_TOLERANCE)
        self.due_time = (end_window + 1) * window + delay
        return end_window * schedule.window_ms * 10**6
