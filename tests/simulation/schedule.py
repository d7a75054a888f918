"""Draws a schedule from a seed: a small deployment, and the faults to inject into it."""

import random
from dataclasses import dataclass, replace

from tests.simulation.link_faults import PARTIAL_PARTITIONS

# Each name is a method of `FaultInjector`.
FAULT_WEIGHTS = {
    "kill_hosts": 4,
    "cut_power": 3,
    "pause_hosts": 4,
    "isolate_hosts": 4,
    "cut_one_way": 3,
    "cut_routes": 3,
    "cut_domain": 4,
    "lose_packets": 2,
    "depose_leader": 2,
    "interrupt_commit": 4,
    "stop_worker": 1,
    "slow_hosts": 1,
    "reset_links": 2,
    "stall_links": 2,
    "disorder_messages": 3,
    "shift_clocks": 3,
    "fail_store_calls": 3,
    "slow_store": 1,
    "disconnect_store": 1,
    "restart_producer": 2,
    "stop_producer": 1,
    "update_pipeline": 4,
    "toggle_pipeline": 2,
    "drain_target": 2,
    "change_inventory": 2,
}
PRODUCER_MODE_WEIGHTS = {
    "gateway": 1,
    "standalone_gateway": 1,
    "single": 4,
    "split": 2,
    "redundant": 2,
    "redundant_gateways": 2,
    "balanced_gateways": 1,
    "three_gateways": 1,
    "standalone_gateways": 0.5,
    "moving_producers": 0.5,
    "mixed_inputs": 0.5,
}
MOVING_MODES = ("standalone_gateways", "moving_producers", "mixed_inputs")  # a sender changes a source's owner
# For `draw_ownership_schedule`: half of its faults address the receivers.
OWNERSHIP_MODES = ("balanced_gateways", "three_gateways", *MOVING_MODES)
RECEIVER_FAULTS = ("kill_hosts", "cut_power", "pause_hosts", "isolate_hosts", "cut_one_way", "stop_producer")
# For `draw_overlapping_schedule`.
OUTAGES = ("kill_hosts", "cut_power", "pause_hosts", "isolate_hosts")
ROOT_TARGETS = ("root", "root_domain", "root_domain", "standby_root_domain", "classifier_domain")
CONCURRENT_EVENTS = (
    "update_pipeline",
    "update_pipeline",
    "drain_target",
    "drain_target",
    "toggle_pipeline",
    "change_inventory",
    "stop_worker",
    "interrupt_commit",
    "cut_domain",
    "lose_packets",
    "restart_producer",
)


@dataclass(frozen=True)
class Fault:
    action: str
    start_time: float  # seconds after the deployment
    duration: float
    target: str | None = None  # a key of `FaultInjector.select_hosts`, or a commit step; None draws one


@dataclass(frozen=True)
class Schedule:
    seed: int
    faults: tuple[Fault, ...] = ()
    placer_count: int = 3
    cluster_sizes: tuple[int, ...] = (2, 1, 1)
    utilization: float = 0.5
    window_ms: int = 400
    deadline_ms: int = 400
    producer_mode: str = "single"  # a key of PRODUCER_MODE_WEIGHTS
    has_producer_ids: bool = False
    subscriber_count: int = 1
    has_declared_rates: bool = False
    repair: bool = True
    standby_epoch: str = "never"  # of both pipelines
    rebalance_delay: float = 5.0
    max_linked_workers: int = 2000
    has_external_store: bool = False
    latency: float = 0.001  # the mean, one way
    quantum: float = 0.013  # see `Process`
    event_cost: float = 0.0  # CPU seconds for each message that a process receives or sends
    encodes_all_messages: bool = False
    restores_backup: bool = False  # after the recovery from `faults`
    lasting_partition: str | None = None  # one of PARTIAL_PARTITIONS; coverage must return while it lasts
    idle_duration: float = 0.0  # fault-free seconds at the end, in which the cluster must be stable


def draw_schedule(seed, is_long=False):
    generator = random.Random(f"schedule {seed}")

    def choose_weighted(weights):
        return generator.choices(list(weights), list(weights.values()))[0]

    # Cost grows with virtual time, so few schedules are long enough for the timeouts of several seconds.
    sizes = {(0.6, 0.7, 5): 0 if is_long else 97, (2.0, 5.0, 7): 2.5, (6.0, 14.0, 12): 0.5}
    span, max_duration, max_count = choose_weighted(sizes)
    faults = [
        Fault(choose_weighted(FAULT_WEIGHTS), generator.uniform(0.1, 0.1 + span), generator.uniform(0.01, max_duration))
        for _ in range(generator.randint(2, max_count))
    ]
    return Schedule(
        seed=seed,
        faults=tuple(sorted(faults, key=lambda fault: fault.start_time)),
        placer_count=choose_weighted({1: 15, 3: 60, 5: 25}),
        cluster_sizes=choose_weighted({(1, 1, 1): 35, (2, 1, 1): 35, (3, 1, 1): 20, (2, 2, 2): 6, (3, 2, 1, 1, 1): 4}),
        utilization=generator.choice((0.3, 0.6, 0.95)),
        window_ms=choose_weighted({200: 1, 400: 4}),
        deadline_ms=generator.choice((400, 600, 1000)),
        producer_mode=choose_weighted(PRODUCER_MODE_WEIGHTS),
        subscriber_count=choose_weighted({1: 6, 2: 3, 3: 1}),
        has_declared_rates=generator.random() < 0.3,
        repair=generator.random() < 0.9,
        standby_epoch=choose_weighted({"never": 4, "always": 1}),
        rebalance_delay=choose_weighted({0.3: 1, 5.0: 2}),
        has_external_store=generator.random() < 0.4,
        latency=choose_weighted({0.0003: 5, 0.003: 4, 0.015: 1}),
        quantum=choose_weighted({0.0005: 1, 0.005: 1, 0.015: 8}),
        encodes_all_messages=generator.random() < 0.03,
        restores_backup=generator.random() < 0.04,
        lasting_partition=generator.choice(PARTIAL_PARTITIONS) if generator.random() < 0.1 else None,
        idle_duration=choose_weighted({0.0: 99, 8.0: 1}),
        has_producer_ids=generator.random() < 0.5,
    )


