"""JSON logs on standard error. A thread writes them, so a stalled reader or disk never blocks the process."""

import contextlib
import logging
import os
import queue
import threading

import msgspec

MAX_QUEUED_RECORDS = 10_000  # later ones are dropped, and counted in the next record's `dropped_record_count`
FLUSH_TIMEOUT = 1.0

_STANDARD_ATTRIBUTES = frozenset(logging.makeLogRecord({}).__dict__) | {"message"}


class JsonFormatter(logging.Formatter):
    """Formats a record as one JSON object, with the `extra` mapping as fields."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": round(record.created, 4),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "message": record.getMessage(),
        }
        fields.update((key, value) for key, value in record.__dict__.items() if key not in _STANDARD_ATTRIBUTES)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=str).decode()


class QueuedHandler(logging.Handler):
    def __init__(self, descriptor: int = 2) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._queue: queue.SimpleQueue[bytes | threading.Event] = queue.SimpleQueue()
        self._writer_process_id: int | None = None
        self._dropped_count = 0

    def emit(self, record: logging.LogRecord) -> None:
        if self._writer_process_id != os.getpid():  # a forked child has no thread
            self._writer_process_id, self._queue = os.getpid(), queue.SimpleQueue()
            threading.Thread(target=self._write_lines, name="log-writer", daemon=True).start()
        if self._queue.qsize() >= MAX_QUEUED_RECORDS:
            self._dropped_count += 1
            return
        if self._dropped_count:
            record.dropped_record_count, self._dropped_count = self._dropped_count, 0
        try:
            self._queue.put(f"{self.format(record)}\n".encode())
        except Exception as error:  # as in `logging`, a record that cannot be formatted must not fail its caller
            self._queue.put(msgspec.json.encode({"level": "error", "message": f"cannot log: {error!a}"}) + b"\n")

    def flush(self) -> None:
        """Wait until the queued records are written, for at most FLUSH_TIMEOUT."""
        if self._writer_process_id == os.getpid():
            self._queue.put(is_written := threading.Event())
            is_written.wait(FLUSH_TIMEOUT)

    def _write_lines(self) -> None:
        while True:
            item = self._queue.get()
            if isinstance(item, threading.Event):
                item.set()
                continue
            with contextlib.suppress(OSError):  # `sys.stderr` would hold its lock while it blocks
                while item:
                    item = item[os.write(self._descriptor, item) :]


def configure_logging(node_name: str) -> None:
    handler = QueuedHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)


def flush_logs() -> None:
    for handler in logging.root.handlers:
        handler.flush()
