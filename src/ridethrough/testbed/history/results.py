"""Checks on results: their statistics and coverage, their agreement with their epoch, and their order."""

import math
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import product

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.epoch import Epoch
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND
from ridethrough.testbed.history.assignments import list_assignments, list_operator_workers, mark_duplicated_operators
from ridethrough.testbed.history.index import History, PipelineVersion
from ridethrough.testbed.history.ledger import (
    COSINES,
    COUNT,
    MAXIMUM,
    MINIMUM,
    SINES,
    SQUARED_DEVIATIONS,
    SUM,
    filter_batch,
    make_mask,
    mark_complete,
    reduce_batches,
)
from ridethrough.testbed.history.records import ResultReceived
from ridethrough.testbed.history.report import Promise, Violation
from ridethrough.testbed.history.subsets import TOLERANCE, find_subsets, find_unbounded_statistic, merge_fields
from ridethrough.testbed.load.schedule import Batch

ANGLE_TOLERANCE = 1e-6
MAX_COPY_COMBINATIONS = 4096


def create_violation(promise: Promise, result: ResultReceived, message: str) -> Violation:
    location = f"{result.pipeline}/{result.output}, window ending at {result.window_end_ms} ms, epoch {result.epoch}"
    return Violation(promise, f"{location}: {message}", result.time)


def get_covered_sources(result: ResultReceived) -> IntArray:
    return np.asarray(result.covered.to_array(), dtype=np.int64)


def check_contents(
    result: ResultReceived, version: PipelineVersion, copies: list[FloatArray], unconfirmed: Sequence[Batch] = ()
) -> Violation | None:
    """The result must equal the reduction of exactly one complete copy of each covered source.

    It may also contain each of the `unconfirmed` readings once. Their sources have one sender, and so one copy.
    A held source needs `hold_ms` instead of a complete copy. Its value may be of a late reading, which no copy has, so
    `total` is not checked then.
    """
    window_ms = version.pipeline.window_ms
    if result.window_start_ms % window_ms or result.window_end_ms != result.window_start_ms + window_ms:
        return create_violation(Promise.RESULT_ORDER, result, f"the window is not aligned to {window_ms} ms")
    covered = get_covered_sources(result)
    if not len(covered) or covered[-1] >= len(version.weights):
        return create_violation(Promise.EXACT_COVERAGE, result, "the covered set is empty or has an unknown index")
    coverage = version.compute_coverage(result.output, make_mask(version, covered))
    if not abs(result.coverage - coverage) <= TOLERANCE:
        message = f"coverage is {result.coverage}, but the covered sources have {coverage} of the value"
        return create_violation(Promise.EXACT_COVERAGE, result, message)

    is_covered, is_held = make_mask(version, covered), _mark_held(result, version)
    if any(not (is_covered[index] and version.pipeline.sources[index].hold_ms) for index in is_held.nonzero()[0]):
        return create_violation(Promise.EXACT_COVERAGE, result, "a held source is not covered, or has no hold_ms")
    if result.held and not copies:
        copies = [reduce_batches(version, [])]
    unconfirmed = [filter_batch(batch, is_covered[batch.sources]) for batch in unconfirmed]
    optional = reduce_batches(version, unconfirmed) if any(len(batch.sources) for batch in unconfirmed) else None
    if optional is not None:
        stacked = np.stack([np.zeros_like(optional), *copies])
        largest = stacked[:, :, COUNT].sum(axis=1).argmax(axis=0)
        copies = [np.take_along_axis(stacked, largest.reshape(1, 1, 1, -1), axis=0)[0]]
    selections = [copy if len(covered) == copy.shape[-1] else copy.take(covered, axis=-1) for copy in copies]
    is_complete = np.array(
        [mark_complete(copy if optional is None else copy + optional, version)[covered] for copy in copies]
    )
    is_complete = is_complete.reshape(len(copies), len(covered))
    if result.held:
        is_complete |= is_held[covered]
    if len(unsent := covered[~is_complete.any(axis=0)]):
        name = version.pipeline.sources[unsent[0]].name
        message = f"no producer accepted a complete window for {len(unsent)} covered sources, such as {name}"
        return create_violation(Promise.EXACT_COVERAGE, result, message)
    if not result.metrics and version.operators[result.output].kind != "aggregate":
        return None
    if set(result.metrics) != set(version.pipeline.metrics):
        message = f"metrics are {list(result.metrics)}; expected {list(version.pipeline.metrics)}"
        return create_violation(Promise.EXACT_COVERAGE, result, message)
    if optional is not None:
        return _compare_subsets(result, version, selections[0], unconfirmed)
    if len(selections) == 1:
        return _compare_statistics(result, version, selections[0])
    return _compare_combinations(result, version, np.stack(selections), is_complete)


