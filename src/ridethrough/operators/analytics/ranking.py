"""Selects the sources with the highest scores. Ties are in the order of the names, however a tree is partitioned."""

import heapq
from collections.abc import Iterable, Sequence

import numpy as np

from ridethrough.model.arrays import FloatArray

ScoredSource = tuple[str, float]


class Ranking:
    def __init__(self, names: Sequence[str], length: int) -> None:
        self._names, self._length = names, length
        self._name_ranks = np.argsort(np.array(sorted(range(len(names)), key=names.__getitem__), np.int64))

    def select_sources(self, scores: FloatArray, min_score: float = -np.inf) -> list[ScoredSource]:
        """`scores` has one entry for each name. NaN, and a score of at most `min_score`, is never selected."""
        indices = np.flatnonzero(scores > min_score)
        if (excess_count := len(indices) - self._length) > 0:
            candidates = scores.take(indices)
            threshold = np.sort(candidates)[excess_count]  # `partition` is several times slower if many are equal
            higher, tied = indices[candidates > threshold], indices[candidates == threshold]
            tied_count = self._length - len(higher)
            indices = np.append(higher, tied[self._name_ranks.take(tied).argpartition(tied_count - 1)[:tied_count]])
        indices = indices[np.lexsort((self._name_ranks[indices], -scores[indices]))]
        return list(zip(map(self._names.__getitem__, indices.tolist()), scores[indices].tolist(), strict=True))


def merge_rankings(sources: Iterable[ScoredSource], length: int) -> list[ScoredSource]:
    return heapq.nsmallest(length, sources, key=lambda item: (-item[1], item[0]))
