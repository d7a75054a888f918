"""Measures each source's rate, and applies the overload budget to the inputs of all pipelines."""

import logging
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.overload import CATCH_UP_S, SourceRanking
from ridethrough.model.arrays import NO_INDICES, IntArray, compute_offsets

logger = logging.getLogger(__name__)

_HALF_LIFE_S = 1.0  # of the reading counts, which therefore hold the readings of about 1.5 s
_ALL_STREAMS = 2**31
_SOURCE_WINDOW_COST = 3  # sealing and sending one, in readings


def _compute_source_cost(pipeline: PipelineInput) -> float:
    return _SOURCE_WINDOW_COST * 1.5 * _HALF_LIFE_S * 1000 / pipeline.graph.window_ms


class Shedder:
    def __init__(self) -> None:
        self.admitted_share = 1.0
        self._budget = 1.0
        self._ranking: SourceRanking | None = None
        self._ranked_columns: tuple[NDArray[Any], ...] = ()
        self._stream_count = _ALL_STREAMS
        self._count_age_s = self._catch_up_s = 0.0
        self._rates: dict[PipelineInput, IntArray] = {}  # frozen during an overload: noise would reorder the sources

    def apply_budget(
        self, pipelines: Sequence[PipelineInput], budget: float, capacity: float | None = None, elapsed_s: float = 0.0
    ) -> None:
        """Call this in each interval. Without an overload, it reads the sources only once in `_HALF_LIFE_S`.

        `capacity` decides how many streams are read, so that a passing backlog sheds only sources.
        """
        self._catch_up_s -= elapsed_s
        self._rates = {item: self._update_rates(item) for item in pipelines if min(budget, self._budget) < 1}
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
                counts = pipeline.streams.reading_counts
                # Shed sources are not counted, and the next overload must not take them for slow ones.
                counts[:] = np.maximum(counts, self._rates.get(pipeline, 0)) >> 1

    def _update_rates(self, pipeline: PipelineInput) -> IntArray:
        pipeline.get_schema()
        counts, rates = pipeline.streams.reading_counts, self._rates.get(pipeline, NO_INDICES)
        if len(rates) < len(counts):
            rates = np.pad(rates, (0, len(counts) - len(rates)))
        return np.where(rates, rates, counts)

    def _select_sources(self, pipelines: Sequence[PipelineInput], budget: float, capacity: float) -> None:
        groups, fixed_costs = zip(*(pipeline.streams.group_sources() for pipeline in pipelines), strict=True)
        stream_offsets = compute_offsets(np.array(list(map(len, fixed_costs))))
        source_counts, streams = np.array(list(map(len, groups))), np.concatenate(groups)
        rows = (streams >= 0).nonzero()[0]
        is_shed, self.admitted_share = np.zeros(len(streams), np.bool_), 1.0
        if budget < 1 and len(rows):
            columns: tuple[NDArray[Any], NDArray[Any], NDArray[Any]] = (
                np.concatenate([pipeline.source_values for pipeline in pipelines])[rows],
                np.concatenate([self._rates[pipeline] + _compute_source_cost(pipeline) for pipeline in pipelines])[
                    rows
                ],
                (streams + stream_offsets[:-1].repeat(source_counts))[rows],
            )
            if self._ranking is None or not all(map(np.array_equal, columns, self._ranked_columns)):
                self._ranking, self._ranked_columns = SourceRanking(*columns, np.concatenate(fixed_costs)), columns
            stream_count = self._ranking.select_stream_count(capacity, self._stream_count)
            if stream_count > self._stream_count or self._catch_up_s <= 0:
                self._stream_count = stream_count
            is_admitted, self.admitted_share = self._ranking.select_sources(budget, self._stream_count)
            is_shed[rows] = ~is_admitted
        else:
            self._stream_count = _ALL_STREAMS
        for pipeline, part in zip(pipelines, np.split(is_shed, source_counts.cumsum()[:-1]), strict=True):
            if pipeline.set_shed_sources(part):  # the backlog lowers the throughput for a while
                self._catch_up_s = CATCH_UP_S
