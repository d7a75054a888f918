"""Passes decoded readings to one producer per pipeline, which every input adapter shares."""

import codecs
import logging
import math
import re
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import Literal

import msgspec
import numpy as np

from ridethrough.client.producer.api import Producer
from ridethrough.client.producer.reports import Outcome, OutcomeArray, describe_timestamp_unit
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.early_readings import EarlyReadingRecord, compute_slots
from ridethrough.gateway.extras import require_extra
from ridethrough.gateway.formats.digest import compute_fingerprint
from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import (
    EXPIRED,
    UNKNOWN,
    Readings,
    Schema,
    concatenate_readings,
    resolve_names,
    select_used_rows,
)
from ridethrough.gateway.formats.records import TimestampNs
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.input_health import RefusalTable
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import CATCH_UP_S, MAX_SENDER_LAG_SHARE, MIN_CATCH_UP_PROGRESS_S, OverloadController
from ridethrough.gateway.streams import InputCosts, InputStream, StreamTable
from ridethrough.model.arrays import NO_INDICES, BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.model.window_schedule import WindowSchedule

logger = logging.getLogger(__name__)

Decoder = Callable[[bytes, Schema], Awaitable[Readings]]
InputFormat = Literal["json", "arrow"]
# Nanoseconds of each message, and of each shed and used reading. See journal/gateway-overload.md.
FORMAT_COSTS = {"json": InputCosts(3000, 150, 220), "arrow": InputCosts(100_000, 48, 60)}
_MAX_WATERMARK_BYTES = 2 * 2**20  # this message is decoded in one step
_ARRAY_PATTERN = re.compile(rb"(?:\xef\xbb\xbf)?\s{0,1000}\[")
_OUTCOMES = ("accepted", "late", "future", "non_finite", "out_of_range", "unknown", "not_owner", "shed")


class IngestReport(msgspec.Struct):
    accepted: int = 0
    late: int = 0
    future: int = 0
    non_finite: int = 0
    out_of_range: int = 0
    repeated: int = 0  # the gateway already has a reading with the same source, metric and timestamp
    unknown: int = 0  # readings of a source or metric that the pipeline does not have
    not_owner: int = 0  # the source has another input, or another gateway that is no member
    shed: int = 0
    failed: int = 0  # always 0: a failure is an error status
    refused: msgspec.Raw = msgspec.Raw(b"[]")  # [start, stop) ranges of positions among the request's readings
    unknown_names: tuple[str, ...] = ()
    duplicate: bool = False  # the same body was already applied, and this is its report
    hint: str | msgspec.UnsetType = msgspec.UNSET  # the likely cause of the refusals


class Watermark(msgspec.Struct):
    timestamp_ns: TimestampNs
    sources: msgspec.Raw  # names; required, so that a sender cannot seal the windows of other senders by omission


def _decode_json(data: bytes, schema: Schema) -> Awaitable[Readings]:
    """An array is read with the default mapping, whose fields are those of a line."""
    if _ARRAY_PATTERN.match(data):
        return MappedDecoder(FieldMapping()).decode_body(data, schema)
    return decode_json_lines(data, schema)


def load_decoder(input_format: InputFormat) -> Decoder:
    if input_format == "json":
        return _decode_json
    require_extra("pyarrow", "arrow")
    from ridethrough.gateway.formats.arrow import decode_arrow

    return decode_arrow


def _resolve_source_list(schema: Schema, encoded: msgspec.Raw) -> tuple[IndexArray, tuple[str, ...]]:
    """A sender repeats its list in every window, and a name costs more to resolve than a reading to use."""
    if (sources := schema.source_columns.get_indices(key := compute_fingerprint(memoryview(encoded)))) is not None:
        return sources, ()
    try:
        sources, unknown_names = resolve_names(schema.sources, msgspec.json.decode(encoded, type=list[str]))
    except ValueError as error:
        raise InvalidInputError(f"invalid watermark: sources: {str(error)[:200]}") from None
    if not unknown_names:
        schema.source_columns.add_indices(key, sources)
    return sources, unknown_names


@dataclass(frozen=True)
class IngestContext:
    """What the inputs of all pipelines share."""

    config: GatewayConfig
    metrics: GatewayMetrics
    read_time: Callable[[], float]  # the fleet's Unix time
    early_readings: EarlyReadingRecord
    overload: OverloadController


