"""Lost coverage-seconds, recovery time and latency, computed from the results that the consumer received."""

from collections.abc import Sequence

from .consumer import Result
from .verification import decode_bitmap
from .workload import Workload


def list_window_ends(workload: Workload, start_ms: float, end_ms: float) -> range:
    """Return the window ends in (start_ms, end_ms]."""
    return range((int(start_ms) // workload.window_ms + 1) * workload.window_ms, int(end_ms) + 1, workload.window_ms)


def list_due_windows(workload: Workload, start_ms: float, end_ms: float) -> range:
    """Return the ends of the windows whose deadline is in (start_ms, end_ms]."""
    return list_window_ends(workload, start_ms - workload.deadline_ms, end_ms - workload.deadline_ms)


def has_full_coverage(workload: Workload, result: Result) -> bool:
    return int.from_bytes(result.bitmap).bit_count() == len(workload.source_values)


def compute_coverage(workload: Workload, result: Result) -> float:
    if has_full_coverage(workload, result):
        return 1.0
    return float(workload.source_values[decode_bitmap(result.bitmap)].sum() / workload.source_values.sum())


def compute_lost_coverage_seconds(
    workload: Workload, results: Sequence[Result], start_ms: float, end_ms: float
) -> float:
    """Score the windows due in (start_ms, end_ms], each by its best result that arrived by the deadline."""
    coverages = dict.fromkeys(list_due_windows(workload, start_ms, end_ms), 0.0)
    for result in results:
        if result.window_end_ms in coverages and result.arrival_ms <= result.window_end_ms + workload.deadline_ms:
            coverages[result.window_end_ms] = max(coverages[result.window_end_ms], compute_coverage(workload, result))
    return sum(1 - coverage for coverage in coverages.values()) * workload.window_ms / 1000


def find_full_coverage_arrivals(workload: Workload, results: Sequence[Result]) -> dict[int, float]:
    """Map each window end to the arrival time of its first full-coverage result. results is in arrival order."""
    return {result.window_end_ms: result.arrival_ms for result in results[::-1] if has_full_coverage(workload, result)}


def compute_recovery_seconds(workload: Workload, results: Sequence[Result], injection_ms: float) -> float | None:
    """Return the time to the first full-coverage result of a window that ends after injection_ms."""
    arrivals = find_full_coverage_arrivals(workload, results)
    delays_ms = [arrival_ms - injection_ms for end_ms, arrival_ms in arrivals.items() if end_ms > injection_ms]
    return round(min(delays_ms) / 1000, 3) if delays_ms else None


def list_latencies_ms(workload: Workload, results: Sequence[Result], start_ms: float, end_ms: float) -> list[float]:
    """Return the full-coverage latency of each window that ends in (start_ms, end_ms] and has such a result."""
    arrivals = find_full_coverage_arrivals(workload, results)
    window_ends = list_window_ends(workload, start_ms, end_ms)
    return [round(arrivals[window_end] - window_end, 1) for window_end in window_ends if window_end in arrivals]
