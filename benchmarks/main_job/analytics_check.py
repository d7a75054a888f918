"""Compares each result of the analytics workload with a sequential computation, and scores every output."""

import math
from collections import Counter, defaultdict
from functools import cache, lru_cache

import numpy as np
from pyroaring import FrozenBitMap

from benchmarks.main_job.analytics_workload import AUDITED_WINDOWS, decode_members
from examples.analytics.oscillation import OscillationDetector
from ridethrough.operators.interface import OperatorContext, OperatorWindow, Readings
from ridethrough.testbed.history.index import History
from ridethrough.testbed.history.ledger import COUNT, MINIMUM, SUM, Ledger, make_mask
from ridethrough.testbed.load.model import RAMP_SLOPE


class AnalyticsHistory:
    """The history of a run with one subscriber, one metric, 1 s windows and an unchanging source list."""

    def __init__(self, records):
        self.history = History(records)
        self.version = next(iter(self.history.versions.values()))
        self.pipeline = self.version.pipeline
        self._ledger = Ledger(self.history, self.pipeline.name)
        self.results = defaultdict(dict)  # by window and output
        for result in self.history.results:
            self.results[result.window_start_ms // 1000][result.output] = result
        leaves = [operator.name for operator in self.pipeline.operators if operator.kind == "audited-detector"]
        self._source_leaves = np.zeros(len(self.pipeline.sources), np.int64)
        for index, name in enumerate(leaves):
            self._source_leaves[self.version.find_sources(name)] = index
        self._find_sources = cache(self.version.find_sources)
        self._get_offered = cache(lambda window: self._ledger.find_offered(window, self.version))
        self._get_sent = lru_cache(2 * AUDITED_WINDOWS)(self._compute_sent)

    def compute_losses(self, window):
        """Return the lost coverage of each output that lost any."""
        losses, offered = {}, self._get_offered(window)
        for output in self.pipeline.outputs:
            result = self.results[window].get(output.operator)
            is_on_time = result and result.time * 1000 <= result.window_end_ms + self.pipeline.deadline_ms
            loss = self.version.compute_coverage(output.operator, offered) - (result.coverage if is_on_time else 0)
            if loss > 1e-9:
                losses[output.operator] = loss
        return Counter(losses)

    def check_states(self, window, first_window):
        """Return the outputs with a wrong payload, and those whose state lacks readings offered from `first_window`."""
        wrong, incomplete, verdicts = [], [], {}
        for output, result in self.results[window].items():
            if result.payload is None:
                if result.state and (result.state.restarted or result.state.lag_windows):
                    incomplete.append(output)
                continue
            audit = result.payload["audit"]
            if (key := (*audit.values(), result.covered.serialize())) not in verdicts:
                verdicts[key] = self._check_result(result, window, first_window)
            wrong += [output] * (not verdicts[key][0])
            incomplete += [output] * (not verdicts[key][1])
        return wrong, incomplete

    def _compute_sent(self, window):
        copies = self._ledger.list_copies(window, self.version)
        fields = [np.where(copy[0, COUNT] > 0, copy[0, [COUNT, SUM, MINIMUM]], 0) for copy in copies]
        return sum(fields, np.zeros((3, len(self.pipeline.sources))))

    def _check_result(self, result, window, first_window):
        audit, covered = result.payload["audit"], np.asarray(result.covered.to_array())
        members = np.zeros((AUDITED_WINDOWS, len(self.pipeline.sources)), np.bool_)
        members.ravel()[np.asarray(decode_members(audit["members"]).to_array())] = True
        rows = {number: members[number % AUDITED_WINDOWS] for number in range(window + 1 - AUDITED_WINDOWS, window + 1)}
        count, value_sum = sum(self._get_sent(number)[:2] @ row for number, row in rows.items()).tolist()
        is_correct = count == audit["count"] and math.isclose(value_sum, audit["sum"], rel_tol=1e-13)
        is_correct &= np.array_equal(np.flatnonzero(rows[window]), covered)
        is_correct &= all(self._check_entry(entry, rows) for entry in result.payload.get("ranking", ()))
        is_required = make_mask(self.version, self._find_sources(result.output))
        if "ranking" in result.payload:  # the result says nothing about the state of a leaf that it lacks
            is_required = np.isin(self._source_leaves, self._source_leaves[covered])
        earlier = [number for number in rows if first_window <= number < window]
        return is_correct, not any(
            (self._get_offered(number) & is_required & ~rows[number]).any() for number in earlier
        )

    def _check_entry(self, entry, rows):
        """Repeat one ranked source's computation on one detector that sees each of its committed windows in order."""
        source, windows = self.version.source_indices[entry["source"]], []
        for number in (number for number, row in rows.items() if row[source]):
            count, _, minimum = self._get_sent(number)[:, source]
            ordinals = np.arange(int(count))
            timestamps = number * 10**9 + ordinals * (10**9 // int(count))
            readings = {"value": Readings(ordinals * 0, timestamps, minimum + 2 * RAMP_SLOPE * ordinals)}
            windows.append(OperatorWindow("leaf", {}, number * 1000, readings, {}, FrozenBitMap([0])))
        detector = OscillationDetector(OperatorContext("leaf", {}, (entry["source"],)))
        for window in windows[:-1]:
            detector.commit_window(window)
        [expected] = detector.evaluate_window(windows[-1])
        return all(math.isclose(entry[key], expected[key], rel_tol=1e-9) for key in ("amplitude", "frequency_hz"))
