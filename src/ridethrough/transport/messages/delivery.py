"""Messages of the reliable delivery between data-plane nodes, and its reports to the placers."""

from typing import Literal

from ridethrough.transport.messages.base import DeliveryMessage, Message
from ridethrough.transport.messages.connection import Proof

ACTIVATION_PERIOD = 0.6  # seconds after an epoch change in which workers connect, replay and recompute
LINK_REPORT_INTERVAL = 0.5  # seconds


class Attach(DeliveryMessage, frozen=True):
    """The first message on a data link. The server forwards the envelopes for `incarnation` to this link."""

    incarnation: int


class AcknowledgementRequest(DeliveryMessage, frozen=True):
    """Its answer confirms every earlier data message on the same link, or in the same envelope."""

    sequence: int
    round_trip: float = 0.0  # of this link, in seconds, if the sender is a worker and has a stable measurement


class Acknowledgement(DeliveryMessage, frozen=True):
    sequence: int


class Envelope(DeliveryMessage, frozen=True):
    """Frames for the incarnation `receiver`. A forwarder passes it on unchanged."""

    receiver: int
    payload: bytes
    proof: Proof


class LinkReport(Message, frozen=True):
    """From a worker or a client to every placer, while any of its data links is rerouted or late."""

    peer_count: int  # of the workers to which it sends
    rerouted: tuple[int, ...]  # the incarnations that it reaches only through a forwarder
    delays: dict[int, float]  # by incarnation: the longest wait in seconds for an acknowledgement by any route
    client_kind: Literal["producer", "subscriber"] = "producer"  # ignored in a worker's report


class WorkerLinkReport(LinkReport, frozen=True):
    """A worker's token may send only this type, so that further connections do not count as further witnesses."""
