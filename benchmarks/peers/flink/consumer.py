"""Receives the job's results over TCP and records their arrival times."""

import contextlib
import socket
import socketserver
import struct
import threading
from typing import NamedTuple

from .clock import get_time_ms
from .cluster import LOOPBACK

# Word count, first word index, operator index, anomaly count, window end, amplitude, committed count, Statistics.
RESULT_HEADER = struct.Struct("<4iqd2q5d")
WORD_BYTES = 8


class Statistics(NamedTuple):
    count: int
    sum: float
    min: float
    max: float
    variance: float
    total: float


class Result(NamedTuple):
    window_end_ms: int
    arrival_ms: float
    statistics: Statistics
    bitmap: bytes  # Bit i, least significant first, is set if source i is covered.
    committed_counts: tuple[int, ...] = ()  # Summary.committedCount of each collected operator.


class ResultConsumer(socketserver.ThreadingTCPServer):
    """Collects the first operator's results, each timed at the arrival of that window's last result of any operator.

    Each restart of the job opens new connections.
    """

    daemon_threads = True
    request_queue_size = 128  # Every sink connects at once, and a dropped SYN would add a second.

    def __init__(self, operator_indices: tuple[int, ...]) -> None:
        super().__init__((LOOPBACK, 0), socketserver.BaseRequestHandler)
        self.port: int = self.server_address[1]
        self.results: list[Result] = []
        self._operator_indices = operator_indices
        self._pending: dict[int, dict[int, Result]] = {}  # By window end and operator index.
        self._lock = threading.Lock()
        # While positive, a connection is reset after its first result, which makes Flink restart the job.
        self.pending_reset_count = 0
        threading.Thread(target=self.serve_forever, args=(0.1,), daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def finish_request(self, request: socket.socket, client_address: object) -> None:
        with request.makefile("rb") as stream, contextlib.suppress(ConnectionError):
            while len(header := stream.read(RESULT_HEADER.size)) == RESULT_HEADER.size:
                word_count, first_word_index, operator_index, _, *fields = RESULT_HEADER.unpack(header)
                window_end_ms, _, committed_count, *fields = fields
                words = stream.read(word_count * WORD_BYTES)
                if operator_index not in self._operator_indices or len(words) < word_count * WORD_BYTES:
                    continue
                if self.pending_reset_count > 0 and operator_index == self._operator_indices[0]:
                    self.pending_reset_count -= 1
                    request.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    return
                bitmap = bytes(first_word_index * WORD_BYTES) + words
                result = Result(window_end_ms, get_time_ms(), Statistics(*fields), bitmap, (committed_count,))
                with self._lock:
                    self._record_result(operator_index, result)

    def _record_result(self, operator_index: int, result: Result) -> None:
        received = self._pending.setdefault(result.window_end_ms, {})
        received[operator_index] = result
        if len(received) == len(self._operator_indices):
            counts = tuple(received[index].committed_counts[0] for index in self._operator_indices)
            first = received[self._operator_indices[0]]
            self.results.append(first._replace(arrival_ms=result.arrival_ms, committed_counts=counts))
