"""Decides how much input a saturated gateway sheds, and which. Reads no clock. See journal/gateway-overload.md.

Shedding a source saves only part of its cost while its stream is still read, and shedding a stream saves all of it but
cannot choose among its sources. `SourceRanking` takes the combination that keeps the most value.
"""

import contextlib
import itertools
import math
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray

MIN_INTERVAL_S, MAX_INTERVAL_S = 0.1, 0.5
HORIZON = 5  # intervals in a deadline, and in an estimate of the throughput
# Shares of the deadline: the backlog that is held while shedding, and the most that a saturated gateway's senders lag.
TARGET_BACKLOG_SHARE, MAX_SENDER_LAG_SHARE = 0.2, 0.55
# From these utilizations on, a gateway may be what delays a sender that waits for each reply; and it never sleeps.
BUSY_UTILIZATION, SATURATED_UTILIZATION = 0.75, 0.95
_IDLE_UTILIZATION = 0.5  # replaces BUSY_UTILIZATION while shedding, which does not shorten such a sender's own time
_CONFIRMATION_COUNT = 3  # intervals with a backlog before shedding starts; a stall's backlog shrinks in the last two
_MIN_CONFIRMATION_S = 0.6  # unless the gateway is saturated; a sender's jitter or a failover delays readings for less
_MAX_LAG_S = 30.0  # beyond two deadlines; a larger lag is more likely a wrong timestamp
_MIN_FACTOR = 0.5  # bounds what a backlog takes from the budget, because its expired part is skipped cheaply
_MIN_PROGRESS = 0.1
_MIN_CHANGE = 0.02  # of the budget; each change costs the affected sources a window
_MIN_ADMITTED_COST = 0.04  # as a share of the cost of reading their streams, for the most valuable sources
CATCH_UP_S = 3.0  # for which a readmitted stream may be behind the others, while its backlog is skipped
MIN_CATCH_UP_PROGRESS_S = 0.5  # each fall of its lag by this much restarts that period
_READMISSION_GAIN, _REMOVAL_GAIN = 1.3, 1.1  # of the value, for which the count of streams changes
_CANDIDATE_COUNT = 24


def read_busy_seconds() -> float:
    """Return the time for which the calling thread has run or, on Linux, waited for a core."""
    waiting_ns = 0
    with contextlib.suppress(OSError):
        waiting_ns = int(Path("/proc/thread-self/schedstat").read_bytes().split()[1])
    return time.thread_time() + waiting_ns / 1e9


class _Sample(NamedTuple):
    """One interval."""

    duration_s: float
    busy_s: float
    admitted_share: float
    lag_s: float  # the mean of its readings


def _measure_throughput(samples: Sequence[_Sample]) -> tuple[float, float]:
    """Return the share of the offered load that was processed after the first of `samples`, and the utilization."""
    work = duration_s = busy_s = 0.0
    for earlier, later in itertools.pairwise(samples):
        # Of event time. The mean lag can jump further, when the set of streams changes.
        progress_s = min(max(later.duration_s - (later.lag_s - earlier.lag_s), 0), HORIZON * later.duration_s)
        work += (earlier.admitted_share + later.admitted_share) / 2 * progress_s
        duration_s, busy_s = duration_s + later.duration_s, busy_s + later.busy_s
    return max(work / duration_s, _MIN_PROGRESS * samples[-1].admitted_share), max(busy_s / duration_s, 1e-3)


