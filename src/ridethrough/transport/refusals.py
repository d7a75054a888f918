"""The log of refused links and requests. It is rate-limited, because anyone who can connect can cause a record."""

import logging
import math
from collections import Counter

logger = logging.getLogger(__name__)

LOG_PERIOD = 10.0
MAX_RECORDS_PER_HOST, MAX_RECORDS = 5, 50  # in each period


class RefusalLog:
    def __init__(self) -> None:
        self._period_end = -math.inf
        self._record_counts: Counter[str] = Counter()  # by host
        self._omitted_count = 0

    def record_refusal(self, message: str, host: str, now: float, **fields: object) -> None:
        """Log `message` with `fields`, or count it in the next record's `omitted_count`."""
        if now >= self._period_end:
            self._period_end, self._record_counts = now + LOG_PERIOD, Counter()
        if self._record_counts[host] >= MAX_RECORDS_PER_HOST or self._record_counts.total() >= MAX_RECORDS:
            self._omitted_count += 1
            return
        self._record_counts[host] += 1
        logger.warning(message, extra={"address": host, **fields, "omitted_count": self._omitted_count})
        self._omitted_count = 0
