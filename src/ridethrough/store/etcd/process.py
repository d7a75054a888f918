"""The etcd child process: its version, command line, directory and lifetime. No file of etcd's is read."""

import asyncio
import contextlib
import errno
import os
import re
import shutil
import subprocess
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

from ridethrough.model.errors import RidethroughError
from ridethrough.process.children import wrap_command
from ridethrough.store.base import MAX_REQUEST_KEYS, StoreUnavailableError
from ridethrough.store.etcd.config import EtcdConfig
from ridethrough.store.replica import ETCD_DATA_DIRECTORY, ETCD_DIRECTORY, FIRST_FORMAT_FILE

MIN_VERSION = (3, 4)

_POLL_INTERVAL = 0.05
_TERMINATION_TIMEOUT = 0.5
_MAX_OUTPUT_BYTES = 8 << 20
_MIN_FREE_BYTES = 160_000_000  # etcd preallocates two log segments of 64 MB


class EtcdProcess:
    """The methods that are no coroutines block on the disk."""

    def __init__(self, config: EtcdConfig, name: str, data_directory: Path) -> None:
        self._config, self._name = config, name
        self._directory = data_directory.absolute() / ETCD_DIRECTORY
        self._data_path = data_directory.absolute() / ETCD_DATA_DIRECTORY
        self._output_path = self._directory / "etcd.log"
        self._first_format_path = data_directory / FIRST_FORMAT_FILE
        self._executable, self.version = "", MIN_VERSION

    async def check_version(self) -> None:
        remedy = "install etcd 3.4 or a later 3.x (Debian: etcd-server), or run one placer"
        if (executable := shutil.which(self._config.executable)) is None:
            raise RidethroughError(f"executable {self._config.executable!r} is not on PATH; {remedy}")
        result = await asyncio.to_thread(subprocess.run, [executable, "--version"], capture_output=True)
        match = re.search(rb"etcd Version: (\d+)\.(\d+)", result.stdout)
        if match is None or not MIN_VERSION <= (int(match[1]), int(match[2])) < (4, 0):
            output = (result.stdout or result.stderr).decode(errors="replace").partition("\n")[0][:200]
            raise RidethroughError(f"`{executable} --version` printed {output!r}; {remedy}")
        self._executable, self.version = os.path.abspath(executable), (int(match[1]), int(match[2]))

    def clear_data(self) -> None:
        """Delete etcd's data. Raise `OSError` if etcd could not run, so that no join starts on a full disk."""
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self._first_format_path.exists():  # release 0.1's data may be the only copy of an epoch
            with contextlib.suppress(FileNotFoundError):
                self._data_path.rename(f"{self._data_path}-0.1-{time.time_ns()}")
            self._first_format_path.rename(f"{self._first_format_path}-0.1")
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._data_path)
        if shutil.disk_usage(self._directory).free < _MIN_FREE_BYTES:
            raise OSError(errno.ENOSPC, f"etcd needs {_MIN_FREE_BYTES} bytes of disk space", str(self._directory))
        self.rotate_output()
        with self._output_path.open("a") as output:  # fails on a read-only disk
            output.write("\n")

    def rotate_output(self) -> None:
        """Bound etcd.log. etcd holds it open in append mode, so it is copied and truncated."""
        if self._output_path.exists() and self._output_path.stat().st_size > _MAX_OUTPUT_BYTES:
            try:
                shutil.copyfile(self._output_path, self._output_path.with_suffix(".log.1"))
            finally:
                os.truncate(self._output_path, 0)

    async def run_etcd(self, cluster: Mapping[str, str], token: str | None, election_timeout_ms: int) -> NoReturn:
        """Run etcd until cancelled, and raise `StoreUnavailableError` if it exits.

        `cluster` has the peer URLs by name. With a `token` they found a cluster, and otherwise it already exists.
        """
        # etcd reads any option from an ETCD_ variable, including ones that bypass the supervisor. It would also send
        # its peer traffic through `https_proxy`, whereas placers connect directly.
        environment = {
            name: value
            for name, value in os.environ.items()
            if not (name.startswith("ETCD_") or name.lower().endswith("_proxy")) or name == "ETCD_UNSUPPORTED_ARCH"
        }
        with await asyncio.to_thread(lambda: self._output_path.open("ab")) as output:
            process = subprocess.Popen(
                wrap_command(self._build_command(cluster, token, election_timeout_ms)),
                cwd=self._directory,
                env={"GOMAXPROCS": "2", "GOGC": "25", **environment},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
        try:
            status = await _wait_for_exit(process, 4 * _POLL_INTERVAL)
            raise StoreUnavailableError(f"etcd exited with status {status}; see {self._output_path}")
        finally:
            try:
                process.terminate()  # A Raft leader transfers its leadership on SIGTERM.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_TERMINATION_TIMEOUT):
                        await _wait_for_exit(process)
            finally:
                process.kill()
                await _wait_for_exit(process)

    def _build_command(self, cluster: Mapping[str, str], token: str | None, election_timeout_ms: int) -> list[str]:
        config, member = self._config, self._config.local_member
        options: dict[str, object] = {
            "name": self._name,
            "data-dir": self._data_path,
            "listen-peer-urls": config.listen_peer_url or member.peer_url,
            "listen-client-urls": config.listen_client_url or member.client_url,
            "initial-advertise-peer-urls": member.peer_url,
            "advertise-client-urls": member.client_url,
            "initial-cluster": ",".join(map("=".join, (cluster or {self._name: member.peer_url}).items())),
            "initial-cluster-state": "new" if token and cluster else "existing",
            "initial-cluster-token": token or "unused",
            "election-timeout": election_timeout_ms,
            "heartbeat-interval": config.heartbeat_interval_ms * election_timeout_ms // config.election_timeout_ms,
            "pre-vote": "true",
            "strict-reconfig-check": "false",  # it refuses a learner while any member is down
            "max-txn-ops": MAX_REQUEST_KEYS + 1,  # the comparison of the generation encloses each request
            "quota-backend-bytes": config.quota_bytes,
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "5s",  # no reader uses an old revision
            "snapshot-count": 500,
            "max-wals": 2,
            "logger": "zap",
            "log-level": "warn",
        }
        if config.tls:
            for prefix in ("", "peer-"):
                options[f"{prefix}trusted-ca-file"] = os.path.abspath(config.tls.ca_file)
                options[f"{prefix}cert-file"] = os.path.abspath(config.tls.certificate_file)
                options[f"{prefix}key-file"] = os.path.abspath(config.tls.key_file)
                options[f"{prefix}client-cert-auth"] = "true"
            # The certificate authenticates a peer, whose source address differs from it behind a proxy or NAT.
            prefix = "experimental-" if self.version < (3, 6) else ""
            options[f"{prefix}peer-skip-client-san-verification"] = "true"
        return [self._executable, *(f"--{name}={value}" for name, value in options.items())]


async def _wait_for_exit(process: subprocess.Popen[bytes], interval: float = _POLL_INTERVAL) -> int:
    while (exit_status := process.poll()) is None:
        await asyncio.sleep(interval)
    return exit_status