class PipelineInput:
    """The producer of one pipeline, with its name indices and its input streams."""

    def __init__(self, name: str, producer: Producer, context: IngestContext, start_ns: int) -> None:
        self.name = name
        self.start_ns = start_ns  # every reading that has arrived since then has reached `producer`
        self.problems: dict[str, str] = {}  # why each input is blocked; empty while it works
        self.refusals = RefusalTable(name)
        self.max_lead_ns = context.config.max_lead_ms * 10**6
        self.streams = StreamTable(self.declare_gap, self.read_time_ns, self.max_lead_ns)
        self.source_values: FloatArray = np.zeros(0)  # as shares of the pipeline's value
        self.required_metrics: BoolArray = np.zeros((0, 0), np.bool_)  # by source and by metric of the schema
        self.declared_counts: IntArray = np.zeros(0, np.int64)  # by source: readings per metric and window, or 0
        self.http_mapping: FieldMapping | None = None  # of the connector of kind `http` that names this pipeline
        self.producer = producer
        self.metrics = context.metrics
        self.overload = context.overload
        self.on_shed: Callable[[IntArray], None] = lambda _: None  # gets the shed sources in each interval
        self._context = context
        self._config = context.config
        self._schema = Schema()
        self._digests = (b"", b"")
        self._metric_indices: IndexArray | None = None  # the producer's for each of the schema's, if they differ
        self._early_slots = NO_INDICES
        self._newest_unknown_ns = 0  # among the readings that were refused with an unknown source or metric
        self._added_sources = NO_INDICES  # that the latest schema has added, or given a metric or other aliases
        self._aliases: dict[str, int] = {}
        self._logged_hints: set[str] = set()
        self._get_reading_counter = cache(partial(context.metrics.readings.labels, name))
        self.get_schema()

    @property
    def graph(self) -> CompiledGraph:
        return self.producer.view.graph

    @property
    def allowed_lateness_ms(self) -> int:
        """Unless it is configured, it follows the pipeline's deadline."""
        return int(self.producer.core.sealer.allowed_lateness_ms)

    @property
    def close_error(self) -> RidethroughError | None:
        return self.producer.close_error

    def read_time_ns(self) -> int:
        return int(self._context.read_time() * 1e9)

    def declare_gap(self, until_ns: IntArray | int, sources: IndexArray) -> None:
        """No unsealed window of `sources` that starts before `until_ns` is covered, whichever input has them."""
        self.producer.core.sealer.declare_gap(until_ns, sources, self._context.read_time())

    def compute_replay_start_ms(self) -> int:
        """Return the earliest time at which a reading of an open window can have been sent."""
        return self.get_schema().expiry_ms - self._config.max_lead_ms

    def get_schema(self) -> Schema:
        deployment = self.producer.view.deployment
        if (digests := (deployment.graph_digest, deployment.catalog_digest)) != self._digests:
            self._digests = digests
            self._update_schema()
        self._schema.expiry_ms = (
            WindowSchedule.from_graph(self.graph).find_first_open_window(self._context.read_time())
            * self.graph.window_ms
        )
        return self._schema

    def get_request_schema(self, watermark_ns: int | None) -> Schema:
        """A watermark of an open window needs the sources of the expired rows too, so a decoder must not skip those.

        Nor may it skip an expired reading that replaces a held value.
        """
        schema, may_skip = self.get_schema(), not self.producer.view.catalog.hold_ms
        return schema if may_skip and (watermark_ns or 0) < schema.expiry_ms * 10**6 else replace(schema, expiry_ms=0)

    def _update_schema(self) -> None:
        schema, view, names = self._schema, self.producer.view, self.producer.source_names
        was_required = self.required_metrics
        catalog_indices = self.producer.catalog_indices
        previous_aliases, self._aliases = self._aliases, self.producer.alias_indices
        removed = {names[index] for index in np.flatnonzero(catalog_indices < 0)}
        schema.update_names(names, view.graph.metrics, removed, self._aliases)
        schema.angle_metrics = view.graph.angle_metrics
        if len(schema.is_shed):
            schema.is_shed = np.pad(schema.is_shed, (0, len(names) - len(schema.is_shed)))
        self.streams.extend_sources(len(names))
        sources = np.argsort(catalog_indices, kind="stable")[-len(view.catalog.source_names) :]
        metrics = resolve_names(schema.metrics, view.graph.metrics)[0]
        self.source_values = np.zeros(len(names))
        self.source_values[sources] = view.catalog.source_values / view.catalog.source_values.sum()
        self.declared_counts = np.zeros(len(names), np.int64)
        self.declared_counts[sources] = view.catalog.declared_counts
        self.required_metrics = np.zeros((len(names), len(schema.metric_names)), np.bool_)
        mask = view.catalog.has_metrics
        self.required_metrics[np.ix_(sources, metrics)] = True if mask is None else mask.reshape(len(sources), -1)
        self._metric_indices = None
        if tuple(schema.metric_names) != view.graph.metrics:
            self._metric_indices = np.full(len(schema.metric_names) + 1, UNKNOWN, np.int32)
            self._metric_indices[metrics] = np.arange(len(metrics))
        self._early_slots = compute_slots(self.name, names)
        if not len(was_required):
            self.declare_gap(self._read_early_timestamps() + 1, np.arange(len(names)))
        else:  # readings with the added names were refused until now, possibly also of a window that has not begun
            is_added = self.required_metrics.copy()
            is_added[: was_required.shape[0], : was_required.shape[1]] &= ~was_required
            is_added[[index for _, index in previous_aliases.items() ^ self._aliases.items()]] = True
            until_ns = max(self.read_time_ns(), self._newest_unknown_ns + 1)
            self._added_sources = np.flatnonzero(is_added.any(axis=1))
            self.declare_gap(until_ns, self._added_sources)

    def _read_early_timestamps(self) -> IntArray | int:
        """Return the latest timestamp, by source, that a predecessor can have acknowledged."""
        now_ns = self.read_time_ns()
        try:
            return self._context.early_readings.read_timestamps(self._early_slots, now_ns)
        except OSError as error:
            message = "cannot read the record of early readings; no window within max_lead_ms is covered"
            logger.error(message, extra={"pipeline": self.name, "error": error})
            return now_ns + self.max_lead_ns

    def parse_watermark(self, text: str) -> int:
        """Validate a watermark before the readings that it accompanies are applied."""
        limit_ns = self.read_time_ns() + (self._config.max_lead_ms + self.graph.window_ms) * 10**6
        if not (text.isdecimal() and len(text) == 19 and int(text) <= limit_ns):
            raise InvalidInputError(
                f"the watermark is {quote_value(text)}; expected Unix nanoseconds, at most {limit_ns} "
                "(the fleet's time plus max_lead_ms and one window)"
            )
        if hint := describe_timestamp_unit(int(text), self.read_time_ns()):  # leading zeros give it 19 digits
            raise InvalidInputError(f"the watermark's {hint}")
        return int(text)

    def decode_watermark(self, body: bytes) -> tuple[int, IndexArray, tuple[str, ...]]:
        """Return the timestamp and the sources of a watermark message, and examples of its unknown names."""
        if len(body) > _MAX_WATERMARK_BYTES:
            raise InvalidInputError(
                f"the watermark exceeds the limit of {_MAX_WATERMARK_BYTES} bytes; split its sources"
            )
        try:
            watermark = msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8), type=Watermark)
        except (ValueError, RecursionError) as error:
            raise InvalidInputError(f"invalid watermark: {str(error)[:200]}") from None
        sources, unknown_names = _resolve_source_list(self.get_schema(), watermark.sources)
        return self.parse_watermark(str(watermark.timestamp_ns)), sources, unknown_names

    def list_distinct_sources(self, sources: IndexArray) -> IntArray:
        """`sources` may contain repeats and negative indices."""
        is_selected = np.zeros(len(self.source_values) - EXPIRED, np.bool_)  # the last entries absorb negative indices
        is_selected[sources] = True
        return is_selected[:EXPIRED].nonzero()[0]

    def advance_watermark(self, timestamp_ns: int, sources: IndexArray, stream: InputStream) -> None:
        """`sources` may contain repeats and negative indices."""
        selected = self.list_distinct_sources(sources)
        self.streams.record_rows(stream, selected.astype(np.int32), timestamp_ns)
        self.set_watermarks(np.full(len(selected), timestamp_ns), selected, stream)

    def set_watermarks(self, timestamps: IntArray, sources: IntArray, stream: InputStream) -> None:
        if len(is_shed := self._schema.is_shed):
            timestamps, sources = timestamps[~is_shed[sources]], sources[~is_shed[sources]]
        if len(sources):
            self.producer.set_watermark(timestamps, sources, input=stream.input)

    def set_shed_sources(self, is_shed: BoolArray) -> None:
        """Drop the readings of these sources from now on. Call this again in each interval while any is shed."""
        is_affected = is_shed | self._schema.is_shed if len(self._schema.is_shed) else is_shed
        self.streams.record_shed_sources(affected := is_affected.nonzero()[0])
        self.on_shed(affected)
        self._schema.is_shed = is_shed if is_shed.any() else is_shed[:0]
        source_streams = self.streams.source_streams
        used, admitted = (np.bincount(part + 1).nonzero()[0] - 1 for part in (source_streams, source_streams[~is_shed]))
        shed_streams = set(used.tolist()).difference(admitted.tolist())
        for stream in self.streams.streams.values():
            if stream.is_shed:  # it may have had sources that are not known yet
                stream.complete_since_ns = self.read_time_ns()
                stream.catch_up_end_ns = stream.complete_since_ns + int(CATCH_UP_S * 1e9)
                stream.catch_up_lag_ns = math.inf
            stream.is_shed = stream.index in shed_streams
        self.metrics.shed_sources.labels(self.name).set(int(is_shed.sum()))

    def record_early_readings(self, sources: IndexArray, timestamps: IntArray) -> None:
        """Call this before readings are applied whose sender will not send them again."""
        now_ns, window_ns = self.read_time_ns(), self.graph.window_ms * 10**6
        self._context.early_readings.record_time(now_ns)
        if timestamps.max(initial=0) >= (next_window_ns := (now_ns // window_ns + 1) * window_ns):
            max_timestamp_ns = now_ns + (self._config.max_lead_ms + 1000) * 10**6  # the producer reads the clock later
            is_early = (timestamps >= next_window_ns) & (timestamps <= max_timestamp_ns) & (sources >= 0)
            if not is_early.any():
                return
            try:
                slots = self._early_slots[sources[is_early]]
                self._context.early_readings.record_timestamps(slots, timestamps[is_early])
            except OSError as error:
                raise HttpError(503, f"cannot record readings of a window that has not begun: {error}") from None

    def submit_readings(self, parts: Sequence[tuple[InputStream, Readings]], protocol: str) -> IngestReport:
        """Apply readings whose sender gets no report. The streams of `parts` have one input."""
        report = IngestReport()
        if not parts:
            return report
        for _, part in parts:
            self.record_unknown_names(part)
        kept_parts = [self.prepare_readings(stream, part, report) for stream, part in parts]
        for (stream, _), part in zip(parts, kept_parts, strict=True):
            self.streams.record_rows(stream, part.sources, part.timestamps)
        kept = concatenate_readings(kept_parts)
        self.record_outcomes(kept, self.add_readings(*kept[:4], parts[0][0]), report)
        self.count_report(protocol, report)
        if report.hint and protocol not in self._logged_hints:
            self._logged_hints.add(protocol)
            logger.warning("readings were refused", extra={"pipeline": self.name, "hint": report.hint})
        return report

    def add_readings(
        self, sources: IndexArray, metrics: IndexArray, timestamps: IntArray, values: FloatArray, stream: InputStream
    ) -> OutcomeArray:
        """The producer converts its columns to 64 bits, and would do so twice for the sources."""
        columns = sources.astype(np.int64), metrics if np.count_nonzero(metrics) else 0, timestamps, values
        return self.producer.add_readings(*columns, input=stream.input).outcomes

    def record_unknown_names(self, readings: Readings, schema_version: int | None = None) -> None:
        """Call this as soon as `readings` are decoded, with the version at the start of that, if it has yielded.

        An update may add their names before they are refused.
        """
        if readings.unknown_names:
            is_unknown = (readings.sources == UNKNOWN) | (readings.metrics == UNKNOWN)
            newest_ns = self._find_newest_time(readings.timestamps[is_unknown])
            self._newest_unknown_ns = max(self._newest_unknown_ns, newest_ns)
            if schema_version not in (None, self._schema.version):
                self.declare_gap(newest_ns + 1, self._added_sources)

    def prepare_readings(
        self, stream: InputStream, readings: Readings, report: IngestReport, is_copy: bool = False
    ) -> Readings:
        """Return the rows that are not SHED or EXPIRED, with the producer's metric indices. Count the others."""
        self.get_schema()
        self.record_arrival(stream, readings.timestamps, is_copy)
        kept = self._remove_skipped_rows(readings, report)
        return kept if self._metric_indices is None else kept._replace(metrics=self._metric_indices[kept.metrics])

    def record_arrival(self, stream: InputStream, timestamps: IntArray, is_copy: bool = False) -> None:
        """The lag of a copy of an earlier request delays no window, so it is no reason to shed."""
        stream.newest_ns = max(stream.newest_ns, newest_ns := self._find_newest_time(timestamps))
        if stream.catch_up_end_ns and (lag_ns := self.read_time_ns() - stream.newest_ns) < stream.catch_up_lag_ns:
            # A due reading costs over half as much as a used one, so a backlog can take far longer than CATCH_UP_S.
            stream.catch_up_end_ns = self.read_time_ns() + int(CATCH_UP_S * 1e9)
            stream.catch_up_lag_ns = lag_ns - MIN_CATCH_UP_PROGRESS_S * 1e9
        if newest_ns > stream.complete_since_ns and not is_copy:  # nor is the backlog of a readmitted stream
            self.record_lag(stream, len(timestamps), newest_ns)

    def record_outcomes(self, readings: Readings, outcomes: OutcomeArray, report: IngestReport) -> None:
        """Add the outcomes of prepared `readings` to `report`."""
        report.unknown_names = readings.unknown_names
        if not len(outcomes):
            report.accepted += len(readings.sources)
            return
        totals = np.bincount(outcomes, minlength=len(Outcome)).tolist()
        for name in _OUTCOMES[:-1]:
            setattr(report, name, getattr(report, name) + totals[Outcome[name.upper()]])
        report.unknown, report.repeated = report.unknown + totals[Outcome.REMOVED], totals[Outcome.DUPLICATE]
        if totals[Outcome.LATE]:
            oldest_ns = int(readings.timestamps[outcomes == Outcome.LATE].min())
            report.hint = describe_timestamp_unit(oldest_ns, self.read_time_ns()) or msgspec.UNSET
        if report.unknown:
            newest_ns = self._find_newest_time(readings.timestamps[outcomes > 0])
            self._newest_unknown_ns = max(self._newest_unknown_ns, newest_ns)
        if totals[Outcome.REMOVED]:  # by an update since the readings were decoded
            all_names, removed = self.producer.source_names, np.unique(readings.sources[outcomes == Outcome.REMOVED])
            names = [all_names[index] for index in removed.tolist()]
            report.unknown_names += resolve_names(self.get_schema().sources, names)[1]

    def count_report(self, protocol: str, report: IngestReport) -> None:
        counts = {outcome: getattr(report, outcome) for outcome in _OUTCOMES}
        self.count_readings(protocol, counts | {"duplicate": report.repeated})

    def record_lag(self, stream: InputStream, reading_count: int, newest_ns: int) -> None:
        now_ns, deadline_s = self.read_time_ns(), self.graph.deadline_ms / 1000
        lag_s = (now_ns - newest_ns) / 1e9 + stream.poll_duration_s
        if now_ns >= stream.catch_up_end_ns or lag_s < MAX_SENDER_LAG_SHARE * deadline_s:
            stream.catch_up_end_ns = 0
            self.overload.record_batch(reading_count, lag_s, deadline_s)

    def _find_newest_time(self, timestamps: IntArray) -> int:
        """Ignore the timestamps that the producer refuses as `future`."""
        newest_ns, limit_ns = int(timestamps.max(initial=0)), self.read_time_ns() + self.max_lead_ns
        return newest_ns if newest_ns <= limit_ns else int(timestamps.max(initial=0, where=timestamps <= limit_ns))

    def _remove_skipped_rows(self, readings: Readings, report: IngestReport) -> Readings:
        """Count the SHED and EXPIRED rows, and mark those of shed sources that the decoder has kept."""
        sources, metrics, timestamps, values, unknown_names = readings
        if not len(self._schema.is_shed) and sources.min(initial=0) >= UNKNOWN:
            return readings
        rows = np.empty(len(sources), np.int64)
        used_count, shed_count = select_used_rows(sources, self._schema.is_shed, rows)
        report.shed, report.late = report.shed + shed_count, report.late + len(sources) - used_count - shed_count
        rows = rows[:used_count]
        return Readings(sources.take(rows), metrics.take(rows), timestamps.take(rows), values.take(rows), unknown_names)

    def count_readings(self, protocol: str, counts: Mapping[str, int]) -> None:
        for outcome, count in counts.items():
            if count:
                self._get_reading_counter(protocol, outcome).inc(count)
