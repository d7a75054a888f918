"""The inputs that a standby has from a standby epoch, as its stream uses them. Performs no I/O.

The standby lists their keys in its acknowledgements. The primary then commits an equal input by its key, and asks for
one where its own is absent or incomplete. So the state has the best input of either epoch.
"""

import math
from collections.abc import Iterable

from ridethrough.worker.replication.log import WindowInput

MAX_LISTED_INPUTS = 32  # the oldest uncommitted ones; a primary that has missed more windows leaves a gap
MAX_RETURNED_BYTES = 16 << 20  # of one input, which is not fragmented


class OwnInputs:
    def __init__(self) -> None:
        self.primary_counts: dict[int, int] = {}  # by window: the sources of the primary's input, where it has said so
        self._listed: dict[tuple[int, bytes], WindowInput] = {}  # kept until the log has passed their windows

    def get_input(self, window: int, key: bytes) -> WindowInput | None:
        return self._listed.get((window, key))

    def list_keys(self) -> tuple[tuple[int, bytes], ...]:
        return tuple(self._listed)

    def add_inputs(self, items: Iterable[WindowInput], last_window: int) -> bool:
        """List `items` if they are after `last_window`, the log's last. Return whether any of them is new."""
        count = len(self._listed)
        for item in items:
            if item.window > last_window and len(self._listed) < MAX_LISTED_INPUTS:
                self._listed.setdefault((item.window, item.key), item)
        return len(self._listed) > count

    def remove_windows(self, last_window: int) -> None:
        self._listed = {key: item for key, item in self._listed.items() if item.window > last_window}
        self.primary_counts = {window: count for window, count in self.primary_counts.items() if window > last_window}

    def take_better_inputs(self, unlisted: Iterable[WindowInput]) -> list[WindowInput]:
        """Return the best input of each window where it exceeds the primary's, once and in order."""
        better = []
        for item in sorted((*self._listed.values(), *unlisted), key=lambda item: (item.window, -item.source_count)):
            if item.source_count > self.primary_counts.get(item.window, math.inf):
                self.primary_counts[item.window] = item.source_count
                better += [item] if len(item.get_data()) <= MAX_RETURNED_BYTES else []
        return better
