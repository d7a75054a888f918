"""What a load generator needs of each way to send readings, and the implementation for a Python producer."""

import asyncio
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Protocol

from pyroaring import BitMap

from ridethrough.testbed.load.schedule import Batch, WindowSchedule

if TYPE_CHECKING:
    from ridethrough.client.producer.api import Producer

# Devices have their own clocks, so the schedule ignores an injected shift of this host's `time.time`.
read_true_time = partial(time.clock_gettime, time.CLOCK_REALTIME)


@dataclass
class WindowOutcome:
    """The bitmaps hold indices among the window's readings, in the order of the schedule."""

    reading_count: int = 0
    refused: BitMap = field(default_factory=BitMap)
    unconfirmed: BitMap = field(default_factory=BitMap)  # no reply shows whether they were applied

    @property
    def accepted_count(self) -> int:
        return self.reading_count - len(self.refused) - len(self.unconfirmed)


class WindowSender(Protocol):
    """Sends the windows of one delay group, one after the other."""

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        """Send the ticks from `first_tick` on, each when it is due."""

    async def seal_window(self, schedule: WindowSchedule) -> None:
        """Called once the outcome is in the history."""


async def sleep_until(true_time: float) -> None:
    while (delay := true_time - read_true_time()) > 0:
        await asyncio.sleep(delay)


async def sleep_until_due(schedule: WindowSchedule, tick: int) -> None:
    await sleep_until(schedule.get_due_time(tick))


async def pace_ticks(schedule: WindowSchedule, first_tick: int) -> AsyncIterator[list[Batch]]:
    """Yield each tick's batches at its send time, and return at the window's end."""
    for tick in range(first_tick, schedule.tick_count):
        batches = schedule.make_batches(tick)
        await sleep_until(schedule.find_send_time(tick))
        yield batches
    await sleep_until_due(schedule, schedule.tick_count - 1)


async def pace_batches(schedule: WindowSchedule, first_tick: int) -> AsyncIterator[Batch]:
    async for batches in pace_ticks(schedule, first_tick):
        for batch in batches:
            yield batch


class ProducerSender:
    def __init__(self, producer: "Producer") -> None:
        self._producer = producer

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        outcome = WindowOutcome()
        async for batch in pace_batches(schedule, first_tick):
            report = await self._producer.send(batch.sources, batch.timestamps, batch.values, metric=batch.metric)
            if len(report.refused):
                outcome.refused.update(BitMap(report.refused).shift(outcome.reading_count))
            outcome.reading_count += len(batch.sources)
        return outcome

    async def seal_window(self, schedule: WindowSchedule) -> None:
        await self._producer.advance_watermark(schedule.end_ns, schedule.reporting_sources)
