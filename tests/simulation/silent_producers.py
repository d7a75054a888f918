"""The one exception to the rule that a covered source has every acknowledged reading.

A Python producer has no lease, and its accepted readings have no replica. If it has crashed, or was superseded without
answering the fence request, nothing can know what it has accepted for the open windows. A successor then covers the
windows that it has observed whole, which lack the readings that the application gave only to the silent producer.
"""

import math
from dataclasses import dataclass, field

from ridethrough.model.window_schedule import WindowSchedule
from tests.simulation.workload import MAIN_PIPELINE


@dataclass
class _Producer:
    acceptances: list = field(default_factory=list)  # each a row and the producer's epoch at that time
    silences: list = field(default_factory=list)  # each a wall time and the epoch that the producer lacked


def _find_last_silence(ownership):
    return max((fence.unconfirmed_ns for fence in ownership.fences), default=0)


class SilentProducers:
    def __init__(self):
        self._producers = {}  # by process

    def record_rows(self, process, rows):
        number = process.node.view.record.epoch.number
        self._producers.setdefault(process, _Producer()).acceptances += [(row, number) for row in rows]

    def record_epoch(self, previous, epoch, wall_time):
        before, after = previous.find_ownership(MAIN_PIPELINE), epoch.find_ownership(MAIN_PIPELINE)
        for process, producer in self._producers.items():
            owner = process.node.owner
            has_lost_sources = before.find_sources(owner) - after.find_sources(owner)
            if has_lost_sources and _find_last_silence(after) > _find_last_silence(before):
                producer.silences.append((wall_time, epoch.number))

    def split_rows(self):
        """Return the accepted rows that a result must have, and the others."""
        binding, optional = set(), set()
        for process, producer in self._producers.items():
            graph, silences = process.node.view.graph, producer.silences
            if not (process.is_alive or process.node.claims.is_release_acknowledged):
                silences = [*silences, (process.stop_time, math.inf)]
            limits = [
                (WindowSchedule.from_graph(graph).find_first_open_window(time) * graph.window_ms * 10**6, epoch)
                for time, epoch in silences
            ]
            for row, number in producer.acceptances:
                is_unknown = any(row.timestamp_ns >= start_ns and number < epoch for start_ns, epoch in limits)
                (optional if is_unknown else binding).add(row)
        return binding, optional - binding
