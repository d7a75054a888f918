"""Stores results in SQLite, within limits of age and size, and finds them by time."""

import os
import sqlite3
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import zstandard

from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError, RidethroughError

if TYPE_CHECKING:  # it imports numpy, which would slow the start of `ridethrough archive`
    from ridethrough.gateway.config import ArchiveConfig

FORMAT_VERSION = 1  # SQLite's `user_version`
FILE_NAME = "results.sqlite"
MAX_TIME_MS = 2**62
_PAGE_ROW_COUNT = 1000
_PAGE_BYTES = 4 * 2**20
_ROWS_PER_INSERT = 1000  # the writer's thread waits for the interpreter lock after each statement
# A transaction needs free disk space for every page that it changes, so a large deletion is committed in parts.
_ROWS_PER_DELETION, _BYTES_PER_DELETION = 1000, 2**20

_CREATE_SCHEMA = f"""
PRAGMA auto_vacuum = FULL;
BEGIN;
CREATE TABLE results (
    pipeline TEXT NOT NULL,
    output TEXT NOT NULL,
    window_start_ms INTEGER NOT NULL,
    window_end_ms INTEGER NOT NULL,
    coverage REAL NOT NULL,
    data BLOB NOT NULL,  -- JSON, compressed with Zstandard
    UNIQUE (pipeline, output, window_end_ms)
);
CREATE INDEX results_by_time ON results (window_end_ms);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
# Optional within format 1: a release before 0.2.3 neither writes nor reads it.
_CREATE_TIMINGS = """
CREATE TABLE IF NOT EXISTS timings (pipeline TEXT PRIMARY KEY, window_ms INTEGER, deadline_ms INTEGER) WITHOUT ROWID
"""
_DELETE_EXPIRED = f"""
DELETE FROM results WHERE rowid IN
    (SELECT rowid FROM results WHERE window_end_ms < ? ORDER BY window_end_ms LIMIT {_ROWS_PER_DELETION})
