"""A history's records, grouped for look-up."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate
from typing import Any, NamedTuple, TypeVar

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.encoding import compute_digest
from ridethrough.model.epoch import Epoch, decode_epoch
from ridethrough.testbed.history import records
from ridethrough.testbed.history.assignments import get_first_number
from ridethrough.testbed.history.observation import hash_source_list
from ridethrough.testbed.load.model import PipelineIndex

RecordT = TypeVar("RecordT")


class EpochTimes(NamedTuple):
    """Both times are on the clock of the placer that committed the epoch, and precede the commit."""

    detected_ms: int | None
    created_ms: int


class PipelineVersion(PipelineIndex):
    def __init__(self, definition: records.PipelineDefined) -> None:
        super().__init__(definition.pipeline)
        self.source_list_digest = hash_source_list(tuple(self.source_indices))
        self._upstream_sources: dict[str, tuple[IntArray, float]] = {}

    def compute_coverage(self, operator: str, is_covered: BoolArray) -> float:
        """Return the covered share of the value of the sources upstream of `operator`; 1 if they have no value."""
        if operator not in self._upstream_sources:
            sources = self.find_sources(operator)
            self._upstream_sources[operator] = sources, float(self.weights[sources].sum())
        sources, total = self._upstream_sources[operator]
        return float(self.weights[sources[is_covered[sources]]].sum()) / total if total else 1.0


class History:
    def __init__(self, all_records: Iterable[records.Record]) -> None:
        self._records: dict[type, list[Any]] = defaultdict(list)
        for record in all_records:
            self._records[type(record)].append(record)
        definitions = {record.digest: record for record in self.get_records(records.PipelineDefined)}
        self.versions = {digest: PipelineVersion(definition) for digest, definition in definitions.items()}
        self.inventories = {record.digest: record.inventory for record in self.get_records(records.InventoryDefined)}
        observed = self.get_records(records.EpochObserved)
        self.epochs_by_data = {data: decode_epoch(data) for data in dict.fromkeys(record.data for record in observed)}
        self.epochs = {epoch.number: epoch for epoch in sorted(self.epochs_by_data.values(), key=lambda e: e.number)}
        self._epochs_by_digest = {compute_digest(data): epoch for data, epoch in self.epochs_by_data.items()}
        self._epoch_numbers = list(self.epochs)
        entries = [entry for listing in self.get_records(records.HistoryListed) for entry in listing.entries]
        self.listed_causes = {entry.epoch: entry.cause for entry in entries}
        self.listed_commit_ms = {entry.epoch: entry.committed_ms for entry in entries}
        self.epoch_times = {entry.epoch: EpochTimes(entry.detected_ms, entry.committed_ms) for entry in entries}
        self.epoch_times |= {key: EpochTimes(epoch.detected_ms, epoch.created_ms) for key, epoch in self.epochs.items()}
        numbers = {entry.digest: entry.epoch for entry in entries}
        numbers |= {digest.hex(): epoch.number for digest, epoch in self._epochs_by_digest.items()}
        self.standby_numbers = {key - 1 for key, epoch in self.epochs.items() if get_first_number(epoch) < key}
        skipped_numbers = {item.epoch - 1 for item in entries if numbers.get(item.previous_digest) == item.epoch - 2}
        self.standby_numbers |= skipped_numbers - self.epoch_times.keys()  # of commits that are only listed
        self.results = self.get_records(records.ResultReceived)

        sightings = [(self.epochs_by_data[record.data].number, record.time) for record in observed]
        sightings += [(poll.health.epoch, poll.time) for poll in self.get_records(records.HealthPolled) if poll.health]
        sightings += [(change.epoch, change.time) for change in self.get_records(records.ChangeAcknowledged)]
        sightings += [(result.commit_number, result.time) for result in self.results]
        sightings.sort()
        self._sighted_numbers = [number for number, _ in sightings]
        self._commit_times = list(accumulate((time for _, time in reversed(sightings)), min))[::-1]

    def get_records(self, record_type: type[RecordT]) -> list[RecordT]:
        """Return the records of one type. Those of one writer are in the order of writing."""
        return self._records[record_type]

    def get_commit_time(self, number: int) -> float:
        """Return when a client first saw epoch `number` or a later one: an upper bound on its commit time."""
        position = bisect_left(self._sighted_numbers, number)
        return self._commit_times[position] if position < len(self._commit_times) else math.inf

    def find_predecessor(self, epoch: Epoch) -> Epoch | None:
        return self._epochs_by_digest.get(epoch.previous_digest)

    def find_highest_number(self, time: float) -> int:
        """Return the highest epoch number that any client had seen by `time`, or 0."""
        position = bisect_right(self._commit_times, time)
        return self._sighted_numbers[position - 1] if position else 0

    def find_current_epoch(self, time: float) -> Epoch | None:
        position = bisect_right(self._epoch_numbers, self.find_highest_number(time))
        return self.epochs[self._epoch_numbers[position - 1]] if position else None

    def find_deployed_version(self, epoch: Epoch | None, pipeline_name: str) -> PipelineVersion | None:
        deployment = epoch.find_deployment(pipeline_name) if epoch else None
        return self.versions.get(deployment.pipeline_digest) if deployment else None

    def list_versions(self, result: records.ResultReceived) -> list[PipelineVersion]:
        """Return the version that the result's epoch deploys or, if no client saw that epoch, every possible one."""
        deployed = self.find_deployed_version(self.epochs.get(result.commit_number), result.pipeline)
        return [
            version
            for version in ([deployed] if deployed else self.versions.values())
            if version.pipeline.name == result.pipeline
            and version.source_list_digest == result.source_list_digest
            and result.output in version.operators
        ]
