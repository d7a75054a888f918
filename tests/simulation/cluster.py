"""Builds a schedule's hosts around the production cores."""

from functools import partial

from ridethrough.model.config import PlacerEndpoint, Role
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.placers import StoreReport
from ridethrough.placer.api.changes import ChangeApplier
from ridethrough.placer.config import PlacerConfig, PlacerSettings
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.storage import initialize_empty_store
from ridethrough.store.backup import encode_backup
from ridethrough.store.etcd.config import EtcdConfig, EtcdMember
from ridethrough.transport.messages import Register
from ridethrough.worker.core import WorkerCore
from tests.launchers import InlineLauncher
from tests.simulation import workload
from tests.simulation.administrator import Administrator
from tests.simulation.clients import ProducerApplication, SubscriberApplication
from tests.simulation.network import VirtualNetwork
from tests.simulation.receivers import start_receivers
from tests.simulation.scheduler import Host
from tests.simulation.store import StoreClient, VirtualStore

# Each producer's share index, share count and redundancy. The other modes are those of `receivers.INGESTIONS`.
PRODUCER_SHARES = {"single": [(0, 1, False)], "split": [(0, 2, False), (1, 2, False)], "redundant": [(0, 1, True)] * 2}
SUBSCRIPTIONS = (("root", 1.0), ("classifier", 1.0), ("root", 0.6))  # output and min_coverage
CLAIM_TIMEOUT = 5.0
UNUSED_ETCD_CONFIG = EtcdConfig([EtcdMember("unused", "", "http://127.0.0.1:1")], 0, external=True)


