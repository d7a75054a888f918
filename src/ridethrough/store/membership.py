"""Replaces the local member's Raft identity through a live quorum, if resume.py cannot keep it.

A new identity has cast no vote and acknowledged no entry, so it is safe whatever happened to the disk. The steps are:
move the previous identity to an unused URL, add a learner, let it catch up, then swap the two. etcd admits one learner
at a time, which serializes the members. The swap is ordered so that five members have four or five voters throughout,
and so a quorum of three. Every step starts from the member list, so an interrupted rejoin can be repeated.
"""

import time
from collections.abc import Mapping
from typing import Any

import msgspec

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.config import EtcdConfig
from ridethrough.store.discovery import confirm_quorum, find_quorum
from ridethrough.store.etcd_api import EtcdApi, Response

_CALL_TIMEOUT = 1.0
# Another member's learner is removed after this long, because that member may have died during its rejoin.
# The timeout doubles with each removal, so that two slow members cannot remove each other forever.
INITIAL_LEARNER_TIMEOUT = 4.0


class RaftMember(msgspec.Struct, frozen=True):
    id: int = msgspec.field(name="ID")
    name: str = ""
    peer_urls: list[str] = msgspec.field(name="peerURLs", default_factory=list)
    client_urls: list[str] = msgspec.field(name="clientURLs", default_factory=list)
    is_learner: bool = msgspec.field(name="isLearner", default=False)


async def list_members(api: EtcdApi, endpoint: str) -> list[RaftMember]:
    """Return the members that `endpoint` knows. The list is as recent as the last `confirm_quorum` there."""
    response = await api.call_method(endpoint, "cluster/member/list", timeout=_CALL_TIMEOUT)
    return msgspec.convert(response["members"], list[RaftMember], strict=False)


async def transfer_leadership(api: EtcdApi, endpoint: str, leader_id: int, member_id: int) -> None:
    """Ask the leader `leader_id` to hand over to the member `member_id`, whose client URL is `endpoint`."""
    await confirm_quorum(api, endpoint)  # The leader drops writes until the member has caught up.
    for member in await list_members(api, endpoint):
        if member.id == leader_id and member.client_urls:
            method = "maintenance/transfer-leadership"
            await api.call_method(member.client_urls[0], method, {"targetID": member_id}, timeout=_CALL_TIMEOUT)


class Membership:
    """Each method raises `StoreUnavailableError` if it could not finish, and may then be called again."""

    def __init__(self, config: EtcdConfig, api: EtcdApi) -> None:
        self._config = config
        self._local = config.local_member
        self._api = api
        self._learner_timeout = INITIAL_LEARNER_TIMEOUT
        self._blocking_learner_id = 0
        self._blocked_since = 0.0

    async def add_learner(self, endpoint: str) -> tuple[int, int]:
        """Add a learner at the local peer URL, and return its member ID and the cluster ID."""
        members = await list_members(self._api, endpoint)
        for member in members:
            if self._is_local(member):
                await self._refuse_if_running_elsewhere(member)
        for member in members:
            if member.is_learner:
                if not self._is_local(member):
                    self._require_learner_timeout(member)
                await self._change_member(endpoint, "remove", {"ID": member.id})
        for member in members:
            if not member.is_learner and self._local.peer_url in member.peer_urls:
                retired_url = f"{self._retired_url_prefix}{member.id:x}:0"
                await self._change_member(endpoint, "update", {"ID": member.id, "peerURLs": [retired_url]})
        response = await self._change_member(endpoint, "add", {"peerURLs": [self._local.peer_url], "isLearner": True})
        return int(response["member"]["ID"]), int(response["header"]["cluster_id"])

    async def promote_member(self, member_id: int) -> None:
        """Make the running local member `member_id` a voter at the local peer URL, and remove its other identities."""
        endpoint = await find_quorum(self._api, self._config.endpoints)
        members = await list_members(self._api, endpoint)
        current = next((member for member in members if member.id == member_id), None)
        if current is None:
            raise StoreUnavailableError(f"member {member_id:x} was removed from the cluster")
        previous_ids = [member.id for member in members if self._is_local(member) and member is not current]
        if current.is_learner:
            if previous_ids and sum(not member.is_learner for member in members) >= len(self._config.members):
                await self._change_member(endpoint, "remove", {"ID": previous_ids.pop()})
            await self._change_member(endpoint, "promote", {"ID": member_id})
        elif current.peer_urls != [self._local.peer_url]:
            # A rejoin lost its quorum after it had moved this identity, which then took part in a cold start.
            while previous_ids:
                await self._change_member(endpoint, "remove", {"ID": previous_ids.pop()})
            await self._change_member(endpoint, "update", {"ID": member_id, "peerURLs": [self._local.peer_url]})
        for previous_id in previous_ids:
            await self._change_member(endpoint, "remove", {"ID": previous_id})
        self._learner_timeout = INITIAL_LEARNER_TIMEOUT

    @property
    def _retired_url_prefix(self) -> str:
        return f"unix://retired-{self._config.index}-"

    def _is_local(self, member: RaftMember) -> bool:
        return member.name == self._local.name or any(
            url == self._local.peer_url or url.startswith(self._retired_url_prefix) for url in member.peer_urls
        )

    def _require_learner_timeout(self, learner: RaftMember) -> None:
        if learner.id != self._blocking_learner_id:
            self._blocking_learner_id, self._blocked_since = learner.id, time.monotonic()
        if time.monotonic() - self._blocked_since < self._learner_timeout:
            raise StoreUnavailableError(f"the member at {learner.peer_urls[0]} is rejoining first")
        self._learner_timeout *= 2

    async def _refuse_if_running_elsewhere(self, member: RaftMember) -> None:
        """Keep a replaced machine that returns from evicting its replacement."""
        for url in set(member.client_urls) - {self._local.client_url}:
            try:
                await confirm_quorum(self._api, url)
            except StoreUnavailableError:
                continue
            raise StoreUnavailableError(f"member {member.name!r} is already running at {url}; stop one of the two")

    async def _change_member(self, endpoint: str, action: str, request: Mapping[str, Any]) -> Response:
        return await self._api.call_method(endpoint, f"cluster/member/{action}", request, timeout=_CALL_TIMEOUT)
