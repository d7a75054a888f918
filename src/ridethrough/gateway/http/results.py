"""HTTP handlers for the live result stream and for archive queries."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from itertools import islice

import msgspec
from aiohttp import web

from ridethrough.gateway.config import MEBIBYTE, ArchiveConfig, PositiveInt
from ridethrough.gateway.http.common import HttpError, parse_query
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.results import OutputKey, ResultBuffer, ResultHub
from ridethrough.gateway.sinks.archive import (
    MAX_TIME_MS,
    EncodedResult,
    ResultQuery,
    build_query,
    list_outputs,
    parse_time,
    read_pages,
)
from ridethrough.gateway.sinks.archive_reports import ArchiveReport, ReportOptions, parse_interval
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.fields import Probability

STREAM_PATH = "/v1/pipelines/{pipeline}/outputs/{output}/stream"
ARCHIVE_PATH = "/v1/pipelines/{pipeline}/outputs/{output}/results"
STREAM_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-store", "X-Accel-Buffering": "no"}
KEEPALIVE_INTERVAL_S = 5.0
WRITE_TIMEOUT_S = 30.0
_PAGE_LINE_COUNT = 1000


class StreamParameters(msgspec.Struct, forbid_unknown_fields=True):
    since: str | None = None


class ArchiveParameters(msgspec.Struct, forbid_unknown_fields=True):
    since: str = "0"
    until: str | None = None
    coverage_below: Probability | None = None
    source: str | None = None
    interval: str | None = None
    limit: PositiveInt = 2**62


class ResultHandlers:
    def __init__(
        self, hub: ResultHub, archive: ArchiveConfig | None, metrics: GatewayMetrics, read_time: Callable[[], float]
    ) -> None:
        self._read_time = read_time
        self._hub = hub
        self._archive = archive
        self._metrics = metrics
        # Readers share one thread at a time, so that they cannot exhaust the pool that also decodes readings.
        self._read_lock = asyncio.Lock()

    async def stream_results(self, request: web.Request) -> web.StreamResponse:
        """Send Server-Sent Events. An event's id is the end of its window, which is the same on every gateway."""
        key = _get_output_key(request)
        if key not in self._hub.deployed_outputs:
            raise HttpError(404, f"output {quote_value('/'.join(key))} is not deployed")
        parameters = parse_query(request, StreamParameters)
        since = request.headers.get("Last-Event-ID") or parameters.since
        cursor_ms = None if since is None else parse_time(since, "Last-Event-ID or since")
        buffer = self._hub.open_buffer(key)
        with self._metrics.result_streams.track_inprogress():
            return await send_chunks(request, STREAM_HEADERS, self._generate_events(key, buffer, cursor_ms))

    async def _generate_events(
        self, key: OutputKey, buffer: ResultBuffer, cursor_ms: int | None
    ) -> AsyncIterator[bytes]:
        if cursor_ms is None and (latest := buffer.get_latest_result()) is not None:
            cursor_ms = latest.window_end_ms
        yield b"retry: 500\n\n"
        needs_archive = True  # after a restart, only the archive has the results as they were first delivered
        while not buffer.is_closed:
            result = buffer.find_next_result(cursor_ms or 0)
            if cursor_ms is not None and (result is not None or needs_archive):
                until_ms = MAX_TIME_MS if needs_archive or result is None else result.window_start_ms
                async for page in self._read_archive(ResultQuery(*key, cursor_ms, until_ms)):
                    for archived in page:
                        yield _encode_events(archived, cursor_ms)
                        cursor_ms = archived.window_end_ms
            if result is not None and result.window_end_ms > (cursor_ms or 0):
                yield _encode_events(result, cursor_ms)
                cursor_ms = result.window_end_ms
            elif result is None and not needs_archive:
                try:
                    async with asyncio.timeout(KEEPALIVE_INTERVAL_S):
                        await buffer.changed.wait()
                except TimeoutError:
                    yield b":\n\n"
            needs_archive = False

    async def query_archive(self, request: web.Request) -> web.StreamResponse:
        if self._archive is None:
            raise HttpError(404, "this gateway's configuration has no [archive] table")
        key = _get_output_key(request)
        parameters = parse_query(request, ArchiveParameters)
        query, directory = build_query(*key, parameters.since, parameters.until), self._archive.data_directory
        options = ReportOptions(parameters.coverage_below, parameters.source, parse_interval(parameters.interval))
        async with self._read_lock:
            if key not in await asyncio.to_thread(list_outputs, directory):
                raise HttpError(404, f"the archive has no results of output {quote_value('/'.join(key))}")
            report = await asyncio.to_thread(ArchiveReport, directory, query, options, int(self._read_time() * 1000))
            lines = report.generate_lines()
            first_page = await asyncio.to_thread(_take_page, lines)  # its errors still get a status code

        async def generate_lines() -> AsyncIterator[bytes]:
            page, remaining_count = first_page, parameters.limit
            while page:
                selected = list(islice(filter(None, page), remaining_count))
                yield b"".join(selected)
                if not (remaining_count := remaining_count - len(selected)):
                    return
                async with self._read_lock:
                    page = await asyncio.to_thread(_take_page, lines)

        return await send_chunks(request, {"Content-Type": "application/x-ndjson"}, generate_lines())

    async def _read_archive(self, query: ResultQuery) -> AsyncIterator[list[EncodedResult]]:
        if self._archive is None or query.since_ms >= query.until_ms:
            return
        pages = read_pages(self._archive.data_directory, query)
        while True:
            async with self._read_lock:
                page = await asyncio.to_thread(next, pages, None)
            if page is None:
                return
            yield page


def _take_page(lines: Iterator[bytes]) -> list[bytes]:
    page, byte_count = [], 0
    for line in islice(lines, _PAGE_LINE_COUNT):
        page.append(line)
        if (byte_count := byte_count + len(line)) > MEBIBYTE:
            break
    return page


def _get_output_key(request: web.Request) -> OutputKey:
    return request.match_info["pipeline"], request.match_info["output"]


async def send_chunks(
    request: web.Request, headers: dict[str, str], chunks: AsyncIterator[bytes]
) -> web.StreamResponse:
    """Stream a response. On any failure the connection is reset, so that the reader cannot take it for complete."""
    response = web.StreamResponse(headers=headers)
    with suppress(ConnectionError, TimeoutError):
        try:
            await response.prepare(request)
            async for chunk in chunks:
                async with asyncio.timeout(WRITE_TIMEOUT_S):
                    await response.write(chunk)
                await asyncio.sleep(0)  # `write` does not suspend while a fast reader catches up
        except BaseException:
            if request.transport is not None:
                request.transport.abort()
            raise
    return response


def _encode_events(result: EncodedResult, cursor_ms: int | None) -> bytes:
    """Encode `result`, preceded by a gap event if its window starts after `cursor_ms`."""
    event = b"id: %d\nevent: result\ndata: %b\n\n" % (result.window_end_ms, result.data)
    if cursor_ms is None or result.window_start_ms <= cursor_ms:
        return event
    return b'event: gap\ndata: {"start_ms":%d,"end_ms":%d}\n\n%b' % (cursor_ms, result.window_start_ms, event)
