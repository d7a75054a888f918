"""The reports of applied HTTP requests, by the digest of their body. Reads no clock."""

from collections import OrderedDict

MAX_LOG_BYTES = 32 * 2**20
_ENTRY_BYTES = 200  # the memory of an entry without its report


class RequestLog:
    """Above `max_bytes` it forgets the oldest reports. Their readings are still never counted twice."""

    def __init__(self) -> None:
        self._reports: OrderedDict[bytes, bytes] = OrderedDict()
        self._byte_count = 0
        self.max_bytes = MAX_LOG_BYTES

    def get_report(self, key: bytes) -> bytes | None:
        return self._reports.get(key)

    def add_report(self, key: bytes, report: bytes) -> None:
        if key in self._reports:
            self._byte_count -= _ENTRY_BYTES + len(self._reports.pop(key))
        self._reports[key] = report
        self._byte_count += _ENTRY_BYTES + len(report)
        while self._byte_count > self.max_bytes:
            self._byte_count -= _ENTRY_BYTES + len(self._reports.popitem(last=False)[1])
