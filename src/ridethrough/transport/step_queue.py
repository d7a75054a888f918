"""Spreads a burst of CPU-bound steps over iterations of the event loop, so that other input is read between them."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

MIN_SLICE_SECONDS, MAX_SLICE_SECONDS = 0.001, 0.02


class StepQueue:
    """A time slice is as long as the loop's other work since the previous one, so a busy loop does not starve it."""

    def __init__(self, read_time: Callable[[], float] = time.monotonic) -> None:
        self._read_time = read_time
        self._steps: deque[Callable[[], None]] = deque()
        self._slice_end_time = 0.0

    def add_step(self, step: Callable[[], None]) -> None:
        """Run `step` after the earlier ones, in a later iteration."""
        if not self._steps:
            self._schedule_slice()
        self._steps.append(step)

    def _schedule_slice(self) -> None:
        self._slice_end_time = self._read_time()
        asyncio.get_running_loop().call_soon(self._run_slice)

    def _run_slice(self) -> None:
        now = self._read_time()
        end_time = now + min(max(now - self._slice_end_time, MIN_SLICE_SECONDS), MAX_SLICE_SECONDS)
        try:
            while self._steps and now < end_time:
                try:
                    self._steps[0]()
                finally:
                    self._steps.popleft()
                now = self._read_time()
        finally:
            if self._steps:
                self._schedule_slice()
