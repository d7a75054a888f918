"""Reconstructs, for any window, what each producer accepted and what the load schedule offered."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.testbed.history import records
from ridethrough.testbed.history.index import History, PipelineVersion
from ridethrough.testbed.load.model import RAMP_SLOPE, LoadModel
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.schedule import Batch, WindowSchedule

# A *copy* is one producer's readings for a window, as an array indexed by metric, one of these fields, and source.
# COSINES and SINES are sums, and only of angles.
FIELD_COUNT = 7
COUNT, SUM, MINIMUM, MAXIMUM, SQUARED_DEVIATIONS, COSINES, SINES = range(FIELD_COUNT)


@dataclass(eq=False)
class _Share:
    version: PipelineVersion
    model: LoadModel
    groups: list[IntArray]
    first_window: int
    last_windows: list[int]  # by delay group; they differ if the generator was killed


class Ledger:
    """The readings of one pipeline, across its versions."""

    def __init__(self, history: History, pipeline_name: str) -> None:
        versions = {key: item for key, item in history.versions.items() if item.pipeline.name == pipeline_name}
        models: dict[tuple[bytes, LoadProfile], LoadModel] = {}
        self._shares: dict[str, _Share] = {}
        for start in history.get_records(records.LoadStarted):
            if version := versions.get(start.pipeline_digest):
                if (key := (start.pipeline_digest, start.profile)) not in models:
                    models[key] = LoadModel(version, start.profile)
                groups = models[key].split_share(start.share_index, start.share_count)
                last_windows = [-1] * len(groups)
                self._shares[start.producer] = _Share(version, models[key], groups, start.first_window, last_windows)
        self.sent_windows: dict[int, list[records.WindowSent]] = {}
        all_sent = history.get_records(records.WindowSent)
        for sent in {(sent.producer, sent.window, sent.group_index): sent for sent in all_sent}.values():
            if share := self._shares.get(sent.producer):
                share.last_windows[sent.group_index] = sent.window
                self.sent_windows.setdefault(sent.window, []).append(sent)
        self._batches: dict[int, dict[str, list[tuple[PipelineVersion, Batch]]]] = {}  # by window, then producer
        self._unconfirmed_batches: dict[int, list[tuple[PipelineVersion, Batch]]] = defaultdict(list)  # by window
        for accepted in history.get_records(records.ReadingsAccepted):
            if version := versions.get(accepted.pipeline_digest):
                batch = Batch(accepted.metric, accepted.sources.astype(np.int64), accepted.timestamps, accepted.values)
                windows = accepted.timestamps // (version.pipeline.window_ms * 1_000_000)
                for window in set(windows.tolist()):
                    if accepted.is_confirmed:
                        batches = self._batches.setdefault(window, {}).setdefault(accepted.producer, [])
                    else:
                        batches = self._unconfirmed_batches[window]
                    batches.append((version, filter_batch(batch, windows == window)))
        self._source_maps: dict[tuple[PipelineVersion, PipelineVersion], IntArray] = {}

    def list_windows(self) -> list[int]:
        """Return the windows for which any producer was running."""
        ranges = {range(share.first_window, max(share.last_windows) + 1) for share in self._shares.values()}
        return sorted(set(self._batches).union(*ranges))

    def list_models(self, window: int) -> list[LoadModel]:
        return list(dict.fromkeys(self._shares[sent.producer].model for sent in self.sent_windows.get(window, ())))

    def list_copies(self, window: int, version: PipelineVersion) -> list[FloatArray]:
        """Return the accepted readings, indexed as in `version`. Generators with equal readings are one copy."""
        copies = []
        sent_sources: dict[tuple[PipelineVersion, LoadModel], list[IntArray]] = defaultdict(list)
        for sent in self.sent_windows.get(window, ()):
            share = self._shares[sent.producer]
            if excluded := sent.refused | sent.unconfirmed:
                batches = _regenerate_batches(share, sent, excluded.flip(0, sent.accepted_count + len(excluded)))
                copies.append((share.version, reduce_batches(share.version, batches)))
            else:
                sent_sources[share.version, share.model].append(share.groups[sent.group_index])
        for (owner, model), groups in sent_sources.items():
            counts = model.compute_counts(window) * make_mask(owner, np.concatenate(groups))
            copies.append((owner, _compute_ramp_copy(owner, counts, model.compute_means(window))))
        generated = [self._convert_copy(copy, owner, version) for owner, copy in copies]
        return self._list_application_copies(window, version) + generated

    def list_unconfirmed(self, window: int, version: PipelineVersion) -> list[Batch]:
        """Return the readings whose sender got no answer, indexed as in `version`."""
        batches = list(self._unconfirmed_batches.get(window, ()))
        for sent in self.sent_windows.get(window, ()):
            if sent.unconfirmed:
                share = self._shares[sent.producer]
                batches += [(share.version, batch) for batch in _regenerate_batches(share, sent, sent.unconfirmed)]
        metrics = version.pipeline.metrics
        return [self._convert_batch(batch, owner, version) for owner, batch in batches if batch.metric in metrics]

    def find_offered(self, window: int, version: PipelineVersion) -> BoolArray:
        """Mark the sources that the schedule has complete by half the deadline, whether or not they were sent."""
        scheduled: dict[tuple[PipelineVersion, LoadModel], list[IntArray]] = defaultdict(list)
        for share in self._shares.values():
            for group_index, sources in enumerate(share.groups):
                is_running = share.first_window <= window <= share.last_windows[group_index]
                if is_running and 2 * share.model.get_delay_ms(group_index) <= version.pipeline.deadline_ms:
                    scheduled[share.version, share.model].append(sources)
        offered = np.zeros(len(version.weights), dtype=np.bool_)
        for copy in self._list_application_copies(window, version):
            offered |= mark_complete(copy, version)
        for (owner, model), groups in scheduled.items():
            if set(version.pipeline.metrics) <= set(owner.pipeline.metrics):
                counts = model.compute_counts(window) * make_mask(owner, np.concatenate(groups))
                offered |= self._convert_sources(counts.astype(np.float64), owner, version) >= version.required_counts
        return offered

    def map_sources(self, owner: PipelineVersion, version: PipelineVersion) -> IntArray:
        """Return the index in `owner` of each source of `version`, or -1."""
        if (owner, version) not in self._source_maps:
            indices = [owner.source_indices.get(name, -1) for name in version.source_indices]
            self._source_maps[owner, version] = np.array(indices)
        return self._source_maps[owner, version]

    def _list_application_batches(self, window: int, version: PipelineVersion) -> list[list[Batch]]:
        """Return the `ReadingsAccepted` of each producer, also if `window` spans a pipeline update."""
        metrics = version.pipeline.metrics
        return [
            [self._convert_batch(batch, owner, version) for owner, batch in batches if batch.metric in metrics]
            for batches in self._batches.get(window, {}).values()
        ]

    def _list_application_copies(self, window: int, version: PipelineVersion) -> list[FloatArray]:
        """Return one copy for each producer, and their union."""
        groups = self._list_application_batches(window, version)
        if len(groups) > 1:
            groups.append(_unite_batches([batch for batches in groups for batch in batches]))
        return [reduce_batches(version, batches) for batches in groups]

    def _convert_batch(self, batch: Batch, owner: PipelineVersion, version: PipelineVersion) -> Batch:
        if owner.source_list_digest == version.source_list_digest:
            return batch
        sources = self.map_sources(version, owner)[batch.sources]
        return filter_batch(Batch(batch.metric, sources, batch.timestamps, batch.values), sources >= 0)

    def _convert_sources(self, array: FloatArray, owner: PipelineVersion, version: PipelineVersion) -> FloatArray:
        if owner.source_list_digest == version.source_list_digest:
            return array
        indices = self.map_sources(owner, version)
        return np.where(indices >= 0, array[..., indices], 0.0)

    def _convert_copy(self, copy: FloatArray, owner: PipelineVersion, version: PipelineVersion) -> FloatArray:
        if owner.pipeline.metrics != version.pipeline.metrics:
            by_metric = dict(zip(owner.pipeline.metrics, copy, strict=True))
            copy = np.stack([by_metric.get(metric, np.zeros_like(copy[0])) for metric in version.pipeline.metrics])
        return self._convert_sources(copy, owner, version)


def make_mask(version: PipelineVersion, sources: IntArray) -> BoolArray:
    mask = np.zeros(len(version.weights), dtype=np.bool_)
    mask[sources] = True
    return mask


def mark_complete(copy: FloatArray, version: PipelineVersion) -> BoolArray:
    """Mark the sources that have enough readings of each of their metrics."""
    is_sufficient = (copy[:, COUNT] >= version.required_counts) | ~version.has_metrics
    return np.asarray(is_sufficient.all(axis=0))


def _unite_batches(batches: list[Batch]) -> list[Batch]:
    united = []
    for metric in dict.fromkeys(batch.metric for batch in batches):
        columns = zip(*(batch[1:] for batch in batches if batch.metric == metric), strict=True)
        sources, timestamps, values = map(np.concatenate, columns)
        rows = np.unique(np.stack([sources, timestamps]), axis=1, return_index=True)[1]
        united.append(Batch(metric, sources[rows], timestamps[rows], values[rows]))
    return united


def _compute_ramp_copy(version: PipelineVersion, source_counts: IntArray, means: FloatArray) -> FloatArray:
    """Return the closed-form statistics of the load model's readings, in time proportional to the source count."""
    counts = (source_counts * version.has_metrics).astype(np.float64)
    copy = np.zeros((len(means), FIELD_COUNT, len(source_counts)))
    if version.pipeline.angle_metrics:
        lengths = np.sin(counts * RAMP_SLOPE) / np.sin(RAMP_SLOPE)
        copy[:, COSINES], copy[:, SINES] = lengths * np.cos(means), lengths * np.sin(means)
    half_range = (counts - 1) * RAMP_SLOPE
    copy[:, COUNT] = counts
    copy[:, SUM] = means * counts
    copy[:, MINIMUM] = means - half_range
    copy[:, MAXIMUM] = means + half_range
    copy[:, SQUARED_DEVIATIONS] = counts * (counts * counts - 1) / 3 * RAMP_SLOPE**2
    return copy