class VirtualCluster:
    backup = None  # the contents of `restore_file`

    def __init__(self, schedule, scheduler, monitor):
        self.schedule, self.scheduler, self.monitor = schedule, scheduler, monitor
        self.inventory = workload.build_inventory(schedule)
        self.network = VirtualNetwork(scheduler, schedule, monitor.observe_message)
        self.administrator = Administrator(self)
        self.hosts_by_cluster = {cluster.name: [] for cluster in self.inventory.clusters}
        self.placers, self.workers, self.producers, self.subscribers = [], [], [], []
        self.senders, self.receivers = [], []  # the receivers are among `producers`
        for cluster in self.inventory.clusters:
            for index in range(cluster.machines):
                host = Host(f"{cluster.name}/{index}", Role.WORKER, partial(self._create_worker, cluster.name, index))
                self.workers.append(host)
                self.hosts_by_cluster[cluster.name].append(host)
        for index in range(schedule.placer_count):
            cluster = self.inventory.clusters[index % len(self.inventory.clusters)]
            self.placers.append(Host(f"placer-{index}", Role.PLACER, partial(self._create_placer, cluster.name, index)))
            self.hosts_by_cluster[cluster.name].append(self.placers[-1])
        self.placer_addresses = [host.address for host in self.placers]
        self.store = VirtualStore(
            self.network, [] if schedule.has_external_store else self.placers, monitor.observe_swap
        )
        self.network.hosts.update({host.name: host for host in (*self.placers, *self.workers)})

    def start_clients(self, pipeline_name):
        is_main = pipeline_name == workload.MAIN_PIPELINE
        shares = PRODUCER_SHARES.get(self.schedule.producer_mode if is_main else "single", ())
        if not shares and not self.producers:
            start_receivers(self)
        subscriptions = SUBSCRIPTIONS[: self.schedule.subscriber_count if is_main else 1]
        for hosts, role, application, argument_lists in (
            (self.producers, Role.PRODUCER, ProducerApplication, shares),
            (self.subscribers, Role.READER, SubscriberApplication, subscriptions),
        ):
            for index, arguments in enumerate(argument_lists):
                if (name := f"{pipeline_name}-{role}-{index}") not in self.network.hosts:
                    hosts.append(Host(name, role, partial(application, self, pipeline_name, *arguments)))
                    self.network.start_process(hosts[-1])

    def list_leaders(self):
        return [host for host in self.placers if host.process and host.process.node.election.is_leader]

    def find_control_plane_defect(self):
        """Return why the placers and workers have not converged, or None. Every host must be running."""
        epoch = self.monitor.head
        if epoch is None or self.administrator.pending_requests:
            return "the first epoch or an admin request is pending"
        running = {host.process.identity.incarnation for host in self.workers}
        for host in self.workers:
            identity = host.process.identity
            if identity.cluster in epoch.cluster_names:
                slots = epoch.get_cluster_slots(epoch.cluster_names.index(identity.cluster))
                if identity.incarnation in epoch.incarnations[slots]:
                    if epoch.format_worker_name(epoch.find_slot(identity.incarnation)) != host.name:
                        return f"{host.name} has another name in epoch {epoch.number}"
                    if host.process.node.feed.number != epoch.number:
                        return f"{host.name} does not hold epoch {epoch.number}"
                elif not running.issuperset(epoch.incarnations[slots].tolist()):
                    return f"{host.name} is not a member of epoch {epoch.number}"
        for host in self.placers:
            state = host.process.node.controller.state
            if state is None or state.epoch.number != epoch.number:
                return f"{host.name} has not loaded epoch {epoch.number}"
        return None if len(self.list_leaders()) == 1 else f"{len(self.list_leaders())} placers lead"

    def wait_for_claims(self):
        """Call this in a script that counts epochs from its start, because the producers' first claims add some."""
        end_time = self.scheduler.time + CLAIM_TIMEOUT
        while self.find_control_plane_defect() or not all(
            self.monitor.head.find_ownership(workload.MAIN_PIPELINE).find_sources(host.process.node.owner)
            for host in self.producers
        ):
            assert self.scheduler.time < end_time
            self.scheduler.run_for(0.05)

    def find_defect(self, start_wall_time):
        """Return why service is not fully restored for a window that ends after `start_wall_time`, or None."""
        if defect := self.find_control_plane_defect():
            return defect
        epoch = self.monitor.head
        if UNASSIGNED in epoch.operator_slots:
            return f"epoch {epoch.number} sheds operators"
        members = {member.incarnation for member in epoch.gateways}
        for host in self.receivers:
            if host.role == Role.GATEWAY and host.process.node.membership.owner not in members:
                return f"{host.name} is not a member of epoch {epoch.number}"
        for host in self.subscribers:
            subscriber = host.process.node
            result = subscriber.last_result
            if epoch.find_deployment(subscriber.pipeline_name) and not (
                result is not None
                and result.commit_epoch == epoch.number
                and result.window_end_ms > start_wall_time * 1000
                and result.coverage >= subscriber.expected_coverage
                and result.on_time
            ):
                return f"{host.name} has no complete, on-time result of epoch {epoch.number}; the last is {result}"
        return None

    def open_store(self, process):
        return StoreClient(self.store, process.host)

    async def initialize_store(self, controller):
        if self.backup is None:
            await controller.create_first_epoch(self.inventory)
        else:
            await initialize_empty_store(controller, self.inventory, self.backup)

    def restore_from_file(self, values):
        """Follow the documented procedure: start bootstrapped placers on an empty store, with a `restore_file`."""
        self.store.values, self.backup = {}, encode_backup(values)
        report = StoreReport("external", has_quorum=True, is_bootstrapped=True, is_restoring=True)
        for host in self.placers:
            host.process.node.evidence.set_report(report)

    def _create_worker(self, cluster_name, index, process, network):
        host, generator = process.host, self.scheduler.random
        if generator.random() < 0.5:  # otherwise it listens on its predecessor's port
            host.address = f"{host.name}:{generator.randrange(2, 65536)}"
        process.identity = Register(cluster_name, index, network.keychain.incarnation, host.address)
        process.launcher = InlineLauncher(process.call_later)
        return WorkerCore(process.identity, self.placer_addresses, network, process.launcher)

    def _create_placer(self, cluster_name, index, process, network):
        config = PlacerConfig(
            placers=tuple(PlacerEndpoint(address, "") for address in self.placer_addresses),
            token="",
            listen=process.host.address,
            token_digests={},
            index=index,
            http_listen="",
            data_directory="",
            inventory_file="",
            cluster=cluster_name,
            etcd=UNUSED_ETCD_CONFIG,
            settings=PlacerSettings(
                solve_time_limit_s=3600.0,  # never reached, so no result depends on the real clock
                repair=self.schedule.repair,
                max_linked_workers=self.schedule.max_linked_workers,
                rebalance_delay_s=self.schedule.rebalance_delay,
            ),
        )
        store = self.open_store(process)
        core = PlacerCore(config, network, store, process, self.initialize_store)
        process.applier = ChangeApplier(core.controller, store, process)
        return core
