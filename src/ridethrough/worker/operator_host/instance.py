"""Supervises one operator process: restarts it with backoff, enforces its limits and measures it. Performs no I/O."""

import itertools
import logging
import math
from collections import deque
from collections.abc import Callable, Collection
from typing import NamedTuple, Protocol

from ridethrough.model.data.operator_state import Position
from ridethrough.operators.execution import Definition, Reply, Request
from ridethrough.worker.replication.log import WindowInput

logger = logging.getLogger(__name__)

MIN_BACKOFF, MAX_BACKOFF = 0.05, 10.0
BACKOFF_RESET_SECONDS = 30.0  # without a failure
STATE_TIMEOUT = 900.0  # for loading, and for restoring a state
ENCODING_TIMEOUT = 30.0
CPU_SAMPLE_WINDOWS = 8
MIB = 1 << 20


class OperatorProcess(Protocol):
    """No method blocks or calls back."""

    def send_request(self, request: Request) -> None: ...

    def cancel_request(self) -> bool:
        """Withdraw the request and return True, unless it has started."""

    def stop(self) -> None:
        """Unload the operator, or kill its process. No further reply is delivered."""

    def read_memory_bytes(self) -> int: ...

    def read_wait_seconds(self) -> float:
        """Return how long the process has waited for a core since it started."""


class ProcessLauncher(Protocol):
    def set_kinds(self, kinds: Collection[str]) -> None:
        """Import `kinds` ahead of `start_process`, and release every other. See `Definition.versioned_kind`."""

    def start_process(self, definition: Definition, on_reply: Callable[[Reply], None]) -> OperatorProcess:
        """Load the operator. `on_reply` receives one reply for that and for each request, or a fatal one."""


class Limits(NamedTuple):
    call_seconds: float
    memory_growth_bytes: float  # beyond the use after loading and restoring
    memory_bytes: float


class Call(NamedTuple):
    request: Request
    position: Position | None  # of the instance's state afterward
    evaluated: WindowInput | None = None


