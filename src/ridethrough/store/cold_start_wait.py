"""Decides when a cold start has waited long enough for absent members. Performs no I/O and reads no clock.

The members share one wait per outage. It advances while the present members could start, and each member remembers it,
so that a crash of the others interrupts the wait but does not repeat it. See journal/placer-restarts.md.
"""

import logging
import math

from msgspec.structs import replace

from ridethrough.store.cold_start import ColdStartPlan, DiskReport, WaitProgress, plan_cold_start
from ridethrough.store.config import EtcdConfig

_logger = logging.getLogger(__name__)

# A peer is silent while it launches etcd, so its last response must outlive the other members' decisions.
OBSERVATION_LIFETIME = 2.0
PROBE_LIFETIME = 1.5  # a peer counts as absent only if a probe of it ended this recently
PROGRESS_LIFETIME = 30.0  # of an interrupted wait; a member that is cut off cannot see the outage end


class ColdStartWait:
    def __init__(self, config: EtcdConfig) -> None:
        self._config = config
        # By member index: when it last responded, and its report.
        self._observations: dict[int, tuple[float, DiskReport]] = {}
        self._probe_times = {index: -math.inf for index in range(len(config.members)) if index != config.index}
        self._conflicting_indices: set[int] = set()
        self._start_time = math.inf  # infinite while the wait is interrupted
        self._evaluation_time = self._progress_time = -math.inf
        self._progress = WaitProgress()

    def list_reports(self) -> list[DiskReport]:
        return [report for _, report in self._observations.values()]

    def record_report(self, report: DiskReport, now: float) -> None:
        if report.index in self._probe_times:
            self._observations[report.index] = (now, report)
            if report.waited_ms > self._get_progress(now).waited_ms and report.progress.waited_ms:
                self._progress, self._progress_time = report.progress, now

    def record_probe(self, index: int, now: float) -> None:
        self._probe_times[index] = now

    def record_quorum(self) -> None:
        """End the outage: the quorum may acknowledge writes, for whose replicas the next cold start must wait."""
        self._observations.clear()
        self._probe_times = dict.fromkeys(self._probe_times, -math.inf)
        self._start_time, self._progress = math.inf, WaitProgress()

    def annotate_report(self, report: DiskReport, now: float) -> DiskReport:
        """Return the local member's `report` with the state of the wait."""
        progress = self._get_progress(now)
        is_waiting = self._is_advancing(now) and not (report.is_starting or report.is_running)
        return replace(report, waited_ms=progress.waited_ms if is_waiting else 0, progress=progress)

    def evaluate_reports(self, local_report: DiskReport, now: float) -> ColdStartPlan | None:
        """Advance the wait, and return the plan if the local member may start now."""
        config = self._config
        observations = [(seen, peer) for seen, peer in self._observations.values() if now - seen < OBSERVATION_LIFETIME]
        peers = [peer for _, peer in observations]
        expected_plan = plan_cold_start([local_report, *peers], config.index, len(config.members), has_timed_out=True)
        self._log_conflicts(expected_plan)
        self._advance_wait(expected_plan, observations, now)
        reports = [local_report, *(peer for peer in peers if not peer.is_loading)]
        plan = plan_cold_start(reports, config.index, len(config.members), has_timed_out=True)
        # A member with a more recent log gets a second timeout to finish loading. It may be in a crash loop.
        timeout_ms = config.cold_start_timeout_ms * (2 if plan.latest_position < expected_plan.latest_position else 1)
        # A starting member has finished its wait. That holds for this plan too, unless the most recent log has left.
        has_timed_out = 1000 * (now - self._start_time) >= timeout_ms or any(
            report.compared_position is not None and report.compared_position <= plan.latest_position
            for report in reports
        )
        if not has_timed_out or any(now - time > PROBE_LIFETIME for time in self._probe_times.values()):
            plan = plan_cold_start(reports, config.index, len(config.members), has_timed_out=False)
        return plan if config.index in plan.voter_indices and not local_report.is_loading else None

    def _advance_wait(self, plan: ColdStartPlan, observations: list[tuple[float, DiskReport]], now: float) -> None:
        start_times = [self._start_time if self._is_advancing(now) else now]
        start_times += [seen - peer.waited_ms / 1000 for seen, peer in observations if peer.waited_ms]
        start_times += [
            now - progress.waited_ms / 1000
            for progress in (self._get_progress(now), *(peer.progress for _, peer in observations))
            if progress.latest_position <= plan.latest_position  # otherwise nobody has waited for that log
        ]
        self._start_time, self._evaluation_time = min(start_times) if plan.voter_indices else math.inf, now
        if plan.voter_indices:
            self._progress = WaitProgress(int(1000 * (now - self._start_time)), plan.latest_position)
            self._progress_time = now

    def _is_advancing(self, now: float) -> bool:
        return self._start_time < math.inf and now - self._evaluation_time < OBSERVATION_LIFETIME

    def _get_progress(self, now: float) -> WaitProgress:
        return self._progress if now - self._progress_time < PROGRESS_LIFETIME else WaitProgress()

    def _log_conflicts(self, plan: ColdStartPlan) -> None:
        if not plan.conflicting_indices <= self._conflicting_indices:
            self._conflicting_indices |= plan.conflicting_indices
            names = ", ".join(self._config.members[index].name for index in sorted(plan.conflicting_indices))
            _logger.warning("the etcd logs of %s belong to another history than the other members' logs", names)
