import pytest

from ridethrough.cli.views.testbed import print_report
from ridethrough.model.scenario import Action, Scenario, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, run_scenario
from tests.testbed.helpers import make_small_workload


@pytest.mark.cluster
async def test_a_traced_run_reports_the_phases_of_a_window_and_of_a_repair(capsys):
    scenario = Scenario(duration_s=7, timeline=(TimelineEvent(4.5, Action.CRASH, "root:power"),))
    report = await run_scenario(*make_small_workload(), scenario, ScenarioOptions(cluster=ClusterOptions(trace=True)))
    assert report.violations == []
    window, (fault,) = report.phases.window, report.phases.faults
    rows_sent, rows_received, delivered = window[0], window[1], window[-1]
    assert (rows_sent.node_count, delivered.name) == (1, "the subscriber has the result")
    assert 0 < rows_sent.last_ms <= delivered.last_ms
    assert 0 < rows_received.last_ms <= delivered.last_ms
    _, sent, activated, _, recovered = fault.phases
    assert activated.node_count == 8
    assert 0 < sent.last_ms <= activated.half_ms <= recovered.last_ms
    assert report.phases.usage.cores["worker"] > 0
    print_report(report, as_json=False)
    assert "workers have activated it" in capsys.readouterr().out