def filter_batch(batch: Batch, mask: BoolArray) -> Batch:
    return Batch(batch.metric, batch.sources[mask], batch.timestamps[mask], batch.values[mask])


def _regenerate_batches(share: _Share, sent: records.WindowSent, indices: BitMap) -> Iterable[Batch]:
    """Return the readings at `indices` in the order of the schedule."""
    schedule = WindowSchedule(share.model, sent.window, sent.group_index, share.groups[sent.group_index])
    is_selected = np.zeros(schedule.count_readings(schedule.tick_count), dtype=np.bool_)
    is_selected[np.asarray(indices.to_array())] = True
    offset = 0
    for tick in range(schedule.tick_count):
        for batch in schedule.make_batches(tick):
            yield filter_batch(batch, is_selected[offset : offset + len(batch.sources)])
            offset += len(batch.sources)


def reduce_batches(version: PipelineVersion, batches: Iterable[Batch]) -> FloatArray:
    source_count = len(version.weights)
    by_metric: dict[str, list[Batch]] = defaultdict(list)
    for batch in batches:
        by_metric[batch.metric].append(batch)
    copy = np.zeros((len(version.pipeline.metrics), FIELD_COUNT, source_count))
    for metric, metric_batches in by_metric.items():
        fields = copy[version.pipeline.metrics.index(metric)]
        sources = np.concatenate([batch.sources for batch in metric_batches])
        values = np.concatenate([batch.values for batch in metric_batches])
        fields[COUNT] = np.bincount(sources, minlength=source_count)
        fields[SUM] = np.bincount(sources, values, source_count)
        if metric in version.pipeline.angle_metrics:
            fields[COSINES] = np.bincount(sources, np.cos(values), source_count)
            fields[SINES] = np.bincount(sources, np.sin(values), source_count)
        fields[MINIMUM], fields[MAXIMUM] = np.inf, -np.inf
        np.minimum.at(fields[MINIMUM], sources, values)
        np.maximum.at(fields[MAXIMUM], sources, values)
        deviations = values - fields[SUM, sources] / fields[COUNT, sources]
        fields[SQUARED_DEVIATIONS] = np.bincount(sources, deviations**2, source_count)
    return copy
