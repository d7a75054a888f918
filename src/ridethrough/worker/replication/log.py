"""An operator's state as its worker holds it: a snapshot, and the inputs committed since."""

import copy
from collections.abc import Callable
from dataclasses import dataclass

from ridethrough.model.data.operator_state import Position
from ridethrough.model.encoding import compute_digest
from ridethrough.operators.execution import Definition


@dataclass(slots=True, eq=False)
class WindowInput:
    """One epoch's input for one window."""

    window: int
    definition_digest: bytes  # only an instance of this definition can interpret it
    key: bytes  # from `compute_input_key`
    source_count: int
    data: memoryview | Callable[[], memoryview]  # most incomplete inputs are replaced before they need encoding

    def get_data(self) -> memoryview:
        if not isinstance(self.data, memoryview):
            self.data = self.data()
        return self.data


class StateLog:
    def __init__(self, position: Position, snapshot: memoryview, resumable_term: int = 0) -> None:
        self.snapshot = snapshot
        self.resumable_term = resumable_term  # of a provisional state: the first term whose log may replace it; else 0
        self.resumable_replicas: tuple[tuple[int, int], ...] = ()  # the incarnation and start of that term's replicas
        self.definitions: dict[
            bytes, Definition
        ] = {}  # by digest: the versions that its entries and open windows may need
        self.entries: list[WindowInput] = []
        self.positions = [position]  # of the snapshot, and after each entry
        self.entry_bytes = 0

    @property
    def head(self) -> Position:
        return self.positions[-1]

    def copy_log(self) -> "StateLog":
        """The copy shares the snapshot and the inputs."""
        log = copy.copy(self)
        log.entries, log.positions = self.entries[:], self.positions[:]
        return log

    def append_entry(self, entry: WindowInput) -> None:
        head = self.head
        digest = compute_digest(b"%b%b%b%d" % (head.digest, entry.definition_digest, entry.key, entry.window))
        missing_count = head.missing_count + (entry.window - head.last_window - 1 if head.window_count else 0)
        self.positions.append(Position(digest, head.start_window, entry.window, head.window_count + 1, missing_count))
        self.entries.append(entry)
        self.entry_bytes += len(entry.get_data())

    def find_index(self, position: Position | None) -> int | None:
        """Return the number of entries that the state at `position` includes, or None if it is not in this log."""
        index = -1 if position is None else position.window_count - self.positions[0].window_count
        return index if 0 <= index < len(self.positions) and self.positions[index] == position else None

    def compact_entries(self, position: Position, snapshot: memoryview) -> bool:
        """Replace the entries up to `position` with `snapshot`. Return False if there are none."""
        if not (index := self.find_index(position)):
            return False
        self.entry_bytes -= sum(len(entry.get_data()) for entry in self.entries[:index])
        self.snapshot, self.entries, self.positions = snapshot, self.entries[index:], self.positions[index:]
        return True
