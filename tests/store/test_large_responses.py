"""Ranged reads under the response limit of etcd 3.4.16's JSON gateway, which a middleware imposes on any version."""

from unittest.mock import AsyncMock

import pytest

from ridethrough.store.backup import decode_backup, export_backup
from ridethrough.store.base import StoreUnavailableError, format_history_key
from ridethrough.store.replica import synchronize_replica
from ridethrough.store.sqlite import SqliteStore

pytestmark = pytest.mark.cluster

MAX_RESPONSE_BYTES = 4096
HISTORY = {format_history_key(number): bytes([number]) * 700 for number in range(1, 41)}
VERSIONS = {f"versions/{index:02d}": bytes([index]) * 300 for index in range(30)}
BLOBS = {f"blobs/{index:032x}/0": b"blob" for index in range(60)}


async def limit_response(request, handler):
    response = await handler(request)
    if (size := len(await response.read())) > MAX_RESPONSE_BYTES:
        message = b'{"error":"grpc: received message larger than max (%d vs. %d)","code":8}'
        response.status, response.read = 429, AsyncMock(return_value=message % (size, MAX_RESPONSE_BYTES))
    return response


@pytest.fixture
async def store(single_member):
    store = single_member.open_store(middlewares=[limit_response])
    for values in (HISTORY, VERSIONS, BLOBS, {"head": b"40-a"}):
        for key, value in values.items():
            await store.put(key, value)
    return store


async def test_backups_replicas_and_ranges_are_complete(store, tmp_path):
    assert decode_backup(await export_backup(store)) == HISTORY | BLOBS | {"head": b"40-a"}
    assert await store.list_keys("blobs/") == list(BLOBS)
    assert list((await store.read_range("history/", "history0", 23)).items()) == list(HISTORY.items())[:23]
    replica = SqliteStore(tmp_path / "copy.sqlite")
    try:
        assert await synchronize_replica(replica, store, True) == 40
        assert await replica.read_range("a", "z", 1000) == HISTORY | VERSIONS | BLOBS | {"head": b"40-a"}
    finally:
        await replica.close()


async def test_the_pages_of_a_listing_have_one_revision(store, single_member):
    async def write_after_first_page(request, handler):
        nonlocal has_written
        response = await limit_response(request, handler)
        if b'"more"' in await response.read() and not has_written:
            has_written = True
            await store.put_all({"head": b"41-a", "versions/29": b"changed"})
        return response

    has_written = False
    listing = await single_member.open_store(middlewares=[write_after_first_page]).read_listing()
    assert has_written and listing == dict.fromkeys(BLOBS) | VERSIONS | {"head": b"40-a"}


async def test_a_value_above_the_limit_is_an_error(store):
    await store.put("large", bytes(MAX_RESPONSE_BYTES))
    with pytest.raises(StoreUnavailableError, match="larger than max"):
        await store.get("large")
