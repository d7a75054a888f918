"""Sends each tick to one gateway through a `Balancer`, and reports what the gateways acknowledged.

A window's requests overlap, and its watermark follows their replies. A window of one tick has one request, which
carries the watermark. The next window's readings wait for the replies while a retry could still be on time, because
they would make it late.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

import msgspec
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.balancer import Balancer, Response
from ridethrough.testbed.load.encoding import JSON_HEADERS, create_encoder
from ridethrough.testbed.load.schedule import Batch, WindowSchedule
from ridethrough.testbed.load.sender import WindowOutcome, pace_ticks, read_true_time, sleep_until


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
    """It gives up a window's requests at the window's deadline. Calls for consecutive windows may overlap."""

    def __init__(self, balancer: Balancer, pipeline: Pipeline, sources: IntArray, tick_ms: int) -> None:
        self._balancer, self._encoder = balancer, create_encoder(pipeline, sources)
        self._path, self._deadline_s = f"/v1/pipelines/{pipeline.name}", pipeline.deadline_ms / 1000
        self._has_one_request = pipeline.window_ms <= tick_ms  # for each window
        self._last_requests: list[asyncio.Task[Response | None]] = []

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        previous, requests, reading_counts = self._last_requests, list[asyncio.Task[Response | None]](), []
        self._last_requests = requests
        name = f"readings?watermark_ns={schedule.end_ns}" if self._has_one_request else "readings"
        async with asyncio.TaskGroup() as group:
            async for batches in self._pace_requests(schedule, first_tick):
                if reading_count := sum(len(batch.sources) for batch in batches):
                    body, headers = self._encoder.encode_request(batches)
                    if previous:
                        last_retry_time = schedule.start_ns / 1e9 + self._deadline_s - 2 * self._balancer.response_time
                        await asyncio.wait(previous, timeout=last_retry_time - read_true_time())
                    reading_counts.append(reading_count)
                    requests.append(group.create_task(self._post_request(schedule, name, body, headers)))
                    await asyncio.sleep(0)  # so that it starts before the next tick is prepared
        outcome = WindowOutcome()
        for reading_count, task in zip(reading_counts, requests, strict=True):
            record_response(outcome, reading_count, task.result())
        return outcome

    async def seal_window(self, schedule: WindowSchedule) -> None:
        if len(sources := schedule.list_idle_sources() if self._has_one_request else schedule.reporting_sources):
            body = self._encoder.encode_watermark(schedule.end_ns, sources)
            await self._post_request(schedule, "watermark", body, JSON_HEADERS)

    async def _pace_requests(self, schedule: WindowSchedule, first_tick: int) -> AsyncIterator[list[Batch]]:
        if self._has_one_request:
            batches = schedule.make_remaining_batches(first_tick)
            await sleep_until(schedule.find_send_time(schedule.tick_count - 1))
            yield batches
        else:
            async for batches in pace_ticks(schedule, first_tick):
                yield batches

    async def _post_request(
        self, schedule: WindowSchedule, name: str, body: bytes, headers: dict[str, str]
    ) -> Response | None:
        timeout_s = schedule.end_ns / 1e9 + self._deadline_s - read_true_time()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                return await self._balancer.post_request(f"{self._path}/{name}", body, headers, timeout_s)
        return None
