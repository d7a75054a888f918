"""Keeps a short election timeout from making the cluster unavailable.

etcd sends no heartbeat or vote while it syncs its log. So a leader whose disk is slower than the election timeout is
deposed at each write, and if most disks or links are that slow, no leader lasts. See journal/store-failover.md.
"""

import asyncio
import contextlib
import math
from functools import partial

import msgspec

from ridethrough.store.cold_start import compute_quorum
from ridethrough.store.config import EtcdConfig
from ridethrough.store.discovery import commit_barrier
from ridethrough.store.etcd_api import EtcdApi, retry_call
from ridethrough.store.maintenance import MemberStatus, fetch_status

_TIMEOUT_FACTOR = 4
_MAX_ELECTION_TIMEOUT_MS = 5000
_MIN_TRANSFER_INTERVAL = 0.25
_MAX_TRANSFER_INTERVAL = 60.0


async def detect_livelock(config: EtcdConfig, api: EtcdApi) -> bool:
    """Return whether no write commits for at least 4 s although a majority of the voters responds."""
    write_timeout = max(1.0, 5 * config.election_timeout_ms / 1000)
    write = partial(commit_barrier, api, config.local_member.client_url, write_timeout)
    for _ in range(2):
        statuses = await asyncio.gather(*(fetch_status(api, url) for url in config.endpoints), return_exceptions=True)
        voter_count = sum(isinstance(status, MemberStatus) and not status.is_learner for status in statuses)
        if voter_count < compute_quorum(len(statuses)):
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * write_timeout):
                await retry_call(write)
                return False
    return True


def extend_timeouts(config: EtcdConfig) -> EtcdConfig:
    """Return `config` with a longer election timeout and heartbeat interval, or unchanged if they are at the limit."""
    factor = _TIMEOUT_FACTOR if config.election_timeout_ms * _TIMEOUT_FACTOR <= _MAX_ELECTION_TIMEOUT_MS else 1
    return msgspec.structs.replace(
        config,
        election_timeout_ms=config.election_timeout_ms * factor,
        heartbeat_interval_ms=config.heartbeat_interval_ms * factor,
    )


class TransferBackoff:
    """Spaces out the leadership transfers to a member that keeps losing the leadership, since each one drops writes."""

    def __init__(self) -> None:
        self._interval = _MIN_TRANSFER_INTERVAL
        self._last_transfer_time = -math.inf

    def admit_transfer(self, now: float) -> bool:
        elapsed = now - self._last_transfer_time
        if elapsed < self._interval:
            return False
        is_repeated = elapsed < 2 * self._interval + 2
        self._interval = min(2 * self._interval, _MAX_TRANSFER_INTERVAL) if is_repeated else _MIN_TRANSFER_INTERVAL
        self._last_transfer_time = now
        return True
