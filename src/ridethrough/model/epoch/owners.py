"""Who may count each source's readings in an epoch.

An *owner* is a producer or a gateway, identified by a positive integer: a gateway's incarnation, the digest of a
producer's `id`, or else the producer's incarnation. A source is in at most one group, and each of that group's owners
gets all of its readings. Sources are indices into the catalog of the pipeline's deployment in the same epoch.
"""

from enum import StrEnum
from typing import Annotated

import msgspec
from pyroaring import BitMap

from ridethrough.model.encoding import compute_digest


class InputKind(StrEnum):
    PRODUCER = "producer"
    HTTP = "http"
    KAFKA = "kafka"
    C37118 = "c37118"


class InputKey(msgspec.Struct, frozen=True):
    """How a source's readings arrive. Claims with equal keys that are `is_redundant` become replicas of each other."""

    kind: InputKind
    is_redundant: bool = False
    name: Annotated[str, msgspec.Meta(max_length=1024)] = ""  # such as a Kafka topic; never an address or a secret

    @property
    def is_shared(self) -> bool:
        """Whether a claim joins the owners that have an equal key, instead of replacing them."""
        return self.is_redundant or self == SHARDED_HTTP

    @property
    def is_leased(self) -> bool:
        """Whether its owners acknowledge readings that no other gets, and so only while they have a lease."""
        return self.kind is InputKind.HTTP and not self.is_redundant


SHARDED_HTTP = InputKey(InputKind.HTTP, name="shards")  # of the member gateways, which forward to `Shard.owners`
EXCLUSIVE_HTTP = InputKey(InputKind.HTTP)  # of one gateway that is no member
REDUNDANT_HTTP = InputKey(InputKind.HTTP, is_redundant=True)


def derive_owner(name: str) -> int:
    """Return the same owner for every process that has this `name`."""
    return int.from_bytes(compute_digest(name.encode())[:8]) >> 1 or 1


def may_supersede(claimed: InputKey, held: InputKey) -> bool:
    """Whether a claim takes a source even while its owner has readings in an open window."""
    return claimed.kind is held.kind is InputKind.PRODUCER


class OwnerGroup(msgspec.Struct, frozen=True):
    input: InputKey
    sources: BitMap
    owners: tuple[int, ...]  # empty if `Ownership.shards` names them
    max_lead_ms: int = 0  # the greatest that one of their claims has declared
    shards: tuple[int, ...] = ()  # the IDs of the connector shards that carry the sources; `owners` follows theirs


class Shard(msgspec.Struct, frozen=True):
    """The gateways that apply the forwarded HTTP readings of `sources`. The first orders them for the others."""

    sources: BitMap
    owners: tuple[int, ...]
    generation: int  # the epoch in which `owners` last changed
    start_ns: int = 0  # since no earlier owner remained: no window that starts before this time counts
    changed_ms: int = 0  # when `owners` last changed
    # Of each owner: the epoch since which it has had that role or been the second owner. 0 if it had no predecessor.
    join_epochs: tuple[int, ...] = ()


class Fence(msgspec.Struct, frozen=True):
    """What a former owner of `sources` has done. It binds their later owners until those windows are due."""

    sources: BitMap
    closed_ns: int  # it may have sealed the windows before this time, so their further readings are late
    start_ns: int = 0  # it has accepted readings before this time, so no window that starts earlier counts
    unconfirmed_ns: int = 0  # it has not answered, so only the leaves know which windows before this time it has sealed
    input: InputKey | None = None  # through which it had them

    def is_binding(self, input: InputKey) -> bool:
        """A replica gets every reading itself, so it is independent of the other replicas."""
        return not (input.is_redundant and input == self.input)


class Ownership(msgspec.Struct, frozen=True):
    pipeline: str
    groups: tuple[OwnerGroup, ...] = ()
    shards: tuple[Shard, ...] = ()  # disjoint; they also include the sources that are in no group
    fences: tuple[Fence, ...] = ()
    generation: int = 0  # the last epoch that changed the sources' owners or indices; 0 before the first claim

    def find_sources(self, owner: int) -> BitMap:
        """Return the sources whose rows a leaf accepts from `owner`."""
        own = (group.sources for group in self.groups if owner in group.owners)
        return self.find_forwarded_sources(owner).union(*own)

    def find_forwarded_sources(self, owner: int) -> BitMap:
        forwarded = BitMap().union(*(group.sources for group in self.groups if not group.owners))
        return BitMap().union(*(shard.sources & forwarded for shard in self.shards if owner in shard.owners))
