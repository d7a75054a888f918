"""Subscribes to the deployed outputs and feeds their trackers. Performs no I/O and reads no clock."""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence

from ridethrough.client.subscriber_core import SubscriberCore
from ridethrough.placer.dashboard.tracker import OutputTracker
from ridethrough.transport.node import Instant, Network

MAX_MONITORED_OUTPUTS = 16
TICK_INTERVAL = 0.2
STALL_THRESHOLD = 0.5  # between two calls of `advance`, on the wall clock, so that a step of the clock also counts


def select_outputs(outputs: Mapping[str, Sequence[str]]) -> Iterator[tuple[str, str]]:
    """Yield the monitored pairs of pipeline and output: every pipeline's first output, then every second, and so on."""
    rows = itertools.zip_longest(*([(pipeline, name) for name in names] for pipeline, names in outputs.items()))
    return itertools.islice(filter(None, itertools.chain.from_iterable(rows)), MAX_MONITORED_OUTPUTS)


class PipelineMonitor(SubscriberCore):
    def __init__(
        self, placer_address: str, pipeline: str, trackers: Mapping[str, OutputTracker], network: Network
    ) -> None:
        super().__init__([placer_address], pipeline, network)
        self._trackers = {self.add_subscription(output): tracker for output, tracker in trackers.items()}
        self._last_wall_time = math.inf

    def advance(self, now: Instant) -> float:
        has_stalled, self._last_wall_time = now.wall - self._last_wall_time > STALL_THRESHOLD, now.wall
        next_time = min(now.monotonic + TICK_INTERVAL, super().advance(now))
        for subscription, tracker in self._trackers.items():
            if has_stalled:
                tracker.exclude_due_windows(now.wall * 1000)
            while subscription.results:
                tracker.record_result(subscription.results.popleft())
            tracker.record_overdue_windows(now.wall * 1000)
        return next_time
