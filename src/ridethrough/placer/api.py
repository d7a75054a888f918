"""The placer's HTTP API."""

import asyncio
import time
from functools import lru_cache, partial

from aiohttp import web

from ridethrough.model.config import Role
from ridethrough.model.encoding import decompress
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import MAX_CLUSTER_COUNT, MAX_DOMAIN_COUNT
from ridethrough.model.loading import parse_inventory
from ridethrough.model.status import RETRY_HEADER
from ridethrough.placer import requests
from ridethrough.placer.compiler import CompilerClient
from ridethrough.placer.controller import Runtime
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.what_if import WhatIfClient
from ridethrough.placer.status import build_health, build_pipeline_statuses, build_status
from ridethrough.store.backup import export_backup
from ridethrough.store.base import Store
from ridethrough.transport.http import create_json_response, require_role

_get_pipeline_statuses = lru_cache(maxsize=1)(build_pipeline_statuses)


def _parse_limit(request: web.Request, default: int) -> int:
    limit = request.query.get("limit", str(default))
    if not (limit.isdecimal() and len(limit) < 10 and int(limit) > 0):
        raise InvalidInputError(f"limit must be a positive integer of at most 9 digits, got {limit!r}")
    return int(limit)


async def _read_chunks(request: web.Request) -> list[bytes]:
    """Read the body without joining it: copying tens of megabytes would stall the event loop."""
    chunks, byte_count = [], 0
    async for chunk in request.content.iter_any():
        chunks.append(chunk)
        byte_count += len(chunk)
        if byte_count > request.client_max_size:
            raise web.HTTPRequestEntityTooLarge(request.client_max_size, byte_count)
    return chunks


class AdminApi:
    def __init__(
        self, core: PlacerCore, store: Store, runtime: Runtime, what_if: WhatIfClient, compiler: CompilerClient
    ) -> None:
        self._core = core
        self._controller = core.controller
        self._store = store
        self._runtime = runtime
        self._what_if = what_if
        self._compiler = compiler
        self._change_lock = asyncio.Lock()

    def add_routes(self, application: web.Application) -> None:
        application.router.add_get("/healthz", self._get_health)
        application.router.add_get("/readyz", self._get_readiness)
        for method, path, role, handler in (
            ("GET", "/v1/status", Role.READER, self._get_status),
            ("GET", "/v1/history", Role.READER, self._get_history),
            ("GET", "/v1/what-if", Role.READER, self._get_what_if),
            ("GET", "/v1/inventory", Role.READER, self._get_inventory),
            ("GET", "/v1/pipelines/{name}", Role.READER, self._get_pipeline),
            ("PUT", "/v1/inventory", Role.ADMIN, self._apply_inventory),
            ("POST", "/v1/pipelines", Role.ADMIN, self._deploy_pipeline),
            ("DELETE", "/v1/pipelines/{name}", Role.ADMIN, self._undeploy_pipeline),
            ("PUT", "/v1/drains/{target:.+}", Role.ADMIN, self._drain_target),
            ("DELETE", "/v1/drains/{target:.+}", Role.ADMIN, self._undrain_target),
            ("POST", "/v1/backup", Role.ADMIN, self._export_backup),
        ):
            application.router.add_route(method, path, require_role(self._core.config, role, handler))

    async def _get_health(self, request: web.Request) -> web.Response:
        return create_json_response(build_health(self._core, time.monotonic()))

    async def _get_readiness(self, request: web.Request) -> web.Response:
        health = build_health(self._core, time.monotonic())
        return create_json_response(health, 200 if health.is_ready else 503)

    async def _get_status(self, request: web.Request) -> web.Response:
        if self._core.is_catching_up():
            raise RidethroughError("this placer has just started and is catching up with the workers' epoch; try again")
        state = self._controller.get_state()
        pipelines = await self._runtime.compute(partial(_get_pipeline_statuses, state))
        return create_json_response(build_status(self._core, state, pipelines, time.monotonic()))

    async def _get_history(self, request: web.Request) -> web.Response:
        return create_json_response(await self._controller.log.read_history(_parse_limit(request, 100)))

    async def _get_what_if(self, request: web.Request) -> web.Response:
        table = await self._what_if.get_table(_parse_limit(request, MAX_CLUSTER_COUNT + MAX_DOMAIN_COUNT))
        return web.Response(body=table, content_type="application/json")

    async def _get_inventory(self, request: web.Request) -> web.Response:
        return create_json_response(self._controller.get_state().specification.inventory)

    async def _get_pipeline(self, request: web.Request) -> web.Response:
        version = requests.get_pipeline_version(self._controller.get_state().specification, request.match_info["name"])
        body = await self._runtime.compute(partial(decompress, version.pipeline_blob.data))
        return web.Response(body=body, content_type="application/json")

    async def _apply_inventory(self, request: web.Request) -> web.Response:
        inventory = await self._runtime.compute(partial(parse_inventory, await request.read(), "inventory"))
        return await self._apply_change(request, requests.create_inventory_request(inventory))

    async def _deploy_pipeline(self, request: web.Request) -> web.Response:
        version = await self._compiler.compile_document(await _read_chunks(request))
        return await self._apply_change(request, requests.create_deploy_request(version))

    async def _undeploy_pipeline(self, request: web.Request) -> web.Response:
        return await self._apply_change(request, requests.create_undeploy_request(request.match_info["name"]))

    async def _drain_target(self, request: web.Request) -> web.Response:
        return await self._apply_change(request, requests.create_drain_request(request.match_info["target"]))

    async def _undrain_target(self, request: web.Request) -> web.Response:
        return await self._apply_change(request, requests.create_undrain_request(request.match_info["target"]))

    async def _apply_change(self, request: web.Request, change: requests.ChangeRequest) -> web.Response:
        dry_run = request.query.get("dry_run", "false")
        if dry_run not in ("true", "false") or request.query.keys() - {"dry_run"}:
            raise InvalidInputError(
                f"the only parameter is dry_run=true or dry_run=false, got {request.query_string!r}"
            )
        async with self._change_lock:
            report = await self._controller.apply_request(change, dry_run == "true", RETRY_HEADER in request.headers)
        return create_json_response(report)

    async def _export_backup(self, request: web.Request) -> web.Response:
        return web.Response(body=await export_backup(self._store), content_type="application/octet-stream")
