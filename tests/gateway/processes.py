"""A `ridethrough gateway` process with an HTTP client."""

import asyncio
import contextlib
import json
import os
import re
import signal
import subprocess
import sys

import aiohttp
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from ridethrough.gateway.config import GatewayConfig
from ridethrough.model.config import load_config, write_config
from tests.polling import wait_until

TIMEOUT_S = 60
NON_MEMBER = {"cluster": None, "peer_listen": None}


class GatewayProcess:
    def __init__(self, process, session, address, config_path=None, log_path=None):
        self.process, self.session, self.address = process, session, address
        self._config_path, self._log_path = config_path, log_path

    async def reload_config(self, **fields):
        """Change the file, send SIGHUP, and return the log entry of the outcome."""

        def list_outcomes():
            lines = self._log_path.read_text().split("\n")[:-1]
            return [json.loads(line) for line in lines if re.search("reload(ed)? the configuration", line)]

        count = len(list_outcomes())
        write_config(
            self._config_path, msgspec.structs.replace(load_config(self._config_path, GatewayConfig), **fields)
        )
        self.process.send_signal(signal.SIGHUP)
        return (await wait_until(lambda: list_outcomes()[count:]))[0]

    async def send_request(self, method, path, body=None, **options):
        async with self.session.request(method, path, data=body, **options) as response:
            data = await response.read()
            return response.status, json.loads(data) if response.content_type == "application/json" else data

    async def read_metric(self, name, **labels):
        families = text_string_to_metric_families((await self.send_request("GET", "/metrics"))[1].decode())
        samples = [
            sample for family in families for sample in family.samples if sample.name == f"ridethrough_gateway_{name}"
        ]
        return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())

    async def wait_for_metric(self, name, minimum=1, **labels):
        async def has_reached_minimum():
            return await self.read_metric(name, **labels) >= minimum

        await wait_until(has_reached_minimum, lambda: f"{name} {labels} is below {minimum}")

    async def wait_for_health(self, expected_status):
        async def get_expected_response():
            status, body = await self.send_request("GET", "/healthz")
            return status == expected_status and body

        return await wait_until(get_expected_response)

    @contextlib.asynccontextmanager
    async def open_stream(self, pipeline, **options):
        """Yield an iterator of each event's type, id and decoded data."""

        async def read_events(response):
            while block := await asyncio.wait_for(response.content.readuntil(b"\n\n"), TIMEOUT_S):
                fields = dict(line.partition(": ")[::2] for line in block.decode().splitlines())
                if "data" in fields:
                    yield fields["event"], fields.get("id"), json.loads(fields["data"])

        path = f"/v1/pipelines/{pipeline}/outputs/root/stream"
        async with self.session.get(path, raise_for_status=True, **options) as response:
            assert response.content_type == "text/event-stream"
            yield read_events(response)


@contextlib.asynccontextmanager
async def start_gateway(cluster, directory, /, health_status=200, **fields):
    """Run the command with the settings of the cluster's first gateway, except for `fields`."""
    template = load_config(cluster.directory.get_gateway_config_path(0), GatewayConfig)
    config_path, log_path = directory / "gateway.toml", directory / "gateway.log"
    write_config(config_path, msgspec.structs.replace(template, **{"listen": "127.0.0.1:0", "name": ""} | fields))
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, "-m", "ridethrough", "gateway", config_path],
            stderr=log,
            env=os.environ | {"STATE_DIRECTORY": str(directory)},
        )

    async def find_port():
        assert process.poll() is None, log_path.read_text()
        return next(
            (json.loads(line)["port"] for line in log_path.read_text().splitlines() if '"listening"' in line), None
        )

    try:
        address = f"127.0.0.1:{await wait_until(find_port)}"
        headers = {"Authorization": f"Bearer {cluster.client_config.token}"}
        async with aiohttp.ClientSession(
            f"http://{address}", headers=headers, timeout=aiohttp.ClientTimeout(TIMEOUT_S)
        ) as session:
            gateway = GatewayProcess(process, session, address, config_path, log_path)
            await gateway.wait_for_health(health_status)
            yield gateway
        if process.returncode is None:
            process.terminate()
            assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 0, log_path.read_text()
        assert "Traceback" not in log_path.read_text(), log_path.read_text()
    finally:
        process.kill()
        process.wait()
