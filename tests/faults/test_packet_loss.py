"""Real processes in network namespaces, between which nftables drops real packets."""

import json
import subprocess
import sys

import pytest

MAX_LOST_COVERAGE_SECONDS = {"subscriber_cut": 0, "producers_cut": 0, "domains_cut_one_way": 0, "producer_loss": 0.02}
MAX_EPOCH_COUNT = 6


@pytest.mark.cluster
def test_cut_and_lossy_links_cost_no_window(pytestconfig):
    options = {"sources": 400, "operators": 60, "clusters": 10, "workers-per-cluster": 1, "hosts-per-domain": 1}
    options |= {"placers": 3, "round-trip-ms": 0, "startup-seconds": 30, "fault-seconds": 6, "heal-seconds": 4}
    command = [sys.executable, "-m", "benchmarks.faults.broken_links", "local", "--faults", *MAX_LOST_COVERAGE_SECONDS]
    command += [f"--{name}={value}" for name, value in options.items()]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)
    rows = {row["fault"]: row for row in map(json.loads, output.splitlines())}
    for fault, limit in MAX_LOST_COVERAGE_SECONDS.items():
        row = rows[fault]
        assert row["dropped_packets"] and row["window_count"] >= 9, output
        assert row["lost_coverage_seconds"] <= limit and len(row["epochs"]) <= MAX_EPOCH_COUNT, output
