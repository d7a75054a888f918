"""Measures each source's rate, and applies the overload budget to the inputs of all pipelines."""

import logging
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.overload import SourceRanking
from ridethrough.model.arrays import NO_INDICES, IntArray, compute_offsets

logger = logging.getLogger(__name__)

_HALF_LIFE_S = 1.0  # of the reading counts, which therefore hold the readings of about 1.5 s
_ALL_STREAMS = 2**31
_RANKING_LIFETIME_S_PER_SOURCE = 1e-5  # so that ranking takes under 3% of the time, although new sources appear
_RATE_MEMORY_S = 10.0  # after an overload; the counts lack its shed and expired readings until then
_SOURCE_WINDOW_COST = 3  # sealing and sending one, in readings


def _compute_source_cost(pipeline: PipelineInput) -> float:
    return _SOURCE_WINDOW_COST * 1.5 * _HALF_LIFE_S * 1000 / pipeline.graph.window_ms


def has_catching_up_stream(pipelines: Sequence[PipelineInput]) -> bool:
    return any(
        stream.catch_up_end_ns and not stream.is_shed and stream.catch_up_end_ns > pipeline.read_time_ns()
        for pipeline in pipelines
        for stream in pipeline.streams.streams.values()
    )


class Shedder:
    def __init__(self) -> None:
        self.admitted_share = 1.0
        self._budget = 1.0
        self._ranking: SourceRanking | None = None
        self._ranked_columns: tuple[NDArray[Any], ...] = ()
        self._stream_count = _ALL_STREAMS
        self._ranked_rows = NO_INDICES
        self._ranked_layout: list[tuple[PipelineInput, int]] = []  # with the versions of their schemas
        self._calm_s = _RATE_MEMORY_S  # since the last overload
        self._count_age_s = self._ranking_lifetime_s = 0.0
        self._rates: dict[PipelineInput, IntArray] = {}  # frozen during an overload: noise would reorder the sources

    def apply_budget(
        self, pipelines: Sequence[PipelineInput], budget: float, capacity: float | None = None, elapsed_s: float = 0.0
    ) -> None:
        """Call this in each interval. Without an overload, it reads the sources only once in `_HALF_LIFE_S`.

        `capacity` decides how many streams are read, so that a passing backlog sheds only sources.
        """
        self._calm_s = self._calm_s + elapsed_s if budget == 1 else 0.0
        self._ranking_lifetime_s -= elapsed_s
        self._rates = {item: self._update_rates(item) for item in pipelines if self._calm_s < _RATE_MEMORY_S}
        if budget != self._budget and pipelines:
            self._select_sources(pipelines, budget, capacity or budget)
        else:
            for pipeline in pipelines:
                if len(is_shed := pipeline.get_schema().is_shed):
                    pipeline.set_shed_sources(is_shed)
        if (budget < 1) != (self._budget < 1):
            logger.warning("overloaded; shedding sources" if budget < 1 else "no longer shedding sources")
        self._budget, self._count_age_s = budget, self._count_age_s + elapsed_s
        if self._count_age_s >= _HALF_LIFE_S:
            self._count_age_s = 0.0
            for pipeline in pipelines:
                pipeline.streams.reading_counts >>= 1

    def _update_rates(self, pipeline: PipelineInput) -> IntArray:
        pipeline.get_schema()
        counts, rates = pipeline.streams.reading_counts, self._rates.get(pipeline, NO_INDICES)
        if len(rates) < len(counts):
            rates = np.pad(rates, (0, len(counts) - len(rates)))
        return np.where(rates, rates, counts)

    def _select_sources(self, pipelines: Sequence[PipelineInput], budget: float, capacity: float) -> None:
        source_counts = np.array([len(pipeline.source_values) for pipeline in pipelines])
        is_shed, self.admitted_share = np.zeros(source_counts.sum(), np.bool_), 1.0
        layout = [(pipeline, pipeline.get_schema().version) for pipeline in pipelines]
        if budget < 1 and (layout != self._ranked_layout or self._ranking_lifetime_s <= 0):
            self._ranked_layout, self._ranking_lifetime_s = layout, len(is_shed) * _RANKING_LIFETIME_S_PER_SOURCE
            self._rank_sources(pipelines, source_counts)
        if budget < 1 and self._ranking is not None:
            stream_count = self._ranking.select_stream_count(capacity, self._stream_count)
            if not has_catching_up_stream(pipelines):  # whose backlog lowers the throughput for a while
                self._stream_count = stream_count
            is_admitted, self.admitted_share = self._ranking.select_sources(budget, self._stream_count)
            is_shed[self._ranked_rows] = ~is_admitted
        else:
            self._stream_count, self._ranking, self._ranked_layout = _ALL_STREAMS, None, []
        for pipeline, part in zip(pipelines, np.split(is_shed, source_counts.cumsum()[:-1]), strict=True):
            # A source that another gateway has taken over since the ranking has no stream here.
            pipeline.set_shed_sources(part & (pipeline.streams.source_streams >= 0))

    def _rank_sources(self, pipelines: Sequence[PipelineInput], source_counts: IntArray) -> None:
        groups, fixed_costs = zip(*(pipeline.streams.group_sources() for pipeline in pipelines), strict=True)
        stream_offsets = compute_offsets(np.array(list(map(len, fixed_costs))))
        streams = np.concatenate(groups)
        rows = self._ranked_rows = (streams >= 0).nonzero()[0]
        columns: tuple[NDArray[Any], NDArray[Any], NDArray[Any]] = (
            np.concatenate([pipeline.source_values for pipeline in pipelines])[rows],
            np.concatenate([self._rates[pipeline] + _compute_source_cost(pipeline) for pipeline in pipelines])[rows],
            (streams + stream_offsets[:-1].repeat(source_counts))[rows],
        )
        if self._ranking is None or not all(map(np.array_equal, columns, self._ranked_columns)):
            self._ranking = SourceRanking(*columns, np.concatenate(fixed_costs)) if len(rows) else None
            self._ranked_columns = columns
