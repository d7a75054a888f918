"""One batch of a pipeline's claims, and the other owners' answers to it. Performs no I/O and reads no clock."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.owners import SHARDED_HTTP, InputKey, Ownership, may_supersede
from ridethrough.placer.ownership.grants import OwnershipDraft, is_compatible, list_group_owners
from ridethrough.placer.ownership.registry import OwnerRegistry, Registration
from ridethrough.transport.messages import Claim, ClaimRefusal, FenceReply, FenceRequest

FENCE_TIMEOUT = 0.2  # seconds after which an owner counts as silent
RETENTION_TIMEOUT = 1.0  # instead, for one whose answer could refuse the claim
# Instead, if no source had an owner. Silence costs those their begun windows, and the claimants accept readings
# meanwhile. It is shorter than the default deadline, since their rows are held until the grant.
FIRST_GRANT_TIMEOUT = 0.8


def get_version(epoch: Epoch, pipeline: str) -> tuple[bytes, int] | None:
    """Return what the messages about `pipeline` must agree on: its catalog and its generation."""
    deployment = epoch.find_deployment(pipeline)
    return (deployment.catalog_digest, epoch.find_ownership(pipeline).generation) if deployment else None


class _Entry(NamedTuple):
    claimant: Registration
    claim: Claim
    unowned: BitMap
    contested: BitMap  # of other owners or inputs


class FenceRound:
    def __init__(
        self, ownership: Ownership, catalog_digest: bytes, sequences: Iterator[int], members: set[int]
    ) -> None:
        """`members` are the gateways that are up."""
        self.pipeline = ownership.pipeline
        self.version = catalog_digest, ownership.generation
        self.entries: list[_Entry] = []
        self._ownership = ownership
        self._sequences = sequences
        self._members = members
        self._disconnected: set[int] = set()  # as of the latest `is_complete`
        self._unanswered: dict[int, tuple[Registration, FenceRequest]] = {}
        self._replies: list[tuple[FenceRequest, FenceReply]] = []
        self._asked: set[Registration] = set()
        self._timeouts: dict[int, float] = {}  # of the contested sources' owners
        # A silent owner has lost these, and its successor must be able to replay their open windows without delay.
        self._orphaned = BitMap().union(*(fence.sources for fence in ownership.fences if fence.unconfirmed_ns))

    def add_claim(self, claimant: Registration, claim: Claim) -> None:
        """Take the part of `claim` that no earlier entry conflicts with. The claimant repeats the rest."""
        is_current, sources = claim.generation == self._ownership.generation, claim.sources
        for entry in self.entries:
            if not (claim.input.is_shared and claim.input == entry.claim.input):
                sources = sources - entry.claim.sources
        unowned, contested = sources, BitMap()
        for group in self._ownership.groups:
            unowned = unowned - group.sources
            if not is_compatible(group, claim):
                contested |= sources & group.sources
            elif not is_current and (claim.owner in group.owners or not group.owners):  # it has not seen the grant
                sources = sources - group.sources
        if not is_current:  # the claimant may be the one that was superseded
            sources, contested = sources - contested, BitMap()
        for group in self._ownership.groups if contested else ():
            timeout = FENCE_TIMEOUT if may_supersede(claim.input, group.input) else RETENTION_TIMEOUT
            for owner in list_group_owners(self._ownership, group, contested):
                self._timeouts[owner] = max(self._timeouts.get(owner, 0.0), timeout)
        if sources:
            self.entries.append(_Entry(claimant, replace(claim, sources=sources), unowned, contested))

    def send_requests(self, receiver: Registration, now: float) -> None:
        """Any owner may have accepted readings of an unowned source, so each is asked."""
        if receiver in self._asked:
            return
        self._asked.add(receiver)
        requested: dict[InputKey, BitMap] = {}
        for claimant, claim, unowned, contested in self.entries:
            if claimant is not receiver:
                requested.setdefault(claim.input, BitMap()).update(unowned, contested)
            elif receiver.owner in self._timeouts:  # it may have them through another input
                requested.setdefault(claim.input, BitMap()).update(
                    contested & self._ownership.find_sources(receiver.owner)
                )
        for key, sources in requested.items():
            if sources:
                request = FenceRequest(next(self._sequences), *self.version, key, sources)
                self._unanswered[request.sequence] = receiver, request
                receiver.silence_time = min(receiver.silence_time, now)
                receiver.link.send(request)

    def record_reply(self, sender: Registration, reply: FenceReply) -> None:
        if reply.sequence in self._unanswered and self._unanswered[reply.sequence][0] is sender:
            self._replies.append((self._unanswered.pop(reply.sequence)[1], reply))

    def is_complete(self, registry: OwnerRegistry, start_time: float, now: float) -> bool:
        """Whether every owner has answered or is silent. An owner that has missed an earlier round delays no other."""
        live = {item.owner for item in registry.list_registrations(self.pipeline)}
        silence_times = {key: registry.get_close_time(self.pipeline, key) for key in self._timeouts.keys() - live}
        for receiver, _ in self._unanswered.values():
            if receiver.link in registry.registrations:
                silence_times[receiver.owner] = min(receiver.silence_time, start_time)
        self._disconnected = self._list_disconnected(registry, start_time)
        silence_times = dict.fromkeys(self._disconnected, start_time) | silence_times
        has_successor = any(entry.contested or entry.unowned.intersect(self._orphaned) for entry in self.entries)
        timeout = FENCE_TIMEOUT if has_successor else FIRST_GRANT_TIMEOUT
        return all(now >= time + self._timeouts.get(key, timeout) for key, time in silence_times.items())

    def decide_claims(
        self,
        draft: OwnershipDraft,
        registry: OwnerRegistry,
        released: set[int],
        describe_lease: Callable[[int], str | None],
    ) -> bool:
        """Grant what no owner retains, and refuse the rest. Return whether anything was granted."""
        answered = {item.owner for item in self._asked} - {item.owner for item, _ in self._unanswered.values()}
        silent = self._timeouts.keys() - answered - released
        retained = BitMap().union(*(request.sources & reply.retained for request, reply in self._replies))
        reasons = [(retained, "another input has readings of them in an open window")]
        leased = BitMap().union(*(group.sources for group in self._ownership.groups if group.input.is_leased))
        for owner in sorted(silent) if leased else ():
            if reason := describe_lease(owner):
                reasons.append((self._ownership.find_sources(owner) & leased, f"their unreachable gateway {reason}"))
        granted = BitMap()
        for claimant, claim, _, contested in self.entries:
            if claim.owner in released:
                continue
            sources = claim.sources
            for kept, reason in reasons:
                if refused := contested & kept & sources:
                    self._refuse_sources(claimant, claim, refused, reason)
                    sources = sources - refused
            if sources:
                draft.grant_claim(replace(claim, sources=sources), silent)
                granted |= sources
        for request, reply in self._replies:
            draft.add_fences(reply.fences, request.sources & granted)
        new = BitMap().union(*(entry.unowned for entry in self.entries)) & (granted - self._orphaned)
        for receiver, request in self._unanswered.values():
            if receiver.link in registry.registrations:  # it may have accepted them without a grant
                draft.fence_begun_windows(request.sources & new)
        if self._disconnected:
            draft.fence_begun_windows(new)
        return bool(granted)

    def refuse_claims(self, reason: str) -> None:
        for claimant, claim, *_ in self.entries:
            self._refuse_sources(claimant, claim, claim.sources, reason)

    def _list_disconnected(self, registry: OwnerRegistry, start_time: float) -> set[int]:
        """Return the owners that cannot be asked, although they probably run and accept an entry's unowned sources."""
        if not (inputs := {entry.claim.input for entry in self.entries if entry.unowned - self._orphaned}):
            return set()
        members = self._members if inputs != {SHARDED_HTTP} else set()
        owners = members.union(*(group.owners for group in self._ownership.groups))
        owners -= {item.owner for item in self._asked - {item for item, _ in self._unanswered.values()}}
        owners -= {item.owner for item in registry.list_registrations(self.pipeline)}
        return {key for key in owners if registry.may_reconnect(self.pipeline, key, key in self._members, start_time)}

    def _refuse_sources(self, claimant: Registration, claim: Claim, sources: BitMap, reason: str) -> None:
        claimant.link.send(ClaimRefusal(claim.catalog_digest, claim.input, sources, reason))
