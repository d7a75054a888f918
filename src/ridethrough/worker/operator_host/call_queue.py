"""Limits how many operators of a worker compute at once.

Every operator's input arrives at the window's end. If all of them ran at once, they would starve the worker, which the
placers would then remove, and an overload would make every result late instead of the last few.
"""

import asyncio
import os
from collections.abc import Callable, Hashable

# A call that blocks or hangs must not keep others waiting, so it gives up its slot after this time.
HOLD_FACTOR, MIN_HOLD_SECONDS = 3.0, 0.005  # of its expected CPU time, and in addition


class CallQueue:
    """Starts calls in order of arrival, at most `calls_per_core` at a time for each core that this process may use."""

    def __init__(self, calls_per_core: int) -> None:
        self._calls_per_core = calls_per_core
        self._waiting: dict[Hashable, tuple[Callable[[], None], float]] = {}
        self._expiry_times: dict[Hashable, float] = {}  # of the running calls' slots
        self._timer: asyncio.TimerHandle | None = None

    def add_call(self, caller: Hashable, start_call: Callable[[], None], cpu_seconds: float) -> None:
        self._waiting[caller] = start_call, MIN_HOLD_SECONDS + HOLD_FACTOR * cpu_seconds
        self._start_calls()

    def remove_call(self, caller: Hashable) -> None:
        self._waiting.pop(caller, None)
        if self._expiry_times.pop(caller, None) is not None and self._waiting:
            self._start_calls(may_share_cores=True)

    def _start_calls(self, may_share_cores: bool = False) -> None:
        loop, slot_count = asyncio.get_running_loop(), self._calls_per_core * len(os.sched_getaffinity(0))
        now = loop.time()
        self._expiry_times = {caller: time for caller, time in self._expiry_times.items() if time > now}
        if may_share_cores and len(self._expiry_times) + len(self._waiting) < 2 * slot_count:
            slot_count *= 2  # a last, partly empty round would leave cores idle and finish later
        while self._waiting and len(self._expiry_times) < slot_count:
            caller = next(iter(self._waiting))
            start_call, hold_seconds = self._waiting.pop(caller)
            self._expiry_times[caller] = now + hold_seconds
            start_call()
        if self._waiting and self._timer is None:
            self._timer = loop.call_later(MIN_HOLD_SECONDS, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        self._start_calls()
