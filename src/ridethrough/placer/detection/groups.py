"""Selects the workers, clusters and domains that have failed, from the suspicion of their members. Performs no I/O.

Machines often stall alone, and rarely together. So the clusters of a silent group add up their evidence: each
contributes its silence as a share of its own timeout, and the group has failed at a sum of 1. A single cluster
therefore gets its whole timeout, and a domain of twelve a twelfth. See journal/detection.md.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Set
from itertools import pairwise
from typing import NamedTuple
from weakref import WeakKeyDictionary

from ridethrough.model.arrays import IntArray
from ridethrough.model.epoch import Epoch
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.fleet import find_target_slots

MAX_UNEXPLAINED_SHARE = 0.25  # of a domain's clusters that are not late, or of the other workers that are


class Silence(NamedTuple):
    """Of a worker whose probe has been unanswered for longer than the network explains."""

    start_time: float
    shared_timeout: float  # outlasts the delays that several machines may have at once
    own_timeout: float


def split_clusters(epoch: Epoch, keys: IntArray) -> list[frozenset[int]]:
    """Return the nonzero `keys` of each cluster's slots."""
    values, offsets = keys.tolist(), epoch.slot_offsets.tolist()
    return [frozenset(filter(None, values[start:stop])) for start, stop in pairwise(offsets)]


class FailureGroups:
    """The incarnations of an epoch's clusters and domains."""

    def __init__(self, epoch: Epoch) -> None:
        clusters = split_clusters(epoch, epoch.incarnations)
        self.clusters = {key: members for members in clusters for key in members}  # by any of their members
        self._domains: dict[int, list[frozenset[int]]] = defaultdict(list)
        self._cluster_domains: dict[frozenset[int], set[int]] = defaultdict(set)
        for members, indices in zip(clusters, epoch.cluster_domains, strict=False):  # empty in an epoch of release 0.1
            for index in indices if members else ():
                self._domains[index].append(members)
                self._cluster_domains[members].add(index)

    def list_domains(self, members: frozenset[int]) -> list[tuple[int, list[frozenset[int]]]]:
        """Return the index and the clusters of each domain of the cluster with `members`."""
        return [(index, self._domains[index]) for index in sorted(self._cluster_domains[members])]

    def exclude_failed_domains(self, failed: frozenset[int]) -> frozenset[int]:
        """Return `failed` without each wholly failed domain of several clusters that no other one contains."""
        domains = [set(clusters) for clusters in self._domains.values() if len(clusters) > 1]
        whole = (item for item in domains if all(members <= failed for members in item))
        largest = (item for item in whole if not any(item < other for other in domains))
        return failed.difference(*(members for item in largest for members in item))

    def count_largest_group(self, keys: Set[int]) -> int:
        """Return the most of `keys` that are members of one cluster or domain."""
        cluster_counts = Counter(self.clusters[key] for key in keys if key in self.clusters)
        domain_counts: Counter[int] = Counter()
        for members, count in cluster_counts.items():
            domain_counts.update(dict.fromkeys(self._cluster_domains[members], count))
        return max([0, *cluster_counts.values(), *domain_counts.values()])

    def share_domain(self, first: Set[int], second: Set[int]) -> bool:
        """Return whether some member in `first` has a cluster or a domain in common with one in `second`."""
        clusters = [{self.clusters[key] for key in keys if key in self.clusters} for keys in (first, second)]
        domains = [{index for members in item for index in self._cluster_domains[members]} for item in clusters]
        return not (clusters[0].isdisjoint(clusters[1]) and domains[0].isdisjoint(domains[1]))

    def select_silent(
        self, failed: Set[int], overdue: Mapping[int, Silence], followers: Set[int], ceiling: float, now: float
    ) -> set[int]:
        """Return those of `overdue` whose whole group has failed. Own timeouts delay no domain beyond `ceiling`.

        Other members of their clusters stand for the `followers`.
        """

        def is_silent(members: frozenset[int]) -> bool:
            return all(key in overdue or key in failed for key in members - followers)

        def has_outlasted(members: frozenset[int], share: float) -> bool:
            silences = filter(None, map(overdue.get, members - followers))
            return all(now - item.start_time >= share * item.shared_timeout for item in silences)

        def compute_score(members: frozenset[int], max_timeout: float) -> float:
            silences = map(overdue.get, members - followers)
            return max(
                (now - item.start_time) / min(item.own_timeout, max_timeout) if item else 1.0 for item in silences
            )

        silent = set(filter(is_silent, {self.clusters[key] for key in overdue}))
        selected = {members for members in silent if not members.isdisjoint(failed) and has_outlasted(members, 1)}
        for clusters in self._domains.values() if silent else ():
            if (count := len(clusters)) > 1 and all(members in silent or members <= failed for members in clusters):
                score = sum(compute_score(members, count * ceiling) for members in clusters)
                if score >= 1 and all(has_outlasted(members, 2 / count) for members in clusters):
                    selected.update(clusters)
        return {key for members in selected for key in members - followers if key in overdue}


