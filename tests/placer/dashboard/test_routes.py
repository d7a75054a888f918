"""The monitoring routes and the sidecar processes of a real placer."""

import asyncio
import contextlib
import json
import re

import aiohttp
import msgspec
import psutil
import pytest
from msgspec.structs import replace

from ridethrough.model.documents.loading import MAX_DOCUMENT_BYTES
from ridethrough.model.errors import InvalidInputError
from tests.client.test_running_cluster import run_command
from tests.monitoring.cluster import PIPELINE, start_cluster
from tests.polling import wait_until

pytestmark = pytest.mark.cluster


def find_sidecar_id(cluster, name):
    lines = [line for path in cluster.directory.logs_path.glob("placer*") for line in path.read_text().splitlines()]
    entries = [json.loads(line) for line in lines if f'"placer:0/{name}"' in line and "process_id" in line]
    return entries[-1]["process_id"]


def find_sidecar(cluster, name):
    return psutil.Process(find_sidecar_id(cluster, name))


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE


async def wait_for_metric(cluster, name, expected, /, **labels):
    async def has_value():
        return await cluster.read_metric(name, **labels) == expected

    await wait_until(has_value)


async def test_routes_check_tokens_and_queries_and_follow_a_pipeline_update():
    async with start_cluster() as cluster:
        await wait_for_metric(cluster, "coverage_ratio", 1, output="classifier")
        paths = [f"/v1/{name}" for name in ("overview", "coverage", "what-if", "shortfall", "peers", "reasons")]
        paths += [f"/v1/{name}pipeline=grid" for name in ("sources?", "sources.csv?", "explain?source=sub-0&")]
        for path in ("/metrics", *paths):
            statuses = [(await cluster.send_request(path, role))[0] for role in (None, "producer", "reader")]
            assert statuses == [401, 403, 200], path
        for parameter in ("since_ms", "unknown"):
            status, text = await cluster.send_request(f"/v1/coverage?{parameter}=text")
            assert status == 400 and parameter in text
        queries = ["what-if?limit=0", "what-if?failures=3", "history?epoch=999", "sources", "explain?pipeline=grid"]
        queries += [f"sources?pipeline=grid&{item}" for item in ("state=lost", "offset=-1", "limit=0", "output=leaf-0")]
        for query in queries:
            assert (await cluster.send_request(f"/v1/{query}"))[0] == 400, query
        assert len(json.loads((await cluster.send_request("/v1/what-if?limit=3"))[1])) == 3
        assert (await cluster.send_request("/static/..%2Froutes.py"))[0] == 404
        ports = [item.laddr.port for item in find_sidecar(cluster, "monitor").net_connections() if not item.raddr]
        responses = [await cluster.send_request("/metrics", None, f"http://127.0.0.1:{port}", "POST") for port in ports]
        assert [status for status, _ in responses] == [401, 401, 401]

        path = "/v1/coverage?pipeline=grid&output=root"
        await wait_for_metric(cluster, "coverage_ratio", 1, output="root")
        samples = json.loads((await cluster.send_request(path))[1])["samples"]
        await cluster.admin.deploy(replace(PIPELINE, operators=PIPELINE.operators[:-1], outputs=PIPELINE.outputs[:1]))
        await wait_for_metric(cluster, "coverage_ratio", None, output="classifier")
        cluster.values[[0, 7]] = float("nan")
        await wait_for_metric(cluster, "coverage_ratio", 0.75, output="root")
        assert json.loads((await cluster.send_request(path))[1])["samples"][: len(samples)] == samples


