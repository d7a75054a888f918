"""Assigns the primaries and the other replicas of the next epoch to workers. Runs outside the event loop."""

import time
from dataclasses import replace
from functools import cached_property, partial

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import NO_INDICES, BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch
from ridethrough.model.errors import PlacementRefusedError
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State, compute_ranks, load_graphs
from ridethrough.placer.gateways.exposure import list_planned_shards
from ridethrough.placer.planning.cold_operators import place_cold_operators, select_cold_operators
from ridethrough.placer.planning.deadlines import create_deadlines
from ridethrough.placer.planning.fleet import Allocation, Fleet, translate_indices
from ridethrough.placer.planning.handover import Handover
from ridethrough.placer.planning.measurements import SURGE_FACTOR, Measurements, inherit_demands
from ridethrough.placer.planning.replicas import LEARNER, PRIMARY, STANDBY, read_replicas
from ridethrough.placer.planning.requirements import find_required_operators
from ridethrough.placer.planning.standby_epoch import StandbyEpochPlanner
from ridethrough.placer.planning.standbys import StandbyPlanner, count_shared_risks, reserve_capacity
from ridethrough.solver import planner
from ridethrough.solver.joint.planner import improve_pair
from ridethrough.solver.joint.steps import is_protection_better
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.packing.headroom import reserve_headroom
from ridethrough.solver.packing.machines import EJECTION_WORK_LIMIT, Packing
from ridethrough.solver.problem import Problem
from ridethrough.solver.repair.context import repair_pinned, select_repair, subtract_standbys
from ridethrough.solver.repair.failover import repair_machines

# Moving an operator that has its own process costs as much as moving this many aggregates, plus one per second of load.
PROCESS_MOVE_WEIGHT = 3.0
TARGET_TIME_FACTOR = 4  # on the time limit, if a pipeline has a `target_coverage`
PAIR_OPERATORS_PER_TIME_LIMIT = 1500  # a larger problem's pair search gets up to four times the time limit
SUFFICIENT_GAIN = 0.02  # a share of the expected loss; packing may cost a rebalance all of its gain beyond this
MAX_STANDBYS_IN_REPAIR = 32  # loading and copying more would delay the replay, so an adjustment adds them
WARM_STANDBY_PREFERENCE = 2.0  # a cold standby replaces a warm one only if it avoids this many times the loss


