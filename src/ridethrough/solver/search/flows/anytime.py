"""The anytime search by heat-bath runs. See journal/general-dags.md.

Short runs first compare clusters for the anchors, then perturbations of the best results. Longer runs refine the best.
"""

import itertools
import threading
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.construction import GreedyBuilder, exchange_clusters
from ridethrough.solver.greedy import estimate_prices, rank_root_clusters
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.search.annealing import Annealer, Instance, Schedule
from ridethrough.solver.search.budget import Budget, Timeline, map_threads
from ridethrough.solver.search.flows.annealing import SCHEDULE, FlowAnnealer, FlowModel, estimate_round_seconds
from ridethrough.solver.search.output_ranking import rank_output_clusters

_FOREST_SCHEDULE = Schedule(
    temperature=0.01, penalty=2.0, price_floor=0.25, hard_share=0.15, hard_temperature=0.0, scoring_cost_limit=20.0
)

# Shares of the budget.
_SHORT_RUN_SHARE = 0.04
_RESTARTS_END = 0.2
_PERTURBATIONS_END = 0.55
_LONG_RUN_END = 0.86
_REHEAT_END = 0.98

_SHORT_RUN_ROUNDS = (60, 300)  # the range to which `_SHORT_RUN_SHARE` is clipped
_HELD_ROUND_COUNT = 8
_RELOCATION_PROBABILITY = 0.45
_EXCHANGE_PROBABILITY = 0.35  # the other short runs only reheat
_FINALIST_MARGIN = 0.03


class _Candidate(NamedTuple):
    score: float  # the loss, to first order if its paths are too many, plus the cost of the moves
    clusters: IntArray
    prices: FloatArray


class _Search:
    """What all threads share."""

    def __init__(self, instance: Instance, builder: GreedyBuilder, budget: Budget) -> None:
        self.instance, self._builder, self.model = instance, builder, FlowModel(instance)
        self.timeline = Timeline(budget, instance.problem.operator_count, len(instance.forest.nodes))
        self._lock, self._restart_counter = threading.Lock(), itertools.count()
        self._candidates: dict[bytes, _Candidate] = {}  # the best for each assignment of the most important hubs
        problem, anchors = instance.problem, self.model.hubs.anchors
        self._root_clusters = rank_root_clusters(problem, instance.capacities, instance.is_selected, anchors[0])
        self._anchor_ranking = self._root_clusters[:, None]
        if len(anchors) > 1:
            self._anchor_ranking = rank_output_clusters(
                problem, instance.capacities, instance.is_selected, anchors, budget.take_share(0.03)
            )

    def estimate_prices(self, clusters: IntArray) -> FloatArray:
        instance, root_cluster = self.instance, clusters[self.model.hubs.anchors[:1]]
        return estimate_prices(instance.problem, instance.capacities, instance.is_selected, root_cluster)[1].ravel()

    def offer_candidate(self, candidate: _Candidate) -> None:
        key = candidate.clusters[self.model.hubs.anchors].tobytes()
        with self._lock:
            if candidate.score <= self._candidates.get(key, candidate).score:
                self._candidates[key] = candidate

    def get_candidate(self, rank: int = 0) -> _Candidate:
        """Ranks beyond those near the best score wrap around."""
        with self._lock:
            ranked = sorted(self._candidates.values(), key=lambda candidate: candidate.score)
        ranked = [
            item for item in ranked if item.score <= ranked[0].score + _FINALIST_MARGIN * self.instance.loss_scale
        ]
        return ranked[rank % len(ranked)]

    def _place_hubs(self, clusters: IntArray, hubs: IntArray, cluster: int) -> None:
        """Put the allowed ones of `hubs` on `cluster`, as far as it can hold them alone."""
        problem = self.instance.problem
        hubs = hubs[problem.allowed_masks[problem.allowed_classes[hubs], cluster]]
        clusters[hubs[np.cumsum(problem.demands[hubs]) <= self.instance.capacities[cluster]]] = cluster

    def build_restart(self) -> tuple[IntArray, FloatArray]:
        """Return the best placement so far, and then greedy ones with the anchors on their next best clusters."""
        index, hubs = next(self._restart_counter), self.model.hubs
        if index == 1:
            return self.get_candidate()[1:]
        row = self._anchor_ranking[max(0, index - 1) % len(self._anchor_ranking)]
        clusters = self._builder.build_start(row[:1])
        for community, cluster in enumerate(row):
            self._place_hubs(clusters, hubs.operators[hubs.communities == community], cluster)
        return clusters, self.estimate_prices(clusters)

    def build_perturbation(self, generator: np.random.Generator) -> tuple[IntArray, FloatArray]:
        """Return a good placement with coupled hubs on another good cluster, or with two clusters exchanged."""
        problem, capacities, hubs = self.instance.problem, self.instance.capacities, self.model.hubs
        _, clusters, prices = self.get_candidate(generator.geometric(0.5) - 1)
        clusters, prices, choice = clusters.copy(), prices.copy(), generator.random()
        ranking = np.lexsort((problem.cluster_hazards, -prices))
        ranking = ranking[capacities[ranking] > 0]
        if choice < _RELOCATION_PROBABILITY:
            rank = np.argmax(
                problem.flows.importances[hubs.operators] / generator.exponential(size=len(hubs.operators))
            )
            source = clusters[hubs.operators[rank]]
            is_member = (hubs.couplings[rank] >= generator.random() ** 2) & (clusters[hubs.operators] == source)
            targets = ranking if generator.random() < 0.5 else self._root_clusters
            targets = np.append(targets[targets != source], source)
            self._place_hubs(
                clusters, hubs.operators[is_member], targets[(generator.geometric(0.22) - 1) % len(targets)]
            )
        elif choice < _RELOCATION_PROBABILITY + _EXCHANGE_PROBABILITY:
            pair = ranking[(np.cumsum(generator.geometric([0.25, 0.2])) - 1) % len(ranking)]
            prices[pair] = prices[pair[::-1]]
            clusters = exchange_clusters(problem, clusters, capacities, pair)
        return clusters, prices


