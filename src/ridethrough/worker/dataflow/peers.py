"""Tells a window's producers of each other, so that their replays can tell a new worker whom to wait for. No I/O."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from pyroaring import BitMap

from ridethrough.transport.messages import PeerSources
from ridethrough.worker.dataflow.source_history import SourceHistory


class PeerReport(NamedTuple):
    """Fields of `CopyConflict`."""

    peers: PeerSources | None = None
    required_peers: PeerSources = ()
    predecessors: PeerSources = ()


def _list_shares(table: Mapping[int, BitMap]) -> PeerSources:
    return tuple((peer, table[peer]) for peer in sorted(table) if table[peer])


class PeerReporter:
    def __init__(self, window: int, history: SourceHistory) -> None:
        self._window = window
        self._history = history
        self._changed: set[int] = set()  # the producers whose peers may have changed
        self._held: dict[int, BitMap] = {}  # by producer: the sources of which it has readings
        self._lacking: dict[int, BitMap] = {}  # by producer: those whose union exceeds its sealed copy
        self._required: dict[int, tuple[PeerSources, PeerSources]] = {}  # as last reported, with the predecessors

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

    def take_reports(self, reported: Mapping[int, BitMap]) -> Iterator[tuple[int, PeerReport]]:
        """Yield each producer whose report has changed. `reported` has the sources that each has sent or released."""
        history, changed, self._changed = self._history, self._changed, set()
        tables = {producer: history.find_peers(producer, self._window) for producer in changed}
        for peer in {peer for peers in tables.values() for peer in peers} - changed:
            tables[peer] = history.find_peers(peer, self._window)
        for producer, table in sorted(tables.items()):
            required = self._find_required(producer, table, reported) if table else ((), ())
            peers = tuple((peer, table[peer]) for peer in sorted(table) if not history.is_closed(peer))
            has_changed = history.record_peers(producer, self._window, peers)
            if has_changed or required != self._required.get(producer, ((), ())):
                self._required[producer] = required
                yield producer, PeerReport(peers, *required)

    def _find_required(
        self, producer: int, table: Mapping[int, BitMap], reported: Mapping[int, BitMap]
    ) -> tuple[PeerSources, PeerSources]:
        """Return the `required_peers` and `predecessors` of `producer`. `table` has what it shares with each peer."""
        history, window = self._history, self._window
        optional = history.redundant - self._lacking.get(producer, BitMap())
        divided = history.find_divided(range(window - 1, window))
        taken_over = history.find_taken_over(producer, window, self._held.get(producer, BitMap())) - history.redundant
        required, predecessors = {}, {}
        for peer, shared in table.items():
            held = self._held.get(peer, BitMap()) - optional | history.get_replayable_sources(peer, window)
            unreported = BitMap() if history.is_closed(peer) else shared - reported.get(peer, BitMap())
            required[peer], predecessors[peer] = shared & held | unreported & divided, unreported & taken_over
        return _list_shares(required), _list_shares(predecessors)
