"""HTTP handlers for the live result stream and for archive queries."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import msgspec
from aiohttp import web

from ridethrough.gateway.config import MEBIBYTE, ArchiveConfig, PositiveInt
from ridethrough.gateway.http_errors import HttpError, parse_query
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.results import OutputKey, ReaderCursor, ResultBuffer, ResultHub
from ridethrough.gateway.sinks.archive import (
    EncodedResult,
    ResultQuery,
    build_query,
    list_outputs,
    parse_time,
    read_pages,
)
from ridethrough.gateway.sinks.archive_reports import ArchiveReport
from ridethrough.gateway.sinks.http.streaming import send_chunks
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import RidethroughError
from ridethrough.model.fields import Probability

logger = logging.getLogger(__name__)

STREAM_PATH = "/v1/pipelines/{pipeline}/outputs/{output}/stream"
ARCHIVE_PATH = "/v1/pipelines/{pipeline}/outputs/{output}/results"
STREAM_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-store", "X-Accel-Buffering": "no"}
KEEPALIVE_INTERVAL_S = 5.0
ARCHIVE_READ_TIMEOUT_S = 5.0  # for one page, after which a stream continues from memory
_PAGE_LINE_COUNT = 1000


class StreamParameters(msgspec.Struct, forbid_unknown_fields=True):
    since: str | None = None


class ArchiveParameters(msgspec.Struct, forbid_unknown_fields=True):
    since: str = "0"
    until: str | None = None
    coverage_below: Probability | None = None
    limit: PositiveInt = 2**62


class ResultHandlers:
    def __init__(
        self, hub: ResultHub, archive: ArchiveConfig | None, metrics: GatewayMetrics, read_time: Callable[[], float]
    ) -> None:
        self._read_time = read_time
        self._hub = hub
        self.archive = archive
        self._metrics = metrics
        # A hung disk occupies only these threads, and a long query delays no stream.
        self._query_executor, self._replay_executor = ThreadPoolExecutor(1), ThreadPoolExecutor(1)

    async def stream_results(self, request: web.Request) -> web.StreamResponse:
        """Send Server-Sent Events. An event's id is the end of its window, which is the same on every gateway."""
        key = _get_output_key(request)
        if key not in self._hub.deployed_outputs:
            raise HttpError(404, f"output {quote_value('/'.join(key))} is not deployed")
        parameters = parse_query(request, StreamParameters)
        since = request.headers.get("Last-Event-ID") or parameters.since
        cursor_ms = None if since is None else parse_time(since, "Last-Event-ID or since")
        buffer = self._hub.open_buffer(key)
        with self._metrics.result_streams.track_inprogress(), buffer.open_cursor() as reader:
            return await send_chunks(request, STREAM_HEADERS, self._generate_events(key, buffer, reader, cursor_ms))

    async def _generate_events(
        self, key: OutputKey, buffer: ResultBuffer, reader: ReaderCursor, cursor_ms: int | None
    ) -> AsyncIterator[bytes]:
        needs_archive = cursor_ms is not None  # after a restart, only it has the results as they were first delivered
        if cursor_ms is None and (latest := buffer.get_latest_result()) is not None:
            cursor_ms = latest.window_end_ms
        yield b"retry: 500\n\n"
        while (result := buffer.find_next_result(cursor_ms or 0)) or not buffer.is_closed:
            reader.window_end_ms = cursor_ms or 0
            if cursor_ms is not None and (needs_archive or (result and not buffer.has_history(cursor_ms))):
                async for replayed in self._replay_results(key, buffer, cursor_ms):
                    yield _encode_events(replayed, cursor_ms)
                    cursor_ms = replayed.window_end_ms
                needs_archive, result = False, buffer.find_next_result(cursor_ms)
            if result is not None:
                yield _encode_events(result, cursor_ms)
                cursor_ms = result.window_end_ms
                continue
            try:
                async with asyncio.timeout(KEEPALIVE_INTERVAL_S):
                    await buffer.changed.wait()
            except TimeoutError:
                yield b":\n\n"

    async def query_archive(self, request: web.Request) -> web.StreamResponse:
        if self.archive is None:
            raise HttpError(404, "this gateway's configuration has no [archive] table")
        key = _get_output_key(request)
        parameters = parse_query(request, ArchiveParameters)
        query, directory = build_query(*key, parameters.since, parameters.until), self.archive.data_directory

        def open_report() -> Iterator[bytes]:
            if key not in list_outputs(directory):
                raise HttpError(404, f"the archive has no results of output {quote_value('/'.join(key))}")
            timing = self._hub.timings.get(query.pipeline)
            return ArchiveReport(directory, query, parameters.coverage_below, now_ms, timing).generate_lines()

        loop, now_ms = asyncio.get_running_loop(), int(self._read_time() * 1000)
        lines = await loop.run_in_executor(self._query_executor, open_report)
        first_page = await loop.run_in_executor(self._query_executor, _take_page, lines)  # its errors get a status code

        async def generate_lines() -> AsyncIterator[bytes]:
            page, remaining_count = first_page, parameters.limit
            while page:
                selected = list(islice(filter(None, page), remaining_count))
                yield b"".join(selected)
                if not (remaining_count := remaining_count - len(selected)):
                    return
                page = await loop.run_in_executor(self._query_executor, _take_page, lines)

        return await send_chunks(request, {"Content-Type": "application/x-ndjson"}, generate_lines())

    async def _replay_results(
        self, key: OutputKey, buffer: ResultBuffer, cursor_ms: int
    ) -> AsyncIterator[EncodedResult]:
        """Yield the archived results after `cursor_ms`, and before each the buffered ones that the archive lacks."""
        async for page in self._read_archive(ResultQuery(*key, cursor_ms)):
            for archived in page:
                while (
                    result := buffer.find_next_result(cursor_ms)
                ) and result.window_end_ms <= archived.window_start_ms:
                    yield result
                    cursor_ms = result.window_end_ms
                yield archived
                cursor_ms = archived.window_end_ms

    async def _read_archive(self, query: ResultQuery) -> AsyncIterator[list[EncodedResult]]:
        """Yield the pages until one cannot be read."""
        if self.archive is None:
            return
        loop, pages = asyncio.get_running_loop(), read_pages(self.archive.data_directory, query)
        try:
            while page := await asyncio.wait_for(
                loop.run_in_executor(self._replay_executor, next, pages, None), ARCHIVE_READ_TIMEOUT_S
            ):
                yield page
        except (RidethroughError, TimeoutError) as error:
            self._metrics.errors.labels("archive").inc()
            logger.error("cannot read the archive; the stream continues from memory", extra={"error": repr(error)})


def _take_page(lines: Iterator[bytes]) -> list[bytes]:
    page, byte_count = [], 0
    for line in islice(lines, _PAGE_LINE_COUNT):
        page.append(line)
        if (byte_count := byte_count + len(line)) > MEBIBYTE:
            break
    return page


def _get_output_key(request: web.Request) -> OutputKey:
    return request.match_info["pipeline"], request.match_info["output"]


def _encode_events(result: EncodedResult, cursor_ms: int | None) -> bytes:
    """Encode `result`, preceded by a gap event if its window starts after `cursor_ms`."""
    event = b"id: %d\nevent: result\ndata: %b\n\n" % (result.window_end_ms, result.data)
    if cursor_ms is None or result.window_start_ms <= cursor_ms:
        return event
    return b'event: gap\ndata: {"start_ms":%d,"end_ms":%d}\n\n%b' % (cursor_ms, result.window_start_ms, event)
