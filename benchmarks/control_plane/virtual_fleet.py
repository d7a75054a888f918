"""Fails the root's power domain in a fleet that exceeds one machine: placers, workers, producers and a subscriber.

    python -m benchmarks.control_plane.virtual_fleet [--scale 10] [--faults crash pause partition] [--slow-share 0.05]

`virtual_machines.py` has the model. Each source sends one reading per window, and the results' values are not checked.
It prints each epoch, and for each fault the coverage of its windows. Every fault starts from a fork of the same fleet.
"""

import argparse
import gc
import logging
import math
import os
import time
from collections import defaultdict
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.control_plane.virtual_machines import Machine, MeasuredHost, MeasuredNetwork, share_decoded_epochs
from benchmarks.main_job.workloads import make_reference
from ridethrough.client.producer import kernel_loading as producer_kernels
from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.model.config import PlacerEndpoint, Role
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer import reconciler
from ridethrough.placer.api import requests
from ridethrough.placer.api.changes import ChangeApplier, Submission
from ridethrough.placer.config import PlacerConfig, PlacerSettings
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.epochs.specification import compile_pipeline
from ridethrough.placer.planning import kernel_loading as placer_kernels
from ridethrough.transport.feed import EpochFeed, encode_update
from ridethrough.transport.messages import Register
from ridethrough.worker.core import WorkerCore
from ridethrough.worker.dataflow.tables import kernel_loading as worker_kernels
from tests.launchers import InlineLauncher
from tests.simulation.cluster import UNUSED_ETCD_CONFIG
from tests.simulation.scheduler import START_WALL_TIME, Scheduler, sleep
from tests.simulation.store import StoreClient, VirtualStore

CLUSTERS_PER_MACHINE, CORES_PER_MACHINE = 3, 4
PRODUCERS_PER_SCALE = 4
PLACER_COUNT = 5
STORE_DELAY = 0.003  # a third of one call
FAULT_PHASE = 0.95  # of a window
SLOW_STOLEN_SHARE = 0.6


class TimedWorker(WorkerCore):
    def __init__(self, fleet, process, *arguments):
        super().__init__(*arguments, InlineLauncher(process.call_later))
        self._fleet, self._process = fleet, process

    def _activate_epoch(self, record, slot, now):
        super()._activate_epoch(record, slot, now)
        if slot is not None:
            self._fleet.activation_times[record.epoch.number].append(self._process.charge_event())


class ShareProducer(ProducerCore):
    def __init__(self, fleet, sources, process, network):
        super().__init__(fleet.placer_addresses, fleet.pipeline.name, network)
        process.start_task(self._send_windows(fleet.scheduler, sources, process))

    async def _send_windows(self, scheduler, sources, process):
        while self.view is None or not self.claim_sources(sources, process.read_clock()):
            await sleep(0.05)
        while True:
            end_time = math.floor(scheduler.wall_time) + 1
            await sleep(end_time - scheduler.wall_time + 0.001)
            timestamps = np.full(len(sources), end_time * 10**9 - 1)
            self.add_readings(sources, 0, timestamps, np.ones(len(sources)), process.read_clock())
            self.set_watermark(end_time * 10**9, sources, process.read_clock())


class RootSubscriber(SubscriberCore):
    def __init__(self, fleet, process, network):
        super().__init__(fleet.placer_addresses, fleet.pipeline.name, network)
        self._fleet, self._results = fleet, self.add_subscription("root").results

    def advance(self, now):
        next_time = super().advance(now)
        while self._results:
            result = self._results.popleft()
            end_time = result.window_end_ms / 1000
            self._fleet.results[round(end_time - START_WALL_TIME)] = (
                result.coverage * result.on_time,
                now.wall - end_time,
            )
        return next_time


