"""The monitor sidecar: observes results as a subscriber does, and answers the placer's queries about them."""

import asyncio
import logging
import time
from collections import deque
from functools import lru_cache

import msgspec
from aiohttp import web

from ridethrough.client.driver import ClientDriver
from ridethrough.client.follower import EpochFollower
from ridethrough.model.config import Role
from ridethrough.model.epoch import UNASSIGNED, EpochRecord
from ridethrough.model.errors import InvalidInputError
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.dashboard.missing import MissingSummary, summarize_missing
from ridethrough.placer.dashboard.monitor_core import MAX_MONITORED_OUTPUTS, PipelineMonitor, select_outputs
from ridethrough.placer.dashboard.tracker import RETAINED_ALERT_COUNT, Alert, OutputTracker, WindowSample
from ridethrough.placer.metrics import collect_output_metrics
from ridethrough.transport.http import create_json_response
from ridethrough.transport.metrics import create_metrics_response, encode_metrics
from ridethrough.transport.tcp import TcpLink, TcpNetwork

logger = logging.getLogger(__name__)

RETAINED_EPOCH_COUNT = 100

_get_missing_summary = lru_cache(maxsize=MAX_MONITORED_OUTPUTS)(summarize_missing)


class CoverageQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pipeline: str = ""
    output: str = ""
    since_ms: int = 0


class OutputCoverage(msgspec.Struct, frozen=True):
    pipeline: str
    output: str
    coverage: float | None


class ObservedEpoch(msgspec.Struct, frozen=True):
    """The fields of `HistoryEntry` that are known without the store."""

    epoch: int
    cause: str
    detected_ms: int | None
    committed_ms: int
    shed_count: int


class CoverageReport(msgspec.Struct, frozen=True):
    outputs: list[OutputCoverage]  # every monitored output
    epochs: list[ObservedEpoch]
    alerts: list[Alert]  # of the queried pipeline, latest first
    samples: list[WindowSample]  # of the queried output, after `since_ms`
    missing: MissingSummary | None  # of its latest window; None without a result


class Monitor:
    """Sets `shutdown` after an internal error, so that the process is restarted."""

    def __init__(self, config: PlacerConfig, link_type: type[TcpLink], shutdown: asyncio.Event) -> None:
        self._config = config
        self._link_type = link_type
        self._shutdown = shutdown
        self._placer_address = config.placers[config.index].address
        self._trackers: dict[str, dict[str, OutputTracker]] = {}  # by pipeline and output
        self._networks: dict[str, TcpNetwork] = {}  # by pipeline
        self._epochs: deque[ObservedEpoch] = deque(maxlen=RETAINED_EPOCH_COUNT)
        self._task = asyncio.create_task(self._follow_epochs())
        self._task.add_done_callback(self._handle_failure)

    async def get_coverage(self, request: web.Request) -> web.Response:
        try:
            query = msgspec.json.decode(await request.read(), type=CoverageQuery, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"query: {error}") from None
        now_ms, trackers = time.time() * 1000, self._trackers.get(query.pipeline, {})
        selected = trackers.get(query.output)
        alerts = [alert for tracker in trackers.values() for alert in tracker.alerts]
        report = CoverageReport(
            outputs=[
                OutputCoverage(pipeline, output, tracker.get_coverage(now_ms))
                for (pipeline, output), tracker in self._flatten_trackers().items()
            ],
            epochs=list(self._epochs),
            alerts=sorted(alerts, key=lambda alert: (-alert.end_ms, -alert.peak_score))[:RETAINED_ALERT_COUNT],
            samples=selected.list_samples(query.since_ms) if selected else [],
            missing=_get_missing_summary(selected.result) if selected and selected.result else None,
        )
        return create_json_response(report)

    async def get_metrics(self, request: web.Request) -> web.Response:
        families = collect_output_metrics(self._flatten_trackers(), time.time() * 1000)
        return create_metrics_response(encode_metrics(families))

    def _flatten_trackers(self) -> dict[tuple[str, str], OutputTracker]:
        return {
            (pipeline, output): tracker
            for pipeline, trackers in self._trackers.items()
            for output, tracker in trackers.items()
        }

    async def _follow_epochs(self) -> None:
        network = TcpNetwork(self._config, self._link_type, Role.READER)
        follower = EpochFollower([self._placer_address], None, network)
        with ClientDriver(network, follower, follower).run_node() as driver:
            await driver.wait_until(lambda: follower.feed.record)
            while record := follower.feed.record:
                epoch = record.epoch
                shed_count = int((epoch.operator_slots == UNASSIGNED).sum())
                self._epochs.append(
                    ObservedEpoch(epoch.number, epoch.cause, epoch.detected_ms, epoch.created_ms, shed_count)
                )
                self._update_subscriptions(record)
                await driver.wait_until(lambda: follower.feed.record is not record)

    def _update_subscriptions(self, record: EpochRecord) -> None:
        layouts = {item.name: record.layouts[item.layout_digest] for item in record.epoch.deployments}
        previous, self._trackers = self._trackers, {}
        for pipeline, output in select_outputs({name: list(layout.outputs) for name, layout in layouts.items()}):
            layout, tracker = layouts[pipeline], previous.get(pipeline, {}).get(output)
            if tracker is None or tracker.window_ms != layout.window_ms:
                tracker = OutputTracker(layout.window_ms, layout.deadline_ms, time.time() * 1000)
            tracker.deadline_ms = layout.deadline_ms
            self._trackers.setdefault(pipeline, {})[output] = tracker
        for pipeline, trackers in previous.items():
            if trackers != self._trackers.get(pipeline):
                self._networks.pop(pipeline).stop()
        for pipeline in self._trackers.keys() - self._networks.keys():
            network = self._networks[pipeline] = TcpNetwork(self._config, self._link_type, Role.READER)
            network.failure.add_done_callback(self._handle_failure)
            monitor = PipelineMonitor(self._placer_address, pipeline, self._trackers[pipeline], network)
            network.start(ClientDriver(network, monitor, monitor.follower))

    def _handle_failure(self, future: "asyncio.Future[None]") -> None:
        if not future.cancelled():
            logger.error("the monitor failed", exc_info=future.exception())
            self._shutdown.set()


def create_monitor_application(
    config: PlacerConfig, link_type: type[TcpLink], shutdown: asyncio.Event
) -> web.Application:
    monitor, application = Monitor(config, link_type, shutdown), web.Application()
    application.router.add_post("/coverage", monitor.get_coverage)
    application.router.add_post("/metrics", monitor.get_metrics)
    return application
