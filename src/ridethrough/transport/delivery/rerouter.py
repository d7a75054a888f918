"""Copies a peer's frames through forwarders during an outage of its direct link. Performs no I/O and reads no clock.

A forwarder may drop an envelope, so each has its own request, which confirms only that envelope's frames.

- A *proven* route carries every frame at once, outside the budget.
- Otherwise one envelope at a time takes two routes, because either may be cut too. The budget pays for that.
- If the receiver itself is suspected, or every route has failed, the envelopes are empty probes and the frames wait.
"""

import math
from collections import deque

from ridethrough.transport.delivery.budget import BYTES_PER_UNIT, RetryBudget
from ridethrough.transport.delivery.envelope import create_envelope
from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.delivery.links import DataLinks
from ridethrough.transport.delivery.peer import AlternateRoute, Destination, Frame, Outage, Peer, Request
from ridethrough.transport.delivery.requests import RequestTable
from ridethrough.transport.messages import AcknowledgementRequest
from ridethrough.transport.node import Signer

# Seconds in which the placers remove a failed worker. Work for it meanwhile would only delay that repair. It is also
# the interval of the probes.
REPAIR_DELAY = 0.3
PROBE_RESERVE = 0.5  # the share of the budget that probes leave for copies
# The shares of the budget up to which needless envelopes are penalized. Probes thus delay only further probes, and
# copies delay those for a later cut by at most 2 s.
PROBE_PENALTY_LIMIT, COPY_PENALTY_LIMIT = 0.75, 1.5
MAX_ENVELOPE_BYTES = 1 << 20  # unless it has a single frame
LATE_ANSWER_TIMEOUT = 3.0  # seconds for which an envelope's request is remembered; a link is closed after as long


