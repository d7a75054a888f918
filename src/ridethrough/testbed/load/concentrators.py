"""Sends a load generator's readings as IEEE C37.118.2 phasor data concentrators do.

A concentrator has the sources of one region and delay group that share a frame rate and metrics, as stations with one
analog value per metric. Those of one generator share a port, and a command's IDCODE selects one.
"""

import asyncio
import struct
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from ridethrough.gateway.connectors.c37118.frames import HEADER, Command, FrameType, encode_frame
from ridethrough.model.arrays import IntArray
from ridethrough.model.config import split_address
from ridethrough.model.connectors import PmuChannel, PmuConnector
from ridethrough.testbed.faults.latency import DelayQueue
from ridethrough.testbed.load.model import RAMP_SLOPE, LoadModel
from ridethrough.testbed.load.schedule import WindowSchedule
from ridethrough.testbed.load.sender import WindowOutcome, read_true_time, sleep_until_due

_TIME_BASE = 1_000_000
_MAX_STATION_BYTES = 60_000  # of a configuration frame, whose size must be below 64 KiB
_REGION_SOURCE_COUNT = 2500  # about; of consecutive leaves
_MAX_BUFFERED_BYTES = 4 * 2**20  # of one connection; a device then closes it
_COMMAND_SIZE = 18
_NAME_SIZE = 16
_FLOAT_ANALOG_FORMAT = 4
_DATA_ERROR_STATUS = 0x8000


