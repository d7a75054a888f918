"""Times the commands that read and build files, and checks the cost model on sizes that it was not fitted to."""

import argparse
import random
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path

from ridethrough.model.documents.writing import write_document
from ridethrough.testbed import cost_measurement
from ridethrough.testbed.workload import make_grid_workload

COMMANDS = [
    "validate -p pipeline.json -i inventory.json",
    "validate -p pipeline.yaml -i inventory.json",
    "build-pipeline substations.csv -o built.yaml",
    "estimate-probabilities inventory.json outages.csv -o estimated.yaml",
]


def write_inputs(directory: Path, source_count: int, seed: int) -> None:
    """Write a workload, a table of its substations, and a log with one outage for every four substations."""
    pipeline, inventory = make_grid_workload(
        seed,
        source_count=source_count,
        readings_per_second=50 * source_count,
        operator_count=source_count * 3 // 40,
        cluster_count=max(5, source_count * 3 // 2000),
    )
    for name, document in {"pipeline.json": pipeline, "pipeline.yaml": pipeline, "inventory.json": inventory}.items():
        write_document(document, directory / name)
    generator = random.Random(seed)
    rows = ["substation,region,district,value,rate"]
    for source in pipeline.sources:
        district = generator.randrange(source_count // 160)
        rows.append(f"{source.name},{district % 12},{district},{source.value},{source.rate}")
    (directory / "substations.csv").write_text("\n".join(rows))
    rows = ["target,start,end"]
    for _ in range(source_count // 4):
        start = datetime(2020, 1, 1) + timedelta(days=generator.uniform(0, 1800))
        rows.append(f"{generator.choice(inventory.clusters).name},{start},{start + timedelta(hours=1)}")
    (directory / "outages.csv").write_text("\n".join(rows))


def time_command(command: str, directory: str) -> float:
    arguments = [sys.executable, "-m", "ridethrough", *command.split()]
    start = time.perf_counter()
    subprocess.run(arguments, cwd=directory, check=True, capture_output=True)
    return time.perf_counter() - start


def report_cost_model_error() -> None:
    costs = cost_measurement.measure_costs()
    cases = {}
    for sources, readings in ((16, 50), (200, 120), (1000, 500)):
        predicted = costs.leaf_us + sources * (costs.source_us + readings * costs.reading_us)
        cases[f"leaf, {sources} x {readings} readings"] = predicted, cost_measurement.make_leaf_task(sources, readings)
    predicted = costs.aggregate_us + 12 * costs.aggregate_input_us
    cases["aggregate, 12 inputs"] = predicted, cost_measurement.make_aggregate_task(12)
    predicted = costs.anomaly_us + 76 * (costs.anomaly_input_us + 540 * costs.anomaly_source_us)
    cases["classifier, 76 x 540 sources"] = predicted, cost_measurement.make_classifier_task(76, 540)
    durations = cost_measurement.measure_tasks(*(task for _, task in cases.values()))
    for (name, (predicted, _)), measured in zip(cases.items(), durations, strict=True):
        print(f"{name}: predicted {predicted:.0f} us, measured {measured:.0f} us")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--source-counts", type=int, nargs="*", default=[400, 40_000, 400_000])
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    report_cost_model_error()
    for source_count in arguments.source_counts:
        with tempfile.TemporaryDirectory() as directory:
            write_inputs(Path(directory), source_count, arguments.seed)
            for command in COMMANDS:
                seconds = [time_command(command, directory) for _ in range(3)]
                print(
                    f"{source_count:>7} median {statistics.median(seconds):.2f} s, max {max(seconds):.2f} s: {command}"
                )


if __name__ == "__main__":
    main()
