"""Records in the archive's directory that a topic lacks results, so that a successor of any age can write them.

The topic's last message tells that only while it is recent: an empty or idle topic may also be a newly configured one.
"""

import asyncio
import hashlib
import logging
import os
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec

from ridethrough.gateway.results import OutputKey

logger = logging.getLogger(__name__)

_READ_TIMEOUT_S = 3.0


class _Backlog(msgspec.Struct):
    window_start_ms: int  # of the oldest queued result
    outputs: list[OutputKey]


class BacklogRecord:
    """The file exists from a producer's start or stall until its queue is empty. A disk fault delays no write."""

    def __init__(self, directory: str, topic: str, outputs: Collection[OutputKey]) -> None:
        self._path = Path(directory, f"kafka-{hashlib.sha256(topic.encode()).hexdigest()[:16]}.json")
        self._outputs = outputs
        self._executor = ThreadPoolExecutor(1)
        self._write: Future[None] | None = None  # None if the file is absent

    async def load_starts(self) -> dict[OutputKey, int]:
        """Return the `window_start_ms` from which each configured output's results may be absent from the topic."""
        try:
            read = self._executor.submit(self._path.read_bytes)
            backlog = msgspec.json.decode(
                await asyncio.wait_for(asyncio.wrap_future(read), _READ_TIMEOUT_S), type=_Backlog
            )
        except FileNotFoundError:
            return {}
        except (OSError, ValueError) as error:
            logger.error("cannot read the record of a Kafka backlog", extra={"path": self._path, "error": repr(error)})
            return {}
        self._write = self._executor.submit(lambda: None)
        return {output: backlog.window_start_ms for output in backlog.outputs if output in self._outputs}

    @property
    def needs_write(self) -> bool:
        """False while the file exists, whose start is earlier than any later one."""
        return self._write is None or (self._write.done() and self._write.exception() is not None)

    def save_start(self, window_start_ms: int) -> None:
        """Create the file in the background."""
        self._write = self._executor.submit(self._write_file, _Backlog(window_start_ms, sorted(self._outputs)))

    def delete_file(self) -> None:
        if self._write is not None:
            self._write = None
            self._executor.submit(self._path.unlink, missing_ok=True)

    def _write_file(self, backlog: _Backlog) -> None:
        try:
            with self._path.with_suffix(".tmp").open("wb") as file:
                file.write(msgspec.json.encode(backlog))
                file.flush()
                os.fsync(file.fileno())
            os.replace(file.name, self._path)
        except OSError as error:
            logger.error("cannot record a Kafka backlog", extra={"path": self._path, "error": repr(error)})
            raise
