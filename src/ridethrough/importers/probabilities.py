"""Estimates the failure probabilities of an inventory from its outages.

A probability is the chance of at least one failure within a horizon, from a Poisson rate. Failures are counted rather
than timed, because repair restores coverage long before an outage ends.

Clusters that go down together are one failure of a domain if the whole domain was then down. Charging each cluster
instead would make a shared risk look like independent ones.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import chain
from operator import attrgetter

from msgspec.structs import replace
from scipy.special import gammaincinv

from ridethrough.importers.outages import Outage
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory

# An entry's rate has a gamma prior whose mean is the pooled rate of its kind, and which weighs as much as this many
# failures. The pooled rate has the Jeffreys prior. See journal/failure-probabilities.md.
_PRIOR_FAILURE_COUNT = 1.0
_POOLED_PRIOR_FAILURE_COUNT = 0.5
ERROR_RATE = 0.05  # of one entry's interval, and of a false contradiction anywhere in an inventory


@dataclass(frozen=True, kw_only=True)
class EstimationOptions:
    since: float  # the observation period, in Unix seconds
    until: float
    horizon_seconds: float
    correlation_seconds: float  # outages that start within this time of each other may have one cause


@dataclass(frozen=True)
class FailureEstimate:
    name: str
    kind: str
    failure_count: int
    uptime_seconds: float
    probability: float
    declared_probability: float
    interval: tuple[float, float]  # of the probability, from this entry's own failures and without the prior
    is_contradicted: bool  # the failures are too many or too few for `declared_probability`


def estimate_failures(
    inventory: Inventory, outages: list[Outage], options: EstimationOptions, unobserved: Iterable[Outage] = ()
) -> list[FailureEstimate]:
    """Return an estimate for every domain and cluster. Each outage names one of them.

    `unobserved` is no uptime, so a failure in it, or first seen at its end, is not counted either.
    """
    _check_options(options)
    attribution = _Attribution(inventory, outages, options.correlation_seconds)
    gaps = _merge_outages(unobserved)
    failure_counts = Counter(
        name
        for name, start in attribution.find_failures()
        if options.since <= start <= options.until and not _contains_timestamp(gaps[name], start)
    )
    excluded = _merge_outages(chain(*gaps.values(), *attribution.downtimes.values()))
    domains_by_kind = defaultdict(list)
    for domain in inventory.failure_domains:
        domains_by_kind[domain.kind].append(domain.name)
    declared = {item.name: item.failure_probability for item in inventory.failure_domains}
    declared |= {item.name: item.failure_probability for item in inventory.clusters}
    estimates = []
    for kind, names in [*domains_by_kind.items(), ("cluster", [cluster.name for cluster in inventory.clusters])]:
        _check_observation(kind, [_compute_uptime(gaps[name], options) for name in names], options)
        uptimes = {name: _compute_uptime(excluded[name], options) for name in names}
        pooled_count = sum(failure_counts[name] for name in names) + _POOLED_PRIOR_FAILURE_COUNT
        prior_seconds = _PRIOR_FAILURE_COUNT * sum(uptimes.values()) / pooled_count
        for name, uptime in uptimes.items():
            # An entry that was never up must not look as reliable as its peers.
            rate = (
                (failure_counts[name] + _PRIOR_FAILURE_COUNT) / (uptime + prior_seconds)
                if uptime or (prior_seconds and not attribution.downtimes[name])
                else math.inf
            )
            probability = float(f"{-math.expm1(-rate * options.horizon_seconds):.3g}")
            count, horizon_count = failure_counts[name], uptime / options.horizon_seconds
            interval = _compute_interval(count, horizon_count, ERROR_RATE)
            low, high = _compute_interval(count, horizon_count, ERROR_RATE / len(declared))  # Bonferroni's correction
            comparison = declared[name], interval, not low <= declared[name] <= high
            estimates.append(FailureEstimate(name, kind, count, uptime, probability, *comparison))
    return estimates


def _compute_interval(failure_count: int, horizon_count: float, error_rate: float) -> tuple[float, float]:
    """Return the exact two-sided interval of a Poisson rate, as probabilities of a failure within one horizon."""
    if not horizon_count:
        return 0.0, 1.0
    low = gammaincinv(failure_count, error_rate / 2) if failure_count else 0.0
    high = gammaincinv(failure_count + 1, 1 - error_rate / 2)
    return -math.expm1(-low / horizon_count), -math.expm1(-high / horizon_count)


def apply_estimates(inventory: Inventory, estimates: list[FailureEstimate]) -> Inventory:
    """Return `inventory` with each `failure_probability` replaced by its estimate."""
    values = {estimate.name: estimate.probability for estimate in estimates}
    domains = tuple(replace(domain, failure_probability=values[domain.name]) for domain in inventory.failure_domains)
    clusters = tuple(replace(cluster, failure_probability=values[cluster.name]) for cluster in inventory.clusters)
    return replace(inventory, failure_domains=domains, clusters=clusters)


def _check_options(options: EstimationOptions) -> None:
    if not options.horizon_seconds > 0 or not 0 <= options.correlation_seconds < math.inf:
        raise InvalidInputError(
            f"the horizon ({options.horizon_seconds:g} s) must be positive, "
            f"and the correlation time ({options.correlation_seconds:g} s) finite and at least 0"
        )
    if not options.until - options.since >= options.horizon_seconds:
        raise InvalidInputError(
            f"the observation period of {(options.until - options.since) / 3600:.3g} hours is shorter than the horizon "
            f"of {options.horizon_seconds / 3600:g} hours; extend it with --since and --until, or lower --horizon-hours"
        )


def _check_observation(kind: str, observed_seconds: list[float], options: EstimationOptions) -> None:
    """Refuse a log that covers less than the horizon, however long the period is: only the prior would remain."""
    if (longest := max(observed_seconds, default=math.inf)) < options.horizon_seconds:
        raise InvalidInputError(
            f'between --since and --until, the log observes no entry of the kind "{kind}" for more than '
            f"{longest / 3600:.3g} hours, which is shorter than the horizon of {options.horizon_seconds / 3600:g} "
            "hours; use a longer history, or lower --horizon-hours"
        )


def _compute_uptime(outages: list[Outage], options: EstimationOptions) -> float:
    downtime = sum(max(0.0, min(outage.end, options.until) - max(outage.start, options.since)) for outage in outages)
    return max(0.0, options.until - options.since - downtime)


def _contains_timestamp(outages: list[Outage], timestamp: float) -> bool:
    """Return whether `timestamp` is in (start, end] of one of the sorted, disjoint `outages`."""
    index = bisect_left(outages, timestamp, key=attrgetter("end"))
    return index < len(outages) and outages[index].start < timestamp


def _merge_outages(outages: Iterable[Outage]) -> defaultdict[str, list[Outage]]:
    """Return each target's outages in time order, with overlapping and adjoining ones joined."""
    merged: defaultdict[str, list[Outage]] = defaultdict(list)
    for outage in sorted(outages):
        row = merged[outage.target]
        if row and outage.start <= row[-1].end:
            row[-1] = row[-1]._replace(end=max(row[-1].end, outage.end))
        else:
            row.append(outage)
    return merged


