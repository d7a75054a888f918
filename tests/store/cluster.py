"""A real etcd cluster with mutual TLS, whose supervisors run in the caller's event loop."""

import asyncio
import contextlib
import random
import shutil
import socket

import psutil

from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.process.tasks import race_coroutines
from ridethrough.store.base import StoreUnavailableError, decode_epoch_number
from ridethrough.store.etcd.api import EtcdApi, fetch_status, retry_call
from ridethrough.store.etcd.client import EtcdStore
from ridethrough.store.etcd.config import EtcdConfig, EtcdMember, EtcdTls
from ridethrough.store.etcd.membership import Membership
from ridethrough.store.etcd.supervisor import EtcdSupervisor
from ridethrough.store.replica import STORE_FILE
from ridethrough.store.sqlite import SqliteStore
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
        self._tasks, self._paused_indices = {}, set()
        self._stores, self._following_stores = [], []

    async def __aenter__(self):
        return self

    async def __aexit__(self, *exception):
        await self.crash(*self._tasks)
        for client in (self.api, *self._stores):
            await client.close()
        for reserved_socket in self._reserved_sockets:
            reserved_socket.close()
        for path in self.directory.glob("*/etcd/etcd-data"):  # Each holds 128 MB of preallocated log.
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

    def open_store(self, index=0, follows_generation=True, middlewares=(), **options):
        store = EtcdStore(self.get_config(index).endpoints, tls=self.tls, **options)
        store._api.middlewares = middlewares
        store.generation = next((item.generation for item in self.get_statuses().values() if item.has_quorum), None)
        self._stores.append(store)
        if follows_generation:
            self._following_stores.append(store)
        return store

    async def bootstrap(self):
        await self.restart(*self.indices)

    def start(self, *indices):
        for index in indices:
            replica = SqliteStore(self.get_path(index) / STORE_FILE)
            self.supervisors[index] = EtcdSupervisor(self.get_config(index), index, self.get_path(index), replica)
            self._tasks[index] = asyncio.create_task(self._run_supervisor(index, replica))

    def announce_commit(self):
        for index in self._tasks:
            self.supervisors[index].set_placers(PlacerSet(tuple(Placer(key, "unused:1", "") for key in self.indices)))

    def describe_members(self):
        return {index: (report, self.supervisors[index].detail) for index, report in self.get_statuses().items()}

    async def _run_supervisor(self, index, replica):
        async def send_reports():
            """As placers' heartbeats do. A paused etcd stands for a paused host."""
            process = None
            while True:
                if not (process and process.is_running()):
                    process = self.find_process(index) if supervisor.report.state == "voter" else None
                with contextlib.suppress(psutil.NoSuchProcess):
                    if process and process.status() == psutil.STATUS_STOPPED:
                        self._paused_indices.add(index)
                        supervisor._peer_reports.clear()
                    else:
                        self._paused_indices.discard(index)
                        for peer_index in self.supervisors.keys() - self._paused_indices:
                            self.supervisors[peer_index].record_report(index, supervisor.report)
                        for store in self._following_stores if supervisor.report.has_quorum else ():
                            store.generation = supervisor.report.generation
                await asyncio.sleep(0.025)

        supervisor = self.supervisors[index]
        try:
            supervisor.update_report(saved_epoch=decode_epoch_number(await replica.get("head")))
            self.announce_commit()
            await race_coroutines(supervisor.run(), send_reports())
        finally:
            await replica.close()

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
                if child.cwd() == str(self.get_path(index) / "etcd"):
                    return child
        return None

    def get_statuses(self):
        return {index: self.supervisors[index].report for index in self._tasks}

    def get_highest_reported_epoch(self):
        """A paused host sends no report, so no placer waits for its replica."""
        reports = [report for index, report in self.get_statuses().items() if index not in self._paused_indices]
        return max((report.saved_epoch for report in reports), default=0)

    async def wait_for_state(self, state, *indices):
        await wait_until(
            lambda: all(self.get_statuses()[index].state == state for index in indices), self.describe_members
        )

    async def move_leadership(self, index):
        """Transfer the leadership without the supervisor's backoff."""
        endpoint = self.members[index].client_url
        async with asyncio.timeout(30):
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    status = await fetch_status(self.api, endpoint)
                    if status.is_leader:
                        return
                    await Membership(self.api, endpoint, 1).transfer_leadership(status.leader, status.header.member_id)
                await asyncio.sleep(0.02)

    async def fetch_term(self):
        return (await fetch_status(self.api, self.members[0].client_url)).raft_term

    async def list_members(self):
        async def query_voter():
            urls = [report.client_url for report in self.get_statuses().values() if report.has_quorum]
            return await Membership(self.api, random.choice(urls or [self.members[0].client_url]), 1).list_members()

        async with asyncio.timeout(60):
            return await retry_call(query_voter)

    def save_disk(self, index):
        with contextlib.ExitStack() as stack:
            if process := self.find_process(index):
                process.suspend()
                stack.callback(process.resume)
            shutil.copytree(self.get_path(index), self.directory / f"saved-{index}", copy_function=copy_if_present)

    def replace_disk(self, index, disk):
        """Give a stopped member an "intact", "empty" or "rolled-back" (from `save_disk`) disk."""
        if disk != "intact":
            shutil.rmtree(self.get_path(index))
        if disk == "rolled-back":
            (self.directory / f"saved-{index}").rename(self.get_path(index))


def resume_processes(processes):
    """Raise `psutil.NoSuchProcess` if a supervisor has replaced its paused etcd."""
    for process in processes:
        process.resume()


class Writer:
    """Commits a chain of heads in the background, and checks on exit that every acknowledged commit survived.

    Like a placer, it acknowledges a commit once a majority has saved it, and waits while a live replica is ahead.
    """

    def __init__(self, cluster, record_bytes=1000, interval=0.01, **options):
        self._cluster = cluster
        self.store = cluster.open_store(**options)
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
                assert expected_keys <= set(await self.store.list_keys("record/"))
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
        generation, head, number, pending = None, None, 0, []
        while True:
            await asyncio.sleep(self._interval)
            with contextlib.suppress(StoreUnavailableError):
                if generation != self.store.generation:
                    head = await self.store.get("head")
                    if decode_epoch_number(head) < self._cluster.get_highest_reported_epoch():
                        continue
                    generation, number, pending = self.store.generation, number + 1000, []
                saved_number = self._list_saved_numbers()[len(self._cluster.indices) // 2]
                value, puts = b"%d-digest" % number, {f"record/{number}": self._record}
                assert await self.store.compare_and_swap("head", head, value, puts) == value
                self._cluster.announce_commit()
                self.acknowledged_numbers += [item for item in pending if item <= saved_number]
                head, number, pending = value, number + 1, [*(item for item in pending if item > saved_number), number]

    def _list_saved_numbers(self):
        """In descending order, with 0 for a stopped member."""
        reports = self._cluster.get_statuses()
        return sorted(
            (reports[key].saved_epoch if key in reports else 0 for key in self._cluster.indices), reverse=True
        )
