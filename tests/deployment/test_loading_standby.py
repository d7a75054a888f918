"""`wait` while a new standby is loading."""

import pytest

from ridethrough.model.errors import RidethroughError
from tests.deployment.test_readiness import run_wait
from tests.simulation.test_operator_state import collect_results, find_standby_cluster, make_schedule

LOAD_SECONDS = 8.0


class PrematureReadinessError(Exception):
    """Distinguishes H75 from a failed assertion of the simulation."""


def is_wait_successful(cluster):
    try:
        run_wait(cluster, max_down_workers=1)
    except RidethroughError:
        return False
    return True


@pytest.mark.xfail(reason="H75: `wait` ignores a standby's phase", raises=PrematureReadinessError, strict=True)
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
    is_ready_while_loading, is_ready_after_loading = outcomes
    assert is_ready_after_loading
    if is_ready_while_loading:
        raise PrematureReadinessError(f"`wait` succeeded {LOAD_SECONDS / 2} s into a load of {LOAD_SECONDS} s")
