"""Assigns operators to child processes.

A process costs more memory and CPU time than a small operator, so once a kind has a few processes, further operators
share them. See journal/operator-state.md.
"""

import itertools
import logging
from collections.abc import Callable, Collection

from ridethrough.operators.execution import Definition, Reply
from ridethrough.worker.operator_host.call_queue import CallQueue
from ridethrough.worker.operator_host.child_process import ChildProcess
from ridethrough.worker.operator_host.fork_server import ForkServer
from ridethrough.worker.operator_host.handle import HostProcess, OperatorHandle

logger = logging.getLogger(__name__)

MIN_PROCESS_COUNT = 4  # of a kind, before its operators share


class ProcessPool:
    """The processes of one kind. `queues` are those of the fast calls and of the slow calls."""

    def __init__(self, kind: str, queues: tuple[CallQueue, CallQueue], schedule_advance: Callable[[], None]) -> None:
        self.server, self.queues, self.schedule_advance = ForkServer(kind), queues, schedule_advance
        self.identifiers = itertools.count()
        self.processes: dict[ChildProcess, None] = {}
        self.failed_names: set[str] = set()  # of the operators that have crashed a process

    def assign_process(self, operator: OperatorHandle, is_exclusive: bool) -> None:
        definition, candidates = operator.definition, []
        if not is_exclusive and len(self.processes) >= MIN_PROCESS_COUNT:
            candidates = [process for process in self.processes if process.has_capacity(definition)]
        process = min(candidates, key=lambda item: len(item.operators), default=None)
        process = process or ChildProcess(self, definition, is_exclusive)
        self.processes[process] = None
        process.add_operator(operator)

    def remove_process(self, process: HostProcess) -> None:
        if isinstance(process, ChildProcess):
            self.processes.pop(process, None)


class ForkLauncher:
    """The production `ProcessLauncher`. It calls `schedule_advance` after it has delivered replies."""

    def __init__(self, schedule_advance: Callable[[], None]) -> None:
        self._schedule_advance = schedule_advance
        self._pools: dict[str, ProcessPool] = {}
        # A fast call never waits for a slow one. Its queue is deeper, so that no core idles between two calls.
        self._queues = CallQueue(calls_per_core=2), CallQueue(calls_per_core=1)

    def set_kinds(self, kinds: Collection[str]) -> None:
        for kind in self._pools.keys() - kinds:
            self._pools.pop(kind).server.stop()
        for kind in kinds:
            self._open_pool(kind)

    def start_process(self, definition: Definition, on_reply: Callable[[Reply], None]) -> OperatorHandle:
        pool = self._open_pool(definition.versioned_kind)
        operator = OperatorHandle(pool, definition, on_reply)
        pool.assign_process(operator, is_exclusive=definition.name in pool.failed_names)
        return operator

    def _open_pool(self, kind: str) -> ProcessPool:
        if kind not in self._pools:
            self._pools[kind] = ProcessPool(kind, self._queues, self._schedule_advance)
            try:
                self._pools[kind].server.start()
            except OSError as error:
                logger.warning("cannot start a fork server", extra={"kind": kind, "reason": str(error)})
        return self._pools[kind]
