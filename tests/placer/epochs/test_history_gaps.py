"""History entries that a recovered epoch does not carry."""

import contextlib
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from ridethrough.placer.api.requests import create_drain_request, create_undrain_request
from ridethrough.placer.epochs import history_gaps, recent_history
from ridethrough.placer.epochs.history_gaps import HistoryMerger
from ridethrough.placer.epochs.log import EpochLog
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.replica import synchronize_replica
from ridethrough.store.sqlite import SqliteStore
from tests.placer.api import test_changes
from tests.placer.api.test_changes import Placer

placer, store = test_changes.placer, test_changes.store


@pytest.fixture
async def copy_store(tmp_path):
    async def create_copy(source, name):
        stack.push_async_callback((copy := SqliteStore(tmp_path / name)).close)
        await synchronize_replica(copy, source, True)
        return copy

    async with contextlib.AsyncExitStack() as stack:
        yield create_copy


async def commit_changes(committer, count):
    for index in range(count):
        await committer.submit_request((create_drain_request, create_undrain_request)[index % 2]("c0"))


async def recover_epoch(rolled_back_store, record):
    recovered = Placer(rolled_back_store)
    await recovered.controller.load_record(record)
    await recovered.controller.load_current_state()
    return recovered.controller.log


async def read_entries(log):
    """The end of a slow commit is stored separately."""
    return [replace(entry, committed_ms=0) for entry in await log.read_history(100)]


async def test_a_long_list_of_moves_is_rebuilt_from_the_stored_predecessor(placer, store, copy_store, monkeypatch):
    monkeypatch.setattr(recent_history, "MAX_CARRIED_MOVE_BYTES", 0)
    rolled_back = await copy_store(store, "rolled-back")
    await commit_changes(placer, 1)
    expected = await read_entries(EpochLog(store))
    log = await recover_epoch(rolled_back, placer.controller.state.record)
    assert expected[-1].moved_count and (await read_entries(log))[:-1] == expected


@pytest.mark.parametrize(("lost_count", "max_move_bytes"), [(20, 1024), (3, 0)], ids=["entries", "moves"])
async def test_a_returning_replica_completes_the_store_and_the_other_replicas(
    placer, store, copy_store, monkeypatch, lost_count, max_move_bytes
):
    monkeypatch.setattr(recent_history, "MAX_CARRIED_MOVE_BYTES", max_move_bytes)
    rolled_back = await copy_store(store, "rolled-back")
    await commit_changes(placer, lost_count)
    expected, record = await read_entries(EpochLog(store)), placer.controller.state.record
    log = await recover_epoch(rolled_back, record)
    other_merger = HistoryMerger(other_replica := await copy_store(rolled_back, "other"), rolled_back)
    await other_merger.merge_gaps(2)
    assert (await read_entries(log))[:-1] != expected

    await HistoryMerger(store, rolled_back).merge_gaps(2)
    await other_merger.merge_gaps(2)
    assert (await read_entries(log))[:-1] == (await read_entries(EpochLog(other_replica)))[:-1] == expected


async def test_entries_of_a_superseded_branch_are_not_merged(placer, store, copy_store):
    rolled_back, branch = await copy_store(store, "rolled-back"), await copy_store(store, "branch")
    await commit_changes(Placer(branch), 3)
    await commit_changes(placer, 20)
    log = await recover_epoch(rolled_back, placer.controller.state.record)
    expected = await read_entries(log)
    await HistoryMerger(branch, rolled_back).merge_gaps(2)
    assert await read_entries(log) == expected


async def test_an_interrupted_merge_is_announced_by_its_repetition(placer, store, copy_store, monkeypatch):
    rolled_back = await copy_store(store, "rolled-back")
    await commit_changes(placer, 20)
    await recover_epoch(rolled_back, placer.controller.state.record)
    merger, previous = HistoryMerger(store, rolled_back), await rolled_back.get(history_gaps.HISTORY_GAPS_KEY)
    with monkeypatch.context() as patch, pytest.raises(StoreUnavailableError):
        patch.setattr(history_gaps, "record_gap", AsyncMock(side_effect=StoreUnavailableError))
        await merger.merge_gaps(2)
    await merger.merge_gaps(2)
    assert await rolled_back.get(history_gaps.HISTORY_GAPS_KEY) != previous
