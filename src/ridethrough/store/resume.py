"""Restarts a member with an intact disk under its own identity, so that it can complete a quorum at every step.

The disk may have been rolled back undetectably. So the other members first commit a barrier entry while this one is
stopped. A majority then holds every acknowledged write without it, and refuses every candidate that lacks one, however
this member votes. The argument is in journal/store-rejoin.md.
"""

import asyncio
import contextlib
import itertools
import secrets
from time import time_ns
from typing import NoReturn

from ridethrough.store import wal
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.config import EtcdConfig
from ridethrough.store.directory import MemberDirectory
from ridethrough.store.discovery import commit_barrier, confirm_quorum
from ridethrough.store.etcd_api import EtcdApi
from ridethrough.store.history import is_bootstrap_position
from ridethrough.store.maintenance import fetch_status
from ridethrough.store.membership import list_members

_MAX_TERM_INCREMENT = 1 << 32
_DIVERGENCE_POLL_INTERVAL = 1.0
_DIVERGENCE_POLL_COUNT = 3


async def prepare_resume(config: EtcdConfig, api: EtcdApi, endpoint: str, directory: MemberDirectory) -> bool:
    """Return whether the stopped local member may start on `directory` and join the live quorum at `endpoint`.

    Raise `StoreUnavailableError` if that quorum is lost. The directory remains valid for a cold start in every case.
    """
    log = await asyncio.to_thread(directory.read_log)
    if log is None:
        return False
    await commit_barrier(api, endpoint)
    status = await fetch_status(api, endpoint)
    if is_bootstrap_position(log.position):  # The other founders chose the cluster ID without this member.
        await asyncio.to_thread(directory.adopt_cluster_id, status.header.cluster_id)
        if (log := await asyncio.to_thread(directory.read_log)) is None:
            return False
    is_voter = log.cluster_id == status.header.cluster_id and any(
        member.id == log.member_id and not member.is_learner and member.peer_urls == [config.local_member.peer_url]
        for member in await list_members(api, endpoint)
    )
    # A log that is ahead of the barrier belongs to another history, such as the one before a restore.
    if not is_voter or log.position[0] > status.raft_term or log.hard_state.commit_index >= status.raft_index:
        return False
    await asyncio.to_thread(_raise_term, log, status.raft_term)
    return True


def randomize_term(directory: MemberDirectory) -> None:
    """Raise the term before a cold start: to the time in microseconds or, if it is above that, by a random amount.

    A cold start after an undetected rollback begins a history that conflicts with an absent member's. Raft compares
    entries by term and index only, so the conflict is detectable only if the histories share no new term. Where no
    supervisor can compare the two logs, the time makes Raft prefer the later history.
    """
    if log := directory.read_log():
        term, clock_term = log.hard_state.term, time_ns() // 1000
        _raise_term(log, clock_term if clock_term > term else term + 1 + secrets.randbelow(_MAX_TERM_INCREMENT))


async def watch_divergence(config: EtcdConfig, api: EtcdApi) -> NoReturn:
    """Raise `StoreUnavailableError` if the running voter belongs to another history than a peer.

    That is so if it has a leader but commits no entry of the peer's later term, or if only the peer's cluster is live.
    A member that was paused or partitioned while another history began would otherwise serve its own indefinitely.
    """
    peer_endpoints = itertools.cycle(config.endpoints[1:] or config.endpoints)
    while True:
        await asyncio.sleep(_DIVERGENCE_POLL_INTERVAL)
        has_diverged = False
        with contextlib.suppress(StoreUnavailableError):
            has_diverged = await _detect_divergence(api, config.local_member.client_url, next(peer_endpoints))
        if has_diverged:
            raise StoreUnavailableError("etcd's log belongs to another history than the live quorum's")


async def _detect_divergence(api: EtcdApi, local_endpoint: str, peer_endpoint: str) -> bool:
    peer = await fetch_status(api, peer_endpoint)
    initial = await fetch_status(api, local_endpoint)
    if peer.header.cluster_id != initial.header.cluster_id:
        await confirm_quorum(api, peer_endpoint)
        return not initial.leader
    if not initial.leader or initial.raft_term >= peer.raft_term:
        return False
    for _ in range(_DIVERGENCE_POLL_COUNT):
        await asyncio.sleep(_DIVERGENCE_POLL_INTERVAL)
        current = await fetch_status(api, local_endpoint)
        if (current.leader, current.raft_term, current.raft_index) != (
            initial.leader,
            initial.raft_term,
            initial.raft_index,
        ):
            return False
    return True


def _raise_term(log: wal.LogSummary, term: int) -> None:
    """Keep the member from casting a new vote in any term up to `term`, and from overwriting an applied entry."""
    state = log.hard_state
    if state.term < term or (state.term == term and not state.vote):
        state = state._replace(term=term, vote=log.member_id)
    wal.append_hard_state(log, state)
