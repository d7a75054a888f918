"""Measures the expected loss that restricting each region to its domain adds, on the reference workload.

    python -m benchmarks.placement.restricted_regions

Each of the 12 areas is restricted to one region. Each region's capacity is first scaled to its area's demand, because
a region that is too small cannot be restricted at all. Both placements use that inventory.
"""

import json
import math

from msgspec.structs import replace

import ridethrough
from ridethrough.testbed.load.model import PipelineIndex
from ridethrough.testbed.workload import make_grid_workload

SEEDS = range(1, 6)
UTILIZATION = 0.7


def compare_placements(seed: int) -> dict:
    pipeline, inventory = make_grid_workload(seed)
    index, clusters, allowed = PipelineIndex(pipeline), list(inventory.clusters), {}
    regions = [domain.name for domain in inventory.failure_domains if domain.kind == "region"]
    for area, region in zip(index.operators["root"].inputs, regions, strict=True):
        names, members = index.find_upstream(area), inventory.find_clusters(region)
        allowed |= dict.fromkeys(names, (region,))
        demand = sum(index.operators[name].units for name in names)
        scale = demand / UTILIZATION / sum(clusters[member].units for member in members)
        for member in members:
            clusters[member] = replace(clusters[member], capacity=math.ceil(scale * clusters[member].units))
    inventory = replace(inventory, clusters=tuple(clusters))
    restricted = replace(
        pipeline, operators=tuple(replace(item, allowed=allowed.get(item.name)) for item in pipeline.operators)
    )
    losses = [ridethrough.plan_placement(item, inventory).expected_loss for item in (pipeline, restricted)]
    return {"seed": seed, "unrestricted": losses[0], "restricted": losses[1], "ratio": round(losses[1] / losses[0], 2)}


if __name__ == "__main__":
    for seed in SEEDS:
        print(json.dumps(compare_placements(seed)), flush=True)
