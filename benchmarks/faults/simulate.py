"""Runs random fault schedules against the production cores on a virtual clock. Exits with 1 on any violation.

python -m benchmarks.faults.simulate --count 100000
python -m benchmarks.faults.simulate --replay 4711
"""

import argparse
import gc
import json
import math
import multiprocessing
import os
import pprint
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from ridethrough.model.epoch import placement
from ridethrough.placer.detection import links
from ridethrough.worker import placer_links
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import (
    Schedule,
    draw_fast_schedule,
    draw_overlapping_schedule,
    draw_ownership_schedule,
    draw_schedule,
)

PROGRESS_INTERVAL = 1000  # schedules


def draw_requested_schedule(seed: int, arguments: argparse.Namespace) -> Schedule:
    schedule: Schedule = arguments.draw(seed, is_long=arguments.long)
    if arguments.dismissals:  # only a cluster of over three workers has some that are no contacts
        sizes = tuple(size + 3 * (index < 2) for index, size in enumerate(schedule.cluster_sizes))
        schedule = replace(schedule, cluster_sizes=sizes, max_linked_workers=0)
    return replace(schedule, standby_epoch=arguments.standby_epoch or schedule.standby_epoch)


def run_seed(seed: int, draw: Callable[[int], Schedule]) -> tuple[int, list[str], Counter[str]]:
    start = time.process_time()
    outcome = run_schedule(draw(seed))
    messages = [f"{violation.promise}: {violation.message}" for violation in outcome.violations]
    return seed, messages, outcome.counts + Counter(schedules=1, cpu_seconds=time.process_time() - start)


def replay_seed(seed: int, draw: Callable[[int], Schedule]) -> bool:
    schedule = draw(seed)
    outcome = run_schedule(schedule)
    pprint.pp(schedule, width=120)
    print(*outcome.trace, *outcome.violations, f"digest {outcome.digest}", sep="\n")
    return not outcome.violations


def run_seeds(seeds: range, draw: Callable[[int], Schedule], process_count: int, time_limit: float) -> bool:
    run_seed(seeds[0], draw)  # loads the solver's kernels once, before the fork
    gc.freeze()
    gc.set_threshold(50_000)
    totals: Counter[str] = Counter()
    failed_seeds, start = [], time.monotonic()
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        for seed, messages, counts in pool.imap(partial(run_seed, draw=draw), seeds, chunksize=10):
            totals.update(counts)
            if messages:
                failed_seeds.append(seed)
                print(f"seed {seed}: {messages[0]}", file=sys.stderr)
            if totals["schedules"] % PROGRESS_INTERVAL == 0:
                print(f"{totals['schedules']} of {len(seeds)} schedules, {len(failed_seeds)} failed", file=sys.stderr)
            if time.monotonic() - start > time_limit:
                break
    summary = {name: round(count) for name, count in sorted(totals.items())}
    print(json.dumps(summary | {"seconds": round(time.monotonic() - start), "failed_seeds": sorted(failed_seeds)}))
    return not failed_seeds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--count", type=int, default=100_000, help="number of schedules")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--time-limit", type=float, default=math.inf, metavar="SECONDS", help="stop early")
    parser.add_argument("--long", action="store_true", help="draw only schedules with faults of several seconds")
    kinds = parser.add_mutually_exclusive_group()
    for option, function, description in (
        ("--ownership", draw_ownership_schedule, "draw only schedules with several owners"),
        ("--fast", draw_fast_schedule, "draw short deadlines, long round trips and CPU costs"),
        ("--overlapping", draw_overlapping_schedule, "at 100/250 ms, a root fails during another event"),
    ):
        kinds.add_argument(option, dest="draw", action="store_const", const=function, help=description)
    parser.set_defaults(draw=draw_schedule)
    parser.add_argument("--standby-epoch", choices=("auto", "always", "never"), help="override the drawn value")
    parser.add_argument("--monitors", action="store_true", help="relays monitor each other, as in a large fleet")
    parser.add_argument("--dismissals", action="store_true", help="also close the links to most workers, at once")
    parser.add_argument("--replay", type=int, metavar="SEED", help="run one schedule and print its trace")
    arguments = parser.parse_args()
    if min(arguments.count, arguments.processes) < 1:
        parser.error("--count and --processes must be positive")
    if arguments.dismissals:
        links.LINK_HOLD_SECONDS = placer_links.LINK_HOLD_SECONDS = 0.2
    if arguments.monitors or arguments.dismissals:
        placement.MAX_UNMONITORED_RELAY_COUNT = 0
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    draw = partial(draw_requested_schedule, arguments=arguments)
    if arguments.replay is None:
        has_passed = run_seeds(seeds, draw, arguments.processes, arguments.time_limit)
    else:
        has_passed = replay_seed(arguments.replay, draw)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
