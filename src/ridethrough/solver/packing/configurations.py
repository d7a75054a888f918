"""Packs a few large, restricted operators per cluster with almost no free capacity. See journal/solver-repair.md.

A configuration is a set of operators that nearly fills one cluster. Belief propagation estimates in what share of the
exact covers a cluster has an operator, and feeding those beliefs back as weights makes it converge to one cover. A
knapsack recurrence over the cluster's load sums over its configurations without listing them. It ignores the loss.
"""

import math
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.solver.jit import IndexArray, compile_kernel
from ridethrough.solver.packing.overloads import evict_overflow
from ridethrough.solver.problem import SHED, Problem

_CANDIDATE_LIMIT = 256  # operators that a mean cluster may hold; with more choice, local search succeeds
_TRANSITION_LIMIT = 20_000_000
_WASTE_COST = 1.5  # in the logarithm of a configuration's weight, for the mean free capacity of a cluster
_REINFORCEMENTS = np.linspace(0.2, 0.8, 130)  # for each sweep of a run
_RUN_LIMIT = 50
_RETENTION = 0.91  # the exponent on earlier reinforcement
_DAMPING = 0.3


class _Knapsacks(NamedTuple):
    """A link is a cluster and one of its candidates. A transition adds that operator to a partial load of the cluster.

    A state is a cluster and a load, in the steps of that cluster.
    """

    link_offsets: IntArray  # by cluster
    state_offsets: IntArray  # by cluster
    operators: IntArray  # by link
    sizes: IntArray  # by link: the operator's demand in steps
    transition_offsets: IntArray  # by link
    sources: IndexArray  # by transition: the state before it, in descending order for each link
    weights: FloatArray  # by state: of a configuration with that load


class _Beliefs(NamedTuple):
    messages: FloatArray  # by link: the odds that the cluster takes the operator, if no other cluster could
    biases: FloatArray  # by link: the reinforcement
    odds: FloatArray  # by link
    totals: FloatArray  # of each operator's messages
    sums: FloatArray  # by state: the weight of the subsets that reach it, and then of those that complete it
    prefixes: FloatArray  # by transition: the first of those weights, over the earlier links


@compile_kernel
def _list_transitions(knapsacks: _Knapsacks, windows: IntArray, waste_costs: FloatArray, links: IntArray) -> bool:
    """List the transitions that lead to at most `windows` steps below the highest load. Return False if too many."""
    sizes, weights, count = knapsacks.sizes, knapsacks.weights, 0
    for cluster in range(len(windows)):
        first, last = knapsacks.link_offsets[cluster], knapsacks.link_offsets[cluster + 1]
        empty, full = knapsacks.state_offsets[cluster], knapsacks.state_offsets[cluster + 1] - 1
        links[0, empty] = first  # row 0: the first link before which a state is reachable
        for link in range(first, last):
            for state in range(empty, full - sizes[link] + 1):
                if links[0, state] <= link < links[0, state + sizes[link]]:
                    links[0, state + sizes[link]] = link + 1
        while links[0, full] > last:
            full -= 1
        for state in range(max(empty, full - windows[cluster]), full + 1):
            weights[state] = math.exp(waste_costs[cluster] * (state - full))
            links[1, state] = last  # row 1: the last link from which it can be completed
        for link in range(last - 1, first - 1, -1):
            for state in range(empty, full - sizes[link] + 1):
                if links[1, state] < link < links[1, state + sizes[link]]:
                    links[1, state] = link
        for link in range(first, last):
            for state in range(full - sizes[link], empty - 1, -1):
                if links[0, state] <= link < links[1, state + sizes[link]]:
                    if count == len(knapsacks.sources):
                        return False
                    knapsacks.sources[count] = state
                    count += 1
            knapsacks.transition_offsets[link + 1] = count
    return True


