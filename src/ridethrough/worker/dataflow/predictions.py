"""Predicts the rows of sources that wait for another producer, so that slow operators can start early. Performs no I/O.

A predicted row is what the source gets if the awaited producer adds no reading. It reaches no result and no operator's
state: the output for a predicted input is used only once the real input has the same key.
"""

from collections.abc import Iterable
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.pipeline import ANOMALY_KIND
from ridethrough.operators.moments import INCOMPLETE, concatenate_rows
from ridethrough.worker.dataflow.copy_table import SourceBatch
from ridethrough.worker.dataflow.source_history import SourceHistory

_PREDICTED_OPERATORS: WeakKeyDictionary[CompiledGraph, BoolArray] = WeakKeyDictionary()


class Prediction(NamedTuple):
    batches: list[SourceBatch]  # with one row for each predicted source
    uncertain: BitMap  # the sources that wait, and will probably get further readings


def mark_predicted_operators(graph: CompiledGraph) -> BoolArray:
    """Mark the operators of a user-defined kind, and those upstream of one."""
    if graph not in _PREDICTED_OPERATORS:
        is_predicted = np.zeros(len(graph.levels), dtype=np.bool_)
        if indices := [index for index, spec in graph.specs.items() if spec.kind != ANOMALY_KIND]:
            is_predicted = graph.find_upstream(np.array(indices), ~is_predicted)
        _PREDICTED_OPERATORS[graph] = is_predicted
    return _PREDICTED_OPERATORS[graph]


def take_sources(batches: Iterable[SourceBatch], sources: BitMap) -> list[SourceBatch]:
    """Return the first row that `batches` have for each of `sources`."""
    parts, remaining = [], sources.copy()
    for batch in batches:
        if shared := remaining & BitMap(convert_sources(batch.rows["source"])):
            parts.append(batch.take_rows(np.isin(batch.rows["source"], convert_bitmap(shared)).nonzero()[0]))
            remaining -= shared
    return parts


def drop_sources(batches: Iterable[SourceBatch], sources: BitMap) -> list[SourceBatch]:
    array = convert_bitmap(sources)
    parts = (batch.take_rows(np.isin(batch.rows["source"], array, invert=True).nonzero()[0]) for batch in batches)
    return [part for part in parts if len(part.rows)]


class RowPredictor:
    """A LAGGING copy counts as final if that held in the source's last such window, or else if it is redundant."""

    def __init__(self, history: SourceHistory) -> None:
        self._history = history
        self._blocked_batches: list[SourceBatch] = []  # the earliest first

    def record_blocked(self, batches: list[SourceBatch]) -> None:
        """`batches` have the rows that only a LAGGING copy keeps from being selected."""
        self._blocked_batches += batches

    def predict_rows(self, held_back: list[SourceBatch], silent: BitMap, blocked: BitMap) -> Prediction:
        """`silent` are the sources whose rows in `held_back` count once the wait for another producer times out."""
        history = self._history
        predictable = blocked & (history.predictable | history.redundant - history.mispredicted)
        batches = take_sources(reversed(self._blocked_batches), predictable) + take_sources(held_back, silent - blocked)
        return Prediction(batches, blocked - predictable)

    def record_outcome(self, selected: list[SourceBatch]) -> None:
        if self._blocked_batches:
            rows = concatenate_rows([batch.rows for batch in self._blocked_batches])
            sources, first_indices = np.unique(rows["source"], return_index=True)
            predicted, confirmed = BitMap(convert_sources(sources)), BitMap()
            for batch in take_sources(selected, predicted):
                counts = rows["counts"][first_indices[sources.searchsorted(batch.rows["source"])]]
                is_confirmed = (batch.rows["counts"] == counts).all(axis=1) & (batch.rows["flags"] & INCOMPLETE == 0)
                confirmed.update(convert_sources(batch.rows["source"][is_confirmed]))
            self._history.predictable = self._history.predictable - predicted | confirmed
            self._history.mispredicted = (self._history.mispredicted | predicted) - confirmed
