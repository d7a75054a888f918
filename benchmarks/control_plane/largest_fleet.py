"""Times the placers' repair of a power domain among 100,000 workers in 5,000 clusters, on a virtual clock.

    python -m benchmarks.control_plane.largest_fleet [--clusters 5000] [--faults crash pause]

It extends `virtual_fleet.py`. Only the three contacts of each cluster run a worker's core. The others only answer
probes, and their relays report them until the cluster fails. No reading is sent, and the first epoch has every worker.
The start takes no CPU time, so its figures mean nothing.
"""

import math

from benchmarks.control_plane import virtual_fleet
from benchmarks.control_plane.virtual_machines import MeasuredProcess
from benchmarks.main_job.workloads import keep_aggregates, make_reference
from ridethrough.model.epoch import CauseKind
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline, encode_document
from ridethrough.transport import messages
from ridethrough.transport.feed import encode_update
from ridethrough.worker.core import WorkerCore
from tests.epochs import RecordingLink

MACHINE_COUNT = 20  # of each cluster
RELAY_INDICES, WITNESS_INDEX = (0, 1), MACHINE_COUNT - 1
UNCHARGED_SECONDS = 2.0  # after the first epoch, in which the relays connect to their monitors


class SeedLink(RecordingLink):
    cutoff_time = math.inf


class DismissedWorker:
    def handle_message(self, link, message, now):
        if isinstance(message, messages.Probe):
            link.send(messages.ProbeReply(message.sequence, message.epoch))
        elif isinstance(message, messages.Dismissal):
            link.close()

    def handle_close(self, link, now):
        pass

    def advance(self, now):
        return math.inf


class LargestFleet(virtual_fleet.VirtualFleet):
    settings = PlacerSettings(rebalance_delay_s=3600.0)

    def start_fleet(self):
        MeasuredProcess.is_charged = False
        for host in (*self.placers, *self.workers):
            self.network.start_process(host)
        for hosts in self.hosts_by_cluster.values():
            for index in range(len(RELAY_INDICES), WITNESS_INDEX):
                relay = hosts[RELAY_INDICES[index % len(RELAY_INDICES)]].process
                heartbeat = messages.Heartbeat(hosts[index].process.identity.incarnation, interval=1e9)
                relay.node.control.handle_message(RecordingLink(), heartbeat, relay.read_clock())
        self.set_fault("pause", self.workers, True)
        self.run_until(lambda: self.records)
        self.set_fault("pause", self.workers, False)
        update = encode_update(self.records[0][1], None)
        for process in (host.process for host in self.workers if isinstance(host.process.node, WorkerCore)):
            process.deliver_event(self.scheduler.time, SeedLink(), update)  # the placers would send 900 kB to each
        self.run_until(lambda: all(host.process.node.has_caught_up for host in self.placers))
        self.run_for(UNCHARGED_SECONDS)
        MeasuredProcess.is_charged = True

    def initialize_store(self, controller):
        pipelines = {self.pipeline.name: compile_pipeline(self.pipeline)}
        change = MembershipChange(joined=[host.process.identity for host in self.workers], cause=CauseKind.START)
        return controller.commit_repair(None, Specification(encode_document(self.inventory), pipelines, ()), change)

    def create_worker(self, cluster_name, index, process, network):
        if index in (*RELAY_INDICES, WITNESS_INDEX):
            return super().create_worker(cluster_name, index, process, network)
        process.identity = messages.Register(cluster_name, index, network.keychain.incarnation, process.host.address)
        return DismissedWorker()


def create_fleet(arguments):
    pipeline, inventory = make_reference(arguments.seed, arguments.scale, cluster_count=arguments.clusters)
    return LargestFleet(keep_aggregates(pipeline), inventory, arguments)


if __name__ == "__main__":
    parser = virtual_fleet.create_parser(__doc__)
    parser.add_argument("--clusters", type=int, default=5000)
    parser.set_defaults(slow_share=0.0, stolen_share=0.0015, rest=2.0, outage=2.0)
    options = parser.parse_args()
    virtual_fleet.prepare_process()
    virtual_fleet.run_benchmark(create_fleet(options), options)
