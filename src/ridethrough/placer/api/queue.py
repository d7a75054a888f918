"""Runs one placer's admin requests in turn, and notices the stalls through which a request may have waited."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from ridethrough.model.reports.status import ChangeReport
from ridethrough.placer.api.changes import ChangeApplier, Submission
from ridethrough.placer.api.requests import AdminObject
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.state import State

MAX_BATCH_SIZE = 25  # each update replaces three blobs, and a commit must delete more keys than it adds
TICK_INTERVAL = 0.05
STALL_THRESHOLD = 1.0  # below any timeout that a client would use
RECOVERY_TICK_COUNT = 5  # in which the requests that were in socket buffers during a stall are read


class StallDetector:
    def __init__(self) -> None:
        self._tick_time = time.monotonic()
        self._recovery_time = -math.inf
        self._remaining_tick_count = 0

    async def run_ticks(self) -> None:
        while True:
            await asyncio.sleep(TICK_INTERVAL)
            previous_time, self._tick_time = self._tick_time, time.monotonic()
            if self._tick_time - previous_time > STALL_THRESHOLD:
                self._remaining_tick_count = RECOVERY_TICK_COUNT
            elif self._remaining_tick_count:
                self._remaining_tick_count -= 1
                self._recovery_time = self._tick_time

    def has_stalled_since(self, read_time: float) -> bool:
        """Return whether a request that was read at the monotonic `read_time` may have waited through a stall."""
        is_stalled = self._remaining_tick_count > 0 or time.monotonic() - self._tick_time > STALL_THRESHOLD
        return is_stalled or read_time < self._recovery_time


class StateReader:
    """Concurrent requests share one `Controller.load_current_state`, or each would load the same new epoch."""

    def __init__(self, controller: Controller) -> None:
        self._controller = controller
        self._lock = asyncio.Lock()
        self._next_load: asyncio.Task[State] | None = None  # one that has started could miss an acknowledged change

    async def read_state(self) -> State:
        if self._next_load is None:
            self._next_load = asyncio.create_task(self._load_state())
            # Every caller may have timed out, and then nothing else retrieves the exception.
            self._next_load.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._next_load)

    async def _load_state(self) -> State:
        async with self._lock:
            self._next_load = None
            return await self._controller.load_current_state()


class ChangeQueue:
    """Consecutive deployments, or removals, of different pipelines share one solve and one epoch.

    While a request waits for operators to load, those for other objects overtake it.
    """

    def __init__(self, applier: ChangeApplier) -> None:
        self.lock = asyncio.Semaphore()  # held while the solver runs, so that a repair always finds a free thread
        self._applier = applier
        self._waiting: list[Submission] = []
        self._batch_ends: dict[AdminObject, asyncio.Event] = {}  # of the batches in progress

    async def apply_submission(self, submission: Submission) -> ChangeReport:
        target, submission.yield_turn = submission.request.target, self.yield_turn
        self._waiting.append(submission)
        try:
            while submission in self._waiting or (submission.outcome is None and target in self._batch_ends):
                if target in self._batch_ends:
                    await self._batch_ends[target].wait()
                    continue
                async with self.lock:  # it is fair, so the callers whose submissions a batch includes return next
                    if submission in self._waiting and target not in self._batch_ends:
                        await self._apply_batch(self._take_batch(submission))
        finally:
            if submission in self._waiting:
                self._waiting.remove(submission)
        return submission.get_report()

    async def _apply_batch(self, batch: dict[AdminObject, Submission]) -> None:
        self._batch_ends |= dict.fromkeys(batch, asyncio.Event())
        try:
            await self._applier.apply_submissions(list(batch.values()))
        finally:
            for target in batch:
                self._batch_ends.pop(target).set()

    @asynccontextmanager
    async def yield_turn(self) -> AsyncIterator[None]:
        self.lock.release()
        try:
            yield
        finally:
            await self.lock.acquire()

    def _take_batch(self, first: Submission) -> dict[AdminObject, Submission]:
        batch, index = {first.request.target: first}, self._waiting.index(first)
        size_limit = MAX_BATCH_SIZE if first.request.target.kind == "pipelines" else 1
        for item in self._waiting[index + 1 : index + size_limit]:
            target = item.request.target
            if item.request.action != first.request.action or target in batch or target in self._batch_ends:
                break
            batch[target] = item
        del self._waiting[index : index + len(batch)]
        return batch
