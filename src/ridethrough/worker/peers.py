"""Tells a window's producers of each other, so that their replays can tell a new worker whom to wait for. No I/O."""

from collections.abc import Iterator

from pyroaring import BitMap

from ridethrough.transport.messages import PeerSources
from ridethrough.worker.source_history import SourceHistory


class PeerReporter:
    def __init__(self, window: int, history: SourceHistory) -> None:
        self._window = window
        self._history = history
        self._changed: set[int] = set()  # the producers whose peers may have changed
        self._held: dict[int, BitMap] = {}  # by producer: the sources of which it has readings
        self._lacking: dict[int, BitMap] = {}  # by producer: those whose union exceeds its sealed copy
        self._required: dict[int, PeerSources] = {}  # as last reported

    def record_readings(self, producer: int, sources: BitMap) -> None:
        self._held.setdefault(producer, BitMap()).update(sources)
        self._changed.add(producer)

    def record_lacking(self, producer: int, sources: BitMap) -> None:
        self._lacking.setdefault(producer, BitMap()).update(sources)
        self._changed.add(producer)

    def list_later_requirements(self) -> Iterator[tuple[int, int, PeerSources]]:
        """Yield a producer, a later window and its `required_peers`, which have closed. Precedes `take_reports`."""
        for producer in sorted(self._changed):
            held = self._held.get(producer, BitMap())
            for window, required in self._history.record_successor(producer, self._window, held):
                yield producer, window, required

    def take_reports(self) -> Iterator[tuple[int, PeerSources, PeerSources]]:
        """Yield each producer whose `CopyConflict.peers` or `required_peers` have changed, with both."""
        history, changed, self._changed = self._history, self._changed, set()
        tables = {producer: history.find_peers(producer, self._window) for producer in changed}
        for peer in {peer for peers in tables.values() for peer in peers} - changed:
            tables[peer] = history.find_peers(peer, self._window)
        for producer, table in sorted(tables.items()):
            optional = history.redundant - self._lacking.get(producer, BitMap()) if table else BitMap()
            held = ((peer, self._held.get(peer, BitMap()) - optional) for peer in sorted(table))
            shares = (
                (peer, table[peer] & (sources | history.get_replayable_sources(peer, self._window)))
                for peer, sources in held
            )
            required = tuple((peer, sources) for peer, sources in shares if sources)
            peers = tuple((peer, table[peer]) for peer in sorted(table) if not history.is_closed(peer))
            has_changed = history.record_peers(producer, self._window, peers)
            if has_changed or required != self._required.get(producer, ()):
                self._required[producer] = required
                yield producer, peers, required
