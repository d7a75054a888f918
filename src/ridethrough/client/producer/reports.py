"""What a producer tells its caller about the readings that it was given."""

from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray

_UNITS = {"seconds": 10**9, "milliseconds": 10**6, "microseconds": 10**3}
_YEAR_NS = 365 * 86_400 * 10**9


OutcomeArray = NDArray[np.uint8]
NO_OUTCOMES: OutcomeArray = np.zeros(0, dtype=np.uint8)


class Outcome(IntEnum):
    """What became of one reading. Each name in lower case is a field of `SendReport` and `ProducerCounters`."""

    ACCEPTED = 0
    LATE = 1
    FUTURE = 2
    NON_FINITE = 3
    OUT_OF_RANGE = 4
    DUPLICATE = 5
    UNKNOWN = 6
    REMOVED = 7
    NOT_OWNER = 8


@dataclass(frozen=True)
class SendReport:
    """The outcome of one `send` call."""

    accepted: int
    late: int  # the window was sealed or past its deadline, or the reading is over 10 s behind its series' newest
    future: int
    non_finite: int
    refused: IntArray  # indices into the call's arrays
    removed: int = 0  # a pipeline update has removed the source
    duplicate: int = 0  # a reading with this source, metric and timestamp was already accepted
    out_of_range: int = 0  # the value's magnitude exceeds 1e100
    unknown: int = 0  # the pipeline has no such source or metric, or the source does not declare the metric
    hint: str = ""  # the likely cause of the refusals, if there is one
    not_owner: int = 0  # the source has another owner, or this producer's claim of it is overdue
    outcomes: OutcomeArray = field(default_factory=lambda: NO_OUTCOMES, repr=False)  # empty if all were accepted


@dataclass
class ProducerCounters:
    """Totals since the producer was opened."""

    accepted: int = 0
    late: int = 0
    future: int = 0
    non_finite: int = 0
    removed: int = 0
    duplicate: int = 0
    out_of_range: int = 0
    unknown: int = 0
    not_owner: int = 0
    unsealed: int = 0  # accepted readings whose window was observed only in part, or not sealed by its deadline
    incomplete_source_windows: int = 0
    undelivered_source_windows: int = 0  # sealed, but not acknowledged by their workers before the deadline


def count_outcomes(outcomes: OutcomeArray) -> dict[str, int]:
    totals = np.bincount(outcomes, minlength=len(Outcome)).tolist()
    return {outcome.name.lower(): totals[outcome] for outcome in Outcome}


def create_report(outcomes: OutcomeArray, hint: str = "") -> SendReport:
    """`outcomes` has the `Outcome` of each reading."""
    return SendReport(**count_outcomes(outcomes), refused=outcomes.nonzero()[0], hint=hint, outcomes=outcomes)


def describe_timestamp_unit(timestamp: int, now_ns: int) -> str:
    """Return a hint if `timestamp` is within a year of `now_ns` in a coarser unit, and otherwise an empty string."""
    for unit, factor in _UNITS.items():
        if abs(timestamp * factor - now_ns) < _YEAR_NS:
            return f"timestamp {timestamp} looks like Unix {unit}; multiply by {factor:,} to send nanoseconds"
    return ""
