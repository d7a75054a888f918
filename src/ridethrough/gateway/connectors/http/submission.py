"""Applies a pipeline's HTTP requests, here or at the owners of their shards, and builds their reports."""

import asyncio
import logging
import math
from collections.abc import Hashable

import msgspec
import numpy as np

from ridethrough.client.producer.api import Producer
from ridethrough.client.producer.reports import NO_OUTCOMES, Outcome, OutcomeArray
from ridethrough.gateway.connectors.http.forwarder import (
    CLAIM_POLL_INTERVAL,
    CUT_OFF_REASON,
    Forwarder,
)
from ridethrough.gateway.connectors.http.health import HttpHealth
from ridethrough.gateway.connectors.http.operations import FAILED, NO_READINGS, REPLAYED, SHED, Completion, Operation
from ridethrough.gateway.connectors.http.refused_ranges import encode_refused_ranges
from ridethrough.gateway.connectors.http.request_log import RequestLog
from ridethrough.gateway.connectors.http.shard_map import ShardMap
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import Readings
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.ingest import IngestReport, PipelineInput
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.overload import MAX_INTERVAL_S
from ridethrough.gateway.streams import NO_STREAM, InputStream
from ridethrough.model.arrays import NO_INDICES, IndexArray, IntArray
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.epoch.owners import EXCLUSIVE_HTTP, REDUNDANT_HTTP, SHARDED_HTTP, InputKey
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.transport.node import Instant
from ridethrough.transport.tcp import TcpNetwork

logger = logging.getLogger(__name__)

PROTOCOL = "http"
NOT_OWNER_HINT = (
    "another input or an unreachable gateway owns these sources; behind a load balancer, make all gateways "
    "members or none, and if each gateway gets every reading, add ?redundant=true"
)
_LOG_INTERVAL_S = 60.0


def _apply_readings(pipeline: PipelineInput, stream: InputStream, operation: Operation) -> OutcomeArray:
    """Raise `HttpError` if none can be applied."""
    pipeline.record_early_readings(operation.sources, operation.timestamps)
    pipeline.streams.record_rows(stream, operation.sources, operation.timestamps)
    return pipeline.add_readings(*operation[:4], stream)


class _PrimaryInput(ShardProducer):
    """The readings of all gateways form one stream, unless this is the only gateway."""

    def __init__(self, pipeline: PipelineInput, forwarder: Forwarder, network: TcpNetwork, input: InputKey) -> None:
        super().__init__(pipeline.producer.core, pipeline.producer.schedule_advance, input)
        self.shared_stream = pipeline.streams.open_stream(input, pipeline.start_ns, input)
        self._pipeline = pipeline
        self._forwarder = forwarder
        self._network = network

    def admit_readings(self, operation: Operation, is_copy: bool) -> IntArray | None:
        is_shed = self._pipeline.get_schema().is_shed
        if operation.origin is None:
            self._pipeline.record_arrival(self.shared_stream, operation.timestamps, is_copy)
        if not len(is_shed) or not (is_row_shed := is_shed.take(operation.sources)).any():
            return None
        return (~is_row_shed).nonzero()[0]

    def add_readings(self, operation: Operation, now: Instant) -> OutcomeArray:
        return _apply_readings(self._pipeline, self._get_stream(operation), operation)

    def apply_watermark(self, operation: Operation, now: Instant) -> None:
        self._pipeline.get_schema()
        timestamp_ns = self.limit_watermark(operation, now)
        self._pipeline.advance_watermark(timestamp_ns, operation.watermark_sources, self._get_stream(operation))

    def record_map(self, shard_map: ShardMap) -> None:
        """Only its primary may shed a source, because no other gateway could declare the gap in time."""
        is_shed, table = self._pipeline.get_schema().is_shed, self._pipeline.streams
        streams = [stream for stream in table.streams.values() if stream.input == self.input]
        is_remote = ~shard_map.is_primary & np.isin(table.source_streams, [stream.index for stream in streams])
        table.source_streams[is_remote] = NO_STREAM
        if len(is_shed):
            self._pipeline.set_shed_sources(is_shed & ~is_remote)

    def send_heartbeats(self) -> None:
        self._forwarder.send_heartbeats()
        self._network.flush_links()

    def _get_stream(self, operation: Operation) -> InputStream:
        return operation.origin if isinstance(operation.origin, InputStream) else self.shared_stream


