"""A real etcd cluster with mutual TLS, whose supervisors run in the caller's event loop."""

import asyncio
import contextlib
import shutil
import socket

import psutil

from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.config import EtcdConfig, EtcdMember, EtcdTls
from ridethrough.store.directory import MemberDirectory
from ridethrough.store.discovery import find_quorum
from ridethrough.store.etcd import EtcdStore
from ridethrough.store.etcd_api import EtcdApi
from ridethrough.store.maintenance import fetch_status
from ridethrough.store.membership import list_members, transfer_leadership
from ridethrough.store.supervisor import EtcdSupervisor, mark_bootstrap
from tests.polling import wait_until


def create_tls(directory):
    """Create an authority in `directory`, and one certificate for the loopback address."""
    credentials = ensure_credentials(directory / "credentials")
    return EtcdTls(*credentials.issue_certificate(Authority.ETCD, "etcd", ["127.0.0.1", "localhost"], directory))


def write_wrapper(directory, command):
    path = directory / "etcd-wrapper"
    path.write_text(f'#!/bin/sh\n{command} "$@"\n')
    path.chmod(0o755)
    return str(path)


def copy_if_present(source, destination):
    with contextlib.suppress(FileNotFoundError):
        shutil.copy2(source, destination)


class EtcdCluster:
    def __init__(self, directory, member_count=5, **config_options):
        self.directory = directory
        self.tls = create_tls(directory)
        self.config_options = config_options
        self._reserved_sockets = []
        self.members = [self.allocate_member(index) for index in range(member_count)]
        self.indices = list(range(member_count))
        self.supervisors = {}
        self.api = EtcdApi(self.tls)
        self._tasks = {}
        self._stores = []

    async def __aenter__(self):
        return self

    async def __aexit__(self, *exception):
        await self.crash(*self._tasks)
        for client in (self.api, *self._stores):
            await client.close()
        for reserved_socket in self._reserved_sockets:
            reserved_socket.close()
        for path in self.directory.glob("*/etcd-data*"):  # Each holds 128 MB of preallocated log.
            shutil.rmtree(path)

    def allocate_url(self):
        """Reserve a port. A bound socket that never listens lets a server with SO_REUSEADDR bind it too."""
        reserved_socket = socket.socket()
        reserved_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved_socket.bind(("127.0.0.1", 0))
        self._reserved_sockets.append(reserved_socket)
        return f"https://127.0.0.1:{reserved_socket.getsockname()[1]}"

    def allocate_member(self, index):
        return EtcdMember(f"placer-{index}", self.allocate_url(), self.allocate_url())

    def get_config(self, index):
        return EtcdConfig(list(self.members), index, self.tls, **self.config_options)

    def get_path(self, index):
        return self.directory / f"member-{index}"

    def open_store(self, index=0, **options):
        self._stores.append(EtcdStore(self.get_config(index).endpoints, tls=self.tls, **options))
        return self._stores[-1]

    async def bootstrap(self):
        for index in self.indices:
            mark_bootstrap(self.get_path(index))
        await self.restart(*self.indices)

    def start(self, *indices):
        for index in indices:
            self.supervisors[index] = EtcdSupervisor(self.get_config(index), self.get_path(index))
            self._tasks[index] = asyncio.create_task(self.supervisors[index].run())

    async def restart(self, *indices):
        self.start(*indices)
        await self.wait_for_state("voter", *indices)

    async def crash(self, *indices):
        """Kill the members' etcd processes, then stop their supervisors."""
        for process in [self.find_process(index) for index in indices]:
            if process is not None:
                process.kill()
        tasks = [self._tasks.pop(index) for index in indices]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def find_process(self, index):
        for child in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if child.cwd() == str(self.get_path(index)):
                    return child
        return None

    def get_statuses(self):
        return {index: self.supervisors[index].get_status() for index in self._tasks}

    async def wait_for_state(self, state, *indices):
        await wait_until(lambda: all(self.get_statuses()[index].state == state for index in indices), self.get_statuses)

    async def move_leadership(self, index):
        """Transfer the leadership without the supervisor's backoff."""
        endpoint = self.members[index].client_url
        async with asyncio.timeout(30):
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    status = await fetch_status(self.api, endpoint)
                    if status.is_leader:
                        return
                    await transfer_leadership(self.api, endpoint, status.leader, status.header.member_id)
                await asyncio.sleep(0.02)

    async def fetch_term(self):
        return (await fetch_status(self.api, self.members[0].client_url)).raft_term

    async def list_members(self):
        return await list_members(self.api, await find_quorum(self.api, self.get_config(0).endpoints))

    def save_disk(self, index):
        with contextlib.ExitStack() as stack:
            if process := self.find_process(index):
                process.suspend()
                stack.callback(process.resume)
            # A seal renewal that is already running in its thread may remove a file during the copy.
            shutil.copytree(self.get_path(index), self.directory / f"saved-{index}", copy_function=copy_if_present)

    def replace_disk(self, index, disk):
        """Give a stopped member an "intact", "empty", "copied" (from `save_disk`) or "rolled-back" disk."""
        if disk != "intact":
            shutil.rmtree(self.get_path(index))
        if disk in ("copied", "rolled-back"):
            (self.directory / f"saved-{index}").rename(self.get_path(index))
        if disk == "rolled-back":  # A block-level snapshot restores inode numbers and change times too.
            MemberDirectory(self.get_path(index)).write_seal("voter")


class Writer:
    """Commits a chain of heads in the background, and checks on exit that every acknowledged commit survived."""

    def __init__(self, store, record_bytes=1000, interval=0.01, verification_store=None):
        self.store = store
        self._verification_store = verification_store or store
        self.acknowledged_numbers = []
        self._record = bytes(record_bytes)
        self._interval = interval

    async def __aenter__(self):
        self._task = asyncio.create_task(self._write_records())
        await self.wait_for_commits()
        return self

    async def __aexit__(self, exception_type, *exception):
        try:
            if exception_type is None:
                await self.wait_for_commits()
                expected_keys = {f"record/{number}" for number in self.acknowledged_numbers}
                assert expected_keys <= set(await self._verification_store.list_keys("record/"))
        finally:
            self._task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await self._task

    async def wait_for_commits(self, count=3):
        expected_count = len(self.acknowledged_numbers) + count
        await wait_until(lambda: len(self.acknowledged_numbers) >= expected_count or self._task.done())
        if self._task.done():
            self._task.result()

    async def _write_records(self):
        head = None
        while True:
            number = len(self.acknowledged_numbers)
            value = b"%d" % number
            with contextlib.suppress(StoreUnavailableError):
                result = await self.store.compare_and_swap("head", head, value, {f"record/{number}": self._record})
                assert result == value, f"acknowledged head {head} was replaced by {result}"
                head = value
                self.acknowledged_numbers.append(number)
            await asyncio.sleep(self._interval)
