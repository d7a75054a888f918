"""Counts the producer's outcomes toward an input's health, with a sample of each cause."""

import time

import numpy as np

from ridethrough.gateway.formats.readings import Readings
from ridethrough.gateway.ingest import IngestReport, PipelineInput
from ridethrough.gateway.input_health import InputHealth
from ridethrough.model.documents.messages import quote_value

_REFUSAL_CAUSES = ("late", "future", "non_finite", "out_of_range", "unknown", "not_owner")


def record_report(
    health: InputHealth, pipeline: PipelineInput, report: IngestReport, readings: Readings, expected_cause: str = ""
) -> None:
    """Shedding has its own alert. Refusals with `expected_cause` count neither for nor against the input."""
    now = time.monotonic()
    health.record_use(report.accepted + report.repeated + report.shed, now)
    for cause in _REFUSAL_CAUSES:
        if (count := getattr(report, cause)) and cause != expected_cause:
            health.record_refusal(cause, count, _describe_sample(cause, report, readings, pipeline.read_time_ns()), now)


def _describe_sample(cause: str, report: IngestReport, readings: Readings, now_ns: int) -> str:
    if cause == "unknown":
        return f"the pipeline lacks {quote_value(report.unknown_names[0]) if report.unknown_names else 'a metric'}"
    if not len(readings.sources):
        return "no sample"
    # The first row that is the most extreme for `cause`.
    if cause in ("late", "future"):
        row = readings.timestamps.argmin() if cause == "late" else readings.timestamps.argmax()
    else:
        row = np.abs(readings.values).argmax()
    sample = f"timestamp_ns {readings.timestamps[row]} at fleet time {now_ns}, value {readings.values[row]}"
    return sample + (f"; {report.hint}" if report.hint else "")
