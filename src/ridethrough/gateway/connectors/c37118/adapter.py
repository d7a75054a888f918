"""Reads all of a gateway's devices. Devices and pipelines come and go while the others keep their connections."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import islice

import numpy as np

from ridethrough.gateway.connectors.c37118.connections import CUT_OFF, ClusterView, ConnectionManager
from ridethrough.gateway.connectors.c37118.devices import (
    Device,
    DeviceCollector,
    DeviceDefinition,
    DeviceKey,
    DeviceLog,
    has_same_endpoint,
)
from ridethrough.gateway.connectors.c37118.feed import PipelineFeed
from ridethrough.gateway.connectors.c37118.health import FeedHealth
from ridethrough.gateway.connectors.c37118.receiver import SHED, FrameReceiver
from ridethrough.gateway.connectors.c37118.standby import StandbyMonitor
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.arrays import NO_INDICES, BoolArray, IntArray
from ridethrough.model.data.result import Result
from ridethrough.model.epoch.connectors import ShardReport
from ridethrough.model.window_schedule import TIMER_RESOLUTION

MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S = 0.02, 0.1
_READS_PER_SECOND = 20_000  # above this, the poll interval grows
_MAX_DEADLINE_SHARE, _MAX_BUSY_INTERVAL_S = 0.4, 0.4  # for the interval while handshakes wait; otherwise half of it
_SOCKETS_PER_BATCH = 2000
_HANDSHAKE_INTERVAL_S = 0.005  # between the reads of connections that await their configuration
_COMPLETION_INTERVAL_S = 0.002  # between the reads of devices whose last frame of an ended window is awaited
_MAX_HANDSHAKE_COUNT = 1024  # the latest ones; an earlier device that has not answered is read with all others
_MAX_DEFERRAL_S = 2.0  # of the first frames of started devices, while other devices wait to be connected
_CHECK_INTERVAL_S = 0.5
_UNMAPPED_STANDBY_S = 3.0  # no result shows whether another gateway has a device without known sources


def compute_poll_delay(wall_time: float, window_s: float, min_interval_s: float, max_interval_s: float) -> float:
    """Return the time until the next poll. One follows each window's end, and they get rarer away from it.

    Only a window's last frames delay its result, and several frames of a device cost far less together than apart.
    """
    elapsed_s = wall_time % window_s
    remaining_s = window_s - elapsed_s
    delay_s = max(min(elapsed_s, remaining_s * 0.75, max_interval_s), min_interval_s)
    return delay_s if delay_s + min_interval_s / 2 < remaining_s else remaining_s + 0.001


class DeviceAdapter:
    def __init__(
        self,
        cluster: ClusterView,
        subscribe: Callable[[str, str], AsyncIterator[Result]],
        read_time: Callable[[], float],
        metrics: GatewayMetrics,
    ) -> None:
        self.devices: dict[DeviceKey, Device] = {}
        self._cluster, self._subscribe, self._read_time, self._metrics = cluster, subscribe, read_time, metrics
        self._log = DeviceLog()
        self._receiver = FrameReceiver(metrics, self._log, read_time)
        self._connections = ConnectionManager(self._receiver, cluster, self._stand_by, metrics, self._log)
        self._pipelines: dict[str, PipelineInput] = {}  # that are open
        self._monitors: dict[str, tuple[StandbyMonitor, FeedHealth]] = {}  # of each feed
        self._free_indices: list[int] = []
        self._shard_ids: IntArray = np.zeros(0, np.int64)  # by index; 0 for a pinned device or a free index
        self._applied_shedding: list[object] = []
        self._has_changed = asyncio.Event()
        metrics.registry.register(DeviceCollector(self.devices.values()))

    def set_devices(self, definitions: Mapping[DeviceKey, DeviceDefinition]) -> None:
        """Read exactly these devices. One whose address, IDCODE and transport stay keeps its connection."""
        for key, device in list(self.devices.items()):
            if key not in definitions or not has_same_endpoint(definitions[key].stream, device.definition.stream):
                self._remove_device(device)
        count = len(self._shard_ids)
        if (added_count := len(definitions) - len(self.devices) - len(self._free_indices)) > 0:
            self._free_indices[:0] = range(count + added_count - 1, count - 1, -1)
            count += added_count
        changed = []
        for key, definition in definitions.items():
            if key not in self.devices:
                self.devices[key] = Device(key, self._free_indices.pop(), definition)
            elif (device := self.devices[key]).definition != definition:
                device.definition = definition
                changed.append(device)
        self._shard_ids = np.zeros(count, np.int64)
        self._shard_ids[[item.index for item in self.devices.values()]] = [
            item.definition.shard_id for item in self.devices.values()
        ]
        self._update_feeds()
        for device in changed:
            self._receiver.map_device(device)
            self._receiver.times["timeout"][device.index] = device.definition.stream.timeout_s
        for feed in self._receiver.feeds.values():
            feed.rebind_sources()

    def set_pipelines(self, pipelines: Sequence[PipelineInput]) -> None:
        """`pipelines` are those that are open. A device is connected while one of its own is."""
        self._pipelines = {pipeline.name: pipeline for pipeline in pipelines}
        self._update_feeds()

    def close(self) -> None:
        self.set_devices({})
        self._connections.close()
        self._receiver.close()

    async def run(self) -> None:
        """Connect and poll until cancelled. Between the polls, each iteration takes a short step of the handshakes."""
        poll_time = next_check_time = 0.0
        burst_time, interval_s = math.inf, MIN_POLL_INTERVAL_S  # since when attempts have been queued
        completion_time = math.inf  # of the next read of the awaited devices
        receiver, connections, starting = self._receiver, self._connections, NO_INDICES.copy()
        while True:
            if not receiver.feeds:
                self._has_changed.clear()
                await self._has_changed.wait()
            with self._discount_handshakes():
                connections.advance(now := time.monotonic())
            burst_time = min(burst_time, now) if connections.has_queued_attempts else math.inf
            if now >= next_check_time:
                next_check_time = now + _CHECK_INTERVAL_S
                self._check_devices(now)
            is_busy = connections.has_queued_attempts or len(starting) > 0
            if now >= (due_time := poll_time + (self._compute_max_interval() if is_busy else interval_s)):
                others = await self._poll_streaming_devices(now)
                poll_time, starting = now, starting if len(starting) else others
                interval_s = self._compute_interval(time.monotonic() - now)
            elif now >= completion_time:
                await self._read_devices(receiver.list_awaited_devices(), due_time)
            elif unconfigured := receiver.unconfigured:
                latest = np.fromiter(islice(reversed(unconfigured), _MAX_HANDSHAKE_COUNT), np.int64)
                with self._discount_handshakes():
                    await self._read_devices(latest, due_time)
            if len(starting) and not burst_time <= now < burst_time + _MAX_DEFERRAL_S:
                with self._discount_handshakes():
                    count = receiver.receive_batch(starting[:_SOCKETS_PER_BATCH])
                receiver.check_silence(starting[:count], now)
                starting = starting[count:]
            if poll_time == now or now >= completion_time:
                completion_time = self._find_completion_time()
            delay_s = min(poll_time + interval_s, completion_time + TIMER_RESOLUTION) - time.monotonic()
            if connections.is_connecting or receiver.unconfigured:
                delay_s = min(delay_s, _HANDSHAKE_INTERVAL_S)
            await asyncio.sleep(0 if connections.has_queued_attempts or len(starting) else delay_s)

    def collect_reports(self, now: float) -> dict[int, ShardReport]:
        """Return the report of each shard, by ID. A device is pending until it has streamed for a whole window."""
        feeds, times = self._receiver.feeds.values(), self._receiver.times
        open_ms = max((feed.pipeline.graph.window_ms + feed.pipeline.graph.deadline_ms for feed in feeds), default=0)
        loads = sum((feed.decoder.compute_loads() for feed in feeds), np.zeros(len(times)))
        shard_ids, positions = np.unique(self._shard_ids, return_inverse=True)
        is_pending = times["streaming"] > now - open_ms / 1000
        rows = zip(shard_ids.tolist(), np.bincount(positions, loads), np.bincount(positions, is_pending), strict=True)
        return {shard_id: ShardReport(round(load), round(count)) for shard_id, load, count in rows if shard_id}

    def list_problems(self, is_placed: bool = True) -> dict[str, str]:
        """Return why each placed, or else each pinned, device delivers less than it should, by its label."""
        problems: dict[Device, str] = {}
        for name, feed in self._receiver.feeds.items():
            found = self._monitors[name][1].device_problems | feed.mapping_problems
            problems = {feed.devices[index]: text for index, text in found.items() if index in feed.devices} | problems
        problems |= {device: device.failure for device in self.devices.values() if device.failure}
        return {device.label: text for device, text in problems.items() if device.key[0] == is_placed}

    def _remove_device(self, device: Device) -> None:
        self._connections.stop_device(device)
        for feed in self._receiver.feeds.values():
            feed.remove_device(device.index)
        del self.devices[device.key]
        self._free_indices.append(device.index)

    def _update_feeds(self) -> None:
        feeds, named = self._receiver.feeds, {device.definition.pipelines for device in self.devices.values()}
        needed = {name: self._pipelines[name] for names in named for name in names if name in self._pipelines}
        for name in [name for name, feed in feeds.items() if feed.pipeline is not needed.get(name)]:
            del feeds[name]
            self._monitors.pop(name)[1].clear_problem()
        added = [PipelineFeed(item, self._metrics, self._log) for name, item in needed.items() if name not in feeds]
        for feed in added:
            standby = StandbyMonitor(feed.pipeline, self._subscribe, self._cluster.is_connected, self._metrics)
            feeds[feed.pipeline.name], self._monitors[feed.pipeline.name] = feed, (standby, FeedHealth(feed))
        self._receiver.reserve_devices(len(self._shard_ids))
        fed = {names for names in named if not needed.keys().isdisjoint(names)}
        for device in self.devices.values():
            if device.definition.pipelines in fed:
                self._connections.start_device(device)
            else:
                self._connections.stop_device(device)
            for feed in added if device.configuration else ():
                if feed.pipeline.name in device.definition.pipelines:
                    feed.configure_device(device)
        self._applied_shedding = []
        self._has_changed.set()

    @contextmanager
    def _discount_handshakes(self) -> Iterator[None]:
        """Shedding would close devices, and each would then need another handshake."""
        start_time = time.monotonic()
        yield
        for feed in islice(self._receiver.feeds.values(), 1):  # the pipelines share one controller
            feed.pipeline.overload.discount_work(time.monotonic() - start_time)

    async def _read_devices(self, indices: IntArray, end_time: float = math.inf) -> None:
        """No further batch starts after the monotonic `end_time`."""
        while len(indices := indices[self._receiver.receive_batch(indices[:_SOCKETS_PER_BATCH]) :]):
            if time.monotonic() >= end_time:
                return
            await asyncio.sleep(0)

    async def _poll_streaming_devices(self, start_time: float) -> IntArray:
        """Read the connections that have delivered frames, and return the indices of the other open ones."""
        receiver = self._receiver
        self._apply_shedding()
        streaming, others = receiver.split_open_indices()
        await self._read_devices(streaming)
        receiver.send_delayed_commands()
        receiver.check_silence(streaming, start_time)
        for feed in receiver.feeds.values():
            feed.stream.poll_duration_s = time.monotonic() - start_time
        return others

    def _find_completion_time(self) -> float:
        """A window's rows wait for its last frames, so the devices that have not sent those are read more often."""
        count = len(self._receiver.list_awaited_devices())
        return time.monotonic() + max(_COMPLETION_INTERVAL_S, count / _READS_PER_SECOND) if count else math.inf

    def _compute_max_interval(self) -> float:
        """Return the poll interval while handshakes wait, which get the time that rarer polls save."""
        deadline_ms = min((feed.pipeline.graph.deadline_ms for feed in self._receiver.feeds.values()), default=0)
        return min(_MAX_DEADLINE_SHARE * deadline_ms / 1000, _MAX_BUSY_INTERVAL_S)

    def _compute_interval(self, poll_duration_s: float) -> float:
        """Return the time from a poll's start to the next one's."""
        limit_s = self._compute_max_interval()
        max_delay_s = min(limit_s / 2, MAX_POLL_INTERVAL_S)
        min_delay_s = max(min(len(self._receiver.connected) / _READS_PER_SECOND, max_delay_s), MIN_POLL_INTERVAL_S)
        # A rarer read costs little more, so the polls take half of the time at most, as far as the deadline allows.
        min_delay_s = max(min(max(min_delay_s, poll_duration_s), limit_s - poll_duration_s), 0.0)
        windows_s = {feed.pipeline.graph.window_ms / 1000 for feed in self._receiver.feeds.values()}
        delays = (compute_poll_delay(self._read_time(), item, min_delay_s, max_delay_s) for item in windows_s)
        return poll_duration_s + (min(delays, default=0.0) if min_delay_s else 0.0)

    def _check_devices(self, now: float) -> None:
        self._log.report_omitted()
        pinned = [device.definition for device in self.devices.values() if not device.key[0]]
        is_mapped = self._mark_mapped_devices()
        for name, (_, health) in self._monitors.items():
            health.update_problem([item.stream for item in pinned if name in item.pipelines], is_mapped, now)
        if not (self._cluster.is_connected() or self._cluster.is_epoch_confirmed(0.0, now)):
            for device in [item for item in self._receiver.connected.values() if item.definition.is_exclusive]:
                self._receiver.close_connection(device, CUT_OFF)  # it may refuse its new owner until then

    def _mark_mapped_devices(self) -> BoolArray:
        counts = [feed.decoder.devices["reading_count"] for feed in self._receiver.feeds.values()]
        return np.asarray(np.any(counts, axis=0))

    def _apply_shedding(self) -> None:
        """Close the devices whose sources are all shed, and open the readmitted ones. A closed device costs nothing."""
        feeds = self._receiver.feeds.values()
        shedding = [feed.pipeline.get_schema().is_shed for feed in feeds]
        if list(map(id, shedding)) == list(map(id, self._applied_shedding)):
            return
        self._applied_shedding = [*shedding]
        is_mapped = self._mark_mapped_devices()
        indices = set(
            (is_mapped & ~np.any([feed.mark_admitted_devices() for feed in feeds], axis=0)).nonzero()[0].tolist()
        )
        for index in self._connections.shed.keys() - indices:
            self._connections.resume_device(index)
        for index in indices & self._receiver.connected.keys():
            self._receiver.close_connection(self._receiver.connected[index], SHED)

    async def _stand_by(self, device: Device, timeout_s: float) -> None:
        for name, feed in self._receiver.feeds.items():
            if len(sources := feed.decoder.list_sources(device.index).copy()):
                exclusive_sources = feed.decoder.list_exclusive_sources(device.index)
                await self._monitors[name][0].wait_until_uncovered(sources, exclusive_sources, timeout_s)
                return
        await asyncio.sleep(_UNMAPPED_STANDBY_S)
