"""A member's files. Every function here blocks on the disk.

    etcd-data/         etcd's own directory
    etcd-state.json    the member's role, and the inode number and change time of the seal
    etcd-seal-RANDOM   an empty file
    etcd.log           etcd's output

No program that copies files can set a change time, so a seal that differs from the state file reveals a directory that
was restored or copied. The seal is renewed as the log grows, so that an incremental restore must replace it too.
"""

import errno
import os
import secrets
import shutil
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.store import wal
from ridethrough.store.config import EtcdConfig
from ridethrough.store.database import read_applied_index
from ridethrough.store.history import LogHistory, find_position, is_bootstrap_position

Role = Literal["bootstrap", "learner", "voter"]
_MAX_OUTPUT_BYTES = 8 << 20
_MAX_REPORTED_TERMS = 1000
# etcd preallocates two log segments.
_MIN_FREE_BYTES = 2 * wal.SEGMENT_BYTES + 32_000_000


class _StateFile(msgspec.Struct, frozen=True):
    role: Role
    seal_name: str
    seal_identity: tuple[int, int] | None


@dataclass(frozen=True)
class DiskState:
    # The term and index of the last log entry, or None if the directory cannot run a voter.
    position: tuple[int, int] | None
    # False if the directory is a copy or is corrupt, and so may lack entries and votes that the member acknowledged.
    is_sealed: bool
    history: LogHistory = field(default_factory=LogHistory, compare=False)