class OverloadController:
    """Maintains `budget`, the share of the offered load that the gateway can process on time.

    The *backlog* is the lag that has arisen while the gateway was busy. The rest is the senders' own, which shedding
    cannot reduce. The budget is the measured throughput, corrected so that the backlog approaches its target within
    two deadlines. That backlog keeps the gateway from idling, and without it the same correction probes for more.
    """

    def __init__(self, busy_seconds: float, now: float) -> None:
        self.budget = 1.0
        self.capacity = 1.0  # the budget without that correction
        self._start_time, self._busy_seconds = now, busy_seconds
        self._samples: list[_Sample] = []
        self._sender_lag_s = math.inf
        self._deadline_s = math.inf  # the shortest of the latest interval's readings
        self._reading_count, self._lag_sum, self._tolerated_lag_sum = 0, 0.0, 0.0

    @property
    def interval_s(self) -> float:
        """The time until the next call of `close_interval`."""
        return min(max(self._deadline_s / HORIZON, MIN_INTERVAL_S), MAX_INTERVAL_S)

    def record_batch(self, reading_count: int, lag_s: float, deadline_s: float) -> None:
        """`lag_s` is the age of the batch's newest reading."""
        lag_s = min(max(lag_s, 0), 2 * deadline_s + _MAX_LAG_S)
        self._deadline_s = min(self._deadline_s, deadline_s) if self._reading_count else deadline_s
        self._reading_count += reading_count
        self._lag_sum += reading_count * lag_s
        self._tolerated_lag_sum += reading_count * min(lag_s, MAX_SENDER_LAG_SHARE * deadline_s)

    def discount_work(self, seconds: float) -> None:
        """Do not count work that ends by itself and yields to the input as a reason to start shedding."""
        if self.budget == 1:
            self._busy_seconds += seconds

    def close_interval(self, busy_seconds: float, now: float, admitted_share: float, may_admit: bool = True) -> None:
        """`admitted_share` is the part of the offered load that the current selection costs.

        `may_admit` is False while a readmitted stream has not caught up: its work is not measured until then.
        """
        duration_s, busy_s = now - self._start_time, max(busy_seconds - self._busy_seconds, 0.0)
        if not self._reading_count:  # the interval continues
            if duration_s > HORIZON * self.interval_s:
                self.budget = self.capacity = 1.0
            return
        sample = _Sample(duration_s, busy_s, admitted_share, self._lag_sum / self._reading_count)
        self._samples = [*self._samples[-HORIZON:], sample]
        self._update_sender_lag(sample)
        self._start_time, self._busy_seconds = now, busy_seconds
        self._reading_count, self._lag_sum, self._tolerated_lag_sum = 0, 0.0, 0.0
        if len(self._samples) < _CONFIRMATION_COUNT:
            return
        latest = self._samples[-_CONFIRMATION_COUNT:]
        if self.budget == 1:
            if not self._has_lasting_backlog(latest):
                return
            self._samples = latest
        is_idle = _measure_throughput(latest)[1] < BUSY_UTILIZATION  # then the older samples are of a higher load
        throughput, utilization = _measure_throughput(latest if is_idle else self._samples)
        backlog_share = (sample.lag_s - self._sender_lag_s) / self._deadline_s
        if backlog_share < TARGET_BACKLOG_SHARE / 2:  # the input has limited the throughput
            throughput /= utilization
        if backlog_share < TARGET_BACKLOG_SHARE / 5 and utilization >= SATURATED_UTILIZATION:  # it waits for a core
            throughput = max(throughput, self.budget)
        if not may_admit:
            throughput = min(throughput, self.capacity)
        budget = min(
            throughput * max(1 + (TARGET_BACKLOG_SHARE - backlog_share) / 2, _MIN_FACTOR),
            1.0 if may_admit else self.budget,
        )
        if budget == 1 or abs(budget / self.budget - 1) > _MIN_CHANGE:
            self.budget = budget
        # Expired readings are skipped, so the throughput during a large backlog is no reason to read more streams.
        is_behind = backlog_share > 2 * TARGET_BACKLOG_SHARE and self.budget < 1
        self.capacity = min(throughput, self.capacity if is_behind else 1.0)

    def _has_lasting_backlog(self, latest: Sequence[_Sample]) -> bool:
        count = max(round(_MIN_CONFIRMATION_S / self.interval_s), len(latest))
        if count > len(latest) and _measure_throughput(latest)[1] < SATURATED_UTILIZATION:
            latest = self._samples[-count:]
            if len(latest) < count or _measure_throughput(latest)[1] < BUSY_UTILIZATION:
                return False
        return min(item.lag_s for item in latest) > self._sender_lag_s + TARGET_BACKLOG_SHARE * self._deadline_s

    def _update_sender_lag(self, sample: _Sample) -> None:
        utilization = sample.busy_s / sample.duration_s
        is_idle = utilization < (BUSY_UTILIZATION if self.budget == 1 else _IDLE_UTILIZATION)
        if is_idle and sample.lag_s >= self._samples[-2:][0].lag_s:
            self._sender_lag_s = sample.lag_s
        limit_s = self._tolerated_lag_sum / self._reading_count if utilization >= SATURATED_UTILIZATION else math.inf
        self._sender_lag_s = min(self._sender_lag_s, sample.lag_s, limit_s)


