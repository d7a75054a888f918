"""What leaves have told a producer about its sources' other producers, for the workers that replace them. No I/O."""

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.data.result import convert_sources
from ridethrough.operators.moments import BELOW_RATE, INCOMPLETE, REOPENED, RESUMED, SourceRows
from ridethrough.transport.messages import PeerSources

PeerMap = dict[int, BitMap]  # by a producer's incarnation
Sender = str | int | None


def unite_maps(maps: list[PeerMap]) -> PeerMap:
    united: PeerMap = {}
    for peers in maps:
        for peer, sources in peers.items():
            united.setdefault(peer, BitMap()).update(sources)
    return united


def convert_share(sources: BitMap, own_indices: IntArray, pipeline_indices: IntArray) -> BitMap:
    """Return those of `sources` that are in a batch, as pipeline indices."""
    if not (shared := sources and sources & BitMap(convert_sources(own_indices))):
        return BitMap()
    return BitMap(convert_sources(pipeline_indices[np.isin(own_indices, shared.to_array(), assume_unique=True)]))


def select_sources(peers: PeerMap, own_indices: IntArray, pipeline_indices: IntArray) -> PeerSources:
    """Return each peer's share of a batch's sources, as pipeline indices."""
    shares = ((peer, convert_share(sources, own_indices, pipeline_indices)) for peer, sources in peers.items())
    return tuple((peer, share) for peer, share in shares if share)


class PeerTable:
    """Source indices are the producer's own."""

    def __init__(self) -> None:
        self._current: dict[Sender, tuple[int, PeerMap]] = {}  # with the window of that leaf's latest report
        self._required: dict[int, dict[Sender, PeerMap]] = {}  # by window; None has those of the moved sources
        self._inherited: PeerMap = {}  # of the moved sources
        self._moved = BitMap()
        self._last_inherited_window = -1

    def record_peers(self, sender: Sender, window: int, peers: PeerMap | None, required: PeerMap) -> None:
        if peers is not None and window >= self._current.get(sender, (window, None))[0]:
            self._current[sender] = window, {peer: sources for peer, sources in peers.items() if sources}
        self._required.setdefault(window, {})[sender] = required

    def record_move(self, sources: IntArray, current_window: int, first_open_window: int) -> None:
        """The peers of `sources` go to their new workers with the rows up to the window after `current_window`."""
        moved = BitMap(convert_sources(sources))
        is_recent = self._last_inherited_window >= first_open_window
        maps, self._moved = ([self._inherited], self._moved | moved) if is_recent else ([], moved)
        for sender, (window, peers) in list(self._current.items()):
            maps.append({peer: shared & moved for peer, shared in peers.items() if shared.intersect(moved)})
            if remaining := {peer: shared - moved for peer, shared in peers.items() if not shared <= moved}:
                self._current[sender] = window, remaining
            else:
                del self._current[sender]
        for reports in self._required.values():  # a worker's later report lists only its remaining sources
            required = {peer: shared & moved for peer, shared in unite_maps(list(reports.values())).items()}
            reports[None] = unite_maps([required, reports.get(None, {})])
        self._inherited, self._last_inherited_window = unite_maps(maps), current_window + 1

    def list_peers(self, window: int) -> tuple[PeerMap, PeerMap]:
        """Return `Batch.peers` and `Batch.required_peers` for all sources."""
        if window > self._last_inherited_window:
            return {}, self._required.get(window, {}).get(None, {})
        return self._inherited, unite_maps(list(self._required.get(window, {}).values()))

    def find_unverified(self, window: int, rows: SourceRows) -> BitMap:
        """Return the sources of `rows` for `Batch.unverified`."""
        if window > self._last_inherited_window:
            return BitMap()
        is_short = (rows["flags"] & (RESUMED | REOPENED | BELOW_RATE) > 0) & (rows["flags"] & INCOMPLETE == 0)
        return BitMap(convert_sources(rows["source"][is_short])) & self._moved

    def discard_windows(self, first_open_window: float) -> None:
        self._required = {window: item for window, item in self._required.items() if window >= first_open_window}
