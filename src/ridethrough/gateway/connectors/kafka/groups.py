"""Groups the partitions in which one source has had readings. A group is read whole by the owners of one shard."""

from collections.abc import Sequence

import numpy as np

from ridethrough.model.arrays import BoolArray, IndexArray
from ridethrough.solver.jit import compile_inline, compile_kernel

UNSEEN = -1  # in place of the partition of a source that has had no reading


class PartitionGroups:
    def __init__(self) -> None:
        self.lowest: IndexArray = np.zeros(0, np.int32)  # the lowest partition of each partition's group
        self.is_local: BoolArray = np.zeros(0, np.bool_)  # whether this gateway reads the partition

    def get_group(self, partition: int) -> int:
        return int(self.lowest[partition]) if 0 <= partition < len(self.lowest) else partition

    def extend_partitions(self, partition_count: int, is_local: bool) -> None:
        added = np.arange(len(self.lowest), partition_count, dtype=np.int32)
        self.lowest = np.append(self.lowest, added)
        self.is_local = np.append(self.is_local, np.full(len(added), is_local))

    def merge_groups(self, lowest: Sequence[int]) -> None:
        """Adopt the groups of another gateway, which has no more partitions than this one."""
        _merge_groups(self.lowest, np.array(lowest, np.int32))

    def split_groups(self) -> None:
        self.lowest = np.arange(len(self.lowest), dtype=np.int32)


@compile_inline
def _join_partitions(lowest: IndexArray, first: int, second: int) -> None:
    lower, higher = min(lowest[first], lowest[second]), max(lowest[first], lowest[second])
    for index in range(len(lowest) if lower != higher else 0):
        lowest[index] = lower if lowest[index] == higher else lowest[index]


@compile_kernel
def _merge_groups(lowest: IndexArray, other: IndexArray) -> None:
    for partition in range(len(other)):
        _join_partitions(lowest, partition, other[partition])


@compile_kernel
def bind_sources(
    lowest: IndexArray, partitions: IndexArray, sources: IndexArray, partition: int, seen: IndexArray, seen_count: int
) -> int:
    """Record that `partition` has `sources`. Append the new ones to `seen`, and return its new length."""
    for source in sources:
        first = partition if source < 0 else partitions[np.uint64(source)]
        if first == UNSEEN:
            partitions[source], seen[seen_count] = partition, source
            seen_count += 1
        elif first != partition:
            _join_partitions(lowest, first, partition)
    return seen_count