def _mark_held(result: ResultReceived, version: PipelineVersion) -> BoolArray:
    return make_mask(version, np.array([version.source_indices[name] for name in result.held], np.int64))


def _compare_subsets(
    result: ResultReceived, version: PipelineVersion, copy: FloatArray, unconfirmed: Sequence[Batch]
) -> Violation | None:
    """Each metric must have the readings of `copy`, which has the covered sources, and a subset of `unconfirmed`."""
    covered = get_covered_sources(result)
    for index, (metric, fields) in enumerate(zip(version.pipeline.metrics, copy, strict=True)):
        batches = [Batch(metric, covered[:0], covered[:0], np.zeros(0))]
        batches += [batch for batch in unconfirmed if batch.metric == metric]
        sources, timestamps, values = map(np.concatenate, zip(*(batch[1:] for batch in batches), strict=True))
        optional, statistics = Batch(metric, sources, timestamps, values), result.metrics[metric]
        count, is_angle = int(fields[COUNT].sum()), metric in version.pipeline.angle_metrics
        if not count <= statistics.count <= count + len(values):
            promise = Promise.EXACT_COVERAGE if statistics.count < count else Promise.EXACTLY_ONCE
            message = f"count of {metric} is {statistics.count}; expected {count} to {count + len(values)}"
            return create_violation(promise, result, message)
        masks = find_subsets(values, statistics.count - count, statistics.sum - fields[SUM].sum())
        if masks is None:
            name = find_unbounded_statistic(statistics, fields, covered.searchsorted(sources), values, is_angle)
            if name and not (name == "total" and result.held):
                message = f"{name} of {metric} is {getattr(statistics, name)}, which no unconfirmed readings explain"
                return create_violation(Promise.EXACT_COVERAGE, result, message)
            continue
        required_counts = (version.required_counts * version.has_metrics[index] * ~_mark_held(result, version))[covered]
        for mask in masks:
            added = reduce_batches(version, [filter_batch(optional, mask)])[index].take(covered, axis=-1)
            merged = merge_fields(fields, added)
            if (merged[COUNT] >= required_counts).all() and not _compare_metric(result, metric, merged, is_angle):
                break
        else:
            message = (
                f"{metric} has {statistics}, which differs from the {count} acknowledged readings "
                f"with any {statistics.count - count} of the {len(values)} unconfirmed ones"
            )
            return create_violation(Promise.EXACT_COVERAGE, result, message)
    return None


def _compare_combinations(
    result: ResultReceived, version: PipelineVersion, copies: FloatArray, is_complete: BoolArray
) -> Violation | None:
    """Where producers accepted different readings for one source, any one complete copy is correct."""
    selection = np.take_along_axis(copies, is_complete.argmax(axis=0).reshape(1, 1, 1, -1), axis=0)[0]
    differs = is_complete & (copies != selection)[:, :, :SQUARED_DEVIATIONS].any(axis=(1, 2))
    columns = np.flatnonzero(differs.any(axis=0)).tolist()
    choices = [np.flatnonzero(is_complete[:, column]).tolist() for column in columns]
    if math.prod(map(len, choices)) > MAX_COPY_COMBINATIONS:
        message = f"producers disagree on {len(columns)} sources, which is too many combinations to check"
        return create_violation(Promise.HISTORY, result, message)
    violation = None
    for combination in product(*choices):
        for column, copy_index in zip(columns, combination, strict=True):
            selection[:, :, column] = copies[copy_index, :, :, column]
        if (violation := _compare_statistics(result, version, selection)) is None:
            break
    return violation


