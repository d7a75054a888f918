"""The periods in which workers receive and decode large graphs. Performs no I/O and reads no clock.

A probe queues behind such an update, so its timeout shows no failure. A closed link still counts at once.
"""

import math
from collections.abc import Collection

from ridethrough.model.epoch import EpochRecord

MIN_GRAPH_BYTES = 1 << 20  # a smaller update is within the usual timeout after an epoch
GRAPH_BYTES_PER_SECOND = 4e6
MAX_LOADING_SECONDS = 5.0  # also of one unanswered probe, so that a real failure is repaired within 10 s


class LoadingPeriods:
    def __init__(self) -> None:
        self._graph_digests: Collection[bytes] = ()
        self._end_times: dict[int, float] = {}  # by incarnation

    def get_end_time(self, incarnation: int) -> float:
        return self._end_times.get(incarnation, -math.inf)

    def record_epoch(self, record: EpochRecord, previous_members: frozenset[int], now: float) -> None:
        """One of `previous_members` needs the added graphs. Any other member of `record` may need all of them."""
        sizes = {digest: len(blob) for digest, blob in record.graph_blobs.items()}
        total_bytes = sum(sizes.values())
        added_bytes = sum(size for digest, size in sizes.items() if digest not in self._graph_digests)
        self._graph_digests = sizes.keys()
        self._end_times = {key: time for key, time in self._end_times.items() if now < time + MAX_LOADING_SECONDS}
        for incarnation in filter(None, record.epoch.incarnations.tolist()) if total_bytes >= MIN_GRAPH_BYTES else ():
            if (byte_count := added_bytes if incarnation in previous_members else total_bytes) >= MIN_GRAPH_BYTES:
                end_time = max(self.get_end_time(incarnation), now) + byte_count / GRAPH_BYTES_PER_SECOND
                self._end_times[incarnation] = min(end_time, now + MAX_LOADING_SECONDS)
