"""One simulated annealing run. Capacities are priced at first, and become hard constraints at the end."""

import itertools
import math
import time
from dataclasses import dataclass, replace

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.forest import Forest, build_forest
from ridethrough.solver.jit import WordArray, create_random_state
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.packing.machines import fit_placement
from ridethrough.solver.packing.overloads import apply_ejection_chains
from ridethrough.solver.problem import SHED, Problem, count_moves
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.cooling import CLOSING_START, LOAD, Phase
from ridethrough.solver.search.exposure import create_empty_state, load_exposures
from ridethrough.solver.search.goal import ShortfallGoal
from ridethrough.solver.search.move_cache import create_move_cache
from ridethrough.solver.search.moves import MEMBER, MOVE_COUNT, NODE_STATE, STORED_MOVES, SWEEPS, State, run_moves
from ridethrough.solver.search.neighborhood import Neighborhood, build_neighborhood

_SWEEPS_PER_SAMPLE = 200  # work between two samples of the forest, in multiples of its size
_WORK_PER_SECOND = 1e8
_NODES_PER_OPERATOR = 8  # above this, the forest is sampled
_HARD_PENALTY = 1e3  # an overload of one unit costs more than any loss


@dataclass(frozen=True)
class Schedule:
    temperature: float  # initial, in units of the mean loss per operator
    penalty: float  # initial relative price increase for an overload of 100%
    price_floor: float  # added to each price to scale its penalty, in units of the mean loss per demand
    hard_share: float  # of the budget, for the last phase, in which capacities are hard constraints
    hard_temperature: float  # initial temperature of that phase
    price_step: float = 0.25  # share of the penalty's gradient that each sweep adds to the prices
    scoring_cost_limit: float = math.inf  # an operator with a higher scoring cost is visited proportionally less often
    exchange_count: int = 1000  # limit on the work per operator that removes the last overloads
    loss_allowance: float = 0.0  # with a `ShortfallGoal`: the share of its loss limit that later runs will remove


@dataclass(frozen=True, eq=False)
class Instance:
    """What the threads of one search share."""

    problem: Problem
    capacities: IntArray
    is_selected: BoolArray
    forest: Forest
    tables: Neighborhood
    loss_scale: float
    move_cost: float
    move_limit: int  # enforced only with hard capacities: priced ones need further moves to remove their overloads
    move_target: float = 0.0  # see `Phase.move_target`; every selected operator must then have a home
    goal: ShortfallGoal | None = None

    def compute_move_cost(self, clusters: IntArray) -> float:
        return self.move_cost * count_moves(self.tables.operators["home"], clusters)

    def compute_score(self, clusters: IntArray) -> float:
        return compute_expected_loss(self.problem, clusters) + self.compute_move_cost(clusters)


def _compute_node_budget(problem: Problem) -> int:
    return _NODES_PER_OPERATOR * max(problem.operator_count, 500)


def build_instance(
    problem: Problem,
    capacities: IntArray,
    is_selected: BoolArray,
    *,
    homes: IntArray,
    loss_scale: float,
    move_cost: float,
    move_limit: int,
    is_visited: BoolArray,
    is_cluster_active: BoolArray | None = None,
) -> Instance:
    """Prepare a search over the selected operators. `loss_scale` is about their expected loss.

    At most `move_limit` operators may leave their cluster in `homes`. Each costs `move_cost` times the mean loss per
    operator. With `is_cluster_active`, annealing moves only the visited operators, and only to those clusters.
    """
    forest = build_forest(problem, is_selected, _compute_node_budget(problem), create_random_state(0))
    active_capacities, is_movable = capacities, is_selected
    if is_cluster_active is not None:
        active_capacities, is_movable = capacities * is_cluster_active, is_visited
    tables = build_neighborhood(problem, active_capacities, is_selected, is_movable, is_visited, forest, homes)
    move_cost *= loss_scale / problem.operator_count
    return Instance(problem, capacities, is_selected, forest, tables, loss_scale, move_cost, move_limit)