class Rerouter:
    def __init__(self, signer: Signer, links: DataLinks, requests: RequestTable) -> None:
        self.forwarder_map: ForwarderMap | None = None
        self.budget = RetryBudget()
        self.copy_count = 0
        self._signer = signer
        self._links = links
        self._requests = requests
        self._sent: deque[Request] = deque()

    @property
    def is_client(self) -> bool:
        return self.forwarder_map is not None and self.forwarder_map.own_slot is None

    def serve_outage(self, peer: Peer, outage: Outage, now: float) -> float:
        """Return the time of the next call."""
        for request in [request for request in outage.envelopes if now >= request.timeout_time]:
            outage.envelopes.remove(request)
            outage.uncopied[:0] = request.frames
            for route in request.routes:
                route.failed_at, route.is_proven = now, False
        is_probe_due = now >= outage.probe_time
        if is_probe_due:
            outage.probe_time = now + REPAIR_DELAY
            self._release_expired(peer, outage, now)
        if outage.uncopied:
            self._send_envelopes(peer, outage, is_probe_due, now)
        probe_time = outage.probe_time if peer.frames or peer.unsent else math.inf
        return min([probe_time, *(request.timeout_time for request in outage.envelopes)])

    def record_answer(self, request: Request, forwarder: Destination | None, now: float) -> bool:
        """Return whether the envelope was useful: its answer has overtaken that of the direct link."""
        outage = request.peer.outage
        is_useful = outage is not None and outage.start_time <= request.sent_at
        if outage is not None and request in outage.envelopes:
            outage.envelopes.remove(request)
        for route in request.routes:
            if route.forwarder == forwarder:
                route.failed_at, route.is_proven = -math.inf if is_useful else route.failed_at, is_useful
                self._requests.record_round_trip(route.round_trip, request, now)
        if outage is not None and is_useful:
            outage.is_probing = False
        if is_useful:
            self.budget.charge_cost(-request.cost, now)
        elif not request.frames:
            self.budget.charge_penalty(len(request.routes), PROBE_PENALTY_LIMIT, now)
        elif request.is_first_copy:  # all copies for a paused receiver are answered at once, and are one mistake
            self.budget.charge_penalty(len(request.routes), COPY_PENALTY_LIMIT, now)
        return is_useful

    def forget_requests(self, now: float) -> None:
        while self._sent and now > max(self._sent[0].sent_at, self._sent[0].timeout_time) + LATE_ANSWER_TIMEOUT:
            self._requests.remove_request(self._sent.popleft())

    def _release_expired(self, peer: Peer, outage: Outage, now: float) -> None:
        peer.select_sendable(list(peer.frames.values()), now)
        peer.unsent, outage.uncopied = (peer.select_sendable(item, now) for item in (peer.unsent, outage.uncopied))
        if peer.unsent and peer.link is not None and peer.request is not None and peer.request.sent_at < now:
            peer.link.send(AcknowledgementRequest(peer.request.sequence))  # in case the receiver dropped the first

    def _send_envelopes(self, peer: Peer, outage: Outage, is_probe_due: bool, now: float) -> None:
        if outage.is_probing and not is_probe_due:
            return
        routes = peer.list_routes(self.forwarder_map)
        if proven := self._connect_routes([route for route in routes if route.is_proven], 1, now):
            while frames := self._take_frames(peer, outage, now):
                self._send_envelope(peer, outage, frames, proven, 0.0, now)
            return
        if outage.envelopes or not self.budget.has_balance(now):
            return
        if self.forwarder_map is not None and now < outage.start_time + REPAIR_DELAY:
            routes = routes[: self.forwarder_map.prepared_count]  # a handshake costs as much as ten envelopes
        routes = sorted(routes, key=lambda route: route.failed_at)
        untried = [] if outage.is_probing else [route for route in routes if route.failed_at < outage.start_time]
        if selected := self._connect_routes(untried, 2, now):
            if frames := self._take_frames(peer, outage, now):
                cost = len(selected) * (1 + sum(frame.byte_count for frame in frames) / BYTES_PER_UNIT)
                self._send_envelope(peer, outage, frames, selected, cost, now)
        elif is_probe_due and self.budget.has_balance(now, PROBE_RESERVE):
            selected = self._connect_routes(routes, 2, now)
            if selected:
                self._send_envelope(peer, outage, [], selected, len(selected), now)

    def _connect_routes(self, routes: list[AlternateRoute], count: int, now: float) -> tuple[AlternateRoute, ...]:
        """Return the first `count` of `routes` whose link is open or opening."""
        selected: tuple[AlternateRoute, ...] = ()
        for route in routes:
            if len(selected) < count:
                if self._links.get_link(route.forwarder) is None:  # an open one stays spare
                    self._links.pool.add_address(route.forwarder, now)
                if self._links.get_link(route.forwarder) is not None:
                    selected += (route,)
        return selected

    @staticmethod
    def _take_frames(peer: Peer, outage: Outage, now: float) -> list[Frame]:
        frames, count, byte_count = peer.select_sendable(outage.uncopied, now), 0, 0
        for frame in frames:
            byte_count += frame.byte_count
            if count and byte_count > MAX_ENVELOPE_BYTES:
                break
            count += 1
        outage.uncopied = frames[count:]
        return frames[:count]

    def _send_envelope(
        self,
        peer: Peer,
        outage: Outage,
        frames: list[Frame],
        routes: tuple[AlternateRoute, ...],
        cost: float,
        now: float,
    ) -> None:
        self.forget_requests(now)
        request = self._requests.add_request(peer, frames, now, routes)
        request.cost, request.is_first_copy = cost, not outage.has_copy
        outage.has_copy |= bool(frames)
        self.budget.charge_cost(cost, now)
        self.copy_count += len(frames) * len(routes)
        self._sent.append(request)
        outage.envelopes.append(request)
        messages = [*(frame.message for frame in frames), AcknowledgementRequest(request.sequence)]
        envelope = create_envelope(self._signer, peer.incarnation, messages)
        for route in routes:
            route.used_at = now
            self._links.pool.send(route.forwarder, envelope)
