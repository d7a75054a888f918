"""Measures the CPU time of each stage of a window and of a recovery, on the production cores without sockets.

Run it as `python -m benchmarks.main_job.recovery_stages [--scale 10]`.
"""

import argparse
import contextlib
import statistics
import time
from collections import defaultdict

import numpy as np
from pyroaring import BitMap

from benchmarks.main_job.workloads import make_reference
from ridethrough.client.producer.core import ProducerCore
from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.owners import InputKey, InputKind, OwnerGroup, Ownership
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.ownership.epoch import build_ownership_state
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.process.setup import retain_freed_memory
from ridethrough.solver.planner import plan, warm_up
from ridethrough.transport import messages
from ridethrough.transport.feed import encode_update
from ridethrough.transport.node import Instant
from ridethrough.worker.core import WorkerCore
from tests.epochs import RecordingLink, RecordingNetwork, list_identities, make_state
from tests.launchers import InlineLauncher

START = 1_800_000_000
TICK_COUNT = 10
SAMPLED_WORKER_COUNT = 60

samples = defaultdict(list)


@contextlib.contextmanager
def measure_stage(name):
    start = time.thread_time()
    yield
    samples[name].append(1000 * (time.thread_time() - start))


def grant_sources(state):
    """Return the next state, in which the producer of `run_producer` owns every source."""
    ((name, version),) = state.specification.pipelines.items()
    sources, owner = BitMap(range(len(version.graph.source_values))), RecordingNetwork().keychain.incarnation
    ownership = Ownership(name, (OwnerGroup(InputKey(InputKind.PRODUCER, is_redundant=True), sources, (owner,)),))
    change = MembershipChange(cause=CauseKind.OWNERSHIP)
    return build_ownership_state(state, change, {name: ownership}, state.epoch.number + 1, START)[0]


def run_placer(state):
    inventory, epoch = state.specification.inventory, state.epoch
    domain = inventory.clusters[state.clusters[state.specification.main_output]].domains[0]
    slots = np.r_[tuple(map(epoch.get_cluster_slots, inventory.find_clusters(domain)))]
    with measure_stage("placer: worker table"):
        change = MembershipChange(failed=epoch.incarnations[slots].tolist())
        proposal = Proposal(state, state.specification, change, PlacerSettings())
    with measure_stage("placer: repair"):
        clusters = proposal.repair_placement()
    with measure_stage("placer: assign workers, encode, verify"):
        successor, _ = proposal.build_state(clusters, epoch.number + 1, START)
    with measure_stage("placer: delta"):
        delta = encode_update(successor.record, state.record)
    samples["size of the epoch (KB)"].append(len(successor.record.data) / 1000)
    samples["size of the delta (KB)"].append(len(delta.payload) / 1000)
    return delta


def run_producer(state, snapshot, ownership_delta, delta):
    (version,) = state.specification.pipelines.values()
    network, link, now = RecordingNetwork(), RecordingLink(), Instant(0, START)
    core = ProducerCore(["localhost:0"], version.name, network)
    for message in (snapshot, messages.CatalogReply(version.catalog_blob.data)):
        core.handle_message(link, message, now)
    counts = core.view.catalog.declared_counts
    indices = np.arange(len(counts))
    core.sealer.advance_watermark(START * 10**9, indices, START)
    core.advance(now)
    for tick in range(TICK_COUNT):
        sources = indices.repeat(counts * (tick + 1) // TICK_COUNT - counts * tick // TICK_COUNT)
        timestamps, values = (
            START * 10**9 + tick * 10**7 + np.arange(len(sources)),
            np.random.default_rng(tick).random(len(sources)),
        )
        with measure_stage("producer: accept a tenth of a window"):
            core.sealer.add_readings(sources, timestamps, values, 0, START + 0.9)
    now = Instant(1, START + 1)
    with measure_stage("producer: seal and batch a window"):
        core.sealer.advance_watermark((START + 1) * 10**9, indices, now.wall)
        core.advance(now)
    with measure_stage("producer: adopt an ownership epoch"):
        core.handle_message(link, ownership_delta, now)
        core.advance(now)
    with measure_stage("producer: adopt the epoch and replay"):
        core.handle_message(link, delta, now)
        core.advance(now)
    if not any(getattr(message, "rows", None) for link in network.links.values() for message in link.messages):
        raise RuntimeError("the producer has sent no rows")
    return network


def run_workers(state, snapshot, ownership_delta, delta, producer_network):
    link, now = RecordingLink(), Instant(0, START + 1)
    identities = list_identities(state.specification.inventory)
    for identity in identities[:: max(len(identities) // SAMPLED_WORKER_COUNT, 1)]:
        core = WorkerCore(identity, [], RecordingNetwork(), InlineLauncher())
        core.handle_message(link, snapshot, now)
        core.advance(now)
        if sent := producer_network.links.get(identity.address):
            with measure_stage("worker: reduce its batch and emit"):
                for message in sent.messages:
                    core.handle_message(link, message, now)
                core.advance(now)
        with measure_stage("worker: activate an ownership epoch"):
            core.handle_message(link, ownership_delta, now)
            core.advance(now)
        with measure_stage("worker: activate the epoch"):
            core.handle_message(link, delta, now)
            core.advance(now)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--machines", type=int, default=20)
    arguments = parser.parse_args()
    retain_freed_memory()
    warm_up()
    for seed in (1, 2, 3):
        state = make_state(*make_reference(seed, arguments.scale, machines=arguments.machines))
        proposal = Proposal(state, state.specification, MembershipChange(), PlacerSettings())
        state, _ = proposal.build_state(plan(state.specification.problem, thread_count=2), 3, START)
        first = grant_sources(state)
        state = grant_sources(first)
        updates = encode_update(first.record, None), encode_update(state.record, first.record)
        for _ in range(3):
            delta = run_placer(state)
            run_workers(state, *updates, delta, run_producer(state, *updates, delta))
    print(f"{'CPU milliseconds':45}  median    worst")
    for name, values in samples.items():
        print(f"{name:45}{statistics.median(values):8.2f} {max(values):8.2f}")


if __name__ == "__main__":
    main()
