"""Derives every wait of the data plane from the window, the deadline and the measured round trip. Reads no clock.

A result must cross `hop_count + 1` links between its window's end and its release. What remains of that time is the
*slack*, and each wait is a part of it. So a longer round trip or a shorter deadline shortens all waits together.
Durations are in seconds, and times in Unix seconds. See journal/array-data-plane.md.
"""

import math
from dataclasses import dataclass
from functools import cached_property

from ridethrough.model.compiled_graph import MAX_LEAD_MS, CompiledGraph

MAX_DELIVERY_MARGIN = 0.1  # before the deadline, at which the best incomplete result is delivered
DELIVERY_MARGIN_SHARE = 0.1  # of the deadline, if that is shorter
TIMER_RESOLUTION = 0.001  # of the event loop
FRAME_SECONDS = 0.0003  # of CPU time, in the sender and the receiver
TIME_TOLERANCE = 2e-6  # above the rounding errors of a Unix time
MAX_SHORT_WAIT = 0.1  # a longer one would add latency without saving measurable work
RECENT_SECONDS = 1.0  # a window that ended within this time is recomputed at once
EARLY_WAVES = (0.05, 0.15, 0.3)  # their starts, in seconds after a window's end
# The part of the slack, or of RECENT_SECONDS, that remains at the leaves and at the outputs.
FINAL_WAVES = ((0.5, 0.2), (0.2, 0.05))
# From a commit to its first result. The store, the feed, new links and the path take half, and CPU time the rest.
STARTUP_ROUND_TRIPS = 15
REPLAY_INTERVAL = 0.003  # between older windows
MAX_ACKNOWLEDGEMENT_INTERVAL = 0.2  # a longer one would notice a cut later without saving measurable work
MONITORED_INTERVAL = 1.0  # between the requests on a link whose cut is noticed without them
ROUTE_MARGIN = 0.025  # beyond a round trip; TCP's delayed acknowledgements and a host's scheduling take less


