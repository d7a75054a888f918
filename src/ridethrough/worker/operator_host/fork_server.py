"""The worker's handle of one kind's fork server."""

import asyncio
import itertools
import os
import signal
import socket
from functools import partial
from typing import Protocol

import msgspec

from ridethrough.operators.execution import Definition
from ridethrough.worker.operator_host import children
from ridethrough.worker.operator_host.channel import Channel, create_socket_pair
from ridethrough.worker.operator_host.children import Command, ProcessStatus

REAP_INTERVAL = 0.005


class ForkedProcess(Protocol):
    def record_start(self, status: ProcessStatus) -> None: ...

    def handle_exit(self, error: str) -> None:
        """`error` is empty if the process never started and another attempt will succeed."""


def _describe_exit(exit_status: int) -> str:
    if exit_status < 0:
        return f"was killed by signal {-exit_status} ({signal.strsignal(-exit_status)})"
    return f"exited with status {exit_status}"


class ForkServer:
    """The server is started again on demand if it exits."""

    def __init__(self, kind: str) -> None:
        self._kind = kind
        self._imports_kind = True
        self._channel: Channel | None = None
        self._process_id = 0
        self._identifiers = itertools.count()
        self._processes: dict[int, ForkedProcess] = {}  # until their exit is reported
        self._unkilled: dict[ForkedProcess, int] = {}

    def start(self) -> Channel:
        if self._channel is None:
            connection, child_connection = create_socket_pair()
            with child_connection:
                main = partial(children.run_fork_server, self._kind, self._imports_kind)
                self._process_id = children.fork_isolated_process(f"kind:{self._kind}", child_connection, main)
            self._channel = Channel(connection, self._receive_status, self.stop)
        return self._channel

    def stop(self) -> None:
        if self._channel is not None:
            self._channel.close()
            os.kill(self._process_id, signal.SIGKILL)
            processes, self._channel, self._processes, self._unkilled = list(self._processes.values()), None, {}, {}
            self._reap_server(self._process_id, processes)

    def start_process(self, process: ForkedProcess, definition: Definition, connection: socket.socket) -> None:
        """Fork a process that serves `connection`. `definition` is that of its first operator."""
        identifier = next(self._identifiers)
        self.start().send_message([msgspec.msgpack.encode(Command(identifier, definition))], connection)
        self._processes[identifier], self._unkilled[process] = process, identifier

    def kill_process(self, process: ForkedProcess) -> None:
        if (identifier := self._unkilled.pop(process, None)) is not None and self._channel is not None:
            self._channel.send_message([msgspec.msgpack.encode(Command(identifier))])

    def _receive_status(self, buffers: list[memoryview]) -> None:
        status = msgspec.msgpack.decode(buffers[0], type=ProcessStatus)
        if status.exit_status is None:
            self._processes[status.identifier].record_start(status)
        else:
            self._processes.pop(status.identifier).handle_exit(f"the process {_describe_exit(status.exit_status)}")

    def _reap_server(self, process_id: int, processes: list[ForkedProcess]) -> None:
        reaped_id, wait_status = os.waitpid(process_id, os.WNOHANG)
        if not reaped_id:
            asyncio.get_running_loop().call_later(REAP_INTERVAL, self._reap_server, process_id, processes)
            return
        exit_status, error = os.waitstatus_to_exitcode(wait_status), ""
        if exit_status == children.THREADED_IMPORT_STATUS:
            self._imports_kind = False
        else:
            error = f"the process that imports kind {self._kind!r} {_describe_exit(exit_status)}"
        for process in processes:
            process.handle_exit(error)