def draw_ownership_schedule(seed, is_long=False):
    """Senders move, split and repeat readings among receivers, which fail more often than in `draw_schedule`."""
    generator, schedule = random.Random(f"ownership {seed}"), draw_schedule(seed, is_long)
    max_duration = 8.0 if is_long else 2.5  # the first exceeds a lease and `max_lead_ms`
    faults = [
        Fault(
            generator.choice(RECEIVER_FAULTS),
            generator.uniform(0.1, 4.0),
            generator.uniform(0.01, max_duration),
            "producers",
        )
        for _ in range(generator.randint(1, 4))
    ]
    offset = generator.uniform(0, 3)  # so that the other faults also meet established owners
    faults += [replace(fault, start_time=fault.start_time + offset) for fault in schedule.faults[: len(faults)]]
    faults.sort(key=lambda fault: fault.start_time)
    return replace(schedule, faults=tuple(faults), producer_mode=generator.choice(OWNERSHIP_MODES))


def draw_fast_schedule(seed, is_long=False):
    """Deadlines from 100 ms, round trips up to 75 ms and CPU costs, such that a window without a fault is on time."""
    generator = random.Random(f"fast {seed}")
    window_ms, deadline_ms = generator.choice(((20, 100), (50, 100), (100, 100), (100, 250), (100, 250), (100, 400)))
    # A result crosses four links, each of which takes up to 0.75 round trips.
    round_trip = generator.choice([item for item in (0.001, 0.01, 0.02, 0.04, 0.075) if item <= deadline_ms / 5000])
    schedule = draw_schedule(seed, is_long)
    # A `Sender` waits for each window's answers, with retries, so it cannot follow a shorter window.
    fits_sender = window_ms >= 100 and deadline_ms >= 250 and round_trip <= 0.01
    return replace(
        schedule,
        producer_mode=schedule.producer_mode if fits_sender else generator.choice(("single", "split", "redundant")),
        window_ms=window_ms,
        deadline_ms=deadline_ms,
        latency=round_trip / 2,
        quantum=generator.choice((0.0005, 0.002)),
        event_cost=generator.choice((2e-5, 1e-4, 3e-4)),
        standby_epoch=generator.choice(("auto", "always", "never")),
    )


def draw_overlapping_schedule(seed, is_long=False):
    """At 100/250 ms with a standby epoch, a root fails or stalls while one or two other events are in progress."""
    generator = random.Random(f"overlapping {seed}")
    start_time, max_duration = generator.uniform(1.5, 2.0), 6.0 if is_long else 1.5
    if generator.random() < 0.2:
        target, duration = generator.choice(ROOT_TARGETS), generator.uniform(0.15, 1.0)
        faults = [Fault("pause_hosts", start_time + index * (duration + 0.3), duration, target) for index in range(3)]
    else:
        duration = generator.uniform(0.15, max_duration)
        faults = [Fault(generator.choice(OUTAGES), start_time, duration, generator.choice(ROOT_TARGETS))]
    for _ in range(generator.randint(1, 2)):
        action = generator.choice((*OUTAGES, *CONCURRENT_EVENTS))
        target = generator.choice((*ROOT_TARGETS, "domain", "leader", "placers")) if action in OUTAGES else None
        offset = generator.choice((generator.uniform(-0.3, 0.6), generator.uniform(-0.3, 0.6), 0.25, 2.0))
        faults.append(Fault(action, start_time + offset, generator.uniform(0.05, max_duration), target))
    return replace(
        draw_schedule(seed),
        faults=tuple(sorted(faults, key=lambda fault: fault.start_time)),
        cluster_sizes=generator.choice(((1, 1, 1), (2, 1, 1), (2, 2, 2), (3, 2, 1, 1, 1), (1, 1, 1, 1, 1, 1))),
        utilization=generator.choice((0.3, 0.5, 0.7, 0.85)),
        window_ms=100,
        deadline_ms=250,
        producer_mode=generator.choice(("single", "split", "redundant")),
        subscriber_count=generator.choice((2, 3)),
        standby_epoch="always",
        latency=generator.uniform(0.02, 0.04) / 2,
        quantum=generator.choice((0.0005, 0.002)),
        event_cost=generator.choice((2e-5, 1e-4)),
    )
