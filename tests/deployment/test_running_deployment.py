import asyncio
import contextlib
import re
import shutil
import ssl
import time

import aiohttp
import msgspec
import pytest

import ridethrough
from ridethrough.deployment.readiness import wait_until_ready
from ridethrough.model.errors import RidethroughError
from tests.deployment.running import PIPELINE, require_complete_results, start_cluster

pytestmark = pytest.mark.cluster

GATEWAY_HOST = "127.0.4.1"


async def post_watermark(machines, client_directory):
    url = f"https://{GATEWAY_HOST}:{machines.hosts_file['ports']['gateway']}/v1/pipelines/grid/watermark"
    context = ssl.create_default_context(cafile=machines.get_client_path().with_name("ca.crt"))
    headers = dict([(client_directory / "header").read_text().strip().split(": ")])
    body = {"timestamp_ns": time.time_ns(), "sources": []}
    async with aiohttp.ClientSession(headers=headers) as session, asyncio.timeout(20):
        while True:
            with contextlib.suppress(aiohttp.ClientConnectorError):
                async with session.post(url, json=body, ssl=context) as response:
                    return response.status
            await asyncio.sleep(0.1)


async def test_rotation_of_every_credential_loses_no_window_and_exposes_no_secret(machines, tmp_path):
    machines.hosts_file["gateways"] = [{"host": GATEWAY_HOST}]
    await start_cluster(machines)
    old_clients = shutil.copytree(machines.output_directory / "clients", tmp_path / "old-clients")
    old_secrets = machines.read_secrets()
    for step in ("add", "switch", "retire"):
        assert await post_watermark(machines, old_clients / "producer") < 300
        async with require_complete_results(machines):  # these clients are one step behind
            await machines.roll_out(machines.configure_hosts(rotation_step=step).changed_hosts)

    assert await post_watermark(machines, old_clients / "producer") == 401
    assert await post_watermark(machines, machines.get_client_path("producer").parent) < 300
    error_messages = []
    for cause in ("certificate verify failed", "token is missing or not valid"):
        with pytest.raises(RidethroughError, match=cause) as error:
            async with ridethrough.connect(old_clients / "admin/client.toml") as client:
                await client.admin.get_status()
        error_messages.append(str(error.value))
        shutil.copy(machines.get_client_path().with_name("ca.crt"), old_clients / "admin")

    logs = [path.read_text() for path in tmp_path.rglob("*.log")]
    text = "\n".join([*logs, *machines.command_lines, *error_messages])
    assert len(logs) == 4 and "committed an epoch" in text and "--peer-key-file" in text
    secrets = {*old_secrets.values(), *machines.read_secrets().values()}
    assert len(secrets) == 2 * len(old_secrets)
    assert not re.search("|".join(map(re.escape, [*secrets, "PRIVATE KEY"])), text)


async def test_a_new_machine_joins_and_a_replacement_placer_counts_towards_the_majority(machines):
    hosts = (await start_cluster(machines)).placer_hosts
    async with require_complete_results(machines):
        machines.inventory["clusters"][0]["machines"] = 2
        assert machines.configure_hosts().placer_hosts == hosts
        await machines.run_command("inventory", "apply", machines.inventory_path)
        await machines.install_hosts(["127.0.1.2"])
        assert (await machines.run_command("status", "--json"))["clusters"]["1"]["workers_up"] == 2

        await machines.destroy_placer(hosts[0])
        machines.hosts_file["placers"] = [{"host": host} for host in ("127.0.5.1", *hosts[1:])]
        report = machines.configure_hosts()
        await machines.install_host("127.0.5.1")
        await machines.roll_out(report.hosts, "--max-down-placers=1")
        await machines.run_command("wait", "--timeout=60")

        await machines.destroy_placer(hosts[1])
        assert (await machines.run_command("drain", "power-2", "--json"))["committed"]
    async with ridethrough.connect(machines.get_client_path()) as client:
        with pytest.raises(RidethroughError, match="not ready after 0 s: placer 1 does not answer"):
            await wait_until_ready(client.admin, timeout=0)


@pytest.mark.parametrize("are_workers_restarted", [False, True])
async def test_a_backup_restores_the_pipeline_after_every_placer_disk_is_lost(
    machines, tmp_path, are_workers_restarted
):
    report = await start_cluster(machines)
    await machines.run_command("backup", tmp_path / "grid.backup")
    async with contextlib.nullcontext() if are_workers_restarted else require_complete_results(machines):
        async with ridethrough.connect(machines.get_client_path()) as client:
            lost_change = await client.admin.deploy(msgspec.structs.replace(PIPELINE, name="later"))
        for host in report.placer_hosts:
            await machines.destroy_placer(host)
        if are_workers_restarted:
            machines.kill_processes()
        machines.configure_hosts(backup_path=tmp_path / "grid.backup")
        await machines.install_hosts(report.hosts, "--bootstrap")
        # `wait` must not return at the backup's epoch, which is behind the workers or names dead processes.
        assert (await machines.run_command("status", "--json"))["epoch"] >= lost_change.epoch
        change = await machines.run_command("drain", "power-1", "--json")
        assert change["committed"] and (are_workers_restarted or change["epoch"] > lost_change.epoch)
    assert list((await machines.run_command("status", "--json"))["pipelines"]) == ["grid"]
    async with require_complete_results(machines) as results:
        assert results[-1].epoch >= change["epoch"]


async def test_a_restore_overrides_the_running_workers_newer_epoch_and_can_change_the_placer_count(machines, tmp_path):
    machines.hosts_file["placer_count"] = 1
    (placer_host,) = (await start_cluster(machines)).placer_hosts
    await machines.run_command("backup", tmp_path / "grid.backup")
    async with require_complete_results(machines):
        await machines.run_command("drain", "power-1")
        await machines.destroy_placer(placer_host)
        machines.configure_hosts(backup_path=tmp_path / "grid.backup")
        await machines.install_hosts([placer_host], "--bootstrap")
        await machines.run_command("drain", "power-2")
        assert (await machines.run_command("status", "--json"))["drained"] == ["power-2"]

    await machines.run_command("backup", tmp_path / "grid.backup")
    await machines.destroy_placer(placer_host)
    machines.hosts_file["placer_count"] = 3
    await machines.install_hosts(machines.configure_hosts(backup_path=tmp_path / "grid.backup").hosts, "--bootstrap")
    async with require_complete_results(machines):
        status = await machines.run_command("status", "--json")
        assert (len(status["placers"]), status["drained"]) == (3, ["power-2"])


async def test_a_restore_undoes_an_undeploy_that_the_running_workers_hold(machines, tmp_path):
    report = await start_cluster(machines)
    await machines.run_command("backup", tmp_path / "grid.backup")
    removal = await machines.run_command("undeploy", "grid", "--json")
    for host in report.placer_hosts:
        await machines.destroy_placer(host)
    await machines.install_hosts(machines.configure_hosts(backup_path=tmp_path / "grid.backup").hosts, "--bootstrap")
    async with require_complete_results(machines) as results:
        assert results[-1].epoch > removal["epoch"]
