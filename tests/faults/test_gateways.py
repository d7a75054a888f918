"""Faults in the power domains of the gateways through which the load enters."""

import pytest
from msgspec.structs import replace

from ridethrough.model.scenario import REVERSALS, Action, TimelineEvent
from tests.faults.harness import run_scenario_file, run_script
from tests.faults.workload import make_workload

pytestmark = pytest.mark.cluster

GATEWAY_CLUSTERS = ("cluster-000", "cluster-002", "cluster-004")
MAX_RETURN_S = 10  # from the end of a fault until its workers and its gateway are in an epoch
REPLICA_DELAY_S = 2  # for a started gateway's connections, its claim and its first whole window


def make_gateway_workload():
    pipeline, inventory = make_workload(source_count=500, readings_per_second=10_000, utilization=0.5)
    return replace(pipeline, min_completeness=0.0), inventory  # so that a truncated window could be covered


@pytest.mark.parametrize("ingest", ["http", "c37118"])
async def test_no_coverage_is_lost_when_a_domain_with_its_gateway_fails_or_returns(tmp_path, ingest):
    outcome = await run_scenario_file(
        tmp_path, "gateway_domains", make_gateway_workload(), ingest=ingest, gateway_clusters=GATEWAY_CLUSTERS
    )
    assert outcome.report.cores["gateway"] > 0
    assert outcome.compute_loss() == 0


async def test_a_c37118_replica_returns_in_time_and_then_covers_the_next_domain_s_failure(tmp_path):
    async def fail_domains(client, run):
        """Nothing replaces a pinned replica, so each fault waits for the previous domain's gateway."""
        for index, (action, phase) in enumerate(
            {Action.CRASH: 0.95, Action.PAUSE: 0.5, Action.PARTITION: 0.95}.items()
        ):
            fault = TimelineEvent(REPLICA_DELAY_S if index else 0, action, f"power-{index}", phase=phase)
            await run.apply_events(fault, TimelineEvent(fault.at_s + 3, REVERSALS[action], fault.target))
            await run.cluster.wait_until_ready(MAX_RETURN_S)

    workload = make_gateway_workload()
    outcome = await run_script(tmp_path, fail_domains, workload, ingest="c37118", gateway_clusters=GATEWAY_CLUSTERS)
    assert outcome.report.fault_count == 3
    assert outcome.report.cores["gateway"] > 0
    assert outcome.compute_loss() == 0