"""
_DELETE_OLDEST = "DELETE FROM results WHERE window_end_ms = (SELECT min(window_end_ms) FROM results)"


class ArchiveConfigurationError(RidethroughError):
    """The path, its permissions or the format version is wrong. Unlike a disk fault, this prevents a start."""


class EncodedResult(NamedTuple):
    pipeline: str
    output: str
    window_start_ms: int
    window_end_ms: int
    coverage: float
    data: bytes  # one line of JSON


class PipelineTiming(NamedTuple):
    window_ms: int
    deadline_ms: int


class ResultQuery(NamedTuple):
    """Selects the windows that overlap the half-open interval from `since_ms` to `until_ms`."""

    pipeline: str
    output: str
    since_ms: int = 0
    until_ms: int = MAX_TIME_MS


def parse_time(text: str, parameter: str) -> int:
    """Convert Unix milliseconds, or an ISO 8601 time with a UTC offset, to Unix milliseconds."""
    location = f"{parameter} is {quote_value(text)}"
    # Other lengths are refused, because they are likely seconds, nanoseconds or a date.
    if text == "0" or (text.isdecimal() and len(text) == 13):
        return int(text)
    try:
        time = datetime.fromisoformat(text.strip().upper())
    except ValueError:
        raise InvalidInputError(
            f"{location}; expected Unix milliseconds or an ISO 8601 time such as 2027-01-08T04:30:00Z"
        ) from None
    if time.tzinfo is None:
        raise InvalidInputError(f"{location}, which has no UTC offset; append Z or an offset such as +01:00")
    return (time - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1)


def build_query(pipeline: str, output: str, since: str, until: str | None) -> ResultQuery:
    since_ms = parse_time(since, "since")
    until_ms = MAX_TIME_MS if until is None else parse_time(until, "until")
    if until_ms <= since_ms:
        raise InvalidInputError(f"until ({quote_value(until)}) must be later than since ({quote_value(since)})")
    return ResultQuery(pipeline, output, since_ms, until_ms)


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (FileExistsError, NotADirectoryError, PermissionError) as error:
        raise ArchiveConfigurationError(f"archive {path}: {error}") from None
    except (OSError, sqlite3.Error, zstandard.ZstdError) as error:
        raise RidethroughError(f"archive {path}: {error}") from None


def _check_version(connection: sqlite3.Connection, path: Path) -> None:
    [version] = connection.execute("PRAGMA user_version").fetchone()
    if version != FORMAT_VERSION:
        raise ArchiveConfigurationError(
            f"archive {path} has format version {version}; this release reads {FORMAT_VERSION}"
        )


class ArchiveWriter:
    """Appends results durably. Its methods block, and must not run concurrently."""

    def __init__(self, config: "ArchiveConfig") -> None:
        self._config = config
        self._path = Path(config.data_directory, FILE_NAME)
        self._timings: Mapping[str, PipelineTiming] | None = None
        self._compressor = zstandard.ZstdCompressor(write_checksum=True)
        with _translate_errors(self._path), ExitStack() as cleanup:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._path.touch(mode=0o600)
            self._reservation = cleanup.enter_context(tempfile.TemporaryFile(dir=self._path.resolve().parent))
            self._connection = sqlite3.connect(self._path, check_same_thread=False, cached_statements=16)
            cleanup.callback(self.close)
            if self._connection.execute("SELECT 1 FROM sqlite_master").fetchone() is None:
                self._connection.executescript(_CREATE_SCHEMA)
            _check_version(self._connection, self._path)
            self._connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 4194304;"
            )
            self._count_bytes()  # the first access in this mode creates the write-ahead log
            with suppress(sqlite3.OperationalError):  # before the log can take the space that a killed writer reserved
                self._connection.execute("PRAGMA wal_checkpoint").fetchall()
            self._file_ids = self._read_file_ids()
            cleanup.pop_all()

    def _read_file_ids(self) -> list[tuple[int, int]]:
        statuses = [Path(f"{self._path.resolve()}{suffix}").stat() for suffix in ("", "-wal")]
        return [(status.st_dev, status.st_ino) for status in statuses]

    def append_results(
        self, results: Sequence[EncodedResult], now_ms: int, timings: Mapping[str, PipelineTiming] | None = None
    ) -> int:
        """Store `results`, delete the oldest windows past the limits, and return the archive's size in bytes.

        `timings` is by deployed pipeline. If it differs from the last call's, it is stored too.
        """
        expiry_ms = now_ms - int(self._config.retention_days * 86_400_000)
        with _translate_errors(self._path):
            with self._connection:
                self._insert_rows("INSERT OR IGNORE INTO results VALUES {}", results)
                if timings and timings != self._timings:
                    self._replace_timings(timings)
                byte_count = self._delete_old_rows(expiry_ms)
                self._reserve_checkpoint_space(byte_count)
            self._timings = timings
            if self._read_file_ids() != self._file_ids:  # a write to an unlinked file succeeds
                raise OSError("the file was deleted or replaced")
        return byte_count

    def _replace_timings(self, timings: Mapping[str, PipelineTiming]) -> None:
        self._connection.execute(_CREATE_TIMINGS)
        self._connection.execute("DELETE FROM timings")
        rows = [(pipeline, *timing) for pipeline, timing in timings.items()]
        self._connection.executemany("INSERT INTO timings VALUES (?, ?, ?)", rows)

    def _delete_old_rows(self, expiry_ms: int) -> int:
        """Return the remaining size in bytes."""
        connection = self._connection
        byte_count = committed_bytes = self._count_bytes()
        while connection.execute(_DELETE_EXPIRED, (expiry_ms,)).rowcount or (
            byte_count > self._config.max_bytes and connection.execute(_DELETE_OLDEST).rowcount
        ):
            if (byte_count := self._count_bytes()) < committed_bytes - _BYTES_PER_DELETION:
                self._reserve_checkpoint_space(byte_count)
                connection.commit()
                committed_bytes = byte_count
        return byte_count

    def _reserve_checkpoint_space(self, byte_count: int) -> None:
        """Hold the space that the main file needs to grow to `byte_count`.

        Otherwise the write-ahead log can fill the disk, and the checkpoint that would free it fails for good.
        """
        if (growth_bytes := byte_count - self._path.stat().st_size) > 0:
            os.posix_fallocate(self._reservation.fileno(), 0, growth_bytes)

    def _insert_rows(self, statement: str, rows: Sequence[EncodedResult]) -> None:
        """Insert `rows` with their last column compressed, in few calls that release the interpreter lock."""
        variable_limit = self._connection.getlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER)  # 999 before SQLite 3.32
        row_count = min(_ROWS_PER_INSERT, variable_limit // len(EncodedResult._fields))
        for start in range(0, len(rows), row_count):
            chunk = rows[start : start + row_count]
            blobs = self._compressor.multi_compress_to_buffer([row[-1] for row in chunk])
            parameters = [value for index, row in enumerate(chunk) for value in (*row[:-1], blobs[index].tobytes())]
            placeholders = f"({','.join('?' * len(chunk[0]))})"
            self._connection.execute(statement.format(",".join([placeholders] * len(chunk))), parameters)

    def _count_bytes(self) -> int:
        query = "SELECT * FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        page_count, free_page_count, page_size = self._connection.execute(query).fetchone()
        return int((page_count - free_page_count) * page_size)

    def close(self) -> None:
        self._reservation.close()
        self._connection.close()  # checkpoints and deletes the log


def _connect_reader(path: Path, options: str = "") -> sqlite3.Connection:
    with ExitStack() as cleanup:
        connection = cleanup.enter_context(closing(sqlite3.connect(f"{path.as_uri()}?mode=ro{options}", uri=True)))
        _check_version(connection, path)
        cleanup.pop_all()
    return connection


@contextmanager
def _open_for_reading(directory: Path | str) -> Iterator[sqlite3.Connection]:
    path = Path(directory, FILE_NAME).absolute()
    with _translate_errors(path):
        if not path.is_file():
            raise InvalidInputError(f"{directory} is not an archive directory: it has no {FILE_NAME}")
        try:
            connection = _connect_reader(path)
        except sqlite3.OperationalError:
            # The first connection creates the write-ahead log and its index, which needs a writable disk with space.
            # Without a log there is no writer, and the main file is complete.
            has_log = Path(f"{path.resolve()}-wal").exists()
            connection = _connect_reader(path, "&readonly_shm=1" if has_log else "&immutable=1")
        with closing(connection):
            yield connection


def list_outputs(directory: Path | str) -> list[tuple[str, str]]:
    """Return the pipeline and output of every archived result stream, with one index seek for each."""
    outputs = [("", "")]
    statement = (
        "SELECT pipeline, output FROM results WHERE (pipeline, output, window_end_ms) > (?, ?, ?) "
        "ORDER BY pipeline, output LIMIT 1"
    )
    with _open_for_reading(directory) as connection:
        while row := connection.execute(statement, (*outputs[-1], MAX_TIME_MS)).fetchone():
            outputs.append(row)
    return outputs[1:]


def find_timing(directory: Path | str, pipeline: str) -> PipelineTiming | None:
    """Return the timing of `pipeline` that the gateway last stored."""
    statement = "SELECT window_ms, deadline_ms FROM timings WHERE pipeline = ?"
    with _open_for_reading(directory) as connection:
        if connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'timings'").fetchone() is None:
            return None
        row = connection.execute(statement, (pipeline,)).fetchone()
    return PipelineTiming(*row) if row else None


def find_previous_window(directory: Path | str, query: ResultQuery) -> tuple[int, int] | None:
    """Return the start and end of the last archived window before those of `query`."""
    statement = (
        "SELECT window_start_ms, window_end_ms FROM results WHERE pipeline = ? AND output = ? AND window_end_ms <= ? "
        "ORDER BY window_end_ms DESC LIMIT 1"
    )
    with _open_for_reading(directory) as connection:
        window: tuple[int, int] | None = connection.execute(statement, query[:3]).fetchone()
    return window


def read_pages(directory: Path | str, query: ResultQuery) -> Iterator[list[EncodedResult]]:
    """Yield the matching results in window order.

    No transaction stays open between pages, so a slow reader cannot make the write-ahead log grow.
    """
    statement = (
        "SELECT window_start_ms, window_end_ms, coverage, data FROM results "
        f"WHERE pipeline = ? AND output = ? AND window_end_ms > ? ORDER BY window_end_ms LIMIT {_PAGE_ROW_COUNT}"
    )
    decompressor = zstandard.ZstdDecompressor()
    cursor_ms = query.since_ms
    while cursor_ms < query.until_ms:
        page, byte_count = [], 0
        parameters = (query.pipeline, query.output, cursor_ms)
        with _open_for_reading(directory) as connection, closing(connection.execute(statement, parameters)) as rows:
            for start_ms, end_ms, coverage, compressed in rows:
                if start_ms >= query.until_ms or byte_count >= _PAGE_BYTES:
                    break
                cursor_ms, data = end_ms, decompressor.decompress(compressed)
                page.append(EncodedResult(query.pipeline, query.output, start_ms, end_ms, coverage, data))
                byte_count += len(data)
        if not page:
            return
        yield page
