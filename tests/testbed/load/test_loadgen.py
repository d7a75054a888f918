"""The `loadgen` command against a real cluster."""

import asyncio
import json
import os
import signal
import sys

import msgspec
import pytest
from msgspec.structs import replace

import ridethrough
from ridethrough.testbed.cluster import LocalCluster
from ridethrough.testbed.workload import make_grid_workload

GRID, INVENTORY = make_grid_workload(
    source_count=200, readings_per_second=2000, operator_count=30, cluster_count=3, machines=1
)
PIPELINE = replace(
    GRID,
    window_ms=250,
    metrics=("active_power", "frequency"),
    sources=tuple(replace(source, rate=None) for source in GRID.sources),
)


async def start_loadgen(directory, pipeline, config_path, *arguments):
    path = directory / "pipeline.json"
    path.write_bytes(msgspec.json.encode(pipeline))
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "ridethrough", "loadgen", path, "--json", *arguments),
        env=os.environ | {"RIDETHROUGH_CONFIG": str(config_path), "TMPDIR": str(directory)},
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )


@pytest.fixture
async def config_path():
    async with LocalCluster(INVENTORY) as cluster, ridethrough.connect(cluster.client_config) as client:
        await client.admin.deploy(PIPELINE)
        yield cluster.directory.client_config_path


@pytest.mark.cluster
async def test_redundant_generators_are_checked_after_an_interrupt(tmp_path, config_path):
    options = ["--check", "--processes=2", "--copies=2", "--late-share=0.1", "--silent-share=0.05"]
    process = await start_loadgen(tmp_path, PIPELINE, config_path, *options)
    try:
        async with asyncio.timeout(60), ridethrough.connect(config_path) as client:
            results = client.subscribe(PIPELINE.name, "root")
            metrics = [(await anext(results)).metrics for _ in range(16)]
    finally:
        process.send_signal(signal.SIGINT)
    output, errors = await process.communicate()
    assert process.returncode == 0, (output, errors)
    report = json.loads(output)
    assert set(metrics[-1]) == {"active_power", "frequency"}
    assert (report["violations"], report["refused_count"]) == ([], 0)
    assert sum(0.5 < point["offered"] == point["coverage"] < 1 for point in report["series"]) >= 8


@pytest.mark.cluster
async def test_only_the_deployed_file_is_sent(tmp_path, config_path):
    process = await start_loadgen(tmp_path, replace(PIPELINE, sources=PIPELINE.sources[::-1]), config_path)
    assert b"deploy this file first" in (await process.communicate())[1]
    assert process.returncode == 2

    process = await start_loadgen(tmp_path, PIPELINE, config_path, "--duration=1")
    while process.returncode is None:
        assert not list(tmp_path.rglob("*.history"))  # without --check or --history, it would grow for nothing
        await asyncio.sleep(0.05)
    report = json.loads((await process.communicate())[0])
    assert report["window_count"] == 4
    assert report["readings_per_second"] == pytest.approx(200 * 10 * 2, rel=0.3)


@pytest.mark.parametrize("option", ["--late-share=5", "--rate-scale=nan", "--host-index=1", "--duration=inf"])
async def test_an_invalid_option_is_named(tmp_path, option):
    process = await start_loadgen(tmp_path, PIPELINE, tmp_path / "client.toml", option)
    assert option.partition("=")[0].encode() in (await process.communicate())[1]
    assert process.returncode == 2


@pytest.mark.cluster
async def test_recording_a_pipeline_delays_no_result(tmp_path, config_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import time, ridethrough.testbed.history.recorder as recorder\n"
        "describe = recorder.describe_pipeline\n"
        "recorder.describe_pipeline = lambda pipeline: time.sleep(5) or describe(pipeline)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    process = await start_loadgen(tmp_path, PIPELINE, config_path, "--check", "--duration=5")
    report = json.loads((await process.communicate())[0])
    assert report["window_count"] >= 10
    assert (report["violations"], report["lost_coverage_seconds"]) == ([], 0)
