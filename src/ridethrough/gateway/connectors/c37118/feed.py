"""Turns the devices' data frames into the readings, gaps and watermarks of one pipeline."""

import logging
import time
from collections.abc import Collection, Iterable

import numpy as np

from ridethrough.gateway.connectors.c37118.claims import Series, StationClaims
from ridethrough.gateway.connectors.c37118.devices import PROTOCOL, Device, DeviceLog
from ridethrough.gateway.connectors.c37118.fields import build_field_table
from ridethrough.gateway.connectors.c37118.measurements import DecodedFrames, FrameDecoder
from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.input_health import InputHealth
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.report_health import record_report
from ridethrough.model.arrays import BoolArray, IntArray, compute_offsets
from ridethrough.model.epoch.owners import InputKey, InputKind
from ridethrough.model.window_schedule import WindowSchedule

_INPUT = InputKey(InputKind.C37118, is_redundant=True)  # every gateway that has a station's stream is its replica
_FIXED_COST = 0.7  # see `InputStream.fixed_cost`, and journal/bugs/H11-*.md for its measurement


class PipelineFeed:
    """Its tables have a row for every device of the gateway. One that does not feed this pipeline has no fields."""

    def __init__(self, pipeline: PipelineInput, metrics: GatewayMetrics, log: DeviceLog) -> None:
        self.pipeline = pipeline
        self.decoder = FrameDecoder(0)
        self.health = InputHealth("readings")
        self.stream = pipeline.streams.open_stream(PROTOCOL, 0, _INPUT)  # a connection's first frame declares its gap
        self.stream.fixed_cost = _FIXED_COST
        self.devices: dict[int, Device] = {}  # those that `decoder` has, by index
        self.mapping_problems: dict[int, str] = {}  # the first of each device, by index
        self._metrics, self._log = metrics, log
        self._claims = StationClaims(lambda index: self.devices[index].key)
        self._schema_version = pipeline.get_schema().version
        self._unbound: dict[int, None] = {}  # the devices whose sources the producer may not know the shard of
        self._parts: list[DecodedFrames] = []

    def configure_device(self, device: Device) -> None:
        """Map the stations of `device.configuration` to the pipeline's sources."""
        index, stream, claims = device.index, device.definition.stream, dict[Series, int]()
        self.devices[index], self._unbound[index] = device, None

        def claim_series(series: Series, id_code: int) -> bool:
            claims[series] = id_code
            return not self._claims.has_conflict(index, series, id_code)

        assert device.configuration is not None
        is_shared = len(device.definition.pipelines) > 1
        rows, problems = build_field_table(
            device.configuration, stream, self.pipeline.get_schema(), claim_series, is_shared
        )
        self.decoder.configure_device(index, stream, device.configuration, rows)
        self.mapping_problems.pop(index, None)
        if problems:
            self.mapping_problems[index] = problems[0]
            self._metrics.errors.labels(PROTOCOL).inc()
            message = "PMU channels are not mapped"
            self._log.write_line(logging.WARNING, message, device, count=len(problems), problems=problems[:10])
        self._declare_station_change(self._claims.list_moved_series(index, claims), [index])
        self._replace_claims(index, claims)

    def remove_device(self, index: int) -> None:
        if index in self.devices:
            self.decoder.interrupt_device(index)
            self._replace_claims(index, {})
            self.decoder.clear_device(index)
            self.mapping_problems.pop(index, None)
            del self.devices[index]

    def rebind_sources(self) -> None:
        """Call this after the devices' shards have changed. A source may have lost one of two streams."""
        self._unbound = dict.fromkeys(self.devices)

    def update_mapping(self) -> None:
        """Follow an update of the pipeline."""
        if (version := self.pipeline.get_schema().version) != self._schema_version:
            self._schema_version = version
            for device in list(self.devices.values()):
                self.configure_device(device)

    def mark_admitted_devices(self) -> BoolArray:
        """Mark the devices that have a reading of a source that is not shed."""
        is_shed, sources, table = (
            self.pipeline.get_schema().is_shed,
            self.decoder.fields["source"],
            self.decoder.devices,
        )
        is_field_admitted = (sources >= 0) & ~(is_shed[sources] if len(is_shed) else np.False_)
        offsets = compute_offsets(is_field_admitted.astype(np.int64))
        is_admitted: BoolArray = offsets[table["field_end"]] > offsets[table["field_start"]]
        return is_admitted

    def mark_awaited_devices(self) -> BoolArray:
        """Mark the devices that have begun the window that has just ended, but have not sent its last frame.

        After the window's report time, such a device is late or silent, and no longer awaited.
        """
        graph, table, now_ns = self.pipeline.graph, self.decoder.devices, self.pipeline.read_time_ns()
        schedule, window_ns = WindowSchedule(graph.window_ms, graph.deadline_ms), graph.window_ms * 10**6
        window = now_ns // window_ns - 1
        if now_ns / 1e9 >= schedule.get_report_time(window):
            return np.zeros(len(table), np.bool_)
        next_ns = table["previous_ns"] + table["period_ns"]
        is_awaited: BoolArray = (next_ns // window_ns == window) & (table["period_ns"] > 0)
        return is_awaited

    def decode_frames(self, data: ByteArray, frames: IntArray, last_device: Device) -> None:
        """Decode verified data frames, for `submit_readings`. Each row is a device's index and a frame's offset."""
        pipeline, schema, now_ns = self.pipeline, self.pipeline.get_schema(), self.pipeline.read_time_ns()
        times = schema.expiry_ms * 10**6, now_ns, now_ns + pipeline.max_lead_ns
        self.decoder.is_shed, self.decoder.allowed_lateness_ms = schema.is_shed, pipeline.allowed_lateness_ms
        window_ns = pipeline.graph.window_ms * 10**6
        decoded = self.decoder.decode_frames(data, frames, pipeline.required_metrics, window_ns, times)
        counts, now = decoded.unusable_counts, time.monotonic()
        if counts["late"]:
            pipeline.record_lag(
                self.stream, counts["late"], int(self.decoder.devices["previous_ns"][frames[:, 0]].max())
            )
        self.health.record_use(counts["shed"], now)  # shedding has its own alert
        for cause, count in counts.items():
            if count and cause != "shed":
                self.health.record_refusal(cause, count, f"in a poll of {last_device.label}", now)
        self._parts.append(decoded)

    def record_dropped_frames(self, device: Device, reason: str, count: int) -> None:
        reading_count = count * self.decoder.devices["reading_count"].item(device.index)
        self.health.record_refusal(reason, reading_count, f"in a frame of {device.label}", time.monotonic())

    def submit_readings(self) -> None:
        if not (parts := self._parts):
            return
        self._parts, pipeline = [], self.pipeline
        self._bind_sources()
        for part in parts:
            pipeline.count_readings(PROTOCOL, part.unusable_counts)
            if len(part.gaps):
                pipeline.declare_gap(part.gaps[:, 1], part.gaps[:, 0])
        report = pipeline.submit_readings([(self.stream, part.readings) for part in parts], PROTOCOL)
        record_report(self.health, pipeline, report, parts[-1].readings, "late")  # a faster stream has sealed those
        if len(watermarks := np.concatenate([part.watermarks for part in parts])):
            sources, boundaries = watermarks.T.copy()
            pipeline.set_watermarks(boundaries, sources, self.stream)

    def _bind_sources(self) -> None:
        if not self._unbound:
            return
        devices, self._unbound = [self.devices[index] for index in self._unbound if index in self.devices], {}
        indices = np.array([device.index for device in devices], np.int64)
        sources, positions = self.decoder.list_all_sources(indices)
        self.pipeline.streams.source_devices[sources] = indices[positions]
        shard_ids = np.array([device.definition.shard_id for device in devices], np.int64)
        self.pipeline.producer.core.claims.bind_sources(sources, shard_ids[positions])

    def _replace_claims(self, index: int, claims: dict[Series, int]) -> None:
        for other in self._claims.replace_claims(index, claims):
            previous_series = self.decoder.list_series(other)
            self.configure_device(self.devices[other])
            self._declare_station_change(previous_series ^ self.decoder.list_series(other), [index, other])

    def _declare_station_change(self, changed_series: Collection[Series], indices: Iterable[int]) -> None:
        """The windows for which these devices have sent frames would mix the readings of two stations."""
        if changed_series:
            until_ns = int(self.decoder.devices["previous_ns"][list(indices)].max()) + 1
            self.pipeline.declare_gap(until_ns, np.unique([source for source, _ in changed_series]))
