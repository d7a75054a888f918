"""`placers apply` on real processes. No window may be lost, and no other process is restarted."""

import asyncio

import psutil
import pytest

import ridethrough
from ridethrough.deployment.directory import read_state
from ridethrough.deployment.placers import apply_placers
from ridethrough.model.errors import RidethroughError
from tests.deployment.running import require_complete_results, start_cluster
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

PLACER_UNIT = "ridethrough-placer.service"
NEW_HOSTS = [f"127.0.{index}.1" for index in (5, 6, 7)]


async def install_placers(machines, hosts):
    machines.hosts_file.pop("placer_count", None)
    machines.hosts_file["placers"] = [{"host": host} for host in hosts]
    machines.configure_hosts()
    for host in hosts:
        if not (machines.directory / host).exists():
            await machines.install_host(host)


async def change_placers(machines, hosts):
    """Return the members' indices afterwards."""
    await install_placers(machines, hosts)
    await machines.run_command("placers", "apply", machines.output_directory, "--timeout=90")
    return [placer["index"] for placer in (await machines.run_command("status", "--json"))["placers"]]


async def test_number_and_hosts_change_while_a_minority_is_down(machines):
    old_hosts = (await start_cluster(machines)).placer_hosts
    async with require_complete_results(machines), ridethrough.connect(machines.get_client_path()) as client:
        assert await change_placers(machines, old_hosts + NEW_HOSTS[:2]) == [0, 1, 2, 3, 4]
        await client.admin.get_status()
        for host in old_hosts[:2]:
            await machines.destroy_placer(host)
        assert await change_placers(machines, NEW_HOSTS) == [3, 4, 5]
        # The workers and clients have only the removed placers in their files.
        await machines.destroy_placer(old_hosts[2])
        for domain in ("power-1", "power-2"):
            assert (await client.admin.drain(domain)).committed


async def test_single_placer_moves_and_gets_peers(machines):
    machines.hosts_file["placer_count"] = 1
    (old_host,) = (await start_cluster(machines)).placer_hosts
    async with require_complete_results(machines):
        assert await change_placers(machines, NEW_HOSTS[:1]) == [1]
        assert read_state(machines.output_directory).removed_placer_indices == (0,)
        await machines.destroy_placer(old_host)
        await machines.install_host(NEW_HOSTS[0], "--restart")  # it continues on its replica, without etcd
        await machines.run_command("wait")
        await install_placers(machines, NEW_HOSTS)
        with pytest.raises(RidethroughError, match="install its new files"):
            await apply_placers(machines.output_directory, 90, print)
        assert [placer["index"] for placer in (await machines.run_command("status", "--json"))["placers"]] == [1]
        await machines.install_host(NEW_HOSTS[0], "--only-placer")
        assert await change_placers(machines, NEW_HOSTS) == [1, 2, 3]
        await machines.destroy_placer(NEW_HOSTS[0])
        assert (await machines.run_command("drain", "power-1", "--json"))["committed"]


async def test_host_whose_removal_was_not_recorded_gets_a_new_index(machines):
    machines.hosts_file["placer_count"] = 1
    (old_host,) = (await start_cluster(machines)).placer_hosts
    await install_placers(machines, NEW_HOSTS[:1])
    state_path = machines.output_directory / "secrets.json"
    state = state_path.read_bytes()
    assert await change_placers(machines, NEW_HOSTS[:1]) == [1]
    state_path.write_bytes(state)
    await install_placers(machines, [NEW_HOSTS[0], old_host])
    with pytest.raises(RidethroughError, match=r"the placers \[0\] were removed"):
        await apply_placers(machines.output_directory, 90, print)
    machines.configure_hosts()
    assert read_state(machines.output_directory).placer_indices == (1, 2)


async def test_change_is_repeated_after_each_interruption_and_a_restart_of_every_placer(machines):
    old_hosts = (await start_cluster(machines)).placer_hosts
    async with require_complete_results(machines):
        await install_placers(machines, [old_hosts[2], *NEW_HOSTS[:2]])
        for step in ("add", "remove"):
            messages = []
            command = asyncio.create_task(apply_placers(machines.output_directory, 90, messages.append))
            await wait_until(lambda: any(f"placers: {step}" in text for text in messages), messages.copy)  # noqa: B023
            command.cancel()
            hosts = [host for host, unit in machines.processes if unit == PLACER_UNIT]
            for host in hosts:
                machines.processes.pop((host, PLACER_UNIT)).kill()
            for host in hosts:
                machines.boot_host(host, [PLACER_UNIT])
        assert await change_placers(machines, [old_hosts[2], *NEW_HOSTS[:2]]) == [2, 3, 4]


async def test_replaced_placer_that_returns_is_refused_and_disturbs_no_quorum(machines):
    async def is_refused():
        try:
            await client.admin.get_status(placer=0)
        except RidethroughError as error:
            return "placer 0 is not a member" in str(error)

    old_host, second_host, third_host = (await start_cluster(machines)).placer_hosts
    async with ridethrough.connect(machines.get_client_path()) as client:
        units = machines.crash_host(old_host)
        assert await change_placers(machines, [NEW_HOSTS[0], second_host, third_host]) == [1, 2, 3]
        machines.boot_host(old_host, units)
        await wait_until(is_refused)
        await machines.install_host(NEW_HOSTS[0], "--restart")
        await machines.run_command("wait", "--timeout=60")

        await machines.destroy_placer(second_host)
        replacement = psutil.Process(machines.processes[NEW_HOSTS[0], PLACER_UNIT].pid)
        for pause_seconds in (0.4, 0.8, 1.3):
            processes = [replacement, *replacement.children()]
            for process in processes:
                process.suspend()
            await asyncio.sleep(pause_seconds)
            for process in processes:
                process.resume()
            await asyncio.sleep(1)
        change_count = machines.log_path.read_text().count("the leader changed")
        async with require_complete_results(machines):
            assert (await client.admin.drain("power-3")).committed
        assert machines.log_path.read_text().count("the leader changed") - change_count <= 4  # two elections
        assert await is_refused()
