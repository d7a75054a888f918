"""Transmits frames until they are acknowledged, replaced or expired.

- A frame takes the direct route unless that has failed, and otherwise the first detour that has not.
- After a timeout it takes the next two routes at once, because the first of them may be cut or lossy too.
- A route fails when a transmission on it times out, and recovers with any acknowledgement that it carries.
- A link that is moving bytes does not time out, if copies would probably only take its bandwidth.
- While every route has failed, frames wait, and empty transmissions probe the routes in rotation.
- Most failures are of the receiver itself, and work for it would delay its repair. So at first no further forwarder is
  connected, and no detour is taken if the link was closed.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ridethrough.transport.delivery.congestion import PROGRESS_CHECK_INTERVAL, CongestionDetector
from ridethrough.transport.delivery.envelope import create_envelope
from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.delivery.limits import MAX_CLIENT_MARGIN, MAX_WORKER_MARGIN, DuplicateBudget, TimeoutMargin
from ridethrough.transport.delivery.links import DataLinks
from ridethrough.transport.delivery.peer import Destination, Frame, Peer, Route
from ridethrough.transport.messages import AcknowledgementRequest, Message
from ridethrough.transport.node import Link, Signer

FRAME_OVERHEAD_BYTES = 2000  # the budget's equivalent of the CPU time of a small forwarded frame
MAX_TRANSMISSION_BYTES = 1 << 20  # unless it is a single frame
MIN_BYTES_PER_SECOND = 5e6  # that a timeout allows for
STALL_THRESHOLD = 0.01  # seconds; a timer that is later shows that the sender itself was busy
MAX_TRANSFER_SECONDS = 10.0  # of a transmission without open frames, whose timeout would only mark its route as failed
# A smaller backlog that expires sooner may be due to lost packets, so it takes more evidence of congestion.
MIN_BULK_BYTES, MIN_BULK_LIFETIME = 64 << 10, 1.0
MIN_PROBE_INTERVAL = 0.05
MAX_PROBE_INTERVAL = 0.5
LATE_ACKNOWLEDGEMENT_TIMEOUT = 3.0  # seconds for which a transmission is remembered after its timeout


@dataclass(slots=True, eq=False)
class _Transmission:
    peer: Peer
    route: Route
    link: Link
    frames: list[Frame]
    sent_at: float
    is_copy: bool
    is_extended: bool = False
    is_postponed: bool = False  # its timeout, by congestion
    has_timed_out: bool = False


class FrameSender:
    """`on_acknowledged(frame, now)` is called once for each frame that its receiver acknowledges.

    `count_backlogs` is as in `CongestionDetector`.
    """

    def __init__(
        self,
        signer: Signer,
        links: DataLinks,
        on_acknowledged: Callable[[Frame, float], None] | None,
        count_backlogs: Callable[[], tuple[int, int]],
    ) -> None:
        self.forwarder_map: ForwarderMap | None = None
        self.duplicate_count = 0
        self._signer = signer
        self._links = links
        self._on_acknowledged = on_acknowledged
        self._congestion = CongestionDetector(self._list_transfers, count_backlogs)
        self._margins = {
            str: TimeoutMargin(MAX_WORKER_MARGIN),
            int: TimeoutMargin(MAX_CLIENT_MARGIN),
        }  # by `Destination`
        self._budget = DuplicateBudget()
        self._sequences = itertools.count(1)
        self._transmissions: dict[int, _Transmission] = {}  # unacknowledged, by sequence
        self._timeouts: list[tuple[float, int]] = []  # a heap of times and sequences
        self._ready_peers: dict[Peer, None] = {}
        self._waiting_peers: dict[Peer, None] = {}  # whose queue is retried at `_retry_time`
        self._retry_time = math.inf
        self._transfer_check_time, self._is_transferring = -math.inf, False

    def schedule_peer(self, peer: Peer) -> None:
        """Transmit the queue of `peer` in the next call of `advance`."""
        self._ready_peers[peer] = None

    def send_probe(self, peer: Peer, now: float) -> None:
        self._transmit_frames(peer, peer.direct_route, [], now)

    def record_acknowledgement(self, origin: Destination | None, sequence: int, now: float) -> None:
        transmission = self._transmissions.get(sequence)
        if transmission is None or origin not in (transmission.peer.destination, transmission.peer.incarnation):
            return
        del self._transmissions[sequence]
        peer, route, elapsed = transmission.peer, transmission.route, now - transmission.sent_at
        peer.record_success(route)
        if peer.queue:
            self.schedule_peer(peer)
        if frames := [frame for frame in transmission.frames if peer.remove_frame(frame)]:
            size = sum(frame.byte_count + FRAME_OVERHEAD_BYTES for frame in frames)
            margin = self._margins[type(peer.destination)]
            if transmission.is_copy:
                margin.record_useful_copy(now)
            elif transmission.has_timed_out:
                margin.record_late_original(size, elapsed - peer.estimate_round_trip(route), now)
            else:
                margin.record_timely_original(size, now)
            route.record_round_trip(elapsed)
        for frame in frames:
            peer.longest_delay = max(peer.longest_delay, peer.measure_delay(frame.sent_at, now))
            if self._on_acknowledged is not None:
                self._on_acknowledged(frame, now)

    def advance(self, now: float) -> float:
        timeouts = self._timeouts
        while timeouts and (timeouts[0][0] <= now or timeouts[0][1] not in self._transmissions):
            self._handle_timeout(*heapq.heappop(timeouts), now)
        if now >= self._retry_time:
            self._ready_peers |= self._waiting_peers
            self._waiting_peers, self._retry_time = {}, math.inf
        if self._ready_peers:
            peers, self._ready_peers = self._ready_peers, {}
            for peer in peers:
                self.transmit_queue(peer, now)
        return min(timeouts[0][0], self._retry_time) if timeouts else self._retry_time

    def transmit_queue(self, peer: Peer, now: float) -> None:
        frames, peer.queue = peer.select_pending(peer.queue, now), []
        if not frames:
            return
        routes = self._iterate_routes(peer, frames[0], now)
        route = next(routes, None)
        if route is None or route.has_failed:
            peer.queue = frames
            if route is not None and now >= peer.next_probe_time:
                peer.probe_interval = min(max(1.5 * peer.probe_interval, MIN_PROBE_INTERVAL), MAX_PROBE_INTERVAL)
                peer.next_probe_time = now + peer.probe_interval
                self._transmit_frames(peer, route, [], now)
        else:
            resent = [frame for frame in frames if frame.is_sent]
            self._transmit_within_budget(peer, route, frames, now)
            resent = [frame for frame in resent if frame.in_flight_count]  # without those that exceed the budget
            if resent and (second_route := next(routes, None)) and not second_route.has_failed:
                self._transmit_within_budget(peer, second_route, resent, now)
            if route.forwarder is not None and now >= peer.direct_route.used_at + MAX_PROBE_INTERVAL:
                self.send_probe(peer, now)
        if peer.queue:
            self._waiting_peers[peer] = None
            self._retry_time = min(self._retry_time, max(peer.next_probe_time, now + MIN_PROBE_INTERVAL))

    def _handle_timeout(self, due_time: float, sequence: int, now: float) -> None:
        transmission = self._transmissions.get(sequence)
        if transmission is None or transmission.has_timed_out:
            self._transmissions.pop(sequence, None)
        elif now - due_time > STALL_THRESHOLD and not transmission.is_extended:
            transmission.is_extended = True  # the frames may have left this process only now
            extension = min(now - due_time, due_time - transmission.sent_at) + transmission.route.round_trip
            heapq.heappush(self._timeouts, (now + extension, sequence))
        elif self._check_congestion(transmission, now):
            heapq.heappush(self._timeouts, (now + PROGRESS_CHECK_INTERVAL, sequence))
            if self.forwarder_map is not None and self.forwarder_map.own_slot is None:
                transmission.peer.progress_time = now
        else:
            transmission.has_timed_out, peer = True, transmission.peer
            heapq.heappush(self._timeouts, (now + LATE_ACKNOWLEDGEMENT_TIMEOUT, sequence))
            peer.record_failure(transmission.route, now)
            for frame in transmission.frames:
                frame.in_flight_count -= 1
            peer.queue += [frame for frame in transmission.frames if not frame.in_flight_count]
            self.schedule_peer(peer)

    def _check_congestion(self, transmission: _Transmission, now: float) -> bool:
        """Return whether the overdue `transmission` waits for bandwidth, on its own link or behind another one."""
        peer, link = transmission.peer, transmission.link
        if link is not self._links.get_link(transmission.route.forwarder or peer.destination):
            return False
        if now > transmission.sent_at + MAX_TRANSFER_SECONDS and not peer.select_pending(transmission.frames, now):
            return False
        lifetime = min((frame.expiry for frame in transmission.frames), default=now) - now
        is_bulk = peer.unacknowledged_bytes >= MIN_BULK_BYTES or lifetime > MIN_BULK_LIFETIME
        is_copy_needless = transmission.is_postponed or self._margins[type(peer.destination)].are_copies_needless(now)
        transmission.is_postponed = self._congestion.check_transfer(
            link, transmission.sent_at, is_bulk, is_copy_needless, now
        )
        return transmission.is_postponed

    def _list_transfers(self) -> Iterator[tuple[Link, float]]:
        return ((item.link, item.sent_at) for item in self._transmissions.values())

    def _iterate_routes(self, peer: Peer, frame: Frame, now: float) -> Iterator[Route]:
        """Yield the routes that have a link: first those that have not failed, then the longest unused."""
        routes = [peer.direct_route]
        if not peer.direct_route.has_failed and self._links.get_link(peer.destination) is not None:
            yield routes.pop()
        detours = peer.list_detours(self.forwarder_map)
        if self.forwarder_map is not None and peer.is_repair_expected(frame, now):
            detours = [] if peer.was_closed else detours[: self.forwarder_map.prepared_count]
        for route in sorted([*routes, *detours], key=_get_route_rank):
            if route.forwarder is not None and self._links.get_link(route.forwarder) is None:  # an open one stays spare
                self._links.pool.add_address(route.forwarder, now)
            if self._links.get_link(route.forwarder or peer.destination) is not None:
                yield route

    def _transmit_within_budget(self, peer: Peer, route: Route, frames: list[Frame], now: float) -> None:
        direct_link = self._links.get_link(peer.destination) if route.forwarder is None else None
        group: list[Frame] = []
        group_bytes = 0
        for frame in frames:
            size = frame.byte_count + FRAME_OVERHEAD_BYTES
            if not frame.is_sent:
                self._budget.record_original(size, now)
            elif direct_link is None and not self._budget.admit_duplicate(size, now, frame.in_flight_count > 0):
                if not frame.in_flight_count:
                    peer.queue.append(frame)
                continue
            if group and group_bytes + size > MAX_TRANSMISSION_BYTES:
                self._transmit_frames(peer, route, group, now)
                group, group_bytes = [], 0
            group.append(frame)
            group_bytes += size
        if group:
            self._transmit_frames(peer, route, group, now)

    def _transmit_frames(self, peer: Peer, route: Route, frames: list[Frame], now: float) -> None:
        link = self._links.get_link(route.forwarder or peer.destination)
        if link is None:
            return
        request, copy_count = AcknowledgementRequest(next(self._sequences)), 0
        messages: list[Message] = []
        for frame in frames:
            frame.in_flight_count += 1
            if frame.direct_link is not link:
                messages.append(frame.message)
                copy_count += frame.is_sent
                frame.is_sent = True
                if route.forwarder is None:
                    frame.direct_link = link
        messages.append(request)
        for message in [create_envelope(self._signer, peer.incarnation, messages)] if route.forwarder else messages:
            link.send(message)
        route.used_at = now
        self.duplicate_count += copy_count
        self._transmissions[request.sequence] = _Transmission(peer, route, link, frames, now, copy_count > 0)
        timeout = peer.estimate_round_trip(route) + self._margins[type(peer.destination)].get_seconds(now)
        timeout += peer.unacknowledged_bytes / MIN_BYTES_PER_SECOND
        heapq.heappush(self._timeouts, (now + timeout, request.sequence))


def _get_route_rank(route: Route) -> float:
    return max(route.failed_at, route.used_at) if route.has_failed else -math.inf
