"""Decides when the agreed changes of gateways become an epoch. Performs no I/O and reads no clock."""

import math

from ridethrough.model.epoch import CauseKind
from ridethrough.placer.detection.membership import FAILURE_QUIET_PERIOD, MembershipChange
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.connector_owners import ShardReports
from ridethrough.placer.gateways.detector import CONNECTION_TIMEOUT, MIN_TIMEOUT, GatewayDetector
from ridethrough.placer.gateways.members import GatewayChange
from ridethrough.placer.gateways.planning import find_step_time, has_connector_step
from ridethrough.transport.messages import InputReport, Votes
from ridethrough.transport.node import Instant

MAX_FAILURE_DELAY = 0.1  # while further gateways, or workers, are suspected; a short deadline shortens it
MIN_CHANGE_INTERVAL = 0.1  # between two epochs that remove no failed gateway
CONNECTOR_CHECK_INTERVAL = 0.25


class GatewayPolicy:
    def __init__(self, detector: GatewayDetector) -> None:
        self.failed: frozenset[int] = frozenset()  # the members whose failure a majority has agreed on
        self.input_reports: dict[int, InputReport] = {}  # the latest of each member, by incarnation
        self._detector = detector
        self._next_connector_check_time = -math.inf
        self._detection = Instant(math.inf, math.inf)  # of the first of them
        self._join_time = math.inf  # since which a gateway has waited to join
        self._next_change_time = -math.inf
        self._step_time = (0, math.inf)  # an epoch's number, and its `find_step_time`

    def record_input_report(self, report: InputReport) -> None:
        reports = self.input_reports | {report.incarnation: report}
        self.input_reports = {key: item for key, item in reports.items() if key in self._detector.members}

    def update_failures(self, agreed: Votes, now: Instant) -> None:
        previous, self.failed = self.failed, agreed.failed_gateways.intersection(self._detector.members)
        if self.failed.isdisjoint(previous):
            self._detection = now

    def select_repair(self, are_workers_suspected: bool, now: Instant) -> MembershipChange | None:
        """Return the epoch for `failed`, unless they may still leave together with other gateways or with workers."""
        is_settled = not are_workers_suspected and self._detector.suspects <= self.failed
        urgency = self._detector.find_min_timeout(self.failed) / MIN_TIMEOUT
        delay = FAILURE_QUIET_PERIOD if is_settled else MAX_FAILURE_DELAY * urgency
        if not self.failed or now.monotonic < self._detection.monotonic + delay:
            return None
        change, detected_ms = GatewayChange(self.failed), int(self._detection.wall * 1000)
        return MembershipChange(cause=CauseKind.OWNERSHIP, detected_ms=detected_ms, gateways=change)

    def select_change(self, state: State, agreed: Votes, now: Instant) -> MembershipChange | None:
        """Return the epoch for joins, leaves, changed reports and the shards' next step."""
        detector, epoch = self._detector, state.epoch
        if self.failed or now.monotonic < self._next_change_time or not (epoch.gateways or agreed.joined_gateways):
            return None
        names = {item.name for item in detector.members.values()}
        reports = detector.list_new_reports(now.monotonic, includes_relayed=True)
        reported = [item for item in reports if item.incarnation in agreed.joined_gateways and item.name not in names]
        self._join_time = min(self._join_time, now.monotonic) if reported else math.inf
        if not names and now.monotonic < self._join_time + CONNECTION_TIMEOUT:
            # If the placers were cut off, the other owners are about to return, and their shards lose no window.
            returned = {item.name for item in reported}
            absent = {item.last_incarnation for item in epoch.gateways if item.name not in returned}
            if any(shard.owners[0] in absent for item in epoch.ownerships for shard in item.shards):
                return None
        reported += [item for item in reports if item.incarnation in detector.members]
        if self._step_time[0] != epoch.number:
            self._step_time = (epoch.number, find_step_time(epoch, state.specification))
        # A step would leave a shard with one owner that has its open windows, which may be the one that is failing.
        may_move = not detector.is_undecided
        is_step_due = may_move and (now.wall * 1000 >= self._step_time[1] + 1 or self._has_connector_step(state, now))
        if not (reported or is_step_due):
            return None
        self._next_change_time = now.monotonic + MIN_CHANGE_INTERVAL
        change = GatewayChange(
            reported=tuple(reported), may_move=may_move, shard_reports=self._list_shard_reports(state)
        )
        return MembershipChange(cause=CauseKind.OWNERSHIP, gateways=change)

    def _list_shard_reports(self, state: State) -> ShardReports:
        digest = state.epoch.connector_digest
        return {key: item.shards for key, item in self.input_reports.items() if item.connector_digest == digest}

    def _has_connector_step(self, state: State, now: Instant) -> bool:
        if not state.epoch.connector_shards or now.monotonic < self._next_connector_check_time:
            return False
        self._next_connector_check_time = now.monotonic + CONNECTOR_CHECK_INTERVAL
        reports = self._list_shard_reports(state)
        return has_connector_step(state.epoch, state.specification, reports, int(now.wall * 1000))