class VirtualFleet:
    settings = PlacerSettings()

    def __init__(self, pipeline, inventory, arguments):
        self.pipeline, self.inventory, self._arguments = pipeline, inventory, arguments
        self.scheduler = scheduler = Scheduler(arguments.seed)
        self.network = MeasuredNetwork(scheduler)
        self.activation_times = defaultdict(list)  # by epoch number
        self.results = {}  # the coverage and the latency, by the window's end
        self.records = []  # the time at which a placer first had each epoch, and its record
        self.hosts_by_cluster, self.workers, self.placers, self.clients = defaultdict(list), [], [], []
        for position, cluster in enumerate(inventory.clusters):
            if position % CLUSTERS_PER_MACHINE == 0:
                is_slow = scheduler.random.random() < arguments.slow_share
                share = SLOW_STOLEN_SHARE if is_slow else arguments.stolen_share
                machine = Machine(scheduler, CORES_PER_MACHINE, share, arguments.stall_ms / 1000)
            for index in range(cluster.machines):
                create_node = partial(self.create_worker, cluster.name, index)
                self.workers.append(MeasuredHost(f"{cluster.name}/{index}", Role.WORKER, create_node, machine))
                self.hosts_by_cluster[cluster.name].append(self.workers[-1])
        for index, name in enumerate(select_disjoint_clusters(inventory, PLACER_COUNT)):
            self.placers.append(self._create_host(f"placer-{index}", Role.PLACER, self._create_placer, name, index))
            self.hosts_by_cluster[name].append(self.placers[-1])
        self.placer_addresses = [host.address for host in self.placers]
        self.store = VirtualStore(self.network, [], lambda values: None)
        self.store.extra_delay = STORE_DELAY
        self.network.hosts.update({host.name: host for host in (*self.placers, *self.workers)})

    @property
    def epoch(self):
        return self.records[-1][1].epoch

    def run_until(self, is_done, timeout=180.0):
        deadline = self.scheduler.time + timeout
        while not is_done():
            if self.scheduler.time > deadline:
                raise TimeoutError(f"the condition is not met after {timeout} virtual seconds")
            self.scheduler.run_for(0.01)
            gc.freeze()  # a collection would traverse every process's objects, and be charged to one

    def run_for(self, seconds):
        end_time = self.scheduler.time + seconds
        self.run_until(lambda: self.scheduler.time >= end_time, math.inf)

    def start_fleet(self):
        for host in (*self.placers, *self.workers):
            self.network.start_process(host)
        self.run_until(lambda: self.records and self.epoch.incarnations.all())
        leader = next(host.process for host in self.placers if host.process.node.election.is_leader)
        leader.start_task(
            self._deploy_pipeline(leader, requests.create_deploy_request(compile_pipeline(self.pipeline)))
        )
        self.run_until(lambda: self.epoch.deployments)
        self.clients.append(self._create_host("subscriber", Role.READER, RootSubscriber, self))
        shares = np.array_split(np.arange(len(self.pipeline.sources)), PRODUCERS_PER_SCALE * self._arguments.scale)
        for index, sources in enumerate(shares):
            self.clients.append(self._create_host(f"producer-{index}", Role.PRODUCER, ShareProducer, self, sources))
        for host in self.clients:
            self.network.start_process(host)
        self.run_until(lambda: any(coverage > 0.999 for coverage, _ in self.results.values()))

    def list_domain_hosts(self):
        """Return the hosts of the root's power domain."""
        (graph,) = self.records[-1][1].graphs.values()
        cluster = self.inventory.clusters[self.epoch.find_cluster(self.epoch.operator_slots[graph.outputs["root"]])]
        names = (item.name for item in self.inventory.clusters if cluster.domains[0] in item.domains)
        return [host for name in names for host in self.hosts_by_cluster[name]]

    def set_fault(self, action, hosts, is_active):
        if action == "partition":
            self.network.isolate_hosts(hosts if is_active else ())
        for host in () if action == "partition" else hosts:
            if action == "pause":
                host.pause_count = int(is_active)
                host.process.request_wake(self.scheduler.time)
            elif is_active:
                self.network.crash_process(host, loses_power=False)
            else:
                self.network.start_process(host)

    def initialize_store(self, controller):
        return controller.create_first_epoch(self.inventory)

    def create_worker(self, cluster_name, index, process, network):
        process.identity = Register(cluster_name, index, network.keychain.incarnation, process.host.address)
        return TimedWorker(self, process, process.identity, self.placer_addresses, network)

    async def _deploy_pipeline(self, process, request):
        applier = ChangeApplier(process.node.controller, StoreClient(self.store, process.host), process)
        version, _ = await applier.read_version(request.target)
        submission = Submission(request, AdminChange(request.cause, "admin", "", "1"), version)
        await applier.apply_submissions([submission])
        submission.get_report()

    def _create_host(self, name, role, create_node, *arguments):
        machine = Machine(self.scheduler, 1, self._arguments.stolen_share, self._arguments.stall_ms / 1000)
        return MeasuredHost(name, role, partial(create_node, *arguments), machine)

    def _create_placer(self, cluster_name, index, process, network):
        endpoints = tuple(PlacerEndpoint(address, "") for address in self.placer_addresses)
        unused = dict.fromkeys(("token", "listen", "http_listen", "data_directory", "inventory_file"), "")
        config = PlacerConfig(
            placers=endpoints,
            token_digests={},
            index=index,
            cluster=cluster_name,
            etcd=UNUSED_ETCD_CONFIG,
            settings=self.settings,
            **unused,
        )
        store = StoreClient(self.store, process.host)
        core = PlacerCore(config, network, store, process, self.initialize_store)
        distribute_epoch = core._distribute_epoch

        def record_epoch(record, now):
            if not self.records or record.epoch.number > self.epoch.number:
                self.records.append((process.charge_event(), record))
            distribute_epoch(record, now)

        core._distribute_epoch = record_epoch
        return core


