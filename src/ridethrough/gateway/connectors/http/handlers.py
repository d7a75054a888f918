"""HTTP handlers for readings and watermarks, with limits for each client."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import msgspec
from aiohttp import web

from ridethrough.gateway.config import IngestLimits
from ridethrough.gateway.connectors.http.content_encodings import DECOMPRESSORS, decompress_body
from ridethrough.gateway.connectors.http.limits import ExpiringMap, TokenBucket
from ridethrough.gateway.formats.digest import compute_fingerprint
from ridethrough.gateway.formats.readings import UNKNOWN
from ridethrough.gateway.http_errors import HttpError, parse_query
from ridethrough.gateway.ingest import FORMAT_COSTS, InputFormat, load_decoder
from ridethrough.gateway.inputs import InputRegistry
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.reports.status import ErrorResponse
from ridethrough.transport.http import create_json_response

_ARROW_CONTENT_TYPES = ("application/vnd.apache.arrow.stream", "application/vnd.apache.arrow.file")
_MAX_BUFFERED_REQUESTS = 4  # a client's requests in progress may hold this many times max_request_bytes
_CLIENT_LIFETIME_S = 300.0
_REQUEST_COSTS = {name: costs._replace(message=costs.message + 200_000) for name, costs in FORMAT_COSTS.items()}


class WatermarkParameters(msgspec.Struct, forbid_unknown_fields=True):
    redundant: bool = False  # this gateway gets every reading of the request's sources


class ReadingParameters(WatermarkParameters):
    watermark_ns: str | None = None


@dataclass
class _ClientUsage:
    request_bucket: TokenBucket
    byte_bucket: TokenBucket
    buffered_bytes: int = 0
    decompression_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class IngestHandlers:
    def __init__(self, inputs: InputRegistry, limits: IngestLimits) -> None:
        self._inputs = inputs
        self._limits = limits
        self._clients: ExpiringMap[_ClientUsage] = ExpiringMap()

    async def post_readings(self, request: web.Request) -> web.Response:
        usage = self._admit_request(request)
        parameters = parse_query(request, ReadingParameters)
        input_format: InputFormat = "arrow" if request.content_type in _ARROW_CONTENT_TYPES else "json"
        decode = load_decoder(input_format)
        http = await self._inputs.open_input(request.match_info["pipeline"])
        if http.is_client_shed(http.open_stream(_get_client_key(request), parameters.redundant)):
            message = "the gateway is overloaded and has shed this client's sources; the request was not applied"
            raise _build_limit_error(message, 1, web.HTTPServiceUnavailable)
        async with self._read_body(request, usage, self._limits.max_request_bytes) as body:
            http = await self._inputs.open_input(request.match_info["pipeline"])
            pipeline, text = http.pipeline, parameters.watermark_ns
            watermark_ns = None if text is None else pipeline.parse_watermark(text)
            if input_format == "json" and pipeline.http_mapping is not None:
                decode = http.get_mapped_decoder(pipeline.http_mapping).decode_body
            version = (schema := pipeline.get_request_schema(watermark_ns)).version
            try:
                readings = await decode(body, schema)
            except InvalidInputError as error:
                http.health.record_invalid_request(error)
                raise
            stream = http.open_stream(_get_client_key(request), parameters.redundant)
            stream.record_messages(1, len(readings.sources), _REQUEST_COSTS[input_format])
            report = await http.submit_readings(readings, watermark_ns, stream, compute_fingerprint(body), version)
            http.health.record_request(pipeline, report, readings)
            return create_json_response(report)

    async def post_watermark(self, request: web.Request) -> web.Response:
        usage = self._admit_request(request)
        parameters = parse_query(request, WatermarkParameters)
        async with self._read_body(request, usage, self._limits.max_request_bytes) as body:
            http = await self._inputs.open_input(request.match_info["pipeline"])
            timestamp_ns, sources, unknown_names = http.pipeline.decode_watermark(body)
        await http.submit_watermark(
            timestamp_ns, sources, http.open_stream(_get_client_key(request), parameters.redundant)
        )
        return create_json_response({"unknown": int((sources == UNKNOWN).sum()), "unknown_names": unknown_names})

    def _admit_request(self, request: web.Request) -> _ClientUsage:
        now, limits = time.monotonic(), self._limits
        key = _get_client_key(request)
        self._clients.expire_entries(now, _CLIENT_LIFETIME_S)
        usage = self._clients[key] = self._clients.get(key) or _ClientUsage(
            TokenBucket(limits.max_requests_per_second, now), TokenBucket(limits.max_bytes_per_second, now)
        )
        if delay := max(usage.request_bucket.compute_delay(now), usage.byte_bucket.compute_delay(now)):
            rates = f"{limits.max_requests_per_second} requests or {limits.max_bytes_per_second} bytes per second"
            raise _build_limit_error(f"this client exceeds the limit of {rates}", delay)
        usage.request_bucket.charge_units(1)
        return usage

    @asynccontextmanager
    async def _read_body(self, request: web.Request, usage: _ClientUsage, max_bytes: int) -> AsyncIterator[bytes]:
        """Yield the decompressed body, which counts against the client's buffer limit until the block ends."""
        encoding = request.headers.get("Content-Encoding", "identity").lower()
        if encoding not in ("identity", *DECOMPRESSORS):
            raise HttpError(415, f"Content-Encoding is {quote_value(encoding)}; expected zstd, gzip or none")
        _check_size(request.content_length or 0, max_bytes)
        reserved_bytes = 0

        def reserve_bytes(total: int) -> None:
            nonlocal reserved_bytes
            usage.buffered_bytes += total - reserved_bytes
            usage.byte_bucket.charge_units(total - reserved_bytes)
            reserved_bytes = total
            _check_size(total, max_bytes)
            if usage.buffered_bytes > (limit := _MAX_BUFFERED_REQUESTS * self._limits.max_request_bytes):
                raise _build_limit_error(f"this client's requests in progress exceed {limit} bytes", 1)

        try:
            body = await _receive_body(request, self._limits.request_timeout_s, reserve_bytes)
            if encoding != "identity":
                async with usage.decompression_lock:
                    body = await decompress_body(body, encoding, max_bytes + 1)
                reserve_bytes(max(len(body), reserved_bytes))
            yield body
        finally:
            usage.buffered_bytes -= reserved_bytes


