"""Computes the next epoch from the current one. Runs outside the event loop."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.model.encoding import ENCODER
from ridethrough.model.epoch import UNASSIGNED, Epoch, EpochRecord, decode_record
from ridethrough.model.inventory import Inventory
from ridethrough.model.status import HistoryEntry
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.fleet import build_fleet, translate_indices
from ridethrough.placer.membership import MembershipChange
from ridethrough.placer.specification import Specification
from ridethrough.placer.state import State, compute_ranks, load_layouts
from ridethrough.placer.verification import verify_epoch
from ridethrough.solver import planner

MAX_NAMES_IN_CAUSE = 12
MAX_OPERATORS_FOR_JOIN_FALLBACK = 5000  # a repair waits for a running join, and this many take about 30 ms to plan


class Proposal:
    """A change of membership or specification on top of `base`. Placements use the new specification's indices."""

    def __init__(
        self, base: State | None, specification: Specification, change: MembershipChange, settings: PlacerSettings
    ) -> None:
        self._base = base
        self._specification = specification
        self._change = change
        self._settings = settings
        self._problem = specification.problem
        self._layouts = load_layouts(specification, base)
        previous = base.epoch if base else None
        self._fleet = fleet = build_fleet(
            previous, specification.inventory, specification.drained, change, settings.workers_per_cluster
        )
        unassigned = np.full(len(self._problem.demands), UNASSIGNED)
        self._operator_mapping = specification.map_operators(base.specification) if base else unassigned
        self._slots = self._translate_slots(previous.operator_slots) if previous else unassigned
        self._start_slots = self._slots
        if base is not None and change.failed:
            self._start_slots = self._translate_slots(base.select_repair_start(fleet.capacities))
        self._standby_slots = unassigned
        if previous is not None and previous.standby_slots is not None:
            self._standby_slots = self._translate_slots(previous.standby_slots)
        self._standbys = translate_indices(self._standby_slots, fleet.slot_clusters)
        self._planned = self.previous_clusters = translate_indices(self._slots, fleet.slot_clusters)
        if previous is not None and previous.planned_clusters is not None:
            first_slots = translate_indices(previous.planned_clusters, previous.slot_offsets[:-1])
            self._planned = translate_indices(self._translate_slots(first_slots), fleet.slot_clusters)
        # An operator that a planned change left shed has no cluster to return to, so the next join must place it.
        is_plan_complete = bool((self._planned != UNASSIGNED).all())
        self._keeps_plan = bool(change.failed or (change.joined and is_plan_complete))
        # A planned change may leave shed what was shed, but may shed nothing else.
        self._required = (self._operator_mapping == UNASSIGNED) | (
            translate_indices(self._operator_mapping, previous.operator_slots if previous else unassigned) != UNASSIGNED
        )

    def repair_placement(self) -> IntArray:
        capacities = self._fleet.capacities
        if not self._settings.repair and self._keeps_plan:
            clusters = planner.promote_standbys(self._problem, self._planned, self._standbys, capacities)
            return _limit_loads(clusters, self._problem.demands, capacities)
        standbys = self._standbys if self._settings.standby_budget else None
        if self._base is not None and self._base.specification is self._specification and standbys is None:
            prepared = self._base.prepared_repairs.get(capacities.tobytes())
            if prepared is not None:
                return prepared
        start = translate_indices(self._start_slots, self._fleet.slot_clusters)
        return planner.repair(self._problem, np.where(start == UNASSIGNED, self._planned, start), capacities, standbys)

    def adapt_placement(self, clusters: IntArray) -> IntArray | None:
        """Fit `clusters` to the live capacities, or return None if that would shed a running or new operator."""
        adapted = planner.repair(self._problem, clusters, self._fleet.capacities)
        return None if (self._required & (adapted == UNASSIGNED)).any() else adapted

    def solve_placement(self) -> planner.Solution:
        return planner.plan(
            self._problem,
            self._fleet.capacities,
            solver=self._settings.solver,
            time_limit=self._settings.solve_time_limit_s,
            thread_count=self._settings.solver_thread_count,
            previous=self.previous_clusters if (self.previous_clusters != UNASSIGNED).any() else None,
            required=self._required,
        )

    def rebalance_placement(self, stop: NDArray[np.uint8]) -> planner.Solution | None:
        return planner.rebalance(
            self._problem,
            self.previous_clusters,
            self._fleet.capacities,
            time_limit=self._settings.solve_time_limit_s,
            seed=self._base.epoch.number if self._base else 0,
            thread_count=self._settings.solver_thread_count,
            stop=stop,
        )

    def build_state(
        self, placement: IntArray | planner.Solution, number: int, wall_time: float
    ) -> tuple[State, HistoryEntry]:
        """Return the verified epoch that runs `placement`."""
        solution = placement if isinstance(placement, planner.Solution) else None
        clusters = placement.clusters if isinstance(placement, planner.Solution) else placement
        fleet, specification, base = self._fleet, self._specification, self._base
        planned = self._planned if self._keeps_plan else clusters
        is_fleet_lost = self._change.failed and not fleet.incarnations.any()
        slots, standby_slots = self._assign_slots(clusters)
        epoch = Epoch(
            number=number,
            previous_digest=base.record.digest if base else b"",
            cause=self._describe_cause(),
            created_ms=int(wall_time * 1000),
            detected_ms=self._change.detected_ms,
            inventory_digest=specification.inventory_blob.digest,
            deployments=specification.deployments,
            drained_targets=specification.drained,
            cluster_names=fleet.cluster_names,
            capacities=fleet.capacities,
            slot_offsets=fleet.slot_offsets.astype(np.int32),
            incarnations=fleet.incarnations,
            addresses=fleet.addresses,
            schedulable=fleet.schedulable,
            relay_slots=fleet.relay_slots.astype(np.int32),
            operator_slots=slots.astype(np.int32),
            standby_slots=None if standby_slots is None else standby_slots.astype(np.int32),
            planned_clusters=None if self._settings.repair and not is_fleet_lost else planned.astype(np.int32),
            checkpoint_slots=self._choose_checkpoint_slots(clusters),
            lower_bound=None if solution is None or solution.lower_bound is None else float(solution.lower_bound),
            solve_seconds=solution.solve_seconds if solution else 0.0,
            fallback_slots=self._inherit_fallback(clusters),
        )
        draft = EpochRecord(epoch, b"", b"", self._layouts, specification.blobs)
        if (fallback_slots := self._plan_fallback(State(draft, specification))) is not None:
            epoch = replace(epoch, fallback_slots=fallback_slots)
        record = decode_record(ENCODER.encode(epoch), {}, draft)
        verify_epoch(record, specification)
        state = State(record, specification)
        is_moved = (clusters != self.previous_clusters) & (np.minimum(clusters, self.previous_clusters) != UNASSIGNED)
        is_up = np.logical_or.reduceat(fleet.incarnations > 0, fleet.slot_offsets[:-1])
        was_up = np.logical_or.reduceat(epoch.get_address_table() != b"", fleet.slot_offsets[:-1])
        return state, HistoryEntry(
            epoch=number,
            digest=record.digest.hex(),
            previous_digest=epoch.previous_digest.hex(),
            cause=epoch.cause,
            detected_ms=epoch.detected_ms,
            committed_ms=epoch.created_ms,
            down_clusters=[fleet.cluster_names[cluster] for cluster in (was_up & ~is_up).nonzero()[0].tolist()],
            moved_count=int(is_moved.sum()),
            shed_count=state.shed_count,
        )

    def _plan_fallback(self, state: State) -> IndexArray | None:
        """Return `Epoch.fallback_slots`. A repair has no time for it, and standbys have their own links."""
        settings = self._settings
        is_enabled = settings.fallback_links and settings.repair and not settings.standby_budget
        is_urgent = self._change.failed or (self._change.joined and len(self._slots) > MAX_OPERATORS_FOR_JOIN_FALLBACK)
        if not is_enabled or is_urgent or not state.main_domain:
            return None
        failure = Proposal(
            state, state.specification, MembershipChange(state.list_members(state.main_domain)), settings
        )
        slots, _ = failure._assign_slots(failure.repair_placement())
        return np.where(slots == state.epoch.operator_slots, UNASSIGNED, slots).astype(np.int32)

    def _inherit_fallback(self, clusters: IntArray) -> IndexArray | None:
        """Return the usable part of the previous fallback after a membership change, unless the main output moves."""
        base, operator = self._base, self._specification.main_output
        if base is None or base.epoch.fallback_slots is None or not (self._change.failed or self._change.joined):
            return None
        if operator is None or clusters[operator] not in base.main_domain:
            return None
        slots = self._translate_slots(base.epoch.fallback_slots)  # `workers_per_cluster` may have changed
        return np.where(self._fleet.schedulable[slots], slots, UNASSIGNED).astype(np.int32)

    def _translate_slots(self, previous_slots: IndexArray) -> IntArray:
        return translate_indices(translate_indices(self._operator_mapping, previous_slots), self._fleet.slot_mapping)

    def _assign_slots(self, clusters: IntArray) -> tuple[IntArray, IntArray | None]:
        demands, budget = self._problem.demands, self._settings.standby_budget
        preferred = np.where(clusters == self._standbys, self._standby_slots, self._start_slots)
        ranks = compute_ranks(self._specification, self._layouts)
        if not budget:
            return self._fleet.assign_slots(clusters, demands, preferred, ranks), None
        if self._change.failed:  # keep the standbys that still fit, and choose new ones off the recovery path
            kept = np.where((clusters == self._standbys) | (clusters == UNASSIGNED), UNASSIGNED, self._standbys)
            standbys = _limit_loads(kept, demands, self._fleet.capacities - self._problem.compute_loads(clusters))
        else:
            standbys = planner.choose_standbys(self._problem, clusters, self._fleet.capacities, budget)
        slots = self._fleet.assign_slots(
            np.append(clusters, standbys),
            np.tile(demands, 2),
            np.append(preferred, self._standby_slots),
            np.tile(ranks, 2),
        )
        return slots[: len(clusters)], slots[len(clusters) :]

    def _choose_checkpoint_slots(self, clusters: IntArray) -> dict[int, int]:
        checkpoint_slots = {}
        candidates_by_cluster: dict[int, IntArray] = {}
        for operator in self._specification.classifiers:
            if (cluster := int(clusters[operator])) != UNASSIGNED:
                if cluster not in candidates_by_cluster:
                    other = _find_independent_cluster(self._specification.inventory, cluster, self._fleet.capacities)
                    candidates_by_cluster[cluster] = self._fleet.list_schedulable_slots(other)
                candidates = candidates_by_cluster[cluster]
                checkpoint_slots[operator] = int(candidates[operator % len(candidates)])
        return checkpoint_slots

    def _describe_cause(self) -> str:
        """Append the affected clusters to the cause, or the affected workers where the rest of a cluster is not."""
        change, fleet = self._change, self._fleet
        if self._base is None or not (change.failed or change.joined):
            return change.cause
        previous, is_kept = np.zeros_like(fleet.incarnations), fleet.slot_mapping != UNASSIGNED
        previous[fleet.slot_mapping[is_kept]] = self._base.epoch.incarnations[is_kept]
        is_changed = previous != fleet.incarnations
        has_unchanged = np.logical_or.reduceat(~is_changed & (previous > 0), fleet.slot_offsets[:-1])
        slots = is_changed.nonzero()[0]
        clusters = fleet.slot_clusters[slots]
        names = [fleet.cluster_names[cluster] for cluster in np.unique(clusters[~has_unchanged[clusters]]).tolist()]
        for slot in slots[has_unchanged[clusters]].tolist():
            cluster = fleet.slot_clusters[slot]
            names.append(f"{fleet.cluster_names[cluster]}/{slot - fleet.slot_offsets[cluster]}")
        omitted = f" and {len(names) - MAX_NAMES_IN_CAUSE} more" if len(names) > MAX_NAMES_IN_CAUSE else ""
        return f"{change.cause}: {', '.join(names[:MAX_NAMES_IN_CAUSE])}{omitted}"


def _limit_loads(clusters: IntArray, demands: IntArray, capacities: IntArray) -> IntArray:
    """Unassign the last operators of each cluster that is over its capacity."""
    clusters = clusters.copy()
    loads = np.bincount(clusters + 1, demands, len(capacities) + 1)[1:]
    for cluster in (loads > capacities).nonzero()[0]:
        operators = (clusters == cluster).nonzero()[0]
        clusters[operators[demands[operators].cumsum() > capacities[cluster]]] = UNASSIGNED
    return clusters


def _find_independent_cluster(inventory: Inventory, cluster: int, capacities: IntArray) -> int:
    """Return the most reliable live cluster among those that share the fewest domains with `cluster`."""
    domains = set(inventory.clusters[cluster].domains)

    def get_rank(index: int) -> tuple[bool, int, float]:
        other = inventory.clusters[index]
        return index == cluster, len(domains.intersection(other.domains)), other.failure_probability

    live_clusters: list[int] = capacities.nonzero()[0].tolist()
    return min(live_clusters, key=get_rank)
