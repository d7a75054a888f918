"""The worker's end of a process that operators share. An operator's failure loses only its own results:

1. A process holds only as many operators as can be rebuilt from their logs in a fraction of the deadline.
2. An operator whose call overruns keeps the process. The others move, and are rebuilt in time for the same window.
3. If the process exits, only the operator whose call was running fails, and it no longer shares. The others move.
4. If the process grows large, each operator moves to a process of its own, where a leak can be attributed.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections import deque

import msgspec

from ridethrough.operators.execution import Definition, Reply, Request
from ridethrough.worker.operator_host import children
from ridethrough.worker.operator_host.channel import Channel, create_socket_pair
from ridethrough.worker.operator_host.children import OperatorCall, ProcessStatus
from ridethrough.worker.operator_host.handle import OperatorHandle, Pool

logger = logging.getLogger(__name__)

FORK_OVERHEAD_BYTES = 4 << 20  # page tables, and the inherited pages that reference counts make private
MAX_OPERATORS_PER_PROCESS = 16
MAX_CALL_SHARE, MAX_REBUILD_SHARE = 0.15, 0.25  # of the deadline, in a shared process
MAX_SHARED_MEMORY_BYTES = 32 << 20  # for each operator, so no neighbour's leak raises its measured use above this
WATCHDOG_INTERVAL = 0.02

_REPLY_DECODER = msgspec.msgpack.Decoder(Reply)


class ChildProcess:
    """One process, which answers its operators' calls in order."""

    def __init__(self, pool: Pool, definition: Definition, is_exclusive: bool) -> None:
        self.operators: dict[OperatorHandle, None] = {}
        self.process_id = 0
        self._pool, self._deadline_ms, self._is_exclusive = pool, definition.deadline_ms, is_exclusive
        self._loop = asyncio.get_running_loop()
        self._callers: deque[OperatorHandle] = deque()  # of the unanswered calls
        # A call that has been sent still runs after its operator has moved, so a load is sent only to an idle process.
        self._unloaded: deque[OperatorHandle] = deque()
        self._channel: Channel | None = None
        self._statm_descriptor: int | None = None
        self._inherited_bytes = self._memory_bytes = 0
        self._memory_time = -math.inf
        self._watchdog: asyncio.TimerHandle | None = None
        self._checked_cpu_seconds: float | None = None  # of the process, at the running call's last check
        self._call_seconds = 0.0
        try:
            connection, child_connection = create_socket_pair()
            self._channel = Channel(connection, self._receive_reply, self._handle_close)
            pool.server.start_process(self, definition, child_connection)
        except OSError as error:
            self._is_exclusive = True
            self._loop.call_soon(self.handle_exit, f"cannot start a process: {error}")

    @property
    def is_shared(self) -> bool:
        return len(self.operators) > 1

    def has_capacity(self, definition: Definition) -> bool:
        is_open = not self._is_exclusive and len(self.operators) < MAX_OPERATORS_PER_PROCESS
        return is_open and definition.deadline_ms == self._deadline_ms and self._compute_rebuild_load() < 0.5

    def add_operator(self, operator: OperatorHandle) -> None:
        self.operators[operator], operator.process = None, self
        self._unloaded.append(operator)
        self._send_next_load()

    def remove_operator(self, operator: OperatorHandle) -> None:
        if operator in self.operators:
            del self.operators[operator]
            if operator in self._unloaded:
                self._unloaded.remove(operator)
            if self.operators:
                self.send_call(operator)
            else:
                self._release_process()

    def send_call(
        self, operator: OperatorHandle, definition: Definition | None = None, request: Request | None = None
    ) -> None:
        if self._channel is not None:
            self._callers.append(operator)
            self._channel.send_message(children.encode_call(OperatorCall(operator.identifier, definition, request)))
            self._start_watchdog()

    def read_memory_bytes(self) -> int:
        if self._statm_descriptor is not None and (now := time.monotonic()) > self._memory_time + WATCHDOG_INTERVAL:
            with contextlib.suppress(OSError):
                own_bytes = children.read_anonymous_bytes(self._statm_descriptor) - self._inherited_bytes
                self._memory_bytes, self._memory_time = max(own_bytes, 0) + FORK_OVERHEAD_BYTES, now
        if self.is_shared and self._memory_bytes > MAX_SHARED_MEMORY_BYTES * len(self.operators):
            self._move_operators(None, f"the process uses {self._memory_bytes >> 20} MiB")
            return 0
        return self._memory_bytes

    def record_start(self, status: ProcessStatus) -> None:
        if self._channel is None:
            self._release_process()
            return
        self._inherited_bytes, self.process_id = status.inherited_bytes, status.process_id
        with contextlib.suppress(OSError):
            self._statm_descriptor = os.open(f"/proc/{status.process_id}/statm", os.O_RDONLY)

    def handle_exit(self, error: str) -> None:
        self._release_process()
        suspects = self._callers or (() if self.is_shared else self.operators)
        culprit = next(iter(suspects), None) if error else None
        self._move_operators(culprit, error)
        if culprit is not None and culprit in self.operators:
            culprit.report_failure(error)

    def _compute_rebuild_load(self) -> float:
        """Return the time that rebuilding every operator would take, as a share of its limit."""
        return sum(item.rebuild_seconds for item in self.operators) / (MAX_REBUILD_SHARE * self._deadline_ms / 1000)

    def _move_operators(self, culprit: OperatorHandle | None, reason: str) -> None:
        """Move every operator except `culprit`. If that is unknown, each gets a process of its own."""
        self._is_exclusive = True
        others = [operator for operator in self.operators if operator is not culprit]
        if others and reason:
            fields = {"operator": culprit and culprit.definition.name, "reason": reason, "moved_count": len(others)}
            logger.info("moved the other operators out of a shared process", extra=fields)
        for operator in others:
            operator.change_process(is_exclusive=culprit is None)

    def _receive_reply(self, buffers: list[memoryview]) -> None:
        try:
            reply, operator = _REPLY_DECODER.decode(buffers[0]), self._callers.popleft()
        except (msgspec.DecodeError, IndexError, RecursionError) as error:
            self.handle_exit(f"the process sent a malformed reply: {error}")
            return
        reply.buffers, self._checked_cpu_seconds, self._call_seconds = buffers[1:], None, 0.0
        if operator in self.operators:
            operator.deliver_reply(reply)
        if self._callers:  # one advance handles the replies of a whole series, or of one watchdog interval
            self._start_watchdog()
            return
        self._pool.schedule_advance()
        while self.is_shared and self._compute_rebuild_load() > 1:
            slowest = max(self.operators, key=lambda item: item.rebuild_seconds)
            next(iter(self._unloaded), slowest).change_process(is_exclusive=True)
        self._send_next_load()

    def _send_next_load(self) -> None:
        if self._callers:
            self._start_watchdog()
        elif self._unloaded:
            operator = self._unloaded.popleft()
            self.send_call(operator, definition=operator.definition)

    def _start_watchdog(self) -> None:
        if self._watchdog is None and len(self.operators) > (self._callers[0] in self.operators):
            self._watchdog = self._loop.call_later(WATCHDOG_INTERVAL, self._check_call)

    def _check_call(self) -> None:
        """Measure the running call. Time in which it waits for a core, or the worker is stalled, does not count."""
        self._watchdog = None
        if not self._callers or self._channel is None:
            return
        self._pool.schedule_advance()
        with contextlib.suppress(OSError):
            is_runnable, cpu_seconds = children.read_process_activity(self.process_id)
            if self._checked_cpu_seconds is not None and self._channel.unsent_count < len(self._callers):
                self._call_seconds += cpu_seconds - self._checked_cpu_seconds if is_runnable else WATCHDOG_INTERVAL
            self._checked_cpu_seconds = cpu_seconds
        if self._call_seconds * 1000 > (limit_ms := MAX_CALL_SHARE * self._deadline_ms):
            self._move_operators(self._callers[0], f"a call has taken over {limit_ms:.0f} ms")
        self._start_watchdog()

    def _handle_close(self) -> None:
        self._channel, self._is_exclusive = None, True
        if self.process_id:  # otherwise the fork server has yet to report the start, or its own exit
            self._release_process()

    def _release_process(self) -> None:
        if self._channel is not None:
            self._channel.close()
        if self._statm_descriptor is not None:
            os.close(self._statm_descriptor)
        self._channel = self._statm_descriptor = None
        self._pool.remove_process(self)
        self._pool.server.kill_process(self)
