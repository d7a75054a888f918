"""Decides which epoch the leader commits next, or why it withholds one. Performs no I/O and reads no clock.

In order of urgency: a repair, the supersession of an epoch that the store lacks, an eviction, a join, an adjustment
of standbys, the standby epoch's copies and measured demands, a rebalance. Times are on the observer clock.
"""

import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import lru_cache, partial
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray
from ridethrough.model.epoch import CauseKind, Epoch
from ridethrough.model.reports.operator_report import REPORT_INTERVAL
from ridethrough.placer.detection.admission import EVICTED, Admission
from ridethrough.placer.detection.data_paths import LateLinks, PathVerifier
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.eviction import EvictionPolicy
from ridethrough.placer.detection.groups import explain_lateness
from ridethrough.placer.detection.membership import MembershipChange, MembershipPolicy
from ridethrough.placer.election.leadership import Leadership
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.planned import PREPARATION_TIMEOUT
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.detector import GatewayDetector
from ridethrough.placer.gateways.members import GatewayChange
from ridethrough.placer.gateways.policy import GatewayPolicy
from ridethrough.placer.tasks import TaskRunner
from ridethrough.transport.messages import ACTIVATION_PERIOD, Diagnosis, Votes
from ridethrough.transport.node import Instant

logger = logging.getLogger(__name__)

REGISTRATION_TIMEOUT = 2.0  # a placer that a joining worker has not reached by then cannot admit it
OVERLOAD_QUIET_PERIOD = 2.0  # before a rebalance, whose replay overloaded workers have no CPU time for
MAX_REBALANCE_DELAY = 60.0  # by an overload, a slow worker or a detoured link
WITHHOLDING_REPORT_DELAY = 0.5
STANDBY_CHECK_DELAY = 1.5  # after an epoch, so that copying states does not compete with its replay
DEMAND_CHECK_INTERVAL = REPORT_INTERVAL
ADJUSTMENT_RETRY_DELAY = 10.0
REBALANCE_RETRY_DELAY = 5.0  # after one that failed, or that was stopped for an epoch that was never committed
MAX_LISTED_REFUSALS = 100
COMMIT_PENDING = "the store has not confirmed its commit"


@lru_cache(maxsize=1)
def _intersect_sets(first: frozenset[int], second: frozenset[int]) -> frozenset[int]:
    """Cached, because every tick repeats it while thousands of failures are undecided."""
    return first & second


class Withholding:
    """Why an `action` that is needed has not been taken. A delay that is not brief is logged once for each reason."""

    def __init__(self, action: str) -> None:
        self.description: str | None = None
        self._action = action
        self._start_time = math.inf
        self._logged_reasons: set[str] = set()

    def set_reason(self, reason: str | None, now: float) -> None:
        if reason is None:
            self.description, self._start_time, self._logged_reasons = None, math.inf, set()
            return
        self._start_time = min(self._start_time, now)
        if now >= self._start_time + WITHHOLDING_REPORT_DELAY:
            self.description = f"{self._action} is withheld: {reason}"
            if reason not in self._logged_reasons:
                self._logged_reasons.add(reason)
                logger.warning("%s", self.description)


def _follows_reports(epoch: Epoch) -> bool:
    """Whether the operators' reports can call for an adjustment."""
    return bool(epoch.resource_names) or epoch.provisional_terms is not None


