"""Remembers across restarts which sources have an acknowledged reading in a window that has not begun.

A gateway covers the windows that begin after its start. Its predecessor may have acknowledged a reading of such a
window from a sender whose clock is ahead, and that reading is gone. The record need not survive a reboot, which takes
longer than `max_lead_ms`.
"""

import contextlib
import hashlib
import os
import secrets
import socket
import stat
import tempfile
import zlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from ridethrough.client.producer.core import MAX_CLOCK_STEP
from ridethrough.model.arrays import IntArray
from ridethrough.model.config import split_address

_SLOT_COUNT = 2**16  # sources that share a slot lose each other's windows after a restart, and nothing else
_IDENTITY_BYTES = 16
_FILE_SIZE = 8 * (_SLOT_COUNT + 1)


def compute_slots(pipeline: str, source_names: Sequence[str]) -> IntArray:
    digests = (zlib.crc32(f"{pipeline}/{name}".encode()) for name in source_names)
    return np.fromiter(digests, np.int64, len(source_names)) % _SLOT_COUNT


def find_default_path(listen_address: str) -> Path:
    """Return a path in systemd's `StateDirectory`, or else in a private temporary directory."""
    directory = os.environ.get("STATE_DIRECTORY", "").partition(":")[0]
    name = f"early-readings-{hashlib.sha256(listen_address.encode()).hexdigest()[:16]}"
    return Path(directory or Path(tempfile.gettempdir(), f"ridethrough-gateway-{os.getuid()}"), name)


def read_identity(listen_address: str) -> str | None:
    """Return the secret that the successive gateways at `listen_address` share, or None if they cannot."""
    has_fixed_port = split_address(listen_address)[1] != 0
    return EarlyReadingRecord(find_default_path(listen_address)).read_identity() if has_fixed_port else None


def _find_latest_time(timestamps: IntArray, now_ns: int) -> int:
    recorded_ns = timestamps.item(-1)
    return recorded_ns if 0 < recorded_ns - now_ns <= MAX_CLOCK_STEP * 1e9 else now_ns


class EarlyReadingRecord:
    """A file that is mapped into memory, and created at the first request. Its last entry is the latest fleet time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._timestamps: IntArray | None = None

    def read_timestamps(self, slots: IntArray, now_ns: int) -> IntArray:
        """Return the latest recorded timestamp of each of `slots`, or 0. A step back of fleet time makes all early.

        Needs no writable disk. Raise OSError if the file exists and cannot be read.
        """
        timestamps = self._read_file() if self._timestamps is None else self._timestamps
        latest_ns = _find_latest_time(timestamps, now_ns)
        return np.maximum(timestamps[slots], latest_ns if latest_ns > now_ns else 0)

    def read_identity(self) -> str | None:
        """Return a name that only the gateways share that share this record, or None if it cannot be stored."""
        path = self._path.with_suffix(".id")
        try:
            self._path.parent.mkdir(mode=0o700, exist_ok=True)
            self._check_directory()
            if not path.exists():
                path.touch(mode=0o600)
                path.write_text(secrets.token_hex(_IDENTITY_BYTES))
            identity = path.read_text(errors="replace")
        except OSError:
            return None
        return f"{socket.gethostname()}/{identity}" if len(identity) == 2 * _IDENTITY_BYTES else None

    def record_time(self, now_ns: int) -> None:
        with contextlib.suppress(OSError):
            timestamps = self._map_file()
            timestamps[-1] = _find_latest_time(timestamps, now_ns)

    def record_timestamps(self, slots: IntArray, timestamps: IntArray) -> None:
        """Raise OSError if the file cannot be written."""
        np.maximum.at(self._map_file(), slots, timestamps)

    def _check_directory(self) -> None:
        status = self._path.parent.stat()
        if status.st_uid != os.getuid() or status.st_mode & stat.S_IWOTH:
            raise PermissionError(f"another user can write to {self._path.parent}")

    def _read_file(self) -> IntArray:
        """A full disk leaves the file absent or short, and then no early reading has been acknowledged."""
        data = b""
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            self._path.stat()
            self._check_directory()
            data = self._path.read_bytes()
        return np.frombuffer(data.ljust(_FILE_SIZE, b"\0"), np.int64, _SLOT_COUNT + 1)

    def _map_file(self) -> IntArray:
        if self._timestamps is None:
            self._path.parent.mkdir(mode=0o700, exist_ok=True)
            self._check_directory()
            with open(self._path, "a+b") as file:
                os.posix_fallocate(file.fileno(), 0, _FILE_SIZE)  # or a full disk would raise SIGBUS
                self._timestamps = np.asarray(np.memmap(file, np.int64, "r+", shape=_SLOT_COUNT + 1))
        return self._timestamps
