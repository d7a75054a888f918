"""Decides when a cold start has waited long enough for absent members. Performs no I/O and reads no clock.

The wait begins when the present members could start, including those whose placers are still loading. While a peer is
loading, only the time since the others could start without it counts. See journal/placer-restarts.md.
"""

import logging
import math

from ridethrough.store.cold_start import ColdStartPlan, DiskReport, plan_cold_start
from ridethrough.store.config import EtcdConfig

_logger = logging.getLogger(__name__)

# A peer is silent while it launches etcd, so its last response must outlive the other members' decisions.
_OBSERVATION_LIFETIME = 2.0
# A starting peer has crashed if it has sent no report for this long, and its etcd does not listen either.
_ANNOUNCEMENT_TIMEOUT = 0.5
PROBE_TIMEOUT = 1.0


class ColdStartWait:
    def __init__(self, config: EtcdConfig) -> None:
        self.waited_ms = 0  # since the members that are not loading could start
        self._config = config
        # By member index: when it last responded, and its report.
        self._observations: dict[int, tuple[float, DiskReport]] = {}
        self._unprobed_indices = set(config.peer_indices)
        self._conflicting_indices: set[int] = set()
        self._presence_time = self._readiness_time = math.inf  # when the wait began, with and without loading members
        self._probe_time = math.inf  # when the first probes were sent
        self._loading_time = math.inf  # of the last evaluation while the local member was loading

    def list_reports(self) -> list[DiskReport]:
        """Return each peer's last report, however old."""
        return [report for _, report in self._observations.values()]

    def record_report(self, report: DiskReport, now: float) -> None:
        if report.index in self._config.peer_indices:
            self._observations[report.index] = (now, report)

    def record_probe(self, index: int) -> None:
        self._unprobed_indices.discard(index)

    def record_refusal(self, index: int, now: float) -> None:
        """Let another member replace a peer that crashed while starting, if two peers have the most recent log."""
        seen, peer = self._observations.get(index, (now, None))
        if peer is not None and peer.is_starting and peer.position and now - seen >= _ANNOUNCEMENT_TIMEOUT:
            others = [other for _, other in self._list_observations(now) if other.index != index and other.is_sealed]
            positions = [peer.position, *(other.position for other in others if other.position)]
            if positions.count(max(positions)) > 1:  # if the peer still runs, every quorum includes one of them
                del self._observations[index]

    def evaluate_reports(self, local_report: DiskReport, now: float) -> ColdStartPlan | None:
        """Advance the wait, and return the plan if the local member may start now."""
        if not local_report.is_loading and self._loading_time < now:
            self._skip_interval(now - self._loading_time)
        self._loading_time = now if local_report.is_loading else math.inf
        self._probe_time = min(now, self._probe_time)
        observations = self._list_observations(now)
        reports = [local_report, *(peer for _, peer in observations)]
        is_quorum_present = self._plan_start(reports, has_timed_out=True).voter_indices
        self._presence_time = min(now, self._presence_time) if is_quorum_present else math.inf
        if local_report.is_loading:
            return None
        reports = [report for report in reports if not report.is_loading]
        plan = self._plan_start(reports, has_timed_out=True)
        self._log_conflicts(plan)
        # The members share one wait, so that a restart of one of them does not repeat it.
        start_times = [seen - peer.waited_ms / 1000 for seen, peer in observations if peer.waited_ms]
        self._readiness_time = min(now, self._readiness_time, *start_times) if plan.voter_indices else math.inf
        self.waited_ms = int(1000 * max(0, now - self._readiness_time))
        is_peer_loading = any(report.is_loading for report in self.list_reports())
        start_time = self._readiness_time if is_peer_loading else min(self._readiness_time, self._presence_time)
        # A starting member has finished its wait. That holds for this plan too, unless the most recent log has left.
        has_timed_out = 1000 * (now - start_time) >= self._config.cold_start_timeout_ms or any(
            report.compared_position is not None and report.compared_position <= plan.latest_position
            for report in reports
        )
        if not has_timed_out or (self._unprobed_indices and now < self._probe_time + PROBE_TIMEOUT):
            plan = self._plan_start(reports, has_timed_out=False)
        return plan if local_report.index in plan.voter_indices else None

    def _list_observations(self, now: float) -> list[tuple[float, DiskReport]]:
        return [(seen, peer) for seen, peer in self._observations.values() if now - seen < _OBSERVATION_LIFETIME]

    def _skip_interval(self, seconds: float) -> None:
        """Omit the time between the load and the server's start, in which no peer could be heard."""
        self._presence_time += seconds
        self._probe_time += seconds
        if seconds > _OBSERVATION_LIFETIME:
            self._probe_time, self._unprobed_indices = math.inf, set(self._config.peer_indices)

    def _plan_start(self, reports: list[DiskReport], has_timed_out: bool) -> ColdStartPlan:
        return plan_cold_start(reports, self._config.index, len(self._config.members), has_timed_out)

    def _log_conflicts(self, plan: ColdStartPlan) -> None:
        if not plan.conflicting_indices <= self._conflicting_indices:
            self._conflicting_indices |= plan.conflicting_indices
            names = ", ".join(self._config.members[index].name for index in sorted(plan.conflicting_indices))
            _logger.warning("the etcd logs of %s belong to another history than the other members' logs", names)
