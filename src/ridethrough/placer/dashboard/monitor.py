"""The monitor sidecar: observes results as a subscriber does, and answers the placer's queries about them."""

import asyncio
import heapq
import itertools
import logging
from collections import deque
from functools import lru_cache
from typing import TypeVar
from weakref import WeakValueDictionary

import msgspec
from aiohttp import web

from ridethrough.client.driver import ClientDriver
from ridethrough.client.follower import EpochFollower
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.alarms import AlarmStatus
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch import UNASSIGNED, EpochRecord
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import ALARM_OUTPUT
from ridethrough.placer.api.metrics import collect_alarm_metrics, collect_output_metrics
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.dashboard.alarms import AlarmRow, list_alarm_rows, merge_alarm_rows
from ridethrough.placer.dashboard.explanation import explain_source
from ridethrough.placer.dashboard.history import RankedSource, ValueRow, read_ranking
from ridethrough.placer.dashboard.missing import MissingSummary, summarize_missing
from ridethrough.placer.dashboard.monitor_core import MAIN_OUTPUT_COUNT, AlarmTracker, PipelineMonitor, select_outputs
from ridethrough.placer.dashboard.peers import OutputCoverage, PeerClient, PeerRequest
from ridethrough.placer.dashboard.search import SourcePage, SourceQuery, export_sources, search_sources
from ridethrough.placer.dashboard.tracker import RETAINED_ALERT_COUNT, Alert, OutputTracker, WindowSample
from ridethrough.transport.http import create_json_response
from ridethrough.transport.metrics import create_metrics_response, encode_metrics
from ridethrough.transport.tcp import TcpNetwork

logger = logging.getLogger(__name__)

QueryT = TypeVar("QueryT")

RETAINED_EPOCH_COUNT = 100

_get_missing_summary = lru_cache(maxsize=MAIN_OUTPUT_COUNT)(summarize_missing)


class CoverageQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pipeline: str = ""
    output: str = ""
    since_ms: int = 0
    metric: str = ""  # by default that of the output's analytic, or else the first


class WindowQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pipeline: str
    end_ms: int
    output: str = ""


class WindowReport(msgspec.Struct, frozen=True):
    sample: WindowSample | None  # None if this placer has not observed the window, or no longer has it
    missing: MissingSummary | None  # None without a loss, without a result, or if the sources are no longer retained


class ExplanationQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pipeline: str
    source: str
    output: str = ""  # by default the first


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
    alarms: list[AlarmRow]  # of every pipeline
    samples: list[WindowSample]  # of the queried output, after `since_ms`
    missing: MissingSummary | None  # of its latest window; None without a result
    metrics: tuple[str, ...]  # of the queried pipeline
    metric: str
    default_metric: str  # to which an estimate refers
    values: list[ValueRow]  # of `metric`, for those of `samples` that have a result
    ranking: list[RankedSource] | None  # of the latest window


async def _read_query(request: web.Request, query_type: type[QueryT]) -> QueryT:
    try:
        return msgspec.json.decode(await request.read(), type=query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"query: {error}") from None


def _get_default_metric(graph: CompiledGraph, output: str) -> str:
    spec = graph.specs.get(graph.outputs[output])
    return spec.parameters["metric"] if spec and spec.parameters.get("metric") in graph.metrics else graph.metrics[0]