def _sort_descending(keys: FloatArray) -> IntArray:
    """Return an order of the non-negative `keys` to within 1%. Their upper 16 bits allow a radix sort."""
    return np.argsort(~(keys.astype(np.float32).view(np.uint32) >> 16).astype(np.uint16), kind="stable")


class _Candidate(NamedTuple):
    """The sources of some streams in the order of admission, with their cumulative costs and values."""

    sources: IntArray
    costs: FloatArray
    values: FloatArray
    min_cost: float

    def count_sources(self, budget: float) -> int:
        return int(self.costs.searchsorted(max(budget, self.min_cost), "right"))


class SourceRanking:
    """The order in which sources are admitted, for each of several counts of the most valuable streams."""

    def __init__(self, values: FloatArray, rates: FloatArray, streams: IntArray, fixed_costs: FloatArray) -> None:
        """`values`, the positive `rates` and `streams` are by source. `fixed_costs` is by stream."""
        loads = rates / rates.sum()
        stream_loads, source_costs = np.bincount(streams, loads, len(fixed_costs)), loads * (1 - fixed_costs[streams])
        densities = np.bincount(streams, values, len(fixed_costs)) / stream_loads.clip(loads.min())
        order = _sort_descending(values / np.maximum(source_costs, loads / 1000))
        streams, costs, values = streams.take(order), source_costs.take(order), values.take(order)
        stream_ranks, first_rows = np.argsort(-densities).argsort().take(streams), np.full(len(fixed_costs), len(order))
        np.minimum.at(first_rows, streams, np.arange(len(order)))
        used_streams = (first_rows < len(order)).nonzero()[0]
        costs[first_rows[used_streams]] += (fixed_costs * stream_loads)[used_streams]
        self._source_count = len(values)
        self._candidates: dict[int, _Candidate] = {}  # by stream count
        stream_costs = np.bincount(stream_ranks[first_rows[used_streams]], (fixed_costs * stream_loads)[used_streams])
        for stream_count in np.unique(np.geomspace(1, len(used_streams), _CANDIDATE_COUNT).round().astype(int)):
            rows, fixed_cost = (stream_ranks < stream_count).nonzero()[0], stream_costs[:stream_count].sum()
            totals = costs.take(rows).cumsum(), values.take(rows).cumsum()
            min_cost = fixed_cost + min(_MIN_ADMITTED_COST * fixed_cost, (totals[0][-1] - fixed_cost) / 4)
            self._candidates[int(stream_count)] = _Candidate(order.take(rows), *totals, max(min_cost, totals[0][0]))

    def select_stream_count(self, capacity: float, current_count: float = math.inf) -> int:
        """A readmitted stream starts with a backlog, so the count changes only for a clear gain."""
        current_count = self._round_count(current_count)
        scores = {
            key: item.values[item.count_sources(capacity) - 1]
            / (1 if key == current_count else _READMISSION_GAIN if key > current_count else _REMOVAL_GAIN)
            for key, item in self._candidates.items()
            if item.min_cost <= capacity or key == 1
        }
        return max(scores, key=scores.__getitem__)

    def select_sources(self, budget: float, stream_count: int | None = None) -> tuple[BoolArray, float]:
        """Return the sources to admit, and their share of the offered load. Reading the streams may exceed `budget`."""
        candidate = self._candidates[self._round_count(stream_count or self.select_stream_count(budget))]
        is_admitted, source_count = np.zeros(self._source_count, np.bool_), candidate.count_sources(budget)
        is_admitted[candidate.sources[:source_count]] = True
        return is_admitted, float(candidate.costs[source_count - 1])

    def _round_count(self, stream_count: float) -> int:
        return max(key for key in self._candidates if key <= stream_count)
