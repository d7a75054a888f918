"""The share of the sources' value that loses its gateways in an outage."""

from collections.abc import Sequence
from heapq import nlargest
from operator import itemgetter
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse import csr_array

from ridethrough.model.arrays import FloatArray
from ridethrough.model.inventory import Inventory

_MAX_OUTAGE_COUNT = 1024


class GatewayShard(msgspec.Struct, frozen=True):
    """Sources that enter through the same gateways. A gateway outside the inventory never fails."""

    owners: tuple[str, ...]  # the cluster of each
    shares: tuple[float, ...]  # of the value of each pipeline's sources
    replacements: tuple[str, ...] = ()  # if the placers replace lost owners: the clusters of all possible ones
    is_forwarded: bool = False  # until the placers replace a lost owner, the shard stops


def create_equal_shards(clusters: Sequence[Sequence[str]], pipeline_count: int = 1) -> tuple[GatewayShard, ...]:
    return tuple(GatewayShard(tuple(item), (1 / len(clusters),) * pipeline_count) for item in clusters)


def compute_outage_probability(inventory: Inventory, cluster_names: Sequence[str]) -> float:
    """Return the probability that all of these clusters are down."""
    clusters = [cluster for cluster in inventory.clusters if cluster.name in cluster_names]
    if len(clusters) < len(set(cluster_names)):
        return 0.0
    risks = [(cluster.failure_probability, frozenset([cluster.name])) for cluster in clusters]
    for domain in inventory.failure_domains:
        if members := frozenset(cluster.name for cluster in clusters if domain.name in cluster.domains):
            risks.append((domain.failure_probability, members))
    outages = {frozenset[str](): 1.0}  # the probability of each set of clusters that are down
    for probability, members in risks:
        previous, outages = outages, {down: weight * (1 - probability) for down, weight in outages.items()}
        for down, weight in previous.items():
            outages[down | members] = outages.get(down | members, 0.0) + weight * probability
        if len(outages) > _MAX_OUTAGE_COUNT:  # many pinned replicas; the rarest outages are neglected
            outages = dict(nlargest(_MAX_OUTAGE_COUNT, outages.items(), key=itemgetter(1)))
    return outages.get(frozenset(cluster_names), 0.0)


class _HostSets(NamedTuple):
    hosts: csr_array  # cluster by shard
    fatal_counts: FloatArray  # of each shard's hosts, whose failure stops it


class GatewayLosses:
    """`pipeline_weights` combine each shard's `shares`. Each method takes the failed clusters of several outages."""

    def __init__(self, inventory: Inventory, shards: Sequence[GatewayShard], pipeline_weights: FloatArray) -> None:
        self._indices = {cluster.name: index for index, cluster in enumerate(inventory.clusters)}
        self._shares = np.array([np.dot(shard.shares, pipeline_weights) for shard in shards]) / pipeline_weights.sum()
        self._owners = self._index_hosts([shard.owners for shard in shards])
        self._replacements = self._index_hosts([shard.replacements or shard.owners for shard in shards])
        is_forwarded = np.array([shard.is_forwarded for shard in shards], np.bool_)
        self._unreplaced = self._owners._replace(fatal_counts=np.where(is_forwarded, 1, self._owners.fatal_counts))

    def select_owner_columns(self, clusters: csr_array) -> csr_array:
        """Clear the columns of the clusters without an owner, which keeps a product with millions of samples small."""
        selected = csr_array(clusters.multiply(self._owners.hosts.sum(axis=1) > 0))
        selected.eliminate_zeros()
        return selected

    def compute_cut_shares(self, outages: csr_array) -> FloatArray:
        """Return the share whose owners have all failed."""
        return self._compute_shares(outages, self._owners)

    def compute_lasting_shares(self, outages: csr_array, has_placers: bool) -> FloatArray:
        """Return the share that stays lost, with or without a placer majority."""
        return self._compute_shares(outages, self._replacements if has_placers else self._unreplaced)

    def _index_hosts(self, shards: Sequence[Sequence[str]]) -> _HostSets:
        hosts = np.zeros((len(self._indices), len(shards)), np.int64)
        for position, names in enumerate(shards):
            hosts[[self._indices[name] for name in names if name in self._indices], position] = 1
        return _HostSets(csr_array(hosts), np.array([len(set(names)) for names in shards], np.float64))

    def _compute_shares(self, outages: csr_array, sets: _HostSets) -> FloatArray:
        counts = csr_array(outages.astype(np.int64) @ sets.hosts)
        counts.data = self._shares[counts.indices] * (counts.data >= sets.fatal_counts[counts.indices])
        return np.minimum(np.asarray(counts.sum(axis=1), np.float64), 1.0)
