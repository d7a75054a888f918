"""The checker's verdict and measurements. Coverage figures are for the pipeline's first output unless stated."""

from enum import StrEnum

import msgspec


class Promise(StrEnum):
    """docs/guarantees.md states each of these in full."""

    EPOCH_DURABILITY = "epoch_durability"  # 1. An acknowledged epoch survives. Epoch numbers only increase.
    EXACTLY_ONCE = "exactly_once"  # 2. One cluster per operator and epoch. No reading is counted twice.
    EXACT_COVERAGE = "exact_coverage"  # 3. A result names exactly the sources that it contains.
    CAPACITY = "capacity"  # 4. No cluster is assigned past its capacity.
    FAILOVER = "failover"  # 5. A new epoch is committed within 10 s. Epochs are never mixed in a result.
    RESULT_ORDER = "result_order"  # Windows increase, commits never decrease, and skipped windows are reported.
    CLASSIFIER = "classifier"  # Six-sigma steps raise alerts. A change in coverage does not.
    HISTORY = "history"  # The history lacks records that a check needs.


class Violation(msgspec.Struct, frozen=True):
    promise: Promise
    message: str
    time: float


class WindowPoint(msgspec.Struct, frozen=True):
    window_end_ms: int
    offered: float
    coverage: float  # 0 for a late or missing result
    latency_ms: float | None
    epoch: int | None

    @property
    def lost_coverage(self) -> float:
        """A source that was not offered, but still arrived, does not offset a loss in another window."""
        return max(0.0, round(self.offered - self.coverage, 12))


class FaultReport(msgspec.Struct, frozen=True):
    time: float
    action: str
    target: str
    lost_coverage_seconds: float  # until 60 s later or the next fault
    recovery_seconds: float | None  # until a result with everything offered, for the fault's window or a later one
    commit_seconds: float | None  # from the injection until an epoch assigns nothing to the faulted workers


class ClassifierReport(msgspec.Struct):
    step_count: int = 0  # injected steps that a classifier's results covered
    found_count: int = 0
    first_window_found_count: int = 0
    scored_count: int = 0  # (input, metric, window) combinations without a step
    false_alert_count: int = 0
    warming_up_count: int = 0  # results


class Report(msgspec.Struct, kw_only=True):
    violations: list[Violation] = []
    window_count: int = 0
    epoch_count: int = 0  # a primary epoch and its standby epoch count as one
    readings_per_second: float = 0.0
    lost_coverage_seconds: float = 0.0
    output_lost_coverage_seconds: dict[str, float] = {}
    max_commit_seconds: float = 0.0  # from detection until a client saw the epoch, while placers had a majority
    max_injection_to_commit_seconds: float = 0.0  # an unrepaired fault counts until its reversal or the history's end
    result_count: int = 0  # of all outputs
    standby_result_count: int = 0  # those of them that a standby epoch produced
    fault_count: int = 0
    complete_share: float = 0.0  # of the windows: on time and with everything offered
    latency_ms: dict[str, float] = {}  # p50, p99 and max
    max_result_gap_seconds: float = 0.0
    output_coverages: dict[str, float] = {}  # on-time coverage / coverage offered to that output
    worst_region: str | None = None  # the input of the first output with the lowest such ratio
    worst_region_coverage: float | None = None
    max_load_lag_seconds: float = 0.0
    classifiers: ClassifierReport = msgspec.field(default_factory=ClassifierReport)
    faults: list[FaultReport] = []
    series: list[WindowPoint] = []
