"""Compares the classifiers' alerts with the steps and the noise that the load model injected.

A detection rate can only be refuted statistically: a rate is a violation if a classifier that meets the target would
do as badly with a probability below `SIGNIFICANCE`. Only classifiers with default parameters are judged.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.model.pipeline import ANOMALY_KIND
from ridethrough.testbed.history.index import PipelineVersion
from ridethrough.testbed.history.ledger import Ledger, make_mask
from ridethrough.testbed.history.records import ResultReceived
from ridethrough.testbed.history.report import ClassifierReport, Promise, Violation
from ridethrough.testbed.history.results import create_violation, get_covered_sources
from ridethrough.testbed.load.model import STEP_WINDOWS, LoadModel

MIN_STEP_SIGMA = 6.0
MIN_DETECTION_RATE = 0.95
MIN_STEP_COVERAGE = 0.9  # share of an input's sources; with fewer, the step is much smaller than six sigma
# P(|t| > 4) for Student's t with 17 degrees of freedom. With a known variance it would be 6.3e-5.
MAX_FALSE_ALERT_RATE = 1e-3
# The same with 9 degrees of freedom, for a variance that is estimated from a classifier's first windows.
MAX_EARLY_FALSE_ALERT_RATE = 3.1e-3
EARLY_WINDOW_COUNT = 8
# Noise explains an alert on a deviation this small only if the estimated standard deviation is 4 times too low.
MIN_ALERT_SIGMA = 1.0
SIGNIFICANCE = 1e-4


@dataclass
class _Step:
    covered_window_count: int = 0
    is_found: bool = False
    is_found_in_first_window: bool = False


class ClassifierChecker:
    def __init__(self) -> None:
        self.report = ClassifierReport()
        self._steps: dict[tuple[object, ...], _Step] = {}
        self._scored_window_counts: dict[tuple[str, ...], int] = {}
        self._expected_false_alert_count = 0.0
        self._inputs: dict[tuple[PipelineVersion, str], dict[str, IntArray]] = {}
        self._signals: dict[tuple[LoadModel, int], tuple[FloatArray, FloatArray]] = {}
        self._time = 0.0

    def _get_inputs(self, version: PipelineVersion, output: str) -> dict[str, IntArray]:
        """Return the sources of each input on which `output` or a classifier upstream of it can raise an alert."""
        if (version, output) not in self._inputs:
            upstream = [version.operators[name] for name in version.find_upstream(output)]
            classifiers = [operator for operator in upstream if operator.kind == ANOMALY_KIND]
            names = {name for operator in classifiers for name in version.list_scored_inputs(operator.name)}
            if any(operator.parameters for operator in classifiers):
                names = set()
            self._inputs[version, output] = {name: version.find_sources(name) for name in sorted(names)}
        return self._inputs[version, output]

    def check_result(self, result: ResultReceived, version: PipelineVersion, ledger: Ledger) -> Iterator[Violation]:
        window = result.window_start_ms // version.pipeline.window_ms
        models = ledger.list_models(window)
        if len(models) != 1 or not (inputs := self._get_inputs(version, result.output)):
            return
        model = models[0]
        assert isinstance(model.index, PipelineVersion)
        if (model, window) not in self._signals:
            self._signals = {(model, window): (model.compute_noise(window), model.compute_steps(window))}
        noise, steps = self._signals[model, window]
        is_white = model.profile.signal == "white"  # other signals have no known size in standard deviations
        self._time = result.time
        self.report.warming_up_count += result.warming_up
        alerts = {(anomaly.input, anomaly.metric) for anomaly in result.anomalies}
        is_covered = make_mask(version, get_covered_sources(result))
        for name, all_sources in inputs.items():
            covered = ledger.map_sources(model.index, version)[all_sources[is_covered[all_sources]]]
            for metric in version.pipeline.metrics if len(covered) else ():
                metric_index = model.index.pipeline.metrics.index(metric)
                if not len(sources := covered[model.index.has_metrics[metric_index, covered]]):
                    continue
                key = result.observer, result.pipeline, result.output, name, metric
                has_alert = (name, metric) in alerts
                alerts.discard((name, metric))
                if not steps[sources].any():
                    self._count_score(key, has_alert, result.warming_up)
                    sigma = abs(noise[metric_index, sources].sum()) / math.sqrt(len(sources)) if has_alert else math.inf
                    if is_white and sigma < MIN_ALERT_SIGMA:
                        message = f"alert on {name}, whose covered sources deviate by only {sigma:.2f} sigma"
                        yield create_violation(Promise.CLASSIFIER, result, message)
                elif (
                    (start := model.find_step_start(name, window)) is not None
                    and is_white
                    and model.profile.step_sigma >= MIN_STEP_SIGMA
                    and len(sources) >= MIN_STEP_COVERAGE * len(model.scored_sources[name])
                    and not result.warming_up
                ):
                    step = self._steps.setdefault((*key, start), _Step())
                    step.covered_window_count += 1
                    step.is_found |= has_alert
                    step.is_found_in_first_window |= has_alert and window == start
        for name, metric in sorted(alerts):
            yield create_violation(Promise.CLASSIFIER, result, f"alert on {metric} of {name}, which is not covered")

    def _count_score(self, key: tuple[str, ...], has_alert: bool, is_warming_up: bool) -> None:
        if is_warming_up:
            self._scored_window_counts[key] = 0
            return
        self._scored_window_counts[key] = self._scored_window_counts.get(key, 0) + 1
        is_early = self._scored_window_counts[key] <= EARLY_WINDOW_COUNT
        self._expected_false_alert_count += MAX_EARLY_FALSE_ALERT_RATE if is_early else MAX_FALSE_ALERT_RATE
        self.report.scored_count += 1
        self.report.false_alert_count += has_alert

    def check_rates(self) -> Iterator[Violation]:
        report = self.report
        steps = [step for step in self._steps.values() if step.covered_window_count == STEP_WINDOWS]
        report.step_count = len(steps)
        report.found_count = sum(step.is_found for step in steps)
        report.first_window_found_count = sum(step.is_found_in_first_window for step in steps)
        if report.found_count == report.step_count and not report.false_alert_count:
            return
        from scipy.special import bdtr, pdtrc  # the import takes longer than checking a short history

        if steps and bdtr(report.found_count, report.step_count, MIN_DETECTION_RATE) < SIGNIFICANCE:
            message = f"{report.found_count} of {report.step_count} steps were found; expected {MIN_DETECTION_RATE:.0%}"
            yield Violation(Promise.CLASSIFIER, message, self._time)
        # Classifiers that share an input raise the same false alert, so their alerts are not independent trials.
        multiplicity = self._find_max_multiplicity()
        alert_count = report.false_alert_count // multiplicity
        if alert_count and pdtrc(alert_count - 1, self._expected_false_alert_count / multiplicity) < SIGNIFICANCE:
            message = (
                f"{report.false_alert_count} alerts in {report.scored_count} scores without a step; "
                f"noise explains {self._expected_false_alert_count:.1f}"
            )
            yield Violation(Promise.CLASSIFIER, message, self._time)

    def _find_max_multiplicity(self) -> int:
        inputs = Counter((pipeline, name, metric) for _, pipeline, _, name, metric in self._scored_window_counts)
        return max(inputs.values(), default=1)