@dataclass(frozen=True)
class WindowSchedule:
    window_ms: int
    deadline_ms: int
    hop_count: int = 1  # the most workers on a path from a source to an output
    round_trip: float = 0.0  # the longest that this process measures to its peers

    @classmethod
    def from_graph(cls, graph: CompiledGraph, round_trip: float = 0.0) -> "WindowSchedule":
        return cls(graph.window_ms, graph.deadline_ms, graph.depth, round_trip)

    @cached_property
    def release_delay(self) -> float:
        """From a window's end until a subscriber delivers its best incomplete result."""
        deadline = self.deadline_ms / 1000
        return deadline - min(MAX_DELIVERY_MARGIN, DELIVERY_MARGIN_SHARE * deadline)

    @cached_property
    def slack(self) -> float:
        """It is 0 if the longest path cannot meet the deadline."""
        return max(self.release_delay - (self.hop_count + 1) * self.round_trip / 2, 0.0)

    @cached_property
    def short_wait(self) -> float:
        """The wait for something that is usually on time: a reordered reading, an input, or the next heartbeat."""
        return min(max(self.slack / 4, TIMER_RESOLUTION), MAX_SHORT_WAIT)

    @cached_property
    def batching_delay(self) -> float:
        """Events within this time share their frames: sources that are sealed by event time, and claims."""
        return max(min(self.short_wait, self.window_ms / 1000) / 10, TIMER_RESOLUTION)

    @cached_property
    def acknowledgement_interval(self) -> float:
        """The mean time between two requests on a busy link. It bounds how long a cut link can go unnoticed."""
        return min(self.window_ms / 1000 + self.release_delay, MAX_ACKNOWLEDGEMENT_INTERVAL)

    @cached_property
    def request_hold(self) -> float:
        """How long a request waits for the next window's frame, with which it shares a packet and a wake-up."""
        window = self.window_ms / 1000
        return 2 * window if window < self.acknowledgement_interval else 0.0

    @cached_property
    def max_acknowledgement_interval(self) -> float:
        """The interval on a link whose next frame reads TCP's own acknowledgements in time to repair a loss."""
        return MONITORED_INTERVAL if self.request_hold else self.acknowledgement_interval

    @cached_property
    def acknowledgement_timeout(self) -> float:
        """After a request, until its receiver counts as late."""
        return self.round_trip + max(self.round_trip, self.short_wait, ROUTE_MARGIN)

    @cached_property
    def drain_period(self) -> float:
        """After an epoch change, until the last window that was open is due."""
        return (self.window_ms + self.deadline_ms) / 1000

    def get_end_time(self, window: int) -> float:
        return (window + 1) * self.window_ms / 1000

    def get_report_time(self, window: int) -> float:
        """Return the time at which an owner reports the sources that have not sealed `window`."""
        return self.get_end_time(window) + self.slack / 2

    def get_release_time(self, window: int) -> float:
        return self.get_end_time(window) + self.release_delay

    def get_deadline(self, window: int) -> float:
        return ((window + 1) * self.window_ms + self.deadline_ms) / 1000

    def list_flush_offsets(self, height: float, input_hops: float = math.inf) -> list[float]:
        """Return the times after a window's end at which a worker sends a changed partial that still lacks inputs.

        `height` is the number of operators that follow it. The times form *waves* from the leaves to the outputs, so a
        flush causes no further one downstream, however the inputs are spread. One wave follows the owners' reports, and
        the last leaves just the time to arrive. A long slack has earlier ones too, for slow operators and subscribers
        that accept a lower coverage. A fraction of `height` leaves time for an evaluation, and adds no link.

        `input_hops` is the most links between workers that its inputs cross. The wave that follows the reports spends
        no time on levels within one worker, so a result that lacks a failed input arrives well before its release.
        """
        position, horizon, offsets = 1 - height / self.hop_count, min(self.slack, RECENT_SECONDS), []
        wave_heights = max(height, self.hop_count - 1 - input_hops), height
        for wave_height, (first, last) in zip(wave_heights, FINAL_WAVES, strict=True):
            remainder = first + (1 - wave_height / self.hop_count) * (last - first)
            offsets.append(self.release_delay - (int(wave_height) + 1) * self.round_trip / 2 - horizon * remainder)
        if self.short_wait < MAX_SHORT_WAIT:
            return offsets
        lead = position * MAX_SHORT_WAIT / 2 + (self.hop_count - int(height)) * self.round_trip / 2
        return [*(start + lead for start in EARLY_WAVES if start + lead < offsets[0]), *offsets]

    def find_flush_time(
        self, window: int, wall_time: float, height: float, flush_count: int, input_hops: float = math.inf
    ) -> float:
        """Return the time at which to flush a change at `wall_time`, after `flush_count` flushes of that window.

        After the last wave, or long before the next, a delay applies that doubles with each flush.
        """
        end_time = self.get_end_time(window)
        wave_times = (end_time + offset for offset in self.list_flush_offsets(height, input_hops))
        wave_time = next((time for time in wave_times if time > wall_time - TIME_TOLERANCE), math.inf)
        if wave_time < max(wall_time, end_time) + RECENT_SECONDS / 2:
            return wave_time
        return min(wall_time + max(self.short_wait / 4, TIMER_RESOLUTION) * 2.0 ** min(flush_count, 32), wave_time)

    def compute_replay_delay(self, window: int, wall_time: float) -> float:
        """Return how long a new epoch waits before it recomputes `window`.

        A long deadline keeps thousands of windows open, and a consumer receives the sum of its inputs' rates. So the
        old windows follow at a limited rate, each within half of the time until its release.
        """
        index = (wall_time - self.get_end_time(window) - RECENT_SECONDS) * 1000 // self.window_ms
        return max(min(index * REPLAY_INTERVAL, (self.get_release_time(window) - wall_time) / 2), 0.0)

    def find_first_timely_window(self, commit_time: float) -> int:
        """Return the first window that starts after `commit_time`, or that such a commit can still deliver on time."""
        end_time = commit_time + STARTUP_ROUND_TRIPS * self.round_trip - self.release_delay
        return int(min(end_time * 1000, commit_time * 1000 + self.window_ms) // self.window_ms)

    def find_first_open_window(self, wall_time: float) -> int:
        """Return the first window whose deadline is after `wall_time`."""
        return int((wall_time * 1000 - self.deadline_ms) // self.window_ms)

    def is_window_open(self, window: int, wall_time: float) -> bool:
        return -MAX_LEAD_MS <= wall_time * 1000 - window * self.window_ms < self.window_ms + self.deadline_ms
