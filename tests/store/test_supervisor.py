import asyncio
import contextlib
import os
import random
import ssl
import subprocess
import sys
from functools import partial

import aiohttp
import msgspec
import psutil
import pytest

from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.api import fetch_status
from ridethrough.store.etcd.supervisor import EtcdSupervisor
from ridethrough.store.replica import (
    ETCD_DATA_DIRECTORY,
    FIRST_FORMAT_FILE,
    STORE_FILE,
    has_first_format,
    mark_bootstrap,
)
from ridethrough.store.sqlite import SqliteStore
from tests.polling import wait_until
from tests.store.cluster import EtcdCluster, Writer, create_tls, write_wrapper

pytestmark = pytest.mark.cluster

RUN_SUPERVISOR = """import asyncio, sys, msgspec
from ridethrough.store.etcd.config import EtcdConfig
from ridethrough.store.etcd.supervisor import EtcdSupervisor
from pathlib import Path
from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.store.sqlite import SqliteStore
path = Path(sys.argv[2])
supervisor = EtcdSupervisor(msgspec.json.decode(sys.argv[1], type=EtcdConfig), 0, path, SqliteStore(path / "replica"))
supervisor.set_placers(PlacerSet((Placer(0, "unused:1", ""),)))
asyncio.run(supervisor.run())
"""


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


