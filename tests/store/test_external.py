"""Placers on an etcd that somebody else operates, with its default limits and user authentication."""

import asyncio
import contextlib
import subprocess
from functools import partial

import aiohttp
import pytest

import ridethrough
from ridethrough.store.backup import decode_backup
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.api import EtcdApi, retry_call
from ridethrough.store.etcd.client import EtcdStore
from ridethrough.store.etcd.config import EtcdMember
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.ports import PortAllocator
from tests.faults.harness import make_workload
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

PIPELINE, INVENTORY = make_workload(machines=1, utilization=0.5)
PERMISSION = {"key": b"grid/", "range_end": b"grid0"}


class ExternalEtcd:
    def __init__(self, directory, allocator):
        self.url, peer_url = (f"http://127.0.0.1:{allocator.allocate_port()}" for _ in range(2))
        self._command = ["etcd", f"--data-dir={directory}", f"--listen-peer-urls={peer_url}", "--bcrypt-cost=4"]
        self._command += [f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"]
        self.api = EtcdApi(None)

    def start(self):
        self._process = subprocess.Popen(self._command, stderr=subprocess.DEVNULL)

    def stop(self):
        self._process.kill()
        self._process.wait()

    async def call_as_root(self, method, request):
        login = {"name": "root", "password": "root"}
        token = (await self.api.call_method(self.url, "auth/authenticate", login, timeout=10))["token"]
        return await self.api.call_method(self.url, method, request, timeout=10, token=token)


@pytest.fixture
async def etcd(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        etcd = ExternalEtcd(tmp_path / "etcd", stack.enter_context(contextlib.closing(PortAllocator())))
        etcd.start()
        stack.callback(etcd.stop)
        stack.push_async_callback(etcd.api.close)
        call_method = partial(etcd.api.call_method, etcd.url, timeout=10)
        await asyncio.wait_for(retry_call(partial(call_method, "kv/put", {"key": b"head", "value": b"other"})), 30)
        for name in ("root", "grid"):
            await call_method("auth/user/add", {"name": name, "password": name})
            await call_method("auth/role/add", {"name": name})
            await call_method("auth/user/grant", {"user": name, "role": name})
        await call_method("auth/role/grant", {"name": "grid", "perm": {"permType": "READWRITE", **PERMISSION}})
        await call_method("auth/enable", {})
        yield etcd


async def test_wrong_password_and_a_prefix_without_permission_are_reported(etcd):
    for password, prefix, message in (("wrong", "grid/", "authentication failed"), ("grid", "", "permission denied")):
        store = EtcdStore([etcd.url], tls=None, timeout=1, key_prefix=prefix, login=("grid", password))
        with pytest.raises(StoreUnavailableError, match=message):
            await store.get("head")
        await store.close()


async def test_placers_stay_within_their_prefix_and_are_ready_only_while_etcd_is_usable(etcd, tmp_path):
    async def has_state(is_usable):
        headers = {"Authorization": f"Bearer {cluster.client_config.token}"}
        async with aiohttp.ClientSession(cluster.client_config.placers[0].url, headers=headers) as session:
            metrics, readiness = await (await session.get("/metrics")).text(), await session.get("/readyz")
        return f"store_has_leader {float(is_usable)}" in metrics and (readiness.status == 200) == is_usable

    (tmp_path / "password").write_text("grid\n")
    overrides = {"members": [EtcdMember("etcd", "", etcd.url)], "index": 0, "tls": None, "listen_client_url": None}
    overrides |= {"external": True, "key_prefix": "grid/", "user": "grid", "password_file": str(tmp_path / "password")}
    async with (
        LocalCluster(INVENTORY, ClusterOptions(placer_count=3, etcd_overrides=overrides)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(PIPELINE)
        assert decode_backup(await client.admin.export_backup())["head"] != b"other"
        assert (await etcd.call_as_root("kv/range", {"key": b"\0", "range_end": b"grid/"})).get("kvs") is None
        assert (await etcd.call_as_root("kv/range", {"key": b"grid0", "range_end": b"\0"}))["count"] == "1"

        for permission, is_usable in (("READ", False), ("READWRITE", True)):
            await etcd.call_as_root("auth/role/grant", {"name": "grid", "perm": {"permType": permission, **PERMISSION}})
            await wait_until(partial(has_state, is_usable), timeout=15)
        etcd.stop()
        await wait_until(partial(has_state, False), timeout=15)
        etcd.start()  # which invalidates the placers' tokens
        await wait_until(partial(has_state, True), timeout=15)
        assert (await client.admin.drain(INVENTORY.clusters[0].name)).committed
