"""A placer's current epoch, and what it derives from it in advance of a failure."""

import copy
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray, sum_by_index
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.encoding import decode_blob
from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch, EpochRecord
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.planning.fleet import Allocation, list_machine_indices
from ridethrough.solver.joint.scoring import compute_risk_losses, compute_worst_coverages
from ridethrough.solver.objective import compute_pipeline_losses
from ridethrough.solver.planner import STEP_MOVE_LIMIT
from ridethrough.solver.problem import count_moves
from ridethrough.solver.repair.context import RepairContext

MAX_OPERATORS_FOR_ONE_REBALANCE = 4 * STEP_MOVE_LIMIT  # two steps then come within about 1% of further ones
MAX_MOVES_OF_LAST_REBALANCE = 3 * STEP_MOVE_LIMIT // 2
MAX_SETTLED_IMPORTANCE = 0.01  # a share of all value
MIN_PROTECTED_COVERAGE = 0.5  # of the worst case; monitoring/alerts.yml has the same value


@dataclass(frozen=True, eq=False)
class State:
    """An epoch with the specification that it names."""

    record: EpochRecord
    specification: Specification
    prepared_repairs: dict[bytes, Allocation] = field(default_factory=dict)  # by the bytes of `Epoch.schedulable`
    # The incarnations that each of them removes, unless a larger domain contains them and may be failing too.
    prepared_failures: set[frozenset[int]] = field(default_factory=set)

    @property
    def epoch(self) -> Epoch:
        return self.record.epoch

    def has_placement_of(self, other: "State | None") -> bool:
        return other is not None and other.epoch.placement == self.epoch.placement

    def replace_record(self, record: EpochRecord) -> "State":
        """Return the state of `record`, which has this one's workers and operators, with all that is derived so far."""
        state = copy.copy(self)
        object.__setattr__(state, "record", record)
        return state

    @property
    def is_rebalanced(self) -> bool:
        """Whether this epoch ends a rebalance. A larger problem continues until no step is worth its moves."""
        is_rebalance = self.epoch.placement.cause_kind is CauseKind.REBALANCE
        return is_rebalance and int(np.sum(~self.is_settled)) <= MAX_OPERATORS_FOR_ONE_REBALANCE

    def reached_move_limit(self, previous: "State | None") -> bool:
        """Whether this rebalance of `previous` used most of its two steps' moves, so that another may gain more."""
        is_rebalance = self.epoch.placement.cause_kind is CauseKind.REBALANCE
        if not is_rebalance or previous is None or previous.epoch.deployments != self.epoch.deployments:
            return False
        return count_moves(previous.clusters, self.clusters) > MAX_MOVES_OF_LAST_REBALANCE

    def needs_rebalance(self, settings: PlacerSettings) -> bool:
        """A planned change sheds nothing, so only a rebalance exchanges running operators for better shed ones."""
        epoch = self.epoch
        if not (settings.repair and epoch.deployments and epoch.schedulable.any()) or self.is_rebalanced:
            return False
        is_solved = epoch.placement.solve_seconds > 0 and len(epoch.deployments) == 1
        is_solved &= epoch.placement.cause_kind is not CauseKind.REBALANCE
        is_optimized = settings.solver == "auto" or bool(self.specification.allows_standby_epoch.any())
        return self.shed_count > 0 or (is_optimized and not is_solved)

    @property
    def is_preparing(self) -> bool:
        return self.epoch.learner_slots is not None or bool(self.epoch.staged_deployments)

    @property
    def retains_preparation(self) -> bool:
        """Whether a planned change, on any placer, may be waiting for these replicas."""
        return self.epoch.placement.cause_kind is CauseKind.PREPARATION

    @cached_property
    def is_settled(self) -> BoolArray:
        """The minor operators whose failure a warm standby covers. A better cluster is not worth a state copy."""
        is_minor = self.specification.problem.flows.importances < MAX_SETTLED_IMPORTANCE
        is_warm = False if self.epoch.warm_standbys is None else self.epoch.warm_standbys
        return is_minor & is_warm & ~self.specification.is_aggregate

    @cached_property
    def clusters(self) -> IntArray:
        return self.epoch.find_clusters(self.epoch.operator_slots)

    @cached_property
    def is_paired(self) -> BoolArray:
        """The operators of the pipelines that have a standby epoch."""
        return self.specification.problem.spread_over_pipelines(self.record.is_copied)

    @cached_property
    def pair(self) -> IntArray:
        """The clusters of the primary epoch and of the standby epoch."""
        return np.stack([self.clusters, self.epoch.find_clusters(self.epoch.get_operator_slots(True))])

    @cached_property
    def worst_case_coverages(self) -> dict[str, float]:
        """Of the pipelines that may have a standby epoch. Make the first access outside the event loop."""
        specification = self.specification
        if not specification.allows_standby_epoch.any():
            return {}
        coverages = compute_worst_coverages(compute_risk_losses(specification.problem, self.pair)).round(12).tolist()
        items = zip(specification.pipelines.items(), coverages, strict=True)
        return {name: coverage for (name, version), coverage in items if version.graph.pipeline.allows_standby_epoch}

    def is_unprotected(self, pipeline: str) -> bool:
        return self.worst_case_coverages.get(pipeline, 1.0) < MIN_PROTECTED_COVERAGE

    @cached_property
    def copy_loads(self) -> IntArray:
        """The `units` of the standby epoch's copies, by cluster."""
        copies = np.where(self.record.is_copied, self.pair[1], UNASSIGNED)
        return sum_by_index(copies, self.specification.units, len(self.epoch.cluster_names))

    @cached_property
    def live_counts(self) -> IntArray:
        """The schedulable workers of each cluster."""
        return np.add.reduceat(self.epoch.schedulable.astype(np.int64), self.epoch.slot_offsets[:-1])

    @cached_property
    def shed_count(self) -> int:
        return int((self.epoch.operator_slots == UNASSIGNED).sum())

    @cached_property
    def cluster_loads(self) -> IntArray:
        """The `units` of both epochs' operators and of all standbys that run."""
        loads, units = self.record.compute_cluster_loads(), self.specification.units
        is_idle = self.epoch.get_operator_slots(True) != self.epoch.standby_slots
        return loads + sum_by_index(self.warm_standbys, units * is_idle, len(loads))

    @cached_property
    def warm_standbys(self) -> IntArray:
        """The cluster of each warm standby, or UNASSIGNED. An aggregate has none."""
        epoch = self.epoch
        if epoch.standby_slots is None or epoch.warm_standbys is None:
            return np.full_like(self.clusters, UNASSIGNED)
        is_warm = epoch.warm_standbys & ~self.specification.is_aggregate
        return np.where(is_warm, epoch.find_clusters(epoch.standby_slots), UNASSIGNED)

    @cached_property
    def expected_losses(self) -> dict[str, float]:
        """By pipeline. The first access scores every path, so make it outside the event loop."""
        losses = compute_pipeline_losses(self.specification.problem, self.clusters)
        return dict(zip(self.specification.pipelines, losses, strict=True))

    @cached_property
    def domain_clusters(self) -> dict[str, list[int]]:
        domains: dict[str, list[int]] = {}
        for index, cluster in enumerate(self.specification.inventory.clusters):
            for name in cluster.domains:
                domains.setdefault(name, []).append(index)
        return domains

    @cached_property
    def domains(self) -> list[list[int]]:
        """The clusters of each failure domain, the most loaded first."""
        return sorted(self.domain_clusters.values(), key=lambda clusters: -self.cluster_loads[clusters].sum())

    @cached_property
    def main_domain(self) -> list[int]:
        """The clusters of the most loaded domain that holds the main output, if there is one."""
        operator = self.specification.main_output
        cluster = UNASSIGNED if operator is None else self.clusters.item(operator)
        return next((clusters for clusters in self.domains if cluster in clusters), [])

    @cached_property
    def machine_slots(self) -> dict[str, dict[int, int]]:
        """The slots by cluster name and machine index."""
        epoch, indices = self.epoch, list_machine_indices(self.epoch).tolist()
        ranges = map(range, epoch.slot_offsets.tolist(), epoch.slot_offsets[1:].tolist())
        return {
            name: {indices[slot]: slot for slot in slots}
            for name, slots in zip(epoch.cluster_names, ranges, strict=True)
        }

    @cached_property
    def repair_context(self) -> RepairContext:
        """What `Allocator` reads from this epoch for a repair, by cluster."""
        epoch, clusters = self.epoch, self.clusters
        standbys, learners, fallback = (
            np.full_like(clusters, UNASSIGNED) if slots is None else epoch.find_clusters(slots)
            for slots in (epoch.standby_slots, epoch.learner_slots, epoch.fallback_slots)
        )
        planned, complete = (
            clusters if table is None else table.astype(np.int64)
            for table in (epoch.planned_clusters, epoch.complete_clusters)
        )
        domain = np.array(self.main_domain, np.int64)
        replicas = standbys, self.warm_standbys, learners
        return RepairContext(
            self.specification.is_aggregate, *replicas, domain, fallback, planned, complete, self.pair[1]
        )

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
        if self.epoch.fallback_slots is None or capacities[self.main_domain].any():
            return self.epoch.operator_slots
        return self.epoch.apply_moves(self.epoch.fallback_slots)


def load_graphs(specification: Specification, base: State | None) -> dict[bytes, CompiledGraph]:
    """Return the graphs of `specification` by digest. Only those that `base` lacks are decoded."""
    decoded = base.record.graphs if base else {}
    digests = (deployment.graph_digest for deployment in (*specification.deployments, *specification.staged))
    return {
        digest: decoded.get(digest) or decode_blob(specification.blobs[digest], CompiledGraph) for digest in digests
    }


def compute_ranks(specification: Specification, graphs: dict[bytes, CompiledGraph]) -> IntArray:
    """Return `CompiledGraph.subtree_ranks` for the operators of all pipelines."""
    ranks = [graphs[item.graph_digest].subtree_ranks + item.operator_offset for item in specification.deployments]
    return np.concatenate([NO_INDICES, *ranks])
