"""Reports C37.118.2 streams that deliver frames from which no result can come."""

import logging
import math
from collections.abc import Sequence

import numpy as np

from ridethrough.gateway import input_health
from ridethrough.gateway.connectors.c37118.feed import PipelineFeed
from ridethrough.gateway.connectors.c37118.fields import find_refused_channels
from ridethrough.gateway.connectors.c37118.measurements import REFUSAL_COLUMNS
from ridethrough.gateway.input_health import MIN_INTERVAL_COUNT, Problem
from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.connectors import PmuStream

logger = logging.getLogger(__name__)

LABEL, DEVICES_LABEL = "C37.118.2", "C37.118.2 devices"
MAX_DESCRIBED_DEVICES = 200


class FeedHealth:
    def __init__(self, feed: PipelineFeed) -> None:
        self.device_problems: dict[int, str] = {}  # by index, of at most MAX_DESCRIBED_DEVICES
        self._feed, self._pipeline = feed, feed.pipeline
        self._version: int | None = None
        self._pinned_streams: Sequence[PmuStream] = ()
        self._check_time = -math.inf
        self._failed_counts: IntArray = np.zeros(0, np.int64)  # consecutive intervals, by device

    def update_problem(self, pinned_streams: Sequence[PmuStream], is_mapped: BoolArray, now: float) -> None:
        """`is_mapped` marks the devices with a reading for any pipeline. The placers have checked the placed ones."""
        version, pipeline = self._pipeline.get_schema().version, self._pipeline
        if version != self._version or pinned_streams != self._pinned_streams:
            self._version, self._pinned_streams = version, pinned_streams
            pipeline.problems[LABEL] = self._check_channels(pinned_streams)
        pipeline.refusals.set_problem(LABEL, self._feed.health.describe_problem(now))
        if now >= self._check_time + input_health.INTERVAL_S:
            self._check_time = now
            pipeline.refusals.set_problem(DEVICES_LABEL, self._check_devices(is_mapped))

    def clear_problem(self) -> None:
        self._pipeline.problems.pop(LABEL, None)
        for label in (LABEL, DEVICES_LABEL):
            self._pipeline.refusals.set_problem(label, None)

    def _check_devices(self, is_mapped: BoolArray) -> Problem | None:
        """Judge each device's interval. One that has sent no frame in it keeps its verdict while it streams."""
        feed, table = self._feed, self._feed.decoder.devices
        refusals = np.column_stack([table[column] for column in REFUSAL_COLUMNS.values()])
        totals, has_frames = table["frame_count"] * table["reading_count"], table["frame_count"] > 0
        is_failed = has_frames & ((2 * refusals.sum(axis=1) > totals) | ~is_mapped)
        counts = np.pad(self._failed_counts, (0, len(table) - len(self._failed_counts)))
        self._failed_counts = counts = np.where(has_frames, (counts + 1) * is_failed, counts)
        for column in ("frame_count", *REFUSAL_COLUMNS.values()):
            table[column] = 0
        for index in np.flatnonzero(counts * ~has_frames).tolist():
            counts[index] *= index in feed.devices and feed.devices[index].is_streaming
        failed = [index for index in np.flatnonzero(counts >= MIN_INTERVAL_COUNT).tolist() if index in feed.devices]

        def describe_device(index: int) -> str:
            if not is_mapped[index]:
                return feed.mapping_problems.get(index, "no pipeline has a source of its stations")
            reason, row = list(REFUSAL_COLUMNS)[refusals[index].argmax()], table[index]
            sample = f"timestamp_ns {row['refused_ns']}, STAT 0x{row['refused_status']:04X}"
            return f"most readings are refused as {reason}, such as one with {sample}"

        previous, described = self.device_problems, failed[:MAX_DESCRIBED_DEVICES]
        self.device_problems = {
            index: previous[index] if index in previous and not has_frames[index] else describe_device(index)
            for index in described
        }
        if not failed:
            return None
        unmapped_count = sum(not is_mapped[index] and index in feed.mapping_problems for index in failed)
        return Problem(
            cause=f"{len(failed):,} of {len(feed.devices):,} devices send frames that give few or no readings",
            sample=f"{feed.devices[failed[0]].label}: {self.device_problems[failed[0]]}",
            reason="unmapped" if unmapped_count else "refused",
            is_blocking=2 * unmapped_count > len(feed.devices),  # `feed.health` judges the refused readings
        )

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
