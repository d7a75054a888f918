"""What a worker remembers about one pipeline's sources from window to window. Performs no I/O."""

from collections.abc import Collection, Mapping

from pyroaring import BitMap

from ridethrough.operators.moments import RECENT_WINDOW_COUNT

MAX_PRODUCER_COUNT = 1024  # above it, the one that was heard least recently is forgotten


class SourceHistory:
    def __init__(self) -> None:
        self.contested = BitMap()  # the sources whose copies have recently differed
        # By contested source and window: the number of producers between which it was split, or 0 if it was not.
        self._part_counts: dict[int, dict[int, int]] = {}
        self._carried: dict[int, BitMap] = {}  # by producer
        self._sent: dict[int, dict[int, BitMap]] = {}  # by window and producer: the sources that had a row
        self._claimed: dict[int, dict[int, BitMap]] = {}  # the same for `Batch.claimed`

    def record_difference(self, source: int, window: int, part_count: int) -> None:
        self.contested.add(source)
        self._part_counts.setdefault(source, {})[window] = part_count

    def get_part_count(self, source: int, windows: range) -> int:
        """Return the most producers between which `source` was split in one of `windows`, or 0."""
        counts = self._part_counts.get(source, {})
        return max([count for window, count in counts.items() if window in windows], default=0)

    def record_claims(self, producer: int, window: int, sources: BitMap) -> None:
        self._claimed.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def find_taken_over(self, producer: int, window: int, sources: BitMap) -> BitMap:
        """Return the `sources` whose latest row before `window` is only from other producers."""
        taken_over = BitMap()
        for recent in range(window - RECENT_WINDOW_COUNT, window):
            sent = self._sent.get(recent, {})
            taken_over = BitMap.union(taken_over, *sent.values()) - sent.get(producer, BitMap())
        return taken_over & sources

    def record_rows(self, producer: int, window: int, sources: BitMap) -> None:
        self._sent.setdefault(window, {}).setdefault(producer, BitMap()).update(sources)

    def find_awaited_sources(self, window: int, sources: BitMap, reported: Mapping[int, BitMap]) -> BitMap:
        """Return the `sources` that a producer has claimed or sent just before `window`, and not `reported`."""
        awaited = BitMap()
        recent = [self._sent.get(other, {}) for other in range(window - RECENT_WINDOW_COUNT, window)]
        for table in (*recent, self._claimed.get(window, {})):
            for producer, sent in table.items():
                if sent.intersect(sources):
                    awaited |= (sent & sources) - reported.get(producer, BitMap())
        return awaited

    def forget_differences(self, last_window: int) -> None:
        for table in (self._sent, self._claimed):
            while table and (oldest := next(iter(table))) < last_window:
                del table[oldest]
        for source, counts in list(self._part_counts.items()):
            for window in [window for window in counts if window <= last_window]:
                del counts[window]
            if not counts:
                del self._part_counts[source]
                self.contested.remove(source)

    def record_sources(self, producer: int, sources: BitMap) -> None:
        self._carried[producer] = self._carried.pop(producer, BitMap()) | sources
        if len(self._carried) > MAX_PRODUCER_COUNT:
            del self._carried[next(iter(self._carried))]

    def find_unreachable_sources(self, heard_producers: Collection[int]) -> BitMap:
        """Return the sources that have had a producer, but none among `heard_producers`."""
        heard = [sources for producer, sources in self._carried.items() if producer in heard_producers]
        return BitMap.union(BitMap(), *self._carried.values()) - BitMap.union(BitMap(), *heard)
