"""Faults in the power domains of the gateways through which the load enters."""

import pytest
from msgspec.structs import replace

from tests.faults.harness import run_scenario_file
from tests.faults.workload import make_workload

pytestmark = pytest.mark.cluster

GATEWAY_CLUSTERS = ("cluster-000", "cluster-002", "cluster-004")


@pytest.mark.parametrize("ingest", ["http", "c37118"])
async def test_a_domain_with_its_gateway_costs_no_coverage_when_it_fails_or_returns(tmp_path, ingest):
    pipeline, inventory = make_workload(source_count=500, readings_per_second=10_000, utilization=0.5)
    workload = replace(pipeline, min_completeness=0.0), inventory  # so that a truncated window could be covered
    outcome = await run_scenario_file(
        tmp_path, "gateway_domains", workload, ingest=ingest, gateway_clusters=GATEWAY_CLUSTERS
    )
    assert outcome.report.cores["gateway"] > 0
    assert outcome.compute_loss() == 0
