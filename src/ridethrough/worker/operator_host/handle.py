"""One loaded operator: queues its calls, measures them, and follows it from one process to another."""

import contextlib
import math
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Protocol

from ridethrough.operators.execution import Definition, Reply, Request
from ridethrough.worker.operator_host.call_queue import CallQueue
from ridethrough.worker.operator_host.fork_server import ForkServer
from ridethrough.worker.operator_host.schedule import SLOW_EVALUATION_SECONDS

REPEATED_MOVE_SECONDS = 10.0  # an operator that moves twice in this time gets a process of its own


class HostProcess(Protocol):
    """The process that has loaded an operator. `ChildProcess` implements it."""

    operators: dict["OperatorHandle", None]
    process_id: int

    @property
    def is_shared(self) -> bool: ...

    def remove_operator(self, operator: "OperatorHandle") -> None: ...

    def send_call(self, operator: "OperatorHandle", *, request: Request) -> None: ...

    def read_memory_bytes(self) -> int: ...


class Pool(Protocol):
    """The processes of one kind. `ProcessPool` implements it."""

    server: ForkServer
    queues: tuple[CallQueue, CallQueue]
    schedule_advance: Callable[[], None]
    failed_names: set[str]

    @property
    def identifiers(self) -> Iterator[int]: ...

    def assign_process(self, operator: "OperatorHandle", is_exclusive: bool) -> None: ...

    def remove_process(self, process: HostProcess) -> None: ...


class OperatorHandle:
    """The production `OperatorProcess`. After a move, a new loading reply replaces the answer to its request."""

    process: HostProcess

    def __init__(self, pool: Pool, definition: Definition, on_reply: Callable[[Reply], None]) -> None:
        self.definition, self.identifier = definition, next(pool.identifiers)
        self.rebuild_seconds = 0.0  # to load it, restore its state and repeat an evaluation
        self._pool, self._on_reply = pool, on_reply
        self._queue = pool.queues[0]
        self._request: Request | None = None  # the last one; None while it is loading
        self._move_time = -math.inf
        self._call_cpu_seconds = {False: 0.0, True: 0.0}  # of the last call, by whether it evaluated a window
        self._cpu_seconds = self._total_queue_seconds = self._request_time = 0.0
        self._load_seconds = self._restore_seconds = self._evaluation_seconds = 0.0
        self._queue_seconds: float | None = 0.0  # of the last call; None until it starts

    def send_request(self, request: Request) -> None:
        if self._request is None:
            return
        self._request, self._request_time, self._queue_seconds = request, time.monotonic(), None
        cpu_seconds = self._call_cpu_seconds[request.evaluates_window]
        is_slow = cpu_seconds >= SLOW_EVALUATION_SECONDS
        if self.process.is_shared and not is_slow:  # that process is itself a queue
            self._start_call(request)
        else:
            self._queue = self._pool.queues[is_slow]
            self._queue.add_call(self, partial(self._start_call, request), cpu_seconds)

    def cancel_request(self) -> bool:
        if is_waiting := self._queue_seconds is None:
            self._queue_seconds = 0.0
            self._queue.remove_call(self)
        return is_waiting

    def stop(self) -> None:
        self._request, self._queue_seconds = None, 0.0
        self._queue.remove_call(self)
        self.process.remove_operator(self)

    def read_memory_bytes(self) -> int:
        return self.process.read_memory_bytes() // max(len(self.process.operators), 1)

    def read_wait_seconds(self) -> float:
        seconds = self._total_queue_seconds
        if self._queue_seconds is None:
            seconds += time.monotonic() - self._request_time
        with contextlib.suppress(OSError):
            seconds += int(Path(f"/proc/{self.process.process_id}/schedstat").read_text().split()[1]) / 1e9
        return seconds

    def change_process(self, is_exclusive: bool = False) -> None:
        previous_time, self._move_time = self._move_time, time.monotonic()
        self.stop()
        self._pool.assign_process(self, is_exclusive or self._move_time < previous_time + REPEATED_MOVE_SECONDS)

    def report_failure(self, error: str) -> None:
        self._pool.failed_names.add(self.definition.name)
        self.stop()
        self._on_reply(Reply(error, is_fatal=True))
        self._pool.schedule_advance()

    def deliver_reply(self, reply: Reply) -> None:
        self._queue.remove_call(self)
        if (request := self._request) is None:
            self._request, self._load_seconds = Request(), reply.call_seconds
        else:
            self._call_cpu_seconds[request.evaluates_window] = reply.cpu_seconds
            self._evaluation_seconds = reply.evaluation_seconds or self._evaluation_seconds
            self._restore_seconds += min(request.commit_count * reply.commit_seconds, reply.call_seconds)
            if request.restores_state or request.encodes_state:
                self._restore_seconds = reply.call_seconds
        self.rebuild_seconds = self._load_seconds + self._restore_seconds + self._evaluation_seconds
        reply.queue_seconds += self._queue_seconds or 0.0
        reply.cpu_seconds = self._cpu_seconds = self._cpu_seconds + reply.cpu_seconds
        self._on_reply(reply)

    def _start_call(self, request: Request) -> None:
        self._queue_seconds = time.monotonic() - self._request_time
        self._total_queue_seconds += self._queue_seconds
        self.process.send_call(self, request=request)
