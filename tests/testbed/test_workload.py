from collections import Counter

import pytest

from ridethrough.model.documents.validation import validate_deployment, validate_inventory, validate_pipeline
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.workload import make_grid_workload

TINY = {"source_count": 100, "readings_per_second": 2000, "operator_count": 20, "cluster_count": 5}


def test_default_workload_has_the_reference_shape():
    pipeline, inventory = make_grid_workload(regional=True)
    levels = Counter(operator.name.split("-")[0] for operator in pipeline.operators)
    assert levels == {"leaf": 2690, "district": 244, "zone": 48, "area": 12, "root": 1, "classifier": 5}
    assert {len(operator.allowed) for operator in pipeline.operators if operator.sources} == {3}
    sizes = Counter((domain.kind, len(inventory.find_clusters(domain.name))) for domain in inventory.failure_domains)
    assert sizes == {("power", 12): 5, ("region", 5): 12}
    rates = sorted(source.rate for source in pipeline.sources)
    assert sum(rates) == 2_000_000 and rates[-1] > 10 * rates[len(rates) // 2]


@pytest.mark.parametrize("operator_count", [6, 15, 16, 20, 77, 300, 1001])
@pytest.mark.parametrize("cluster_count", [1, 5, 13])
def test_workload_is_valid_and_has_the_requested_size(operator_count, cluster_count):
    pipeline, inventory = make_grid_workload(
        source_count=5 * operator_count,
        readings_per_second=50_001,
        operator_count=operator_count,
        cluster_count=cluster_count,
        utilization=0.9,
        regional=True,
    )
    validate_pipeline(pipeline)
    validate_inventory(inventory)
    validate_deployment(pipeline, inventory)
    counts = len(pipeline.sources), len(pipeline.operators), len(inventory.clusters)
    assert counts == (5 * operator_count, operator_count, cluster_count)
    assert sum(source.rate for source in pipeline.sources) == 50_001
    demand = sum(operator.demand for operator in pipeline.operators)
    assert demand / sum(cluster.capacity for cluster in inventory.clusters) == pytest.approx(0.9, abs=0.001)


def test_seed_determines_the_workload():
    assert make_grid_workload(7, **TINY) == make_grid_workload(7, **TINY) != make_grid_workload(8, **TINY)


@pytest.mark.parametrize("parameter", ["source_count", "readings_per_second", "operator_count", "utilization"])
def test_impossible_size_names_the_parameter(parameter):
    with pytest.raises(InvalidInputError, match=parameter):
        make_grid_workload(**TINY | {parameter: 0})