async def test_etcd_shares_its_parents_process_group_and_dies_with_it(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        arguments = [msgspec.json.encode(cluster.get_config(0)), cluster.get_path(0)]
        with subprocess.Popen([sys.executable, "-c", RUN_SUPERVISOR, *arguments], start_new_session=True) as parent:
            try:
                await cluster.open_store(timeout=30).put("key", b"value")
                (child,) = psutil.Process(parent.pid).children()
                assert (os.getpgid(child.pid), child.cwd()) == (parent.pid, str(cluster.get_path(0) / "etcd"))
            finally:
                parent.kill()
        await wait_until(lambda: has_exited(child))


async def test_killed_etcd_is_restarted_with_its_data(single_member):
    async with Writer(single_member):
        single_member.find_process(0).kill()
    with pytest.raises(InvalidInputError, match="only once"):
        mark_bootstrap(single_member.get_path(0))


@pytest.mark.parametrize(
    ("version", "message"), [(None, "'absent-etcd' is not on PATH"), ("3.3.27", "3.3.27.*install")]
)
async def test_missing_or_old_executable_is_reported(tmp_path, version, message):
    executable = write_wrapper(tmp_path, f"echo etcd Version: {version}") if version else "absent-etcd"
    async with EtcdCluster(tmp_path, executable=executable) as cluster:
        with pytest.raises(RidethroughError, match=message):
            await EtcdSupervisor(cluster.get_config(0), 0, tmp_path, None).run()


async def test_members_ignore_proxy_variables(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, 1) as cluster:
        for name in (names := {"https_proxy", "HTTP_PROXY", "ALL_PROXY"}):
            monkeypatch.setenv(name, cluster.allocate_url())
        await cluster.bootstrap()
        assert names.isdisjoint(cluster.find_process(0).environ())  # Go bypasses a proxy for loopback peers


def write_first_format(directory):
    (directory / ETCD_DATA_DIRECTORY).mkdir(parents=True)
    (directory / FIRST_FORMAT_FILE).write_text('{"phase": "voter"}')


async def test_placer_that_missed_the_upgrade_founds_a_generation_with_a_peer_that_has_a_replica(tmp_path):
    async with EtcdCluster(tmp_path, 3) as cluster:
        replica = SqliteStore(cluster.get_path(1) / STORE_FILE)
        await replica.put("head", b"7-digest")
        await replica.close()
        write_first_format(cluster.get_path(2))
        await cluster.restart(1, 2)
        await wait_until(lambda: cluster.supervisors[2].report.saved_epoch == 7, cluster.describe_members)


async def test_first_format_is_refused_untouched_by_an_etcd_that_cannot_read_it(tmp_path):
    async with EtcdCluster(tmp_path, 1, executable=write_wrapper(tmp_path, "echo etcd Version: 3.6.0")) as cluster:
        write_first_format(cluster.get_path(0))
        cluster.start(0)
        await wait_until(lambda: "etcd 3.4 or 3.5" in cluster.supervisors[0].report.stop_reason)
        assert has_first_format(cluster.get_path(0))


async def test_leadership_moves_to_the_member_that_asks(cluster):
    for index in (3, 1):
        async with asyncio.timeout(30):
            while not (await fetch_status(cluster.api, cluster.members[index].client_url)).is_leader:
                await cluster.supervisors[index].acquire_leadership()
                await asyncio.sleep(0.05)
        assert (await fetch_status(cluster.api, cluster.members[index].client_url)).is_leader


async def test_every_port_requires_a_certificate_of_the_cluster(tmp_path):
    async def is_served(url, identity):
        context = ssl.create_default_context(cafile=cluster.tls.ca_file)
        if identity:
            context.load_cert_chain(identity.certificate_file, identity.key_file)
        with contextlib.suppress(aiohttp.ClientError):
            async with aiohttp.ClientSession() as session, session.get(f"{url}/version", ssl=context):
                return True
        return False

    async with EtcdCluster(tmp_path, 1) as cluster:
        identities = [cluster.tls, None, create_tls(tmp_path / "other")]
        member = cluster.members[0]
        await cluster.bootstrap()
        for url in (member.client_url, member.peer_url):
            assert [await is_served(url, identity) for identity in identities] == [True, False, False]


async def test_old_revisions_are_compacted(single_member):
    store, endpoint = single_member.open_store(timeout=20), single_member.members[0].client_url
    for _ in range(110):
        await store.put("key", b"value")
    with pytest.raises(StoreUnavailableError, match="has been compacted"):
        for _ in range(300):
            await single_member.api.call_method(endpoint, "kv/range", {"key": b"key", "revision": 2}, timeout=20)
            await asyncio.sleep(0.1)


async def test_writes_resume_after_the_quota_alarm(tmp_path, caplog):
    caplog.set_level("INFO", "ridethrough.store")
    quota_bytes = 4_000_000
    async with EtcdCluster(tmp_path, 3, quota_bytes=quota_bytes) as cluster:
        await cluster.bootstrap()
        request = {"key": b"large", "value": random.Random(1).randbytes(200_000)}
        async with Writer(cluster, interval=0.1):
            with pytest.raises(StoreUnavailableError):  # refused by the alarm, or by the restart that follows it
                for _ in range(200):
                    await cluster.api.call_method(cluster.members[0].client_url, "kv/put", request, timeout=20)
            await wait_until(lambda: "etcd has exceeded quota_bytes" in caplog.text)
        await wait_until(
            lambda: all(item.status and item.status.db_size < quota_bytes / 2 for item in cluster.supervisors.values())
        )


async def test_an_obsolete_replica_fills_no_store_and_is_kept_until_the_store_has_an_epoch(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        cluster.start(0)
        supervisor = cluster.supervisors[0]
        supervisor.discard_replica = partial(supervisor._replica.rename_files, ".obsolete")
        await supervisor._replica.put("head", b"9-obsolete")
        await cluster.wait_for_state("voter", 0)
        store = cluster.open_store(timeout=20)
        await asyncio.sleep(1)  # two checks of the replica
        assert (await store.get("head"), await supervisor._replica.get("head")) == (None, b"9-obsolete")
        await store.put("head", b"7-current")
        await wait_until(lambda: supervisor.report.saved_epoch == 7, cluster.describe_members)
        assert (cluster.get_path(0) / "store.sqlite.obsolete").exists()


async def test_a_request_for_copies_wakes_every_idle_replica(monkeypatch, tmp_path):
    for name in ("_MONITOR_INTERVAL", "_IDLE_INTERVAL"):
        monkeypatch.setattr(f"ridethrough.store.etcd.supervisor.{name}", 3600.0)
    async with EtcdCluster(tmp_path, 3) as cluster:
        await cluster.bootstrap()
        await asyncio.sleep(0.5)  # for the copies that the members' start triggers
        await cluster.open_store().put("head", b"7-digest")
        cluster.supervisors[0].request_copies(7)
        supervisors = cluster.supervisors.values()
        await wait_until(lambda: all(item.report.saved_epoch == 7 for item in supervisors), cluster.describe_members)
