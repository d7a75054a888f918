"""The members of an epoch that fail together: those of one cluster, or of one failure domain."""

from collections import defaultdict
from collections.abc import Set

import numpy as np

from ridethrough.model.epoch import Epoch


def list_failure_groups(epoch: Epoch) -> list[frozenset[int]]:
    """Return the incarnations of each cluster and of each domain."""
    clusters = [frozenset(part.tolist()) - {0} for part in np.split(epoch.incarnations, epoch.slot_offsets[1:-1])]
    domains: dict[int, set[int]] = defaultdict(set)
    for members, indices in zip(clusters, epoch.cluster_domains, strict=False):  # empty in an epoch of release 0.1
        for index in indices:
            domains[index] |= members
    return [*clusters, *map(frozenset, domains.values())]


def select_failed_with_group(groups: list[frozenset[int]], failed: Set[int], overdue: Set[int]) -> set[int]:
    """Return those of `overdue` that are in a group with `failed` members, all of whose others are `overdue` too."""
    silent = failed | overdue
    return {key for group in groups if group <= silent and not group.isdisjoint(failed) for key in group & overdue}
