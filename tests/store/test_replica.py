from unittest.mock import AsyncMock

import pytest

from ridethrough.store.backup import decode_backup, export_backup
from ridethrough.store.base import HISTORY_PREFIX, RETAINED_HISTORY_COUNT, StoreUnavailableError, format_history_key
from ridethrough.store.replica import synchronize_replica
from ridethrough.store.sqlite import SqliteStore

COUNT = RETAINED_HISTORY_COUNT
FIRST_BLOB, SECOND_BLOB = (f"blobs/{index:032x}/0" for index in range(2))
ENTRIES = {format_history_key(number): b"%d" % number for number in range(1, COUNT + 1)}
ENTRIES |= {"head": b"%d-a" % COUNT, FIRST_BLOB: bytes(400_000), SECOND_BLOB: bytes(400_000)}


@pytest.fixture
async def stores(tmp_path):
    full, empty = SqliteStore(tmp_path / "full"), SqliteStore(tmp_path / "empty")
    await full.put_all(ENTRIES)
    yield full, empty
    await full.close()
    await empty.close()


@pytest.mark.parametrize("is_replica_ahead", [False, True])
async def test_later_epoch_is_copied_with_a_full_history_in_few_requests(stores, is_replica_ahead):
    full, empty = stores
    remote = AsyncMock(wraps=empty if is_replica_ahead else full)
    assert await synchronize_replica(full if is_replica_ahead else empty, remote, False) == COUNT
    assert decode_backup(await export_backup(empty)) == ENTRIES
    assert len(remote.method_calls) < 50


async def test_replica_follows_deletions_and_versions_and_bounds_its_history(stores):
    store, replica = stores
    for number in range(COUNT, COUNT + 3):
        await store.put_all({"head": b"%d-a" % number, format_history_key(number): b"", "versions/a": b"%d" % number})
        await store.compare_and_swap("head", b"%d-a" % number, b"%d-a" % number, deletes=[FIRST_BLOB])
        assert await synchronize_replica(replica, store, True) == number
        await store.put(FIRST_BLOB, b"")
    assert await replica.read_listing() == {"head": b"%d-a" % number, "versions/a": b"%d" % number, SECOND_BLOB: None}
    assert len(await replica.list_keys(HISTORY_PREFIX)) <= COUNT + 1


async def test_head_is_not_saved_without_every_key_that_it_may_name(stores):
    store, replica = stores
    remote = AsyncMock(wraps=store)
    remote.get.side_effect = lambda key: None  # deleted after the listing
    assert await synchronize_replica(replica, remote, True) == 0
    remote.get.side_effect = StoreUnavailableError
    with pytest.raises(StoreUnavailableError):
        await synchronize_replica(replica, remote, True)
    assert await replica.get("head") is None


async def test_chunks_of_a_failed_commit_are_not_saved_and_cannot_fill_the_next_generation(stores):
    store, replica = stores
    await synchronize_replica(replica, store, True)
    await store.put_all({"blobs/uncommitted/0": b"", "versions/a": b"confirmed"})
    await synchronize_replica(replica, store, True)
    assert (await replica.get("blobs/uncommitted/0"), await replica.get("versions/a")) == (None, b"confirmed")
