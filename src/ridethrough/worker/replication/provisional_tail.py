"""The windows that a standby commits by itself while its primary is silent. Performs no I/O.

They go into a copy of the replicated log, which alone is acknowledged. The primary's commits always take precedence,
and a promotion keeps the copy. See journal/standby-epoch-state.md.
"""

from collections import deque

from ridethrough.worker.replication.log import StateLog, WindowInput

MAX_REBASED_WINDOWS = 32  # the newest of the tail; a primary that lags further leaves a gap in the copy


class ProvisionalTail:
    def __init__(self) -> None:
        self._replicated: StateLog | None = None
        self._extended: StateLog | None = None  # `_replicated` and the tail
        self._entries: deque[WindowInput] = deque(maxlen=MAX_REBASED_WINDOWS)

    def get_replicated_log(self, log: StateLog | None) -> StateLog | None:
        """Return `log` without the tail."""
        return self._replicated if log is self._extended else log

    def append_entry(self, log: StateLog, entry: WindowInput) -> StateLog:
        """Return a log that extends `log` with `entry`, and leave the replicated one as it is."""
        if log is not self._extended:
            self._replicated, self._extended = log, log.copy_log()
            self._entries.clear()
        assert self._extended is not None
        self._extended.append_entry(entry)
        self._entries.append(entry)
        return self._extended

    def rebase_entries(self, log: StateLog | None, replicated: StateLog | None) -> StateLog | None:
        """Return `replicated`, followed by the later windows of the tail of `log`."""
        entries = list(self._entries) if log is self._extended else []
        self.clear_entries()
        if not entries or log is None or replicated is None:
            return replicated
        rebased = replicated
        rebased.definitions = log.definitions | rebased.definitions
        for entry in entries:
            if entry.window > replicated.head.last_window and entry.definition_digest in rebased.definitions:
                rebased = self.append_entry(rebased, entry)
        for item in (replicated, rebased):  # equal inputs give equal positions, so the snapshot is usually theirs too
            item.compact_entries(log.positions[0], log.snapshot)
        return rebased

    def clear_entries(self) -> None:
        """Stop telling the tail from the replicated windows."""
        self._replicated = self._extended = None
        self._entries.clear()
