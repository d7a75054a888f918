"""Restarts a member with an intact disk under its own identity, so that it can complete a quorum at every step.

The disk may have been rolled back undetectably. So the other members first commit a barrier entry while this one is
stopped. A majority then holds every acknowledged write without it, and refuses every candidate that lacks one, however
this member votes. The argument is in journal/store-rejoin.md.
"""

import asyncio
import secrets

from ridethrough.store import wal
from ridethrough.store.config import EtcdConfig
from ridethrough.store.directory import MemberDirectory
from ridethrough.store.discovery import commit_barrier
from ridethrough.store.etcd_api import EtcdApi
from ridethrough.store.maintenance import fetch_status
from ridethrough.store.membership import list_members

_MAX_TERM_INCREMENT = 1 << 32


async def prepare_resume(config: EtcdConfig, api: EtcdApi, endpoint: str, directory: MemberDirectory) -> bool:
    """Return whether the stopped local member may start on `directory` and join the live quorum at `endpoint`.

    Raise `StoreUnavailableError` if that quorum is lost. The directory remains valid for a cold start in every case.
    """
    log = await asyncio.to_thread(directory.read_log)
    if log is None:
        return False
    await commit_barrier(api, endpoint)
    status = await fetch_status(api, endpoint)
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
    """Raise the term by a random amount before a cold start.

    A cold start after a restore or an undetected rollback begins a history that conflicts with an absent member's.
    Raft compares entries by term and index only, so it detects that conflict only if the histories share no new term.
    """
    if log := directory.read_log():
        _raise_term(log, log.hard_state.term + 1 + secrets.randbelow(_MAX_TERM_INCREMENT))


def _raise_term(log: wal.LogSummary, term: int) -> None:
    """Keep the member from casting a new vote in any term up to `term`, and from overwriting an applied entry."""
    state = log.hard_state
    if state.term < term or (state.term == term and not state.vote):
        state = state._replace(term=term, vote=log.member_id)
    wal.append_hard_state(log, state)
