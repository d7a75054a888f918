"""Decides how much input a saturated gateway sheds, and which. Reads no clock. See journal/gateway-overload.md.

Shedding a source saves only part of its cost while its stream is still read, and shedding a stream saves all of it but
cannot choose among its sources. `SourceRanking` takes the combination that keeps the most value.
"""

import contextlib
import time
from collections import deque
from pathlib import Path

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray

INTERVAL_S = 0.5
SATURATED_UTILIZATION = 0.95
MIN_SATURATED_UTILIZATION = 0.75  # below it, a growing lag is the sender's or the network's
TARGET_LAG_SHARE = 0.3  # of the deadline
# Shares of the deadline: the lag is held this far above the senders' own, if that is steady and leaves such a margin.
_SENDER_LAG_MARGIN, _MIN_SENDER_LAG_SHARE, _MAX_SENDER_LAG_SHARE, _MAX_SENDER_LAG_SPREAD = 0.25, 0.2, 0.55, 0.15
_SENDER_LAG_SAMPLE_COUNT = 3
# A busy gateway raises its budget by this factor per interval, after this many with a lag that far below the target.
_PROBE_FACTOR, _MIN_PROBE_DELAY, _MAX_PROBE_DELAY, _PROBE_LAG_MARGIN = 1.1, 3, 120, 0.1
# For this many intervals after a handover, shedding starts only above this share of the deadline.
_HANDOVER_INTERVAL_COUNT, _HANDOVER_LAG_SHARE = 6, 0.7
_MIN_GAIN, _MAX_GAIN = 0.15, 0.5
_MAX_BACKLOG_S = 30.0  # a larger lag is more likely a wrong timestamp
_FULL_QUEUE_LAG_S = 1.5
_MAX_DRAIN_SHARE = 0.5  # of the capacity; the expired part of a backlog is skipped at a fraction of its cost
_MIN_PROGRESS = 0.5  # bounds the effect of one noisy interval on the budget
_UTILIZATION_PROBE_STEP = 0.002
_LAG_HISTORY_LENGTH = 20
_MIN_LAG_GROWTH_S = 0.15
_MIN_LAGGING_SHARE = 0.9
_MIN_CHANGE = 0.02  # of the budget; each change costs the affected sources a window
_MIN_BUDGET = 0.01
_MIN_ADMITTED_SHARE = 0.02  # of the best stream; its most valuable sources add little to the cost of reading it
_STREAM_CHANGE_GAIN = 1.15
_CANDIDATE_COUNT = 24


def read_busy_seconds() -> float:
    """Return the time for which the calling thread has run or, on Linux, waited for a core."""
    waiting_ns = 0
    with contextlib.suppress(OSError):
        waiting_ns = int(Path("/proc/thread-self/schedstat").read_bytes().split()[1])
    return time.thread_time() + waiting_ns / 1e9


def _clip(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)


