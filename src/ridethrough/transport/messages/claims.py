"""Messages that claim, fence and release sources."""

from typing import Annotated

import msgspec
from pyroaring import BitMap

from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.epoch.owners import Fence, InputKey
from ridethrough.transport.messages.base import DataMessage, Message

OwnerId = Annotated[int, msgspec.Meta(gt=0)]


class Claim(Message, frozen=True):
    """From an owner to every placer, until an epoch grants it. Without sources, it only registers the owner."""

    owner: OwnerId
    pipeline: str
    catalog_digest: bytes
    generation: int  # of the sender's `Ownership`; if that is outdated, the claim takes no source from another owner
    input: InputKey
    sources: BitMap
    max_lead_ms: Annotated[int, msgspec.Meta(ge=0, le=MAX_LEAD_MS)] = 0
    # Those of `sources` that each connector shard carries, by its ID.
    shards: dict[int, BitMap] = msgspec.field(default_factory=dict)
    # Of a producer with an `id`, whose `owner` other processes may use too. `age` is in seconds, as of a registration.
    incarnation: int = 0
    age: float = 0.0


class OwnerConflict(Message, frozen=True):
    """From any placer to a producer with an `id`: an older process is registered with the same `owner`."""


class ClaimAcknowledgement(Message, frozen=True):
    """The leader's answer to a registration or a `Release`. It grants nothing after `epoch` without a fence request."""

    epoch: int
    is_release: bool = False


class ClaimRefusal(Message, frozen=True):
    catalog_digest: bytes
    input: InputKey
    sources: BitMap
    reason: str


class Release(Message, frozen=True):
    """A closing owner gives up all of its sources. With `keeps_sources`, each placer repeats it to the successor."""

    owner: OwnerId
    pipeline: str
    catalog_digest: bytes
    fences: tuple[Fence, ...]
    keeps_sources: bool = False  # for the next process with the same `owner`


class FenceRequest(Message, frozen=True):
    """From the leader to the pipeline's other registered owners, before it grants `sources` to a claimant."""

    sequence: int
    catalog_digest: bytes
    generation: int  # the receiver accepts no reading of `sources` until its `Ownership` has another one
    input: InputKey
    sources: BitMap


class FenceReply(Message, frozen=True):
    sequence: int
    retained: BitMap  # sources that have readings of another input in an open window, so the claim is refused
    fences: tuple[Fence, ...]


class LeaseRequest(Message, frozen=True):
    """From a gateway to a placer, which answers with its epoch and a `Pong`."""

    owner: OwnerId
    epoch: int  # the latest that the gateway has
    relay_addresses: Annotated[tuple[str, ...], msgspec.Meta(max_length=8)]  # most of them can renew the lease too


class LeafFenceRequest(DataMessage, frozen=True):
    """From an owner whose predecessor has not answered, to a leaf's worker. It answers once it has `epoch`."""

    epoch: int
    schema_digest: bytes
    sources: BitMap


class LeafFenceReply(DataMessage, frozen=True):
    epoch: int  # of the request
    schema_digest: bytes
    sources: BitMap  # of the request
    fences: tuple[Fence, ...]  # the windows for which the worker has counted an earlier owner's copy
