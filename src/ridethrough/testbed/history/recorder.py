"""The recorder process: an ordinary client that writes every result, epoch and placer response to a history file."""

import asyncio
import multiprocessing
import os
import signal
import time
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import suppress
from typing import TYPE_CHECKING

import msgspec

import ridethrough
from ridethrough.model.config import ClientConfig
from ridethrough.model.encoding import ENCODER, compress, compute_digest
from ridethrough.model.epoch import Epoch
from ridethrough.model.errors import RidethroughError
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.reports.status import Health
from ridethrough.process.children import exit_with_parent
from ridethrough.process.setup import run_process
from ridethrough.testbed.history import records
from ridethrough.testbed.history.files import HistoryWriter, encode_record
from ridethrough.testbed.history.observation import describe_inventory, describe_pipeline, describe_result

if TYPE_CHECKING:
    from ridethrough.client.connection import Client

POLL_INTERVAL = 0.25
HISTORY_ENTRY_COUNT = 20
_FETCHER_NICENESS = 10


class RecorderConfig(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    client: ClientConfig
    pipelines: tuple[str, ...]
    history_directory: str
    min_coverage: float = 1.0


def run_recorder(config: RecorderConfig) -> None:
    """Record until SIGTERM."""

    async def record_history(shutdown: asyncio.Event) -> None:
        with HistoryWriter(config.history_directory, "recorder") as writer:
            async with ridethrough.connect(config.client) as client:
                await _Recorder(config, client, writer, fetcher).record_until(shutdown)

    import ridethrough.client.admin  # before the fork, so that aiohttp is imported once

    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as fetcher:
        fetcher.submit(_initialize_fetcher).result()  # forks now, before there is an event loop
        run_process("recorder", record_history)


def _initialize_fetcher() -> None:
    exit_with_parent(os.getppid())
    os.nice(_FETCHER_NICENESS)
    for signal_number in (signal.SIGTERM, signal.SIGINT):  # sent to the process group, they must stop only the parent
        signal.signal(signal_number, signal.SIG_IGN)


def _fetch_pipeline(config: ClientConfig, name: str) -> tuple[bytes, bytes]:
    """Return the digest and the encoded record of a pipeline.

    This runs in another process: for 40,000 sources it takes 0.1 s of CPU time, mostly with the GIL, and results that
    arrived on time would be recorded as late.
    """

    async def fetch_definition() -> records.PipelineDefined:
        async with ridethrough.connect(config) as client:
            document = await client.admin.get_pipeline_json(name)
        definition = describe_pipeline(msgspec.json.decode(document, type=Pipeline))
        # An epoch names the stored bytes, which lack the fields that were added after the deployment.
        return msgspec.structs.replace(definition, digest=compute_digest(compress(document)))

    definition = asyncio.run(fetch_definition())
    return definition.digest, encode_record(definition)


class _Recorder:
    def __init__(self, config: RecorderConfig, client: "Client", writer: HistoryWriter, fetcher: Executor) -> None:
        self._config, self._client, self._writer, self._fetcher = config, client, writer, fetcher
        self._task_group = asyncio.TaskGroup()
        self._subscriptions: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._epoch: Epoch | None = None
        self._document_digests: set[bytes] = set()
        self._health: dict[int, Health | None] = {}

    async def record_until(self, shutdown: asyncio.Event) -> None:
        placer_count = len(self._config.client.placers)
        self._writer.append(records.RecordingStarted(self._writer.name, time.time(), placer_count))
        async with self._task_group:
            services = [self._watch_epochs(), self._poll_documents(), self._poll_health()]
            services += map(self._poll_status, range(placer_count))
            tasks = [self._task_group.create_task(service) for service in services]
            await shutdown.wait()
            self._writer.append(records.RecordingStopped(self._writer.name, time.time()))
            for task in (*tasks, *self._subscriptions.values()):
                task.cancel()

    async def _watch_epochs(self) -> None:
        async for record in self._client.watch_epochs():
            self._writer.append(records.EpochObserved(self._writer.name, time.time(), record.data))
            self._epoch = record.epoch
            outputs = {
                (deployment.name, output)
                for deployment in record.epoch.deployments
                if deployment.name in self._config.pipelines
                for output in record.graphs[deployment.graph_digest].outputs
            }
            for key in outputs:
                if key not in self._subscriptions or self._subscriptions[key].done():
                    self._subscriptions[key] = self._task_group.create_task(self._record_results(*key))

    async def _record_results(self, pipeline: str, output: str) -> None:
        with suppress(RidethroughError):  # the output was removed; a later epoch may add it again
            async for result in self._client.subscribe(pipeline, output, min_coverage=self._config.min_coverage):
                self._writer.append(describe_result(self._writer.name, time.time(), result))

    async def _poll_documents(self) -> None:
        """Fetch the inventory and pipelines that the latest epoch names, until their digests match."""
        admin = self._client.admin
        while True:
            with suppress(RidethroughError):
                if self._epoch and self._epoch.inventory_digest not in self._document_digests:
                    inventory = describe_inventory(await admin.get_inventory())
                    self._record_document(inventory.digest, encode_record(inventory))
                for deployment in self._epoch.deployments if self._epoch else ():
                    if deployment.pipeline_digest not in self._document_digests:
                        future = self._fetcher.submit(_fetch_pipeline, self._config.client, deployment.name)
                        self._record_document(*await asyncio.wrap_future(future))
            await asyncio.sleep(POLL_INTERVAL)

    def _record_document(self, digest: bytes, encoded_record: bytes) -> None:
        if digest not in self._document_digests:
            self._document_digests.add(digest)
            self._writer.append_encoded(encoded_record)

    async def _poll_health(self) -> None:
        while True:
            for placer, health in enumerate(await self._client.admin.get_health(configured_only=True)):
                if health != self._health.get(placer):
                    self._health[placer] = health
                    self._writer.append(records.HealthPolled(self._writer.name, time.time(), placer, health))
            await asyncio.sleep(POLL_INTERVAL)

    async def _poll_status(self, placer: int) -> None:
        """Record a placer's status, and the leader's history, whenever its health shows another epoch."""
        recorded_epoch = 0
        while True:
            await asyncio.sleep(4 * POLL_INTERVAL)
            health = self._health.get(placer)
            if health is None or health.epoch in (0, recorded_epoch):
                continue
            with suppress(RidethroughError):
                status = await self._client.admin.get_status(placer=placer)
                digests = {
                    name: compute_digest(ENCODER.encode(sorted(pipeline.assignments.items())))
                    for name, pipeline in status.pipelines.items()
                }
                losses = {name: pipeline.expected_loss for name, pipeline in status.pipelines.items()}
                self._writer.append(records.StatusPolled(time.time(), placer, status.epoch, digests, losses))
                if health.leader == health.index:
                    entries = await self._client.admin.get_history(limit=HISTORY_ENTRY_COUNT)
                    self._writer.append(records.HistoryListed(time.time(), entries))
                recorded_epoch = health.epoch
