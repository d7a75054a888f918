"""Sends frames on each peer's direct link, and has them confirmed cumulatively. Performs no I/O and reads no clock.

- A link is ordered, so the answer to one `AcknowledgementRequest` confirms every earlier frame on it.
- A request follows the frames of one event, at a limited rate, and never while another one is unanswered.
- With short windows, each frame also checks that TCP has delivered the previous ones, so requests can be rare.
- That check, an unanswered request or a closed link starts an *outage*, in which `Rerouter` copies the frames. An
  answer on the link ends it.
- Once a link is so late that it delivers only expired frames, further ones wait in the sender and expire there. So a
  slow receiver gets less work.
"""

import math
from collections.abc import Callable
from typing import cast

from ridethrough.model.window_schedule import ROUTE_MARGIN
from ridethrough.transport.delivery.budget import BYTES_PER_UNIT
from ridethrough.transport.delivery.links import DataLinks
from ridethrough.transport.delivery.peer import Destination, Frame, Peer, Request
from ridethrough.transport.delivery.requests import RequestTable
from ridethrough.transport.delivery.rerouter import REPAIR_DELAY, Rerouter
from ridethrough.transport.messages import AcknowledgementRequest
from ridethrough.transport.node import Link, MeteredLink

REQUEST_BURST = 3  # so that each of a long window's few frames has its own request
MAX_UNREQUESTED_BYTES = 256 << 10  # beside which a request costs little; senders limit their unconfirmed bytes
# After a useful copy, this many requests have no rate limit, as further losses are likely. They last a worker a minute.
LOSSY_REQUEST_COUNT = 1200
MAX_STARVATION = 2.0  # seconds for which a link may wait behind others on a full uplink; TCP repeats a SYN after 1 s
SATURATION_HOLD_FACTOR, MAX_SATURATION_HOLD = 5, 3.0  # times the overdue transfer, and seconds; see journal/bugs/H45


