"""Measures delivered against offered coverage: lost coverage-seconds (LCS), recovery time and latency."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray
from ridethrough.testbed.history.index import PipelineVersion
from ridethrough.testbed.history.ledger import make_mask
from ridethrough.testbed.history.records import ResultReceived
from ridethrough.testbed.history.report import Report, WindowPoint
from ridethrough.testbed.history.results import get_covered_sources

SIMULTANEOUS_SECONDS = 0.1  # faults within this time are one, such as a domain's and the leading placer's
FAULT_INTERVAL = 60.0  # a fault's LCS includes the windows due within this many seconds


class CoverageMeter:
    """Takes one pipeline's windows in ascending order."""

    def __init__(self) -> None:
        self._series: list[WindowPoint] = []
        self._due_times: list[float] = []
        self._lost_seconds: list[float] = []
        self._complete_results: list[ResultReceived] = []  # late ones included
        self._delivery_times: list[float] = []
        # Each value is the sum of the delivered coverage and the sum of the offered coverage.
        self._output_sums: dict[str, FloatArray] = defaultdict(lambda: np.zeros(2))
        self._output_losses: dict[str, float] = defaultdict(float)
        self._region_sums: dict[str, FloatArray] = defaultdict(lambda: np.zeros(2))

    def add_window(
        self, window: int, version: PipelineVersion, offered: BoolArray, results: Mapping[str, ResultReceived]
    ) -> None:
        """`results` holds the verified results by output. That of the first output must be of `version`."""
        pipeline = version.pipeline
        end_ms = (window + 1) * pipeline.window_ms
        due_time = (end_ms + pipeline.deadline_ms) / 1000
        on_time = {output: result for output, result in results.items() if result.time <= due_time}
        for output in pipeline.outputs:
            name = output.operator
            coverage = on_time[name].coverage if name in on_time else 0.0
            offered_coverage = version.compute_coverage(name, offered)
            self._output_sums[name] += coverage, offered_coverage
            self._output_losses[name] += max(0.0, round(offered_coverage - coverage, 9)) * pipeline.window_ms / 1000

        name = pipeline.outputs[0].operator
        covered = get_covered_sources(on_time[name]) if name in on_time else np.zeros(0, dtype=np.int64)
        is_covered = make_mask(version, covered)
        for region in version.operators[name].inputs:
            self._region_sums[region] += [version.compute_coverage(region, mask) for mask in (is_covered, offered)]
        result = results.get(name)
        point = WindowPoint(
            window_end_ms=end_ms,
            offered=round(version.compute_coverage(name, offered), 12),
            coverage=round(version.compute_coverage(name, is_covered), 12),
            latency_ms=round(result.time * 1000 - end_ms, 2) if result else None,
            epoch=result.epoch if result else None,
        )
        self._series.append(point)
        self._due_times.append(due_time)
        self._lost_seconds.append(point.lost_coverage * pipeline.window_ms / 1000)
        if result:
            self._delivery_times.append(result.time)
            if result.coverage >= point.offered - 1e-11:
                self._complete_results.append(result)

    def measure_loss(self, fault_time: float, all_fault_times: list[float]) -> float:
        """It ends at the next fault."""
        later_times = (time for time in all_fault_times if time > fault_time + SIMULTANEOUS_SECONDS)
        start, end_time = bisect_left(self._due_times, fault_time), min([fault_time + FAULT_INTERVAL, *later_times])
        return sum(self._lost_seconds[start : bisect_right(self._due_times, end_time)], 0.0)

    def measure_recovery(self, fault_time: float) -> float | None:
        position = bisect_right(self._complete_results, fault_time * 1000, key=lambda result: result.window_end_ms)
        return self._complete_results[position].time - fault_time if position < len(self._complete_results) else None

    def fill_report(self, report: Report) -> None:
        if not self._series:
            return
        report.series = self._series
        report.window_count = len(self._series)
        report.lost_coverage_seconds = sum(self._lost_seconds)
        report.output_lost_coverage_seconds = dict(self._output_losses)
        report.complete_share = self._lost_seconds.count(0.0) / len(self._series)
        if latencies := [point.latency_ms for point in self._series if point.latency_ms is not None]:
            percentiles = np.percentile(latencies, [50, 99, 100], method="higher").tolist()
            report.latency_ms = dict(zip(("p50", "p99", "max"), percentiles, strict=True))
        times = [self._series[0].window_end_ms / 1000, *self._delivery_times, self._series[-1].window_end_ms / 1000]
        report.max_result_gap_seconds = float(np.diff(times).max())
        report.output_coverages = _compute_ratios(self._output_sums)
        if regions := _compute_ratios(self._region_sums):
            report.worst_region, report.worst_region_coverage = min(regions.items(), key=lambda item: item[1])


def _compute_ratios(sums: Mapping[str, FloatArray]) -> dict[str, float]:
    return {name: round(float(delivered / offered), 9) for name, (delivered, offered) in sums.items() if offered}
