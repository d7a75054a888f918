import asyncio
import json
import os
import subprocess
import sys
import time

import pytest

from ridethrough.testbed.hosting.ports import PortAllocator
from tests.polling import wait_until
from tests.testbed.helpers import find_processes, make_small_workload, write_documents

pytestmark = pytest.mark.cluster

COMMAND = [sys.executable, "-m", "ridethrough"]
PIPELINE, INVENTORY = make_small_workload()


def run_command(*arguments, exit_status=0):
    process = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert process.returncode == exit_status, process.stdout + process.stderr
    assert "Traceback" not in process.stderr
    return process


@pytest.fixture
def data_option(tmp_path):
    [inventory_path] = write_documents(tmp_path, inventory=INVENTORY)
    option = f"--data-dir={tmp_path / 'data'}"
    run_command("up", inventory_path, option, "--detach", "--placers=3", "--workers-per-cluster=1")
    yield option
    run_command("down", option)


def test_demo_shows_a_ride_through_and_verifies_it():
    process = run_command("demo", "--duration=6", "--json")
    report = json.loads(process.stdout)
    assert report["violations"] == []
    assert report["window_count"] == 6
    assert report["epoch_count"] >= 2
    assert 0 < report["max_commit_seconds"] < 10
    assert report["cores"]["gateway"] > 0
    assert report["steps"][0]["targets"] == ["power-3"]  # the domain of the first gateway
    assert "100.00% covered" in process.stderr
    assert "/#token=" in process.stderr


def test_up_inject_and_down_leave_no_process(tmp_path, data_option):
    assert (tmp_path / "data").stat().st_mode & 0o777 == 0o700
    assert "already running" in run_command("up", tmp_path / "inventory.json", data_option, exit_status=1).stderr
    assert "power-9" in run_command("inject", "crash", "power-0", "power-9", data_option, exit_status=2).stderr
    assert "explode" in run_command("inject", "explode", "power-0", data_option, exit_status=2).stderr
    injection = json.loads(run_command("inject", "pause", "power-3", "cluster-004", data_option, "--json").stdout)
    assert injection["processes"] == ["placer:0", "worker:cluster-003/0", "worker:cluster-004/0"]
    run_command("down", data_option)
    assert find_processes(tmp_path) == []
    assert "no testbed is running" in run_command("inject", "heal", "power-0", data_option, exit_status=1).stderr


def test_down_leaves_no_process_after_the_supervisor_was_killed(tmp_path, data_option):
    run_command("inject", "pause", "power-0", data_option)
    processes = find_processes(tmp_path)
    [supervisor] = [process for process in processes if process.parent() not in processes]
    supervisor.kill()
    run_command("down", data_option)
    assert find_processes(tmp_path) == []


async def test_killed_demo_leaves_no_process_and_no_file(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([*COMMAND, "demo"], env=environment, stderr=subprocess.PIPE, text=True) as process:
        assert any("covered" in line for line in process.stderr)
        assert len(find_processes(tmp_path)) > 20
        process.kill()
    await wait_until(lambda: not find_processes(tmp_path) and not any(tmp_path.iterdir()))


async def test_fleet_applies_faults_on_every_host_and_a_killed_host_rejoins(tmp_path):
    timeline = [
        {"at_s": 1, "action": "partition", "target": "root:power"},
        {"at_s": 3, "action": "heal", "target": "root:power"},
    ]
    scenario = {"duration_s": 16, "timeline": timeline}
    paths = write_documents(tmp_path, pipeline=PIPELINE, inventory=INVENTORY, scenario=scenario)
    run_command("plan", *paths[:2])  # compiles the solver, which could otherwise take until after the start time
    run_command("fleet", "init", tmp_path / "credentials")
    allocator = PortAllocator()
    start_time = int(time.time()) + 25
    arguments = [
        *("fleet", "run", *paths, "--hosts=127.0.0.2,127.0.0.3,127.0.0.4", "--placers=3", "--load-hosts=1"),
        *(f"--credentials={tmp_path / 'credentials'}", f"--start-time={start_time}"),
        f"--base-port={allocator.allocate_port()}",
    ]

    def start_host(index):
        directories = [f"--data-dir={tmp_path}/data/{index}", f"--history-dir={tmp_path}/history/{index}"]
        return subprocess.Popen([*COMMAND, *arguments, f"--index={index}", *directories])

    hosts = [start_host(index) for index in range(3)]
    try:
        await asyncio.sleep(start_time + 6 - time.time())
        hosts[1].kill()
        hosts[1].wait()
        await wait_until(lambda: not find_processes(tmp_path / "data" / "1"))
        hosts[1] = start_host(1)
        assert [host.wait(60) for host in hosts] == [0, 0, 0]
    finally:
        allocator.close()
        for host in hosts:
            host.kill()
    report = json.loads(run_command("fleet", "merge", tmp_path / "history", "--json").stdout)
    assert (report["host_count"], report["window_count"], report["fault_count"]) == (3, 16, 1)
    assert [len(step["targets"]) for step in report["steps"]] == [1, 1]
    down_counts = [epoch["down_worker_count"] for epoch in report["epochs"]]
    assert 2 in down_counts
    assert max(down_counts) >= 4
    assert down_counts[-1] == 0