class FrameSender:
    """`on_acknowledged(frame, now)` is called once for each frame that its receiver confirms."""

    def __init__(
        self,
        links: DataLinks,
        requests: RequestTable,
        rerouter: Rerouter,
        on_acknowledged: Callable[[Frame, float], None] | None,
    ) -> None:
        self.ready_peers: dict[Peer, None] = {}  # that the next call of `advance` serves
        self._links = links
        self._requests = requests
        self._rerouter = rerouter
        self._on_acknowledged = on_acknowledged
        self._due_times: dict[Peer, float] = {}
        self._next_time = math.inf
        self._waiting_count = 0  # of the peers with an unanswered request on their direct link
        self._unlimited_request_count = 0
        self._saturated_until = -math.inf

    def remove_peer(self, peer: Peer) -> None:
        self._clear_request(peer)
        self._due_times.pop(peer, None)
        self.ready_peers.pop(peer, None)

    def record_acknowledgement(
        self, origin: Destination | None, forwarder: Destination | None, sequence: int, now: float
    ) -> None:
        if (request := self._requests.take_request(sequence, origin)) is None:
            return
        peer = request.peer
        if not request.routes:
            self._clear_request(peer)
            peer.outage = None
            if not request.frames or request.frames[-1].is_pending:  # unless a copy was faster, as after a loss
                self._requests.record_round_trip(peer.round_trip, request, now)
        elif self._rerouter.record_answer(request, forwarder, now) and peer.round_trip.samples:  # else it is opening
            self._unlimited_request_count = LOSSY_REQUEST_COUNT
        peer.record_answer(now)
        self.ready_peers[peer] = None
        for frame in request.frames:
            if frame.is_pending:
                peer.finish_frame(frame)
                if self._on_acknowledged is not None:
                    self._on_acknowledged(frame, now)

    def advance(self, now: float) -> float:
        if now >= self._next_time:
            self.ready_peers |= {peer: None for peer, time in self._due_times.items() if time <= now}
        elif not self.ready_peers:
            return self._next_time
        peers, self.ready_peers = self.ready_peers, {}
        for peer in peers:
            self._due_times[peer] = self._serve_peer(peer, now)
        self._next_time = min(self._due_times.values(), default=math.inf)
        return self._next_time

    def _serve_peer(self, peer: Peer, now: float) -> float:
        """Do all that is due for `peer`, and return the time of the next call."""
        if (link := self._links.get_link(peer.destination)) is not peer.link or link is None:
            self._replace_link(peer, link, now)
        elif peer.request is not None and now >= peer.request.timeout_time:
            self._handle_timeout(peer.request, now)
        elif peer.unsent and peer.unrequested and peer.request is None and peer.meter and peer.outage is None:
            self._check_delivery(peer, link, peer.meter, now)
        outage, due_time = peer.outage, math.inf
        if link is not None:
            if peer.unsent and (outage is None or now < outage.blocking_time):
                for frame in peer.select_sendable(peer.unsent, now):
                    link.send(frame.message)
                    peer.unrequested.append(frame)
                    peer.unrequested_bytes += frame.byte_count
                peer.unsent.clear()
                peer.used_at, peer.write_time = now, min(peer.write_time, now)
            if peer.request is None and (peer.unrequested or outage is not None):
                due_time = self._find_request_time(peer, now)
                if due_time <= now:
                    due_time = self._send_request(peer, link, now).timeout_time
            elif peer.request is not None:
                due_time = peer.request.timeout_time
        return due_time if outage is None else min(due_time, self._rerouter.serve_outage(peer, outage, now))

    def _check_delivery(self, peer: Peer, link: Link, meter: MeteredLink, now: float) -> None:
        """If the link has stalled since its earlier frames, treat them as if their request had timed out."""
        timeout = peer.round_trip.median + ROUTE_MARGIN
        if now > peer.write_time + timeout:
            if (age := meter.measure_progress_age()) is None:
                peer.write_time = math.inf
            elif age > timeout:
                request = self._send_request(peer, link, now)
                self._handle_timeout(request, now)

    def _find_request_time(self, peer: Peer, now: float) -> float:
        is_urgent = peer.request_time == -math.inf or peer.unrequested_bytes >= MAX_UNREQUESTED_BYTES
        if is_urgent or peer.outage is not None or self._unlimited_request_count > 0:
            return now
        if hold := self._requests.schedule.request_hold:  # it follows a frame, unless the frames have ended
            return now if peer.request_time <= now == peer.used_at else peer.used_at + hold
        return peer.request_time

    def _send_request(self, peer: Peer, link: Link, now: float) -> Request:
        schedule = self._requests.schedule
        interval = schedule.acknowledgement_interval if peer.meter is None else schedule.max_acknowledgement_interval
        peer.request_time = min(max(peer.request_time, now - (REQUEST_BURST - 1) * interval), now) + interval
        request = peer.request = self._requests.add_request(peer, peer.unrequested, now)
        peer.unrequested, peer.unrequested_bytes, peer.write_time = [], 0, math.inf
        self._waiting_count += 1
        self._unlimited_request_count -= 1
        is_shared = peer.round_trip.is_stable and type(peer.destination) is str and not self._rerouter.is_client
        link.send(AcknowledgementRequest(request.sequence, peer.round_trip.minimum if is_shared else 0.0))
        return request

    def _clear_request(self, peer: Peer) -> None:
        if peer.request is not None:
            self._requests.remove_request(peer.request)
            peer.request = None
            self._waiting_count -= 1

    def _replace_link(self, peer: Peer, link: Link | None, now: float) -> None:
        """A close usually means a crash. So the next link gets frames only once it has answered a request."""
        was_connected = peer.link is not None
        if link is not peer.link:
            self._clear_request(peer)
            peer.link, peer.unsent, peer.unrequested, peer.unrequested_bytes = link, list(peer.frames.values()), [], 0
            peer.meter = cast(MeteredLink, link) if hasattr(link, "measure_progress_age") else None
        if link is None:
            if peer.outage is None:
                peer.start_outage(now, -math.inf, now + REPAIR_DELAY, is_probing=was_connected)
            else:
                peer.outage.blocking_time = -math.inf
            if peer.frames:
                peer.waiting_since = min(peer.waiting_since, now)

    def _handle_timeout(self, request: Request, now: float) -> None:
        peer, request.timeout_time = request.peer, math.inf
        if peer.outage is not None:
            return
        age = math.inf if peer.meter is None else peer.meter.measure_progress_age()
        if age is not None and self._check_saturation(request, age, now):
            request.timeout_time = now + self._requests.schedule.short_wait
            if self._rerouter.is_client:  # its own uplink may be the bottleneck, so this is no delay of the receiver
                peer.waiting_since = now
            return
        is_delivered = age is None  # to a host whose process is busy or paused, so that a copy cannot help
        blocking_time = request.frames[-1].expiry if request.frames else now
        peer.start_outage(now, blocking_time, now + REPAIR_DELAY, is_probing=is_delivered)

    def _check_saturation(self, request: Request, age: float, now: float) -> bool:
        """Return whether the sender's uplink is full, so that copies would only take the originals' bandwidth.

        The evidence is an overdue link that is still moving bytes while most peers wait. It outlasts that transfer,
        because a full queue can stall every link at once.
        """
        peer, elapsed = request.peer, now - request.sent_at
        # One small and urgent transfer is more probably late by a lost packet.
        is_urgent = min((frame.expiry for frame in request.frames), default=now) < now + MAX_STARVATION
        is_bulk = self._waiting_count > 1 or peer.unacknowledged_bytes >= BYTES_PER_UNIT or not is_urgent
        if age < elapsed and is_bulk and 2 * self._waiting_count > self._rerouter.budget.peer_count:
            hold = min(SATURATION_HOLD_FACTOR * (elapsed - age), MAX_SATURATION_HOLD)
            self._saturated_until = max(self._saturated_until, now - age + hold)
        return now < self._saturated_until and min(elapsed, age) < MAX_STARVATION
