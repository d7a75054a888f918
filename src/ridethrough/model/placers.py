"""The set of placers, and what each tells the others about its part of the store."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from ridethrough.model.config import split_address

StoreState = Literal["stopped", "waiting", "starting", "learner", "voter", "external", "sqlite"]


class Placer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    index: int  # its permanent identity
    address: str  # HOST:PORT of the frame protocol
    url: str  # base URL of the admin API

    def __post_init__(self) -> None:
        split_address(self.address)


class PlacerSet(msgspec.Struct, frozen=True):
    members: tuple[Placer, ...] = ()  # by ascending index; empty in an epoch of release 0.1
    removed: tuple[Placer, ...] = ()  # these indices never become members again

    @property
    def indices(self) -> tuple[int, ...]:
        return tuple(placer.index for placer in self.members)

    @property
    def removed_indices(self) -> tuple[int, ...]:
        return tuple(placer.index for placer in self.removed)

    def merge_configured(self, configured: "PlacerSet") -> "PlacerSet":
        """Return this set with the addresses of a placer's file, or `configured` if this set is empty."""
        entries = {placer.index: placer for placer in configured.members}
        members = tuple(entries.get(placer.index, placer) for placer in self.members)
        return PlacerSet(members, self.removed) if members else configured

    def merge_previous(self, previous: "PlacerSet") -> "PlacerSet":
        """Return a client's view of this set, in which the other placers of its `previous` view count as removed.

        A restore does not name the placers that it replaces. If they restart, their epochs have higher numbers.
        """
        known = dict.fromkeys((*self.removed, *previous.removed, *previous.members))
        removed = tuple(placer for placer in known if placer not in self.members)
        return PlacerSet(self.members, removed) if self.members else self

    def merge_seeds(self, seeds: Sequence[str], field: Literal["address", "url"] = "address") -> list[str]:
        """Return where to reach the members, given the `seeds` of a process's file."""
        current = [getattr(placer, field) for placer in self.members]
        removed = {getattr(placer, field) for placer in self.removed}.difference(current)
        kept = [seed for seed in seeds if seed not in removed]
        if self.indices == tuple(range(len(kept))):  # the first placers, which the file may name differently
            return kept
        return list(dict.fromkeys([*kept, *current]))


class BootstrapMember(msgspec.Struct, frozen=True, array_like=True):
    index: int
    nonce: int
    peer_url: str


class StoreReport(msgspec.Struct, frozen=True, array_like=True):
    state: StoreState
    has_quorum: bool = False  # the local member answered its last linearizable read
    generation: int = 0  # the random identifier of the etcd cluster that the placer uses
    saved_epoch: int = 0  # in the placer's replica
    is_bootstrapped: bool = False  # the disk was prepared for a new cluster, and held no epoch when the placer started
    is_restoring: bool = False  # and the placer has a backup to restore
    nonce: int = 0  # changes whenever etcd stops, so that no Raft identity runs twice
    bootstrap_members: tuple[BootstrapMember, ...] = ()  # of `generation`, while the member is starting
    member_indices: tuple[int, ...] = ()
    voter_indices: tuple[int, ...] = ()  # in etcd's configuration
    peer_url: str = ""
    client_url: str = ""
    election_timeout_ms: int = 0
    backup_digest: bytes = b""  # of the backup that the placer was told to restore, until it is first ready
    stop_reason: str = ""  # of etcd, while `state` is "stopped"
    awaits_restore: bool = False  # other placers may still restore a backup, so this placer's epochs are not used
    etcd_minor_version: int = 0  # 0 until it is known, and from release 0.2.1
    withheld_epoch: int = 0  # committed, but distributed only once a majority of the replicas have saved it
