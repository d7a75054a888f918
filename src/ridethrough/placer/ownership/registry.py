"""The owners that are connected to this placer. Performs no I/O and reads no clock."""

import math
from dataclasses import dataclass, field

from ridethrough.model.epoch.owners import InputKey
from ridethrough.transport.messages import Claim
from ridethrough.transport.node import Link, ProtocolError

MAX_INPUT_COUNT = 256  # with undecided claims of one owner
RECONNECTION_TIMEOUT = 2.0  # seconds after a connection's loss, or this placer's start, for which an owner may return
DEAD_OWNER_TIMEOUT = 10.0  # seconds without a connection, after which a replica is pruned


@dataclass(eq=False)
class Registration:
    link: Link
    owner: int
    pipeline: str
    claims: dict[InputKey, Claim] = field(default_factory=dict)  # undecided; only the leader keeps them
    silence_time: float = math.inf  # of the first fence request since its last message
    incarnation: int = 0  # of a producer with an `id`
    start_time: float = 0.0  # of that process


class OwnerRegistry:
    """Times are on the observer clock, which starts at 0."""

    def __init__(self) -> None:
        self.registrations: dict[Link, Registration] = {}
        self._close_times: dict[tuple[str, int], float] = {}  # by pipeline and owner, for DEAD_OWNER_TIMEOUT
        self._released: set[tuple[str, int]] = set()  # those of them that have closed gracefully

    def register_owner(self, link: Link, owner: int, pipeline: str) -> Registration:
        registration = self.registrations.setdefault(link, Registration(link, owner, pipeline))
        if owner == registration.incarnation != registration.owner:  # after an `OwnerConflict`
            registration.owner = owner
            registration.claims.clear()
        if (registration.owner, registration.pipeline) != (owner, pipeline):
            raise ProtocolError(
                f"this connection belongs to owner {registration.owner} of pipeline {registration.pipeline!r:.100}"
            )
        registration.silence_time = math.inf
        return registration

    def remove_link(self, link: Link, now: float, is_release: bool = False) -> None:
        if registration := self.registrations.pop(link, None):
            self._close_times = {
                key: time for key, time in self._close_times.items() if time > now - DEAD_OWNER_TIMEOUT
            }
            self._close_times[owner_key := (registration.pipeline, registration.owner)] = now
            self._released = (self._released & self._close_times.keys()) - {owner_key}
            if is_release:
                self._released.add(owner_key)

    def list_registrations(self, pipeline: str) -> list[Registration]:
        return [item for item in self.registrations.values() if item.pipeline == pipeline]

    def may_reconnect(self, pipeline: str, owner: int, is_member: bool, now: float) -> bool:
        """For an owner without a registration. A member gateway is known to run, unless it has never registered."""
        close_time = self.get_close_time(pipeline, owner)
        is_recent = now < close_time + RECONNECTION_TIMEOUT
        return (is_recent or (is_member and close_time > 0)) and (pipeline, owner) not in self._released

    def get_close_time(self, pipeline: str, owner: int) -> float:
        """Return since when an owner without a registration has had none, or an earlier time if that was long ago."""
        return self._close_times.get((pipeline, owner), 0.0)
