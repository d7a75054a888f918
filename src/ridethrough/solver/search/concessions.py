"""The search for a `ShortfallGoal`. See journal/shortfall.md.

Annealing cannot choose which risks may cut more than the slack. So short runs compare sets of conceded risks and
clusters for the root, and rounds of longer runs continue from the best few.
"""

import threading
import time
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.analysis.shortfall import sample_shortfall
from ridethrough.solver.construction import GreedyBuilder
from ridethrough.solver.greedy import estimate_prices
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.annealing import Annealer, Instance, Schedule, build_instance
from ridethrough.solver.search.anytime import FULL_MOVE_GAIN, search_placement
from ridethrough.solver.search.budget import Budget, Timeline, map_threads
from ridethrough.solver.search.goal import Assessment, ShortfallGoal, find_targeted_pipelines

SCHEDULE = Schedule(
    temperature=0.08, penalty=0.4, price_floor=0.25, hard_share=0.08, hard_temperature=0.0, scoring_cost_limit=20.0
)
_LEAST_LOSS_SHARE = 0.18  # of the budget
_VERIFICATION_FAILURE_COUNT = 100_000
_SCREENING_END = 0.42  # this and the ends of `_ROUNDS` are shares of the rest
_SCREENING_SHARE = 0.035
_SCREENING_ALLOWANCE = 0.04
_MINIMUM_RUN_SECONDS_PER_OPERATOR = 2.5e-5
# The end, the loss allowance, and the factor on the temperature.
_ROUNDS = ((0.54, 0.01, 1.0), (0.66, 0.01, 1.0), (0.92, 0.0, 0.6), (0.99, 0.0, 0.1))
_ROOT_COUNT = 4
_FINALIST_COUNT = 4
_NEAR_EXCESS = -0.3  # conceding a risk with less exposure gains nothing


@dataclass(frozen=True, eq=False)
class _Candidate:
    clusters: IntArray
    prices: FloatArray
    assessment: Assessment
    move_cost: float


@dataclass(frozen=True, eq=False)
class _Start:
    clusters: IntArray
    prices: FloatArray
    is_conceded: BoolArray


