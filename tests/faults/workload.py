"""A grid workload that runs on 2 cores."""

from ridethrough.testbed.workload import make_grid_workload


def make_workload(seed=1, **changes):
    sizes = {
        "source_count": 2000,
        "readings_per_second": 50_000,
        "operator_count": 200,
        "cluster_count": 10,
        "machines": 2,
    }
    return make_grid_workload(seed, **sizes | changes)
