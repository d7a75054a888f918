"""One step toward a better placement, with a limit on the running operators that it moves.

The step is an annealing run with priced capacities, in which a Lagrange multiplier also prices each moved operator. So
the moves with the most gain each come first. The measurements behind the constants are in journal/solver-rebalance.md.
"""

import time
from collections import defaultdict
from dataclasses import replace
from typing import Any

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.construction import exchange_clusters
from ridethrough.solver.greedy import estimate_prices, find_root, rank_root_clusters
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, Problem, count_moves
from ridethrough.solver.search.annealing import Annealer, Schedule, build_instance
from ridethrough.solver.search.budget import Budget, map_threads
from ridethrough.solver.search.concessions import create_goal, reduce_shortfall, search_objective
from ridethrough.solver.search.flows.annealing import FlowAnnealer, FlowModel, prefers_flows
from ridethrough.solver.search.goal import ShortfallGoal, find_targeted_pipelines

STEP_MOVE_LIMIT = 1000  # running operators that one step may move

# In units of the mean loss per operator: the gain that justifies each move, and the further gain that justifies a step.
_MOVE_COST = 0.03
_STEP_COST = 10.0
_DESCENT_MARGIN = 60.0  # an annealed placement that is worse than its start by more is discarded

_MINIMUM_STEP_GAIN = 0.0007  # as a share of the loss; replaces `_STEP_COST` on the largest problems

_SCHEDULE = Schedule(
    temperature=0.06,
    penalty=0.5,
    price_floor=0.5,
    hard_share=0.03,
    hard_temperature=0.0,
    scoring_cost_limit=20.0,
    exchange_count=1500,
)
_FLOW_SCHEDULE = replace(_SCHEDULE, penalty=0.1, price_floor=0.1, price_step=0.6)
_UNLIMITED_SHARE = 0.7  # of the budget, with a `target_coverage`
_ANNEALING_SHARE = 0.88  # of the budget; a descent within the move limit gets the rest
_MOVE_TARGET_SHARE = 0.85  # of the move limit; removing the overloads and the descent need the rest
_FULL_MOVE_TARGET_SHARE = 0.5  # if a mean cluster has no room for a mean operator, each overload needs many swaps
_ACTIVE_OPERATOR_COUNT = 9000  # per second; a run over more has too few sweeps for its prices to converge
_ALWAYS_ACTIVE_CLUSTER_COUNT = 5  # those with the highest prices, for which the upper operators compete
_ROOT_RANK_PROBABILITY = 0.6  # of the geometric distribution over the ranked clusters for the root


def revert_moves(
    problem: Problem, homes: IntArray, clusters: IntArray, capacities: IntArray, move_limit: int
) -> IntArray:
    """Return a valid placement between the valid `homes` and `clusters` with at most `move_limit` moves.

    The least important operators return first. If one overloads its home, those that moved there return next.
    """
    moved = np.flatnonzero(clusters != homes)
    clusters, free, move_count = clusters.copy(), capacities - problem.compute_loads(clusters), len(moved)
    candidates = moved[np.argsort(-problem.flows.importances[moved], kind="stable")].tolist()
    arrivals = defaultdict(list)
    for operator in candidates:
        arrivals[clusters[operator]].append(operator)
    overloaded: list[int] = []
    while overloaded or move_count > move_limit:
        operator = (arrivals[overloaded[-1]] if overloaded else candidates).pop()
        if clusters[operator] != homes[operator]:
            free[clusters[operator]] += problem.demands[operator]
            free[homes[operator]] -= problem.demands[operator]
            clusters[operator], move_count = homes[operator], move_count - 1
            overloaded = [cluster for cluster in (*overloaded, homes[operator]) if free[cluster] < 0]
    return clusters


