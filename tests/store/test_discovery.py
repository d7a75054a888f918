import asyncio
import contextlib
from urllib.parse import urlsplit

import pytest

from ridethrough.store.cold_start import DiskReport
from ridethrough.store.cold_start_wait import ColdStartWait
from ridethrough.store.discovery import PeerDiscovery
from ridethrough.store.etcd_api import cancel_tasks, create_ssl_context
from tests.polling import wait_until
from tests.store.cluster import EtcdCluster


@pytest.mark.parametrize("method", ["kv/txn", "maintenance/status"])
async def test_connection_whose_handshake_outlasts_the_discovery_is_closed(tmp_path, method):
    """Otherwise a client reuses it, and never reaches the etcd process that has taken over the port."""

    async def open_connection():
        with contextlib.suppress(OSError):
            return await asyncio.open_connection(address.hostname, address.port)

    async with EtcdCluster(tmp_path, 3) as cluster, asyncio.timeout(10):
        address = urlsplit(cluster.members[0].client_url)
        config = cluster.get_config(0)
        discovery = PeerDiscovery(config, cluster.api, DiskReport(0, None, False), ColdStartWait(config))
        task = asyncio.create_task(discovery.wait_for_peers())
        reader, writer = await wait_until(open_connection)
        with contextlib.closing(writer):
            await asyncio.sleep(0.1)  # The server accepts the connection.
            await cancel_tasks([task])
            await writer.start_tls(create_ssl_context(cluster.tls), server_hostname=address.hostname)
            body = '{"disk": {"index": 1, "position": null, "is_sealed": false}}'
            writer.write(f"POST /v3/{method} HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            assert (await reader.read()).startswith(b"HTTP/1.1 503")
