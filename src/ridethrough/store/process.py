"""The etcd child process: its command line and its lifetime."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import AsyncIterator

from ridethrough.model.errors import RidethroughError
from ridethrough.store.base import MAX_REQUEST_KEYS
from ridethrough.store.config import EtcdConfig
from ridethrough.store.directory import MemberDirectory

_POLL_INTERVAL = 0.05
_TERMINATION_TIMEOUT = 0.5
# Sets PR_SET_PDEATHSIG to SIGKILL and executes etcd. `preexec_fn` would be unsafe in a parent that has threads.
_LAUNCHER = """import ctypes, os, sys
if ctypes.CDLL(None).prctl(1, 9, 0, 0, 0) == 0 and os.getppid() == int(sys.argv[1]): os.execv(sys.argv[2], sys.argv[2:])
"""


def build_command(config: EtcdConfig, directory: MemberDirectory) -> list[str]:
    executable = shutil.which(config.executable)
    if executable is None:
        raise RidethroughError(
            f"executable {config.executable!r} is not on PATH; install etcd 3.4 (Debian: etcd-server) or run one placer"
        )
    member = config.local_member
    options: dict[str, object] = {
        "name": member.name,
        "data-dir": directory.etcd_path,
        "listen-peer-urls": config.listen_peer_url or member.peer_url,
        "listen-client-urls": config.listen_client_url or member.client_url,
        "initial-advertise-peer-urls": member.peer_url,
        "advertise-client-urls": member.client_url,
        "initial-cluster": ",".join(f"{peer.name}={peer.peer_url}" for peer in config.members),
        "initial-cluster-state": "existing",  # Only the supervisor founds a cluster.
        "election-timeout": config.election_timeout_ms,
        "heartbeat-interval": config.heartbeat_interval_ms,
        "pre-vote": "true",
        # The check refuses a learner while any member is down. membership.py keeps the quorum size constant instead.
        "strict-reconfig-check": "false",
        "max-txn-ops": MAX_REQUEST_KEYS,
        "quota-backend-bytes": config.quota_bytes,
        "snapshot-count": 500,
        "max-snapshots": 2,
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
        # The certificate authenticates a peer. Its source address differs from the certificate behind a proxy or NAT.
        options["experimental-peer-skip-client-san-verification"] = "true"
    return [os.path.abspath(executable), *(f"--{name}={value}" for name, value in options.items())]


@contextlib.asynccontextmanager
async def run_etcd(command: list[str], directory: MemberDirectory) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run etcd in the caller's process group until the context exits or the calling thread dies."""
    # etcd reads any option from an ETCD_ variable, including ones that bypass the supervisor.
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") or name == "ETCD_UNSUPPORTED_ARCH"
    }
    with await asyncio.to_thread(lambda: directory.output_path.open("ab")) as output:
        process = subprocess.Popen(
            [sys.executable, "-I", "-S", "-c", _LAUNCHER, str(os.getpid()), *command],
            cwd=directory.path,
            env={"GOMAXPROCS": "2", "GOGC": "25", **environment},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    try:
        yield process
    finally:
        try:
            process.terminate()  # A Raft leader transfers its leadership on SIGTERM.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_TERMINATION_TIMEOUT):
                    await wait_for_exit(process)
        finally:
            process.kill()
            await wait_for_exit(process)


async def wait_for_exit(process: subprocess.Popen[bytes]) -> int:
    while (exit_status := process.poll()) is None:
        await asyncio.sleep(_POLL_INTERVAL)
    return exit_status
