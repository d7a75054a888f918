"""Measures what analytics add to the fast workload's aggregates on 60 workers. Each argument is one run.

    python -m benchmarks.operators.analytics_overhead none top_k top_k,quantiles all

The history checker verifies each result's coverage and statistics. `analytics_costs` also verifies the payloads.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.main_job.workloads import keep_aggregates, make_fast
from benchmarks.operators.analytics_costs import build_analytics
from ridethrough.model.documents.writing import write_document
from ridethrough.model.scenario import Scenario

ANALYTICS = build_analytics("area-0000", "area-0001", 0, 0)  # every source is outside, which costs the most


def measure_run(name, seconds):
    kinds = {"none": [], "all": list(ANALYTICS)}.get(name, name.split(","))
    pipeline, inventory = make_fast(1)
    pipeline = replace(
        keep_aggregates(pipeline),
        sources=tuple(replace(source, attributes={"nominal": source.value}) for source in pipeline.sources),
        analytics=tuple(replace(ANALYTICS[kind], weight=0.3) for kind in kinds),
    )
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{stem}.json") for stem in ("pipeline", "inventory", "scenario")]
        for document, path in zip((pipeline, inventory, Scenario(duration_s=seconds, timeline=())), paths, strict=True):
            write_document(document, path)
        command = [sys.executable, "-m", "ridethrough", "scenario", *paths, "--workers-per-cluster=1", "--placers=1"]
        process = subprocess.run([*command, "--json"], capture_output=True, text=True)
    if process.returncode:
        raise SystemExit(f"{name}: {process.stderr[-500:]}{process.stdout[:500]}")
    report = json.loads(process.stdout)
    coverages = ", ".join(f"{coverage:.1%}" for coverage in report["output_coverages"].values())
    cores, latency = report["cores"]["worker"], report["latency_ms"]
    print(f"{name}: {cores:.2f} cores; root p50 {latency['p50']:.0f}, p99 {latency['p99']:.0f} ms; on time {coverages}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="*", default=["none", *ANALYTICS, "all"], metavar="KIND[,KIND...]")
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    for name in options.runs:
        measure_run(name, options.seconds)


if __name__ == "__main__":
    main()
