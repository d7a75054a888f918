"""Generated readings as a pure function of the pipeline, the profile and the window.

Reading `k` of a source's `n` readings in a window has the value `mean + (2k + 1 - n) * RAMP_SLOPE`. `mean` is the
source's level plus noise drawn for that window. Every value is a multiple of `RESOLUTION`, so a sum of up to 10^9
readings is exact in float64 in any order. A source's readings differ from each other, and its mean differs between
windows, so replacing one reading with another changes the sum.
"""

from collections.abc import Container

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.pipeline import ANOMALY_KIND, Pipeline
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.signals import compute_signal

RESOLUTION = 2.0**-14
RAMP_SLOPE = 2.0**-8
DEFAULT_RATE = 10.0  # mean readings per second of the sources that declare no rate
DELAY_GROUP_COUNT = 3
BURST_INTERVAL_WINDOWS = 10
BURST_SOURCE_SHARE = 0.1
SILENCE_WINDOWS = 10
STEP_WARMUP_WINDOWS = 30
STEP_INTERVAL_WINDOWS = 40
STEP_WINDOWS = 3
# Readings per window. They include the reporting rates of C37.118 for windows of 100 ms and 1 s.
_FRAME_COUNTS = np.unique(np.outer(10 ** np.arange(7), [10, 12, 15, 20, 25, 30, 40, 50, 60, 70, 80, 90]) // 10)
_STATIC_STREAM, _COUNT_STREAM, _SILENCE_STREAM = range(3)


class PipelineIndex:
    """Graph queries on a pipeline. It shares no code with the runtime's graph, which the checker must not trust."""

    def __init__(self, pipeline: Pipeline) -> None:
        self.pipeline = pipeline
        self.source_indices = {source.name: index for index, source in enumerate(pipeline.sources)}
        self.operators = {operator.name: operator for operator in pipeline.operators}
        values = np.array([source.value for source in pipeline.sources], dtype=np.float64)
        self.weights: FloatArray = values / values.sum()
        self.rates = np.array([source.rate or 0.0 for source in pipeline.sources], dtype=np.float64)
        required = np.round(pipeline.min_completeness * self.rates * pipeline.window_ms / 1000, 9)
        self.required_counts: FloatArray = np.maximum(np.floor(required), 1)
        self.has_metrics: BoolArray = np.array(
            [
                [not source.metrics or metric in source.metrics for source in pipeline.sources]
                for metric in pipeline.metrics
            ]
        )

    def find_upstream(self, name: str, excluded: Container[str] = ()) -> set[str]:
        """Return `name` and the operators that reach it without passing through an `excluded` operator."""
        visited: set[str] = set()
        stack = [name]
        while stack:
            if (current := stack.pop()) not in visited and current not in excluded:
                visited.add(current)
                stack.extend(self.operators[current].inputs)
        return visited

    def find_sources(self, name: str, excluded: Container[str] = ()) -> IntArray:
        operators = (self.operators[upstream] for upstream in self.find_upstream(name, excluded))
        indices = [self.source_indices[source] for operator in operators for source in operator.sources]
        return np.array(sorted(set(indices)), dtype=np.int64)

    def list_scored_inputs(self, name: str) -> list[str]:
        """Return the operators that the operator `name` scores. A leaf classifier scores itself."""
        operator = self.operators[name]
        return list(operator.inputs or [name]) if operator.kind == ANOMALY_KIND else []


def _group_overlapping(source_sets: list[IntArray], source_count: int) -> IntArray:
    """Return, for each set, the index of one set among those that are connected to it by shared sources.

    Such inputs step together. Otherwise some step would be active most of the time, and would be ordinary variation.
    """
    groups, owners = np.arange(len(source_sets)), np.full(source_count, -1)
    for index, sources in enumerate(source_sets):
        overlapping = owners[sources]
        groups[np.isin(groups, groups[overlapping[overlapping >= 0]])] = index
        owners[sources] = index
    return groups


class LoadModel:
    def __init__(self, index: PipelineIndex, profile: LoadProfile) -> None:
        self.index, self.profile = index, profile
        pipeline = index.pipeline
        source_count = len(pipeline.sources)
        generator = self._create_generator(_STATIC_STREAM, 0)
        window_seconds = pipeline.window_ms / 1000
        default_rates = DEFAULT_RATE * generator.lognormal(-(profile.skew**2) / 2, profile.skew, source_count)
        default_counts = np.maximum(default_rates * window_seconds, 1)
        self.mean_counts = np.where(index.rates > 0, index.rates * window_seconds, default_counts) * profile.rate_scale
        if profile.has_frame_rates:
            nearest = ((_FRAME_COUNTS[1:] + _FRAME_COUNTS[:-1]) / 2).searchsorted(self.mean_counts)
            sufficient = _FRAME_COUNTS[:-1].searchsorted(np.minimum(index.required_counts, self.mean_counts))
            self.mean_counts = _FRAME_COUNTS[np.maximum(nearest, sufficient)].astype(np.float64)
        self._levels = generator.uniform(50, 250, (len(pipeline.metrics), source_count))
        self._always_silent = generator.permutation(source_count)[: round(profile.silent_share / 2 * source_count)]
        late = generator.permutation(source_count)[: round(profile.late_share * source_count)]
        self._delay_groups = np.zeros(source_count, dtype=np.int64)
        self._delay_groups[late] = DELAY_GROUP_COUNT - np.arange(len(late)) % DELAY_GROUP_COUNT
        scored = sorted({name for operator in index.operators for name in index.list_scored_inputs(operator)})
        self.scored_sources = {name: index.find_sources(name) for name in scored}
        phases = generator.permutation(len(scored)) * STEP_INTERVAL_WINDOWS // max(len(scored), 1)
        phases = phases[_group_overlapping(list(self.scored_sources.values()), source_count)]
        first_step = int(profile.start_time / window_seconds) + STEP_WARMUP_WINDOWS
        self._first_steps = dict(zip(scored, (first_step + phases).tolist(), strict=True))
        first_leaves = {name: operator for operator in reversed(pipeline.operators) for name in operator.sources}
        leaves = [[name for name in leaf.sources if first_leaves[name] is leaf] for leaf in pipeline.operators]
        leaves = [leaf for leaf in leaves if leaf]
        self._sources_by_leaf = np.array([index.source_indices[name] for leaf in leaves for name in leaf])
        leaf_sizes = np.array([len(leaf) for leaf in leaves])
        counts = self.mean_counts[self._sources_by_leaf]
        leaf_offsets = (counts.cumsum() - counts)[leaf_sizes.cumsum() - leaf_sizes]
        self._load_quantiles = np.repeat(leaf_offsets / counts.sum(), leaf_sizes)

    def _create_generator(self, stream: int, position: int) -> np.random.Generator:
        return np.random.default_rng([self.profile.seed, stream, position])

    def split_share(self, share_index: int, share_count: int) -> list[IntArray]:
        """Return a share's sources by delay group. A share is consecutive leaves with an equal part of the readings."""
        start, stop = self._load_quantiles.searchsorted(np.array([share_index, share_index + 1]) / share_count)
        sources = np.sort(self._sources_by_leaf[start:stop])
        return [sources[self._delay_groups[sources] == group] for group in range(DELAY_GROUP_COUNT + 1)]

    def get_delay_ms(self, group_index: int) -> float:
        return self.profile.max_delay_ms * group_index / DELAY_GROUP_COUNT

    def find_silent(self, window: int) -> BoolArray:
        source_count = len(self.mean_counts)
        is_silent = np.zeros(source_count, dtype=np.bool_)
        if silent_count := round(self.profile.silent_share * source_count):
            is_silent[self._always_silent] = True
            generator = self._create_generator(_SILENCE_STREAM, window // SILENCE_WINDOWS)
            candidates = np.flatnonzero(~is_silent)
            is_silent[generator.choice(candidates, silent_count - len(self._always_silent), replace=False)] = True
        return is_silent

    def compute_counts(self, window: int) -> IntArray:
        """Return each source's number of readings per metric."""
        # A fractional rate accumulates across windows.
        phase = window % 4096
        counts: IntArray = (self.mean_counts * (phase + 1) + 1e-6).astype(np.int64)
        counts -= (self.mean_counts * phase + 1e-6).astype(np.int64)
        generator = self._create_generator(_COUNT_STREAM, window)
        if window % BURST_INTERVAL_WINDOWS == 0 and not self.profile.has_frame_rates:
            start = int(generator.integers(len(counts)))
            counts[start : start + 1 + int(BURST_SOURCE_SHARE * len(counts))] *= self.profile.burst_factor
        if self.profile.incomplete_share and not self.profile.has_frame_rates:
            counts[generator.random(len(counts)) < self.profile.incomplete_share] //= 2
        counts[self.find_silent(window)] = 0
        return counts

    def find_step_start(self, input_name: str, window: int) -> int | None:
        """Return the first window of the step that is active on `input_name` in `window`, if any."""
        first_step: int | None = self._first_steps.get(input_name)
        if first_step is None or window < first_step or not self.profile.step_sigma:
            return None
        age = (window - first_step) % STEP_INTERVAL_WINDOWS
        return window - age if age < STEP_WINDOWS else None

    def compute_steps(self, window: int) -> FloatArray:
        """Return each source's offset. It moves an input's total by at least `step_sigma` times its white noise."""
        offsets = np.zeros(len(self.mean_counts))
        for name, sources in self.scored_sources.items():
            if self.find_step_start(name, window) is not None:
                offsets[sources] = np.maximum(offsets[sources], self.profile.step_sigma / np.sqrt(len(sources)))
        return offsets

    def compute_noise(self, window: int) -> FloatArray:
        """Return the ordinary deviation of each source's mean, indexed by metric and source."""
        return compute_signal(self.profile.signal, self.profile.seed, window, *self._levels.shape)

    def compute_means(self, window: int, sources: IntArray | slice = slice(None)) -> FloatArray:
        means = self._levels[:, sources] + self.compute_noise(window)[:, sources] + self.compute_steps(window)[sources]
        quantized: FloatArray = np.rint(means / RESOLUTION) * RESOLUTION
        return quantized
