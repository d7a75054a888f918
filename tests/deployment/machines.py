"""Runs a deployment directory on loopback addresses.

Each host's own `install.sh` stages its files. The `systemctl` and `runuser` calls in the script's trace are then
applied to real processes, with the command line and environment of the installed units.
"""

import asyncio
import configparser
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil

from ridethrough.deployment.directory import ConfigureOptions, configure_deployment
from ridethrough.deployment.hosts import Ports

EXECUTABLE = str(Path(sys.executable).with_name("ridethrough"))


class Site:
    """An inventory of three clusters in three power domains, its hosts file, and their deployment directory."""

    def __init__(self, directory, machines=1):
        self.directory, self.output_directory = directory, directory / "site"
        self.inventory_path, self.hosts_path = directory / "inventory.json", directory / "hosts.json"
        self.inventory = {
            "failure_domains": [{"name": f"power-{index}", "failure_probability": 0.01} for index in (1, 2, 3)],
            "clusters": [
                {"name": str(index), "machines": machines, "capacity": 100_000, "failure_probability": 0.01}
                | {"domains": [f"power-{index}"]}
                for index in (1, 2, 3)
            ],
        }
        self.hosts_file = {"host_template": "127.0.{cluster}.{number}", "executable": EXECUTABLE}

    def configure_hosts(self, **options):
        self.inventory_path.write_text(json.dumps(self.inventory))
        self.hosts_path.write_text(json.dumps(self.hosts_file))
        paths = self.inventory_path, self.hosts_path, self.output_directory
        return configure_deployment(*paths, ConfigureOptions(**options))

    def read_files(self):
        paths = (path for path in self.output_directory.rglob("*") if path.is_file())
        return {str(path.relative_to(self.output_directory)): path.read_bytes() for path in paths}

    def read_secrets(self):
        """Return each active token, and the first line of each authority's key, by credential name."""
        active = json.loads((self.output_directory / "secrets.json").read_text())["keyring"]["active"]
        return {name: item if isinstance(item, str) else item["key"].splitlines()[1] for name, item in active.items()}

    def get_client_path(self, role="admin"):
        return self.output_directory / "clients" / role / "client.toml"

    def stage_host(self, host, *options):
        """Run the host's `install.sh`, and return the commands that it would run on a real host."""
        command = ["sh", "-x", self.output_directory / "hosts" / host / "install.sh", *options]
        environment = os.environ | {"DESTDIR": str(self.directory / host)}
        trace = subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stderr
        return [line.split() for line in re.findall(r"^\++ run_on_host (.*)", trace, re.MULTILINE)]


class Machines(Site):
    def __init__(self, directory, allocator):
        super().__init__(directory)
        self.hosts_file["ports"] = {name: allocator.allocate_port() for name in Ports.__struct_fields__}
        self.processes = {}  # by host and unit
        self.log_path = directory / "processes.log"
        self.command_lines = set()

    async def install_host(self, host, *options):
        for command in await asyncio.to_thread(self.stage_host, host, *options):
            match command:
                case ["runuser", "-u", _, "--", *arguments]:
                    await asyncio.to_thread(subprocess.run, self._relocate_command(host, arguments), check=True)
                case ["systemctl", "disable", "--now", unit]:
                    await self.stop_service(host, unit)
                case ["systemctl", verb, unit] if verb == "restart" or (host, unit) not in self.processes:
                    await self.stop_service(host, unit)
                    self._start_service(host, unit)

    async def install_hosts(self, hosts, *options):
        await asyncio.gather(*(self.install_host(host, *options) for host in hosts))
        await self.run_command("wait")

    async def roll_out(self, hosts, *wait_options):
        for host in hosts:
            await self.install_host(host)
            await self.run_command("wait", "--timeout=60", *wait_options)

    async def stop_service(self, host, unit):
        if process := self.processes.pop((host, unit), None):
            assert process.poll() is None, self.log_path.read_text()[-3000:]
            parent = psutil.Process(process.pid)
            self.command_lines |= {" ".join(member.cmdline()) for member in (parent, *parent.children())}
            process.terminate()
            assert await asyncio.to_thread(process.wait, 20) == 0

    async def destroy_placer(self, host):
        await self.stop_service(host, "ridethrough-placer.service")
        shutil.rmtree(self.directory / host / "var/lib/ridethrough-placer")

    def crash_host(self, host):
        """Return the units that `boot_host` starts."""
        units = [unit for name, unit in self.processes if name == host]
        for process in (self.processes.pop((host, unit)) for unit in units):
            process.kill()
            process.wait()
        return units

    def boot_host(self, host, units):
        """Start the units with the files that the host already has."""
        for unit in units:
            self._start_service(host, unit)

    async def run_command(self, *arguments):
        options = [] if arguments[:2] == ("placers", "apply") else ["--config", self.get_client_path()]
        command = [EXECUTABLE, *arguments, *options]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr + self.log_path.read_text()[-3000:]
        return msgspec.json.decode(result.stdout) if "--json" in arguments else result.stdout

    def kill_processes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.processes.clear()

    def _start_service(self, host, unit):
        parser = configparser.ConfigParser()
        parser.read(self.directory / host / "etc/systemd/system" / unit)
        environment = dict(item.split("=") for item in parser["Service"]["Environment"].split())
        del environment["NUMBA_CACHE_DIR"]  # the tests share one compiled solver
        command = self._relocate_command(host, parser["Service"]["ExecStart"].split())
        with self.log_path.open("ab") as log:
            self.processes[host, unit] = subprocess.Popen(command, env=os.environ | environment, stdout=log, stderr=log)

    def _relocate_command(self, host, command):
        """Point `command` at a copy of its configuration whose data directory is under the host's staging root."""
        executable, kind, config_file, *options = command
        root = self.directory / host
        relative_path = config_file.removeprefix(str(root)).lstrip("/")
        path = root / "run" / relative_path
        shutil.copytree((root / relative_path).parent, path.parent, dirs_exist_ok=True)
        path.write_text(path.read_text().replace('"/var/lib/', f'"{root}/var/lib/'))
        return [executable, kind, path, *options]
