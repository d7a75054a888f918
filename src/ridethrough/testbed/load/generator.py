"""One load generator process: sends its share of a pipeline's readings on schedule, whatever the cluster's state."""

import asyncio
import logging
import math
from collections.abc import Sequence
from contextlib import AsyncExitStack, nullcontext
from functools import partial

import msgspec
from pyroaring import BitMap

import ridethrough
from ridethrough.model.arrays import IntArray
from ridethrough.model.config import ClientConfig
from ridethrough.model.documents.loading import load_pipeline
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import Pipeline
from ridethrough.process.setup import run_process
from ridethrough.testbed.faults.latency import DelayQueue
from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.observation import describe_pipeline
from ridethrough.testbed.history.records import LoadStarted, WindowSent
from ridethrough.testbed.load.kinds import IngestKind
from ridethrough.testbed.load.model import DEFAULT_RATE, LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.schedule import WindowSchedule
from ridethrough.testbed.load.sender import ProducerSender, WindowOutcome, WindowSender, read_true_time

logger = logging.getLogger(__name__)

READINGS_PER_SECOND_PER_PROCESS = 500_000
_BALANCED_KINDS = ("http", "haproxy")


class GeneratorConfig(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    client: ClientConfig
    pipeline_file: str
    history_directory: str | None
    profile: LoadProfile = LoadProfile()
    share_index: int = 0
    share_count: int = 1
    duration_s: float | None = None  # counted from the connection
    ingest: IngestKind = "producer"
    is_redundant: bool = False  # for `producer`: another generator sends the same share
    producer_id: str | None = None  # for `producer`: equal after a restart
    gateway_urls: tuple[str, ...] = ()  # for the kinds that use HTTP
    device_address: str = ""  # for `c37118`: the HOST:PORT to listen on
    kafka_topic: str = ""  # for `kafka`: HOST:PORT/TOPIC
    round_trip_ms: float = 0.0  # added to HTTP requests; half of it to the frames of devices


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


async def _open_senders(
    config: GeneratorConfig, model: LoadModel, groups: list[IntArray], stack: AsyncExitStack
) -> Sequence[WindowSender]:
    """Return one for each delay group. The imports are deferred, because a producer needs none of them."""
    pipeline = model.index.pipeline
    if config.ingest in _BALANCED_KINDS:
        from ridethrough.testbed.load.balancer import open_balancer
        from ridethrough.testbed.load.haproxy import run_haproxy
        from ridethrough.testbed.load.http_sender import HttpSender

        deadline_s = pipeline.deadline_ms / 1000
        urls = config.gateway_urls
        if is_proxied := config.ingest == "haproxy":
            urls = (await stack.enter_async_context(run_haproxy(urls, pipeline.deadline_ms)),)
        balancer = await stack.enter_async_context(
            open_balancer(config.client, urls, deadline_s, is_proxied, config.round_trip_ms / 1000)
        )
        return [HttpSender(balancer, pipeline, sources, config.profile.tick_ms) for sources in groups]
    if config.ingest == "redundant-http":
        from ridethrough.testbed.load.redundant_sender import open_redundant_sender

        senders = (open_redundant_sender(config.client, config.gateway_urls, pipeline) for _ in groups)
        return [await stack.enter_async_context(sender) for sender in senders]
    if config.ingest == "paired-http":
        from ridethrough.testbed.load.paired_sender import open_paired_senders

        opening = open_paired_senders(config.client, config.gateway_urls, pipeline, groups, config.round_trip_ms / 1000)
        return await stack.enter_async_context(opening)
    if config.ingest == "c37118":
        from ridethrough.testbed.load.concentrators import ConcentratorSender, plan_concentrators, serve_concentrators

        devices = plan_concentrators(model, config.share_index, config.share_count)
        await stack.enter_async_context(serve_concentrators(model, devices, config.device_address))
        queue = DelayQueue(config.round_trip_ms / 2000)
        return [
            ConcentratorSender([item for item in devices if item.group_index == key], queue)
            for key in range(len(groups))
        ]
    if config.ingest == "kafka":
        from ridethrough.testbed.load.kafka_sender import open_kafka_senders

        (broker, topic), share = config.kafka_topic.split("/"), (config.share_index, config.share_count)
        return await stack.enter_async_context(open_kafka_senders(broker, topic, share, pipeline, groups))
    client = await stack.enter_async_context(ridethrough.connect(config.client))
    context = client.producer(pipeline.name, redundant=config.is_redundant, id=config.producer_id)
    producer = await stack.enter_async_context(context)
    deployed = (list(producer.source_names), tuple(producer.metrics), producer.window_ms)
    if deployed != (list(model.index.source_indices), pipeline.metrics, pipeline.window_ms):
        raise InvalidInputError(
            f'{config.pipeline_file}: sources, metrics or window_ms differ from the deployed "{pipeline.name}"; '
            "deploy this file first"
        )
    return [ProducerSender(producer)] * len(groups)


async def _generate_load(
    config: GeneratorConfig, model: LoadModel, totals: LoadTotals, shutdown: asyncio.Event
) -> None:
    definition = describe_pipeline(model.index.pipeline)
    groups = model.split_share(config.share_index, config.share_count)
    directory = config.history_directory
    async with AsyncExitStack() as stack:
        senders = await _open_senders(config, model, groups, stack)
        with HistoryWriter(directory, f"producer-{config.share_index}") if directory else nullcontext() as writer:
            if writer and config.share_index == 0:
                writer.append(definition)
            start_time, duration = read_true_time(), math.inf if config.duration_s is None else config.duration_s
            sender = ShareSender(model, senders, writer, totals, start_time, start_time + duration, config.ingest)
            if writer:
                share = config.share_index, config.share_count
                writer.append(
                    LoadStarted(writer.name, start_time, definition.digest, model.profile, *share, sender.first_window)
                )
            shutdown_waiter = asyncio.create_task(shutdown.wait())
            shutdown_waiter.add_done_callback(lambda _: sender.request_stop())
            await asyncio.gather(*(sender.send_group(*group) for group in enumerate(groups) if len(group[1])))
            shutdown_waiter.cancel()
        try:
            await stack.aclose()
        except RidethroughError as error:  # the history shows which windows are lost
            logger.warning("the last windows were not confirmed", extra={"error": str(error)})


class ShareSender:
    """Sends every window from the one that contains `start_time` to the one that contains `end_time`.

    The first of them lacks the ticks before `start_time`, as after any restart. It is not recorded as sent, so the
    checker reports a result that covers it. Over HTTP and Kafka, a result may cover what was acknowledged:
    gateways that have been running cannot distinguish a new sender from a source that was silent.
    """

    def __init__(
        self,
        model: LoadModel,
        senders: Sequence[WindowSender],  # by delay group
        writer: HistoryWriter | None,
        totals: LoadTotals,
        start_time: float,
        end_time: float,
        ingest: IngestKind,
    ) -> None:
        self._model, self._senders, self._writer, self._totals = model, senders, writer, totals
        self._is_pipelined = ingest in _BALANCED_KINDS  # a window starts before the previous one has its replies
        self._records_partial_window = self._is_pipelined or ingest == "kafka"
        self._start_time, self._end_time = start_time, end_time
        self._window_seconds = model.index.pipeline.window_ms / 1000
        self.first_window = int(start_time / self._window_seconds) + 1

    def request_stop(self) -> None:
        self._end_time = min(self._end_time, read_true_time())

    async def send_group(self, group_index: int, sources: IntArray) -> None:
        deadline_seconds = (self._model.index.pipeline.deadline_ms + self._model.get_delay_ms(group_index)) / 1000
        window = self.first_window - 1
        async with asyncio.TaskGroup() as tasks:
            while window * self._window_seconds < self._end_time:
                task = tasks.create_task(self._send_window(window, group_index, sources))
                if not self._is_pipelined:
                    await task
                # Preparing the next window at once would delay the transmission of the one just sealed.
                delay = min(self._model.profile.tick_ms / 1000, self._window_seconds / 2) / 2
                end_time = (window + 1) * self._window_seconds + self._model.get_delay_ms(group_index) / 1000
                await asyncio.sleep(max(end_time + delay - read_true_time(), 0))
                # After a pause of this process, the windows that are already due are skipped.
                window = max(window + 1, int((read_true_time() - deadline_seconds) / self._window_seconds))

    async def _send_window(self, window: int, group_index: int, sources: IntArray) -> None:
        schedule, sender = WindowSchedule(self._model, window, group_index, sources), self._senders[group_index]
        first_tick = 0
        if window < self.first_window:
            first_tick = max(
                1, sum(schedule.get_due_time(tick) < self._start_time for tick in range(schedule.tick_count))
            )
        omitted_count = schedule.count_readings(first_tick)
        if self._is_pipelined:  # its requests can seal it before the outcome is known
            count = schedule.count_readings(schedule.tick_count) - omitted_count
            self._record_outcome(
                window, group_index, 0.0, omitted_count, WindowOutcome(count, unconfirmed=BitMap(range(count)))
            )
        outcome = await sender.send_window(schedule, first_tick)
        lag = max(read_true_time() - schedule.get_due_time(schedule.tick_count - 1), 0.0)
        if not first_tick:
            totals = self._totals
            totals.window_count = max(totals.window_count, window - self.first_window + 1)
            totals.accepted_count += outcome.accepted_count
            totals.refused_count += len(outcome.refused)
            totals.max_load_lag_seconds = max(totals.max_load_lag_seconds, lag)
        if self._records_partial_window or not first_tick:
            self._record_outcome(window, group_index, lag, omitted_count, outcome)
        await sender.seal_window(schedule)

    def _record_outcome(
        self, window: int, group_index: int, lag: float, omitted_count: int, outcome: WindowOutcome
    ) -> None:
        if self._writer:
            refused = BitMap(range(omitted_count)) | outcome.refused.shift(omitted_count)
            unconfirmed = outcome.unconfirmed.shift(omitted_count)
            unconfirmed.run_optimize()
            self._writer.append(
                WindowSent(self._writer.name, window, group_index, lag, outcome.accepted_count, refused, unconfirmed)
            )
