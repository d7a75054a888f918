"""Counts the links between workers that a sequence of epochs requires. Only the forwarders come from worker code."""

from collections.abc import Sequence

import numpy as np

from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.graph import PipelineGraph
from ridethrough.transport.delivery.forwarders import PREPARED_ROUTE_COUNT, ForwarderMap

DRAIN_SECONDS = 2.5  # a window of 1 s, its deadline of 1 s, and an idle worker's timer


def add_forwarder_links(epoch: Epoch, links: set[tuple[int, int]]) -> set[tuple[int, int]]:
    """Return `links` and each worker's links to its own forwarders and to those of its destinations."""
    maps = {slot: ForwarderMap(epoch, item) for slot, item in enumerate(epoch.incarnations.tolist()) if item}
    slots = {epoch.get_address(slot): slot for slot in maps}
    forwarder_links = {(slot, address) for slot in maps for address in maps[slot].list_forwarders(slot)}
    for sender, receiver in links:
        forwarder_links.update(
            (sender, address) for address in maps[sender].list_forwarders(receiver)[:PREPARED_ROUTE_COUNT]
        )
    return links | {(sender, slots[address]) for sender, address in forwarder_links}


def list_epoch_links(epoch: Epoch, graph: PipelineGraph) -> set[tuple[int, int]]:
    """Return the connecting and the accepting slot of each data link. `graph` is the only deployed pipeline."""
    consumers = np.repeat(np.arange(len(epoch.operator_slots)), np.diff(graph.input_offsets))
    standbys = ((operator, epoch.get_standby_slot(operator)) for operator in range(len(epoch.operator_slots)))
    links = {(epoch.operator_slots.item(operator), slot) for operator, slot in standbys if slot >= 0}
    current, *spares = (
        set(zip(slots[graph.input_operators].tolist(), slots[consumers].tolist(), strict=True))
        for slots in (epoch.operator_slots, *map(epoch.apply_moves, epoch.list_expected_moves()))
    )
    return add_forwarder_links(epoch, _select_remote(current)) | _select_remote(links.union(*spares))


def _select_remote(links: set[tuple[int, int]]) -> set[tuple[int, int]]:
    return {link for link in links if UNASSIGNED not in link and link[0] != link[1]}


class RequiredLinks:
    def __init__(self, epochs: Sequence[tuple[float, Epoch]], graph: PipelineGraph) -> None:
        """`epochs` are in ascending order, each with the Unix time at which it was observed."""
        self._epochs = [(time, epoch, list_epoch_links(epoch, graph)) for time, epoch in epochs if epoch.deployments]

    def count_links(self, cluster_name: str, index: int, time: float) -> int:
        """Count one worker's links in the epochs of the last DRAIN_SECONDS for which it was a member.

        A worker that is paused or cut off cannot learn that its last epoch has ended.
        """
        required, member_seconds, end_time = set(), 0.0, time
        for start_time, epoch, links in reversed(self._epochs):
            if start_time > time:
                continue
            slot = epoch.get_cluster_slots(epoch.cluster_names.index(cluster_name)).start + index
            required.update(link for link in links if slot in link)
            member_seconds += end_time - start_time if epoch.incarnations[slot] else 0
            if member_seconds >= DRAIN_SECONDS:
                break
            end_time = start_time
        return len(required)
