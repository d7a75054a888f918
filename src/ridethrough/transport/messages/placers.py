"""Messages between placers."""

import msgspec

from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.placers import StoreReport
from ridethrough.transport.messages.base import Message


class Votes(msgspec.Struct, frozen=True, array_like=True):
    """Where a placer's observations differ from its epoch, as incarnations."""

    failed: frozenset[int] = frozenset()
    joined: frozenset[int] = frozenset()
    late: frozenset[int] = frozenset()  # have recently answered a probe late
    slow: frozenset[int] = frozenset()  # keep doing so
    failed_gateways: frozenset[int] = frozenset()
    joined_gateways: frozenset[int] = frozenset()


class Diagnosis(Message, frozen=True):
    """From the leader to its peers, so that each of them can report it. The fields are those of `Status`."""

    withheld: tuple[str, ...]
    refused_workers: dict[str, str]


class PlacerHeartbeat(Message, frozen=True):
    index: int
    epoch: int
    term: int
    leader: int | None  # the sender itself, or a leader that it hears directly
    is_eligible: bool
    is_exposed: bool  # prefers not to lead: shares a domain with the main output, or cannot commit or admit
    is_store_leader: bool
    heard_placers: tuple[int, ...]
    votes: Votes | None  # None if unchanged
    store: StoreReport | None = None
    is_verified: bool = False  # as in `StoreEvidence`, like the next
    min_number: int = 0
    member_placers: tuple[int, ...] = ()
    configured_placers: tuple[int, ...] = ()  # in the sender's file
    cluster: str | None = None  # that hosts the sender
    can_repair: bool = False  # it has heard the workers, and reaches the store
    gateway_reports: tuple[GatewayMember, ...] = ()  # that its epoch lacks; the leader may not hear those gateways
