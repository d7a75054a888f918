"""What a worker remembers about one pipeline's sources from window to window. Performs no I/O."""

from collections.abc import Collection, Iterator, Mapping

from pyroaring import BitMap

from ridethrough.operators.moments import RECENT_WINDOW_COUNT
from ridethrough.transport.messages import PeerSources

MAX_PRODUCER_COUNT = 1024  # above it, the one that was heard least recently is forgotten


class SourceHistory:
    def __init__(self) -> None:
        self.contested = BitMap()  # the sources whose copies have recently differed
        self.redundant = BitMap()  # the sources whose latest comparable copies had mostly the same readings
        self.predictable = BitMap()  # the sources whose latest LAGGING copy that blocked them added no later reading
        self.mispredicted = BitMap()  # the others that have had such a copy
        self.departed_leaves: set[int] = set()  # that only a draining epoch assigns to this worker
        # The contested sources, by window and by the number of producers between which they were split, or 0.
        self._differences: dict[int, dict[int, BitMap]] = {}
        self._handovers: dict[int, BitMap] = {}  # by window: the sources of which only PARTIAL copies differed
        self._divided: dict[int, BitMap] = {}  # by window: the sources whose copies differed and were not redundant
        self._united: dict[int, BitMap] = {}  # the same, if their union has shown that
        self._lacking: dict[int, dict[int, BitMap]] = {}  # by window and producer: its copy was less than the union
        self._closed: dict[int, set[int]] = {}  # by window: the producers that closed with unsealed readings of it
        self._ended: dict[int, set[int]] = {}  # by window: the producers that have sent `Batch.is_last` or a handover
        self._replayable: dict[int, dict[int, BitMap]] = {}  # by window and closed producer; see `record_replayable`
        self._parts: dict[
            int, dict[int, BitMap]
        ] = {}  # by window and producer: the split sources that it had a part of
        self._successors: dict[int, dict[int, BitMap]] = {}  # by window and producer; see `record_successor`
        self._peers: dict[int, tuple[int, PeerSources]] = {}  # by producer: its last report, with the window
        self._carried: dict[int, BitMap] = {}  # by producer
        self.batch_times: dict[int, float] = {}  # by producer: the Unix time of its latest batch
        self._sent: dict[int, dict[int, BitMap]] = {}  # by window and producer: the sources that had a row
        self._claimed: dict[int, dict[int, BitMap]] = {}  # the same for `Batch.claimed`

    def record_difference(self, sources: BitMap, window: int, part_count: int) -> None:
        self.contested |= sources
        differences = self._differences.setdefault(window, {})
        for known in differences.values():
            known.difference_update(sources)
        differences.setdefault(part_count, BitMap()).update(sources)

    def record_handover(self, sources: BitMap, window: int) -> BitMap:
        """Return the `sources` that had none in the previous window."""
        self._handovers.setdefault(window, BitMap()).update(sources)
        return sources - self._handovers.get(window - 1, BitMap())

    def record_divided(self, sources: BitMap, window: int, united: BitMap) -> None:
        self._divided.setdefault(window, BitMap()).update(sources)
        self._united.setdefault(window, BitMap()).update(sources & united)

    def find_divided(self, windows: range, requires_union: bool = False) -> BitMap:
        """Return the sources whose copies differed in one of `windows`, and are not redundant now."""
        table = self._united if requires_union else self._divided
        divided = (sources for window, sources in table.items() if window in windows)
        return BitMap.union(BitMap(), *divided) - self.redundant

    def record_lacking(self, producer: int, window: int, sources: BitMap) -> None:
        self._lacking.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def find_reliable(self, producer: int, sources: BitMap) -> BitMap:
        """Return the redundant `sources` of which no recent copy of `producer` has lacked a reading."""
        lacking = (table[producer] for table in self._lacking.values() if producer in table)
        return (sources & self.redundant) - BitMap.union(BitMap(), *lacking)

    def record_close(self, producer: int, window: int) -> None:
        self._closed.setdefault(window, set()).add(producer)

    def record_last_batch(self, producer: int, window: int) -> None:
        self.record_close(producer, window)
        self._ended.setdefault(window, set()).add(producer)

    def has_ended(self, producer: int) -> bool:
        """Whether `producer` has closed, so that its last rows arrive within the ordinary wait."""
        return any(producer in producers for producers in self._ended.values())

    def record_replayable(self, producer: int, window: int, sources: BitMap) -> None:
        """Workers replay these rows of the closed `producer`, so a new leaf can require them of a redundant source."""
        self.record_last_batch(producer, window)
        self._replayable.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def get_replayable_sources(self, producer: int, window: int) -> BitMap:
        return self._replayable.get(window, {}).get(producer, BitMap())

    def is_closed(self, producer: int) -> bool:
        return any(producer in producers for producers in self._closed.values())

    def record_successor(self, producer: int, window: int, sources: BitMap) -> Iterator[tuple[int, PeerSources]]:
        """Yield each later window of which closed producers had some of `sources`, with all that `producer` shares.

        A window is repeated only for further sources. Redundant ones are ignored, unless they are replayable.
        """
        for later, closed in self._closed.items():
            if later > window and not self.is_closed(producer):
                sent = [
                    (
                        peer,
                        self.get_sent_sources(peer, later) - self.redundant | self.get_replayable_sources(peer, later),
                    )
                    for peer in sorted(closed)
                ]
                known = self._successors.setdefault(later, {}).setdefault(producer, BitMap())
                if added := (sources & BitMap.union(BitMap(), *(held for _, held in sent))) - known:
                    known.update(added)
                    yield later, tuple((peer, held & known) for peer, held in sent if held.intersect(known))

    def list_splits(self, windows: range) -> Iterator[tuple[int, BitMap]]:
        """Yield a number of producers, and sources that were split between that many in one of `windows`."""
        for window, differences in self._differences.items():
            if window in windows:
                yield from ((count, sources) for count, sources in differences.items() if count and sources)

    def record_parts(self, producer: int, window: int, sources: BitMap) -> None:
        self._parts.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def find_parts(self, windows: range) -> dict[int, BitMap]:
        """Return, by producer, the sources of which it had a sealed part in one of `windows`."""
        parts: dict[int, BitMap] = {}
        for window, table in self._parts.items():
            for producer, sources in table.items() if window in windows else ():
                parts.setdefault(producer, BitMap()).update(sources)
        return parts

    def record_claims(self, producer: int, window: int, sources: BitMap) -> None:
        self._claimed.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def find_taken_over(self, producer: int, window: int, sources: BitMap) -> BitMap:
        """Return the `sources` whose latest row before `window` is only from other producers."""
        taken_over = BitMap()
        for recent in range(window - RECENT_WINDOW_COUNT, window):
            sent = self._sent.get(recent, {})
            taken_over = BitMap.union(taken_over, *sent.values()) - sent.get(producer, BitMap())
        return taken_over & sources

    def find_diverted(self, producer: int, window: int, sources: BitMap) -> dict[int, BitMap]:
        """Return, by a new claimant, the `sources` that are not redundant and that `producer` has just sent."""
        others = [(other, claimed) for other, claimed in self._claimed.get(window, {}).items() if other != producer]
        sent = (sources & self.get_sent_sources(producer, window - 1)) - self.redundant if others else BitMap()
        shares = ((other, (claimed & sent) - self.get_sent_sources(other, window - 1)) for other, claimed in others)
        return {other: share for other, share in shares if share}

    def record_rows(self, producer: int, window: int, sources: BitMap) -> None:
        self._sent.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def get_sent_sources(self, producer: int, window: int) -> BitMap:
        return self._sent.get(window, {}).get(producer, BitMap())

    def find_awaited_sources(self, window: int, sources: BitMap, reported: Mapping[int, BitMap]) -> dict[int, BitMap]:
        """Return, by producer, the `sources` that it has claimed or sent just before `window`, and not `reported`."""
        awaited: dict[int, BitMap] = {}
        recent = [self._sent.get(other, {}) for other in range(window - RECENT_WINDOW_COUNT, window)]
        for table in (*recent, self._claimed.get(window - 1, {}), self._claimed.get(window, {})):
            for producer, sent in table.items():
                if sent.intersect(sources) and (missing := (sent & sources) - reported.get(producer, BitMap())):
                    awaited.setdefault(producer, BitMap()).update(missing)
        return awaited

    def find_peers(self, producer: int, window: int) -> dict[int, BitMap]:
        """Return the other producers that have recently sent or claimed sources of `producer`, with those sources."""
        tables = [self._sent.get(other, {}) for other in range(window - RECENT_WINDOW_COUNT, window + 1)]
        tables += [self._claimed.get(window - 1, {}), self._claimed.get(window, {})]
        sources = BitMap.union(BitMap(), *(table[producer] for table in tables if producer in table))
        peers: dict[int, BitMap] = {}
        for table in tables:
            for other, sent in table.items():
                if other != producer and sent.intersect(sources):
                    peers.setdefault(other, BitMap()).update(sent & sources)
        return peers

    def record_peers(self, producer: int, window: int, peers: PeerSources) -> bool:
        """Return whether `peers` replaces a different list, which is not of a later window."""
        last_window, previous = self._peers.get(producer, (window, ()))
        if window < last_window or not (peers or previous):
            return False
        self._peers[producer] = window, peers
        return peers != previous

    def forget_peers(self, producer: int) -> None:
        self._peers.pop(producer, None)

    def forget_differences(self, last_window: int) -> None:
        for table in (
            self._sent,
            self._claimed,
            self._handovers,
            self._divided,
            self._united,
            self._lacking,
            self._closed,
            self._parts,
            self._ended,
            self._replayable,
        ):
            while table and (oldest := next(iter(table))) < last_window:
                del table[oldest]
        self._successors = {window: item for window, item in self._successors.items() if window >= last_window}
        self._peers = {producer: item for producer, item in self._peers.items() if item[0] >= last_window}
        if any(window <= last_window for window in self._differences):
            self._differences = {window: item for window, item in self._differences.items() if window > last_window}
            remaining = (sources for item in self._differences.values() for sources in item.values())
            self.contested = BitMap.union(BitMap(), *remaining)

    def record_sources(self, producer: int, sources: BitMap, wall_time: float) -> None:
        self._carried[producer] = self._carried.pop(producer, BitMap()) | sources
        self.batch_times[producer] = wall_time
        if len(self._carried) > MAX_PRODUCER_COUNT:
            oldest = next(iter(self._carried))
            del self._carried[oldest], self.batch_times[oldest]

    def find_unreachable_sources(self, heard_producers: Collection[int]) -> BitMap:
        """Return the sources that have had a producer, but none among `heard_producers`."""
        heard = [sources for producer, sources in self._carried.items() if producer in heard_producers]
        return BitMap.union(BitMap(), *self._carried.values()) - BitMap.union(BitMap(), *heard)
