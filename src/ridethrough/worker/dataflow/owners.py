"""What a leaf knows about the producers of its sources. Performs no I/O."""

from collections.abc import Collection, Mapping

from pyroaring import BitMap

from ridethrough.model.epoch.owners import InputKind, Ownership
from ridethrough.transport.messages import Batch

MAX_PRODUCER_COUNT = 1024  # whose sources are remembered for `find_unreachable_sources`
_UNRECORDED_REPLICA = -1  # a sender that asserts redundancy has a second owner, whose claim may be pending


class SourceOwners:
    """The owners of the sources of one schema digest, in the latest epoch that has deployed it."""

    def __init__(self) -> None:
        self._ownership = Ownership("")
        self._epoch = 0
        self._sources: dict[int, BitMap] = {}  # by owner; this and `_replicas` are filled on demand
        self._replicas: dict[int, dict[int, BitMap]] = {}  # by owner and other owner: the sources that they share
        self._carried: dict[int, BitMap] = {}  # by a producer's incarnation, least recently heard first

    def set_ownership(self, ownership: Ownership, epoch: int) -> None:
        self._ownership, self._epoch, self._sources, self._replicas = ownership, epoch, {}, {}

    def select_permitted(self, batch: Batch, sources: BitMap) -> BitMap:
        """Return the `sources` that the sender of `batch` owns. One with a later epoch has checked that itself."""
        if batch.epoch > self._epoch:
            return sources
        return sources & self._get_sources(batch.owner)

    def find_fenced_sources(self, batch: Batch, start_ns: int) -> BitMap:
        """Return the sources whose window at `start_ns` the sender of `batch` may not cover.

        An owner obeys the fences itself, but its batch may have been delayed while it lost and regained a source.
        """
        fenced = BitMap()
        for fence in self._ownership.fences if batch.epoch < self._epoch else ():
            for group in self._ownership.groups if start_ns < max(fence.closed_ns, fence.start_ns) else ():
                if fence.is_binding(group.input):
                    fenced |= fence.sources & group.sources
        return fenced

    def select_final(self, owner: int, reported: Mapping[int, BitMap]) -> BitMap:
        """Return the sources of `owner` that are in the entry of `reported` of each of their owners."""
        sources = reported[owner] & self._get_sources(owner)
        for replica, shared in self._get_replicas(owner).items() if sources else ():
            sources -= shared - reported.get(replica, BitMap())
        return sources

    def record_sources(self, producer: int, sources: BitMap) -> None:
        self._carried[producer] = self._carried.pop(producer, BitMap()) | sources
        if len(self._carried) > MAX_PRODUCER_COUNT:
            del self._carried[next(iter(self._carried))]

    def find_unreachable_sources(self, heard_producers: Collection[int]) -> BitMap:
        """Return the sources that have had a producer, but none among `heard_producers`."""
        heard = [sources for producer, sources in self._carried.items() if producer in heard_producers]
        return BitMap.union(BitMap(), *self._carried.values()) - BitMap.union(BitMap(), *heard)

    def _get_sources(self, owner: int) -> BitMap:
        if owner not in self._sources:
            if not (sources := self._ownership.find_sources(owner)):
                return sources  # a sender can name any number of such owners
            self._sources[owner] = sources
        return self._sources[owner]

    def _get_replicas(self, owner: int) -> dict[int, BitMap]:
        """A shard's second owner is no replica in this sense, because it sends no rows."""
        if owner not in self._replicas:
            replicas = self._replicas[owner] = {}
            for group in self._ownership.groups:
                is_asserted = group.input.is_redundant and group.input.kind in (InputKind.PRODUCER, InputKind.HTTP)
                others = set(group.owners) - {owner} or ({_UNRECORDED_REPLICA} if is_asserted else set())
                for other in others if owner in group.owners else ():
                    replicas.setdefault(other, BitMap()).update(group.sources)
        return self._replicas[owner]
