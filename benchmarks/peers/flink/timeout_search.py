"""Finds the lowest heartbeat timeout at which Flink does not restart without a fault."""

import dataclasses
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from .settings import FlinkSettings
from .trial import TrialReport

DEFAULT_TIMEOUTS_MS = (2000, 1000, 700, 500, 300, 200, 150, 100, 60, 40)


@dataclass(frozen=True)
class TimeoutProbe:
    heartbeat_timeout_ms: int
    stable: bool
    report: TrialReport | None = None
    error: str | None = None  # Set if the cluster failed to run the job at this timeout.


def probe_timeouts(
    run_trial: Callable[[FlinkSettings], TrialReport], settings: FlinkSettings, timeouts_ms: Sequence[int]
) -> Iterator[TimeoutProbe]:
    """Run one trial per timeout in descending order, and stop after the first one that is unstable."""
    for timeout_ms in sorted(timeouts_ms, reverse=True):
        try:
            report = run_trial(dataclasses.replace(settings, heartbeat_timeout_ms=timeout_ms))
            probe = TimeoutProbe(timeout_ms, report.steady.is_stable, report)
        except (OSError, RuntimeError) as error:
            probe = TimeoutProbe(timeout_ms, stable=False, error=str(error))
        yield probe
        if not probe.stable:
            return
