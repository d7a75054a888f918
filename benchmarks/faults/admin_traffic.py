"""Concurrent administrators for the fault campaign. Their requests are duplicated and delayed, and replies are lost."""

import asyncio
import contextlib
import random
from collections import Counter

from ridethrough.client.admin import AdminClient, _UnavailableError
from ridethrough.client.connection import connect
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.observation import describe_pipeline, record_request
from ridethrough.testbed.scenario import ScenarioRun

ADMINISTRATOR_COUNT = 3
MEAN_INTERVAL = 1.5  # between one administrator's requests
REPLY_LOSS_RATE = DUPLICATION_RATE = 0.3
MAX_DELAY = 4.0  # of a duplicate, and until a lost reply is noticed
PIPELINE_NAME = "admin-traffic"


class UnreliableAdminClient(AdminClient):
    def __init__(self, config, generator: random.Random, tasks: asyncio.TaskGroup) -> None:
        super().__init__(config)
        self._generator, self._tasks = generator, tasks

    async def _call_placer(self, url, method, *arguments):
        if method != "GET" and self._generator.random() < DUPLICATION_RATE:
            self._tasks.create_task(self._send_duplicate(method, *arguments))
        content = await super()._call_placer(url, method, *arguments)
        if method != "GET" and self._generator.random() < REPLY_LOSS_RATE:
            await asyncio.sleep(self._generator.uniform(0, MAX_DELAY))
            raise _UnavailableError(f"the reply of {url} was lost")
        return content

    async def _send_duplicate(self, *arguments) -> None:
        await asyncio.sleep(self._generator.uniform(0, MAX_DELAY))
        with contextlib.suppress(RidethroughError):
            await super()._call_placer(self._generator.choice(self._urls), *arguments)


def make_pipeline(weight: float) -> Pipeline:
    operators, outputs = (Operator("root", "aggregate", 1, sources=("s",)),), (Output("root"),)
    fields = {"sources": (Source("s"),), "operators": operators, "outputs": outputs}
    return Pipeline(name=PIPELINE_NAME, window_ms=1000, deadline_ms=1000, weight=weight, **fields)


class AdminTraffic:
    """Changes one small pipeline and the drain of one worker, and records what each administrator was told."""

    def __init__(self, run: ScenarioRun, seed: int, worker: str) -> None:
        self.outcome_counts = Counter[str]()
        self._run, self._generator, self._worker = run, random.Random(f"admin {seed}"), worker
        self._task = asyncio.create_task(self._send_requests())

    def stop_requests(self) -> None:
        if not self._task.cancel():
            self._task.result()

    async def remove_drain(self) -> None:
        async with connect(self._run.cluster.client_config) as client:
            with (
                HistoryWriter(self._run.history_directory, "undrain") as writer,
                contextlib.suppress(InvalidInputError),
            ):
                await record_request(writer.extend, "undrain", self._worker, client.admin.undrain(self._worker))

    async def _send_requests(self) -> None:
        pipelines = [make_pipeline(weight) for weight in (0.001, 0.002, 0.003)]
        requests = [("deploy", pipeline) for pipeline in pipelines]
        requests += [("undeploy", PIPELINE_NAME), ("drain", self._worker), ("undrain", self._worker)] * 2

        async def run_administrator() -> None:
            while True:
                await asyncio.sleep(self._generator.expovariate(1 / MEAN_INTERVAL))
                action, subject = self._generator.choice(requests)
                try:
                    report = await record_request(writer.extend, action, subject, getattr(client, action)(subject))
                    outcome = "repeat" if report.is_repeat else "committed" if report.committed else "unchanged"
                except RidethroughError as error:
                    outcome = f"status {error.http_status}"
                self.outcome_counts[outcome] += 1

        async with contextlib.AsyncExitStack() as resources:
            writer = resources.enter_context(HistoryWriter(self._run.history_directory, "administrators"))
            writer.extend(map(describe_pipeline, pipelines))
            tasks = asyncio.TaskGroup()
            client = UnreliableAdminClient(self._run.cluster.client_config, self._generator, tasks)
            resources.push_async_callback(client.close)
            async with tasks:
                for _ in range(ADMINISTRATOR_COUNT):
                    tasks.create_task(run_administrator())
