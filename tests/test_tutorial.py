"""Runs the manual's own text."""

import ast
import os
import re
import signal
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
import typer
from playwright.async_api import expect

from benchmarks.control_plane.browser import open_page
from ridethrough.cli.main import app
from ridethrough.deployment.hosts import HostsFile, Ports
from ridethrough.placer.config import PlacerConfig, PlacerSettings
from ridethrough.worker.config import WorkerConfig
from tests.polling import wait_until

PROJECT_DIRECTORY = Path(__file__).parents[1]


def read_page(name):
    return (PROJECT_DIRECTORY / "docs" / f"{name}.md").read_text()


def list_code_blocks(language):
    return re.findall(f"```{language}\n(.*?)```", read_page("tutorial"), re.DOTALL)


async def check_dashboard(directory, output):
    url = re.search(r"placer:0 in central-1: (\S+)", output)[1]
    token = tomllib.loads((directory / "grid" / "reader.toml").read_text())["token"]
    async with open_page() as page:
        await page.goto(f"{url}/#token={token}")
        await expect(page.locator("#alarms")).to_contain_text("activegrid/underfrequency", timeout=60_000)
        await page.locator("#outputs button", has_text="low-voltage").click()
        await expect(page.locator("#ranking-card")).to_contain_text("lakeside-3", timeout=60_000)
        await page.locator("#outputs button", has_text="total-load").click()
        await page.select_option("#statistic", "estimate")
        await expect(page.locator("#latest-value")).to_contain_text(re.compile("7[78].*Measured65"), timeout=60_000)


@pytest.mark.cluster
async def test_the_tutorials_commands_do_what_it_says(tmp_path):
    _installation, *blocks, stop = list_code_blocks("sh")
    (tmp_path / "send.py").write_text(*list_code_blocks("python"))
    with (output_path := tmp_path / "output.txt").open("w") as file:
        command = ["sh", "-eu", "-c", "".join(blocks) + "touch paused; read line\n" + stop]
        streams = {"stdin": subprocess.PIPE, "stdout": file, "stderr": file}
        environment = os.environ | {"CLONE": str(PROJECT_DIRECTORY)}
        shell = subprocess.Popen(command, cwd=tmp_path, env=environment, process_group=0, **streams)
    try:
        await wait_until(lambda: (tmp_path / "paused").exists() or shell.poll() is not None, timeout=500)
        assert shell.poll() is None
        await check_dashboard(tmp_path, output_path.read_text())
        shell.communicate(b"\n", 100)
        exit_status = shell.returncode
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        subprocess.run(["ridethrough", "down", "--data-dir", "grid"], cwd=tmp_path)
        print(output := output_path.read_text())

    assert exit_status == 0 and "Traceback" not in output
    assert re.search(r"in central-1: http://127\.0\.0\.1:\d+", output)
    results = re.findall(r"epoch (\d+)  coverage +([\d.]+)%  voltage: .* total ([\d.]+)$", output, re.MULTILINE)
    epochs, coverages, totals = ([float(text) for text in column] for column in zip(*results, strict=True))
    assert coverages == [100] * 11 and epochs[3] < epochs[-1]
    assert totals == pytest.approx([float(list_code_blocks("text")[0].split()[-1])] * 11, rel=0.005)
    assert re.findall(r"^(\S+) +down", output, re.MULTILINE) == ["north-1", "south-2"]
    ranking, *estimates = map(ast.literal_eval, re.findall(r"  payload (.*[]}])", output))
    assert [(item["source"], item["value"]) for item in ranking[:2]] == [
        ("lakeside-3", pytest.approx(0.938, abs=0.001)),
        ("saltmarsh-2", pytest.approx(0.947, abs=0.001)),
    ]
    expected = ast.literal_eval(list_code_blocks("text")[2].partition("payload ")[2])
    assert estimates[-1] == pytest.approx(expected, rel=0.002)
    assert re.search(r"failure: .*\n(.*\n)*.*join: ", output)


def test_the_reference_names_every_command():
    page = read_page("commands")
    assert [name for name in typer.main.get_command(app).commands if not re.search(f"`{name}[ `]", page)] == []


@pytest.mark.parametrize(
    ("name", "types"), [("commands", [PlacerConfig, PlacerSettings, WorkerConfig]), ("deployment", [HostsFile, Ports])]
)
def test_the_manual_names_every_configuration_key(name, types):
    page = read_page(name)
    assert [key for struct in types for key in struct.__struct_fields__ if f"`{key}`" not in page] == []
