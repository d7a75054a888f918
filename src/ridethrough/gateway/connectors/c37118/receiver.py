"""Polls the open connections of a pipeline's devices, and passes their readings to its producer."""

import asyncio
import logging
import math
import socket
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import groupby

import numpy as np

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.claims import Series, StationClaims
from ridethrough.gateway.connectors.c37118.fields import build_field_table
from ridethrough.gateway.connectors.c37118.frames import Command, Configuration, FrameError, encode_command
from ridethrough.gateway.connectors.c37118.measurements import DecodedFrames, FrameDecoder
from ridethrough.gateway.connectors.c37118.polling import CLOSED, SocketPoller
from ridethrough.gateway.connectors.c37118.session import PmuSession
from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.input_health import InputHealth
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.arrays import NO_INDICES, IntArray, compute_offsets
from ridethrough.model.epoch.owners import InputKey, InputKind

logger = logging.getLogger(__name__)

PROTOCOL = "c37118"
CLOSED_BY_DEVICE = "the device closed the connection"
SHED = "the gateway is overloaded and has shed its sources"
MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S = 0.02, 0.1
_READS_PER_SECOND = 20_000  # above this, the poll interval grows
_SOCKETS_PER_BATCH = 2000
_REQUEST_INTERVAL_S = 0.1  # between the configuration requests of one connection
_PROBE_INTERVAL_S = 1.0
_INPUT = InputKey(InputKind.C37118, is_redundant=True)  # every gateway that has a station's stream is its replica
_FIXED_COST = 0.7  # see `InputStream.fixed_cost`, and journal/bugs/H11-*.md for its measurement


@dataclass
class Connection:
    socket: socket.socket
    session: PmuSession
    closed: "asyncio.Future[str]"  # the result is the cause
    is_streaming: bool = False
    request_time: float = -math.inf