class OverloadController:
    """Maintains `budget`, the share of the offered load that the gateway can process on time.

    While it sheds, it holds the lag at TARGET_LAG_SHARE. That backlog keeps the gateway from idling.
    Lag alone would shed for a sender with a slow link or clock. Utilization alone would shed while a backlog drains.
    A sender that waits for each reply saturates the gateway below full utilization. That shows as a lag of nearly all
    input that keeps growing, and the utilization at that time becomes the limit.
    On crowded cores a gateway can be fully busy at any load. So a lag that is steady while it is idle
    counts as the senders' own, which shedding cannot reduce, and raises the target. Without a backlog, it then also
    probes for a larger budget, and doubles the delay before that after each probe that exceeds the target.
    """

    def __init__(self, busy_seconds: float, now: float) -> None:
        self.budget = 1.0
        self._start_time, self._busy_seconds = now, busy_seconds
        self._utilization = 0.0  # of the previous interval
        self._max_utilization = 1.0
        self._excess_lags = deque([0.0, 0.0], _LAG_HISTORY_LENGTH)  # seconds above the target, by interval
        self._capacity = 1.0  # the smoothed budget at which the lag would stay constant
        self._admitted_share = 1.0  # of the previous interval
        self._probe_delay, self._timely_count = _MIN_PROBE_DELAY, 0  # intervals
        self._handover_count = 0  # remaining intervals
        self._target_share = TARGET_LAG_SHARE
        self._lag_shares: deque[float] = deque(maxlen=_SENDER_LAG_SAMPLE_COUNT)  # of the deadline, by interval
        self._weighted_lag = self._weighted_share = 0.0
        self._reading_count = self._lagging_count = 0

    def record_batch(self, reading_count: int, lag_s: float, deadline_s: float) -> None:
        """`lag_s` is the age of the batch's newest reading."""
        excess_lag_s = min(max(lag_s, 0), 2 * deadline_s + _MAX_BACKLOG_S) - self._target_share * deadline_s
        self._weighted_share += reading_count * _clip(lag_s / deadline_s, 0, 1)
        self._reading_count += reading_count
        self._lagging_count += reading_count * (excess_lag_s > 0)
        self._weighted_lag += reading_count * excess_lag_s

    def record_handover(self) -> None:
        """Requests wait while their shards change owners. That one backlog says nothing about the capacity."""
        self._handover_count = _HANDOVER_INTERVAL_COUNT

    def close_interval(self, busy_seconds: float, now: float, admitted_share: float) -> None:
        """`admitted_share` is the part of the offered load that the current selection costs."""
        duration_s = now - self._start_time
        utilization = (busy_seconds - self._busy_seconds) / duration_s
        excess_lag_s = self._weighted_lag / self._reading_count if self._reading_count else 0.0
        mean_utilization = (utilization + self._utilization) / 2  # the load varies within a window
        if mean_utilization >= MIN_SATURATED_UTILIZATION and self._is_falling_behind(excess_lag_s):
            self._max_utilization, is_saturated = min(mean_utilization, 1.0), True
        else:
            if excess_lag_s <= 0:
                self._max_utilization = min(self._max_utilization + _UTILIZATION_PROBE_STEP, 1.0)
            is_saturated = min(utilization, self._utilization) >= SATURATED_UTILIZATION * self._max_utilization
        is_tolerated = self._handover_count > 0 and self._weighted_share < _HANDOVER_LAG_SHARE * self._reading_count
        self._handover_count = max(self._handover_count - 1, 0)
        if self._should_probe(is_saturated, excess_lag_s):
            self.budget = self._capacity = min(self.budget * _PROBE_FACTOR, 1.0)
        elif self.budget < 1 or (is_saturated and excess_lag_s > 0 and not is_tolerated):
            progress = 1 - (excess_lag_s - self._excess_lags[-1]) / duration_s  # event time per elapsed time
            capacity = (admitted_share + self._admitted_share) / 2 * _clip(progress, _MIN_PROGRESS, 1 / _MIN_PROGRESS)
            load = _clip(mean_utilization / self._max_utilization, _MIN_BUDGET, 1)
            self._update_budget(capacity / load, excess_lag_s if is_saturated else min(excess_lag_s, 0), 1 - load)
        if self._reading_count:
            self._update_target(is_idle=self.budget == 1 and mean_utilization < MIN_SATURATED_UTILIZATION)
        self._admitted_share = admitted_share
        self._start_time, self._busy_seconds, self._utilization = now, busy_seconds, utilization
        self._excess_lags.append(excess_lag_s)
        self._weighted_lag, self._weighted_share, self._reading_count, self._lagging_count = 0.0, 0.0, 0, 0

    def _should_probe(self, is_saturated: bool, excess_lag_s: float) -> bool:
        if excess_lag_s > 0:
            if self._timely_count >= self._probe_delay:
                self._probe_delay = min(2 * self._probe_delay, _MAX_PROBE_DELAY)
            self._timely_count = 0
        max_weighted_share = self._reading_count * (self._target_share - _PROBE_LAG_MARGIN)
        if self.budget == 1 or not is_saturated or self._weighted_share >= max_weighted_share:
            if self.budget == 1 and not is_saturated:
                self._probe_delay, self._timely_count = _MIN_PROBE_DELAY, 0
            return False
        self._timely_count += 1
        return self._timely_count >= self._probe_delay

    def _update_target(self, is_idle: bool) -> None:
        """Lower the target with the lag, or raise it with the senders' own."""
        shares = self._lag_shares
        shares.append(self._weighted_share / self._reading_count)
        target_share = min(shares) + _SENDER_LAG_MARGIN if min(shares) > _MIN_SENDER_LAG_SHARE else TARGET_LAG_SHARE
        is_steady = len(shares) == shares.maxlen and max(shares) - min(shares) <= _MAX_SENDER_LAG_SPREAD
        if target_share < self._target_share or (is_idle and is_steady and min(shares) <= _MAX_SENDER_LAG_SHARE):
            self._target_share = target_share

    def _update_budget(self, capacity: float, excess_lag_s: float, idle_share: float) -> None:
        """The gain grows with the error, so that noise changes little and an overload is ended quickly."""
        gain = _clip(abs(excess_lag_s) + idle_share, _MIN_GAIN, _MAX_GAIN)
        self._capacity += (gain if self.budget < 1 else 1) * (capacity - self._capacity)
        drain_share = _clip(gain * excess_lag_s, -2 * _MIN_CHANGE, _MAX_DRAIN_SHARE)
        budget = _clip(self._capacity / (1 + drain_share), _MIN_BUDGET, 1)
        if budget == 1 or abs(budget / self.budget - 1) > _MIN_CHANGE:
            self.budget = budget

    def _is_falling_behind(self, excess_lag_s: float) -> bool:
        """A sender's queue is bounded, so a lag that is already large need not grow further."""
        lags = self._excess_lags
        if self._lagging_count <= _MIN_LAGGING_SHARE * self._reading_count:
            return False
        is_growing = lags[-2] < lags[-1] < excess_lag_s and lags[-1] > min(lags) + _MIN_LAG_GROWTH_S
        return is_growing or (self.budget < 1 and excess_lag_s > _FULL_QUEUE_LAG_S)


