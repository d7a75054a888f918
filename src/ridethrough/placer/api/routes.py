"""The placer's HTTP API."""

import asyncio
import contextlib
import logging
import re
import secrets
import time
from collections.abc import Awaitable, Callable
from functools import lru_cache, partial

import msgspec
from aiohttp import web
from msgspec.structs import replace

from ridethrough.model.config import Role
from ridethrough.model.documents.loading import parse_connectors, parse_inventory
from ridethrough.model.encoding import decompress
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import MAX_CLUSTER_COUNT, MAX_DOMAIN_COUNT
from ridethrough.model.placers import Placer
from ridethrough.model.reports.status import (
    MAX_ENTRIES_WITH_MOVES,
    REQUEST_ID_HEADER,
    RETRY_HEADER,
    STALE_HEADER,
    AdminChange,
    CertificateExpiry,
)
from ridethrough.placer.api import requests
from ridethrough.placer.api.changes import ChangeApplier, Submission
from ridethrough.placer.api.connectors import build_connector_statuses
from ridethrough.placer.api.queue import ChangeQueue, StallDetector, StateReader
from ridethrough.placer.api.rebalance import apply_rebalance, preview_rebalance
from ridethrough.placer.api.status import build_health, build_pipeline_statuses, build_status
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.what_if import WhatIfClient
from ridethrough.placer.epochs.log import Transaction
from ridethrough.placer.epochs.moves import expand_entry
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.compiler import CompilerClient
from ridethrough.placer.planning.deadlines import describe_missed_deadlines
from ridethrough.placer.runtime import Runtime
from ridethrough.store.backup import export_backup
from ridethrough.store.base import RETAINED_HISTORY_COUNT, Store
from ridethrough.transport.http import (
    create_json_response,
    find_request_roles,
    get_bearer_token,
    log_refusal,
    require_role,
)

logger = logging.getLogger(__name__)

MAX_INTEGER_DIGITS = 18  # an epoch number can be Unix time in milliseconds
STATUS_CONFIRMATION_TIMEOUT = 1.0  # afterwards the status is marked as stale

_REQUEST_ID_PATTERN = re.compile(r"[A-Za-z0-9._-]{1,64}")
_get_pipeline_statuses = lru_cache(maxsize=1)(build_pipeline_statuses)


def _parse_integer(request: web.Request, name: str, default: int) -> int:
    if (text := request.query.get(name)) is None:
        return default
    if not (text.isdecimal() and len(text) <= MAX_INTEGER_DIGITS and int(text) > 0):
        raise InvalidInputError(
            f"{name} must be a positive integer of at most {MAX_INTEGER_DIGITS} digits, got {text!r}"
        )
    return int(text)


def _parse_object(request: web.Request) -> requests.AdminObject:
    if "name" in request.match_info:
        return requests.AdminObject("pipelines", request.match_info["name"])
    if "target" in request.match_info:
        return requests.AdminObject("drains", request.match_info["target"])
    return requests.AdminObject("connectors" if request.path.endswith("/connectors") else "inventory")


def _parse_dry_run(request: web.Request) -> bool:
    dry_run = request.query.get("dry_run", "false")
    if dry_run not in ("true", "false") or request.query.keys() - {"dry_run"}:
        raise InvalidInputError(f"the only parameter is dry_run=true or dry_run=false, got {request.query_string!r}")
    return dry_run == "true"


def _is_closed(request: web.Request) -> bool:
    return request.transport is None or request.transport.is_closing()


async def _read_chunks(request: web.Request) -> list[bytes]:
    """Read the body without joining it: copying tens of megabytes would stall the event loop."""
    if (encoding := request.headers.get("Content-Encoding", "identity")) != "identity":
        raise InvalidInputError(f"Content-Encoding is {encoding!r}; send the document uncompressed")
    chunks, byte_count = [], 0
    async for chunk in request.content.iter_any():
        chunks.append(chunk)
        byte_count += len(chunk)
        if byte_count > request.client_max_size:
            raise web.HTTPRequestEntityTooLarge(request.client_max_size, byte_count)
    return chunks


