"""Computes the next epoch from the current one. Runs outside the event loop."""

import dataclasses
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch, EpochRecord, Evacuation
from ridethrough.model.placers import PlacerSet
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.moves import StoredHistoryEntry
from ridethrough.placer.epochs.recent_history import RequesterCipher
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State
from ridethrough.placer.ownership.transition import build_ownership_fields
from ridethrough.placer.planning.allocation import Allocator
from ridethrough.placer.planning.draining import list_surviving_pipelines
from ridethrough.placer.planning.fleet import Allocation, build_fleet, find_target_slots
from ridethrough.placer.planning.handover import Handover
from ridethrough.placer.planning.history import describe_cause, finish_state
from ridethrough.placer.planning.measurements import NO_MEASUREMENTS, Measurements
from ridethrough.placer.planning.replicas import LEARNER, PRIMARY
from ridethrough.placer.planning.state_reports import NO_REPORTS, StateReports
from ridethrough.solver import planner
from ridethrough.solver.objective import compute_expected_loss

MAX_OPERATORS_FOR_JOIN_FALLBACK = 5000  # a repair waits for a running join, and this many take about 30 ms to plan


class Proposal:
    """A change of membership or specification on top of `base`. Placements use the new specification's indices."""

    def __init__(
        self,
        base: State | None,
        specification: Specification,
        change: MembershipChange,
        settings: PlacerSettings,
        measurements: Measurements = NO_MEASUREMENTS,
    ) -> None:
        self._base = base
        self._specification = specification
        self._change = change
        self._settings = settings
        self._fleet = build_fleet(
            base.epoch if base else None,
            specification.inventory,
            specification.drained,
            change,
            settings.workers_per_cluster,
        )
        self._allocator = Allocator(base, specification, self._fleet, change, settings, measurements)
        self._slots = self._allocator.replicas.slots[PRIMARY]
        self.previous_clusters = self._allocator.find_clusters(self._slots)
        self.is_background = isinstance(change.cause, CauseKind)
        # By the bytes of a placement: the slots of its primaries, and the result of `Allocator.assign_replicas`.
        self._primary_slots: dict[bytes, IntArray] = {}
        self._replica_slots: dict[bytes, Allocation] = {}
        self.next_slots: list[IndexArray] = []  # of a preparation, for the primary epoch and the standby; see `Epoch`

    def repair_placement(self) -> IntArray:
        base, prepared = self._base, None
        if base is not None and base.specification is self._specification and self._change.failed:
            prepared = base.prepared_repairs.get(self._fleet.schedulable.tobytes())
        clusters = self._record_slots(self._allocator.repair_slots() if prepared is None else prepared.slots[PRIMARY])
        if prepared is not None and self._change.cause is CauseKind.FAILURE:  # another cause keeps more replicas
            self._replica_slots[clusters.tobytes()] = prepared
        return clusters

    def prepare_repair(self) -> None:
        """Store the repair in the base state, where an equal change finds it."""
        assert self._base is not None
        allocation = self._allocator.assign_replicas(self._allocator.repair_slots())
        self._base.prepared_repairs[self._fleet.schedulable.tobytes()] = allocation

    def adapt_placement(self, clusters: IntArray, copy_clusters: IntArray | None = None) -> IntArray | None:
        """Fit `clusters` to the live capacities, or return None if that would shed a running or new operator."""
        slots = self._allocator.adapt_slots(clusters)
        if slots is None:
            return None
        if copy_clusters is not None:
            self._allocator.standby_epoch.adopt_copies(copy_clusters)
            self._allocator.standby_epoch.request_standbys(slots, self._allocator.replicas.slots)
        self._allocator.require_complete_placement(adapted := self._record_slots(slots))
        return adapted

    def cancel_moves(self, slots: IntArray, operators: list[int]) -> IntArray | None:
        adapted = self._allocator.cancel_moves(slots, operators)
        return None if adapted is None else self._record_slots(adapted)

    def solve_placement(self) -> planner.Solution:
        solution, slots = self._allocator.solve_slots()
        self._allocator.require_complete_placement(self._record_slots(slots))
        return self._protect_placement(solution, np.zeros(1, np.uint8)) or solution

    def rebalance_placement(self, stop: NDArray[np.uint8]) -> planner.Solution | None:
        """Return a better placement or a better pair, or None if neither is worth its moves."""
        solution = self._rebalance_primaries(stop)
        return self._protect_placement(solution, stop) or solution

    def _protect_placement(self, start: planner.Solution | None, stop: NDArray[np.uint8]) -> planner.Solution | None:
        """Return a pair that improves on `start`, or else on the running placement, or None."""
        slots = self._slots if start is None else self._primary_slots[start.clusters.tobytes()]
        if (step := self._allocator.protect_slots(slots, self._base.epoch.number if self._base else 0, stop)) is None:
            return None
        self._record_slots(step[1])
        return dataclasses.replace(step[0], solve_seconds=step[0].solve_seconds + (start.solve_seconds if start else 0))

    def _rebalance_primaries(self, stop: NDArray[np.uint8]) -> planner.Solution | None:
        """Return the placement after two steps of the solver, or None if the first is not worth its moves."""
        assert self._base is not None
        number, allocator, settings = self._base.epoch.number, self._allocator, self._settings
        if (step := allocator.rebalance_slots(self.previous_clusters, number, stop)) is None:
            return None
        solution, slots = step
        self._record_slots(slots)
        if len(slots) <= planner.STEP_MOVE_LIMIT or not settings.repair or settings.solver != "auto":
            return solution
        second = allocator.rebalance_slots(solution.clusters, number + 1, stop)
        # The adaptation leaves room for the former primaries that become standbys, which saves an adjustment epoch.
        if second is None or (clusters := self.adapt_placement(second[0].clusters)) is None:
            return solution
        expected_loss = compute_expected_loss(allocator.problem, clusters)
        return planner.Solution(clusters, expected_loss, None, solution.solve_seconds + second[0].solve_seconds)

    def adjust_placement(self, checks_standbys: bool, confirms_term: bool = False) -> IntArray | None:
        """Return the placement for the measured demands, or None if neither they nor the replicas would change."""
        assert self._base is not None
        epoch = self._base.epoch
        if any(
            not np.array_equal(value, getattr(epoch, name)) for name, value in self._build_resource_fields().items()
        ):
            return self.repair_placement()
        if not (checks_standbys or confirms_term):
            return None
        self._record_slots(self._slots)
        return self.previous_clusters if confirms_term or self.changes_replicas() else None

    def extend_copies(self, stop: NDArray[np.uint8]) -> IntArray | None:
        """Return `previous_clusters` with a better standby epoch, or None. See `Allocator.extend_copies`."""
        assert self._base is not None
        if not self._settings.repair or (found := self._allocator.extend_copies(self._base.epoch.number, stop)) is None:
            return None
        self._replica_slots[self._record_slots(self._slots).tobytes()] = found
        return self.previous_clusters

    def changes_replicas(self) -> bool:
        """Return whether the epoch of `previous_clusters` has other replicas or staged pipelines than the base."""
        assert self._base is not None
        epoch, replicas = self._base.epoch, self._allocator.replicas
        slots, is_warm, secondary_slots = self._assign_replicas(self.previous_clusters)
        is_same = np.array_equal(slots, replicas.slots) and np.array_equal(is_warm, replicas.is_warm)
        is_same &= secondary_slots is None or np.array_equal(secondary_slots, epoch.get_operator_slots(True))
        # An epoch of the first release has no terms, and aggregates need none.
        has_terms = epoch.terms is not None or not self._specification.operator_keys
        return not (is_same and has_terms and epoch.staged_deployments == self._specification.staged)

    def add_replicas(self, handover: Handover) -> BoolArray:
        """Make `previous_clusters` a placement that only adds replicas. Return the learners that do not fit."""
        replicas = self._allocator.assign_replicas(self._slots, handover.learner_slots, handover)
        self._replica_slots[self.previous_clusters.tobytes()] = replicas
        is_omitted: BoolArray = (replicas.slots[LEARNER] != handover.learner_slots) & (
            handover.learner_slots != UNASSIGNED
        )
        return is_omitted

    def create_alternative(self, specification: Specification, change: MembershipChange) -> "Proposal":
        return Proposal(self._base, specification, change, self._settings)

    def rebase(self, preparation: State) -> None:
        """Build on `preparation`, which has the workers and the operators of the present base."""
        self._base = preparation
        self._allocator.rebase(preparation)

    def build_state(
        self,
        placement: IntArray | planner.Solution,
        number: int,
        wall_time: float,
        changes: tuple[AdminChange, ...] = (),
        predecessor: State | None = None,
        cipher: RequesterCipher | None = None,
        reports: StateReports = NO_REPORTS,
    ) -> tuple[State, StoredHistoryEntry]:
        """Return the verified epoch that runs `placement`, and its history entry, which lists `changes`.

        A standby epoch takes `number`, and the primary the next one. `predecessor` is the epoch that they follow, if
        ownership epochs have followed the base.
        """
        solution = placement if isinstance(placement, planner.Solution) else None
        clusters = placement.clusters if isinstance(placement, planner.Solution) else placement
        fleet, specification, base = self._fleet, self._specification, predecessor or self._base
        planned = None
        if not self._settings.repair or (self._change.failed and not fleet.incarnations.any()):
            planned = self._allocator.planned if self._allocator.keeps_plan else clusters
        slots, is_warm, secondary_slots = self._assign_replicas(clusters)
        number += secondary_slots is not None
        complete = self._allocator.complete_clusters
        stores_complete = (clusters == UNASSIGNED).any() and (complete != UNASSIGNED).all()
        epoch = Epoch(
            number=number,
            previous_digest=base.record.digest if base else b"",
            cause=describe_cause(base, fleet, self._change),
            cause_kind=self._change.cause if isinstance(self._change.cause, CauseKind) else CauseKind.REQUEST,
            evacuations=self._list_evacuations(),
            created_ms=int(wall_time * 1000),
            detected_ms=self._change.detected_ms,
            inventory_digest=specification.inventory_blob.digest,
            deployments=specification.deployments,
            staged_deployments=specification.staged,
            drained_targets=specification.drained,
            placers=self._change.placers or (base.epoch.placers if base else PlacerSet()),
            cluster_names=fleet.cluster_names,
            cluster_domains=specification.inventory.list_cluster_domains(),
            capacities=fleet.capacities,
            slot_offsets=fleet.slot_offsets.astype(np.int32),
            machine_indices=fleet.machine_indices,
            incarnations=fleet.incarnations,
            addresses=fleet.addresses,
            schedulable=fleet.schedulable,
            relay_slots=fleet.relay_slots.astype(np.int32),
            **self._allocator.replicas.build_epoch_fields(number, fleet, slots, is_warm, specification, reports),
            secondary_slots=None if secondary_slots is None else secondary_slots.astype(np.int32),
            planned_clusters=None if planned is None else planned.astype(np.int32),
            complete_clusters=complete.astype(np.int32) if stores_complete else None,
            **self._build_resource_fields(),
            lower_bound=None if solution is None or solution.lower_bound is None else float(solution.lower_bound),
            solve_seconds=solution.solve_seconds if solution else 0.0,
            fallback_slots=self._inherit_fallback(clusters),
            next_slots=self.next_slots[0] if self.next_slots else None,
            next_secondary_slots=self.next_slots[1] if len(self.next_slots) > 1 else None,
            **build_ownership_fields(base, specification, self._change, number, wall_time, {}),
        )
        epoch = replace(epoch, surviving_pipelines=list_surviving_pipelines(base.record if base else None, epoch))
        draft = EpochRecord(epoch, b"", b"", self._allocator.graphs, specification.blobs)
        draft_state = State(draft, specification)
        if (fallback_slots := self._plan_fallback(draft_state)) is not None:
            draft = dataclasses.replace(draft, epoch=replace(epoch, fallback_slots=fallback_slots))
        return finish_state(base, draft_state.replace_record(draft), changes, cipher)

    def _plan_fallback(self, state: State) -> IndexArray | None:
        """Return `Epoch.fallback_slots`. A repair has no time for it."""
        settings = self._settings
        is_enabled = settings.fallback_links and settings.repair
        is_urgent = self._change.failed or (self._change.joined and len(self._slots) > MAX_OPERATORS_FOR_JOIN_FALLBACK)
        if not is_enabled or is_urgent or not state.main_domain or state.is_paired[state.specification.main_output]:
            return None
        failure = Proposal(
            state, state.specification, MembershipChange(state.list_members(state.main_domain)), settings
        )
        slots = failure._allocator.repair_slots()
        return np.where((slots == state.epoch.operator_slots) | state.is_paired, UNASSIGNED, slots).astype(np.int32)

    def _inherit_fallback(self, clusters: IntArray) -> IndexArray | None:
        """Return the usable part of the previous fallback after a membership change, unless the main output moves."""
        base, operator = self._base, self._specification.main_output
        if base is None or base.epoch.fallback_slots is None or not (self._change.failed or self._change.joined):
            return None
        if operator is None or clusters[operator] not in base.main_domain:
            return None
        slots = self._allocator.translate_slots(base.epoch.fallback_slots)  # `workers_per_cluster` may have changed
        return np.where(self._fleet.schedulable[slots], slots, UNASSIGNED).astype(np.int32)

    def _record_slots(self, slots: IntArray) -> IntArray:
        clusters = self._allocator.find_clusters(slots)
        self._primary_slots[clusters.tobytes()] = slots
        self._replica_slots.pop(clusters.tobytes(), None)
        return clusters

    def _assign_replicas(self, clusters: IntArray) -> Allocation:
        key, allocator = clusters.tobytes(), self._allocator
        if key not in self._replica_slots:
            slots = self._primary_slots[key] if key in self._primary_slots else allocator.assign_slots(clusters)
            self._replica_slots[key] = allocator.assign_replicas(slots)
        return self._replica_slots[key]

    def _build_resource_fields(self) -> dict[str, Any]:
        problem, demands = self._allocator.problem, self._allocator.demands
        if not problem.resource_names:
            return {}
        return {
            "resource_names": problem.resource_names,
            "machine_capacities": problem.machine_capacities.ravel(),
            "machine_demands": demands.primary.ravel(),
            "warm_demands": demands.warm.ravel(),
            "cold_demands": demands.cold.ravel(),
        }

    def _list_evacuations(self) -> tuple[Evacuation, ...]:
        """An evacuation ends when a worker of its target joins, or when the target leaves the inventory."""
        fleet, inventory = self._fleet, self._specification.inventory
        return tuple(
            item
            for item in (*(self._base.epoch.evacuations if self._base else ()), *self._change.evacuations)
            if (slots := find_target_slots(item.target, inventory, fleet)) and not fleet.incarnations[slots].any()
        )
