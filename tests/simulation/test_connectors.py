"""The connector document is as durable as a pipeline."""

import pytest

from ridethrough.model.config import Role
from ridethrough.model.connectors import ConnectorDocument, HttpConnector
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer.api.changes import Submission
from ridethrough.placer.api.requests import create_connectors_request
from ridethrough.transport.messages import ConnectorRequest
from ridethrough.transport.messages.permissions import PERMITTED_MESSAGES
from tests.simulation.test_restores import run_script
from tests.simulation.workload import MAIN_PIPELINE


def apply_connector(cluster, name):
    request = create_connectors_request(ConnectorDocument((HttpConnector(name=name, pipelines=(MAIN_PIPELINE,)),)))
    submission, process = Submission(request, AdminChange(request.cause, "admin", "", name)), cluster.placers[0].process
    process.start_task(process.applier.apply_submissions([submission]))
    cluster.scheduler.run_for(1.0)
    assert submission.get_report().connectors.added == [name]


def list_names(cluster):
    specification = cluster.placers[0].process.node.controller.state.specification
    return [connector.name for connector in specification.connectors.document.connectors]


@pytest.mark.parametrize(("method", "expected_name"), [("restart", "second"), ("backup", "first")])
def test_connectors_outlast_other_changes_a_restart_and_a_restore(method, expected_name):
    def replace_placer(cluster):
        apply_connector(cluster, "first")
        backup = dict(cluster.store.values)
        apply_connector(cluster, "second")
        cluster.update_pipeline(2)
        if method == "restart":
            cluster.replace_disk(dict(cluster.store.values))
        else:
            cluster.replace_disk({}, cluster.workers, backup=backup, is_bootstrapped=True)
        assert list_names(cluster) == [expected_name]

    run_script(replace_placer)


def test_only_a_gateway_may_fetch_the_connectors():
    assert [role for role, messages in PERMITTED_MESSAGES.items() if ConnectorRequest in messages] == [Role.GATEWAY]
