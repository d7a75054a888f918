"""What a sender knows about one receiver: its unacknowledged frames and the routes to it."""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.messages import DataMessage
from ridethrough.transport.node import Link

INITIAL_ROUND_TRIP = 0.15  # seconds; includes the handshakes of a new link
MIN_DETOUR_ROUND_TRIP = 0.05  # that is assumed for a detour without samples
ROUND_TRIP_SAMPLE_COUNT = 5
MIN_REPORTED_DETOUR = 0.9  # seconds for which a direct route must have failed; a lost packet takes less
REPAIR_SHARE = 0.3  # of a frame's remaining time, and at most of a second

Destination = str | int  # a worker's address, or the incarnation of a client that has sent to this worker


@dataclass(slots=True, eq=False)
class Frame:
    destination: Destination
    message: DataMessage
    key: Hashable
    byte_count: int
    sent_at: float
    expiry: float
    is_sent: bool = False
    in_flight_count: int = 0  # of its transmissions that have not timed out
    direct_link: Link | None = None  # that carries a copy; TCP delivers it unless the link closes


@dataclass(slots=True, eq=False)
class Route:
    forwarder: str | None = None
    failed_at: float = -math.inf  # of the last timeout, unless an acknowledgement has followed
    used_at: float = -math.inf
    round_trip: float = INITIAL_ROUND_TRIP
    samples: tuple[float, ...] = ()

    @property
    def has_failed(self) -> bool:
        return self.failed_at > -math.inf

    def record_round_trip(self, seconds: float) -> None:
        """The estimate is a median, because a sample that includes a retransmission by TCP must not raise it."""
        self.samples = (seconds, *self.samples[: ROUND_TRIP_SAMPLE_COUNT - 1])
        self.round_trip = sorted(self.samples)[(len(self.samples) - 1) // 2]


@dataclass(slots=True, eq=False)
class Peer:
    destination: Destination
    incarnation: int = 0  # 0 while the epoch has no running worker at that address
    slot: int | None = None
    is_declared: bool = False  # whether `Endpoint.set_destinations` has ever named it
    direct_route: Route = field(default_factory=Route)
    direct_failure_start: float = math.inf
    was_closed: bool = False  # whether that failure began with the close of the link, as after a crash
    frames: dict[Hashable, Frame] = field(default_factory=dict)  # unacknowledged, by key
    unacknowledged_bytes: int = 0
    queue: list[Frame] = field(default_factory=list)  # those of `frames` that need a transmission
    longest_delay: float = 0.0  # until a frame was acknowledged, since the last report
    progress_time: float = -math.inf  # when a client last postponed a timeout because its link was moving bytes
    probe_interval: float = 0.0  # while every route has failed
    next_probe_time: float = -math.inf
    _detours: list[Route] = field(default_factory=list)
    _forwarder_map: ForwarderMap | None = None

    def list_detours(self, forwarder_map: ForwarderMap | None) -> list[Route]:
        """Return the routes through the receiver's forwarders, or through this worker's if the receiver is a client."""
        if forwarder_map is not None and forwarder_map is not self._forwarder_map:
            self._forwarder_map = forwarder_map
            if isinstance(self.destination, int):
                self.slot, self.incarnation = forwarder_map.own_slot, self.destination
            else:
                self.slot = forwarder_map.find_live_slot(self.destination, self.slot)
                self.incarnation = 0 if self.slot is None else forwarder_map.epoch.incarnations.item(self.slot)
            known = {route.forwarder: route for route in self._detours}
            addresses = [] if self.slot is None else forwarder_map.list_forwarders(self.slot)
            self._detours = [known.get(address) or Route(address) for address in addresses]
        return self._detours

    def estimate_round_trip(self, route: Route) -> float:
        if route.samples or not self.direct_route.samples:
            return route.round_trip
        return max(2 * self.direct_route.round_trip, MIN_DETOUR_ROUND_TRIP)

    def add_frame(self, frame: Frame) -> None:
        if replaced := self.frames.get(frame.key):
            self.remove_frame(replaced)
        self.frames[frame.key] = frame
        self.unacknowledged_bytes += frame.byte_count
        self.queue.append(frame)

    def remove_frame(self, frame: Frame) -> bool:
        """Return False if `frame` is already acknowledged, replaced or expired."""
        if self.frames.get(frame.key) is not frame:
            return False
        del self.frames[frame.key]
        self.unacknowledged_bytes -= frame.byte_count
        return True

    def select_pending(self, frames: list[Frame], now: float) -> list[Frame]:
        """Remove those of `frames` that have expired, and return those that still need an acknowledgement."""
        for frame in frames:
            if now > frame.expiry:
                self.remove_frame(frame)
        return [frame for frame in frames if self.frames.get(frame.key) is frame]

    def measure_delay(self, sent_at: float, now: float) -> float:
        """Omit the time in which a client was transferring: its own uplink may be the bottleneck."""
        return now - max(sent_at, self.progress_time)

    def collect_delay(self, now: float) -> float:
        """Return the longest time for which a frame has been unacknowledged since the last call."""
        oldest_time = next(iter(self.frames.values())).sent_at if self.frames else now
        delay, self.longest_delay = max(self.longest_delay, self.measure_delay(oldest_time, now)), 0.0
        return delay

    def is_detoured(self, now: float) -> bool:
        is_cut = now >= self.direct_failure_start + MIN_REPORTED_DETOUR
        return is_cut and any(route.samples and not route.has_failed for route in self._detours)

    def is_repair_expected(self, frame: Frame, now: float) -> bool:
        """Whether the direct route has failed so recently that an epoch may be about to remove the receiver."""
        start_time = self.direct_failure_start
        return 0 <= now - start_time < REPAIR_SHARE * min(frame.expiry - start_time, 1.0)

    def record_failure(self, route: Route, now: float, is_close: bool = False) -> None:
        route.failed_at = now
        if route is self.direct_route and now < self.direct_failure_start:
            self.direct_failure_start, self.was_closed = now, is_close

    def record_success(self, route: Route) -> None:
        route.failed_at, self.probe_interval, self.next_probe_time = -math.inf, 0.0, -math.inf
        if route is self.direct_route:
            self.direct_failure_start = math.inf
