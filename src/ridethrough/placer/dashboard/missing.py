"""Summarizes a result's missing sources without building the list of their names."""

import msgspec
import numpy as np

from ridethrough.model.data.result import MISSING_REASONS, MissingReason, Result

RANKED_SOURCE_COUNT = 100


class MissingSource(msgspec.Struct, frozen=True):
    name: str
    reason: MissingReason
    value: float
    share: float  # of the output's source value


class ReasonTotal(msgspec.Struct, frozen=True):
    reason: MissingReason
    count: int
    share: float


class MissingSummary(msgspec.Struct, frozen=True):
    totals: list[ReasonTotal]  # of the reasons that occur
    sources: list[MissingSource]  # the most valuable, in descending order
    source_count: int  # of the output


def summarize_missing(result: Result, limit: int = RANKED_SOURCE_COUNT) -> MissingSummary:
    sources, values, reasons = result.classify_missing()
    shares = values * (1 - result.coverage) / (values.sum() or 1)
    threshold = np.partition(values, -limit)[-limit] if len(values) > limit else 0
    candidates = np.flatnonzero(values >= threshold)
    ranked = candidates[np.argsort(-values[candidates], kind="stable")[:limit]].tolist()
    totals = zip(MISSING_REASONS, np.bincount(reasons).tolist(), np.bincount(reasons, shares).tolist(), strict=False)
    return MissingSummary(
        [ReasonTotal(reason, count, share) for reason, count, share in totals if count],
        [
            MissingSource(
                result.source_names[sources[row]], MISSING_REASONS[reasons[row]], values.item(row), shares.item(row)
            )
            for row in ranked
        ],
        len(result.scope.sources),
    )
