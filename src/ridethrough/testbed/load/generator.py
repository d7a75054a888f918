"""One load generator process: sends its share of a pipeline's readings on schedule, whatever the cluster's state."""

import asyncio
import math
import time
from collections.abc import Sequence
from contextlib import AsyncExitStack, nullcontext
from functools import partial
from typing import TYPE_CHECKING

import msgspec
from pyroaring import BitMap

import ridethrough
from ridethrough.model.arrays import IntArray
from ridethrough.model.config import ClientConfig
from ridethrough.model.documents.loading import load_pipeline
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Pipeline
from ridethrough.process.setup import run_process
from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.observation import describe_pipeline
from ridethrough.testbed.history.records import LoadStarted, WindowSent
from ridethrough.testbed.load.model import DEFAULT_RATE, LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.schedule import WindowSchedule

if TYPE_CHECKING:
    from ridethrough.client.producer.api import Producer
    from ridethrough.testbed.load.gateway_sender import GatewaySender

READINGS_PER_SECOND_PER_PROCESS = 500_000
# Devices have their own clocks, so the schedule ignores an injected shift of this host's `time.time`.
_read_true_time = partial(time.clock_gettime, time.CLOCK_REALTIME)


class GeneratorConfig(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    client: ClientConfig
    pipeline_file: str
    history_directory: str | None
    profile: LoadProfile = LoadProfile()
    share_index: int = 0
    share_count: int = 1
    duration_s: float | None = None  # counted from the connection
    gateway_urls: tuple[str, ...] = ()  # each gets every reading, instead of the generator's own producer


class LoadTotals(msgspec.Struct):
    """Of the complete windows that a generator sent."""

    window_count: int = 0
    accepted_count: int = 0
    refused_count: int = 0
    max_load_lag_seconds: float = 0.0


def choose_process_count(pipeline: Pipeline, rate_scale: float = 1.0) -> int:
    rate = sum(source.rate or DEFAULT_RATE for source in pipeline.sources) * len(pipeline.metrics)
    return max(1, round(rate * rate_scale / READINGS_PER_SECOND_PER_PROCESS))


def run_generator(config: GeneratorConfig, totals: LoadTotals | None = None) -> None:
    """Send readings for `config.duration_s` or until SIGTERM, then finish the current window. Update `totals`."""
    model = LoadModel(PipelineIndex(load_pipeline(config.pipeline_file)), config.profile)
    generate_load = partial(_generate_load, config, model, totals or LoadTotals())
    run_process(f"producer:{config.share_index}", generate_load)


async def _generate_load(
    config: GeneratorConfig, model: LoadModel, totals: LoadTotals, shutdown: asyncio.Event
) -> None:
    pipeline = model.index.pipeline
    definition = describe_pipeline(pipeline)
    groups = model.split_share(config.share_index, config.share_count)
    directory = config.history_directory
    async with (
        ridethrough.connect(config.client) as client,
        client.producer(pipeline.name) as producer,
        AsyncExitStack() as stack,
    ):
        deployed = (list(producer.source_names), tuple(producer.metrics), producer.window_ms)
        if deployed != (list(model.index.source_indices), pipeline.metrics, pipeline.window_ms):
            raise InvalidInputError(
                f'{config.pipeline_file}: sources, metrics or window_ms differ from the deployed "{pipeline.name}"; '
                "deploy this file first"
            )
        producers: list[Producer | GatewaySender] = [producer] * len(groups)
        if config.gateway_urls:
            from ridethrough.testbed.load.gateway_sender import open_sender  # deferred, because it imports aiohttp

            senders = (open_sender(config.client, config.gateway_urls, pipeline) for _ in groups)
            producers = [await stack.enter_async_context(sender) for sender in senders]
        with HistoryWriter(directory, f"producer-{config.share_index}") if directory else nullcontext() as writer:
            if writer and config.share_index == 0:
                writer.append(definition)
            start_time, duration = _read_true_time(), math.inf if config.duration_s is None else config.duration_s
            sender = ShareSender(model, producers, writer, totals, start_time, start_time + duration)
            if writer:
                share = config.share_index, config.share_count
                writer.append(
                    LoadStarted(writer.name, start_time, definition.digest, model.profile, *share, sender.first_window)
                )
            shutdown_waiter = asyncio.create_task(shutdown.wait())
            shutdown_waiter.add_done_callback(lambda _: sender.request_stop())
            await asyncio.gather(*(sender.send_group(*group) for group in enumerate(groups) if len(group[1])))
            shutdown_waiter.cancel()


class ShareSender:
    """Sends every window from the one that contains `start_time` to the one that contains `end_time`.

    The first of them lacks the ticks before `start_time`, as after any restart. It is not recorded as sent, so the
    checker reports a result that covers it.
    """

    def __init__(
        self,
        model: LoadModel,
        producers: Sequence["Producer | GatewaySender"],  # by delay group
        writer: HistoryWriter | None,
        totals: LoadTotals,
        start_time: float,
        end_time: float,
    ) -> None:
        self._model, self._producers, self._writer, self._totals = model, producers, writer, totals
        self._start_time, self._end_time = start_time, end_time
        self._window_seconds = model.index.pipeline.window_ms / 1000
        self.first_window = int(start_time / self._window_seconds) + 1

    def request_stop(self) -> None:
        self._end_time = min(self._end_time, _read_true_time())

    async def send_group(self, group_index: int, sources: IntArray) -> None:
        deadline_seconds = (self._model.index.pipeline.deadline_ms + self._model.get_delay_ms(group_index)) / 1000
        window = self.first_window - 1
        while window * self._window_seconds < self._end_time:
            await self._send_window(window, group_index, sources)
            # Preparing the next window at once would delay the transmission of the one just sealed.
            await asyncio.sleep(min(self._model.profile.tick_ms / 1000, self._window_seconds / 2) / 2)
            # After a pause of this process, the windows that are already due are skipped.
            window = max(window + 1, int((_read_true_time() - deadline_seconds) / self._window_seconds))

    async def _send_window(self, window: int, group_index: int, sources: IntArray) -> None:
        schedule = WindowSchedule(self._model, window, group_index, sources)
        producer, is_partial = self._producers[group_index], window < self.first_window
        refused, sent_count = BitMap(), 0
        for tick in range(schedule.tick_count):
            if is_partial and (tick == 0 or schedule.get_due_time(tick) < self._start_time):
                continue
            batches = schedule.make_batches(tick)
            while (delay := schedule.get_due_time(tick) - _read_true_time()) > 0:
                await asyncio.sleep(delay)
            for batch in batches:
                report = await producer.send(batch.sources, batch.timestamps, batch.values, metric=batch.metric)
                refused.update(sent_count + int(index) for index in report.refused)
                sent_count += len(batch.sources)
        if not is_partial:
            lag = _read_true_time() - schedule.get_due_time(schedule.tick_count - 1)
            accepted_count = sent_count - len(refused)
            totals = self._totals
            totals.window_count = max(totals.window_count, window - self.first_window + 1)
            totals.accepted_count += accepted_count
            totals.refused_count += len(refused)
            totals.max_load_lag_seconds = max(totals.max_load_lag_seconds, lag)
            if self._writer:
                self._writer.append(WindowSent(self._writer.name, window, group_index, lag, accepted_count, refused))
        await producer.advance_watermark(schedule.end_ns, schedule.reporting_sources)
