"""The `top_k` kind. A partition's payload has the same form as the output's."""

from typing import Any

from ridethrough.operators.analytics.ranking import Ranking, ScoredSource, merge_rankings
from ridethrough.operators.analytics.values import SourceValues
from ridethrough.operators.interface import OperatorContext, OperatorWindow

Payload = list[dict[str, Any]]


def _build_payload(sources: list[ScoredSource], sign: int) -> Payload:
    return [{"source": name, "value": sign * score} for name, score in sources]


class Scan:
    sign = 1  # of a value in its score

    def __init__(self, context: OperatorContext) -> None:
        self._values = SourceValues(context)
        self._ranking = Ranking(self._values.names, context.parameters["k"])

    def evaluate_window(self, window: OperatorWindow) -> Payload:
        return _build_payload(self._ranking.select_sources(self.sign * self._values.read_window(window)), self.sign)


class Merge:
    sign = 1

    def __init__(self, context: OperatorContext) -> None:
        self._length = context.parameters["k"]

    def evaluate_window(self, window: OperatorWindow) -> Payload:
        entries = (entry for result in window.inputs.values() for entry in result.payload)
        sources = ((entry["source"], self.sign * entry["value"]) for entry in entries)
        return _build_payload(merge_rankings(sources, self._length), self.sign)