class SourceRanking:
    """The order in which sources are admitted, for each of several counts of the most valuable streams."""

    def __init__(self, values: FloatArray, rates: FloatArray, streams: IntArray, fixed_costs: FloatArray) -> None:
        """`values`, the positive `rates` and `streams` are by source. `fixed_costs` is by stream."""
        loads = rates / rates.sum()
        stream_loads, source_costs = np.bincount(streams, loads, len(fixed_costs)), loads * (1 - fixed_costs[streams])
        densities = np.bincount(streams, values, len(fixed_costs)) / stream_loads.clip(loads.min())
        order = np.argsort(-values / source_costs.clip(loads / 1000))
        stream_ranks = np.argsort(-densities).argsort()[streams[order]]
        costs = source_costs[order]
        used_streams, first_rows = np.unique(streams[order], return_index=True)
        costs[first_rows] += (fixed_costs * stream_loads)[used_streams]
        self._source_count, self._stream_count = len(values), len(used_streams)
        self._candidates = {}  # by stream count: the sources in order, with their cumulative costs and values
        for stream_count in np.unique(np.geomspace(1, len(used_streams), _CANDIDATE_COUNT).round()).tolist():
            rows = (stream_ranks < stream_count).nonzero()[0]
            self._candidates[stream_count] = order[rows], costs[rows].cumsum(), values[order[rows]].cumsum()
        best_stream_costs = self._candidates[1][1]
        self._min_budget = best_stream_costs[0] + _MIN_ADMITTED_SHARE * (best_stream_costs[-1] - best_stream_costs[0])

    def select_sources(self, budget: float) -> tuple[BoolArray, float]:
        """Return the sources to admit, at least one, and their share of the offered load.

        A readmitted stream starts with a backlog, so the count of streams changes only for a clear gain.
        """
        _, self._stream_count, source_count = max(
            (values[count - 1] * (_STREAM_CHANGE_GAIN if key == self._stream_count else 1), key, count)
            for key, (_, costs, values) in self._candidates.items()
            if (count := costs.searchsorted(max(budget, self._min_budget), "right"))
        )
        sources, costs, _ = self._candidates[self._stream_count]
        is_admitted = np.zeros(self._source_count, np.bool_)
        is_admitted[sources[:source_count]] = True
        return is_admitted, float(costs[source_count - 1])