def _compare_statistics(result: ResultReceived, version: PipelineVersion, copy: FloatArray) -> Violation | None:
    for metric, fields in zip(version.pipeline.metrics, copy, strict=True):
        if violation := _compare_metric(result, metric, fields, metric in version.pipeline.angle_metrics):
            return violation
    return None


def _compare_metric(result: ResultReceived, metric: str, fields: FloatArray, is_angle: bool) -> Violation | None:
    statistics = result.metrics[metric]
    for name, (expected, tolerance) in _compute_statistics(fields, is_angle).items():
        if name == "total" and result.held:
            continue
        actual = getattr(statistics, name)
        if actual is None or not math.isclose(actual, expected, rel_tol=tolerance, abs_tol=tolerance):
            promise = Promise.EXACTLY_ONCE if statistics.count > fields[COUNT].sum() else Promise.EXACT_COVERAGE
            message = f"{name} of {metric} is {actual}; expected {expected} for {fields.shape[-1]} covered sources"
            return create_violation(promise, result, message)
    return None


def _compute_statistics(fields: FloatArray, is_angle: bool) -> dict[str, tuple[float, float]]:
    """Return the expected value and the tolerance of each statistic that the history determines."""
    fields = fields if fields[COUNT].all() else fields[:, fields[COUNT] > 0]
    count, value_sum = int(fields[COUNT].sum()), float(fields[SUM].sum())
    source_means = np.arctan2(fields[SINES], fields[COSINES]) if is_angle else fields[SUM] / fields[COUNT]
    tolerance = ANGLE_TOLERANCE if is_angle else TOLERANCE
    statistics = {"count": (count, 0.0), "sum": (value_sum, 0.0)}
    if count:
        if is_angle:
            cosine, sine = fields[COSINES].sum() / count, fields[SINES].sum() / count
            mean, variance = math.atan2(sine, cosine), max(-2 * math.log(math.hypot(cosine, sine)), 0)
        else:
            mean = value_sum / count
            variance = (fields[SQUARED_DEVIATIONS].sum() + (fields[COUNT] * (source_means - mean) ** 2).sum()) / count
        statistics |= {"min": (fields[MINIMUM].min(), 0.0), "max": (fields[MAXIMUM].max(), 0.0)}
        statistics |= {"mean": (mean, tolerance), "stddev": (math.sqrt(variance), tolerance)}
    statistics["total"] = source_means.sum(), tolerance
    return statistics


