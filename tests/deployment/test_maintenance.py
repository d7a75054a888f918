import pytest

from benchmarks.main_job.maintenance import CASES, run_cases
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions
from tests.faults.workload import make_workload


@pytest.mark.cluster
async def test_planned_changes_and_a_rolling_restart_lose_no_coverage(tmp_path):
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=3), data_directory=tmp_path)
    report, outcomes = await run_cases(make_workload(), options, CASES, warm_up_seconds=1, settle_seconds=0)
    print(*report.steps, *report.epochs, *report.loss_episodes, *outcomes, sep="\n")
    assert report.violations == []
    assert {outcome.name: outcome.lost_coverage_seconds for outcome in outcomes} == dict.fromkeys(CASES, 0)
    assert all(outcome.epoch_count >= 2 for outcome in outcomes if outcome.name != "restart-placers")
