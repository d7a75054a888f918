"""Runs a placer's background tasks, at most one of each name at a time."""

import logging
import math
from collections.abc import Awaitable, Callable

from ridethrough.model.errors import RidethroughError
from ridethrough.placer.detection.clock import ObserverClock
from ridethrough.placer.runtime import Runtime
from ridethrough.transport.node import Instant

logger = logging.getLogger(__name__)

TASK_RETRY_DELAY = 0.1


class TaskRunner:
    """Times are those of `clock`."""

    def __init__(self, runtime: Runtime, clock: ObserverClock) -> None:
        self._runtime = runtime
        self._clock = clock
        self._ready_times: dict[str, float] = {}  # when each task may start again; infinite while it runs

    def is_running(self, name: str) -> bool:
        return self._ready_times.get(name) == math.inf

    def is_ready(self, name: str, now: Instant) -> bool:
        return self._ready_times.get(name, 0) <= now.monotonic

    def start_task(
        self,
        name: str,
        work: Callable[[], Awaitable[None]],
        now: Instant,
        interval: float = 0.0,
        on_failure: Callable[[float], None] = lambda _: None,
    ) -> None:
        """Start `work` unless a task called `name` is running, or finished within its interval."""

        async def run_task() -> None:
            has_failed = True
            try:
                await work()
                has_failed = False
            except RidethroughError as error:
                logger.warning("a task failed", extra={"task": name, "error": str(error)})
            except Exception:
                logger.exception("a task failed", extra={"task": name})
            end_time = self._clock.convert_time(self._runtime.read_clock()).monotonic
            self._ready_times[name] = end_time + max(interval, TASK_RETRY_DELAY if has_failed else 0)
            if has_failed:
                on_failure(end_time)

        if self.is_ready(name, now):
            self._ready_times[name] = math.inf
            self._runtime.start_task(run_task())
