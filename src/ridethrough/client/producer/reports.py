"""What a producer tells its caller about the readings that it was given."""

from dataclasses import dataclass

from ridethrough.model.arrays import IntArray

_UNITS = {"seconds": 10**9, "milliseconds": 10**6, "microseconds": 10**3}
_YEAR_NS = 365 * 86_400 * 10**9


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
    unsealed: int = 0  # accepted readings whose window was observed only in part, or not sealed by its deadline
    incomplete_source_windows: int = 0
    undelivered_source_windows: int = 0  # sealed, but not acknowledged by their workers before the deadline


def describe_timestamp_unit(timestamp: int, now_ns: int) -> str:
    """Return a hint if `timestamp` is within a year of `now_ns` in a coarser unit, and otherwise an empty string."""
    for unit, factor in _UNITS.items():
        if abs(timestamp * factor - now_ns) < _YEAR_NS:
            return f"timestamp {timestamp} looks like Unix {unit}; multiply by {factor:,} to send nanoseconds"
    return ""
