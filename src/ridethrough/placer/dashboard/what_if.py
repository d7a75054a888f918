"""The what-if sidecar and its client. The table takes one repair for each cluster and failure domain."""

import asyncio
import os
import sys
from functools import lru_cache

import msgspec
from aiohttp import web

from ridethrough.model.arrays import IntArray
from ridethrough.model.encoding import ENCODER, decompress, make_decoder
from ridethrough.model.inventory import Inventory
from ridethrough.placer.controller import Controller
from ridethrough.placer.dashboard.sidecars import SidecarClient
from ridethrough.placer.specification import PipelineBlobs, decode_pipeline
from ridethrough.solver.problem import Problem
from ridethrough.solver.what_if import compute_what_if
from ridethrough.transport.http import create_json_response

MAX_CACHED_TABLES = 4
NICENESS = 10


class WhatIfRequest(msgspec.Struct, frozen=True):
    inventory_blob: bytes
    pipeline_blobs: tuple[PipelineBlobs, ...]
    clusters: IntArray
    capacities: IntArray
    limit: int


class WhatIfClient:
    """Computes one table at a time, and caches it until the epoch changes."""

    def __init__(self, controller: Controller, sidecar: SidecarClient) -> None:
        self._controller = controller
        self._sidecar = sidecar
        self._lock = asyncio.Lock()
        self._epoch = 0
        self._tables: dict[int, bytes] = {}  # of that epoch, by limit

    async def get_table(self, limit: int) -> bytes:
        """Return the first `limit` JSON rows of an epoch that was current at or after the call."""
        requested_epoch = self._controller.get_state().epoch.number
        async with self._lock:
            if self._epoch < requested_epoch or limit not in self._tables:
                state = self._controller.get_state()
                request = WhatIfRequest(
                    state.specification.inventory_blob.data,
                    tuple(version.blobs for version in state.specification.pipelines.values()),
                    state.clusters,
                    state.epoch.capacities,
                    limit,
                )
                table = await self._sidecar.send_request("/what-if", ENCODER.encode(request))
                if self._epoch < state.epoch.number or len(self._tables) >= MAX_CACHED_TABLES:
                    self._tables.clear()
                self._epoch, self._tables[limit] = state.epoch.number, table
            return self._tables[limit]


@lru_cache(maxsize=1)
def _build_problem(inventory_blob: bytes, pipeline_blobs: tuple[PipelineBlobs, ...]) -> Problem:
    graphs = [decode_pipeline(*blobs).graph for blobs in pipeline_blobs]
    return Problem(graphs, msgspec.json.decode(decompress(inventory_blob), type=Inventory))


async def _compute_table(request: web.Request) -> web.Response:
    query: WhatIfRequest = make_decoder(WhatIfRequest).decode(await request.read())
    problem = _build_problem(query.inventory_blob, query.pipeline_blobs)
    return create_json_response(compute_what_if(problem, query.clusters, query.capacities, query.limit))


def create_what_if_application(shutdown: asyncio.Event) -> web.Application:
    os.nice(NICENESS)
    application = web.Application(client_max_size=sys.maxsize)
    application.router.add_post("/what-if", _compute_table)
    return application
