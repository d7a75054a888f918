"""The embedded store of a single placer, and each placer's replica of etcd."""

import asyncio
import contextlib
import sqlite3
import zlib
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from ridethrough.store.base import (
    HEAD_KEY,
    HISTORY_END,
    HISTORY_PREFIX,
    MUTABLE_PREFIX,
    StoreUnavailableError,
    validate_write,
)

_Result = TypeVar("_Result")
_UPSERT = "INSERT OR REPLACE INTO entries VALUES (:key, :value, crc32(:value))"
_PROBE_KEY, _PROBE_BYTES = "probe", 100_000
_DELETE = "DELETE FROM entries WHERE key = ?"


class CorruptFileError(StoreUnavailableError):
    pass


class SqliteStore:
    """A `Store` in one SQLite file. One background thread performs all I/O, in the order of the calls."""

    def __init__(self, path: str | Path, *, timeout: float = 5.0) -> None:
        self._path = Path(path)
        self._timeout = timeout
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite-store")
        self._connection: sqlite3.Connection | None = None
        self._is_closed = self._has_failed = False

    async def get(self, key: str) -> bytes | None:
        return await self._submit_transaction(lambda connection: _select_value(connection, key))

    async def list_keys(self, prefix: str) -> list[str]:
        query = "SELECT key FROM entries WHERE key >= :prefix AND instr(key, :prefix) = 1 ORDER BY key"
        return await self._submit_transaction(
            lambda connection: [key for (key,) in connection.execute(query, {"prefix": prefix})]
        )

    async def put(self, key: str, value: bytes) -> None:
        validate_write(key, value)
        await self.put_all({key: value})

    async def put_all(self, values: Mapping[str, bytes]) -> None:
        def write_values(connection: sqlite3.Connection) -> None:
            connection.execute("BEGIN IMMEDIATE")  # otherwise each row is committed and synced separately
            _write_values(connection, values)

        await self._submit_transaction(write_values)

    async def compare_and_swap(
        self,
        key: str,
        expected: bytes | None,
        value: bytes,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        guards: Mapping[str, bytes | None] | None = None,
    ) -> bytes | None:
        validate_write(key, value, puts, deletes)

        def swap_value(connection: sqlite3.Connection) -> bytes | None:
            connection.execute("BEGIN IMMEDIATE")
            current = _select_value(connection, key)
            is_guarded = any(_select_value(connection, name) != held for name, held in (guards or {}).items())
            if current != expected or is_guarded:
                return current
            _write_values(connection, {key: value, **(puts or {})})
            connection.executemany(_DELETE, zip(deletes))
            return value

        return await self._submit_transaction(swap_value)

    async def read_listing(self) -> dict[str, bytes | None]:
        def select_listing(connection: sqlite3.Connection) -> dict[str, bytes | None]:
            rows = connection.execute("SELECT key, NULL FROM entries WHERE key < ? OR key >= ?", history_range)
            return dict(rows) | _select_values(connection, "key = ? OR key GLOB ?", HEAD_KEY, f"{MUTABLE_PREFIX}*")

        history_range = HISTORY_PREFIX, HISTORY_END
        return await self._submit_transaction(select_listing)

    async def read_range(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        clause = "key >= ? AND key < ? ORDER BY key LIMIT ?"
        return await self._submit_transaction(lambda connection: _select_values(connection, clause, start, end, limit))

    async def list_damaged_keys(self) -> list[str]:
        """SQLite's own check covers the file's structure, but no value."""
        query = "SELECT key FROM entries WHERE checksum != crc32(value)"
        return await self._submit_transaction(lambda connection: [key for (key,) in connection.execute(query)])

    async def delete_keys(self, keys: Sequence[str]) -> None:
        await self._submit_transaction(lambda connection: connection.executemany(_DELETE, zip(keys)).close())

    async def check_integrity(self) -> None:
        (result,) = await self._submit_transaction(
            lambda connection: connection.execute("PRAGMA integrity_check").fetchone()
        )
        if result != "ok":
            raise CorruptFileError(f"{self._path}: {result}")

    async def check_writable(self) -> None:
        """Raise `StoreUnavailableError` if a call has failed, and a write still does."""
        if self._has_failed:
            await self.put(_PROBE_KEY, bytes(_PROBE_BYTES))
            await self.delete_keys([_PROBE_KEY])
            self._has_failed = False

    async def rename_files(self, suffix: str) -> None:
        """Continue with an empty store."""

        def rename_files() -> None:
            if self._connection is not None:
                self._connection.close()
                self._connection = None
            for path in filter(Path.exists, (Path(f"{self._path}{part}") for part in ("", "-wal", "-shm"))):
                path.replace(f"{path}{suffix}")

        await asyncio.wrap_future(self._executor.submit(rename_files))

    async def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        closed = self._executor.submit(lambda: self._connection.close() if self._connection else None)
        self._executor.shutdown(wait=False)
        await asyncio.wrap_future(closed)

    async def _submit_transaction(self, operation: Callable[[sqlite3.Connection], _Result]) -> _Result:
        if self._is_closed:
            raise StoreUnavailableError(f"{self._path}: the store is closed")
        try:
            async with asyncio.timeout(self._timeout):
                return await asyncio.wrap_future(self._executor.submit(self._run_transaction, operation))
        except TimeoutError as error:
            self._has_failed = True
            raise StoreUnavailableError(f"{self._path}: no response within {self._timeout} s") from error
        except (sqlite3.Error, OSError) as error:
            self._has_failed = True
            error_type = CorruptFileError if type(error) is sqlite3.DatabaseError else StoreUnavailableError
            raise error_type(f"{self._path}: {error}") from error

    def _run_transaction(self, operation: Callable[[sqlite3.Connection], _Result]) -> _Result:
        if self._connection is None:
            self._connection = self._open_connection()
        with self._connection:
            return operation(self._connection)

    def _open_connection(self) -> sqlite3.Connection:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.touch(mode=0o600)
        connection = sqlite3.connect(self._path, timeout=self._timeout, isolation_level=None)
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL)")
        if not connection.execute("SELECT 1 FROM pragma_table_info('entries') WHERE name = 'checksum'").fetchone():
            connection.execute("ALTER TABLE entries ADD COLUMN checksum INTEGER")  # NULL in the rows of release 0.1
        connection.create_function("crc32", 1, zlib.crc32)
        return connection


def has_key(path: Path, key: str) -> bool:
    """Blocks on the disk. An unreadable file counts as having `key`."""
    if not path.exists():
        return False
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            return connection.execute("SELECT 1 FROM entries WHERE key = ?", (key,)).fetchone() is not None
    except sqlite3.Error:
        return True


def _select_value(connection: sqlite3.Connection, key: str) -> bytes | None:
    return _select_values(connection, "key = ?", key).get(key)


def _select_values(connection: sqlite3.Connection, clause: str, *parameters: object) -> dict[str, bytes]:
    values = {}
    for key, value, checksum in connection.execute(
        f"SELECT key, value, checksum FROM entries WHERE {clause}", parameters
    ):
        if checksum not in (None, zlib.crc32(value)):
            raise sqlite3.DatabaseError(f"the value of key {key} does not match its checksum")
        values[key] = value
    return values


def _write_values(connection: sqlite3.Connection, values: Mapping[str, bytes]) -> None:
    connection.executemany(_UPSERT, ({"key": key, "value": value} for key, value in values.items()))
