"""Groups a recording's readings by window, whatever their order: an external merge sort with one pass."""

import contextlib
import mmap
import tempfile
from collections.abc import Iterator
from itertools import pairwise
from typing import IO, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.formats.readings import Readings, concatenate_readings
from ridethrough.model.arrays import IntArray, find_run_starts
from ridethrough.model.errors import RidethroughError

MIN_RUN_LENGTH = 1 << 19  # smaller batches are joined, so that a window is in few runs
MAX_MEMORY_BYTES = 1 << 30  # later runs go to a temporary file
MAX_JOINED_LENGTH = 1 << 12  # copying a window's slices of this mean length costs less than a call for each


class _StoredRun(NamedTuple):
    length: int
    locations: list[tuple[np.dtype[Any], int]]  # each column's type, and its offset in the temporary file


class WindowIndex:
    """Each *run* has consecutive readings of the recording, in a stable order by window."""

    def __init__(self, window_ms: int) -> None:
        self.reading_count = 0
        self._window_ns = window_ms * 10**6
        self._pending: list[Readings] = []
        self._pending_count = self._byte_count = 0
        self._runs: list[list[NDArray[Any]] | _StoredRun] = []  # the first four columns of `Readings`
        self._slices: list[IntArray] = []  # of each run: rows of a window, the run, and a start and a stop in it
        self._file: IO[bytes] | None = None

    def add_readings(self, readings: Readings) -> None:
        self._pending.append(readings)
        self._pending_count += len(readings.sources)
        self.reading_count += len(readings.sources)
        if self._pending_count >= MIN_RUN_LENGTH:
            self._store_run()

    def iterate_windows(self) -> Iterator[tuple[int, list[Readings]]]:
        """Yield each window that has readings, in ascending order. Its readings are in the order of the recording."""
        self._store_run()
        slices = np.concatenate([np.zeros((0, 4), np.int64), *self._slices])
        slices, runs = slices[slices[:, 0].argsort(kind="stable")], self._map_runs()
        for first, last in pairwise([*find_run_starts(slices[:, 0]).tolist(), len(slices)]):
            parts = [
                Readings._make([*(column[start:stop] for column in runs[run]), ()])
                for _, run, start, stop in slices[first:last].tolist()
            ]
            is_fragmented = sum(len(part.sources) for part in parts) <= MAX_JOINED_LENGTH * len(parts)
            yield slices.item(first, 0), [concatenate_readings(parts)] if is_fragmented else parts

    def close(self) -> None:
        if self._file is not None:
            with contextlib.suppress(OSError):  # its buffer may not fit either
                self._file.close()

    def _store_run(self) -> None:
        columns: list[NDArray[Any]] = list(concatenate_readings(self._pending)[:4])
        self._pending, self._pending_count = [], 0
        if not len(windows := columns[2] // self._window_ns):
            return
        if (windows[1:] < windows[:-1]).any():
            keys = windows - windows.min()
            order = (keys.astype(np.uint16) if keys.max() < 1 << 16 else keys).argsort(kind="stable")  # a radix sort
            columns, windows = [column.take(order) for column in columns], windows.take(order)
        starts = find_run_starts(windows)
        stops = np.append(starts[1:], len(windows))
        self._slices.append(np.column_stack([windows[starts], np.full_like(starts, len(self._runs)), starts, stops]))
        self._byte_count += sum(column.nbytes for column in columns)
        self._runs.append(columns if self._byte_count <= MAX_MEMORY_BYTES else self._write_run(columns))

    def _write_run(self, columns: list[NDArray[Any]]) -> _StoredRun:
        try:
            file = self._file = self._file or tempfile.TemporaryFile()  # noqa: SIM115
            locations = []
            for column in columns:
                locations.append((column.dtype, file.seek(file.tell() + -file.tell() % column.itemsize)))
                file.write(np.ascontiguousarray(column).data)
            file.flush()
        except OSError as error:
            raise RidethroughError(
                f"cannot write a temporary file in {tempfile.gettempdir()}: {error.strerror}; "
                "set TMPDIR to a directory with 24 free bytes for each reading"
            ) from None
        return _StoredRun(len(columns[0]), locations)

    def _map_runs(self) -> list[list[NDArray[Any]]]:
        data = b"" if self._file is None else mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ)
        return [
            [np.frombuffer(data, dtype, run.length, offset) for dtype, offset in run.locations]
            if isinstance(run, _StoredRun)
            else run
            for run in self._runs
        ]