class _Search:
    def __init__(self, instance: Instance, goal: ShortfallGoal, builder: GreedyBuilder, budget: Budget) -> None:
        self._instance, self._goal, self._builder = instance, goal, builder
        self.timeline = Timeline(budget, instance.problem.operator_count, len(instance.forest.nodes))
        self._lock = threading.Lock()
        self._candidates: list[_Candidate] = []
        self._starts: list[_Start] = []
        self._tried: set[bytes] = set()

    def _estimate_prices(self, root_clusters: IntArray) -> tuple[FloatArray, FloatArray]:
        instance = self._instance
        return estimate_prices(instance.problem, instance.capacities, instance.is_selected, root_clusters)

    def offer_placement(self, clusters: IntArray, prices: FloatArray | None = None) -> _Candidate:
        instance = self._instance
        prices = self._estimate_prices(clusters[self._builder.outputs[:1]])[1][0] if prices is None else prices
        candidate = _Candidate(
            clusters, prices, self._goal.assess_placement(clusters), instance.compute_move_cost(clusters)
        )
        with self._lock:
            self._candidates.append(candidate)
        return candidate

    def compute_score(self, candidate: _Candidate, loss_allowance: float = 0.0) -> float:
        return self._goal.compute_score(candidate.assessment, loss_allowance) + candidate.move_cost

    def _rank_candidates(self, loss_allowance: float) -> list[_Candidate]:
        """Return the best candidate for each set of risks above the slack, the best first."""
        with self._lock:
            ranked = sorted(self._candidates, key=lambda candidate: self.compute_score(candidate, loss_allowance))
        best: dict[bytes, _Candidate] = {}
        for candidate in ranked:
            best.setdefault((candidate.assessment.excesses > 0).tobytes(), candidate)
        return list(best.values())

    def get_best(self) -> _Candidate:
        with self._lock:
            feasible = [item for item in self._candidates if item.assessment.loss <= self._goal.loss_limit]
        return min(feasible, key=self.compute_score)

    def add_starts(self, baseline: _Candidate) -> None:
        """For the best few clusters of the root, concede its own risks alone, and then also the cheapest other one."""
        goal, problem, root = self._goal, self._instance.problem, self._builder.outputs[0]
        roots = self._builder.root_clusters
        losses, prices = self._estimate_prices(roots)
        is_targeted = root in problem.first_outputs[goal.pipelines]
        scores = losses + is_targeted * goal.weight / 4 * problem.cluster_hazards[roots]
        entries = []
        for rank, index in enumerate(np.argsort(scores, kind="stable")[:_ROOT_COUNT]):
            is_baseline = roots[index] == baseline.clusters[root]
            clusters = baseline.clusters if is_baseline else self._builder.build_start(roots[[index]])
            excesses, is_conceded = goal.assess_placement(clusters).excesses, goal.find_output_risks(clusters)
            others = np.flatnonzero((excesses > 0) & ~is_conceded)
            others = others[np.argsort(goal.probabilities[others] / excesses[others], kind="stable")]
            for count in range(min(len(others), 1 + (rank == 0)) + 1):
                is_conceded = is_conceded.copy()
                is_conceded[others[:count]] = True
                entries.append((rank + abs(count - 0.6), _Start(clusters, prices[index], is_conceded)))
        self._starts = [start for _, start in sorted(entries, key=lambda entry: -entry[0])]

    def _mutate_start(self, generator: np.random.Generator) -> _Start:
        """Return a good candidate with one more or one less conceded risk, or both."""
        ranked, probabilities = self._rank_candidates(_SCREENING_ALLOWANCE), self._goal.probabilities + 1e-12
        parent = ranked[(generator.geometric(0.6) - 1) % len(ranked)]
        excesses, choice = parent.assessment.excesses, generator.random()
        is_conceded, keys = excesses > 0, probabilities * generator.lognormal(0.0, 0.7, len(excesses))
        is_optional = is_conceded & ~self._goal.find_output_risks(parent.clusters)
        is_near = ~is_conceded & (excesses > _NEAR_EXCESS)
        if is_optional.any() and (choice < 0.55 or not is_near.any()):
            is_conceded[np.argmax(keys * is_optional)] = False
        if is_near.any() and (choice > 0.3 or not is_optional.any()):
            is_conceded[np.argmin(np.where(is_near, keys, np.inf))] = True
        return _Start(parent.clusters, parent.prices, is_conceded)

    def _claim_start(self, generator: np.random.Generator) -> _Start:
        for _ in range(8):
            with self._lock:
                queued = self._starts.pop() if self._starts else None
            start = queued or self._mutate_start(generator)
            if (key := start.is_conceded.tobytes()) not in self._tried:
                break
        self._tried.add(key)
        return start

    def run_thread(self, seed: int, index: int, thread_count: int) -> None:
        timeline, random_state = self.timeline, create_random_state(seed, index)
        generator, annealer = np.random.default_rng(random_state), Annealer(self._instance, random_state)

        def anneal_until(end: float, start: _Start, schedule: Schedule) -> None:
            budget = timeline.allocate_budget(end)
            annealer.concede_risks(start.is_conceded)
            if not budget.is_exhausted() and (result := annealer.run(start.clusters, start.prices, schedule, budget)):
                self.offer_placement(*result)

        minimum_seconds = _MINIMUM_RUN_SECONDS_PER_OPERATOR * self._instance.problem.operator_count
        share = max(_SCREENING_SHARE, 0.0 if timeline.is_small else minimum_seconds / timeline.duration)
        share, schedule = min(share, 0.9 * _SCREENING_END), replace(SCHEDULE, loss_allowance=_SCREENING_ALLOWANCE)
        while timeline.get_progress() + share <= _SCREENING_END and not timeline.budget.is_exhausted():
            anneal_until(timeline.get_progress() + share, self._claim_start(generator), schedule)
        finalists = self._rank_candidates(_SCREENING_ALLOWANCE)
        for round_index, (end, allowance, factor) in enumerate(_ROUNDS):
            if allowance:
                parent = finalists[(round_index * thread_count + index) % min(_FINALIST_COUNT, len(finalists))]
            else:  # the best candidate may never get within the loss limit
                parent = self.get_best() if index % 2 else self._rank_candidates(0.01 * factor)[0]
            schedule = replace(SCHEDULE, temperature=factor * SCHEDULE.temperature, loss_allowance=allowance)
            anneal_until(end, _Start(parent.clusters, parent.prices, parent.assessment.excesses > 0), schedule)


