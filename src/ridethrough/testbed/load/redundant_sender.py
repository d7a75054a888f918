"""Posts a load generator's readings to every gateway as an unreliable sender would: reordered, regrouped and repeated.

The readings of one window go in any order, but only after the previous window's were acknowledged. So none is late,
and a result that covers a source must contain all that were sent, whatever any gateway process replied.
"""

import asyncio
import random
from collections import deque
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

import aiohttp
import msgspec

from ridethrough.gateway.formats.records import Reading
from ridethrough.model.config import ClientConfig
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.balancer import open_session
from ridethrough.testbed.load.encoding import JsonEncoder
from ridethrough.testbed.load.schedule import WindowSchedule
from ridethrough.testbed.load.sender import WindowOutcome, pace_batches

REQUEST_TIMEOUT_S = 0.5
RETRY_DELAY_S = 0.05
DEFERRED_SHARE = 0.2  # of the requests; they follow the window's other readings
REPEATED_SHARE = 0.1  # of the requests; half of their readings are sent again in another one, as after a lost reply
_EXTRA_WINDOW_COUNT = 3  # that a queue holds beyond the deadline


@dataclass
class _Window:
    batches: deque[list[Reading]] = field(default_factory=deque)
    watermark: bytes | None = None  # set after the last batch


class _Channel:
    """The queue of one gateway. While that is unreachable, it drops whole windows that are past their deadline."""

    def __init__(self, session: aiohttp.ClientSession, url: str, max_window_count: int) -> None:
        self.windows = deque([_Window()], max_window_count)
        self.changed = asyncio.Event()
        self._session, self._url = session, url
        self._random = random.Random(url)

    async def post_windows(self) -> None:
        while True:
            window, deferred = self.windows[0], list[Reading]()
            while window.batches or window.watermark is None:
                if not window.batches:
                    self.changed.clear()
                    await self.changed.wait()
                    continue
                batch = window.batches.popleft()
                boundary = self._random.randint(0, len(batch))
                parts = [batch[:boundary], batch[boundary:]]
                if self._random.random() < REPEATED_SHARE:
                    deferred += batch[::2]
                if self._random.random() < DEFERRED_SHARE:
                    deferred += parts.pop()
                await asyncio.gather(*(self._post_readings(window, part) for part in parts))
            await self._post_readings(window, deferred[::-1])
            await self._post_body(window, "watermark", window.watermark)
            if self.windows[0] is window:
                self.windows.popleft()

    async def _post_readings(self, window: _Window, readings: list[Reading]) -> None:
        if readings:
            await self._post_body(window, "readings", msgspec.json.Encoder().encode_lines(readings))

    async def _post_body(self, window: _Window, path: str, body: bytes) -> None:
        while self.windows[0] is window:
            with suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.post(f"{self._url}/{path}?redundant=true", data=body) as response:
                    await response.read()
                    return
            await asyncio.sleep(RETRY_DELAY_S)


class RedundantSender:
    def __init__(self, channels: Sequence[_Channel], pipeline: Pipeline) -> None:
        self._channels, self._encoder = channels, JsonEncoder(pipeline)

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        outcome = WindowOutcome()
        async for batch in pace_batches(schedule, first_tick):
            readings = self._encoder.list_readings(batch)
            outcome.reading_count += len(readings)
            for channel in self._channels:
                channel.windows[-1].batches.append(readings)
                channel.changed.set()
        return outcome

    async def seal_window(self, schedule: WindowSchedule) -> None:
        body = self._encoder.encode_watermark(schedule.end_ns, schedule.reporting_sources)
        for channel in self._channels:
            channel.windows[-1].watermark = body
            channel.windows.append(_Window())
            channel.changed.set()


@asynccontextmanager
async def open_redundant_sender(
    config: ClientConfig, urls: Sequence[str], pipeline: Pipeline
) -> AsyncIterator[RedundantSender]:
    """Leaving the block waits for the queued windows, for at most the pipeline's deadline."""
    async with open_session(config, REQUEST_TIMEOUT_S) as session, asyncio.TaskGroup() as group:
        window_count = pipeline.deadline_ms // pipeline.window_ms + _EXTRA_WINDOW_COUNT
        channels = [_Channel(session, f"{url}/v1/pipelines/{pipeline.name}", window_count) for url in urls]
        tasks = [group.create_task(channel.post_windows()) for channel in channels]
        yield RedundantSender(channels, pipeline)
        with suppress(TimeoutError):
            async with asyncio.timeout(pipeline.deadline_ms / 1000):
                while any(len(channel.windows) > 1 for channel in channels):
                    await asyncio.sleep(RETRY_DELAY_S)
        for task in tasks:
            task.cancel()