class PlacementChecker:
    """A result must be computable by the workers that its own epoch names."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._get_workers = lru_cache(maxsize=16)(self._find_workers)
        self._get_reachable = lru_cache(maxsize=256)(self._find_reachable)
        self._has_only_copied_states = lru_cache(maxsize=256)(self._are_states_copied)

    def check_result(self, result: ResultReceived, down_workers: frozenset[str]) -> Violation | None:
        """`down_workers` were down from the start of the result's window until after its delivery."""
        epoch = self._history.epochs.get(result.commit_number)
        if not self._is_epoch_of_commit(result, epoch):
            return create_violation(Promise.FAILOVER, result, f"commit {result.commit_number} has no such epoch")
        if epoch and not epoch.find_deployment(result.pipeline):
            return create_violation(Promise.FAILOVER, result, "the epoch does not deploy this pipeline")
        version = self._history.find_deployed_version(epoch, result.pipeline)
        if epoch is None or version is None:
            return None
        worker = self._get_workers(epoch, result.epoch, version)[result.output]
        if worker is None or worker.partition("/")[0] != result.cluster:
            message = f"accepted from {result.cluster}, but the epoch assigns the operator to {worker}"
            return create_violation(Promise.EXACTLY_ONCE, result, message)
        covered = get_covered_sources(result)
        is_reachable = self._get_reachable(epoch, result.epoch, version, result.output, down_workers)
        if len(cut_off := covered[~is_reachable[covered]]):
            message = (
                f"{len(cut_off)} covered sources, such as {version.pipeline.sources[cut_off[0]].name}, have no path "
                "of running operators to the output in this epoch"
            )
            return create_violation(Promise.FAILOVER, result, message)
        is_stateful = result.state is not None or version.operators[result.output].kind == ANOMALY_KIND
        may_need_mark = is_stateful and result.epoch != epoch.number and not result.provisional
        if may_need_mark and self._has_only_copied_states(epoch, version, result.output):
            message = "it has a state of the standby epoch, but is not provisional"
            return create_violation(Promise.FAILOVER, result, message)
        return None

    def _is_epoch_of_commit(self, result: ResultReceived, commit: Epoch | None) -> bool:
        """`commit` is None if no client saw it. One number cannot then be both a standby epoch and a primary epoch."""
        if commit is not None:
            return result.epoch in list_assignments(commit)
        if result.commit_number in self._history.standby_numbers:
            return False
        is_standby = result.epoch == result.commit_number - 1 and result.epoch not in self._history.epoch_times
        return is_standby or result.epoch == result.commit_number

    def _find_workers(self, commit: Epoch, number: int, version: PipelineVersion) -> dict[str, str | None]:
        deployment = commit.find_deployment(version.pipeline.name)
        assert deployment is not None
        return dict(zip(version.operators, list_operator_workers(commit, number)[deployment.operators], strict=True))

    def _are_states_copied(self, commit: Epoch, version: PipelineVersion, output: str) -> bool:
        """Return whether the two epochs share no operator upstream of `output` that can have a state."""
        deployment = commit.find_deployment(version.pipeline.name)
        assert deployment is not None
        is_duplicated = mark_duplicated_operators(commit, deployment, version.pipeline)
        shared = {name for name, is_copy in zip(version.operators, is_duplicated, strict=True) if not is_copy}
        return all(version.operators[name].kind == AGGREGATE_KIND for name in shared & version.find_upstream(output))

    def _find_reachable(
        self, commit: Epoch, number: int, version: PipelineVersion, output: str, down_workers: frozenset[str]
    ) -> BoolArray:
        workers = self._get_workers(commit, number, version)
        excluded = {name for name, worker in workers.items() if worker is None or worker in down_workers}
        return make_mask(version, version.find_sources(output, excluded))


def check_result_order(history: History) -> Iterator[Violation]:
    previous_results: dict[tuple[str, str, str], ResultReceived] = {}
    for result in history.results:
        key = result.observer, result.pipeline, result.output
        previous, previous_results[key] = previous_results.get(key), result
        if previous is None:
            continue
        gap = (result.window_start_ms - previous.window_end_ms) // max(result.window_end_ms - result.window_start_ms, 1)
        if gap < 0:
            message = f"delivered after the window ending at {previous.window_end_ms} ms"
        elif result.commit_number < previous.commit_number:
            message = f"delivered after a result of commit {previous.commit_number}"
        elif result.skipped_windows != gap and not _was_output_removed(history, previous, result):
            message = f"skipped_windows is {result.skipped_windows}; expected {gap}"
        else:
            continue
        yield create_violation(Promise.RESULT_ORDER, result, message)


def _was_output_removed(history: History, previous: ResultReceived, result: ResultReceived) -> bool:
    """A subscription that starts after its output was added again has no previous result to count from."""
    epochs = [
        epoch for epoch in history.epochs.values() if previous.commit_number < epoch.number < result.commit_number
    ]
    versions = [history.find_deployed_version(epoch, result.pipeline) for epoch in epochs]
    return any(
        version is None or all(output.operator != result.output for output in version.pipeline.outputs)
        for version in versions
    )
