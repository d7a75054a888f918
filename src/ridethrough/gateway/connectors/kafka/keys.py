"""Finds the partitions with a source that has no constant message key. Performs no I/O and reads no clock.

A partitioner sends one key to one partition. The sender of any other source may use another partition at any time.
"""

from collections.abc import Collection, Sequence

import numpy as np

from ridethrough.gateway.connectors.kafka.groups import UNSEEN
from ridethrough.model.arrays import IndexArray
from ridethrough.solver.jit import compile_kernel

_MAX_KEY_COUNT = 2**18  # of a partition; it bounds the memory for changing keys of sources that the pipeline lacks


class KeyHistory:
    """A source has had two keys if it was read before a message that has it and a new key.

    Messages are decoded together, so only the last one with a new key in each poll is examined.
    """

    def __init__(self) -> None:
        self.unkeyed: set[int] = set()  # partitions
        self._keys: dict[int, set[str | bytes | None]] = {}  # by partition
        self._partitions: IndexArray = np.zeros(0, np.int32)  # by source: that of its latest reading, or UNSEEN

    def record_keys(self, partition: int, keys: Sequence[str | bytes | None]) -> int | None:
        """Return the index of the last message whose key is new, if its sources are to be examined."""
        known, new_index = self._keys.setdefault(partition, set()), None
        if partition in self.unkeyed or known.issuperset(keys):
            return None
        for index, key in enumerate(keys):
            if key not in known:
                known.add(key)
                new_index = index
        if None in known or b"" in known or len(known) > _MAX_KEY_COUNT:  # to librdkafka, an empty key is none
            self._mark_unkeyed(partition)
            return None
        return new_index

    def record_sources(self, partition: int, sources: IndexArray, source_count: int, has_new_key: bool) -> None:
        """Call this for the messages of `record_keys` in their order. `sources` may contain negative indices."""
        if (added_count := source_count - len(self._partitions)) > 0:
            self._partitions = np.pad(self._partitions, (0, added_count), constant_values=UNSEEN)
        if has_new_key and (self._partitions[sources[sources >= 0]] == partition).any():
            self._mark_unkeyed(partition)
        _assign_partition(self._partitions, sources, partition)

    def forget_partitions(self, partitions: Collection[int]) -> None:
        """They are read again from now on."""
        self._partitions[np.isin(self._partitions, list(partitions))] = UNSEEN
        self._keys = {partition: keys for partition, keys in self._keys.items() if partition not in partitions}
        self.unkeyed.difference_update(partitions)

    def _mark_unkeyed(self, partition: int) -> None:
        self.unkeyed.add(partition)
        self._keys.pop(partition, None)


@compile_kernel
def _assign_partition(partitions: IndexArray, sources: IndexArray, partition: int) -> None:
    for source in sources:
        if 0 <= source < len(partitions):
            partitions[np.uint64(source)] = partition
