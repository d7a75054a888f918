import random

import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.store.backup import encode_backup, export_backup, restore_entries
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.sqlite import SqliteStore

EPOCH_KEYS = [f"epochs/{number:020d}-{number:032x}/0" for number in range(3)]
BLOB_KEYS = [f"blobs/{index:032x}/0" for index in range(20)]
ENTRIES = {
    "head": b"epochs/1",
    EPOCH_KEYS[1]: b"",
    **{BLOB_KEYS[n]: random.Random(n).randbytes(90_000) for n in range(20)},
}


async def restore_backup(store, data):
    await store.put("head", await restore_entries(store, data))


async def read_entries(store):
    return {key: await store.get(key) for key in await store.list_keys("")}


@pytest.fixture
async def source(tmp_path):
    store = SqliteStore(tmp_path / "source.db")
    for key, value in ENTRIES.items():
        await store.put(key, value)
    yield store
    await store.close()


@pytest.fixture
async def target(tmp_path):
    store = SqliteStore(tmp_path / "target.db")
    yield store
    await store.close()


async def test_backup_moves_between_back_ends(source, target, single_member):
    etcd_store = single_member.open_store(timeout=20)
    await restore_backup(etcd_store, await export_backup(source))
    await restore_backup(target, await export_backup(etcd_store))
    assert await read_entries(target) == ENTRIES


@pytest.mark.parametrize("trigger_key", ["head", BLOB_KEYS[0]])
async def test_backup_holds_the_record_of_its_head_despite_a_concurrent_deletion(source, target, trigger_key):
    async def commit_after_read(key):
        if key == trigger_key:
            await source.compare_and_swap("head", b"epochs/1", b"epochs/2", {EPOCH_KEYS[2]: b"new"}, [EPOCH_KEYS[1]])

    class CommittingStore:
        read_range = source.read_range

        async def read_listing(self):
            listing = await source.read_listing()
            await commit_after_read("head")
            return listing

        async def get(self, key):
            value = await source.get(key)
            await commit_after_read(key)
            return value

    await restore_backup(target, await export_backup(CommittingStore()))
    assert await read_entries(target) == await read_entries(source)


async def test_restore_refuses_a_store_with_an_epoch(source, target):
    await target.put("head", b"1")
    with pytest.raises(InvalidInputError, match="already holds an epoch"):
        await restore_backup(target, await export_backup(source))
    assert await read_entries(target) == {"head": b"1"}


@pytest.mark.parametrize("key", [BLOB_KEYS[3], EPOCH_KEYS[1]])
async def test_restore_refuses_a_conflicting_value_before_any_write(source, target, key):
    await target.put(key, b"different")
    with pytest.raises(InvalidInputError, match=f"already holds key '{key}' with another value"):
        await restore_backup(target, await export_backup(source))
    assert await read_entries(target) == {key: b"different"}


async def test_backup_omits_the_keys_of_other_applications(source, target):
    await source.put_all(dict.fromkeys(["/registry/secret", "blobs/secret", "epochs/secret", "history/0a"], b"value"))
    await restore_backup(target, await export_backup(source))
    assert await read_entries(target) == ENTRIES


async def test_interrupted_restore_has_no_head_and_can_be_repeated(source, target):
    class FailingStore:
        get, put, list_keys = target.get, target.put, target.list_keys

        async def put_all(self, values):
            if EPOCH_KEYS[1] in values:
                raise StoreUnavailableError("injected")
            await target.put_all(values)

    data = await export_backup(source)
    with pytest.raises(StoreUnavailableError):
        await restore_backup(FailingStore(), data)
    assert await target.get("head") is None
    await restore_backup(target, data)
    assert await read_entries(target) == ENTRIES


async def test_damaged_backup_is_refused_before_any_write(source, target):
    data = await export_backup(source)
    for damaged, message in [
        (b"", "not a ridethrough backup"),
        (data[:19], "not a ridethrough backup"),
        (data[:19] + b"\x02" + data[20:], "version 2"),
        (data[:30], "checksum"),
        (encode_backup({}), "holds no epoch"),
        (data[:-1], "checksum"),
        (data[:999] + bytes([data[999] ^ 1]) + data[1000:], "checksum"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            await restore_backup(target, damaged)
    assert await target.list_keys("") == []


async def test_store_without_an_epoch_has_no_backup(target):
    await target.put(BLOB_KEYS[0], b"of a restore in progress")
    with pytest.raises(StoreUnavailableError, match="nothing to back up"):
        await export_backup(target)
