"""Messages that synchronize fleet time."""

from ridethrough.transport.messages.base import Message

Bounds = tuple[float, float]  # the least and the greatest possible value


class TimeRequest(Message, frozen=True):
    request_time: float  # on the sender's monotonic clock
    host_offset: Bounds | None  # the sender's wall clock minus the placer's monotonic clock


class TimeReply(Message, frozen=True):
    request_time: float | None  # None if the placer announces a change of `fleet_offset`
    placer_time: float  # on its monotonic clock
    fleet_offset: Bounds | None  # fleet time minus that clock, if the placer knows it
