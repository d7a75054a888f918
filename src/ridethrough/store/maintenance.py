"""Keeps the local member's database bounded: compaction, defragmentation, and recovery from a NOSPACE alarm."""

import time
from collections.abc import Mapping
from typing import Any

import msgspec

from ridethrough.store.base import MAX_REQUEST_BYTES, StoreUnavailableError
from ridethrough.store.config import EtcdConfig
from ridethrough.store.etcd_api import EtcdApi, Response

_CALL_TIMEOUT = 10.0
_COMPACTION_REVISIONS = 100


class _Header(msgspec.Struct, frozen=True):
    member_id: int
    cluster_id: int = 0
    revision: int = 0


class MemberStatus(msgspec.Struct, frozen=True, rename="camel"):
    """etcd's StatusResponse."""

    header: _Header
    leader: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    raft_term: int = 0  # of the entry at `raft_applied_index`
    db_size: int = 0
    db_size_in_use: int = 0
    is_learner: bool = False
    errors: tuple[str, ...] = ()

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id


async def fetch_status(api: EtcdApi, endpoint: str) -> MemberStatus:
    response = await api.call_method(endpoint, "maintenance/status", timeout=1.0)
    return msgspec.convert(response, MemberStatus, strict=False)


class Maintenance:
    def __init__(self, config: EtcdConfig, api: EtcdApi) -> None:
        self._config = config
        self._api = api
        self._compacted_revision = 0
        self._next_defragmentation_time = 0.0

    async def reclaim_space(self, status: MemberStatus) -> None:
        """Run the steps that `status` calls for. No reader uses old revisions, so compaction keeps none."""
        quota = self._config.quota_bytes
        revision = status.header.revision
        has_alarm = any("NOSPACE" in error for error in status.errors)
        if status.is_leader and revision - self._compacted_revision >= (1 if has_alarm else _COMPACTION_REVISIONS):
            try:
                await self._call_local("kv/compaction", {"revision": revision, "physical": True})
            except StoreUnavailableError as error:
                if "has been compacted" not in str(error):
                    raise
            self._compacted_revision = revision
        # Free pages are reused, and defragmentation blocks the member, so it runs only if they threaten the quota.
        # `db_size_in_use` is updated by writes, so it is stale during an alarm.
        is_fragmented = status.db_size - status.db_size_in_use > quota // 4
        is_full = has_alarm and status.db_size > quota // 2
        if (is_fragmented or is_full) and time.monotonic() >= self._next_defragmentation_time:
            start_time = time.monotonic()
            try:
                await self._call_local("maintenance/defragment", {})
            finally:
                # A database that is full of live data stays readable for 95% of the time.
                self._next_defragmentation_time = start_time + 20 * (time.monotonic() - start_time)
        if has_alarm and status.is_leader and status.db_size + MAX_REQUEST_BYTES < quota:
            # An alarm may name a removed identity. A member that is still full raises its alarm again.
            for alarm in (await self._call_local("maintenance/alarm", {"action": "GET"})).get("alarms", ()):
                if alarm.get("alarm") == "NOSPACE":
                    await self._call_local("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})

    async def _call_local(self, method: str, request: Mapping[str, Any]) -> Response:
        return await self._api.call_method(self._config.local_member.client_url, method, request, timeout=_CALL_TIMEOUT)