@dataclass(eq=False)
class Concentrator:
    id_code: int
    group_index: int
    frame_count: int  # per window
    metrics: list[int]
    sources: IntArray  # the station with IDCODE 1 is the first
    writers: set[asyncio.StreamWriter] = field(default_factory=set)

    def describe_connector(self, model: LoadModel, name: str, address: str) -> PmuConnector:
        pipeline = model.index.pipeline
        names = [pipeline.sources[source].name for source in self.sources.tolist()]
        return PmuConnector(
            name=name,
            address=address,
            id_code=self.id_code,
            pipelines=(pipeline.name,),
            channels={pipeline.metrics[item]: PmuChannel(quantity="analog", name=f"A{item}") for item in self.metrics},
            sources={f"id:{code}": text for code, text in enumerate(names, 1) if len(text.encode()) > _NAME_SIZE},
            rate=self.frame_count * len(names) * len(self.metrics) * 1000 / pipeline.window_ms,
        )

    def encode_configuration(self, model: LoadModel) -> bytes:
        pipeline = model.index.pipeline
        channels = b"".join(f"A{metric}".encode().ljust(_NAME_SIZE) for metric in self.metrics)
        body = struct.pack(">IH", _TIME_BASE, len(self.sources))
        for code, source in enumerate(self.sources.tolist(), 1):
            body += pipeline.sources[source].name.encode()[:_NAME_SIZE].ljust(_NAME_SIZE)
            body += struct.pack(">5H", code, _FLOAT_ANALOG_FORMAT, 0, len(self.metrics), 0) + channels
            body += bytes(4 * len(self.metrics) + 4)  # ANUNIT, FNOM and CFGCNT
        rate = self.frame_count * 1000 / pipeline.window_ms
        body += struct.pack(">h", round(rate) if rate >= 1 else -round(1 / rate))
        return encode_frame(FrameType.CONFIGURATION_2, self.id_code, int(read_true_time()), 0, body)

    def encode_tick(self, schedule: WindowSchedule, tick: int) -> bytes:
        """A station that is silent in this window reports a data error."""
        start, stop = (-(-self.frame_count * index // schedule.tick_count) for index in (tick, tick + 1))
        columns, ordinals = schedule.sources.searchsorted(self.sources), np.arange(start, stop)
        station_type = np.dtype([("status", ">u2"), ("frequency", ">u4"), ("analogs", ">f4", (len(self.metrics),))])
        stations = np.zeros((len(ordinals), len(columns)), station_type)
        stations["status"] = np.where(schedule.counts[columns], 0, _DATA_ERROR_STATUS)
        first_values = schedule.first_values[:, columns][self.metrics].T
        stations["analogs"] = first_values + 2 * RAMP_SLOPE * ordinals.reshape(-1, 1, 1)
        times_us = (schedule.start_ns + ordinals * (schedule.end_ns - schedule.start_ns) // self.frame_count) // 1000
        return b"".join(
            encode_frame(FrameType.DATA, self.id_code, *divmod(time_us, _TIME_BASE), row.tobytes())
            for time_us, row in zip(times_us.tolist(), stations, strict=True)
        )

    def send_frames(self, frames: bytes) -> None:
        for writer in self.writers:
            if writer.transport.get_write_buffer_size() > _MAX_BUFFERED_BYTES:
                writer.transport.abort()
            elif not writer.is_closing():
                writer.write(frames)


def plan_concentrators(model: LoadModel, share_index: int, share_count: int) -> list[Concentrator]:
    """`model.profile` must have `has_frame_rates`."""
    members: dict[tuple[int, int, int, tuple[int, ...]], list[int]] = defaultdict(list)
    region_count = max(round(len(model.mean_counts) / share_count / _REGION_SOURCE_COUNT), 1)
    for region in range(share_index * region_count, (share_index + 1) * region_count):
        for group_index, sources in enumerate(model.split_share(region, share_count * region_count)):
            for source in sources.tolist():
                metrics = tuple(model.index.has_metrics[:, source].nonzero()[0].tolist())
                members[region, group_index, int(model.mean_counts[source]), metrics].append(source)
    concentrators: list[Concentrator] = []
    for (_, group_index, frame_count, metrics), indices in sorted(members.items()):
        station_count = _MAX_STATION_BYTES // (30 + 20 * len(metrics))
        for part in np.array_split(np.array(indices), -(-len(indices) // station_count)):
            concentrators.append(Concentrator(len(concentrators) + 1, group_index, frame_count, list(metrics), part))
    return concentrators


class ConcentratorSender:
    """A stream has no acknowledgements, so a result that covers a source must have its whole window."""

    def __init__(self, concentrators: Sequence[Concentrator], queue: DelayQueue) -> None:
        self._concentrators, self._queue = concentrators, queue
        self._pending_frames: dict[Concentrator, bytes] = {}

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        for tick in range(first_tick, schedule.tick_count):
            await self.seal_window(schedule)
            await asyncio.sleep(0)
            self._pending_frames = {item: item.encode_tick(schedule, tick) for item in self._concentrators}
            await sleep_until_due(schedule, tick)
        return WindowOutcome(schedule.count_readings(schedule.tick_count) - schedule.count_readings(first_tick))

    async def seal_window(self, schedule: WindowSchedule) -> None:
        """The last tick's frames complete the window."""
        while self._pending_frames:
            concentrator, frames = self._pending_frames.popitem()
            self._queue.add_callback(partial(concentrator.send_frames, frames))


async def _serve_connection(
    model: LoadModel, concentrators: list[Concentrator], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    try:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                frame = await reader.readexactly(_COMMAND_SIZE)
                id_code, command = HEADER.unpack_from(frame)[3], int.from_bytes(frame[HEADER.size : HEADER.size + 2])
                if not 1 <= id_code <= len(concentrators):
                    return
                if command == Command.SEND_CONFIGURATION_2:
                    writer.write(concentrators[id_code - 1].encode_configuration(model))
                elif command == Command.START_DATA:
                    concentrators[id_code - 1].writers.add(writer)
    finally:
        for concentrator in concentrators:
            concentrator.writers.discard(writer)
        writer.close()


@asynccontextmanager
async def serve_concentrators(model: LoadModel, concentrators: list[Concentrator], address: str) -> AsyncIterator[None]:
    handler = partial(_serve_connection, model, concentrators)
    server = await asyncio.start_server(handler, *split_address(address), backlog=4096)
    try:
        yield
    finally:
        server.close()