def measure_phase(fleet, name, run_phase):
    """Print the epochs, the windows and the CPU use of `run_phase()`. Times are in seconds after its start."""
    start_time, first_index, real_time = fleet.scheduler.time, len(fleet.records), time.monotonic()
    groups = {"placer": fleet.placers, "worker": fleet.workers, "client": fleet.clients}
    for host in fleet.network.hosts.values():
        host.cpu_seconds, host.handshake_count = 0.0, 0
    run_phase()
    duration = fleet.scheduler.time - start_time
    lines = [f"{name}: {duration:.1f} virtual seconds, {time.monotonic() - real_time:.0f} real"]
    for index, (commit_time, record) in list(enumerate(fleet.records))[first_index:]:
        epoch, update = record.epoch, encode_update(record, fleet.records[index - 1][1] if index else None)
        times = np.array(fleet.activation_times[epoch.number] or [math.nan]) - start_time
        built = [
            item / 1000 - START_WALL_TIME - start_time for item in (epoch.detected_ms or math.nan, epoch.created_ms)
        ]
        lines.append(
            "  epoch {}: detected {:.2f}, built {:.2f}, committed {:.2f}; activated by half {:.2f}, 90% {:.2f}, 99% "
            "{:.2f}, all {:.2f}; {} bytes; {}".format(
                *(epoch.number, *built, commit_time - start_time, *np.quantile(times, (0.5, 0.9, 0.99, 1))),
                *(len(update.payload), epoch.cause[:80]),
            )
        )
    first_end = max(int(start_time) + 1, min(fleet.results, default=0))
    windows = [fleet.results.get(end, (0.0, math.nan)) for end in range(first_end, int(start_time + duration))]
    if fleet.results:
        lines.append(f"  LCS {sum(1 - coverage for coverage, _ in windows):.3f}; coverage and latency of each window:")
        lines.append("  " + " ".join(f"{coverage:.3f}/{latency:.2f}" for coverage, latency in windows))
    for kind, hosts in groups.items():
        cores = [host.cpu_seconds / duration for host in hosts] or [0.0]
        count = sum(host.handshake_count for host in hosts)
        lines.append(f"  {kind}s: {sum(cores):.2f} cores, the busiest {max(cores):.3f}; {count} links opened")
    print("\n".join(lines), flush=True)


def measure_fault(fleet, action, arguments):
    def run_phase(is_active, seconds):
        fleet.set_fault(action, hosts, is_active)
        fleet.run_for(seconds)

    fleet.scheduler.run_for((FAULT_PHASE - fleet.scheduler.time) % 1)
    hosts = fleet.list_domain_hosts()
    measure_phase(fleet, action, partial(run_phase, True, arguments.outage))
    if arguments.recovery:
        measure_phase(fleet, f"{action}'s return", partial(run_phase, False, arguments.recovery))


def create_parser(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", type=int, default=10, help="times 1,200 workers and 3,000 operators")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--standby-epoch", choices=("auto", "always", "never"), default="auto")
    parser.add_argument("--faults", nargs="*", choices=("crash", "pause", "partition"), default=("crash", "pause"))
    parser.add_argument("--stolen-share", type=float, default=0.02, help="of every host's time")
    parser.add_argument("--slow-share", type=float, default=0.05, help=f"of the hosts; they lose {SLOW_STOLEN_SHARE}")
    parser.add_argument("--stall-ms", type=float, default=30, help="the mean duration of a stall")
    parser.add_argument("--rest", type=float, default=8, help="seconds of each of the two phases before the faults")
    parser.add_argument("--outage", type=float, default=6)
    parser.add_argument("--recovery", type=float, default=0, help="seconds that are measured after the outage")
    return parser


def create_fleet(arguments):
    pipeline, inventory = make_reference(arguments.seed, arguments.scale)
    sources = tuple(replace(source, rate=1.0) for source in pipeline.sources)
    return VirtualFleet(replace(pipeline, sources=sources, standby_epoch=arguments.standby_epoch), inventory, arguments)


def prepare_process():
    logging.basicConfig(level=logging.ERROR)
    placer_kernels.load_kernels()
    worker_kernels.load_kernels()
    producer_kernels.warm_up()
    gc.disable()
    EpochFeed.receive_update = share_decoded_epochs()
    reconciler._intersect_sets = frozenset.intersection  # five placers would evict each other's entry from its cache


def run_benchmark(fleet, arguments):
    measure_phase(fleet, "start", fleet.start_fleet)
    for name in ("settling", "rest"):
        measure_phase(fleet, name, partial(fleet.run_for, arguments.rest))
    for action in arguments.faults:
        if os.fork() == 0:
            measure_fault(fleet, action, arguments)
            return
        if status := os.waitstatus_to_exitcode(os.wait()[1]):
            raise RuntimeError(f"the process of the fault {action!r} exited with status {status}")


if __name__ == "__main__":
    options = create_parser(__doc__).parse_args()
    prepare_process()
    run_benchmark(create_fleet(options), options)
