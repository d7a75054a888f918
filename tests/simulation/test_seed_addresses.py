"""Workers whose files name only a minority of the placers."""

from tests.simulation.test_regressions import is_member, run_script


def test_restarted_workers_join_although_their_files_name_one_of_three_placers():
    def restart_workers(cluster):
        addresses = cluster.placer_addresses
        cluster.placer_addresses = addresses[:1]
        for host in cluster.workers:
            cluster.network.crash_process(host, loses_power=False)
            cluster.network.start_process(host)
        cluster.placer_addresses = addresses
        cluster.scheduler.run_for(12.0)
        assert all(is_member(cluster, host.process) for host in cluster.workers)

    run_script(restart_workers, placer_count=3, cluster_sizes=(1, 1, 1))