class _Step:
    """The searches from one valid placement. Holds no mutable state, so threads share it."""

    def __init__(
        self, problem: Problem, homes: IntArray, capacities: IntArray, budget: Budget, goal: ShortfallGoal | None = None
    ) -> None:
        self._goal = goal
        self._problem, self._homes, self._capacities, self._budget = problem, homes, capacities, budget
        self._is_selected = homes != SHED
        self._root = find_root(problem, self._is_selected)
        self._root_clusters = rank_root_clusters(problem, capacities, self._is_selected, self._root)
        self._initial_loss = compute_expected_loss(problem, homes)
        self._loss_scale = max(1e-12, self._initial_loss - (1.0 - compute_live_value(problem, self._is_selected)))
        self._loss_unit = self._loss_scale / problem.operator_count
        minimum_gain = max(1e-12, _STEP_COST * self._loss_unit, _MINIMUM_STEP_GAIN * self._loss_scale)
        self.score_limit = self._initial_loss - minimum_gain
        is_full = (capacities - problem.compute_loads(homes))[capacities > 0].mean() < problem.demands.mean()
        self._move_target = STEP_MOVE_LIMIT * (_FULL_MOVE_TARGET_SHARE if is_full else _MOVE_TARGET_SHARE)

    def _choose_clusters(self, clusters: IntArray, generator: np.random.Generator) -> tuple[BoolArray, FloatArray]:
        """Return a random set of clusters whose operators there is time to anneal, and estimated prices."""
        problem, capacities, root_cluster = self._problem, self._capacities, clusters[[self._root]]
        [prices] = estimate_prices(problem, capacities, self._is_selected, root_cluster)[1]
        operator_count = _ACTIVE_OPERATOR_COUNT * max(1.0, self._budget.get_remaining_seconds())
        order = generator.permutation(problem.cluster_count)
        counts = np.bincount(clusters[self._is_selected], minlength=problem.cluster_count)[order]
        is_active = np.zeros(problem.cluster_count, bool)
        is_active[order] = np.cumsum(counts) - counts < operator_count
        is_active[np.lexsort((-prices, capacities == 0))[:_ALWAYS_ACTIVE_CLUSTER_COUNT]] = True
        is_active[root_cluster] = is_active[self._homes[self._root]] = True
        is_movable = self._is_selected & is_active[clusters]
        if problem.is_leaf[is_movable].any():
            [prices] = estimate_prices(problem, capacities * is_active, is_movable, root_cluster)[1]
        return is_active, prices

    def _anneal(
        self, clusters: IntArray, generator: np.random.Generator, is_conceded: BoolArray | None = None
    ) -> IntArray:
        """Return a valid placement within `STEP_MOVE_LIMIT`. `clusters` may be overloaded."""
        budget = self._budget
        is_active, prices = self._choose_clusters(clusters, generator)
        instance = build_instance(
            self._problem,
            self._capacities,
            self._is_selected,
            homes=self._homes,
            loss_scale=self._loss_scale,
            move_cost=_MOVE_COST,
            move_limit=STEP_MOVE_LIMIT,
            is_visited=self._is_selected & is_active[clusters],
            is_cluster_active=is_active,
        )
        random_state = create_random_state(int(generator.integers(2**63)))
        instance = replace(instance, move_target=self._move_target, goal=self._goal)
        annealer, schedule = Annealer(instance, random_state), _SCHEDULE
        if self._goal is None and prefers_flows(self._problem, budget.get_remaining_seconds()):
            annealer, schedule = FlowAnnealer(instance, FlowModel(instance), random_state), _FLOW_SCHEDULE
        if is_conceded is not None:
            annealer.concede_risks(is_conceded)
        deadline = time.perf_counter() + _ANNEALING_SHARE * budget.get_remaining_seconds()
        result = annealer.run(clusters, prices, schedule, replace(budget, deadline=deadline))
        clusters = self._homes if result is None else result[0]
        clusters = revert_moves(self._problem, self._homes, clusters, self._capacities, STEP_MOVE_LIMIT)
        is_promising = (
            self._compute_score(clusters) < self._compute_score(self._homes) + _DESCENT_MARGIN * self._loss_unit
        )
        is_promising |= self._goal is not None  # the descent may still bring an exposure below the slack
        return annealer.polish(clusters if is_promising else self._homes, budget)

    def _compute_score(self, clusters: IntArray) -> float:
        """Return the objective plus the cost of the moves."""
        move_cost = _MOVE_COST * self._loss_unit * count_moves(self._homes, clusters)
        if self._goal is not None:
            return self._goal.compute_score(self._goal.assess_placement(clusters)) + move_cost
        return compute_expected_loss(self._problem, clusters) + move_cost

    def _relocate_output(self, generator: np.random.Generator) -> IntArray:
        """Return the homes with an output's cluster exchanged for a promising one, which annealing rarely does."""
        rank = (generator.geometric(_ROOT_RANK_PROBABILITY) - 1) % len(self._root_clusters)
        outputs = np.flatnonzero(self._problem.topology.is_output & self._is_selected)
        # This samples an output in proportion to its importance, and tolerates importances that are all 0.
        output = outputs[np.argmax(self._problem.flows.importances[outputs] / generator.exponential(size=len(outputs)))]
        pair = np.array([self._homes[output], self._root_clusters[rank]])
        return exchange_clusters(self._problem, self._homes, self._capacities, pair)

    def search(self, generator: np.random.Generator, relocation_probability: float) -> tuple[float, IntArray]:
        """Return the score and the placement of one run."""
        start = self._relocate_output(generator) if generator.random() < relocation_probability else self._homes
        clusters = self._anneal(start, generator)
        return self._compute_score(clusters), clusters

    def approach_target(
        self, generator: np.random.Generator, target: IntArray, is_partial_copy: bool
    ) -> tuple[float, IntArray]:
        """Run with the root's cluster and the conceded risks of the placement `target`, which needs too many moves."""
        assert self._goal is not None
        pair = np.array([self._homes[self._root], target[self._root]])
        start = exchange_clusters(self._problem, self._homes, self._capacities, pair)
        if is_partial_copy:
            start = revert_moves(self._problem, self._homes, target, self._capacities, int(self._move_target))
        clusters = self._anneal(start, generator, self._goal.assess_placement(target).excesses > 0)
        return self._compute_score(clusters), clusters


