"""The faults in force, shared by the processes of one host.

The supervisor replaces a file and then increments a memory-mapped counter, so a fault starts in every process at the
same instant. While nothing changes, a lookup costs one memory read.
"""

import asyncio
import mmap
from collections.abc import Callable, Sequence
from itertools import combinations, pairwise
from pathlib import Path

import msgspec

from ridethrough.model.scenario import Direction, Traffic

# How often held traffic checks for a heal. TCP's shortest retransmission timeout is 0.2 s.
HEAL_POLL_INTERVAL = 0.05


class Partition(msgspec.Struct, frozen=True):
    groups: dict[str, frozenset[int]]  # the node IDs of each target; together they are one side
    peers: frozenset[int] | None = None  # the other side; None for every other node
    direction: Direction = Direction.BOTH
    traffic: Traffic = Traffic.ALL

    def is_dropped(self, source: int, destination: int) -> bool:
        is_outbound = any(source in group for group in self.groups.values())
        if is_outbound == any(destination in group for group in self.groups.values()):
            return False
        if self.direction is (Direction.INBOUND if is_outbound else Direction.OUTBOUND):
            return False
        return self.peers is None or (destination if is_outbound else source) in self.peers


class FaultState(msgspec.Struct):
    partitions: list[Partition] = []
    clock_offsets_ms: dict[int, int] = {}  # by node ID
    loop_delays_ms: dict[int, int] = {}

    def find_side(self, node_id: int) -> tuple[bool, ...]:
        """Return a value that is equal for two nodes unless a complete partition separates them."""
        return tuple(
            any(node_id in group for group in partition.groups.values())
            for partition in self.partitions
            if partition == Partition(partition.groups)
        )

    def list_cut_links(self, placer_ids: Sequence[int]) -> tuple[tuple[int, int], ...]:
        """Return the index pairs of `placer_ids` between which heartbeats are dropped in at least one direction."""
        partitions = [partition for partition in self.partitions if partition.traffic is not Traffic.DATA]
        return tuple(
            (index, peer_index)
            for (index, node_id), (peer_index, peer_id) in combinations(enumerate(placer_ids), 2)
            if any(item.is_dropped(node_id, peer_id) or item.is_dropped(peer_id, node_id) for item in partitions)
        )

    def list_unobserved_placers(
        self, placer_ids: Sequence[int], worker_ids: Sequence[int], subscriber_id: int
    ) -> tuple[int, ...]:
        """Return the indices of `placer_ids` whose epochs cannot reach the subscriber, even through other nodes."""
        partitions = [partition for partition in self.partitions if partition.traffic is Traffic.ALL]

        def is_delivered(*path: int) -> bool:
            return not any(partition.is_dropped(*hop) for hop in pairwise(path) for partition in partitions)

        observed_ids = {
            placer_id
            for placer_id in placer_ids
            if is_delivered(placer_id, subscriber_id)
            or any(is_delivered(placer_id, worker_id, subscriber_id) for worker_id in worker_ids)
        }
        for _ in placer_ids:
            observed_ids = {source for source in placer_ids if any(is_delivered(source, peer) for peer in observed_ids)}
        return tuple(index for index, placer_id in enumerate(placer_ids) if placer_id not in observed_ids)

    def heal_target(self, target: str, node_ids: frozenset[int]) -> None:
        """End the partitions of `target`. If it has none, remove its nodes from the partitions of other targets."""
        has_partition = any(target in partition.groups for partition in self.partitions)
        for partition in self.partitions:
            if has_partition:
                partition.groups.pop(target, None)
            else:
                partition.groups.update({name: group - node_ids for name, group in partition.groups.items()})
        self.partitions = [partition for partition in self.partitions if any(partition.groups.values())]


def read_fault_state(path: Path) -> FaultState:
    return msgspec.json.decode(path.read_bytes(), type=FaultState)


class FaultTable:
    """Created by the supervisor, which alone publishes, and inherited by the processes that it forks."""

    def __init__(self, path: Path) -> None:
        self.on_change: Callable[[FaultState], None] | None = None
        self._path = path
        self._shared_generation = memoryview(mmap.mmap(-1, 8)).cast("q")
        self._generation = 0
        self._state = FaultState()
        self._dropped_traffic: dict[tuple[int, int], frozenset[Traffic]] = {}

    def publish_state(self, state: FaultState) -> None:
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(state))
        temporary_path.replace(self._path)
        self._shared_generation[0] += 1

    def has_partitions(self) -> bool:
        if self._shared_generation[0] != self._generation:
            self._generation = self._shared_generation[0]
            self._state = read_fault_state(self._path)
            self._dropped_traffic.clear()
            if self.on_change is not None:
                self.on_change(self._state)
        return bool(self._state.partitions)

    def find_dropped_traffic(self, source: int, destination: int) -> frozenset[Traffic]:
        if not self.has_partitions():
            return frozenset()
        if (traffic := self._dropped_traffic.get((source, destination))) is None:
            traffic = self._dropped_traffic[source, destination] = frozenset(
                partition.traffic for partition in self._state.partitions if partition.is_dropped(source, destination)
            )
        return traffic

    async def wait_until_reachable(self, source: int, destination: int) -> None:
        while Traffic.ALL in self.find_dropped_traffic(source, destination):
            await asyncio.sleep(HEAL_POLL_INTERVAL)
