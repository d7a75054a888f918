"""What the failure of each domain and cluster would cost."""

from collections.abc import Sequence
from itertools import combinations

import msgspec
import numpy as np
from scipy.sparse import csr_array

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory
from ridethrough.solver.analysis.gateways import GatewayLosses, GatewayShard
from ridethrough.solver.joint.scoring import compute_pair_value
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.problem import Problem
from ridethrough.solver.repair.context import FailureRepair, RepairContext

MAX_PAIR_COUNT = 20_000
_STARTUP_LEVEL_COUNT = 8  # distinct start-up times; any others are rounded up


class PlacerHosts(msgspec.Struct, frozen=True):
    counts: IntArray  # of the running placers in each cluster
    spare_count: int  # running placers beyond a majority
    repairs_failures: bool = True  # their setting `repair`


def count_placer_hosts(inventory: Inventory, running: Sequence[str | None], placer_count: int) -> PlacerHosts:
    """`running` has the cluster of each running placer, or None for one outside the inventory."""
    counts = np.array([running.count(cluster.name) for cluster in inventory.clusters], np.int64)
    return PlacerHosts(counts, len(running) - placer_count // 2 - 1)


class StartupTimes(msgspec.Struct, frozen=True):
    seconds: FloatArray  # that each operator takes to load
    warm_clusters: IntArray  # of its warm standby, which has loaded it, or SHED


class WhatIfRow(msgspec.Struct, frozen=True):
    name: str
    kind: str  # "cluster", or the kind of the failure domain
    failure_probability: float
    operator_count: int  # operators of the primary epoch that the failure displaces
    cut_share: float  # share of the output value that is lost until the repair
    shed_operator_count: int  # operators that run now, and that the repair sheds
    shed_share: float  # share of the output value that is still lost after the repair
    loses_placer_majority: bool = False  # then there is no repair
    gateway_share: float = 0.0  # of the sources that lose all of their owning gateways; included in `cut_share`
    startup_seconds: float = 0.0  # until the last displaced operator has loaded
    startup_coverage_seconds: float = 0.0  # lost meanwhile


def _integrate_startup(problem: Problem, is_repaired: BoolArray, delays: FloatArray) -> float:
    """Return the integral over time of the value that waits for operators, each of which starts after its delay."""
    levels = np.unique(delays[delays > 0])
    if len(levels) == 0:
        return 0.0
    levels = np.append(0.0, levels[:: -(1 + (len(levels) - 1) // _STARTUP_LEVEL_COUNT)][::-1])
    values = np.array([compute_live_value(problem, is_repaired & (delays <= level)) for level in levels])
    return float(np.diff(levels) @ (values[-1] - values[:-1]))


def compute_what_if(
    problem: Problem,
    clusters: IntArray,
    capacities: IntArray,
    limit: int | None = None,
    *,
    placers: PlacerHosts | None = None,
    includes_pairs: bool = False,
    gateways: Sequence[GatewayShard] = (),
    startup: StartupTimes | None = None,
    context: RepairContext | None = None,
) -> list[WhatIfRow]:
    """Return one row for each cluster and failure domain, by descending `cut_share`, or only the first `limit`.

    Each of `gateways` is taken to carry the same share of every leaf's value. With a standby epoch in `context`, each
    output counts in its better epoch until the repair.
    """
    inventory = problem.inventory
    has_standby_epoch = context is not None and not np.array_equal(context.standby_epoch, clusters)
    epochs = np.stack([clusters, context.standby_epoch] if context and has_standby_epoch else [clusters])
    is_instance_running = problem.find_runnable(epochs, capacities)
    is_running = is_instance_running[0]
    running_value = compute_live_value(problem, is_running)
    risks = [(cluster.name, "cluster", cluster.failure_probability) for cluster in inventory.clusters]
    risks += [(domain.name, domain.kind, domain.failure_probability) for domain in inventory.failure_domains]
    members = [[risk] for risk in range(len(risks))]
    domain_count = len(inventory.failure_domains) if includes_pairs else 0
    if domain_count * (domain_count - 1) > 2 * MAX_PAIR_COUNT:
        raise InvalidInputError(f"{domain_count:,} domains have more pairs than the limit of {MAX_PAIR_COUNT:,}")
    for pair in combinations(range(problem.cluster_count, problem.cluster_count + domain_count), 2):
        first, second = risks[pair[0]], risks[pair[1]]
        members.append(list(pair))
        risks.append((f"{first[0]}+{second[0]}", "pair", first[2] * second[2]))

    losses = GatewayLosses(inventory, gateways, np.array([graph.pipeline.weight for graph in problem.graphs]))

    def apply_failure(risk: int) -> tuple[BoolArray, BoolArray, float]:
        is_failed = np.count_nonzero(np.isin(problem.cluster_risks, members[risk]), axis=1) > 0
        share = losses.compute_cut_shares(csr_array(is_failed[None])).item() if gateways else 0.0
        return is_failed, is_instance_running & ~is_failed[epochs], share

    def compute_lost_value(is_live: BoolArray, gateway_share: float) -> float:
        return max(0.0, running_value - (1.0 - gateway_share) * compute_pair_value(problem, np.atleast_2d(is_live)))

    cut_shares = [compute_lost_value(*apply_failure(risk)[1:]) for risk in range(len(risks))]
    rows = []
    for risk in sorted(range(len(risks)), key=lambda risk: -cut_shares[risk])[:limit]:
        name, kind, probability = risks[risk]
        is_failed, is_instance_live, gateway_share = apply_failure(risk)
        is_survivor = is_instance_live[0]
        displaced_count = int(np.count_nonzero(is_running & ~is_survivor))
        is_repaired = is_running
        loses_majority = placers is not None and bool(placers.counts @ is_failed > placers.spare_count)
        if is_final := loses_majority or (placers is not None and not placers.repairs_failures):
            is_repaired = is_instance_live.any(axis=0)
        elif displaced_count:
            is_repaired = FailureRepair(problem, clusters, np.where(is_failed, 0, capacities), context).find_placed()
        lasting_share = (
            losses.compute_lasting_shares(csr_array(is_failed[None]), not loses_majority).item() if gateways else 0.0
        )
        delays = np.zeros(len(clusters))
        if startup is not None:
            has_standby = problem.find_runnable(startup.warm_clusters, capacities * ~is_failed)
            delays = startup.seconds * (is_running & is_repaired & ~is_instance_live.any(axis=0) & ~has_standby)
        rows.append(
            WhatIfRow(
                name=name,
                kind=kind,
                failure_probability=probability,
                operator_count=displaced_count,
                cut_share=cut_shares[risk],
                shed_operator_count=int(np.count_nonzero(is_running & ~is_repaired)),
                shed_share=compute_lost_value(is_instance_live if is_final else is_repaired, lasting_share),
                loses_placer_majority=loses_majority,
                gateway_share=gateway_share,
                startup_seconds=float(delays.max(initial=0.0)),
                startup_coverage_seconds=(1.0 - lasting_share) * _integrate_startup(problem, is_repaired, delays),
            )
        )
    return sorted(rows, key=lambda row: (-round(row.cut_share, 12), -row.shed_share, -row.failure_probability))