@compile_kernel
def _propagate_beliefs(knapsacks: _Knapsacks, beliefs: _Beliefs, order: IntArray, reinforcement: float) -> None:
    """Update the messages of each cluster in `order`."""
    messages, biases, odds, totals, sums, prefixes = beliefs
    offsets, sources = knapsacks.transition_offsets, knapsacks.sources
    for cluster in order:
        first, last = knapsacks.link_offsets[cluster], knapsacks.link_offsets[cluster + 1]
        empty, end = np.uint64(knapsacks.state_offsets[cluster]), np.uint64(knapsacks.state_offsets[cluster + 1])
        for state in range(empty, end):
            sums[state] = 0.0
        sums[empty] = 1.0
        for link in range(first, last):
            total, size = totals[knapsacks.operators[link]], np.uint64(knapsacks.sizes[link])
            odds[link] = factor = min(1e9, biases[link] / (max(total - messages[link], 1e-12 * total) + 1e-12))
            for transition in range(np.uint64(offsets[link]), np.uint64(offsets[link + 1])):
                prefixes[transition] = sums[sources[transition]]
                sums[sources[transition] + size] += factor * prefixes[transition]
        partition = 1e-300
        for state in range(empty, end):
            if knapsacks.weights[state] > 0.0:
                partition += sums[state] * knapsacks.weights[state]
            sums[state] = knapsacks.weights[state]
        for link in range(last - 1, first - 1 if partition < 1e300 else last, -1):
            belief, factor, size = 0.0, odds[link], np.uint64(knapsacks.sizes[link])
            for index in range(offsets[link + 1] - 1, offsets[link] - 1, -1):
                source = sources[np.uint64(index)]
                suffix = factor * sums[source + size]
                belief += prefixes[np.uint64(index)] * suffix
                sums[source] += suffix
            belief = belief / partition if belief < partition else 1.0
            message = (belief + 1e-9) / (1.0 - belief + 1e-9) / factor * biases[link]
            message *= (messages[link] / message) ** _DAMPING
            totals[knapsacks.operators[link]] += message - messages[link]
            messages[link] = message
            biases[link] = biases[link] ** _RETENTION * math.exp(reinforcement * belief)


def pack_configurations(
    problem: Problem,
    capacities: IntArray,
    is_selected: BoolArray,
    resolution: int,
    window_factor: float,
    work_limit: int,
) -> IntArray | None:
    """Return a valid placement of as many selected operators as it can, or None if the problem is too large.

    A cluster's capacity has at most `resolution` steps, and demands are rounded up to them. A configuration leaves at
    most about `window_factor` times the mean free capacity.
    """
    selected = np.flatnonzero(is_selected)[np.argsort(-problem.demands[is_selected], kind="stable")]
    count, live_count = problem.cluster_count, np.count_nonzero(capacities)
    classes = problem.allowed_classes[selected]
    if (problem.allowed_masks & (capacities > 0)).sum(axis=1)[classes].sum() > _CANDIDATE_LIMIT * live_count:
        return None
    targets, ranks = np.nonzero(problem.allowed_masks[classes].T & (problem.demands[selected] <= capacities[:, None]))
    operators, steps = selected[ranks], 1 + capacities // (1 + min(resolution, 10 * _TRANSITION_LIMIT // len(ranks)))
    state_offsets = compute_offsets(capacities // steps + 1)
    knapsacks = _Knapsacks(
        link_offsets=compute_offsets(np.bincount(targets, minlength=count)),
        state_offsets=state_offsets,
        operators=operators,
        sizes=-(-problem.demands[operators] // steps[targets]),
        transition_offsets=np.zeros(len(operators) + 1, np.int64),
        sources=np.empty(_TRANSITION_LIMIT, np.uint32),
        weights=np.zeros(state_offsets[-1]),
    )
    mean_waste = 1 + max(0, capacities.sum() - problem.demands @ is_selected) / live_count
    windows = window_factor * mean_waste * (1 + capacities * (live_count / capacities.sum())) / 2 / steps
    links = np.array([[len(operators) + 1], [-1]]).repeat(state_offsets[-1], axis=1)
    if not _list_transitions(knapsacks, windows.astype(np.int64), _WASTE_COST * steps / mean_waste, links):
        return None

    transition_count, generator = knapsacks.transition_offsets[-1], np.random.default_rng(0)
    run_work = len(_REINFORCEMENTS) * (transition_count + 20 * len(operators) + state_offsets[-1] // 4)
    odds, sums, prefixes = np.empty(len(operators)), knapsacks.weights.copy(), np.empty(transition_count)
    clusters, least_overload = np.full(problem.operator_count, SHED), np.inf
    for _ in range(np.clip(work_limit // run_work, 1, _RUN_LIMIT)):
        messages, biases = np.ones(len(operators)), generator.uniform(1.0, 1.1, len(operators))
        for reinforcement in _REINFORCEMENTS:
            totals = np.bincount(operators, messages).astype(np.float64)
            beliefs = _Beliefs(messages, biases, odds, totals, sums, prefixes)
            _propagate_beliefs(knapsacks, beliefs, generator.permutation(count), reinforcement)
            totals[:] = 0.0
            np.maximum.at(totals, operators, messages)
            is_best = messages == totals[operators]
            clusters[operators[is_best]] = targets[is_best]
            overload = np.maximum(problem.compute_loads(clusters) - capacities, 0).sum()
            if overload == 0:
                return clusters
            if overload < least_overload:
                least_overload, best_clusters = overload, clusters.copy()
    evict_overflow(problem, best_clusters, capacities, np.zeros_like(is_selected))
    return best_clusters
