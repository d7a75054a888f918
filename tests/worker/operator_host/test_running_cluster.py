"""A crashing stateful operator, as clients and monitoring see it on real processes."""

import asyncio
import shutil

import aiohttp
import pytest

from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from tests.client.test_running_cluster import deploy_pipeline, run_command, send_window
from tests.worker.operator_host import faulty_kinds

pytestmark = pytest.mark.cluster


def install_faulty_kind(tmp_path, monkeypatch):
    shutil.copy(faulty_kinds.__file__, tmp_path)
    (tmp_path / "faulty-1.dist-info").mkdir()
    entry_points = "[ridethrough.operators]\nfaulty = faulty_kinds:FaultyCounter"
    (tmp_path / "faulty-1.dist-info" / "entry_points.txt").write_text(entry_points)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))


async def test_a_crash_is_named_everywhere_and_loses_only_its_own_sources(tmp_path, monkeypatch):
    install_faulty_kind(tmp_path, monkeypatch)
    leaves = [Operator(name, "faulty", 1, sources=(name,)) for name in ("north", "south")]
    pipeline = Pipeline(
        name="grid",
        window_ms=1000,
        deadline_ms=1000,
        sources=(Source("north"), Source("south")),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=("north", "south"))),
        outputs=(Output("root"), Output("north")),
    )
    async with deploy_pipeline(pipeline) as (cluster, client), client.producer("grid") as producer:
        first, _ = await send_window(client, producer, [0, 1], [0, 0], "north")
        crashed, _ = await send_window(client, producer, [0, 1], [faulty_kinds.SEGFAULT, 0])
        assert crashed.missing_reasons == {"north": "operator_failed:north"} and crashed.coverage == 0.5
        async with asyncio.timeout(20):
            while "killed by signal 11" not in " ".join((await run_command(cluster, "status"))[1].split()):
                await asyncio.sleep(0.1)
        config = cluster.client_config
        headers = {"Authorization": f"Bearer {config.token}"}
        async with aiohttp.request("GET", f"{config.placers[0].url}/metrics", headers=headers) as response:
            assert 'ridethrough_operator_failing{operator="north"' in await response.text()
        recovered, _ = await send_window(client, producer, [0, 1], [0, 0], "north")
    assert (first.payload, recovered.payload) == (0, 2)
    assert recovered.state.start_ms == first.state.start_ms and not recovered.provisional
