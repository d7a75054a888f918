"""The unanswered acknowledgement requests of one sender, and their timeouts. Reads no clock."""

import itertools

from ridethrough.model.window_schedule import ROUTE_MARGIN, WindowSchedule
from ridethrough.transport.delivery.peer import AlternateRoute, Destination, Frame, Peer, Request, RoundTrip

MIN_BYTES_PER_SECOND = 5e6  # that a timeout allows for


class RequestTable:
    def __init__(self, schedule: WindowSchedule) -> None:
        self.schedule = schedule
        self.allows_for_handshakes = True  # in the timeout of a link's first request
        self._requests: dict[int, Request] = {}  # by sequence
        self._sequences = itertools.count(1)

    def add_request(
        self, peer: Peer, frames: list[Frame], now: float, routes: tuple[AlternateRoute, ...] = ()
    ) -> Request:
        schedule, measured = self.schedule, routes[0].round_trip if routes else peer.round_trip
        if measured.samples:
            round_trip = measured.median
        elif routes:  # of two links
            round_trip = max(2 * max(peer.round_trip.median, schedule.round_trip), schedule.short_wait / 2)
        else:  # TCP and TLS take two further round trips
            round_trip = (3 * schedule.round_trip + schedule.short_wait) * self.allows_for_handshakes
        timeout = round_trip + ROUTE_MARGIN + peer.unacknowledged_bytes / MIN_BYTES_PER_SECOND
        request = Request(peer, next(self._sequences), frames, now, now + timeout, routes)
        self._requests[request.sequence] = request
        if peer.frames:
            peer.waiting_since = min(peer.waiting_since, now)
        return request

    def take_request(self, sequence: int, origin: Destination | None) -> Request | None:
        """Only the final receiver's answer counts."""
        request = self._requests.get(sequence)
        if request is None or origin not in (request.peer.destination, request.peer.incarnation):
            return None
        return self._requests.pop(sequence)

    def remove_request(self, request: Request) -> None:
        self._requests.pop(request.sequence, None)

    def record_round_trip(self, round_trip: RoundTrip, request: Request, now: float) -> None:
        """An answer that a cut or a pause has held says nothing about the route, so it is no sample."""
        if (seconds := now - request.sent_at) < self.schedule.release_delay + self.schedule.round_trip:
            round_trip.record_sample(seconds)
