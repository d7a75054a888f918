"""A placer that cannot repair must not lead."""

from itertools import product

import pytest
from msgspec.structs import replace

from tests.simulation.test_regressions import is_member, run_script


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("unreachable", ["workers", "store"])
def test_a_placer_that_cannot_repair_is_not_elected(unreachable, index):
    def restart_placers(cluster):
        network, impaired, process = cluster.network, cluster.placers[index], cluster.workers[0].process
        workers = cluster.workers if unreachable == "workers" else []
        for host in cluster.placers:
            network.crash_process(host, loses_power=False)
        network.block_routes(routes := [*product([impaired], workers), *product(workers, [impaired])])
        for host in cluster.placers:
            network.start_process(host)
        evidence = impaired.process.node.evidence
        evidence.report = replace(evidence.report, has_quorum=unreachable != "store")
        cluster.scheduler.run_for(6.0)
        (leader,) = cluster.list_leaders()
        network.crash_process(process.host, loses_power=False)
        cluster.scheduler.run_for(1.0)
        assert leader is not impaired and not is_member(cluster, process)
        network.unblock_routes(routes)
        network.start_process(process.host)

    run_script(restart_placers, placer_count=3)