class FrameReceiver:
    def __init__(self, pipeline: PipelineInput, configs: Sequence[PmuConfig], metrics: GatewayMetrics) -> None:
        self.decoder = FrameDecoder(len(configs))
        self.health = InputHealth("readings")
        self._pipeline = pipeline
        self._configs = configs
        self._metrics = metrics
        self._poller = SocketPoller(len(configs), self.decoder)
        self._stream = pipeline.streams.open_stream(PROTOCOL, 0, _INPUT)  # a connection's first frame declares its gap
        self._stream.fixed_cost = _FIXED_COST
        self._connections: dict[int, Connection] = {}  # by device
        self._configurations: dict[int, Configuration] = {}  # that `decoder` has
        self._claims = StationClaims()
        self._commanded_devices: set[int] = set()  # those with an unsent command
        self._schema_version = 0
        self._applied_shedding: object = None
        self._shed_devices: dict[int, asyncio.Event] = {}  # each event is set at the readmission
        self._timeouts = np.array([config.timeout_s for config in configs])
        # Monotonic, by device: when its next data frame is due, and when it is asked again to send if none has come.
        self._due_times, self._probe_times = np.full((2, len(configs)), math.inf)

    def add_connection(self, device: int, connected: socket.socket) -> Connection:
        """Start the session. The caller must call `close_connection` before it closes `connected`."""
        config = self._configs[device]
        session = PmuSession(config.id_code)
        connection = self._connections[device] = Connection(connected, session, asyncio.Future())
        self._poller.sockets[device] = (connected.fileno(), False)
        self._due_times[device] = now = time.monotonic()
        self._probe_times[device] = now + _PROBE_INTERVAL_S
        self._send_commands(device)
        return connection

    def close_connection(self, device: int, cause: str) -> None:
        if connection := self._connections.pop(device, None):
            self._poller.sockets["descriptor"][device] = CLOSED
            self._due_times[device] = self._probe_times[device] = math.inf
            self._commanded_devices.discard(device)
            self.decoder.interrupt_device(device)
            if not connection.closed.done():
                connection.closed.set_result(cause)

    async def receive_frames(self) -> None:
        """Poll until cancelled."""
        interval_s = min(max(len(self._configs) / _READS_PER_SECOND, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S)
        while True:
            start_time = time.monotonic()
            self._apply_shedding()
            indices = (self._poller.sockets["descriptor"] != CLOSED).nonzero()[0]
            polled_devices = indices
            while len(indices):
                indices = indices[self._receive_batch(indices[:_SOCKETS_PER_BATCH]) :]
                await asyncio.sleep(0)
            for device in list(self._commanded_devices):
                self._send_commands(device)
            self._check_silence(polled_devices, start_time)
            self._stream.poll_duration_s = time.monotonic() - start_time
            if time.monotonic() < start_time + interval_s:
                await asyncio.sleep(interval_s - self._pipeline.read_time_ns() / 1e9 % interval_s + 0.001)

    def _expect_frame(self, devices: IntArray | int) -> None:
        self._due_times[devices] = due_times = time.monotonic() + self.decoder.devices["period_ns"][devices] / 1e9
        self._probe_times[devices] = due_times + _PROBE_INTERVAL_S

    def _check_silence(self, devices: IntArray, now: float) -> None:
        """A stalled device keeps its connection and backlog. A restarted one answers the command with a reset."""
        for device in devices[self._due_times[devices] + self._timeouts[devices] < now].tolist():
            self.close_connection(device, f"no data frame for {self._timeouts[device]:g} s; check id_code")
        for device in devices[self._probe_times[devices] < now].tolist():
            connection, self._probe_times[device] = self._connections[device], now + _PROBE_INTERVAL_S
            connection.session.repeat_request()
            self._send_commands(device)

    async def wait_until_admitted(self, device: int) -> None:
        if readmitted := self._shed_devices.get(device):
            await readmitted.wait()

    def _apply_shedding(self) -> None:
        """Close the devices whose sources are all shed, and wake the readmitted ones. A closed device costs nothing."""
        if (is_shed := self._pipeline.get_schema().is_shed) is self._applied_shedding:
            return
        self._applied_shedding, sources, table = is_shed, self.decoder.fields["source"], self.decoder.devices
        is_field_shed = (sources >= 0) & (is_shed[sources] if len(is_shed) else False)
        offsets = compute_offsets(is_field_shed.astype(np.int64))
        shed_counts = offsets[table["field_end"]] - offsets[table["field_start"]]
        devices = set(((shed_counts > 0) & (shed_counts == table["reading_count"])).nonzero()[0].tolist())
        for device in self._shed_devices.keys() - devices:
            self._shed_devices.pop(device).set()
        for device in devices & self._connections.keys():
            self._shed_devices[device] = asyncio.Event()
            self.close_connection(device, SHED)

    def _receive_batch(self, indices: IntArray) -> int:
        """Return the count of the sockets that were read."""
        if (version := self._pipeline.get_schema().version) != self._schema_version:
            self._schema_version = version
            for device, configuration in self._configurations.items():
                self._configure_device(device, configuration)
        count, frames, remainders = self._poller.poll_sockets(indices)
        parts = [self._decode_frames(self._poller.buffer, frames)] if len(frames) else []
        for index, start, end in remainders.tolist():
            if index in self._connections:
                parts += self._decode_remainder(index, start, end)
        for part in parts:
            self._pipeline.count_readings(PROTOCOL, part.unusable_counts)
            if len(part.gaps):
                self._pipeline.declare_gap(part.gaps[:, 1], part.gaps[:, 0])
        if parts:
            self._pipeline.submit_readings([(self._stream, part.readings) for part in parts], PROTOCOL)
            sources, boundaries = np.concatenate([part.watermarks for part in parts]).T.copy()
            self._pipeline.set_watermarks(boundaries, sources, self._stream)
        return count

    def _decode_remainder(self, device: int, start: int, end: int) -> list[DecodedFrames]:
        """Every read of a backlog splits a frame. The session gets only that frame, or it would never catch up."""
        buffer, parts = self._poller.buffer, []
        frame_end = start + self._connections[device].session.missing_byte_count
        if start < frame_end < end:
            parts, start = self._run_session(device, buffer[start:frame_end].tobytes()), frame_end
            if device not in self._connections:
                return parts
            if self._poller.sockets["is_steady"][device]:
                frames, start = self._poller.find_frames(device, start, end)
                parts.append(self._decode_frames(buffer, frames))
                if start == end:
                    return parts
        return parts + self._run_session(device, buffer[start:end].tobytes())

    def _run_session(self, device: int, data: bytes) -> list[DecodedFrames]:
        connection, parts = self._connections[device], []
        commands, frames, dropped = connection.session.output
        cause = "" if data else CLOSED_BY_DEVICE
        try:
            connection.session.receive_data(data)
        except FrameError as error:
            dropped["malformed"] += 1
            cause = str(error)
        self.decoder.devices["is_interrupted"][device] |= "configuration" in dropped
        while dropped:
            reason, count = dropped.popitem()
            self._metrics.dropped_messages.labels(PROTOCOL, reason).inc(count)
        for configuration, group in groupby(frames, key=lambda pair: pair[1]):
            if configuration != self._configurations.get(device):
                self._configure_device(device, configuration)
            self._configurations[device] = configuration  # the next comparison then finds identical members
            joined = np.frombuffer(bytearray().join(frame for frame, _ in group), np.uint8)
            offsets = np.arange(0, len(joined), configuration.data_frame_size)
            parts.append(self._decode_frames(joined, np.column_stack([np.full(len(offsets), device), offsets])))
        if (latest := connection.session.configuration) and latest != self._configurations.get(device):
            self._configure_device(device, latest)
        if frames and not connection.is_streaming:
            connection.is_streaming, config = True, self._configs[device]
            self._metrics.pmu_up.labels(config.address, config.id_code).set(1)
            logger.info("PMU stream started", extra={"address": config.address})
        elif Command.START_DATA in commands:
            self._expect_frame(device)
        frames.clear()
        is_steady = connection.is_streaming and connection.session.is_steady
        self._poller.sockets["is_steady"][device] = is_steady
        if cause:
            self.close_connection(device, cause)
        elif commands:
            self._send_commands(device)
        return parts

    def _configure_device(self, device: int, configuration: Configuration) -> None:
        config, self._configurations[device] = self._configs[device], configuration
        claims: dict[Series, int] = {}

        def claim_series(series: Series, id_code: int) -> bool:
            claims[series] = id_code
            return not self._claims.has_conflict(device, series, id_code)

        rows, problems = build_field_table(configuration, config, self._pipeline.get_schema(), claim_series)
        self.decoder.configure_device(device, config, configuration, rows)
        self._pipeline.streams.source_devices[self.decoder.list_sources(device)] = device
        if problems:
            self._metrics.errors.labels(PROTOCOL).inc()
            fields = {"address": config.address, "count": len(problems), "problems": problems[:10]}
            logger.warning("PMU channels are not mapped", extra=fields)
        self._declare_station_change(self._claims.list_moved_series(device, claims), [device])
        for other in self._claims.replace_claims(device, claims):
            previous_series = self.decoder.list_series(other)
            self._configure_device(other, self._configurations[other])
            self._declare_station_change(previous_series ^ self.decoder.list_series(other), [device, other])

    def _declare_station_change(self, changed_series: Collection[Series], devices: list[int]) -> None:
        """The windows for which `devices` have sent frames would mix the readings of two stations."""
        if changed_series:
            until_ns = int(self.decoder.devices["previous_ns"][devices].max()) + 1
            self._pipeline.declare_gap(until_ns, np.unique([source for source, _ in changed_series]))

    def _decode_frames(self, data: ByteArray, frames: IntArray) -> DecodedFrames:
        pipeline, now_ns = self._pipeline, self._pipeline.read_time_ns()
        self._expect_frame(frames[:, 0])
        times = pipeline.get_schema().expiry_ms * 10**6, now_ns, now_ns + pipeline.max_lead_ns
        window_ns, self.decoder.is_shed = pipeline.graph.window_ms * 10**6, pipeline.get_schema().is_shed
        decoded = self.decoder.decode_frames(data, frames, pipeline.required_metrics, window_ns, times)
        if late_count := decoded.unusable_counts["late"]:
            pipeline.record_lag(self._stream, late_count, int(self.decoder.devices["previous_ns"][frames[:, 0]].max()))
        self._record_outcomes(decoded, int(frames[-1, 0]) if len(frames) else 0)
        return decoded

    def _record_outcomes(self, decoded: DecodedFrames, last_device: int) -> None:
        """Shedding has its own alert."""
        now, counts = time.monotonic(), decoded.unusable_counts
        self.health.record_use(len(decoded.readings.sources) + counts["shed"], now)
        for cause, count in counts.items():
            if count and cause != "shed":
                self.health.record_refusal(cause, count, f"in a poll of {self._configs[last_device].address}", now)

    def _send_commands(self, device: int) -> None:
        connection, now = self._connections[device], time.monotonic()
        commands = connection.session.output.commands
        if commands[0] != Command.START_DATA and now < connection.request_time + _REQUEST_INTERVAL_S:
            self._commanded_devices.add(device)
            return
        self._commanded_devices.discard(device)
        connection.request_time, wall_time = now, self._pipeline.read_time_ns() / 1e9
        try:
            while commands:
                connection.socket.sendall(encode_command(commands.pop(0), self._configs[device].id_code, wall_time))
        except (BrokenPipeError, ConnectionResetError):
            self.close_connection(device, CLOSED_BY_DEVICE)
        except OSError as error:
            self.close_connection(device, f"cannot send a command: {error}")


def load_kernels() -> None:
    decoder = FrameDecoder(1)
    decoder.interrupt_device(0)
    poller = SocketPoller(0, decoder)
    poller.find_frames(0, 0, 0)
    frames = poller.poll_sockets(NO_INDICES.copy())[1]
    decoder.decode_frames(poller.buffer, frames, np.zeros((0, 0), np.bool_), 1, (0, 0, 0))
