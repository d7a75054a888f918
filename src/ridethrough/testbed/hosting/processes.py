"""Forks, signals and reaps the supervisor's children.

Each child leads a session, which includes its etcd. Linux shares CPU time among sessions first, so in a common session
all nodes together would get the share of one unrelated process. See journal/testbed-processes.md.
"""

import contextlib
import ctypes
import os
import signal
import socket
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from ridethrough.model.errors import RidethroughError
from ridethrough.process.children import exit_with_parent
from ridethrough.testbed.hosting.control import ProcessExit

_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_prctl = ctypes.CDLL(None).prctl


@dataclass
class _Child:
    name: str
    log_path: Path
    expected_signal: signal.Signals | None = None
    is_paused: bool = False


def _signal_group(process_id: int, signal_number: int) -> None:
    try:
        os.killpg(process_id, signal_number)
    except ProcessLookupError:
        os.kill(process_id, signal_number)  # The child has not created its session yet.


class ProcessTable:
    """A process ID stays in the table until it is reaped, so the kernel cannot have recycled it."""

    def __init__(self) -> None:
        self.process_ids: dict[str, int] = {}
        self.exits: list[ProcessExit] = []
        self.private_sockets: set[socket.socket] = set()  # closed in each child
        self._children: dict[int, _Child] = {}
        _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # to reap the etcd of a crashed placer

    def start_process(self, name: str, log_path: Path, main: Callable[[], None]) -> None:
        parent_id = os.getpid()
        if process_id := os.fork():
            self.process_ids[name] = process_id
            self._children[process_id] = _Child(name, log_path)
            return
        exit_status = 1
        try:
            exit_with_parent(parent_id)
            self._initialize_child(name, log_path)
            main()
            exit_status = 0
        except RidethroughError as error:
            print(f"error: {error}", file=sys.stderr)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(exit_status)

    def send_signal(self, names: Iterable[str], signal_number: signal.Signals) -> None:
        for name in names:
            if (process_id := self.process_ids.get(name)) is not None:
                # A placer that receives SIGTERM stops its etcd itself, after it has handed over.
                (os.kill if signal_number is signal.SIGTERM else _signal_group)(process_id, signal_number)
                self._children[process_id].is_paused = signal_number is signal.SIGSTOP
                if signal_number in (signal.SIGTERM, signal.SIGKILL):
                    self._children[process_id].expected_signal = signal_number

    @contextlib.contextmanager
    def pause_process(self, name: str) -> Iterator[None]:
        """Pause a process for the duration of the context, unless it is down or already paused."""
        names = [name] if self.is_active(name) else []
        self.send_signal(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(names, signal.SIGCONT)

    def is_active(self, name: str) -> bool:
        if name not in self.process_ids:
            return False
        child = self._get_child(name)
        return not child.is_paused and child.expected_signal is None

    def list_terminating(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if name in self.process_ids and self._get_child(name).expected_signal]

    def set_affinity(self, names: Iterable[str], cpus: Iterable[int]) -> None:
        group_ids = {self.process_ids[name] for name in names if name in self.process_ids}
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads() if os.getpgid(process.pid) in group_ids else ():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread.id, cpus)

    def reap_exited(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while state := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                self._reap_group(state.si_pid)

    def kill_all(self) -> None:
        # Stopping them first keeps the survivors from reacting to the shutdown with a repair.
        self.send_signal(self.process_ids, signal.SIGSTOP)
        self.send_signal(self.process_ids, signal.SIGKILL)
        for process_id in list(self._children):
            self._reap_group(process_id)

    def _get_child(self, name: str) -> _Child:
        return self._children[self.process_ids[name]]

    def _reap_group(self, process_id: int) -> None:
        child = self._children.pop(process_id, None)
        if child is not None:
            _signal_group(process_id, signal.SIGKILL)
        exit_status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        if child is None:
            return
        with contextlib.suppress(ChildProcessError):
            while True:
                os.waitpid(-process_id, 0)
        del self.process_ids[child.name]
        if exit_status and -exit_status != child.expected_signal:
            self.exits.append(ProcessExit(child.name, exit_status, str(child.log_path)))

    def _initialize_child(self, name: str, log_path: Path) -> None:
        _prctl(_PR_SET_NAME, name.removeprefix("worker:")[-15:].encode(), 0, 0, 0)
        os.setsid()
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, signal.SIG_DFL)
        for private_socket in self.private_sockets:
            private_socket.close()
        with open(os.devnull, "rb") as empty_input, log_path.open("ab") as log:
            os.dup2(empty_input.fileno(), 0)
            os.dup2(log.fileno(), 1)
            os.dup2(log.fileno(), 2)
