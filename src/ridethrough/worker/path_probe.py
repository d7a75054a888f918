"""Probes another worker's data path for a placer, and measures this worker's own load. Performs no I/O."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from ridethrough.model.decay import DecayingValue
from ridethrough.transport.messages import PATH_PROBE_TIMEOUT, PathProbe, PathProbeRequest, PathProbeResult
from ridethrough.transport.node import Link, Network

TRAFFIC_HALF_LIFE = 15.0
CPU_HALF_LIFE = 0.5  # an overload must show before it makes this worker slow


@dataclass(frozen=True)
class _Probe:
    target: int
    placer_link: Link
    deadline: float


class PathProber:
    def __init__(self, incarnation: int, network: Network) -> None:
        self._incarnation = incarnation
        self._network = network
        self._probes: dict[Link, _Probe] = {}  # oldest first

    def start_probe(self, placer_link: Link, request: PathProbeRequest, now: float) -> None:
        link = self._network.connect(request.address)
        link.send(PathProbe(request.target, bytes(request.byte_count)))
        self._probes[link] = _Probe(request.target, placer_link, now + PATH_PROBE_TIMEOUT)

    def handle_probe(self, link: Link, probe: PathProbe) -> None:
        if link in self._probes:
            self._finish_probe(link, has_passed=True)
        elif probe.target == self._incarnation:
            link.send(probe)

    def handle_close(self, link: Link, now: float) -> None:
        if link in self._probes:
            self._finish_probe(link, has_passed=False)

    def advance(self, now: float) -> float:
        for link, probe in list(self._probes.items()):
            if now < probe.deadline:
                return probe.deadline
            self._finish_probe(link, has_passed=False)
        return math.inf

    def _finish_probe(self, link: Link, has_passed: bool) -> None:
        probe = self._probes.pop(link)
        probe.placer_link.send(PathProbeResult(probe.target, has_passed))
        link.close()


class TrafficMeter:
    """The recent mean of the bytes sent and received per second, over the time in which the worker had operators."""

    def __init__(self) -> None:
        self._bytes, self._seconds = DecayingValue(TRAFFIC_HALF_LIFE), DecayingValue(TRAFFIC_HALF_LIFE)
        self._previous: tuple[int, float] | None = None

    @property
    def byte_rate(self) -> int:
        return int(self._bytes.value / max(self._seconds.value, 1.0))

    def record_total(self, byte_count: int, is_idle: bool, now: float) -> None:
        if self._previous is not None and not is_idle:
            self._bytes.add_amount(byte_count - self._previous[0], now)
            self._seconds.add_amount(now - self._previous[1], now)
        self._previous = (byte_count, now)


class CpuMeter:
    """The recent mean of this process's CPU time per second. The driver sets the public attributes."""

    def __init__(self) -> None:
        self.read_cpu_seconds: Callable[[], float] = float
        self.count_cores: Callable[[], int] = lambda: 1  # on which this process may run at present
        self._cores = 0.0
        self._previous: tuple[float, float] | None = None  # CPU seconds and time

    def measure_cores(self, now: float) -> float:
        cpu_seconds = self.read_cpu_seconds()
        if self._previous is not None and (elapsed := now - self._previous[1]) > 0:
            weight = 1 - math.pow(0.5, elapsed / CPU_HALF_LIFE)
            self._cores += weight * ((cpu_seconds - self._previous[0]) / elapsed - self._cores)
        self._previous = (cpu_seconds, now)
        return self._cores
