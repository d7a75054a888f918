"""The client of the placers' HTTP API. Any placer serves any request, and every request is safe to repeat."""

import asyncio
import contextlib
import io
import os
import secrets
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from os import PathLike
from typing import Any, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import aiohttp
import msgspec

from ridethrough.model.config import ClientConfig, load_config
from ridethrough.model.connectors import ConnectorDocument
from ridethrough.model.data.alarms import AlarmStatus
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError, RidethroughError, VersionConflictError
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.model.reports.explanation import PENDING_REASON, Explanation
from ridethrough.model.reports.status import (
    MAX_ENTRIES_WITH_MOVES,
    REQUEST_ID_HEADER,
    WHAT_IF_TIMEOUT,
    ChangeReport,
    ErrorResponse,
    Health,
    HistoryEntry,
    Status,
)
from ridethrough.process.http_resolver import HttpResolver
from ridethrough.transport.tls import check_encryption, create_client_context

ResponseT = TypeVar("ResponseT")

CONFIG_VARIABLE = "RIDETHROUGH_CONFIG"
HEALTH_TIMEOUT = 1.5
PREFERRED_PLACER_TIMEOUT = 0.1  # for the health of a placer with a lower index, after a majority has answered
READ_TIMEOUT = 10.0
CHANGE_TIMEOUT = 120.0
RETRY_PERIOD = 10.0  # during which a request is repeated while placers answer but cannot serve it

_VERSIONS_PATH = "/v1/versions/"


class _UnavailableError(RidethroughError):
    pass


def _format_path(collection: str, name: str) -> str:
    return f"/v1/{collection}/{quote(name, safe='')}"


def load_client_config(path: str | PathLike[str] | None) -> ClientConfig:
    path = path or os.environ.get(CONFIG_VARIABLE)
    if not path:
        raise InvalidInputError(f"no client file: set {CONFIG_VARIABLE} to the path of the cluster's client.toml")
    return load_config(path, ClientConfig)


def _check_urls(config: ClientConfig, urls: Iterable[str]) -> None:
    for url in map(urlsplit, urls):
        check_encryption(config, url.hostname or "")
        if config.tls is not None and url.scheme != "https":
            raise InvalidInputError(f"placer url {url.geturl()!r} must use https, because [tls] is set")


