import contextlib
import sqlite3
import subprocess
import sys

import pytest

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.sqlite import SqliteStore

WRITE_FOREVER = """import asyncio, itertools, sys
from ridethrough.store.sqlite import SqliteStore
async def main():
    store, head = SqliteStore(sys.argv[1]), None
    for number in itertools.count(1):
        head = await store.compare_and_swap("head", head, b"%d" % number, {f"record/{number}": bytes(9000)})
        print(number, flush=True)
asyncio.run(main())
"""


async def test_acknowledged_swaps_survive_a_kill_whole(tmp_path):
    with subprocess.Popen([sys.executable, "-c", WRITE_FOREVER, tmp_path / "db"], stdout=subprocess.PIPE) as writer:
        lines = [writer.stdout.readline() for _ in range(20)]
        writer.kill()
        acknowledged_number = int([*lines, *writer.stdout][-1])
    store = SqliteStore(tmp_path / "db")
    assert int(await store.get("head")) == len(await store.list_keys("record/")) >= acknowledged_number
    await store.close()


async def test_locked_database_times_out_and_recovers(tmp_path):
    store, short_timeout_store = SqliteStore(tmp_path / "db"), SqliteStore(tmp_path / "db", timeout=0.05)
    await store.put("key", b"1")
    with contextlib.closing(sqlite3.connect(tmp_path / "db")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        with pytest.raises(StoreUnavailableError):
            await short_timeout_store.put("key", b"2")
        await short_timeout_store.close()
    assert await store.compare_and_swap("key", b"1", b"3") == b"3"
    await store.close()


async def test_corrupt_file_is_reported_and_kept(tmp_path):
    content = b"not a database" * 100
    (tmp_path / "db").write_bytes(content)
    store = SqliteStore(tmp_path / "db")
    with pytest.raises(StoreUnavailableError, match="not a database"):
        await store.put("key", b"")
    await store.close()
    assert (tmp_path / "db").read_bytes() == content


async def test_batch_is_one_transaction(tmp_path):
    """With one transaction per key, a full history needs more syncs than fit in the timeout."""
    store = SqliteStore(tmp_path / "db")
    with pytest.raises(StoreUnavailableError, match="function raised exception"):
        await store.put_all({"valid": b"1", "invalid": None})
    assert await store.list_keys("") == []
    await store.close()