def _search_shortfall_step(
    problem: Problem, incumbent: IntArray, capacities: IntArray, budget: Budget, seed: int, thread_count: int
) -> IntArray:
    """Find a placement for the `target_coverage` with any number of moves, and then the best step toward it."""
    unlimited = budget.take_share(_UNLIMITED_SHARE)
    options: dict[str, Any] = {"seed": seed, "thread_count": thread_count, "incumbent": incumbent}
    goal = create_goal(problem, capacities, incumbent != SHED, unlimited, **options)
    target = reduce_shortfall(problem, capacities, goal, unlimited, **options)
    if count_moves(incumbent, target) <= STEP_MOVE_LIMIT:
        return target
    step = _Step(problem, incumbent, capacities, budget, goal)

    def run_thread(index: int) -> tuple[float, IntArray]:
        return step.approach_target(np.random.default_rng(create_random_state(seed, index)), target, index % 2 == 1)

    _, clusters = min(map_threads(run_thread, thread_count, budget), key=lambda result: result[0])
    is_better = goal.is_improvement(goal.assess_placement(incumbent), goal.assess_placement(clusters))
    return clusters if is_better else incumbent


def search_step(
    problem: Problem, incumbent: IntArray, capacities: IntArray, budget: Budget, *, seed: int, thread_count: int
) -> IntArray:
    """Return a placement that moves at most `STEP_MOVE_LIMIT` operators of the valid placement `incumbent`.

    Returns `incumbent` itself unless the gain is worth the moves. The gain has a minimum, so repeated steps terminate.
    """
    is_selected = incumbent != SHED
    if np.count_nonzero(is_selected) <= STEP_MOVE_LIMIT:
        return search_objective(
            problem,
            capacities,
            is_selected,
            budget,
            seed=seed,
            thread_count=thread_count,
            previous=incumbent,
            incumbent=incumbent,
        )
    if len(find_targeted_pipelines(problem, is_selected)):
        return _search_shortfall_step(problem, incumbent, capacities, budget, seed, thread_count)
    step = _Step(problem, incumbent, capacities, budget)

    def run_thread(index: int) -> tuple[float, IntArray]:
        generator = np.random.default_rng(create_random_state(seed, index))
        return step.search(generator, 0.5 if thread_count == 1 else index % 2)

    score, clusters = min(map_threads(run_thread, thread_count, budget), key=lambda result: result[0])
    return clusters if score < step.score_limit else incumbent