class AdminApi:
    def __init__(
        self,
        core: PlacerCore,
        store: Store,
        runtime: Runtime,
        applier: ChangeApplier,
        what_if: WhatIfClient,
        compiler: CompilerClient,
        find_first_expiry: Callable[[], CertificateExpiry | None],
    ) -> None:
        self._core = core
        self._controller = core.controller
        self._store = store
        self._runtime = runtime
        self._what_if = what_if
        self._compiler = compiler
        self._applier = applier
        self._reader = StateReader(core.controller)
        self._find_first_expiry = find_first_expiry
        self._queue = ChangeQueue(applier)
        self.stall_detector = StallDetector()

    def add_routes(self, application: web.Application) -> None:
        application.router.add_get("/healthz", self._get_health)
        application.router.add_get("/readyz", self._get_readiness)
        for method, path, role, handler in (
            ("GET", "/v1/status", Role.READER, self._get_status),
            ("GET", "/v1/history", Role.READER, self._get_history),
            ("GET", "/v1/what-if", Role.READER, self._get_what_if),
            ("GET", "/v1/shortfall", Role.READER, self._get_shortfalls),
            ("GET", "/v1/inventory", Role.READER, self._get_inventory),
            ("GET", "/v1/pipelines/{name}", Role.READER, self._get_pipeline),
            ("GET", "/v1/connectors", Role.ADMIN, self._get_connectors),  # they have the devices' addresses
            ("PUT", "/v1/connectors", Role.ADMIN, partial(self._serve_change, self._parse_connectors)),
            ("GET", "/v1/versions/connectors", Role.ADMIN, self._get_version),
            ("GET", "/v1/versions/inventory", Role.ADMIN, self._get_version),
            ("GET", "/v1/versions/pipelines/{name}", Role.ADMIN, self._get_version),
            ("GET", "/v1/versions/drains/{target:.+}", Role.ADMIN, self._get_version),
            ("PUT", "/v1/inventory", Role.ADMIN, partial(self._serve_change, self._parse_inventory)),
            ("POST", "/v1/pipelines", Role.ADMIN, partial(self._serve_change, self._parse_deploy)),
            ("DELETE", "/v1/pipelines/{name}", Role.ADMIN, partial(self._serve_change, self._parse_undeploy)),
            ("PUT", "/v1/drains/{target:.+}", Role.ADMIN, partial(self._serve_change, self._parse_drain)),
            ("DELETE", "/v1/drains/{target:.+}", Role.ADMIN, partial(self._serve_change, self._parse_undrain)),
            ("POST", "/v1/rebalance", Role.ADMIN, self._rebalance_operators),
            ("PUT", "/v1/placers", Role.ADMIN, self._change_placers),
            ("POST", "/v1/placers/proceed", Role.ADMIN, self._override_evidence),
            ("POST", "/v1/backup", Role.ADMIN, self._export_backup),
        ):
            application.router.add_route(method, path, require_role(self._core.config, role, handler))

    async def _get_health(self, request: web.Request) -> web.Response:
        is_authenticated = bool(find_request_roles(self._core.config, request))
        placers = self._core.members.current if is_authenticated else None
        return create_json_response(replace(build_health(self._core, time.monotonic()), placers=placers))

    async def _get_readiness(self, request: web.Request) -> web.Response:
        health = build_health(self._core, time.monotonic())
        return create_json_response(health, 200 if health.is_ready else 503)

    async def _get_status(self, request: web.Request) -> web.Response:
        is_stale = True
        if self._core.election.has_majority:
            with contextlib.suppress(RidethroughError, TimeoutError):
                await asyncio.wait_for(self._reader.read_state(), STATUS_CONFIRMATION_TIMEOUT)
                is_stale = False
        if self._core.is_catching_up():  # after the read, which may have loaded a rolled-back epoch
            raise RidethroughError(
                self._controller.describe_wait()
                or "this placer has just started and is catching up with the workers' epoch; try again"
            )
        checks_changes = request.query.get("check_changes") == "true" and not is_stale
        refusal = await self._controller.find_change_refusal() if checks_changes else None
        state = self._controller.get_state()
        pipelines = await self._runtime.compute(partial(_get_pipeline_statuses, state))
        status = replace(build_status(self._core, state, pipelines, time.monotonic()), change_refusal=refusal)
        misses = await self._runtime.compute(
            partial(describe_missed_deadlines, state, self._controller.reports.round_trip)
        )
        status = replace(status, missed_deadlines=misses)
        if state.epoch.connector_digest:
            reports = self._core.reconciler.gateways.input_reports
            connectors = await self._runtime.compute(partial(build_connector_statuses, state, reports))
            status = replace(status, connectors=connectors)
        return create_json_response(replace(status, certificate_expiry=self._find_first_expiry(), is_stale=is_stale))

    async def _get_history(self, request: web.Request) -> web.Response:
        """`moves` is the number of latest entries that list their moves. `epoch` selects one entry, which does."""
        limit, number = _parse_integer(request, "limit", 100), _parse_integer(request, "epoch", 0)
        move_limit = 1 if number else min(_parse_integer(request, "moves", 0), MAX_ENTRIES_WITH_MOVES)
        await self._reader.read_state()
        entries = await self._controller.log.read_history(RETAINED_HISTORY_COUNT if number else limit)
        if number and not (entries := [entry for entry in entries if entry.epoch == number]):
            raise InvalidInputError(f"the history has no epoch {number}")
        expanded = (expand_entry(entry, index < move_limit) for index, entry in enumerate(reversed(entries)))
        chunks = await self._runtime.compute(lambda: [msgspec.Raw(msgspec.json.encode(entry)) for entry in expanded])
        return create_json_response(chunks[::-1])

    async def _get_what_if(self, request: web.Request) -> web.Response:
        await self._reader.read_state()
        limit = _parse_integer(request, "limit", MAX_CLUSTER_COUNT + MAX_DOMAIN_COUNT)
        if (failure_count := _parse_integer(request, "failures", 1)) > 2:
            raise InvalidInputError(f"failures must be 1 or 2, got {failure_count}")
        table = await self._what_if.get_table(limit, includes_pairs=failure_count == 2)
        return web.Response(body=table, content_type="application/json")

    async def _get_shortfalls(self, request: web.Request) -> web.Response:
        await self._reader.read_state()
        return web.Response(body=await self._what_if.get_shortfalls(), content_type="application/json")

    async def _get_version(self, request: web.Request) -> web.Response:
        """The body is a JSON string, which is also the syntax of `If-Match`."""
        return create_json_response((await self._read_version(request))[0])

    async def _read_version(self, request: web.Request) -> tuple[str, State]:
        await self._reader.read_state()
        return await self._applier.read_version(_parse_object(request))

    async def _read_object(self, request: web.Request) -> tuple[State, dict[str, str]]:
        """Return the state from which to answer, and the response's headers."""
        if request.query.get("stale") == "true":
            return self._controller.get_state(), {STALE_HEADER: "true"}
        version, state = await self._read_version(request)
        return state, {"ETag": f'"{version}"'}

    async def _get_inventory(self, request: web.Request) -> web.Response:
        state, headers = await self._read_object(request)
        response = create_json_response(state.specification.inventory)
        response.headers.update(headers)
        return response

    async def _get_pipeline(self, request: web.Request) -> web.Response:
        state, headers = await self._read_object(request)
        version = requests.get_pipeline_version(state.specification, request.match_info["name"])
        body = await self._runtime.compute(partial(decompress, version.pipeline_blob.data))
        return web.Response(body=body, content_type="application/json", headers=headers)

    async def _get_connectors(self, request: web.Request) -> web.Response:
        state, headers = await self._read_object(request)
        body = await self._runtime.compute(partial(msgspec.json.encode, state.specification.connectors.document))
        return web.Response(body=body, content_type="application/json", headers=headers)

    async def _parse_connectors(self, request: web.Request) -> requests.ChangeRequest:
        chunks = await _read_chunks(request)
        document = await self._runtime.compute(lambda: parse_connectors(b"".join(chunks), "connectors"))
        return await self._runtime.compute(partial(requests.create_connectors_request, document))

    async def _parse_inventory(self, request: web.Request) -> requests.ChangeRequest:
        chunks = await _read_chunks(request)
        inventory = await self._runtime.compute(lambda: parse_inventory(b"".join(chunks), "inventory"))
        return await self._runtime.compute(partial(requests.create_inventory_request, inventory))

    async def _parse_deploy(self, request: web.Request) -> requests.ChangeRequest:
        return requests.create_deploy_request(await self._compiler.compile_document(await _read_chunks(request)))

    async def _parse_undeploy(self, request: web.Request) -> requests.ChangeRequest:
        return requests.create_undeploy_request(request.match_info["name"])

    async def _parse_drain(self, request: web.Request) -> requests.ChangeRequest:
        target = request.match_info["target"]
        return requests.create_drain_request(*(target.split(",") if _parse_dry_run(request) else [target]))

    async def _parse_undrain(self, request: web.Request) -> requests.ChangeRequest:
        return requests.create_undrain_request(request.match_info["target"])

    async def _serve_change(
        self, parse_change: Callable[[web.Request], Awaitable[requests.ChangeRequest]], request: web.Request
    ) -> web.Response:
        read_time = time.monotonic()
        try:
            is_dry_run = _parse_dry_run(request)
            submission = self._create_submission(request, await parse_change(request), read_time)
            if not is_dry_run:
                return create_json_response(await self._queue.apply_submission(submission))
            async with self._queue.lock:
                return create_json_response(
                    await self._applier.preview_request(submission.request, submission.is_retry)
                )
        except RidethroughError as error:
            log_refusal(self._core.config, request, str(error))
            raise

    async def _rebalance_operators(self, request: web.Request) -> web.Response:
        is_dry_run = _parse_dry_run(request)
        audit = AdminChange("rebalance", request_id=secrets.token_hex(16), **self._identify_client(request))
        transaction = Transaction({}, None, (audit,), partial(_is_closed, request), self._queue.yield_turn)
        async with self._queue.lock:
            if is_dry_run:
                return create_json_response(await preview_rebalance(self._controller, self._runtime))
            return create_json_response(await apply_rebalance(self._controller, self._runtime, transaction))

    def _create_submission(self, request: web.Request, change: requests.ChangeRequest, read_time: float) -> Submission:
        def is_abandoned() -> bool:
            return _is_closed(request) or (version is None and self.stall_detector.has_stalled_since(read_time))

        version = request.headers["If-Match"].strip('"') if "If-Match" in request.headers else None
        request_id = request.headers.get(REQUEST_ID_HEADER)
        if request_id is not None and (version is None or not _REQUEST_ID_PATTERN.fullmatch(request_id)):
            raise InvalidInputError(f"{REQUEST_ID_HEADER} must match {_REQUEST_ID_PATTERN.pattern}, and needs If-Match")
        audit = AdminChange(
            change.cause, request_id=request_id or secrets.token_hex(16), **self._identify_client(request)
        )
        if (retry := request.headers.get(RETRY_HEADER, "false").lower()) not in ("true", "false"):
            raise InvalidInputError(f"{RETRY_HEADER} must be true or false, got {retry!r}")
        return Submission(change, audit, version, retry == "true", is_abandoned)

    def _identify_client(self, request: web.Request) -> dict[str, str]:
        token_name = self._core.config.find_token_name(get_bearer_token(request))
        return {"token_name": token_name or Role.ADMIN.value, "address": request.remote or ""}

    async def _change_placers(self, request: web.Request) -> web.Response:
        try:
            target = msgspec.json.decode(await request.read(), type=tuple[Placer, ...])
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"placers: {error}") from None
        if self._core.election.has_majority and (reason := self._controller.describe_wait()):
            return create_json_response({"pending": reason})
        await self._controller.load_current_state()
        return create_json_response({"pending": self._core.change_placers(target)})

    async def _override_evidence(self, request: web.Request) -> web.Response:
        self._core.evidence.is_overridden = True
        fields = self._identify_client(request)
        logger.warning("an administrator has overridden the wait for absent placers and relays", extra=fields)
        return create_json_response({})

    async def _export_backup(self, request: web.Request) -> web.Response:
        await self._reader.read_state()
        body = await export_backup(self._store)
        logger.info("exported a backup", extra=self._identify_client(request))
        return web.Response(body=body, content_type="application/octet-stream")
