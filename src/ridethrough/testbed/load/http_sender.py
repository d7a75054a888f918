"""Sends each tick to one gateway through a `Balancer`, and reports what the gateways acknowledged.

A window's requests overlap. Its watermark and the next window's readings follow their replies, so a retry is late only
if the window has expired.
"""

import asyncio
from contextlib import suppress

import msgspec
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.balancer import Balancer, Response
from ridethrough.testbed.load.encoding import create_encoder
from ridethrough.testbed.load.schedule import WindowSchedule
from ridethrough.testbed.load.sender import WindowOutcome, pace_ticks, read_true_time


class _Report(msgspec.Struct):
    accepted: int
    repeated: int = 0
    refused: list[tuple[int, int]] = []


def record_response(outcome: WindowOutcome, reading_count: int, response: Response | None) -> None:
    """Append a request of `reading_count` readings to `outcome`. `response` is None if no gateway answered."""
    start, outcome.reading_count = outcome.reading_count, outcome.reading_count + reading_count
    if response is None:
        outcome.unconfirmed.add_range(start, outcome.reading_count)
        return
    report = msgspec.json.decode(response.body, type=_Report)
    if report.accepted + report.repeated == reading_count:
        return
    listed = BitMap().union(*(BitMap(range(start + first, start + stop)) for first, stop in report.refused))
    if len(listed) < reading_count - report.accepted:  # a report has a limited number of ranges
        listed.add_range(listed.max() if listed else start, outcome.reading_count)
    is_exact = not response.is_retry and len(listed) == reading_count - report.accepted - report.repeated
    (outcome.refused if is_exact else outcome.unconfirmed).update(listed)


class HttpSender:
    """It gives up a window's requests at the window's deadline."""

    def __init__(self, balancer: Balancer, pipeline: Pipeline, sources: IntArray, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks  # for the watermarks, whose replies no later request needs
        self._balancer, self._encoder = balancer, create_encoder(pipeline, sources)
        self._path, self._deadline_s = f"/v1/pipelines/{pipeline.name}", pipeline.deadline_ms / 1000

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        requests = []
        async with asyncio.TaskGroup() as group:
            async for batches in pace_ticks(schedule, first_tick):
                if reading_count := sum(len(batch.sources) for batch in batches):
                    body = self._encoder.encode_batches(batches)
                    request = self._post_request(schedule, "readings", body, self._encoder.content_type)
                    requests.append((reading_count, group.create_task(request)))
                    await asyncio.sleep(0)  # so that it starts before the next tick is prepared
        outcome = WindowOutcome()
        for reading_count, task in requests:
            record_response(outcome, reading_count, task.result())
        return outcome

    async def seal_window(self, schedule: WindowSchedule) -> None:
        body = self._encoder.encode_watermark(schedule)
        self._tasks.create_task(self._post_request(schedule, "watermark", body, "application/json"))

    async def _post_request(self, schedule: WindowSchedule, name: str, body: bytes, kind: str) -> Response | None:
        with suppress(TimeoutError):
            async with asyncio.timeout(schedule.end_ns / 1e9 + self._deadline_s - read_true_time()):
                return await self._balancer.post_request(f"{self._path}/{name}", body, kind)
        return None