class _Targets(NamedTuple):
    """The members of an epoch's clusters and domains, by name. An evicted slot has a negative key."""

    evicted: frozenset[int]
    clusters: dict[str, frozenset[int]]
    domains: dict[str, tuple[frozenset[int], list[frozenset[int]]]]  # also by cluster, without the empty ones


_targets: WeakKeyDictionary[State, _Targets] = WeakKeyDictionary()  # a slow host needs them on every slow tick


def _get_targets(state: State) -> _Targets:
    if (targets := _targets.get(state)) is None:
        epoch, keys, domains = state.epoch, state.epoch.incarnations.copy(), {}
        for item in epoch.evacuations:
            for slot in find_target_slots(item.target, state.specification.inventory, epoch):
                keys[slot] = keys[slot] or -1 - slot
        evicted, clusters = frozenset(keys[keys < 0].tolist()), split_clusters(epoch, keys)
        for name, indices in state.domain_clusters.items():
            live = [clusters[index] for index in indices if clusters[index]]
            domains[name] = frozenset[int]().union(*live), live
        targets = _targets[state] = _Targets(evicted, dict(zip(epoch.cluster_names, clusters, strict=True)), domains)
    return targets


def is_partly_evicted(state: State, target: str) -> bool:
    """Whether `target` is a cluster or a domain that has an evicted worker."""
    evicted, clusters, domains = _get_targets(state)
    return not evicted.isdisjoint(domains[target][0] if target in domains else clusters.get(target, ()))


def explain_lateness(state: State, slow: frozenset[int], late: frozenset[int]) -> dict[str, frozenset[int]]:
    """Return the members of the smallest groups that together contain the `slow` members, by target.

    A cluster or domain is chosen only if some of its members are `late`, and most are `late` or `slow`. A domain's
    must be spread over its clusters. Evicted workers count as `late`, so a group does not leave piece by piece.
    """
    epoch, (evicted, clusters, domains), groups = state.epoch, _get_targets(state), {}
    late, affected = late | evicted, late | evicted | slow
    candidates = [(name, members) for name, members in clusters.items() if not slow.isdisjoint(members)]
    for name, (members, live) in domains.items():
        if 2 * len(members & affected) > len(members):
            affected_count = sum(not affected.isdisjoint(item) for item in live)
            if affected_count >= max((1 - MAX_UNEXPLAINED_SHARE) * len(live), 2):
                candidates.append((name, members))
    for name, members in sorted(candidates, key=lambda item: (-len(item[1] & affected), len(item[1]))):
        if 2 * len(members & affected) > len(members) and not (slow.isdisjoint(members) or late.isdisjoint(members)):
            groups[name], slow, affected = members - evicted, slow - members, affected - members
    for incarnation in sorted(slow):
        slot = epoch.find_slot(incarnation) or 0
        groups[f"worker:{epoch.format_worker_name(slot)}"] = frozenset({incarnation})
    return groups
