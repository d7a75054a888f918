"""Reports C37.118.2 streams that deliver frames from which no result can come."""

import logging
from collections.abc import Sequence

from ridethrough.gateway.connectors.c37118.feed import PipelineFeed
from ridethrough.gateway.connectors.c37118.fields import find_refused_channels
from ridethrough.gateway.input_health import Problem
from ridethrough.model.connectors import PmuStream

logger = logging.getLogger(__name__)

LABEL = "C37.118.2"


class FeedHealth:
    def __init__(self, feed: PipelineFeed) -> None:
        self._feed, self._pipeline = feed, feed.pipeline
        self._version: int | None = None
        self._channel_problem = ""
        self._problem: Problem | None = None

    def update_problem(self, pinned_streams: Sequence[PmuStream], now: float) -> None:
        """Update the pipeline's `problems`. The placers have checked the channels of the other streams."""
        if (schema := self._pipeline.get_schema()).version != self._version:
            self._version, self._channel_problem = schema.version, self._check_channels(pinned_streams)
        previous, self._problem = self._problem, self._feed.health.describe_problem(now)
        if self._problem and not previous:
            fields = {"pipeline": self._pipeline.name, **self._problem._asdict()}
            logger.error("the PMU streams are unusable", extra=fields)
        self._pipeline.problems[LABEL] = self._channel_problem or (self._problem.cause if self._problem else "")

    def clear_problem(self) -> None:
        self._pipeline.problems.pop(LABEL, None)

    def _check_channels(self, streams: Sequence[PmuStream]) -> str:
        """Log the refused channels. Return the cause of one that the pipeline needs, or whose device has no other."""
        schema, causes, problem = self._pipeline.get_schema(), set[str](), ""
        for stream in streams:
            refusals = find_refused_channels(stream, schema)
            causes.update(refusals.values())
            for metric, cause in refusals.items():
                if metric in schema.metrics or len(refusals) == len(stream.channels):
                    problem = cause
        for cause in causes:
            logger.error("refused a PMU channel", extra={"pipeline": self._pipeline.name, "cause": cause})
        return problem
