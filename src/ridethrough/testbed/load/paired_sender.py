"""Posts each window as one request to two gateways, with `?redundant=true` and the window's watermark.

A gateway gets all or nothing of a window, so no request waits for another or is retried, and a result that covers a
source must contain all of its readings. This is how a sender meets a deadline of a few round trips through a failure.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress

import aiohttp

from ridethrough.model.arrays import IntArray
from ridethrough.model.config import ClientConfig
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.balancer import compute_attempt_timeout, open_session
from ridethrough.testbed.load.encoding import JSON_HEADERS, create_encoder
from ridethrough.testbed.load.schedule import WindowSchedule
from ridethrough.testbed.load.sender import WindowOutcome, sleep_until

PostRequests = Callable[[str, bytes, dict[str, str]], None]  # the path after the pipeline's, a body and its headers


class PairedSender:
    def __init__(self, post_requests: PostRequests, pipeline: Pipeline, sources: IntArray) -> None:
        self._post_requests, self._encoder = post_requests, create_encoder(pipeline, sources)
        self._request: tuple[bytes, dict[str, str]] | None = None

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        """The request seals the window, so it is left to `seal_window`."""
        batches = schedule.make_remaining_batches(first_tick)
        reading_count = sum(len(batch.sources) for batch in batches)
        await sleep_until(schedule.find_send_time(schedule.tick_count - 1))
        self._request = self._encoder.encode_request(batches) if reading_count else None
        return WindowOutcome(reading_count)

    async def seal_window(self, schedule: WindowSchedule) -> None:
        if self._request is not None:
            self._post_requests(f"readings?redundant=true&watermark_ns={schedule.end_ns}", *self._request)
        if len(sources := schedule.list_idle_sources()):
            body = self._encoder.encode_watermark(schedule.end_ns, sources)
            self._post_requests("watermark?redundant=true", body, JSON_HEADERS)


async def _post_request(session: aiohttp.ClientSession, url: str, body: bytes, headers: dict[str, str]) -> None:
    with suppress(aiohttp.ClientError, TimeoutError):
        async with session.post(url, data=body, headers=headers) as response:
            await response.read()


@asynccontextmanager
async def open_paired_senders(
    config: ClientConfig, urls: Sequence[str], pipeline: Pipeline, groups: Sequence[IntArray], round_trip: float
) -> AsyncIterator[list[PairedSender]]:
    """Yield one for each of `groups`. Leaving the block waits for the open requests."""

    def post_requests(path: str, body: bytes, headers: dict[str, str]) -> None:
        for url in urls:
            tasks.create_task(_post_request(session, f"{url}/v1/pipelines/{pipeline.name}/{path}", body, headers))

    timeout_s = compute_attempt_timeout(pipeline.deadline_ms / 1000)
    async with open_session(config, timeout_s, round_trip) as session, asyncio.TaskGroup() as tasks:
        yield [PairedSender(post_requests, pipeline, sources) for sources in groups]
