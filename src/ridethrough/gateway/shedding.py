"""Measures each source's rate, and applies the overload budget to the inputs of all pipelines."""

import logging
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.overload import INTERVAL_S, SourceRanking
from ridethrough.model.arrays import FloatArray, compute_offsets

logger = logging.getLogger(__name__)

_RATE_DECAY = 0.75  # per interval
_MIN_RATE = 1e-3
_SOURCE_WINDOW_COST = 10  # sealing and sending one, in readings


def _compute_source_cost(pipeline: PipelineInput) -> float:
    return _SOURCE_WINDOW_COST * INTERVAL_S * 1000 / pipeline.graph.window_ms


class Shedder:
    def __init__(self) -> None:
        self.admitted_share = 1.0
        self._budget = 1.0
        self._ranking: SourceRanking | None = None
        self._ranked_columns: tuple[NDArray[Any], ...] = ()
        # Readings per interval. Known rates are frozen during an overload, because noise would reorder the sources.
        self._rates: dict[PipelineInput, FloatArray] = {}

    def apply_budget(self, pipelines: Sequence[PipelineInput], budget: float) -> None:
        self._rates = {pipeline: self._update_rates(pipeline) for pipeline in pipelines}
        if budget != self._budget and pipelines:
            self._select_sources(pipelines, budget)
        else:
            for pipeline in pipelines:
                if len(is_shed := pipeline.get_schema().is_shed):
                    pipeline.set_shed_sources(is_shed)
        if (budget < 1) != (self._budget < 1):
            logger.warning("overloaded; shedding sources" if budget < 1 else "no longer shedding sources")
        self._budget = budget

    def _update_rates(self, pipeline: PipelineInput) -> FloatArray:
        pipeline.get_schema()
        counts, rates = pipeline.streams.reading_counts, self._rates.get(pipeline, np.zeros(0))
        if len(rates) < len(counts):
            rates = np.pad(rates, (0, len(counts) - len(rates)))
        updated = rates if self._budget < 1 else _RATE_DECAY * rates + (1 - _RATE_DECAY) * counts
        updated = np.where(rates < _MIN_RATE, counts, updated)
        counts[:] = 0
        return updated

    def _select_sources(self, pipelines: Sequence[PipelineInput], budget: float) -> None:
        groups, fixed_costs = zip(*(pipeline.streams.group_sources() for pipeline in pipelines), strict=True)
        stream_offsets = compute_offsets(np.array(list(map(len, fixed_costs))))
        source_counts, streams = np.array(list(map(len, groups))), np.concatenate(groups)
        rows = (streams >= 0).nonzero()[0]
        is_shed, self.admitted_share = np.zeros(len(streams), np.bool_), 1.0
        if budget < 1 and len(rows):
            columns = (
                np.concatenate([pipeline.source_values for pipeline in pipelines])[rows],
                np.concatenate([self._rates[pipeline] + _compute_source_cost(pipeline) for pipeline in pipelines])[
                    rows
                ],
                (streams + stream_offsets[:-1].repeat(source_counts))[rows],
            )
            if self._ranking is None or not all(map(np.array_equal, columns, self._ranked_columns)):
                self._ranking, self._ranked_columns = SourceRanking(*columns, np.concatenate(fixed_costs)), columns
            is_admitted, self.admitted_share = self._ranking.select_sources(budget)
            is_shed[rows] = ~is_admitted
        for pipeline, part in zip(pipelines, np.split(is_shed, source_counts.cumsum()[:-1]), strict=True):
            pipeline.set_shed_sources(part)
