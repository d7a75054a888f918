"""Runs the manual's own text."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
import typer

from ridethrough.cli.main import app
from ridethrough.deployment.hosts import HostsFile, Ports
from ridethrough.placer.config import PlacerConfig, PlacerSettings
from ridethrough.worker.config import WorkerConfig

PROJECT_DIRECTORY = Path(__file__).parents[1]


def read_page(name):
    return (PROJECT_DIRECTORY / "docs" / f"{name}.md").read_text()


def list_code_blocks(language):
    return re.findall(f"```{language}\n(.*?)```", read_page("tutorial"), re.DOTALL)


@pytest.mark.cluster
def test_the_tutorials_commands_do_what_it_says(tmp_path):
    _installation, *blocks = list_code_blocks("sh")
    (tmp_path / "send.py").write_text(*list_code_blocks("python"))
    with (tmp_path / "output.txt").open("w") as file:
        command, environment = ["sh", "-eu", "-c", "".join(blocks)], os.environ | {"CLONE": str(PROJECT_DIRECTORY)}
        shell = subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=file, stderr=file, process_group=0)
    try:
        exit_status = shell.wait(500)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        subprocess.run(["ridethrough", "down", "--data-dir", "grid"], cwd=tmp_path)
        print(output := (tmp_path / "output.txt").read_text())

    assert exit_status == 0 and "Traceback" not in output
    assert re.search(r"in central-1: http://127\.0\.0\.1:\d+", output)
    results = re.findall(r"epoch (\d+)  coverage +([\d.]+)%  value: .* total ([\d.]+)$", output, re.MULTILINE)
    epochs, coverages, totals = ([float(text) for text in column] for column in zip(*results, strict=True))
    assert coverages == [100] * 11 and epochs[3] < epochs[-1]
    assert totals == pytest.approx([float(list_code_blocks("text")[0].split()[-1])] * 11, rel=0.005)
    assert re.findall(r"^(\S+) +down", output, re.MULTILINE) == ["north-1", "south-2"]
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
