"""The interface between a sans-I/O core and whatever drives it: real sockets or a simulator."""

from typing import NamedTuple, Protocol

from ridethrough.model.config import Role
from ridethrough.transport.messages import Message, Proof

CONNECT_TIMEOUT = 2.5  # seconds after which `Network.connect` reports an unreachable peer


class Instant(NamedTuple):
    monotonic: float  # seconds; for timeouts
    wall: float  # Unix seconds; for window deadlines

    def find_next_multiple(self, interval: float, offset: float = 0.0) -> float:
        """Return the monotonic time at which the wall clock next reaches `offset` plus a multiple of `interval`.

        Senders that use it wake their receiver once rather than once each.
        """
        return self.monotonic + interval - (self.wall - offset + 0.001) % interval + 0.001


class ProtocolError(Exception):
    """A peer sent a malformed message. The driver closes that peer's link."""


class NodeFailure(Exception):
    """A node's state is inconsistent. The driver stops it, so that its process exits and is restarted."""


class Link(Protocol):
    """An ordered, bidirectional connection. Neither method blocks, raises or calls back into the node."""

    def send(self, message: Message) -> None:
        """Queue `message`. Messages are lost only if the link closes."""

    def close(self) -> None:
        """Close after the queued messages. Only the remote node receives `handle_close`."""


class MeteredLink(Protocol):
    """A link that can tell a cut from a lack of bandwidth and from a busy receiver."""

    def measure_progress_age(self) -> float | None:
        """Return the seconds since the peer's host acknowledged a packet, or None if it has received all output."""


class Signer(Protocol):
    """Authenticates payloads that pass through another node."""

    placer_addresses: set[str]  # the only ones that receive this node's token

    incarnation: int

    def sign_payload(self, audience: str, payload: bytes) -> Proof: ...

    def verify_proof(self, proof: Proof, audience: str, payload: bytes) -> tuple[frozenset[Role], int]:
        """Return the signer's roles and incarnation, or raise `ProtocolError`. A client learns no roles."""

    def verify_client(self, proof: Proof, audience: str, payload: bytes) -> tuple[frozenset[Role], int]:
        """Like `verify_proof`, for a gateway: the roles are those that the placers give the signer's token."""


class Network(Protocol):
    @property
    def keychain(self) -> Signer: ...

    def connect(self, address: str) -> Link:
        """Start connecting. The link accepts messages at once; a failure is reported through `handle_close`."""


class Node(Protocol):
    """A deterministic state machine that performs no I/O and reads no clock."""

    def handle_message(self, link: Link, message: Message, now: Instant) -> None: ...

    def handle_close(self, link: Link, now: Instant) -> None: ...

    def advance(self, now: Instant) -> float:
        """Do the pending work and return the monotonic time of the next timer.

        The driver calls this at the start, after each group of events, and when that time is reached.
        """
