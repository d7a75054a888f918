"""The admin API of a running cluster with TLS."""

import datetime
import json

import aiohttp
import pytest
from msgspec.structs import replace

from ridethrough.deployment.credentials import CERTIFICATE_LIFETIME
from tests.monitoring.cluster import PIPELINE, start_cluster
from tests.polling import wait_until

pytestmark = pytest.mark.cluster


async def test_a_paused_or_isolated_placer_neither_undoes_nor_hides_a_change():
    async def is_current():
        return not (await cluster.admin.get_status(placer=2)).is_stale

    async with start_cluster(3, tls=True) as cluster:
        url, path = cluster.client_config.placers[2].url, "/v1/pipelines/grid"
        await wait_until(is_current)  # a paused placer completes no handshake, so this opens the connection
        await cluster.inject_fault("pause", "placer:2")
        with pytest.raises(TimeoutError):
            await cluster.admin._session.delete(url + path, timeout=aiohttp.ClientTimeout(total=0.5))
        report = await cluster.admin.deploy(replace(PIPELINE, weight=2.0))
        await cluster.inject_fault("resume", "placer:2")
        await wait_until(is_current)
        await cluster.send_request(f"{path}?dry_run=true", "client", url, "DELETE")  # queues behind the first request
        changes = [(entry.epoch, item) for entry in await cluster.admin.get_history() for item in entry.changes]
        audits = [(item.action, item.token_name, item.address) for _, item in changes]
        assert audits == [("deploy: grid", "admin", "127.0.0.1")] * 2 and changes[-1][0] == report.epoch

        absent_url = f"{cluster.client_config.placers[0].url}/v1/pipelines/absent"  # placer 2 has just stalled
        for retry, expected_status in (("false", 400), ("yes", 400), ("true", 200)):
            headers = {"Ridethrough-Retry": retry}
            async with cluster.admin._session.delete(absent_url, headers=headers) as response:
                assert response.status == expected_status

        expiry = (await cluster.admin.get_status(placer=0)).certificate_expiry
        remaining = expiry.time - datetime.datetime.now(datetime.UTC)
        assert (remaining.days, expiry.host) == (CERTIFICATE_LIFETIME.days - 1, "127.0.0.1")
        assert await cluster.read_metric("certificate_expiry_timestamp_seconds") == expiry.time.timestamp()

        for index in (0, 1):
            await cluster.inject_fault("crash", f"placer:{index}")
        for suffix, expected_status in (("", 503), ("?stale=true", 200)):
            assert (await cluster.send_request(path + suffix, url=url))[0] == expected_status
        assert json.loads((await cluster.send_request("/v1/status", url=url))[1])["is_stale"]
