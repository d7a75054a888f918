"""Divides the risks between the two epochs.

`sides[risk]` is the epoch that must survive the risk. A cluster is *safe* for an epoch if that epoch need not survive
any of the cluster's risks: an instance that only this epoch uses then adds nothing to the worst case.
"""

import itertools

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.greedy import assign_in_order, find_backbone, order_operators
from ridethrough.solver.joint.instances import PRIMARY, STANDBY
from ridethrough.solver.joint.scoring import tabulate_members
from ridethrough.solver.problem import SHED, Problem

NO_SIDE = -1  # of the padding risk
_PARTITION_LIMIT = 512
_SUBTREE_SHARE = 0.7
_CENTRAL_REMOTENESS = 0.5  # leaves the other half of the deadline for edges among the upper operators
_CENTRAL_QUANTILE = 0.15  # this share of the safe clusters counts as central in any case


def find_largest_risks(problem: Problem, capacities: IntArray) -> IntArray:
    """Return each cluster's risk with the most live capacity."""
    risk_capacities = capacities @ tabulate_members(problem)
    columns = risk_capacities[problem.cluster_risks].argmax(axis=1)
    risks: IntArray = problem.cluster_risks[np.arange(problem.cluster_count), columns]
    return risks


def find_safe_clusters(problem: Problem, sides: IntArray, epoch: int) -> BoolArray:
    is_safe: BoolArray = np.logical_and.reduce(sides[..., problem.cluster_risks] != epoch, axis=-1)
    return is_safe


def rank_sides(
    problem: Problem, capacities: IntArray, remoteness: FloatArray, generator: np.random.Generator
) -> IntArray:
    """Return distinct candidates for `sides`, by descending share of the operators' allowed capacity on both sides.

    A candidate divides the clusters, by their largest risks or else singly, and each risk follows most of its capacity.
    Those with a side that has no cluster within the deadline of all others come last. See `Deadlines` for `remoteness`.
    """
    is_member, candidates = tabulate_members(problem), []
    for labels in (find_largest_risks(problem, capacities), np.arange(problem.cluster_count)):
        blocks, indices = np.unique(np.where(capacities > 0, labels, labels[capacities.argmax()]), return_inverse=True)
        if 2 ** len(blocks) <= _PARTITION_LIMIT:
            partitions = np.array(list(itertools.product((-1.0, 1.0), repeat=len(blocks))))
        else:
            partitions = generator.choice((-1.0, 1.0), (_PARTITION_LIMIT, len(blocks)))
        votes = (partitions[:, indices] * capacities * (1 + 1e-6 * generator.random(len(capacities)))) @ is_member
        candidates.append(np.where(votes * np.sign(votes[:, capacities.argmax(), None]) > 0, STANDBY, PRIMARY))
    sides = np.concatenate(candidates)
    sides = sides[list({row.tobytes(): index for index, row in enumerate(sides)}.values())]
    sides[:, problem.padding_risk] = NO_SIDE
    allowed = problem.allowed_masks * capacities / np.maximum(problem.allowed_masks @ capacities, 1)[:, None]
    is_safe = np.stack([find_safe_clusters(problem, sides, epoch) & (capacities > 0) for epoch in (PRIMARY, STANDBY)])
    shares, least_remoteness = is_safe @ allowed.T, np.where(is_safe, remoteness, np.inf).min(axis=2).max(axis=0)
    class_demands = np.bincount(problem.allowed_classes, problem.demands, len(allowed))
    scores = (
        (shares.min(axis=0) + 0.1 * shares.max(axis=0))
        @ class_demands
        / np.clip(least_remoteness / _CENTRAL_REMOTENESS, 1, 10)
    )
    ranked: IntArray = sides[np.argsort(-scores, kind="stable")]
    return ranked


def separate_backbones(
    problem: Problem, pair: IntArray, capacities: IntArray, remoteness: FloatArray, sides: IntArray
) -> IntArray:
    """Return `pair`, possibly overloaded, with each epoch's upper operators on safe, central and reliable clusters."""
    is_backbone = find_backbone(problem, capacities, _SUBTREE_SHARE) & (pair[PRIMARY] != SHED)
    separated = pair.copy()
    for epoch, clusters in enumerate(pair):
        is_safe = find_safe_clusters(problem, sides, epoch) & (capacities > 0)
        if is_safe.any():
            is_safe &= remoteness <= max(_CENTRAL_REMOTENESS, np.quantile(remoteness[is_safe], _CENTRAL_QUANTILE))
        backbone = np.where(is_backbone & is_safe[clusters], clusters, SHED)
        pending = order_operators(problem, np.flatnonzero(is_backbone & (backbone == SHED)), is_backbone)
        assign_in_order(problem, backbone, capacities * is_safe, pending)
        separated[epoch] = np.where(problem.find_runnable(backbone, capacities), backbone, clusters)
    return separated