class Reconciler:
    def __init__(
        self,
        controller: Controller,
        detector: FailureDetector,
        gateway_detector: GatewayDetector,
        leadership: Leadership,
        tasks: TaskRunner,
    ) -> None:
        self.membership = MembershipPolicy()
        self.gateways = GatewayPolicy(gateway_detector)
        self.verifier = PathVerifier(detector)
        self.eviction = EvictionPolicy(detector, self.verifier)
        self.admission = Admission(detector, self.verifier, self.membership.was_removed)
        self._controller = controller
        self._detector = detector
        self._leadership = leadership
        self._tasks = tasks
        self._withheld_repair, self._withheld_eviction = Withholding("a repair"), Withholding("an evacuation")
        self._rebalance_stop = np.zeros(1, dtype=np.uint8)
        self._rebalance_time = math.inf
        self._overload_time = -math.inf
        self._registered_time = 0.0
        self._state: State | None = None
        self._placement: tuple[IntArray, IntArray] | None = None  # the clusters and demands of the last state
        self._standby_check_time = self._demand_check_time = math.inf

    def create_diagnosis(self) -> Diagnosis:
        withheld = (item.description for item in (self._withheld_repair, self._withheld_eviction))
        refusals = ((key.name, reason) for key, reason in self.admission.refusals.items() if reason != EVICTED)
        return Diagnosis(tuple(filter(None, withheld)), dict(islice(refusals, MAX_LISTED_REFUSALS)))

    def record_epoch(self, epoch: Epoch, now: Instant) -> None:
        """Pass a new epoch to the detector and the policies, before it is loaded."""
        previous_members = self._detector.members
        removed = previous_members.difference(epoch.incarnations.tolist())
        for identity in filter(None, map(self._detector.get_identity, removed - self._detector.leaving_members)):
            self.membership.record_removal(identity, now.monotonic)
        self._detector.set_epoch(epoch, now)
        self.verifier.discard_results(previous_members ^ self._detector.members)
        if epoch.cause_kind is not CauseKind.OWNERSHIP:  # those have their own pacing, and must not delay a repair
            self.membership.record_epoch(len(self._detector.members), now.monotonic)
        self.eviction.record_epoch(epoch, now.monotonic)

    def record_state(self, state: State, now: float) -> None:
        previous, self._state = self._state, state
        if state.has_placement_of(previous):
            return
        epoch, cause, settings = state.epoch, state.epoch.placement.cause_kind, self._controller.settings
        placement = state.clusters, state.record.get_machine_demands()
        self._rebalance_stop[0] = 1
        is_pending = state.needs_rebalance(settings) or state.reached_move_limit(previous)
        if cause is CauseKind.ADJUSTMENT:  # new standbys change nothing that a rebalance optimizes
            is_pending &= self._placement is None or not all(map(np.array_equal, self._placement, placement))
        self._placement = placement
        # A standby epoch lacks copies until the adjustments have added them, and its deadline leaves little to replay.
        allows_copies = bool(state.specification.allows_standby_epoch.any())
        standby_delay = ACTIVATION_PERIOD if allows_copies else STANDBY_CHECK_DELAY
        delay = 0.0 if allows_copies and cause is CauseKind.JOIN else settings.rebalance_delay_s
        rebalance_time = now + delay if is_pending else math.inf
        if cause is CauseKind.ADJUSTMENT:  # frequent ones must not postpone a rebalance
            rebalance_time = min(rebalance_time, self._rebalance_time)
        elif cause is CauseKind.PREPARATION:
            rebalance_time, standby_delay = self._rebalance_time, PREPARATION_TIMEOUT
        if allows_copies and not state.retains_preparation:  # a rebalance would delay the next adjustment by seconds
            rebalance_time = max(rebalance_time, now + standby_delay)
        has_replicas = (allows_copies or bool(state.specification.operator_keys)) and epoch.incarnations.any()
        self._rebalance_time = rebalance_time
        self._standby_check_time = now + standby_delay if has_replicas else math.inf
        self._demand_check_time = now + DEMAND_CHECK_INTERVAL if has_replicas and _follows_reports(epoch) else math.inf

    def repair_failures(self, agreed: Votes, blocking_reason: str | None, now: Instant) -> None:
        """Call this on every tick. `blocking_reason` is why this placer may commit no repair."""
        self.membership.update_failures(self._select_removable(agreed, now.monotonic), now, self._detector.members)
        self.gateways.update_failures(agreed, now)
        reason, has_failures = None, bool(agreed.failed or self._detector.get_votes().failed)
        if has_failures and not blocking_reason and self._tasks.is_running("commit"):
            reason = COMMIT_PENDING  # another selection would only take the event loop from that commit
        elif has_failures:
            reason = self._start_commit(blocking_reason or self._select_repair(agreed, now), now)
        if change := self.gateways.select_repair(has_failures or bool(self._detector.suspects), now):
            gateway_reason = self._start_commit(blocking_reason or change, now)
            reason = reason or gateway_reason
        self._withheld_repair.set_reason(reason, now.monotonic)

    def improve_fleet(self, state: State, agreed: Votes, blocking_reason: str | None, now: Instant) -> None:
        """Start the most urgent epoch that is no repair. `blocking_reason` is why this placer may commit none."""
        members = self._detector.members
        self._controller.reports.round_trip = self._detector.timeouts.round_trip
        self.verifier.remove_expired(now.monotonic)
        self.eviction.late_links.remove_expired(now.monotonic)
        self.membership.update_joins(agreed.joined, self._detector.get_identity, state.shed_count > 0, now.monotonic)
        if not self.membership.has_unknown_candidates:
            self._registered_time = now.monotonic
        elif now.monotonic > self._registered_time + REGISTRATION_TIMEOUT:
            self._leadership.record_impairment(now.monotonic)
        if blocking_reason is not None:
            self.admission.refusals = {}
            self.eviction.late_links = LateLinks()  # the reports may be of an outage that this placer has missed
            self._withheld_eviction.set_reason(None, now.monotonic)
            return
        candidates = [item for item in self.membership.list_candidates() if item.incarnation not in members]
        self.verifier.lacks_coverage = state.shed_count > 0 or self.eviction.late_links.has_isolated_client
        self.admission.review_candidates(candidates, state, self._controller.settings.workers_per_cluster, agreed, now)
        if self._tasks.is_ready("commit", now) and (change := self.gateways.select_change(state, agreed, now)):
            self._start_commit(change, now)
        is_busy = not self._tasks.is_ready("commit", now) or self.membership.is_rate_limited(now.monotonic)
        if is_busy or not agreed.failed.isdisjoint(members) or self._evict_slow_members(state, agreed, now):
            return
        admissible = [item for item in candidates if item not in self.admission.refusals]
        if join := self.membership.select_joins(
            admissible, self.admission.pending, state.shed_count > 0, now.monotonic, state.epoch.running_replicas
        ):
            self._start_commit(join, now)
        elif self._leadership.resign_if_exposed(state.epoch.number):
            return
        elif self._is_adjustment_due(state, now.monotonic) and self._tasks.is_ready("rebalance", now):
            self._start_search(partial(self._adjust_replicas, state, now.monotonic), now)
        elif state.epoch.placement.cause_kind is CauseKind.PREPARATION and self._standby_check_time < math.inf:
            return
        elif self._is_rebalance_due(agreed, now.monotonic) and self._tasks.is_ready("rebalance", now):
            self._rebalance_time = now.monotonic + REBALANCE_RETRY_DELAY
            self._start_search(partial(self._rebalance_operators, state), now)

    def supersede_epoch(self, now: Instant) -> None:
        self._start_commit(MembershipChange(cause=CauseKind.RESTORE), now)

    def _select_removable(self, agreed: Votes, now: float) -> frozenset[int]:
        """If every member is voted failed while relays still report, the placers are at fault: keep the connected."""
        detector = self._detector
        failed = _intersect_sets(agreed.failed, detector.members)
        if len(failed) < len(detector.members) or agreed.joined or detector.is_fleet_silent(now):
            return failed
        return frozenset(incarnation for incarnation in failed if not detector.is_connected(incarnation))

    def _select_repair(self, agreed: Votes, now: Instant) -> MembershipChange | str:
        state, members = self._controller.get_state(), self._detector.members
        decided, late = agreed.failed, agreed.late & members
        rest = self._detector.exclude_failed_domains(decided)
        if rest and not late.isdisjoint(self._detector.suspects):  # their longer timeouts are not awaited
            decided = decided.union(*explain_lateness(state, rest & members, late - decided).values())
        is_prepared = agreed.failed in state.prepared_failures
        is_settled = bool(decided) and self._detector.is_settled(decided, is_prepared or rest != agreed.failed)
        change = self.membership.select_failures(len(members), is_settled, now.monotonic, is_prepared)
        if not isinstance(change, MembershipChange):
            return change
        if self._detector.leaving_members.issuperset(change.failed):
            return replace(change, cause=CauseKind.LEAVE)
        return change if is_prepared else self.eviction.extend_repair(state, change, late, now)

    def _evict_slow_members(self, state: State, agreed: Votes, now: Instant) -> bool:
        """Return whether a commit has started."""
        change = self.eviction.select_eviction(state, agreed, now)
        reason = None if change is None else self._start_commit(change, now)
        self._withheld_eviction.set_reason(reason, now.monotonic)
        return self._tasks.is_running("commit")

    def _is_adjustment_due(self, state: State, now: float) -> bool:
        """An adjustment removes the learners and the staged pipelines, so a change of demands waits while they load."""
        if now >= self._demand_check_time and state.is_preparing and self._controller.reports.is_preparing():
            self._demand_check_time = now + DEMAND_CHECK_INTERVAL
        return now >= min(self._standby_check_time, self._demand_check_time)

    def _start_search(self, work: Callable[[NDArray[np.uint8]], Awaitable[None]], now: Instant) -> None:
        """`work` takes the flag by which another epoch preempts it."""
        self._rebalance_stop = np.zeros(1, dtype=np.uint8)
        self._tasks.start_task("rebalance", partial(work, self._rebalance_stop), now)

    async def _adjust_replicas(self, state: State, start_time: float, stop: NDArray[np.uint8]) -> None:
        self._demand_check_time = start_time + DEMAND_CHECK_INTERVAL if _follows_reports(state.epoch) else math.inf
        checks_standbys = start_time >= self._standby_check_time
        if checks_standbys:  # for the case that the adjustment fails
            self._standby_check_time = start_time + ADJUSTMENT_RETRY_DELAY
        await self._controller.adjust_replicas(checks_standbys, stop)
        if checks_standbys and state.has_placement_of(self._controller.state) and not stop[0]:
            self._standby_check_time = math.inf

    async def _rebalance_operators(self, state: State, stop: NDArray[np.uint8]) -> None:
        await self._controller.rebalance_operators(stop)
        if state.has_placement_of(self._controller.state) and not stop[0]:
            self._rebalance_time = math.inf

    def _is_rebalance_due(self, agreed: Votes, now: float) -> bool:
        if self._detector.timeouts.is_overloaded or agreed.slow or self.admission.expects_join:  # which would undo it
            self._overload_time = now
        # Each new link across a partial partition would need a timeout to find its detour.
        overload_end_time = max(self._overload_time, self.eviction.late_links.detour_time) + OVERLOAD_QUIET_PERIOD
        return now >= self._rebalance_time and now >= min(overload_end_time, self._rebalance_time + MAX_REBALANCE_DELAY)

    def _start_commit(self, change: MembershipChange | str, now: Instant) -> str:
        """Commit `change` unless it is a reason to withhold one. Return why it has not taken effect yet."""
        if isinstance(change, str):
            return change
        if self.gateways.failed:  # they leave in the same epoch as the workers of their domain
            change = replace(change, gateways=GatewayChange(self.gateways.failed))

        async def commit_change() -> None:
            if not change.evacuations:
                await self._controller.apply_membership(change)
            elif not await self._controller.evict_workers(change):
                self.eviction.record_refusal(now.monotonic)

        if change.cause is not CauseKind.OWNERSHIP:
            self._rebalance_stop[0] = 1
        self._tasks.start_task("commit", commit_change, now, on_failure=self._leadership.record_commit_failure)
        return COMMIT_PENDING
