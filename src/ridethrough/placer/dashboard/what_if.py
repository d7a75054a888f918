"""The what-if sidecar and its client. The table takes one repair for each cluster and failure domain."""

import asyncio
import os
import sys
from functools import lru_cache

import msgspec
import numpy as np
from aiohttp import web
from msgspec.structs import replace

from ridethrough.model.arrays import IntArray
from ridethrough.model.encoding import ENCODER, decompress, make_decoder
from ridethrough.model.inventory import Inventory
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.epochs.specification import PipelineBlobs, decode_pipeline
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.exposure import list_planned_shards
from ridethrough.process.sidecars import SidecarClient
from ridethrough.solver.analysis.gateways import GatewayShard
from ridethrough.solver.analysis.shortfall import DEFAULT_TARGET_COVERAGE, ShortfallProbability, estimate_shortfall
from ridethrough.solver.problem import Problem
from ridethrough.solver.repair.context import RepairContext
from ridethrough.solver.what_if import PlacerHosts, StartupTimes, compute_what_if, count_placer_hosts
from ridethrough.transport.http import create_json_response

MAX_CACHED_RESPONSES = 8
NICENESS = 10


class WhatIfRequest(msgspec.Struct, frozen=True):
    inventory_blob: bytes
    pipeline_blobs: tuple[PipelineBlobs, ...]
    clusters: IntArray
    machine_demands: IntArray  # flattened
    worker_counts: IntArray
    live_counts: IntArray
    placers: PlacerHosts
    gateways: tuple[GatewayShard, ...]
    startup: StartupTimes
    context: RepairContext


class PipelineShortfall(ShortfallProbability, frozen=True):
    target_coverage: float


class WhatIfClient:
    """Computes one response at a time, and caches it until the epoch or the reachable placers change."""

    def __init__(self, core: PlacerCore, sidecar: SidecarClient) -> None:
        self._core, self._controller = core, core.controller
        self._placer_clusters: list[str | None] = []
        self._sidecar = sidecar
        self._lock = asyncio.Lock()
        self._epoch = 0
        self._responses: dict[str, bytes] = {}  # of that epoch, by path

    async def get_table(self, limit: int, includes_pairs: bool) -> bytes:
        """Return the first `limit` rows as JSON."""
        return await self._get_response(f"/what-if?limit={limit}" + "&pairs" * includes_pairs)

    async def get_shortfalls(self) -> bytes:
        """Return each pipeline's `PipelineShortfall` as JSON."""
        return await self._get_response("/shortfall")

    def _get_startup_times(self, state: State) -> StartupTimes:
        seconds = self._controller.reports.get_measurements().compute_start_seconds(state.specification)
        return StartupTimes(seconds, state.warm_standbys)

    async def _get_response(self, path: str) -> bytes:
        """The response is for an epoch that was current at or after the call."""
        requested_epoch = self._controller.get_state().epoch.number
        async with self._lock:
            peers = sorted(self._core.election.peers.items())
            placer_clusters = [self._core.config.cluster, *(peer.heartbeat.cluster for _, peer in peers)]
            if placer_clusters != self._placer_clusters:
                self._placer_clusters, self._responses = placer_clusters, {}
            if self._epoch < requested_epoch or path not in self._responses:
                state = self._controller.get_state()
                placer_count = len(self._core.election.member_indices)
                hosts = count_placer_hosts(state.specification.inventory, placer_clusters, placer_count)
                request = WhatIfRequest(
                    state.specification.inventory_blob.data,
                    tuple(version.blobs for version in state.specification.pipelines.values()),
                    state.clusters,
                    state.record.get_machine_demands().ravel(),
                    np.diff(state.epoch.slot_offsets).astype(np.int64),
                    state.live_counts,
                    replace(hosts, repairs_failures=self._controller.settings.repair),
                    list_planned_shards(state, state.specification, self._core.config.settings),
                    self._get_startup_times(state),
                    state.repair_context,
                )
                response = await self._sidecar.send_request(path, ENCODER.encode(request))
                if self._epoch < state.epoch.number or len(self._responses) >= MAX_CACHED_RESPONSES:
                    self._responses.clear()
                self._epoch, self._responses[path] = state.epoch.number, response
            return self._responses[path]


@lru_cache(maxsize=1)
def _build_problem(inventory_blob: bytes, pipeline_blobs: tuple[PipelineBlobs, ...]) -> Problem:
    graphs = [decode_pipeline(*blobs).graph for blobs in pipeline_blobs]
    return Problem(graphs, msgspec.json.decode(decompress(inventory_blob), type=Inventory))


async def _read_problem(request: web.Request) -> tuple[WhatIfRequest, Problem, IntArray]:
    """Return the request, its problem and the live capacities."""
    query: WhatIfRequest = make_decoder(WhatIfRequest).decode(await request.read())
    problem = _build_problem(query.inventory_blob, query.pipeline_blobs)
    problem = problem.replace_resources(
        query.machine_demands.reshape(problem.machine_demands.shape), query.worker_counts
    )
    return query, problem, problem.compute_capacities(query.live_counts)


async def _compute_table(request: web.Request) -> web.Response:
    query, problem, capacities = await _read_problem(request)
    limit, includes_pairs = int(request.query["limit"]), "pairs" in request.query
    return create_json_response(
        compute_what_if(
            problem,
            query.clusters,
            capacities,
            limit,
            placers=query.placers,
            includes_pairs=includes_pairs,
            gateways=query.gateways,
            startup=query.startup,
            context=query.context,
        )
    )


async def _compute_shortfalls(request: web.Request) -> web.Response:
    query, problem, capacities = await _read_problem(request)
    shortfalls = {}
    for index, graph in enumerate(problem.graphs):
        target = graph.pipeline.target_coverage or DEFAULT_TARGET_COVERAGE
        estimate = estimate_shortfall(
            problem,
            query.clusters,
            capacities,
            target,
            query.placers,
            index,
            query.gateways,
            query.context.standby_epoch,
        )
        shortfalls[graph.pipeline.name] = PipelineShortfall(estimate.until_repair, estimate.after_repair, target)
    return create_json_response(shortfalls)


def create_what_if_application(shutdown: asyncio.Event) -> web.Application:
    os.nice(NICENESS)
    application = web.Application(client_max_size=sys.maxsize)
    application.router.add_post("/what-if", _compute_table)
    application.router.add_post("/shortfall", _compute_shortfalls)
    return application