def create_goal(
    problem: Problem,
    capacities: IntArray,
    is_selected: BoolArray,
    budget: Budget,
    *,
    seed: int,
    thread_count: int,
    previous: IntArray | None = None,
    incumbent: IntArray | None = None,
) -> ShortfallGoal:
    """Use a part of `budget` to find the least expected loss, which sets the goal's limit."""
    clusters = search_placement(
        problem,
        capacities,
        is_selected,
        budget.take_share(_LEAST_LOSS_SHARE),
        seed=seed,
        thread_count=thread_count,
        previous=previous,
        incumbent=incumbent,
    )
    return ShortfallGoal(problem, is_selected, clusters)


def reduce_shortfall(
    problem: Problem,
    capacities: IntArray,
    goal: ShortfallGoal,
    budget: Budget,
    *,
    seed: int,
    thread_count: int,
    previous: IntArray | None = None,
    incumbent: IntArray | None = None,
) -> IntArray:
    """Return the best placement that is found for `goal`, or `incumbent` if that is nearly as good."""

    def sample_probability(clusters: IntArray) -> float:
        return sum(
            problem.pipeline_weights[index]
            * sample_shortfall(problem, clusters, index, problem.target_coverages[index], _VERIFICATION_FAILURE_COUNT)
            for index in goal.pipelines.tolist()
        )

    clusters, is_selected = goal.least_loss_clusters, goal.least_loss_clusters != SHED
    if goal.baseline.shortfall > 0 and not budget.is_exhausted():
        start_time, baseline_probability = time.thread_time(), sample_probability(clusters)
        reserved_seconds = 1.5 * (time.thread_time() - start_time)
        instance = build_instance(
            problem,
            capacities,
            is_selected,
            homes=np.full(problem.operator_count, SHED) if previous is None else previous,
            loss_scale=goal.loss_scale,
            move_cost=FULL_MOVE_GAIN,
            move_limit=problem.operator_count,
            is_visited=is_selected,
        )
        builder = GreedyBuilder(problem, capacities, is_selected, budget, clusters)
        search = _Search(replace(instance, goal=goal), goal, builder, budget)
        search.timeline.reserve_seconds(reserved_seconds)
        search.add_starts(search.offer_placement(clusters))
        if incumbent is not None:
            search.offer_placement(incumbent)
        thread_count = 1 if search.timeline.is_small else thread_count
        map_threads(lambda index: search.run_thread(seed, index, thread_count), thread_count, budget)
        # The search's model counts a path twice if two failures cut it, which can mislead it on deep graphs.
        best = search.get_best().clusters
        if not budget.stop[0] and sample_probability(best) < baseline_probability:
            clusters = best
    if incumbent is None or goal.is_improvement(goal.assess_placement(incumbent), goal.assess_placement(clusters)):
        return clusters
    return incumbent


def search_objective(
    problem: Problem,
    capacities: IntArray,
    is_selected: BoolArray,
    budget: Budget,
    *,
    seed: int,
    thread_count: int,
    previous: IntArray | None = None,
    incumbent: IntArray | None = None,
) -> IntArray:
    """Like `search_placement`, but minimize the shortfall probability first where there is a `target_coverage`."""
    options: dict[str, Any] = {"seed": seed, "thread_count": thread_count, "previous": previous, "incumbent": incumbent}
    if len(find_targeted_pipelines(problem, is_selected)) == 0:
        return search_placement(problem, capacities, is_selected, budget, **options)
    goal = create_goal(problem, capacities, is_selected, budget, **options)
    return reduce_shortfall(problem, capacities, goal, budget, **options)
