"""The `count_outside` kind. A source's score is its distance beyond a limit, which a partition passes to the merge."""

from typing import Any

import numpy as np

from ridethrough.operators.analytics.ranking import Ranking, ScoredSource, merge_rankings
from ridethrough.operators.analytics.values import SourceValues
from ridethrough.operators.interface import OperatorContext, OperatorWindow

LISTED_SOURCE_COUNT = 100


def _build_payload(count: int, sources: list[ScoredSource]) -> dict[str, Any]:
    return {"count": count, "sources": [name for name, _ in sources]}


class Scan:
    def __init__(self, context: OperatorContext) -> None:
        self._values, self._has_merge = SourceValues(context), "has_merge" in context.parameters
        self._ranking = Ranking(self._values.names, LISTED_SOURCE_COUNT)
        self._min, self._max = context.parameters.get("min", -np.inf), context.parameters.get("max", np.inf)

    def evaluate_window(self, window: OperatorWindow) -> dict[str, Any]:
        values = self._values.read_window(window)
        distances = np.maximum(self._min - values, values - self._max)
        count, sources = int(np.count_nonzero(distances > 0)), self._ranking.select_sources(distances, min_score=0)
        return {"count": count, "ranking": sources} if self._has_merge else _build_payload(count, sources)


class Merge:
    def __init__(self, context: OperatorContext) -> None:
        pass

    def evaluate_window(self, window: OperatorWindow) -> dict[str, Any]:
        payloads = [result.payload for result in window.inputs.values()]
        sources = merge_rankings((item for payload in payloads for item in payload["ranking"]), LISTED_SOURCE_COUNT)
        return _build_payload(sum(payload["count"] for payload in payloads), sources)
