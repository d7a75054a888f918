"""The sending end of cumulative acknowledgements. Performs no I/O and reads no clock.

A link is ordered, so the answer to one `AcknowledgementRequest` confirms every earlier frame on it. A request follows a
frame only once per interval, and never while another is unanswered. So a slow receiver causes no additional traffic.
"""

import math
from collections import deque

from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.messages import AcknowledgementRequest, Message

ROUND_TRIP_GAIN = 0.125  # the weight of a new sample


class SendLog:
    """The unconfirmed frames for one destination. All times are monotonic."""

    def __init__(self) -> None:
        self.round_trip = 0.0  # smoothed
        self.timeout_time = math.inf  # after which the unanswered request suggests a cut link
        self._frames: deque[tuple[int, float, Message]] = deque()  # with the sequence and the expiry of each
        self._sequence = 0
        self._requested_sequence = 0
        self._request_time = -math.inf

    @property
    def is_confirmed(self) -> bool:
        """Whether every frame that had not expired at the last call is acknowledged."""
        return not self._frames

    def add_frame(self, frame: Message, expiry: float, now: float) -> None:
        while self._frames and self._frames[0][1] <= now:
            self._frames.popleft()
        self._sequence += 1
        self._frames.append((self._sequence, expiry, frame))

    def create_request(
        self, schedule: WindowSchedule, now: float, is_urgent: bool = False
    ) -> AcknowledgementRequest | None:
        """Return the request to send after the added frames, if one is due. `is_urgent` ignores the interval."""
        is_due = is_urgent or now >= self._request_time + schedule.acknowledgement_interval
        if not (is_due and self._frames) or self.timeout_time < math.inf:
            return None
        self._requested_sequence, self._request_time = self._sequence, now
        self.timeout_time = now + schedule.acknowledgement_timeout
        return AcknowledgementRequest(self._sequence)

    def record_acknowledgement(self, sequence: int, now: float) -> None:
        if sequence == self._requested_sequence and self.timeout_time < math.inf:
            gain = ROUND_TRIP_GAIN if self.round_trip else 1.0
            self.round_trip += gain * (now - self._request_time - self.round_trip)
            self.timeout_time = math.inf
            while self._frames and self._frames[0][0] <= sequence:
                self._frames.popleft()

    def restart_link(self, now: float) -> list[Message]:
        """Return the frames to send again on a new link or route. Those that are due are dropped."""
        self._frames = deque(item for item in self._frames if item[1] > now)
        self._sequence += 1  # so that an answer on the previous route confirms nothing
        self._request_time, self.timeout_time = -math.inf, math.inf
        return [frame for _, _, frame in self._frames]
