"""Tells whether most HTTP requests or readings of a pipeline are refused."""

import time

from ridethrough.gateway.formats.readings import Readings
from ridethrough.gateway.ingest import IngestReport, PipelineInput
from ridethrough.gateway.input_health import InputHealth, Problem
from ridethrough.gateway.report_health import record_report

LABEL = "HTTP"


class HttpHealth:
    def __init__(self) -> None:
        self._requests, self._readings = InputHealth("requests"), InputHealth("readings")

    def record_invalid_request(self, error: Exception) -> None:
        self._requests.record_refusal("malformed", 1, str(error), time.monotonic())

    def record_request(self, pipeline: PipelineInput, report: IngestReport, readings: Readings) -> None:
        self._requests.record_use(1, time.monotonic())
        record_report(self._readings, pipeline, report, readings)

    def describe_problem(self, now: float) -> Problem | None:
        """It is never blocking: one faulty sender would make a load balancer remove every gateway."""
        problem = self._requests.describe_problem(now) or self._readings.describe_problem(now)
        return problem and problem._replace(is_blocking=False)
