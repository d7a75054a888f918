"""What a shard's second owner keeps, so that it can continue when an epoch promotes it. Reads no clock.

It seals nothing and sends no rows until then, so it does no harm if it has missed an epoch.
"""

import numpy as np

from ridethrough.gateway.connectors.http.operation_log import OperationLog
from ridethrough.gateway.connectors.http.operations import Operation
from ridethrough.gateway.connectors.http.shard_map import ShardMap
from ridethrough.model.arrays import NO_INDICES
from ridethrough.transport.messages import Forward


class Backup:
    """Arrays are by the producer's own source index. The log has the primary's readings from `start_times` on."""

    def __init__(self) -> None:
        self.log = OperationLog(self._record_loss)
        self.closed_times = NO_INDICES  # the primary may have sealed the windows before this time
        self.start_times = NO_INDICES  # no window that starts earlier is whole
        self.synced_epochs = NO_INDICES  # of the latest snapshot, or in which this gateway last was the primary
        self._generations = NO_INDICES  # of the snapshot that further frames may follow, or 0

    def set_map(self, shard_map: ShardMap) -> None:
        self.closed_times, self.start_times, self.synced_epochs, self._generations = (
            np.pad(array, (0, shard_map.source_count - len(array)))
            for array in (self.closed_times, self.start_times, self.synced_epochs, self._generations)
        )
        self._generations[~shard_map.is_backup | (self._generations != shard_map.generations)] = 0

    def apply_frame(self, frame: Forward, shard_map: ShardMap) -> bool:
        """Return False, and change nothing, if the frame's generation is outdated or its snapshot is missing."""
        operation = shard_map.decode_operation(frame.readings)
        fences = [(shard_map.convert_to_own(fence.sources), fence) for fence in frame.fences]
        sources = np.concatenate([operation.sources, *(item for item, _ in fences)]) if fences else operation.sources
        if frame.is_snapshot:
            if not (shard_map.is_backup[sources] & (shard_map.generations[sources] == frame.generation)).all():
                return False
            self._generations[sources], self.synced_epochs[sources] = frame.generation, frame.epoch
        elif not (self._generations.take(sources) == frame.generation).all():
            return False
        self.log.add_operation(operation)
        for sources, fence in fences:
            self.closed_times[sources] = np.maximum(self.closed_times[sources], fence.closed_ns)
            self.start_times[sources] = np.maximum(self.start_times[sources], fence.start_ns)
        return True

    def has_readings(self, operation: Operation) -> bool:
        """Whether the primary has accepted all of `operation` already, and so both owners have it."""
        if len(operation.watermark_sources) or self.log.count_readings(operation.digest) < len(operation.sources):
            return False
        return len(self.log.find_replayed_rows(operation)) == len(operation.sources)

    def _record_loss(self, operation: Operation) -> None:
        np.maximum.at(self.start_times, operation.sources, operation.timestamps + 1)
