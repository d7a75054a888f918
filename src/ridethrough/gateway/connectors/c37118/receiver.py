"""Polls the devices' open connections, runs their sessions, and passes their data frames to each pipeline's feed."""

import logging
import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.connectors.c37118 import commands
from ridethrough.gateway.connectors.c37118.devices import PROTOCOL, Device, DeviceLog
from ridethrough.gateway.connectors.c37118.feed import PipelineFeed
from ridethrough.gateway.connectors.c37118.frames import Command, Configuration, FrameError, encode_command
from ridethrough.gateway.connectors.c37118.measurements import FrameDecoder, compute_period_ns
from ridethrough.gateway.connectors.c37118.polling import SocketPoller
from ridethrough.gateway.connectors.c37118.session import PmuSession
from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.arrays import NO_INDICES, IntArray, compute_offsets

CLOSED_BY_DEVICE = "the device closed the connection"
SHED = "the gateway is overloaded and has shed its sources"
_REQUEST_INTERVAL_S = 0.1  # between the configuration requests of one connection
_PROBE_INTERVAL_S = 1.0
_MAX_STEP_COUNT = 3  # single frames that a session gets from one read, before it gets all of the rest

# By device, in monotonic seconds.
_TIMES_DTYPE = np.dtype(
    [
        ("period", "f8"),
        ("timeout", "f8"),
        ("due", "f8"),  # of its next data frame; infinite while it is closed
        ("probe", "f8"),  # when it is asked again to send, if no frame has come
        ("streaming", "f8"),  # since when this connection has delivered data frames; infinite if it has not
    ]
)