class _Attribution:
    """Assigns each outage of a cluster to the cluster itself or to one of its domains."""

    def __init__(self, inventory: Inventory, outages: list[Outage], correlation_seconds: float) -> None:
        self._correlation_seconds = correlation_seconds
        self._domains = {cluster.name: cluster.domains for cluster in inventory.clusters}
        self._members: dict[str, list[str]] = {domain.name: [] for domain in inventory.failure_domains}
        for cluster in inventory.clusters:
            for domain in cluster.domains:
                self._members[domain].append(cluster.name)
        implied = [Outage(name, start, end) for target, start, end in outages for name in self._members.get(target, ())]
        self.downtimes = _merge_outages([*outages, *implied])

    def find_failures(self) -> list[tuple[str, float]]:
        """Return the name and the start time of each independent failure."""
        failures = []
        explained: set[Outage] = set()
        for domain, members in sorted(self._members.items(), key=lambda item: -len(item[1])):
            for logged in self.downtimes[domain]:
                # The rows of its clusters, or of a larger domain, may have recorded the same event earlier.
                outages = [item for name in members if (item := self._find_outage(name, logged.start))]
                start = max((outage.start for outage in outages), default=logged.start)
                caused = {outage for outage in outages if outage.start >= start - self._correlation_seconds}
                if not (members and caused <= explained):
                    failures.append((domain, start))
                    explained |= caused
        cluster_outages = [outage for name in self._domains for outage in self.downtimes[name]]
        for outage in sorted(cluster_outages, key=attrgetter("start", "target")):
            if outage not in explained:
                cause, effects = self._find_cause(outage, explained)
                failures.append((cause, outage.start))
                explained.update(effects)
        return failures

    def _find_cause(self, outage: Outage, explained: set[Outage]) -> tuple[str, list[Outage]]:
        """Return the entry that explains `outage` and the most other unexplained ones; of equals, the smallest."""
        cause, effects = outage.target, [outage]
        for domain in sorted(self._domains[outage.target], key=lambda name: (len(self._members[name]), name)):
            candidates = [item for item in self._find_member_outages(domain, outage.start) if item not in explained]
            if len(candidates) > len(effects):
                cause, effects = domain, candidates
        return cause, effects

    def _find_member_outages(self, domain: str, timestamp: float) -> list[Outage]:
        """Return the outage of each cluster of `domain` at `timestamp`, or none unless all were down at once."""
        outages = []
        for name in self._members[domain]:
            outage = self._find_outage(name, timestamp)
            if outage is None:
                return []
            outages.append(outage)
        last_start = max((outage.start for outage in outages), default=timestamp)
        return outages if all(last_start < outage.end or last_start == outage.start for outage in outages) else []

    def _find_outage(self, cluster: str, timestamp: float) -> Outage | None:
        """Return the outage of `cluster` that is in progress at `timestamp` or starts within the correlation time."""
        outages = self.downtimes[cluster]
        index = bisect_left(outages, timestamp, key=attrgetter("end"))
        if index < len(outages) and outages[index].start <= timestamp + self._correlation_seconds:
            return outages[index]
        return None