class Allocator:
    """Indices are those of `specification` and `fleet`. Each placement method returns the slots of the primaries."""

    def __init__(
        self,
        base: State | None,
        specification: Specification,
        fleet: Fleet,
        change: MembershipChange,
        settings: PlacerSettings,
        measurements: Measurements,
    ) -> None:
        self._specification, self._fleet, self._change = specification, fleet, change
        self._base, self._settings, self._measurements = base, settings, measurements
        self.graphs = load_graphs(specification, base)
        unassigned, previous = np.full(len(specification.units), UNASSIGNED), base.epoch if base else None
        self._mapping = specification.map_operators(base.specification) if base else unassigned
        self._is_same_kind = self._mapping != UNASSIGNED
        if base is not None and base.specification.kinds is not specification.kinds:
            self._is_same_kind = np.append(base.specification.kinds, "")[self._mapping] == specification.kinds
        self.replicas = read_replicas(previous, fleet, self._mapping, self._is_same_kind)
        self._slots = self.replicas.slots[PRIMARY]
        self.demands = inherit_demands(base, specification, self._mapping, self._is_same_kind)
        self.problem = specification.build_problem(self.demands.primary, np.diff(fleet.slot_offsets))
        if change.cause is CauseKind.ADJUSTMENT and self.problem.resource_names:
            self._follow_measurements()
        self._capacities = self.problem.compute_capacities(fleet.live_counts)

        start_slots = self._slots
        if base is not None and change.failed:
            start_slots = self.translate_slots(base.select_repair_start(fleet.live_counts))
        secondary_slots = self._slots
        if previous is not None and previous.secondary_slots is not None:
            secondary_slots = self.translate_slots(previous.secondary_slots)
        self._ranks = compute_ranks(specification, self.graphs)
        self.standby_epoch = pair = StandbyEpochPlanner(
            self.problem, specification, fleet, self._ranks, np.stack([self._slots, secondary_slots])
        )
        start_slots = np.where(pair.is_paired, pair.start_slots[PRIMARY], start_slots)
        # An operator stays with its first replica that can still run. Any other worker would restart its state.
        holders = unassigned
        for slots in self.replicas.slots[::-1]:
            holders = np.where(self._find_runnable(slots), slots, holders)
        if self.problem.resources is not None and (change.failed or change.cause is CauseKind.ADJUSTMENT):
            holders = np.where(specification.is_aggregate, holders, self._find_fitting_holders())
        is_running = pair.is_paired & self._find_runnable(start_slots) & (change.cause is not CauseKind.ADJUSTMENT)
        holders = np.where(is_running & pair.is_swapped, start_slots, holders)
        self._is_pinned = (holders != UNASSIGNED) & (
            ~specification.is_aggregate | (holders != self._slots) | is_running
        )
        self._was_shed = self.replicas.incarnations[PRIMARY] == 0
        self._is_pinned &= ~self._was_shed  # its standby sends the state to whichever worker restores it
        self._start_slots = np.where(self._is_pinned, holders, start_slots)

        self.planned = self.find_clusters(self._slots)
        if previous is not None and previous.planned_clusters is not None:
            self.planned = self._translate_clusters(previous, previous.planned_clusters)
        # An operator that a planned change left shed has no cluster to return to, so the next join must place it.
        self.keeps_plan = bool(change.failed or (change.joined and (self.planned != UNASSIGNED).all()))
        self.complete_clusters = self.find_clusters(self._slots)  # see `Epoch`; incomplete if none is known
        if previous is not None and previous.complete_clusters is not None:
            self.complete_clusters = self._translate_clusters(previous, previous.complete_clusters)

    def rebase(self, base: State) -> None:
        self.replicas = read_replicas(base.epoch, self._fleet, self._mapping, self._is_same_kind)

    def translate_slots(self, previous_slots: IndexArray) -> IntArray:
        return translate_indices(translate_indices(self._mapping, previous_slots), self._fleet.slot_mapping)

    def find_clusters(self, slots: IntArray) -> IntArray:
        return translate_indices(slots, self._fleet.slot_clusters)

    def require_complete_placement(self, clusters: IntArray) -> None:
        """Raise `PlacementRefusedError` if new definitions would keep an operator of `clusters` shed for good."""
        if self._base is None or (clusters != UNASSIGNED).all():
            return
        before, after = self._base.specification, self._specification
        if before.inventory == after.inventory and after.pipelines.items() <= before.pipelines.items():
            return
        try:
            self.complete_clusters = planner.find_complete_placement(self.problem, self.complete_clusters)
        except PlacementRefusedError as error:
            raise PlacementRefusedError(f"{error}\n  This counts every machine, also those that are down.") from None

    def repair_slots(self) -> IntArray:
        start = self.find_clusters(self._start_slots)
        if self._settings.repair or not self.keeps_plan:
            return self._repair_clusters(np.where(start == UNASSIGNED, self.planned, start))
        is_planned_up = self.problem.find_runnable(self.planned, self._capacities)
        clusters = np.where(self._is_pinned & ~is_planned_up, start, self.planned)
        return self.assign_slots(_limit_loads(clusters, self.problem.demands, self._capacities))

    def adapt_slots(self, clusters: IntArray) -> IntArray | None:
        """Fit `clusters` to the live capacities, or return None if that would shed a running or new operator."""
        is_displaced = self._is_pinned & ~self.problem.find_runnable(clusters, self._capacities)
        is_displaced |= (
            self._is_pinned & (self._start_slots != self._slots) & (clusters == self.find_clusters(self._slots))
        )
        slots = self._repair_clusters(np.where(is_displaced, self.find_clusters(self._start_slots), clusters))
        return None if (self._required & (slots == UNASSIGNED)).any() else slots

    def cancel_moves(self, slots: IntArray, operators: list[int]) -> IntArray | None:
        """Adapt `slots` so that each of `operators` stays with one of its replicas."""
        slots = slots.copy()
        slots[operators] = self._start_slots[operators]
        return self.adapt_slots(self.find_clusters(slots))

    def solve_slots(self) -> tuple[planner.Solution, IntArray]:
        previous = self.find_clusters(np.where(self.standby_epoch.is_paired, self._start_slots, self._slots))
        plan_placement = partial(
            planner.plan,
            capacities=self._capacities,
            solver=self._settings.solver,
            time_limit=self._compute_time_limit(),
            thread_count=self._settings.solver_thread_count,
            previous=previous if (previous != UNASSIGNED).any() else None,
            required=self._required,
        )
        try:
            solution = plan_placement(self._configure_search(self._fixed_clusters))
        except PlacementRefusedError:
            if (self._fixed_clusters == UNASSIGNED).all():
                raise
            solution = plan_placement(self._configure_search(np.full_like(previous, UNASSIGNED)))
        slots = self.assign_slots(self._reserve_headroom(solution.clusters, previous))
        if solution.machines is not None and ((slots == UNASSIGNED) & (solution.machines != UNASSIGNED)).any():
            slots = self._fleet.find_slots(solution.machines)
        return replace(solution, clusters=self.find_clusters(slots)), slots

    def rebalance_slots(
        self, previous: IntArray, seed: int, stop: NDArray[np.uint8]
    ) -> tuple[planner.Solution, IntArray] | None:
        """Return one step from the clusters `previous`. Only the solver `auto` does more than restore operators."""
        if self._settings.solver != "auto":
            clusters = self.find_clusters(slots := self.repair_slots())
            restored = planner.Solution(clusters, compute_expected_loss(self.problem, clusters), None, 0.0)
            return None if np.array_equal(clusters, previous) else (restored, slots)
        if (self.standby_epoch.is_paired & (previous != UNASSIGNED)).all():
            return None
        solution = planner.rebalance(
            self._configure_search(self._fixed_clusters),
            previous,
            self._subtract_standbys(previous, self._warm_standbys),
            time_limit=self._compute_time_limit(),
            seed=seed,
            thread_count=self._settings.solver_thread_count,
            stop=stop,
        )
        if solution is None:
            return None
        slots = self.assign_slots(self._reserve_headroom(solution.clusters, previous))
        clusters = self.find_clusters(slots)
        if self.problem.resources is not None and not self._preserves_gain(previous, solution, clusters):
            return None
        return replace(solution, clusters=clusters), slots

    def protect_slots(
        self, slots: IntArray, seed: int, stop: NDArray[np.uint8]
    ) -> tuple[planner.Solution, IntArray] | None:
        """Plan the standby epoch together with the primaries `slots`. Return None if no better pair is found."""
        pair, start_time = self.standby_epoch, time.perf_counter()
        if (found := self._search_pair(slots, seed, stop)) is None:
            return None
        clusters, new_slots = found
        if new_slots is None:
            new_slots = self.assign_slots(clusters)
        pair.request_standbys(new_slots, self.replicas.slots)
        loss, seconds = compute_expected_loss(self.problem, clusters), time.perf_counter() - start_time
        return planner.Solution(clusters, loss, None, seconds, copy_clusters=pair.copy_clusters), new_slots

    def extend_copies(self, seed: int, stop: NDArray[np.uint8]) -> Allocation | None:
        """Return the running primaries with the copies of one step of `StepSearch`, or None if none is worthwhile.

        The copy of an operator with a state is its warm standby, which stays. The gain is checked on the allocation,
        which may lack some copies, so that a sequence of steps ends.
        """
        assert self._base is not None
        self.standby_epoch.adopt_state_copies(self.find_clusters(self.replicas.slots[STANDBY]), self.replicas.is_warm)
        if self._search_pair(self._slots, seed, stop, ~self._specification.is_aggregate) is None:
            return None
        allocation = self.assign_replicas(self._slots)
        if allocation.secondary_slots is None or not np.array_equal(allocation.slots[PRIMARY], self._slots):
            return None
        pair = self.find_clusters(np.stack([self._slots, allocation.secondary_slots]))
        return allocation if is_protection_better(self.problem, self._base.pair, pair) else None

    def assign_slots(self, clusters: IntArray) -> IntArray:
        """Give each operator a worker of its cluster. One that fits no machine there may get another, or none."""
        preferred, is_pinned = self._find_preferred_slots(clusters)
        if self.problem.resources is None:
            return self._fleet.assign_slots(clusters, self._specification.units, preferred, self._ranks, is_pinned)
        packing = Packing(self.problem, self._capacities, clusters, self._fleet.find_machines(preferred), is_pinned)
        packing.insert_all(clusters != UNASSIGNED, EJECTION_WORK_LIMIT)
        return self._fleet.find_slots(packing.machines)

    def assign_replicas(
        self, slots: IntArray, learners: IntArray | None = None, handover: Handover | None = None
    ) -> Allocation:
        """Allocate the standbys, the learners and the standby epoch's copies to what the primaries `slots` leave.

        A repair or a join moves no replica, and a repair adds standbys only if few are missing. An adjustment follows.
        """
        demands, change, is_aggregate = self.demands, self._change, self._specification.is_aggregate
        adds_standbys = learners is None
        keeps_replicas = bool(change.joined or change.failed) or not adds_standbys
        if learners is None:
            is_request = not isinstance(change.cause, CauseKind)  # another one may be waiting for these learners
            learners = np.where(keeps_replicas or is_request, self.replicas.slots[LEARNER], UNASSIGNED)
        units, is_urgent = self._specification.units, bool(change.failed)
        free_capacity = StandbyPlanner(self.problem, self._fleet, demands, slots, units, is_aggregate, is_urgent)
        standbys = preferred = self._select_kept_standbys(slots, keeps_replicas, excluded_slots=slots)
        if (requested := self.standby_epoch.state_slots).max(initial=UNASSIGNED) != UNASSIGNED:
            is_safe = self._count_shared_risks(slots, requested) <= self._count_shared_risks(slots, standbys)
            is_requested = self._find_runnable(requested) & (requested != slots) & (is_safe | (standbys == UNASSIGNED))
            standbys = np.where(is_requested, requested, standbys)
        if handover is not None:
            standbys = np.where(
                self._find_runnable(handover.added_standby_slots), handover.added_standby_slots, standbys
            )
        standbys = free_capacity.reserve_slots(standbys, demands.cold)
        if change.failed:  # a worker that the repair has vacated may be too full even for the state
            others = self._select_kept_standbys(slots, keeps_replicas, excluded_slots=preferred)
            others = free_capacity.reserve_slots(np.where(standbys == UNASSIGNED, others, UNASSIGNED), demands.cold)
            standbys = np.where(standbys == UNASSIGNED, others, standbys)
        # A handover's learners follow the `allowed` lists of the change that it prepares.
        is_usable = (
            (self._find_runnable(learners) | (handover is not None)) & (learners != standbys) & (slots != UNASSIGNED)
        )
        learners = free_capacity.reserve_slots(np.where(is_usable, learners, UNASSIGNED), demands.learner)
        if change.failed:
            adds_standbys = int(np.sum(~is_aggregate & (standbys == UNASSIGNED))) <= MAX_STANDBYS_IN_REPAIR
        was_warm = np.where(standbys == self.replicas.slots[STANDBY], self.replicas.is_warm, standbys != UNASSIGNED)
        priorities = np.where(was_warm, WARM_STANDBY_PREFERENCE, float(adds_standbys))
        if handover is not None:
            priorities[handover.is_promoted] = 1e9
        if adds_standbys and not is_aggregate.all():
            priorities *= self._measurements.compute_start_seconds(self._specification)
            chosen = self._choose_standbys(free_capacity, slots, standbys, priorities)
            standbys = free_capacity.replace_standbys(standbys, chosen)
        # The standbys that a pipeline's standby epoch does not run get only the capacity that its copies leave.
        pair, is_copied = self.standby_epoch, self.standby_epoch.find_state_copies(slots)
        is_deferred = pair.find_planned() & ~is_copied & (True if handover is None else ~handover.is_promoted)
        has_memory, is_warm = free_capacity.warm_standbys(standbys, priorities * ~is_deferred)
        if handover is not None:  # a standby whose cluster has room only after the change loads as the learner
            is_learner = handover.is_promoted & has_memory & ~is_warm
            learners, standbys = np.where(is_learner, standbys, learners), np.where(is_learner, UNASSIGNED, standbys)
        if change.cause is not CauseKind.FAILURE:  # the former holder of a shed state is running, and offers it
            standbys = free_capacity.add_state_holders(standbys, self.replicas.starts.max(axis=0) > 0)
        secondary_slots = None
        if pair.find_planned().any():
            state_slots = np.where(is_warm & is_copied, standbys, UNASSIGNED)
            state_slots = free_capacity.reserve_slots(state_slots, demands.primary - demands.warm)
            free = free_capacity.free_units, free_capacity.free_resources
            slots, secondary_slots = pair.assign_copies(slots, state_slots, *free)
            if (priorities * is_deferred).any():
                free_capacity.subtract_copies(pair.find_aggregate_copies(slots, secondary_slots))
                is_warm |= free_capacity.warm_standbys(standbys, priorities * is_deferred)[1]
        learners = np.where(learners == standbys, UNASSIGNED, learners)
        return Allocation(np.array([slots, standbys, learners]), is_warm, secondary_slots)

    def _search_pair(
        self, slots: IntArray, seed: int, stop: NDArray[np.uint8], is_fixed: BoolArray | None = None
    ) -> tuple[IntArray, IntArray | None] | None:
        """See `StandbyEpochPlanner.search_pair` and `improve_pair`."""
        if not (is_eligible := self._specification.allows_standby_epoch).any():
            return None
        clusters = self.find_clusters(slots)
        capacities = self._subtract_standbys(clusters, np.where(is_eligible, UNASSIGNED, self._warm_standbys))
        time_limit = self._settings.solve_time_limit_s * np.clip(len(slots) / PAIR_OPERATORS_PER_TIME_LIMIT, 1, 4)
        search = partial(
            improve_pair,
            time_limit=float(time_limit),
            seed=seed,
            stop=stop,
            gateways=list_planned_shards(self._base, self._specification, self._settings) if self._base else (),
            deadlines=create_deadlines(self._specification, self.graphs, self._measurements.round_trip),
            is_fixed=is_fixed,
        )
        return self.standby_epoch.search_pair(slots, capacities, self._compute_move_weights(), search)

    def _subtract_standbys(self, clusters: IntArray, warm_standbys: IntArray) -> IntArray:
        """Return the live capacities less `warm_standbys`, unless the primaries `clusters` need that capacity."""
        capacities = subtract_standbys(self.problem, clusters, self._capacities, warm_standbys)
        is_needed = (clusters == UNASSIGNED).any() or (self.problem.compute_loads(clusters) > capacities).any()
        return self._capacities if is_needed else capacities

    def _follow_measurements(self) -> None:
        problem, capacities = self.problem, self.problem.machine_capacities
        limits = np.array([capacities[mask].max(0, initial=0) for mask in problem.allowed_masks])
        limits = limits[problem.allowed_classes]
        demands = self._measurements.adjust_demands(self._specification, self.demands, limits)
        if demands.is_significant(self.demands, self.replicas, capacities[self._fleet.slot_clusters]):
            # An overloaded machine measures its operators at different times, and each further round waits for loading.
            if (demands.primary > SURGE_FACTOR * self.demands.primary).any():
                demands = self._measurements.adjust_demands(self._specification, demands, limits, surge_count=1)
            self.demands = demands
            self.problem = self._specification.build_problem(demands.primary, problem.machine_counts)

    def _find_fitting_holders(self) -> IntArray:
        """Return the worker of each operator's first replica that can hold its demands as the primary."""
        free = self.problem.machine_capacities[self._fleet.slot_clusters]
        holders: IntArray = np.full_like(self._slots, UNASSIGNED)
        for slots in self.replicas.slots:
            is_candidate = (holders == UNASSIGNED) & self._find_runnable(slots) & ~self._specification.is_aggregate
            candidates = np.where(is_candidate, slots, UNASSIGNED)
            holders = np.maximum(
                holders, reserve_capacity(candidates, self.demands.primary, free, self.problem.densities)
            )
        return holders

    def _select_kept_standbys(self, slots: IntArray, keeps_learners: bool, excluded_slots: IntArray) -> IntArray:
        """Return the worker that holds each operator's state and shares the fewest domains with its slot in `slots`.

        Domains with failed workers count first: the rest of one may be dead too, and a moved primary has no state yet.
        For that reason, a shed operator keeps its oldest replica, or of equally old ones its primary.
        """
        kept, least_counts = np.full_like(slots, UNASSIGNED), np.full(len(slots), np.inf)
        penalties = (1 + self.problem.cluster_risks.shape[1]) * self._count_failing_risks()
        for role in (STANDBY, PRIMARY) if keeps_learners else (STANDBY, PRIMARY, LEARNER):
            holders = self.replicas.slots[role]
            is_usable = self._find_runnable(holders) & (holders != slots) & ~self._specification.is_aggregate
            is_usable &= holders != excluded_slots
            counts = np.full(len(slots), np.inf)
            counts[is_usable] = self._count_shared_risks(slots[is_usable], holders[is_usable])
            is_shed, starts = is_usable & (slots == UNASSIGNED), self.replicas.starts
            counts[is_shed] = ((starts[STANDBY] < starts[PRIMARY]) != (role == STANDBY))[is_shed]
            counts += penalties[self.find_clusters(holders)]
            kept, least_counts = np.where(counts < least_counts, holders, kept), np.minimum(counts, least_counts)
        return kept

    def _count_failing_risks(self) -> IntArray:
        """Return, for each cluster, how many of its risks contain a worker that this change removes."""
        risks, clusters = self.problem.cluster_risks, NO_INDICES
        if self._base is not None and self._change.failed:
            epoch = self._base.epoch
            clusters = epoch.find_clusters(np.flatnonzero(np.isin(epoch.incarnations, list(self._change.failed))))
        counts: IntArray = (np.isin(risks, risks[clusters]) & (risks != self.problem.padding_risk)).sum(axis=1)
        return counts

    def _choose_standbys(
        self, free_capacity: StandbyPlanner, slots: IntArray, kept: IntArray, start_seconds: FloatArray
    ) -> IntArray:
        """Add the missing standbys, and move those that a better worker can take.

        A standby moves through the operator's learner. Where the primary needs that, or the standby is warm and its
        pipeline has a standby epoch, only a standby that would fail with the primary is replaced.
        """
        needs_learner = (slots != self._slots) & (slots != self.replicas.slots[STANDBY]) & (slots != UNASSIGNED)
        is_movable = np.zeros(len(slots), np.bool_)
        if not (self._change.failed or self._change.joined):
            is_bound = needs_learner | (self.standby_epoch.find_planned() & self.replicas.is_warm)
            is_movable = (~is_bound | (self._count_shared_risks(slots, kept) > 0)) & ~self._was_shed
        return free_capacity.choose_standbys(kept, start_seconds, is_movable)

    def _count_shared_risks(self, slots: IntArray, other_slots: IntArray) -> IntArray:
        return count_shared_risks(self.problem, self.find_clusters(slots), self.find_clusters(other_slots))

    def _translate_clusters(self, previous: Epoch, clusters: IndexArray) -> IntArray:
        indices = {name: index for index, name in enumerate(self._fleet.cluster_names)}
        mapping = np.array([indices.get(name, UNASSIGNED) for name in previous.cluster_names])
        return translate_indices(translate_indices(self._mapping, clusters), mapping)

    @cached_property
    def _warm_standbys(self) -> IntArray:
        """The clusters whose `units` a repair or rebalance leaves to each standby. Machine resources have headroom."""
        slots = self.replicas.slots[STANDBY]
        is_kept = self.replicas.is_warm & self._find_runnable(slots) & ~self._specification.is_aggregate
        return self.find_clusters(np.where(is_kept & (self.problem.resources is None), slots, UNASSIGNED))

    @cached_property
    def _required(self) -> BoolArray:
        if self._base is None:
            return np.ones(len(self._slots), np.bool_)
        return find_required_operators(self._base, self._specification)

    def _repair_clusters(self, start: IntArray) -> IntArray:
        """Return the slots of a repair of `start`, or of `complete_clusters` if only that sheds nothing."""
        return select_repair(self.problem, start, self.complete_clusters, self._capacities, self._repair_from)

    def _repair_from(self, start: IntArray) -> IntArray:
        """Return the slots of a repair of `start`. It moves a pinned operator only to avoid shedding."""
        preferred, is_pinned = self._find_preferred_slots(start)
        if self.problem.resources is not None:
            machines = self._fleet.find_machines(preferred)
            repair_around = partial(repair_machines, self.problem, start, self._capacities, machines)
            repairs = [repair_around(is_pinned).machines]
            if (is_movable := self.standby_epoch.is_paired & self._specification.is_aggregate).any():
                if (repairs[0] == UNASSIGNED).any():
                    repairs.append(repair_around(is_pinned & ~is_movable).machines)
                repairs.sort(key=lambda item: -round(compute_live_value(self.problem, item != UNASSIGNED), 12))
            return self._fleet.find_slots(repairs[0])
        standbys = self._warm_standbys
        if not (self._change.failed or self._change.joined):  # a planned move may make the former primary the standby
            slots = np.where(is_pinned, preferred, translate_indices(start, self._fleet.slot_offsets[:-1]))
            kept = self.find_clusters(self._select_kept_standbys(slots, False, excluded_slots=slots))
            standbys = np.where((standbys != UNASSIGNED) & (slots != self._slots), kept, standbys)
        pair = self.standby_epoch  # all copies upstream of an upper one depend on it
        standbys = np.where(pair.is_paired, np.where(self.problem.is_leaf, UNASSIGNED, pair.copy_clusters), standbys)
        return self.assign_slots(repair_pinned(self.problem, start, self._capacities, is_pinned, standbys))

    def _find_preferred_slots(self, clusters: IntArray) -> tuple[IntArray, BoolArray]:
        """Return the slot that each operator should keep in its cluster, and whether a replica pins it there."""
        preferred, is_pinned = self._start_slots, np.zeros(len(clusters), np.bool_)
        for slots in (*self.replicas.slots[::-1], *self.standby_epoch.start_slots[::-1]):
            is_held = self._is_pinned & self._find_runnable(slots) & (self.find_clusters(slots) == clusters)
            preferred, is_pinned = np.where(is_held, slots, preferred), is_pinned | is_held
        return preferred, is_pinned

    def _find_runnable(self, slots: IntArray) -> BoolArray:
        return self._fleet.schedulable[slots] & self.problem.find_runnable(self.find_clusters(slots), self._capacities)

    def _preserves_gain(self, previous: IntArray, solution: planner.Solution, packed: IntArray) -> bool:
        """Return whether `packed` keeps enough of the gain of `solution`, whose search did not know the machines."""
        if ((packed == UNASSIGNED) & (previous != UNASSIGNED)).any():
            return False
        if ((packed != previous) & (packed == self._fixed_clusters)).any():  # which lowers the LCS instead
            return True
        if self.problem.target_coverages.any():  # the expected loss may rise, so compare the value that moves
            moved, undone = (
                self.problem.flows.importances @ (solution.clusters != item) for item in (previous, packed)
            )
            return bool(2 * undone < moved)
        before, after = (compute_expected_loss(self.problem, clusters) for clusters in (previous, packed))
        return after < before - min(max(before - solution.expected_loss, 0) / 2, SUFFICIENT_GAIN * before)

    def _compute_time_limit(self) -> float:
        return self._settings.solve_time_limit_s * (TARGET_TIME_FACTOR if self.problem.target_coverages.any() else 1)

    def _compute_move_weights(self) -> FloatArray:
        weights = PROCESS_MOVE_WEIGHT + self._measurements.compute_start_seconds(self._specification)
        return np.where(self._specification.is_aggregate, 1.0, weights)

    def _configure_search(self, pinned_clusters: IntArray) -> Problem:
        return self.problem.pin_operators(pinned_clusters).replace_move_weights(self._compute_move_weights())

    @cached_property
    def _cold_operators(self) -> IntArray:
        if not (self._settings.repair and self._settings.solver == "auto"):
            return NO_INDICES
        start_seconds = self._measurements.compute_start_seconds(self._specification)
        return select_cold_operators(self.problem, self.demands, self._fleet.live_counts, start_seconds)

    @cached_property
    def _fixed_clusters(self) -> IntArray:
        """The clusters that the search must keep: of `State.is_settled`, of the cold operators, and of pairs."""
        is_running = self._is_same_kind & self._find_runnable(self._slots) & ~self._specification.is_aggregate
        running = np.where(is_running, self.find_clusters(self._slots), UNASSIGNED)
        is_settled = np.append(self._base.is_settled if self._base else False, False)[self._mapping]
        clusters = np.where(is_settled, running, UNASSIGNED)
        if len(cold := self._cold_operators):
            clusters = running.copy()  # the learner of any other move would take a warm standby's memory
            machines = self._fleet.find_machines(self._slots)
            clusters[cold] = place_cold_operators(self.problem, self._capacities, cold, running, machines)
        is_paired = self.standby_epoch.is_paired & self._find_runnable(self._start_slots)
        return np.where(is_paired, self.find_clusters(self._start_slots), clusters)

    def _reserve_headroom(self, clusters: IntArray, previous: IntArray) -> IntArray:
        kept = np.where(self._fixed_clusters == UNASSIGNED, previous, self._fixed_clusters)
        has_standby = ~self._specification.is_aggregate & self._settings.repair
        return reserve_headroom(self.problem, clusters, kept, self._capacities, has_standby)


def _limit_loads(clusters: IntArray, demands: IntArray, capacities: IntArray) -> IntArray:
    """Unassign the last operators of each cluster that is over its capacity."""
    clusters = clusters.copy()
    loads = np.bincount(clusters + 1, demands, len(capacities) + 1)[1:]
    for cluster in (loads > capacities).nonzero()[0]:
        operators = (clusters == cluster).nonzero()[0]
        clusters[operators[demands[operators].cumsum() > capacities[cluster]]] = UNASSIGNED
    return clusters