class HttpInput:
    def __init__(
        self, pipeline: PipelineInput, membership: Membership, forwarder: Forwarder, network: TcpNetwork
    ) -> None:
        """`network` drives `forwarder` and `membership`."""
        self.pipeline = pipeline
        self.health = HttpHealth()
        self.request_log = RequestLog()
        self._producer: Producer = pipeline.producer
        self._membership = membership
        self._forwarder = forwarder
        self._network = network
        self._is_closed = False
        self._mapped_decoder: tuple[FieldMapping, MappedDecoder] | None = None
        self._next_log_time = -math.inf
        key = SHARDED_HTTP if membership.is_enabled else EXCLUSIVE_HTTP
        self._primary_input = _PrimaryInput(pipeline, forwarder, network, key)
        self._shards = forwarder.open_pipeline(pipeline.name, self._primary_input, self._network.read_clock())
        self._producer.core.on_view, pipeline.on_shed = network.schedule_advance, self._record_shed_sources
        network.schedule_advance()

    def close(self) -> None:
        self._is_closed = True
        self._forwarder.close_pipeline(self.pipeline.name, self._shards)

    def open_stream(self, client_key: Hashable, is_redundant: bool) -> InputStream:
        if not is_redundant and self._membership.is_enabled and self._shards.map.peers:
            return self._primary_input.shared_stream
        key = REDUNDANT_HTTP if is_redundant else self._primary_input.input
        return self.pipeline.streams.open_stream((client_key, key), self.pipeline.start_ns, key)

    def get_mapped_decoder(self, mapping: FieldMapping) -> MappedDecoder:
        if self._mapped_decoder is None or self._mapped_decoder[0] != mapping:
            self._mapped_decoder = mapping, MappedDecoder(mapping)
        return self._mapped_decoder[1]

    def is_client_shed(self, stream: InputStream) -> bool:
        """The shared stream also has the sources of other primaries."""
        return stream.is_shed and stream is not self._primary_input.shared_stream

    async def submit_readings(
        self,
        readings: Readings,
        watermark_ns: int | None,
        stream: InputStream,
        body_digest: bytes,
        schema_version: int | None = None,
    ) -> IngestReport:
        """Apply a request whose sender will not send the accepted readings again."""
        self.pipeline.record_unknown_names(readings, schema_version)
        pipeline, key = self.pipeline, body_digest + bytes([stream.input.is_redundant])
        if stream.input != SHARDED_HTTP:
            await self._acquire_sources(readings.sources, stream)
        encoded = self.request_log.get_report(key)
        first = None if encoded is None else msgspec.json.decode(encoded, type=IngestReport)
        report, operation = IngestReport(), NO_READINGS
        is_new = first is None or first.future or first.shed or first.unknown or first.not_owner  # may be valid by now
        if is_new:
            is_copy = not stream.input.is_redundant and self._shards.has_digest(body_digest)
            kept = pipeline.prepare_readings(stream, readings, report, is_copy)
            operation = Operation(*kept[:4])
        watermark_sources = NO_INDICES if watermark_ns is None else pipeline.list_distinct_sources(readings.sources)
        operation = Operation(*operation[:4], watermark_ns or 0, watermark_sources, body_digest, stream)
        outcomes, replayed_count = await self._apply_operation(operation, stream), 0
        if is_new:
            if len(outcomes):
                replayed_count = int(np.count_nonzero(is_replayed := outcomes == REPLAYED)) * (first is None)
                outcomes = np.where(is_replayed, np.uint8(Outcome.DUPLICATE if first else Outcome.ACCEPTED), outcomes)
                report.shed += int(np.count_nonzero(outcomes == SHED))
            pipeline.record_outcomes(kept, outcomes, report)
            if not report.accepted and len(readings.sources):  # as for each request of a backlog
                report.refused = msgspec.Raw(b"[[0,%d]]" % len(readings.sources))
            elif report.accepted < len(readings.sources):
                report.refused = encode_refused_ranges(readings.sources, outcomes)
            if report.not_owner:
                self._explain_refusal(report)
            report.duplicate = 0 < replayed_count == report.accepted
        if first is not None and not report.accepted:
            report = msgspec.structs.replace(first, duplicate=True)
        elif report.accepted or report.repeated:
            self.request_log.add_report(key, msgspec.json.encode(report))
        if report.duplicate:
            pipeline.metrics.dropped_messages.labels(PROTOCOL, "duplicate").inc()
        else:
            pipeline.count_report(PROTOCOL, report)
        return report

    async def submit_watermark(self, timestamp_ns: int, sources: IndexArray, stream: InputStream) -> None:
        distinct = self.pipeline.list_distinct_sources(sources)
        await self._apply_operation(Operation(*NO_READINGS[:4], timestamp_ns, distinct, b"", stream), stream)

    async def _acquire_sources(self, sources: IndexArray, stream: InputStream) -> None:
        self._check_open()
        if stream.input.is_redundant:
            await self._producer.acquire_sources(sources, stream.input)
            return
        while not self._is_closed:  # the wait is here, so that it delays no other request
            self._shards.update_map(now := self._network.read_clock())
            if self._shards.claim_sources(sources, now):
                break
            await asyncio.sleep(CLAIM_POLL_INTERVAL)
        if self._membership.has_lost_lease(self._network.read_clock().monotonic):
            raise HttpError(503, f"{CUT_OFF_REASON}; the request was not applied")

    def _explain_refusal(self, report: IngestReport) -> None:
        """A sender that ignores its reports would otherwise not notice that results lack these readings."""
        report.hint = report.hint or NOT_OWNER_HINT
        if (now := self._network.read_clock().monotonic) >= self._next_log_time:
            self._next_log_time = now + _LOG_INTERVAL_S
            logger.warning("readings were refused", extra={"pipeline": self.pipeline.name, "hint": NOT_OWNER_HINT})

    def _check_open(self) -> None:
        if self._is_closed:
            name = quote_value(self.pipeline.name)
            raise HttpError(503, f"the input of {name} has restarted; the request was not applied")

    async def _apply_operation(self, operation: Operation, stream: InputStream) -> OutcomeArray:
        self._check_open()
        if stream.input.is_redundant:
            outcomes = _apply_readings(self.pipeline, stream, operation) if len(operation.sources) else NO_OUTCOMES
            if len(operation.watermark_sources):
                self.pipeline.advance_watermark(operation.watermark_ns, operation.watermark_sources, stream)
            return outcomes
        future: asyncio.Future[Completion] = asyncio.get_running_loop().create_future()
        self._forwarder.submit_request(self.pipeline.name, operation, self._network.read_clock(), future.set_result)
        if not future.done():
            self._network.schedule_advance()
        outcomes, error, is_uncertain = future.result() if future.done() else await asyncio.shield(future)
        if len(outcomes) and (is_failed := outcomes == FAILED).any():
            error, is_uncertain = "an owner cannot store these readings; see its log", not is_failed.all()
        if error and is_uncertain:
            raise HttpError(504, f"{error}; any of the readings may have been applied, so send them again")
        if error:
            raise HttpError(503, f"{error}; the request was not applied")
        return outcomes

    def _record_shed_sources(self, sources: IntArray) -> None:
        """A backup does not learn when shedding ends, nor how far the shed readings led the clock."""
        until_ns = self.pipeline.read_time_ns() + int(2 * MAX_INTERVAL_S * 1e9) + self.pipeline.max_lead_ns
        self._shards.update_map(self._network.read_clock())
        self._shards.primary.record_backup_gap(until_ns, sources)
        self._network.schedule_advance()
