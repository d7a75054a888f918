"""Keeps a connection to each configured device, unless another gateway has the device's only one."""

import asyncio
import logging
import random
import socket
import time
from collections.abc import Sequence
from contextlib import ExitStack

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.health import report_health
from ridethrough.gateway.connectors.c37118.receiver import CLOSED_BY_DEVICE, PROTOCOL, SHED, FrameReceiver
from ridethrough.gateway.connectors.c37118.standby import StandbyMonitor
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.config import split_address
from ridethrough.process.resolver import resolve_host

logger = logging.getLogger(__name__)

_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 2.0
_CONNECT_INTERVAL_S = 0.0005  # about what a handshake costs; a burst of them would starve the open connections
_CONNECT_BATCH_SIZE = 64  # an overloaded event loop has only a few iterations per second
# A device that closes this many consecutive connections within this time each is serving another client instead.
_DISPLACEMENT_COUNT = 2
_DISPLACEMENT_TIME_S = 1.5
_MIN_STANDBY_TIMEOUT_S, _MAX_STANDBY_TIMEOUT_S = 60.0, 3600.0  # it doubles, because a needless takeover costs a window


async def receive_pmu_streams(
    pipeline: PipelineInput, configs: Sequence[PmuConfig], standby: StandbyMonitor, metrics: GatewayMetrics
) -> None:
    """Feed `pipeline` from the devices in `configs` until cancelled."""
    receiver = FrameReceiver(pipeline, configs, metrics)
    receiver.decoder.allowed_lateness_ms = pipeline.allowed_lateness_ms
    connector = _Connector(receiver, standby, metrics)
    async with asyncio.TaskGroup() as tasks:
        for device, config in enumerate(configs):
            tasks.create_task(connector.maintain_connection(device, config))
        tasks.create_task(report_health(pipeline, configs, receiver.health))
        await receiver.receive_frames()


class _Connector:
    def __init__(self, receiver: FrameReceiver, standby: StandbyMonitor, metrics: GatewayMetrics) -> None:
        self._receiver = receiver
        self._standby = standby
        self._metrics = metrics
        self._pacing_slots = asyncio.Semaphore(_CONNECT_BATCH_SIZE)

    async def maintain_connection(self, device: int, config: PmuConfig) -> None:
        delay, logged_cause, displacement_count = _MIN_RETRY_DELAY_S, None, 0
        standby_timeout_s, decoder = _MIN_STANDBY_TIMEOUT_S, self._receiver.decoder
        up_gauge = self._metrics.pmu_up.labels(config.address, config.id_code)
        while True:
            if delay > _MIN_RETRY_DELAY_S or logged_cause is None:
                async with self._pacing_slots:
                    await asyncio.sleep(_CONNECT_BATCH_SIZE * _CONNECT_INTERVAL_S)
            start_time = time.monotonic()
            cause, was_configured = await self._run_connection(device, config)
            up_gauge.set(0)
            if cause == SHED:
                await self._receiver.wait_until_admitted(device)
                logged_cause = None  # paces the reconnections
                continue
            self._metrics.errors.labels(PROTOCOL).inc()
            is_brief = time.monotonic() < start_time + _DISPLACEMENT_TIME_S
            if cause != logged_cause or (was_configured and not is_brief):
                logger.warning("PMU stream failed", extra={"address": config.address, "cause": cause})
                logged_cause = cause
            is_displaced = was_configured and cause == CLOSED_BY_DEVICE
            displacement_count = displacement_count + is_displaced if is_brief else 0
            is_isolated = is_displaced and not self._standby.is_connected()
            if displacement_count >= _DISPLACEMENT_COUNT or is_isolated:
                logger.info("the PMU serves another client; standing by", extra={"address": config.address})
                sources = decoder.list_sources(device), decoder.list_exclusive_sources(device)
                await self._standby.wait_until_uncovered(*sources, standby_timeout_s)
                displacement_count, standby_timeout_s = 0, min(2 * standby_timeout_s, _MAX_STANDBY_TIMEOUT_S)
            elif not is_brief:
                standby_timeout_s = _MIN_STANDBY_TIMEOUT_S
            has_worked = is_displaced or (was_configured and not is_brief)
            delay = _MIN_RETRY_DELAY_S if has_worked else min(2 * delay, _MAX_RETRY_DELAY_S)
            await asyncio.sleep(delay * random.uniform(0.5, 1))

    async def _run_connection(self, device: int, config: PmuConfig) -> tuple[str, bool]:
        """Return, once the connection has failed, the cause and whether the device had sent its configuration."""
        with ExitStack() as stack:
            try:
                async with asyncio.timeout(config.timeout_s):
                    connected = stack.enter_context(await _connect_socket(config))
            except OSError as error:
                return f"cannot connect: {error!r}", False
            stack.callback(self._receiver.close_connection, device, "cancelled")
            connection = self._receiver.add_connection(device, connected)
            return await connection.closed, connection.session.configuration is not None


async def _connect_socket(config: PmuConfig) -> socket.socket:
    loop, (host, port) = asyncio.get_running_loop(), split_address(config.address)
    candidates = await resolve_host(host, port)
    while True:
        family, address = candidates.pop(0)
        with ExitStack() as stack:
            try:
                connected = stack.enter_context(socket.socket(family))
                connected.setblocking(False)
                await loop.sock_connect(connected, address)
            except OSError:
                if candidates:
                    continue
                raise
            stack.pop_all()
            return connected
