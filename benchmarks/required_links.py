"""Counts the links between workers that a sequence of epochs requires. It shares no code with the worker."""

from collections.abc import Sequence

import numpy as np

from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.graph import PipelineGraph

DRAIN_SECONDS = 2.5  # a window of 1 s, its deadline of 1 s, and an idle worker's timer


def list_epoch_links(epoch: Epoch, graph: PipelineGraph) -> set[tuple[int, int]]:
    """Return the connecting and the accepting slot of each data link. `graph` is the only deployed pipeline."""
    consumers = np.repeat(np.arange(len(epoch.operator_slots)), np.diff(graph.input_offsets))
    links = {(epoch.operator_slots.item(operator), slot) for operator, slot in epoch.checkpoint_slots.items()}
    for slots in (epoch.operator_slots, epoch.apply_fallback()):
        links.update(zip(slots[graph.input_operators].tolist(), slots[consumers].tolist(), strict=True))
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
