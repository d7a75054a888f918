"""Supervised etcd under the production cores: replicas on disks that can be rolled back, and generations."""

from itertools import product

from ridethrough.model.placers import StoreReport
from ridethrough.placer.api import requests
from ridethrough.placer.epochs.log import EpochLog
from ridethrough.store.base import decode_epoch_number
from tests.simulation import workload
from tests.simulation.cluster import VirtualCluster
from tests.simulation.store import StoreClient, VirtualStore

POLL_INTERVAL = 0.05


def get_number(values):
    return decode_epoch_number(values.get("head"))


class Generation(VirtualStore):
    def __init__(self, cluster, identifier):
        super().__init__(cluster.network, cluster.placers, cluster.monitor.observe_swap)
        self.identifier = identifier
        self.processes = set()  # a restarted placer has no vote until it has joined

    def count_voters(self, host):
        reachable = list_reachable(self.network, self._members, host)
        return sum(member.process in self.processes for member in reachable)

    def is_available(self, host):
        return host.process in self.processes and 2 * self.count_voters(host) > len(self._members)


def list_reachable(network, hosts, origin):
    return [host for host in hosts if host.is_running and (host is origin or network.is_connected(origin, host))]


class Member:
    """Stands for `EtcdSupervisor` and its store in one placer process."""

    def __init__(self, cluster, process):
        self._cluster, self._process, self._host = cluster, process, process.host
        self._generation = Generation(cluster, 0)

    def __getattr__(self, name):
        return getattr(StoreClient(self._generation, self._host), name)

    def _send_report(self, core):
        has_quorum, saved_epoch = self._generation.is_available(self._host), get_number(self._cluster.disks[self._host])
        is_new = self._cluster.is_new
        core.evidence.set_report(StoreReport("voter", has_quorum, self._generation.identifier, saved_epoch, is_new))

    async def run(self):
        cluster, host, core = self._cluster, self._host, self._process.node
        self._send_report(core)
        disk = VirtualStore(cluster.network, [], None)
        disk.values = cluster.disks[host]
        if record := await EpochLog(StoreClient(disk, host)).read_verified_record():
            core.publish_record(record)
        while True:
            await self._process.sleep(POLL_INTERVAL * cluster.scheduler.random.uniform(0.5, 1.5))
            self._generation = cluster.join_generation(host) or self._generation
            self._send_report(core)
            if self._generation.is_available(host) and cluster.scheduler.random.random() < cluster.save_probability:
                values = self._generation.values
                if get_number(cluster.disks[host]) > get_number(values):
                    values.update(cluster.disks[host])
                elif values.get("head") != cluster.disks[host].get("head"):
                    cluster.disks[host] = dict(values)
                    cluster.snapshots[host].append(cluster.disks[host])
            self._send_report(core)


class SupervisedCluster(VirtualCluster):
    def __init__(self, schedule, scheduler, monitor):
        super().__init__(schedule, scheduler, monitor)
        self.disks = {host: {} for host in self.placers}
        self.snapshots = {host: [{}] for host in self.placers}
        self.generation = Generation(self, 0)
        self.is_new = True
        self.save_probability = 1.0  # per poll

    def open_store(self, process):
        member = Member(self, process)
        process.start_task(member.run())
        return member

    async def initialize_store(self, controller):
        if self.is_new:
            await super().initialize_store(controller)

    def join_generation(self, host):
        """Return the generation of `host`, after joining a live quorum or founding one with a majority."""
        reachable, generation = list_reachable(self.network, self.placers, host), self.generation
        if 2 * generation.count_voters(host) > len(self.placers):
            generation.processes.add(host.process)
        elif 2 * len(reachable) > len(self.placers):
            self.generation = Generation(self, generation.identifier + 1)
            self.generation.processes = {member.process for member in reachable}
            generation.processes -= self.generation.processes
            self.monitor.trace_event(f"{[member.name for member in reachable]} founded a generation")
        return self.generation if host.process in self.generation.processes else None


