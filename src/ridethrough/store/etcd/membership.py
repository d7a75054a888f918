"""Changes etcd's Raft configuration through a live quorum.

A placer joins under a new identity: it adds a learner, catches up, is promoted, and only then removes its previous
identity. So the voters are never fewer than the placers. Every step starts from the member list and can be repeated.

Absent members have unused peer URLs only while a learner starts, because the leader dials that URL to send a snapshot.
"""

import re
from collections.abc import Collection, Mapping
from typing import Any

import msgspec

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.api import EtcdApi, MemberStatus, Response, fetch_status

_LEADER_CHANGED_MESSAGE = "etcdserver: leader changed"  # fails each pending read once a new leader is known
_CATCH_UP_ENTRIES = 5000  # etcd keeps this many log entries before its last snapshot


def format_member_name(index: int) -> str:
    return f"placer-{index}"


def format_unused_url(identifier: int, original_url: str = "") -> str:
    """A starting etcd queries every member in turn, and waits on a silent one. This URL refuses at once.

    It encodes `original_url`, so that any placer can restore that.
    """
    suffix = f"-{original_url.encode().hex()}" if original_url else ""
    return f"unix://absent-{identifier:x}{suffix}:0"


class LearnerRemovedError(Exception):
    """Another joining placer has removed this learner, so no retry can promote it."""


class RaftMember(msgspec.Struct, frozen=True):
    id: int = msgspec.field(name="ID")
    name: str = ""  # empty until the member has started
    peer_urls: list[str] = msgspec.field(name="peerURLs", default_factory=list)
    client_urls: list[str] = msgspec.field(name="clientURLs", default_factory=list)
    is_learner: bool = msgspec.field(name="isLearner", default=False)

    @property
    def placer_index(self) -> int:
        match = re.fullmatch(r"placer-(\d+)", self.name)
        return int(match[1]) if match else -1

    @property
    def original_url(self) -> str:
        """The peer URL before a join replaced it. Empty if the member's identity will never run again."""
        match = re.fullmatch(r"unix://absent-[0-9a-f]+(?:-([0-9a-f]+))?:0", self.peer_urls[0])
        return bytes.fromhex(match[1] or "").decode() if match else self.peer_urls[0]


class Membership:
    """Calls the member at `endpoint`. Each method raises `StoreUnavailableError` if it could not finish."""

    def __init__(self, api: EtcdApi, endpoint: str, timeout: float) -> None:
        self._api, self._endpoint, self._timeout = api, endpoint, timeout

    async def confirm_quorum(self) -> None:
        """Succeeds only on a voter of a live quorum."""
        request = {"key": b"\0", "count_only": True}
        try:
            await self._call_method("kv/range", request)
        except StoreUnavailableError as error:
            if _LEADER_CHANGED_MESSAGE not in str(error):
                raise
            await self._call_method("kv/range", request)

    async def append_log_entry(self) -> None:
        """Add a Raft entry that changes no key."""
        await self._call_method("kv/deleterange", {"key": b"\0"})

    async def list_members(self) -> list[RaftMember]:
        await self.confirm_quorum()
        return await self._list_local_members()

    async def is_snapshot_undeliverable(self, status: MemberStatus) -> bool:
        """Return whether the member with `status` may need a snapshot, but has an unused peer URL. Needs no quorum."""
        if (await fetch_status(self._api, self._endpoint)).raft_index - status.raft_index <= _CATCH_UP_ENTRIES:
            return False
        return any(
            member.id == status.header.member_id and member.peer_urls != [member.original_url]
            for member in await self._list_local_members()
        )

    async def add_learner(self, index: int, peer_url: str, live_urls: Collection[str]) -> tuple[int, dict[str, str]]:
        """Return the learner's ID and its cluster's peer URLs by name. Members outside `live_urls` are moved."""
        cluster = {format_member_name(index): peer_url}
        for member in await self.list_members():
            if member.is_learner:
                await self.remove_member(member)
                continue
            if (url := member.peer_urls[0]) not in live_urls:
                url = format_unused_url(member.id, "" if member.original_url == peer_url else member.original_url)
            await self.move_member(member, url)
            cluster[f"{member.id:x}"] = url
        response = await self._call_method("cluster/member/add", {"peerURLs": [peer_url], "isLearner": True})
        return int(response["member"]["ID"]), cluster

    async def promote_learner(self, index: int, member_id: int) -> None:
        members = await self.list_members()
        if (learner := next((member for member in members if member.id == member_id), None)) is None:
            raise LearnerRemovedError(f"another placer has removed the learner {member_id:x}")
        await self.restore_peer_urls(members)
        if learner.is_learner:
            await self._call_method("cluster/member/promote", {"ID": member_id})
        for member in members:
            if member.placer_index == index and member.id != member_id:
                await self.remove_member(member)

    async def restore_peer_urls(self, members: list[RaftMember]) -> None:
        """Undo the moves of `add_learner`. A learner that has not started yet then exits."""
        used_urls = {url for member in members for url in member.peer_urls}
        for member in members:
            if member.original_url and member.original_url not in used_urls:
                await self.move_member(member, member.original_url)

    async def move_member(self, member: RaftMember, peer_url: str) -> None:
        if member.peer_urls != [peer_url]:
            await self._call_method("cluster/member/update", {"ID": member.id, "peerURLs": [peer_url]})

    async def remove_member(self, member: RaftMember) -> None:
        await self._call_method("cluster/member/remove", {"ID": member.id})

    async def transfer_leadership(self, leader_id: int, member_id: int) -> None:
        for member in await self.list_members():
            if member.id == leader_id and member.client_urls:
                method, request = "maintenance/transfer-leadership", {"targetID": member_id}
                await self._api.call_method(member.client_urls[0], method, request, timeout=self._timeout)

    async def _list_local_members(self) -> list[RaftMember]:
        response = await self._call_method("cluster/member/list", {})
        return msgspec.convert(response["members"], list[RaftMember], strict=False)

    async def _call_method(self, method: str, request: Mapping[str, Any]) -> Response:
        return await self._api.call_method(self._endpoint, method, request, timeout=self._timeout)
