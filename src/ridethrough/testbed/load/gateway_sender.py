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
import numpy as np

from ridethrough.client.producer.reports import SendReport
from ridethrough.gateway.formats.records import Reading
from ridethrough.model.arrays import NO_INDICES, FloatArray, IntArray
from ridethrough.model.config import ClientConfig
from ridethrough.model.pipeline import Pipeline
from ridethrough.transport.tls import create_client_context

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
                async with self._session.post(f"{self._url}/{path}", data=body, raise_for_status=True) as response:
                    await response.read()
                    return
            await asyncio.sleep(RETRY_DELAY_S)


class GatewaySender:
    """Stands in for the `Producer` of one delay group. Every window must end with a watermark."""

    def __init__(self, channels: Sequence[_Channel], pipeline: Pipeline) -> None:
        self._channels = channels
        self._names = np.array([source.name for source in pipeline.sources], dtype=object)

    async def send(self, sources: IntArray, timestamps: IntArray, values: FloatArray, metric: str) -> SendReport:
        batch = list(map(Reading, self._names[sources], timestamps.tolist(), values.tolist(), [metric] * len(values)))
        for channel in self._channels:
            channel.windows[-1].batches.append(batch)
            channel.changed.set()
        return SendReport(len(batch), 0, 0, 0, NO_INDICES)

    async def advance_watermark(self, timestamp_ns: int, sources: IntArray) -> None:
        body = msgspec.json.encode({"timestamp_ns": timestamp_ns, "sources": self._names[sources].tolist()})
        for channel in self._channels:
            channel.windows[-1].watermark = body
            channel.windows.append(_Window())
            channel.changed.set()


@asynccontextmanager
async def open_sender(config: ClientConfig, urls: Sequence[str], pipeline: Pipeline) -> AsyncIterator[GatewaySender]:
    """Leaving the block waits for the queued windows, for at most the pipeline's deadline."""
    async with (
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_client_context(config) or True),
            headers={"Authorization": f"Bearer {config.token}"},
            timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S),
        ) as session,
        asyncio.TaskGroup() as group,
    ):
        window_count = pipeline.deadline_ms // pipeline.window_ms + _EXTRA_WINDOW_COUNT
        channels = [_Channel(session, f"{url}/v1/pipelines/{pipeline.name}", window_count) for url in urls]
        tasks = [group.create_task(channel.post_windows()) for channel in channels]
        yield GatewaySender(channels, pipeline)
        with suppress(TimeoutError):
            async with asyncio.timeout(pipeline.deadline_ms / 1000):
                while any(len(channel.windows) > 1 for channel in channels):
                    await asyncio.sleep(RETRY_DELAY_S)
        for task in tasks:
            task.cancel()
