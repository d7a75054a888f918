"""A placer's current epoch, and what it derives from it in advance of a failure."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from ridethrough.model.arrays import NO_INDICES, IndexArray, IntArray
from ridethrough.model.encoding import decode_blob
from ridethrough.model.epoch import UNASSIGNED, Epoch, EpochRecord
from ridethrough.model.layout import Layout
from ridethrough.placer.specification import Specification
from ridethrough.solver import planner
from ridethrough.solver.objective import compute_pipeline_losses

PREPARED_REPAIR_COUNT = 8
MAX_PREPARATION_BACKOFF = 0.5


@dataclass(frozen=True, eq=False)
class State:
    """An epoch with the specification that it names."""

    record: EpochRecord
    specification: Specification
    prepared_repairs: dict[bytes, IntArray] = field(default_factory=dict)  # by the bytes of the live capacities
    # The incarnations that each of them removes, unless a larger domain contains them and may be failing too.
    prepared_failures: set[frozenset[int]] = field(default_factory=set)

    @property
    def epoch(self) -> Epoch:
        return self.record.epoch

    @cached_property
    def clusters(self) -> IntArray:
        return self.epoch.find_clusters(self.epoch.operator_slots)

    @cached_property
    def shed_count(self) -> int:
        return int((self.epoch.operator_slots == UNASSIGNED).sum())

    @cached_property
    def cluster_loads(self) -> IntArray:
        return self.record.compute_cluster_loads()

    @cached_property
    def expected_losses(self) -> dict[str, float]:
        """By pipeline. The first access scores every path, so make it outside the event loop."""
        losses = compute_pipeline_losses(self.specification.problem, self.clusters)
        return dict(zip(self.specification.pipelines, losses, strict=True))

    @cached_property
    def domains(self) -> list[list[int]]:
        """The clusters of each failure domain, the most loaded first."""
        domains: dict[str, list[int]] = {}
        for index, cluster in enumerate(self.specification.inventory.clusters):
            for name in cluster.domains:
                domains.setdefault(name, []).append(index)
        return sorted(domains.values(), key=lambda clusters: -self.cluster_loads[clusters].sum())

    @cached_property
    def main_domain(self) -> list[int]:
        """The clusters of the most loaded domain that holds the main output, if there is one."""
        operator = self.specification.main_output
        cluster = UNASSIGNED if operator is None else self.clusters.item(operator)
        return next((clusters for clusters in self.domains if cluster in clusters), [])

    @cached_property
    def _slot_ranges(self) -> dict[str, range]:
        offsets = self.epoch.slot_offsets.tolist()
        return dict(zip(self.epoch.cluster_names, map(range, offsets, offsets[1:]), strict=True))

    def get_incarnation(self, cluster_name: str, index: int) -> int:
        """Return 0 if that worker is down, or if the epoch has no slot for it."""
        slots = self._slot_ranges[cluster_name]
        return self.epoch.incarnations.item(slots[index]) if index < len(slots) else 0

    def shares_domain_with_main_output(self, cluster_name: str | None) -> bool:
        operator, clusters = self.specification.main_output, self.specification.inventory.clusters
        if operator is None or (slot := self.epoch.operator_slots.item(operator)) == UNASSIGNED:
            return False
        host = clusters[self.epoch.find_cluster(slot)]
        domains = next((cluster.domains for cluster in clusters if cluster.name == cluster_name), ())
        return host.name == cluster_name or not set(domains).isdisjoint(host.domains)

    def list_members(self, clusters: list[int]) -> frozenset[int]:
        members = [self.epoch.incarnations[self.epoch.get_cluster_slots(cluster)] for cluster in clusters]
        return frozenset(np.concatenate(members).tolist()) - {0}

    def select_repair_start(self, capacities: IntArray) -> IndexArray:
        """Return the slots from which the repair for `capacities` starts: the fallback once its domain is lost."""
        is_lost = self.epoch.fallback_slots is not None and not capacities[self.main_domain].any()
        return self.epoch.apply_fallback() if is_lost else self.epoch.operator_slots

    def prepare_repairs(self, is_current: Callable[[], bool]) -> None:
        """Compute the repair for the loss of each of the most loaded domains, which takes it off the recovery path."""
        compute_ranks(self.specification, self.record.layouts)  # the layouts cache them
        domain_members = list(map(self.list_members, self.domains))
        for clusters, members in zip(self.domains[:PREPARED_REPAIR_COUNT], domain_members, strict=False):
            if is_current() and self.cluster_loads[clusters].any():
                start_time, start_cpu_time = time.monotonic(), time.thread_time()
                capacities = self.epoch.capacities.copy()
                capacities[clusters] = 0
                start = self.epoch.find_clusters(self.select_repair_start(capacities))
                repair = planner.repair(self.specification.problem, start, capacities)
                self.prepared_repairs[capacities.tobytes()] = repair
                if not any(members < other for other in domain_members):
                    self.prepared_failures.add(members)
                time.sleep(_compute_backoff(time.monotonic() - start_time, time.thread_time() - start_cpu_time))


def _compute_backoff(elapsed_seconds: float, cpu_seconds: float) -> float:
    """Return 0 unless the thread waited longer than it ran, which means that it also delayed more urgent work."""
    return min(max(4 * (elapsed_seconds - 2 * cpu_seconds), 0.0), MAX_PREPARATION_BACKOFF)


def load_layouts(specification: Specification, base: State | None) -> dict[bytes, Layout]:
    """Return the layouts of `specification` by digest. Only those that `base` lacks are decoded."""
    decoded = base.record.layouts if base else {}
    digests = (deployment.layout_digest for deployment in specification.deployments)
    return {digest: decoded.get(digest) or decode_blob(specification.blobs[digest], Layout) for digest in digests}


def compute_ranks(specification: Specification, layouts: dict[bytes, Layout]) -> IntArray:
    """Return `Layout.subtree_ranks` for the operators of all pipelines."""
    ranks = [layouts[item.layout_digest].subtree_ranks + item.operator_offset for item in specification.deployments]
    return np.concatenate([NO_INDICES, *ranks])
