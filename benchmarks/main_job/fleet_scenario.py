"""Prints a scenario for `ridethrough fleet run`: the root's power domain fails in each way at each window phase.

Run it as `python -m benchmarks.main_job.fleet_scenario > scenario.json`.
"""

import argparse
import itertools
import json

from ridethrough.model.scenario import REVERSALS, Action

ACTIONS = (Action.CRASH, Action.PAUSE, Action.PARTITION)
PHASES = (0.95, 0.05, 0.25, 0.5, 0.75)
FIRST_FAULT_S = 6
FINAL_DELAY_S = 5


def build_scenario(phases, interval_s, outage_s):
    timeline = []
    for index, (phase, action) in enumerate(itertools.product(phases, ACTIONS)):
        at_s = FIRST_FAULT_S + index * interval_s
        timeline.append({"at_s": at_s, "phase": phase, "action": action, "target": "root:power"})
        timeline.append({"at_s": at_s + outage_s, "action": REVERSALS[action], "target": "root:power"})
    return {"duration_s": timeline[-1]["at_s"] + FINAL_DELAY_S, "timeline": timeline}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phases", type=float, nargs="+", default=PHASES)
    parser.add_argument("--interval", type=float, default=20, help="seconds between faults")
    parser.add_argument("--outage", type=float, default=4, help="seconds until a fault is reversed")
    arguments = parser.parse_args()
    print(json.dumps(build_scenario(arguments.phases, arguments.interval, arguments.outage), indent=1))


if __name__ == "__main__":
    main()