class FrameReceiver:
    def __init__(self, metrics: GatewayMetrics, log: DeviceLog, read_time: Callable[[], float]) -> None:
        """`read_time` returns the fleet's Unix time."""
        self.feeds: dict[str, PipelineFeed] = {}  # by pipeline
        self.connected: dict[int, Device] = {}  # by index
        self.unconfigured: dict[int, None] = {}  # the connected devices that have not yet sent their configuration
        self.times: NDArray[Any] = np.zeros(0, _TIMES_DTYPE)
        # Gets a device whose connection has ended, the cause, and whether it had sent its configuration.
        self.on_close: Callable[[Device, str, bool], None] = lambda *_: None
        self._metrics, self._log, self._read_time = metrics, log, read_time
        self._poller, self._writer = SocketPoller(0), commands.CommandWriter()
        self._commanded: dict[int, Device] = {}  # those with an unsent command
        # The frames that sessions have verified, to be decoded together.
        self._pending_data = bytearray()
        self._pending_runs: list[int] = []  # the device, the frame count and the frame size of each
        self._pending_devices: set[int] = set()

    def reserve_devices(self, count: int) -> None:
        """Make every index below `count` valid, also in the feeds."""
        if count > len(self.times):
            self.times = np.append(self.times, np.full(count - len(self.times), math.inf).astype(_TIMES_DTYPE))
            self._poller.reserve_sockets(count)
        for feed in self.feeds.values():
            feed.decoder.reserve_devices(len(self.times))

    def add_connection(self, device: Device, connected: socket.socket) -> None:
        """Start the session. Call `flush_commands` afterwards. The receiver closes `connected`."""
        index, stream, now = device.index, device.definition.stream, time.monotonic()
        device.socket, device.session, device.request_time = (
            connected,
            PmuSession(stream.id_code, device.configuration, stream.configuration),
            -math.inf,
        )
        self.connected[index], self.unconfigured[index] = device, None
        self._poller.open_socket(index, connected.fileno(), stream.id_code, stream.transport == "udp")
        period_s = compute_period_ns(device.configuration.data_rate) / 1e9 if device.configuration else 0.0
        self.times[index] = period_s, stream.timeout_s, now, now + _PROBE_INTERVAL_S, math.inf
        self._queue_commands(device)

    def close_connection(self, device: Device, cause: str) -> None:
        if device.socket is None or device.session is None:
            return
        index, was_configured = device.index, device.session.configuration is not None
        self._decode_pending(index)
        self._writer.wait_for_batch()
        if device.definition.stream.transport == "udp":  # the device cannot notice the closing
            with suppress(OSError):
                device.socket.send(
                    encode_command(Command.STOP_DATA, device.definition.stream.id_code, self._read_time())
                )
        device.socket.close()
        device.socket, device.session, device.is_streaming, device.failure = None, None, False, cause
        self._poller.close_socket(index)
        self.times[index] = 0.0, 0.0, math.inf, math.inf, math.inf
        del self.connected[index]
        self.unconfigured.pop(index, None)
        self._commanded.pop(index, None)
        for feed in self.feeds.values():
            feed.decoder.interrupt_device(index)
        self.on_close(device, cause, was_configured)

    def map_device(self, device: Device) -> None:
        """Apply `device.definition` to the feeds."""
        for name, feed in self.feeds.items():
            if name in device.definition.pipelines and device.configuration is not None:
                feed.configure_device(device)
            else:
                feed.remove_device(device.index)

    def split_open_indices(self) -> tuple[IntArray, IntArray]:
        """Return the connections that have delivered data frames, and the others."""
        is_streaming = self.times["streaming"] < math.inf
        return np.flatnonzero(is_streaming), np.flatnonzero((self.times["due"] < math.inf) & ~is_streaming)

    def list_awaited_devices(self) -> IntArray:
        """Return the streaming devices whose next frames complete a window that has ended."""
        is_awaited = np.any([feed.mark_awaited_devices() for feed in self.feeds.values()], axis=0)
        return np.flatnonzero(is_awaited & (self.times["streaming"] < math.inf))

    def receive_batch(self, indices: IntArray) -> int:
        """Read a prefix of the devices `indices`, and return its length."""
        for feed in self.feeds.values():
            feed.update_mapping()
        count, frames, remainders = self._poller.poll_sockets(indices)
        if len(frames):
            self._decode_frames(self._poller.buffer, frames)
        for index, start, end in remainders.tolist():
            if device := self.connected.get(index):
                self._handle_remainder(device, start, end)
        self.flush_commands()
        self._decode_pending()
        for feed in self.feeds.values():
            feed.submit_readings()
        return count

    def send_delayed_commands(self) -> None:
        for device in list(self._commanded.values()):
            self._queue_commands(device)
        self.flush_commands()

    def flush_commands(self) -> None:
        for device, error in self._writer.flush_commands().items():
            is_closed = isinstance(error, BrokenPipeError | ConnectionResetError)
            self.close_connection(device, CLOSED_BY_DEVICE if is_closed else f"cannot send a command: {error}")

    def close(self) -> None:
        self._writer.close()

    def check_silence(self, indices: IntArray, now: float) -> None:
        """A stalled device keeps its connection and backlog. A restarted one answers the command with a reset."""
        for index in indices[self.times["due"][indices] + self.times["timeout"][indices] < now].tolist():
            cause = f"no data frame for {self.times['timeout'][index]:g} s; check id_code"
            self.close_connection(self.connected[index], cause)
        for index in indices[self.times["probe"][indices] < now].tolist():
            device, self.times["probe"][index] = self.connected[index], now + _PROBE_INTERVAL_S
            assert device.session is not None
            device.session.repeat_request()
            self._queue_commands(device)
        self.flush_commands()

    def _expect_frames(self, indices: IntArray) -> None:
        self.times["due"][indices] = due_times = time.monotonic() + self.times["period"][indices]
        self.times["probe"][indices] = due_times + _PROBE_INTERVAL_S

    def _decode_frames(self, data: ByteArray, frames: IntArray) -> None:
        self._expect_frames(frames[:, 0])
        for feed in self.feeds.values():
            feed.decode_frames(data, frames, self.connected[frames.item(-1, 0)])

    def _decode_pending(self, index: int | None = None) -> None:
        """With `index`, do so only if that device has a pending frame, before its tables change."""
        if self._pending_runs and (index is None or index in self._pending_devices):
            data, (indices, counts, sizes) = self._pending_data, np.array(self._pending_runs).reshape(-1, 3).T
            self._pending_data, self._pending_runs, self._pending_devices = bytearray(), [], set()
            frames = np.column_stack([indices.repeat(counts), compute_offsets(sizes.repeat(counts))[:-1]])
            self._decode_frames(np.frombuffer(data, np.uint8), frames)

    def _handle_remainder(self, device: Device, start: int, end: int) -> None:
        """A session costs far more per frame than the poller, which therefore verifies the runs of ordinary frames."""
        session, data, cause = device.session, self._poller.buffer.data, "" if start < end else CLOSED_BY_DEVICE
        assert session is not None
        try:
            for step in range(_MAX_STEP_COUNT, -1, -1):
                if (
                    session.accepts_verified_frames
                    and (stop := self._poller.find_frames(device.index, start, end)) > start
                ):
                    session.receive_verified_frames(data[start:stop].tobytes())
                    self.times["probe"][device.index], start = time.monotonic() + _PROBE_INTERVAL_S, stop
                if start == end:
                    break
                size = session.missing_byte_count or int.from_bytes(data[start + 2 : start + 4])  # FRAMESIZE
                stop, configuration = min(start + size, end) if step and size else end, session.configuration
                session.receive_data(data[start:stop].tobytes())
                if session.configuration is not configuration and session.configuration is not None:
                    self._poller.configure_socket(device.index, session.configuration)
                if (start := stop) == end:
                    break
        except FrameError as error:
            session.output.dropped["malformed"] += 1
            cause = str(error)
        self._drain_session(device, session)
        if cause:
            self.close_connection(device, cause)
        elif session.output.commands:
            self._queue_commands(device)

    def _drain_session(self, device: Device, session: PmuSession) -> None:
        index, (_, frames, dropped) = device.index, session.output
        if "configuration" in dropped:
            self._decode_pending(index)
            for feed in self.feeds.values():
                feed.decoder.devices["is_interrupted"][index] = True
        while dropped:
            reason, count = dropped.popitem()
            self._metrics.dropped_messages.labels(PROTOCOL, reason).inc(count)
            for feed in self.feeds.values():
                feed.record_dropped_frames(device, reason, count)
        if session.configuration is not None and index in self.unconfigured:
            del self.unconfigured[index]
            due_time = time.monotonic() + compute_period_ns(session.configuration.data_rate) / 1e9
            self.times["due"][index], self.times["probe"][index] = due_time, due_time + _PROBE_INTERVAL_S
        for run, configuration in frames:
            if configuration is not device.configuration:
                self._adopt_configuration(device, configuration)
            self._pending_devices.add(index)
            self._pending_runs += index, len(run) // configuration.data_frame_size, configuration.data_frame_size
            self._pending_data += run
        if frames and not device.is_streaming:
            device.is_streaming, device.failure, self.times["streaming"][index] = True, "", time.monotonic()
            self._log.write_line(logging.INFO, "PMU stream started", device)
        # A new exclusive device is mapped with its first frames, so that the others of a takeover are started sooner.
        is_deferred = device.definition.is_exclusive and device.configuration is None
        if (latest := session.configuration) and latest is not device.configuration and not is_deferred:
            self._adopt_configuration(device, latest)
        frames.clear()
        self._poller.is_steady[index] = device.is_streaming and session.is_steady

    def _adopt_configuration(self, device: Device, configuration: Configuration) -> None:
        previous, device.configuration = device.configuration, configuration  # the next comparison is then by identity
        if configuration != previous:
            self._decode_pending(device.index)
            self.times["period"][device.index] = compute_period_ns(configuration.data_rate) / 1e9
            self.map_device(device)

    def _queue_commands(self, device: Device) -> None:
        assert device.session is not None
        unsent, now = device.session.output.commands, time.monotonic()
        if unsent[0] != Command.START_DATA and now < device.request_time + _REQUEST_INTERVAL_S:
            self._commanded[device.index] = device
            return
        self._commanded.pop(device.index, None)
        device.request_time, wall_time = now, self._read_time()
        while unsent:
            self._writer.add_command(device, encode_command(unsent.pop(0), device.definition.stream.id_code, wall_time))


def load_kernels() -> None:
    commands.load_kernels()
    decoder = FrameDecoder(1)
    decoder.interrupt_device(0)
    decoder.clear_device(0)
    poller = SocketPoller(1)
    poller.find_frames(0, 0, 0)
    frames = poller.poll_sockets(NO_INDICES.copy())[1]
    decoder.decode_frames(poller.buffer, frames, np.zeros((0, 0), np.bool_), 1, (0, 0, 0))