def _get_client_key(request: web.Request) -> tuple[str | None, str]:
    return request.remote, request.headers["Authorization"].split()[-1]


async def _receive_body(request: web.Request, timeout_s: float, reserve_bytes: Callable[[int], None]) -> bytes:
    if not request.body_exists:  # all such requests share one reader, whose `iter_chunks` ends only the first time
        return b""
    chunks, byte_count = [], 0
    try:
        async with asyncio.timeout(timeout_s):
            async for chunk, _ in request.content.iter_chunks():  # `iter_any` would copy them once more
                chunks.append(chunk)
                byte_count += len(chunk)
                reserve_bytes(byte_count)
    except TimeoutError:
        raise HttpError(408, f"the body did not arrive within {timeout_s:g} s") from None
    except (web.RequestPayloadError, ConnectionError) as error:
        raise InvalidInputError(f"cannot read the body: {error}") from None
    return b"".join(chunks)


def _check_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise HttpError(413, f"the body exceeds the limit of {max_bytes} bytes; split the request")


def _build_limit_error(
    message: str, delay: float, error_type: type[web.HTTPError] = web.HTTPTooManyRequests
) -> web.HTTPException:
    return error_type(
        headers={"Retry-After": str(math.ceil(delay))},
        text=msgspec.json.encode(ErrorResponse(message)).decode(),
        content_type="application/json",
    )