class AdminClient:
    def __init__(self, config: ClientConfig) -> None:
        _check_urls(config, (placer.url for placer in config.placers))
        self._config = config
        self._urls = self._seeds = [placer.url for placer in config.placers]
        self._members_epoch = 0  # of the placer that supplied `_urls`
        self._placers = PlacerSet()
        self._session: aiohttp.ClientSession | None = None
        self._last_health_error = ""

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    async def get_health(self, configured_only: bool = False) -> list[Health | None]:
        """Return each placer's health, or None if it does not answer. `configured_only` selects the client file's."""
        return list(await asyncio.gather(*map(self._get_placer_health, self._seeds if configured_only else self._urls)))

    async def get_status(self, placer: int | None = None, *, checks_changes: bool = False) -> Status:
        """`placer` is a position in the client file. `checks_changes` sets `change_refusal`, and may probe workers."""
        path = "/v1/status" + "?check_changes=true" * checks_changes
        return await self._request_json(Status, "GET", path, placer=placer)

    async def get_history(self, limit: int = 100, lists_moves: bool = False) -> list[HistoryEntry]:
        """Return the last `limit` epochs in ascending order. With `lists_moves`, the last 100 have `moved`."""
        path = f"/v1/history?limit={limit:d}" + f"&moves={MAX_ENTRIES_WITH_MOVES}" * lists_moves
        return await self._request_json(list[HistoryEntry], "GET", path)

    async def get_history_entry(self, epoch: int) -> HistoryEntry:
        """Return the entry of one epoch, with `moved`."""
        return (await self._request_json(list[HistoryEntry], "GET", f"/v1/history?epoch={epoch:d}"))[0]

    async def explain_source(self, pipeline: str, source: str, output: str | None = None) -> Explanation:
        """Explain `source` in the latest result of `output`, by default the first. It needs no placer majority."""
        path = "/v1/explain?" + urlencode({"pipeline": pipeline, "source": source, "output": output or ""})
        deadline = time.monotonic() + RETRY_PERIOD
        explanation = await self._request_json(Explanation, "GET", path)
        while explanation.reason == PENDING_REASON and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
            explanation = await self._request_json(Explanation, "GET", path)
        if explanation.window_start_ms is None:  # that placer may be cut off from the workers
            for health in filter(None, await self.get_health()):
                with contextlib.suppress(RidethroughError):
                    other = await self._request_json(Explanation, "GET", path, placer=health.index)
                    if other.window_start_ms is not None:
                        return other
        return explanation

    async def get_alarms(self, pipeline: str) -> dict[str, AlarmStatus]:
        """Return the state of each of the pipeline's alarms. It needs no placer majority."""
        return await self._request_json(
            dict[str, AlarmStatus], "GET", "/v1/alarms?" + urlencode({"pipeline": pipeline})
        )

    async def get_pipeline(self, name: str, allow_stale: bool = False) -> Pipeline:
        """With `allow_stale`, it needs no placer majority, and may miss an acknowledged change."""
        return await self._request_json(Pipeline, "GET", _format_path("pipelines", name) + "?stale=true" * allow_stale)

    async def get_pipeline_json(self, name: str) -> bytes:
        """Return the pipeline as the release that deployed it encoded it."""
        return await self._request("GET", _format_path("pipelines", name))

    async def get_inventory(self) -> Inventory:
        return await self._request_json(Inventory, "GET", "/v1/inventory")

    async def get_connectors(self) -> ConnectorDocument:
        return await self._request_json(ConnectorDocument, "GET", "/v1/connectors")

    async def get_what_if(self, limit: int = 100) -> list[dict[str, Any]]:
        """Return the `limit` highest-ranked failures. The placer computes one repair for each."""
        content = await self._request("GET", f"/v1/what-if?limit={limit:d}", timeout=WHAT_IF_TIMEOUT)
        return msgspec.json.decode(content, type=list[dict[str, Any]])

    async def get_shortfalls(self) -> dict[str, dict[str, float]]:
        """Return each pipeline's `target_coverage`, and its shortfall probability `until_repair` and `after_repair`."""
        return await self._request_json(dict[str, dict[str, float]], "GET", "/v1/shortfall")

    async def deploy(self, pipeline: Pipeline, dry_run: bool = False) -> ChangeReport:
        return await self._request_change("POST", _format_path("pipelines", pipeline.name), pipeline, dry_run)

    async def undeploy(self, name: str, dry_run: bool = False) -> ChangeReport:
        return await self._request_change("DELETE", _format_path("pipelines", name), None, dry_run)

    async def drain(self, target: str, dry_run: bool = False) -> ChangeReport:
        return await self._request_change("PUT", _format_path("drains", target), None, dry_run)

    async def undrain(self, target: str, dry_run: bool = False) -> ChangeReport:
        return await self._request_change("DELETE", _format_path("drains", target), None, dry_run)

    async def apply_inventory(self, inventory: Inventory, dry_run: bool = False) -> ChangeReport:
        return await self._request_change("PUT", "/v1/inventory", inventory, dry_run)

    async def apply_connectors(self, document: ConnectorDocument, dry_run: bool = False) -> ChangeReport:
        """Replace all of the cluster's connectors."""
        return await self._request_change("PUT", "/v1/connectors", document, dry_run)

    async def rebalance(self, dry_run: bool = False) -> ChangeReport:
        """Move the operators whose moves lower the expected loss enough, without waiting for `rebalance_delay_s`."""
        return await self._request_json(ChangeReport, "POST", "/v1/rebalance" + "?dry_run=true" * dry_run)

    async def change_placers(self, placers: tuple[Placer, ...]) -> str | None:
        """Take at most one step towards `placers`. Return what is pending, or None once they are the members."""
        content = await self._request("PUT", "/v1/placers", msgspec.json.encode(placers), timeout=READ_TIMEOUT)
        return msgspec.json.decode(content, type=dict[str, str | None])["pending"]

    async def override_evidence(self) -> None:
        """Make the reachable placers continue without absent placers and relays. It may lose acknowledged changes."""
        urls, healths = self._urls, await self.get_health()
        if not (urls := [url for url, health in zip(urls, healths, strict=True) if health and health.has_majority]):
            raise RidethroughError("no placer majority; restart or reconnect the placers, or restore a backup")
        for url in urls:
            await self._call_placer(url, "POST", "/v1/placers/proceed", None, READ_TIMEOUT)

    async def export_backup(self) -> bytes:
        return await self._request("POST", "/v1/backup")

    async def _request_change(self, method: str, path: str, document: object, dry_run: bool) -> ChangeReport:
        """Every attempt names the version that the object at `path` had at first, so at most one takes effect."""
        body = None if document is None else msgspec.json.encode(document)
        request_path = path.rpartition("/")[0] if method == "POST" else path
        if dry_run:
            return await self._request_json(ChangeReport, method, f"{request_path}?dry_run=true", body)
        version = await self._request_json(str, "GET", path.replace("/v1/", _VERSIONS_PATH, 1))
        headers = {"If-Match": f'"{version}"', REQUEST_ID_HEADER: secrets.token_hex(16)}
        return msgspec.json.decode(await self._request(method, request_path, body, headers=headers), type=ChangeReport)

    async def _request_json(
        self,
        response_type: type[ResponseT],
        method: str,
        path: str,
        body: bytes | None = None,
        placer: int | None = None,
    ) -> ResponseT:
        return msgspec.json.decode(await self._request(method, path, body, placer), type=response_type)

    async def _request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        placer: int | None = None,
        timeout: float | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> bytes:
        timeout = timeout or (READ_TIMEOUT if method == "GET" else CHANGE_TIMEOUT)
        if placer is not None:
            return await self._call_placer(self._config.placers[placer].url, method, path, body, timeout)
        retry_deadline, failure_counts = None, Counter[str]()
        while True:
            url, health = await self._select_placer(method != "GET" or path.startswith(_VERSIONS_PATH), failure_counts)
            call = asyncio.ensure_future(self._call_placer(url, method, path, body, timeout, headers))
            try:
                while not (await asyncio.wait([call], timeout=HEALTH_TIMEOUT))[0]:
                    if await self._get_placer_health(url, 2 * HEALTH_TIMEOUT) is None and not call.done():
                        raise _UnavailableError(f"placer {url} stopped answering; a change may still take effect")
                return call.result()
            except _UnavailableError as error:
                failure_counts[url] += 1
                retry_deadline = retry_deadline or time.monotonic() + RETRY_PERIOD
                if time.monotonic() >= retry_deadline:
                    if health.has_majority:
                        raise
                    raise RidethroughError(
                        f"no placer majority; restart or reconnect the unreachable placers ({error})"
                    ) from None
            finally:
                call.cancel()
            await asyncio.sleep(0.2)

    async def _select_placer(self, is_change: bool, failure_counts: Counter[str]) -> tuple[str, Health]:
        """Return a responsive placer's URL and health. A follower is preferred, to keep the leader idle.

        All clients select the same one for changes, which then share epochs instead of competing for them.
        """

        def rank_placer(url: str) -> tuple[int, ...]:
            health = answers[url]
            epoch = 0 if is_change else health.epoch
            is_follower = health.leader != health.index
            return health.has_majority, -failure_counts[url], health.is_ready, epoch, is_follower, -health.index

        async def fetch_health(url: str) -> None:
            if health := await self._get_placer_health(url):
                answers[url] = health

        urls = self._urls
        answers: dict[str, Health] = {}
        calls = [asyncio.ensure_future(fetch_health(url)) for url in urls]
        try:
            for call in asyncio.as_completed(calls):
                await call
                if 2 * sum(health.has_majority for health in answers.values()) > len(urls):
                    break
            if is_change and answers:
                preferred_calls = calls[: urls.index(max(answers, key=rank_placer)) + 1]
                await asyncio.wait(preferred_calls, timeout=PREFERRED_PLACER_TIMEOUT)
        finally:
            for pending in calls:
                pending.cancel()
        if not answers:
            tried = ", ".join(urls)
            raise RidethroughError(f"no placer answered (tried {tried}); the last error was: {self._last_health_error}")
        return (url := max(answers, key=rank_placer)), answers[url]

    def adopt_placers(self, placers: PlacerSet, epoch_number: int) -> None:
        if epoch_number > self._members_epoch:
            placers = placers.merge_previous(self._placers)
            urls = placers.merge_seeds(self._seeds, "url")
            _check_urls(self._config, urls)
            self._members_epoch, self._placers, self._urls = epoch_number, placers, urls

    async def _get_placer_health(self, url: str, timeout: float = HEALTH_TIMEOUT) -> Health | None:
        try:
            health = msgspec.json.decode(await self._call_placer(url, "GET", "/healthz", None, timeout), type=Health)
        except (RidethroughError, msgspec.DecodeError) as error:
            self._last_health_error = str(error)
            return None
        if health.placers:
            self.adopt_placers(health.placers, health.epoch)
        return msgspec.structs.replace(health, placers=None)

    async def _call_placer(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes | None,
        timeout: float,
        headers: Mapping[str, str] | None = None,
    ) -> bytes:
        if self._session is None:
            connector = aiohttp.TCPConnector(ssl=create_client_context(self._config) or True, resolver=HttpResolver())
            authorization = {"Authorization": f"Bearer {self._config.token}"}
            self._session = aiohttp.ClientSession(connector=connector, headers=authorization)
        try:
            async with self._session.request(
                method,
                url.rstrip("/") + path,
                data=None if body is None else io.BytesIO(body),
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=timeout),
                allow_redirects=False,
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise _UnavailableError(f"placer {url} did not answer: {str(error) or 'timeout'}") from None
        if response.status == 200:
            return content
        try:
            message = msgspec.json.decode(content, type=ErrorResponse).error
        except msgspec.DecodeError:
            message = f"placer {url} answered {response.status} {response.reason}"
        error_types = {
            kind.http_status: kind
            for kind in (InvalidInputError, PlacementRefusedError, VersionConflictError, _UnavailableError)
        }
        raise error_types.get(response.status, RidethroughError)(message)
