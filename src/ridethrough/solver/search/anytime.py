"""The anytime search: annealing runs on several threads that share their best result.

The choice of clusters for the few most important operators decides most of the loss, and annealing rarely changes it.
So short runs first compare clusters for the outputs, then exchanges of whole clusters, and one long run refines the
winner. If the problem can be coarsened, all of that happens on the coarse problem, and further runs refine the results.
Graphs that are far from trees go to `flows` instead.
The measurements behind the constants are in journal/solver-search.md and journal/solver-coarsening.md.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.construction import GreedyBuilder, exchange_clusters, place_greedy
from ridethrough.solver.greedy import estimate_prices
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.packing.machines import fit_placement
from ridethrough.solver.packing.overloads import resolve_overloads
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.annealing import Annealer, Instance, Schedule, build_instance
from ridethrough.solver.search.budget import Budget, Timeline, map_threads
from ridethrough.solver.search.coarsening import choose_demand_limits, coarsen_problem
from ridethrough.solver.search.flows.annealing import prefers_flows
from ridethrough.solver.search.flows.anytime import search_by_flows
from ridethrough.solver.search.output_ranking import rank_output_clusters
from ridethrough.solver.tree import solve_tree

MINIMUM_GAIN = 0.005  # relative reduction of the expected loss that justifies moving any running operator
FULL_MOVE_GAIN = 0.015  # the further reduction that justifies moving all of them

# Shares of the budget.
_SHORT_RUN_SHARE = 0.035
_RESTARTS_END = 0.16
_FINALISTS_END = 0.28
_EXCHANGES_END = 0.45
_LONG_RUN_END = 0.92
_REHEAT_END = 0.985
_COARSE_END = 0.5
_TREE_SHARE = 0.04  # for `solve_tree`, whose result is one of the starts
_CHAIN_COARSE_END = 0.65

# The runs after a coarse search: the end as a share of the remaining budget, and factors on temperature and penalty.
_REFINEMENTS = ((0.72, 0.7, 2.0), (0.96, 0.125, 12.0))

_TREE_SIZE_PER_SECOND = 10_000  # operators or edges; with less time, its first candidate takes too much of it
_COARSE_SIZE_LIMIT = 0.6  # a coarse problem with a larger share of the operators is not used

_BRANCHING_SCHEDULE = Schedule(
    temperature=0.08, penalty=0.2, price_floor=0.25, hard_share=0.06, hard_temperature=0.0, scoring_cost_limit=20.0
)
_CHAIN_SCHEDULE = Schedule(temperature=0.35, penalty=0.3, price_floor=0.5, hard_share=0.25, hard_temperature=0.07)
_CHAIN_SHARE = 0.3  # of the operators that must be in chains for _CHAIN_SCHEDULE
_MINIMUM_RUN_SECONDS_PER_OPERATOR = 8e-6
_MINIMUM_COARSE_SECONDS_PER_OPERATOR = 1e-4  # with less, one run on the full problem is better
_ROOT_CLUSTER_LIMIT = 16
_RANDOM_RESTART_PROBABILITY = 0.2  # the ranking of several outputs' clusters ignores their inputs' restrictions
_FINALIST_COUNT = 3
_FINALIST_MARGIN = 0.04


@dataclass(frozen=True, eq=False)
class _Candidate:
    score: float  # expected loss plus the cost of the moves
    clusters: IntArray
    prices: FloatArray


class _Search:
    """The budget and the best candidate, which all threads share."""

    def __init__(self, instance: Instance, builder: GreedyBuilder, budget: Budget) -> None:
        self.instance, self._builder = instance, builder
        self._output_ranking: IntArray | None = None
        self._lock = threading.Lock()
        self._restart_counter = itertools.count()
        self._finalist_counter = itertools.count()
        self._candidates: dict[bytes, _Candidate] = {}  # the best for each assignment of the important outputs
        count = instance.problem.operator_count
        self.budget, self.timeline = budget, Timeline(budget, count, len(instance.forest.nodes))
        self.offer_placement(builder.best_clusters)
        self.is_small = self.timeline.is_small
        chain_share = np.mean(instance.tables.operators["chain_consumer"] != np.arange(count))
        self.schedule = _CHAIN_SCHEDULE if self.is_small or chain_share > _CHAIN_SHARE else _BRANCHING_SCHEDULE

    def _estimate_prices(self, clusters: IntArray) -> FloatArray:
        instance, root_cluster = self.instance, clusters[self._builder.outputs[:1]]
        return estimate_prices(instance.problem, instance.capacities, instance.is_selected, root_cluster)[1].ravel()

    def _create_candidate(self, clusters: IntArray, prices: FloatArray | None) -> _Candidate:
        score = self.instance.compute_score(clusters)
        return _Candidate(score, clusters, self._estimate_prices(clusters) if prices is None else prices)

    def offer_placement(self, clusters: IntArray, prices: FloatArray | None = None) -> float:
        """Keep the valid placement `clusters` if it is the best so far, and return its score."""
        cpu_start = time.thread_time()
        candidate = self._create_candidate(clusters, prices)
        # The last candidate and the final placement are scored after the search, so reserve time for them.
        reserve = 3 * (time.thread_time() - cpu_start)
        key = clusters[self._builder.outputs].tobytes()
        with self._lock:
            self.timeline.reserve_seconds(reserve)
            if candidate.score <= self._candidates.get(key, candidate).score:
                self._candidates[key] = candidate
        return candidate.score

    def get_finalist(self, rank: int = 0) -> _Candidate:
        """Return one of the few candidates near the best, which is rank 0. Higher ranks wrap around."""
        with self._lock:
            candidates = list(self._candidates.values())
        best, *others = sorted(candidates, key=lambda candidate: candidate.score)
        limit = best.score + _FINALIST_MARGIN * self.instance.loss_scale
        # Short runs are noisy, and the first estimate of a single root's cluster is usually right, so it always stays.
        estimated = candidates[:1] if len(self._builder.outputs) == 1 else []
        finalists = list(dict.fromkeys([best, *estimated, *(other for other in others if other.score <= limit)]))
        return finalists[rank % min(len(finalists), _FINALIST_COUNT)]

    def build_start(self, progress: float, generator: np.random.Generator) -> tuple[IntArray, FloatArray]:
        """Return the placement and prices for a short run that starts at the share `progress` of the budget."""
        if progress < _RESTARTS_END:
            return self._build_restart(generator)
        if progress >= _FINALISTS_END:
            return self._exchange_clusters(generator)
        finalist = self.get_finalist(next(self._finalist_counter))
        return finalist.clusters, finalist.prices

    def _get_output_ranking(self) -> IntArray:
        """Return rows of one cluster for each important output, the most promising first."""
        instance, outputs = self.instance, self._builder.outputs
        if len(outputs) == 1:
            return self._builder.root_clusters[:_ROOT_CLUSTER_LIMIT, None]
        with self._lock:
            if self._output_ranking is None:
                self._output_ranking = rank_output_clusters(
                    instance.problem, instance.capacities, instance.is_selected, outputs, self.budget
                )
            return self._output_ranking

    def _build_restart(self, generator: np.random.Generator) -> tuple[IntArray, FloatArray]:
        """Return a greedy placement, with the outputs on their next best clusters or on random good ones."""
        ranking, output_count = self._builder.root_clusters[:_ROOT_CLUSTER_LIMIT], len(self._builder.outputs)
        if output_count > 1 and generator.random() < _RANDOM_RESTART_PROBABILITY:
            output_clusters = ranking[(generator.geometric(1 / (2 + output_count), output_count) - 1) % len(ranking)]
        else:
            rows = self._get_output_ranking()
            output_clusters = rows[next(self._restart_counter) % len(rows)]
        clusters = self._builder.build_start(output_clusters)
        return clusters, self._estimate_prices(clusters)

    def _exchange_clusters(self, generator: np.random.Generator) -> tuple[IntArray, FloatArray]:
        """Return the best placement with the operators and prices of two clusters, mostly costly ones, exchanged."""
        problem, capacities, parent = self.instance.problem, self.instance.capacities, self.get_finalist()
        ranking = np.argsort(-parent.prices, kind="stable")
        ranking = ranking[capacities[ranking] > 0]
        pair = ranking[(np.cumsum(generator.geometric([0.4, 0.2])) - 1) % len(ranking)]
        prices = parent.prices.copy()
        prices[pair] = prices[pair[::-1]]
        return exchange_clusters(problem, parent.clusters, capacities, pair), prices


class _SearchThread:
    def __init__(self, search: _Search, seed: int, index: int) -> None:
        random_state = create_random_state(seed, index)
        self._search, self._index = search, index
        self._generator = np.random.default_rng(random_state)
        self._annealer = Annealer(search.instance, random_state)
        self._get_progress, self._allocate_budget = search.timeline.get_progress, search.timeline.allocate_budget

    def _anneal_until(self, end: float, clusters: IntArray, prices: FloatArray, schedule: Schedule) -> None:
        budget = self._allocate_budget(end)
        if not budget.is_exhausted() and (result := self._annealer.run(clusters, prices, schedule, budget)):
            self._search.offer_placement(*result)

    def _polish_until(self, end: float, temperature: float = 0.0) -> None:
        best, budget = self._search.get_finalist(), self._allocate_budget(end)
        if not budget.is_exhausted():
            self._search.offer_placement(self._annealer.polish(best.clusters, budget, temperature), best.prices)

    def _vary_schedule(self, sigma: float, penalty_factor: float = 1.0) -> Schedule:
        schedule, factors = self._search.schedule, self._generator.lognormal(0.0, sigma, 3).tolist()
        return replace(
            schedule,
            temperature=schedule.temperature * factors[0],
            penalty=schedule.penalty * factors[1] * penalty_factor,
            price_step=schedule.price_step * factors[2] * math.sqrt(penalty_factor),
        )

    def run(self) -> None:
        search = self._search
        minimum_seconds = _MINIMUM_RUN_SECONDS_PER_OPERATOR * search.instance.problem.operator_count
        share = (
            _SHORT_RUN_SHARE / 2
            if search.is_small
            else max(_SHORT_RUN_SHARE, minimum_seconds / search.timeline.duration)
        )
        # If there is time for only a few short runs, the first thread gives all of it to the long run.
        end = 0.0 if share > _SHORT_RUN_SHARE and self._index == 0 else _EXCHANGES_END
        while self._get_progress() + share <= end and not search.budget.is_exhausted():
            start = search.build_start(self._get_progress(), self._generator)
            # A short run has too few sweeps for the prices to converge, so it relies more on the penalty.
            self._anneal_until(self._get_progress() + share, *start, self._vary_schedule(0.5, penalty_factor=4.0))
        best = search.get_finalist(self._index)
        self._anneal_until(_LONG_RUN_END, best.clusters, best.prices, self._vary_schedule(0.3 if self._index else 0.0))
        best = search.get_finalist()
        reheat = replace(search.schedule, temperature=search.schedule.temperature / 8, penalty=3.0)
        self._anneal_until(_REHEAT_END, best.clusters, best.prices, reheat)
        self._polish_until(1.0)

    def refine_finalists(self) -> None:
        search, progress = self._search, self._get_progress()
        for round_index, (share, temperature_factor, penalty_factor) in enumerate(_REFINEMENTS):
            end, schedule = progress + share * (1.0 - progress), self._vary_schedule(0.3 if self._index else 0.0)
            if schedule.hard_temperature > 0.0 and (self._index + round_index) % 3 == 1:
                # Priced capacities would undo a good packing of chains.
                self._polish_until(end, temperature_factor * schedule.hard_temperature)
                continue
            start = search.get_finalist(0 if round_index else self._index)
            schedule = replace(
                schedule,
                temperature=temperature_factor * schedule.temperature,
                penalty=penalty_factor * schedule.penalty,
                scoring_cost_limit=_BRANCHING_SCHEDULE.scoring_cost_limit,  # the large groups are already placed
            )
            self._anneal_until(end, start.clusters, start.prices, schedule)
        self._polish_until(1.0)


def _run_threads(search: _Search, method: Callable[[_SearchThread], None], seed: int, thread_count: int) -> None:
    thread_count = 1 if search.is_small else thread_count
    map_threads(lambda index: method(_SearchThread(search, seed, index)), thread_count, search.budget)


def _search_coarse_problem(search: _Search, seed: int, thread_count: int) -> bool:
    """Offer `search` the finalists of a coarse problem. Return False if coarsening is infeasible or not worthwhile."""
    fine, capacities = search.instance, search.instance.capacities
    if search.is_small or search.timeline.duration < _MINIMUM_COARSE_SECONDS_PER_OPERATOR * fine.problem.operator_count:
        return False
    if fine.problem.resources is not None:  # a group need not fit one machine
        return False
    limits = choose_demand_limits(fine.problem, capacities, fine.is_selected)
    problem, groups, representatives = coarsen_problem(fine.problem, fine.is_selected, *limits)
    is_selected, projected = fine.is_selected[representatives], search.get_finalist().clusters[representatives]
    if is_selected.sum() > _COARSE_SIZE_LIMIT * fine.is_selected.sum():
        return False
    if not resolve_overloads(problem, projected, capacities):
        return False
    end = _CHAIN_COARSE_END if search.schedule is _CHAIN_SCHEDULE else _COARSE_END
    budget = replace(search.budget, deadline=search.timeline.start + end * search.timeline.duration)
    builder = GreedyBuilder(problem, capacities, is_selected, budget, projected)
    instance = build_instance(
        problem,
        capacities,
        is_selected,
        homes=np.full(problem.operator_count, SHED),
        loss_scale=fine.loss_scale,
        move_cost=0.0,
        move_limit=problem.operator_count,
        is_visited=is_selected,
    )
    coarse = _Search(instance, builder, budget)
    _run_threads(coarse, _SearchThread.run, seed, thread_count)
    for finalist in dict.fromkeys(coarse.get_finalist(rank) for rank in range(_FINALIST_COUNT)):
        search.offer_placement(finalist.clusters[groups], finalist.prices)
    return True


def search_placement(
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
    """Return the best placement of the selected operators that is found within `budget`.

    Each operator that leaves its cluster in `previous` has a cost. `incumbent` is a valid placement of the selected
    operators, and is returned unless another is better by `MINIMUM_GAIN`.
    """
    uses_flows = prefers_flows(problem, budget.get_remaining_seconds())
    # With many paths, scoring a start takes as long as a short run, which gains far more.
    edge_count = len(problem.topology.input_operators)
    has_time = max(problem.operator_count, edge_count) < _TREE_SIZE_PER_SECOND * budget.get_remaining_seconds()
    builder = GreedyBuilder(problem, capacities, is_selected, budget, incumbent, has_time or not uses_flows)
    if budget.is_exhausted():
        return builder.best_clusters if incumbent is None else incumbent
    loss_scale = max(1e-12, builder.best_loss - (1.0 - compute_live_value(problem, is_selected)))
    instance = build_instance(
        problem,
        capacities,
        is_selected,
        homes=np.full(problem.operator_count, SHED) if previous is None else previous,
        loss_scale=loss_scale,
        move_cost=FULL_MOVE_GAIN,
        move_limit=problem.operator_count,
        is_visited=is_selected,
    )
    starts = [builder.best_clusters, *([] if incumbent is None else [incumbent])]
    is_small = Timeline(budget, problem.operator_count, len(instance.forest.nodes)).is_small
    if is_small:
        starts.append(place_greedy(problem, capacities, is_selected, budget))
    if is_selected.all() and has_time:
        time_limit = budget.get_remaining_seconds() * (0.5 if is_small else _TREE_SHARE)
        clusters = solve_tree(problem, capacities, time_limit=time_limit)
        if (clusters != SHED).all() and fit_placement(problem, clusters, capacities):
            starts.append(clusters)
    start_time = time.thread_time()
    scores = [instance.compute_score(clusters) for clusters in starts]
    if not is_small and uses_flows:
        # The result is scored here and by the caller.
        budget = replace(budget, deadline=budget.deadline - 2 * (time.thread_time() - start_time) / len(starts))
        best = search_by_flows(instance, builder, starts, budget, seed=seed, thread_count=thread_count)
    else:
        search = _Search(instance, builder, budget)
        for clusters in starts[1:]:
            search.offer_placement(clusters)
        # A coarse problem cannot express the cost of moving part of a group.
        is_coarsened = (incumbent is None or previous is None) and _search_coarse_problem(search, seed, thread_count)
        _run_threads(search, _SearchThread.refine_finalists if is_coarsened else _SearchThread.run, seed, thread_count)
        best = search.get_finalist().clusters
    score, best = min((instance.compute_score(best), best), *zip(scores, starts, strict=True), key=lambda pair: pair[0])
    return incumbent if incumbent is not None and score > scores[1] - MINIMUM_GAIN * loss_scale else best