class _SearchThread:
    def __init__(self, search: _Search, seed: int, index: int) -> None:
        self._search, self._index, self._random_state = search, index, create_random_state(seed, index)
        self._generator = np.random.default_rng(self._random_state)
        self._annealer = FlowAnnealer(search.instance, search.model, self._random_state)

    def offer_placement(self, clusters: IntArray, prices: FloatArray) -> None:
        instance = self._search.instance
        if instance.forest.is_sampled:
            loss = self._annealer.estimate_loss(clusters)
        else:
            loss = compute_expected_loss(instance.problem, clusters)
        self._search.offer_candidate(_Candidate(loss + instance.compute_move_cost(clusters), clusters, prices))

    def _anneal_until(
        self, annealer: Annealer, end: float, clusters: IntArray, prices: FloatArray, schedule: Schedule
    ) -> None:
        budget = self._search.timeline.allocate_budget(end)
        if not budget.is_exhausted() and (result := annealer.run(clusters, prices, schedule, budget)):
            self.offer_placement(*result)

    def _vary_schedule(self, temperature_factor: float, penalty_factor: float, sigma: float) -> Schedule:
        factors = self._generator.lognormal(0.0, sigma, 3).tolist()
        return replace(
            SCHEDULE,
            temperature=SCHEDULE.temperature * temperature_factor * factors[0],
            penalty=SCHEDULE.penalty * penalty_factor * factors[1],
            price_floor=SCHEDULE.price_floor * factors[2],
        )

    def run(self) -> None:
        search, timeline, annealer = self._search, self._search.timeline, self._annealer
        round_share = estimate_round_seconds(search.instance.problem) / timeline.duration
        share = min(max(_SHORT_RUN_SHARE, _SHORT_RUN_ROUNDS[0] * round_share), _SHORT_RUN_ROUNDS[1] * round_share)
        share = min(share, _RESTARTS_END * 2)  # only a restart separates the hubs
        annealer.held_round_count = _HELD_ROUND_COUNT
        while (
            progress := timeline.get_progress()
        ) + share <= _PERTURBATIONS_END and not timeline.budget.is_exhausted():
            if progress < _RESTARTS_END:
                self._anneal_until(
                    annealer, progress + share, *search.build_restart(), self._vary_schedule(1.0, 1.0, 0.6)
                )
            else:
                start = search.build_perturbation(self._generator)
                self._anneal_until(annealer, progress + share, *start, self._vary_schedule(0.6, 2.0, 0.8))
        annealer.held_round_count = 0
        schedule = self._vary_schedule(0.7, 2.0, 0.3)
        self._anneal_until(annealer, _LONG_RUN_END, *search.get_candidate(self._index // 2)[1:], schedule)
        final: Annealer = annealer
        schedule = self._vary_schedule(0.2, 10.0, 0.3)
        if not search.instance.forest.is_sampled and self._index % 2 == 0:
            final, schedule = Annealer(search.instance, self._random_state), _FOREST_SCHEDULE
        self._anneal_until(final, _REHEAT_END, *search.get_candidate()[1:], schedule)
        best, budget = search.get_candidate(), timeline.allocate_budget(1.0)
        if not budget.is_exhausted():
            self.offer_placement(final.polish(best.clusters, budget), best.prices)


def search_by_flows(
    instance: Instance, builder: GreedyBuilder, starts: list[IntArray], budget: Budget, *, seed: int, thread_count: int
) -> IntArray:
    """Return the best placement that is found. `starts` are valid placements."""
    search = _Search(instance, builder, budget)
    threads = [_SearchThread(search, seed, index) for index in range(thread_count)]
    for clusters in starts:
        threads[0].offer_placement(clusters, search.estimate_prices(clusters))
    map_threads(lambda index: threads[index].run(), thread_count, budget)
    return search.get_candidate().clusters
