"""`wait` while a new standby is loading."""

from unittest import mock

from ridethrough.model.errors import RidethroughError
from ridethrough.worker.operator_host import instance
from tests.deployment.test_readiness import run_wait
from tests.simulation.test_operator_state import (
    collect_results,
    create_unloadable_kind,
    find_standby_cluster,
    make_schedule,
)

LOAD_SECONDS = 8.0


def is_wait_successful(cluster):
    try:
        run_wait(cluster, max_down_workers=1)
    except RidethroughError:
        return False
    return True


def test_wait_succeeds_only_after_a_new_standby_has_loaded():
    outcomes = []

    def replace_standby(cluster):
        cluster.scheduler.run_for(2 * LOAD_SECONDS)
        [host] = [host for host in cluster.hosts_by_cluster[find_standby_cluster(cluster)] if host in cluster.workers]
        cluster.network.crash_process(host, loses_power=False)
        for seconds in (LOAD_SECONDS / 2, LOAD_SECONDS):
            cluster.scheduler.run_for(seconds)
            outcomes.append(is_wait_successful(cluster))
        cluster.network.start_process(host)

    collect_results(make_schedule(placer_count=1, cluster_sizes=(1,) * 6), replace_standby, load_seconds=LOAD_SECONDS)
    assert outcomes == [False, True]


def test_wait_does_not_wait_for_an_operator_that_cannot_load():
    def check_readiness(cluster):
        cluster.scheduler.run_for(5)
        assert is_wait_successful(cluster)
        errors.clear()

    errors = ["no model file"]
    with mock.patch.object(instance, "logger"):
        collect_results(make_schedule(placer_count=1), check_readiness, create_unloadable_kind(errors))
