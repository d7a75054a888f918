"""Limits the rate of work on old windows. Performs no I/O and reads no clock.

A long deadline keeps thousands of windows open, and each epoch replays and recomputes all of them. Done at once, that
stalls a worker until the placers remove it, which causes the next epoch. A consumer gets the sum of its inputs' rates.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Hashable

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.transport.node import Instant

URGENT_SECONDS = 10.0  # after a window's end, and before its deadline
STEP_INTERVAL = 0.01
TASKS_PER_STEP = 3
MAX_TASK_COUNT = 100_000  # beyond this, nothing is deferred


class WindowPacer:
    def __init__(self) -> None:
        self._tasks: dict[Hashable, Callable[[Instant], object]] = {}  # by key
        self._queue: list[tuple[float, int, Hashable]] = []  # a heap of each one's deadline, sequence number and key
        self._sequences = itertools.count()
        self._next_step_time = -math.inf
        self._is_running = False

    @property
    def has_tasks(self) -> bool:
        return bool(self._tasks)

    def defer_task(
        self, graph: CompiledGraph, window: int, task: Callable[[Instant], object], now: Instant, kind: Hashable = None
    ) -> bool:
        """Queue `task` and return True, unless `window` is urgent or the caller is itself a queued task.

        The earliest deadline runs first. With a `kind`, `task` replaces the queued one of that kind and window.
        """
        end_time = (window + 1) * graph.window_ms / 1000
        is_old = end_time + URGENT_SECONDS < now.wall < graph.get_deadline(window) - URGENT_SECONDS
        if is_deferred := is_old and not self._is_running and len(self._tasks) < MAX_TASK_COUNT:
            sequence = next(self._sequences)
            key = sequence if kind is None else (kind, window)
            if key not in self._tasks:
                heapq.heappush(self._queue, (graph.get_deadline(window), sequence, key))
            self._tasks[key] = task
        return is_deferred

    def advance(self, now: Instant) -> float:
        if self._tasks and now.monotonic >= self._next_step_time:
            self._next_step_time, self._is_running = now.monotonic + STEP_INTERVAL, True
            for _ in range(min(TASKS_PER_STEP, len(self._tasks))):
                self._tasks.pop(heapq.heappop(self._queue)[2])(now)
            self._is_running = False
        return self._next_step_time if self._tasks else math.inf