class Instance:
    def __init__(
        self, pipeline: str, definition: Definition, launcher: ProcessLauncher, wake: Callable[[], None]
    ) -> None:
        self.definition = definition
        self.is_loaded = self.is_stateful = False
        self.position: Position | None = None  # None while it has the constructor's state
        self.call: Call | None = None
        self.error = self.last_error = ""  # the former only until the operator recovers
        self.error_count = 0
        self.last_error_time = self._collection_time = 0.0  # monotonic
        self.start_time = -math.inf  # of the next process, while there is none
        self.restart_count = 0
        self.load_seconds = self.commit_seconds = self.encoding_seconds = 0.0
        self.memory_bytes = 0
        self._pipeline, self._launcher, self._wake = pipeline, launcher, wake
        self._process: OperatorProcess | None = None
        self._reply: Reply | None = None
        self._backoff = MIN_BACKOFF
        self._call_seconds = self._healthy_seconds = 0.0
        self._initial_memory_bytes: int | None = None
        self._initial_wait_seconds: float | None = None  # when the call had lasted for two checks
        self._window_count, self._last_window, self._last_replayed_window = 0, -1, -1
        self._process_cpu_seconds = 0.0
        self._cpu_seconds = self._evaluation_cpu_seconds = 0.0  # so far, without replays: in all, and in evaluations
        self._cpu_samples: deque[tuple[int, float, float]] = deque(maxlen=CPU_SAMPLE_WINDOWS + 1)  # windows, and those

    @property
    def is_idle(self) -> bool:
        return self.is_loaded and self.call is None

    @property
    def is_running(self) -> bool:
        return self._process is not None

    def estimate_cpu(self, includes_evaluations: bool) -> float | None:
        """Return the cores that every window would take, also if the operator is too slow to see every window.

        It is the lesser of the means over both halves of the recent windows, so that one slow call does not count.
        """
        samples = self._cpu_samples
        if len(samples) < 2:
            return None
        bounds = (0, len(samples) // 2, -1) if len(samples) > CPU_SAMPLE_WINDOWS // 2 else (0, -1)
        seconds = min(
            (last[1] - first[1] - (last[2] - first[2]) * (not includes_evaluations)) / (last[0] - first[0])
            for first, last in itertools.pairwise(samples[index] for index in bounds)
        )
        return max(seconds, 0) * 1000 / self.definition.window_ms

    def record_epoch(self, is_role_changed: bool) -> None:
        """An epoch change repeats evaluations. Counted as use, they would raise the demand and cause another epoch."""
        self._last_replayed_window = self._last_window + 1
        if is_role_changed:
            self._cpu_samples.clear()

    def start_call(self, call: Call) -> None:
        assert self._process is not None
        self.call, self._call_seconds, self._initial_wait_seconds = call, 0.0, None
        self._process.send_request(call.request)

    def cancel_call(self) -> bool:
        if self._process is not None and self._process.cancel_request():
            self.call = None
        return self.call is None

    def collect_reply(self, now: float) -> tuple[Call, Reply] | None:
        """Start the process if that is due, and return the call that has ended since the last time, if any."""
        self._collection_time = now
        if self._process is None and now >= self.start_time:
            self._process, self._call_seconds = self._launcher.start_process(self.definition, self._receive_reply), 0.0
        if self._reply is None:
            return None
        call, reply, self.call, self._reply = self.call, self._reply, None, None
        if reply.error:
            self.report_error(reply.error, reply.traceback, is_repetition_logged=reply.is_fatal)
        if reply.is_fatal:
            self.stop()
            self.restart_count += 1
            self.start_time, self._backoff = now + self._backoff, min(2 * self._backoff, MAX_BACKOFF)
            self._healthy_seconds = 0.0
        elif reply.is_loaded or call is None:
            self.position = self._initial_memory_bytes = None
            self.is_loaded, self.is_stateful, self.load_seconds = True, reply.is_stateful, reply.load_seconds
        else:
            self._record_call(call, reply)
        return None if call is None else (call, reply)

    def report_error(self, error: str, traceback: str = "", is_repetition_logged: bool = False) -> None:
        if is_repetition_logged or not self.error:
            fields = {"pipeline": self._pipeline, "operator": self.definition.name, "reason": error}
            logger.error("an operator failed", extra=fields | ({"exception": traceback} if traceback else {}))
        self.error = self.last_error = error
        self.error_count, self.last_error_time = self.error_count + 1, self._collection_time

    def enforce_limits(self, limits: Limits, elapsed: float) -> None:
        """Fail the process if it hangs or leaks. `elapsed` excludes the time in which the worker itself was stalled."""
        if self._process is None or self._reply is not None:
            return
        self.memory_bytes = self._process.read_memory_bytes()
        self._call_seconds += elapsed
        self._healthy_seconds += elapsed if self.is_loaded and not self.error else 0
        if self._healthy_seconds >= BACKOFF_RESET_SECONDS:
            self._backoff = MIN_BACKOFF
        request = self.call.request if self.call else None
        memory_limit, timeout = limits.memory_bytes, STATE_TIMEOUT
        if self.is_loaded and not (request and request.restores_state):
            self._initial_memory_bytes = self._initial_memory_bytes or self.memory_bytes
            memory_limit = min(memory_limit, self._initial_memory_bytes + limits.memory_growth_bytes)
            # Each failure extends the timeout, because a first call may have to compile a model.
            timeout = limits.call_seconds * math.sqrt(self._backoff / MIN_BACKOFF) if request else math.inf
            timeout += ENCODING_TIMEOUT if request and request.encodes_state else 0
        if request is not None and self._call_seconds > elapsed:  # on an overloaded machine, a call is slow, not hung
            wait_seconds = self._process.read_wait_seconds()
            if self._initial_wait_seconds is None:
                self._initial_wait_seconds = wait_seconds
            timeout += wait_seconds - self._initial_wait_seconds
        if self.memory_bytes > memory_limit:
            error = f"the process uses {self.memory_bytes // MIB} MiB and its limit is {memory_limit / MIB:.0f} MiB"
            self._receive_reply(Reply(f"{error}; fix the leak or raise the demand memory_mib", is_fatal=True))
        elif self._call_seconds > timeout:
            step = "a call" if self.is_loaded else "loading"
            self._receive_reply(Reply(f"{step} did not return within {timeout:.0f} s", is_fatal=True))

    def stop(self) -> None:
        """Kill the process. The next `collect_reply` starts another."""
        if self._process is not None:
            self._process.stop()
        self._process = self._reply = self.call = self.position = self._initial_memory_bytes = None
        self.is_loaded, self.memory_bytes = False, 0
        self._cpu_samples.clear()

    def _receive_reply(self, reply: Reply) -> None:
        if self._reply is None or not self._reply.is_fatal:
            self._reply = reply
            self._wake()

    def _record_call(self, call: Call, reply: Reply) -> None:
        self.position = call.position
        seconds, self._process_cpu_seconds = reply.cpu_seconds - self._process_cpu_seconds, reply.cpu_seconds
        if not (call.evaluated and call.evaluated.window <= min(self._last_window, self._last_replayed_window)):
            self._cpu_seconds += seconds
            self._evaluation_cpu_seconds += seconds * call.request.evaluates_window
        self.commit_seconds = reply.commit_seconds if call.request.commit_count else self.commit_seconds
        self.encoding_seconds = reply.encoding_seconds or self.encoding_seconds
        if call.request.restores_state:
            self._initial_memory_bytes = None
            self._cpu_samples.clear()
        window = call.evaluated.window if call.evaluated else call.position.last_window if call.position else -1
        if window > self._last_window:
            self._window_count += 1 if call.evaluated else max(call.request.commit_count, 1)
            self._last_window = window
            self._cpu_samples.append((self._window_count, self._cpu_seconds, self._evaluation_cpu_seconds))
