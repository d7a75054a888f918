"""Judges a history against the promises in `report.Promise`.

The evidence is only what clients sent and received, and what the injector did. The checker uses the product's data
types and encodings, but none of its aggregation, routing or validation code.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cache, partial
from itertools import pairwise

import numpy as np

from ridethrough.testbed.history import epochs, records
from ridethrough.testbed.history.capacity import check_capacity
from ridethrough.testbed.history.changes import check_requests
from ridethrough.testbed.history.classifiers import ClassifierChecker
from ridethrough.testbed.history.coverage import CoverageMeter
from ridethrough.testbed.history.index import History, PipelineVersion
from ridethrough.testbed.history.ledger import COUNT, Ledger
from ridethrough.testbed.history.outages import Membership, OutageTimeline
from ridethrough.testbed.history.report import FaultReport, Promise, Report, Violation
from ridethrough.testbed.history.results import PlacementChecker, check_contents, check_result_order, create_violation

INJECTION_MARGIN = 1.0  # a fault or its reversal takes effect within this many seconds of its record's time


def check_history(
    history_records: Iterable[records.Record],
    start_time: float | None = None,
    end_time: float | None = None,
    pipeline_name: str | None = None,
    allows_external_faults: bool = False,
) -> Report:
    """Check every record, and measure the windows of one pipeline that lie between `start_time` and `end_time`.

    `pipeline_name` defaults to the pipeline whose load started first. Measurements are from the viewpoint of the
    observer that received the most results. With `allows_external_faults`, placers that do not answer may be cut off.
    """
    checker = _HistoryChecker(History(history_records), start_time, end_time, allows_external_faults)
    return checker.create_report(pipeline_name)


class _HistoryChecker:
    def __init__(
        self, history: History, start_time: float | None, end_time: float | None, allows_external_faults: bool
    ) -> None:
        self._history = history
        starts = history.get_records(records.RecordingStarted)
        result_counts = Counter([start.observer for start in starts] + [result.observer for result in history.results])
        self._observer = max(result_counts, key=result_counts.__getitem__, default="")
        start = next((start for start in starts if start.observer == self._observer), None)
        stops = [stop.time for stop in history.get_records(records.RecordingStopped) if stop.observer == self._observer]
        self._is_timed = start is not None
        self._recording_start = start.time if start else -math.inf
        # A recorder that was killed wrote no stop record.
        last_result_time = max((item.time for item in history.results if item.observer == self._observer), default=0.0)
        self._recording_end = max(stops, default=last_result_time)
        self._start_time = -math.inf if start_time is None else start_time
        self._end_time = math.inf if end_time is None else end_time
        placer_count = start.placer_count if start else 1
        worker_count = max((len(epoch.incarnations) for epoch in history.epochs.values()), default=math.inf)
        faults, polls = history.get_records(records.FaultApplied), history.get_records(records.HealthPolled)
        cluster_count = max((len(epoch.cluster_names) for epoch in history.epochs.values()), default=math.inf)
        memberships = [
            Membership(history.get_commit_time(epoch.number), {index % placer_count for index in epoch.placers.indices})
            for previous, epoch in pairwise(history.epochs.values())
            if epoch.placers.indices != previous.placers.indices
        ]
        self._outages = OutageTimeline(
            faults, polls, placer_count, worker_count, cluster_count, memberships, allows_external_faults
        )
        self._placement = PlacementChecker(history)
        self._classifiers = ClassifierChecker()
        self._meter = CoverageMeter()
        self._reading_rates: list[float] = []

    def create_report(self, pipeline_name: str | None) -> Report:
        history = self._history
        report = Report(result_count=len(history.results), classifiers=self._classifiers.report)
        report.standby_result_count = sum(result.epoch != result.commit_number for result in history.results)
        loads = sorted(history.get_records(records.LoadStarted), key=lambda load: load.time)
        digests = [*(load.pipeline_digest for load in loads), *history.versions]
        names = [history.versions[digest].pipeline.name for digest in digests if digest in history.versions]
        names += [result.pipeline for result in history.results]
        violations = report.violations
        for name in dict.fromkeys(names):
            violations += self._check_pipeline(name, is_measured=name == (pipeline_name or names[0]))
        violations += self._classifiers.check_rates()
        violations += check_result_order(history)
        violations += epochs.check_epoch_chain(history)
        violations += epochs.check_epoch_order(history)
        violations += epochs.check_acknowledgements(history)
        violations += check_requests(history)
        for epoch in history.epochs.values():
            violations += check_capacity(history, epoch)
            if self._is_timed:
                violations += epochs.check_assigned_workers(history, self._outages, epoch)
        violations += self._check_failovers(report)
        self._meter.fill_report(report)
        if loads and not history.results:
            violations.append(Violation(Promise.HISTORY, "load was sent, but no result is recorded", loads[0].time))
        violations.sort(key=lambda violation: violation.time)

        if history.epochs:
            report.epoch_count = len(
                {
                    *history.epochs,
                    *(
                        entry.epoch
                        for listing in history.get_records(records.HistoryListed)
                        for entry in listing.entries
                        if entry.epoch > min(history.epochs)
                    ),
                }
            )
        report.readings_per_second = sum(self._reading_rates) / max(len(self._reading_rates), 1)
        lags = [sent.lag_seconds for sent in history.get_records(records.WindowSent)]
        report.max_load_lag_seconds = max(lags, default=0.0)
        return report

    def _check_pipeline(self, name: str, is_measured: bool) -> Iterator[Violation]:
        history = self._history
        ledger = Ledger(history, name)
        results: dict[int, list[records.ResultReceived]] = defaultdict(list)
        for result in history.results:
            if result.pipeline == name:
                results[result.window_start_ms // max(result.window_end_ms - result.window_start_ms, 1)].append(result)
        measured_windows = set(ledger.list_windows() if is_measured else ())
        for window in sorted(measured_windows | results.keys()):
            get_copies = cache(partial(ledger.list_copies, window))
            get_unconfirmed = cache(partial(ledger.list_unconfirmed, window))
            verified: dict[str, tuple[records.ResultReceived, PipelineVersion]] = {}
            for result in results.get(window, ()):
                verdicts = {
                    item: check_contents(result, item, get_copies(item), get_unconfirmed(item))
                    for item in history.list_versions(result)
                }
                version = next((version for version, violation in verdicts.items() if violation is None), None)
                if version is None:
                    message = "its source list and output match no recorded pipeline of this epoch"
                    yield next(iter(verdicts.values()), None) or create_violation(Promise.FAILOVER, result, message)
                    continue
                if violation := self._placement.check_result(result, self._find_down_workers(result)):
                    yield violation
                yield from self._classifiers.check_result(result, version, ledger)
                if result.observer == self._observer:
                    verified.setdefault(result.output, (result, version))
            if window in measured_windows and (version := self._find_measured_version(name, window, verified)):
                delivered = {output: result for output, (result, _) in verified.items()}
                self._meter.add_window(window, version, ledger.find_offered(window, version), delivered)
                counts = np.max([copy[:, COUNT] for copy in get_copies(version)], axis=0, initial=0)
                self._reading_rates.append(float(counts.sum()) * 1000 / version.pipeline.window_ms)

    def _find_down_workers(self, result: records.ResultReceived) -> frozenset[str]:
        """Another observer may be on the minority side of a partition, where the cut-off workers are reachable."""
        if result.observer != self._observer or not self._is_timed:
            return frozenset()
        start = min(result.window_end_ms / 1000, result.time) - INJECTION_MARGIN
        return self._outages.find_down_workers(start, result.time + INJECTION_MARGIN)

    def _find_measured_version(
        self, name: str, window: int, verified: dict[str, tuple[records.ResultReceived, PipelineVersion]]
    ) -> PipelineVersion | None:
        """Return the version by which to measure `window`, or None if it was not deployed or not observed."""
        history = self._history
        version = next(version for version in history.versions.values() if version.pipeline.name == name)
        start, end = (index * version.pipeline.window_ms / 1000 for index in (window, window + 1))
        if epoch := history.find_current_epoch(end):
            if not epoch.find_deployment(name):
                return None
            version = history.find_deployed_version(epoch, name) or version
        first_output = version.pipeline.outputs[0].operator
        if first_output in verified:
            version = verified[first_output][1]
        elif end + version.pipeline.deadline_ms / 1000 > self._recording_end or end < self._recording_start:
            return None
        return version if self._start_time <= start and end <= self._end_time else None

    def _check_failovers(self, report: Report) -> Iterator[Violation]:
        """The limit is applied from the injection too, so that a placer cannot meet it by detecting late."""
        history = self._history
        for number, delay in epochs.measure_commit_delays(history, self._outages, self._recording_start).items():
            report.max_commit_seconds = max(report.max_commit_seconds, delay)
            if self._is_timed and delay > epochs.COMMIT_TIMEOUT:
                message = f"epoch {number} was committed {delay:.1f} s after the detection"
                yield Violation(Promise.FAILOVER, message, history.get_commit_time(number))
        fault_times = [fault.record.time for fault in self._outages.faults]
        for fault in self._outages.faults:
            time, action, target = fault.record.time, fault.record.action, fault.record.target
            delay, is_repaired = epochs.measure_repair_delay(history, self._outages, fault, self._recording_end)
            report.max_injection_to_commit_seconds = max(report.max_injection_to_commit_seconds, delay)
            if self._is_timed and delay > epochs.COMMIT_TIMEOUT:
                message = f"{action} {target}: operators stayed on down workers for {delay:.1f} s with a majority"
                yield Violation(Promise.FAILOVER, message, time)
            loss, recovery = self._meter.measure_loss(time, fault_times), self._meter.measure_recovery(time)
            report.faults.append(FaultReport(time, action, target, loss, recovery, delay if is_repaired else None))
        report.fault_count = len(report.faults)
