"""Tells a producer with an `id` about the earlier processes with that `id`. Performs no I/O and reads no clock.

Such a producer needs no grant, and so no leader. Each placer answers its registration from memory, ahead of the first
epoch on that connection, so the producer has the answer before it accepts a reading.
"""

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.epoch.owners import Fence, Ownership
from ridethrough.placer.epochs.state import State
from ridethrough.placer.ownership.grants import OwnershipDraft
from ridethrough.placer.ownership.registry import OwnerRegistry, Registration
from ridethrough.placer.ownership.transition import remove_expired_fences
from ridethrough.transport.messages import Claim, OwnerConflict, Release
from ridethrough.transport.node import Instant, Link


def list_open_fences(release: Release) -> list[Fence]:
    """Return the fences of the unsealed readings that bind the next process of the same owner."""
    return [fence for fence in release.fences if release.keeps_sources and fence.start_ns > fence.closed_ns]


class SuccessionTable:
    def __init__(self, registry: OwnerRegistry) -> None:
        self._registry = registry
        self._releases: dict[Link, Release] = {}  # with only their open fences, until those windows are due

    def record_release(self, link: Link, release: Release, state: State | None, now: Instant) -> None:
        if state is not None and (version := state.specification.pipelines.get(release.pipeline)):
            draft = OwnershipDraft(Ownership(release.pipeline), version.graph.pipeline.window_ms, now.wall)
            fences = list_open_fences(release)
            draft.add_fences(fences, BitMap().union(*(fence.sources for fence in fences)))  # limits their times
            self._releases[link] = replace(release, fences=draft.ownership.fences)
        self._remove_expired(state, now)

    def introduce_process(self, registration: Registration, claim: Claim, state: State | None, now: Instant) -> None:
        """Answer the first `claim` on a connection. Of two processes with one owner, the younger must replace it."""
        registration.incarnation, registration.start_time = claim.incarnation, now.monotonic - claim.age
        self._remove_expired(state, now)
        for release in self._releases.values():
            if (release.pipeline, release.owner) == (claim.pipeline, claim.owner):
                registration.link.send(release)
        for other in self._registry.list_registrations(claim.pipeline):
            if other.owner == claim.owner and other.incarnation not in (0, claim.incarnation):
                younger = other if other.start_time > registration.start_time else registration
                younger.link.send(OwnerConflict())

    def _remove_expired(self, state: State | None, now: Instant) -> None:
        if state is not None:
            versions = state.specification.pipelines
            self._releases = {
                link: item
                for link, item in self._releases.items()
                if item.pipeline in versions
                and remove_expired_fences(item.fences, versions[item.pipeline].graph.pipeline, now.wall)
            }
