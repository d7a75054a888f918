"""`wait` against a simulated placer."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from ridethrough.deployment.readiness import wait_until_ready
from ridethrough.model.errors import RidethroughError
from ridethrough.placer.api.status import build_health, build_status
from tests.simulation.test_regressions import run_script

FLEET = {"cluster_sizes": (2, 2, 2), "placer_count": 1, "utilization": 0.3}


def run_wait(cluster, is_ready=True, is_stale=False, **limits):
    core = cluster.placers[0].process.node
    admin = mock.AsyncMock()
    admin.get_status.return_value = replace(build_status(core, core.controller.state, {}, 0), is_stale=is_stale)
    admin.get_health.return_value = [replace(build_health(core, 0), is_ready=is_ready)]
    asyncio.run(wait_until_ready(admin, 0, **limits))


@pytest.mark.parametrize("restarts_placer", [False, True])
def test_dead_workers_that_the_epoch_still_names_count_as_down(restarts_placer):
    def crash_workers(cluster):
        cluster.scheduler.run_for(5.0)  # for the classifier's standby
        run_wait(cluster)
        for host in (*cluster.placers[:restarts_placer], *cluster.workers[1:]):
            cluster.network.crash_process(host, loses_power=False)
        if restarts_placer:
            cluster.network.start_process(cluster.placers[0])
        cluster.scheduler.run_for(2.0)
        assert cluster.monitor.head.incarnations.all()
        with pytest.raises(RidethroughError, match="workers are down: 1 in c0, 2 in c1, 2 in c2"):
            run_wait(cluster, max_down_workers=4)
        if not restarts_placer:  # a restarted one also waits for the reports about the classifier's state
            run_wait(cluster, max_down_workers=5)
        for host in cluster.workers[1:]:
            cluster.network.start_process(host)

    run_script(crash_workers, **FLEET)


def test_no_limit_excuses_placers_that_cannot_commit():
    def check_placers(cluster):
        with pytest.raises(RidethroughError, match="placer 0 is not ready"):
            run_wait(cluster, is_ready=False, max_down_placers=1)
        with pytest.raises(RidethroughError, match="cannot confirm"):
            run_wait(cluster, is_stale=True)

    run_script(check_placers, **FLEET)


@pytest.mark.parametrize("placer_count", [1, 3])
async def test_refused_changes_fail_the_wait_only_with_a_single_placer(placer_count):
    """A restore onto several placers must complete while most clusters are down."""
    placers = [mock.Mock(index=index, is_ready=True) for index in range(placer_count)]
    admin = mock.AsyncMock()
    admin.get_health.return_value = placers
    admin.get_status.return_value = mock.Mock(
        is_stale=False, placers=placers, clusters={}, gateways={}, unreplicated_operators=[], change_refusal="no relays"
    )
    with pytest.raises(RidethroughError, match="no relays") if placer_count == 1 else contextlib.nullcontext():
        assert await wait_until_ready(admin, 0) == "no relays"