def _pad_array(values: np.ndarray) -> np.ndarray:
    """Return a copy that shares no cache line with another thread's arrays."""
    return np.pad(values, 16)[16:-16]


class Annealer:
    """The mutable state of one thread."""

    def __init__(self, instance: Instance, random_state: WordArray) -> None:
        self._instance = instance
        self._random_state = _pad_array(random_state)
        self._counters = _pad_array(np.zeros(5, np.int64))
        self._cache = create_move_cache(len(instance.tables.peers), int(instance.is_selected.argmax()))
        self._limits = instance.capacities
        if (resources := instance.problem.resources) is not None:
            self._limits = np.append(self._limits, resources.estimate_packable_capacities(instance.capacities).T)
        self._loads = np.zeros(len(self._limits), LOAD)
        self._loads["hazard"][: len(instance.capacities)] = instance.problem.cluster_hazards
        self._clusters = np.zeros(instance.problem.operator_count, np.uint32)
        self._prices: FloatArray = np.zeros(instance.problem.cluster_count)  # of the last run
        self._load_forest(instance.forest)
        self._exposures = create_empty_state(instance.forest) if instance.goal is None else instance.goal.create_state()

    def _load_forest(self, forest: Forest) -> None:
        count, row_count = len(self._clusters), int(forest.nodes["row"].max(initial=0)) + 1
        word_count = len(self._instance.problem.risk_survivals) // 64 + 1
        self._forest = forest
        self._state = State(
            clusters=self._clusters,
            loads=self._loads,
            nodes=np.zeros(len(forest.nodes), NODE_STATE),
            row_survivals=np.ones((2, row_count)),
            row_masks=np.zeros((2, row_count, word_count), np.uint64),
            members=np.empty(count, MEMBER),
            heads=np.empty(count, np.uint32),
            member_stamps=np.zeros(count, np.int64),
            cache=self._cache,
            counters=self._counters,
            random_state=self._random_state,
        )

    def _load_placement(self, clusters: IntArray) -> None:
        homes = self._instance.tables.operators["home"]
        self._counters[MOVE_COUNT] = count_moves(homes, clusters)
        self._clusters[:] = np.maximum(clusters, 0)
        problem = self._instance.problem
        loads = np.append(problem.compute_loads(clusters), problem.compute_column_loads(clusters).T)
        self._loads["excess"] = loads - self._limits

    def concede_risks(self, is_conceded: BoolArray) -> None:
        """Let the following runs expose any value to these risks of the goal, and at most the slack to the others."""
        self._exposures.risks["is_conceded"] = is_conceded

    def _get_placement(self) -> IntArray:
        return np.where(self._instance.is_selected, self._clusters.astype(np.int64), SHED)

    def _run_phase(self, schedule: Schedule, start: float, end: float, budget: Budget) -> None:
        instance = self._instance
        phase = Phase(
            start_progress=start,
            end_progress=end,
            seconds=budget.get_remaining_seconds(),
            work=float(budget.work),
            temperature=schedule.temperature,
            temperature_unit=instance.loss_scale / instance.problem.operator_count,
            penalty=schedule.penalty,
            price_floor=schedule.price_floor * instance.loss_scale / instance.problem.total_demand,
            price_step=schedule.price_step,
            move_cost=instance.move_cost,
            move_limit=instance.problem.operator_count if schedule.penalty else instance.move_limit,
            move_target=instance.move_target,
            mean_demand=instance.problem.total_demand / instance.problem.operator_count,
            scoring_cost_limit=schedule.scoring_cost_limit,
            loss_allowance=schedule.loss_allowance,
            stop=budget.stop,
            timespec=np.zeros(2, np.int64),
        )
        self._run_kernel(phase)

    def _run_kernel(self, phase: Phase) -> None:
        instance = self._instance
        if instance.goal:
            self._exposures.control["loss"] = compute_expected_loss(instance.problem, self._get_placement())
            load_exposures(self._exposures, instance.tables.cluster_risks, self._clusters)
        run_moves(self._forest, instance.tables, self._state, self._exposures, phase)

    def _count_samples(self, work: float) -> int:
        """Return the number of forests among which a run divides `work`."""
        sample_work = _SWEEPS_PER_SAMPLE * _compute_node_budget(self._instance.problem)
        return 1 + min(1000, int(work / sample_work)) if self._forest.is_sampled else 1

    def _start_run(self, clusters: IntArray, prices: FloatArray) -> None:
        self._load_placement(clusters)
        self._counters[[STORED_MOVES, SWEEPS]] = 0
        self._loads["price"] = np.pad(prices, (0, len(self._limits) - len(prices)))
        self._loads["penalty_scale"] = 1 / np.clip(self._limits, 1, self._instance.problem.total_demand)
        self._loads["boost"], self._loads["tolerance"] = 1.0, 0.1 * self._limits

    def _get_prices(self) -> FloatArray:
        prices: FloatArray = self._loads["price"].reshape(-1, self._instance.problem.cluster_count).sum(axis=0)
        return prices

    def converge_prices(self, clusters: IntArray, prices: FloatArray, schedule: Schedule, budget: Budget) -> FloatArray:
        """Return the mean prices over the second half of a run that keeps its penalty low. `budget` limits work."""
        self._start_run(clusters, prices)
        samples = []
        for start, end in itertools.pairwise(np.linspace(0.0, 0.5, 21).tolist()):
            self._run_phase(schedule, start, end, replace(budget, work=budget.work / 20))
            samples.append(self._get_prices())
        means: FloatArray = np.mean(samples[10:], axis=0)
        return means

    def run(
        self, clusters: IntArray, prices: FloatArray, schedule: Schedule, budget: Budget
    ) -> tuple[IntArray, FloatArray] | None:
        """Anneal from `clusters`, which may be overloaded. Return a valid placement and its prices, or None."""
        instance, problem, capacities = self._instance, self._instance.problem, self._instance.capacities
        start_time, duration = time.perf_counter(), budget.get_remaining_seconds()
        self._start_run(clusters, prices)
        sample_count = self._count_samples(min(budget.work, _WORK_PER_SECOND * duration))
        share = 1.0 - schedule.hard_share
        for start, end in itertools.pairwise([*np.linspace(0.0, CLOSING_START, sample_count + 1).tolist(), 1.0]):
            if 0.0 < start < CLOSING_START and not budget.is_exhausted():
                # A new sample prevents overfitting, and a larger one reduces the noise as the temperature falls.
                node_budget = int(_compute_node_budget(problem) * 2**start)
                self._load_forest(build_forest(problem, instance.is_selected, node_budget, self._random_state))
            self._prices = self._get_prices()  # the closing phase distorts them
            deadline, work = start_time + share * end * duration, share * (end - start) * budget.work
            self._run_phase(schedule, start, end, Budget(deadline, budget.stop, work))

        clusters = self._get_placement()
        if problem.resources is None:  # the overloads are small, so any operator's demand suffices
            apply_ejection_chains(problem, clusters, capacities, np.argsort(problem.flows.importances))
        work_limit = schedule.exchange_count * (problem.operator_count + 100)
        if budget.stop[0] or not fit_placement(problem, clusters, capacities, work_limit):
            return None
        budget = replace(budget, work=schedule.hard_share * budget.work)
        return self.polish(clusters, budget, schedule.hard_temperature, schedule.loss_allowance), self._prices

    def polish(
        self, clusters: IntArray, budget: Budget, temperature: float = 0.0, loss_allowance: float = 0.0
    ) -> IntArray:
        """Cool from `temperature` to 0 with hard capacities, starting at the valid placement `clusters`."""
        self._load_placement(clusters)
        self._loads["price"], self._loads["penalty"] = 0.0, _HARD_PENALTY
        schedule = Schedule(
            temperature,
            penalty=0.0,
            price_floor=0.0,
            hard_share=1.0,
            hard_temperature=temperature,
            loss_allowance=loss_allowance,
        )
        self._run_phase(schedule, 0.0, 1.0, budget)
        return self._get_placement()