class MemberDirectory:
    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()
        self.etcd_path = self.path / "etcd-data"
        self.output_path = self.path / "etcd.log"
        self._wal_path = self.etcd_path / "member" / "wal"
        self._state_path = self.path / "etcd-state.json"

    def has_member(self) -> bool:
        """Return whether a member has ever run here, as far as the files show."""
        state = self._read_state()
        return any(self._wal_path.glob("*.wal")) or (state is not None and state.role != "bootstrap")

    def has_snapshot(self) -> bool:
        return any(self.etcd_path.glob("member/snap/*.snap"))

    def inspect_disk(self) -> DiskState:
        state = self._read_state()
        if state is None or state.role != "voter" or (summary := wal.read_log_summary(self._wal_path)) is None:
            return DiskState(None, False)
        is_sealed = summary.is_intact and self._is_sealed(state)
        # The database of a copy may be more recent than its log.
        commit_index = self._read_commit_index(summary) if is_sealed else summary.hard_state.commit_index
        term_ranges = tuple(summary.term_ranges[-_MAX_REPORTED_TERMS:])
        history = LogHistory(summary.cluster_id, term_ranges, find_position(term_ranges, commit_index))
        return DiskState(summary.position, is_sealed, history)

    def read_log(self) -> wal.LogSummary | None:
        """Return the log's summary with the commit index of `_read_commit_index`, or None unless the log is intact."""
        log = wal.read_log_summary(self._wal_path)
        if log is None or not log.is_intact:
            return None
        return log._replace(hard_state=log.hard_state._replace(commit_index=self._read_commit_index(log)))

    def adopt_cluster_id(self, cluster_id: int) -> None:
        """Move a founder to the cluster `cluster_id`. A log that holds a leader's entry is left unchanged."""
        log = self.read_log()
        if log is not None and is_bootstrap_position(log.position) and log.cluster_id != cluster_id:
            self._create_log(wal.encode_log_with_cluster_id(log, cluster_id))

    def write_seal(self, role: Role) -> None:
        """Durably record that the directory is current and has `role`. A crash leaves the old or the new seal valid."""
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        previous_seals = list(self.path.glob("etcd-seal-*"))
        seal = self.path / f"etcd-seal-{secrets.token_hex(8)}"
        temporary_path = self._state_path.with_suffix(".tmp")
        try:
            _write_durably(seal, b"")
            _write_durably(temporary_path, msgspec.json.encode(_StateFile(role, seal.name, _get_file_identity(seal))))
        except OSError:
            seal.unlink(missing_ok=True)
            raise
        temporary_path.replace(self._state_path)
        _sync_path(self.path)
        for previous_seal in previous_seals:
            previous_seal.unlink(missing_ok=True)

    def require_free_space(self) -> None:
        """Raise `OSError` if etcd could not run even after `reset_log`, so that no rejoin starts on a full disk."""
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        free_bytes = shutil.disk_usage(self.path).free + sum(path.stat().st_size for path in self.etcd_path.rglob("*"))
        if free_bytes < _MIN_FREE_BYTES:
            raise OSError(errno.ENOSPC, f"etcd needs {_MIN_FREE_BYTES} bytes of disk space", str(self.path))

    def reset_log(self, member_id: int, cluster_id: int) -> None:
        """Replace etcd's data with an empty log for the learner `member_id`.

        Data of another cluster than `cluster_id` has no replica there, so it is renamed instead of deleted.
        """
        self.write_seal("learner")
        summary = wal.read_log_summary(self._wal_path)
        if summary is not None and summary.cluster_id != cluster_id:
            self.etcd_path.rename(self.path / f"etcd-data-{summary.cluster_id:x}-{secrets.token_hex(4)}")
        elif self.etcd_path.exists():
            shutil.rmtree(self.etcd_path)
        self._create_log(wal.encode_learner_log(member_id, cluster_id))

    def bootstrap_if_marked(self, config: EtcdConfig) -> None:
        """Consume a valid bootstrap mark: create the log of a founding member, which proposes a random cluster ID."""
        state = self._read_state()
        if state is not None and state.role == "bootstrap" and self._is_sealed(state):
            self._create_log(wal.encode_bootstrap_log(config, cluster_id=1 + secrets.randbits(63)))
            self.write_seal("voter")

    def rotate_output(self) -> None:
        """Bound etcd.log. etcd holds it open in append mode, so it is copied and truncated."""
        if self.output_path.exists() and self.output_path.stat().st_size > _MAX_OUTPUT_BYTES:
            try:
                shutil.copyfile(self.output_path, self.output_path.with_suffix(".log.1"))
            finally:
                os.truncate(self.output_path, 0)

    def _create_log(self, segment: bytes) -> None:
        for directory in (self.etcd_path, self._wal_path.parent, self._wal_path):
            directory.mkdir(mode=0o700, exist_ok=True)
            _sync_path(directory.parent)
        temporary_path = self.etcd_path / "segment.tmp"
        _write_durably(temporary_path, segment)
        with temporary_path.replace(self._wal_path / wal.FIRST_SEGMENT_NAME).open("r+b") as file:
            os.posix_fallocate(file.fileno(), 0, wal.SEGMENT_BYTES)
            os.fsync(file.fileno())
        _sync_path(self._wal_path)

    def _read_commit_index(self, log: wal.LogSummary) -> int:
        """etcd does not sync its commit index, so it is raised to the last entry that the database has applied."""
        applied_index = min(read_applied_index(self.etcd_path / "member" / "snap" / "db"), log.position[1])
        return max(log.hard_state.commit_index, applied_index)

    def _is_sealed(self, state: _StateFile) -> bool:
        return _get_file_identity(self.path / state.seal_name) == state.seal_identity

    def _read_state(self) -> _StateFile | None:
        try:
            return msgspec.json.decode(self._state_path.read_bytes(), type=_StateFile)
        except (FileNotFoundError, msgspec.DecodeError):
            return None


def mark_bootstrap(data_directory: str | Path) -> None:
    """Permit the member in `data_directory` to found a new cluster at its first start.

    Call this once, on the member's own machine. Copying the directory or changing its files' owner voids the mark.
    """
    directory = MemberDirectory(data_directory)
    if directory.has_member():
        raise InvalidInputError(f"{directory.path} already holds an etcd member; a cluster is bootstrapped only once")
    directory.write_seal("bootstrap")


def _get_file_identity(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_ctime_ns


def _write_durably(path: Path, content: bytes) -> None:
    path.write_bytes(content)
    _sync_path(path)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
