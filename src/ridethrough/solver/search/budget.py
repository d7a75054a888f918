"""Limits on a search, and their division among its runs and threads."""

import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Result = TypeVar("Result")

_SECONDS_PER_WORK = 15e-9  # pessimistic: about three times the measured cost


@dataclass(frozen=True)
class Budget:
    """Limits a search by time, by work, and by a flag that another thread may set."""

    deadline: float  # on the clock of time.perf_counter
    stop: NDArray[np.uint8] = field(default_factory=lambda: np.zeros(1, np.uint8))
    work: float = math.inf  # if finite, progress is measured in work, which makes the run deterministic

    def is_exhausted(self) -> bool:
        return time.perf_counter() >= self.deadline or bool(self.stop[0])

    def get_remaining_seconds(self) -> float:
        return max(0.0, self.deadline - time.perf_counter())

    def take_share(self, share: float) -> "Budget":
        """Return the budget of a step that may use `share` of the remaining time."""
        return replace(self, deadline=time.perf_counter() + share * self.get_remaining_seconds())


class Timeline:
    """A search's budget as a range from 0 to 1: of its time or, for a small problem, of a fixed amount of work."""

    def __init__(self, budget: Budget, operator_count: int, node_count: int) -> None:
        self.budget, self.start = budget, time.perf_counter()
        self.duration = max(1e-6, budget.deadline - self.start)
        self._total_work = 2e6 + 3000 * operator_count * max(operator_count, node_count / 2)
        self.is_small = self._total_work * _SECONDS_PER_WORK < min(self.duration, 1.0)
        self._allocated = 0.0  # a small problem runs on one thread

    def reserve_seconds(self, seconds: float) -> None:
        """End the timeline at least `seconds` before the deadline."""
        self.duration = max(1e-6, min(self.duration, self.budget.deadline - self.start - seconds))

    def get_progress(self) -> float:
        return self._allocated if self.is_small else (time.perf_counter() - self.start) / self.duration

    def allocate_budget(self, end: float) -> Budget:
        """Return the budget of a run from now until the progress `end`."""
        share, self._allocated = end - self._allocated, end
        if self.is_small:
            return replace(self.budget, work=max(1.0, share * self._total_work))
        return replace(self.budget, deadline=self.start + end * self.duration)


def map_threads(function: Callable[[int], Result], thread_count: int, budget: Budget) -> list[Result]:
    """Return `function(index)` for each thread. An exception sets `budget.stop`."""
    with ThreadPoolExecutor(thread_count, "solver") as executor:
        try:
            return list(executor.map(function, range(thread_count)))
        except BaseException:
            budget.stop[0] = 1  # the executor waits for the other threads
            raise
