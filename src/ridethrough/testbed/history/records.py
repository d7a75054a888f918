"""The records of a history. Times are Unix seconds. Window `w` starts `w * window_ms` after the Unix epoch."""

from typing import Any

import msgspec
from pyroaring import BitMap

from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.model.data.result import Anomaly, ResultState, Statistics
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.reports.status import Health, HistoryEntry
from ridethrough.testbed.load.profile import LoadProfile


class _Record(msgspec.Struct, frozen=True, tag=True):
    pass


class PipelineDefined(_Record, frozen=True):
    digest: bytes
    pipeline: Pipeline


class InventoryDefined(_Record, frozen=True):
    digest: bytes
    inventory: Inventory


class LoadStarted(_Record, frozen=True):
    producer: str
    time: float
    pipeline_digest: bytes
    profile: LoadProfile
    share_index: int
    share_count: int
    first_window: int


class WindowSent(_Record, frozen=True):
    """One delay group's readings for a window were sent. It precedes their sealing, and replaces an earlier one."""

    producer: str
    window: int
    group_index: int
    lag_seconds: float  # behind the schedule
    accepted_count: int
    refused: BitMap  # indices of the refused or omitted readings, in the order of the schedule
    unconfirmed: BitMap = msgspec.field(default_factory=BitMap)  # without an answer, so they may or may not count


class ReadingsAccepted(_Record, frozen=True):
    """Readings that a producer accepted from an application other than the load generator."""

    producer: str
    pipeline_digest: bytes
    metric: str
    sources: IndexArray
    timestamps: IntArray
    values: FloatArray
    is_confirmed: bool = True  # otherwise the application got no answer, and each may or may not count


class RecordingStarted(_Record, frozen=True):
    observer: str
    time: float
    placer_count: int


class RecordingStopped(_Record, frozen=True):
    observer: str
    time: float


class ResultReceived(_Record, frozen=True):
    observer: str
    time: float
    pipeline: str
    output: str
    epoch: int
    cluster: str
    window_start_ms: int
    window_end_ms: int
    skipped_windows: int
    source_list_digest: bytes
    covered: BitMap
    coverage: float
    metrics: dict[str, Statistics]
    anomalies: list[Anomaly]
    warming_up: bool
    payload: Any = None
    provisional: bool = False
    state: ResultState | None = None
    commit_epoch: int | None = None  # None stands for `epoch`
    held: tuple[str, ...] = ()

    @property
    def commit_number(self) -> int:
        return self.epoch if self.commit_epoch is None else self.commit_epoch


class EpochObserved(_Record, frozen=True):
    observer: str
    time: float
    data: bytes  # the encoded epoch


class HealthPolled(_Record, frozen=True):
    """A placer's health, recorded when it changes. `health` is None if the placer did not respond."""

    observer: str
    time: float
    placer: int
    health: Health | None


class StatusPolled(_Record, frozen=True):
    """A placer's status, recorded when its epoch changes."""

    time: float
    placer: int
    epoch: int
    assignment_digests: dict[str, bytes]  # by pipeline
    expected_losses: dict[str, float]  # by pipeline


class HistoryListed(_Record, frozen=True):
    time: float
    entries: list[HistoryEntry]


class ChangeAcknowledged(_Record, frozen=True):
    time: float
    action: str
    epoch: int
    committed: bool
    document_digest: bytes | None  # of the deployed pipeline or the applied inventory


class ChangeRequested(_Record, frozen=True):
    """An admin request with all its attempts, whatever their outcome."""

    time: float  # before the first attempt
    version_time: float  # by which the client had read the version that the request expects
    action: str
    target: str  # `pipelines/NAME`, `drains/TARGET` or `inventory`
    content: bytes | None  # the document's digest, empty for a drain, and None for a removal
    epoch: int | None  # of the acknowledgement; the next two are from its report
    committed: bool | None = None
    shed_count: int | None = None  # None if the report had expired
    is_refused: bool = False  # the sender was told that no attempt was applied


class FaultApplied(_Record, frozen=True):
    """A fault or its reversal, with every node of `observer` that is crashed, paused or cut off afterwards."""

    time: float
    action: str
    target: str
    is_reversal: bool
    down_workers: tuple[str, ...] = ()  # CLUSTER/INDEX
    down_placers: tuple[int, ...] = ()
    observer: str = "injector"
    is_subscriber_down: bool = False  # it cannot see commits, and on the minority side it reaches down workers
    has_lost_disk: bool = False  # the placers that this record restarts have an empty or old disk
    cut_placer_links: tuple[tuple[int, int], ...] = ()  # pairs of placers that cannot exchange heartbeats both ways
    unobserved_placers: tuple[int, ...] = ()  # partitions leave their epochs no path to the subscriber


Record = (
    PipelineDefined
    | InventoryDefined
    | LoadStarted
    | WindowSent
    | ReadingsAccepted
    | RecordingStarted
    | RecordingStopped
    | ResultReceived
    | EpochObserved
    | HealthPolled
    | StatusPolled
    | HistoryListed
    | ChangeAcknowledged
    | ChangeRequested
    | FaultApplied
)
