"""Runs HAProxy in front of the gateways, with the settings that docs/gateway.md recommends."""

import asyncio
import shutil
import socket
import tempfile
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

from ridethrough.model.errors import InvalidInputError

_MAX_BODY_BYTES = 2**23  # HAProxy retries only a request that fits its buffer


def build_configuration(urls: Sequence[str], listener: str, deadline_ms: int) -> str:
    servers = "".join(f"  server g{index} {url.removeprefix('http://')} check\n" for index, url in enumerate(urls))
    return f"""\
global
  tune.bufsize {_MAX_BODY_BYTES}
  nbthread 1
  maxconn 200
listen gateways
  mode http
  bind {listener}
  balance roundrobin
  option httpchk GET /healthz
  option http-buffer-request
  option redispatch 1
  retries 4
  retry-on all-retryable-errors
  timeout client 30s
  timeout connect {deadline_ms // 5}ms
  timeout server {deadline_ms // 5}ms
  default-server inter 250ms fall 2 rise 2
{servers}"""


@asynccontextmanager
async def run_haproxy(urls: Sequence[str], deadline_ms: int) -> AsyncIterator[str]:
    """Yield its URL. It ends with this process, even after SIGKILL."""
    program = shutil.which("haproxy") or shutil.which("haproxy", path="/usr/sbin")
    if program is None or not all(url.startswith("http://") for url in urls):
        raise InvalidInputError("--ingest haproxy needs the program haproxy, and gateways without TLS")
    with socket.create_server(("127.0.0.1", 0)) as listener, tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "haproxy.cfg")
        path.write_text(build_configuration(urls, f"fd@{listener.fileno()}", deadline_ms))
        command = "setpriv", "--pdeathsig", "KILL", program, "-db", "-f", path
        process = await asyncio.create_subprocess_exec(*command, pass_fds=[listener.fileno()])
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()
