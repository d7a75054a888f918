"""Records in the archive's directory that a topic lacks results, so that a successor of any age can write them.

The topic's last message tells that only while it is recent: an empty or idle topic may also be a newly configured one.
"""

import asyncio
import hashlib
import logging
import math
import os
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from ridethrough.gateway.results import OutputKey

logger = logging.getLogger(__name__)

_READ_TIMEOUT_S = 3.0
_RETRY_DELAY_S = 1.0
_Entries = list[tuple[OutputKey, int]]


class BacklogRecord:
    """The file exists from a producer's start or stall until its queue is empty. A disk fault delays no result."""

    def __init__(self, directory: str, topic: str, outputs: Collection[OutputKey]) -> None:
        self._path = Path(directory, f"kafka-{hashlib.sha256(topic.encode()).hexdigest()[:16]}.json")
        self._outputs = outputs
        self._executor = ThreadPoolExecutor(1)
        self._starts: dict[OutputKey, int] = {}  # the `window_start_ms` of each output's oldest queued result
        self._is_scheduled = False  # a write that has not yet read `_starts`
        self._retry_time = math.inf  # monotonic; finite after a failed write

    @property
    def is_empty(self) -> bool:
        return not self._starts

    async def load_starts(self) -> dict[OutputKey, int]:
        """Return the time from which each configured output's results may be absent from the topic. Call this first."""
        try:
            read = asyncio.wrap_future(self._executor.submit(self._path.read_bytes))
            entries = msgspec.json.decode(await asyncio.wait_for(read, _READ_TIMEOUT_S), type=_Entries)
            self._starts = dict(entries)
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            logger.error("cannot read the record of a Kafka backlog", extra={"path": self._path, "error": repr(error)})
        return {output: start_ms for output, start_ms in self._starts.items() if output in self._outputs}

    def add_window(self, output: OutputKey, window_start_ms: int) -> None:
        if window_start_ms < self._starts.get(output, math.inf):
            self._starts[output] = window_start_ms
            self._schedule_write()
        elif time.monotonic() > self._retry_time:
            self._schedule_write()

    def clear_windows(self) -> None:
        if self._starts:
            self._starts = {}
            self._schedule_write()

    def _schedule_write(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled, self._retry_time = True, math.inf
            self._executor.submit(self._write_file)

    def _write_file(self) -> None:
        self._is_scheduled = False
        try:
            if not (starts := self._starts.copy()):
                self._path.unlink(missing_ok=True)
                return
            with self._path.with_suffix(".tmp").open("wb") as file:
                file.write(msgspec.json.encode(list(starts.items())))
                file.flush()
                os.fsync(file.fileno())
            os.replace(file.name, self._path)
        except OSError as error:
            self._retry_time = time.monotonic() + _RETRY_DELAY_S
            logger.error("cannot record a Kafka backlog", extra={"path": self._path, "error": repr(error)})