async def test_explain_and_history_describe_an_outage():
    async def wait_for_reason(source, expected):
        async def has_reason():
            return (await cluster.admin.explain_source("grid", source)).reason == expected

        await wait_until(has_reason)

    async with start_cluster() as cluster:
        await wait_for_reason("sub-0", None)
        explanation = msgspec.to_builtins(await cluster.admin.explain_source("grid", "sub-0"))
        assignments = (await cluster.admin.get_status()).pipelines["grid"].assignments
        assert (explanation["covered"], explanation["reason"]) == (True, None)
        assert [[(step["operator"], step["cluster"]) for step in path] for path in explanation["paths"]] == [
            [(name, assignments[name]) for name in ("leaf-0", "root")]
        ]
        printed = json.loads((await run_command(cluster, "explain", "grid", "sub-0", "--json"))[1])
        assert (printed["covered"], printed["input"], printed["paths"]) == (True, "producer", explanation["paths"])
        assert [owner["name"].partition(":")[0] for owner in printed["owners"]] == ["producer"]
        for arguments in ("grid", "sub-99"), ("other", "sub-0"):
            with pytest.raises(InvalidInputError):
                await cluster.admin.explain_source(*arguments)

        await cluster.inject_fault("crash", "power-1")
        await wait_for_reason("sub-0", "shed")
        missing = await cluster.admin.explain_source("grid", "sub-0")
        assert not missing.covered and missing.since_ms and missing.paths[0][0].cluster is None
        output = (await run_command(cluster, "explain", "grid", "sub-0"))[1]
        assert "is not covered (shed)" in output and "leaf-0 is shed. The capacity of every cluster is taken" in output
        entries = json.loads((await run_command(cluster, "history", "--json"))[1])
        entry = next(item for item in entries if item["moved"].get("grid/leaf-0", "--")[1] is None)
        output = (await run_command(cluster, "history", "--epoch", str(entry["epoch"])))[1]
        assert re.search(r"failure: .*\n +detected 2.*grid/leaf-0 shed from c", output, re.DOTALL)


async def test_sidecars_fail_independently_restart_and_exit_with_the_placer():
    async with start_cluster() as cluster:
        await wait_for_metric(cluster, "coverage_ratio", 1)
        await cluster.admin.get_what_if()
        sidecars = [find_sidecar(cluster, name) for name in ("monitor", "what-if")]
        for sidecar in sidecars:
            sidecar.suspend()
        await cluster.inject_fault("crash", "c3")
        await wait_for_metric(cluster, "cluster_state", 1, cluster="c3", state="down")
        assert await cluster.read_metric("monitor_up") == 0

        for sidecar in sidecars:
            sidecar.kill()
        await wait_for_metric(cluster, "coverage_ratio", 1)
        rows = {row["name"]: row for row in await cluster.admin.get_what_if()}
        assert (rows["c3"]["operator_count"], rows["power-0"]["shed_operator_count"]) == (0, 6)

        placer = psutil.Process((await cluster.get_process_status()).process_ids["placer:0"])
        processes = [placer, *placer.children(recursive=True)]
        sidecars = [find_sidecar(cluster, name) for name in ("monitor", "what-if")]
        compiler_id = find_sidecar_id(cluster, "compiler")  # It may have reached its idle timeout.
        assert {item for item in processes if item.pid != compiler_id} == {placer, sidecars[0].parent(), *sidecars}
        placer.terminate()  # unlike an injected fault, this signals no other process of the group
        await wait_until(lambda: asyncio.to_thread(lambda: not any(map(is_running, processes))))
        await cluster.check_processes()


async def test_an_oversized_or_empty_pipeline_is_refused():
    async def generate_body():
        for _ in range(MAX_DOCUMENT_BYTES >> 20):
            yield b" " * 2**20
        yield b" "

    async with start_cluster() as cluster, aiohttp.ClientSession() as session:
        config = cluster.client_config
        url, headers = f"{config.placers[0].url}/v1/pipelines", {"Authorization": f"Bearer {config.token}"}
        async with session.post(url, data=generate_body(), headers=headers) as response:
            assert response.status == 413
        async with session.post(url, headers=headers) as response:
            assert await response.json() == {"error": "pipeline: the document is empty"}


async def test_on_demand_sidecars_exit_when_idle_and_deployments_survive_their_supervisor():
    async def check_deployments(deadline_ms):
        with pytest.raises(InvalidInputError, match=r"^pipeline: sources\[\d+\].*duplicate name"):
            await cluster.admin.deploy(replace(PIPELINE, sources=PIPELINE.sources * 2))
        update = replace(PIPELINE, deadline_ms=deadline_ms)
        assert (await cluster.admin.deploy(update)).changed == ["grid: deadline_ms"]
        assert await cluster.admin.get_pipeline("grid") == update

    async with start_cluster() as cluster:
        await wait_for_metric(cluster, "coverage_ratio", 1)
        assert len(await cluster.admin.get_what_if(2)) == 2
        monitor = find_sidecar(cluster, "monitor")
        supervisor = monitor.parent()
        await wait_until(lambda: asyncio.to_thread(lambda: supervisor.children() == [monitor]))
        assert len(await cluster.admin.get_what_if(3)) == 3
        await check_deployments(PIPELINE.deadline_ms + 1)

        supervisor.kill()
        await wait_until(lambda: asyncio.to_thread(lambda: not is_running(supervisor)))
        await check_deployments(PIPELINE.deadline_ms + 2)
        await cluster.check_processes()
