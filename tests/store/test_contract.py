"""The `Store` contract, on every back end."""

import asyncio
import random

import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.store.base import MAX_REQUEST_BYTES, MAX_REQUEST_KEYS
from ridethrough.store.sqlite import SqliteStore
from tests.store.cluster import EtcdCluster


@pytest.fixture(params=["sqlite", pytest.param("etcd", marks=pytest.mark.cluster)])
async def store(request, tmp_path):
    if request.param == "sqlite":
        store = SqliteStore(tmp_path / "new" / "store.db")
        yield store
        await store.close()
    else:
        async with EtcdCluster(tmp_path, 1) as cluster:
            await cluster.bootstrap()
            yield cluster.open_store(timeout=20)


async def test_absent_empty_and_binary_values_are_distinct(store):
    await store.put("empty", b"")
    await store.put("binary", bytes(range(256)))
    assert [await store.get(key) for key in ("absent", "empty", "binary")] == [None, b"", bytes(range(256))]
    assert await store.compare_and_swap("absent", b"", b"1") is None
    assert await store.compare_and_swap("empty", None, b"1") == b""
    assert await store.compare_and_swap("empty", b"", b"1") == b"1"


async def test_keys_are_listed_by_literal_prefix_in_order(store):
    keys = ["a/2", "a/10", "a0", "A/1", "a", "a%", "a_", "a/é", "a/\U0001f600", "a/\uffff", "b"]
    for key in keys:
        await store.put(key, b"value")
    for prefix in ("", "a", "a/", "a%", "a_", "a/é", "c"):
        assert await store.list_keys(prefix) == sorted(key for key in keys if key.startswith(prefix))


async def test_listing_has_every_key_and_the_mutable_values(store):
    assert await store.read_listing() == {}
    await store.put_all({"head": b"1", "headers": b"2", "versions/a": b"", "blobs/a": b"3", "history/1": b"4"})
    assert await store.read_listing() == {"head": b"1", "headers": None, "versions/a": b"", "blobs/a": None}


async def test_range_is_ordered_half_open_and_limited(store):
    await store.put_all({key: key.encode() for key in "dcba"})
    assert list((await store.read_range("b", "d", 5)).items()) == [("b", b"b"), ("c", b"c")]
    assert await store.read_range("a\0", "z", 1) == {"b": b"b"}


async def test_swap_applies_all_of_its_writes_or_none(store):
    assert await store.compare_and_swap("head", None, b"1", {"one": b"1"}) == b"1"
    assert await store.compare_and_swap("head", b"0", b"2", {"two": b"2"}, ["one"]) == b"1"
    assert await store.list_keys("") == ["head", "one"]
    assert await store.compare_and_swap("head", b"1", b"2", {"two": b"2"}, ["one", "one", "absent"]) == b"2"
    assert await store.list_keys("") == ["head", "two"]
    assert await store.compare_and_swap("head", b"1", b"2", {"repeated": b"2"}) == b"2"
    assert await store.list_keys("") == ["head", "two"]


async def test_swap_takes_effect_only_if_every_guard_holds(store):
    await store.put("guard", b"1")
    for guards in ({"guard": b"0"}, {"guard": None}, {"guard": b"1", "absent": b"1"}):
        assert await store.compare_and_swap("head", None, b"1", {"one": b"1"}, (), guards) is None
    assert await store.list_keys("") == ["guard"]
    assert await store.compare_and_swap("head", None, b"1", None, (), {"guard": b"1", "absent": None}) == b"1"


async def test_exactly_one_concurrent_swap_wins(store):
    values = [b"%d" % index for index in range(10)]
    results = await asyncio.gather(
        *(store.compare_and_swap("head", None, value, {f"winner/{value.decode()}": b""}) for value in values)
    )
    assert len(set(results)) == 1
    assert await store.list_keys("winner/") == [f"winner/{results[0].decode()}"]


async def test_writes_are_accepted_up_to_the_limits_and_refused_beyond(store):
    value = random.Random(1).randbytes(MAX_REQUEST_BYTES - len("large"))
    await store.put("large", value)
    deletes = [f"old/{index}" for index in range(MAX_REQUEST_KEYS)]
    assert await store.compare_and_swap("head", None, b"1", deletes=deletes[1:]) == b"1"
    with pytest.raises(InvalidInputError, match="bytes; the limit"):
        await store.put("large", value + b"!")
    with pytest.raises(InvalidInputError, match="keys; the limit"):
        await store.compare_and_swap("head", b"1", b"2", deletes=deletes)
    with pytest.raises(InvalidInputError, match="distinct"):
        await store.compare_and_swap("head", b"1", b"2", {"large": b""}, ["large"])
    assert (await store.get("head"), await store.get("large")) == (b"1", value)