def hide_change_from_relays(cluster):
    """Two of three placers save a change that no worker receives. One is then rolled back, and the other is absent."""
    network, run_for, (first, second, third) = cluster.network, cluster.scheduler.run_for, cluster.placers
    cluster.is_new = False
    network.crash_process(third, False)
    run_for(1.0)
    old_disk, others = cluster.disks[second], [host for host in network.hosts.values() if host not in cluster.placers]
    network.block_routes(routes := [*product(cluster.placers, others), *product(others, cluster.placers)])
    cluster.administrator.submit_request(requests.create_undeploy_request(workload.MAIN_PIPELINE), host=first)
    run_for(0.9)
    for host in (first, second):
        network.crash_process(host, True)
    for link in network.list_links():
        link.abort_connection()
    cluster.disks[second] = old_disk
    network.unblock_routes(routes)
    for host in (second, third):
        network.start_process(host)
    cluster.administrator.submit_request(requests.create_drain_request(f"worker:{cluster.workers[0].name}"))
    run_for(15.0)
    network.start_process(first)


def inject_disk_faults(cluster):
    """Change pipelines and drains while placers restart with old disks, and workers restart or are cut off.

    One disk with the latest saved epoch is never rolled back, but may stay absent until the end.
    """
    generator, network, placers = cluster.scheduler.random, cluster.network, cluster.placers
    cluster.is_new, routes = False, []

    def crash_hosts(hosts):
        for host in hosts:
            if host.process:
                network.crash_process(host, generator.random() < 0.3)

    def start_hosts(hosts):
        for host in hosts:
            if not host.process:
                network.start_process(host)

    def restart_majority():
        crash_hosts(placers if generator.random() < 0.7 else generator.sample(placers, len(placers) // 2 + 1))
        intact = max(generator.sample(placers, len(placers)), key=lambda host: get_number(cluster.disks[host]))
        for host in placers:
            if host is not intact and not host.process and generator.random() < 0.7:
                cluster.disks[host] = generator.choice(cluster.snapshots[host][-6:])
                cluster.monitor.trace_event(f"{host.name} is rolled back to {get_number(cluster.disks[host])}")
        start_hosts(host for host in placers if generator.random() < (0.2 if host is intact else 0.9))

    def restart_workers():
        hosts = generator.sample(cluster.workers, generator.randint(1, len(cluster.workers)))
        crash_hosts(hosts)
        start_hosts(hosts)

    def cut_workers():
        network.unblock_routes(routes)
        groups = [hosts for hosts in cluster.hosts_by_cluster.values() if generator.random() < 0.4]
        hosts = [host for group in groups for host in group if host in cluster.workers]
        others = [host for host in network.hosts.values() if host not in hosts]
        routes[:] = [*product(hosts, others), *product(others, hosts)]
        network.block_routes(routes)
        cluster.monitor.trace_event(f"cut off {[host.name for host in hosts]}")

    def change_pipeline():
        version = generator.randrange(workload.VERSION_COUNT)
        cluster.administrator.deploy_pipeline(workload.build_main_pipeline(cluster.schedule, version))

    def change_drain():
        create_request = generator.choice((requests.create_drain_request, requests.create_undrain_request))
        cluster.administrator.submit_request(create_request(f"worker:{generator.choice(cluster.workers).name}"))

    def crash_placer():
        crash_hosts([generator.choice(placers)])

    def start_placers():
        start_hosts(placers)

    weights = {restart_majority: 3, change_pipeline: 4, change_drain: 1, cut_workers: 3, restart_workers: 1}
    weights |= {crash_placer: 1, start_placers: 1}
    for action in generator.choices(list(weights), list(weights.values()), k=12):
        cluster.save_probability = generator.choice((1.0, 1.0, 0.1))
        cluster.monitor.trace_event(action.__name__)
        action()
        cluster.scheduler.run_for(generator.choice((0.05, 0.3, 1.5, 6.0)) * generator.random())
    cluster.save_probability = 1.0
    network.unblock_routes(routes)
    start_placers()