class Monitor:
    """Sets `shutdown` after an internal error, so that the process is restarted."""

    def __init__(self, config: PlacerConfig, shutdown: asyncio.Event) -> None:
        self._config = config
        self._shutdown = shutdown
        self._placer_address = config.get_own_address()
        self._trackers: dict[str, dict[str, OutputTracker]] = {}  # by pipeline and output
        self._alarms: dict[str, AlarmTracker] = {}  # by pipeline, if it has any
        self._epoch_network = TcpNetwork(config)
        self._networks: dict[str, TcpNetwork] = {}  # by pipeline
        self._followers: dict[str, EpochFollower] = {}  # by pipeline
        self._record: EpochRecord | None = None
        self._shared_records: WeakValueDictionary[bytes, EpochRecord] = WeakValueDictionary()  # of all followers
        self.peers = PeerClient(config)
        self._epochs: deque[ObservedEpoch] = deque(maxlen=RETAINED_EPOCH_COUNT)
        self._task = asyncio.create_task(self._follow_epochs())
        self._task.add_done_callback(self._handle_failure)

    async def get_coverage(self, request: web.Request) -> web.Response:
        query = await _read_query(request, CoverageQuery)
        now_ms, trackers = self._read_time_ms(), self._trackers.get(query.pipeline, {})
        selected, graph = trackers.get(query.output), self._list_graphs().get(query.pipeline)
        default_metric = _get_default_metric(graph, query.output) if graph and selected else ""
        metric = query.metric if graph and query.metric in graph.metrics else default_metric
        alerts = heapq.merge(
            *(tracker.alerts for tracker in trackers.values()), key=lambda alert: (-alert.end_ms, -alert.peak_score)
        )
        report = CoverageReport(
            outputs=[
                OutputCoverage(pipeline, output, tracker.get_coverage(now_ms), tracker.anomaly_count)
                for (pipeline, output), tracker in self._flatten_trackers().items()
            ],
            epochs=list(self._epochs),
            alerts=list(itertools.islice(alerts, RETAINED_ALERT_COUNT)),
            alarms=self._list_alarms(),
            samples=selected.list_samples(query.since_ms) if selected else [],
            missing=_get_missing_summary(selected.result) if selected and selected.result else None,
            metrics=graph.metrics if graph else (),
            metric=metric,
            default_metric=default_metric,
            values=selected.history.list_values(metric, query.since_ms) if selected else [],
            ranking=read_ranking(selected.result.payload) if selected and selected.result else None,
        )
        return create_json_response(report)

    async def get_alarms(self, request: web.Request) -> web.Response:
        """If this placer has no current report, because it has restarted or is cut off, it asks the others."""
        query = await _read_query(request, PeerRequest)
        self._find_tracker(pipeline := query.query["pipeline"], "")
        rows = [row for row in self._list_alarms() if row.pipeline == pipeline]
        if any(row.state == "unknown" for row in rows):
            views = await self.peers.collect_views(PeerRequest(query.urls, {}))
            rows = merge_alarm_rows(rows, (row for view in views.values() for row in view.alarms))
        return create_json_response({row.definition.name: AlarmStatus(row.state, row.since_ms) for row in rows})

    async def get_window(self, request: web.Request) -> web.Response:
        query = await _read_query(request, WindowQuery)
        tracker = self._find_tracker(query.pipeline, query.output)[1]
        sample = next((item for item in tracker.samples if item.end_ms == query.end_ms), None)
        result = tracker.history.find_loss(query.end_ms) if sample else None
        missing = await asyncio.to_thread(summarize_missing, result) if result else None
        return create_json_response(WindowReport(sample, missing))

    async def get_peer_views(self, request: web.Request) -> web.Response:
        return create_json_response(await self.peers.collect_views(await _read_query(request, PeerRequest)))

    async def get_explanation(self, request: web.Request) -> web.Response:
        """Like the searches, it runs in a thread, so that a large catalog does not delay the results."""
        query = await _read_query(request, ExplanationQuery)
        view, (output, tracker) = self._get_view(query.pipeline), self._find_tracker(query.pipeline, query.output)
        arguments = output, query.source, tracker.sources, tracker.get_coverage(self._read_time_ms()) is None
        return create_json_response(await asyncio.to_thread(explain_source, view, *arguments))

    async def get_sources(self, request: web.Request) -> web.Response:
        query = await _read_query(request, SourceQuery)
        table = self._find_tracker(query.pipeline, query.output)[1].sources
        page = await asyncio.to_thread(search_sources, table, query) if table else SourcePage(0, 0, [])
        return create_json_response(page)

    async def get_export(self, request: web.Request) -> web.Response:
        query = await _read_query(request, SourceQuery)
        output, tracker = self._find_tracker(query.pipeline, query.output)
        if tracker.sources is None:
            raise InvalidInputError(f"this placer has received no result of {query.pipeline}/{output} yet")
        return web.Response(text=await asyncio.to_thread(export_sources, tracker.sources, query))

    async def get_metrics(self, request: web.Request) -> web.Response:
        families = collect_output_metrics(self._flatten_trackers(), self._read_time_ms())
        return create_metrics_response(encode_metrics([*families, *collect_alarm_metrics(self._list_alarms())]))

    def _list_graphs(self) -> dict[str, CompiledGraph]:
        record = self._record
        return {item.name: record.graphs[item.graph_digest] for item in record.epoch.deployments} if record else {}

    def _list_alarms(self) -> list[AlarmRow]:
        graphs, now_ms = self._list_graphs(), self._read_time_ms()
        reports = {pipeline: tracker.decode_report() for pipeline, tracker in self._alarms.items()}
        return [row for name, report in reports.items() for row in list_alarm_rows(name, graphs[name], report, now_ms)]

    def _read_time_ms(self) -> float:
        """Return fleet time, which the trackers are fed with."""
        return self._epoch_network.read_clock().wall * 1000

    def _find_tracker(self, pipeline: str, output: str) -> tuple[str, OutputTracker]:
        """The placer has checked that `pipeline` is deployed."""
        if (trackers := self._trackers.get(pipeline)) is None:
            raise RidethroughError(f"pipeline {pipeline!r} is not monitored yet")
        if (output := output or next(iter(trackers))) not in trackers:
            raise InvalidInputError(f"pipeline {pipeline!r} has no monitored output {output!r}")
        return output, trackers[output]

    def _get_view(self, pipeline: str) -> PipelineView:
        """Return the view of the latest epoch. A follower's own skips an epoch that sheds the whole pipeline."""
        record, view = self._record, self._followers[pipeline].view if pipeline in self._followers else None
        deployment = record.epoch.find_deployment(pipeline) if record else None
        if not (record and view and deployment and deployment.catalog_digest == view.deployment.catalog_digest):
            raise RidethroughError(f"the sources of pipeline {pipeline!r} are not loaded yet")
        return PipelineView(record, deployment, record.graphs[deployment.graph_digest], view.catalog)

    def _flatten_trackers(self) -> dict[tuple[str, str], OutputTracker]:
        return {
            (pipeline, output): tracker
            for pipeline, trackers in self._trackers.items()
            for output, tracker in trackers.items()
        }

    async def _follow_epochs(self) -> None:
        network = self._epoch_network
        follower = EpochFollower([self._placer_address], None, network)
        follower.feed.shared_records = self._shared_records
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
        previous, self._trackers, self._record = self._trackers, {}, record
        previous_alarms, self._alarms, monitored = self._alarms, {}, select_outputs(record)
        for deployment in record.epoch.deployments:
            graph, trackers = record.graphs[deployment.graph_digest], self._trackers.setdefault(deployment.name, {})
            if ALARM_OUTPUT in graph.outputs:
                self._alarms[deployment.name] = previous_alarms.get(deployment.name) or AlarmTracker()
            for output, sample_count in monitored[deployment.name].items():
                tracker = previous.get(deployment.name, {}).get(output)
                if tracker is None or tracker.window_ms != graph.window_ms:
                    tracker = OutputTracker(graph.window_ms, graph.deadline_ms, self._read_time_ms(), sample_count)
                tracker.deadline_ms, trackers[output] = graph.deadline_ms, tracker
        for pipeline, trackers in previous.items():
            if trackers != self._trackers.get(pipeline) or (pipeline in previous_alarms) != (pipeline in self._alarms):
                self._networks.pop(pipeline).stop()
                del self._followers[pipeline]
        for pipeline in self._trackers.keys() - self._networks.keys():
            network = self._networks[pipeline] = TcpNetwork(self._config)
            network.failure.add_done_callback(self._handle_failure)
            monitor = PipelineMonitor(
                self._placer_address, pipeline, self._trackers[pipeline], network, self._alarms.get(pipeline)
            )
            monitor.follower.feed.shared_records = self._shared_records
            network.start(ClientDriver(network, monitor, monitor.follower))
            self._followers[pipeline] = monitor.follower

    def _handle_failure(self, future: "asyncio.Future[None]") -> None:
        if not future.cancelled():
            logger.error("the monitor failed", exc_info=future.exception())
            self._shutdown.set()


def create_monitor_application(config: PlacerConfig, shutdown: asyncio.Event) -> web.Application:
    monitor, application = Monitor(config, shutdown), web.Application()
    application.router.add_post("/coverage", monitor.get_coverage)
    application.router.add_post("/alarms", monitor.get_alarms)
    application.router.add_post("/window", monitor.get_window)
    application.router.add_post("/peers", monitor.get_peer_views)
    application.router.add_post("/explain", monitor.get_explanation)
    application.router.add_post("/sources", monitor.get_sources)
    application.router.add_post("/sources.csv", monitor.get_export)
    application.on_cleanup.append(lambda _: monitor.peers.close())
    application.router.add_post("/metrics", monitor.get_metrics)
    return application
