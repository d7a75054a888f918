"""The commands of docs/deployment.md, with stand-ins for the hosts."""

import asyncio
import re
import subprocess
from types import SimpleNamespace
from unittest import mock

import pytest

from ridethrough.deployment.readiness import wait_for_windows
from tests.deployment.machines import Site
from tests.deployment.test_directory import PROJECT_DIRECTORY

GUIDE = (PROJECT_DIRECTORY / "docs/deployment.md").read_text()
STAND_INS = """
    install_host() { DESTDIR=$PWD/$1 sh "site/hosts/$1/install.sh" $2; }
    ridethrough() { echo "$*"; }
    curl() { for url; do :; done; echo "$url"; }
    sleep() { :; }
"""


def run_commands(site, commands):
    script = re.search(r"^roll_out\(\) \{.*?^\}", GUIDE, re.DOTALL | re.MULTILINE)[0] + STAND_INS + commands
    return subprocess.check_output(["sh", "-ec", script], cwd=site.directory, text=True).splitlines()


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path, machines=2)
    site.hosts_file["gateways"] = [{"host": "fd00::1"}, {"host": "gateway.example"}]
    site.configure_hosts()
    run_commands(site, "roll_out")
    return site


def test_an_upgrade_restarts_every_service_and_waits_for_each_gateway(site):
    [row] = [line for line in GUIDE.splitlines() if line.startswith("| Upgrade within")]
    assert re.findall("`(.*?)`", row) == ["executable", "configure", "install_host HOST --compile", "roll_out"]
    site.hosts_file["executable"] = "/opt/next/bin/ridethrough"
    site.configure_hosts()
    steps = run_commands(site, "roll_out")
    assert sum(step.startswith("updating") for step in steps) == len(list(site.output_directory.rglob("*.service")))
    for name in ("[fd00::1]", "gateway.example"):
        [index] = [
            index for index, step in enumerate(steps) if re.fullmatch(rf"https://{re.escape(name)}:\d+/healthz", step)
        ]
        assert steps[index - 2] == "updating ridethrough-gateway" and steps[index + 1] == "wait --windows 2"


def test_a_roll_out_checks_every_gateway_of_a_host(site):
    site.hosts_file["gateways"] += [{"host": "gateway.example"}] * 2
    site.configure_hosts()
    steps = run_commands(site, "roll_out")
    indices = [index for index, step in enumerate(steps) if step.startswith("https://gateway.example:")]
    assert len({steps[index] for index in indices}) == 3
    assert steps[indices[-1] + 1] == "wait --windows 2"


def test_a_roll_out_outlasts_each_gateways_early_readings(site):
    (site.directory / "settings.toml").write_text("max_lead_ms = 15_000\n")
    site.hosts_file["gateways"].append({"host": "gateway.example", "settings_file": "settings.toml"})
    site.configure_hosts()
    steps = run_commands(site, 'sleep() { echo "sleep $1"; }; roll_out')
    assert sorted(int(step.split()[1]) for step in steps if step.startswith("sleep")) == [8, 18]


def test_adding_machines_restarts_other_hosts_only_through_a_roll_out():
    [row] = [line for line in GUIDE.splitlines() if line.startswith("| Add machines")]
    assert re.findall(r"`install_host` each (\w+) host", row) == ["new"] and "`roll_out`" in row


@pytest.mark.parametrize("heading", ["Change the placers", "Back up and restore"])
def test_a_placers_installation_restarts_no_other_service(site, heading):
    section = GUIDE.partition(f"## {heading}\n")[2]
    options = re.search(r"install_host \S+ \"?([-a-z ]*)", section)[1]
    site.hosts_file["tokens"] = {"alice": "admin"}  # changes every process's file
    site.configure_hosts()
    command = f'install_host "$(head -1 site/placers.txt)" "{options}"'
    assert run_commands(site, command) == ["updating ridethrough-placer"]
    new_machine_steps = run_commands(site, f'rm -r "$(head -1 site/placers.txt)"; {command}')
    assert sorted(new_machine_steps) == ["updating ridethrough-placer", "updating ridethrough-worker"]


@pytest.mark.parametrize(("deadline_ms", "expected_seconds"), [(1000, 21), (30_000, 32)])
async def test_wait_outlasts_the_windows_and_the_deadline_of_each_pipeline(deadline_ms, expected_seconds):
    pipelines = {
        "short": SimpleNamespace(window_ms=1000, deadline_ms=deadline_ms),
        "long": SimpleNamespace(window_ms=10_000, deadline_ms=1000),
    }
    admin = mock.AsyncMock()
    admin.get_status.return_value.pipelines = pipelines
    admin.get_pipeline.side_effect = pipelines.get
    with mock.patch.object(asyncio, "sleep") as sleep:
        await wait_for_windows(admin, 2)
    sleep.assert_awaited_once_with(expected_seconds)
