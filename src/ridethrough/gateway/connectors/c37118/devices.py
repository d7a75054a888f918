"""The devices that a gateway reads, pinned or placed, and their metric."""

import logging
import math
import socket
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from operator import attrgetter
from typing import Any, NamedTuple

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from ridethrough.gateway.connectors.c37118.frames import Configuration
from ridethrough.gateway.connectors.c37118.session import PmuSession
from ridethrough.gateway.metrics import NAMESPACE
from ridethrough.model.connectors import PmuStream

logger = logging.getLogger(__name__)

PROTOCOL = "c37118"
_get_endpoint = attrgetter("address", "id_code", "transport", "configuration")
_MAX_LOG_RATE = 50  # lines per second and message; a line costs as much as a handshake

# Whether it is placed, its position in the gateway's file, and its connector's name. The lower of two stations that
# map to one source is used, so all gateways must agree on this order.
DeviceKey = tuple[bool, int, str]


class DeviceDefinition(NamedTuple):
    stream: PmuStream
    pipelines: tuple[str, ...]
    shard_id: int = 0  # 0 if it is pinned
    is_exclusive: bool = False  # it accepts one connection, which the placers have given to this gateway


@dataclass(slots=True, eq=False)
class Device:
    key: DeviceKey
    index: int  # in the tables of the poller and of each pipeline's decoder; a removed device's is reused
    definition: DeviceDefinition
    socket: "socket.socket | None" = None  # with `session`, while it is connected
    session: PmuSession | None = None
    configuration: Configuration | None = None  # that the tables have; it outlasts the connection
    is_streaming: bool = False
    request_time: float = -math.inf  # monotonic, of its latest command
    failure: str = ""  # why its latest connection ended, until it streams again; it has no address

    @property
    def label(self) -> str:
        """Its connector's name, or its entry in the gateway's file."""
        return self.key[2] or f"pmus[{self.key[1]}]"


def has_same_endpoint(first: PmuStream, second: PmuStream) -> bool:
    return _get_endpoint(first) == _get_endpoint(second)


class DeviceLog:
    """Limits the lines about single devices, of which thousands can connect or fail at once."""

    def __init__(self) -> None:
        self._counts: dict[str, int] = {}  # by message, in the current second
        self._end_time = -math.inf

    def write_line(self, level: int, message: str, device: Device, **fields: Any) -> None:
        self.report_omitted()
        count = self._counts[message] = self._counts.get(message, 0) + 1
        if count <= _MAX_LOG_RATE:
            name = {"connector": device.key[2]} if device.key[2] else {}
            logger.log(level, message, extra={"address": device.definition.stream.address, **name, **fields})

    def report_omitted(self) -> None:
        if (now := time.monotonic()) >= self._end_time:
            for message, count in self._counts.items():
                if count > _MAX_LOG_RATE:
                    logger.info("omitted lines about devices", extra={"line": message, "count": count - _MAX_LOG_RATE})
            self._counts, self._end_time = {}, now + 1


class DeviceCollector(Collector):
    """A placed device is labelled with its connector's name, because the metrics need no token."""

    def __init__(self, devices: Iterable[Device]) -> None:
        self._devices = devices

    def collect(self) -> Iterator[GaugeMetricFamily]:
        states: dict[tuple[str, str, str], bool] = {}
        for device in list(self._devices):  # a copy, because this runs in a thread
            stream, name = device.definition.stream, device.key[2]
            labels = "" if name else stream.address, str(stream.id_code), name
            states[labels] = states.get(labels, False) or device.is_streaming
        description = "1 while a PMU stream delivers data frames"
        family = GaugeMetricFamily(f"{NAMESPACE}_pmu_up", description, labels=["address", "id_code", "connector"])
        for labels, is_streaming in states.items():
            family.add_metric(labels, is_streaming)
        yield family
