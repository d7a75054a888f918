"""What a sender knows about one receiver: its unconfirmed frames and the routes to it. All times are monotonic."""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.messages import DataMessage
from ridethrough.transport.node import Link, MeteredLink

SAMPLE_COUNT = 5  # of a median, which two retransmissions by TCP do not raise
MINIMUM_GAIN = 1 / 64  # so that the minimum follows a longer path, but not a short overload

Destination = str | int  # a worker's address, or the incarnation of a client that has sent to this worker


@dataclass(slots=True, eq=False)
class Frame:
    destination: Destination
    message: DataMessage
    key: Hashable
    byte_count: int
    expiry: float
    is_pending: bool = True  # neither confirmed, replaced nor cancelled; an expired frame can still be confirmed


@dataclass(slots=True)
class RoundTrip:
    median: float = 0.0
    minimum: float = math.inf
    samples: tuple[float, ...] = ()  # the first one may include the link's handshakes

    @property
    def is_stable(self) -> bool:
        """A link opens when an epoch is activated, so its first samples include the wait for a core."""
        return len(self.samples) == SAMPLE_COUNT

    def record_sample(self, seconds: float) -> None:
        self.minimum = min(seconds, (1 - MINIMUM_GAIN) * self.minimum + MINIMUM_GAIN * seconds)
        samples = self.samples = (seconds, *self.samples[: SAMPLE_COUNT - 1])
        self.median = sorted(samples)[(len(samples) - 1) // 2]


@dataclass(slots=True, eq=False)
class AlternateRoute:
    forwarder: str
    round_trip: RoundTrip = field(default_factory=RoundTrip)
    used_at: float = -math.inf
    failed_at: float = -math.inf  # of its last timeout, unless a useful answer has followed
    is_proven: bool = False  # its last envelope was answered while the direct link was not


@dataclass(slots=True, eq=False)
class Request:
    """An unanswered `AcknowledgementRequest`. `routes` is empty if it took the direct link."""

    peer: "Peer"
    sequence: int
    frames: list[Frame]
    sent_at: float
    timeout_time: float  # infinite once it has timed out
    routes: tuple[AlternateRoute, ...] = ()
    cost: float = 0.0  # that the budget was charged
    is_first_copy: bool = False  # of its outage


@dataclass(slots=True, eq=False)
class Outage:
    """The state of a peer from the timeout or close of its direct link until that link answers."""

    start_time: float
    blocking_time: float  # from which no frame is written to the direct link
    probe_time: float
    is_probing: bool  # whether the receiver itself is suspected, so that alternate routes carry only empty envelopes
    uncopied: list[Frame]  # that have no envelope in transit
    has_copy: bool = False  # whether an envelope has carried frames
    envelopes: list[Request] = field(default_factory=list)  # that have neither timed out nor been answered


@dataclass(slots=True, eq=False)
class Peer:
    destination: Destination
    incarnation: int = 0  # 0 while the epoch has no running worker at that address
    slot: int | None = None
    is_declared: bool = False  # whether `Endpoint.set_destinations` has ever named it
    frames: dict[Hashable, Frame] = field(default_factory=dict)  # pending, by key; expired ones are removed lazily
    unacknowledged_bytes: int = 0
    used_at: float = -math.inf  # of the last frame
    link: Link | None = None  # to which the next six fields refer
    meter: MeteredLink | None = None
    write_time: float = math.inf  # of the first frame that may still be in transit to the peer's host
    unsent: list[Frame] = field(default_factory=list)
    unrequested: list[Frame] = field(default_factory=list)  # written after the last request
    unrequested_bytes: int = 0
    request: Request | None = None
    request_time: float = -math.inf  # from which the rate limit permits the next request
    round_trip: RoundTrip = field(default_factory=RoundTrip)
    outage: Outage | None = None
    waiting_since: float = math.inf  # for an answer by any route
    longest_delay: float = 0.0  # until such an answer, since the last report
    _routes: list[AlternateRoute] = field(default_factory=list)
    _forwarder_map: ForwarderMap | None = None

    def list_routes(self, forwarder_map: ForwarderMap | None) -> list[AlternateRoute]:
        """Return the routes through the receiver's forwarders, or through this worker's if the receiver is a client."""
        if forwarder_map is not None and forwarder_map is not self._forwarder_map:
            self._forwarder_map = forwarder_map
            if isinstance(self.destination, int):
                self.slot, self.incarnation = forwarder_map.own_slot, self.destination
            else:
                self.slot = forwarder_map.find_live_slot(self.destination, self.slot)
                self.incarnation = 0 if self.slot is None else forwarder_map.epoch.incarnations.item(self.slot)
            known = {route.forwarder: route for route in self._routes}
            addresses = [] if self.slot is None else forwarder_map.list_forwarders(self.slot)
            self._routes = [known.get(address) or AlternateRoute(address) for address in addresses]
        return self._routes

    def add_frame(self, frame: Frame, now: float) -> None:
        if frame.key is None:
            frame.key = object()
        elif replaced := self.frames.get(frame.key):
            self.finish_frame(replaced)
        self.frames[frame.key], self.used_at = frame, now
        self.unacknowledged_bytes += frame.byte_count
        self.unsent.append(frame)
        if self.outage is not None:
            self.outage.uncopied.append(frame)

    def finish_frame(self, frame: Frame) -> None:
        frame.is_pending = False
        self._remove_frame(frame)

    def select_sendable(self, frames: list[Frame], now: float) -> list[Frame]:
        """Return those of `frames` that are pending and have not expired, and forget the expired ones."""
        sendable = []
        for frame in frames:
            if now > frame.expiry:
                self._remove_frame(frame)
            elif frame.is_pending:
                sendable.append(frame)
        return sendable

    def start_outage(self, now: float, blocking_time: float, probe_time: float, is_probing: bool) -> None:
        self.outage = Outage(now, blocking_time, probe_time, is_probing, list(self.frames.values()))
        for route in self._routes:
            route.is_proven &= not is_probing

    def record_answer(self, now: float) -> None:
        self.longest_delay, self.waiting_since = max(self.longest_delay, now - self.waiting_since), math.inf

    def _remove_frame(self, frame: Frame) -> None:
        if self.frames.get(frame.key) is frame:
            del self.frames[frame.key]
            self.unacknowledged_bytes -= frame.byte_count
