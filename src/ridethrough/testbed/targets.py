"""Resolves targets that depend on the state of a running cluster into clusters, domains, workers and placers."""

from collections import Counter
from typing import TYPE_CHECKING

from ridethrough.model.errors import RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.reports.status import Health
from ridethrough.model.scenario import PlacementTarget

if TYPE_CHECKING:
    from ridethrough.model.epoch import Epoch


def compute_operator_weights(pipeline: Pipeline) -> dict[str, dict[int, float]]:
    """Return, for `root`, `leaves` and `outputs`, the weight of each operator index."""
    values = {source.name: source.value for source in pipeline.sources}
    operators = list(enumerate(pipeline.operators))
    weights = {output.operator: output.weight for output in pipeline.outputs[1:]}
    return {
        "outputs": {index: weights[operator.name] for index, operator in operators if operator.name in weights},
        "root": {index: 1.0 for index, operator in operators if operator.name == pipeline.outputs[0].operator},
        "leaves": {index: sum(map(values.__getitem__, leaf.sources)) for index, leaf in operators if leaf.sources},
    }


def find_heaviest_group(
    target: PlacementTarget, epoch: "Epoch", inventory: Inventory, pipeline_name: str, weights: dict[int, float]
) -> str:
    """Return the worker, cluster or domain of `target.scope` whose operators have the largest sum of `weights`."""
    deployment = epoch.find_deployment(pipeline_name)
    if deployment is None:
        raise RidethroughError(f"pipeline {pipeline_name!r} is not deployed in epoch {epoch.number}")
    slots = epoch.operator_slots[deployment.operators]
    cluster_indices = epoch.find_clusters(slots).tolist()
    domain_names = {domain.name for domain in inventory.failure_domains if domain.kind == target.scope}
    domains = {cluster.name: sorted(domain_names.intersection(cluster.domains)) for cluster in inventory.clusters}
    totals: dict[str, float] = {}
    for operator, weight in weights.items():
        if (cluster_index := cluster_indices[operator]) < 0:  # shed
            continue
        cluster = epoch.cluster_names[cluster_index]
        if target.scope == "machine":
            groups = [f"worker:{epoch.format_worker_name(int(slots[operator]))}"]
        else:
            groups = [cluster] if target.scope == "cluster" else domains.get(cluster, [])
        for group in groups:
            totals[group] = totals.get(group, 0.0) + weight
    if not totals:
        raise RidethroughError(f"no {target.scope} holds the {target.operators} in epoch {epoch.number}")
    return max(totals, key=totals.__getitem__)


def list_relays(epoch: "Epoch", inventory: Inventory, group: str) -> list[str]:
    """Return the relays of the clusters in `group`, which is a domain, a cluster or a worker."""
    name = group.removeprefix("worker:").partition("/")[0]
    clusters = {inventory.clusters[index].name for index in inventory.find_clusters(name)}
    relays = zip(epoch.find_clusters(epoch.relay_slots).tolist(), epoch.relay_slots.tolist(), strict=True)
    return [
        f"worker:{epoch.format_worker_name(slot)}" for index, slot in relays if epoch.cluster_names[index] in clusters
    ]


def select_leader(healths: list[Health]) -> int | None:
    """Return the placer that a majority of `healths` follow."""
    counts = Counter(health.leader for health in healths)
    return next((leader for leader, count in counts.items() if 2 * count > len(healths)), None)


def select_store_leader(healths: list[Health]) -> int | None:
    return next((health.index for health in healths if health.is_store_leader and health.has_majority), None)
